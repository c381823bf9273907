//! Filling the gaps in a replica's history from the archive.

use anyhow::{Result, ensure};
use kestrel_store::{Disk, History};
use kestrel_types::{BlockId, Height, Timeline};

use super::Reader;
use crate::{progress, storage::Lost};

impl Reader {
    /// Gives `history` each block that it lacks and that the archive holds, and returns how many there
    /// were. `timeline` is the replica's.
    ///
    /// As with blocks from peers, a gap is filled from its top, and each block must be the parent of the
    /// one above. Only where the archive lacks that one too does a certificate take its place.
    pub fn fill(&self, history: &mut History<impl Disk>, timeline: Timeline) -> Result<u64> {
        // A pack that a recovery has cut counts only in the timeline that ended there.
        let ancestor = |kept: &BlockId| {
            let timeline =
                Timeline { first_term: kept.term.timeline(), ..timeline.inheriting_through(*kept) };
            (*kept, self.archive.clone().in_timeline(timeline))
        };
        let ancestors = Vec::from_iter(timeline.branch_points.iter().map(ancestor));
        let mut earlier = Vec::from_iter(ancestors.iter().map(|(kept, it)| (kept, it.finder())));
        let archive = self.archive.clone().in_timeline(timeline);
        let (mut finder, reader) = (archive.finder(), history.reader());
        let lacking =
            || -> u64 { reader.gaps().iter().map(|it| it.end().next().above(*it.start())).sum() };
        let before = lacking();
        let bar = progress("history", before);
        for gap in reader.gaps().into_iter().rev() {
            let mut top = self.end.header.height.min(*gap.end());
            while top >= self.first.max(*gap.start()).max(Height(1)) {
                let mut pack = finder.holding(top)?;
                for (kept, finder) in &mut earlier {
                    if pack.is_none() && top <= kept.height && !history.lacks(top.next()) {
                        pack = finder.holding(top)?;
                    }
                }
                let Some(pack) = pack else {
                    top = top.previous();
                    continue;
                };
                let mut blocks = match archive.read_pack(&pack) {
                    Err(error) if error.is::<Lost>() => {
                        top = pack.first.previous();
                        continue;
                    }
                    blocks => blocks?,
                };
                blocks.retain(|it| (*gap.start()..=top).contains(&it.header.height));
                blocks.reverse();
                if history.lacks(top.next()) {
                    history.fill_certified(&blocks[0], &self.keys)?;
                }
                let filled = history.fill(&blocks)?;
                ensure!(
                    filled == blocks.len(),
                    "the archive's block {} is not the one that this replica's history names",
                    top.0 - filled as u64
                );
                bar.inc(filled as u64);
                top = pack.first.previous();
            }
        }
        history.sync()?;
        Ok(before.saturating_sub(lacking()))
    }
}
