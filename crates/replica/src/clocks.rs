//! What a machine knows of its peers' raw monotonic clocks.
//!
//! A reading that has arrived gives a lower bound on that clock for ever after. Delays, stopped processes
//! and starved cores only make the bound lower. So a clock that is below it has stood still or gone back.

use std::time::Duration;

use kestrel_types::{REPLICA_IDS, ReplicaId, Term};
use serde::{Deserialize, Serialize};

/// A machine that has lost no more time than this is not doubted. A live migration loses less.
pub(crate) const LOST_TIME_MAX: Duration = Duration::from_millis(500);
/// Two clocks drift apart by one part in this many at most. Each may be off by 200 parts in a million.
pub(crate) const DRIFT_DIVISOR: u64 = 2000;

/// A boot begins at a random series, and takes the next after each doubt. Those this close are taken for one boot's.
pub(crate) const SERIES_PER_BOOT: u32 = 256;

/// A value of one machine's raw monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// Only readings of one series can be compared. A machine begins another after a reboot, and after
    /// any lost time has been dealt with.
    pub series: u32,
    /// The value.
    pub raw_ms: u64,
}

/// It is kept beside the boot marker, so a restart of the process forgets nothing of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// That of this machine's own readings.
    pub(crate) series: u32,
    /// Unused. It keeps the encoding that release 0.3.0 reads and writes.
    led: Option<Term>,
    /// Each peer's latest reading, and this machine's clock when that arrived.
    peers: [Option<(ClockReading, Duration)>; REPLICA_IDS],
}

impl ClockReading {
    /// Whether that series is this one, or one that the same boot has begun since. A restore brings back an earlier one.
    pub(crate) fn precedes_or_shares(self, series: u32) -> bool {
        series.wrapping_sub(self.series) < SERIES_PER_BOOT
    }

    /// By how much this is behind `expected`, if that is more than is allowed.
    pub(crate) fn lost_against(self, expected: Self) -> Option<Duration> {
        let lost = Duration::from_millis(expected.raw_ms.saturating_sub(self.raw_ms));
        (self.series == expected.series && lost > LOST_TIME_MAX).then_some(lost)
    }
}

impl Clocks {
    pub(crate) fn own(&self, raw: Duration) -> ClockReading {
        ClockReading { series: self.series, raw_ms: raw.as_millis() as u64 }
    }

    pub(crate) fn note(&mut self, peer: ReplicaId, reading: ClockReading, raw: Duration) {
        self.peers[peer.index()] = Some((reading, raw));
    }

    /// That of the peer's latest reading.
    pub(crate) fn series_of(&self, peer: ReplicaId) -> Option<u32> {
        self.peers[peer.index()].map(|(reading, _)| reading.series)
    }

    /// The least that the peer's clock can say when this machine's says `raw`.
    pub(crate) fn least(&self, peer: ReplicaId, raw: Duration) -> Option<ClockReading> {
        self.advanced(peer, raw, |age_ms| age_ms - age_ms / DRIFT_DIVISOR)
    }

    /// The most, but for the time that its last reading took to arrive.
    pub(crate) fn most(&self, peer: ReplicaId, raw: Duration) -> Option<ClockReading> {
        self.advanced(peer, raw, |age_ms| age_ms + age_ms / DRIFT_DIVISOR)
    }

    fn advanced(&self, peer: ReplicaId, raw: Duration, by: fn(u64) -> u64) -> Option<ClockReading> {
        let (reading, arrived) = self.peers[peer.index()]?;
        let age_ms = raw.checked_sub(arrived)?.as_millis() as u64;
        Some(ClockReading { raw_ms: reading.raw_ms.saturating_add(by(age_ms)), ..reading })
    }
}
