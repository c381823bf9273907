//! What replicas sign, promise and finalise.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_node::{ExecutionWork, LogWork, SnapshotWork, Work};
use kestrel_replica::{
    ElectionVote, Envelope, Event, ExecutionJob, LogJob, Message, Notice, RaftKind, RaftMessage,
    RecoveryRound, SnapshotJob, SpreadStep, Standing, Status,
};
use kestrel_types::{BlockId, Claim, Epoch, Height, Record, ReplicaId, ReplicaRole, Term, codec};

use crate::{
    Mark,
    machine::Machine,
    process::Transfer,
    violation::{Checked, Promise, ensure},
    world::World,
};

/// What a replica has told the others, and so must stand by.
#[derive(Default)]
pub(crate) struct Word {
    /// Every claim that it has signed.
    pub(super) votes: Vec<Claim>,
    /// Blocks for which it signed a wrong header, with the height of the first wrong ancestor.
    wrong_votes: BTreeMap<BlockId, Height>,
    /// Signed blocks that it rolled back, each with the term that it was in then.
    pub(super) dropped: Vec<(BlockId, Term)>,
    /// Whom it backed in each election since its disk last went back.
    pub(super) election_votes: BTreeMap<Term, ReplicaId>,
    /// The terms in which it has ever written down that it has no election vote left.
    pub(super) spent: BTreeSet<Term>,
    /// The last term in which it gave a pre-vote since its disk last went back.
    pub(super) pre_voted: Term,
    /// The highest term that it has been in, on any disk.
    pub(super) term_max: Term,
    /// The last epoch in which it has been trusted, on any disk.
    pub(super) trusted_in: Epoch,
    terms_led: Vec<Term>,
}

impl World {
    /// Checks what a replica has just signed. It had entered `term` before it began.
    pub(crate) fn check_signatures(
        &mut self,
        replica: ReplicaId,
        term: Term,
        out: &[Work],
    ) -> Checked {
        while let Ok(claim) = self.process(replica).signed.try_recv() {
            let block = claim.block;
            let just_trusted =
                out.iter().any(|work| matches!(work, Work::Notice(Notice::Trusted(_))));
            let process = self.process(replica);
            ensure!(
                process.trusted || just_trusted,
                ComingBack,
                "suspect {replica} signed {block:?}"
            );
            ensure!(
                block.term >= term,
                Durable,
                "replica {replica} signed {block:?} in term {term}"
            );
            let wrong = process.wrong_headers.values().find(|(hash, _)| *hash == claim.header);
            let wrong_from = wrong.map(|(_, from)| *from);
            let final_height = process.final_height;
            let machine = &mut self.machines[replica.index()];
            let orphan = machine.orphans.get(&claim.header).cloned();
            let is_orphan = orphan.is_some();
            let Some(executed) = orphan.or_else(|| self.chain.executed(&claim)) else {
                ensure!(
                    wrong_from.is_some(),
                    OneOrder,
                    "replica {replica} signed {claim:?}, which nobody computed"
                );
                machine.word.wrong_votes.extend(wrong_from.map(|from| (block, from)));
                continue;
            };
            ensure!(
                machine
                    .word
                    .wrong_votes
                    .get(&block)
                    .is_none_or(|from| *from <= self.chain.height()),
                OneOrder,
                "replica {replica} signed two headers for {block:?}, and either could be certified"
            );
            let records = [Record::Block(executed.block.clone()), Record::Header(executed.header)];
            let synced = records.iter().all(|it| machine.has_synced(&codec::encode(it)));
            ensure!(
                synced,
                Durable,
                "replica {replica} signed {block:?} before the block and its header were synced"
            );
            // No other replica may execute an orphan, so this vote stays alone, and its block must go.
            if is_orphan {
                continue;
            }
            machine.word.votes.push(claim);
            machine.custody.on_signed(final_height, claim);
            self.chain.count_vote(replica, &claim, &mut self.marks)?;
        }
        self.check_lifetimes()
    }

    /// Checks one thing that a replica or its worker hands on.
    pub(crate) fn observe(&mut self, replica: ReplicaId, work: &Work) -> Checked {
        self.check_catch_up_bytes(replica, work)?;
        match work {
            Work::Send(envelope) => self.check_message(replica, envelope)?,
            Work::Notice(notice) => self.take_notice(replica, *notice)?,
            Work::Replica(Event::Executed(executed, _)) => {
                if self.is_orphan(replica, executed) {
                    return Ok(());
                }
                self.chain.learn(replica, executed)?;
                if self.chain.is_void(&executed.header) {
                    return Ok(());
                }
                self.ambush_closing(replica, executed);
                self.check_can_run(replica, executed.header.rules, &executed.header)?;
                self.check_activations(executed)?;
                self.check_date(executed)?;
            }
            Work::Execution(ExecutionWork::Job(ExecutionJob::Finalize(blocks))) => {
                for block in blocks.iter() {
                    self.chain.check_final(replica, &block.executed.header)?;
                    self.process(replica).final_height = block.executed.header.height;
                    self.recency.on_final(block.executed.header.height, self.event_queue.now());
                }
                self.process(replica).transfer.take_if(|stage| *stage == Transfer::Installing);
            }
            Work::Execution(ExecutionWork::Job(ExecutionJob::Rollback(to))) => {
                let term = self.process(replica).term;
                self.machines[replica.index()].custody.on_rollback(*to);
                let Word { votes, dropped, .. } = &mut self.machines[replica.index()].word;
                let undone = votes.iter().filter(|it| it.block.height > *to);
                dropped.extend(undone.map(|it| (it.block, term)));
            }
            Work::Log(LogWork::Job(LogJob::Write(_, records))) => {
                records.iter().try_for_each(|record| self.check_record(replica, record))?;
            }
            Work::Log(LogWork::Job(LogJob::GiveUpAbove(_))) => {
                let machine = &mut self.machines[replica.index()];
                ensure!(
                    machine.counts_as_lost() || machine.is_on_former_host(),
                    Durable,
                    "replica {replica} gave up blocks for no reason"
                );
                machine.custody = Default::default();
            }
            Work::Log(LogWork::Job(LogJob::Trust(_)))
                if self.status(replica).is_some_and(|it| it.role == ReplicaRole::Observer) =>
            {
                self.process(replica).may_answer = true;
                self.machines[replica.index()].note_current();
            }
            Work::Log(LogWork::Job(LogJob::Trust(_))) => {
                let process = self.process(replica);
                process.sealed_in = process.term;
                self.check_seal(replica)?;
            }
            Work::Snapshot(SnapshotWork::Job(SnapshotJob::Fetch(..))) => {
                self.process(replica).transfer = Some(Transfer::Fetching);
                self.ambush(replica);
            }
            Work::Replica(Event::SnapshotFetched(finality)) => {
                self.process(replica).transfer = finality.as_ref().map(|_| Transfer::Installing);
                if let Some(finality) = finality {
                    self.chain.check_final(replica, &finality.header)?;
                    self.check_rules(replica, &finality.header)?;
                    self.ambush_with(replica, self.scenario.ambush.max(0.2));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A client is about to hear of this block for the first time. A majority of disks must be sure
    /// to hold its header if the power failed now, unless retention has rightly taken it. Those that
    /// went back since they signed are the failures that the promise allows for.
    pub(crate) fn check_acknowledged(&self, height: Height) -> Checked {
        let Some(header) = self.chain.header(height) else {
            return Promise::OnlyFinal
                .broken(format!("block {height} is acknowledged, but not final"));
        };
        let (voters, header) = (self.chain.voters_of(header.epoch), codec::encode(header));
        let holds = |machine: &&Machine| {
            machine.counts_as_lost()
                || machine.disk.holds_durably(&header)
                || height < self.chain.floor()
        };
        let needed = voters.quorum();
        let holders = voters.iter().map(|id| self.machine(id)).filter(holds).take(needed).count();
        ensure!(holders == needed, Durable, "block {height} is acknowledged from {holders} disks");
        Ok(())
    }

    fn check_record(&mut self, replica: ReplicaId, record: &Record) -> Checked {
        let window = self.scenario.tuning.window_blocks_max;
        // Only a disk that holds no block may go to a timeline with lower terms.
        if let Record::Timeline(timeline) = record
            && self.rescue.is_some()
            && self.status(replica).is_some_and(|it| it.is_blank)
        {
            self.process(replica).term = timeline.first_term;
        }
        if let Record::Block(block) = record {
            self.check_succession(replica, block)?;
        }
        let process = self.process(replica);
        match record {
            Record::HardState(hard_state) => {
                let before = std::mem::replace(&mut process.term, hard_state.term);
                ensure!(
                    hard_state.term >= before,
                    OneOrder,
                    "the term of {replica} fell from {before}"
                );
                let spent = hard_state.voted_for.map(|_| hard_state.term);
                let word = &mut self.machines[replica.index()].word;
                word.spent.extend(spent);
                word.term_max = word.term_max.max(hard_state.term);
            }
            Record::Block(block)
                if process.led == Some(block.id.term) && !block.bytes.is_empty() =>
            {
                // Its first, empty block bypasses the window.
                let ahead = block.id.height.above(process.final_height);
                ensure!(
                    ahead <= window + 1,
                    NeverLost,
                    "leader {replica} is {ahead} blocks beyond final"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn check_message(&mut self, replica: ReplicaId, envelope: &Envelope) -> Checked {
        if matches!(envelope.message, Message::RecoveryRound(RecoveryRound::Raise { .. }))
            && self.rng.chance(0.5)
        {
            self.haunt(replica);
        }
        // A message that has waited for a sync may leave after its sender has entered the next epoch.
        let (epoch, process) = (envelope.route.epoch, self.process(replica));
        let is_late = epoch < process.epoch;
        let is_trusted =
            if is_late { process.was_trusted_in.contains(&epoch) } else { process.trusted };
        if let Message::Heartbeat(heartbeat) = &envelope.message
            && let Some(pre_vote) = heartbeat.pre_vote
        {
            ensure!(is_trusted, ComingBack, "suspect {replica} gave a pre-vote");
            self.machines[replica.index()].word.pre_voted = pre_vote.term;
        }
        let RaftMessage { term, kind } = match &envelope.message {
            Message::Raft(message) => message,
            Message::Compact(compact) => &compact.append,
            _ => return Ok(()),
        };
        ensure!(is_trusted, ComingBack, "suspect {replica} sent {kind:?}");
        let RaftKind::ElectionVote(ElectionVote { candidate: backed, .. }) = *kind else {
            return Ok(());
        };
        // A recovery round voids a forgotten vote only up to the term after the highest that it finds.
        let voters = self.chain.voters_of(epoch);
        let first = self.chain.handover_to(epoch).map(|it| it.first_term()).unwrap_or_default();
        let near = voters
            .iter()
            .filter(|id| self.machine(*id).word.term_max.max(first).next() >= *term)
            .count();
        ensure!(
            near >= voters.quorum(),
            OneOrder,
            "replica {replica} voted in term {term}, and only {near} had reached the one before"
        );
        let before = self.machines[replica.index()].word.election_votes.insert(*term, backed);
        ensure!(
            before.is_none_or(|before| before == backed),
            OneOrder,
            "replica {replica} backed both {before:?} and {backed} in term {term}"
        );
        // That election decides nothing any more, so no fault is aimed at it.
        if is_late {
            return Ok(());
        }
        if backed == replica && before.is_none() {
            self.haunt(replica);
        } else if self.rng.chance(0.2) {
            self.ambush(replica);
        }
        Ok(())
    }

    fn take_notice(&mut self, replica: ReplicaId, notice: Notice) -> Checked {
        let mark = match notice {
            Notice::Trusted(by) => return self.check_return(replica, by),
            Notice::Leader { leader, term } if leader == replica => {
                self.on_elected(leader);
                return self.check_election(leader, term);
            }
            Notice::EnteredEpoch(epoch) => return self.check_entry(replica, epoch),
            Notice::EpochClosed(closed) => {
                self.note_recency_at_handover(replica, Epoch(closed.0 + 1));
                self.ambush_handover(replica, Epoch(closed.0 + 1));
                return Ok(());
            }
            Notice::RecoveryRound => {
                self.haunt(replica);
                self.ambush(replica);
                return Ok(());
            }
            Notice::CopiedLog { .. } => {
                self.ambush(replica);
                return Ok(());
            }
            Notice::MistimedBlock { leader } => {
                let wrong = self.machines.iter().filter(|it| it.wall.was_ever_wrong()).count();
                let has_reason = 2 * wrong > self.scenario.replicas;
                ensure!(
                    has_reason,
                    KeepsRunning,
                    "{replica} refused the times of honest leader {leader}"
                );
                return Ok(());
            }
            Notice::RolledBack { blocks: 30.. } => Mark::DeepRollback,
            Notice::RolledBack { .. } => Mark::Rollback,
            Notice::Disputed { .. } => Mark::Disputed,
            Notice::HandingOver { .. } => Mark::Handover,
            Notice::SteppedDown { .. } => Mark::SteppedDown,
            Notice::InheritedFinal { .. } => Mark::InheritedFinal,
            Notice::CaughtUp { .. } => Mark::CaughtUp,
            Notice::SnapshotInstalled { at } => {
                self.process(replica).final_height = at.height;
                if self.machines[replica.index()].is_intact() {
                    self.check_memory_of_votes(replica)?;
                }
                self.advance_last_copy(replica);
                Mark::SnapshotInstalled
            }
            Notice::Superseded => Mark::Superseded,
            Notice::VouchRefused => Mark::VouchRefused,
            Notice::Resent { .. } => Mark::Resent,
            Notice::Spread { step: SpreadStep::Filled, .. } => Mark::GapsFilled,
            Notice::Spread { step: SpreadStep::Carried, .. } => Mark::CopyCarried,
            Notice::Spread { step: SpreadStep::Requested, .. } => Mark::PieceRequested,
            Notice::Spread { step: SpreadStep::GivenUp, .. } => Mark::AppendGivenUp,
            _ => return Ok(()),
        };
        self.marks.hit(mark);
        if matches!(mark, Mark::Rollback | Mark::DeepRollback | Mark::Handover | Mark::CaughtUp) {
            self.ambush(replica);
        }
        Ok(())
    }

    /// A term has one leader, in one life, and that leader holds all that was made final in
    /// earlier terms. An election vote that comes late can elect it after a later leader has made more final.
    fn check_election(&mut self, leader: ReplicaId, term: Term) -> Checked {
        let first = self.machines.iter().all(|machine| !machine.word.terms_led.contains(&term));
        ensure!(first, OneOrder, "replica {leader} is not the first to lead term {term}");
        self.machines[leader.index()].word.terms_led.push(term);
        self.process(leader).led = Some(term);
        let end = self.status(leader).expect("it is running").ordered;
        let lacking = self.chain.final_before(end.next(), term);
        ensure!(lacking.is_none(), Durable, "leader {leader} of term {term} lacks {lacking:?}");
        Ok(())
    }

    /// Checks what a replica says of itself, and the bounds on what it holds.
    pub(crate) fn check_status(&mut self, status: &Status) -> Checked {
        let (replica, tuning) = (status.id, self.scenario.tuning.clone());
        self.chain.check_final(replica, &status.final_header)?;
        self.check_recency(status)?;
        if status.drained {
            self.marks.hit(Mark::Drained);
        }
        ensure!(
            !status.serving || status.standing != Standing::Recovering,
            ComingBack,
            "suspect {replica} says that it serves"
        );
        let bytes = self.admitted_bytes(replica);
        ensure!(
            bytes <= 2 * tuning.gateway_bytes_max,
            NeverLost,
            "the gateway of replica {replica} holds {bytes} bytes"
        );
        Ok(())
    }
}
