//! Executing the log again, at boot.
//!
//! Most of a small block's cost is the digest of the state after it. But the log holds the headers,
//! and each names its parent. So a *run* of blocks that ends at a certificate is executed with the
//! logged digests, and only the last is computed: if that header is the certified one, all are.
//! Nothing of a run reaches the history before then. Nor are its members' signatures verified again.
//!
//! A block gets a digest of its own if it gets a snapshot, or if the log lacks its certified header.
//! Only certificates are believed: a logged header that none confirms may be a faulty build's.

use std::{
    io, mem, panic,
    sync::{Arc, mpsc},
    thread,
};

use kestrel_ledger::Checkpoint;
use kestrel_replica::Divergence;
use kestrel_store::{Disk, History, Log, Logged};
use kestrel_types::{Block, Executed, FinalBlock, Finality, Header, RulesVersion};

use crate::{ExecutionWorker, Fatal, SnapshotWork, divergence::Reporter, snapshots::is_costly};

/// How much of the log is executed at once,
const BYTES_MAX: usize = 8 << 20;
/// unless it holds more requests than this, or may hold more expiries. The result of each takes some 300 bytes.
const REQUESTS_MAX: u64 = 1 << 16;

/// A state that is to be saved, with the proof of its header.
pub(super) type Unsaved = (Checkpoint, Finality);

/// Executes the blocks that the log certifies, checks them against their certificates, and finalises
/// them. Returns the others, and the last snapshot that fell due on the way. If keeping that one
/// would cost much memory, it returns the last state instead.
pub(super) fn replay<D: Disk>(
    reporter: &Reporter<D>,
    (log, blocks): (&Log<D>, &[Logged]),
    execution: &mut ExecutionWorker,
    history: &mut History<D>,
    threads: usize,
) -> Result<(Vec<Logged>, Option<Unsaved>), Fatal> {
    let append = |run: Vec<FinalBlock>| run.iter().try_for_each(|block| history.append(block));
    if threads <= 1 {
        return execute_runs(reporter, (log, blocks), execution, append);
    }
    // One thread applies every request, so nothing else is left to it.
    thread::scope(|scope| {
        let (sender, runs) = mpsc::sync_channel(0);
        let appender = scope.spawn(move || runs.into_iter().try_for_each(append));
        let hand_on =
            move |run| sender.send(run).map_err(|_| io::Error::other("the history has failed"));
        let replayed = execute_runs(reporter, (log, blocks), execution, hand_on);
        appender.join().unwrap_or_else(|panic| panic::resume_unwind(panic))?;
        replayed
    })
}

fn execute_runs<D: Disk>(
    reporter: &Reporter<D>,
    (log, blocks): (&Log<D>, &[Logged]),
    execution: &mut ExecutionWorker,
    mut append: impl FnMut(Vec<FinalBlock>) -> io::Result<()>,
) -> Result<(Vec<Logged>, Option<Unsaved>), Fatal> {
    let (mut rest, mut save, mut is_due) = (blocks, None, false);
    while let Some(first) = rest.iter().position(|logged| logged.certificate.is_some()) {
        let run = &rest[..run_length(rest, execution)];
        let done = if run.is_empty() {
            let done = execute(reporter, &log.load(&rest[..=first])?, execution)?;
            let mut parent = *execution.final_state().header();
            for header in done.iter().map(|block| block.executed.header) {
                if execution.is_snapshot_due(&mem::replace(&mut parent, header), &header) {
                    (save, is_due) = (None, true);
                }
            }
            for job in execution.finalize(&done) {
                if let SnapshotWork::Save(snapshot) = job {
                    save = Some(*snapshot);
                }
            }
            done
        } else {
            redo(reporter, &log.load(run)?, execution)?
        };
        rest = &rest[done.len()..];
        append(done)?;
        let accounts = execution.final_state().account_count();
        save.take_if(|(checkpoint, _)| is_costly(checkpoint, accounts));
    }
    if let Some(finality) = execution.finality().filter(|_| is_due && save.is_none()).cloned() {
        save = Some((execution.ledger().checkpoint(), finality));
    }
    Ok((log.load(rest)?, save))
}

/// How many blocks at the start of `log` make a run.
fn run_length(log: &[Logged], execution: &ExecutionWorker) -> usize {
    let state = execution.final_state();
    let (mut parent, mut bytes, mut length) = (*state.header(), 0, 0);
    let requests_before = parent.requests_total;
    for (nth, logged) in log.iter().enumerate() {
        let Some(header) = logged.header.filter(|it| it.parent == parent.hash()) else { break };
        let requests = parent.requests_total.saturating_sub(requests_before);
        if bytes >= BYTES_MAX
            || requests >= REQUESTS_MAX
            || length > 0 && state.expiries_max(nth) as u64 >= REQUESTS_MAX
            || execution.is_snapshot_due(&parent, &header)
        {
            break;
        }
        (parent, bytes) = (header, bytes + size_of::<Executed>() + logged.block_bytes());
        match &logged.certificate {
            Some(certificate) if certificate.claim.certifies(&header) => length = nth + 1,
            Some(_) => break,
            None => {}
        }
    }
    length
}

/// Executes a run, which becomes final.
fn redo(
    reporter: &Reporter<impl Disk>,
    run: &[Logged],
    execution: &mut ExecutionWorker,
) -> Result<Vec<FinalBlock>, Fatal> {
    let trusted = run[..run.len() - 1].iter().filter_map(|logged| logged.header);
    let states: Vec<_> = trusted.map(|header| header.state).collect();
    let supported_rules = execution.supported_rules;
    let last = run[run.len() - 1].header.expect("every block of a run has its header");
    run.iter().flat_map(|logged| &logged.header).for_each(|it| execution.ledger().heed(it));
    let executed = execution.ledger().redo_own(&blocks(run), (&states, &last), supported_rules)?;
    let done = check_all(reporter, run, executed)?;
    execution.note_final(&done);
    Ok(done)
}

/// Executes blocks speculatively, each with its own digest. The last has a certificate.
fn execute(
    reporter: &Reporter<impl Disk>,
    log: &[Logged],
    execution: &mut ExecutionWorker,
) -> Result<Vec<FinalBlock>, Fatal> {
    let supported_rules = execution.supported_rules;
    let (ledger, blocks) = (execution.ledger(), blocks(log));
    let certificate = log.last().and_then(|logged| logged.certificate.as_ref());
    let is_certified = |results: &[Arc<Executed>]| {
        results.last().zip(certificate).is_some_and(|(it, by)| by.claim.certifies(&it.header))
    };
    let first = ledger.try_execute(&blocks, supported_rules)?;
    let (mut results, mut tried) = (first.clone(), None);
    // The certified headers are not at hand, so each block that ends rules 2 is tried as 0.3.0 would execute it.
    while !is_certified(&results)
        && let Some(end) = results.iter().map(|it| it.header).find(ends_rules_2)
        && tried.replace(end.height) < Some(end.height)
    {
        ledger.rollback(ledger.final_header().height);
        ledger.heed(&Header { next_rules: end.rules, ..end });
        results = ledger.try_execute(&blocks, supported_rules)?;
    }
    check_all(reporter, log, if is_certified(&results) { results } else { first })
}

fn ends_rules_2(header: &Header) -> bool {
    header.rules == RulesVersion::V2 && header.next_rules != header.rules
}

fn blocks(log: &[Logged]) -> Vec<Block> {
    log.iter().map(|logged| logged.block.clone()).collect()
}

fn check_all(
    reporter: &Reporter<impl Disk>,
    log: &[Logged],
    executed: Vec<Arc<Executed>>,
) -> Result<Vec<FinalBlock>, Fatal> {
    let check = |(logged, executed): (&Logged, Arc<Executed>)| match logged.certificate.clone() {
        Some(theirs) if !theirs.claim.certifies(&executed.header) => {
            let divergence = Divergence { ours: executed.header, theirs };
            Err(reporter.report(&divergence, &divergence))
        }
        certificate => Ok(FinalBlock { executed, certificate }),
    };
    log.iter().zip(executed).map(check).collect()
}
