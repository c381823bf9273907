//! The archiver's own ledger, on which it executes each block again.

use anyhow::{Result, ensure};
use kestrel_ledger::{Checkpoint, Ledger, WrongResult};
use kestrel_store::{history::StoredBlock, snapshot::Anchor};
use kestrel_types::{FinalBlock, Header, Height, RulesVersion, Timestamp};

use super::{
    Session,
    source::{Run, fork},
};
use crate::{
    Alarm, AlarmKind, Archive,
    storage::{Loss, Lost, finality_of},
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
}

impl SnapshotJob {
    pub(super) fn write(self, session: &Session<'_>) -> Result<()> {
        let height = self.anchor.header().height;
        let bytes = session
            .archive
            .write_snapshot(self.checkpoint, self.anchor, |write| session.persist(write))?;
        session.progress().note_snapshot(height, bytes);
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
    /// The time of the last snapshot, and the size of the blocks since.
    span_began: Timestamp,
    span_bytes: u64,
}

impl Executor {
    /// Finds where the archive ends, and brings a ledger up to there.
    pub(super) fn resume(session: &Session<'_>) -> Result<Self> {
        let (archive, mut executor) = (&session.archive, Self::default());
        let first = match archive.first()? {
            Some(first) => first,
            None => {
                session.source.first_height().and_then(|it| archive.begin_at(it).map(|()| it))?
            }
        };
        let newest = newest_state(archive)?;
        let base = newest.as_ref().map(|(ledger, _)| *ledger.final_header());
        executor.height = archive.reach(base.map_or(first.previous(), |it| it.height))?;
        executor.tip = match base.filter(|it| it.height == executor.height) {
            None if executor.height >= first => Some(archive.blocks_at(executor.height)?[0].header),
            base => base,
        };
        session.progress().resume(executor.tip);
        if let Some((ledger, bytes)) = &newest {
            session.progress().note_snapshot(ledger.final_header().height, *bytes);
        }
        session.source.require_reached(executor.tip, &session.head.header)?;

        let Some(height_min) = start_min(archive)? else { return Ok(executor) };
        match newest.filter(|(ledger, _)| ledger.final_header().height >= height_min) {
            Some((ledger, _)) => {
                // A recovery may have given up the seal that proved the first snapshot.
                let oldest =
                    archive.snapshots()?.iter().map(|it| it.height).find(|it| *it >= height_min);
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
        session.progress().note_executed(executor.floor().map(|floor| (executor.height, floor)));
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
                self.imported = Some(SnapshotJob { checkpoint: ledger.checkpoint(), anchor });
                self.ledger = Some(ledger);
                break;
            }
        }
        Ok(())
    }

    /// Executes the blocks that the archive already holds above the ledger.
    fn catch_up(&mut self, session: &Session<'_>) -> Result<()> {
        let Some(start) = self.ledger.as_ref().map(|it| *it.final_header()) else { return Ok(()) };
        self.span_began = start.time;
        for pack in session.archive.packs_from(start.height.next()) {
            session.pause(std::time::Duration::ZERO)?;
            let mut stored = session.archive.read_pack(&pack?)?;
            // Another archiver may have gone further meanwhile.
            stored.retain(|it| start.height < it.header.height && it.header.height <= self.height);
            if stored.is_empty() || self.ledger.is_none() {
                break;
            }
            self.execute(session, &Run::decode(stored))?;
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

    /// The ledger's floor, unless the blocks so far have not all been executed, or no seal proves it yet.
    pub(super) fn floor(&self) -> Option<Height> {
        let ledger = self.ledger.as_ref().filter(|it| it.final_header().height == self.height);
        ledger.filter(|_| self.is_proven()).map(|it| it.final_state().globals().floor)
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
        let is_due = u128::from(age_us) >= session.options().snapshot_interval.as_micros()
            || self.span_bytes
                >= SPAN_BYTES.max(SPAN_SNAPSHOTS * session.progress().snapshot_bytes());
        let Some(ledger) = self.ledger.as_mut().filter(|_| is_due) else { return Ok(None) };
        (self.span_began, self.span_bytes) = (finality.header.time, 0);
        Ok(Some(SnapshotJob {
            checkpoint: ledger.checkpoint(),
            anchor: Anchor::Certified(finality),
        }))
    }
}

/// The ledger in the archive's newest snapshot that is not lost, and that snapshot's size.
fn newest_state(archive: &Archive) -> Result<Option<(Ledger, u64)>> {
    for snapshot in archive.snapshots()?.iter().rev() {
        match archive.head(snapshot).and_then(|head| Ok((archive.load(&head)?, head.bytes))) {
            Err(error) if error.is::<Lost>() => {
                archive.raise(&Loss::Snapshot(snapshot.height).alarm())?;
                archive.copies.set_aside(&snapshot.name)?;
            }
            loaded => return loaded.map(Some),
        }
    }
    Ok(None)
}

/// The lowest state that execution may start from. There is none while a wrong result stands, and it lies
/// at or above any that the operator has accepted.
fn start_min(archive: &Archive) -> Result<Option<Height>> {
    let last = |alarms: Vec<Alarm>| {
        alarms.iter().filter(|it| it.kind == AlarmKind::WrongResult).map(|it| it.height).max()
    };
    if last(archive.alarms()?).is_some() {
        return Ok(None);
    }
    Ok(last(archive.accepted()?).max(archive.first()?.map(Height::previous)))
}

/// Whether a new session would get a ledger.
pub(super) fn may_execute_again(session: &Session<'_>) -> Result<bool> {
    let Some(height_min) = start_min(&session.archive)? else { return Ok(false) };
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
