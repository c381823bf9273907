//! The snapshots that a replica holds, and how it lends them.
//!
//! It keeps two, which share no file, so that damage to any one file leaves the other. That is why a
//! new snapshot is a layer on the *older* of them, whose place it takes.

use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

use kestrel_store::{
    Disk, Log, Owner,
    snapshot::{self, Draft, SnapshotFile},
};
use kestrel_types::{Height, Timeline};
use parking_lot::Mutex;

use super::message::{Reply, Request};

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
}

impl<D: Disk> SnapshotReader<D> {
    /// The newest snapshot that is not above this height.
    pub fn newest_up_to(&self, height: Height) -> Option<Arc<SnapshotFile<D>>> {
        self.0.lock().range_mut(..=height).next_back().map(|(_, lease)| lease.lend())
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
            reader,
            passed_over: Vec::new(),
            timeline: Timeline::default(),
        };
        for height in snapshot::heights(&store.disk)?.into_iter().rev() {
            let is_lower_layer = store.kept().any(|file| file.layers().any(|it| it == height));
            if store.kept.len() < KEPT && !is_lower_layer {
                store.keep(height, None)?;
            }
        }
        Ok(store)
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

    /// Makes a whole draft durable, and then durably removes what it supersedes.
    pub(super) fn add(
        &mut self,
        height: Height,
        draft: Draft<D>,
        parent: Option<&SnapshotFile<D>>,
    ) -> io::Result<()> {
        assert!(parent.is_none_or(|parent| self.holds(parent)), "a parent's files are on disk");
        draft.publish_in(&self.timeline, &snapshot::name(height))?;
        self.passed_over.retain(|it| *it != height);
        self.keep(height, parent)?;
        self.set_aside()?;
        self.kept.drain(..self.kept.len().saturating_sub(KEPT));
        snapshot::keep_only(&self.disk, &self.kept().collect::<Vec<_>>())
    }

    /// Stops using a snapshot, and leaves its files as they are for the next start to try again.
    pub(crate) fn pass_over(&mut self, height: Height) {
        tracing::warn!(%height, "a snapshot cannot be used");
        self.kept.retain(|file| file.height() != height);
        self.reader.0.lock().remove(&height);
        self.passed_over.push(height);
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

    /// Answers a peer.
    pub(super) fn answer(&mut self, request: Request) -> io::Result<Reply> {
        match request {
            Request::Survey { above } => {
                let heights: Vec<_> = self.reader.0.lock().keys().copied().collect();
                let newest = heights.last().filter(|newest| **newest > above);
                let newest = newest.and_then(|newest| self.reader.at(*newest));
                Ok(Reply::Offer {
                    heights,
                    newest: newest.map(|it| Box::new(it.summary().clone())),
                })
            }
            Request::Chunk { height, index } => {
                if let Some(file) = self.reader.at(height).filter(|it| index < it.summary().chunks)
                {
                    match file.chunk(index)? {
                        Some(bytes) => {
                            return Ok(Reply::Chunk { height, index, bytes: bytes.into() });
                        }
                        None => {
                            self.pass_over(height);
                            self.set_aside()?;
                        }
                    }
                }
                Ok(Reply::Gone { height })
            }
        }
    }

    /// Closes the superseded snapshots that nobody has borrowed within `term`, and returns the
    /// files that only they had open.
    pub(super) fn release(&mut self, now: Duration, term: Duration) -> Vec<D::File> {
        let mut leases = self.reader.0.lock();
        let expired = leases.extract_if(.., |_, lease| {
            if mem::take(&mut lease.is_wanted) {
                lease.until = now + term;
            }
            lease.until <= now && !self.holds(&lease.file)
        });
        let closed = expired.filter_map(|(_, lease)| Arc::into_inner(lease.file));
        closed.flat_map(SnapshotFile::into_files).collect()
    }

    /// The oldest snapshot whose lease, as [`release`](Self::release) renewed it, has not run out.
    pub(super) fn oldest_on_loan(&self, now: Duration) -> Option<Height> {
        self.reader.0.lock().iter().find(|(_, lease)| lease.until > now).map(|(height, _)| *height)
    }

    /// Opens the snapshot at this height, in place of its parent and of any other at that height.
    fn keep(&mut self, height: Height, parent: Option<&SnapshotFile<D>>) -> io::Result<()> {
        let file = SnapshotFile::open_above(&self.disk, &snapshot::name(height), parent)?;
        let Some(file) = file.filter(|file| file.height() == height).map(Arc::new) else {
            self.pass_over(height);
            return Ok(());
        };
        let replaced = [Some(height), parent.map(SnapshotFile::height)];
        self.kept.retain(|kept| !replaced.contains(&Some(kept.height())));
        self.kept.push(Arc::clone(&file));
        self.kept.sort_by_key(|kept| kept.height());
        let lease = Lease { file, is_wanted: false, until: Duration::ZERO };
        self.reader.0.lock().insert(height, lease);
        Ok(())
    }
}
