//! The snapshots that a replica holds, and how it lends them.
//!
//! It keeps two, which share no file, so that damage to any one file leaves the other. That is why a
//! new snapshot is a layer on the *older* of them, whose place it takes.
//!
//! A peer takes only a snapshot whose seal is certified. So the newest such one stays too, with its proof, and
//! so does a later one whose seal is pending. Those may share files with the two.

use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

use kestrel_store::{
    Disk, Log, Owner,
    snapshot::{self, Draft, SealProof, SnapshotFile, Summary},
};
use kestrel_types::{Height, Timeline};
use parking_lot::Mutex;

use super::{
    file::manifest_of,
    message::{Kind, Reply},
};

/// The newest, and one more in case that is found damaged.
const KEPT: usize = 2;

pub(super) const SAVING: &str = "snapshot-saving.draft";
/// It outlives a crash, until a fetch takes it up or the replica saves a snapshot of its own.
pub(super) const FETCHING: &str = "snapshot-fetching.draft";
/// The last snapshot that was found damaged, for the operator to study or delete.
const DAMAGED: &str = "snapshot-damaged";

pub(crate) struct SnapshotStore<D: Disk> {
    disk: D,
    /// Oldest first. No two share a layer.
    kept: Vec<Arc<SnapshotFile<D>>>,
    /// The newest whose seal is certified.
    sealed: Option<(Arc<SnapshotFile<D>>, SealProof)>,
    /// A later one that begins a seal.
    uncertified: Option<Arc<SnapshotFile<D>>>,
    /// Those, and the superseded ones that somebody is still reading.
    reader: SnapshotReader<D>,
    /// Those that could not be used, and still have their names.
    passed_over: Vec<Height>,
    /// The replica's, which each new snapshot records.
    pub(crate) timeline: Timeline,
}

/// Lends a replica's snapshots to any thread. One that is borrowed again every few seconds stays
/// readable for as long as that goes on, however often it is superseded.
#[derive(Clone)]
pub struct SnapshotReader<D: Disk>(Arc<Mutex<BTreeMap<Height, Lease<D>>>>);

struct Lease<D: Disk> {
    file: Arc<SnapshotFile<D>>,
    /// Borrowers have no clock, so the worker renews the lease for them.
    is_wanted: bool,
    until: Duration,
    /// Whether that time lay ahead when the worker last looked.
    is_lent: bool,
}

impl<D: Disk> SnapshotReader<D> {
    /// The newest snapshot that is not above this height.
    pub fn newest_up_to(&self, height: Height) -> Option<Arc<SnapshotFile<D>>> {
        self.0.lock().range_mut(..=height).next_back().map(|(_, lease)| lease.lend())
    }

    /// A backup needs the blocks above this height: that of the oldest snapshot on loan, or else of the newest.
    pub fn lowest_in_use(&self) -> Height {
        let leases = self.0.lock();
        let lent = leases.iter().find(|(_, lease)| lease.is_wanted || lease.is_lent);
        lent.or(leases.last_key_value()).map_or(Height(0), |(height, _)| *height)
    }

    fn insert(&self, file: &Arc<SnapshotFile<D>>) {
        let lease = Lease {
            file: Arc::clone(file),
            is_wanted: false,
            until: Duration::ZERO,
            is_lent: false,
        };
        self.0.lock().insert(file.height(), lease);
    }

    fn at(&self, height: Height) -> Option<Arc<SnapshotFile<D>>> {
        self.0.lock().get_mut(&height).map(Lease::lend)
    }
}

impl<D: Disk> Lease<D> {
    fn lend(&mut self) -> Arc<SnapshotFile<D>> {
        self.is_wanted = true;
        Arc::clone(&self.file)
    }
}

impl<D: Disk> SnapshotStore<D> {
    /// A crash may have left the names of superseded snapshots. They go with the next [`add`](Self::add).
    pub(crate) fn open(disk: D) -> io::Result<Self> {
        disk.remove(SAVING)?;
        let reader = SnapshotReader(Arc::default());
        let mut store = Self {
            disk,
            kept: Vec::new(),
            sealed: None,
            uncertified: None,
            reader,
            passed_over: Vec::new(),
            timeline: Timeline::default(),
        };
        let heights = snapshot::heights(&store.disk)?;
        store.open_sealed(&heights)?;
        for height in heights.into_iter().rev() {
            let is_lower_layer = store.kept().any(|file| file.layers().any(|it| it == height));
            if store.kept.len() < KEPT && !is_lower_layer {
                let open = store.for_peers().find(|it| it.height() == height).cloned();
                match open {
                    Some(file) => store.kept.insert(0, file),
                    None => _ = store.keep(height, None)?,
                }
            }
        }
        Ok(store)
    }

    /// Finds the snapshots that are kept for peers. The replica can start without them.
    fn open_sealed(&mut self, heights: &[Height]) -> io::Result<()> {
        let open = |store: &Self, height| {
            let file = store.open_file(height, None).ok()??;
            begins_seal(file.summary()).then_some(file)
        };
        self.sealed = SealProof::read(&self.disk)?.and_then(|proof| {
            let file = open(self, proof.height()?)?;
            let is_own = file.summary().anchor.header().cluster == proof.finality.header.cluster;
            is_own.then_some((file, proof))
        });
        let mut later = heights.iter().rev().filter(|it| Some(**it) > self.sealed_height());
        self.uncertified = later.find_map(|height| open(self, *height));
        self.for_peers().for_each(|file| self.reader.insert(file));
        Ok(())
    }

    fn for_peers(&self) -> impl Iterator<Item = &Arc<SnapshotFile<D>>> {
        self.sealed.iter().map(|(file, _)| file).chain(&self.uncertified)
    }

    /// The height of the newest snapshot whose seal is certified.
    pub(crate) fn sealed_height(&self) -> Option<Height> {
        self.sealed.as_ref().map(|(file, _)| file.height())
    }

    /// The height of the snapshot that waits for the proof of its seal.
    pub(super) fn uncertified_height(&self) -> Option<Height> {
        self.uncertified.as_ref().map(|file| file.height())
    }

    pub(super) fn proof_of(&self, height: Height) -> Option<&SealProof> {
        self.sealed.as_ref().filter(|(file, _)| file.height() == height).map(|(_, proof)| proof)
    }

    /// Ends that wait. With a proof, the snapshot durably takes the place of the last sealed one.
    pub(super) fn certify(&mut self, proof: Option<&SealProof>) -> io::Result<()> {
        if let Some((file, proof)) = self.uncertified.take().zip(proof) {
            assert_eq!(proof.height(), Some(file.height()), "a proof is of its snapshot");
            proof.write(&self.disk)?;
            self.sealed = Some((file, proof.clone()));
        }
        self.remove_superseded()
    }

    fn remove_superseded(&self) -> io::Result<()> {
        // Until the replica is sure not to need them, those keep their names.
        if !self.passed_over.is_empty() {
            return Ok(());
        }
        let needed = self.kept().chain(self.for_peers().map(|file| &**file));
        snapshot::keep_only(&self.disk, &Vec::from_iter(needed))
    }

    /// The timeline that the disk has last entered, without its log. The snapshots count only if both of
    /// the timeline's own files are lost.
    pub(crate) fn recorded_timeline(&self, owner: Owner) -> io::Result<Timeline> {
        let copy = Log::timeline(&self.disk, owner)?;
        if copy != Timeline::default() {
            return Ok(copy);
        }
        // A snapshot that cannot be read must not stop a start that does not need it.
        Ok(self.kept().rev().find_map(|file| file.timeline().ok()?).unwrap_or(copy))
    }

    pub(super) fn disk(&self) -> &D {
        &self.disk
    }

    pub(crate) fn reader(&self) -> SnapshotReader<D> {
        self.reader.clone()
    }

    /// Oldest first.
    pub(crate) fn kept(&self) -> impl DoubleEndedIterator<Item = &SnapshotFile<D>> {
        self.kept.iter().map(|file| &**file)
    }

    /// The size of the newest snapshot, or zero if that is not known.
    pub(crate) fn newest_bytes(&self) -> u64 {
        self.kept.last().and_then(|file| file.file_bytes().ok()).unwrap_or_default()
    }

    /// The snapshot on which one at this height may be a layer.
    pub(super) fn parent_for(&self, height: Height) -> Option<Arc<SnapshotFile<D>>> {
        let [older, newer] = &self.kept[..] else { return None };
        (newer.height() < height).then(|| Arc::clone(older))
    }

    pub(super) fn holds(&self, file: &SnapshotFile<D>) -> bool {
        self.kept().any(|kept| std::ptr::eq(kept, file))
    }

    /// Makes a whole draft durable, and then durably removes what it supersedes. Returns the snapshot, unless
    /// it is damaged already.
    pub(super) fn add(
        &mut self,
        height: Height,
        draft: Draft<D>,
        parent: Option<&SnapshotFile<D>>,
    ) -> io::Result<Option<Arc<SnapshotFile<D>>>> {
        assert!(parent.is_none_or(|parent| self.holds(parent)), "a parent's files are on disk");
        draft.publish_in(&self.timeline, &snapshot::name(height))?;
        self.passed_over.retain(|it| *it != height);
        self.forget_for_peers(height);
        let file = self.keep(height, parent)?;
        if let Some(file) = file.as_ref().filter(|it| begins_seal(it.summary()))
            && Some(height) > self.sealed_height()
        {
            self.uncertified = Some(Arc::clone(file));
        }
        self.set_aside()?;
        self.kept.drain(..self.kept.len().saturating_sub(KEPT));
        self.remove_superseded().map(|()| file)
    }

    fn forget_for_peers(&mut self, height: Height) {
        self.sealed.take_if(|(file, _)| file.height() == height);
        self.uncertified.take_if(|file| file.height() == height);
    }

    /// Stops using a snapshot, and leaves its files as they are for the next start to try again.
    pub(crate) fn pass_over(&mut self, height: Height) {
        tracing::warn!(%height, "a snapshot cannot be used");
        self.kept.retain(|file| file.height() != height);
        self.forget_for_peers(height);
        self.reader.0.lock().remove(&height);
        // A later snapshot may need only the sound chunks of its file.
        if !self.kept().any(|file| file.layers().any(|it| it == height)) {
            self.passed_over.push(height);
        }
    }

    /// Renames those that were passed over, once the replica is sure not to need them.
    pub(crate) fn set_aside(&mut self) -> io::Result<()> {
        for height in self.passed_over.drain(..) {
            tracing::warn!(%height, "keeping a snapshot as `{DAMAGED}`");
            match self.disk.rename(&snapshot::name(height), DAMAGED) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// The heights of all the snapshots that it can lend.
    pub(super) fn heights(&self) -> Vec<Height> {
        self.reader.0.lock().keys().copied().collect()
    }

    /// Lends the best snapshot of this kind above a height.
    pub(super) fn offer(&self, above: Height, kind: Kind) -> Option<Summary> {
        let height = match kind {
            Kind::Fresh(fresh_above) => self
                .sealed_height()
                .filter(|it| *it > fresh_above.max(above))
                .or(self.uncertified_height()),
            Kind::ProofOnly => {
                // Its borrower will need the blocks above it next.
                self.reader.at(above);
                None
            }
            Kind::Sealed => self.sealed_height(),
            Kind::Any => self.heights().pop(),
        };
        Some(self.reader.at(height.filter(|it| *it > above)?)?.summary().clone())
    }

    /// Answers a peer's request for a chunk.
    pub(super) fn chunk(&mut self, height: Height, index: u32) -> io::Result<Reply> {
        if let Some(file) = self.reader.at(height).filter(|it| index < it.summary().chunks) {
            if let Some(bytes) = file.chunk(index)? {
                return Ok(Reply::Chunk { height, index, bytes: bytes.into() });
            }
            self.pass_over(height);
            self.set_aside()?;
        }
        Ok(Reply::Gone { height })
    }

    /// Closes the superseded snapshots that nobody has borrowed within `term`, and returns the
    /// files that only they had open.
    pub(super) fn release(&mut self, now: Duration, term: Duration) -> Vec<D::File> {
        let mut leases = self.reader.0.lock();
        let expired = leases.extract_if(.., |_, lease| {
            if mem::take(&mut lease.is_wanted) {
                lease.until = now + term;
            }
            lease.is_lent = lease.until > now;
            lease.until <= now
                && !self.holds(&lease.file)
                && !self.for_peers().any(|it| Arc::ptr_eq(it, &lease.file))
        });
        let closed = expired.filter_map(|(_, lease)| Arc::into_inner(lease.file));
        closed.flat_map(SnapshotFile::into_files).collect()
    }

    /// The oldest snapshot whose lease, as [`release`](Self::release) renewed it, has not run out.
    pub(super) fn oldest_on_loan(&self, now: Duration) -> Option<Height> {
        self.reader.0.lock().iter().find(|(_, lease)| lease.until > now).map(|(height, _)| *height)
    }

    /// No file is opened twice, since the last to close a removed one cuts it short.
    fn open_file(
        &self,
        height: Height,
        parent: Option<&SnapshotFile<D>>,
    ) -> io::Result<Option<Arc<SnapshotFile<D>>>> {
        let open = parent.into_iter().chain(self.for_peers().map(|file| &**file));
        let file = SnapshotFile::open_above(&self.disk, &snapshot::name(height), open)?;
        Ok(file.filter(|file| file.height() == height).map(Arc::new))
    }

    /// Opens the snapshot at this height, in place of its parent and of any other at that height.
    fn keep(
        &mut self,
        height: Height,
        parent: Option<&SnapshotFile<D>>,
    ) -> io::Result<Option<Arc<SnapshotFile<D>>>> {
        let Some(file) = self.open_file(height, parent)? else {
            self.pass_over(height);
            return Ok(None);
        };
        let replaced = [Some(height), parent.map(SnapshotFile::height)];
        self.kept.retain(|kept| !replaced.contains(&Some(kept.height())));
        self.kept.push(Arc::clone(&file));
        self.kept.sort_by_key(|kept| kept.height());
        self.reader.insert(&file);
        Ok(Some(file))
    }
}

fn begins_seal(summary: &Summary) -> bool {
    let is_certified = summary.anchor.finality().is_some();
    let height = summary.anchor.header().height;
    is_certified && manifest_of(summary).is_some_and(|it| it.globals().begins_seal(height))
}
