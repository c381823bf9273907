//! A recovery round, which every replica must answer.
//!
//! Its first phase finds the highest term. In the second, each replica moves past that term for good
//! and reports its log. No earlier promise counts after that, and the best of the logs holds every
//! committed block as long as only a minority of disks went back. The caller then copies that log.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::{Block, BlockId, Height, Promise, ReplicaId, Term};

use crate::{
    context::Context,
    log::Log,
    message::{Message, RollCall},
};

/// The time between repeats of a question that has not been answered.
const ASK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Round {
    call: u64,
    phase: Phase,
    ask_due: Duration,
}

enum Phase {
    /// With the terms so far.
    Asking(BTreeMap<ReplicaId, Term>),
    /// With the reports so far.
    Raising { above: Term, reports: BTreeMap<ReplicaId, (Term, BlockId)> },
    /// Until this log ranks as high as the best one did. It matches up to `copied`.
    Copying { owner: ReplicaId, best: BlockId, copied: Height, fenced: Fenced },
}

/// How a replica's earlier promises have been made void.
#[derive(Clone, Copy)]
pub(super) struct Fenced {
    /// It may have voted in any term up to this one.
    pub(super) term: Term,
    /// A position that the cluster reached only after this incarnation began.
    pub(super) generation: BlockId,
}

impl Round {
    pub(super) fn new(call: u64, me: ReplicaId, term: Term) -> Self {
        Self { call, phase: Phase::Asking([(me, term)].into()), ask_due: Duration::ZERO }
    }

    /// Moves on through the phases that all replicas have answered. Returns whether there were any.
    pub(super) fn advance(&mut self, log: &mut Log, cx: &Context<'_>) -> bool {
        let mut has_moved = false;
        loop {
            self.phase = match &self.phase {
                Phase::Asking(terms) if terms.len() == cx.peers.replicas() => {
                    let above = terms.values().copied().max().unwrap_or_default();
                    Phase::Raising { above, reports: [(cx.id(), raise_term(above, log))].into() }
                }
                Phase::Raising { above, reports } if reports.len() == cx.peers.replicas() => {
                    let term = reports.values().map(|(term, _)| *term).max().unwrap_or_default();
                    let logs = reports.iter().map(|(id, (_, end))| (*end, *id));
                    let (best, owner) = logs.max().expect("a cluster has a replica");
                    // Every replica has reached this term, so all later positions are above it.
                    let generation = BlockId { term: next(*above), height: Height(0) };
                    Phase::Copying {
                        owner,
                        best,
                        copied: Height(0),
                        fenced: Fenced { term, generation },
                    }
                }
                _ => return has_moved,
            };
            (has_moved, self.ask_due) = (true, cx.now);
        }
    }

    /// What the round has achieved, once it is over.
    pub(super) fn outcome(&self, log: &Log) -> Option<Fenced> {
        match self.phase {
            Phase::Copying { best, fenced, .. } if log.chain().end() >= best => Some(fenced),
            _ => None,
        }
    }

    /// Puts the question of this phase to those who have not answered it.
    pub(super) fn ask(&mut self, log: &Log, cx: &mut Context<'_>) {
        if cx.now < self.ask_due {
            return;
        }
        self.ask_due = cx.now + ASK_INTERVAL;
        let call = self.call;
        for id in cx.peers.others() {
            let question = match &self.phase {
                Phase::Asking(terms) if !terms.contains_key(&id) => RollCall::AskTerm { call },
                Phase::Raising { above, reports } if !reports.contains_key(&id) => {
                    RollCall::Raise { call, above: *above }
                }
                Phase::Copying { owner, copied, .. } if *owner == id => {
                    RollCall::AskTail { call, after: log.chain().final_height().max(*copied) }
                }
                _ => continue,
            };
            cx.send(id, Message::RollCall(question));
        }
    }

    /// Returns whether the answer brought blocks, which may have replaced others.
    pub(super) fn on_answer(
        &mut self,
        from: ReplicaId,
        answer: RollCall,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        match (answer, &mut self.phase) {
            (RollCall::Term { call, term }, Phase::Asking(terms)) if call == self.call => {
                terms.insert(from, term);
            }
            (RollCall::Raised { call, term, end }, Phase::Raising { reports, .. })
                if call == self.call =>
            {
                reports.insert(from, (term, end));
            }
            // Only a log that ranks with the best is sure to hold every committed block, and so only
            // such a log may replace blocks of this one.
            (RollCall::Tail { call, parent, blocks, end }, Phase::Copying { best, copied, .. })
                if call == self.call && end >= *best && log.chain().end() < *best =>
            {
                let follows =
                    log.chain().contains(parent) && Block::form_chain(parent, &blocks, end.term);
                let last = blocks.last().filter(|_| follows).map(|last| last.id.height);
                *copied = last.unwrap_or_default();
                if last.is_some() {
                    log.adopt(blocks, cx);
                    self.ask_due = cx.now;
                    return true;
                }
            }
            _ => {}
        }
        false
    }
}

/// Answers a question of another replica's round. If that raises the term, Raft must be stopped.
pub(crate) fn answer(from: ReplicaId, question: &RollCall, log: &mut Log, cx: &mut Context<'_>) {
    match *question {
        RollCall::AskTerm { call } => {
            cx.send(from, Message::RollCall(RollCall::Term { call, term: log.term() }));
        }
        RollCall::Raise { call, above } => {
            let (term, end) = raise_term(above, log);
            let report = Message::RollCall(RollCall::Raised { call, term, end });
            log.writer.send_after(log.writer.all_written(), from, report, cx);
        }
        RollCall::AskTail { call, after } => send_tail(from, call, after, log, cx),
        RollCall::Term { .. } | RollCall::Raised { .. } | RollCall::Tail { .. } => {}
    }
}

/// Moves past `above`, and returns the term and the end of the log.
fn raise_term(above: Term, log: &mut Log) -> (Term, BlockId) {
    if log.term() <= above {
        log.set_hard_state(Promise { term: next(above), voted_for: None });
    }
    (log.term(), log.chain().end())
}

/// Sends the blocks that are not final here. The caller pulls those that are.
fn send_tail(to: ReplicaId, call: u64, after: Height, log: &Log, cx: &mut Context<'_>) {
    let chain = log.chain();
    let Some(parent) = chain.id_at(after.max(chain.final_height())) else { return };
    // The tail is about a window at most, and the cluster stands still until it is copied.
    let (mut bytes, bytes_max) = (0, cx.tuning.window_bytes_max / 4);
    let fits = |block: &&Block| {
        let fits = bytes <= bytes_max;
        bytes += block.bytes.len();
        fits
    };
    let blocks = chain.blocks_after(parent.height).take_while(fits).cloned().collect();
    cx.send(to, Message::RollCall(RollCall::Tail { call, parent, blocks, end: chain.end() }));
}

fn next(term: Term) -> Term {
    Term(term.0.saturating_add(1))
}
