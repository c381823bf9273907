//! One flat directory of files: all that a replica asks of its operating system.
//!
//! Nothing is durable until it is synced. A file's bytes need [`File::sync`]; its name, and the
//! loss of a name, need [`Disk::sync`]. Power loss keeps any part of the rest, in any order.
//!
//! A long history has millions of files, which take seconds to list. So those with certain names belong to
//! [volumes](Volume), and the others can be listed without them.

mod real;
mod sim;
mod volume;

use std::{io, ops::Range, time::Duration};

pub use real::{RealDisk, RealFile};
pub use sim::{SimDisk, SimFile};
pub use volume::Volume;

/// A directory. Clones share it. Every error says what was being done to which file.
pub trait Disk: Clone + Send + Sync + 'static {
    /// One of its files, open for reading and writing.
    type File: File;

    /// Makes an empty file, in place of any that has this name.
    fn create(&self, name: &str) -> io::Result<Self::File>;

    /// Opens a file, or fails with [`io::ErrorKind::NotFound`].
    fn open(&self, name: &str) -> io::Result<Self::File>;

    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.list_loose()?;
        for volume in self.volumes()? {
            names.extend(self.list_volume(volume)?);
        }
        names.sort_unstable();
        Ok(names)
    }

    /// The names of the files that are in no volume, sorted.
    fn list_loose(&self) -> io::Result<Vec<String>>;

    /// The volumes that may have files, sorted.
    fn volumes(&self) -> io::Result<Vec<Volume>>;

    /// The names of a volume's files, sorted.
    fn list_volume(&self, volume: Volume) -> io::Result<Vec<String>>;

    /// A number that changes when a volume gains or loses a name, unless that follows within a tick of the system's
    /// clock. `None` if there is no such volume.
    fn volume_stamp(&self, volume: Volume) -> io::Result<Option<u64>>;

    /// Atomically gives a file another name, in place of any file that has it.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a name, if it is there. Whoever has the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes every creation, renaming and removal so far durable.
    fn sync(&self) -> io::Result<()>;

    /// About how much more can be written.
    fn free_bytes(&self) -> io::Result<u64>;

    /// How many more files can be created, if the file system counts its inodes.
    fn free_files(&self) -> Option<u64> {
        None
    }

    /// The whole of a file, if there is one.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.open(name) {
            Ok(file) => file.read_vec(0, file.size()? as usize).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Durably gives a file these contents. A crash leaves the old ones or the new.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync()
    }
}

/// An open file. It has no cursor, so any number of threads may use it at once.
pub trait File: Send + Sync + 'static {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// Whether its last name, in any directory, has been removed.
    fn is_nameless(&self) -> io::Result<bool>;

    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// As [`File::read_at`], but says `false` instead of waiting for the disk, where the system can tell.
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read_at(offset, buffer).map(|()| true)
    }

    /// Writes all of `bytes`, growing the file if need be.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file, or grows it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;

    /// Grows it to this size, and makes sure of the space, which [`File::resize`] does not.
    fn allocate(&self, size: u64) -> io::Result<()> {
        write_zeros_up_to(self, size)
    }

    /// Makes its bytes and its length durable. After a failure nothing is known of either.
    fn sync(&self) -> io::Result<()>;

    /// As [`File::sync`], and says how long it took.
    fn timed_sync(&self) -> io::Result<Duration>;

    /// Starts these bytes on their way to the disk, so that a later sync has less to wait for. It
    /// promises nothing.
    fn start_sync(&self, _bytes: Range<u64>) {}

    /// Starts these bytes on their way from the disk, so that a later read has less to wait for.
    fn prefetch(&self, _bytes: Range<u64>) {}

    /// Says that these synced bytes will not be read soon, so that the system's cache can drop them.
    fn evict(&self, _bytes: Range<u64>) {}

    /// Reads exactly `length` bytes.
    fn read_vec(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }
}

fn write_zeros_up_to(file: &(impl File + ?Sized), size: u64) -> io::Result<()> {
    const STEP_BYTES: u64 = 1 << 20;
    let mut offsets = (file.size()?..size).step_by(STEP_BYTES as usize);
    offsets.try_for_each(|at| file.write_at(at, &vec![0; STEP_BYTES.min(size - at) as usize]))
}
