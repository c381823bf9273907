//! Ledger time and the lifetimes of holds, against the true time. The limits are those of
//! docs/guarantees.md.

use std::{collections::BTreeMap, time::Duration};

use kestrel_node::{ExecutionWork, LogWork, Work};
use kestrel_replica::{Envelope, ExecutionJob, LogJob, Message, RaftKind, RaftMessage, Status};
use kestrel_types::{Block, BlockId, Header, Height, Record, ReplicaId, Timestamp, quorum};

use crate::{
    Mark,
    event_queue::Moment,
    rng::ms,
    violation::{Checked, ensure},
    world::World,
};

const AHEAD_MAX: Duration = ms(250);
/// What a hold may be late by, besides round trips and drift.
const LATE_MAX: Duration = ms(650);
/// Without a majority of right clocks in touch it may be later by this part of the time: 3 s an hour.
const DRIFT_DIVISOR: u32 = 1200;
/// A peer that has known the time for this long, and is in touch, has passed it on.
const HEARSAY_AFTER: Duration = ms(500);

/// Since when a process must have known the time, and to within how many round trips.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KnowsTime {
    round_trips: u32,
    since: Moment,
}

/// When a leader cut a block, and how well it knew the time.
#[derive(Clone, Copy)]
struct Cut {
    at: Moment,
    knew: Option<KnowsTime>,
}

/// A hold whose end no final block has reached, though its member may have ended it.
struct Pending {
    made: Cut,
    lifetime: Duration,
    expires: Timestamp,
}

#[derive(Default)]
pub(crate) struct Lifetimes {
    cuts: BTreeMap<BlockId, Cut>,
    holds: Vec<Pending>,
    /// The chain has been checked this far.
    checked: Height,
}

impl World {
    /// Nobody has a block before its leader, who hands it on at once in one of these ways.
    pub(super) fn note_cuts(&mut self, replica: ReplicaId, work: &Work) {
        let cut = Cut { at: self.now(), knew: self.process(replica).knows_time };
        let mut note = |block: &Block| _ = self.lifetimes.cuts.entry(block.id).or_insert(cut);
        match work {
            Work::Execution(ExecutionWork::Job(ExecutionJob::Execute(block))) => note(block),
            Work::Send(Envelope {
                message: Message::Raft(RaftMessage { kind: RaftKind::Append { blocks, .. }, .. }),
                ..
            }) => blocks.iter().for_each(note),
            Work::Log(LogWork::Job(LogJob::Write(_, records))) => {
                for record in records {
                    if let Record::Block(block) = record {
                        note(block);
                    }
                }
            }
            _ => {}
        }
    }

    /// A process knows the time once it has been in touch with a majority of right clocks, or with a
    /// peer that knew it.
    pub(super) fn note_who_knows_the_time(&mut self, status: &Status) {
        let (now, round_trip_max) = (self.now(), self.scenario.round_trip_max());
        let in_touch = status.peers.iter().filter(|peer| {
            peer.standing.is_some() && peer.round_trip.is_some_and(|it| it <= round_trip_max)
        });
        let in_touch = in_touch.map(|peer| peer.id);
        let machines = in_touch.chain([status.id]).map(|id| &self.machines[id.index()]);
        let right = machines.clone().filter(|it| !it.wall.was_ever_wrong()).count();
        let first_hand = (right >= quorum(self.scenario.replicas)).then_some(0);
        let hearsay = machines.filter_map(|it| it.process.as_ref()?.knows_time);
        let hearsay = hearsay.filter(|it| it.since + HEARSAY_AFTER <= now).map(|it| it.round_trips);
        let learnt =
            hearsay.chain(first_hand).map(|it| KnowsTime { round_trips: it + 1, since: now });
        let learnt = learnt.min();
        let known = &mut self.process(status.id).knows_time;
        *known = known.iter().copied().chain(learnt).min();
    }

    /// The ledger's time never goes back, so a minority of wrong clocks must not carry it forward.
    pub(super) fn check_time(&self, header: &Header) -> Checked {
        let ahead = Duration::from_micros(header.time.0).saturating_sub(self.true_time());
        let is_right = ahead <= AHEAD_MAX || !self.most_clocks_are_right();
        ensure!(is_right, OnTime, "block {} is {ahead:?} ahead of the true time", header.height);
        Ok(())
    }

    /// Checks the holds against each block that has become final since the last call.
    pub(super) fn check_lifetimes(&mut self) -> Checked {
        while self.lifetimes.checked < self.chain.height() && self.most_clocks_are_right() {
            let height = self.lifetimes.checked.max(self.chain.genesis()).next();
            let Some(link) = self.chain.link(height) else { break };
            let (header, is_stamped) = (link.header, link.is_stamped);
            let cut = self.lifetimes.cuts[&header.id()];
            let made = link.holds.iter().map(|&(lifetime, expires)| Pending {
                made: cut,
                lifetime,
                expires,
            });
            self.lifetimes.holds.extend(made);
            self.lifetimes.checked = height;
            for hold in std::mem::take(&mut self.lifetimes.holds) {
                if hold.expires <= header.time {
                    self.check_expiry(&hold, cut, height)?;
                    continue;
                }
                let age = cut.at - hold.made.at;
                let is_late = self.age_max(&hold, cut).is_some_and(|max| age > max) && is_stamped;
                let lifetime = hold.lifetime;
                ensure!(
                    !is_late,
                    OnTime,
                    "a hold of {lifetime:?} is open after {age:?}, at {height}"
                );
                self.lifetimes.holds.push(hold);
            }
        }
        Ok(())
    }

    fn check_expiry(&mut self, hold: &Pending, cut: Cut, height: Height) -> Checked {
        let (age, lifetime) = (cut.at - hold.made.at, hold.lifetime);
        ensure!(
            age >= lifetime,
            OnTime,
            "a hold of {lifetime:?} expired after {age:?}, at {height}"
        );
        let right =
            self.machines.iter().filter(|it| it.process.is_some() && !it.wall.was_ever_wrong());
        if self.age_max(hold, cut).is_some() {
            let is_outvoted = right.count() < quorum(self.scenario.replicas);
            self.marks.hit(if is_outvoted {
                Mark::HoldExpiredInHoldover
            } else {
                Mark::HoldExpired
            });
        }
        Ok(())
    }

    /// The age by which a block that is cut so must find the hold expired, if one is promised.
    fn age_max(&self, hold: &Pending, cut: Cut) -> Option<Duration> {
        let round_trips = hold.made.knew?.round_trips + cut.knew?.round_trips;
        let network = self.scenario.round_trip_max() * round_trips;
        Some(hold.lifetime + LATE_MAX + network + cut.at / DRIFT_DIVISOR)
    }

    fn most_clocks_are_right(&self) -> bool {
        let right = self.machines.iter().filter(|it| !it.wall.was_ever_wrong());
        right.count() >= quorum(self.scenario.replicas)
    }
}
