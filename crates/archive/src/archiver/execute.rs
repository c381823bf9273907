//! The archiver's own ledger, on which it executes each block again.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use kestrel_ledger::{Checkpoint, Ledger, WrongResult};
use kestrel_store::{history::StoredBlock, snapshot::Anchor};
use kestrel_types::{FinalBlock, Header, Height, RulesVersion, Timeline, Timestamp};

use super::{
    Session, scrubber,
    source::{Run, fork},
};
use crate::{
    Alarm, AlarmKind,
    storage::{Damage, END, Lost, Unusable, finality_of},
    verify::sealed_height,
};

/// A restart executes the blocks since the last snapshot, so a snapshot follows this many bytes of them.
const SPAN_BYTES: u64 = 8 << 30;
/// A span is also at least this many times as large as a snapshot, unless its time is up.
const SPAN_SNAPSHOTS: u64 = 8;

/// A state that is to be stored once the archive holds every block up to it.
pub(super) struct SnapshotJob {
    pub(super) checkpoint: Checkpoint,
    pub(super) anchor: Anchor,
    /// Whether the snapshots before are lost or cut off by a hole, so that it needs a seal at once.
    follows_loss: bool,
}

/// What the archiver's ledger shows after a block.
#[derive(Clone, Copy)]
pub(super) struct Executed {
    pub(super) height: Height,
    pub(super) floor: Height,
    /// The height of its newest seal.
    pub(super) sealed: Option<Height>,
    /// Whether an archiver with another key has marked the ledger. One with the operator's key needs none.
    pub(super) has_company: bool,
}

impl SnapshotJob {
    pub(super) fn write(self, session: &Session<'_>) -> Result<()> {
        let height = self.anchor.header().height;
        let (name, bytes) =
            session
                .archive
                .write_snapshot(self.checkpoint, self.anchor, |write| session.persist(write))?;
        session.persist(|| session.archive.record_first_snapshot())?;
        *session.written_snapshot.lock() = Some((height, name));
        session.progress().note_snapshot(height, bytes);
        if self.follows_loss {
            session.source.seal(height)?;
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Executor {
    /// The height of the last block that it was given, or the one before the archive's first.
    pub(super) height: Height,
    /// The header at that height, if it is known.
    pub(super) tip: Option<Header>,
    /// After a wrong result there is none, and blocks are stored without being executed.
    ledger: Option<Ledger>,
    /// The cluster's snapshot that the ledger began with, until the blocks have reached it.
    imported: Option<SnapshotJob>,
    /// The height of the state that the ledger descends from, if that needs a seal.
    unproven: Option<Height>,
    /// The header at this height holds that seal.
    pub(super) sealed_at: Height,
    /// The height and the time of the last snapshot, and the size of the blocks since.
    span_base: Height,
    span_began: Timestamp,
    span_bytes: u64,
}

impl Executor {
    /// Finds where the archive ends, and brings a ledger up to there.
    pub(super) fn resume(session: &Session<'_>) -> Result<Self> {
        let (archive, mut executor) = (&session.archive, Self::default());
        let first = find_start(session)?;
        let newest = newest_state(session)?;
        let base = newest.as_ref().map(|(ledger, _)| *ledger.final_header());
        // A restore executes from the newest snapshot that is sealed, so no block above that may be lost.
        let sealed = newest.as_ref().and_then(|(ledger, _)| sealed_height(ledger));
        let proven = archive.sealed_snapshot(sealed)?.map_or(first.previous(), |it| it.height);
        let holes;
        (holes, executor.height) = find_end(session, proven, base.unwrap_or_default().height)?;
        executor.tip = match base.filter(|it| it.height == executor.height) {
            None if executor.height >= first => Some(archive.blocks_at(executor.height)?[0].header),
            base => base,
        };
        session.progress().resume(executor.tip);
        if let Some((ledger, bytes)) = &newest {
            session.progress().note_snapshot(ledger.final_header().height, *bytes);
        }
        session.source.require_reached(executor.tip, &session.head.header)?;
        holes
            .into_iter()
            .try_for_each(|hole| scrubber::replace(session, Damage::Hole(hole)).map(drop))?;

        let Some(height_min) = start_min(session)? else { return Ok(executor) };
        match newest.filter(|(ledger, _)| ledger.final_header().height >= height_min) {
            Some((ledger, _)) => {
                // A recovery may have given up the seal that proved the first snapshot.
                let oldest = archive.snapshot_from(height_min)?.map(|it| it.height);
                if let Some(oldest) = oldest.filter(|it| Some(*it) > sealed_height(&ledger)) {
                    executor.unproven = Some(oldest);
                }
                executor.ledger = Some(ledger);
            }
            None => executor.import(session, height_min)?,
        }
        executor.catch_up(session)?;
        if let Some(height) =
            executor.unproven.filter(|_| !executor.is_idle() && !executor.is_proven())
        {
            executor.sealed_at = session.source.seal(height)?;
        }
        session.progress().note_executed(executor.executed(session));
        Ok(executor)
    }

    /// Takes the cluster's genesis, or else its newest snapshot, unless that is below `height_min`.
    fn import(&mut self, session: &Session<'_>, height_min: Height) -> Result<()> {
        for height in [Height(0), session.head.header.height] {
            let summary = session.source.summary(height)?;
            let header = summary.anchor.header();
            // What a ledger held before it was migrated is only hashed.
            if header.height >= height_min && header.next_rules >= RulesVersion::V2 {
                self.unproven = Some(header.height);
                let (mut ledger, anchor) = session.source.snapshot(summary)?;
                let checkpoint = ledger.checkpoint();
                self.imported = Some(SnapshotJob { checkpoint, anchor, follows_loss: false });
                self.ledger = Some(ledger);
                break;
            }
        }
        Ok(())
    }

    /// Executes the blocks that the archive already holds above the ledger.
    fn catch_up(&mut self, session: &Session<'_>) -> Result<()> {
        let Some(start) = self.ledger.as_ref().map(|it| *it.final_header()) else { return Ok(()) };
        (self.span_base, self.span_began) = (start.height, start.time);
        let (mut finder, mut next) = (session.archive.finder(), start.height.next());
        while next <= self.height && self.ledger.is_some() {
            session.pause(std::time::Duration::ZERO)?;
            let Some(pack) = finder.holding(next)? else {
                ensure!(session.hole() >= Some(next), "the archive has just lost block {next}");
                self.ledger = None;
                break;
            };
            let Some(mut stored) = scrubber::read_or_replace(session, &pack)? else {
                finder = session.archive.finder();
                continue;
            };
            // Another archiver may have gone further meanwhile.
            stored.retain(|it| (next..=self.height).contains(&it.header.height));
            self.execute(session, &Run::decode(stored))?;
            next = pack.last.height.next();
        }
        self.take_imported().map_or(Ok(()), |job| job.write(session))
    }

    /// Takes the blocks that come next.
    pub(super) fn follow(&mut self, session: &Session<'_>, run: &Run) -> Result<()> {
        if let Some(tip) = self.tip.filter(|tip| tip.hash() != run.stored[0].header.parent) {
            // A recovery explains it too, and the next session follows that.
            session.source.require_reached(None, &session.head.header)?;
            return Err(fork(&tip, finality_of(&run.stored)?).into());
        }
        let last = run.stored[run.stored.len() - 1].header;
        let is_inherited = last.cluster != session.archive.cluster;
        ensure!(
            is_inherited || session.archive.timeline.admits(last.id()),
            "the cluster was recovered"
        );
        if let Some(imported) = self.imported.as_ref().map(|job| job.anchor.header()) {
            let same_height = run.stored.iter().find(|it| it.header.height == imported.height);
            ensure!(
                same_height.is_none_or(|it| it.header == *imported),
                "the cluster's snapshot at height {} is not of its history",
                imported.height
            );
        }
        self.execute(session, run)?;
        (self.height, self.tip) = (last.height, Some(last));
        Ok(())
    }

    fn execute(&mut self, session: &Session<'_>, run: &Run) -> Result<()> {
        self.span_bytes += run.stored.iter().map(|it| it.size() as u64).sum::<u64>();
        let Some(ledger) = &mut self.ledger else { return Ok(()) };
        let alarm = match (ledger.replay(&run.decoded)?, run.stored.get(run.decoded.len())) {
            (Ok(()), None) => return Ok(()),
            (Ok(()), Some(block)) if is_accepted(session, block, ledger.final_header())? => {
                let state = ledger.final_header().height;
                let above = run.stored.iter().filter(|it| it.header.height > state);
                return self.execute(session, &Run::decode(above.cloned().collect()));
            }
            (Ok(()), Some(block)) => irreconcilable(block),
            (Err(wrong), _) => wrong_result(&wrong),
        };
        self.ledger = None;
        session.progress().note_executed(None);
        session.raise(&alarm)
    }

    /// There is none if the blocks so far have not all been executed, or no seal proves the ledger yet.
    pub(super) fn executed(&self, session: &Session<'_>) -> Option<Executed> {
        let ledger = self.ledger.as_ref().filter(|it| it.final_header().height == self.height)?;
        let (floor, sealed) = (ledger.final_state().globals().floor, sealed_height(ledger));
        let own = session.source.client().identity();
        let has_company =
            own.is_archiver() && !ledger.final_state().other_archivers(own).is_empty();
        self.is_proven().then_some(Executed { height: self.height, floor, sealed, has_company })
    }

    fn is_proven(&self) -> bool {
        self.ledger.as_ref().and_then(sealed_height) >= self.unproven
    }

    /// Whether it stores blocks without executing them.
    pub(super) fn is_idle(&self) -> bool {
        self.ledger.is_none()
    }

    fn take_imported(&mut self) -> Option<SnapshotJob> {
        self.imported.take_if(|job| job.anchor.header().height <= self.height)
    }

    /// The snapshot that is due at the end of a pack, whose last block was the last to be followed.
    pub(super) fn snapshot(
        &mut self,
        session: &Session<'_>,
        pack: &[StoredBlock],
    ) -> Result<Option<SnapshotJob>> {
        if self.imported.is_some() {
            return Ok(self.take_imported());
        }
        let finality = finality_of(&pack[pack.len() - 1..])?;
        let age_us = finality.header.time.0.saturating_sub(self.span_began.0);
        let follows_loss = session.hole() > Some(self.span_base)
            || *session.lost_snapshot.lock() >= Some(self.span_base);
        let is_due = follows_loss
            || u128::from(age_us) >= session.options().snapshot_interval.as_micros()
            || self.span_bytes
                >= SPAN_BYTES.max(SPAN_SNAPSHOTS * session.progress().snapshot_bytes());
        let Some(ledger) = self.ledger.as_mut().filter(|_| is_due) else { return Ok(None) };
        (self.span_began, self.span_bytes) = (finality.header.time, 0);
        self.span_base = finality.header.height;
        Ok(Some(SnapshotJob {
            checkpoint: ledger.checkpoint(),
            anchor: Anchor::Certified(finality),
            follows_loss,
        }))
    }
}

/// The archive's first height. While it holds nothing of this timeline, it begins where the cluster's history does.
fn find_start(session: &Session<'_>) -> Result<Height> {
    let archive = &session.archive;
    let recorded = archive.repair_start()?;
    // Only a recovery can take the floor back below the record.
    let is_recovered = archive.timeline != Timeline::default();
    if let Some(first) = recorded
        && (!is_recovered || archive.lowest_held()?.is_some())
    {
        return Ok(first);
    }
    let first = session.source.first_height()?;
    match recorded {
        None => archive.begin_at(first)?,
        Some(recorded) if first < recorded => archive.lower_start(first)?,
        Some(recorded) => return Ok(recorded),
    }
    Ok(first)
}

/// As [`crate::Archive::holes_above`], once the last packs have been read. A scrub leaves those in place if they
/// have decayed, since no later pack's name would show the hole.
fn find_end(
    session: &Session<'_>,
    above: Height,
    held: Height,
) -> Result<(Vec<RangeInclusive<Height>>, Height)> {
    'replaced: loop {
        session.pause(std::time::Duration::ZERO)?;
        let (holes, end) = session.archive.holes_above(above, held)?;
        let (mut finder, mut next) = (session.archive.finder(), end);
        let whole_through = finder.holding(end)?.map_or(end, |it| it.after);
        while next > whole_through
            && let Some(pack) = finder.holding(next)?
        {
            match scrubber::read_or_replace(session, &pack) {
                Ok(None) => continue 'replaced,
                // It is read again if it is needed.
                Err(error) if error.is::<Unusable>() => {}
                read => drop(read?),
            }
            next = pack.first.previous();
        }
        return Ok((holes, end));
    }
}

/// The ledger in the archive's newest snapshot that can be read, and that snapshot's size. One that is unreadable
/// may be sound, so it is not given up. It is passed over only if packs lead from an older one up to it.
fn newest_state(session: &Session<'_>) -> Result<Option<(Ledger, u64)>> {
    let (archive, mut unreadable) = (&session.archive, None);
    for snapshot in archive.snapshots_below(END) {
        let snapshot = &snapshot?;
        if let Some((height, _)) = unreadable
            && archive.reach(snapshot.height)? < height
        {
            break;
        }
        match archive.head(snapshot).and_then(|head| Ok((archive.load(&head)?, head.bytes))) {
            Err(error) if error.is::<Lost>() => archive.give_up(snapshot)?,
            Err(error) if error.is::<Unusable>() && unreadable.is_none() => {
                tracing::warn!(height = %snapshot.height, "a snapshot cannot be read: {error:#}");
                *session.lost_snapshot.lock() = Some(snapshot.height);
                unreadable = Some((snapshot.height, error));
            }
            loaded => return loaded.map(Some),
        }
    }
    unreadable.map_or(Ok(None), |(_, error)| Err(error))
}

/// The lowest state that execution may start from. It lies at or above every wrong result and every lost block.
/// There is none while that would pass over blocks, and the operator has not accepted it.
fn start_min(session: &Session<'_>) -> Result<Option<Height>> {
    let (archive, hole) = (&session.archive, session.hole());
    let is_cut_off = hole > session.progress().report().snapshot_height;
    let stops =
        |it: &Alarm| it.kind == AlarmKind::WrongResult || it.kind == AlarmKind::Loss && is_cut_off;
    if archive.alarms()?.iter().any(stops) {
        return Ok(None);
    }
    let wrong = archive.accepted()?.into_iter().filter(|it| it.kind == AlarmKind::WrongResult);
    Ok(wrong.map(|it| it.height).max().max(hole).max(archive.first()?.map(Height::previous)))
}

/// Whether a new session would get a ledger.
pub(super) fn may_execute_again(session: &Session<'_>) -> Result<bool> {
    let Some(height_min) = start_min(session)? else { return Ok(false) };
    let newest = session.source.summary(session.progress().archived())?;
    Ok(newest.anchor.header().height >= height_min)
}

/// Whether the block lies between a wrong result that the operator accepted and the state taken after it.
fn is_accepted(session: &Session<'_>, block: &StoredBlock, state: &Header) -> Result<bool> {
    let height = block.header.height;
    let covers = |it: &Alarm| it.kind == AlarmKind::WrongResult && it.height <= height;
    Ok(height <= state.height && session.archive.accepted()?.iter().any(covers))
}

fn irreconcilable(block: &StoredBlock) -> Alarm {
    let height = block.header.height;
    let summary = format!(
        "by this build, block {height} is not what its certified header commits to, on any replica"
    );
    Alarm { blocks: vec![block.clone()], ..Alarm::new(AlarmKind::WrongResult, height, summary) }
}

fn wrong_result(wrong @ WrongResult { ours, theirs }: &WrongResult) -> Alarm {
    let mut effects = (0..).zip(theirs.executed.effects.iter().zip(&ours.effects));
    let summary = match effects.find(|(_, (theirs, ours))| theirs != ours) {
        Some((index, (theirs, ours))) => {
            format!(
                "{wrong}: request {index} was certified as {theirs:?}, and this build says {ours:?}"
            )
        }
        None => format!("{wrong}: the verdicts agree, but the digests do not"),
    };
    let height = ours.header.height;
    let ours = FinalBlock { executed: ours.clone(), certificate: None };
    let blocks = vec![StoredBlock::new(theirs), StoredBlock::new(&ours)];
    Alarm { blocks, ..Alarm::new(AlarmKind::WrongResult, height, summary) }
}
