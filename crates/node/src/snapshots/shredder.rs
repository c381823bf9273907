//! Gives the space of removed files back a little at a time.
//!
//! Closing a removed file frees all its blocks at once. A file system that passes that on to the
//! device holds up every sync meanwhile, the log's among them.

use std::{collections::VecDeque, io, time::Duration};

use kestrel_store::File;

/// What one step frees,
const STEP_BYTES_MIN: u64 = 512 << 10;
/// unless that would leave more steps than this: freeing must keep up with any load.
const STEPS_MAX: u64 = 256;
const PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Shredder<F> {
    /// With the size that each has left.
    files: VecDeque<(F, u64)>,
    rest_until: Duration,
}

impl<F: File> Shredder<F> {
    pub(super) fn new() -> Self {
        Self { files: VecDeque::new(), rest_until: Duration::ZERO }
    }

    /// Takes a file whose name is durably gone. One that has another name is somebody's copy.
    pub(super) fn take(&mut self, file: F) -> io::Result<()> {
        if file.is_nameless()? {
            let bytes = file.size()?;
            self.files.push_back((file, bytes));
        }
        Ok(())
    }

    /// Takes a step if one is due, and says when the next is.
    pub(super) fn work(&mut self, now: Duration) -> io::Result<Option<Duration>> {
        if now >= self.rest_until {
            let backlog_bytes: u64 = self.files.iter().map(|(_, bytes)| bytes).sum();
            let mut step_bytes = STEP_BYTES_MIN.max(backlog_bytes / STEPS_MAX);
            while let Some((_, bytes)) = self.files.pop_front_if(|(_, bytes)| *bytes <= step_bytes)
            {
                step_bytes -= bytes;
            }
            if let Some((file, bytes)) = self.files.front_mut() {
                *bytes -= step_bytes;
                file.resize(*bytes)?;
            }
            self.rest_until = now + PAUSE;
        }
        Ok((!self.files.is_empty()).then_some(self.rest_until))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::{Disk, RealDisk};

    use super::*;

    #[test]
    fn a_file_goes_in_steps_and_a_linked_copy_stays_whole() {
        let directory = tempfile::tempdir().unwrap();
        let (disk, mut shredder) = (RealDisk::new(directory.path()).unwrap(), Shredder::new());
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
        for (now, due, steps_left) in [(PAUSE, 2, 2), (PAUSE * 3 / 2, 2, 2), (PAUSE * 2, 3, 1)] {
            assert_eq!(shredder.work(now).unwrap(), Some(PAUSE * due));
            assert_eq!(spy.size().unwrap(), steps_left * STEP_BYTES_MIN);
        }
        assert_eq!(shredder.work(PAUSE * 3).unwrap(), None);
        assert_eq!(disk.open("copy").unwrap().size().unwrap(), 3 * STEP_BYTES_MIN);
    }
}
