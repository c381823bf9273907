//! Finds the raw monotonic clocks that gain on the others, by running fast or in steps too short for a
//! [gap](super::gaps).
//!
//! Each reading of a peer's clock bounds what that clock can say later, from below and from above. The bounds
//! widen only by the allowed drift, so small gains add up until they show. Of two clocks that part, the faulty
//! one is the one that has parted from most of those in touch.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::ReplicaId;

use super::wall_clocks::READING_AGE_MAX;
use crate::{
    clocks::{DRIFT_DIVISOR, LOST_TIME_MAX},
    interface::Clock,
};

/// Clocks that have parted by no more than this are not doubted. One of them may have had a live migration.
const SLACK: Duration = LOST_TIME_MAX;
/// How long a replica distrusts its own clock after that has gained. Drift would explain the slack in this time.
const DISTRUSTED_FOR: Duration = Duration::from_mins(20);
/// A process that has not read its clock for longer was not running, and so was not listening to its peers.
const TURN_MAX: Duration = Duration::from_millis(100);

/// What most of the clocks in touch show of this machine's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Deviation {
    Gained(Duration),
    Lost,
}

/// Every `now` is a reading of the raw monotonic clock.
pub(super) struct Pace {
    peers: BTreeMap<ReplicaId, PeerClock>,
    /// For how long this process has been running, and the monotonic clock's last reading.
    awake: Duration,
    read_at: Duration,
    distrusted_until: Duration,
    /// Whether the last gain came while the clock was distrusted for an earlier one.
    has_gained_again: bool,
    slow_until: Duration,
}

#[derive(Clone, Copy)]
struct PeerClock {
    /// When its last reading arrived, by the raw clock and by [`Pace::awake`].
    arrived_at: Duration,
    awake_at: Duration,
    /// The least and the most that it could have said then, had the two clocks kept pace.
    least: Duration,
    most: Duration,
    reading: Duration,
    /// The most for which that reading had been on its way.
    delay: Duration,
}

impl PeerClock {
    fn is_behind(&self) -> bool {
        self.reading + self.delay + SLACK < self.least
    }

    fn is_ahead(&self) -> bool {
        self.reading > self.most + SLACK
    }

    fn is_in_touch(&self, awake: Duration) -> bool {
        awake <= self.awake_at + SLACK
    }

    /// The least and the most that it can say `now`.
    fn bounds(&self, now: Duration) -> (Duration, Duration) {
        let passed = now.saturating_sub(self.arrived_at);
        let drift = passed / DRIFT_DIVISOR as u32;
        (self.least + passed - drift, self.most + passed + drift)
    }
}

impl Pace {
    pub(super) fn new(clock: Clock) -> Self {
        let (peers, awake, distrusted_until, has_gained_again, slow_until) = Default::default();
        Self {
            peers,
            awake,
            read_at: clock.monotonic,
            distrusted_until,
            has_gained_again,
            slow_until,
        }
    }

    pub(super) fn read(&mut self, Clock { monotonic, .. }: Clock) {
        let last = std::mem::replace(&mut self.read_at, monotonic);
        self.awake += monotonic.saturating_sub(last).min(TURN_MAX);
    }

    /// The peer has started again, perhaps with a new clock.
    pub(super) fn forget(&mut self, peer: ReplicaId) {
        self.peers.remove(&peer);
    }

    /// This machine's clock has jumped, and that has been dealt with.
    pub(super) fn forget_all(&mut self) {
        self.peers.clear();
    }

    /// Whether this machine's clock has lately gained.
    pub(super) fn is_fast(&self, now: Duration) -> bool {
        now < self.distrusted_until
    }

    /// Whether it has done so more than once. One gain may be a single step, or short pauses of the peers.
    pub(super) fn keeps_gaining(&self, now: Duration) -> bool {
        self.has_gained_again && self.is_fast(now)
    }

    /// Whether this machine's clock has lately lost time.
    pub(super) fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    /// Whether the peer's clock, which says `reading`, has gained on this machine's.
    pub(super) fn has_gained(&self, (peer, reading): (ReplicaId, Duration), now: Duration) -> bool {
        self.peers.get(&peer).is_some_and(|it| reading > it.bounds(now).1 + SLACK)
    }

    /// Takes what a peer's clock said at most `delay` ago. Each deviation is returned once.
    pub(super) fn hear(
        &mut self,
        (from, reading): (ReplicaId, Duration),
        delay: Duration,
        now: Duration,
    ) -> Option<Deviation> {
        let (mut least, mut most) = (reading, reading + delay);
        if let Some(last) = self.peers.get(&from) {
            let bounds = last.bounds(now);
            // However far a clock has gained, drift excuses it some time after it has stopped gaining.
            most = most.min(bounds.1).max(reading.saturating_sub(2 * SLACK));
            // A peer that was silent may have been paused with its clock.
            if last.is_in_touch(self.awake) || self.is_fast(now) {
                least = least.max(bounds.0);
            }
        }
        let heard =
            PeerClock { arrived_at: now, awake_at: self.awake, least, most, reading, delay };
        self.peers.insert(from, heard);
        if heard.is_behind() && self.are_most(PeerClock::is_behind, now) {
            return Some(Deviation::Gained(self.take_gain(now)));
        }
        if heard.is_ahead() && self.are_most(PeerClock::is_ahead, now) {
            self.forget_all();
            self.slow_until = now + DISTRUSTED_FOR;
            return Some(Deviation::Lost);
        }
        None
    }

    fn in_touch(&self, now: Duration) -> impl Iterator<Item = &PeerClock> {
        let is_recent = move |it: &&PeerClock| now < it.arrived_at + READING_AGE_MAX;
        self.peers.values().filter(is_recent).filter(|it| it.is_in_touch(self.awake))
    }

    /// Whether such peers outnumber the other replicas in touch, this one included.
    fn are_most(&self, is_such: fn(&PeerClock) -> bool, now: Duration) -> bool {
        2 * self.in_touch(now).filter(|it| is_such(it)).count() > self.in_touch(now).count() + 1
    }

    fn take_gain(&mut self, now: Duration) -> Duration {
        let behind = self.in_touch(now).filter(|it| it.is_behind());
        let gain = behind.map(|it| it.least - it.reading).min().unwrap_or_default();
        self.peers.values_mut().for_each(|it| it.least = it.least.saturating_sub(gain));
        self.has_gained_again = self.is_fast(now);
        // The next gain is counted before it shows, so the first one pays for that too.
        let owed = if self.has_gained_again { gain } else { 2 * gain };
        self.distrusted_until = now + DISTRUSTED_FOR;
        owed
    }
}
