//! The part of a receipt that shows which key signed its request, and none of the rest of the batch.
//!
//! It proves two things. The signature covers this very request, which no replica can make up. And the
//! ledger accepted that signature as the member's, since the block's tree has a leaf for each signature.
//! The leaf need not hold the public key, because an Ed25519 signature is valid under only one.

use serde::{Deserialize, Serialize};

use crate::{
    Batch, BatchSignature, Body, Credential, Digest, Executed, Identity, KeyId, Leg, PublicKey,
    Receipt, ReceiptTree, Signature, TimelineId,
    merkle::{Domain, Node, Path},
    signed::{BATCH_PREFIX, GROUP_LEAVES, RequestHasher, Scope, group, signed_leaf, signed_leg},
};

const SIGNATURE: Domain = Domain::named("kestrel signature v1");
const SIGNATURE_LEAF_BYTES: u8 = 88;

/// The sender's signature of one request. [`Receipt::verify`] checks every field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorisation {
    /// The id of the member's key.
    pub key: KeyId,
    /// Its public half. Whoever knows that to be the member's need trust no replica.
    pub public_key: PublicKey,
    /// The operator's keys that approved the request, by the word of the certificate.
    pub approvers: Vec<KeyId>,
    /// The signature of the whole batch.
    pub signature: BatchSignature,
    /// The batch's timeline.
    pub timeline: TimelineId,
    /// The request's position in its batch.
    pub position: u32,
    /// What blinds the request in the signed tree.
    pub stamp: Digest,
    /// For each transfer of a link, its stamp if it is shown, and else its hash.
    pub legs: Vec<Digest>,
    /// The other leaves of the request's group.
    pub leaves: Vec<Digest>,
    /// The other groups.
    pub groups: Vec<Digest>,
    /// From the signature's leaf to the header's `requests_root`.
    pub path: Path,
}

impl Body {
    /// Each signed batch, with the index of its first request.
    fn signed_batches(&self) -> impl Iterator<Item = (usize, &Batch, &BatchSignature)> {
        let mut next = 0;
        self.batches.iter().filter_map(move |batch| {
            next += batch.requests.len();
            Some((next - batch.requests.len(), batch, &**batch.annex.signature.as_ref()?))
        })
    }

    /// Appends the leaves that end the block's tree.
    pub(crate) fn add_signature_leaves(&self, leaves: &mut Vec<Node>) {
        let mut padded = Vec::with_capacity(self.batches.len());
        padded.extend(self.signed_batches().map(|(first, batch, signed)| {
            padded_signature(first as u32, batch.sender(), &signed.signature)
        }));
        let start = leaves.len();
        leaves.resize(start + padded.len(), Node::default());
        SIGNATURE.hash_each_padded(&padded, SIGNATURE_LEAF_BYTES, &mut leaves[start..]);
        for ((first, batch, signed), leaf) in self.signed_batches().zip(&mut leaves[start..]) {
            if batch.annex.approval.is_some() {
                *leaf = signature_leaf(
                    first as u32,
                    batch.sender(),
                    &signed.signature,
                    batch.approvers(),
                );
            }
        }
    }

    /// The key that signed the request at `index`, if any did.
    pub fn signer_of(&self, index: u32) -> Option<Identity> {
        self.signed_batch_at(index).map(|(_, (_, batch, _))| batch.sender())
    }

    /// The signed batch that holds a request, with its position among the signed ones.
    fn signed_batch_at(&self, index: u32) -> Option<(usize, (usize, &Batch, &BatchSignature))> {
        let mut signed = self.signed_batches().enumerate();
        signed.find(|(_, (first, it, _))| {
            (*first..first + it.requests.len()).contains(&(index as usize))
        })
    }
}

impl Batch {
    /// The keys whose approvals it bears.
    pub fn approvers(&self) -> impl Iterator<Item = KeyId> {
        self.annex.approval.iter().flat_map(|it| &it.signatures).map(|(key, _)| *key)
    }

    /// The key that sent it, and then those that approved it.
    pub fn keys(&self) -> impl Iterator<Item = Identity> {
        let approvers =
            self.approvers().map(|key| Identity { member: crate::MemberId::OPERATOR, key });
        std::iter::once(self.sender()).chain(approvers)
    }

    /// Whether any of these keys sent or approved it.
    pub fn relies_on(&self, keys: &[Identity]) -> bool {
        self.keys().any(|it| keys.contains(&it))
    }
}

/// What a signature's leaf is the hash of, if no approvers follow, and then zeros.
#[inline]
fn padded_signature(first: u32, signer: Identity, signature: &Signature) -> [[u8; 64]; 2] {
    let numbers = [first.into(), signer.member.0, signer.key.0.into()].map(u64::to_le_bytes);
    let mut padded = [[0; 64]; 2];
    let (head, rest) = padded.as_flattened_mut()[..SIGNATURE_LEAF_BYTES.into()]
        .split_at_mut(size_of_val(&numbers));
    head.copy_from_slice(numbers.as_flattened());
    rest.copy_from_slice(&signature.to_bytes());
    padded
}

fn signature_leaf(
    first: u32,
    signer: Identity,
    signature: &Signature,
    approvers: impl Iterator<Item = KeyId>,
) -> Node {
    let mut bytes = padded_signature(first, signer, signature).as_flattened()
        [..SIGNATURE_LEAF_BYTES.into()]
        .to_vec();
    bytes.extend(approvers.flat_map(|key| u64::from(key.0).to_le_bytes()));
    SIGNATURE.hash(&bytes)
}

impl Authorisation {
    /// For the request at `index`, given the `leaves` of its block and the credential of its key.
    pub(crate) fn build(
        block: &Executed,
        index: u32,
        credential: Credential,
        tree: &ReceiptTree,
    ) -> Option<Self> {
        let (nth, (first, batch, signature)) = block.body.signed_batch_at(index)?;
        let (position, requests) = (index as usize - first, &batch.requests);
        let (request, hasher) =
            (&requests[position], RequestHasher::new(credential.hash, batch.client.number));
        let legs = match request.operation.inner() {
            crate::Operation::Linked(transfers) => transfers.len(),
            _ => 0,
        };
        let beside = requests.chunks(GROUP_LEAVES).nth(position / GROUP_LEAVES)?;
        // The signatures' leaves end the tree, but for the leaf of a day that the block closes.
        let signatures_end = tree.leaves - usize::from(block.close.is_some());
        let own_leaf = signatures_end - block.body.signed_batches().count() + nth;
        Some(Self {
            key: batch.key,
            public_key: credential.public_key?,
            approvers: batch.approvers().collect(),
            signature: *signature,
            timeline: batch.timeline,
            position: position as u32,
            stamp: Digest(hasher.own_stamp(request)),
            legs: (1..=legs).map(|part| Digest(hasher.stamp(request.seq, part))).collect(),
            leaves: without(position % GROUP_LEAVES, hasher.leaves(beside)),
            groups: without(position / GROUP_LEAVES, hasher.groups(requests)),
            path: Path::of(own_leaf as u32, &tree.levels),
        })
    }

    /// Replaces the stamp of a leg that is about to be hidden with its hash.
    pub(crate) fn hide(&mut self, nth: usize, leg: &Leg) {
        self.legs.get_mut(nth).into_iter().for_each(|it| *it = Digest(leg_hash((leg, it))));
    }

    /// `None` unless it is that of the receipt's request.
    pub(crate) fn check(&self, receipt: &Receipt) -> Option<()> {
        let (header, legs) = (&receipt.finality.header, receipt.legs());
        let signer = Identity { member: receipt.member, key: self.key };
        let BatchSignature { expires, signature } = self.signature;
        let first = receipt.path.index.checked_sub(self.position)?;
        let accepted = signature_leaf(first, signer, &signature, self.approvers.iter().copied());

        let operation = receipt.signed_operation(legs.iter().zip(&self.legs).map(leg_hash))?;
        let stamp = receipt.detailed().map_or(self.stamp.0, |it| it.salted_by_stamp(&self.stamp.0));
        let (position, leaf) = (self.position as usize, signed_leaf(&stamp, &operation));
        let own_group = group(with(position % GROUP_LEAVES, leaf, &self.leaves)?);
        let scope = Scope { cluster: header.cluster, timeline: self.timeline, signer, expires };
        let message =
            scope.message(BATCH_PREFIX, with(position / GROUP_LEAVES, own_group, &self.groups)?);
        let holds = legs.len() == self.legs.len()
            && self.path.root(accepted) == Some(header.requests_root)
            && self.public_key.has_signed(&message, &signature);
        holds.then_some(())
    }
}

fn leg_hash((leg, given): (&Leg, &Digest)) -> Node {
    leg.shown().map_or(given.0, |transfer| signed_leg(&given.0, transfer))
}

fn without(own: usize, hashes: impl Iterator<Item = Node>) -> Vec<Digest> {
    hashes.enumerate().filter(|(nth, _)| *nth != own).map(|(_, hash)| Digest(hash)).collect()
}

fn with(place: usize, own: Node, others: &[Digest]) -> Option<impl Iterator<Item = Node>> {
    let (before, after) = others.split_at_checked(place)?;
    Some(before.iter().map(|it| it.0).chain([own]).chain(after.iter().map(|it| it.0)))
}
