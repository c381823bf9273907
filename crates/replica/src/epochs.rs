//! Epochs: how the voters change.
//!
//! The protocol runs unchanged within each epoch, so every quorum is of one fixed set.
//!
//! 1. Into a block that asks for a new roster, the leader writes the processes that are *ready*. The ledger
//!    closes the epoch only if they include a majority of the next voters, and all that are new.
//! 2. The old voters certify that *closing block*. Header, certificate and roster are the *handover*.
//! 3. A replica that learns of a handover stops voting, writes it down, and gives it to whoever lacks it.
//!    Until it is final through the closing block, it pulls blocks as an observer does.
//! 4. It then *enters* the new epoch, with one record. Trusted voters elect a leader at once.
//!
//! **Trust never crosses an epoch.** A replica may have voted in the new epoch, lost its disk, and been trusted
//! again by old voters who missed the certificate. Only a process that the closing block names is known to
//! have no such past. `experiments/epochs` checks these rules.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_types::{
    BlockId, Epoch, EpochEntry, Handover, Height, Incarnation, Readiness, Ready, ReplicaId,
    ReplicaKey, ReplicaMap, ReplicaSet, Tenure, Timeline, Transition, Verifier,
};

use crate::{
    config::StoredEpochs,
    log::Log,
    message::{Endpoint, Envelope},
};

/// The replicas of a sound cluster enter an epoch within this time of each other.
pub(crate) const ENTRY_TIME_MAX: Duration = Duration::from_secs(1);
/// The most handovers in one message.
const TRANSITIONS_MAX: usize = 8;
/// What is kept of the messages for an epoch that the replica has yet to enter.
const EARLY_BYTES_MAX: u64 = 16 << 20;

/// What one process knows of the epochs.
pub(crate) struct Epochs {
    /// The nth closes epoch n.
    known: Vec<Transition>,
    /// It knows exactly those.
    verifier: Arc<dyn Verifier>,
    tenure: Tenure,
    pub(crate) next_key: Option<ReplicaKey>,
    /// Whether the workers have yet to be given that verifier.
    pub(crate) has_new_keys: bool,
    /// Whether execution has been asked since the last tick for the rest of the next handover.
    pub(crate) is_proving: bool,
    /// Set from learning of an epoch until the record of entering it is synced.
    pub(crate) entering: Option<Entering>,
    /// The last record of entry that this process has written, and when.
    pub(crate) entered: Option<(EpochEntry, Duration)>,
    /// The last life in which each replica was a peer, as of the last handover.
    pub(crate) former_peers: ReplicaMap<Incarnation>,
    /// Messages from voters that have entered sooner, and when each arrived.
    early: VecDeque<(Duration, Envelope)>,
    early_bytes: u64,
}

/// A replica on its way into the newest epoch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Entering {
    /// A voter that was serving goes on taking batches until then.
    pub(crate) serves_until: Duration,
    /// Whom it is to vote for once it has entered.
    pub(crate) candidate: Option<ReplicaId>,
}

/// What a closing block shows of a process's past in the epoch that it begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Named {
    /// It has none, and is trusted.
    Incarnation,
    /// Its disk has none. Whether the replica has run on another is for the new voters to say.
    Tenure,
    /// Nothing.
    Not,
}

impl Epochs {
    pub(crate) fn new(stored: StoredEpochs, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            entering: (stored.entered < verifier.epoch()).then(Entering::default),
            known: stored.transitions,
            verifier,
            tenure: stored.tenure,
            next_key: None,
            has_new_keys: false,
            is_proving: false,
            entered: None,
            former_peers: ReplicaMap::default(),
            early: VecDeque::new(),
            early_bytes: 0,
        }
    }

    pub(crate) fn verifier(&self) -> &Arc<dyn Verifier> {
        &self.verifier
    }

    pub(crate) fn known(&self) -> &[Transition] {
        &self.known
    }

    pub(crate) fn newest(&self) -> Epoch {
        Epoch(self.known.len() as u64)
    }

    /// The transition that closes an epoch, if it is known.
    pub(crate) fn closing(&self, epoch: Epoch) -> Option<&Transition> {
        self.known.get(usize::try_from(epoch.0).ok()?)
    }

    /// The next few that a replica lacks which knows of no epoch after this one.
    pub(crate) fn after(&self, epoch: Epoch) -> Vec<Transition> {
        self.known.iter().skip(epoch.0 as usize).take(TRANSITIONS_MAX).cloned().collect()
    }

    /// All who vote in this epoch or a later one.
    pub(crate) fn voters_from(&self, epoch: Epoch) -> ReplicaSet {
        let spans = (epoch.0..=self.newest().0).filter_map(|it| self.verifier.span(Epoch(it)));
        spans.flat_map(|it| it.voters.iter()).collect()
    }

    /// Adds a transition, if its handover closes the newest epoch. Returns whether it did.
    pub(crate) fn learn(&mut self, transition: Transition) -> bool {
        let handover = &transition.handover;
        handover.header.epoch == self.newest()
            && handover.verify(&*self.verifier).is_ok()
            && self.replace([&self.known[..], &[transition]].concat())
    }

    /// Adds the closing block's readiness to a handover that came without it. Returns whether it did.
    pub(crate) fn complete(&mut self, closed: Epoch, readiness: &Readiness) -> bool {
        let known = &mut self.known[closed.0 as usize].readiness;
        let is_new = known != readiness;
        if is_new {
            known.clone_from(readiness);
        }
        is_new
    }

    /// Whether a timeline keeps every handover up to this height.
    pub(crate) fn are_kept_through(&self, height: Height, timeline: &Timeline) -> bool {
        let mut passed =
            self.known.iter().map(|it| &it.handover).filter(|it| it.header.height <= height);
        passed.all(|it| timeline.admits_final(&it.finality()))
    }

    /// Where a recovery must branch to keep a log that ends here. A timeline that has closed the epoch at an
    /// inherited block has no block of its own, and must still become an ancestor.
    pub(crate) fn branch_point(&self, end: BlockId) -> BlockId {
        let closed = self.known.iter().map(|it| &it.handover).find(|it| it.header.id() == end);
        let certified = closed.map(|it| it.certificate.claim.block);
        certified.filter(|it| it.term.timeline() > end.term.timeline()).unwrap_or(end)
    }

    /// Forgets the handovers that a timeline has given up. Returns whether there were any.
    pub(crate) fn keep_only(&mut self, timeline: &Timeline) -> bool {
        let kept =
            self.known.iter().take_while(|it| timeline.admits_final(&it.handover.finality()));
        let kept = Vec::from_iter(kept.cloned());
        kept.len() < self.known.len() && self.replace(kept)
    }

    fn replace(&mut self, known: Vec<Transition>) -> bool {
        let handovers = Vec::<Handover>::from_iter(known.iter().map(|it| it.handover.clone()));
        let Some(verifier) = self.verifier.with_verified(handovers) else { return false };
        (self.known, self.verifier) = (known, verifier);
        (self.has_new_keys, self.is_proving) = (true, false);
        true
    }

    /// What this process tells the leader while it is ready, which it is only with its final roster on disk.
    pub(crate) fn ready(&self, me: Endpoint, log: &Log) -> Option<Ready> {
        log.announcement.is_stored(log.writer.synced()).then_some(())?;
        Some(Ready {
            incarnation: me.incarnation,
            tenure: self.tenure,
            next_key: self.next_key.clone()?,
        })
    }

    pub(crate) fn named(&self, me: Endpoint, readiness: &Readiness) -> Named {
        match readiness.ready.get(me.replica) {
            Some(named) if named.incarnation == me.incarnation => Named::Incarnation,
            Some(named) if named.tenure == self.tenure => Named::Tenure,
            _ => Named::Not,
        }
    }

    /// Keeps a message for later, as a slow link might have. The oldest make way.
    pub(crate) fn hold(&mut self, envelope: Envelope, now: Duration) {
        self.early_bytes += size(&envelope);
        self.early.push_back((now, envelope));
        while let Some((_, old)) = self.early.pop_front_if(|(at, _)| {
            self.early_bytes > EARLY_BYTES_MAX || *at + ENTRY_TIME_MAX < now
        }) {
            self.early_bytes -= size(&old);
        }
    }

    /// The messages that were kept lately, in order.
    pub(crate) fn release(&mut self, now: Duration) -> impl Iterator<Item = Envelope> + use<> {
        self.early_bytes = 0;
        let all = std::mem::take(&mut self.early).into_iter();
        all.filter(move |(at, _)| now <= *at + ENTRY_TIME_MAX).map(|(_, envelope)| envelope)
    }
}

fn size(envelope: &Envelope) -> u64 {
    size_of::<Envelope>() as u64 + envelope.message.payload_bytes()
}
