//! What has been given to the log worker, what it has synced, and what waits for that.

use std::{collections::VecDeque, mem, time::Duration};

use kestrel_types::{Record, ReplicaId};

use crate::{
    context::Context,
    interface::{Command, LogJob, WriteId},
    message::{Envelope, Message},
};

/// What any record is taken to cost, besides a block's bytes.
const RECORD_OVERHEAD_BYTES: usize = 256;
/// Messages are held for a stuck disk only up to this many. Their askers ask again.
const HELD_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Writer {
    /// Records for the write after `issued`. They go out together.
    pending: Vec<Record>,
    pending_bytes: usize,
    issued: WriteId,
    /// At most `issued`.
    synced: WriteId,
    /// Writes in flight, with their sizes and times.
    unsynced: VecDeque<(WriteId, usize, Duration)>,
    unsynced_bytes: usize,
    /// The write that holds the last hard state.
    hard_state: WriteId,
    /// The write that holds the last timeline, handover or entry into an epoch.
    timeline: WriteId,
    /// The last write that holds anything which Raft knows of.
    order: WriteId,
    /// Messages that speak for a write that is not synced yet.
    held: Vec<(WriteId, Envelope)>,
}

impl Writer {
    /// Adds a record to the next write, and returns that write.
    pub(crate) fn write(&mut self, record: Record) -> WriteId {
        let write = self.next();
        match &record {
            Record::HardState(_) => (self.hard_state, self.order) = (write, write),
            Record::Timeline(_) | Record::Transitions(_) | Record::Epoch(_) => {
                self.timeline = write
            }
            Record::Block(block) => {
                self.order = write;
                self.pending_bytes += block.bytes.len();
            }
            Record::Restart(_) | Record::Truncate(_) => self.order = write,
            Record::Header(_) | Record::Certificate(_) | Record::Generations(_) => {}
        }
        self.pending_bytes += RECORD_OVERHEAD_BYTES;
        self.pending.push(record);
        write
    }

    /// Adds a record to the log, after all earlier ones, without causing a sync.
    pub(super) fn write_lazily(&mut self, record: Record, cx: &mut Context<'_>) {
        if self.pending.is_empty() {
            cx.command(Command::Log(LogJob::WriteLazily(record)));
        } else {
            self.write(record);
        }
    }

    /// Has the disk marked as current, after all that was written so far.
    pub(crate) fn trust(&mut self, cx: &mut Context<'_>) -> WriteId {
        self.flush(cx);
        self.issued = self.next();
        cx.command(Command::Log(LogJob::Trust(self.issued)));
        self.issued
    }

    /// Gives the log worker what has been written.
    pub(crate) fn flush(&mut self, cx: &mut Context<'_>) {
        if !self.pending.is_empty() {
            self.issued = self.next();
            self.unsynced_bytes += self.pending_bytes;
            self.unsynced.push_back((self.issued, mem::take(&mut self.pending_bytes), cx.now));
            cx.command(Command::Log(LogJob::Write(self.issued, mem::take(&mut self.pending))));
        }
    }

    /// Sends a message once `write` is synced. It is addressed now, so that it cannot reach a later
    /// incarnation than the one that asked.
    pub(crate) fn send_after(
        &mut self,
        write: WriteId,
        to: ReplicaId,
        message: Message,
        cx: &mut Context<'_>,
    ) {
        if write <= self.synced {
            cx.send(to, message);
        } else if let Some(route) = cx.peers.route(to).filter(|_| self.held.len() < HELD_MAX) {
            self.held.push((write, route.carry(message)));
        }
    }

    pub(super) fn on_synced(&mut self, synced: WriteId, cx: &mut Context<'_>) {
        assert!((self.synced..=self.issued).contains(&synced), "writes are synced in order");
        self.synced = synced;
        while let Some((_, bytes, _)) = self.unsynced.pop_front_if(|write| write.0 <= synced) {
            self.unsynced_bytes -= bytes;
        }
        let released = self.held.extract_if(.., |(write, _)| *write <= synced);
        released.for_each(|(_, envelope)| cx.command(Command::Send(envelope)));
    }

    pub(super) fn pending(&self) -> &[Record] {
        &self.pending
    }

    /// The write after whose sync everything written so far is durable.
    pub(crate) fn all_written(&self) -> WriteId {
        if self.pending.is_empty() { self.issued } else { self.next() }
    }

    pub(crate) fn hard_state_written(&self) -> WriteId {
        self.hard_state
    }

    pub(crate) fn is_hard_state_synced(&self) -> bool {
        self.hard_state <= self.synced
    }

    pub(crate) fn is_timeline_synced(&self) -> bool {
        self.timeline <= self.synced
    }

    /// Whether the hard state and every block are on disk.
    pub(crate) fn is_order_synced(&self) -> bool {
        self.order <= self.synced
    }

    pub(crate) fn synced(&self) -> WriteId {
        self.synced
    }

    pub(super) fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes + self.pending_bytes
    }

    /// How long the oldest write in flight has been waiting.
    pub(crate) fn lag(&self, now: Duration) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, _, issued_at)| now - *issued_at)
    }

    fn next(&self) -> WriteId {
        WriteId(self.issued.0 + 1)
    }
}
