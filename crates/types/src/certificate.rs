//! Votes, certificates, and how anyone checks them from the cluster's public keys.

use std::{collections::BTreeSet, fmt, sync::Arc};

pub use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, Claim, ClusterId, Digest, Epoch, Handover, Header, Height, ReplicaId, ReplicaSet,
    Roster, Timeline, Timestamp,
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
    /// The keys were not the cluster's at that height or time.
    #[error("it was signed with the keys of a membership epoch in which it does not lie")]
    EpochEnded,
    /// A handover's header does not close its epoch with that roster.
    #[error("the header does not hand over to that roster")]
    NotHandedOver,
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

/// Checks votes. [`ClusterKeys`](crate::ClusterKeys) is the real one; the simulator has a cheaper one.
pub trait Verifier: Send + Sync {
    /// The voters of the newest known epoch.
    fn voters(&self) -> ReplicaSet;

    /// The newest known epoch.
    fn epoch(&self) -> Epoch {
        Epoch::FIRST
    }

    /// The voters and the bounds of an epoch, if it is known.
    fn span(&self, epoch: Epoch) -> Option<EpochSpan> {
        let only = EpochSpan { voters: self.voters(), first: Height(0), closing: None };
        (epoch == self.epoch()).then_some(only)
    }

    /// The roster with which a known epoch began.
    fn roster_of(&self, _epoch: Epoch) -> Option<&Roster> {
        None
    }

    /// Every known handover, the oldest first.
    fn handovers(&self) -> &[Handover] {
        &[]
    }

    /// A verifier that knows these handovers instead, which the caller has verified. `None` if this one
    /// can know only one epoch.
    fn with_verified(&self, _handovers: Vec<Handover>) -> Option<Arc<dyn Verifier>> {
        None
    }

    /// Whether `signer` made `signature` on `claim`, as a voter of the claim's epoch.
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

impl fmt::Debug for dyn Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the keys through epoch {}", self.epoch().0)
    }
}

/// Who votes in an epoch, and for which blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochSpan {
    /// The voters.
    pub voters: ReplicaSet,
    /// The height of its first block.
    pub first: Height,
    /// The height and the time of its last block, if it is known to have ended.
    pub closing: Option<(Height, Timestamp)>,
}

impl EpochSpan {
    fn has_height(&self, height: Height) -> bool {
        height >= self.first && self.closing.is_none_or(|(last, _)| height <= last)
    }

    fn has(&self, header: &Header) -> bool {
        self.has_height(header.height) && self.closing.is_none_or(|(_, end)| header.time <= end)
    }
}

impl Certificate {
    /// Checks that a majority of the voters at its height signed, and that no signature is false.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Unproven> {
        let span = verifier.span(self.claim.epoch).ok_or(Unproven::UnknownEpoch)?;
        if !span.has_height(self.claim.block.height) {
            return Err(Unproven::EpochEnded);
        }
        let mut signers = BTreeSet::new();
        for (signer, signature) in &self.signatures {
            if !signers.insert(signer) {
                return Err(Unproven::RepeatedSigner(*signer));
            }
            if !verifier.is_signed(&self.claim, *signer, signature) {
                return Err(Unproven::BadSignature(*signer));
            }
        }
        if signers.len() < span.voters.quorum() {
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
            if header.parent != last.hash() || last.height.0.checked_add(1) != Some(header.height.0)
            {
                return Err(Unproven::BrokenChain);
            }
            last = header;
        }
        let claim = &self.certificate.claim;
        let chain = || [&self.header].into_iter().chain(&self.descendants);
        // A restored cluster signs the headers that it inherits, whatever their epochs were.
        let is_of_epoch = |it: &Header| it.epoch == claim.epoch || verifier.is_foreign(it.cluster);
        if !claim.certifies(last) || !chain().all(is_of_epoch) {
            return Err(Unproven::BrokenChain);
        }
        let foreign = verifier.is_foreign(last.cluster).then_some(last.cluster.0);
        let explain = |why| foreign.map_or(why, Unproven::OtherCluster);
        self.certificate.verify(verifier).map_err(explain)?;
        // Keys speak for their own epoch alone, so retired ones cannot vouch for a later header.
        let span = verifier.span(claim.epoch).ok_or(Unproven::UnknownEpoch)?;
        chain().all(|header| span.has(header)).then_some(()).ok_or(Unproven::EpochEnded)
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
