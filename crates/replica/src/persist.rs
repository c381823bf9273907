//! What has been given to the log worker, what it has synced, and what waits for that.

use std::{collections::VecDeque, mem, time::Duration};

use kestrel_types::{Record, ReplicaId};

use crate::{Command, Envelope, LogJob, Message, Replica, WriteId};

/// What any record is taken to cost, besides a block's bytes.
const RECORD_OVERHEAD_BYTES: usize = 256;
/// How long a block's sync waits for its execution.
const HEADER_WAIT_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Writer {
    /// Records for the write after `issued`. They go out together.
    pending: Vec<Record>,
    pending_bytes: usize,
    issued: WriteId,
    synced: WriteId,
    /// Writes in flight, with their sizes and times.
    unsynced: VecDeque<(WriteId, usize, Duration)>,
    unsynced_bytes: usize,
    /// The write that holds the last promise.
    promise: WriteId,
    /// The last write that holds anything which Raft knows of.
    order: WriteId,
    /// Messages that speak for a write that is not synced yet.
    held: Vec<(WriteId, Envelope)>,
}

impl Replica {
    /// Gives the log worker what has been written, if that is due.
    pub(crate) fn persist(&mut self) {
        let now = self.now();
        if self.write_due().is_some_and(|due| due <= now) {
            self.writer.flush(now, &mut self.out);
        }
    }

    /// A vote needs a block and its header on disk. Execution is usually quicker than a sync, so a
    /// block waits a moment for its header, and one sync does for both.
    pub(crate) fn write_due(&self) -> Option<Duration> {
        let only_blocks = |records: &[Record]| {
            records.iter().all(|it| matches!(it, Record::Block(_) | Record::Certificate(_)))
        };
        let pending = Some(&self.writer.pending).filter(|pending| !pending.is_empty())?;
        let executing_since =
            self.chain.executing().map(|(since, _)| since).filter(|_| only_blocks(pending));
        Some(executing_since.map_or(Duration::ZERO, |since| since + HEADER_WAIT_MAX))
    }

    /// Sends a message once `write` is synced. It is addressed now, so that it cannot reach a later
    /// incarnation than the one that asked.
    pub(crate) fn send_after(&mut self, write: WriteId, to: ReplicaId, message: Message) {
        if write <= self.writer.synced {
            self.send(to, message);
        } else if let Some(route) = self.peers.route(to) {
            self.writer.hold(write, route.carry(message));
        }
    }

    pub(crate) fn on_synced(&mut self, synced: WriteId) {
        let writer = &mut self.writer;
        writer.synced = synced;
        while let Some((_, bytes, _)) = writer.unsynced.pop_front_if(|write| write.0 <= synced) {
            writer.unsynced_bytes -= bytes;
        }
        let released = writer.held.extract_if(.., |(write, _)| *write <= synced);
        self.out.extend(released.map(|(_, envelope)| Command::Send(envelope)));
        self.generations.on_synced(synced);
        self.chain.on_synced(synced, self.now());
        if let Some(order) = &mut self.order {
            order.on_synced(synced);
        }
    }
}

impl Writer {
    /// Messages are held for a stuck disk only up to this many. Their askers ask again.
    const HELD_MAX: usize = 1 << 14;

    /// Adds a record to the next write, and returns that write.
    pub(crate) fn write(&mut self, record: Record) -> WriteId {
        let write = self.next();
        match &record {
            Record::Promise(_) => (self.promise, self.order) = (write, write),
            Record::Block(block) => {
                self.order = write;
                self.pending_bytes += block.bytes.len();
            }
            Record::Restart(_) => self.order = write,
            Record::Header(_) | Record::Certificate(_) | Record::Generations(_) => {}
        }
        self.pending_bytes += RECORD_OVERHEAD_BYTES;
        self.pending.push(record);
        write
    }

    /// Adds a record to the log, after all earlier ones, without causing a sync.
    pub(crate) fn write_lazily(&mut self, record: Record, out: &mut Vec<Command>) {
        if self.pending.is_empty() {
            out.push(Command::Log(LogJob::WriteLazily(record)));
        } else {
            self.write(record);
        }
    }

    /// Has the disk marked as current, after all that was written so far.
    pub(crate) fn trust(&mut self, now: Duration, out: &mut Vec<Command>) -> WriteId {
        self.flush(now, out);
        self.issued = self.next();
        out.push(Command::Log(LogJob::Trust(self.issued)));
        self.issued
    }

    fn flush(&mut self, now: Duration, out: &mut Vec<Command>) {
        if !self.pending.is_empty() {
            self.issued = self.next();
            self.unsynced_bytes += self.pending_bytes;
            self.unsynced.push_back((self.issued, mem::take(&mut self.pending_bytes), now));
            out.push(Command::Log(LogJob::Write(self.issued, mem::take(&mut self.pending))));
        }
    }

    /// The write after whose sync everything written so far is durable.
    pub(crate) fn all_written(&self) -> WriteId {
        if self.pending.is_empty() { self.issued } else { self.next() }
    }

    pub(crate) fn promise_written(&self) -> WriteId {
        self.promise
    }

    pub(crate) fn order_is_synced(&self) -> bool {
        self.order <= self.synced
    }

    pub(crate) fn synced(&self) -> WriteId {
        self.synced
    }

    pub(crate) fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes + self.pending_bytes
    }

    /// How long the oldest write in flight has been waiting.
    pub(crate) fn lag(&self, now: Duration) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, _, issued_at)| now - *issued_at)
    }

    fn hold(&mut self, write: WriteId, envelope: Envelope) {
        if self.held.len() < Self::HELD_MAX {
            self.held.push((write, envelope));
        }
    }

    fn next(&self) -> WriteId {
        WriteId(self.issued.0 + 1)
    }
}
