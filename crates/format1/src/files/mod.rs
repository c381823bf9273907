//! Reads the files of release 0.1.0. Nothing here writes.

mod history;
mod log;
mod snapshot;

use std::io;

use anyhow::{Context, Result, ensure};
pub use history::HistoryExtent;
use kestrel_store::{Disk, frame};
use kestrel_types::codec;
pub use log::{Freshness, OldLog};
use serde::de::DeserializeOwned;
pub use snapshot::{OldSnapshot, snapshot_names};

/// How the first frame of a file begins: its kind, and the version that release 0.1.0 wrote.
#[derive(Clone, Copy)]
struct Format([u8; 8], u32);

const LOG: Format = Format(*b"KSTL-LOG", 5);
const SNAPSHOT: Format = Format(*b"KSTL-SNP", 4);

impl Format {
    /// The version and the rest of a first frame, if the frame is of this kind.
    fn split(self, payload: &[u8]) -> Option<(u32, &[u8])> {
        let (version, rest) = payload.strip_prefix(&self.0)?.split_first_chunk()?;
        Some((u32::from_le_bytes(*version), rest))
    }

    fn decode<T: DeserializeOwned>(self, name: &str, payload: &[u8]) -> Result<T> {
        let rest = self.split(payload).filter(|(version, _)| *version == self.1);
        let value = rest.and_then(|(_, rest)| codec::decode(rest).ok());
        value.with_context(|| format!("{name} was not written by release 0.1.0"))
    }

    /// Decodes a file's first frame. `None` if the file is missing or damaged.
    fn read<T: DeserializeOwned>(self, disk: &impl Disk, name: &str) -> Result<Option<T>> {
        first_frame(disk, name)?.map(|payload| self.decode(name, &payload)).transpose()
    }
}

fn first_frame(disk: &impl Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => frame::read(&file?, 0, 0),
    }
}

/// Whether this file is a snapshot or a segment of a log in format 1. It is an error if it is older.
pub fn is_old(disk: &impl Disk, name: &str) -> Result<bool> {
    let payload = first_frame(disk, name)?.unwrap_or_default();
    for format in [LOG, SNAPSHOT] {
        if let Some((version, _)) = format.split(&payload) {
            ensure!(
                version >= format.1,
                "{name} is from before release 0.1.0, and cannot be converted. CHANGELOG.md says \
                 how to carry its balances over with the build that wrote it"
            );
            return Ok(version == format.1);
        }
    }
    Ok(false)
}

/// The snapshots and the segments of the log that a data directory holds in format 1.
pub fn old_files(disk: &impl Disk) -> Result<Vec<String>> {
    let mut old = Vec::new();
    for name in disk.list()? {
        let prefixes = ["log-", "snapshot-", "snapshot-layer-"];
        if prefixes.iter().any(|it| number_in(&name, it).is_some()) && is_old(disk, &name)? {
            old.push(name);
        }
    }
    Ok(old)
}

fn number_in(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok()
}
