//! Speculate: execute each block as soon as it is in the log, before its order is final.
//!
//! The [`Chain`] is the part of the log above the final header. When Raft replaces its tail, the
//! execution worker is told to roll back. Results of the replaced blocks may still be on their way,
//! so each is checked against the block that now stands at its height. A [`BlockId`] names the
//! whole log up to there, so a result that bears the right one is right, whenever it was computed.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_types::{Block, BlockId, Executed, Header, Height, RulesSet, UpgradeNeeded};

use crate::{
    average::Average,
    flow::{Capacity, Executor, Meter},
    interface::{WriteId, transfers_in},
    ledger_time::Stamp,
};

const LATENCIES_AGE_MAX: Duration = Duration::from_secs(10);

/// The blocks that are ordered but not final. Its heights keep this order:
/// final <= offered <= durable <= executed <= dispatched <= end.
pub(crate) struct Chain {
    final_header: Header,
    /// The last final block that carries times, or the one that the chain began at.
    final_stamped: BlockId,
    supported_rules: RulesSet,
    slots: VecDeque<Slot>,
    bytes: usize,
    /// Given to the execution worker.
    dispatched: Height,
    executed: Height,
    /// Block and header are both synced.
    durable: Height,
    /// Offered for a vote.
    offered: Height,
    /// The executed block that closes the replica's epoch. Blocks above it are ordered, but never executed.
    closing: Option<Arc<Executed>>,
    /// When a block last arrived.
    grown_at: Duration,
    execution: Meter,
    latencies: Latencies,
}

/// Recent times from a block's arrival until it reaches each stage.
#[derive(Clone, Copy, Default)]
pub(crate) struct Latencies {
    pub(crate) executed: Average,
    pub(crate) durable: Average,
    pub(crate) finalized: Average,
}

struct Slot {
    block: Block,
    arrived_at: Duration,
    /// Later than that only in the pipelines that do not speculate.
    dispatched_at: Duration,
    /// The speculative result, and the write that holds its header. The block was written before.
    result: Option<(Arc<Executed>, WriteId)>,
    /// Whether a dispute held its header back. The time until it is synced then says nothing of the disk.
    was_withheld: bool,
}

impl Chain {
    pub(crate) fn new(
        final_header: Header,
        blocks: Vec<Block>,
        supported_rules: RulesSet,
        now: Duration,
    ) -> Self {
        let height = final_header.height;
        let mut chain = Self {
            final_header,
            final_stamped: final_header.id(),
            supported_rules,
            slots: VecDeque::new(),
            bytes: 0,
            dispatched: height,
            executed: height,
            durable: height,
            offered: height,
            closing: None,
            grown_at: now,
            execution: Meter::default(),
            latencies: Latencies::default(),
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

    /// The last block that carries times, final or not.
    pub(crate) fn last_stamp(&self) -> Stamp {
        let stamp =
            |slot: &Slot| Some(Stamp { block: slot.block.id, date: slot.block.times()?.time });
        let last_final = Stamp { block: self.final_stamped, date: self.final_header.time };
        self.slots.iter().rev().find_map(stamp).unwrap_or(last_final)
    }

    /// When the oldest block that is not final arrived.
    pub(crate) fn waiting_since(&self) -> Option<Duration> {
        self.slots.front().map(|slot| slot.arrived_at)
    }

    pub(crate) fn grown_at(&self) -> Duration {
        self.grown_at
    }

    /// Zero once the chain has long been idle, or one slow block would be reported until the next.
    pub(crate) fn latencies(&self, now: Duration) -> Latencies {
        let is_stale = self.slots.is_empty() && now - self.grown_at > LATENCIES_AGE_MAX;
        if is_stale { Latencies::default() } else { self.latencies }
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

    /// Why execution cannot go on, if the last executed block activates rules that this replica
    /// lacks. That block may yet be replaced, unless it is final.
    pub(crate) fn missing_rules(&self) -> Option<UpgradeNeeded> {
        let last = self.header(self.executed).unwrap_or(&self.final_header);
        last.require_rules(self.supported_rules).err()
    }

    pub(crate) fn closing(&self) -> Option<&Arc<Executed>> {
        self.closing.as_ref()
    }

    /// Stops execution at this block, which is the last executed, or lets it go on. Returns whether
    /// execution has been given later ones.
    pub(super) fn set_closing(&mut self, closing: Option<Arc<Executed>>) -> bool {
        self.closing = closing;
        self.closing.is_some()
            && std::mem::replace(&mut self.dispatched, self.executed) > self.executed
    }

    /// The results of its blocks, once none is left that it can execute. It has signed no others.
    pub(crate) fn results(&self) -> Option<Vec<Arc<Executed>>> {
        let is_done = self.executed == self.end().height
            || self.missing_rules().is_some()
            || self.closing.is_some();
        is_done.then(|| self.results_so_far().cloned().collect())
    }

    pub(crate) fn results_so_far(&self) -> impl Iterator<Item = &Arc<Executed>> {
        self.slots.iter().flat_map(|slot| &slot.result).map(|(executed, _)| executed)
    }

    /// When execution was given the block that it is working on.
    pub(crate) fn executing_since(&self) -> Option<Duration> {
        let slot = self.slot(self.executed.next()).filter(|_| self.dispatched > self.executed);
        slot.map(|slot| slot.dispatched_at)
    }

    /// How fast execution is.
    pub(crate) fn execution(&self) -> &Meter {
        &self.execution
    }

    /// For this replica's own flow controller.
    pub(crate) fn executor(&self) -> Executor {
        Executor { rate: self.execution.capacity(), holds: self.executed.next()..=self.dispatched }
    }

    /// For the leader's.
    pub(crate) fn capacity(&self) -> Capacity {
        let waited = |since| self.execution.finished_at().saturating_sub(since);
        Capacity {
            rate: self.execution.capacity(),
            mean_rate: self.execution.mean(),
            queue_delay: self.executing_since().map_or(Duration::ZERO, waited),
        }
    }

    /// The blocks that execution has been given and has not reported.
    pub(super) fn unexecuted_blocks(&self) -> u64 {
        self.dispatched.above(self.executed)
    }

    pub(super) fn record_cpu(&mut self, total: Duration) {
        self.execution.record_cpu(total);
    }

    pub(super) fn review(&mut self, is_keeping_up: bool, now: Duration) {
        self.execution.decay(now, self.executing_since());
        if is_keeping_up {
            self.execution.on_no_queue(now);
        }
        let heights =
            [self.offered, self.durable, self.executed, self.dispatched, self.end().height];
        assert!(
            self.final_height() <= self.offered && heights.is_sorted(),
            "stages keep their order"
        );
    }

    pub(super) fn push(&mut self, block: Block, now: Duration) {
        assert_eq!(block.id.height, self.end().height.next(), "the log has no gaps");
        assert!(block.id.term >= self.end().term, "terms never fall along the log");
        self.bytes += block.bytes.len();
        self.slots.push_back(Slot {
            block,
            arrived_at: now,
            dispatched_at: now,
            result: None,
            was_withheld: false,
        });
        self.grown_at = now;
    }

    /// Drops the blocks above `height`, and returns how many of them execution had been given.
    pub(super) fn truncate(&mut self, height: Height) -> u64 {
        assert!(height >= self.final_height(), "a final block is never replaced");
        while let Some(slot) = self.slots.pop_back_if(|slot| slot.block.id.height > height) {
            self.bytes -= slot.block.bytes.len();
        }
        self.closing.take_if(|it| it.header.height > height);
        let undone = self.dispatched.above(height);
        for mark in [&mut self.dispatched, &mut self.executed, &mut self.durable, &mut self.offered]
        {
            *mark = height.min(*mark);
        }
        undone
    }

    /// Makes a snapshot's header the final one, and returns whether the log passes through it. The
    /// blocks that follow it then stay, since they may have been counted towards a commit.
    pub(super) fn skip_to(&mut self, header: Header, now: Duration) -> bool {
        assert!(header.height > self.final_height(), "the final height never falls");
        let passes = self.contains(header.id());
        let kept = self.blocks_after(header.height).filter(|_| passes).cloned().collect();
        *self = Self::new(header, kept, self.supported_rules, now);
        passes
    }

    /// The next block up to `height` that execution has not been given.
    pub(super) fn dispatch(&mut self, height: Height, now: Duration) -> Option<Block> {
        if self.missing_rules().is_some() || self.closing.is_some() {
            return None;
        }
        let slot = self.slots.get_mut(self.dispatched.above(self.final_header.height) as usize);
        let slot = slot.filter(|slot| slot.block.id.height <= height)?;
        (slot.dispatched_at, self.dispatched) = (now, slot.block.id.height);
        Some(slot.block.clone())
    }

    /// Whether this is the block whose result is needed next.
    pub(super) fn awaits(&self, id: BlockId) -> bool {
        id.height == self.executed.next() && id.height <= self.dispatched && self.contains(id)
    }

    pub(super) fn on_executed(&mut self, executed: Arc<Executed>, write: WriteId, now: Duration) {
        let slot = &mut self.slots[self.executed.above(self.final_header.height) as usize];
        assert_eq!(executed.header.id(), slot.block.id, "a result is of the awaited block");
        let transfers = executed.body.batches.iter().map(|batch| u64::from(transfers_in(batch)));
        self.execution.record(now, slot.dispatched_at, transfers.sum());
        self.latencies.executed.add(now - slot.arrived_at);
        self.executed = slot.block.id.height;
        slot.result = Some((executed, write));
        if self.missing_rules().is_some() {
            // The execution worker drops the blocks that follow.
            self.dispatched = self.executed;
        }
    }

    /// Has the headers written that were withheld, from this height on.
    pub(super) fn write_headers(&mut self, from: Height, mut write: impl FnMut(Header) -> WriteId) {
        let slots = self.slots.iter_mut().filter(|slot| slot.block.id.height >= from);
        for Slot { result, was_withheld, .. } in slots {
            if let Some((executed, id)) = result {
                (*id, *was_withheld) = (write(executed.header), true);
            }
        }
    }

    pub(super) fn on_synced(&mut self, synced: WriteId, now: Duration) {
        while let Some(Slot { result: Some((_, write)), arrived_at, was_withheld, .. }) =
            self.slot(self.durable.next())
            && *write <= synced
        {
            if !was_withheld {
                self.latencies.durable.add(now - *arrived_at);
            }
            self.durable = self.durable.next();
        }
    }

    pub(super) fn next_durable(&mut self) -> Option<Header> {
        (self.offered < self.durable).then(|| {
            self.offered = self.offered.next();
            *self.header(self.offered).expect("a durable block has been executed")
        })
    }

    /// Takes the lowest block out as final. It must have been executed.
    pub(super) fn pop_final(&mut self, now: Duration) -> Arc<Executed> {
        let slot = self.slots.pop_front().expect("only a block of the chain becomes final");
        let (executed, _) = slot.result.expect("only an executed block becomes final");
        self.bytes -= slot.block.bytes.len();
        self.latencies.finalized.add(now - slot.arrived_at);
        self.final_header = executed.header;
        if slot.block.times().is_some() {
            self.final_stamped = slot.block.id;
        }
        self.durable = self.durable.max(executed.header.height);
        self.offered = self.offered.max(executed.header.height);
        executed
    }

    fn slot(&self, height: Height) -> Option<&Slot> {
        self.slots.get(height.0.checked_sub(self.final_height().next().0)? as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_for_which_a_header_was_withheld_does_not_count_as_a_sync() {
        for (is_withheld, is_counted) in [(false, true), (true, false)] {
            let header = Header { height: Height(1), ..Header::default() };
            let (block, now) =
                (kestrel_types::FinalBlock::founding(header).executed, Duration::ZERO);
            let blocks = vec![block.block.clone()];
            let mut chain = Chain::new(Header::default(), blocks, RulesSet::KNOWN, now);
            chain.on_executed(block, WriteId(1), now);
            if is_withheld {
                chain.write_headers(Height(1), |_| WriteId(2));
            }
            chain.on_synced(WriteId(2), Duration::from_secs(8));
            assert_eq!(chain.durable(), Height(1));
            assert_eq!(chain.latencies.durable.get() > Duration::ZERO, is_counted);
        }
    }

    #[test]
    fn an_idle_chain_stops_reporting_the_latency_of_its_last_blocks() {
        let second = Duration::from_secs(1);
        let mut chain = Chain::new(Header::default(), Vec::new(), RulesSet::default(), second);
        chain.latencies.durable.add(8 * second);
        assert_eq!(chain.latencies(11 * second).durable.get(), second);
        assert_eq!(chain.latencies(12 * second).durable.get(), Duration::ZERO);
    }
}
