//! When a history may forget a block, and when it may say that it lacks one.

use std::time::Duration;

use kestrel_store::{
    History, HistoryOptions, Retention,
    history::{Extent, Unavailable},
};
use kestrel_types::{Height, ReplicaId};

use crate::{
    violation::{Checked, ensure},
    world::World,
};

impl World {
    /// The size of a replica's history, less all that has ever been written to its disk. Adding what
    /// has been written by some later moment bounds the history's size at any time in between.
    pub(crate) fn history_baseline(&self, replica: ReplicaId) -> i64 {
        let machine = &self.machines[replica.index()];
        let held = machine.process.as_ref().map_or(0, |it| it.node.history.extent().bytes);
        held as i64 - machine.disk.bytes_written() as i64
    }

    /// A history gives up blocks only if they are too old, if it is too large, or if another has
    /// rightly given them up. `baseline` was taken before its worker ran.
    pub(crate) fn check_retention(&mut self, replica: ReplicaId, baseline: i64) -> Checked {
        let given_up = self.process(replica).node.history.extent().oldest.previous();
        let bytes = baseline + self.machines[replica.index()].disk.bytes_written() as i64;
        self.check_floor(replica, given_up, bytes)
    }

    /// What a start would find in a replica's history, if retention can change that.
    pub(crate) fn history_on_disk(&self, replica: ReplicaId) -> Option<Extent> {
        let disk =
            self.scenario.history_expires().then(|| self.machines[replica.index()].disk.copy());
        Some(History::open(disk?, HistoryOptions::default()).ok()?.reader().extent())
    }

    /// The same holds of a start, whether or not it got to its end.
    pub(crate) fn check_retention_at_start(
        &mut self,
        replica: ReplicaId,
        before: Option<Extent>,
    ) -> Checked {
        let Some((before, after)) = before.zip(self.history_on_disk(replica)) else {
            return Ok(());
        };
        self.check_floor(replica, after.oldest.previous(), before.bytes as i64)
    }

    fn check_floor(&mut self, replica: ReplicaId, given_up: Height, bytes: i64) -> Checked {
        if given_up <= self.past_retention {
            return Ok(());
        }
        let Retention { bytes_max, age_max } = self.scenario.retention();
        let time = |height| self.chain.header(height).map(|it| Duration::from_micros(it.time.0));
        let age = time(self.chain.height()).zip(time(given_up)).map(|(now, then)| now - then);
        ensure!(
            age_max.is_some_and(|max| age > Some(max))
                || bytes_max.is_some_and(|max| bytes > max as i64),
            Durable,
            "replica {replica} gave up block {given_up} at the age of {age:?}, with {bytes} bytes at most"
        );
        self.past_retention = given_up;
        Ok(())
    }

    /// A read of the blocks from `needed` on has failed. Only a gap, damage or retention excuses that.
    pub(super) fn check_excuse(
        &mut self,
        replica: ReplicaId,
        needed: Height,
        why: &Unavailable,
    ) -> Checked {
        let (history, machine) =
            (self.process(replica).node.history.clone(), &self.machines[replica.index()]);
        let is_true = match why {
            Unavailable::Expired { oldest } => {
                needed < *oldest && *oldest == history.extent().oldest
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
