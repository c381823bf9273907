//! What a vote says.

use std::fmt;

use ed25519_dalek::Signer;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{BlockId, ClusterId, Digest, Epoch, Header, Signature, SigningKey, Term};

/// What a vote says: in this epoch, this block has this header.
///
/// A claim of the first epoch is encoded as its block and its header, as it always was. Any other
/// begins with the highest term, which no block reaches, and its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    /// Whose votes count. The header names it too, but a certificate also travels without one.
    pub epoch: Epoch,
    /// The block.
    pub block: BlockId,
    /// The hash of its header.
    pub header: Digest,
}

const EPOCH_FOLLOWS: Term = Term(u64::MAX);

impl Claim {
    /// The claim that `header` is right.
    pub fn of(header: &Header) -> Self {
        Self { epoch: header.epoch, block: header.id(), header: header.hash() }
    }

    /// A *closing vote*: that of a voter which inherited the block that closes its epoch, and gives it in
    /// its present `term`. No later block is executed whose certificate could make that one final.
    pub fn closing(header: &Header, term: Term) -> Self {
        Self { block: BlockId { term, height: header.height }, ..Self::of(header) }
    }

    /// Whether this is a vote for `header`, in the block's own term or as a closing vote.
    pub fn certifies(&self, header: &Header) -> bool {
        self.block.height == header.height
            && self.block.term >= header.term
            && self.header == header.hash()
    }

    /// What is signed: `"kestrel vote v1"`, the cluster, the term and the height as 8
    /// little-endian bytes each, and the header's hash. Any epoch but the first follows in 8 more.
    pub fn message(&self, cluster: ClusterId) -> Vec<u8> {
        let (term, height) = (self.block.term.0.to_le_bytes(), self.block.height.0.to_le_bytes());
        let epoch = self.epoch.0.to_le_bytes();
        let epoch = if self.epoch == Epoch::FIRST { &[][..] } else { &epoch };
        [&b"kestrel vote v1"[..], &cluster.0.0, &term, &height, &self.header.0, epoch].concat()
    }

    /// Signs the claim.
    pub fn sign(&self, cluster: ClusterId, key: &SigningKey) -> Signature {
        key.sign(&self.message(cluster))
    }
}

/// The form that JSON has.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Claim")]
struct Named {
    #[serde(default)]
    epoch: Epoch,
    block: BlockId,
    header: Digest,
}

impl Serialize for Claim {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            Named::serialize(self, to)
        } else if self.epoch == Epoch::FIRST && self.block.term != EPOCH_FOLLOWS {
            (self.block, self.header).serialize(to)
        } else {
            (EPOCH_FOLLOWS, self.epoch, self.block, self.header).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Claim {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Named::deserialize(from)
        } else {
            from.deserialize_tuple(5, Parts)
        }
    }
}

struct Parts;

impl<'de> de::Visitor<'de> for Parts {
    type Value = Claim;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a claim")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<Claim, A::Error> {
        let (epoch, term) = match next(&mut parts)? {
            EPOCH_FOLLOWS => (next(&mut parts)?, next(&mut parts)?),
            term => (Epoch::FIRST, term),
        };
        let block = BlockId { term, height: next(&mut parts)? };
        Ok(Claim { epoch, block, header: next(&mut parts)? })
    }
}

fn next<'de, T: Deserialize<'de>, A: de::SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| de::Error::custom("the claim is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Certificate, ClusterKeys, Height, ReplicaId, ReplicaRole, Roster, Unproven, codec,
    };

    #[test]
    fn the_first_epoch_keeps_its_bytes_and_every_claim_is_read_back() {
        let (block, header) = (BlockId { term: Term(300), height: Height(7) }, Digest([9; 32]));
        let first = Claim { epoch: Epoch::FIRST, block, header };
        assert_eq!(codec::encode(&first), codec::encode(&(block, header)));
        let highest = Claim { block: BlockId { term: EPOCH_FOLLOWS, ..block }, ..first };
        for claim in [first, highest, Claim { epoch: Epoch(1), ..first }] {
            assert_eq!(codec::decode(&codec::encode(&(claim, 5u8))), Ok((claim, 5u8)));
        }
    }

    #[test]
    fn only_the_voters_of_a_headers_epoch_make_it_final() {
        let secrets = [0, 1].map(|id| SigningKey::from([id; 32]));
        let mut roster = Roster::founding(secrets.iter().map(SigningKey::verifying_key));
        roster.replicas[ReplicaId(1)].role = ReplicaRole::Observer;
        let keys = ClusterKeys::new(ClusterId::default(), roster);
        let certify = |header: &Header, id: u8| {
            let claim = Claim::of(header);
            let signature = claim.sign(keys.cluster, &secrets[usize::from(id)]);
            Certificate { claim, signatures: vec![(ReplicaId(id), signature)] }
        };
        let (first, later) = (Header::default(), Header { epoch: Epoch(1), ..Header::default() });
        assert_eq!(certify(&first, 0).verify(&keys), Ok(()));
        assert_eq!(certify(&first, 1).verify(&keys), Err(Unproven::BadSignature(ReplicaId(1))));
        assert_eq!(certify(&later, 0).verify(&keys), Err(Unproven::UnknownEpoch));
    }
}
