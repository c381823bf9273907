use std::{ops::RangeInclusive, time::Duration};

use kestrel_node::{ArchiveWork, ExecutionWork, SnapshotWork, Work, Worker};
use kestrel_replica::{Event, ExecutionJob};
use kestrel_types::{Header, Height};

use crate::rig::*;

fn execute(term: u64, height: u64) -> ExecutionWork {
    ExecutionWork::Job(ExecutionJob::Execute(block(term, height)))
}

fn run(rig: &mut Rig, now_ms: u64, jobs: Vec<ExecutionWork>) -> (Vec<Header>, Option<Duration>) {
    let mut reported = Vec::new();
    let wake = rig.node.execution.run(Duration::from_millis(now_ms), jobs, &mut |work| {
        if let Work::Replica(Event::Executed(executed, _)) = work {
            reported.push(executed.header);
        }
    });
    (reported, wake.unwrap())
}

#[test]
fn blocks_that_a_queued_rollback_drops_are_never_executed() {
    let mut rig = Host::new(0).boot();
    let rollback = |height| ExecutionWork::Job(ExecutionJob::Rollback(Height(height)));
    let mut jobs = vec![execute(2, 1), execute(1, 2), execute(1, 3), execute(1, 4), rollback(3)];
    jobs.extend([execute(1, 4), rollback(1), execute(2, 2), execute(2, 3)]);
    assert_eq!(run(&mut rig, 0, jobs), ([1, 2, 3].map(header).to_vec(), None));
}

#[test]
fn no_checkpoints_pile_up_behind_a_stalled_snapshot_worker() {
    let (mut rig, mut saves) = (Host::new(0).boot(), Vec::new());
    let mut settle = |heights: RangeInclusive<u64>, saves: &mut Vec<SnapshotWork>| {
        for first in heights.step_by(3) {
            let blocks = (first..first + 3).map(chain).cloned().collect();
            let mut jobs: Vec<_> = (first..first + 3).map(|height| execute(2, height)).collect();
            jobs.push(ExecutionWork::Job(ExecutionJob::Finalize(blocks)));
            let out = &mut |work| {
                if let Work::Archive(ArchiveWork::SyncThen(_, save @ SnapshotWork::Save(_))) = work
                {
                    saves.push(save);
                }
            };
            rig.node.execution.run(Duration::ZERO, jobs, out).unwrap();
        }
    };
    for heights in [1..=36, 37..=72] {
        settle(heights, &mut saves);
        assert_eq!(saves.drain(..).count(), 1);
    }
}

#[test]
fn a_slowdown_holds_back_each_result_and_all_that_follows() {
    let mut host = Host::new(0);
    host.options.slowdown = Duration::from_millis(10);
    let mut rig = host.boot();
    let at = |ms| Some(Duration::from_millis(ms));
    assert_eq!(run(&mut rig, 0, vec![execute(2, 1), execute(2, 2)]), (vec![], at(10)));
    assert_eq!(run(&mut rig, 10, vec![]), (vec![header(1)], at(20)));
    assert_eq!(run(&mut rig, 19, vec![execute(2, 3)]), (vec![], at(20)));
    assert_eq!(run(&mut rig, 20, vec![]), (vec![header(2)], at(30)));
    assert_eq!(run(&mut rig, 30, vec![]), (vec![header(3)], None));
}

#[test]
fn blocks_become_final_without_waiting_for_the_backlog_behind_them() {
    let mut host = Host::new(0);
    host.options.slowdown = Duration::from_millis(10);
    let mut rig = host.boot();
    run(&mut rig, 0, (1..=9).map(|height| execute(2, height)).collect());
    for now_ms in [10, 20, 30] {
        run(&mut rig, now_ms, Vec::new());
    }
    let finalize = ExecutionJob::Finalize((1..=3).map(chain).cloned().collect());
    assert_eq!(run(&mut rig, 40, vec![ExecutionWork::Job(finalize)]).0, [header(4)]);
    assert_eq!(*rig.node.execution.final_state().header(), header(3));
}
