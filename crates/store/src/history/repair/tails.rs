//! The files of tails: blocks from the log that wait for the chain of headers to prove them.

use std::{collections::BTreeMap, io};

use kestrel_types::{Certificate, Digest, Height};

use crate::{Disk, history::StoredBlock, version::Format};

pub(super) const FORMAT: Format = Format { kind: *b"KSTLTAIL", version: 1 };

pub(super) const PREFIX: &str = "tail-";

/// What is remembered of the tails on disk.
#[derive(Default)]
pub(in crate::history) struct Tails {
    /// The hashes of each file's headers.
    pub(super) files: BTreeMap<String, BTreeMap<Height, Digest>>,
    /// That of the newest snapshot. Tails hold none, and no later block may exist to prove them.
    pub(super) certificate: Option<Certificate>,
    /// Those of the known handovers.
    pub(super) closing_certificates: Vec<Certificate>,
    /// The highest height in a file that could not be read. It is left for the next start.
    pub(in crate::history) unread_through: Height,
}

impl Tails {
    pub(in crate::history) fn open(disk: &impl Disk) -> io::Result<Self> {
        let mut tails = Self::default();
        for name in disk.list_loose()?.into_iter().filter(|name| name.starts_with(PREFIX)) {
            // A draft was interrupted, so no snapshot has replaced the log that it was made from.
            if name.ends_with(".draft") {
                disk.remove(&name)?;
                continue;
            }
            match read(disk, &name).or_else(|_| read(disk, &name)) {
                Ok(blocks) => _ = tails.files.insert(name, hashes(&blocks)),
                Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "passing over a tail that cannot be read");
                    let last = name.split('-').nth(1).and_then(|it| it.parse().ok());
                    tails.unread_through = tails.unread_through.max(last.unwrap_or_default());
                }
            }
        }
        Ok(tails)
    }
}

/// The blocks of a tail, or none if it is damaged.
pub(super) fn read(disk: &impl Disk, name: &str) -> io::Result<Vec<StoredBlock>> {
    Ok(FORMAT.read(disk, name)?.unwrap_or_default())
}

pub(super) fn hashes(blocks: &[StoredBlock]) -> BTreeMap<Height, Digest> {
    blocks.iter().map(|block| (block.header.height, block.header.hash())).collect()
}
