//! A replica's machine: what outlasts its processes, and the truth about its disk.

use std::time::Duration;

use kestrel_store::{Disk, SimDisk};

use crate::{dice::Dice, nemesis::Fault, oracle::Word, process::Process};

/// What stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Death {
    Process,
    Machine,
}

/// How a disk went back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    Emptied,
    Restored,
    Damaged,
}

/// Damage that may show itself at any later start, and travels with copies of the disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taint {
    pub(crate) damaged: bool,
    pub(crate) wrong_headers: bool,
}

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) process: Option<Process>,
    pub(crate) disk: SimDisk,
    pub(crate) witness: SimDisk,
    pub(crate) backup: Option<(SimDisk, Taint)>,
    /// Counts its processes.
    pub(crate) lives: u32,
    /// Counts its power losses.
    pub(crate) boots: u32,
    /// What the monotonic clock of its present process said at the start. A run is too short for a
    /// life to last long, so this is what lets an old life's times lie hours beyond a new one's.
    pub(crate) monotonic_start: Duration,
    /// How far its wall clock is ahead.
    pub(crate) wall_offset: Duration,
    /// The fault that its disks have been set up for, and what dies of it.
    pub(crate) failing: Option<(Fault, Death)>,
    /// Nobody starts it again.
    pub(crate) abandoned: bool,
    /// What its replica has told the others, in all its lives.
    pub(crate) word: Word,
    pub(crate) taint: Taint,
    /// How its disk went back since the replica was last trusted.
    loss: Option<Loss>,
    /// Whether its disk went back since all replicas were last trusted at once.
    lost_lately: bool,
    ever_trusted: bool,
}

impl Machine {
    /// Whether its disk holds all that it ever synced, so that an operator could vouch for it.
    pub(crate) fn is_intact(&self) -> bool {
        self.ever_trusted && self.loss.is_none() && !self.is_tainted()
    }

    /// Whether it uses up one of the disks that the guarantees allow to go back.
    pub(crate) fn counts_as_lost(&self) -> bool {
        self.lost_lately || self.is_tainted()
    }

    fn is_tainted(&self) -> bool {
        self.taint.damaged || self.taint.wrong_headers
    }

    /// Its replica is trusted again. Returns what it has come back from.
    pub(crate) fn regain_trust(&mut self) -> Option<Loss> {
        self.ever_trusted = true;
        self.loss.take()
    }

    pub(crate) fn was_ever_trusted(&self) -> bool {
        self.ever_trusted
    }

    /// All replicas are trusted at once.
    pub(crate) fn forgive(&mut self) {
        self.lost_lately = false;
    }

    pub(crate) fn mend_disks(&mut self) {
        self.disk.heal();
        self.witness.heal();
        self.failing = None;
    }

    pub(crate) fn back_up(&mut self) {
        self.backup = Some((self.disk.copy(), self.taint));
    }

    pub(crate) fn restore(&mut self) {
        if let Some((disk, taint)) = self.backup.take() {
            self.replace_disk(disk, Loss::Restored);
            self.taint = taint;
        }
    }

    pub(crate) fn replace_disk(&mut self, disk: SimDisk, loss: Loss) {
        (self.disk, self.taint) = (disk, Taint::default());
        self.go_back(loss);
    }

    /// Returns the name of the damaged file.
    pub(crate) fn damage(&mut self, fault: Fault, dice: &mut Dice) -> Option<String> {
        let file = if fault == Fault::FlipBit {
            self.disk.flip_any_bit(dice.any())?
        } else {
            let file = dice.shuffled(self.disk.list().ok()?).pop()?;
            self.disk.remove(&file).ok()?;
            file
        };
        self.taint.damaged = true;
        self.go_back(Loss::Damaged);
        Some(file)
    }

    /// Makes the present process compute wrong digests.
    pub(crate) fn condemn(&mut self) {
        self.taint.wrong_headers = true;
        if let Some(process) = &mut self.process {
            process.miscomputes = true;
        }
    }

    fn go_back(&mut self, loss: Loss) {
        (self.loss, self.lost_lately) = (Some(loss), true);
    }
}
