//! A snapshot takes the place of the log, and must not cost a block that the replica signed.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use kestrel_replica::{ArchiveJob, Command, ExecutionJob, Tick};
use kestrel_store::snapshot;
use kestrel_types::*;

use crate::rig::*;

fn executed(heights: RangeInclusive<u64>) -> Vec<Arc<Executed>> {
    heights.map(|height| chain(height).executed.clone()).collect()
}

fn archive(rig: &mut Rig, job: ArchiveJob) {
    rig.command(Command::Archive(job)).unwrap();
    let tick = Tick { now: Duration::ZERO, peers: Vec::new() };
    rig.command(Command::Archive(ArchiveJob::Tick(tick))).unwrap();
}

fn gaps(rig: &Rig) -> Vec<RangeInclusive<u64>> {
    rig.node.history.gaps().iter().map(|gap| gap.start().0..=gap.end().0).collect()
}

/// A host that was final at 9, kept this tail, fetched the snapshot at 30 and lost power.
fn after_a_fetch(tail: Vec<Arc<Executed>>, seed: u64) -> Host {
    let mut host = Host::settled(0, 9);
    archive(&mut host.boot(), ArchiveJob::KeepTail(tail));
    let mut ledger = genesis();
    ledger.replay(&Vec::from_iter((1..=30).map(chain).cloned())).unwrap().unwrap();
    let (header, name) = (header(30), snapshot::name(Height(30)));
    let finality =
        kestrel_types::Finality { header, descendants: Vec::new(), certificate: certify(&header) };
    kestrel_node::save_snapshot(&host.disk, &name, &ledger.checkpoint(), Some(finality)).unwrap();
    host.lose_power(seed);
    host
}

#[test]
fn a_tail_enters_the_history_once_the_blocks_above_it_prove_it() {
    for seed in 0..20 {
        let mut host = after_a_fetch(executed(10..=17), seed);
        let mut rig = host.boot();
        archive(&mut rig, ArchiveJob::Append((19..=30).map(chain).cloned().collect()));
        assert_eq!(gaps(&rig), [10..=18]);
        archive(&mut rig, ArchiveJob::Append([chain(18).clone()].into()));
        assert_eq!((gaps(&rig), host.files("tail-")), (vec![], vec![]));

        host.lose_power(seed);
        let history = host.boot().node.history;
        for height in 10..=17 {
            assert_eq!(history.block(Height(height)).unwrap().executed, chain(height).executed);
            assert_eq!(history.finality(Height(height)).unwrap().certificate, certify(&header(18)));
        }
    }
}

#[test]
fn only_the_final_part_of_a_tail_is_taken() {
    let blocks: Vec<_> = (1..=17).map(|at| block(if at <= 13 { 2 } else { 3 }, at)).collect();
    let host = after_a_fetch(genesis().execute(&blocks).split_off(9), 0);
    let mut rig = host.boot();
    archive(&mut rig, ArchiveJob::Append((16..=30).map(chain).cloned().collect()));
    assert_eq!(gaps(&rig), [10..=15]);
    archive(&mut rig, ArchiveJob::Append((14..=15).map(chain).cloned().collect()));
    assert_eq!((gaps(&rig), host.files("tail-")), (vec![], vec![]));
}

#[test]
fn a_tail_that_reaches_the_snapshot_is_proven_by_the_snapshots_certificate() {
    let mut rig = after_a_fetch(executed(10..=30), 0).boot();
    archive(&mut rig, ArchiveJob::KeepTail(Vec::new()));
    assert_eq!(rig.node.history.finality(Height(10)).unwrap().certificate, certify(&header(30)));
}

/// The others' votes can make a block final before this replica's log has it, and its snapshot may
/// then lie beyond the end of its log.
#[test]
fn a_snapshot_that_outruns_the_log_costs_none_of_the_logs_blocks() {
    let run = |host: &Host, operations| {
        let mut rig = host.trusted();
        rig.settle(1..=9)?;
        host.disk.fail_after(operations);
        let blocks: Arc<[FinalBlock]> = (10..=12).map(chain).cloned().collect();
        for height in 10..=12 {
            rig.command(Command::Execute(ExecutionJob::Execute(block(2, height))))?;
        }
        rig.command(Command::Archive(ArchiveJob::Append(blocks.clone())))?;
        rig.command(Command::Execute(ExecutionJob::Finalize(blocks)))
    };
    for (operations, seed) in (0..).flat_map(|at| (0..6).map(move |seed| (at, seed))) {
        let mut host = Host::new(0);
        let is_over = run(&host, operations).is_ok();
        host.lose_power(6 * operations + seed);
        let rig = host.boot();
        let is_kept = |at| rig.node.history.block(Height(at)).is_ok();
        let height = rig.status().final_header.height.0;
        assert!((1..=height.min(9)).all(is_kept), "{operations} operations, seed {seed}");
        if is_over {
            assert_eq!(host.files("snapshot-"), [snapshot::name(Height(10))]);
            return assert_eq!(height, 12);
        }
    }
}

/// The execution worker can be quicker than the replica is to hand the same blocks to the archive.
#[test]
fn a_snapshot_waits_for_blocks_that_have_not_reached_the_history() {
    let host = Host::new(0);
    let mut rig = host.trusted();
    rig.settle(1..=9).unwrap();
    let blocks: Arc<[FinalBlock]> = (10..=12).map(chain).cloned().collect();
    for height in 10..=12 {
        rig.command(Command::Execute(ExecutionJob::Execute(block(2, height)))).unwrap();
    }
    rig.command(Command::Execute(ExecutionJob::Finalize(blocks.clone()))).unwrap();
    assert_eq!(host.files("snapshot-"), [""; 0]);
    rig.command(Command::Archive(ArchiveJob::Append(blocks))).unwrap();
    assert_eq!(host.files("snapshot-"), [snapshot::name(Height(10))]);
}

/// The blocks above the tail can be fetched again, but it may be the last copy of its own.
#[test]
fn a_crash_while_a_tail_enters_the_history_loses_none_of_it() {
    let above = || ArchiveJob::Append((18..=30).map(chain).cloned().collect());
    let base = after_a_fetch(executed(10..=17), 0);
    for (operations, seed) in (0..).flat_map(|at| (0..8).map(move |seed| (at, seed))) {
        let mut host = base.fork();
        let mut rig = host.boot();
        rig.command(Command::Archive(above())).unwrap();
        host.disk.fail_after(operations);
        let tick = Tick { now: Duration::ZERO, peers: Vec::new() };
        let is_over = rig.command(Command::Archive(ArchiveJob::Tick(tick))).is_ok();
        host.lose_power(8 * operations + seed);
        let mut rig = host.boot();
        archive(&mut rig, above());
        assert_eq!(gaps(&rig), [], "{operations} operations, seed {seed}");
        if is_over {
            return;
        }
    }
}
