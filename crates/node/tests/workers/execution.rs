use std::time::Duration;

use kestrel_node::{ExecutionWork, Work, Worker};
use kestrel_replica::{Event, ExecutionJob};
use kestrel_types::{Header, Height};

use crate::rig::*;

fn execute(term: u64, height: u64) -> ExecutionWork {
    ExecutionWork::Job(ExecutionJob::Execute(block(term, height)))
}

fn run(rig: &mut Rig, now_ms: u64, jobs: Vec<ExecutionWork>) -> (Vec<Header>, Option<Duration>) {
    let mut reported = Vec::new();
    let wake = rig.node.execution.run(Duration::from_millis(now_ms), jobs, &mut |work| {
        if let Work::Replica(Event::Executed(executed)) = work {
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
fn a_slowdown_holds_back_each_result_and_all_that_follows() {
    let mut host = Host::new(0);
    host.options.slowdown = Duration::from_millis(10);
    let mut rig = host.boot();
    let at = |ms| Some(Duration::from_millis(ms));
    assert_eq!(run(&mut rig, 0, vec![execute(2, 1), execute(2, 2)]), (vec![], at(20)));
    assert_eq!(run(&mut rig, 19, vec![execute(2, 3)]), (vec![], at(20)));
    assert_eq!(run(&mut rig, 20, vec![]), (vec![header(1), header(2)], at(30)));
    assert_eq!(run(&mut rig, 30, vec![]), (vec![header(3)], None));
}
