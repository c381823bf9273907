//! What the replicas need to close one epoch and enter the next, besides the [`Handover`].

use serde::{Deserialize, Serialize};

use crate::{
    Admin, Batch, BlockId, Effect, Epoch, Executed, Handover, Height, Incarnation, MemberId,
    Operation, Outcome, ReplicaId, ReplicaKey, ReplicaMap, ReplicaSet, Roster, Tenure, Term,
};

/// An epoch's first term lies this far above its predecessor's closing block. That leaves room for any
/// elections that the old voters hold before they enter, so block ids stay unique.
pub const EPOCH_TERMS: u64 = 1 << 16;

const SETTLED: Effect = Effect::Recorded(Outcome::Settled);

/// A process that was abreast of the ledger and in touch with the leader before a block was cut. If that
/// block closes the epoch, the process is known to have promised nothing in the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    /// The process.
    pub incarnation: Incarnation,
    /// Its hold on its disk.
    pub tenure: Tenure,
    /// The newest key that it can sign with.
    pub next_key: ReplicaKey,
}

/// What a leader writes into a block that may close the epoch. Like the time, it is part of the block so
/// that every replica gives the same verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// The present voters' keys. The ledger does not list those of the first epoch.
    pub voters: ReplicaMap<ReplicaKey>,
    /// The voters and the observers that are ready. While the roster lists candidates, each of those voters has
    /// it on disk as final.
    pub ready: ReplicaMap<Ready>,
    /// Those in the order in which they should lead.
    pub successors: Vec<ReplicaId>,
}

/// A handover, with what the replicas need besides to enter the epoch that it begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transition {
    /// The proof.
    pub handover: Handover,
    /// That of the closing block. It names nobody if the handover came from outside the replicas.
    pub readiness: Readiness,
}

impl From<Handover> for Transition {
    fn from(handover: Handover) -> Self {
        Self { handover, readiness: Readiness::default() }
    }
}

/// The record with which a disk enters an epoch. The default stands for the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochEntry {
    /// The epoch.
    pub epoch: Epoch,
    /// Its voters, unless it is the first, whose ids are their places.
    pub voters: Option<ReplicaSet>,
    /// The generation with which each of them begins.
    pub generation: BlockId,
    /// The log's blocks above this height were ordered in the old epoch, and are dropped.
    pub kept_through: Height,
}

impl Handover {
    /// The term in which the new voters begin. It has no leader.
    pub fn first_term(&self) -> Term {
        let timeline = self.certificate.claim.block.term.timeline();
        Term(self.header.term.max(timeline).0.saturating_add(EPOCH_TERMS))
    }

    /// The record of entering the new epoch.
    pub fn entry(&self, kept_through: Height) -> EpochEntry {
        // It must not depend on the certificate, since the voters may hold different ones.
        let term = Term(self.header.term.0.saturating_add(EPOCH_TERMS));
        let (epoch, voters) = (self.roster.epoch, Some(self.roster.voters()));
        EpochEntry { epoch, voters, generation: BlockId { term, height: Height(0) }, kept_through }
    }
}

impl Operation {
    /// The roster that it asks for.
    pub fn roster(&self) -> Option<&Roster> {
        let Self::Admin(admin) = self.inner() else { return None };
        let Admin::SetRoster { roster } = &**admin else { return None };
        Some(roster)
    }

    /// The roster that it asks for, if that is of a later epoch than this one.
    pub fn roster_after(&self, epoch: Epoch) -> Option<&Roster> {
        self.roster().filter(|it| it.epoch > epoch)
    }
}

impl Batch {
    /// Whether it asks for this epoch to be closed.
    pub fn would_close(&self, epoch: Epoch) -> bool {
        self.requests.iter().any(|request| request.operation.roster_after(epoch).is_some())
    }
}

impl Executed {
    /// The roster in force after this block, if the block sets one.
    pub fn new_roster(&self) -> Option<&Roster> {
        let (mut effects, mut newest) = (&self.effects[..], None);
        for Batch { client, requests, .. } in &self.body.batches {
            let own;
            (own, effects) = effects.split_at_checked(requests.len())?;
            if client.member == MemberId::OPERATOR {
                let settled = requests.iter().zip(own).filter(|(_, it)| **it == SETTLED);
                newest = settled.rev().find_map(|(it, _)| it.operation.roster()).or(newest);
            }
        }
        newest
    }

    /// The next epoch's roster, if this block closes its own.
    pub fn next_roster(&self) -> Option<&Roster> {
        self.body.readiness.as_ref()?;
        let requests = self.body.requests().zip(&self.effects);
        requests
            .filter(|(_, effect)| **effect == SETTLED)
            .find_map(|((_, request), _)| request.operation.roster_after(self.header.epoch))
    }
}
