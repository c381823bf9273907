//! Finding copies that have decayed or gone, and replacing them from the others.

use std::ops::RangeInclusive;

use anyhow::Result;
use kestrel_types::Height;

use super::{Alarm, AlarmKind, Archive, Lost};

const END: Height = Height(u64::MAX);

/// How closely a scrub looks at packs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    /// It compares the locations' listings, which soon fills a directory that was replaced.
    Names,
    /// It reads every copy.
    Contents,
}

/// Something of which no location has a sound copy.
pub(crate) enum Loss {
    /// These blocks, and the pack that should hold them if its name is left.
    Blocks(RangeInclusive<Height>, Option<String>),
    Snapshot(Height),
}

impl Loss {
    pub(crate) fn alarm(&self) -> Alarm {
        let (height, what) = match self {
            Self::Blocks(it, _) => (*it.start(), format!("blocks {} to {}", it.start(), it.end())),
            Self::Snapshot(height) => (*height, format!("the snapshot at height {height}")),
        };
        Alarm::new(AlarmKind::Loss, height, format!("every copy of the archive has lost {what}"))
    }
}

/// What a scrub came to.
#[derive(Debug)]
pub struct Scrubbed {
    /// How many copies of objects it replaced.
    pub repaired: u64,
    /// What it could not put right.
    pub problems: Vec<String>,
}

fn is_lost<T>(result: Result<T>) -> Result<bool> {
    match result {
        Err(error) if error.is::<Lost>() => Ok(true),
        result => result.map(|_| false),
    }
}

impl Archive {
    /// Reads every copy of every object at full speed, and replaces those that are damaged or missing.
    pub fn scrub(&self) -> Result<Scrubbed> {
        let mut problems = Vec::new();
        self.scrub_range(Height(0)..=END, Depth::Contents, &|_| Ok(()), &mut |loss| {
            problems.push(loss.alarm().summary);
            Ok(())
        })?;
        problems.extend(self.copies.failures());
        Ok(Scrubbed { repaired: self.copies.repaired(), problems })
    }

    /// Repairs the few small objects that every location has had from the start.
    pub(crate) fn repair_records(&self) -> Result<()> {
        self.records()?.iter().try_for_each(|name| self.copies.repair(name).map(drop))
    }

    /// Scrubs these heights. `pace` is told how many bytes of each location were just read.
    pub(crate) fn scrub_range(
        &self,
        heights: RangeInclusive<Height>,
        depth: Depth,
        pace: &dyn Fn(u64) -> Result<()>,
        on_loss: &mut dyn FnMut(Loss) -> Result<()>,
    ) -> Result<()> {
        // A location that does not answer may hold what seems lost.
        let own = Self { may_skip: false, ..self.clone() };
        own.repair_records()?;
        let Some(first) = own.first()? else { return Ok(()) };
        own.scrub_packs(first.max(*heights.start())..=*heights.end(), depth, pace, on_loss)?;
        own.scrub_snapshots(heights, depth, pace, on_loss)?;
        // What a recovery gave up is evidence. It is repaired, but the ledger does not depend on it.
        for timeline in own.timelines()?.into_iter().filter(|it| *it != self.timeline) {
            let points = self.timeline.branch_points.iter().filter(|it| timeline.admits(**it));
            let from = points.map(|it| it.height).fold(first, Ord::max);
            own.clone()
                .in_timeline(timeline)
                .scrub_packs(from..=END, depth, pace, &mut |_| Ok(()))?;
        }
        Ok(())
    }

    fn needs_reading(&self, depth: Depth, sizes: &[u64]) -> bool {
        depth == Depth::Contents
            || sizes.len() < self.copies.count()
            || sizes.iter().any(|size| *size != sizes[0])
    }

    fn scrub_packs(
        &self,
        heights: RangeInclusive<Height>,
        depth: Depth,
        pace: &dyn Fn(u64) -> Result<()>,
        on_loss: &mut dyn FnMut(Loss) -> Result<()>,
    ) -> Result<()> {
        let (mut finder, (mut next, last)) = (self.finder(), heights.into_inner());
        while next <= last {
            let Some(pack) = finder.holding(next)? else {
                let Some(end) = self.end_of_loss(next)? else { return Ok(()) };
                // The pack may have been written since its directory was listed.
                finder = self.finder();
                if finder.holding(next)?.is_none() {
                    on_loss(Loss::Blocks(next..=end.previous(), None))?;
                    next = end;
                }
                continue;
            };
            if self.needs_reading(depth, &pack.sizes) && is_lost(self.copies.repair(&pack.name))? {
                on_loss(Loss::Blocks(next..=pack.last.height, Some(pack.name.clone())))?;
            }
            pace(if depth == Depth::Contents { pack.bytes() } else { 0 })?;
            next = pack.last.height.next();
        }
        Ok(())
    }

    fn scrub_snapshots(
        &self,
        heights: RangeInclusive<Height>,
        depth: Depth,
        pace: &dyn Fn(u64) -> Result<()>,
        on_loss: &mut dyn FnMut(Loss) -> Result<()>,
    ) -> Result<()> {
        for snapshot in self.snapshots()?.iter().filter(|it| heights.contains(&it.height)) {
            let scrub = || {
                self.copies.repair(&snapshot.name)?;
                let listed = self.list(&format!("state/{:013}", snapshot.height))?.objects;
                for name in self.head(snapshot)?.parts {
                    let sizes = listed.get(&name).map_or(&[][..], Vec::as_slice);
                    if self.needs_reading(depth, sizes) {
                        self.copies.repair(&name)?;
                    }
                    pace(sizes.first().filter(|_| depth == Depth::Contents).map_or(0, |it| *it))?;
                }
                Ok(())
            };
            if is_lost(scrub())? {
                on_loss(Loss::Snapshot(snapshot.height))?;
                // Readers then execute from the snapshot before.
                self.copies.set_aside(&snapshot.name)?;
            }
        }
        Ok(())
    }
}
