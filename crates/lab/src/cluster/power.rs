//! Machines that lose power and whose clocks go wrong, under the binary that is shipped.
//!
//! Killing a process loses nothing that the kernel has been given. So the lab preloads `power.c`,
//! which notes what has been added to each file since its last sync, at its end or in place of the
//! zeros that it ended in, and what names each directory had at its last sync. Once the process is
//! dead the lab takes the rest back. A directory keeps all its changes or none, and writes over other
//! data always survive: finer losses are the simulator's. It takes Linux, and elsewhere a power cut is
//! a reboot and clocks stay right.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io,
    os::unix::fs::{FileExt, MetadataExt, symlink},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::Result;
use kestrel_types::ReplicaId;

use super::{Cluster, remove_dir};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/power.so"));

/// The disk and the clock of one process at a time.
pub struct Machine {
    /// Where the library and its notes are, on the same file system as the disk.
    home: PathBuf,
    /// The directory that loses what is not synced, with all below it.
    disk: PathBuf,
}

/// What a power cut took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lost {
    /// From the ends of files.
    pub bytes: u64,
    /// Creations and removals in directories. A renaming is one of each.
    pub names: u64,
}

impl Machine {
    /// Makes a machine with a right clock, which keeps its own files in `home`.
    pub fn new(home: PathBuf, disk: PathBuf) -> Result<Self> {
        let machine = Self { home, disk };
        fs::create_dir_all(machine.notes())?;
        fs::write(machine.home.join("power.so"), LIBRARY)?;
        fs::write(machine.home.join("clock"), 0i32.to_ne_bytes())?;
        Ok(machine)
    }

    /// Makes a command run on this machine. The names that the disk has now count as synced.
    pub fn plug_in(&self, command: &mut Command) -> Result<()> {
        if !LIBRARY.is_empty() {
            command.env("LD_PRELOAD", self.home.join("power.so"));
            command.env("KESTREL_LAB_POWER", self.notes());
            command.env("KESTREL_LAB_CLOCK", self.home.join("clock"));
            remove_dir(&self.notes().join("names"))?;
            fs::create_dir(self.notes().join("names"))?;
            self.note_names(&self.disk)?;
        }
        Ok(())
    }

    /// Sets the wall clock this far ahead of the true time, at once and for every later process.
    pub fn set_clock(&self, error_ms: i32) -> Result<()> {
        let file = fs::File::options().write(true).open(self.home.join("clock"))?;
        Ok(file.write_all_at(&error_ms.to_ne_bytes(), 0)?)
    }

    /// Takes back what the process, which has ended, did not sync. Of so many bytes that a file has
    /// gained, or so many changes to a directory, `kept` says how many survive.
    pub fn cut_power(&self, mut kept: impl FnMut(u64) -> u64) -> Result<Lost> {
        let mut lost = Lost::default();
        for entry in fs::read_dir(self.notes())? {
            lost.bytes += lose_bytes(&entry?.path(), &mut kept)?;
        }
        if self.notes().join("names").exists() && self.disk.exists() {
            lost.names = self.lose_names(&self.disk, &mut kept)?;
        }
        remove_dir(&self.notes())?;
        fs::create_dir(self.notes())?;
        Ok(lost)
    }

    /// Does for a whole tree what `power.c` does for a directory that is synced.
    fn note_names(&self, dir: &Path) -> Result<()> {
        if !dir.exists() {
            return Ok(());
        }
        let note = self.synced_names(dir)?;
        fs::create_dir(&note)?;
        for (name, file) in names(dir)? {
            link(&dir.join(&name), &note.join(&name))?;
            if file.is_none() {
                self.note_names(&dir.join(name))?;
            }
        }
        Ok(())
    }

    fn lose_names(&self, dir: &Path, kept: &mut impl FnMut(u64) -> u64) -> Result<u64> {
        let note = self.synced_names(dir)?;
        let (synced, present) =
            (if note.exists() { names(&note)? } else { [].into() }, names(dir)?);
        let made =
            Vec::from_iter(present.iter().filter(|(name, it)| synced.get(*name) != Some(it)));
        let gone =
            Vec::from_iter(synced.iter().filter(|(name, it)| present.get(*name) != Some(it)));
        let (changes, mut lost) = ((made.len() + gone.len()) as u64, 0);
        if changes > 0 && kept(changes) < changes {
            for (name, file) in made {
                let remove = if file.is_some() { fs::remove_file } else { fs::remove_dir_all };
                remove(dir.join(name))?;
            }
            gone.iter().try_for_each(|(name, _)| link(&note.join(name), &dir.join(name)))?;
            lost = changes;
        }
        for (name, _) in names(dir)?.iter().filter(|(_, file)| file.is_none()) {
            lost += self.lose_names(&dir.join(name), kept)?;
        }
        Ok(lost)
    }

    fn synced_names(&self, dir: &Path) -> io::Result<PathBuf> {
        Ok(self.notes().join("names").join(dir.metadata()?.ino().to_string()))
    }

    fn notes(&self) -> PathBuf {
        self.home.join("notes")
    }
}

impl Cluster {
    /// Lets replicas that start from now on lose power, and have their clocks set. Their writes
    /// become slower.
    pub fn wire_power(&self) -> Result<()> {
        self.ids()
            .chain(self.observers().filter(|id| !self.ids().any(|it| it == *id)))
            .map(|id| self.machine(id))
            .try_for_each(|it| Machine::new(it.home, it.disk).map(drop))
    }

    /// No sync of this replica ends until its power is cut.
    pub fn jam_disk(&self, id: ReplicaId) -> Result<()> {
        Ok(fs::write(self.machine(id).notes().join("stuck"), [])?)
    }

    /// No write to this replica's history ends until its power is cut.
    pub fn hang_history(&self, id: ReplicaId) -> Result<()> {
        Ok(symlink("/history-", self.machine(id).notes().join("hung"))?)
    }

    /// No sync of this replica's history ends until its power is cut.
    pub fn jam_history(&self, id: ReplicaId) -> Result<()> {
        Ok(symlink("/history-", self.machine(id).notes().join("hung-syncs"))?)
    }

    /// No sync of this replica's snapshots ends until its power is cut.
    pub fn jam_snapshots(&self, id: ReplicaId) -> Result<()> {
        Ok(symlink("/snapshot-", self.machine(id).notes().join("hung-syncs"))?)
    }

    /// Reboots a replica, and [takes back](Machine::cut_power) what it had not synced.
    pub fn cut_power(&self, id: ReplicaId, kept: impl FnMut(u64) -> u64) -> Result<Lost> {
        if self.pid(id).is_none() {
            // Its disk may have been replaced since it ran.
            remove_dir(&self.machine(id).notes().join("names"))?;
        }
        self.reboot(id)?;
        self.machine(id).cut_power(kept)
    }

    /// Makes each of a replica's syncs take this much longer, until its power is cut.
    pub fn slow_syncs(&self, id: ReplicaId, delay: Duration) -> Result<()> {
        let note = self.machine(id).notes().join("slow");
        Ok(symlink(delay.as_millis().to_string(), note)?)
    }

    /// Sets a replica's wall clock this far ahead of the true time.
    pub fn set_clock(&self, id: ReplicaId, error_ms: i32) -> Result<()> {
        self.machine(id).set_clock(error_ms)
    }

    pub(super) fn plug_in(&self, id: ReplicaId, command: &mut Command) -> Result<()> {
        let machine = self.machine(id);
        if machine.home.exists() { machine.plug_in(command) } else { Ok(()) }
    }

    fn machine(&self, id: ReplicaId) -> Machine {
        Machine { home: self.sandbox.dir().join(format!("machine-{id}")), disk: self.data_dir(id) }
    }
}

/// Each entry of a directory with its inode, or with `None` if it is a directory itself.
fn names(dir: &Path) -> io::Result<BTreeMap<OsString, Option<u64>>> {
    let name = |entry: fs::DirEntry| {
        let metadata = entry.metadata()?;
        Ok((entry.file_name(), (!metadata.is_dir()).then(|| metadata.ino())))
    };
    fs::read_dir(dir)?.map(|entry| name(entry?)).collect()
}

/// A directory cannot be linked, so an empty one stands for it.
fn link(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() { fs::create_dir(to) } else { fs::hard_link(from, to) }
}

/// Cuts a file back, if this note is a link to one with unsynced bytes. Returns by how many.
fn lose_bytes(note: &Path, kept: &mut impl FnMut(u64) -> u64) -> io::Result<u64> {
    let Some((end, size)) = synced_extent(note) else { return Ok(0) };
    let bytes = fs::read(note)?;
    let Some(last) = bytes.iter().skip(end as usize).rposition(|byte| *byte != 0) else {
        return Ok(0);
    };
    let (file, unsynced) = (fs::File::options().write(true).open(note)?, last as u64 + 1);
    let kept = kept(unsynced);
    file.set_len(end + kept)?;
    file.set_len(size.max(end + kept))?;
    Ok(unsynced - kept)
}

/// Where a file's synced data ends, and its synced size. `None` if the entry is no link to a file.
fn synced_extent(entry: &Path) -> Option<(u64, u64)> {
    let text = fs::read_link(entry.with_added_extension("size")).ok()?;
    let (end, size) = text.to_str()?.split_once(' ')?;
    end.parse().ok().zip(size.parse().ok())
}
