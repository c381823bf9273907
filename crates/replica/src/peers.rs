//! Who else is there: each peer's incarnation, its last pulse, and the round trip to it.
//!
//! Incarnations are random, so they do not say which is the later, and a message of an old one may
//! arrive after those of a new one. A replica therefore believes a new incarnation only when it
//! answers a challenge that was first put after the previous one was believed.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Incarnation, ReplicaId, RulesVersion, Support, Term};

use crate::{
    Challenge, Command, Endpoint, Envelope, Message, Pulse, Replica, Route, Standing, Tuning,
};

/// Round trips kept for each peer: two seconds' worth at the default pulse.
const SAMPLES_MAX: usize = 64;
/// With fewer, the least of them is no measure yet.
const SAMPLES_MIN: usize = 8;

pub(crate) struct Peers {
    pub(crate) me: Endpoint,
    /// The newest rules that this replica can run.
    rules_max: RulesVersion,
    /// By id. This replica's own entry stays blank.
    peers: Vec<Peer>,
    /// A peer that has been silent for this long is taken to be gone.
    silence: Duration,
}

#[derive(Default)]
struct Peer {
    incarnation: Option<Incarnation>,
    challenge: Challenge,
    /// Whether another incarnation has spoken since the last pulse.
    doubted: bool,
    /// Its latest pulse, and when that arrived.
    heard: Option<(Pulse, Duration)>,
    round_trips: VecDeque<Duration>,
}

impl Replica {
    /// Lets a message through only if both its ends are current.
    pub(crate) fn screen(&mut self, envelope: Envelope) -> Option<Envelope> {
        let (Route { from, to }, me) = (envelope.route, self.peers.me);
        let peer = self.peers.peers.get_mut(from.replica.index());
        let peer = peer.filter(|_| from.replica != me.replica && to.replica == me.replica)?;
        let known = peer.incarnation == Some(from.incarnation);
        let back = Route { from: me, to: from };
        match envelope.message {
            Message::Welcome(challenge) if !known && to == me && challenge == peer.challenge => {
                self.adopt(from);
                return None;
            }
            Message::Hello(challenge) => {
                self.out.push(Command::Send(back.carry(Message::Welcome(challenge))));
            }
            _ => {}
        }
        if !known && !std::mem::replace(&mut peer.doubted, true) {
            self.out.push(Command::Send(back.carry(Message::Hello(peer.challenge))));
        }
        (known && to == me).then_some(envelope)
    }

    fn adopt(&mut self, endpoint: Endpoint) {
        // Whatever Raft has to say to the old incarnation must be addressed to that one.
        self.order();
        let peer = &mut self.peers.peers[endpoint.replica.index()];
        peer.incarnation = Some(endpoint.incarnation);
        peer.challenge.0 += 1;
        peer.heard = None;
        if let Some(order) = &mut self.order {
            order.forget(endpoint.replica);
        }
        self.abandon_roll_call();
        self.pulse_soon();
    }

    /// Sends every peer a pulse, or a challenge if it is not known yet.
    pub(crate) fn pulse(&mut self) {
        let (now, header) = (self.now(), self.chain.final_header());
        let pulse = Pulse {
            sent: now,
            time: self.ledger_clock.report(self.clock.wall, now),
            echo: None,
            standing: self.standing(),
            rules_max: self.peers.rules_max,
            provenance: self.provenance,
            generations: self.generations.durable(),
            leads: self.is_leader().then_some(self.promise.term),
            follows: self.leader_in_touch().map(|_| self.promise.term),
            ordered: self.chain.end().height,
            final_height: header.height,
            final_requests: header.requests_total,
            vote: self.certifier.open_vote(),
            certificate: self.certifier.newest().cloned(),
            round_trips: self.peers.round_trips(),
            lag: self.elector.lag(),
            sluggish: self.elector.is_sluggish(now),
            queue_wait: self.queue_wait(),
            execution_pace: self.throttle.execution_pace(),
        };
        for id in self.peers.others() {
            let peer = &mut self.peers.peers[id.index()];
            peer.doubted = false;
            let heard = peer.heard.as_ref().filter(|(_, at)| now - *at < self.peers.silence);
            let echo = heard.map(|(theirs, at)| theirs.sent.saturating_add(now - *at));
            let (message, incarnation) = match peer.incarnation {
                Some(known) => (Message::Pulse(Box::new(Pulse { echo, ..pulse.clone() })), known),
                None => (Message::Hello(peer.challenge), Incarnation(0)),
            };
            let route = Route { from: self.peers.me, to: Endpoint { replica: id, incarnation } };
            self.out.push(Command::Send(route.carry(message)));
        }
    }

    pub(crate) fn on_pulse(&mut self, from: ReplicaId, mut pulse: Pulse) {
        if let Some(certificate) = pulse.certificate.take() {
            self.certifier.learn(certificate, self.certifier.certified_height());
        }
        if let Some(vote) = pulse.vote {
            self.certifier.count(from, vote);
        }
        self.on_generations(&pulse.generations);
        let now = self.now();
        let peer = &mut self.peers.peers[from.index()];
        if peer.heard.as_ref().is_some_and(|(last, _)| last.sent > pulse.sent) {
            return;
        }
        if let Some(echo) = pulse.echo {
            peer.round_trips.truncate(SAMPLES_MAX - 1);
            peer.round_trips.push_front(now.saturating_sub(echo));
            self.ledger_clock.hear(from, pulse.time, now.saturating_sub(echo), now);
        }
        // It has pulled much that the leader would otherwise send again, from where it left off.
        let was_away = |(last, _): &(Pulse, _)| last.standing != Standing::Active;
        if pulse.standing == Standing::Active && peer.heard.as_ref().is_some_and(was_away) {
            self.order.iter_mut().for_each(|order| order.probe(from));
        }
        peer.heard = Some((pulse, now));
    }
}

impl Peers {
    pub(crate) fn new(
        me: Endpoint,
        replicas: usize,
        rules_max: RulesVersion,
        tuning: &Tuning,
    ) -> Self {
        let peers = (0..replicas).map(|_| Peer::default()).collect();
        Self { me, rules_max, peers, silence: tuning.election_timeout + 2 * tuning.pulse_interval }
    }

    pub(crate) fn replicas(&self) -> usize {
        self.peers.len()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.peers.len() as u8).map(ReplicaId)
    }

    pub(crate) fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let me = self.me.replica;
        self.all().filter(move |id| *id != me)
    }

    pub(crate) fn route(&self, to: ReplicaId) -> Option<Route> {
        let incarnation = self.peers[to.index()].incarnation?;
        Some(Route { from: self.me, to: Endpoint { replica: to, incarnation } })
    }

    /// The peer's last pulse, however old.
    pub(crate) fn last_pulse(&self, id: ReplicaId) -> Option<&Pulse> {
        self.peers[id.index()].heard.as_ref().map(|(pulse, _)| pulse)
    }

    /// The peer's last pulse, if each of the two has heard from the other lately.
    pub(crate) fn live_pulse(&self, id: ReplicaId, now: Duration) -> Option<&Pulse> {
        let (pulse, at) = self.peers[id.index()].heard.as_ref()?;
        (now - *at < self.silence && pulse.echo.is_some()).then_some(pulse)
    }

    pub(crate) fn live(&self, now: Duration) -> impl Iterator<Item = (ReplicaId, &Pulse)> {
        self.others().filter_map(move |id| Some((id, self.live_pulse(id, now)?)))
    }

    pub(crate) fn standing(&self, id: ReplicaId, now: Duration) -> Option<Standing> {
        self.live_pulse(id, now).map(|pulse| pulse.standing)
    }

    /// The newest rules that each replica can run, going by those that are live.
    pub(crate) fn support(&self, now: Duration) -> Support {
        let theirs = |id| self.live_pulse(id, now).map(|pulse| pulse.rules_max);
        let of = |id| if id == self.me.replica { Some(self.rules_max) } else { theirs(id) };
        Support(self.all().map(of).collect())
    }

    /// How many live peers are trusted.
    pub(crate) fn trusted(&self, now: Duration) -> usize {
        self.live(now).filter(|(_, pulse)| pulse.standing != Standing::Suspect).count()
    }

    /// The live peer that says it leads the highest term.
    pub(crate) fn claimed_leader(&self, now: Duration) -> Option<(Term, ReplicaId)> {
        self.live(now).filter_map(|(id, pulse)| Some((pulse.leads?, id))).max()
    }

    /// The live peers in the order in which to ask them for bulk: the leader has enough to send.
    pub(crate) fn nearest_first(&self, now: Duration) -> Vec<ReplicaId> {
        let mut live: Vec<_> = self.live(now).collect();
        live.sort_by_key(|(id, pulse)| (pulse.leads.is_some(), self.round_trip(*id)));
        live.into_iter().map(|(id, _)| id).collect()
    }

    /// The least recent round trip, which leaves out queueing and jitter.
    pub(crate) fn round_trip(&self, id: ReplicaId) -> Option<Duration> {
        let samples = &self.peers[id.index()].round_trips;
        samples.iter().min().copied().filter(|_| samples.len() >= SAMPLES_MIN)
    }

    pub(crate) fn round_trips(&self) -> Vec<Option<Duration>> {
        self.all().map(|id| self.round_trip(id)).collect()
    }

    /// How far the least round trip of a link may be off: its distance to the lower quartile, on
    /// the worst of the live links.
    pub(crate) fn uncertainty(&self, now: Duration) -> Duration {
        let spread = |id: ReplicaId| {
            let mut samples = Vec::from(self.peers[id.index()].round_trips.clone());
            samples.sort_unstable();
            Some(*samples.get(samples.len() / 4)? - samples[0])
        };
        self.live(now).filter_map(|(id, _)| spread(id)).max().unwrap_or_default()
    }
}
