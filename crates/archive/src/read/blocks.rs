//! Stored blocks from the archive, proven by their certificates.

use anyhow::{Context, Result, ensure};
use kestrel_store::history::StoredBlock;
use kestrel_types::Height;
use rayon::prelude::*;

use super::Reader;
use crate::storage::finality_of;

impl Reader {
    /// The block at this height and some that follow it. Each is what its header commits to, and no recovery that the
    /// keys know of has given it up.
    pub fn blocks_from(&self, height: Height) -> Result<Vec<StoredBlock>> {
        let blocks = self.archive.blocks_at(height)?;
        let last = finality_of(&blocks[blocks.len() - 1..])?;
        last.verify_kept(&self.keys)
            .with_context(|| format!("the archive's block {}", last.header.height))?;
        let hashes = blocks.iter().skip(1).map(|it| it.header.parent).chain([last.header.hash()]);
        blocks.par_iter().zip(Vec::from_iter(hashes)).try_for_each(|(block, hash)| {
            let height = block.header.height;
            ensure!(
                block.check(hash).is_some(),
                "the archive's block {height} is not the one that was certified"
            );
            Ok(())
        })?;
        Ok(blocks)
    }
}
