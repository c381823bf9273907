//! Making the indexes of release 0.2.0 again, since they lack the references of issues and withdrawals.
//!
//! Nothing in an index says which release wrote it, but 0.2.0 cannot have indexed a block of rules 3. A small file
//! records how far the work has come, so it is done once, and a start that is interrupted goes on from there.
//!
//! ```text
//! history-reindexed     frame("KSTL-RIX", version, the last height that is done)
//! ```

use std::io;

use kestrel_types::{Height, RulesVersion};

use crate::{
    Disk,
    history::{History, catalog::Stage, index::table::Tables, segment::Summary},
    version::Format,
};

const PROGRESS: &str = "history-reindexed";
const FORMAT: Format = Format { kind: *b"KSTL-RIX", version: 1 };

impl<D: Disk> History<D> {
    /// Treats each index that 0.2.0 may have written as if it were damaged. That release wrote no outlines.
    pub(in crate::history) fn reindex(&mut self) -> io::Result<()> {
        if self.shared.source.is_some() {
            return Ok(());
        }
        let mut done = FORMAT.read_copy(&self.shared.disk, PROGRESS)?.unwrap_or_default();
        let segments = self.sealed_before_rules_3(done);
        if !segments.is_empty() {
            tracing::info!(
                files = segments.len(),
                "indexing the history from before rules 3 again"
            );
        }
        for Summary { serial, last, .. } in segments {
            self.drop_skips(|skip| skip.last() > done && skip.first() <= last)?;
            self.shared.catalog.write().remove(serial);
            self.salvage(serial, |_| true)?;
            self.shared.disk.replace(PROGRESS, &FORMAT.encode(&last))?;
            done = last;
        }
        Ok(())
    }

    /// The sealed segments above this height that have payment ids, and begin before rules 3.
    fn sealed_before_rules_3(&self, done: Height) -> Vec<Summary> {
        let (reader, mut segments, mut count) = (self.reader(), Vec::<Summary>::new(), 0);
        while let Some(segment) = self.next_with_ids(segments.last().map_or(done, |it| it.last)) {
            segments.push(segment);
            match reader.visit().stored(segment.first) {
                Ok(block) if block.header.rules >= RulesVersion::V3 => break,
                Ok(_) => count = segments.len(),
                // Rules only rise, so a later segment may tell. Otherwise the next start tries again.
                Err(_) => {}
            }
        }
        segments.truncate(count);
        segments
    }

    /// The first sealed segment above this height that has payment ids.
    fn next_with_ids(&self, after: Height) -> Option<Summary> {
        let catalog = self.shared.catalog.read();
        let found = catalog.segments_from(after.next()).find(|segment| {
            matches!(segment.stage, Stage::Sealed { tables: Tables { ids: Some(_), .. }, .. })
        });
        found.map(|it| it.summary)
    }
}
