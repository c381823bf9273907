//! Wires in [observers](crate::observer): this replica as one, and those that survey it.
//!
//! Nothing that an observer says counts in a quorum. It can only ask, and a [candidate](crate::candidates) can hold
//! up a recovery round.

use std::time::Duration;

use kestrel_types::{
    BlockId, DateStatus, DiskState, ReplicaId, ReplicaRole, RulesSet, RulesVersion,
};

use super::Replica;
use crate::{
    catch_up::CatchUp,
    interface::{CallId, Halt, Notice},
    message::{Envelope, Greeting, Heartbeat, Message, Route, Survey},
    mode::Mode,
    observer::{self, Observer, SURVEYS_PER_HEARTBEAT},
    peers::Screened,
    status::Status,
};

/// Reads wait for surveys as they do for barriers, and a survey's number is the time at which it was sent.
fn survey_number(sent: Duration) -> u64 {
    sent.as_nanos() as u64
}

/// What an observer can run whose survey does not say. Release 0.4.0 sends a greeting with it, and 0.3.0 none.
fn rules_of_earlier_release(greeting: Option<&Greeting>) -> RulesSet {
    let newest = if greeting.is_some() { RulesVersion::V4 } else { RulesVersion::V3 };
    RulesSet { newest, has_trial: false }
}

impl Replica {
    /// Whether this replica or that peer is an observer.
    pub(super) fn is_observer_link(&self, peer: ReplicaId) -> bool {
        self.mode.observer().is_some() || !self.shell.peers.voters().contains(peer)
    }

    /// Takes a message from a process that is no peer. It can only ask, or answer a worker or an inquiry.
    pub(super) fn on_strangers_message(&mut self, Envelope { route, message, .. }: Envelope) {
        let back = self.shell.peers.route_to(route.from);
        let is_for_this_life = (route.to, route.timeline) == (back.from, back.timeline);
        match message {
            Message::Hello(challenge) => {
                self.to_observers.push(back.carry(Message::Welcome(challenge)));
            }
            // A candidate follows into a new timeline only once that serves, so its word counts from any.
            Message::Welcome(challenge) if route.to == back.from && route.epoch <= back.epoch => {
                self.inquiry.on_unaware(route.from.replica, challenge);
            }
            Message::Pull(..) | Message::Archive(_) | Message::Snapshot(_)
                if is_for_this_life && self.log.writer.is_timeline_synced() =>
            {
                self.dispatch(route, message);
            }
            _ => {}
        }
    }

    /// Takes a message that has an observer at one end.
    pub(super) fn on_observer_message(&mut self, envelope: Envelope) {
        let (route, is_synced) = (envelope.route, self.log.writer.is_timeline_synced());
        if !self.shell.peers.contains(route.from.replica) {
            return self.on_strangers_message(envelope);
        }
        match self.shell.peers.screen(envelope, &mut self.shell.commands) {
            Screened::Current(Envelope { message, greeting, .. }) if is_synced => match message {
                Message::Heartbeat(heartbeat) => {
                    let (from, voters) = (route.from.replica, self.shell.peers.voters());
                    if let Some(greeting) = greeting.filter(|_| heartbeat.is_answer)
                        && voters.contains(from)
                        && !self.is_voter()
                    {
                        self.memory.on_survey_answered(from, &greeting, self.shell.clock);
                    }
                    self.on_answer(from, *heartbeat)
                }
                message if message.is_bulk() || matches!(message, Message::Pull(..)) => {
                    self.dispatch(route, message)
                }
                _ => {}
            },
            Screened::Foreign(Envelope { message: Message::Heartbeat(heartbeat), .. })
                if is_synced =>
            {
                self.follow_timeline(*heartbeat, route);
            }
            Screened::NewIncarnation(peer) => self.on_new_incarnation(peer),
            _ => {}
        }
    }

    pub(super) fn on_survey(&mut self, route: Route, survey: Survey, greeting: Option<&Greeting>) {
        let Survey { sent, raw_ms, wants_block_above, wants_seal, ready, supported_rules } = survey;
        self.ledger_clock.note_reading(route.from.replica, raw_ms, self.shell.clock);
        let rules = supported_rules.unwrap_or_else(|| rules_of_earlier_release(greeting));
        let back = self.shell.peers.route_to(route.from);
        let from = route.from.replica;
        if let Some(greeting) = greeting.filter(|_| route.reversed() == back)
            && self.is_voter()
            && !self.shell.peers.voters().contains(from)
        {
            self.memory.hear_outside(from, greeting, self.shell.clock);
        }
        wants_seal.into_iter().for_each(|at_least| self.on_want_seal(at_least));
        let (now, header) = (self.shell.clock.monotonic, self.log.chain().final_header());
        let Some(heartbeat) = &self.last_heartbeat else { return };
        let (current_at, is_serving) = (self.current_at(), self.is_serving(now));
        let heartbeat = Heartbeat {
            is_answer: true,
            timeline: self.shell.peers.timeline().clone(),
            sent: now,
            echo: Some(sent),
            answers: self.surveyors.confirm((back.to, sent), current_at, now),
            is_serving,
            final_height: header.height,
            final_requests: header.requests_total,
            ..heartbeat.clone()
        };
        let greeting = greeting.map(|_| self.memory.outside_greeting(from, self.shell.clock));
        let answer = back.carry(Message::Heartbeat(Box::new(heartbeat)));
        self.to_observers.push(Envelope { greeting, ..answer });
        if route.reversed() == back {
            self.surveyors.note(route.from.replica, ready.map(|it| (*it, rules)), now);
        }
        match (wants_block_above, &mut self.mode) {
            (Some(height), Mode::Observing(observer, _)) => observer.want_block_above(height),
            (Some(height), Mode::Voting(_))
                if height >= self.log.chain().end().height && self.gateway.forwarder.is_idle() =>
            {
                self.gateway.forwarder.barrier();
            }
            _ => {}
        }
    }

    fn on_answer(&mut self, from: ReplicaId, heartbeat: Heartbeat) {
        let now = self.shell.clock.monotonic;
        self.ledger_clock.note_reading(from, heartbeat.time.raw_ms, self.shell.clock);
        if heartbeat.is_answer
            && !self.is_between_epochs()
            && let Mode::Observing(observer, _) = &mut self.mode
            && let Some((sent, height)) =
                observer.on_heartbeat(&heartbeat, self.shell.peers.voters().contains(from))
        {
            self.gateway.on_surveyed(survey_number(sent), height, &mut self.shell.context());
        }
        self.shell.peers.on_heartbeat(from, Heartbeat { is_answer: true, ..heartbeat }, now);
    }

    /// An observer goes where the members are served, if that timeline has kept all that it holds.
    fn follow_timeline(&mut self, Heartbeat { timeline, is_serving, .. }: Heartbeat, route: Route) {
        // Observers serve reads in the old timeline until the new one serves, and an old roster may call one a
        // voter. So only a voter's blank disk goes back to an earlier timeline, and only after another voter.
        let may_go_back = self.is_blank() && self.shell.peers.voters().contains(route.from.replica);
        if timeline.first_term < self.shell.peers.timeline().first_term && !may_go_back {
            return;
        }
        // A voter's blank disk is needed before that timeline can serve, and so may a later epoch's newcomer be.
        let is_serving = is_serving || self.is_blank() || route.epoch > self.epochs.newest();
        let cx = &mut self.shell.context();
        let is_later = timeline.first_term > self.log.term() || self.log.is_at_genesis();
        let is_own_served = observer::choose_source(cx).is_some();
        if !is_serving || !is_later || is_own_served || self.mode.is_fetching() {
            return;
        }
        let last = self.disks.stranded(&self.log).unwrap_or(self.log.chain().end());
        let is_blank = self.log.is_at_genesis() && last == self.log.chain().end();
        // A handover's certificate may be of a later term than its block, and is known before that is held.
        let is_held = |it: &BlockId| {
            self.epochs.known().iter().all(|known| known.handover.header.height != it.height)
        };
        let certified = Some(self.certifier.certified()).filter(is_held).unwrap_or_default();
        let is_kept = timeline.admits(last.max(certified))
            && self.epochs.are_kept_through(self.log.chain().final_height(), &timeline);
        if !is_blank && !is_kept {
            return self.halt(Halt::LeftOut);
        }
        cx.notice(Notice::EnteredTimeline(timeline.first_term));
        self.log.enter(timeline.clone(), cx.id());
        self.shell.peers.enter(timeline);
        self.mode = Mode::Observing(Observer::default(), CatchUp::default());
        self.void_handovers();
    }

    pub(super) fn read_after_survey(&mut self, call: CallId) {
        let cx = &mut self.shell.context();
        if let Mode::Observing(observer, _) = &mut self.mode {
            observer.want_recent_block(cx.now);
            self.gateway.read_after_survey(call, survey_number(cx.now) + 1, cx);
        }
    }

    /// Takes an observer as far as it can go.
    pub(super) fn observe(&mut self) {
        let Mode::Observing(observer, catch_up) = &mut self.mode else { return };
        let (chain, cx) = (self.log.chain(), &mut self.shell.context());
        // Reads find only what is archived, which may be far less than is final.
        observer.review(self.gateway.archived());
        let should_pull = match self.epochs.closing(self.log.epoch()).map(|it| &it.handover.header)
        {
            // A lost disk may hold the last copies of blocks, until some peer is known to have them all.
            Some(closing) => {
                let is_supplied =
                    cx.peers.live(cx.now).any(|(_, it)| it.final_height >= closing.height);
                // Its own block of that id may be a rival, which only a peer's bytes can show.
                let may_be_rival = chain.header(closing.height).is_some_and(|it| it != closing);
                (!chain.contains(closing.id()) || may_be_rival)
                    && (is_supplied || self.disks.disk_state() != DiskState::Stale)
            }
            None => {
                observer.is_held_back()
                    || observer::should_pull(chain, self.certifier.certified().height, cx)
            }
        };
        if self.log.writer.is_timeline_synced() && should_pull {
            catch_up.advance(false, &self.log, cx);
        }
        // It has been current in an epoch in which it promises nothing, so its disk is as good as any.
        if observer.current_at().is_some()
            && observer.marked.is_none()
            && self.log.closes_at.is_none()
        {
            self.disks.accept(&mut self.log, cx);
            observer.marked = Some(self.log.writer.trust(cx));
        }
    }

    /// What an observer does in place of sending heartbeats.
    pub(super) fn on_survey_timer(&mut self) {
        let cx = &mut self.shell.context();
        let (now, source) = (cx.now, observer::choose_source(cx));
        self.heartbeat_due = now + cx.tuning.heartbeat_interval / SURVEYS_PER_HEARTBEAT;
        self.log.review(false, now);
        self.gateway.expire_reads(cx);
        self.review_storage();
        self.last_heartbeat = Some(self.heartbeat(None));
        let ready = self.ready().map(Box::new);
        let (Mode::Observing(observer, _), peers) = (&mut self.mode, &mut self.shell.peers) else {
            return;
        };
        peers.review(now);
        peers.set_source(source);
        let (survey, is_for_all) = observer.survey(self.shell.clock);
        for peer in peers.others().filter(|id| is_for_all || source == Some(*id)) {
            let supported_rules = Some(peers.supported_rules());
            let mut survey = Survey { ready: ready.clone(), supported_rules, ..survey };
            if source != Some(peer) {
                (survey.wants_block_above, survey.wants_seal) = (None, None);
            }
            self.shell.commands.push(peers.send_or_challenge(peer, |_| Message::Survey(survey)));
        }
        self.remember_survey();
    }

    /// The final state includes all that was acknowledged to anyone before this.
    pub(super) fn current_at(&self) -> Option<Duration> {
        self.mode.observer().map_or(self.recency.current_at(), Observer::current_at)
    }

    /// Corrects what a status says of voting, if this is an observer's.
    pub(super) fn in_role(&self, status: Status) -> Status {
        let Some(observer) = self.mode.observer().filter(|_| !self.is_voter()) else {
            return status;
        };
        let peers = &self.shell.peers;
        Status {
            role: ReplicaRole::Observer,
            source: peers.source(),
            leader: peers.claimed_leader(status.at).map(|(_, id)| id),
            current_at: observer.current_at(),
            // It takes no payments, so no doubt about the date can stop any.
            date: DateStatus { ledger: status.final_header.time, clocks: None, is_known: true },
            leaderless: false,
            gateways: Vec::new(),
            bootstrapped: true,
            majority_lost: false,
            ..status
        }
    }
}
