//! When a history may forget a block, and when it may say that it lacks one.

use std::{ops::RangeInclusive, time::Duration};

use kestrel_store::{
    History, HistoryOptions, HistoryReader, Retention, SimDisk,
    history::{Extent, Unavailable},
};
use kestrel_types::{Height, ReplicaId};

use crate::{
    Mark,
    machine::Machine,
    violation::{Checked, ensure},
    world::World,
};

fn highest_lacking(history: &HistoryReader<SimDisk>) -> Height {
    history.gaps().last().map_or(history.extent().oldest.previous(), |gap| *gap.end())
}

fn lacks_all_through(history: &HistoryReader<SimDisk>) -> Height {
    let oldest = history.extent().oldest;
    let lowest = history.gaps().into_iter().next().filter(|gap| *gap.start() == oldest);
    lowest.map_or(oldest.previous(), |gap| *gap.end())
}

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
        let history = &self.process(replica).node.history;
        let (given_up, lacks) = (history.extent().oldest.previous(), highest_lacking(history));
        self.lacked[replica.index()] = self.lacked[replica.index()].max(lacks);
        self.given_up[replica.index()] = self.given_up[replica.index()].max(given_up);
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
        let Retention { bytes_max, age_max } = self.scenario.retention(replica);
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

    /// Whether a replica rightly keeps more than its retention by age asks, since its clock is behind
    /// the ledger's time. So is retention's own clock after a start from a block that was cut before a
    /// long pause, and it takes as long as that pause to catch up.
    fn is_retention_held_back(&self, replica: ReplicaId) -> bool {
        let Machine { wall, process, .. } = &self.machines[replica.index()];
        let newest = self.chain.header(self.chain.height()).map(|it| it.time);
        let is_behind = self.machines.iter().any(|machine| machine.wall.was_ever_wrong())
            && Some(wall.read(self.true_time())) < newest;
        let catches_up =
            self.long_pause.as_ref().zip(process.as_ref()).is_some_and(|(pause, it)| {
                pause.start < it.started && self.now() - it.started < pause.end - pause.start
            });
        self.scenario.retention(replica).age_max.is_some() && (is_behind || catches_up)
            || self.lags_for_an_old_reading(replica)
    }

    /// A retention clock also lags if its first reading of the wall clock after a pause is from before it.
    pub(crate) fn lags_for_an_old_reading(&self, replica: ReplicaId) -> bool {
        let process = self.machines[replica.index()].process.as_ref();
        self.scenario.retention(replica).age_max.is_some()
            && process.is_some_and(|it| it.paused_with_a_reading)
            && self
                .pause_beyond_timeout()
                .is_some_and(|it| self.now() < it.end + (it.end - it.start))
    }

    fn keeps_everything(&self, replica: ReplicaId) -> bool {
        self.scenario.retention(replica) == Retention::default()
    }

    /// However old its news of its peers, a replica may call a block too old only if it has given it up,
    /// and all others each have a retention or have at some time lacked that block or a later one.
    pub(crate) fn too_old_below(&self, replica: ReplicaId) -> Height {
        let process = self.machines[replica.index()].process.as_ref().expect("it is running");
        let own = process.node.history.extent().oldest;
        let bound = |id: ReplicaId| match id != replica && self.keeps_everything(id) {
            true => self.lacked[id.index()].next().min(own),
            false => own,
        };
        self.replicas().map(bound).min().unwrap_or(own)
    }

    /// It may say so of a number, but of no other read, in a gap of its own that all others have given up.
    pub(crate) fn expired_gaps(&self, replica: ReplicaId) -> Vec<RangeInclusive<Height>> {
        let process = self.machines[replica.index()].process.as_ref().expect("it is running");
        let others = self.replicas().filter(|id| *id != replica);
        let given_up = others.map(|id| self.given_up[id.index()]).min();
        let gaps = process.node.history.gaps().into_iter();
        gaps.filter(|gap| Some(*gap.end()) <= given_up).collect()
    }

    /// How many of the blocks that it has given up a replica gives the wrong answer for. It must refer
    /// clients elsewhere from the first block that a replica without retention holds. If `all_are_well`,
    /// it must call the rest too old: floors under the same setting do not count.
    pub(crate) fn misjudged_blocks(
        &self,
        history: &HistoryReader<SimDisk>,
        all_are_well: bool,
    ) -> u64 {
        let keepers = self.replicas().filter(|id| self.keeps_everything(*id));
        let keepers = keepers.flat_map(|id| &self.machines[id.index()].process);
        let kept_above = keepers.map(|it| lacks_all_through(&it.node.history)).min();
        let laggards = self.replicas().filter(|id| self.is_retention_held_back(*id));
        let laggards = laggards.flat_map(|id| &self.machines[id.index()].process);
        let held_above = laggards.map(|it| lacks_all_through(&it.node.history)).min();
        let is_right = |height: &u64| {
            let is_held = held_above.is_some_and(|lacking| *height > lacking.0);
            let is_kept = kept_above.is_some_and(|lacking| *height > lacking.0);
            match history.stored([*height]).next() {
                Some(Err(Unavailable::Elsewhere(_))) => is_kept || is_held || !all_are_well,
                Some(Err(Unavailable::Expired { .. })) => !is_kept,
                _ => false,
            }
        };
        (1..history.extent().oldest.0).filter(|height| !is_right(height)).count() as u64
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
                needed < *oldest && *oldest <= self.too_old_below(replica)
            }
            Unavailable::Elsewhere(height) => needed.max(*height) < history.extent().oldest,
            // A block's proof may lie beyond the newest that has been archived.
            Unavailable::Missing(height) => {
                machine.taint.damaged
                    || *height > history.newest()
                    || history.gaps().iter().any(|gap| gap.contains(height))
            }
            Unavailable::Unreadable(_) => false,
        };
        ensure!(is_true, Durable, "replica {replica} cannot read from block {needed} on: {why}");
        if matches!(why, Unavailable::Elsewhere(_))
            && !self.keeps_everything(replica)
            && self.replicas().any(|id| self.keeps_everything(id))
        {
            self.marks.hit(Mark::KeptElsewhere);
        }
        Ok(())
    }
}
