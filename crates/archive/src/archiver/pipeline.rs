//! The stages through which blocks pass, each on a thread of its own. Short queues join them, so a slow
//! location holds up the fetching, and memory stays bounded.

use std::{
    mem,
    thread::{self, Scope, ScopedJoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use kestrel_client::Error;
use kestrel_store::history::StoredBlock;
use kestrel_types::{Header, Height, Verifier};

use super::{
    RETRY_PAUSE, Session,
    execute::{Executed, Executor, SnapshotJob, may_execute_again},
    source::Run,
};
use crate::{Unsuitable, storage::PACK_BLOCKS};

/// A pack ends with the run that brings it to this size.
const PACK_BYTES: usize = 16 << 20;
/// So many packs may be on their way behind the oldest. One upload is slower than the ledger at its peak.
const QUEUED_WRITES_MAX: usize = 3;
/// A run that is smaller than both of these has reached the present, so the next request waits a little.
const FULL_RUN_BYTES: usize = 1 << 20;
const FULL_RUN_BLOCKS: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A pack that is being written.
struct Write<'scope> {
    thread: ScopedJoinHandle<'scope, Result<()>>,
    last: Header,
    executed: Option<Executed>,
    snapshot: Option<SnapshotJob>,
}

/// Returns when the stages have ended. A stage whose neighbour has gone ends quietly, since that one has
/// the reason.
pub(super) fn run(session: &Session<'_>, executor: Executor) {
    let (after, tip) = (executor.height, executor.tip);
    let end = session.head.header.height.max(executor.sealed_at);
    thread::scope(|scope| {
        let ((to_check, fetched), (to_execute, checked)) = (bounded(2), bounded(1));
        let ((to_confirm, writes), (to_save, snapshots)) = (bounded(QUEUED_WRITES_MAX), bounded(1));
        scope.spawn(move || session.stage(|| fetch(session, (after, tip), end, &to_check)));
        scope.spawn(move || session.stage(|| check(session, &fetched, &to_execute)));
        scope.spawn(move || session.stage(|| confirm(session, &writes, &to_save)));
        scope.spawn(move || {
            session.stage(|| snapshots.iter().try_for_each(|job: SnapshotJob| job.write(session)));
        });
        session.stage(move || execute(session, executor, &checked, scope, &to_confirm));
    });
}

fn fetch(
    session: &Session<'_>,
    (mut after, mut tip): (Height, Option<Header>),
    end: Height,
    next: &Sender<Vec<StoredBlock>>,
) -> Result<()> {
    let (source, head) = (&session.source, &session.head.header);
    let mut has_failed = false;
    while !session.options().once || after < end {
        let attempt = || {
            if has_failed {
                source.reconnect()?;
                source.require_reached(tip, head)?;
            }
            let blocks = source.fetch(after)?;
            // A cluster that was recovered or has forked, and is at just this height again, looks idle.
            if let Some(tip) = tip.filter(|_| blocks.is_empty())
                && !source.holds(&tip)?
            {
                source.require_reached(Some(tip), head)?;
            }
            anyhow::Ok(blocks)
        };
        let blocks = match attempt() {
            Err(error) if error.is::<Error>() && !session.options().once => {
                session.progress().note_error(&error);
                has_failed = true;
                session.pause(RETRY_PAUSE)?;
                continue;
            }
            Err(error) if error.is::<Unsuitable>() && session.archive.reach(after)? > after => {
                bail!("another archiver has gone ahead of this one");
            }
            blocks => blocks?,
        };
        has_failed = false;
        let is_full = blocks.len() >= FULL_RUN_BLOCKS
            || blocks.iter().map(StoredBlock::size).sum::<usize>() >= FULL_RUN_BYTES;
        if let Some(last) = blocks.last().map(|it| it.header) {
            (after, tip) = (last.height, Some(last));
            if next.send(blocks).is_err() {
                break;
            }
        }
        session.pause(if is_full { Duration::ZERO } else { POLL_INTERVAL })?;
    }
    Ok(())
}

fn check(
    session: &Session<'_>,
    fetched: &Receiver<Vec<StoredBlock>>,
    next: &Sender<Run>,
) -> Result<()> {
    let mut archived = session.archive.extend(session.source.keys.clone())?.epoch();
    for blocks in fetched {
        let keys = session.source.keys_for(blocks.last().and_then(|it| it.certificate.as_ref()))?;
        for handover in keys.handovers_after(archived) {
            session.persist(|| session.archive.write_handover(handover))?;
        }
        archived = archived.max(keys.epoch());
        if next.send(session.source.check(blocks)?).is_err() {
            break;
        }
    }
    Ok(())
}

/// Executes runs, and gathers them into packs.
fn execute<'scope>(
    session: &'scope Session<'_>,
    mut executor: Executor,
    checked: &Receiver<Run>,
    scope: &'scope Scope<'scope, '_>,
    next: &Sender<Write<'scope>>,
) -> Result<()> {
    let interval = session.options().flush_interval;
    let (mut pack, mut bytes, mut due) = (Vec::new(), 0, Instant::now() + interval);
    loop {
        // Whatever ends the stage, the blocks in hand are written first. After a fork they may be the last copy.
        let ended = match checked.recv_deadline(due) {
            Ok(run) => match executor.follow(session, &run) {
                Ok(()) => {
                    bytes += run.stored.iter().map(StoredBlock::size).sum::<usize>();
                    pack.extend(run.stored);
                    // This stage is the slowest.
                    rayon::spawn(|| drop(run.decoded));
                    None
                }
                failure => Some(failure),
            },
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => Some(Ok(())),
        };
        if ended.is_none() && Instant::now() < due && bytes < PACK_BYTES && pack.len() < PACK_BLOCKS
        {
            continue;
        }
        if let Some(last) = pack.last().map(|it| it.header) {
            let snapshot = executor.snapshot(session, &pack)?;
            let (pack, after) = (mem::take(&mut pack), session.progress().archived());
            let thread =
                scope.spawn(move || session.persist(|| session.archive.write_pack(&pack, after)));
            if next
                .send(Write { thread, last, executed: executor.executed(session), snapshot })
                .is_err()
            {
                return Ok(());
            }
        }
        if let Some(ended) = ended {
            return ended;
        }
        (bytes, due) = (0, Instant::now() + interval);
        let is_waiting = executor.is_idle() && !session.options().once;
        ensure!(
            !is_waiting || !may_execute_again(session).unwrap_or(false),
            "execution can begin again"
        );
    }
}

/// Waits for the writes in order, so that progress is reported only for an unbroken run of blocks.
fn confirm(
    session: &Session<'_>,
    writes: &Receiver<Write<'_>>,
    next: &Sender<SnapshotJob>,
) -> Result<()> {
    for Write { thread, last, executed, snapshot } in writes {
        thread.join().map_err(|_| anyhow!("a write has panicked"))??;
        session.progress().note_archived(&last);
        session.progress().note_executed(executed);
        if snapshot.is_some_and(|job| next.send(job).is_err()) {
            break;
        }
    }
    Ok(())
}
