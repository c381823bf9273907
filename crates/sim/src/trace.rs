//! The record of a run: always as a hash, and on request as text.

use std::{fmt, io::Write};

use kestrel_node::{ArchiveWork, ExecutionWork, LogWork, SnapshotWork, Work};
use kestrel_replica::{ArchiveJob, Event, ExecutionJob, LogJob, Message, RaftKind, SnapshotJob};
use kestrel_types::{Block, BlockId, REPLICAS_MAX, Record, ReplicaId};

use crate::event_queue::Moment;

pub(crate) struct Trace {
    hash: u64,
    verbose: bool,
}

impl Trace {
    pub(crate) fn new(verbose: bool) -> Self {
        Self { hash: 0, verbose }
    }

    pub(crate) fn hash(&self) -> u64 {
        self.hash
    }

    /// Stirs a number into the hash.
    pub(crate) fn absorb(&mut self, number: u64) {
        self.hash = (self.hash.rotate_left(23) ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// Prints a line, if anyone asked. It leaves the hash alone.
    pub(crate) fn note(&self, now: Moment, text: fmt::Arguments<'_>) {
        if self.verbose {
            // A reader that has seen enough, such as `head`, must not fail the run.
            let _ = writeln!(std::io::stderr(), "{:10.6} {text}", now.as_secs_f64());
        }
    }
}

/// A piece of queued work in one line, without its bulk.
pub(crate) struct Summary<'a>(pub(crate) &'a Work);

/// A block as `height@term`.
fn name(id: BlockId) -> String {
    format!("{}@{}", id.height, id.term)
}

fn names(blocks: &[Block]) -> String {
    let ends = blocks.first().zip(blocks.last());
    ends.map_or("none".into(), |(first, last)| format!("{}..={}", name(first.id), name(last.id)))
}

fn record(record: &Record) -> String {
    match record {
        Record::Block(block) => format!("block {}", name(block.id)),
        Record::Header(header) => format!("header {}", name(header.id())),
        Record::Certificate(certificate) => {
            format!("certificate {}", name(certificate.claim.block))
        }
        Record::Generations(known) => {
            let ids = (0..REPLICAS_MAX as u8).map(|id| name(known[ReplicaId(id)]));
            format!("generations {}", Vec::from_iter(ids).join(" "))
        }
        other => format!("{other:?}"),
    }
}

fn message(message: &Message) -> String {
    match message {
        Message::Heartbeat(heartbeat) => {
            let vote = heartbeat.vote.map(|vote| name(vote.claim.block));
            let certified = heartbeat.certificate.as_ref().map(|one| name(one.claim.block));
            let (standing, leads, height) = (
                heartbeat.standing,
                heartbeat.leads.as_ref().map(|it| it.term),
                heartbeat.final_height,
            );
            format!("Pulse {standing:?} leads {leads:?} final {height} {vote:?} {certified:?}")
        }
        Message::Forward(it) => format!("Forward {} from {}", it.batches.len(), it.first.number),
        Message::Relay(it) => format!("Relay {} from {}", it.batches.len(), it.first.number),
        Message::Vote(vote) => format!("Vote {}", name(vote.claim.block)),
        Message::Raft(raft) => match &raft.kind {
            RaftKind::Append { parent, blocks, .. } => {
                format!("term {} Append {} after {}", raft.term, names(blocks), name(*parent))
            }
            kind => format!("term {} {kind:?}", raft.term),
        },
        Message::FinalBlocks(run) => {
            format!("FinalBlocks {} after {}", names(&run.blocks), run.after)
        }
        other => format!("{other:?}"),
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self.0 {
            Work::Replica(Event::Message(envelope)) => {
                format!("<r{} {}", envelope.route.from.replica, message(&envelope.message))
            }
            Work::Replica(Event::Executed(done, _)) => format!("Executed {}", name(done.block.id)),
            Work::Replica(event) => format!("{event:?}"),
            Work::Log(LogWork::Job(LogJob::Write(id, records))) => {
                format!("log: {id:?} {}", records.iter().map(record).collect::<Vec<_>>().join(", "))
            }
            Work::Log(LogWork::Job(LogJob::WriteLazily(one))) => format!("log: {}", record(one)),
            Work::Log(LogWork::Job(job)) => format!("log: {job:?}"),
            Work::Log(LogWork::Compact(height)) => format!("log: Compact {height}"),
            Work::Execution(ExecutionWork::Job(job)) => match job {
                ExecutionJob::Execute(block) => format!("execution: {}", name(block.id)),
                ExecutionJob::Finalize(blocks) => {
                    let last = blocks.last().map(|last| name(last.executed.block.id));
                    format!("execution: Finalize {}", last.unwrap_or_default())
                }
                job => format!("execution: {job:?}"),
            },
            Work::Archive(ArchiveWork::Job(ArchiveJob::Append(blocks))) => {
                format!("archive: Append {}", blocks.len())
            }
            Work::Archive(ArchiveWork::Job(ArchiveJob::KeepTail(blocks))) => {
                let blocks: Vec<_> = blocks.iter().map(|it| it.block.clone()).collect();
                format!("archive: KeepTail {}", names(&blocks))
            }
            Work::Archive(ArchiveWork::Job(ArchiveJob::Tick(_)))
            | Work::Snapshot(SnapshotWork::Job(SnapshotJob::Tick(_))) => "tick".into(),
            Work::Archive(ArchiveWork::Job(job)) => format!("archive: {job:?}"),
            Work::Snapshot(SnapshotWork::Job(job)) => format!("snapshots: {job:?}"),
            _ => "work from another worker".into(),
        };
        write!(f, "{text:.200}")
    }
}
