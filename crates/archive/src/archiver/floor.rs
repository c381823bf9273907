//! Raising the floor, below which the replicas delete their blocks.
//!
//! Retention only chooses a height within what the archiver has executed and stored. Those packs may have
//! been written a month ago, so every copy of each is read once more just before the floor passes it.
//!
//! No replica can see an archive, so only a second archiver can show that the first one's word is good. Each that has
//! company reports how far its archive reaches, and a gateway lets an archiver's key free only what another has reported.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kestrel_types::{Header, Height, KeyId, Outcome, Refusal, Timestamp};

use super::{Report, Session, scrubber};
use crate::{
    RUNTIME,
    storage::{Pack, Snapshot},
};

/// The floor is reviewed once in this many flush intervals, since each rise adds a block.
const REVIEW_INTERVALS: u32 = 6;
/// The floor rises by at most this many packs at once, so that a backlog frees space as it is worked off.
const STEP_PACKS_MAX: usize = 256;
const HELD_BACK: &str = "the replicas keep more than --keep-days or --keep-mib asks for, and by default a week. \
    Set storage.retention_days or storage.retention_mib on each to match";
const UNREPORTED: &str = "no other archiver has reported that it holds the next blocks. Let one catch up, or revoke \
    the key of any that is gone for good";
const LOST_START: &str = "the archive has lost the record of its start";

/// How much history stays on the replicas. A block may go once it is past either bound. With neither,
/// everything stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// By the ledger's date.
    pub age: Option<Duration>,
    /// The size of the newer blocks, without the replicas' indexes.
    pub bytes: Option<u64>,
}

impl Retention {
    /// The bounds in the units of the settings.
    pub fn of(days: Option<u64>, mib: Option<u64>) -> Self {
        let age = days.map(|days| Duration::from_secs(days.saturating_mul(24 * 60 * 60)));
        Self { age, bytes: mib.map(|mib| mib.saturating_mul(1 << 20)) }
    }

    fn frees(self, age: Duration, bytes_above: u64) -> bool {
        self.age.is_some_and(|it| age >= it) || self.bytes.is_some_and(|it| bytes_above >= it)
    }
}

/// A block leaves the replicas only if all of these free it.
#[derive(Clone, Copy)]
struct Bounds {
    /// The archiver's own retention, or else that of the replica that it reads from.
    wanted: Retention,
    /// What that replica's gateway allows the archiver's key.
    allowed: Retention,
    /// The last block that it allows, if other archivers make reports.
    reported: Option<Height>,
}

#[derive(Default)]
pub(super) struct Floor {
    /// The last floor that this session set. The archiver's own ledger shows that a little later.
    raised_to: Height,
    /// The last block that this session has reported to the other archivers.
    told: Height,
    /// The packs above `counted_from` and through `counted_through` have this size.
    counted_bytes: u64,
    counted_from: Height,
    counted_through: Height,
    /// The snapshots whose copies this session has read, and the copies' flaws by then.
    secured: BTreeSet<Height>,
    flaws: u64,
}

impl Floor {
    pub(super) fn run(&mut self, session: &Session<'_>) -> Result<()> {
        loop {
            if !self.review(session) {
                session.pause(session.options().flush_interval * REVIEW_INTERVALS)?;
            }
            session.pause(Duration::ZERO)?;
        }
    }

    /// Raises the floor as far as it can go now.
    pub(super) fn finish(&mut self, session: &Session<'_>) -> Result<()> {
        while self.review(session) {
            session.pause(Duration::ZERO)?;
        }
        Ok(())
    }

    /// Takes one step, reports what stands in the way, and says whether another is due at once.
    fn review(&mut self, session: &Session<'_>) -> bool {
        let stepped = self.step(session);
        session.progress().note_floor(self.raised_to, stepped.as_ref().err());
        stepped.unwrap_or(false)
    }

    fn step(&mut self, session: &Session<'_>) -> Result<bool> {
        require_no_alarm(session)?;
        let (archive, report) = (&session.archive, session.progress().report());
        let base = archive.sealed_snapshot(report.sealed_height)?;
        if let Some(lost) = session.hole() {
            ensure!(
                base.as_ref().is_some_and(|it| it.height >= lost),
                "the archive cannot be restored until it has a sealed snapshot above lost block {lost}"
            );
        }
        ensure!(
            base.is_some() || report.executed_height.and(report.snapshot_height).is_none(),
            "the archive has lost its sealed snapshots, and cannot be restored until it has another"
        );
        reach_down_to_floor(session, &report)?;
        self.tell_company(session, &report)?;
        let bounds = bounds(session)?;
        if bounds.wanted == Retention::default() {
            return Ok(false);
        }
        archive.copies.require_safe()?;
        let Some((executed, base)) = report.executed_height.zip(base) else { return Ok(false) };
        let first = archive.first()?.context(LOST_START)?;
        if report.floor < first {
            return Ok(false);
        }
        let freed = report.floor.previous();
        let (packs, obstacle) =
            self.expired(session, bounds, freed, (executed, report.archived_time_us))?;
        let is_more_due = || obstacle.map_or(Ok(packs.len() == STEP_PACKS_MAX), |it| bail!(it));
        let Some(last) = packs.last() else { return is_more_due() };

        session.rewrite_lost_records()?;
        archive.records()?.iter().try_for_each(|name| archive.copies.secure(name))?;
        let reach = archive.reach(base.height)?;
        ensure!(
            reach >= executed,
            "the archive lacks block {}, which a restore needs",
            reach.next()
        );
        self.secure_snapshots(session, &base, freed, last.last.height)?;
        let header = secure_packs(session, &packs)?;
        require_no_alarm(session)?;
        // A key that may still read causes no other failure, although it has been replaced.
        submit(session, &header).inspect_err(|_| drop(session.source.reconnect()))?;
        tracing::info!(height = %header.height.next(), "raised the floor");
        (self.raised_to, self.counted_from) = (header.height.next(), header.height);
        self.counted_bytes = self.counted_bytes.saturating_sub(sizes(freed, &packs).sum());
        is_more_due()
    }

    /// Reports how far the archive reaches, if that is news to another archiver, and it has all from the floor on.
    fn tell_company(&mut self, session: &Session<'_>, report: &Report) -> Result<()> {
        let Some(executed) = report.executed_height.filter(|it| *it > self.told) else {
            return Ok(());
        };
        if *session.progress().has_company.lock()
            && session.hole() < Some(report.floor)
            && session.archive.first()?.context(LOST_START)? <= report.floor
        {
            RUNTIME.block_on(session.source.client().report_archived(executed))?;
            self.told = executed;
        }
        Ok(())
    }

    /// The packs above `freed` that are past retention, and why the gateway keeps the next, if only that does.
    fn expired(
        &mut self,
        session: &Session<'_>,
        Bounds { wanted, allowed, reported }: Bounds,
        freed: Height,
        (executed, now): (Height, Timestamp),
    ) -> Result<(Vec<Pack>, Option<&'static str>)> {
        let mut bytes_above = if wanted.bytes.or(allowed.bytes).is_some() {
            self.count(session, freed, executed)?
        } else {
            0
        };
        let (mut finder, mut reached, mut packs) = (session.archive.finder(), freed, Vec::new());
        while reached < executed && packs.len() < STEP_PACKS_MAX {
            let pack = finder.holding(reached.next())?;
            let pack =
                pack.with_context(|| format!("the archive lacks block {}", reached.next()))?;
            bytes_above = bytes_above.saturating_sub(size_above(&pack, reached));
            let age = Duration::from_micros(now.0.saturating_sub(pack.time.0));
            if !wanted.frees(age, bytes_above) || pack.last.height > executed {
                break;
            } else if !allowed.frees(age, bytes_above) {
                return Ok((packs, Some(HELD_BACK)));
            } else if reported.is_some_and(|it| it < pack.last.height) {
                return Ok((packs, Some(UNREPORTED)));
            }
            reached = pack.last.height;
            packs.push(pack);
        }
        Ok((packs, None))
    }

    /// The size of the blocks above `freed`. Each call lists only the packs that are new.
    fn count(&mut self, session: &Session<'_>, freed: Height, executed: Height) -> Result<u64> {
        if self.counted_from != freed || self.counted_through < freed {
            (self.counted_bytes, self.counted_from, self.counted_through) = (0, freed, freed);
        }
        for pack in session.archive.packs_from(self.counted_through.next()) {
            let pack = pack?;
            if pack.last.height > executed {
                break;
            }
            self.counted_bytes += size_above(&pack, self.counted_through);
            self.counted_through = pack.last.height;
        }
        Ok(self.counted_bytes)
    }

    /// Secures the snapshots from which these blocks are audited. A restore needs its `base` and the newest.
    fn secure_snapshots(
        &mut self,
        session: &Session<'_>,
        base: &Snapshot,
        freed: Height,
        through: Height,
    ) -> Result<()> {
        let archive = &session.archive;
        let newest = archive.newest_snapshot()?.context("the archive has lost its snapshots")?;
        let below = archive.snapshots_below(freed.next()).next().transpose()?;
        let above = archive.snapshots_in(freed.next()..through.next())?;
        let flaws = archive.copies.flaws();
        if std::mem::replace(&mut self.flaws, flaws) != flaws {
            self.secured.clear();
        }
        for snapshot in below.iter().chain(&above).chain([base, &newest]) {
            if !self.secured.contains(&snapshot.height) {
                archive
                    .objects_of(snapshot)?
                    .iter()
                    .try_for_each(|it| archive.copies.secure(it))?;
                self.secured.insert(snapshot.height);
            }
        }
        Ok(())
    }
}

/// Stores any retained blocks below the archive's start. A recovery can take the floor back below that.
fn reach_down_to_floor(session: &Session<'_>, report: &Report) -> Result<()> {
    let (floor, first) = (report.floor, session.archive.first()?.context(LOST_START)?);
    // An earlier state may be from before the floor rose to the archive's start.
    if floor >= first || report.executed_height < Some(session.head.header.height) {
        return Ok(());
    }
    scrubber::fetch_again(session, &(floor..=first.previous())).with_context(|| {
        format!(
            "the archive lacks blocks {floor} to {0}. If no replica has them, give them up with \
             `kestrel floor raise --to {first} --give-up {floor}-{0}`",
            first.previous()
        )
    })?;
    session.archive.lower_start(floor)
}

fn bounds(session: &Session<'_>) -> Result<Bounds> {
    let client = session.source.client();
    let settings = RUNTIME.block_on(client.retention())?;
    let is_set = |it: &Retention| *it != Retention::default();
    let replicas = Some(Retention::of(settings.days, settings.mib)).filter(is_set);
    let wanted = Some(session.options().retention).filter(is_set).or(replicas).unwrap_or_default();
    let allowed = replicas.unwrap_or(Retention::of(Some(KeyId::ARCHIVER_KEEPS_DAYS), None));
    let allowed = if client.identity().is_archiver() { allowed } else { wanted };
    Ok(Bounds { wanted, allowed, reported: settings.held_by_other_archivers })
}

/// Lets the replicas delete the blocks up to this one.
fn submit(session: &Session<'_>, last: &Header) -> Result<()> {
    match RUNTIME.block_on(session.source.client().set_floor(last.height.next(), last.hash()))? {
        Outcome::Settled | Outcome::Refused(Refusal::FloorNotHigher) => Ok(()),
        outcome => bail!("the ledger did not raise the floor: {outcome}"),
    }
}

fn require_no_alarm(session: &Session<'_>) -> Result<()> {
    let alarms = session.archive.alarms()?;
    session.progress().set_alarms(&alarms);
    ensure!(alarms.is_empty(), "an alarm has frozen the floor");
    Ok(())
}

/// Reads every copy of these packs, checks that they are one chain, and returns its last header.
fn secure_packs(session: &Session<'_>, packs: &[Pack]) -> Result<Header> {
    let mut tip = None::<Header>;
    for pack in packs {
        session.pause(Duration::ZERO)?;
        let blocks = scrubber::read_or_replace(session, pack)?;
        let blocks = blocks.with_context(|| format!("{} was damaged", pack.name))?;
        session.archive.copies.secure(&pack.name)?;
        for header in blocks.into_iter().map(|it| it.header) {
            if tip.is_none_or(|tip| header.height > tip.height) {
                let is_child = tip.is_none_or(|tip| header.parent == tip.hash());
                ensure!(is_child, "the archive's chain of headers breaks at {}", header.height);
                tip = Some(header);
            }
        }
    }
    tip.context("there are no packs")
}

/// About how much of a pack lies above `height`. Packs overlap only if two archivers wrote them.
fn size_above(pack: &Pack, height: Height) -> u64 {
    let last = pack.last.height;
    pack.bytes() * last.above(height) / last.next().above(pack.first)
}

/// What each of these packs adds to those before it, above `freed`.
fn sizes(mut freed: Height, packs: &[Pack]) -> impl Iterator<Item = u64> {
    packs.iter().map(move |pack| size_above(pack, std::mem::replace(&mut freed, pack.last.height)))
}
