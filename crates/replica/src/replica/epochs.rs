//! Takes the replica from one [epoch](crate::epochs) to the next.

use std::{mem, time::Duration};

use kestrel_types::{
    DiskState, EPOCH_TERMS, Epoch, EpochEntry, Generations, GlobalsProof, Handover, Readiness,
    Ready, Record, ReplicaId, ReplicaSet, Roster, RulesVersion, Term, Transition,
};

use super::Replica;
use crate::{
    context::Context,
    epochs::{ENTRY_TIME_MAX, Entering, Epochs, Named},
    interface::{
        ArchiveJob, Command, Divergence, ExecutionJob, Halt, Notice, SnapshotJob, TrustedBy,
    },
    log::{Chain, Log},
    message::{Envelope, Message, Route, Standing},
    mode::Mode,
    observer::{Observer, Surveyors},
    peers::Peers,
    placement::Map,
    recovery::Recovery,
    spread::Spreader,
};

impl Replica {
    /// Every handover that it knows, the oldest first.
    pub fn handovers(&self) -> &[Handover] {
        self.epochs.verifier().handovers()
    }

    /// Whether the newest known roster makes it a voter.
    pub(super) fn is_voter(&self) -> bool {
        self.shell.peers.voters().contains(self.shell.peers.me().replica)
    }

    /// Whether it knows of an epoch that it has not entered.
    pub(super) fn is_between_epochs(&self) -> bool {
        self.log.closes_at.is_some()
    }

    /// Whether it is a voter that serves on for the moment that entering should take.
    pub(super) fn serves_while_entering(&self, now: Duration) -> bool {
        self.epochs.entering.is_some_and(|it| now < it.serves_until)
    }

    /// What it tells the leader, if it could vote in the next epoch.
    pub(super) fn ready(&self) -> Option<Ready> {
        let is_abreast = self.mode.observer().is_none_or(|observer| {
            observer.is_abreast(self.shell.clock.monotonic)
                && observer.marked.is_some_and(|write| write <= self.log.writer.synced())
        });
        (is_abreast && self.epochs.entering.is_none() && self.standing() == Standing::Active)
            .then(|| self.epochs.ready(self.shell.peers.me(), &self.log))?
    }

    /// The ways to the former voters that are in touch. They may hold history that no present one has yet.
    pub(super) fn released_voters(&self) -> Vec<Route> {
        let (peers, former) = (&self.shell.peers, self.epochs.voters_from(Epoch::FIRST));
        let rules = self.log.chain().final_header().next_rules;
        let in_touch = self.surveyors.in_touch(rules, self.shell.clock.monotonic).map(|(it, _)| it);
        let released =
            in_touch.filter(|it| former.contains(it.replica) && !peers.contains(it.replica));
        released.map(|it| peers.route_to(it)).collect()
    }

    /// Exchanges handovers with a sender that knows more or fewer. Returns its message, if that is for now.
    pub(super) fn screen_epoch(&mut self, mut envelope: Envelope) -> Option<Envelope> {
        let (route, newest) = (envelope.route, self.epochs.newest());
        let is_asked = match &envelope.message {
            Message::Heartbeat(_) | Message::Hello(_) | Message::Survey(_) => route.epoch != newest,
            Message::Handovers(_) => route.epoch < newest,
            _ => false,
        };
        let me = self.shell.peers.me().replica;
        if is_asked && (route.epoch > newest || self.epochs.voters_from(route.epoch).contains(me)) {
            let answer = Message::Handovers(self.epochs.after(route.epoch));
            let back = self.shell.peers.route_to(route.from);
            self.shell.commands.push(Command::Send(back.carry(answer)));
        }
        let (is_between_voters, now) =
            (envelope.message.is_between_voters(), self.shell.clock.monotonic);
        let closing = self.epochs.closing(route.epoch).map(|it| it.handover.header.height);
        match (&mut envelope.message, closing) {
            (Message::Handovers(_), _) => self.on_handovers(envelope),
            // These would be dropped, and a newcomer whose pull must time out holds up the first election.
            (Message::Pull(..) | Message::FinalBlocks(_), _)
                if self.epochs.entering.is_some() && !self.log.writer.is_timeline_synced() =>
            {
                self.epochs.hold(envelope, now);
            }
            (Message::Heartbeat(heartbeat), Some(_))
                if is_between_voters && !self.is_between_epochs() =>
            {
                let recent = self.epochs.entered.filter(|(_, at)| now < *at + ENTRY_TIME_MAX);
                if let Some((entry, _)) = recent.filter(|_| self.shell.peers.is_current(route)) {
                    let (from, first) = (route.from.replica, Generations::all(entry.generation));
                    self.shell.peers.on_late_heartbeat(from, *heartbeat.clone(), first, now);
                }
            }
            // The sender could not verify what lies beyond, and must know of a handover before it passes one.
            (Message::Pull(_, through), Some(closing)) => {
                *through = Some(through.map_or(closing, |it| it.min(closing)));
                return Some(envelope);
            }
            (Message::Snapshot(_), Some(_)) => {}
            (Message::Heartbeat(_), Some(_)) => return Some(envelope),
            (_, Some(_)) if is_between_voters => {}
            _ if is_between_voters && (route.epoch > newest || self.epochs.entering.is_some()) => {
                self.epochs.hold(envelope, now);
            }
            _ => return Some(envelope),
        }
        None
    }

    /// A machine that was restored with its memory must find that out before it enters an epoch again. Its
    /// peers send it no heartbeats of the old epoch, so their evidence comes with the handovers.
    ///
    /// Only heartbeats of the new epoch can end a mere accusation. So a voter whose doubt lasts goes there, still
    /// accused, and without learning whom the closing block has named.
    fn on_handovers(&mut self, Envelope { route, message, greeting, .. }: Envelope) {
        let (from, is_for_this_life) = (route.from.replica, route.to == self.shell.peers.me());
        if let Some(greeting) = greeting
            .filter(|_| is_for_this_life && self.epochs.voters_from(Epoch::FIRST).contains(from))
            && let Err(evidence) = self.memory.check(from, &greeting, &message, self.shell.clock)
        {
            return self.halt(Halt::Restored(evidence));
        }
        let Message::Handovers(all) = message else { return };
        if !self.memory.is_accused() || !self.is_voter() {
            self.learn_handovers(all, Some(from));
        } else if self.memory.lasting_doubt().is_some() {
            self.learn_handovers(all.into_iter().map(|it| it.handover.into()), None);
        }
    }

    /// Takes those that continue the known ones in this timeline. A disk without a block may have yet to
    /// follow the cluster into a later one. No signature covers who is named, so that is believed only `from`
    /// a voter, or without a sender.
    pub(super) fn learn_handovers(
        &mut self,
        transitions: impl IntoIterator<Item = Transition>,
        from: Option<ReplicaId>,
    ) {
        let (before, now) = (self.epochs.newest(), self.shell.clock.monotonic);
        let was_serving = self.mode.is_trusted()
            && self.standing() == Standing::Active
            && self.memory.lasting_doubt().is_none();
        for mut transition in transitions {
            let voters =
                [self.epochs.voters_from(self.log.epoch()), transition.handover.roster.voters()];
            if from.is_some_and(|id| !voters.iter().any(|it| it.contains(id))) {
                transition.readiness = Readiness::default();
            }
            let (timeline, finality) =
                (self.shell.peers.timeline(), transition.handover.finality());
            let is_later = finality.certificate.claim.block.term.timeline() > timeline.first_term;
            if (timeline.admits_final(&finality) || is_later && self.log.is_at_genesis())
                && self.epochs.learn(transition)
            {
                self.shell.context().notice(Notice::EpochClosed(finality.header.epoch));
            }
        }
        if self.epochs.newest() > before {
            self.stop_voting();
            let serves_until =
                if was_serving && self.is_voter() { now + ENTRY_TIME_MAX } else { now };
            self.epochs.entering = Some(Entering { serves_until, candidate: None });
        }
    }

    /// Forgets the handovers that the timeline has given up which the replica has just entered.
    pub(super) fn void_handovers(&mut self) {
        if !self.epochs.keep_only(self.shell.peers.timeline()) {
            return;
        }
        self.stop_voting();
        self.epochs.entering = Some(Entering::default());
        // Only a disk that has lost the blocks of its epoch can be that far.
        if self.log.epoch() > self.epochs.newest() {
            let kept_through = self.log.chain().end().height;
            let last = self.epochs.known().last().map(|it| it.handover.entry(kept_through));
            self.write_entry(
                last.unwrap_or(EpochEntry { kept_through, ..Default::default() }),
                Term(0),
            );
        }
        if !self.is_between_epochs() {
            self.disks.void_boot_marker(&mut self.shell.context());
            self.take_role(Named::Not);
        }
    }

    /// The known handovers have changed.
    fn stop_voting(&mut self) {
        let was_voter = self.is_voter();
        if self.mode.is_trusted() {
            self.disks.forget_loss();
        }
        if self.mode.observer().is_none() {
            let catch_up = self.mode.catch_up_mut().map(mem::take).unwrap_or_default();
            self.mode = Mode::Observing(Observer::default(), catch_up);
            self.log.doubt_blocks_of(self.shell.peers.me().replica);
        }
        self.log.writer.write(Record::Transitions(self.epochs.known().to_vec()));
        self.certifier.set_verifier(self.epochs.verifier().clone());
        self.recency.forget_survey();
        self.gateway.forwarder.forget_target();
        for Route { to, .. } in
            self.shell.peers.others().filter_map(|id| self.shell.peers.route(id))
        {
            self.assembler.forget(to.replica);
            self.epochs.former_peers.insert(to.replica, to.incarnation);
        }
        (self.spreader, self.leader, self.farthest) = (Spreader::default(), None, None);
        self.choose_peers();
        if self.is_voter() != was_voter {
            self.gateway.on_new_role(&mut self.shell.context());
        }
    }

    /// Gives each stage the newest voters. Until it has entered their epoch, the replica also stays in touch
    /// with the earlier ones, who may be the only ones to hold the closing block.
    pub(super) fn choose_peers(&mut self) {
        let closing = self.epochs.closing(self.log.epoch());
        self.log.closes_at = closing.map(|it| it.handover.header.height);
        let (me, voters) = (self.shell.peers.me().replica, self.epochs.verifier().voters());
        let source = self.shell.tuning.source.filter(|_| !voters.contains(me));
        let sources = self.epochs.voters_from(self.log.epoch()).with(source.unwrap_or(me));
        self.shell.peers.set_epoch(self.epochs.newest(), voters, sources);
        self.shell.uplink.set_peers(self.shell.peers.all().collect());
        self.memory.set_voters(voters);
        self.ledger_clock.set_voters(voters.with(me));
        self.floors = voters.map(|id| self.floors.get(id).copied().unwrap_or_default());
        for it in self.epochs.known() {
            self.certifier.learn(it.handover.certificate.clone(), self.log.chain().final_height());
        }
    }

    /// Makes the handover of a closing block that has been certified, or compares a known one with the log.
    pub(super) fn close_epoch(&mut self) {
        let chain = self.log.chain();
        let Some(Transition { handover, .. }) = self.epochs.closing(self.log.epoch()) else {
            if let Some(header) = chain.closing().map(|it| it.header)
                && self.certifier.certificate_of(&header).is_some()
                && !mem::replace(&mut self.epochs.is_proving, true)
            {
                self.shell
                    .commands
                    .push(Command::Execute(ExecutionJob::ProveGlobals(header.height)));
            }
            return;
        };
        let ours =
            chain.header(handover.header.height).filter(|it| it.id() == handover.header.id());
        let is_comparable = !self.log.may_hold_rival_of(&handover.certificate.claim);
        let Some(&ours) = ours.filter(|_| is_comparable) else { return };
        let theirs = handover.certificate.clone();
        if ours != handover.header {
            return self.on_divergence(Box::new(Divergence { ours, theirs }));
        }
        self.certifier.learn(theirs, chain.final_height());
        let readiness = chain.closing().and_then(|it| it.body.readiness.as_ref());
        if readiness.is_some_and(|it| self.epochs.complete(ours.epoch, it)) {
            self.log.writer.write(Record::Transitions(self.epochs.known().to_vec()));
        }
    }

    pub(super) fn on_globals_proved(&mut self, proof: &GlobalsProof) {
        let transition = self.log.chain().closing().and_then(|closing| {
            let certificate = self.certifier.certificate_of(&closing.header)?.clone();
            let handover =
                Handover::new(closing.header, proof, certificate, closing.next_roster()?.clone());
            Some(Transition { handover, readiness: *closing.body.readiness.clone()? })
        });
        self.learn_handovers(transition, None);
    }

    /// Enters each epoch whose closing block is final here, in order.
    pub(super) fn enter_epochs(&mut self) {
        while let Some(transition) = self.epochs.closing(self.log.epoch())
            && transition.handover.header.height <= self.log.chain().final_height()
        {
            self.enter_epoch(&transition.clone());
        }
        // Nothing that rests on a handover may reach the history or the snapshots before it is on disk.
        if self.log.writer.is_timeline_synced() && mem::take(&mut self.epochs.has_new_keys) {
            let keys = self.epochs.verifier();
            self.shell.commands.push(Command::Archive(ArchiveJob::Keys(keys.clone())));
            self.shell.commands.push(Command::Snapshot(SnapshotJob::Keys(keys.clone())));
            self.take_early_messages();
        }
    }

    fn enter_epoch(&mut self, Transition { handover, readiness }: &Transition) {
        let (me, voters) = (self.shell.peers.me(), handover.roster.voters());
        let named = self.epochs.named(me, readiness);
        if named == Named::Not && voters.contains(me.replica) {
            self.disks.void_boot_marker(&mut self.shell.context());
        }
        // A log that has lost its record of entry may still hold the new epoch's blocks.
        let (chain, closing) = (self.log.chain(), handover.header.height);
        let is_lost = self.disks.disk_state() == DiskState::Stale;
        let has_gone_on = chain.final_height() > closing
            || is_lost
                && chain.id_at(closing.next()).is_some_and(|it| it.term > handover.first_term());
        let kept_through = if has_gone_on { chain.end().height } else { closing };
        let candidate = self.first_live_successor(readiness, voters);
        self.write_entry(handover.entry(kept_through), handover.first_term());
        if !self.is_between_epochs() {
            self.take_role(named);
            // After a recovery, the voters need not all begin in the same term.
            let is_first_term = self.log.term() == handover.entry(closing).generation.term;
            let candidate = candidate.filter(|_| is_first_term && named == Named::Incarnation);
            self.epochs.entering = Some(Entering { candidate, ..Entering::default() });
        }
    }

    fn write_entry(&mut self, entry: EpochEntry, first_term: Term) {
        let cx = &mut self.shell.context();
        cx.notice(Notice::EnteredEpoch(entry.epoch));
        self.log.enter_epoch(entry, first_term, cx);
        self.epochs.entered = Some((entry, cx.now));
        self.disks.begin_epoch(&entry);
        self.choose_peers();
        self.shell.peers.begin_epoch(Generations::all(entry.generation));
        if let Some(catch_up) = self.mode.catch_up_mut() {
            catch_up.rewind(self.log.chain().final_height());
        }
    }

    /// Of a successor that is new among the voters, nothing is known but that it was ready.
    fn first_live_successor(&self, readiness: &Readiness, voters: ReplicaSet) -> Option<ReplicaId> {
        let (peers, now) = (&self.shell.peers, self.shell.clock.monotonic);
        let is_gone =
            |id| readiness.voters.ids().contains(id) && peers.absent(now).any(|it| it == id);
        readiness.successors.iter().copied().find(|id| voters.contains(*id) && !is_gone(*id))
    }

    /// Begins to act in the newest epoch, which the log has just entered.
    fn take_role(&mut self, named: Named) {
        self.heartbeat_soon();
        if !self.is_voter() {
            return self.gateway.on_released(&mut self.shell.context());
        }
        let catch_up = self.mode.catch_up_mut().map(mem::take).unwrap_or_default();
        let cx = &mut self.shell.context();
        self.mode = if named == Named::Incarnation {
            cx.notice(Notice::Trusted(TrustedBy::ClosingBlock));
            if catch_up.is_fetching() { Mode::CatchingUp(catch_up) } else { Mode::Syncing }
        } else {
            Mode::Recovering(Recovery::new(self.disks.disk_state(), cx.now), catch_up)
        };
    }

    /// Once its entry is on disk, it votes for the first leader, and reads what has come early.
    pub(super) fn open_epoch(&mut self) {
        let has_entered = !self.is_between_epochs()
            && self.log.writer.is_timeline_synced()
            && !matches!(self.mode, Mode::Syncing);
        let Some(Entering { candidate, .. }) = self.epochs.entering.take_if(|_| has_entered) else {
            return;
        };
        if let Some((voter, candidate)) = self.mode.voter_mut().zip(candidate) {
            voter.open_epoch(candidate, &mut self.log, &mut self.shell.context());
        }
        self.take_early_messages();
    }

    /// Those that are still early are kept again.
    fn take_early_messages(&mut self) {
        for envelope in self.epochs.release(self.shell.clock.monotonic) {
            if !self.is_halted {
                self.receive(envelope);
            }
        }
    }
}

/// What the leader writes into a block that may close the epoch.
pub(super) fn readiness(
    log: &Log,
    epochs: &Epochs,
    surveyors: &Surveyors,
    cx: &Context<'_>,
) -> Readiness {
    let mut readiness = ready_replicas(
        epochs.ready(cx.peers.me(), log),
        (log, epochs),
        surveyors,
        cx.peers,
        cx.now,
    );
    // No voter has shown that it has stored that roster.
    if may_announce(log.chain()) {
        readiness.ready = Default::default();
    }
    // The observers are judged by the final rules.
    if may_change_rules(log.chain()) {
        let observers = readiness.ready.ids().iter().filter(|id| !cx.peers.voters().contains(*id));
        observers.for_each(|id| _ = readiness.ready.remove(id));
    }
    let term = log.term();
    // The next epoch's terms would belong to another timeline. That takes about 4,000 epochs.
    if Term(term.0.saturating_add(2 * EPOCH_TERMS)).timeline() != term.timeline() {
        readiness.ready = Default::default();
    }
    // Those who vote already are in touch with each other, and so can elect one of their own at once.
    let map = Map::new(cx.peers, cx.now);
    let rank = |id| (!cx.peers.voters().contains(id), id != cx.id());
    let floor = |id| cx.peers.voters().contains(id).then(|| map.worst_floor(id));
    readiness.successors = readiness.ready.ids().iter().collect();
    readiness.successors.sort_by_cached_key(|id| (rank(*id), floor(*id)));
    readiness
}

/// Whether a block that is not final sets a roster with candidates, or has yet to be executed and asks to.
fn may_announce(chain: &Chain) -> bool {
    let announces = |roster: Option<&Roster>| roster.is_some_and(|it| !it.candidates().is_empty());
    chain.results_so_far().any(|it| announces(it.new_roster()))
        || chain.blocks_after(chain.executed()).any(|block| {
            let body = block.open(RulesVersion::NEWEST);
            body.requests().any(|(_, it)| announces(it.operation.roster()))
        })
}

/// Whether a block that is not final activates new rules, or has yet to be executed and may.
fn may_change_rules(chain: &Chain) -> bool {
    let rules = chain.final_header().next_rules;
    chain.header(chain.executed()).is_some_and(|it| it.next_rules != rules)
        || chain
            .blocks_after(chain.executed())
            .any(|block| block.open(rules).rules_after_max(rules) > rules)
}

/// The present voters, and the replicas that say that they are ready. `own` is this replica's word.
pub(super) fn ready_replicas(
    own: Option<Ready>,
    (log, epochs): (&Log, &Epochs),
    surveyors: &Surveyors,
    peers: &Peers,
    now: Duration,
) -> Readiness {
    let roster = epochs.verifier().roster_of(epochs.newest());
    let voters = roster.map(|it| it.voters().map(|id| it.replicas[id].key.clone()));
    let rules = log.chain().final_header().next_rules;
    let observers = surveyors.in_touch(rules, now).map(|(it, ready)| (it.replica, ready));
    let witnesses = peers.live(now).filter(|(_, it)| log.announcement.is_final_at(it.final_height));
    let others = observers
        .filter(|(id, _)| !peers.voters().contains(*id))
        .chain(witnesses.map(|(id, heartbeat)| (id, heartbeat.ready.as_ref())));
    let all = others.chain([(peers.me().replica, own.as_ref())]);
    let ready = all.filter_map(|(id, ready)| Some((id, ready?.clone()))).collect();
    Readiness { voters: voters.unwrap_or_default(), ready, successors: Vec::new() }
}
