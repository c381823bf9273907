//! Gives the space of removed files back a little at a time.
//!
//! Closing a removed file frees all its blocks at once. A file system that passes that on to the
//! device holds up every sync meanwhile, the log's among them.

use std::{collections::VecDeque, io, time::Duration};

use kestrel_store::File;

use crate::budget::{FREED_PER_BYTE, Turns};

/// What one step frees on a busy disk,
const STEP_BYTES_MIN: u64 = 512 << 10;
/// unless that would leave more steps than this: freeing must keep up with any load.
const STEPS_MAX: u64 = 256;

pub(super) struct Shredder<F> {
    /// With the size that each has left.
    files: VecDeque<(F, u64)>,
    turns: Turns,
}

impl<F: File> Shredder<F> {
    pub(super) fn new(turns: Turns) -> Self {
        Self { files: VecDeque::new(), turns }
    }

    /// Takes a file whose name is durably gone. One that has another name is somebody's copy.
    pub(super) fn take(&mut self, file: F) -> io::Result<()> {
        if file.is_nameless()? {
            let bytes = file.size()?;
            self.files.push_back((file, bytes));
        }
        Ok(())
    }

    /// Takes a step if it is its turn or the disk is short of room, and says when the next is due.
    pub(super) fn work(&mut self, now: Duration, is_short: bool) -> io::Result<Option<Duration>> {
        let due = |turns: &Turns| if is_short { now } else { turns.next() };
        if now >= due(&self.turns) {
            let backlog_bytes: u64 = self.files.iter().map(|(_, bytes)| bytes).sum();
            let usual_bytes = STEP_BYTES_MIN * self.turns.slice_scale() as u64;
            let mut step_bytes = usual_bytes.max(backlog_bytes / STEPS_MAX);
            self.turns.spend(now, step_bytes.min(backlog_bytes) / FREED_PER_BYTE);
            while let Some((_, bytes)) = self.files.pop_front_if(|(_, bytes)| *bytes <= step_bytes)
            {
                step_bytes -= bytes;
            }
            if let Some((file, bytes)) = self.files.front_mut() {
                *bytes -= step_bytes;
                file.resize(*bytes)?;
            }
        }
        Ok((!self.files.is_empty()).then(|| due(&self.turns)))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::{Disk, RealDisk};

    use super::*;

    #[test]
    fn a_file_goes_in_steps_and_a_linked_copy_stays_whole() {
        let directory = tempfile::tempdir().unwrap();
        let disk = RealDisk::new(directory.path()).unwrap();
        let mut shredder = Shredder::new(crate::budget::Budget::default().turns());
        let [_, spy] = ["linked", "lone"].map(|name| {
            disk.create(name).unwrap().resize(3 * STEP_BYTES_MIN).unwrap();
            disk.open(name).unwrap()
        });
        std::fs::hard_link(disk.path().join("linked"), disk.path().join("copy")).unwrap();
        for name in ["linked", "lone"] {
            let file = disk.open(name).unwrap();
            disk.remove(name).unwrap();
            shredder.take(file).unwrap();
        }
        let second = shredder.work(Duration::ZERO, false).unwrap().unwrap();
        assert_eq!(shredder.work(second / 2, false).unwrap(), Some(second));
        assert_eq!(spy.size().unwrap(), 2 * STEP_BYTES_MIN);
        assert_eq!(shredder.work(second, false).unwrap(), Some(2 * second));
        assert_eq!(spy.size().unwrap(), STEP_BYTES_MIN);
        assert_eq!(shredder.work(second, true).unwrap(), None, "a short disk does not wait");
        assert_eq!(disk.open("copy").unwrap().size().unwrap(), 3 * STEP_BYTES_MIN);
    }
}
