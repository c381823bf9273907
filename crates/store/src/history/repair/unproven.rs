//! Withholding blocks that a recovery may have given up.
//!
//! A block without a certificate is proved by its child. If that is missing, the block may be the last that an
//! honest disk has left, or a deposed leader's, from a file that was put back. Nothing tells the two apart, so it
//! waits in a tail (see `fill`) until the chain above it has come.

use std::io;

use kestrel_types::{BlockId, ClusterId, Header, Height, Timeline};

use crate::{
    Disk,
    history::{History, segment::Origin},
};

/// What shows that a block is on the chain, short of a child or a certificate.
struct Known<'a> {
    cluster: ClusterId,
    timeline: &'a Timeline,
    /// Blocks that are on the chain.
    blocks: Vec<BlockId>,
}

impl Known<'_> {
    /// A term has one leader, so a chain holds every earlier block of a term that it holds one of.
    fn proves(&self, origin: Origin, height: Height) -> bool {
        !origin.is_of(self.cluster)
            || origin.term.timeline() == self.timeline.first_term
            || self.blocks.iter().any(|it| it.term == origin.term && it.height >= height)
    }
}

impl<D: Disk> History<D> {
    /// Hides from readers whatever only another timeline may have made final. `last_final` is the replica's own.
    pub fn withhold_unproven(&mut self, timeline: &Timeline, last_final: Header) -> io::Result<()> {
        if timeline.branch_points.is_empty() {
            return Ok(());
        }
        let blocks = [&timeline.branch_points[..], &[last_final.id()]].concat();
        let mut known = Known { cluster: last_final.cluster, timeline, blocks };
        while self.repair()? {}
        let mut top = self.shared.catalog.read().held_below(Height(u64::MAX));
        while top > self.shared.catalog.read().deleted_through {
            self.withhold_from(top, &known)?;
            let catalog = self.shared.catalog.read();
            let gap = catalog.gaps().take_while(|gap| *gap.start() <= top).last();
            let withheld = catalog.lacks(top, top).then_some(top);
            let Some(missing) = withheld.or(gap.map(|gap| *gap.end())) else { break };
            // What lies above that has been dealt with.
            let above = catalog.segments_from(missing).next().map(|it| it.summary.first);
            top = catalog.held_below(missing);
            drop(catalog);
            known.blocks.extend(
                above.and_then(|it| self.reader().visit().stored(it).ok()).map(|it| it.header.id()),
            );
        }
        // Opening may have taken the tip from a block that is now withheld.
        let tip = self.shared.catalog.read().tip;
        if tip.is_none_or(|it| it.height <= last_final.height || self.lacks(it.height)) {
            self.shared.catalog.write().tip = Some(last_final);
        }
        self.drop_unproven_skips(&known)
    }

    /// Moves the blocks from `top` down into a tail, until one is proven.
    fn withhold_from(&mut self, top: Height, known: &Known<'_>) -> io::Result<()> {
        if self.origin_at(top).is_some_and(|origin| known.proves(origin, top)) {
            return Ok(());
        }
        let (mut loose, mut height) = (Vec::new(), top);
        while let Some(block) = self.read_repairing(height)?.and_then(|it| it.decode())
            && block.certificate.is_none()
            && !known.proves(Origin::of(&block.executed.header), height)
        {
            loose.push(block.executed);
            height = height.previous();
        }
        loose.reverse();
        self.keep_tail(&loose)?;
        for height in loose.iter().map(|it| it.header.height) {
            tracing::warn!(%height, "withholding a block until the chain above it proves it");
            self.shared.discard(height);
        }
        while self.repair()? {}
        Ok(())
    }

    /// A skip index that was made from false blocks would hide the true ones.
    fn drop_unproven_skips(&mut self, known: &Known<'_>) -> io::Result<()> {
        let catalog = self.shared.catalog.read();
        let skips = (1..=catalog.skips.top()).flat_map(|it| catalog.skips.from(it, Height(0)));
        let mut stale = Vec::from_iter(skips.map(|(skip, _)| skip.clone()));
        drop(catalog);
        stale.retain(|skip| {
            !known.proves(skip.last_origin, skip.last())
                && self.origin_at(skip.last()).is_none_or(|it| it.term != skip.last_origin.term)
        });
        self.drop_skips(|skip| stale.iter().any(|it| it.serial == skip.serial))
    }

    /// Who made the block that is held at this height. At the end of a segment it reads no file.
    fn origin_at(&self, height: Height) -> Option<Origin> {
        let summary = self.shared.catalog.read().segment(height).ok()?.summary;
        let read = || Some(Origin::of(&self.reader().visit().stored(height).ok()?.header));
        if summary.last == height { Some(summary.last_origin) } else { read() }
    }
}
