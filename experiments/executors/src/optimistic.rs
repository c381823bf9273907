//! Multi-version optimistic execution, in the manner of Block-STM.
//!
//! Every request runs at once against the cells as the run found them, and writes deltas. Each is
//! then validated against the versions that the requests before it wrote. As with Aptos's
//! aggregators, what is validated is the bound check and not the value, so credits never conflict.
//! A request whose verdict changes has been re-executed, and all are validated again.
//!
//! Block-STM interleaves these tasks through a shared scheduler. Here they go in rounds, which needs
//! no lock on a hot cell and no thread that spins, and makes the counts repeatable. After
//! [`ROUNDS_MAX`], what is still in doubt runs in order.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use kestrel_ledger::rivals::{Cell, Parallelism, Rival, Run, Solution, Verdict};

use crate::plan::{Plan, Shard, decide, shard_of};

/// The bound on how often any request is validated and re-executed in parallel.
const ROUNDS_MAX: usize = 4;

/// The optimistic executor.
#[derive(Default)]
pub struct Optimistic {
    reexecuted: AtomicU64,
}

impl Optimistic {
    /// How many executions went beyond one for each request.
    pub fn reexecuted(&self) -> u64 {
        self.reexecuted.load(Relaxed)
    }
}

impl Rival for Optimistic {
    fn solve(&self, run: &Run<'_>, parallelism: Parallelism) -> Solution {
        let plan = Plan::new(run, parallelism);
        let execute_all = |read: &(dyn Fn(Cell, usize) -> i128 + Sync)| -> Vec<Verdict> {
            let parts = plan.by_part(|part| {
                let execute = |nth| decide(part.request(nth), |cell| Some(read(cell, nth)));
                part.requests.clone().map(execute).collect::<Vec<_>>()
            });
            parts.concat()
        };
        let mut verdicts = execute_all(&|cell, _| run.value(cell));
        let mut rounds = 0;
        loop {
            let memory = plan.by_shard(|shard| Versions::written(&shard, &verdicts));
            let read = |cell, request| {
                run.value(cell) + memory[shard_of(cell, memory.len())].before(cell, request)
            };
            let stale = std::mem::replace(&mut verdicts, execute_all(&read));
            let mut aborted =
                (0..stale.len()).filter(|nth| stale[*nth].is_ok() != verdicts[*nth].is_ok());
            // Every request up to the first that changed has read only right versions.
            let Some(first) = aborted.next() else { break };
            self.reexecuted.fetch_add(1 + aborted.count() as u64, Relaxed);
            rounds += 1;
            if rounds == ROUNDS_MAX {
                self.reexecuted.fetch_add((verdicts.len() - first - 1) as u64, Relaxed);
                finish_in_order(&plan, first, |cell| read(cell, first), &mut verdicts);
                break;
            }
        }
        plan.solution(verdicts)
    }
}

/// Decides the requests from `first` on, given what each cell held before them.
fn finish_in_order(
    plan: &Plan,
    first: usize,
    read: impl Fn(Cell) -> i128,
    verdicts: &mut [Verdict],
) {
    let mut changes = HashMap::<Cell, i128>::new();
    for (request, verdict) in verdicts.iter_mut().enumerate().skip(first) {
        let (steps, otherwise) = plan.request(request);
        let before = |cell| Some(read(cell) + changes.get(&cell).copied().unwrap_or(0));
        *verdict = decide((steps, otherwise), before);
        for step in steps.iter().filter(|_| verdict.is_ok()) {
            *changes.entry(step.cell).or_default() += step.change;
        }
    }
}

/// The multi-version memory of one shard.
struct Versions {
    /// Where each cell's versions start, and where they end.
    cells: HashMap<Cell, (usize, usize)>,
    /// The request that wrote each, and the sum of the cell's deltas up to and including it.
    versions: Vec<(u32, i128)>,
}

impl Versions {
    fn written(shard: &Shard<'_>, verdicts: &[Verdict]) -> Self {
        let writes = || shard.steps().filter(|step| verdicts[step.request as usize].is_ok());
        let mut cells = HashMap::<Cell, (usize, usize)>::with_capacity(shard.len() / 2);
        writes().for_each(|step| cells.entry(step.cell).or_default().1 += 1);
        let mut total = 0;
        for span in cells.values_mut() {
            (*span, total) = ((total, total), total + span.1);
        }
        let mut versions = vec![(0, 0); total];
        for step in writes() {
            let (start, end) = cells.entry(step.cell).or_default();
            let sum = versions[*start..*end].last().map_or(0, |(_, sum)| *sum);
            versions[*end] = (step.request, sum + step.change);
            *end += 1;
        }
        Self { cells, versions }
    }

    /// The sum of the deltas that the requests before `request` wrote to `cell`.
    fn before(&self, cell: Cell, request: usize) -> i128 {
        let (start, end) = self.cells.get(&cell).copied().unwrap_or_default();
        let versions = &self.versions[start..end];
        let earlier = versions.partition_point(|(writer, _)| (*writer as usize) < request);
        versions[..earlier].last().map_or(0, |(_, sum)| *sum)
    }
}
