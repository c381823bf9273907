//! Who else is there: each peer's incarnation, its last heartbeat, and the round trip to it.
//!
//! Incarnations are random, so they do not say which is the later, and a message of an old one may
//! arrive after those of a new one. A replica therefore believes a new incarnation only when it
//! answers a challenge that was first put after the previous one was believed.
//!
//! That shows only which process was alive last. One that was cut off while another took its place is
//! told by its [generation](crate::recovery_protocol), and counts for nothing.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{
    Epoch, Generations, Incarnation, ReplicaId, ReplicaMap, ReplicaSet, RulesSet, Support, Term,
    Timeline,
};

use crate::{
    config::Tuning,
    interface::Command,
    message::{Challenge, Endpoint, Envelope, Heartbeat, Message, Route, Standing},
};

/// Round trips kept for each peer: two seconds' worth at the default heartbeat.
const SAMPLES_MAX: usize = 64;
/// With fewer, the least of them is no measure yet.
const SAMPLES_MIN: usize = 8;

/// A peer's noise loses one part in this many at each heartbeat, and so half in about a minute.
const NOISE_DECAY: u32 = 3000;
/// A longer silence was an outage, and says nothing of the noise.
const OUTAGE: Duration = Duration::from_secs(1);

/// A peer that has been taken for gone and has spoken again this often within that time is only slow.
const LAPSES_MIN: usize = 3;
const LAPSES_KEPT_FOR: Duration = Duration::from_secs(10);
/// The most that is added to timeouts while a majority is that slow.
const STRETCH_MAX: Duration = Duration::from_secs(3);

/// A peer keeps stalling if it sent this many heartbeats in a row this late, as under a quota on CPU time.
const STALLS_MIN: u32 = 2;
const STALL: Duration = Duration::from_millis(45);

/// What a round trip is taken to be until it is measured.
const UNMEASURED: Duration = Duration::from_millis(150);

pub(crate) struct Peers {
    me: Endpoint,
    timeline: Timeline,
    /// The newest known epoch, whose `voters` these are.
    epoch: Epoch,
    /// The newest rules that this replica can run.
    supported_rules: RulesSet,
    voters: ReplicaSet,
    /// The peer that an observer takes new blocks from.
    source: Option<ReplicaId>,
    /// The voters and, at an observer, any other observer that it follows. This replica's own entry stays blank.
    peers: ReplicaMap<Peer>,
    /// The newest that is known of each replica.
    generations: Generations,
    /// A peer that has been silent for this long is taken to be gone.
    silence: Duration,
    /// See [`Self::stretch`].
    stretch: Duration,
    /// When this replica's own last stall ended.
    resumed_at: Duration,
    /// Since when the peers have been [parted](crate::leader::are_others_parted) from each other.
    parted_since: Option<Duration>,
    heartbeat_interval: Duration,
    /// The least and the most by which a message may be late before its sender is suspected.
    margins: (Duration, Duration),
}

#[derive(Default)]
struct Peer {
    incarnation: Option<Incarnation>,
    challenge: Challenge,
    /// The other incarnation that was last challenged, since the last heartbeat.
    doubted: Option<Incarnation>,
    /// Its latest heartbeat, and when that arrived.
    heard: Option<(Heartbeat, Duration)>,
    round_trips: VecDeque<Duration>,
    /// The most by which a heartbeat has lately been late.
    noise: Duration,
    /// Its recent silences for which it would have been taken for gone: when each ended, and its length.
    lapses: VecDeque<(Duration, Duration)>,
    /// How many heartbeats in a row it has sent after a stall, by its own clock.
    stalls: u32,
    /// When its link ended, unless it has answered a later heartbeat.
    disconnected_at: Option<Duration>,
}

impl Peer {
    /// How late a message may be. One that is later doubles this, however late it is.
    fn margin(&self, (least, most): (Duration, Duration)) -> Duration {
        (2 * self.noise).clamp(least, most)
    }

    /// How long a silence it has lately ended again and again. One outage or two do not count.
    fn usual_lapse(&self) -> Duration {
        let mut lengths = Vec::from_iter(self.lapses.iter().map(|(_, length)| *length));
        lengths.sort_unstable();
        lengths.into_iter().nth_back(LAPSES_MIN - 1).unwrap_or_default()
    }
}

/// A challenge names no incarnation if its sender knows none.
fn is_meant_for(me: Endpoint, to: Endpoint) -> bool {
    to == me || to == Endpoint { incarnation: Incarnation(0), ..me }
}

/// Strips a heartbeat of another epoch of all that could count towards a quorum.
fn reduce_to_sign_of_life(heartbeat: &mut Heartbeat, generations: Generations) {
    (heartbeat.answers, heartbeat.pre_vote, heartbeat.ready) = (None, None, None);
    (heartbeat.leads, heartbeat.follows) = (None, None);
    (heartbeat.generations, heartbeat.is_answer) = (generations, false);
}

/// What [`Peers::screen`] makes of a message.
pub(crate) enum Screened {
    /// Both of its ends are current.
    Current(Envelope),
    /// They are, but it belongs to this other timeline.
    Foreign(Envelope),
    /// It proves that this peer has started again.
    NewIncarnation(ReplicaId),
    Dropped,
}

/// What a heartbeat says that is not kept.
pub(crate) struct News {
    pub(crate) round_trip: Option<Duration>,
    /// Whether its sender takes full part again, and did not before.
    pub(crate) has_returned: bool,
}

impl Peers {
    pub(crate) fn new(
        (me, timeline): (Endpoint, Timeline),
        voters: ReplicaSet,
        generations: Generations,
        supported_rules: RulesSet,
        tuning: &Tuning,
    ) -> Self {
        let peers = voters.with(me.replica).map(|_| Peer::default());
        let silence = tuning.election_timeout + 2 * tuning.heartbeat_interval;
        let heartbeat_interval = tuning.heartbeat_interval;
        let margins = (tuning.election_timeout / 5, tuning.election_timeout);
        Self {
            me,
            timeline,
            epoch: Epoch::FIRST,
            supported_rules,
            voters,
            source: None,
            peers,
            generations,
            silence,
            stretch: Duration::ZERO,
            resumed_at: Duration::ZERO,
            parted_since: None,
            heartbeat_interval,
            margins,
        }
    }

    /// From now on only the peers in this timeline are heard.
    pub(crate) fn enter(&mut self, timeline: Timeline) {
        self.timeline = timeline;
        self.peers.values_mut().for_each(|peer| peer.heard = None);
    }

    /// Takes up the newest known epoch. `sources` are further peers, which an observer takes blocks from.
    pub(crate) fn set_epoch(&mut self, epoch: Epoch, voters: ReplicaSet, sources: ReplicaSet) {
        let all = sources.iter().fold(voters.with(self.me.replica), ReplicaSet::with);
        self.peers = all.map(|id| self.peers.remove(id).unwrap_or_default());
        (self.epoch, self.voters, self.source) = (epoch, voters, None);
    }

    /// The replica has entered an epoch. The heartbeats that it has heard stay only as signs of life.
    pub(crate) fn begin_epoch(&mut self, generations: Generations) {
        self.generations = generations;
        for (heartbeat, _) in self.peers.values_mut().flat_map(|peer| &mut peer.heard) {
            reduce_to_sign_of_life(heartbeat, generations);
        }
    }

    /// Takes a heartbeat of the last epoch from a voter that is about to enter this one, which began with
    /// these generations.
    pub(crate) fn on_late_heartbeat(
        &mut self,
        from: ReplicaId,
        mut heartbeat: Heartbeat,
        generations: Generations,
        now: Duration,
    ) {
        reduce_to_sign_of_life(&mut heartbeat, generations);
        self.on_heartbeat(from, heartbeat, now);
    }

    /// Whether both ends of a route are the present lives, in this timeline and whatever epoch.
    pub(crate) fn is_current(&self, route: Route) -> bool {
        self.route(route.from.replica) == Some(Route { epoch: self.epoch, ..route.reversed() })
    }

    /// The way to any process.
    pub(crate) fn route_to(&self, to: Endpoint) -> Route {
        Route { from: self.me, to, timeline: self.timeline.first_term, epoch: self.epoch }
    }

    /// See [`ReplicaSet::seat`].
    pub(crate) fn seat(&self, id: ReplicaId) -> ReplicaId {
        self.voters.seat(id)
    }

    /// Lets a message through only if both its ends are current.
    pub(crate) fn screen(&mut self, envelope: Envelope, commands: &mut Vec<Command>) -> Screened {
        let (Route { from, to, timeline, .. }, me) = (envelope.route, self.me);
        let back = self.route_to(from);
        let peer = self.peers.get_mut(from.replica);
        let Some(peer) = peer.filter(|_| from.replica != me.replica && to.replica == me.replica)
        else {
            return Screened::Dropped;
        };
        let is_known = peer.incarnation == Some(from.incarnation);

        match envelope.message {
            Message::Welcome(challenge) if !is_known && to == me && challenge == peer.challenge => {
                (peer.incarnation, peer.heard) = (Some(from.incarnation), None);
                peer.challenge.0 += 1;
                return Screened::NewIncarnation(from.replica);
            }
            Message::Hello(challenge) if is_meant_for(me, to) => {
                commands.push(Command::Send(back.carry(Message::Welcome(challenge))));
            }
            _ => {}
        }
        if !is_known && peer.doubted.replace(from.incarnation) != Some(from.incarnation) {
            commands.push(Command::Send(back.carry(Message::Hello(peer.challenge))));
        }
        match is_known && to == me {
            true if timeline == self.timeline.first_term => Screened::Current(envelope),
            true => Screened::Foreign(envelope),
            false => Screened::Dropped,
        }
    }

    /// Whether this is a challenge that will be answered, from the process that is believed.
    pub(crate) fn is_challenge(&self, Envelope { route, message, .. }: &Envelope) -> bool {
        let believed = self.peers.get(route.from.replica).and_then(|it| it.incarnation);
        matches!(message, Message::Hello(_))
            && believed == Some(route.from.incarnation)
            && is_meant_for(self.me, route.to)
    }

    /// Returns those that were known before.
    pub(crate) fn learn_generations(&mut self, theirs: &Generations) -> Generations {
        let merged = self.generations.merged(theirs);
        std::mem::replace(&mut self.generations, merged)
    }

    pub(crate) fn clear_generations(&mut self) {
        self.generations = Generations::default();
    }

    /// Whether a peer has said that it knows all of these.
    pub(crate) fn knows(&self, id: ReplicaId, generations: &Generations) -> bool {
        self.last_heartbeat(id)
            .is_some_and(|it| it.generations.merged(generations) == it.generations)
    }

    /// Whether a peer's heartbeat is of its newest known generation.
    pub(crate) fn is_newest(&self, id: ReplicaId, heartbeat: &Heartbeat) -> bool {
        heartbeat.is_answer
            || heartbeat.generations.of(self.seat(id)) >= self.generations.of(self.seat(id))
    }

    /// A process that recovers has yet to take its generation. Any other must have the newest.
    fn is_replaced(&self, id: ReplicaId, heartbeat: &Heartbeat) -> bool {
        heartbeat.standing != Standing::Recovering && !self.is_newest(id, heartbeat)
    }

    /// Whether a message counts, going by its sender's last heartbeat. A process may have become
    /// trusted since then, so its votes count only once it has shown the newest generation.
    pub(crate) fn believes(&self, Envelope { route, message, .. }: &Envelope) -> bool {
        let (from, heartbeat) = (route.from.replica, self.last_heartbeat(route.from.replica));
        match message {
            Message::Vote(_) | Message::Raft(_) => {
                heartbeat.is_some_and(|it| self.is_newest(from, it))
            }
            // Batches count towards no majority. And a process that has just taken a generation, as all do in
            // a new epoch, seems replaced whenever that news overtakes its own heartbeat.
            Message::Forward(_) | Message::Relay(_) | Message::Copy { .. } => true,
            _ => heartbeat.is_none_or(|it| !self.is_replaced(from, it)),
        }
    }

    /// What is added to timeouts because no majority speaks in time, as when all machines are short of
    /// processor time. Without it they would hold one election after another.
    pub(crate) fn stretch(&self) -> Duration {
        self.stretch
    }

    /// Runs at every heartbeat.
    pub(crate) fn review(&mut self, now: Duration) {
        for peer in self.peers.values_mut() {
            peer.lapses.retain(|(ended, _)| now - *ended < LAPSES_KEPT_FOR);
        }
        let is_there =
            |it: &&Peer| it.heard.as_ref().is_some_and(|(_, at)| now - *at < 2 * STRETCH_MAX);
        let own = [Duration::ZERO];
        let mut lapses =
            Vec::from_iter(self.peers.values().filter(is_there).map(Peer::usual_lapse).chain(own));
        lapses.sort_unstable();
        let needed = lapses.get(self.voters().quorum() - 1).copied().unwrap_or_default();
        self.stretch = (2 * needed).min(STRETCH_MAX);
    }

    /// Sends every peer its `heartbeat`, or a challenge if it is not known yet.
    pub(crate) fn send_heartbeats(
        &mut self,
        now: Duration,
        heartbeat: impl Fn(Endpoint) -> Heartbeat,
        commands: &mut Vec<Command>,
    ) {
        for replica in self.others() {
            let peer = &self.peers[replica];
            let heard =
                peer.heard.as_ref().filter(|(_, at)| now - *at < self.silence + self.stretch);
            let echo = heard.map(|(theirs, at)| theirs.sent.saturating_add(now - *at));
            let answers = heard.map(|(theirs, _)| theirs.sent);
            let message =
                |to| Message::Heartbeat(Box::new(Heartbeat { echo, answers, ..heartbeat(to) }));
            commands.push(self.send_or_challenge(replica, message));
        }
    }

    /// Sends a peer its periodic `message`, or a challenge if it is not known yet.
    pub(crate) fn send_or_challenge(
        &mut self,
        replica: ReplicaId,
        message: impl FnOnce(Endpoint) -> Message,
    ) -> Command {
        let peer = &mut self.peers[replica];
        peer.doubted = None;
        let to = Endpoint { replica, incarnation: peer.incarnation.unwrap_or(Incarnation(0)) };
        let message = peer.incarnation.map_or(Message::Hello(peer.challenge), |_| message(to));
        Command::Send(self.route_to(to).carry(message))
    }

    /// Keeps a peer's heartbeat, unless a later one has overtaken it.
    pub(crate) fn on_heartbeat(
        &mut self,
        from: ReplicaId,
        heartbeat: Heartbeat,
        now: Duration,
    ) -> Option<News> {
        let peer = &mut self.peers[from];
        if peer.heard.as_ref().is_some_and(|(last, _)| last.sent > heartbeat.sent) {
            return None;
        }
        let round_trip = heartbeat.echo.map(|echo| now.saturating_sub(echo));
        if let Some(round_trip) = round_trip {
            peer.round_trips.truncate(SAMPLES_MAX - 1);
            peer.round_trips.push_front(round_trip);
        }
        // One that is sent early, for some news, shows nothing.
        let pause = peer.heard.as_ref().map(|(last, _)| heartbeat.sent - last.sent);
        if let Some(lateness) = pause.and_then(|it| it.checked_sub(self.heartbeat_interval / 2)) {
            let is_stall = lateness >= self.heartbeat_interval / 2 + STALL;
            peer.stalls = if is_stall { peer.stalls.saturating_add(1) } else { 0 };
        }
        let gap = peer.heard.as_ref().map(|(_, at)| now - *at);
        peer.lapses.extend(gap.filter(|gap| *gap >= self.silence).map(|gap| (now, gap)));
        let gap = gap.filter(|gap| *gap < OUTAGE);
        let lateness = gap.unwrap_or_default().saturating_sub(self.heartbeat_interval);
        let lateness = lateness.min(peer.margin(self.margins));
        peer.noise = lateness.max(peer.noise - peer.noise / NOISE_DECAY);
        peer.disconnected_at.take_if(|at| heartbeat.echo > Some(*at));
        let was_away =
            peer.heard.as_ref().is_some_and(|(last, _)| last.standing != Standing::Active);
        let has_returned = was_away && heartbeat.standing == Standing::Active;
        peer.heard = Some((heartbeat, now));
        Some(News { round_trip, has_returned })
    }

    pub(crate) fn on_disconnected(&mut self, id: ReplicaId, now: Duration) {
        self.peers[id].disconnected_at = Some(now);
    }

    /// Whether its link has broken, and it has not answered since.
    pub(crate) fn is_disconnected(&self, id: ReplicaId) -> bool {
        self.peers[id].disconnected_at.is_some()
    }

    /// From when a peer is suspected of having failed, if its next message is `due` then. That is far
    /// sooner than it stops being live, so a mistake must cost little.
    pub(crate) fn suspected_from(&self, id: ReplicaId, due: Duration) -> Duration {
        let peer = &self.peers[id];
        peer.disconnected_at.unwrap_or(due + peer.margin(self.margins) + self.stretch)
    }

    /// The same, by its heartbeats alone.
    pub(crate) fn is_suspected(&self, id: ReplicaId, now: Duration) -> bool {
        let heard = self.peers[id].heard.as_ref();
        heard.is_none_or(|(_, at)| self.suspected_from(id, *at + self.heartbeat_interval) <= now)
    }

    /// The same, counting only the silence since this replica's own last stall, which the peer may have shared.
    pub(crate) fn is_seen_silent(&self, id: ReplicaId, now: Duration) -> bool {
        self.is_suspected(id, now)
            && self.suspected_from(id, self.resumed_at + self.heartbeat_interval) <= now
    }

    /// Takes note of how late this replica's own heartbeat is.
    pub(crate) fn note_lateness(&mut self, lateness: Duration, now: Duration) {
        if lateness >= STALL {
            self.resumed_at = now;
        }
    }

    /// Whether a stall of this replica's own has ended within the last heartbeat's interval.
    pub(crate) fn has_just_resumed(&self, now: Duration) -> bool {
        !self.resumed_at.is_zero() && now < self.resumed_at + self.heartbeat_interval
    }

    /// Whether its process keeps being stopped, each time too briefly to be suspected.
    pub(crate) fn keeps_stalling(&self, id: ReplicaId) -> bool {
        self.peers[id].stalls >= STALLS_MIN
    }

    /// When its last heartbeat arrived.
    pub(crate) fn heard_at(&self, id: ReplicaId) -> Option<Duration> {
        self.peers[id].heard.as_ref().map(|(_, at)| *at)
    }

    pub(crate) fn me(&self) -> Endpoint {
        self.me
    }

    /// Whether these are the lives of all the replicas, as far as this one knows.
    pub(crate) fn are_current(&self, incarnations: &[Incarnation]) -> bool {
        let known = |id: ReplicaId| match self.peers[id].incarnation {
            _ if id == self.me.replica => Some(self.me.incarnation),
            theirs => theirs,
        };
        self.all().map(known).eq(incarnations.iter().copied().map(Some))
    }

    pub(crate) fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    pub(crate) fn supported_rules(&self) -> RulesSet {
        self.supported_rules
    }

    pub(crate) fn voters(&self) -> ReplicaSet {
        self.voters
    }

    /// Whether this is a peer or this replica. An observer that follows this replica is neither.
    pub(crate) fn contains(&self, id: ReplicaId) -> bool {
        self.peers.ids().contains(id)
    }

    pub(crate) fn source(&self) -> Option<ReplicaId> {
        self.source
    }

    pub(crate) fn set_source(&mut self, source: Option<ReplicaId>) {
        self.source = source;
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.peers.ids().iter()
    }

    pub(crate) fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let me = self.me.replica;
        self.all().filter(move |id| *id != me)
    }

    pub(crate) fn route(&self, to: ReplicaId) -> Option<Route> {
        let incarnation = self.peers.get(to)?.incarnation?;
        Some(self.route_to(Endpoint { replica: to, incarnation }))
    }

    /// The peer's last heartbeat, however old.
    pub(crate) fn last_heartbeat(&self, id: ReplicaId) -> Option<&Heartbeat> {
        self.peers.get(id)?.heard.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    /// The peer's last heartbeat, if each of the two has heard from the other lately, and no other
    /// process has taken the peer's place.
    pub(crate) fn live_heartbeat(&self, id: ReplicaId, now: Duration) -> Option<&Heartbeat> {
        let (heartbeat, at) = self.peers.get(id)?.heard.as_ref()?;
        let is_live = now - *at < self.silence + self.stretch && heartbeat.echo.is_some();
        (is_live && !self.is_replaced(id, heartbeat)).then_some(heartbeat)
    }

    pub(crate) fn live(&self, now: Duration) -> impl Iterator<Item = (ReplicaId, &Heartbeat)> {
        self.others().filter_map(move |id| Some((id, self.live_heartbeat(id, now)?)))
    }

    pub(crate) fn note_parted(&mut self, are_parted: bool, now: Duration) {
        self.parted_since = are_parted.then(|| self.parted_since.unwrap_or(now));
    }

    pub(crate) fn parted_since(&self) -> Option<Duration> {
        self.parted_since
    }

    /// The live peers.
    pub(crate) fn reach(&self, now: Duration) -> ReplicaSet {
        self.live(now).map(|(id, _)| id).collect()
    }

    pub(crate) fn standing(&self, id: ReplicaId, now: Duration) -> Option<Standing> {
        self.live_heartbeat(id, now).map(|heartbeat| heartbeat.standing)
    }

    /// Whether a peer is live, takes part in Raft, and is not suspected of having just failed.
    pub(crate) fn takes_blocks(&self, id: ReplicaId, now: Duration) -> bool {
        matches!(self.standing(id, now), Some(Standing::Active | Standing::Draining))
            && !self.is_suspected(id, now)
    }

    /// The rules that each replica can run, going by those that are live.
    pub(crate) fn support(&self, now: Duration) -> Support {
        let theirs = |id| self.live_heartbeat(id, now).map(|heartbeat| heartbeat.supported_rules);
        let of = |id| if id == self.me.replica { Some(self.supported_rules) } else { theirs(id) };
        Support(self.voters.iter().map(of).collect())
    }

    /// The peers that are not live.
    pub(crate) fn absent(&self, now: Duration) -> impl Iterator<Item = ReplicaId> {
        self.others().filter(move |id| self.live_heartbeat(*id, now).is_none())
    }

    /// Whether the peer last said that it was much slower than the others.
    pub(crate) fn is_slow(&self, id: ReplicaId) -> bool {
        self.last_heartbeat(id).is_some_and(|heartbeat| heartbeat.is_slow)
    }

    /// How many live peers are trusted.
    pub(crate) fn trusted(&self, now: Duration) -> usize {
        self.live(now).filter(|(_, heartbeat)| heartbeat.standing != Standing::Recovering).count()
    }

    /// The live peer that says it leads the highest term.
    pub(crate) fn claimed_leader(&self, now: Duration) -> Option<(Term, ReplicaId)> {
        self.live(now)
            .filter_map(|(id, heartbeat)| Some((heartbeat.leads.as_ref()?.term, id)))
            .max()
    }

    /// The nearest live peer that is in touch with a leader, with that leader's term.
    pub(crate) fn nearest_follower(&self, now: Duration) -> Option<(Term, ReplicaId)> {
        let follows = |id| Some((self.last_heartbeat(id)?.follows?, id));
        self.nearest_first(now).into_iter().find_map(follows)
    }

    /// The live peers in the order in which to ask them for bulk: the leader has enough to send.
    pub(crate) fn nearest_first(&self, now: Duration) -> Vec<ReplicaId> {
        let mut live: Vec<_> = self.live(now).collect();
        live.sort_by_key(|(id, heartbeat)| {
            (Some(*id) != self.source, heartbeat.leads.is_some(), self.round_trip(*id))
        });
        live.into_iter().map(|(id, _)| id).collect()
    }

    /// The least recent round trip, which leaves out queueing and jitter.
    pub(crate) fn round_trip(&self, id: ReplicaId) -> Option<Duration> {
        let samples = &self.peers.get(id)?.round_trips;
        samples.iter().min().copied().filter(|_| samples.len() >= SAMPLES_MIN)
    }

    /// By how much the last round trip exceeded that.
    pub(crate) fn queue_time(&self, id: ReplicaId) -> Option<Duration> {
        Some(*self.peers[id].round_trips.front()? - self.round_trip(id)?)
    }

    /// The same for the better of the last two, which leaves out a heartbeat that was late by itself.
    pub(crate) fn standing_queue_time(&self, id: ReplicaId) -> Duration {
        let recent = self.peers[id].round_trips.iter().take(2).min();
        recent.zip(self.round_trip(id)).map_or(Duration::ZERO, |(recent, least)| *recent - least)
    }

    /// The least round trip, but a peer that is not measured yet is taken to be far.
    pub(crate) fn round_trip_or_far(&self, id: ReplicaId) -> Duration {
        self.round_trip(id).unwrap_or(UNMEASURED)
    }

    /// To any live peer.
    pub(crate) fn longest_round_trip(&self, now: Duration) -> Duration {
        self.live(now).map(|(id, _)| self.round_trip_or_far(id)).max().unwrap_or(UNMEASURED)
    }

    /// Indexed by id.
    pub(crate) fn round_trips(&self) -> Vec<Option<Duration>> {
        self.voters().span().map(|id| self.round_trip(id)).collect()
    }

    /// How far the least round trip of a link may be off: its distance to the lower quartile, on
    /// the worst of the live links.
    pub(crate) fn uncertainty(&self, now: Duration) -> Duration {
        let spread = |id: ReplicaId| {
            let mut samples = Vec::from(self.peers[id].round_trips.clone());
            samples.sort_unstable();
            Some(*samples.get(samples.len() / 4)? - samples[0])
        };
        self.live(now).filter_map(|(id, _)| spread(id)).max().unwrap_or_default()
    }
}
