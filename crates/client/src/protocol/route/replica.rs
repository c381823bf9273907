//! What the client knows of one replica: how far it is, whether it is well, and what its connection
//! needs next.
//!
//! A replica is unusable when its connection breaks, when it says so itself, or when it owes an
//! answer and falls silent. One that let the client down is on probation for a moment after it
//! returns, so that a replica that flaps does not take the client along, and for far longer if it keeps falling silent. One that says that it is slow
//! stays usable, but is the last choice.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use kestrel_api::KEEP_ALIVE;

use kestrel_api::pb;

use super::detector::Detector;
use crate::{error::Trouble, protocol::outbox::FIRST_FLIGHT_BYTES};

/// A silent replica gets this much more, from when the client noticed. If it was the client's own
/// process that stalled, the keep-alives are in its socket and are read meanwhile.
const SECOND_LOOK: Duration = Duration::from_millis(20);
/// A connection that takes this long to open, or stays silent this long, is made anew.
const HANG_UP_MIN: Duration = Duration::from_secs(5);
/// The next gets twice as long, up to this. When a crowd of handshakes slows them all, giving each
/// up on time and starting again would keep the crowd as large for ever.
const HANG_UP_MAX: Duration = Duration::from_secs(30);
const PROBATION: Duration = Duration::from_secs(1);
/// It grows by this factor, up to the most, if a replica falls silent again so soon after its last.
const RELAPSE_FACTOR: u32 = 8;
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
const PROBATION_MAX: Duration = Duration::from_secs(60);
/// A replica may have come to say that it is slow, so it is pinged this long before its probation ends.
const EXAM_AHEAD: Duration = Duration::from_millis(250);
/// A stranded client's pause after a failed dial doubles from this. Any other takes the longest.
const REDIAL_MIN: Duration = Duration::from_millis(50);
const REDIAL_MAX: Duration = Duration::from_secs(2);
/// A replica that has restarted is at its slowest before it has counted its crowd again.
const CROWD_RETURNS_WITHIN: Duration = Duration::from_secs(15);
const KEEP_ALIVE_MAX: Duration = Duration::from_secs(1);
/// A round trip is the least of this many pings, since a queue only ever adds to one.
const SAMPLES: usize = 5;
/// The pause after a survey's first ping. It doubles after each.
const SURVEY_PAUSE: Duration = Duration::from_millis(100);
/// A padded ping and its pong may take this much longer, as through a window that a loss has shrunk.
const PADDING_TIME: Duration = Duration::from_secs(1);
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
    /// Cancel the stream, open another on the same connection, and ping that.
    Reopen,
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
    /// It is wanted only because the nearest are unusable, and the client is one of a crowd.
    Fallback {
        pause: Duration,
    },
}

/// What the client knows of one replica.
pub(crate) struct Replica {
    connection: Connection,
    pub(super) dialled_at: Instant,
    /// It has been neither dialled nor bounded.
    pub(super) is_untried: bool,
    /// `None` while it is usable, or is closed only for being far.
    pub(super) trouble: Option<Trouble>,
    round_trips: VecDeque<Duration>,
    /// The least of those, or a [lower bound](super::scout) if there are none. Every poll reads it.
    round_trip: Duration,
    /// Whether that is known at all.
    is_placed: bool,
    /// The pings of its present survey that have been answered.
    surveyed: usize,
    /// When its last ping was answered.
    measured_at: Instant,
    pinged_at: Option<Instant>,
    /// Whether that ping is padded, or follows a message that may be lost, and so measures no round trip.
    is_probing: bool,
    /// The batches that it owes an answer to.
    owed: usize,
    /// The silence that the size of their messages [explains](super::line).
    allowance: Duration,
    pub(super) heard_at: Instant,
    /// When it was last heard, or began to owe something.
    quiet_since: Instant,
    /// What the network adds to a transfer that enters there, by the replicas' last word.
    pub(super) latency: Duration,
    /// What it counts as costing, if it is one of those that a crowd [scatters](super::scatter) over.
    pub(super) scattered_cost: Option<Duration>,
    /// Its own last word on the replicas that serve. It sends that only when it has changed.
    pub(super) gateways: Vec<pb::Gateway>,
    /// Its round trips to the others, by id. They outlast a word that lists fewer.
    pub(super) round_trips_us: BTreeMap<u32, u32>,
    /// Whether they say that it does not serve.
    pub(super) is_reported_down: bool,
    /// Whether it last said that it is starved of CPU time, or behind.
    pub(crate) is_slow: bool,
    /// It held a queue when the client last moved on. Unless it fails, it is left to answer that.
    pub(super) keeps_backlog: bool,
    /// How many transfers it last said may be unanswered there.
    pub(crate) credit: usize,
    /// Whether it can read details, once a pong on this connection has told.
    pub(crate) takes_details: Option<bool>,
    /// Likewise for offers' deadlines.
    pub(crate) takes_deadlines: Option<bool>,
    /// The longest silence that it last announced.
    pub(super) keep_alive: Duration,
    keep_alive_at_failure: Duration,
    second_look_at: Option<Instant>,
    redial_pause: Duration,
    hang_up_after: Duration,
    /// It failed while it was in use, and is put on probation when it returns.
    pub(super) let_down: bool,
    /// When the client last gave it up for silence alone, and the probation that this earned it.
    last_lapse: Option<(Instant, Duration)>,
    probation_until: Option<Instant>,
    /// When its last probation began.
    probation_since: Instant,
}

impl Replica {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            connection: Connection::Closed { since: now },
            dialled_at: now,
            is_untried: true,
            trouble: Some(Trouble::Connecting),
            round_trips: VecDeque::new(),
            round_trip: Duration::ZERO,
            is_placed: false,
            surveyed: 0,
            measured_at: now,
            pinged_at: None,
            is_probing: false,
            owed: 0,
            allowance: Duration::ZERO,
            heard_at: now,
            quiet_since: now,
            latency: Duration::ZERO,
            scattered_cost: None,
            gateways: Vec::new(),
            round_trips_us: BTreeMap::new(),
            is_reported_down: false,
            is_slow: false,
            keeps_backlog: false,
            credit: 1,
            takes_details: None,
            takes_deadlines: None,
            keep_alive: KEEP_ALIVE,
            keep_alive_at_failure: KEEP_ALIVE,
            second_look_at: None,
            redial_pause: Duration::ZERO,
            hang_up_after: HANG_UP_MIN,
            let_down: false,
            last_lapse: None,
            probation_until: None,
            probation_since: now,
        }
    }

    pub(crate) fn is_usable(&self) -> bool {
        self.connection == Connection::Open && self.trouble.is_none()
    }

    pub(super) fn is_sound(&self) -> bool {
        self.is_usable() && !self.is_shunned()
    }

    /// Whether others are preferred, however near it is.
    pub(super) fn is_shunned(&self) -> bool {
        self.is_slow || self.probation_until.is_some()
    }

    /// Whether it has neither spoken nor failed yet.
    pub(super) fn is_newcomer(&self) -> bool {
        self.trouble == Some(Trouble::Connecting)
    }

    /// Takes `bound` for its round trip, unless that has been measured. It is then dialled only if it is wanted.
    pub(super) fn estimate(&mut self, bound: Duration) {
        if self.round_trips.is_empty() {
            (self.round_trip, self.is_placed) = (bound, true);
        }
        if std::mem::take(&mut self.is_untried) {
            (self.trouble, self.surveyed) = (None, SAMPLES);
        }
    }

    pub(super) fn measured_round_trip(&self) -> Option<Duration> {
        (!self.round_trips.is_empty()).then_some(self.round_trip)
    }

    /// Whether it has been fully measured, or found to be down or far.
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
        let is_prompt = self.is_placed && now < self.dialled_at + WARMING_MAX;
        match (self.connection, &self.trouble) {
            (Connection::Open | Connection::Closed { .. }, None) => !self.is_reported_down,
            (_, None | Some(Trouble::Connecting)) => is_prompt && !self.is_reported_down,
            _ => false,
        }
    }

    pub(crate) fn owes(&self) -> bool {
        self.owed > 0 || self.pinged_at.is_some()
    }

    /// Zero until it is measured or bounded: for all that the client knows, it is the nearest.
    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How long a transfer takes through it. A near one wins a tie, since reads go there too.
    pub(super) fn true_cost(&self) -> Duration {
        self.round_trip() + self.round_trip() / 32 + self.latency
    }

    /// What it is chosen by.
    pub(super) fn cost(&self) -> Duration {
        self.scattered_cost.unwrap_or_else(|| self.true_cost())
    }

    /// Lower is better.
    pub(super) fn rank(&self) -> ((Option<Instant>, bool), Duration) {
        ((self.probation_until.map(|_| self.probation_since), self.is_slow), self.cost())
    }

    /// When it will have missed a keep-alive, if it owes any.
    pub(super) fn misses_at(&self) -> Option<Instant> {
        self.owes().then(|| self.quiet_since + self.round_trip() + self.keep_alive + KEEP_ALIVE / 2)
    }

    /// When to send a tail loss probe. TCP repairs a lost packet at once if another follows it, and otherwise after
    /// 200 ms. A ping and its pong follow in both directions. A crowded gateway's keep-alives are too rare to gain by it.
    fn probe_at(&self) -> Option<Instant> {
        self.misses_at().filter(|_| !self.is_crowded())
    }

    fn ping_at(&self) -> Instant {
        let pause = match self.surveyed {
            0 => Duration::ZERO,
            pings @ 1..SAMPLES => SURVEY_PAUSE * (1 << (pings - 1)),
            // It will say when it serves again, unless its machine goes down meanwhile.
            _ if self.trouble == Some(Trouble::NotServing) => REDIAL_MAX,
            _ if self.is_slow => REDIAL_MAX,
            _ => PING_INTERVAL,
        };
        let exam_at = self.probation_until.map(|until| until - EXAM_AHEAD);
        exam_at
            .filter(|at| self.measured_at < *at)
            .into_iter()
            .fold(self.measured_at + pause, Ord::min)
    }

    /// The stream is open and authenticated. It is usable once it answers the ping that follows.
    pub(crate) fn opened(&mut self, now: Instant) {
        (self.connection, self.takes_details, self.takes_deadlines) =
            (Connection::Open, None, None);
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

    /// Notes that its stream is to be reopened, if it owes batches and is unusable, or slow beside a
    /// gateway that `is_fast`. Its silence runs on, so that the pong shows how long that lasted.
    pub(super) fn abandon_if_unfit(&mut self, now: Instant, is_fast: bool) -> bool {
        let is_outrun = self.is_slow && is_fast && !self.keeps_backlog;
        let is_due = self.owed > 0 && (!self.is_usable() || is_outrun);
        if is_due {
            (self.owed, self.pinged_at, self.is_probing) = (0, Some(now), false);
            // The new stream has been granted nothing yet, and a slow replica may be chosen again at once.
            self.credit = 1;
        }
        is_due
    }

    pub(crate) fn sent_padding(&mut self, now: Instant) {
        (self.pinged_at, self.is_probing, self.quiet_since) = (Some(now), true, now + PADDING_TIME);
    }

    pub(crate) fn sent(&mut self, now: Instant) {
        if self.owed == 0 {
            self.quiet_since = if self.owes() { self.quiet_since.min(now) } else { now };
        }
        (self.allowance, self.owed) = (self.allowance(), self.owed + 1);
    }

    /// A message of this size has left on a connection that was idle. TCP's window doubles in each round trip, and the
    /// replica owes no keep-alive until it has all.
    pub(crate) fn allow_for_slow_start(&mut self, bytes: usize) {
        self.quiet_since += self.round_trip * (bytes / FIRST_FLIGHT_BYTES).max(1).ilog2();
    }

    /// The message that was last sent may take this long to arrive.
    pub(crate) fn allow(&mut self, time: Duration) {
        self.allowance = self.allowance.max(time);
    }

    fn allowance(&self) -> Duration {
        if self.owed > 0 { self.allowance } else { Duration::ZERO }
    }

    /// Any message came, with the replica's word on whether it is `serving`.
    pub(super) fn heard(&mut self, now: Instant, serving: bool, detector: &mut Detector) {
        // A silence that the other replicas noticed too was no false alarm.
        if self.owes() && !self.is_reported_down {
            let silence = (now - self.quiet_since).saturating_sub(self.round_trip());
            detector.on_silence_ended(now, silence);
            detector.line.on_silence_ended(now, silence, self.allowance());
        }
        // The handshake is over, and batches may go before the first pong has come.
        (self.is_reported_down, self.hang_up_after) = (false, HANG_UP_MIN);
        (self.heard_at, self.quiet_since, self.second_look_at) = (now, now, None);
        self.trouble = (!serving).then_some(Trouble::NotServing);
        if serving && std::mem::take(&mut self.let_down) {
            self.begin_probation(now);
        }
    }

    pub(super) fn announced(&mut self, now: Instant, keep_alive: Duration) {
        let is_back = now < self.dialled_at + CROWD_RETURNS_WITHIN;
        let least = if is_back { self.keep_alive_at_failure } else { KEEP_ALIVE };
        self.keep_alive = keep_alive.clamp(least, KEEP_ALIVE_MAX);
    }

    /// Takes another replica's word on whether it serves. Its crowd hears of its return at one moment, so the pause
    /// before the next dial begins anew.
    pub(super) fn report(&mut self, now: Instant, is_down: bool) {
        let is_back = std::mem::replace(&mut self.is_reported_down, is_down) && !is_down;
        if is_back
            && self.is_crowded()
            && let Connection::Closed { since } = &mut self.connection
        {
            *since = now;
        }
    }

    /// Whether it has been dialled, and has not been heard since.
    pub(super) fn is_connecting(&self) -> bool {
        !matches!(self.connection, Connection::Closed { .. }) && self.heard_at <= self.dialled_at
    }

    /// Whether it is closed, after more than one failure in a row.
    pub(super) fn has_failed_again(&self) -> bool {
        matches!(self.connection, Connection::Closed { .. }) && self.redial_pause > REDIAL_MIN
    }

    /// It is about to get the crowd of a replica that announced this `keep_alive`, and will be slow to say so itself.
    pub(super) fn inherit(&mut self, keep_alive: Duration) {
        self.keep_alive = self.keep_alive.max(keep_alive);
    }

    /// Whether it had a crowd of members when it last spoke.
    pub(super) fn is_crowded(&self) -> bool {
        self.keep_alive > KEEP_ALIVE
    }

    pub(crate) fn ponged(&mut self, now: Instant) {
        let Some(pinged_at) = self.pinged_at.take() else { return };
        if std::mem::take(&mut self.is_probing) {
            return;
        }
        // A slow replica would otherwise come to seem far, and not be looked at again when it is well.
        if !self.is_slow || self.round_trips.len() < SAMPLES {
            if self.round_trips.len() == SAMPLES {
                self.round_trips.pop_front();
            }
            self.round_trips.push_back(now - pinged_at);
        }
        self.round_trip = self.round_trips.iter().min().copied().unwrap_or_default();
        (self.surveyed, self.is_placed) = ((self.surveyed + 1).min(SAMPLES), true);
        self.measured_at = now;
        self.redial_pause = Duration::ZERO;
    }

    /// The replica answered a batch, if only to turn it away.
    pub(crate) fn answered(&mut self) {
        self.owed = self.owed.saturating_sub(1);
    }

    /// Others are preferred for a while.
    pub(super) fn begin_probation(&mut self, now: Instant) {
        let earned = self.last_lapse.map(|(at, probation)| at + probation);
        (self.probation_since, self.probation_until) = (now, earned.max(Some(now + PROBATION)));
    }

    /// A probation that is running lasts as if it began now, and keeps its rank.
    pub(super) fn extend_probation(&mut self, now: Instant) {
        self.probation_until = self.probation_until.map(|until| until.max(now + PROBATION));
    }

    pub(crate) fn fail(&mut self, now: Instant, trouble: Trouble) {
        self.close(now);
        self.redial_pause = (self.redial_pause * 2).clamp(REDIAL_MIN, REDIAL_MAX);
        (self.trouble, self.keep_alive_at_failure) = (Some(trouble), self.keep_alive);
    }

    fn close(&mut self, now: Instant) {
        self.connection = Connection::Closed { since: now };
        (self.owed, self.pinged_at, self.second_look_at, self.is_slow) = (0, None, None, false);
    }

    /// Notices what time alone tells. Returns when to look again.
    pub(super) fn observe(&mut self, now: Instant, detector: &mut Detector) -> Option<Instant> {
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
        // Another replica's word counts only once the client has missed something itself.
        let confirmed_at = self.misses_at().filter(|_| self.is_reported_down);
        if confirmed_at.is_some_and(|at| at <= now) {
            self.trouble = Some(Trouble::Silent);
            return None;
        }
        let since = self.quiet_since + self.round_trip();
        let mut look_at = detector.deadline(since, self.keep_alive).max(since + self.allowance());
        if look_at <= now {
            look_at = *self.second_look_at.get_or_insert(now + SECOND_LOOK);
        }
        if look_at <= now {
            self.trouble = Some(Trouble::Silent);
            if self.owed > 0 {
                detector.on_departure(now);
                let relapse = self.last_lapse.filter(|(at, it)| now < *at + *it + RELAPSE_WITHIN);
                let probation = relapse.map_or(PROBATION, |(_, it)| it * RELAPSE_FACTOR);
                self.last_lapse = Some((now, probation.min(PROBATION_MAX)));
            }
            return None;
        }
        let look_at = confirmed_at.map_or(look_at, |at| at.min(look_at));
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
                let pause = match need {
                    _ if self.redial_pause.is_zero() => Duration::ZERO,
                    Need::Urgent => self.redial_pause,
                    Need::Fallback { pause } => pause,
                    // The gateway will say when it serves again, so a crowd need not keep knocking.
                    _ if self.is_reported_down && self.is_crowded() => PING_INTERVAL,
                    Need::Wanted | Need::None => REDIAL_MAX,
                };
                due(since + pause.mul_f64(0.5 + spread / 2.0))?;
                (self.connection, self.dialled_at) = (Connection::Opening, now);
                (self.surveyed, self.is_untried) =
                    (self.surveyed.min(self.round_trips.len()), false);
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
                let ping_at = self.ping_at();
                due(self.probe_at().map_or(ping_at, |at| at.min(ping_at)))?;
                self.ping(now);
                self.is_probing = now < ping_at;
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
        (self.pinged_at, self.is_probing) = (Some(now), false);
    }
}
