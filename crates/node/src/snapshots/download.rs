//! One snapshot on its way from peers to the disk.
//!
//! Each chunk is checked and written as it comes, and only its hash stays in memory. So the replica keeps its
//! old state until the new one is proven and durable, and never holds both. One thread checks less than half of
//! what a link of 1 Gbit/s brings, so the chunks that have come together are shared among several.
//!
//! A crash leaves a draft. If the next life is offered the same snapshot, it checks the draft's chunks again
//! and asks only for the rest.

use std::{io, mem, thread, time::Duration};

use bytes::Bytes;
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
    /// The chunks that have come and are not checked yet, with their senders.
    unchecked: Vec<(ReplicaId, u32, Bytes)>,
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
            unchecked: Vec::new(),
            manifest,
            sync_bytes,
        })
    }

    pub(super) fn height(&self) -> Height {
        self.finality.header.height
    }

    /// Keeps a chunk for the next [`check`](Self::check), if it has a use for that now.
    pub(super) fn offer(&mut self, from: ReplicaId, index: u32, bytes: Bytes) {
        if self.sources.lacks(index) && !self.draft.is_recovering() {
            self.unchecked.push((from, index, bytes));
        }
    }

    /// Writes the offered chunks that match the manifest. Returns each one's sender, and whether it did.
    pub(super) fn check(&mut self, threads: usize) -> io::Result<Vec<(ReplicaId, bool)>> {
        let (chunks, manifest) = (mem::take(&mut self.unchecked), &self.manifest);
        let check = |share: &[(ReplicaId, u32, Bytes)]| {
            let hash =
                |(_, index, bytes): &(_, u32, Bytes)| manifest.check_chunk(*index as usize, bytes);
            Vec::from_iter(share.iter().map(hash))
        };
        let hashes = thread::scope(|scope| {
            let mut shares = chunks.chunks(chunks.len().div_ceil(threads.max(1)).max(1));
            let own = shares.next().unwrap_or_default();
            let helpers = Vec::from_iter(shares.map(|share| scope.spawn(move || check(share))));
            let theirs =
                helpers.into_iter().flat_map(|it| it.join().expect("a check does not panic"));
            Vec::from_iter(check(own).into_iter().chain(theirs))
        });
        let mut verdicts = Vec::new();
        for ((from, index, bytes), hash) in chunks.into_iter().zip(hashes) {
            if let Some(hash) = hash.filter(|_| self.sources.lacks(index)) {
                self.draft.add(index, &bytes, self.sync_bytes)?;
                self.hashes[index as usize] = hash;
                self.sources.received(index, bytes.len());
            }
            verdicts.push((from, hash.is_some()));
        }
        Ok(verdicts)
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
