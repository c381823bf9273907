//! The snapshots that a replica holds, and how it lends them.

use std::{collections::BTreeMap, io, time::Duration};

use kestrel_store::{
    Disk,
    snapshot::{self, Draft, SnapshotFile},
};
use kestrel_types::Height;

use super::message::{Reply, Request};

/// The newest, and one more in case that is found damaged.
const KEPT: usize = 2;

pub(super) const SAVING: &str = "snapshot-saving.draft";
/// It outlives a crash, until a fetch takes it up or the replica saves a snapshot of its own.
pub(super) const FETCHING: &str = "snapshot-fetching.draft";
/// The last snapshot that was found damaged, for the operator to study or delete.
const DAMAGED: &str = "snapshot-damaged";

pub(crate) struct Shelf<D: Disk> {
    disk: D,
    /// Only the newest [`KEPT`] have names. The others stay open while a peer is reading them.
    snapshots: BTreeMap<Height, Shelved<D>>,
}

struct Shelved<D: Disk> {
    file: SnapshotFile<D>,
    lent_until: Duration,
}

impl<D: Disk> Shelf<D> {
    pub(crate) fn open(disk: D) -> io::Result<Self> {
        disk.remove(SAVING)?;
        let mut shelf = Self { disk, snapshots: BTreeMap::new() };
        snapshot::heights(&shelf.disk)?.into_iter().try_for_each(|height| shelf.shelve(height))?;
        Ok(shelf)
    }

    pub(super) fn disk(&self) -> &D {
        &self.disk
    }

    /// Oldest first.
    pub(crate) fn files(&self) -> impl DoubleEndedIterator<Item = &SnapshotFile<D>> {
        self.snapshots.values().map(|shelved| &shelved.file)
    }

    /// Makes a whole snapshot durable, and then durably removes what it supersedes.
    pub(super) fn add(&mut self, height: Height, draft: Draft<D>) -> io::Result<()> {
        draft.publish(&snapshot::name(height))?;
        self.shelve(height)?;
        let mut superseded = self.snapshots.keys().rev().skip(KEPT);
        superseded.try_for_each(|&height| self.disk.remove(&snapshot::name(height)))?;
        self.disk.sync()
    }

    /// Sets a damaged snapshot aside.
    pub(crate) fn condemn(&mut self, height: Height) -> io::Result<()> {
        tracing::warn!(%height, "a snapshot is damaged; keeping it as `{DAMAGED}`");
        self.snapshots.remove(&height);
        match self.disk.rename(&snapshot::name(height), DAMAGED) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Answers a peer, and keeps what it is after until `lease`.
    pub(super) fn answer(&mut self, request: Request, lease: Duration) -> io::Result<Reply> {
        match request {
            Request::Survey { above } => {
                let newest = self.snapshots.last_entry().filter(|newest| *newest.key() > above);
                let newest = newest.map(|newest| newest.into_mut().lend(lease).summary().clone());
                let heights = self.snapshots.keys().copied().collect();
                Ok(Reply::Offer { heights, newest: newest.map(Box::new) })
            }
            Request::Chunk { height, index } => {
                let file = self.snapshots.get_mut(&height).map(|shelved| shelved.lend(lease));
                if let Some(file) = file.filter(|file| index < file.summary().chunks) {
                    match file.chunk(index)? {
                        Some(bytes) => {
                            return Ok(Reply::Chunk { height, index, bytes: bytes.into() });
                        }
                        None => self.condemn(height)?,
                    }
                }
                Ok(Reply::Gone { height })
            }
        }
    }

    /// Gives up the superseded snapshots that nobody is reading.
    pub(super) fn release(&mut self, now: Duration) -> impl Iterator<Item = D::File> {
        let oldest_kept = self.snapshots.keys().nth_back(KEPT - 1).copied().unwrap_or_default();
        let unread = self.snapshots.extract_if(..oldest_kept, move |_, it| it.lent_until <= now);
        unread.map(|(_, shelved)| shelved.file.into_file())
    }

    fn shelve(&mut self, height: Height) -> io::Result<()> {
        let file = SnapshotFile::open(&self.disk, &snapshot::name(height))?;
        let Some(file) = file.filter(|file| file.summary().anchor.header().height == height) else {
            return self.condemn(height);
        };
        self.snapshots.insert(height, Shelved { file, lent_until: Duration::ZERO });
        Ok(())
    }
}

impl<D: Disk> Shelved<D> {
    fn lend(&mut self, until: Duration) -> &SnapshotFile<D> {
        self.lent_until = until;
        &self.file
    }
}
