//! Filling gaps, with blocks from peers or from this replica's own *tails*.
//!
//! A gap is filled from its top downwards, so that each block is checked against the parent hash of
//! one that is already believed.
//!
//! A tail is the part of the log that was not known to be final when a snapshot took the log's
//! place. The replica may have signed those blocks, and may hold their last copy, but it cannot tell
//! which of them are final until it has the headers between them and the snapshot. So each tail is
//! kept in a file until the history has some block at every one of its heights.
//!
//! ```text
//! tail-HEIGHT-HASH     frame (version, StoredBlock, ...)     named for its last block
//! ```

use std::{
    io, mem,
    sync::{Arc, mpsc},
    thread,
};

use kestrel_types::{Digest, Executed, FinalBlock, Finality, Handover, Height, Verifier};

use super::tails::{FORMAT, PREFIX, hashes, read};
use crate::{
    Disk,
    history::{CopyProgress, History, HistoryReader, StoredBlock},
};

impl<D: Disk> HistoryReader<D> {
    /// What the writer last said of its copying.
    pub fn copy_progress(&self) -> CopyProgress {
        *self.shared.copy_progress.lock()
    }
}

impl<D: Disk> History<D> {
    /// Durably keeps these consecutive blocks, which may or may not be final. Readers see none of
    /// them until the header chain has proven it.
    pub fn keep_tail(&mut self, blocks: &[Arc<Executed>]) -> io::Result<()> {
        let Some(last) = blocks.last() else { return Ok(()) };
        let name = format!("{PREFIX}{:020}-{:.16}", last.header.height.0, last.header.hash());
        let first = blocks[0].header.height;
        if !self.tails.files.get(&name).is_some_and(|kept| kept.contains_key(&first)) {
            let stored = |executed: &Arc<Executed>| {
                StoredBlock::new(&FinalBlock { executed: executed.clone(), certificate: None })
            };
            let blocks: Vec<_> = blocks.iter().map(stored).collect();
            self.shared.disk.replace(&name, &FORMAT.encode(&blocks))?;
            self.tails.files.insert(name, hashes(&blocks));
        }
        Ok(())
    }

    /// Notes that the state is that of this snapshot. What the history lacks below it is a gap.
    pub fn skip_to_snapshot(&mut self, snapshot: &Finality) {
        self.skip_to(snapshot.header);
        self.tails.certificate = Some(snapshot.certificate.clone());
    }

    /// Notes the certificates of closing blocks. No descendant proves such a block, so one that comes out of a
    /// tail needs its own.
    pub fn set_handovers(&mut self, handovers: &[Handover]) {
        self.tails.closing_certificates =
            handovers.iter().map(|it| it.certificate.clone()).collect();
    }

    /// Adds blocks to the top of a gap, highest first, for as long as each is the parent of the one
    /// before. Returns how many were.
    pub fn fill(&mut self, blocks: &[StoredBlock]) -> io::Result<usize> {
        let Some(mut hash) = blocks.first().and_then(|top| self.hash_at(top.header.height)) else {
            return Ok(0);
        };
        self.shared.catalog.write().has_unsynced_fill = true;
        let mut proven = blocks
            .iter()
            .map_while(move |stored| stored.check(mem::replace(&mut hash, stored.header.parent)));
        // Checking costs nearly as much as indexing, and one core would limit the copy. The
        // thread only computes, in order, so a simulation still repeats.
        let filled = thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            scope.spawn(move || proven.try_for_each(|block| sender.send(block).ok()));
            blocks.iter().zip(receiver).try_fold(0, |filled, (stored, block)| {
                self.append_stored(stored, &block.executed).map(|()| filled + 1)
            })
        })?;
        self.background_bytes += blocks[..filled].iter().map(|it| it.size() as u64).sum::<u64>();
        // These are proven from above, so a block below them that they do not name is false.
        if let Some(lowest) = blocks[..filled].last().map(|block| block.header) {
            let (reader, below) = (self.reader(), lowest.height.previous());
            if reader.header(below).is_ok_and(|it| it.hash() != lowest.parent) {
                reader.visit().refute(below);
            }
        }
        Ok(filled)
    }

    /// Adds a block anywhere in a gap, if its own certificate proves it.
    pub fn fill_certified(
        &mut self,
        stored: &StoredBlock,
        verifier: &dyn Verifier,
    ) -> io::Result<()> {
        let certificate = stored.certificate.as_ref().filter(|it| it.verify(verifier).is_ok());
        let Some(block) = certificate.and_then(|it| stored.check(it.claim.header)) else {
            return Ok(());
        };
        self.shared.catalog.write().has_unsynced_fill = true;
        self.append_stored(stored, &block.executed)
    }

    /// Makes the filled blocks durable once no gap is left. Only then does the history count as
    /// whole, because no log holds them.
    pub fn finish_filling(&mut self) -> io::Result<()> {
        let catalog = self.shared.catalog.read();
        let is_due = catalog.has_unsynced_fill && catalog.missing_blocks() == 0;
        drop(catalog);
        if is_due { self.sync() } else { Ok(()) }
    }

    /// Tells readers how the copying is going.
    pub fn set_copy_progress(&self, progress: CopyProgress) {
        *self.shared.copy_progress.lock() = progress;
    }

    /// Fills gaps from the tails as far as they are proven, and removes those that are spent.
    pub fn fill_from_tails(&mut self) -> io::Result<()> {
        for name in Vec::from_iter(self.tails.files.keys().rev().cloned()) {
            let proven = self.tails.files[&name].iter().rev().find(|(height, hash)| {
                self.lacks(**height) && self.hash_at(**height) == Some(**hash)
            });
            if let Some((&top, _)) = proven {
                let mut blocks = read(&self.shared.disk, &name)?;
                self.tails.files.insert(name.clone(), hashes(&blocks));
                blocks.retain(|block| block.header.height <= top);
                blocks.reverse();
                for block in &mut blocks {
                    let mut known =
                        self.tails.certificate.iter().chain(&self.tails.closing_certificates);
                    block.certificate = known.find(|it| it.claim.certifies(&block.header)).cloned();
                }
                self.fill(&blocks)?;
            }
            if !self.tails.files[&name].keys().any(|height| self.lacks(*height)) {
                self.sync()?;
                self.shared.disk.remove(&name)?;
                self.tails.files.remove(&name);
            }
        }
        Ok(())
    }

    /// Whether this block is neither held nor past retention. It reads no file.
    pub fn lacks(&self, height: Height) -> bool {
        self.shared.catalog.read().lacks(height, height)
    }

    /// The hash that the header at this height must have, if that or its child is known.
    fn hash_at(&self, height: Height) -> Option<Digest> {
        let reader = self.reader();
        let child = || reader.header(Height(height.0.saturating_add(1))).map(|child| child.parent);
        reader.header(height).map(|header| header.hash()).or_else(|_| child()).ok()
    }
}
