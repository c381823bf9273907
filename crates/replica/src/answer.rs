//! Answer: tell clients what became of their batches, and tell readers when they may look.
//!
//! Both start from a [`FinalBlock`] and from nothing else.
//!
//! Raft's read index would not make a read linearizable here, because a gateway can see a majority
//! of votes, and acknowledge a transfer, before the leader's commit index moves. So a read waits
//! for a barrier instead: any parcel of this gateway that was first sent after the read arrived.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_types::{Answer, Effect, Executed, FinalBlock, Height, Place};

use crate::{
    ArchiveJob, CallId, Command, Freshness, Lane, Notice, Replica, Reply, Retry, Submission,
    Unresolved, admit::RETRY_AFTER,
};

/// The most reads that may wait at once.
const READS_MAX: usize = 1 << 16;
/// How long each may wait while nothing moves for it.
const READ_WAIT_MAX: Duration = Duration::from_secs(2);

/// Reads that are waiting, and how far the state that they wait for has come.
pub(crate) struct Reads {
    /// Waiting for the parcel of this number or a later one, in the order of both.
    for_barrier: VecDeque<(u64, CallId, Duration)>,
    /// Waiting for the history to reach a height. The ledger is told of finality before it is.
    for_height: BTreeMap<(Height, CallId), Duration>,
    /// When a parcel of this gateway last became final. While they do, the barrier is on its way:
    /// giving up on it would starve reads whenever writes queue for longer than a read waits.
    moved_at: Duration,
    archived: Height,
}

impl Replica {
    /// Answers this gateway's batches in a block, and releases the reads behind its parcels.
    pub(crate) fn answer(&mut self, block: &FinalBlock) {
        let (executed, now) = (&block.executed, self.now());
        let height = executed.header.height;
        self.throttle.on_final(executed.block.bytes.len());
        self.report_rules(executed);
        for (ticket, read) in &executed.body.tickets {
            self.cutter.forget(ticket);
            if !self.forwarder.issued(ticket) {
                continue;
            }
            self.reads.pass_barrier(ticket.number, height, now);
            self.on_barrier_final();
            let mut index = read.start;
            let mut batches = self.forwarder.finish(ticket.number).into_iter().peekable();
            while let Some(batch) = batches.next_if(|it| index + it.requests <= read.end) {
                let place = Place { height, index };
                index += batch.requests;
                let effects = &executed.effects[place.index as usize..index as usize];
                self.answer_batch(batch, place, effects);
            }
            // The ledger stopped reading at this batch, which is no fault of those behind it.
            if let Some(unread) = batches.next() {
                self.admission.release(&unread);
                self.out.push(Command::Reply(Reply::Retry(unread.call, Retry::NotInRules)));
                batches.for_each(|batch| self.forwarder.push(Lane::Shared, batch));
            }
        }
    }

    fn report_rules(&mut self, Executed { header, body, .. }: &Executed) {
        let (rules, height) = (header.next_rules, header.height);
        if rules != header.rules {
            self.notice(Notice::RulesActivated { rules, from: height.next() });
        }
        if body.unread_bytes > 0 {
            self.notice(Notice::Unread { height, bytes: body.unread_bytes });
        }
    }

    /// Replies to a batch, unless it holds a repeat: only the history knows how that one ended.
    fn answer_batch(&mut self, batch: Submission, first: Place, effects: &[Effect]) {
        let answers = effects.iter().zip(first.index..).map(|(effect, index)| match *effect {
            Effect::Recorded(outcome) => Some(Answer::Final(outcome, Place { index, ..first })),
            Effect::OverBound => Some(Answer::OverBound),
            Effect::KeyRevoked => Some(Answer::KeyRevoked),
            Effect::Suspended => Some(Answer::Suspended),
            Effect::Duplicate | Effect::Retired => None,
        });
        let call = batch.call;
        if let Some(answers) = answers.collect() {
            self.admission.release(&batch);
            self.out.push(Command::Reply(Reply::Answered(call, answers)));
        } else {
            let job =
                Unresolved { call, batch: batch.bytes.clone(), first, effects: effects.into() };
            self.admission.keep_until_resolved(batch);
            self.out.push(Command::Archive(ArchiveJob::Resolve(job)));
        }
    }

    pub(crate) fn on_read(&mut self, call: CallId, freshness: Freshness) {
        let expires_at = self.now() + READ_WAIT_MAX;
        let reply = match (self.open_to_members(), freshness) {
            (Err(retry), _) => Reply::Retry(call, retry),
            (_, Freshness::AtLeast(height)) if height <= self.reads.archived => {
                Reply::Readable(call, self.reads.archived)
            }
            _ if self.reads.len() >= READS_MAX => {
                Reply::Retry(call, Retry::Overloaded(RETRY_AFTER))
            }
            (_, Freshness::AtLeast(height)) => {
                self.reads.for_height.insert((height, call), expires_at);
                return;
            }
            (_, Freshness::Linearizable) => {
                self.reads.for_barrier.push_back((self.forwarder.barrier(), call, expires_at));
                return;
            }
        };
        self.out.push(Command::Reply(reply));
    }

    pub(crate) fn on_archived(&mut self, height: Height) {
        self.unarchived.release_through(height);
        let reads = &mut self.reads;
        reads.archived = reads.archived.max(height);
        while let Some(read) = reads.for_height.first_entry()
            && read.key().0 <= reads.archived
        {
            let ((_, call), _) = read.remove_entry();
            self.out.push(Command::Reply(Reply::Readable(call, reads.archived)));
        }
    }

    pub(crate) fn expire_reads(&mut self) {
        let now = self.now();
        let stalled = |call| Command::Reply(Reply::Retry(call, Retry::Stalled));
        while self.reads.moved_at + READ_WAIT_MAX <= now
            && let Some((_, call, _)) = self.reads.for_barrier.pop_front_if(|read| read.2 <= now)
        {
            self.out.push(stalled(call));
        }
        let expired = self.reads.for_height.extract_if(.., |_, expires_at| *expires_at <= now);
        self.out.extend(expired.map(|((_, call), _)| stalled(call)));
    }
}

impl Reads {
    pub(crate) fn new(archived: Height) -> Self {
        let (for_barrier, for_height) = Default::default();
        Self { for_barrier, for_height, moved_at: Duration::ZERO, archived }
    }

    pub(crate) fn len(&self) -> usize {
        self.for_barrier.len() + self.for_height.len()
    }

    pub(crate) fn archived(&self) -> Height {
        self.archived
    }

    fn pass_barrier(&mut self, number: u64, height: Height, now: Duration) {
        self.moved_at = now;
        while let Some((_, call, _)) = self.for_barrier.pop_front_if(|it| it.0 <= number) {
            self.for_height.insert((height, call), now + READ_WAIT_MAX);
        }
    }
}
