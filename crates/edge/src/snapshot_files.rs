//! Opens a replica's saved snapshots, and its genesis.

use std::{io, sync::Arc};

use kestrel_node::SnapshotReader;
use kestrel_store::{Disk, RealDisk, frame, history::Unavailable, snapshot::SnapshotFile};
use kestrel_types::{Header, Height};

/// The file beside a genesis that `kestrel migrate` wrote, with the header of the one it replaced.
pub fn first_header_file(genesis: &str) -> String {
    format!("{genesis}.first-header")
}

/// Where a replica's snapshots lie.
#[derive(Clone)]
pub struct SnapshotFiles {
    /// The snapshots that the replica has saved.
    pub saved: SnapshotReader<RealDisk>,
    /// A directory, and a name in it.
    pub genesis: (RealDisk, String),
}

impl SnapshotFiles {
    /// The newest snapshot that is not above `height`, or else the genesis.
    pub(crate) fn open(&self, height: Height) -> io::Result<Option<Arc<SnapshotFile<RealDisk>>>> {
        if let Some(file) = self.saved.newest_up_to(height) {
            return Ok(Some(file));
        }
        Ok(SnapshotFile::open(&self.genesis.0, &self.genesis.1)?.map(Arc::new))
    }

    /// The header with which the cluster began, even if a migration has replaced its genesis since.
    pub(crate) fn genesis_header(&self) -> Result<Header, Unavailable> {
        let (home, name) = &self.genesis;
        let own = sound(SnapshotFile::open(home, name)).map(|it| *it.summary().anchor.header());
        let Some(bytes) = sound(home.read(&first_header_file(name)).map(Some))? else { return own };
        let first: Header = sound(Ok(frame::decode(&bytes, 0).map(|(header, _)| header)))?;
        // A restore onto an old machine leaves the old cluster's file.
        Ok(own.ok().filter(|it| it.cluster != first.cluster).unwrap_or(first))
    }
}

pub(crate) fn sound<T>(read: io::Result<Option<T>>) -> Result<T, Unavailable> {
    let read = read.and_then(|it| it.ok_or_else(|| io::Error::other("a snapshot is damaged")));
    read.map_err(|error| Unavailable::Unreadable(error.to_string()))
}
