//! Votes, certificates, and how anyone checks them from the cluster's public keys.

use std::collections::BTreeSet;

pub use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, Claim, ClusterId, Digest, Epoch, Header, ReplicaId, ReplicaSet, Roster, Timeline,
};

/// One replica's word that a block and its header are on its disk, given in the block's own term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// What it vouches for.
    pub claim: Claim,
    /// Its signature.
    pub signature: Signature,
}

/// A majority's votes for one claim. It makes that block and all before it final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// What they all signed.
    pub claim: Claim,
    /// Who signed.
    pub signatures: Vec<(ReplicaId, Signature)>,
}

/// Proof that a header is final: the chain of headers from it to one that has a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finality {
    /// The header in question.
    pub header: Header,
    /// Those that follow it, up to the certified one. Usually none.
    pub descendants: Vec<Header>,
    /// Certifies the last header of the chain.
    pub certificate: Certificate,
}

/// Why a certificate or a chain of headers proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// Fewer than a majority signed.
    #[error("fewer than a majority of the replicas signed")]
    TooFewSigners,
    /// A signer is listed twice.
    #[error("replica {0} is listed twice among the signers")]
    RepeatedSigner(ReplicaId),
    /// A signature is not that replica's, or there is no such replica.
    #[error("the signature of replica {0} is not valid for this cluster")]
    BadSignature(ReplicaId),
    /// The headers do not lead to the one that was signed.
    #[error("the headers do not lead to the one that was signed")]
    BrokenChain,
    /// The header was signed by another set of replicas than the one whose keys are known.
    #[error("the header belongs to a membership epoch whose keys are not known here")]
    UnknownEpoch,
    /// The header is another cluster's, and this cluster's keys have not signed it.
    #[error(
        "it is of cluster {0:.12}, and the profile is another's. If the ledger was restored since, \
         this may have been lost: ask the new cluster, which proves all that it kept"
    )]
    OtherCluster(Digest),
    /// The header was final, but not in the timeline that the verifier knows.
    #[error(
        "it is not of the history that this profile names: a recovery has given it up, or the \
         profile is from before the last recovery. Fetch it again, and use the newest profile"
    )]
    OtherTimeline,
}

/// Checks votes. [`ClusterKeys`] is the real one; the simulator has a cheaper one.
pub trait Verifier: Send + Sync {
    /// The replicas whose votes count.
    fn voters(&self) -> ReplicaSet;

    /// The epoch in which they vote.
    fn epoch(&self) -> Epoch {
        Epoch::FIRST
    }

    /// Whether `signer` made `signature` on `claim`.
    fn is_signed(&self, claim: &Claim, signer: ReplicaId, signature: &Signature) -> bool;

    /// Whether it is known that `cluster` is not its own. That marks a header from before a restore.
    fn is_foreign(&self, _cluster: ClusterId) -> bool {
        false
    }

    /// The cluster's timeline, if it is known to have been recovered.
    fn timeline(&self) -> Option<&Timeline> {
        None
    }
}

/// All that is needed to check a cluster's word without trusting any one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterKeys {
    /// The cluster.
    pub cluster: ClusterId,
    /// The replicas, with their public keys.
    pub roster: Roster,
    /// The timeline that the last recovery began. Receipts and proofs of any other are refused.
    pub timeline: Option<Timeline>,
}

impl Verifier for ClusterKeys {
    fn voters(&self) -> ReplicaSet {
        self.roster.voters()
    }

    fn epoch(&self) -> Epoch {
        self.roster.epoch
    }

    fn is_signed(&self, claim: &Claim, signer: ReplicaId, signature: &Signature) -> bool {
        let key = self.roster.voting_key(signer).filter(|_| claim.epoch == self.roster.epoch);
        key.is_some_and(|key| key.verify_strict(&claim.message(self.cluster), signature).is_ok())
    }

    fn is_foreign(&self, cluster: ClusterId) -> bool {
        cluster != self.cluster
    }

    fn timeline(&self) -> Option<&Timeline> {
        self.timeline.as_ref()
    }
}

impl Certificate {
    /// Checks that a majority of distinct replicas signed, and that no signature is false.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Unproven> {
        let mut signers = BTreeSet::new();
        for (signer, signature) in &self.signatures {
            if !signers.insert(signer) {
                return Err(Unproven::RepeatedSigner(*signer));
            }
            if !verifier.is_signed(&self.claim, *signer, signature) {
                return Err(Unproven::BadSignature(*signer));
            }
        }
        if signers.len() < verifier.voters().quorum() {
            return Err(Unproven::TooFewSigners);
        }
        Ok(())
    }
}

impl Finality {
    /// As [`verify`](Self::verify), and checks that no recovery has given the header up since.
    pub fn verify_kept(&self, verifier: &dyn Verifier) -> Result<(), Unproven> {
        self.verify(verifier)?;
        // Only a restore signs another cluster's header, and that lies below every branch point.
        let is_restored =
            verifier.is_foreign(self.descendants.last().unwrap_or(&self.header).cluster);
        let is_kept = is_restored || verifier.timeline().is_none_or(|it| it.admits_final(self));
        is_kept.then_some(()).ok_or(Unproven::OtherTimeline)
    }

    /// Checks the chain and its certificate.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Unproven> {
        let mut last = &self.header;
        for header in &self.descendants {
            if header.parent != last.hash() {
                return Err(Unproven::BrokenChain);
            }
            last = header;
        }
        if Claim::of(last) != self.certificate.claim {
            return Err(Unproven::BrokenChain);
        }
        // Keys speak for their own epoch alone, so retired ones cannot vouch for a later header.
        let mut chain = [&self.header].into_iter().chain(&self.descendants);
        if chain.any(|header| header.epoch != verifier.epoch()) {
            return Err(Unproven::UnknownEpoch);
        }
        // A restored cluster signs the headers that it inherits, so a foreign one may well hold.
        let foreign = verifier.is_foreign(last.cluster).then_some(last.cluster.0);
        self.certificate.verify(verifier).map_err(|why| foreign.map_or(why, Unproven::OtherCluster))
    }
}

impl Timeline {
    /// Whether the header is final in this timeline. That depends on who made it final, since a block
    /// that one timeline inherits may be replaced in another. The certified block itself may be lost.
    pub fn admits_final(&self, Finality { header, certificate, .. }: &Finality) -> bool {
        let term = certificate.claim.block.term;
        // A term has one leader, so a log holds every earlier block of its last block's term.
        let leads_to = |end: &BlockId| end.term == header.term && end.height >= header.height;
        self.admits(BlockId { term, height: header.height })
            || self.branch_points.iter().any(leads_to) && self.descends_from(term.timeline())
    }
}
