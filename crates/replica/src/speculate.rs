//! Speculate: execute each block as soon as it is in the log, before its order is final.
//!
//! The [`Chain`] is the part of the log above the final header. When Raft replaces its tail, the
//! execution worker is told to roll back. Results of the replaced blocks may still be on their way,
//! so each is checked against the block that now stands at its height. A [`BlockId`] names the
//! whole log up to there, so a result that bears the right one is right, whenever it was computed.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_types::{Block, BlockId, Executed, Header, Height, Record};

use crate::{Command, ExecutionJob, Notice, Pipeline, Replica, WriteId, status::Average};

/// The blocks that are ordered but not final. Its heights keep this order:
/// final <= offered <= durable <= executed <= end, and dispatched <= end.
pub(crate) struct Chain {
    final_header: Header,
    slots: VecDeque<Slot>,
    bytes: usize,
    /// Given to the execution worker.
    dispatched: Height,
    /// Of the blocks that it has been given and has not reported.
    unexecuted_bytes: usize,
    executed: Height,
    /// Block and header are both synced.
    durable: Height,
    /// Offered to `certify` for a vote.
    offered: Height,
    /// When a block last arrived.
    pub(crate) grown_at: Duration,
    pub(crate) execute_wait: Average,
    pub(crate) durable_wait: Average,
    pub(crate) final_wait: Average,
}

struct Slot {
    block: Block,
    arrived_at: Duration,
    /// Later than that only in the pipelines that do not speculate.
    dispatched_at: Duration,
    /// The speculative result, and the write that holds its header. The block was written before.
    result: Option<(Arc<Executed>, WriteId)>,
}

impl Replica {
    /// Puts a block into the log, in place of any other at its height and all above that one.
    pub(crate) fn append(&mut self, block: Block) {
        if self.chain.contains(block.id) {
            return;
        }
        let parent = block.id.height.previous();
        let undone = self.chain.truncate(parent);
        if undone > 0 {
            self.out.push(Command::Execute(ExecutionJob::Rollback(parent)));
            self.notice(Notice::RolledBack { blocks: undone });
        }
        self.writer.write(Record::Block(block.clone()));
        self.chain.push(block, self.now());
    }

    /// Hands new blocks to the execution worker.
    pub(crate) fn speculate(&mut self) {
        let until = match (&self.order, self.tuning.pipeline) {
            (Some(order), Pipeline::Ordered | Pipeline::Serial) => order.committed(),
            _ => self.chain.end().height,
        };
        while self.chain.dispatched < until
            && let Some(block) = self.chain.dispatch(self.now())
        {
            self.out.push(Command::Execute(ExecutionJob::Execute(block)));
        }
    }

    pub(crate) fn on_executed(&mut self, executed: Arc<Executed>) {
        let (id, now) = (executed.block.id, self.now());
        let chain = &mut self.chain;
        let awaited = id.height == chain.executed.next() && id.height <= chain.dispatched;
        if !awaited || !chain.contains(id) {
            return;
        }
        let write = self.writer.write(Record::Header(executed.header));
        let slot = &mut chain.slots[id.height.above(chain.final_header.height) as usize - 1];
        slot.result = Some((executed, write));
        chain.execute_wait.add(now - slot.arrived_at);
        chain.executed = id.height;
        chain.unexecuted_bytes -= slot.block.bytes.len();
        // A small block is mostly framing, which would make the executor seem faster than it is.
        self.throttle.on_executed(now, slot.dispatched_at, slot.block.parcels_bytes());
    }
}

impl Chain {
    pub(crate) fn new(final_header: Header, blocks: Vec<Block>, now: Duration) -> Self {
        let height = final_header.height;
        let mut chain = Self {
            final_header,
            slots: VecDeque::new(),
            bytes: 0,
            dispatched: height,
            unexecuted_bytes: 0,
            executed: height,
            durable: height,
            offered: height,
            grown_at: now,
            execute_wait: Average::default(),
            durable_wait: Average::default(),
            final_wait: Average::default(),
        };
        blocks.into_iter().for_each(|block| chain.push(block, now));
        chain
    }

    pub(crate) fn final_header(&self) -> &Header {
        &self.final_header
    }

    pub(crate) fn final_height(&self) -> Height {
        self.final_header.height
    }

    pub(crate) fn executed(&self) -> Height {
        self.executed
    }

    /// The blocks that execution has been given and has not reported.
    pub(crate) fn unexecuted_blocks(&self) -> u64 {
        self.dispatched.above(self.executed)
    }

    pub(crate) fn unexecuted_bytes(&self) -> usize {
        self.unexecuted_bytes
    }

    pub(crate) fn durable(&self) -> Height {
        self.durable
    }

    pub(crate) fn end(&self) -> BlockId {
        self.slots.back().map_or(self.final_header.id(), |slot| slot.block.id)
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.slots.len() as u64
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The block at `height`, if that is the final header's or above.
    pub(crate) fn id_at(&self, height: Height) -> Option<BlockId> {
        let base = (height == self.final_height()).then(|| self.final_header.id());
        base.or_else(|| Some(self.slot(height)?.block.id))
    }

    pub(crate) fn contains(&self, id: BlockId) -> bool {
        self.id_at(id.height) == Some(id)
    }

    pub(crate) fn blocks_after(&self, height: Height) -> impl Iterator<Item = &Block> {
        self.slots.iter().skip(height.above(self.final_height()) as usize).map(|slot| &slot.block)
    }

    /// The speculative header at `height`.
    pub(crate) fn header(&self, height: Height) -> Option<&Header> {
        self.slot(height)?.result.as_ref().map(|(executed, _)| &executed.header)
    }

    /// When execution was given the block that it is working on, and that block's size.
    pub(crate) fn executing(&self) -> Option<(Duration, usize)> {
        let slot = self.slot(self.executed.next()).filter(|_| self.dispatched > self.executed);
        slot.map(|slot| (slot.dispatched_at, slot.block.bytes.len()))
    }

    pub(crate) fn on_synced(&mut self, synced: WriteId, now: Duration) {
        while let Some(Slot { result: Some((_, write)), arrived_at, .. }) =
            self.slot(self.durable.next())
            && *write <= synced
        {
            self.durable_wait.add(now - *arrived_at);
            self.durable = self.durable.next();
        }
    }

    /// The next header that is on disk with its block, and was not returned before.
    pub(crate) fn next_durable(&mut self) -> Option<Header> {
        (self.offered < self.durable).then(|| {
            self.offered = self.offered.next();
            *self.header(self.offered).expect("a durable block has been executed")
        })
    }

    /// Takes the lowest block out as final. It must have been executed.
    pub(crate) fn pop_final(&mut self, now: Duration) -> Arc<Executed> {
        let slot = self.slots.pop_front().expect("only a block of the chain becomes final");
        let (executed, _) = slot.result.expect("only an executed block becomes final");
        self.bytes -= slot.block.bytes.len();
        self.final_wait.add(now - slot.arrived_at);
        self.final_header = executed.header;
        self.durable = self.durable.max(executed.header.height);
        self.offered = self.offered.max(executed.header.height);
        executed
    }

    fn slot(&self, height: Height) -> Option<&Slot> {
        self.slots.get(height.0.checked_sub(self.final_height().next().0)? as usize)
    }

    /// The next block that execution has not been given.
    fn dispatch(&mut self, now: Duration) -> Option<Block> {
        let slot = self.slots.get_mut(self.dispatched.above(self.final_header.height) as usize)?;
        (slot.dispatched_at, self.dispatched) = (now, slot.block.id.height);
        self.unexecuted_bytes += slot.block.bytes.len();
        Some(slot.block.clone())
    }

    fn push(&mut self, block: Block, now: Duration) {
        assert_eq!(block.id.height, self.end().height.next(), "the log has no gaps");
        self.bytes += block.bytes.len();
        self.slots.push_back(Slot { block, arrived_at: now, dispatched_at: now, result: None });
        self.grown_at = now;
    }

    /// Drops the blocks above `height`, and returns how many of them execution had been given.
    fn truncate(&mut self, height: Height) -> u64 {
        assert!(height >= self.final_height(), "a final block is never replaced");
        while let Some(slot) = self.slots.pop_back_if(|slot| slot.block.id.height > height) {
            self.bytes -= slot.block.bytes.len();
            if slot.block.id.height <= self.dispatched && slot.result.is_none() {
                self.unexecuted_bytes -= slot.block.bytes.len();
            }
        }
        let undone = self.dispatched.above(height);
        for mark in [&mut self.dispatched, &mut self.executed, &mut self.durable, &mut self.offered]
        {
            *mark = height.min(*mark);
        }
        undone
    }
}
