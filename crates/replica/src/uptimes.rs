//! Notices lost time by the clock of a peer that has rebooted, and so has no [reading](crate::clocks) of this machine's.
//!
//! A greeting says what this machine's clock had reached when the peer sent it. The peer's next boot came later.
//! So that reading and the peer's new uptime add up to a lower bound on this clock, however late either message was.
//!
//! A peer that has moved to another host shows that host's uptime, which proves nothing. Its wall clock gives
//! that away, since the host booted before the last greeting. Only the age of the peer's process counts then. Both are
//! in its heartbeats, so the first of those confirms or withdraws an accusation. A wall clock never adds to a bound.
//!
//! An accused replica at first only takes part in nothing, and goes on as soon as any peer that has known its clock
//! for longer agrees with it.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::{REPLICA_IDS, ReplicaId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    clocks::{ClockReading, DRIFT_DIVISOR},
    message::Greeting,
};

/// For how many heartbeats an accused replica waits for a witness: three seconds' worth at the default interval.
/// A stopped process sends none, and so uses up none of its wait.
const WAIT_HEARTBEATS_MAX: u32 = 100;
/// How far the time between two readings of right wall clocks may be off.
const WALL_ERROR_MS_MAX: u64 = 200;
/// An uptime that exceeds the wall clock's time by up to this is taken for a reboot that set that clock back.
const SET_BACK_MS_MAX: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Uptimes {
    last_meetings: Meetings,
    accusation: Option<Accusation>,
}

/// The clocks at the last meeting with each peer, by its id. They are kept beside the boot marker, so that a
/// restored machine is found out although its process restarts. Older ones only give lower bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meetings([Option<Meeting>; REPLICA_IDS]);

/// When the peer's clocks showed `peer` and `peer_wall`, this machine's had reached `own`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Meeting {
    peer: ClockReading,
    peer_wall: Timestamp,
    own: ClockReading,
}

/// What a heartbeat adds to its greeting.
#[derive(Clone, Copy)]
pub(crate) struct HeartbeatClocks {
    pub(crate) wall: Timestamp,
    pub(crate) process_age: Duration,
}

struct Accusation {
    since: Duration,
    lost: Duration,
    /// Each with the meeting that its accusation rests on, until a heartbeat has confirmed that.
    accusers: BTreeMap<ReplicaId, Option<Meeting>>,
    waited_heartbeats: u32,
}

impl Meeting {
    /// The least that this machine's clock can say, now that the peer's says `later` in another series.
    fn least(self, later: ClockReading, heartbeat: Option<HeartbeatClocks>) -> ClockReading {
        let less_drift = |ms: u64| ms - ms / DRIFT_DIVISOR;
        // A peer that has only lost its boot marker has kept its clock.
        let mut passed_ms =
            less_drift(later.raw_ms.checked_sub(self.peer.raw_ms).unwrap_or(later.raw_ms));
        if let Some(HeartbeatClocks { wall, process_age }) = heartbeat {
            let wall_ms = wall.0.saturating_sub(self.peer_wall.0) / 1000;
            if passed_ms > wall_ms + WALL_ERROR_MS_MAX {
                let by_wall = if passed_ms <= wall_ms + SET_BACK_MS_MAX { wall_ms } else { 0 };
                passed_ms = passed_ms.min(less_drift(by_wall.max(process_age.as_millis() as u64)));
            }
        }
        ClockReading { raw_ms: self.own.raw_ms.saturating_add(passed_ms), ..self.own }
    }
}

impl Uptimes {
    pub(crate) fn new(last_meetings: Meetings) -> Self {
        Self { last_meetings, accusation: None }
    }

    /// What the next process should start from. While this one is accused, what was saved before is the evidence.
    pub(crate) fn meetings_to_save(&self) -> Option<Meetings> {
        self.accusation.is_none().then_some(self.last_meetings)
    }

    /// Takes in a greeting that arrives when this machine's clock says `own`, perhaps with a heartbeat.
    pub(crate) fn hear(
        &mut self,
        from: ReplicaId,
        (greeting, heartbeat): (&Greeting, Option<HeartbeatClocks>),
        own: ClockReading,
        now: Duration,
    ) {
        let (last, peer) = (&mut self.last_meetings.0[from.index()], greeting.own_clock);
        let lost_since = |meeting: Meeting| own.lost_against(meeting.least(peer, heartbeat));
        if let Some(before_reboot) = last.take_if(|it| peer.series.abs_diff(it.peer.series) > 1)
            && let Some(lost) = lost_since(before_reboot)
        {
            let mut accusers = self.accusation.take().map(|it| it.accusers).unwrap_or_default();
            accusers.entry(from).or_insert(Some(before_reboot));
            self.accusation = Some(Accusation { since: now, lost, accusers, waited_heartbeats: 0 });
        }
        let Some(heartbeat) = heartbeat else { return };
        if let Some(Accusation { accusers, .. }) = &mut self.accusation
            && let Some(before_reboot) = accusers.get_mut(&from).and_then(Option::take)
            && lost_since(before_reboot).is_none()
        {
            accusers.remove(&from);
            self.accusation.take_if(|it| it.accusers.is_empty());
        }
        if let Some(reached) = greeting.your_clock.filter(|it| it.series == own.series) {
            // A peer whose clock gains says too much.
            let own = ClockReading { raw_ms: reached.raw_ms.min(own.raw_ms), ..own };
            *last = Some(Meeting { peer, peer_wall: heartbeat.wall, own });
        }
    }

    /// Whether the peer's messages must be dropped.
    pub(crate) fn is_accuser(&self, peer: ReplicaId) -> bool {
        self.accusation.as_ref().is_some_and(|it| it.accusers.contains_key(&peer))
    }

    pub(crate) fn accused_at(&self) -> Option<Duration> {
        self.accusation.as_ref().map(|it| it.since)
    }

    /// A witness has agreed with this machine's clock since it was accused.
    pub(crate) fn acquit(&mut self) {
        self.accusation = None;
    }

    /// A replica that could make no majority even with its accusers can wait for any time.
    pub(crate) fn on_heartbeats_sent(&mut self, could_make_majority: bool) {
        if let Some(Accusation { waited_heartbeats, .. }) = &mut self.accusation {
            *waited_heartbeats = if could_make_majority { *waited_heartbeats + 1 } else { 0 };
        }
    }

    /// The time that this machine has lost, once no witness has come.
    pub(crate) fn lost(&self) -> Option<Duration> {
        let upheld = self.accusation.as_ref();
        upheld.filter(|it| it.waited_heartbeats >= WAIT_HEARTBEATS_MAX).map(|it| it.lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A peer that was up for two hours returns in another series. This machine's clock has gone on by 60 s.
    /// Returns whether the peer's accusation outlasts its first heartbeat.
    fn accuses(uptime_s: u64, process_age_s: u64, wall_passed_s: i64) -> bool {
        let (peer, mut uptimes) = (ReplicaId(1), Uptimes::default());
        let reading = |series, seconds: u64| ClockReading { series, raw_ms: 1000 * seconds };
        let clocks = |passed_s: i64| HeartbeatClocks {
            wall: Timestamp(1_000_000 * (100_000 + passed_s) as u64),
            process_age: Duration::from_secs(process_age_s),
        };
        for (own_clock, own_s, heartbeat) in [
            (reading(10, 7200), 0, Some(clocks(0))),
            (reading(20, uptime_s), 60, None),
            (reading(20, uptime_s), 60, Some(clocks(wall_passed_s))),
        ] {
            let own = reading(1, own_s);
            let greeting = Greeting { heard: None, own_clock, your_clock: Some(own) };
            uptimes.hear(peer, (&greeting, heartbeat), own, Duration::ZERO);
        }
        assert_eq!(uptimes.is_accuser(peer), uptimes.accused_at().is_some());
        uptimes.is_accuser(peer)
    }

    #[test]
    fn a_move_is_told_from_a_reboot() {
        assert!(!accuses(30, 10, 60), "a reboot");
        assert!(!accuses(30, 10, 9000), "a reboot with a wall clock that is ahead");
        assert!(!accuses(3600, 10, 60), "a move to a younger host");
        assert!(!accuses(90_000, 10, 600), "a move to an older host, whose wall clock is ahead");
        assert!(accuses(300, 10, 400), "lost time and a reboot");
        assert!(accuses(300, 10, 297), "lost time and a reboot that sets the wall clock back");
        assert!(!accuses(100, 10, 60), "a move to a host that has just booted");
        assert!(accuses(7600, 10, 400), "lost time and a lost boot marker");
        assert!(accuses(300, 280, -9000), "lost time and a reboot that resets the wall clock");
        assert!(accuses(3600, 280, 400), "lost time and a move");
    }

    #[test]
    #[should_panic(expected = "it passes for a move")]
    fn a_peer_whose_reboot_reset_its_wall_clock_tells_as_soon_as_it_has_started() {
        assert!(accuses(300, 10, -9000), "it passes for a move");
    }
}
