//! Executing the log again, at boot.
//!
//! Most of a small block's cost is the digest of the state after it. But the log holds the headers,
//! and each names its parent. So a *run* of blocks that ends at a certificate is executed with the
//! logged digests, and only the last is computed: if that header is the certified one, all are.
//! Nothing of a run reaches the history before then.
//!
//! A block gets a digest of its own if the log lacks its header, if it gets a snapshot, or if it may
//! yet be undone.

use std::sync::Arc;

use kestrel_replica::Divergence;
use kestrel_store::{Disk, History, Logged};
use kestrel_types::{Block, Claim, Executed, FinalBlock};

use crate::{ExecutionWorker, Fatal, SnapshotWork, quarantine};

/// How much of the log is executed at once. The results take some ten times as much memory.
const BYTES_MAX: usize = 4 << 20;

/// Executes the log's blocks, checks them against all that it says of them, and finalises those
/// that it certifies. Returns the others, and the last snapshot that fell due on the way.
pub(crate) fn replay<D: Disk>(
    disk: &D,
    log: Vec<Logged>,
    execution: &mut ExecutionWorker,
    history: &mut History<D>,
) -> Result<(Vec<Block>, Option<SnapshotWork>), Fatal> {
    let (mut rest, mut save) = (&log[..], None);
    while let Some(first) = rest.iter().position(is_certified) {
        let run = &rest[..run_length(rest, execution)];
        let done = if run.is_empty() {
            let done = execute(disk, &rest[..=first], execution)?;
            save = execution.finalize(&done, true).or(save);
            done
        } else {
            redo(disk, run, execution)?
        };
        done.iter().try_for_each(|block| history.append(block))?;
        rest = &rest[done.len()..];
    }
    let supported_rules = execution.supported_rules;
    check_all(
        disk,
        rest,
        execution.ledger().execute_while_supported(&blocks(rest), supported_rules),
    )?;
    let height = execution.final_state().header().height;
    execution.ledger().rollback(height);
    Ok((blocks(rest), save))
}

/// How many blocks at the start of `log` make a run.
fn run_length(log: &[Logged], execution: &ExecutionWorker) -> usize {
    let (mut parent, mut bytes, mut length) = (*execution.final_state().header(), 0, 0);
    for (nth, logged) in log.iter().enumerate() {
        let Some(header) = logged.header else { break };
        if bytes >= BYTES_MAX || execution.is_snapshot_due(&parent, &header) {
            break;
        }
        (parent, bytes) = (header, bytes + size_of::<Executed>() + logged.block.bytes.len());
        if is_certified(logged) {
            length = nth + 1;
        }
    }
    length
}

/// Executes a run, which becomes final.
fn redo(
    disk: &impl Disk,
    run: &[Logged],
    execution: &mut ExecutionWorker,
) -> Result<Vec<FinalBlock>, Fatal> {
    let trusted = run[..run.len() - 1].iter().filter_map(|logged| logged.header);
    let states: Vec<_> = trusted.map(|header| header.state).collect();
    let supported_rules = execution.supported_rules;
    let done =
        check_all(disk, run, execution.ledger().redo(&blocks(run), &states, supported_rules)?)?;
    execution.note_final(&done);
    Ok(done)
}

/// Executes blocks speculatively, each with its own digest.
fn execute(
    disk: &impl Disk,
    log: &[Logged],
    execution: &mut ExecutionWorker,
) -> Result<Vec<FinalBlock>, Fatal> {
    let supported_rules = execution.supported_rules;
    check_all(disk, log, execution.ledger().try_execute(&blocks(log), supported_rules)?)
}

fn is_certified(logged: &Logged) -> bool {
    logged.certificate.is_some()
}

fn blocks(log: &[Logged]) -> Vec<Block> {
    log.iter().map(|logged| logged.block.clone()).collect()
}

fn check_all(
    disk: &impl Disk,
    log: &[Logged],
    executed: Vec<Arc<Executed>>,
) -> Result<Vec<FinalBlock>, Fatal> {
    log.iter()
        .zip(executed)
        .map(|(logged, executed)| check(disk, logged.clone(), executed))
        .collect()
}

/// A header that the replica once computed may have been signed, so it must never compute another.
fn check(disk: &impl Disk, logged: Logged, executed: Arc<Executed>) -> Result<FinalBlock, Fatal> {
    let ours = executed.header;
    match logged {
        Logged { certificate: Some(theirs), .. } if theirs.claim != Claim::of(&ours) => {
            Err(quarantine::diverged(disk, Divergence { ours, theirs }))
        }
        Logged { header: Some(header), .. } if header != ours => {
            Err(quarantine::inconsistent(disk, &header, &ours))
        }
        Logged { certificate, .. } => Ok(FinalBlock { executed, certificate }),
    }
}
