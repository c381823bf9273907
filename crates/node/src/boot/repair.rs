//! All that a start changes: opening the files, replaying the log into them, and carrying out the verdict.

use std::io;

use kestrel_store::{Disk, History, Log, LogContents, Logged, Owner, history::Extent};
use kestrel_types::{BlockId, Certificate, DiskState, Header, Height, Record, Verifier};

use super::{
    ANY_BLOCK,
    archived::{continuation, last_archived},
    decide::{Replayed, Verdict, begins_above},
    inspect::Inspected,
    replay::{Unsaved, replay},
};
use crate::{
    ExecutionWorker, Fatal, Options, divergence::Reporter, snapshots::SnapshotStore,
    space::release_ballast,
};

/// A replica's files, open for writing.
pub(super) struct Files<D: Disk> {
    pub(super) store: SnapshotStore<D>,
    pub(super) log: Log<D>,
    pub(super) contents: LogContents,
    pub(super) history: History<D>,
}

impl<D: Disk> Files<D> {
    /// Opens the history and the log, which sets aside what is torn or damaged in them.
    pub(super) fn open(
        inspected: Inspected<D>,
        options: &Options,
        disk: &D,
        boot_marker: D,
    ) -> io::Result<Self> {
        let Inspected { store, scanned, life, history_owner, replaces_through, .. } = inspected;
        release_ballast(disk)?;
        let mut history = History::open_at(disk.clone(), options.history, history_owner)?;
        // The ballast's space is for the start alone.
        history.reader().report_room(0);
        let owner = life.owner;
        let (mut log, mut contents) =
            Log::open_scanned(scanned, disk.clone(), boot_marker, life, options.log)?;
        history.replace_bad_sectors_through(replaces_through);
        if log.disk_state() == DiskState::Unknown
            && has_signed_beyond(&contents, owner, &store, &mut history)?
        {
            log.went_back("it holds its own signature of a block beyond the end of its log")?;
        }
        // A certificate reaches the history before the log, and binds this build just the same.
        let reader = history.reader();
        if let Ok(finality) = reader.finality(reader.newest()) {
            contents.apply(Record::Certificate(finality.certificate));
        }
        Ok(Self { store, log, contents, history })
    }

    /// Executes all that the files certify above the state of `execution`. Also returns the last snapshot
    /// that fell due on the way.
    pub(super) fn replay(
        &mut self,
        execution: &mut ExecutionWorker,
        options: &Options,
        (verifier, reporter): (&dyn Verifier, &Reporter<D>),
    ) -> Result<(Replayed, Option<Unsaved>), Fatal> {
        let Self { log, contents, history, .. } = self;
        let start = *execution.final_state().header();
        history.skip_to(start);
        let mut is_cut_off = begins_above(contents, start.height);
        if is_cut_off && options.give_up_stranded {
            log.keep_copy()?;
            log.went_back("its log was given up, for want of the snapshot that it follows")?;
            is_cut_off = false;
        }
        let (blocks, has_all_that_joins) = if is_cut_off {
            (Vec::new(), false)
        } else {
            follow(&start, log, contents, history, options, verifier)?
        };

        execution.finality().into_iter().for_each(|snapshot| history.skip_to_snapshot(snapshot));
        let (tail, save) =
            replay(reporter, (log, &blocks), execution, history, options.ledger_at_boot.threads)?;
        execution.ledger().set_options(options.ledger);
        // The next snapshot will remove the older one, which that replay may have needed.
        history.sync()?;
        let final_header = *execution.final_state().header();
        let certificate = execution.finality().map(|finality| finality.certificate.clone());
        if let Some(Err(why)) = certificate.as_ref().map(|it| it.verify(verifier)) {
            let finding = format!("the last certificate in its log does not verify: {why}");
            return Err(reporter.report(&finding, &certificate));
        }
        Ok((Replayed { final_header, certificate, tail, is_cut_off, has_all_that_joins }, save))
    }

    /// Makes the verdict durable. Returns the last block on the disk, reachable or not.
    pub(super) fn carry_out(
        &mut self,
        verdict: &Verdict,
        replayed: &Replayed,
        options: &Options,
    ) -> io::Result<BlockId> {
        let Self { store, log, contents, history } = self;
        if let Some(end) = verdict.history_end
            && last_archived(history)? > end
        {
            history.set_aside_beyond(replayed.final_header, end)?;
        }
        let last_block = last_archived(history)?.max(verdict.stranded.unwrap_or_default());
        history.withhold_unproven(&contents.timeline, replayed.final_header)?;
        if verdict.hard_state != contents.hard_state {
            log.append(Record::HardState(verdict.hard_state));
        }
        if !replayed.is_cut_off {
            store.set_aside()?;
        }
        // The boot marker must follow every write, also while the peers have yet to confirm it.
        if log.disk_state() == DiskState::Current { log.trust() } else { log.sync() }?;
        if options.give_up_stranded {
            log.give_up_cut_off()?;
        }
        if verdict.disk_state != DiskState::Stale {
            history.replace_bad_sectors_through(ANY_BLOCK);
        }
        Ok(last_block)
    }
}

/// The blocks that follow `start`: those of the log, continued from the history and from what was cut off
/// the log, whose next write takes them in. Also says whether none was left out for their size.
fn follow<D: Disk>(
    start: &Header,
    log: &mut Log<D>,
    contents: &mut LogContents,
    history: &mut History<D>,
    options: &Options,
    verifier: &dyn Verifier,
) -> io::Result<(Vec<Logged>, bool)> {
    settle_withdrawn(log, contents, options)?;
    let mut blocks = if let Some(first) = contents.after(start.id()) {
        contents.blocks.split_off(first)
    } else {
        log.append(Record::Restart(start.id()));
        Vec::new()
    };
    let archived = continuation(history, start, &blocks, log.disk_state(), verifier)?;
    let (is_whole, mut unlogged) = (archived.is_some(), archived.unwrap_or_default());
    if let Some(first) = unlogged.first() {
        blocks.retain(|it| it.block.id.height < first.block.id.height);
    }
    if log.disk_state() == DiskState::Stale {
        let end = unlogged.last().or(blocks.last()).map_or(start.id(), |last| last.block.id);
        unlogged
            .extend(contents.cut_off.iter().skip_while(|it| it.block.id != end).skip(1).cloned());
    }
    unlogged.iter().flat_map(Logged::records).for_each(|record| log.append(record));
    blocks.extend(unlogged);
    Ok((blocks, is_whole))
}

/// A leader that may have been restored withdraws its last blocks. If it was only paused, it may have the last
/// copies of acknowledged ones. So they count as stranded until it has recovered, or the operator has decided.
fn settle_withdrawn<D: Disk>(
    log: &mut Log<D>,
    contents: &mut LogContents,
    options: &Options,
) -> io::Result<()> {
    let Some(first) = contents.withdrawn.first() else { return Ok(()) };
    let mut records = Vec::new();
    if log.disk_state() == DiskState::Current {
        contents.withdrawn.clear();
    } else if options.give_up_stranded {
        log.keep_copy()?;
        records.push(Record::Truncate(first.block.id.height.previous()));
    } else if options.take_back_withdrawn {
        records.extend(contents.withdrawn.iter().flat_map(Logged::records));
    }
    for record in records {
        log.append(record.clone());
        contents.apply(record);
    }
    Ok(())
}

/// A replica signs only what its log has synced, and a certified block is never replaced. So such a
/// signature shows that the log was cut short, which the log itself cannot tell from a torn write.
fn has_signed_beyond<D: Disk>(
    log: &LogContents,
    Owner { cluster, replica }: Owner,
    store: &SnapshotStore<D>,
    history: &mut History<D>,
) -> io::Result<bool> {
    let end = log.end().unwrap_or_default();
    let is_signed = |it: &Certificate| it.signatures.iter().any(|(signer, _)| *signer == replica);
    let mut saved = store.kept().filter_map(|file| file.summary().anchor.finality());
    if saved.any(|it| it.header.id() > end && is_signed(&it.certificate)) {
        return Ok(true);
    }
    let Extent { oldest, newest, .. } = history.reader().extent();
    for height in (oldest.0..=newest.0).rev().map(Height) {
        let Some(block) = history.read_repairing(height)? else { continue };
        // What a restore has inherited has the old cluster's terms.
        if block.header.id() <= end || block.header.cluster != cluster {
            break;
        }
        if block.certificate.as_ref().is_some_and(is_signed) {
            return Ok(true);
        }
    }
    Ok(false)
}
