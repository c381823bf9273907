//! Which replica to send to, and which connections to keep. No IO: time is passed in.
//!
//! The client first connects to every replica and measures its round trip a few times. After that
//! it keeps the nearest usable replica and a warm spare, and keeps trying any that would be
//! nearer. A replica is unusable when its connection breaks, when it says so itself, or when it
//! owes an answer and falls silent. One that let the client down is on probation for a moment
//! after it returns, so that a replica that flaps does not take the client along.
//!
//! A replica's failure is noticed by thousands of clients at once. Only those that have nowhere to
//! send dial at once; the others each pick a moment of their own to replace what they lost.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_api::KEEP_ALIVE;
use kestrel_types::{REPLICAS_MAX, ReplicaId};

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
/// A lost spare is replaced within this long. Handshakes cost far more than transfers, and a crowd
/// of them makes healthy replicas seem silent, which sets off more.
const REPLACE_WITHIN: Duration = Duration::from_secs(4);
/// A spare that is not usable this long after it was dialled is no longer counted on.
const WARMING_MAX: Duration = Duration::from_secs(1);
/// The client moves to a replica that is this much nearer. The leader is placed on the assumption
/// that members use the nearest one, so a wide margin would cost them more than its own width.
const NEARER_BY: Duration = Duration::from_micros(1500);
/// The nearest replica and a spare.
const KEPT: usize = 2;

/// A round trip, with the id to break ties: pongs that are read at one moment measure alike.
type Distance = (Duration, ReplicaId);
const FARTHEST: Distance = (Duration::MAX, ReplicaId(u8::MAX));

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
enum Need {
    None,
    /// It is among the nearest.
    Wanted,
    /// The client may have nowhere else to send.
    Urgent,
}

/// What the client knows of one replica.
struct Replica {
    connection: Connection,
    dialled_at: Instant,
    /// `None` while it is usable, or is closed only for being far.
    trouble: Option<Trouble>,
    round_trips: VecDeque<Duration>,
    /// The pings of its present survey that have been answered.
    surveyed: usize,
    /// When its last ping was answered.
    measured_at: Instant,
    pinged_at: Option<Instant>,
    /// The batches that it owes an answer to.
    owed: usize,
    heard_at: Instant,
    /// When it was last heard, or began to owe something.
    quiet_since: Instant,
    /// When it last answered a batch, or began to owe one.
    answered_at: Instant,
    /// The longest recent gap between its messages while it owed something.
    gap_peak: Duration,
    second_look_at: Option<Instant>,
    redial_pause: Duration,
    hang_up_after: Duration,
    let_down: bool,
    probation_until: Option<Instant>,
}

impl Replica {
    fn new(now: Instant) -> Self {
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
            second_look_at: None,
            redial_pause: Duration::ZERO,
            hang_up_after: HANG_UP_MIN,
            let_down: false,
            probation_until: None,
        }
    }

    fn is_usable(&self) -> bool {
        self.connection == Connection::Open && self.trouble.is_none()
    }

    fn is_closed_for_being_far(&self) -> bool {
        matches!(self.connection, Connection::Closed { .. }) && self.trouble.is_none()
    }

    /// Whether it is usable, or was well when last seen and can be expected to be usable shortly.
    fn is_promising(&self, now: Instant) -> bool {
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
    fn round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().unwrap_or_default()
    }

    /// Lower is better.
    fn rank(&self) -> (Option<Instant>, Duration) {
        (self.probation_until, self.round_trip())
    }

    fn silent_at(&self) -> Instant {
        let patience = (2 * self.gap_peak).clamp(PATIENCE_MIN, PATIENCE_MAX);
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

    fn close(&mut self, now: Instant) {
        self.connection = Connection::Closed { since: now };
        (self.owed, self.pinged_at, self.second_look_at) = (0, None, None);
    }

    fn fail(&mut self, now: Instant, trouble: Trouble) {
        self.close(now);
        self.redial_pause = (self.redial_pause * 2).clamp(REDIAL_MIN, REDIAL_MAX);
        self.trouble = Some(trouble);
    }

    /// Notices what time alone tells. Returns when to look again.
    fn observe(&mut self, now: Instant) -> Option<Instant> {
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
    fn tend(&mut self, now: Instant, need: Need, spread: f64) -> Result<Action, Option<Instant>> {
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

/// The client's view of all replicas, and its choice among them.
pub(crate) struct Route {
    /// Indexed by id. `None` for a replica that this client is not to use.
    replicas: Vec<Option<Replica>>,
    current: Option<ReplicaId>,
    spread: f64,
    /// Since when it has had fewer sound replicas than it keeps.
    short_since: Option<Instant>,
    /// How things stood at the last [`Route::take_changed`].
    shown: Shown,
}

/// The current replica, whether the route is settled, and each replica's state.
type Shown = (Option<ReplicaId>, bool, [(bool, Option<Trouble>); REPLICAS_MAX]);

impl Route {
    /// A route over the replicas that are `allowed`, by id. `spread` is random in 0..1.
    pub(crate) fn new(now: Instant, allowed: impl Iterator<Item = bool>, spread: f64) -> Self {
        let replicas = allowed.map(|allowed| allowed.then(|| Replica::new(now))).collect();
        Self { replicas, current: None, spread, short_since: None, shown: Shown::default() }
    }

    fn all(&self) -> impl Iterator<Item = (ReplicaId, &Replica)> {
        (0..).zip(&self.replicas).filter_map(|(id, slot)| Some((ReplicaId(id), slot.as_ref()?)))
    }

    fn replica(&mut self, id: ReplicaId) -> &mut Replica {
        self.replicas[id.index()].as_mut().expect("only allowed replicas are dialled")
    }

    /// Where to send.
    pub(crate) fn current(&self) -> Option<ReplicaId> {
        self.current
    }

    /// The replicas that may be asked, the current one first.
    pub(crate) fn usable(&self) -> Vec<ReplicaId> {
        let mut usable: Vec<_> = self.all().filter(|(_, replica)| replica.is_usable()).collect();
        usable.sort_by_key(|(id, replica)| (Some(*id) != self.current, replica.rank()));
        usable.into_iter().map(|(id, _)| id).collect()
    }

    /// Whether the batches that a replica holds are better left with it than sent elsewhere.
    pub(crate) fn is_relied_on(&self, id: ReplicaId) -> bool {
        self.replicas[id.index()].as_ref().is_some_and(|replica| {
            replica.is_usable() && (self.current == Some(id) || replica.probation_until.is_none())
        })
    }

    pub(crate) fn troubles(&self) -> Vec<(ReplicaId, Trouble)> {
        self.all().filter_map(|(id, replica)| Some((id, replica.trouble.clone()?))).collect()
    }

    /// Whether there is a current replica, and every one that is up has been fully measured.
    pub(crate) fn is_settled(&self) -> bool {
        let is_known = |replica: &Replica| match replica.trouble {
            None => replica.surveyed >= SAMPLES,
            Some(ref trouble) => *trouble != Trouble::Connecting,
        };
        self.current.is_some() && self.all().all(|(_, replica)| is_known(replica))
    }

    /// Whether anything that the accessors above tell has changed since the last call.
    pub(crate) fn take_changed(&mut self) -> bool {
        let mut state: Shown = (self.current, self.is_settled(), Default::default());
        for (id, replica) in self.all() {
            state.2[id.index()] = (replica.is_usable(), replica.trouble.clone());
        }
        std::mem::replace(&mut self.shown, state) != self.shown
    }

    /// The stream is open and authenticated. It is usable once it answers the ping that follows.
    pub(crate) fn opened(&mut self, now: Instant, id: ReplicaId) {
        let replica = self.replica(id);
        replica.connection = Connection::Open;
        replica.trouble.get_or_insert(Trouble::Connecting);
        replica.ping(now);
    }

    pub(crate) fn closed(&mut self, now: Instant, id: ReplicaId, trouble: Trouble) {
        self.replica(id).fail(now, trouble);
    }

    /// Notes that the replica is to be pinged out of turn, unless it already owes something.
    pub(crate) fn doubt(&mut self, now: Instant, id: ReplicaId) -> bool {
        let replica = self.replica(id);
        let idle = replica.connection == Connection::Open && !replica.owes();
        if idle {
            replica.ping(now);
        }
        idle
    }

    pub(crate) fn sent(&mut self, now: Instant, id: ReplicaId) {
        let replica = self.replica(id);
        if !replica.owes() {
            replica.quiet_since = now;
        }
        if replica.owed == 0 {
            replica.answered_at = now;
        }
        replica.owed += 1;
    }

    /// Any message came, with the replica's word on whether it is `serving`.
    pub(crate) fn heard(&mut self, now: Instant, id: ReplicaId, serving: bool) {
        let replica = self.replica(id);
        if replica.owes() {
            let gap = now - replica.quiet_since;
            let fading = 0.5f64.powf(gap.div_duration_f64(GAP_HALF_LIFE));
            let beyond = gap.saturating_sub(replica.round_trip()).min(PATIENCE_MAX);
            replica.gap_peak = replica.gap_peak.mul_f64(fading).max(beyond);
        }
        (replica.heard_at, replica.quiet_since, replica.second_look_at) = (now, now, None);
        replica.trouble = (!serving).then_some(Trouble::NotServing);
        if serving && std::mem::take(&mut replica.let_down) {
            replica.probation_until = Some(now + PROBATION);
        }
    }

    pub(crate) fn ponged(&mut self, now: Instant, id: ReplicaId) {
        let replica = self.replica(id);
        let Some(pinged_at) = replica.pinged_at.take() else { return };
        if replica.round_trips.len() == SAMPLES {
            replica.round_trips.pop_front();
        }
        replica.round_trips.push_back(now - pinged_at);
        replica.surveyed = (replica.surveyed + 1).min(SAMPLES);
        replica.measured_at = now;
        (replica.redial_pause, replica.hang_up_after) = (Duration::ZERO, HANG_UP_MIN);
    }

    /// The replica answered a batch, if only to turn it away.
    pub(crate) fn answered(&mut self, now: Instant, id: ReplicaId) {
        let replica = self.replica(id);
        replica.owed = replica.owed.saturating_sub(1);
        replica.answered_at = now;
    }

    /// The replica may leave this long between its keep-alives.
    pub(crate) fn expect_gaps(&mut self, id: ReplicaId, gap: Duration) {
        let replica = self.replica(id);
        replica.gap_peak = replica.gap_peak.max(gap);
    }

    /// The replica answers others. Under overload a turn can be seconds away, and to go elsewhere
    /// would only have the cluster do the same work twice.
    pub(crate) fn settling(&mut self, now: Instant, id: ReplicaId) {
        self.replica(id).answered_at = now;
    }

    /// The replica cannot help just now, though it serves. Another is preferred for a while.
    pub(crate) fn pass_over(&mut self, now: Instant, id: ReplicaId) {
        self.replica(id).probation_until = Some(now + PROBATION);
    }

    /// Brings the route up to date, and returns when to call again.
    pub(crate) fn poll(
        &mut self,
        now: Instant,
        actions: &mut Vec<(ReplicaId, Action)>,
    ) -> Option<Instant> {
        let mut wake = self.replicas.iter_mut().flatten().filter_map(|one| one.observe(now)).min();
        self.choose();
        let sound = self.all().filter(|(_, it)| it.is_usable() && it.probation_until.is_none());
        self.short_since = (sound.count() < KEPT).then(|| self.short_since.unwrap_or(now));
        let stranded_at = self.stranded_at(now);
        let is_stranded = stranded_at.is_some_and(|at| at <= now);
        let replace_at = self.short_since.map(|since| since + REPLACE_WITHIN.mul_f64(self.spread));
        let replace_at = replace_at.filter(|at| now < *at);
        wake = [wake, stranded_at.filter(|at| now < *at), replace_at].into_iter().flatten().min();
        let reach = self.reach(now);
        for (id, slot) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            let Some(replica) = slot else { continue };
            let can_wait = replace_at.is_some() && replica.is_closed_for_being_far();
            let is_near = (replica.round_trip(), id) <= reach;
            let need = match (is_near && !can_wait) || self.current == Some(id) {
                _ if is_stranded => Need::Urgent,
                true => Need::Wanted,
                false => Need::None,
            };
            match replica.tend(now, need, self.spread) {
                Ok(action) => {
                    actions.push((id, action));
                    wake = Some(now);
                }
                Err(at) => wake = wake.into_iter().chain(at).min(),
            }
        }
        wake
    }

    /// From when the client has no usable replica, or only one that has not been heard since the
    /// other failed and has missed a keep-alive. It then dials them all: neighbours fail together.
    fn stranded_at(&self, now: Instant) -> Option<Instant> {
        let mut usable = self.all().filter(|(_, replica)| replica.is_usable());
        let Some((_, last)) = usable.next() else { return Some(now) };
        let missed_at =
            last.quiet_since + last.round_trip() + KEEP_ALIVE.max(last.gap_peak) * 3 / 2;
        let is_suspect = self.short_since.is_some_and(|since| last.heard_at <= since);
        (usable.next().is_none() && is_suspect && last.owes()).then_some(missed_at)
    }

    /// The distance of the spare. Replicas beyond it are not worth a connection: when a replica
    /// fails, its clients should not all shake hands with every other.
    fn reach(&self, now: Instant) -> Distance {
        let mut nearest = [FARTHEST; KEPT];
        for (id, replica) in self.all().filter(|(_, replica)| replica.is_promising(now)) {
            if replica.probation_until.is_none() {
                nearest[KEPT - 1] = nearest[KEPT - 1].min((replica.round_trip(), id));
                nearest.sort_unstable();
            }
        }
        nearest[KEPT - 1]
    }

    /// Moves to the best replica if the current one is unusable or clearly worse.
    fn choose(&mut self) {
        let usable = self.all().filter(|(_, replica)| replica.is_usable());
        let best = usable.map(|(id, replica)| (replica.rank(), id)).min();
        if let Some(id) = self.current {
            let replica = self.replica(id);
            let (probation, round_trip) = replica.rank();
            let to_beat = (probation, round_trip.saturating_sub(NEARER_BY));
            if !replica.is_usable() {
                replica.let_down = true;
            } else if best.is_none_or(|(rank, _)| rank >= to_beat) {
                return;
            }
        }
        self.current = best.map(|(_, id)| id);
    }
}

#[cfg(test)]
mod tests;
