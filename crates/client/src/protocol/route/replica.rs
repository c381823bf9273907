//! What the client knows of one replica: how far it is, whether it is well, and what its connection
//! needs next.
//!
//! A replica is unusable when its connection breaks, when it says so itself, or when it owes an
//! answer and falls silent. One that let the client down is on probation for a moment after it
//! returns, so that a replica that flaps does not take the client along.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_api::KEEP_ALIVE;

use crate::Trouble;

/// The least silence, beyond the round trip, for which a replica is left. It sends a keep-alive
/// every 50 ms while it owes an answer.
const PATIENCE_MIN: Duration = Duration::from_millis(170);
/// The most, however unevenly it has been heard lately.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// A silent one gets this much more, from when the client noticed. If it was the client's own
/// process that stalled, the keep-alives are in its socket and are read meanwhile.
const SECOND_LOOK: Duration = Duration::from_millis(20);
/// How fast a long gap between messages is forgotten.
const GAP_HALF_LIFE: Duration = Duration::from_secs(1);
/// A connection that takes this long to open, or stays silent this long, is made anew.
const HANG_UP_MIN: Duration = Duration::from_secs(5);
/// The next gets twice as long, up to this. When a crowd of handshakes slows them all, giving each
/// up on time and starting again would keep the crowd as large for ever.
const HANG_UP_MAX: Duration = Duration::from_secs(30);
/// A replica that sends keep-alives but no answer to anybody for this long is passed over.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const PROBATION: Duration = Duration::from_secs(1);
const PASSED_OVER_FOR: Duration = Duration::from_secs(5);
/// A stranded client's pause after a failed dial doubles from this. Any other takes the longest.
const REDIAL_MIN: Duration = Duration::from_millis(50);
const REDIAL_MAX: Duration = Duration::from_secs(2);
/// A round trip is the least of this many pings, since a queue only ever adds to one.
const SAMPLES: usize = 5;
/// The pause after a survey's first ping. It doubles after each.
const SURVEY_PAUSE: Duration = Duration::from_millis(100);
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// A replica that was too far to keep is measured again after this long, or up to twice as long.
const SURVEY_INTERVAL: Duration = Duration::from_secs(600);
/// A spare that is not usable this long after it was dialled is no longer counted on.
const WARMING_MAX: Duration = Duration::from_secs(1);

/// What the route wants done to a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Dial,
    Ping,
    HangUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Connection {
    Closed { since: Instant },
    Opening,
    Open,
}

/// How much the client needs a connection to some replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    None,
    /// It is among the nearest.
    Wanted,
    /// The client may have nowhere else to send.
    Urgent,
}

/// The least patience with a silence, for a while after one that was only a delay.
#[derive(Clone, Copy)]
pub(super) struct Forbearance {
    patience: Duration,
    until: Instant,
}

impl Forbearance {
    /// After one more false alarm.
    pub(super) fn renewed(self, now: Instant) -> Self {
        let patience = (self.at(now) * 4).clamp(PATIENCE_MAX, HANG_UP_MIN - PATIENCE_MAX);
        Self { patience, until: now + 3 * patience }
    }

    fn at(self, time: Instant) -> Duration {
        if time < self.until { self.patience } else { Duration::ZERO }
    }
}

/// What the client knows of one replica.
pub(crate) struct Replica {
    connection: Connection,
    dialled_at: Instant,
    /// `None` while it is usable, or is closed only for being far.
    pub(super) trouble: Option<Trouble>,
    round_trips: VecDeque<Duration>,
    /// The pings of its present survey that have been answered.
    surveyed: usize,
    /// When its last ping was answered.
    measured_at: Instant,
    pinged_at: Option<Instant>,
    /// The batches that it owes an answer to.
    owed: usize,
    pub(super) heard_at: Instant,
    /// When it was last heard, or began to owe something.
    quiet_since: Instant,
    /// When it last answered a batch, or began to owe one.
    answered_at: Instant,
    /// The longest recent gap between its messages while it owed something.
    gap_peak: Duration,
    pub(super) forbearance: Forbearance,
    second_look_at: Option<Instant>,
    redial_pause: Duration,
    hang_up_after: Duration,
    /// It failed while it was in use, and is put on probation when it returns.
    pub(super) let_down: bool,
    probation_until: Option<Instant>,
}

impl Replica {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            connection: Connection::Closed { since: now },
            dialled_at: now,
            trouble: Some(Trouble::Connecting),
            round_trips: VecDeque::new(),
            surveyed: 0,
            measured_at: now,
            pinged_at: None,
            owed: 0,
            heard_at: now,
            quiet_since: now,
            answered_at: now,
            gap_peak: Duration::ZERO,
            forbearance: Forbearance { patience: Duration::ZERO, until: now },
            second_look_at: None,
            redial_pause: Duration::ZERO,
            hang_up_after: HANG_UP_MIN,
            let_down: false,
            probation_until: None,
        }
    }

    pub(super) fn is_usable(&self) -> bool {
        self.connection == Connection::Open && self.trouble.is_none()
    }

    pub(super) fn is_sound(&self) -> bool {
        self.is_usable() && !self.is_on_probation()
    }

    pub(super) fn is_on_probation(&self) -> bool {
        self.probation_until.is_some()
    }

    /// Whether it has been fully measured, or found to be down.
    pub(super) fn is_known(&self) -> bool {
        match &self.trouble {
            None => self.surveyed >= SAMPLES,
            Some(trouble) => *trouble != Trouble::Connecting,
        }
    }

    pub(super) fn is_closed_for_being_far(&self) -> bool {
        matches!(self.connection, Connection::Closed { .. }) && self.trouble.is_none()
    }

    /// Whether it is usable, or was well when last seen and can be expected to be usable shortly.
    pub(super) fn is_promising(&self, now: Instant) -> bool {
        let is_prompt = !self.round_trips.is_empty() && now < self.dialled_at + WARMING_MAX;
        match (self.connection, &self.trouble) {
            (Connection::Open | Connection::Closed { .. }, None) => true,
            (_, None | Some(Trouble::Connecting)) => is_prompt,
            _ => false,
        }
    }

    fn owes(&self) -> bool {
        self.owed > 0 || self.pinged_at.is_some()
    }

    /// Zero until it is measured: for all that the client knows, it is the nearest.
    pub(super) fn round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().unwrap_or_default()
    }

    /// Lower is better.
    pub(super) fn rank(&self) -> (Option<Instant>, Duration) {
        (self.probation_until, self.round_trip())
    }

    /// When it will have missed a keep-alive, if it owes any.
    pub(super) fn misses_at(&self) -> Option<Instant> {
        let gap = KEEP_ALIVE.max(self.gap_peak) * 3 / 2;
        self.owes().then(|| self.quiet_since + self.round_trip() + gap)
    }

    pub(super) fn is_silent(&self) -> bool {
        self.trouble == Some(Trouble::Silent)
    }

    fn silent_at(&self) -> Instant {
        let usual = (2 * self.gap_peak).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let patience = usual.max(self.forbearance.at(self.quiet_since));
        self.quiet_since + self.round_trip() + patience
    }

    fn ping_at(&self) -> Instant {
        let pause = match self.surveyed {
            0 => Duration::ZERO,
            pings @ 1..SAMPLES => SURVEY_PAUSE * (1 << (pings - 1)),
            _ => PING_INTERVAL,
        };
        self.measured_at + pause
    }

    /// The stream is open and authenticated. It is usable once it answers the ping that follows.
    pub(crate) fn opened(&mut self, now: Instant) {
        self.connection = Connection::Open;
        self.trouble.get_or_insert(Trouble::Connecting);
        self.ping(now);
    }

    /// Notes that the replica is to be pinged out of turn, unless it already owes something.
    pub(crate) fn doubt(&mut self, now: Instant) -> bool {
        let idle = self.connection == Connection::Open && !self.owes();
        if idle {
            self.ping(now);
        }
        idle
    }

    pub(crate) fn sent(&mut self, now: Instant) {
        if !self.owes() {
            self.quiet_since = now;
        }
        if self.owed == 0 {
            self.answered_at = now;
        }
        self.owed += 1;
    }

    /// Any message came, with the replica's word on whether it is `serving`.
    pub(crate) fn heard(&mut self, now: Instant, serving: bool) {
        if self.owes() {
            let gap = now - self.quiet_since;
            let fading = 0.5f64.powf(gap.div_duration_f64(GAP_HALF_LIFE));
            let beyond = gap.saturating_sub(self.round_trip()).min(PATIENCE_MAX);
            self.gap_peak = self.gap_peak.mul_f64(fading).max(beyond);
        }
        (self.heard_at, self.quiet_since, self.second_look_at) = (now, now, None);
        self.trouble = (!serving).then_some(Trouble::NotServing);
        if serving && std::mem::take(&mut self.let_down) {
            self.probation_until = Some(now + PROBATION);
        }
    }

    pub(crate) fn ponged(&mut self, now: Instant) {
        let Some(pinged_at) = self.pinged_at.take() else { return };
        if self.round_trips.len() == SAMPLES {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(now - pinged_at);
        self.surveyed = (self.surveyed + 1).min(SAMPLES);
        self.measured_at = now;
        (self.redial_pause, self.hang_up_after) = (Duration::ZERO, HANG_UP_MIN);
    }

    /// The replica answered a batch, if only to turn it away.
    pub(crate) fn answered(&mut self, now: Instant) {
        self.owed = self.owed.saturating_sub(1);
        self.answered_at = now;
    }

    /// The replica may leave this long between its keep-alives.
    pub(crate) fn expect_gaps(&mut self, gap: Duration) {
        self.gap_peak = self.gap_peak.max(gap);
    }

    /// The replica answers others. Under overload a turn can be seconds away, and to go elsewhere
    /// would only have the cluster do the same work twice.
    pub(crate) fn settling(&mut self, now: Instant) {
        self.answered_at = now;
    }

    /// The replica cannot help just now, though it serves. Another is preferred for a while.
    pub(crate) fn pass_over(&mut self, now: Instant) {
        self.probation_until = Some(now + PROBATION);
    }

    pub(crate) fn fail(&mut self, now: Instant, trouble: Trouble) {
        self.close(now);
        self.redial_pause = (self.redial_pause * 2).clamp(REDIAL_MIN, REDIAL_MAX);
        self.trouble = Some(trouble);
    }

    fn close(&mut self, now: Instant) {
        self.connection = Connection::Closed { since: now };
        (self.owed, self.pinged_at, self.second_look_at) = (0, None, None);
    }

    /// Notices what time alone tells. Returns when to look again.
    pub(super) fn observe(&mut self, now: Instant) -> Option<Instant> {
        self.probation_until.take_if(|until| *until <= now);
        if self.connection == Connection::Opening {
            return Some(self.dialled_at + WARMING_MAX).filter(|warm_at| now < *warm_at);
        }
        if self.connection != Connection::Open || !self.owes() {
            return self.probation_until;
        }
        if self.trouble == Some(Trouble::Silent) {
            return None;
        }
        if self.owed > 0 && now >= self.answered_at + STUCK_AFTER {
            self.answered_at = now;
            self.probation_until = Some(now + PASSED_OVER_FOR);
        }
        let mut look_at = self.silent_at();
        if look_at <= now {
            look_at = *self.second_look_at.get_or_insert(now + SECOND_LOOK);
        }
        if look_at <= now {
            self.trouble = Some(Trouble::Silent);
            return None;
        }
        Some(self.probation_until.map_or(look_at, |until| until.min(look_at)))
    }

    /// What to do with its connection, or else when to ask again. `spread` in 0..1 keeps clients
    /// from dialling in step.
    pub(super) fn tend(
        &mut self,
        now: Instant,
        need: Need,
        spread: f64,
    ) -> Result<Action, Option<Instant>> {
        let wanted = need != Need::None;
        let due = |at: Instant| if at <= now { Ok(()) } else { Err(Some(at)) };
        let surveying = self.surveyed < SAMPLES;
        let stalled_since = match self.connection {
            Connection::Closed { since } => {
                if !wanted && !surveying {
                    due(self.measured_at + SURVEY_INTERVAL.mul_f64(1.0 + spread))?;
                    self.surveyed = 0;
                }
                let can_wait = need != Need::Urgent && !self.redial_pause.is_zero();
                let pause = if can_wait { REDIAL_MAX } else { self.redial_pause };
                due(since + pause.mul_f64(0.5 + spread / 2.0))?;
                (self.connection, self.dialled_at) = (Connection::Opening, now);
                return Ok(Action::Dial);
            }
            Connection::Opening => self.dialled_at,
            Connection::Open if self.owes() && self.trouble == Some(Trouble::Silent) => {
                self.quiet_since
            }
            Connection::Open if self.pinged_at.is_some() => return Err(None),
            Connection::Open if !wanted && !surveying && self.owed == 0 => {
                self.close(now);
                self.trouble = None;
                return Ok(Action::HangUp);
            }
            Connection::Open => {
                due(self.ping_at())?;
                self.ping(now);
                return Ok(Action::Ping);
            }
        };
        due(stalled_since + self.hang_up_after)?;
        self.hang_up_after = (self.hang_up_after * 2).min(HANG_UP_MAX);
        self.fail(now, Trouble::Unreachable("timed out".into()));
        Ok(Action::HangUp)
    }

    fn ping(&mut self, now: Instant) {
        if !self.owes() {
            self.quiet_since = now;
        }
        self.pinged_at = Some(now);
    }
}
