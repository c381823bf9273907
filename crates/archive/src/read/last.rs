//! Reading an archive backwards from its end.

use anyhow::{Context, Result};
use kestrel_store::history::StoredBlock;
use kestrel_types::Height;

use super::Reader;

impl Reader {
    /// Its blocks, the newest first.
    pub fn blocks_from_end(&self) -> impl Iterator<Item = Result<StoredBlock>> {
        let (mut finder, mut rest) = (self.archive.finder(), Vec::new());
        (self.first.0.max(1)..=self.end.header.height.0).rev().map(Height).map(move |height| {
            if rest.is_empty()
                && let Some(pack) = finder.holding(height)?
            {
                rest = self.archive.read_pack(&pack)?;
                rest.retain(|it| it.header.height <= height);
            }
            rest.pop().with_context(|| format!("block {height} is missing"))
        })
    }
}
