//! The approvers' consent to a recovery or a restore. No ledger serves then, so it cannot go through the log.

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Digest, Expiry, Height, PublicKey, Signature, SignedMessage, Timestamp,
    signed::{hashed, prefixed, write},
};

const PREFIX: &[u8; 15] = b"kestrel grant 1";

/// What a warrant allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    /// The holder of this key may inspect, close, recover and open the replicas.
    Recover(PublicKey),
    /// A new cluster may be created on the block at this height, whose header has this hash.
    Restore(Height, Digest),
}

/// An order that is checked outside the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Warrant {
    /// The cluster that it is about.
    pub cluster: ClusterId,
    /// What it allows, any number of times.
    pub power: Power,
    /// By the clock of whoever checks it.
    pub expires: Expiry,
    /// Of its [`message`](Self::message).
    pub signatures: Vec<(PublicKey, Signature)>,
}

/// Who must sign a warrant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approvers {
    /// How many of them.
    pub approvals: std::num::NonZero<u8>,
    /// Their keys.
    pub public_keys: Vec<PublicKey>,
}

/// Why a warrant does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidWarrant {
    /// It names another cluster.
    #[error("the order is for another cluster")]
    OtherCluster,
    /// Its time is over.
    #[error("the order has expired")]
    Expired,
    /// Too few of the approvers have signed it.
    #[error("the order has {0} of {1} approvals")]
    Unapproved(usize, u8),
}

impl Warrant {
    /// What each approver signs.
    pub fn message(&self) -> SignedMessage {
        let (kind, height, digest) = match self.power {
            Power::Recover(holder) => (0, 0, holder.0),
            Power::Restore(height, header) => (1, height.0, header),
        };
        let numbers = [self.expires.0, kind, height].map(u64::to_le_bytes);
        let parts = [&self.cluster.0.0[..], numbers.as_flattened(), &digest.0];
        prefixed(PREFIX, hashed(|to| write(to, 5, parts)))
    }
}

impl Approvers {
    /// What a warrant allows. Strangers' signatures on it are ignored, since replicas may know different
    /// approvers. The first that fails ends the count, so a caller with no key costs one check.
    pub fn check(
        &self,
        warrant: &Warrant,
        cluster: ClusterId,
        now: Timestamp,
    ) -> Result<Power, InvalidWarrant> {
        if warrant.cluster != cluster {
            return Err(InvalidWarrant::OtherCluster);
        } else if warrant.expires.has_passed(now) {
            return Err(InvalidWarrant::Expired);
        }
        let (message, mut unseen) = (warrant.message(), self.public_keys.clone());
        let listed = warrant
            .signatures
            .iter()
            .filter(|(key, _)| unseen.extract_if(.., |it| it == key).count() > 0);
        match listed.take_while(|(key, signature)| key.has_signed(&message, signature)).count() {
            count if count >= self.approvals.get().into() => Ok(warrant.power),
            count => Err(InvalidWarrant::Unapproved(count, self.approvals.get())),
        }
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::Signer;

    use super::{InvalidWarrant::*, *};
    use crate::SigningKey;

    fn public(seed: u8) -> PublicKey {
        PublicKey(Digest(SigningKey::from([seed; 32]).verifying_key().to_bytes()))
    }

    #[test]
    fn a_warrant_needs_distinct_approvers_and_binds_each_of_its_fields() {
        let approvers = Approvers {
            approvals: 2.try_into().unwrap(),
            public_keys: [1, 1, 2, 3].map(public).into(),
        };
        let (cluster, power) = (ClusterId::default(), Power::Recover(public(9)));
        let signed_by = |seeds: &[u8]| {
            let bare = Warrant { cluster, power, expires: Expiry(5), signatures: Vec::new() };
            let sign =
                |seed: &u8| (public(*seed), SigningKey::from([*seed; 32]).sign(&bare.message()));
            Warrant { signatures: seeds.iter().map(sign).collect(), ..bare }
        };
        let check = |warrant| approvers.check(&warrant, cluster, Timestamp(5_999_999));
        let good = || signed_by(&[7, 1, 3]);
        assert_eq!(check(good()), Ok(power));
        assert_eq!(check(signed_by(&[1, 1, 7])), Err(Unapproved(1, 2)));
        assert_eq!(
            check(Warrant { power: Power::Recover(public(8)), ..good() }),
            Err(Unapproved(0, 2))
        );
        assert_eq!(check(Warrant { expires: Expiry(6), ..good() }), Err(Unapproved(0, 2)));
        assert_eq!(approvers.check(&good(), cluster, Timestamp(6_000_000)), Err(Expired));
        let other = ClusterId(Digest([1; 32]));
        assert_eq!(approvers.check(&good(), other, Timestamp(0)), Err(OtherCluster));
        assert!(
            approvers.check(&Warrant { cluster: other, ..good() }, other, Timestamp(0)).is_err()
        );
    }
}
