//! When a history may forget a block, and when it may say that it lacks one.

use kestrel_store::{History, HistoryOptions, HistoryReader, SimDisk, history::Unavailable};
use kestrel_types::{Height, ReplicaId};

use crate::{
    Mark,
    violation::{Checked, ensure},
    world::World,
};

impl World {
    /// A history gives up nothing from the final floor on. Its first height counts what it has deleted.
    pub(crate) fn check_retention(&mut self, replica: ReplicaId) -> Checked {
        let history = self.process(replica).node.history.clone();
        let is_new = history.oldest_needed() > self.chain.genesis().next();
        if is_new {
            self.marks.hit(Mark::HistoryTrimmed);
        }
        self.check_floor(replica, history.extent().oldest)
    }

    /// The same holds of what a start leaves on the disk, whether or not it got to its end.
    pub(crate) fn check_retention_at_start(&self, replica: ReplicaId) -> Checked {
        let disk = self.scenario.history_expires().then(|| self.machine(replica).disk.copy());
        let history = disk.and_then(|disk| History::open(disk, HistoryOptions::default()).ok());
        history.map_or(Ok(()), |it| self.check_floor(replica, it.reader().extent().oldest))
    }

    fn check_floor(&self, replica: ReplicaId, oldest: Height) -> Checked {
        let floor = self.chain.floor();
        ensure!(
            oldest <= floor,
            Durable,
            "replica {replica} gave up all below {oldest}, and the floor is {floor}"
        );
        Ok(())
    }

    /// A replica may call a block too old only below a final floor that it knows of.
    pub(crate) fn too_old_below(&self, replica: ReplicaId) -> Height {
        let process = self.machine(replica).process.as_ref().expect("it is running");
        process.node.history.extent().oldest.min(self.chain.floor())
    }

    /// How many blocks below the final floor a replica does not call too old.
    pub(crate) fn misjudged_blocks(&self, history: &HistoryReader<SimDisk>) -> u64 {
        let oldest = self.chain.floor();
        let is_right =
            |height: &u64| history.block(Height(*height)) == Err(Unavailable::Expired { oldest });
        (1..oldest.0).filter(|height| !is_right(height)).count() as u64
    }

    /// A read of the blocks from `needed` on has failed. Only a gap, damage or the floor excuses that.
    pub(super) fn check_excuse(
        &mut self,
        replica: ReplicaId,
        needed: Height,
        why: &Unavailable,
    ) -> Checked {
        let (history, machine) =
            (self.process(replica).node.history.clone(), self.machine(replica));
        let is_true = match why {
            Unavailable::Expired { oldest } => {
                needed < *oldest && *oldest <= self.too_old_below(replica)
            }
            // A block's proof may lie beyond the newest that has been archived.
            Unavailable::Missing(height) => {
                machine.taint.damaged
                    || *height > history.newest()
                    || history.gaps().iter().any(|gap| gap.contains(height))
            }
            Unavailable::Unreadable(_) => false,
        };
        ensure!(is_true, Durable, "replica {replica} cannot read from block {needed} on: {why}");
        Ok(())
    }
}
