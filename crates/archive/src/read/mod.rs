//! Reading an archive with nothing but the cluster's public keys.
//!
//! A *span* is a snapshot with the blocks up to the next. It has the shape of a [`Backup`], and is checked
//! as one.

mod blocks;
mod day;
mod fill;
mod last;
mod receipt;
mod seals;
mod statement;

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_format1::AnyLedger;
use kestrel_store::backup::Manifest;
use kestrel_types::{ClusterKeys, Finality, Header, Height, Verifier};
use parking_lot::Mutex;

pub use self::statement::ArchivedStatement;
use crate::{
    AlarmKind, Archive, Backup, progress,
    storage::{Loss, Lost, Snapshot, finality_of},
    verify::{Blocks, Contents},
};

/// An archive as it stood when it was opened. Only its last header has been checked.
pub struct Reader {
    archive: Archive,
    keys: ClusterKeys,
    newest: Snapshot,
    /// Snapshots below this height are not of its timeline.
    snapshots_from: Height,
    /// The height of its first block.
    pub first: Height,
    /// Its last header.
    pub end: Finality,
}

/// What a sound backup or archive comes to.
#[derive(Clone, Copy, Debug)]
pub struct Audit {
    /// The first block that was checked.
    pub first: Height,
    /// The height above which blocks were executed too.
    pub executed_after: Height,
    /// The last header that was checked.
    pub end: Header,
    /// How many requests those blocks hold.
    pub requests: u64,
    /// How many certificates among them were checked.
    pub certificates: u64,
    /// See [`Verified::signatures`](crate::Verified::signatures).
    pub signatures: u64,
    /// How many batches are forged, and recorded nothing.
    pub forgeries: u64,
}

impl Contents for Archive {
    fn blocks(&self, manifest: &Manifest) -> Result<Blocks<'_>> {
        let (mut finder, mut rest) = (self.finder(), Vec::new().into_iter());
        let heights = manifest.first.0..=manifest.end.header.height.0;
        Ok(Box::new(heights.map(Height).map(move |height| {
            if rest.len() == 0 {
                let pack = finder.holding(height)?;
                let pack = pack.with_context(|| format!("block {height} is missing"))?;
                rest =
                    self.read_pack(&pack)?.split_off(height.above(pack.first) as usize).into_iter();
            }
            Ok(rest.next().expect("the pack holds this height"))
        })))
    }

    fn snapshot(&self, height: Height) -> Result<(AnyLedger, Option<Finality>)> {
        let snapshot = self.snapshot_at(height)?;
        let head = self.head(&snapshot.context("a snapshot has gone")?)?;
        Ok((self.load(&head)?.into(), head.summary.anchor.finality().cloned()))
    }
}

impl Reader {
    /// Finds where the archive begins and ends.
    pub fn open(archive: Archive, keys: ClusterKeys) -> Result<Self> {
        Self::open_as(archive, keys, false)
    }

    /// Likewise for a reader that takes whichever blocks are left, and so may not take the archive for whole.
    pub fn open_despite_losses(archive: Archive, keys: ClusterKeys) -> Result<Self> {
        Self::open_as(archive, keys, true)
    }

    fn open_as(archive: Archive, keys: ClusterKeys, may_have_holes: bool) -> Result<Self> {
        let archive = archive.in_timeline_of_blocks(&keys)?;
        let (newest, first) = (archive.newest_snapshot()?, archive.first()?);
        let mut snapshots_from = Height(0);
        if archive.is_timeline_named && archive.timelines()?.last() != Some(&archive.timeline) {
            // A later timeline may have lowered the start, and stored snapshots below this one's blocks.
            snapshots_from = first.map_or(Height(0), |it| it.max(Height(1)).previous());
        }
        let empty = "the archive holds no snapshot with its blocks yet: let `kestrel archive` run";
        let (first, newest) =
            first.zip(newest.filter(|it| it.height >= snapshots_from)).context(empty)?;
        // This is read first, so that packs which an archiver adds meanwhile are no sign of a loss.
        let whole_through = archive.once_whole_through(newest.height)?;
        let mut last = archive.reach(newest.height)?;
        while last < whole_through
            && let Some(next) = archive.end_of_loss(last.next())?
        {
            // The archiver may have added packs meanwhile.
            let further = archive.reach(if may_have_holes { next.previous() } else { last })?;
            ensure!(
                further > last,
                "the archive has lost blocks {} to {}: name its other copies too",
                last.next(),
                next.previous()
            );
            last = further;
        }
        let mut finder = archive.finder();
        while may_have_holes && last >= first.max(Height(1)) {
            match finder.holding(last)?.map(|pack| (archive.read_pack(&pack), pack.first)) {
                Some((Err(error), start)) if error.is::<Lost>() => last = start.previous(),
                None => last = last.previous(),
                Some(_) => break,
            }
        }
        ensure!(last >= first, empty);
        let end = finality_of(&archive.blocks_at(last)?)?;
        // Only now, since the archiver writes a handover before the blocks that need it.
        let keys = archive.extend(keys.for_history_through(&end))?;
        ensure!(
            end.certificate.claim.epoch <= keys.epoch(),
            "the archive has lost its record of the voters that followed epoch {}: name its other copies \
             too, or use a profile from after that change",
            keys.epoch().0
        );
        end.verify(&keys).context("the archive's last header is not certified")?;
        Ok(Self { archive, keys, newest, snapshots_from, first, end })
    }

    /// The heights of all its snapshots, lowest first.
    pub fn snapshots(&self) -> Result<Vec<Height>> {
        let snapshots =
            self.archive.snapshots_in(self.snapshots_from..self.newest.height.next())?;
        Ok(snapshots.iter().map(|it| it.height).collect())
    }

    /// The height of its last snapshot.
    pub fn newest_snapshot(&self) -> Height {
        self.newest.height
    }

    /// Its snapshots at this height and below, the newest first.
    fn snapshots_down_from(&self, height: Height) -> impl Iterator<Item = Result<Snapshot>> {
        let newest = (self.newest.height <= height).then(|| Ok(self.newest.clone()));
        let older = self.archive.snapshots_below(height.next().min(self.newest.height));
        let is_its =
            |it: &Result<Snapshot>| !it.as_ref().is_ok_and(|it| it.height < self.snapshots_from);
        newest.into_iter().chain(older.take_while(is_its))
    }

    /// The height of its lowest snapshot at this height or above.
    fn snapshot_from(&self, height: Height) -> Result<Option<Height>> {
        let found = self.archive.snapshot_from(height.max(self.snapshots_from))?;
        Ok(found.map(|it| it.height).filter(|it| *it <= self.newest.height))
    }

    /// The snapshots from which these heights are audited, and the one that follows. There is at least one.
    fn snapshots_around(&self, heights: &RangeInclusive<Height>) -> Result<Vec<Height>> {
        // Two lie below the heights, so that the first is needed only if it is the archive's first.
        let below = self.snapshots_down_from(heights.start().min(&self.newest.height).to_owned());
        let below = below.take(3).collect::<Result<Vec<_>>>()?;
        let from = below.last().map_or(self.snapshots_from, |it| it.height);
        let end = *heights.end().min(&self.newest.height);
        let through = self.snapshot_from(end.next())?.unwrap_or(self.newest.height);
        let found = self.archive.snapshots_in(from..through.next())?;
        ensure!(!found.is_empty(), "a snapshot has gone");
        Ok(found.iter().map(|it| it.height).collect())
    }

    /// Whether the profile shows that a recovery has given up its last header.
    pub fn is_given_up(&self) -> bool {
        self.end.verify_kept(&self.keys).is_err()
            && self
                .keys
                .timeline
                .as_ref()
                .is_some_and(|it| !self.archive.timeline.descends_from(it.first_term))
    }

    /// The blocks at these heights, with snapshots that lie among them or just below.
    fn span(&self, snapshots: Vec<Height>, heights: RangeInclusive<Height>) -> Result<Backup> {
        let end = finality_of(&self.archive.blocks_at(*heights.end())?)?;
        let manifest = Manifest { snapshots, first: *heights.start(), end };
        Backup::of_contents(self.archive.clone(), manifest, self.keys.clone())
    }

    /// What a restore needs: the newest sealed snapshot, and the history from `first` on. By default that is
    /// what the replicas still held at the newest snapshot of all.
    pub fn for_restore(&self, first: Option<Height>) -> Result<Backup> {
        let first = first.map_or_else(|| self.floor_for_restore(&self.newest), Ok)?;
        let start = self.newest_sealed()?;
        let first = first.min(start.next()).max(self.first);
        self.span(vec![start], first..=self.end.header.height)
    }

    /// The floor in this snapshot, or else above any lost blocks that the operator has given up.
    fn floor_for_restore(&self, snapshot: &Snapshot) -> Result<Height> {
        let mut floor = self.archive.head(snapshot)?.floor.max(self.first);
        for alarm in self
            .archive
            .accepted()?
            .iter()
            .filter(|it| it.kind == AlarmKind::Loss && it.height > Height(0))
        {
            let (below, until) = (alarm.height.previous(), alarm.height.next());
            for hole in self.archive.holes_between(below, until, snapshot.height)?.0 {
                if alarm.summary == Loss::Blocks(hole.clone()).alarm().summary {
                    floor = floor.max(hole.end().next());
                }
            }
        }
        Ok(floor)
    }

    /// Checks every span that holds any of these heights, `jobs` at a time. Each has a ledger in memory.
    pub fn audit(&self, heights: RangeInclusive<Height>, jobs: usize) -> Result<Audit> {
        let (starts, last) = (self.snapshots_around(&heights)?, self.end.header.height);
        let ends = starts.iter().skip(1).chain([&last]);
        let first_of = |start: Height| if start == starts[0] { self.first } else { start.next() };
        let spans = starts.iter().zip(ends).map(|(start, end)| (*start, first_of(*start)..=*end));
        let spans = Vec::from_iter(spans.filter(|(_, span)| {
            span.start().min(&last) <= heights.end()
                && heights.start() <= span.end().max(span.start())
        }));
        ensure!(!spans.is_empty(), "the archive holds only blocks {} to {last}", self.first);
        if spans[0].0 == starts[0] {
            self.archive.require_first_snapshot()?;
        }

        // If the newest snapshot is at fault, the check of its span will say so, and the others still run.
        let sealed = self.newest_sealed().unwrap_or(self.newest.height);
        let blocks = spans.iter().map(|(_, span)| span.end().next().above(*span.start())).sum();
        let (bar, next, results) =
            (progress("verifying", blocks), AtomicUsize::new(0), Mutex::new(Vec::new()));
        let work = || {
            while let Some((start, span)) = spans.get(next.fetch_add(1, Ordering::Relaxed)) {
                let result = self.audit_span(*start, span.clone(), *start <= sealed, &bar);
                let name = || format!("blocks {} to {}", span.start(), span.end());
                results.lock().push((*start, result.with_context(name)));
            }
        };
        thread::scope(|scope| (0..jobs.max(1)).for_each(|_| _ = scope.spawn(work)));
        let mut results = results.into_inner();
        results.sort_by_key(|(start, _)| *start);
        let flaws = results.iter().filter_map(|(_, result)| result.as_ref().err());
        let flaws = String::from_iter(flaws.map(|flaw| format!("\n  {flaw:#}")));
        let sum = results.into_iter().flat_map(|(_, result)| result).reduce(|sum, next| Audit {
            end: next.end,
            requests: sum.requests + next.requests,
            signatures: sum.signatures + next.signatures,
            forgeries: sum.forgeries + next.forgeries,
            certificates: sum.certificates + next.certificates,
            ..sum
        });
        match sum {
            Some(sum) if flaws.is_empty() => {
                let unsealed = spans.iter().map(|(start, _)| *start).filter(|it| *it > sealed);
                self.require_reached(sealed, unsealed).context("the archive is not sound")?;
                Ok(sum)
            }
            _ => bail!("the archive is not sound:{flaws}"),
        }
    }

    fn audit_span(
        &self,
        start: Height,
        heights: RangeInclusive<Height>,
        has_seal_above: bool,
        bar: &indicatif::ProgressBar,
    ) -> Result<Audit> {
        let first = *heights.start();
        let mut span = self.span(vec![start], heights)?;
        if first > self.first {
            // The span below ends at this header, so the two are one chain.
            span.follow(self.archive.blocks_at(start)?[0].header)?;
        }
        let verified = span.walk(start, bar, |_| Ok(()))?;
        let (requests, certificates) = (verified.requests, verified.certificates);
        if has_seal_above {
            self.require_sealed(verified.ledger.into_current()?.0, start)?;
        }
        let end = span.manifest.end.header;
        let (signatures, forgeries) = (verified.signatures, verified.forgeries);
        Ok(Audit {
            first,
            executed_after: start,
            end,
            requests,
            certificates,
            signatures,
            forgeries,
        })
    }
}
