//! A replica's machine: what outlasts its processes, and the truth about its disk.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use kestrel_replica::TrustedBy;
use kestrel_store::{Disk, SimDisk};
use kestrel_types::{Digest, DiskState, Executed, Header, Height, Incarnation, ReplicaId, Term};

use crate::{
    event_queue::Moment,
    nemesis::Fault,
    oracle::{Custody, Excuses, Word},
    process::{Process, WorkerThread},
    raw_clock::RawClock,
    rng::Rng,
    wall_clock::WallClock,
};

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
    /// The machine was restored from a snapshot with its memory.
    Resumed,
    Damaged,
    /// The replica ran on another host meanwhile, and was perhaps trusted there.
    LeftBehind {
        superseded: bool,
    },
}

/// Damage that may show itself at any later start, and travels with copies of the disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taint {
    pub(crate) damaged: bool,
    pub(crate) wrong_headers: bool,
    /// The highest block at which a chain of wrong headers began.
    wrong_from: Height,
    /// The term that the machine led when it was restored. A later process may be the first to execute those blocks.
    pub(crate) orphans_term: Option<Term>,
}

/// A host that the replica has left, and that has not rebooted since.
pub(crate) struct FormerHost {
    disk: SimDisk,
    marker: SimDisk,
    boot: u32,
    taint: Taint,
    /// Whether the replica has been trusted on another host since.
    superseded: bool,
}

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) process: Option<Process>,
    pub(crate) disk: SimDisk,
    pub(crate) boot_marker: SimDisk,
    /// Copies of the disk and of the boot marker.
    pub(crate) backup: Option<(SimDisk, SimDisk, Taint)>,
    pub(crate) former_host: Option<FormerHost>,
    /// How often it has been given a new key.
    pub(crate) rotations: u8,
    /// Each of its processes so far, with its boot and the first process of its tenure.
    tenures: Vec<(Incarnation, u32, Incarnation)>,
    /// Counts its processes.
    pub(crate) lives: u32,
    /// Names the present boot of its present host.
    pub(crate) boot: u32,
    /// What the monotonic clock of its present process said at the start. A run is too short for a
    /// life to last long, so this is what lets an old life's times lie hours beyond a new one's.
    pub(crate) monotonic_start: Duration,
    pub(crate) wall: WallClock,
    pub(crate) raw: RawClock,
    pub(crate) excuses: Excuses,
    /// The fault that its disks have been set up for, and what dies of it.
    pub(crate) failing: Option<(Fault, Death)>,
    /// The one worker whose syncs fail.
    pub(crate) failing_thread: Option<WorkerThread>,
    /// Nobody starts it again.
    pub(crate) abandoned: bool,
    /// What its replica has told the others, in all its lives.
    pub(crate) word: Word,
    pub(crate) custody: Custody,
    /// By their headers: blocks that it cut after a restore, in the places of blocks that it had forgotten. That
    /// cannot be helped. No other replica may take them, and it must have dropped them when it recovers.
    pub(crate) orphans: BTreeMap<Digest, Arc<Executed>>,
    pub(crate) taint: Taint,
    /// How its disk went back since the replica was last trusted.
    loss: Option<Loss>,
    /// Whether its disk went back since all replicas were last trusted at once, and in touch.
    lost_lately: bool,
    ever_trusted: bool,
}

impl Machine {
    /// Whether its disk holds all that it ever synced, so that an operator could vouch for it.
    pub(crate) fn is_intact(&self) -> bool {
        self.ever_trusted && self.loss.is_none() && !self.is_tainted()
    }

    /// Whether its disk holds these bytes durably, or did until it was damaged under the present
    /// process. A process that starts after the damage must notice it.
    pub(crate) fn has_synced(&self, bytes: &[u8]) -> bool {
        let earlier = self.process.iter().flat_map(|process| &process.before_damage);
        [&self.disk].into_iter().chain(earlier).any(|disk| disk.holds_durably(bytes))
    }

    /// Whether `kestrel bootstrap` would still name this disk.
    pub(crate) fn has_its_first_disk(&self) -> bool {
        !self.ever_trusted && self.loss.is_none()
    }

    /// Whether it uses up one of the disks that the guarantees allow to go back.
    pub(crate) fn counts_as_lost(&self) -> bool {
        self.lost_lately || self.is_tainted() || self.is_memory_in_doubt()
    }

    fn is_tainted(&self) -> bool {
        self.taint.damaged || self.taint.wrong_headers
    }

    /// Its replica is trusted again. Returns what it has come back from.
    pub(crate) fn regain_trust(&mut self, by: TrustedBy) -> Option<Loss> {
        self.ever_trusted = true;
        (self.orphans, self.taint.orphans_term) = Default::default();
        self.former_host.iter_mut().for_each(|host| host.superseded = true);
        match self.loss {
            // The disk still lacks what was synced on the other host, and a peer may yet say so.
            Some(Loss::LeftBehind { .. } | Loss::Resumed) if by == TrustedBy::BootMarker => {
                self.loss
            }
            _ => self.loss.take(),
        }
    }

    /// Whether the replica has been trusted on another host since it left this disk behind. The
    /// disk counts as recovered from here on.
    pub(crate) fn take_superseded(&mut self) -> bool {
        match &mut self.loss {
            Some(Loss::LeftBehind { superseded }) => mem::take(superseded),
            _ => false,
        }
    }

    /// Whether it has returned to a disk that it left behind, and has not recovered since.
    pub(crate) fn is_on_former_host(&self) -> bool {
        matches!(self.loss, Some(Loss::LeftBehind { .. }))
    }

    /// A process has started. With a valid boot marker, it continues the tenure of the last on this boot.
    pub(crate) fn note_life(&mut self, life: Incarnation, disk_state: DiskState) {
        let last = self.tenures.iter().rfind(|(_, boot, _)| *boot == self.boot);
        let first = last.filter(|_| disk_state == DiskState::Current).map_or(life, |it| it.2);
        self.tenures.push((life, self.boot, first));
    }

    pub(crate) fn tenure_of(&self, life: Incarnation) -> Option<Incarnation> {
        self.tenures.iter().find(|it| it.0 == life).map(|it| it.2)
    }

    /// Its replica has been current as an observer, and so owes nothing that its disk may have lost.
    pub(crate) fn note_current(&mut self) {
        self.ever_trusted = true;
        self.loss.take_if(|loss| *loss != Loss::Resumed);
    }

    /// Its next process runs under a boot id that no earlier one had.
    pub(crate) fn reboot(&mut self) {
        self.boot = self.lives;
    }

    /// Moves the stopped replica to a new host, with a copy of its disk.
    pub(crate) fn move_away(&mut self) {
        let copy = self.disk.copy();
        self.leave_for(copy, SimDisk::new());
        self.reboot();
    }

    /// Returns the stopped replica to the host that it last left.
    pub(crate) fn move_back(&mut self) {
        if let Some(FormerHost { disk, marker, boot, taint, superseded }) = self.former_host.take()
        {
            self.leave_for(disk, marker);
            (self.boot, self.taint) = (boot, taint);
            self.go_back(Loss::LeftBehind { superseded });
        }
    }

    fn leave_for(&mut self, disk: SimDisk, marker: SimDisk) {
        self.former_host = Some(FormerHost {
            disk: mem::replace(&mut self.disk, disk),
            marker: mem::replace(&mut self.boot_marker, marker),
            boot: self.boot,
            taint: self.taint,
            superseded: false,
        });
    }

    pub(crate) fn was_ever_trusted(&self) -> bool {
        self.ever_trusted
    }

    /// All replicas are trusted at once, and in touch with each other.
    pub(crate) fn forgive(&mut self) {
        self.lost_lately = false;
    }

    pub(crate) fn repair_disks(&mut self) {
        self.disk.heal();
        self.boot_marker.heal();
        (self.failing, self.failing_thread) = (None, None);
    }

    pub(crate) fn back_up(&mut self) {
        self.backup = Some((self.disk.copy(), self.boot_marker.copy(), self.taint));
    }

    /// An image of the whole machine brings back a boot marker that was kept on a real disk.
    pub(crate) fn restore(&mut self, whole_image: bool) {
        if let Some((disk, marker, taint)) = self.backup.take() {
            if whole_image {
                self.boot_marker = marker;
            }
            self.replace_disk(disk, Loss::Restored);
            self.taint = taint;
        }
    }

    /// Takes the stopped machine back to `past`, which is how it was at the start of the `lost` time.
    pub(crate) fn resume(&mut self, past: Self, lost: Range<Moment>) {
        (self.process, self.abandoned) = (past.process, false);
        (self.disk, self.taint) = (past.disk, past.taint);
        self.taint.orphans_term = self.process.as_ref().and_then(|process| process.led);
        (self.boot_marker, self.boot) = (past.boot_marker, past.boot);
        (self.monotonic_start, self.raw) = (past.monotonic_start, past.raw);
        self.excuses = past.excuses;
        self.raw.pause(lost.start, lost.end);
        self.process
            .iter_mut()
            .for_each(|process| process.resume(lost.end - lost.start, lost.start));
        self.repair_disks();
        self.go_back(Loss::Resumed);
    }

    /// Its replica may forget what it has signed, or give it up, until it has recovered.
    pub(crate) fn doubt_memory(&mut self) {
        self.go_back(self.loss.filter(|_| self.is_on_former_host()).unwrap_or(Loss::Resumed));
    }

    /// Whether it has been restored with its memory, and has not recovered since.
    pub(crate) fn is_memory_in_doubt(&self) -> bool {
        self.loss == Some(Loss::Resumed)
    }

    pub(crate) fn replace_disk(&mut self, disk: SimDisk, loss: Loss) {
        (self.disk, self.taint) = (disk, Taint::default());
        self.go_back(loss);
    }

    /// Returns the name of the damaged file.
    pub(crate) fn damage(&mut self, fault: Fault, rng: &mut Rng) -> Option<String> {
        if let Some(process) = &mut self.process {
            process.before_damage.push(self.disk.durable());
        }
        let file = if fault == Fault::FlipBit {
            self.disk.flip_any_bit(rng.any())?
        } else {
            let file = rng.shuffled(self.disk.list().ok()?).pop()?;
            self.disk.remove(&file).ok()?;
            file
        };
        if let Some(process) = &mut self.process {
            process.has_damaged_snapshot |=
                process.transfer.is_some() && file.starts_with("snapshot");
        }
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

    /// Makes a header wrong, and the child of its parent's wrong one, as a faulty build would.
    pub(crate) fn miscompute(&mut self, header: &mut Header, replica: ReplicaId) {
        let known = &mut self.process.as_mut().expect("it is running").wrong_headers;
        let right = header.hash();
        let (parent, from) =
            known.get(&header.parent).copied().unwrap_or((header.parent, header.height));
        header.parent = parent;
        header.state.0[replica.index()] ^= 1;
        known.insert(right, (header.hash(), from));
        self.taint.wrong_from = self.taint.wrong_from.max(from);
    }

    /// Wrong headers do no harm once a start finds them overruled by a certificate. Returns whether
    /// this one does.
    pub(crate) fn forget_wrong_headers(&mut self, final_height: Height) -> bool {
        final_height >= self.taint.wrong_from && mem::take(&mut self.taint.wrong_headers)
    }

    fn go_back(&mut self, loss: Loss) {
        (self.loss, self.lost_lately) = (Some(loss), true);
        self.custody = Custody::default();
    }
}
