//! Finding copies that have decayed or gone, and replacing them from the others.
//!
//! A scrub visits the objects of every timeline, since what a recovery gave up is recorded nowhere else.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use anyhow::{Result, ensure};
use kestrel_types::{ClusterKeys, Height};
use parking_lot::Mutex;

use super::{
    Alarm, AlarmKind, Archive, END, Lost, Pack, Snapshot, copies::height_of,
    packs::DIRECTORY_BLOCKS,
};

/// A scrub ends once it has failed to repair this many objects.
const FAILURES_MAX: usize = 100;
/// So many packs are read at once, since one download is slower than the ledger at its peak.
const READS_AT_ONCE: usize = 4;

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
    Blocks(RangeInclusive<Height>),
    /// Blocks of a timeline that a recovery has ended.
    GivenUp(RangeInclusive<Height>),
    Snapshot(Height),
    /// The record of the archive's start. The lowest block that is left has this height.
    Start(Height),
}

impl Loss {
    pub(crate) fn alarm(&self) -> Alarm {
        let blocks = |it: &RangeInclusive<Height>| format!("blocks {} to {}", it.start(), it.end());
        let (height, what) = match self {
            Self::Blocks(it) => (*it.start(), blocks(it)),
            Self::GivenUp(it) => (*it.start(), blocks(it) + " of an earlier timeline"),
            Self::Snapshot(height) => (*height, format!("the snapshot at height {height}")),
            Self::Start(height) => {
                (*height, format!("the record of its start, and any blocks below {height}"))
            }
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

/// Blocks of the archive's timeline that no location gives.
pub(crate) enum Damage<'a> {
    /// No pack's name covers them.
    Hole(RangeInclusive<Height>),
    /// Every copy of their pack is absent or wrong.
    Lost(&'a Pack),
    /// Some copy of their pack could not be read, and may yet be sound.
    Unreadable(&'a Pack),
}

pub(super) type OnDamage<'a> = &'a mut dyn FnMut(Damage<'_>) -> Result<()>;

impl Archive {
    /// Reads every copy of every object at full speed, and replaces those that are damaged or missing.
    /// The profile's keys replace lost records.
    pub fn scrub(&self, keys: &ClusterKeys) -> Result<Scrubbed> {
        let archive = self.clone().in_timeline_of_blocks(keys)?;
        archive.rewrite_lost_records(keys)?;
        let mut problems = Vec::new();
        let mut on_damage = |damage: Damage<'_>| {
            let (heights, pack) = match damage {
                Damage::Hole(heights) => (heights, None),
                Damage::Lost(pack) => (pack.heights(), Some(&*pack.name)),
                Damage::Unreadable(_) => return Ok(()),
            };
            let lost = archive.held_by_no_other(&heights, pack)?;
            // Once the pack is gone, the listings show any hole, also to an archiver that can fill it. But
            // without its last packs the archive would merely look shorter. A snapshot at their end does not
            // prevent that, since it may be lost too.
            if let Some(pack) = pack
                && (lost.is_empty() || archive.end_of_loss(*heights.end())?.is_some())
            {
                match archive.copies.set_aside(pack) {
                    Ok(()) => return Ok(()),
                    Err(error) => problems.push(format!("cannot set {pack} aside: {error:#}")),
                }
            }
            problems.extend(lost.into_iter().map(|it| Loss::Blocks(it).alarm().summary));
            Ok(())
        };
        let ended =
            archive.scrub_part(Height(0)..END, None, Depth::Contents, &|_| Ok(()), &mut on_damage);
        problems.extend(ended.err().map(|it| format!("the scrub was cut short: {it:#}")));
        let unrepaired = self.copies.unrepaired().into_iter();
        problems.extend(unrepaired.map(|(name, why)| format!("a copy lacks {name}: {why}")));
        for alarm in self.alarms()? {
            if alarm.kind == AlarmKind::Loss && !problems.contains(&alarm.summary) {
                problems.push(alarm.summary);
            }
        }
        Ok(Scrubbed { repaired: self.copies.repaired(), problems })
    }

    /// Repairs the few small objects that every location has had from the start.
    pub(crate) fn repair_records(&self) -> Result<()> {
        self.records()?.iter().try_for_each(|name| match self.copies.repair(name) {
            Err(error) if error.is::<Lost>() => self.replace_damaged_record(name),
            repaired => repaired.map(drop),
        })
    }

    /// Scrubs the records, and the objects at these heights, which are those of whole directories of packs.
    /// An archiver says how far it has `archived`, and the packs that it is still
    /// writing are left alone. `pace` is told how many bytes of each location were just read.
    ///
    /// Success means that every object was visited. Those that could not be repaired are `Copies::unrepaired`.
    pub(crate) fn scrub_part(
        &self,
        heights: Range<Height>,
        archived: Option<Height>,
        depth: Depth,
        pace: &(dyn Fn(u64) -> Result<()> + Sync),
        on_damage: OnDamage<'_>,
    ) -> Result<()> {
        // A location that does not answer may hold what seems lost.
        let archive = &Self { may_skip: false, ..self.clone() };
        let suspects = Mutex::new(self.copies.unrepaired().into_keys().collect());
        let pass = Pass { archive, depth, pace, suspects, failures: AtomicUsize::new(0) };
        archive.repair_records()?;
        let first = archive.repair_start()?;
        let held = archive.newest_snapshot()?.map(|it| it.height).max(archived);
        pass.scrub_packs(&heights, archived, on_damage)?;
        if let Some(first) = first {
            // A hole is always reported from its own start, since the operator may have accepted it.
            let below = if heights.start > first {
                archive.held_below(heights.start, first)?
            } else {
                first.previous()
            };
            let (holes, _) = archive.holes_between(below, heights.end, held.unwrap_or_default())?;
            holes.into_iter().try_for_each(|hole| on_damage(Damage::Hole(hole)))?;
        }
        for snapshot in &archive.all_snapshots_in(heights.clone())? {
            if pass.is_snapshot_lost(snapshot)? {
                archive.give_up(snapshot)?;
            }
        }
        archive.scrub_first_snapshot()?;
        if depth == Depth::Names {
            let (records, suspects) = (archive.records()?, pass.suspects.into_inner());
            let is_gone = |name: &&String| match height_of(name) {
                Some(height) => heights.contains(&height),
                None => !records.contains(name),
            };
            let gone = suspects.iter().filter(is_gone);
            gone.for_each(|name| self.copies.forget(name));
        }
        Ok(())
    }
}

/// One visit to the objects.
struct Pass<'a> {
    archive: &'a Archive,
    depth: Depth,
    pace: &'a (dyn Fn(u64) -> Result<()> + Sync),
    /// The objects that were unrepaired when it began, and that it has not come to.
    suspects: Mutex<BTreeSet<String>>,
    failures: AtomicUsize,
}

impl Pass<'_> {
    fn is_lost(&self, name: &str, sizes: &[u64]) -> Result<bool> {
        Ok(self.repair(name, sizes)?.is_some_and(|why| why.is::<Lost>()))
    }

    /// Repairs an object that the locations list with these sizes. If none gives a sound copy, it says why.
    fn repair(&self, name: &str, sizes: &[u64]) -> Result<Option<anyhow::Error>> {
        let (copies, is_slow) = (&self.archive.copies, self.depth == Depth::Contents);
        (self.pace)(sizes.iter().copied().max().filter(|_| is_slow).unwrap_or_default())?;
        let looks_whole = sizes.len() == copies.count()
            && sizes.iter().all(|it| *it == sizes[0])
            && copies.doubted(name).is_empty();
        if !self.suspects.lock().remove(name) && looks_whole && !is_slow {
            return Ok(None);
        }
        let repaired = copies.repair(name);
        match &repaired {
            Ok(holders) if holders.len() == copies.count() => {}
            Err(error) if error.is::<Lost>() => {}
            _ => _ = self.failures.fetch_add(1, Ordering::Relaxed),
        }
        ensure!(
            self.failures.load(Ordering::Relaxed) < FAILURES_MAX,
            "{FAILURES_MAX} objects could not be repaired"
        );
        Ok(repaired.err())
    }

    fn scrub_packs(
        &self,
        heights: &Range<Height>,
        archived: Option<Height>,
        on_damage: OnDamage<'_>,
    ) -> Result<()> {
        let is_kept = |pack: &Pack| self.archive.timeline.admits(pack.last);
        for directory in self.archive.directories_from(heights.start)? {
            let directory = directory?;
            if directory >= heights.end.0 / DIRECTORY_BLOCKS {
                break;
            }
            let mut packs = self.archive.all_packs_in(directory)?;
            packs.retain(|pack| !is_kept(pack) || archived.is_none_or(|it| pack.first <= it));
            for packs in packs.chunks(READS_AT_ONCE) {
                for (pack, why) in packs.iter().zip(self.repair_all(packs)) {
                    match why?.map(|why| why.is::<Lost>()) {
                        Some(true) if is_kept(pack) => on_damage(Damage::Lost(pack))?,
                        Some(false) if is_kept(pack) => on_damage(Damage::Unreadable(pack))?,
                        Some(true) => {
                            self.archive.raise(&Loss::GivenUp(pack.heights()).alarm())?;
                            self.archive.copies.set_aside(&pack.name)?;
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(())
    }

    fn repair_all(&self, packs: &[Pack]) -> Vec<Result<Option<anyhow::Error>>> {
        let repair = |pack: &Pack| self.repair(&pack.name, &pack.sizes);
        if self.depth == Depth::Names {
            return packs.iter().map(repair).collect();
        }
        thread::scope(|scope| {
            let threads = Vec::from_iter(packs.iter().map(|it| scope.spawn(move || repair(it))));
            threads.into_iter().map(|it| it.join().expect("a repair has panicked")).collect()
        })
    }

    fn is_snapshot_lost(&self, snapshot: &Snapshot) -> Result<bool> {
        if self.is_lost(&snapshot.name, &[])? {
            return Ok(true);
        }
        let listed = self.archive.list(&format!("state/{:013}", snapshot.height))?.objects;
        for name in self.archive.head(snapshot)?.parts {
            if self.is_lost(&name, listed.get(&name).map_or(&[], Vec::as_slice))? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
