//! Tells a jump of this machine's raw monotonic clock from time in which the process did not run.
//!
//! A running replica reads the clock at every heartbeat, so both look like a gap between two readings. Only
//! other machines can tell them apart: if the time has passed, their clocks have advanced as far.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kestrel_types::ReplicaId;

use super::DRIFT_DIVISOR;
use crate::clocks::LOST_TIME_MAX;

/// A shorter gap is not doubted. A starved leader has one at most turns, and would seldom get to cut a block.
const GAP_MAX: Duration = Duration::from_secs(1);
/// A peer that was not heard before a gap cannot bear it out. Those that were get this long to speak first.
const WITNESS_WAIT: Duration = Duration::from_secs(1);

/// Every `now` is a reading of the raw monotonic clock.
pub(super) struct Gaps {
    /// How many peers make a majority with this replica.
    peers_needed: usize,
    last_read: Duration,
    /// Each peer's clock and this machine's, when its last report arrived before any open gap.
    readings: BTreeMap<ReplicaId, (Duration, Duration)>,
    /// The peers that have started again since that reading, and so may have another clock.
    restarted: BTreeSet<ReplicaId>,
    open: Option<Gap>,
    /// Whether a peer that ran through the last gap has contradicted it.
    was_refuted: bool,
}

struct Gap {
    /// The last reading before the first of the gaps in this run.
    began_at: Duration,
    /// When the first of the gaps in this run ended, and when the last did.
    doubted_since: Duration,
    ended_at: Duration,
    /// Whether each peer's clock has advanced as far as this machine's.
    agrees: BTreeMap<ReplicaId, bool>,
}

impl Gaps {
    pub(super) fn new(majority: usize, now: Duration) -> Self {
        let (readings, restarted, open, was_refuted) = Default::default();
        Self { peers_needed: majority - 1, last_read: now, readings, restarted, open, was_refuted }
    }

    pub(super) fn set_majority(&mut self, majority: usize) {
        self.peers_needed = majority - 1;
        self.open.take_if(|_| majority == 1);
    }

    /// Whether the clock may have jumped. Nothing that it has counted may be used meanwhile.
    pub(super) fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub(super) fn was_refuted(&self) -> bool {
        self.was_refuted
    }

    pub(super) fn on_restart(&mut self, peer: ReplicaId) {
        self.restarted.insert(peer);
    }

    pub(super) fn read(&mut self, now: Duration, stretch: Duration) {
        let last_read = std::mem::replace(&mut self.last_read, now);
        if now > last_read + GAP_MAX + stretch && self.peers_needed > 0 {
            self.was_refuted &= self.open.is_some();
            let (began_at, doubted_since) =
                self.open.as_ref().map_or((last_read, now), |it| (it.began_at, it.doubted_since));
            self.open =
                Some(Gap { began_at, doubted_since, ended_at: now, agrees: BTreeMap::new() });
        }
    }

    pub(super) fn note(&mut self, (from, theirs): (ReplicaId, Duration), now: Duration) {
        if self.open.is_none() {
            self.readings.insert(from, (theirs, now));
            self.restarted.remove(&from);
        }
    }

    /// Takes what a peer's clock said, at most `delay` ago if that is known. If this closes a gap that
    /// a majority's clocks do not bear out, it returns the readings between which nothing may be counted.
    pub(super) fn hear(
        &mut self,
        (from, theirs): (ReplicaId, Duration),
        delay: Option<Duration>,
        now: Duration,
    ) -> Option<Range<Duration>> {
        let Some(gap) = &mut self.open else {
            self.note((from, theirs), now);
            return None;
        };
        let fresh_delay = delay.filter(|delay| gap.ended_at + *delay <= now);
        let agrees = self.readings.get(&from).is_some_and(|&(their_start, our_start)| {
            let passed = now.saturating_sub(our_start);
            let slack = LOST_TIME_MAX + 2 * passed / DRIFT_DIVISOR;
            theirs + fresh_delay.unwrap_or_default() + slack >= their_start + passed
        });
        let abstains = !self.readings.contains_key(&from)
            && self.readings.len() >= self.peers_needed
            && now < gap.doubted_since + WITNESS_WAIT;
        // An older report may have waited in a buffer while the process was stopped.
        if agrees || fresh_delay.is_some() && !abstains {
            gap.agrees.entry(from).or_insert(agrees);
            self.was_refuted |=
                !agrees && self.readings.contains_key(&from) && !self.restarted.contains(&from);
        }
        let closed = self.open.take_if(|gap| gap.agrees.len() >= self.peers_needed)?;
        closed.agrees.values().any(|agrees| !agrees).then_some(closed.began_at..closed.ended_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_peer_voids_a_pause_only_if_no_earlier_one_speaks_within_a_second() {
        let (ms, [old, new]) = (Duration::from_millis, [1, 2].map(ReplicaId));
        for (speaker, at_ms, is_void) in [(old, 12_500, false), (new, 13_100, true)] {
            let mut gaps = Gaps::new(2, ms(0));
            gaps.note((old, ms(0)), ms(0));
            gaps.read(ms(12_000), ms(0));
            assert_eq!(gaps.hear((new, ms(5)), Some(ms(80)), ms(12_100)), None);
            assert!(gaps.is_open());
            let void = gaps.hear((speaker, ms(at_ms)), Some(ms(80)), ms(at_ms));
            assert_eq!(void, is_void.then_some(ms(0)..ms(12_000)));
            assert!(!gaps.is_open());
        }
    }
}
