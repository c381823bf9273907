//! A directory in memory that fails as real ones do, only more often and on demand.
//!
//! It is as harsh as the contract of [`Disk`] allows: of what was not synced, power loss keeps any
//! sectors and any changes of name, whatever their order. Equal seeds give equal damage.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, File, Volume};

/// Writes tear at multiples of this. It is tiny, so that tiny records tear too.
const SECTOR_BYTES: usize = 32;

/// A simulated directory. Clones share it; [`SimDisk::copy`] does not.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<State>>);

/// A file of a [`SimDisk`]. It is useless after a power loss, as its process would be.
pub struct SimFile {
    disk: SimDisk,
    inode: Inode,
    boot: u64,
}

type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
struct State {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// What turns `durable_names` into `names`.
    unsynced: Vec<Relink>,
    boot: u64,
    operations: u64,
    reads: u64,
    bytes_read: u64,
    bytes_written: u64,
    /// Every change fails once `operations` has reached this.
    fails_at: Option<u64>,
    syncs_fail: bool,
    capacity_bytes: Option<u64>,
    /// Whether the free space does not show that capacity.
    is_quota: bool,
    files_max: Option<usize>,
    /// The read that fails, counted as `reads` does.
    failing_read: Option<u64>,
    prefetches: u64,
    sync_time: Duration,
}

/// A creation, a renaming or a removal.
struct Relink {
    inode: Inode,
    from: Option<String>,
    to: Option<String>,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    /// What turns `durable` into `bytes`, but for the writes that a failed sync has dropped.
    unsynced: Vec<Change>,
    /// Any read of these bytes fails.
    bad: Range<u64>,
    /// Whether only a read that waits gets its bytes.
    is_slow: bool,
}

enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl Relink {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if self.from.is_some() {
            names.retain(|_, inode| !Arc::ptr_eq(inode, &self.inode));
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode.clone());
        }
    }
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Write(offset, data) => overwrite(bytes, *offset, data),
            Self::Resize(size) => bytes.resize(*size, 0),
        }
    }
}

fn overwrite(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    let end = offset + data.len();
    bytes.resize(bytes.len().max(end), 0);
    bytes[offset..end].copy_from_slice(data);
}

impl Contents {
    fn inode(bytes: Vec<u8>) -> Inode {
        Arc::new(Mutex::new(Self { durable: bytes.clone(), bytes, ..Self::default() }))
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.bytes);
        self.unsynced.push(change);
    }

    /// What the medium holds after a power loss.
    fn remains(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let mut bytes = self.durable.clone();
        let odds = survival_odds(rng);
        for change in &self.unsynced {
            match change {
                Change::Write(offset, data) => {
                    let (mut offset, mut rest) = (*offset, &data[..]);
                    while !rest.is_empty() {
                        let length = rest.len().min(SECTOR_BYTES - offset % SECTOR_BYTES);
                        if rng.random_bool(odds) {
                            overwrite(&mut bytes, offset, &rest[..length]);
                        }
                        (offset, rest) = (offset + length, &rest[length..]);
                    }
                }
                Change::Resize(_) if rng.random_bool(odds) => change.apply(&mut bytes),
                Change::Resize(_) => {}
            }
        }
        bytes
    }
}

fn sync_failed() -> io::Error {
    io::Error::other("the simulated sync failed")
}

fn survival_odds(rng: &mut ChaCha8Rng) -> f64 {
    [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)]
}

impl State {
    /// Counts one change, unless the disk has stopped taking them.
    fn operate(&mut self) -> io::Result<()> {
        if self.fails_at.is_some_and(|limit| self.operations >= limit) {
            return Err(io::Error::other("the simulated disk has stopped"));
        }
        self.operations += 1;
        Ok(())
    }

    fn operate_sync(&mut self) -> io::Result<()> {
        self.operate()?;
        if self.syncs_fail { Err(sync_failed()) } else { Ok(()) }
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        let missing = || io::Error::new(io::ErrorKind::NotFound, format!("there is no {name}"));
        self.names.get(name).cloned().ok_or_else(missing)
    }

    fn relink(&mut self, inode: Inode, from: Option<&str>, to: Option<&str>) -> io::Result<()> {
        self.operate()?;
        let relink = Relink { inode, from: from.map(Into::into), to: to.map(Into::into) };
        relink.apply(&mut self.names);
        self.unsynced.push(relink);
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }
}

impl SimDisk {
    /// An empty directory.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets or lifts a quota on the number of files, which no count shows.
    pub fn limit_files(&self, files_max: Option<usize>) {
        self.0.lock().files_max = files_max;
    }

    /// Has each sync say that it took this long.
    pub fn set_sync_time(&self, time: Duration) {
        self.0.lock().sync_time = time;
    }

    /// A separate disk that durably holds what a reader of this one sees now.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self::holding(&self.0.lock().names, |contents| &contents.bytes)
    }

    /// A separate disk that holds only what has been synced to this one.
    #[must_use]
    pub fn durable(&self) -> Self {
        Self::holding(&self.0.lock().durable_names, |contents| &contents.durable)
    }

    fn names_of(&self, volume: Option<Volume>) -> Vec<String> {
        self.0.lock().names.keys().filter(|it| Volume::of_file(it) == volume).cloned().collect()
    }

    fn holding(names: &BTreeMap<String, Inode>, bytes: fn(&Contents) -> &Vec<u8>) -> Self {
        let copy = |(name, inode): (&String, &Inode)| {
            (name.clone(), Contents::inode(bytes(&inode.lock()).clone()))
        };
        let names: BTreeMap<_, _> = names.iter().map(copy).collect();
        let state = State { durable_names: names.clone(), names, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Whether some file is sure to hold these bytes, side by side, after a power loss.
    pub fn holds_durably(&self, bytes: &[u8]) -> bool {
        let (state, finder) = (self.0.lock(), memchr::memmem::FinderRev::new(bytes));
        state.durable_names.values().rev().any(|file| finder.rfind(&file.lock().durable).is_some())
    }

    /// Loses some, all or none of what was not synced. Faults stay until [`SimDisk::heal`].
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        let odds = survival_odds(&mut rng);
        for relink in state.unsynced.drain(..).filter(|_| rng.random_bool(odds)) {
            relink.apply(&mut state.durable_names);
        }
        for inode in state.durable_names.values_mut() {
            let remains = inode.lock().remains(&mut rng);
            *inode = Contents::inode(remains);
        }
        state.names = state.durable_names.clone();
        state.boot += 1;
    }

    /// Flips one bit of one file, both chosen by the seed, and returns the file's name.
    pub fn flip_any_bit(&self, seed: u64) -> Option<String> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut names: Vec<_> = (self.0.lock().names.iter())
            .filter(|(_, inode)| !inode.lock().bytes.is_empty())
            .map(|(name, _)| name.clone())
            .collect();
        let name = names.swap_remove(rng.random::<u32>().checked_rem(names.len() as u32)? as usize);
        self.flip_bit(&name, rng.random());
        Some(name)
    }

    /// Flips this bit of a file, counted modulo its length. The file must hold some bytes.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        let inode = self.0.lock().find(name).expect("the file to damage exists");
        let contents = &mut *inode.lock();
        let index = (bit / 8 % contents.bytes.len() as u64) as usize;
        for bytes in [&mut contents.bytes, &mut contents.durable] {
            if let Some(byte) = bytes.get_mut(index) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Fails every read that touches these bytes of a file, as a bad sector does, until the power is lost.
    /// An empty range ends that.
    pub fn fail_reads_of(&self, name: &str, bytes: Range<u64>) {
        self.0.lock().find(name).expect("the file to damage exists").lock().bad = bytes;
    }

    /// Keeps a file's bytes from every read that does not wait for them, or ends that.
    pub fn delay_reads_of(&self, name: &str, is_slow: bool) {
        self.0.lock().find(name).expect("the file to delay exists").lock().is_slow = is_slow;
    }

    /// Lets this many more changes and syncs succeed, and fails all that follow. This is how a
    /// crash falls in the middle of a job.
    pub fn fail_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.fails_at = Some(state.operations + operations);
    }

    /// Fails every sync from now on. As in Linux, the bytes that such a sync covered can still be read,
    /// but count as clean: no later sync writes them, unless they are written again.
    pub fn fail_syncs(&self) {
        self.0.lock().syncs_fail = true;
    }

    /// Fails, half way, any write that would take the files past this size in all.
    pub fn limit_capacity(&self, bytes: u64) {
        let mut state = self.0.lock();
        (state.capacity_bytes, state.is_quota) = (Some(bytes), false);
    }

    /// As [`SimDisk::limit_capacity`], but the free space does not show it.
    pub fn limit_quota(&self, bytes: u64) {
        let mut state = self.0.lock();
        (state.capacity_bytes, state.is_quota) = (Some(bytes), true);
    }

    /// Lets this many more reads succeed, and fails the one that follows them.
    pub fn fail_one_read_after(&self, reads: u64) {
        let mut state = self.0.lock();
        state.failing_read = Some(state.reads + reads + 1);
    }

    /// Ends the faults above.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        (state.fails_at, state.syncs_fail, state.capacity_bytes) = (None, false, None);
        state.failing_read = None;
    }

    /// How many changes and syncs there have been.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// How much has been read from its files, so that a test can count work and not time.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// In how many reads.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// How many reads have been started ahead of time.
    pub fn prefetches(&self) -> u64 {
        self.0.lock().prefetches
    }

    /// How much has been written to its files, whatever has become of that since.
    pub fn bytes_written(&self) -> u64 {
        self.0.lock().bytes_written
    }

    /// The size of all files together.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }
}

impl Disk for SimDisk {
    type File = SimFile;

    fn create(&self, name: &str) -> io::Result<SimFile> {
        let mut state = self.0.lock();
        if state.files_max.is_some_and(|it| state.names.len() >= it)
            && !state.names.contains_key(name)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.relink(Inode::default(), None, Some(name))?;
        drop(state);
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<SimFile> {
        let state = self.0.lock();
        Ok(SimFile { disk: self.clone(), inode: state.find(name)?, boot: state.boot })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn list_loose(&self) -> io::Result<Vec<String>> {
        Ok(self.names_of(None))
    }

    fn volumes(&self) -> io::Result<Vec<Volume>> {
        let mut volumes = Vec::from_iter(self.list()?.iter().filter_map(|it| Volume::of_file(it)));
        volumes.dedup();
        Ok(volumes)
    }

    fn list_volume(&self, volume: Volume) -> io::Result<Vec<String>> {
        Ok(self.names_of(Some(volume)))
    }

    fn volume_stamp(&self, volume: Volume) -> io::Result<Option<u64>> {
        let names = Some(self.names_of(Some(volume)).concat()).filter(|it| !it.is_empty());
        Ok(names.map(|it| crc32fast::hash(it.as_bytes()).into()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.find(from)?;
        state.relink(inode, Some(from), Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.find(name).map_or(Ok(()), |inode| state.relink(inode, Some(name), None))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.0.lock();
        let capacity = state.capacity_bytes.filter(|_| !state.is_quota);
        Ok(capacity.map_or(u64::MAX, |it| it.saturating_sub(state.used_bytes())))
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.operate_sync()?;
        state.unsynced.clear();
        state.durable_names = state.names.clone();
        Ok(())
    }
}

impl SimFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.boot != self.boot {
            return Err(io::Error::other("the file was opened before the power failed"));
        }
        Ok(state)
    }
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        let _state = self.state()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn is_nameless(&self) -> io::Result<bool> {
        Ok(!self.state()?.names.values().any(|inode| Arc::ptr_eq(inode, &self.inode)))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state()?;
        state.reads += 1;
        if state.failing_read == Some(state.reads) {
            return Err(io::Error::other("the simulated read failed"));
        }
        state.bytes_read += buffer.len() as u64;
        let contents = self.inode.lock();
        if offset.max(contents.bad.start) < contents.bad.end.min(offset + buffer.len() as u64) {
            return Err(io::Error::other("the simulated sector is bad"));
        }
        let bytes = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let is_slow = self.inode.lock().is_slow;
        if is_slow { Ok(false) } else { self.read_at(offset, buffer).map(|()| true) }
    }

    fn prefetch(&self, _bytes: Range<u64>) {
        self.disk.0.lock().prefetches += 1;
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state()?;
        state.operate()?;
        state.bytes_written += bytes.len() as u64;
        let free = state.capacity_bytes.map(|bytes| bytes.saturating_sub(state.used_bytes()));
        let mut contents = self.inode.lock();
        let end_max = free.map_or(u64::MAX, |free| contents.bytes.len() as u64 + free);
        let fitting = &bytes[..end_max.saturating_sub(offset).min(bytes.len() as u64) as usize];
        if !fitting.is_empty() {
            contents.change(Change::Write(offset as usize, fitting.to_vec()));
        }
        if fitting.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.state()?.operate()?;
        self.inode.lock().change(Change::Resize(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state()?;
        state.operate()?;
        let contents = &mut *self.inode.lock();
        if state.syncs_fail {
            contents.unsynced = vec![Change::Resize(contents.bytes.len())];
            return Err(sync_failed());
        }
        contents.unsynced.drain(..).for_each(|change| change.apply(&mut contents.durable));
        Ok(())
    }

    fn timed_sync(&self) -> io::Result<Duration> {
        self.sync().map(|()| self.disk.0.lock().sync_time)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn power_loss_keeps_what_was_synced_and_any_sectors_of_the_rest() {
        let outcome = |seed| {
            let disk = SimDisk::new();
            disk.replace("old", &[1; SECTOR_BYTES]).unwrap();
            let file = disk.open("old").unwrap();
            file.write_at(SECTOR_BYTES as u64, &[2; 2 * SECTOR_BYTES]).unwrap();
            disk.create("new").unwrap().sync().unwrap();
            disk.lose_power(seed);
            assert!(file.size().is_err());
            let bytes = disk.read("old").unwrap().unwrap();
            (
                bytes.into_iter().step_by(SECTOR_BYTES).collect::<Vec<_>>(),
                disk.list().unwrap().len(),
            )
        };
        let (sectors, files): (BTreeSet<_>, BTreeSet<_>) = (0..200).map(outcome).unzip();
        assert_eq!(sectors, [vec![1], vec![1, 2], vec![1, 0, 2], vec![1, 2, 2]].into());
        assert_eq!(files, [1, 2].into());
        assert!((0..20).all(|seed| outcome(seed) == outcome(seed)));
    }
}
