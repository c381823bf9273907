//! Candidates: why old disks cannot undo a growth of the voters.
//!
//! A minority of the new voters can be a majority of the old. If their disks go back, no old voter may hold the
//! closing block, and a [recovery round](crate::recovery) would go on with the old epoch. So:
//!
//! 1. The roster first lists the newcomers as candidates. The ledger allows the growth only once as many old voters
//!    have stored that [`Announcement`] as make a majority of the new. One of them keeps it, whichever minority goes back.
//! 2. A round needs every voter. One whose final roster lists candidates answers the second phase only after an
//!    [`Inquiry`], in which each of them has said that it knows of no later epoch.
//!
//! Every process that answers the second phase was running when that began, so any disk went back before the inquiry.
//! If the new epoch had certified a block by then, a majority of its voters had stored the handover, and one still has
//! it. That one is an old voter or a candidate, so the round cannot end. `experiments/epochs` checks these rules.

use std::time::Duration;

use kestrel_types::{Executed, Height, Incarnation, ReplicaId, ReplicaMap, ReplicaSet};

use crate::{
    context::Context,
    interface::{Command, WriteId},
    message::{Challenge, Endpoint, Message},
};

/// The number of voters is odd, so fewer candidates can only replace one.
const CANDIDATES_MIN: usize = 2;
/// Inquiries are numbered from here, so that no late answer passes for that to a peer's challenge.
const FIRST_INQUIRY: u64 = 1 << 63;
/// A round that has not asked again for this long is over.
const ROUND_SILENCE_MAX: Duration = Duration::from_secs(1);

/// The candidates in the final roster.
#[derive(Default)]
pub(crate) struct Announcement {
    candidates: ReplicaSet,
    /// That roster has been in force since this block at the latest.
    since: Height,
    /// The write from which on a start finds that roster final.
    write: WriteId,
    /// Set while these are still the candidates from before a snapshot.
    is_loading: bool,
}

impl Announcement {
    /// That of a block which sets the roster.
    pub(crate) fn of(block: &Executed) -> Option<Self> {
        let candidates = block.new_roster()?.candidates();
        Some(Self { candidates, since: block.header.height, ..Self::default() })
    }

    pub(crate) fn stored_by(self, write: WriteId) -> Self {
        Self { write, ..self }
    }

    pub(crate) fn on_snapshot(&mut self, height: Height) {
        (self.since, self.is_loading) = (height, true);
    }

    /// Takes the candidates of a state that was loaded from the disk, unless a later block has set others.
    pub(crate) fn on_loaded(&mut self, height: Height, candidates: ReplicaSet) {
        if height >= self.since {
            *self = Self { candidates, since: height, ..Self::default() };
        }
    }

    /// None, unless they are enough for a growth.
    pub(crate) fn candidates(&self) -> ReplicaSet {
        Some(self.candidates).filter(|it| it.len() >= CANDIDATES_MIN).unwrap_or_default()
    }

    /// Whether this process and any later one on this disk will ask the candidates.
    pub(crate) fn is_stored(&self, synced: WriteId) -> bool {
        !self.is_loading && self.write <= synced
    }

    /// Whether a peer that says it is ready at this final height speaks for these candidates.
    pub(crate) fn is_final_at(&self, height: Height) -> bool {
        !self.is_loading && self.candidates().is_empty() || height >= self.since
    }
}

/// What the candidates have told this voter for the sake of its peers' recovery rounds.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// How many it has begun.
    count: u64,
    /// Each caller's last round, and the inquiry that began when its second phase was first heard of.
    rounds: ReplicaMap<((Incarnation, u64), u64)>,
    /// The last inquiry in which each candidate knew of no later epoch.
    unaware: ReplicaMap<u64>,
    /// When it last asked.
    asked_at: Option<Duration>,
    /// The processes whose rounds the operator has ordered, whoever is missing.
    excused: Vec<Incarnation>,
}

impl Inquiry {
    /// Whether the second phase of this round may be answered. If not, it asks the candidates, and the
    /// caller will ask again.
    pub(crate) fn allows(
        &mut self,
        (caller, call): (ReplicaId, u64),
        candidates: ReplicaSet,
        cx: &mut Context<'_>,
    ) -> bool {
        let Some(incarnation) = cx.peers.route(caller).map(|it| it.to.incarnation) else {
            return candidates.is_empty();
        };
        if self.excused.contains(&incarnation) {
            return true;
        }
        if self.rounds.get(caller).is_none_or(|(round, _)| *round != (incarnation, call)) {
            self.count += 1;
            self.rounds.insert(caller, ((incarnation, call), self.count));
        }
        let silent = Vec::from_iter(self.silent_since(self.rounds[caller].1, candidates));
        for &replica in &silent {
            // Any process of a replica answers a challenge, and its route names the newest epoch that it knows.
            let route = cx.peers.route_to(Endpoint { replica, incarnation: Incarnation(0) });
            let challenge = Challenge(FIRST_INQUIRY + self.count);
            cx.command(Command::Send(route.carry(Message::Hello(challenge))));
            self.asked_at = Some(cx.now);
        }
        silent.is_empty()
    }

    /// A replica that knows of no later epoch has answered this challenge.
    pub(crate) fn on_unaware(&mut self, candidate: ReplicaId, Challenge(number): Challenge) {
        let inquiry = number.checked_sub(FIRST_INQUIRY).filter(|it| *it <= self.count);
        if let Some(inquiry) = inquiry.filter(|it| Some(it) > self.unaware.get(candidate)) {
            self.unaware.insert(candidate, inquiry);
        }
    }

    pub(crate) fn excuse(&mut self, callers: &[Incarnation]) {
        self.excused = callers.to_vec();
    }

    /// The candidates that are holding up a round.
    pub(crate) fn silent(
        &self,
        candidates: ReplicaSet,
        now: Duration,
    ) -> impl Iterator<Item = ReplicaId> {
        let is_asking = self.asked_at.is_some_and(|at| now < at + ROUND_SILENCE_MAX);
        self.silent_since(self.count, candidates).filter(move |_| is_asking)
    }

    fn silent_since(
        &self,
        inquiry: u64,
        candidates: ReplicaSet,
    ) -> impl Iterator<Item = ReplicaId> {
        candidates.iter().filter(move |id| self.unaware.get(*id) < Some(&inquiry))
    }
}
