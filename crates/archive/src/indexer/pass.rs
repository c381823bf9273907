//! One pass of the indexer: it deletes what has left the period, and adds the blocks that the outline lacks.
//!
//! Each pack is proven by its own certificate, so a pack that cannot be had costs only its own blocks.

use std::{
    ops::{ControlFlow, RangeInclusive},
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, anyhow, ensure};
use kestrel_store::{
    HistoryReader, RealDisk,
    history::{Outline, StoredBlock},
};
use kestrel_types::{Header, Height, RulesSet, Timestamp};
use rayon::prelude::*;

use super::{Unwritable, source::Look};
use crate::{
    Archive,
    storage::{END, Lost, Pack, finality_of},
};

/// Above the floor it stays this far behind the ledger, so that a recovery seldom gives up a block that it has.
const LAG_US: u64 = 3600 * 1_000_000;
/// A pass ends after so long, since the next looks again at the copies, the keys and the ledger's date.
const TIME_MAX: Duration = Duration::from_secs(60);
/// It also ends once so many packs in a row have failed. The fault is then the archive's, and not a pack's.
const FAILURES_MAX: usize = 8;

pub(super) struct Pass<'a> {
    look: &'a Look,
    outline: &'a mut Outline<RealDisk>,
    live: &'a HistoryReader<RealDisk>,
    begun: Instant,
    /// The ledger's date.
    now: Timestamp,
    /// Why the first blocks that it passed over could not be had, unless they are lost.
    failure: Option<Error>,
    failures_in_a_row: usize,
}

/// Why a pass ends early.
enum End {
    /// The blocks that follow are not due.
    Finished,
    /// The next pass has more to do.
    Unfinished,
}

impl<'a> Pass<'a> {
    pub(super) fn new(
        look: &'a Look,
        outline: &'a mut Outline<RealDisk>,
        live: &'a HistoryReader<RealDisk>,
    ) -> Self {
        let (begun, now) = (Instant::now(), Timestamp(0));
        Self { look, outline, live, begun, now, failure: None, failures_in_a_row: 0 }
    }

    /// Says whether it has done all that is due.
    pub(super) fn run(mut self, period: Duration) -> Result<bool> {
        let Ok(Header { time, .. }) = self.live.header(self.live.newest()) else {
            return Ok(false);
        };
        self.now = time;
        self.begin_at(Timestamp(time.0.saturating_sub(period.as_micros() as u64)))?;
        let mut end = End::Finished;
        for heights in self.outline.lacking() {
            if let ControlFlow::Break(why) = self.fill(heights)? {
                end = why;
                break;
            }
        }
        self.outline.tend().map_err(Unwritable)?;
        self.failure.map_or(Ok(matches!(end, End::Finished)), Err)
    }

    /// Moves the outline's start up to the last block before this time, or nearly.
    fn begin_at(&mut self, earliest: Timestamp) -> Result<()> {
        let (reader, archive) = (self.outline.reader(), &self.look.archive);
        let first = match reader.header(reader.newest()) {
            Ok(last) if last.time >= earliest => {
                reader.height_at(earliest).unwrap_or_default().previous()
            }
            // Snapshots say where the period begins, to within their interval.
            _ => {
                let mut snapshots = archive.snapshots_below(END);
                let earlier = snapshots.find(|it| !it.as_ref().is_ok_and(|it| it.time >= earliest));
                earlier.transpose()?.map_or(Height(1), |it| it.height)
            }
        };
        let first = self.archives_start()?.map_or(first, |it| it.max(first));
        Ok(self.outline.begin_at(first).map_err(Unwritable)?)
    }

    /// Where the archive begins, if the outline holds nothing below that. All below its start is too old for good, and
    /// one copy may reach further back than the others, so this is known only if every copy answers.
    fn archives_start(&self) -> Result<Option<Height>> {
        let lowest = self.outline.lacking().swap_remove(0);
        if !self.look.has_every_copy || *lowest.start() > self.outline.reader().oldest() {
            return Ok(None);
        }
        let strict = Archive { may_skip: false, ..self.look.archive.clone() };
        let start = strict.first()?.context("it holds no block yet")?;
        Ok(Some(start).filter(|it| it.previous() <= *lowest.end()))
    }

    /// Adds those of these blocks that the archive has, and notes which it has lost.
    fn fill(&mut self, heights: RangeInclusive<Height>) -> Result<ControlFlow<End>> {
        let (mut next, last) = heights.into_inner();
        let (archive, mut finder) = (&self.look.archive, self.look.archive.finder());
        while next <= last {
            if self.begun.elapsed() > TIME_MAX || self.failures_in_a_row >= FAILURES_MAX {
                return Ok(ControlFlow::Break(End::Unfinished));
            }
            let Some(pack) = finder.holding(next)? else {
                let resumed = archive.end_of_loss(next)?.map(Height::previous);
                let Some(end) = resumed.or((last < END).then_some(last)) else {
                    ensure!(
                        next >= self.live.oldest(),
                        "it lacks block {next}, which is below the floor"
                    );
                    break;
                };
                // The pack may have been written since, or a copy may have failed to list it.
                let strict = Archive { may_skip: false, ..archive.clone() };
                if strict.finder().holding(next)?.is_some() {
                    return Ok(ControlFlow::Break(End::Unfinished));
                }
                self.pass_over_lost(next..=end.min(last));
                next = end.next();
                continue;
            };
            let wanted = next..=pack.last.height.min(last);
            next = wanted.end().next();
            match self.add(&pack, wanted.clone()) {
                Ok(ControlFlow::Continue(())) => self.failures_in_a_row = 0,
                Err(error) if error.is::<Lost>() => self.pass_over_lost(wanted),
                Err(error) if !error.is::<Unwritable>() => {
                    self.failure.get_or_insert(error);
                    self.failures_in_a_row += 1;
                }
                ended => return ended,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Takes note of blocks that no copy which answers has. They count as lost only if those copies are all.
    fn pass_over_lost(&mut self, heights: RangeInclusive<Height>) {
        let (first, last) = (*heights.start(), *heights.end());
        if self.look.has_every_copy {
            tracing::error!(%first, %last, "every copy of the archive has lost these blocks");
            self.outline.note_lost(heights);
        } else {
            self.failure
                .get_or_insert(anyhow!("no copy that answers has blocks {first} to {last}"));
        }
    }

    /// Adds those of a pack's blocks at these heights that are due.
    fn add(&mut self, pack: &Pack, heights: RangeInclusive<Height>) -> Result<ControlFlow<End>> {
        let blocks = self.look.archive.read_pack(pack)?;
        let skipped = heights.start().above(pack.first) as usize;
        let (addresses, blocks) = (pack.addresses(&blocks).split_off(skipped), &blocks[skipped..]);
        let is_due = |Header { height, time, .. }: &Header| {
            *height < self.live.oldest() || time.0.saturating_add(LAG_US) < self.now.0
        };
        let due = blocks.iter().map(|it| &it.header);
        let due = due.take_while(|it| heights.contains(&it.height) && is_due(it)).count();
        self.prove(blocks, due).with_context(|| format!("{} is not proven final", pack.name))?;
        let mut addresses = addresses.into_iter();
        for some in blocks[..due].chunks(rayon::current_num_threads()) {
            let checked: Vec<_> = some.par_iter().map(|it| it.check(it.header.hash())).collect();
            for ((block, stored), address) in checked.into_iter().zip(some).zip(&mut addresses) {
                let height = stored.header.height;
                stored.header.require_rules(RulesSet::KNOWN)?;
                let block = block
                    .with_context(|| format!("block {height} is not what its header commits to"))?;
                if !self.outline.add(&block, address).map_err(Unwritable)? {
                    tracing::warn!(%height, "the archive's index had blocks of another timeline here");
                    return Ok(ControlFlow::Break(End::Unfinished));
                }
            }
        }
        self.outline.tend().map_err(Unwritable)?;
        let is_whole = due as u64 == heights.end().next().above(*heights.start());
        Ok(if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(End::Finished) })
    }

    /// Checks that the first `count` of these headers are final in the observer's timeline.
    fn prove(&self, blocks: &[StoredBlock], count: usize) -> Result<()> {
        let Some(last) = count.checked_sub(1) else { return Ok(()) };
        let is_chain = |[one, next]: &[StoredBlock; 2]| one.header.hash() == next.header.parent;
        ensure!(blocks[..count].array_windows().all(is_chain), "its chain of headers breaks");
        Ok(finality_of(&blocks[last..])?.verify_kept(&*self.look.keys)?)
    }
}
