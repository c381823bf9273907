//! Schedules by the accounts that transfers declare.
//!
//! A cell that could pay all of the run's debits with no credit at all cannot go short, so the
//! steps on it commute. Threads find those cells, each in its own shard. Only the requests that
//! touch any other cell are taken in order, and nothing is executed twice.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use kestrel_ledger::rivals::{Cell, Parallelism, Rival, Run, Solution};

use crate::plan::{Plan, decide};

/// The access-set scheduler.
#[derive(Default)]
pub struct Scheduler {
    in_order: AtomicU64,
}

impl Scheduler {
    /// How many requests it could not prove independent.
    pub fn in_order(&self) -> u64 {
        self.in_order.load(Relaxed)
    }
}

impl Rival for Scheduler {
    fn solve(&self, run: &Run<'_>, parallelism: Parallelism) -> Solution {
        let plan = Plan::new(run, parallelism);
        let tight = plan.by_shard(|shard| {
            let mut debits = HashMap::<Cell, i128>::with_capacity(shard.len() / 4);
            for step in shard.steps().filter(|step| step.change < 0) {
                *debits.entry(step.cell).or_default() -= step.change;
            }
            let cells = debits.into_iter().map(|(cell, debit)| (cell, run.value(cell), debit));
            let tight = cells.filter(|(_, value, debit)| value < debit);
            tight.map(|(cell, value, _)| (cell, value)).collect::<Vec<_>>()
        });
        let mut tight: HashMap<_, _> = tight.concat().into_iter().collect();

        let sorted = plan.by_part(|part| {
            let requests = part.requests.clone();
            let verdicts: Vec<_> =
                requests.clone().map(|request| part.request(request).1).collect();
            let is_tight = |request: &usize| {
                part.request(*request).0.iter().any(|step| tight.contains_key(&step.cell))
            };
            (verdicts, requests.filter(is_tight).collect::<Vec<_>>())
        });
        let (verdicts, in_order): (Vec<_>, Vec<_>) = sorted.into_iter().unzip();
        let (mut verdicts, in_order) = (verdicts.concat(), in_order.concat());

        self.in_order.fetch_add(in_order.len() as u64, Relaxed);
        for request in in_order {
            let (steps, otherwise) = plan.request(request);
            verdicts[request] = decide((steps, otherwise), |cell| tight.get(&cell).copied());
            for step in steps.iter().filter(|_| verdicts[request].is_ok()) {
                if let Some(value) = tight.get_mut(&step.cell) {
                    *value += step.change;
                }
            }
        }
        plan.solution(verdicts)
    }
}
