//! Snapshots within the budget for background work, in virtual time.

use std::time::Duration;

use kestrel_ledger::Ledger;
use kestrel_node::{
    ArchiveWork, ExecutionWork, LogWork, SnapshotOptions, SnapshotWork, Work, Worker,
};
use kestrel_replica::{ExecutionJob, LogJob, WriteId};
use kestrel_types::*;

use crate::rig::*;

const ACCOUNTS: u64 = 2_000_000;
const STEP: Duration = Duration::from_millis(1);

fn host(bytes_per_second: u64) -> Host {
    let mut host = Host::new(0);
    host.options.log = Default::default();
    host.options.snapshots = SnapshotOptions { bytes_per_second, ..Default::default() };
    host
}

fn save(ledger: &mut Ledger) -> SnapshotWork {
    let header = *ledger.final_header();
    let finality = Finality { header, descendants: Vec::new(), certificate: certify(&header) };
    SnapshotWork::Save(Box::new((ledger.checkpoint(), finality)))
}

/// Runs the snapshot worker until it rests. Gives the bytes that it wrote, and whether that ended a snapshot.
fn toil(host: &Host, rig: &mut Rig, mut jobs: Vec<SnapshotWork>) -> (u64, bool) {
    let (before, mut is_saved) = (host.disk.bytes_written(), false);
    let out = &mut |work| is_saved |= matches!(work, Work::Log(LogWork::Compact(_)));
    while rig.node.snapshots.run(rig.now, std::mem::take(&mut jobs), out).unwrap() == Some(rig.now)
    {
    }
    (host.disk.bytes_written() - before, is_saved)
}

#[test]
fn a_snapshot_keeps_its_pace_however_far_the_ledger_is_beyond_it() {
    let mut host = Host::new(0);
    host.options.schedule.requests = 1;
    let (mut rig, mut saving) = (host.boot(), Vec::new());
    let mut jobs = Vec::from_iter((1..=12).map(|height| ExecutionJob::Execute(block(2, height))));
    jobs.push(ExecutionJob::Finalize((1..=12).map(chain).cloned().collect()));
    let out = &mut |work| {
        if let Work::Archive(ArchiveWork::SyncThen(_, job)) = work {
            saving.push(job);
        }
    };
    let jobs = jobs.into_iter().map(ExecutionWork::Job).collect();
    rig.node.execution.run(Duration::ZERO, jobs, out).unwrap();
    let again = rig.node.snapshots.run(Duration::ZERO, saving, &mut drop).unwrap();
    assert!(again > Some(Duration::ZERO));
}

#[test]
fn snapshots_go_faster_only_while_the_logs_syncs_are_on_time() {
    let mut ledger = genesis_of(ACCOUNTS);
    let [calm, late] = [1, 10].map(|sync_ms| {
        let host = host(u64::MAX);
        let (mut rig, mut written, mut is_idle) = (host.trusted(), 0, true);
        while rig.now < Duration::from_secs(3) {
            host.disk.set_sync_time(STEP * if rig.now < 200 * STEP { 1 } else { sync_ms });
            let write = LogJob::Write(WriteId(2), vec![Record::HardState(HardState::default())]);
            rig.node.log.run(rig.now, vec![LogWork::Job(write)], &mut drop).unwrap();
            let bytes;
            (bytes, is_idle) =
                toil(&host, &mut rig, Vec::from_iter(is_idle.then(|| save(&mut ledger))));
            (written, rig.now) = (written + bytes, rig.now + STEP);
        }
        written >> 20
    });
    assert!((46..52).contains(&late) && calm > 100, "{calm} and {late} MiB");
}

#[test]
fn a_snapshot_that_gets_no_turn_is_written_evenly_within_its_time() {
    let (host, mut ledger) = (host(1), genesis_of(ACCOUNTS));
    let (mut rig, writing_max) = (host.boot(), host.options.snapshots.writing_max);
    let (mut tenths, mut jobs) = ([0; 10], vec![save(&mut ledger)]);
    loop {
        let (bytes, is_saved) = toil(&host, &mut rig, std::mem::take(&mut jobs));
        assert!(rig.now < writing_max);
        tenths[(10.0 * rig.now.div_duration_f64(writing_max)) as usize] += bytes;
        if is_saved {
            break;
        }
        rig.now += 10 * STEP;
    }
    assert!(tenths.iter().all(|it| *it < tenths.iter().sum::<u64>() / 7), "{tenths:?}");
}

#[test]
fn a_snapshot_goes_on_out_of_turn_as_far_as_its_checkpoint_costs_memory() {
    let (host, mut ledger) = (host(1), genesis_of(ACCOUNTS));
    let mut rig = host.boot();
    assert!(!toil(&host, &mut rig, vec![save(&mut ledger)]).1);
    assert_eq!(toil(&host, &mut rig, Vec::new()), (0, false));
    for height in 1..=200 {
        let request = |nth: u64| {
            let [from, to] = [0, 1].map(|it| AccountId(ACCOUNTS - 2 * nth - it));
            Request {
                seq: Seq(1 + nth),
                operation: Operation::Transfer(Transfer::new(from, to, Amount(1))),
            }
        };
        let batch = Batch {
            client: ClientId { member: MemberId(1), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: (1000 * (height - 1)..1000 * height).map(request).collect(),
            annex: Default::default(),
        };
        ledger.execute(&[block_of(2, height, [batch])]);
        ledger.finalize(Height(height));
    }
    let (bytes, is_saved) = toil(&host, &mut rig, Vec::new());
    assert!(bytes > 0 && !is_saved, "{bytes}");
}
