//! The time that docs/guarantees.md lets a replica leave out of its blocks, because its clocks cannot show it.

use std::{collections::BTreeMap, time::Duration};

use kestrel_replica::{Clock, Envelope, Event, Message};
use kestrel_types::{ReplicaId, ReplicaSet};

use super::time::drift_in;
use crate::{
    event_queue::Moment,
    raw_clock::LOST_TIME_MAX,
    rng::{ms, us},
    world::World,
};

/// A process that has not run for longer needs its peers to bear that time out.
const GAP_MAX: Duration = ms(1000);
/// Two clocks may part by one part in this many before either is doubted.
const PARTING_DIVISOR: u32 = 2000;
/// For how long at most a replica takes off its later blocks what its wall clock has lost.
const DEBT_MAX: Duration = ms(5000);

/// One machine's.
#[derive(Default)]
pub(crate) struct Excuses {
    /// What is excused so far.
    total: Duration,
    process: Option<Witnessed>,
}

/// What one process has seen of the clocks.
#[derive(Default)]
struct Witnessed {
    started: Moment,
    /// Its raw clock and its wall clock, at its last turn.
    raw: Duration,
    wall: Duration,
    /// What each peer had lost in pauses when it last spoke outside a gap.
    peers_lost: BTreeMap<ReplicaId, Duration>,
    gap: Option<Gap>,
    /// How far the wall clock has fallen behind the raw one.
    wall_lag: Duration,
    debt: Duration,
}

/// A pause of the process, until a majority has answered after it.
struct Gap {
    /// What is not yet excused of it, by the raw clock.
    from: Duration,
    to: Duration,
    /// When it ended, by the clock of the heartbeats.
    ended_at: Duration,
    answered: ReplicaSet,
}

impl Witnessed {
    fn note_turn(&mut self, clock: Clock) {
        if clock.raw > self.raw + GAP_MAX {
            let from = self.gap.as_ref().map_or(self.raw, |it| it.from);
            let answered = ReplicaSet::default();
            self.gap = Some(Gap { from, to: clock.raw, ended_at: clock.monotonic, answered });
        }
        (self.raw, self.wall) = (clock.raw, us(clock.wall.0));
    }

    /// Returns the part of a pause that this peer refutes, because it was paused with its clock since the two last spoke.
    fn hear(&mut self, peer: ReplicaId, lost: Duration, answers: Option<Duration>) -> Duration {
        let before = self.peers_lost.entry(peer).or_default();
        let Some(gap) = &mut self.gap else {
            *before = lost;
            return Duration::ZERO;
        };
        if answers >= Some(gap.ended_at) {
            gap.answered = gap.answered.with(peer);
        }
        if lost <= *before + LOST_TIME_MAX {
            return Duration::ZERO;
        }
        gap.to - std::mem::replace(&mut gap.from, gap.to)
    }

    /// Returns what the wall clock's losses excuse since the last turn.
    fn compare_with_wall(&mut self, clock: Clock, is_alone: impl FnOnce() -> bool) -> Duration {
        let passed = clock.raw.saturating_sub(self.raw);
        let paid = passed.min(self.debt);
        self.debt -= paid;
        let expected = self.wall + self.wall_lag + passed - passed / PARTING_DIVISOR;
        self.wall_lag = expected.saturating_sub(us(clock.wall.0));
        if self.wall_lag <= LOST_TIME_MAX {
            return paid;
        }
        let lag = std::mem::take(&mut self.wall_lag);
        if !is_alone() {
            return paid;
        }
        // A debt is paid in counted time, which leaves out the drift.
        let debt = (self.debt + lag).min(DEBT_MAX);
        self.debt = debt + drift_in(debt);
        paid + lag
    }
}

impl World {
    /// Runs before each turn of a voter's own thread.
    pub(crate) fn note_excuses(&mut self, replica: ReplicaId, clock: Clock) {
        let Excuses { total, process: seen } =
            std::mem::take(&mut self.machines[replica.index()].excuses);
        let process = self.machine(replica).process.as_ref().expect("it is running");
        let (started, raw, wall) = (process.started, clock.raw, us(clock.wall.0));
        let is_same = |it: &Witnessed| it.started == started || process.resumed.is_some();
        let mut seen = seen.filter(is_same).unwrap_or_else(|| Witnessed {
            started,
            raw,
            wall,
            ..Witnessed::default()
        });

        let status = || process.node.replica.status(clock);
        let in_touch = || status().peers.iter().filter(|it| it.standing.is_some()).count();
        let mut excused = seen.compare_with_wall(clock, || in_touch() < 2);
        seen.note_turn(clock);
        for event in &process.queues.replica {
            if let Event::Message(Envelope { route, message: Message::Heartbeat(it), .. }) = event
                && let Some(peer) = self.machines.get(route.from.replica.index())
            {
                excused += seen.hear(route.from.replica, peer.raw.lost(self.now()), it.answers);
            }
        }
        seen.gap.take_if(|it| it.answered.len() + 1 >= status().voters.quorum());
        // A slow clock shows less than the true time that is excused.
        let total = total + excused + drift_in(excused);
        self.machines[replica.index()].excuses = Excuses { total, process: Some(seen) };
    }

    /// The time that the replica need not have counted so far: that of its machine's pauses, and the excused.
    pub(super) fn uncounted(&self, replica: ReplicaId) -> Duration {
        let machine = self.machine(replica);
        machine.raw.lost(self.now()) + machine.excuses.total
    }
}
