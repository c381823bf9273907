//! One snapshot on its way from peers to the disk.
//!
//! Each chunk is checked and written as it comes, and only its hash stays in memory. So the replica keeps its
//! old state until the new one is proven and durable, and never holds both.
//!
//! A crash leaves a draft. If the next life is offered the same snapshot, it checks the draft's chunks again
//! and asks only for the rest.

use std::{io, time::Duration};

use kestrel_ledger::Manifest;
use kestrel_store::{
    Disk,
    snapshot::{Draft, Summary},
};
use kestrel_types::{Digest, Finality, Height, ReplicaId};

use super::{sources::Sources, store::FETCHING};

/// The chunks of a draft that are checked between two looks at the worker's queue.
const RECOVERED_AT_ONCE: usize = 16;

pub(super) struct Download<D: Disk> {
    pub(super) finality: Finality,
    /// The peer whose manifest this is.
    pub(super) offered_by: ReplicaId,
    pub(super) sources: Sources,
    pub(super) draft: Draft<D>,
    /// The certified seal of this height, once a peer has proven it.
    pub(super) seal: Option<Digest>,
    manifest: Manifest,
    /// That of each chunk that has come.
    hashes: Vec<Digest>,
    sync_bytes: usize,
}

impl<D: Disk> Download<D> {
    pub(super) fn begin(
        disk: &D,
        summary: &Summary,
        (finality, manifest): (Finality, Manifest),
        offered_by: ReplicaId,
        sync_bytes: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            finality,
            offered_by,
            sources: Sources::new(summary.chunks, offered_by),
            draft: Draft::resume(disk, FETCHING, summary)?,
            seal: None,
            hashes: vec![Digest::default(); manifest.chunks()],
            manifest,
            sync_bytes,
        })
    }

    pub(super) fn height(&self) -> Height {
        self.finality.header.height
    }

    /// Whether it has a use for this chunk now.
    pub(super) fn wants(&self, index: u32) -> bool {
        self.sources.lacks(index) && !self.draft.is_recovering()
    }

    /// Takes a chunk that it wants, and says whether that matches the manifest.
    pub(super) fn add(&mut self, index: u32, bytes: &[u8]) -> io::Result<bool> {
        let Some(hash) = self.manifest.check_chunk(index as usize, bytes) else { return Ok(false) };
        self.draft.add(index, bytes, self.sync_bytes)?;
        self.hashes[index as usize] = hash;
        self.sources.received(index, bytes.len());
        Ok(true)
    }

    /// Takes in a few of the chunks that an earlier life left.
    pub(super) fn recover(&mut self) -> io::Result<()> {
        for _ in 0..RECOVERED_AT_ONCE {
            let verify = |index, chunk: &[u8]| {
                let hash = self.manifest.check_chunk(index as usize, chunk);
                hash.map(|hash| self.hashes[index as usize] = hash).is_some()
            };
            let Some((index, bytes)) = self.draft.recover(self.sync_bytes, verify)? else {
                let chunks_missing = self.sources.missing();
                tracing::info!(chunks_missing, "took up a snapshot that was partly fetched");
                break;
            };
            self.sources.received(index, bytes);
        }
        Ok(())
    }

    pub(super) fn is_whole(&self) -> bool {
        self.sources.missing() == 0 && !self.draft.is_recovering()
    }

    pub(super) fn is_half_done(&self) -> bool {
        2 * self.sources.missing() < self.hashes.len()
    }

    /// Whether all chunks have come, and do not give the certified seal.
    pub(super) fn is_forged(&self) -> bool {
        self.is_whole() && self.seal.is_some_and(|seal| seal != self.manifest.seal(&self.hashes))
    }

    /// How long after this snapshot's block its seal is due.
    pub(super) fn seal_delay(&self) -> Duration {
        let globals = self.manifest.globals();
        let due = globals.sealing.map_or(0, |pending| pending.due.0);
        Duration::from_micros(due.saturating_sub(globals.elapsed.0))
    }
}
