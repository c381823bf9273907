//! From a ledger to a snapshot file, and back.

use std::io;

use kestrel_ledger::{Checkpoint, Ledger, Manifest, Options, Restore};
use kestrel_store::{
    Disk,
    snapshot::{Anchor, Draft, SnapshotFile, Summary},
};
use kestrel_types::{Finality, Height, RulesVersion, codec};

use crate::Fatal;

/// A checkpoint on its way to disk.
pub(super) struct Saving<D: Disk> {
    checkpoint: Checkpoint,
    draft: Draft<D>,
    next_chunk: u32,
}

impl<D: Disk> Saving<D> {
    pub(super) fn begin(
        disk: &D,
        draft_name: &str,
        checkpoint: Checkpoint,
        anchor: Anchor,
    ) -> io::Result<Self> {
        let (manifest, chunks) = (checkpoint.manifest(), checkpoint.manifest().chunks());
        let (manifest, chunks) = (codec::encode(manifest).into(), chunks as u32);
        let draft = Draft::create(disk, draft_name, &Summary { anchor, manifest, chunks })?;
        Ok(Self { checkpoint, draft, next_chunk: 0 })
    }

    /// Writes whole chunks until they come to `slice_bytes`. Returns their size, and their share of
    /// all the chunks.
    pub(super) fn write_slice(&mut self, slice_bytes: usize) -> io::Result<(usize, f64)> {
        let (first, mut written) = (self.next_chunk, 0);
        while written < slice_bytes && !self.is_whole() {
            let chunk = self.checkpoint.chunk(self.next_chunk as usize);
            self.draft.add(self.next_chunk, &chunk, slice_bytes)?;
            self.next_chunk += 1;
            written += chunk.len();
        }
        let chunks = self.checkpoint.manifest().chunks().max(1);
        Ok((written, f64::from(self.next_chunk - first) / chunks as f64))
    }

    pub(super) fn is_whole(&self) -> bool {
        self.next_chunk as usize == self.checkpoint.manifest().chunks()
    }

    pub(super) fn height(&self) -> Height {
        self.checkpoint.header().height
    }

    pub(super) fn into_draft(self) -> Draft<D> {
        self.draft
    }
}

/// Durably writes a snapshot at full speed. Without a `finality` it is a genesis.
pub fn save_snapshot(
    disk: &impl Disk,
    name: &str,
    checkpoint: &Checkpoint,
    finality: Option<Finality>,
) -> io::Result<()> {
    let anchor = finality.map_or(Anchor::Genesis(*checkpoint.header()), Anchor::Certified);
    let mut saving = Saving::begin(disk, &format!("{name}.draft"), checkpoint.clone(), anchor)?;
    saving.write_slice(usize::MAX)?;
    saving.draft.publish(name)
}

/// Reads a snapshot and checks its state against its header. The header's proof, which is `None`
/// for a genesis, is the caller's to check.
pub fn load_snapshot(
    disk: &impl Disk,
    name: &str,
    options: Options,
) -> Result<(Ledger, Option<Finality>), Fatal> {
    let damaged = || Fatal::Unusable(format!("{name} is damaged: replace it with a sound copy"));
    let file = SnapshotFile::open(disk, name).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Fatal::Unusable(error.to_string()),
        _ => error.into(),
    })?;
    let file = file.ok_or_else(damaged)?;
    file.summary().anchor.header().require_rules(RulesVersion::KNOWN_MAX)?;
    let ledger = restore(&file, options)?.ok_or_else(damaged)?;
    Ok((ledger, file.summary().anchor.finality().cloned()))
}

/// Makes ready for a snapshot's chunks, if its manifest matches its header.
pub(super) fn begin_restore(summary: &Summary, options: Options) -> Option<Restore> {
    let manifest = codec::decode::<Manifest>(&summary.manifest).ok();
    let manifest = manifest.filter(|manifest| manifest.chunks() == summary.chunks as usize)?;
    Restore::new(*summary.anchor.header(), manifest, options).ok()
}

/// The ledger that a file holds, unless the file is damaged.
pub(crate) fn restore<D: Disk>(
    file: &SnapshotFile<D>,
    options: Options,
) -> io::Result<Option<Ledger>> {
    let Some(mut restore) = begin_restore(file.summary(), options) else { return Ok(None) };
    let count = file.summary().chunks;
    for first in (0..count).step_by(Restore::CHUNKS_AT_ONCE) {
        let chunks = (first..count).take(Restore::CHUNKS_AT_ONCE).map(|index| file.chunk(index));
        let Some(chunks) = chunks.collect::<io::Result<Option<Vec<_>>>>()? else { return Ok(None) };
        let chunks: Vec<_> = chunks.iter().map(|chunk| &chunk[..]).collect();
        if restore.add_many(first as usize, &chunks).is_err() {
            return Ok(None);
        }
    }
    Ok(restore.finish().ok())
}
