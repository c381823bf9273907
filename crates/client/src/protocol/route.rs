//! Which replica to send to, and which connections to keep. No IO: time is passed in.
//!
//! The client first measures its round trip to each replica that [could be](scout) among its best. After that
//! it keeps a warm spare and the usable replica through which a transfer takes least time, and keeps
//! trying any that would be better. That is the nearest one, unless replicas are down. The clients of a
//! crowd [`scatter`] over several spares.
//!
//! A read that those two cannot answer, as when both lack history, has it keep one more at a time.
//! Transfers stay where they are meanwhile.
//!
//! A replica's failure is noticed by thousands of clients at once. Only those that have nowhere to
//! send dial at once; the others each pick a moment of their own to replace what they lost.

mod detector;
mod line;
mod replica;
mod scatter;
mod scout;

use std::time::{Duration, Instant};

use kestrel_api::{KEEP_ALIVE, pb};
use kestrel_types::{REPLICA_IDS, REPLICAS_MAX, ReplicaId};

pub(crate) use self::replica::Action;
use self::{
    detector::Detector,
    line::Line,
    replica::{Need, Replica},
};
use crate::error::Trouble;

/// The client moves to a replica that is this much better. The leader is placed on the assumption
/// that members use the best one, so a wide margin would cost them more than its own width.
const BETTER_BY: Duration = Duration::from_micros(1500);
/// A gateway says that it is slow before a batch has waited this long, unless the cluster is overloaded. Repeats would
/// then wait in the same queue, and lengthen it.
const QUEUED_AFTER: Duration = Duration::from_millis(600);
/// The best replica and a spare.
pub(crate) const KEPT: usize = 2;
/// More are kept for this long after a read last needed them. It outlasts one attempt of a read.
const KEPT_FOR_READS: Duration = Duration::from_secs(10);
/// After a blackout, a crowd that dialled every replica as often as the nearest would make seven
/// handshakes each, and keep two.
const FALLBACK_REDIAL: Duration = Duration::from_secs(6);

/// A replica's cost, with its id to break ties: pongs that are read at one moment measure alike.
type Distance = (Duration, ReplicaId);
const FARTHEST: Distance = (Duration::MAX, ReplicaId(u8::MAX));

/// The client's view of all replicas, and its choice among them.
pub(crate) struct Route {
    /// Indexed by id. `None` for a replica that this client is not to use.
    replicas: Vec<Option<Replica>>,
    current: Option<ReplicaId>,
    /// The current replica, if another has given the latencies since it last spoke. An idle spare seldom corrects its
    /// word, so the next response of the current one restores its own.
    overruled: Option<ReplicaId>,
    /// When the oldest batch that the current replica holds was sent.
    pub(super) oldest_sent_at: Option<Instant>,
    /// Whose latencies it goes by.
    informant: Option<ReplicaId>,
    detector: Detector,
    spread: f64,
    /// Over how long the clients of a replica spread their dials.
    replace_within: Duration,
    /// Whether any replica has ever had so many connections that spares are [scattered](scatter).
    is_scattered: bool,
    /// Since when it has had fewer sound replicas than it keeps.
    short_since: Option<Instant>,
    /// The farthest replica that it kept before that.
    last_spare: Option<ReplicaId>,
    /// Entry `n` says until when reads need the nearest `n + 1` replicas.
    needed_until: [Option<Instant>; REPLICAS_MAX],
    /// Until when it dials only one replica, unless that answers or fails first.
    scouting_until: Option<Instant>,
    /// Whether it has ever been settled. Until then it has lost no connection that a whole crowd would replace.
    has_settled: bool,
    /// How things stood at the last [`Route::take_changed`].
    shown: Shown,
}

/// The current replica, whether the route is settled, and each replica's state.
type Shown = (Option<ReplicaId>, bool, Vec<(ReplicaId, bool, Option<Trouble>)>);

impl Route {
    /// A route over the replicas that are `allowed`, by id. `spread` is random in 0..1.
    pub(crate) fn new(now: Instant, allowed: impl Iterator<Item = bool>, spread: f64) -> Self {
        let replicas = allowed.map(|allowed| allowed.then(|| Replica::new(now))).collect();
        Self {
            replicas,
            current: None,
            overruled: None,
            oldest_sent_at: None,
            informant: None,
            detector: Detector::new(now),
            spread,
            replace_within: Duration::ZERO,
            is_scattered: false,
            short_since: None,
            last_spare: None,
            needed_until: [None; _],
            scouting_until: Some(now + scout::SCOUTING_MAX),
            has_settled: false,
            shown: Shown::default(),
        }
    }

    pub(crate) fn has(&self, id: ReplicaId) -> bool {
        self.replicas.get(id.index()).is_some_and(Option::is_some)
    }

    /// There may be [`REPLICAS_MAX`] at a time.
    pub(crate) fn add(&mut self, now: Instant, id: ReplicaId) {
        self.replicas.resize_with(self.replicas.len().max(id.index() + 1), || None);
        self.replicas[id.index()].get_or_insert_with(|| Replica::new(now));
    }

    pub(crate) fn remove(&mut self, id: ReplicaId) {
        self.replicas[id.index()] = None;
        self.current.take_if(|current| *current == id);
    }

    fn all(&self) -> impl Iterator<Item = (ReplicaId, &Replica)> {
        (0..).zip(&self.replicas).filter_map(|(id, slot)| Some((ReplicaId(id), slot.as_ref()?)))
    }

    /// To be told what happens on its connection.
    pub(crate) fn replica(&mut self, id: ReplicaId) -> &mut Replica {
        self.replicas[id.index()].as_mut().expect("only allowed replicas are dialled")
    }

    pub(crate) fn line(&self) -> &Line {
        &self.detector.line
    }

    /// Where to send.
    pub(crate) fn current(&self) -> Option<ReplicaId> {
        self.current
    }

    /// Where it would send if the current replica failed, unless that one is in doubt too.
    pub(crate) fn spare(&self) -> Option<ReplicaId> {
        let others = self.all().filter(|(id, it)| Some(*id) != self.current && it.is_sound());
        others.filter(|(_, it)| !it.is_reported_down).min_by_key(|(_, it)| it.rank()).map(|it| it.0)
    }

    /// The replicas that may be asked, the current one first.
    pub(crate) fn usable(&self) -> Vec<ReplicaId> {
        let mut usable: Vec<_> = self.all().filter(|(_, replica)| replica.is_usable()).collect();
        usable.sort_by_key(|(id, replica)| (Some(*id) != self.current, replica.rank()));
        usable.into_iter().map(|(id, _)| id).collect()
    }

    pub(crate) fn troubles(&self) -> Vec<(ReplicaId, Trouble)> {
        self.all().filter_map(|(id, replica)| Some((id, replica.trouble.clone()?))).collect()
    }

    /// Whether there is a current replica, and every one that is up has been fully measured or is surely far.
    pub(crate) fn is_settled(&self) -> bool {
        self.current.is_some() && self.all().all(|(_, replica)| replica.is_known())
    }

    /// Whether anything that the accessors above tell has changed since the last call.
    pub(crate) fn take_changed(&mut self) -> bool {
        let (current, is_settled, replicas) = &self.shown;
        let now = || self.all().map(|(id, it)| (id, it.is_usable(), &it.trouble));
        let is_same = (*current, *is_settled) == (self.current, self.is_settled())
            && now().eq(replicas.iter().map(|(id, is_usable, trouble)| (*id, *is_usable, trouble)));
        if !is_same {
            let replicas = now().map(|(id, is_usable, trouble)| (id, is_usable, trouble.clone()));
            self.shown = (self.current, self.is_settled(), replicas.collect());
        }
        !is_same
    }

    /// Takes in what a response of replica `id` says of it and of the others.
    pub(crate) fn heard(&mut self, now: Instant, id: ReplicaId, response: &pb::SubmitResponse) {
        let replica = self.replicas[id.index()].as_mut().expect("only allowed replicas speak");
        replica.heard(now, !response.not_serving, &mut self.detector);
        replica.announced(now, Duration::from_millis(response.keep_alive_ms.into()));
        replica.is_slow = response.is_slow;
        replica.credit = (response.credit as usize).max(1);
        if response.pong.is_some() {
            replica.takes_details = Some(response.takes_details);
            replica.takes_deadlines = Some(response.takes_deadlines);
            replica.ponged(now);
        }
        if !response.replies.is_empty() {
            self.detector.line.on_reply(now);
        }
        self.replace_within = Duration::from_millis(response.reconnect_spread_ms.into());
        self.is_scattered |= self.replace_within >= scatter::CROWD_REPLACED_WITHIN;
        if !response.gateways.is_empty() {
            replica.gateways.clone_from(&response.gateways);
            let told = response.gateways.iter().filter(|it| (it.replica as usize) < REPLICA_IDS);
            replica
                .round_trips_us
                .extend(told.filter_map(|it| Some((it.replica, it.round_trip_us?))));
            self.overruled = self.current.filter(|current| *current != id);
            for (id, replica) in (0..).zip(&mut self.replicas) {
                let is_listed = response.gateways.iter().any(|gateway| gateway.replica == id);
                replica.iter_mut().for_each(|replica| replica.report(now, !is_listed));
            }
            self.take_latencies(id);
        } else if self.overruled.take_if(|it| *it == id).is_some() && self.current == Some(id) {
            self.take_latencies(id);
            self.scatter();
        }
        if response.pong.is_some() || !response.gateways.is_empty() {
            self.estimate_round_trips();
            self.scatter();
        }
    }

    /// Goes by the latencies that replica `id` last gave.
    fn take_latencies(&mut self, id: ReplicaId) {
        self.informant = Some(id);
        for gateway in self.replica(id).gateways.clone() {
            if let Some(Some(replica)) = self.replicas.get_mut(gateway.replica as usize) {
                replica.latency = Duration::from_micros(gateway.latency_us.into());
            }
        }
    }

    /// Replica `id` cannot help just now, though it serves. Those that could not before it stay on
    /// probation too, or the client would go round the nearest few and never reach the rest.
    pub(crate) fn pass_over(&mut self, now: Instant, id: ReplicaId) {
        self.replicas.iter_mut().flatten().for_each(|replica| replica.extend_probation(now));
        self.replica(id).begin_probation(now);
    }

    /// A read needs connections to this many replicas, which is at least one.
    pub(crate) fn keep(&mut self, now: Instant, replicas: usize) {
        self.hurry();
        self.needed_until[replicas.min(REPLICAS_MAX) - 1] = Some(now + KEPT_FOR_READS);
    }

    /// Brings the route up to date, and returns when to call again.
    pub(crate) fn poll(
        &mut self,
        now: Instant,
        actions: &mut Vec<(ReplicaId, Action)>,
    ) -> Option<Instant> {
        let mut wake = self
            .replicas
            .iter_mut()
            .flatten()
            .filter_map(|one| one.observe(now, &mut self.detector))
            .min();
        wake = wake.into_iter().chain(self.heed_witnesses(now)).min();
        self.choose(now);
        // A client that only waits for its feed would not find out otherwise.
        if let Some(id) = self.current
            && self.replica(id).is_reported_down
            && self.replica(id).doubt(now)
        {
            actions.push((id, Action::Ping));
            wake = Some(now);
        }
        let sound = self.all().filter(|(_, replica)| replica.is_sound());
        self.short_since = (sound.count() < KEPT).then(|| self.short_since.unwrap_or(now));
        let stranded_at = self.stranded_at(now);
        let is_stranded = stranded_at.is_some_and(|at| at <= now);
        let replace_at =
            self.short_since.map(|since| since + self.replace_within.mul_f64(self.spread));
        let replace_at = replace_at.filter(|at| now < *at && self.has_settled);
        wake = [wake, stranded_at.filter(|at| now < *at), replace_at].into_iter().flatten().min();
        let needed = |(count, until): (usize, Option<Instant>)| Some((count, until?));
        let needed = (1..).zip(self.needed_until).filter_map(needed);
        let needed = needed.filter(|(_, until)| now < *until).max();
        wake = wake.into_iter().chain(needed.map(|(_, until)| until)).min();
        let reach = self.reach(now, needed.map_or(KEPT, |(count, _)| count.max(KEPT)));
        // A spare is given up only once a better one is ready.
        let ready_reach = self.nth_nearest(KEPT, Replica::is_sound);
        let is_in_crowd = self.short_since.is_some() && self.all().any(|(_, it)| it.is_crowded());
        self.last_spare = if self.short_since.is_none() { Some(reach.1) } else { self.last_spare };
        let usual_reach = if is_in_crowd { self.usual_reach() } else { FARTHEST };
        let is_nearer_connecting = is_in_crowd
            && self.all().any(|(id, it)| it.is_connecting() && (it.cost(), id) <= usual_reach);
        let pause = FALLBACK_REDIAL * if is_nearer_connecting { 2 } else { 1 };
        let turn = if is_stranded { self.fallback_turn(usual_reach, pause) } else { None };
        wake = wake.into_iter().chain(turn.map(|(_, at)| at).filter(|at| now < *at)).min();
        let is_fast = self.current.map(|id| !self.replica(id).is_slow);
        let scout = self.scout(now);
        wake = wake.into_iter().chain(scout.map(|(_, until)| until)).min();
        for (id, slot) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            let may_dial = scout.is_none_or(|(only, _)| only == id);
            let Some(replica) = slot.as_mut().filter(|_| may_dial) else { continue };
            if is_fast.is_some_and(|is_fast| replica.abandon_if_unfit(now, is_fast)) {
                actions.push((id, Action::Reopen));
            }
            // A gateway that is cut off reports all the others down.
            let can_wait = (replace_at.is_some() || replica.is_reported_down)
                && replica.is_closed_for_being_far();
            let distance = (replica.cost(), id);
            let is_near = distance <= reach || replica.is_sound() && distance <= ready_reach;
            let has_turn = turn.is_some_and(|(next, at)| next == id && at <= now);
            let is_fallback = (replica.cost(), id) > usual_reach && !has_turn;
            if is_stranded && is_fallback && replica.has_failed_again() {
                continue;
            }
            let need = match is_stranded || (is_near && !can_wait) || self.current == Some(id) {
                true if is_fallback => Need::Fallback { pause },
                true if is_stranded => Need::Urgent,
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
        self.has_settled = self.has_settled || self.is_settled();
        wake
    }

    /// Whether the other sound replicas all say that replica `id` does not serve, whatever it says itself.
    fn is_unlisted(&self, id: ReplicaId) -> bool {
        let others = self.all().filter(|(other, it)| *other != id && it.is_sound());
        let mut lists = others.map(|(_, it)| &it.gateways).filter(|it| !it.is_empty()).peekable();
        lists.peek().is_some() && lists.flatten().all(|it| it.replica != u32::from(id.0))
    }

    /// Gives up a gateway that is unlisted once a batch is late there. One that is starved, or behind a thin link, is
    /// slow to say so itself, while its keep-alives still trickle in. Returns when to look again.
    fn heed_witnesses(&mut self, now: Instant) -> Option<Instant> {
        let (id, sent_at) = self.current.zip(self.oldest_sent_at)?;
        if !self.is_unlisted(id) {
            return None;
        }
        let gateway = self.replica(id);
        let late_at = sent_at + gateway.true_cost() + gateway.keep_alive + KEEP_ALIVE;
        if late_at <= now {
            gateway.trouble.get_or_insert(Trouble::Silent);
        }
        (now < late_at).then_some(late_at)
    }

    /// From when the client has no usable replica, or only one that has not been heard since the
    /// other failed and has missed a keep-alive. It then dials them all: neighbours fail together.
    /// But a replica that takes in a crowd is often late, and would be the later for all those handshakes.
    fn stranded_at(&self, now: Instant) -> Option<Instant> {
        let mut usable = self.all().filter(|(_, replica)| replica.is_usable());
        let Some((_, last)) = usable.next() else { return Some(now) };
        let is_suspect =
            self.short_since.is_some_and(|since| last.heard_at <= since) && !last.is_crowded();
        last.misses_at().filter(|_| usable.next().is_none() && is_suspect)
    }

    /// The distance of the last replica that is `kept`. Those beyond it are not worth a connection:
    /// when a replica fails, its clients should not all shake hands with every other.
    fn reach(&self, now: Instant, kept: usize) -> Distance {
        self.nth_nearest(kept, |replica| replica.is_promising(now) && !replica.is_shunned())
    }

    /// The same before it fell short. Nearer replicas may have been down for long.
    fn usual_reach(&self) -> Distance {
        let spare = self.all().find(|(id, _)| Some(*id) == self.last_spare);
        spare.map_or(FARTHEST, |(id, it)| (it.cost(), id).max(self.nth_nearest(KEPT, |_| true)))
    }

    /// Which replica beyond `reach` to dial next, and when. Those that keep failing take turns over the
    /// `pause`: that makes no more dials than all at once, and finds sooner that the outage is over.
    fn fallback_turn(&self, reach: Distance, pause: Duration) -> Option<(ReplicaId, Instant)> {
        let far = || self.all().filter(|(id, it)| (it.cost(), *id) > reach);
        let failing = far().filter(|(_, it)| it.has_failed_again());
        let (next, _) = failing.min_by_key(|(_, it)| (it.dialled_at, it.cost()))?;
        let gap = pause.mul_f64(0.5 + self.spread / 2.0) / far().count() as u32;
        Some((next, far().map(|(_, it)| it.dialled_at).max()? + gap))
    }

    /// The distance of the `nth` nearest replica that `counts`, from one. The current one has the margin by which
    /// it stays, or two that are only slightly better would both be kept beside it.
    fn nth_nearest(&self, nth: usize, counts: impl Fn(&Replica) -> bool) -> Distance {
        let nearest = &mut [FARTHEST; REPLICAS_MAX][..nth];
        for (id, replica) in self.all().filter(|(_, replica)| counts(replica)) {
            let margin = if self.current == Some(id) { BETTER_BY } else { Duration::ZERO };
            nearest[nth - 1] = nearest[nth - 1].min((replica.cost().saturating_sub(margin), id));
            nearest.sort_unstable();
        }
        nearest[nth - 1]
    }

    /// Moves to the best replica if the current one is unusable or clearly worse.
    fn choose(&mut self, now: Instant) {
        let usable = self.all().filter(|(_, replica)| replica.is_usable());
        let is_down = |id, replica: &Replica| replica.is_reported_down || self.is_unlisted(id);
        let best = usable.map(|(id, replica)| (is_down(id, replica), replica.rank(), id)).min();
        if let Some(id) = self.current {
            let replica = self.replica(id);
            let keep_alive = replica.keep_alive;
            let (standing, cost) = replica.rank();
            let to_beat = (standing, cost.saturating_sub(BETTER_BY));
            if !replica.is_usable() {
                replica.let_down = true;
                best.into_iter().for_each(|(.., heir)| self.replica(heir).inherit(keep_alive));
            } else if best.is_none_or(|(is_down, rank, _)| is_down || rank >= to_beat) {
                return;
            }
        }
        let left = std::mem::replace(&mut self.current, best.map(|(.., id)| id));
        let has_queue = self.oldest_sent_at.is_some_and(|at| at + QUEUED_AFTER < now);
        left.into_iter().for_each(|id| self.replica(id).keeps_backlog = has_queue);
        // A third replica may be hung up on before it corrects its word.
        if left.is_some() && ![left, self.current].contains(&self.informant) {
            self.overruled = self.current;
        }
    }
}

#[cfg(test)]
mod tests;
