//! A directory of the operating system's.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{Disk, File, Volume};

/// A real directory. What it creates, only its owner can read.
#[derive(Clone, Debug)]
pub struct RealDisk {
    path: Arc<Path>,
    /// The volumes whose directories the next sync must cover.
    unsynced: Arc<Mutex<BTreeSet<Volume>>>,
}

/// A file of a [`RealDisk`].
#[derive(Debug)]
pub struct RealFile {
    file: fs::File,
    path: PathBuf,
}

fn cannot<'a>(verb: &'a str, path: &'a Path) -> impl FnOnce(io::Error) -> io::Error + 'a {
    move |error| {
        // Whatever copes with a full disk must cope with a quota too.
        let is_at_quota = error.kind() == io::ErrorKind::QuotaExceeded;
        let kind = if is_at_quota { io::ErrorKind::StorageFull } else { error.kind() };
        let hint = if kind == io::ErrorKind::FileTooLarge { ", see `ulimit -f`" } else { "" };
        io::Error::new(kind, format!("cannot {verb} {}: {error}{hint}", path.display()))
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path).and_then(|directory| directory.sync_all()).map_err(cannot("sync", path))
}

fn names_in(path: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(path).map_err(cannot("list", path))? {
        names.extend(entry.map_err(cannot("list", path))?.file_name().into_string());
    }
    names.sort_unstable();
    Ok(names)
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl RealDisk {
    /// Opens the directory, making it and its parents if need be.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        let mut builder = fs::DirBuilder::new();
        builder.recursive(true).mode(0o700).create(&path).map_err(cannot("create", &path))?;
        path.ancestors().skip(1).take(missing).try_for_each(sync_directory)?;
        Ok(Self { path: path.into(), unsynced: Arc::default() })
    }

    /// Where the directory is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the file of this name is.
    pub fn path_of(&self, name: &str) -> PathBuf {
        match Volume::of_file(name) {
            Some(volume) => self.path.join(volume.directory()).join(name),
            None => self.path.join(name),
        }
    }

    /// Has `make` put a file of this name at the path that it is given. The next sync covers the name.
    pub fn make_with<T>(
        &self,
        name: &str,
        make: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        if let Some(directory) = Volume::of_file(name).map(|it| self.path.join(it.directory())) {
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory);
            made.map_err(cannot("create", &directory))?;
        }
        make(&self.path_of(name)).inspect(|_| self.note_change(name))
    }

    fn note_change(&self, name: &str) {
        Volume::of_file(name).inspect(|volume| _ = self.unsynced.lock().insert(*volume));
    }

    /// A volume's directory goes with its last file.
    fn note_removal(&self, name: &str) {
        self.note_change(name);
        Volume::of_file(name).inspect(|it| _ = fs::remove_dir(self.path.join(it.directory())));
    }

    fn open_with(&self, name: &str, options: &mut fs::OpenOptions) -> io::Result<RealFile> {
        let path = self.path_of(name);
        let file = options.read(true).open(&path).map_err(cannot("open", &path))?;
        Ok(RealFile { file, path })
    }
}

impl Disk for RealDisk {
    type File = RealFile;

    fn create(&self, name: &str) -> io::Result<RealFile> {
        self.remove(name)?;
        self.make_with(name, |_| {
            self.open_with(name, fs::OpenOptions::new().write(true).create_new(true).mode(0o600))
        })
    }

    fn open(&self, name: &str) -> io::Result<RealFile> {
        use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
        match self.open_with(name, fs::OpenOptions::new().write(true)) {
            // A backup may well be protected against writing. Any write will then fail.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                self.open_with(name, &mut fs::OpenOptions::new())
            }
            opened => opened,
        }
    }

    fn list_loose(&self) -> io::Result<Vec<String>> {
        let mut names = names_in(&self.path)?;
        names.retain(|name| Volume::of_directory(name).or(Volume::of_file(name)).is_none());
        Ok(names)
    }

    fn volumes(&self) -> io::Result<Vec<Volume>> {
        let names = names_in(&self.path)?;
        let volumes = BTreeSet::from_iter(names.iter().filter_map(|it| Volume::of_directory(it)));
        Ok(volumes.into_iter().collect())
    }

    fn list_volume(&self, volume: Volume) -> io::Result<Vec<String>> {
        let mut names =
            unless_absent(names_in(&self.path.join(volume.directory())))?.unwrap_or_default();
        names.retain(|name| Volume::of_file(name) == Some(volume));
        // A process that was killed may not have synced what this one now sees.
        self.unsynced.lock().insert(volume);
        Ok(names)
    }

    fn volume_stamp(&self, volume: Volume) -> io::Result<Option<u64>> {
        let path = self.path.join(volume.directory());
        let found = unless_absent(fs::metadata(&path)).map_err(cannot("measure", &path))?;
        Ok(found.map(|it| (it.mtime() as u64) << 30 | it.mtime_nsec() as u64))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.path_of(from);
        self.make_with(to, |to| fs::rename(&path, to).map_err(cannot("rename", &path)))?;
        self.note_removal(from);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_of(name);
        let removed = unless_absent(fs::remove_file(&path)).map_err(cannot("remove", &path))?;
        removed.inspect(|()| self.note_removal(name));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        // The lock is held throughout, or another thread's sync could end before these are durable.
        let mut unsynced = self.unsynced.lock();
        for volume in unsynced.iter() {
            unless_absent(sync_directory(&self.path.join(volume.directory())))?;
        }
        unsynced.clear();
        drop(unsynced);
        sync_directory(&self.path)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let found = rustix::fs::statvfs(&*self.path)?;
        Ok(found.f_bavail.saturating_mul(found.f_frsize))
    }

    fn free_files(&self) -> Option<u64> {
        let found = rustix::fs::statvfs(&*self.path).ok()?;
        (found.f_files > 0).then_some(found.f_favail)
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(cannot("measure", &self.path))?.len())
    }

    fn is_nameless(&self) -> io::Result<bool> {
        Ok(self.file.metadata().map_err(cannot("measure", &self.path))?.nlink() == 0)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(cannot("read", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let length = buffer.len();
        let buffers = &mut [io::IoSliceMut::new(buffer)];
        match preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT) {
            Ok(read) if read == length => Ok(true),
            Err(Errno::AGAIN) => Ok(false),
            // The file system may not know the flag. Any other error is left for this read to name.
            _ => self.read_at(offset, buffer).map(|()| true),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(cannot("write", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::INTR) => {
                super::write_zeros_up_to(self, size)
            }
            result => result.map_err(|error| cannot("allocate", &self.path)(error.into())),
        }
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).map_err(cannot("resize", &self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(cannot("sync", &self.path))
    }

    #[expect(clippy::disallowed_methods, reason = "the simulator has no real disk")]
    fn timed_sync(&self) -> io::Result<Duration> {
        let began = Instant::now();
        self.sync().map(|()| began.elapsed())
    }

    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither std nor rustix wraps sync_file_range")]
    fn start_sync(&self, bytes: std::ops::Range<u64>) {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
        let (offset, length) = (bytes.start as _, (bytes.end - bytes.start) as _);
        // SAFETY: the descriptor is open, and the call touches no memory of ours. With this flag
        // alone it leaves any write error for the next sync to report.
        unsafe { libc::sync_file_range(descriptor, offset, length, libc::SYNC_FILE_RANGE_WRITE) };
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, bytes: std::ops::Range<u64>) {
        advise(&self.file, bytes, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict(&self, bytes: std::ops::Range<u64>) {
        advise(&self.file, bytes, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(target_os = "linux")]
fn advise(file: &fs::File, bytes: std::ops::Range<u64>, advice: rustix::fs::Advice) {
    if let Some(length) = std::num::NonZeroU64::new(bytes.end - bytes.start) {
        _ = rustix::fs::fadvise(file, bytes.start, Some(length), advice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_counts_as_a_full_disk() {
        let error = cannot("write", Path::new("log"))(rustix::io::Errno::DQUOT.into());
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}
