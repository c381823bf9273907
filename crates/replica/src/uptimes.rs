//! Notices lost time by the clock of a peer that has rebooted, and so has no [reading](crate::clocks) of this machine's.
//!
//! A greeting says what this machine's clock had reached when the peer sent it. The peer's next boot came later.
//! So that reading and the peer's new uptime add up to a lower bound on this clock, however late either message was.
//!
//! A peer that has moved to another host shows that host's uptime, which proves nothing. So an accused replica at
//! first only takes part in nothing, and goes on as soon as any peer that has known its clock for longer agrees with it.

use std::time::Duration;

use kestrel_types::{REPLICA_IDS, ReplicaId, ReplicaSet};

use crate::{
    clocks::{ClockReading, DRIFT_DIVISOR},
    message::Greeting,
};

/// For how many heartbeats an accused replica waits for a witness: three seconds' worth at the default interval.
/// A stopped process sends none, and so uses up none of its wait.
const WAIT_HEARTBEATS_MAX: u32 = 100;

#[derive(Default)]
pub(crate) struct Uptimes {
    /// By the peer's id.
    last_meetings: [Option<Meeting>; REPLICA_IDS],
    accusation: Option<Accusation>,
}

/// When the peer's clock showed `peer`, this machine's had reached `own`.
#[derive(Clone, Copy)]
struct Meeting {
    peer: ClockReading,
    own: ClockReading,
}

struct Accusation {
    since: Duration,
    lost: Duration,
    accusers: ReplicaSet,
    waited_heartbeats: u32,
}

impl Meeting {
    /// The least that this machine's clock can say, now that the peer's says `later` in another series.
    fn least(self, later: ClockReading) -> ClockReading {
        // A peer that has only lost its boot marker has kept its clock.
        let passed_ms = later.raw_ms.checked_sub(self.peer.raw_ms).unwrap_or(later.raw_ms);
        let raw_ms = self.own.raw_ms.saturating_add(passed_ms - passed_ms / DRIFT_DIVISOR);
        ClockReading { raw_ms, ..self.own }
    }
}

impl Uptimes {
    /// Takes in a greeting that arrives when this machine's clock says `own`.
    pub(crate) fn hear(
        &mut self,
        from: ReplicaId,
        greeting: &Greeting,
        own: ClockReading,
        now: Duration,
    ) {
        let (last, peer) = (&mut self.last_meetings[from.index()], greeting.own_clock);
        let before_reboot = last.take_if(|it| peer.series.abs_diff(it.peer.series) > 1);
        if let Some(lost) = before_reboot.and_then(|it| own.lost_against(it.least(peer))) {
            let earlier = self.accusation.take().map(|it| it.accusers);
            let accusers = earlier.unwrap_or_default().with(from);
            self.accusation = Some(Accusation { since: now, lost, accusers, waited_heartbeats: 0 });
        }
        if let Some(reached) = greeting.your_clock.filter(|it| it.series == own.series) {
            // A peer whose clock gains says too much.
            let own = ClockReading { raw_ms: reached.raw_ms.min(own.raw_ms), ..own };
            *last = Some(Meeting { peer, own });
        }
    }

    /// Whether the peer's messages must be dropped.
    pub(crate) fn is_accuser(&self, peer: ReplicaId) -> bool {
        self.accusation.as_ref().is_some_and(|it| it.accusers.contains(peer))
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
