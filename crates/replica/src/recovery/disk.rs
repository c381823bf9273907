//! What a replica knows of its own disk, and of which disks are its peers' current ones.

use std::collections::VecDeque;

use kestrel_types::{
    BlockId, DiskState, EpochEntry, Generations, HardState, Record, ReplicaId, ReplicaSet,
};

use super::protocol::{Local, Protocol};
use crate::{
    context::Context,
    interface::{Command, LogJob, Notice, WriteId},
    log::Log,
};

/// It outlives recovery, since a trusted replica still keeps its peers' generations.
pub(crate) struct Disks {
    disk_state: DiskState,
    /// All that has been given to the writer.
    generations: Generations,
    /// What is on disk. Only this is told to peers, who take it for an acknowledgement.
    durable: Generations,
    unsynced: VecDeque<(WriteId, Generations)>,
    has_generation: bool,
    /// The last block that was anywhere on the disk at the start.
    last_block: BlockId,
}

impl Disks {
    pub(crate) fn new(
        disk_state: DiskState,
        generations: Generations,
        last_block: BlockId,
    ) -> Self {
        let (durable, unsynced) = (generations, VecDeque::new());
        Self { disk_state, generations, durable, unsynced, has_generation: false, last_block }
    }

    /// The last block on the disk, if the log does not reach it.
    pub(crate) fn stranded(&self, log: &Log) -> Option<BlockId> {
        Some(self.last_block).filter(|last| *last > log.chain().end())
    }

    pub(crate) fn disk_state(&self) -> DiskState {
        self.disk_state
    }

    pub(crate) fn generations(&self) -> &Generations {
        &self.generations
    }

    pub(crate) fn durable_generations(&self) -> Generations {
        self.durable
    }

    /// Whether this incarnation has taken its generation.
    pub(crate) fn has_generation(&self) -> bool {
        self.has_generation
    }

    /// Whether any replica is known to have joined the cluster.
    pub(crate) fn is_bootstrapped(&self) -> bool {
        self.generations != Generations::default()
    }

    fn local(&self, log: &Log, cx: &Context<'_>) -> Local {
        Local {
            id: cx.peers.seat(cx.id()),
            voters: ReplicaSet::first(cx.peers.voters().len()),
            disk_state: self.disk_state,
            generations: self.generations,
            has_generation: self.has_generation,
            hard_state: HardState {
                voted_for: log.hard_state().voted_for.map(|id| cx.peers.seat(id)),
                ..log.hard_state()
            },
            log_end: log.confirmed_end(),
        }
    }

    /// See [`Protocol::must_stop`].
    pub(crate) fn must_stop(
        &self,
        is_trusted: bool,
        theirs: &Generations,
        log: &Log,
        cx: &Context<'_>,
    ) -> bool {
        Protocol::must_stop(is_trusted, theirs, &self.local(log, cx))
    }

    /// Lets a rule of the protocol read and change this replica, and writes down what it changed.
    pub(crate) fn apply<T>(
        &mut self,
        log: &mut Log,
        cx: &mut Context<'_>,
        rule: impl FnOnce(&mut Local) -> T,
    ) -> T {
        let mut local = self.local(log, cx);
        let result = rule(&mut local);
        // This goes first, because recording the generations destroys the evidence for it.
        if local.disk_state != self.disk_state {
            assert_eq!(local.disk_state, DiskState::Stale, "no rule clears a disk's name");
            cx.command(Command::Log(LogJob::Superseded));
            cx.notice(Notice::Superseded);
        }
        (self.disk_state, self.has_generation) = (local.disk_state, local.has_generation);
        self.learn(&local.generations, log);
        let holder =
            |seat: ReplicaId| cx.peers.voters().iter().nth(seat.index()).unwrap_or(cx.id());
        log.set_hard_state(HardState {
            voted_for: local.hard_state.voted_for.map(holder),
            ..local.hard_state
        });
        result
    }

    pub(crate) fn learn(&mut self, theirs: &Generations, log: &mut Log) {
        let merged = self.generations.merged(theirs);
        if merged != self.generations {
            self.generations = merged;
            self.unsynced.push_back((log.writer.write(Record::Generations(merged)), merged));
        }
    }

    /// Makes an empty disk as it was before it had heard from any peer.
    pub(crate) fn clear_generations(&mut self, log: &mut Log) {
        *self = Self::new(self.disk_state, Generations::default(), self.last_block);
        log.writer.write(Record::Generations(self.generations));
    }

    /// The replica leaves its epoch as a trusted one, so whatever its disk had lost has been made good.
    pub(crate) fn forget_loss(&mut self) {
        if self.disk_state == DiskState::Stale {
            self.disk_state = DiskState::Unknown;
        }
    }

    /// Makes it count as rebooted, unless it counts as lost.
    pub(crate) fn void_boot_marker(&mut self, cx: &mut Context<'_>) {
        cx.command(Command::Log(LogJob::VoidBootMarker));
        if self.disk_state == DiskState::Current {
            self.disk_state = DiskState::Unknown;
        }
    }

    /// The log has entered an epoch.
    pub(crate) fn begin_epoch(&mut self, entry: &EpochEntry) {
        let last_block = Some(self.last_block).filter(|it| *it > entry.generation);
        *self = Self::new(
            self.disk_state,
            Generations::all(entry.generation),
            last_block.unwrap_or_default(),
        );
    }

    pub(crate) fn on_synced(&mut self, synced: WriteId) {
        while let Some((_, written)) = self.unsynced.pop_front_if(|(write, _)| *write <= synced) {
            self.durable = written;
        }
    }

    /// The operator says that this disk has lost nothing, because the cluster is new. All that was
    /// written before is synced first.
    pub(crate) fn accept(&mut self, log: &mut Log, cx: &mut Context<'_>) {
        if self.disk_state == DiskState::Stale {
            self.disk_state = DiskState::Unknown;
            log.writer.flush(cx);
            cx.command(Command::Log(LogJob::Accept));
        }
    }
}
