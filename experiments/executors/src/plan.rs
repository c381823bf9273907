//! What both executors start from: each request's steps, and the same steps sorted into shards of
//! cells, so that threads can share the work by request or by cell without locks.

use std::ops::Range;

use hashbrown::HashMap;
use kestrel_ledger::rivals::{Cell, Parallelism, Run, Solution, Verdict};
use kestrel_types::Refusal;

/// The fewest requests that are worth handing to another thread.
const GRAIN: usize = 512;

/// One request's change to one cell. A negative one must leave the cell at zero or more.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub(crate) cell: Cell,
    pub(crate) request: u32,
    pub(crate) change: i128,
}

/// Some consecutive requests.
pub(crate) struct Part {
    pub(crate) requests: Range<usize>,
    steps: Vec<Step>,
    /// For each request, where its steps end, and its verdict if they all succeed.
    ends: Vec<(u32, Verdict)>,
    by_shard: Vec<Vec<Step>>,
}

pub(crate) struct Plan {
    pub(crate) parts: Vec<Part>,
    pub(crate) parallelism: Parallelism,
    /// The length of all parts but the last.
    pub(crate) piece: usize,
}

impl Plan {
    pub(crate) fn new(run: &Run<'_>, parallelism: Parallelism) -> Self {
        let piece = parallelism.piece(run.requests(), GRAIN);
        let shards = run.requests().div_ceil(piece);
        let parts = in_parallel(parallelism, shards, |nth| {
            Part::new(run, nth * piece..run.requests().min((nth + 1) * piece), shards)
        });
        Self { parts, parallelism, piece }
    }

    /// Works out something for each shard, from its steps in the order of their requests.
    pub(crate) fn by_shard<T: Send>(&self, work: impl Fn(Shard<'_>) -> T + Sync) -> Vec<T> {
        in_parallel(self.parallelism, self.parts.len(), |nth| work(Shard { plan: self, nth }))
    }

    /// Works out something for each part.
    pub(crate) fn by_part<T: Send>(&self, work: impl Fn(&Part) -> T + Sync) -> Vec<T> {
        in_parallel(self.parallelism, self.parts.len(), |nth| work(&self.parts[nth]))
    }

    pub(crate) fn request(&self, request: usize) -> (&[Step], Verdict) {
        self.parts[request / self.piece].request(request)
    }

    /// Adds up the steps of the requests that settle.
    pub(crate) fn solution(&self, verdicts: Vec<Verdict>) -> Solution {
        let changes = self.by_shard(|shard| {
            let mut sums = HashMap::<Cell, i64>::with_capacity(shard.len() / 2);
            for step in shard.steps().filter(|step| verdicts[step.request as usize].is_ok()) {
                // The total fits, though a partial sum need not.
                let sum = sums.entry(step.cell).or_default();
                *sum = sum.wrapping_add(step.change as i64);
            }
            sums.into_iter().collect::<Vec<_>>()
        });
        Solution { verdicts, changes: changes.concat() }
    }
}

/// The steps on some of the cells.
pub(crate) struct Shard<'a> {
    plan: &'a Plan,
    pub(crate) nth: usize,
}

impl Shard<'_> {
    pub(crate) fn steps(&self) -> impl Iterator<Item = &Step> {
        self.plan.parts.iter().flat_map(|part| &part.by_shard[self.nth])
    }

    pub(crate) fn len(&self) -> usize {
        self.plan.parts.iter().map(|part| part.by_shard[self.nth].len()).sum()
    }
}

impl Part {
    fn new(run: &Run<'_>, requests: Range<usize>, shards: usize) -> Self {
        let mut steps = Vec::with_capacity(4 * requests.len());
        let ends = requests.clone().map(|request| {
            let verdict = run.legs(request).try_for_each(|leg| {
                let (leg, request) = (leg?, request as u32);
                for [from, to] in [Some(leg.funds), leg.headroom].into_iter().flatten() {
                    steps.push(Step { cell: from, request, change: -i128::from(leg.amount) });
                    steps.push(Step { cell: to, request, change: leg.amount.into() });
                }
                Ok(())
            });
            (steps.len() as u32, verdict)
        });
        let ends = ends.collect();
        let room = steps.len() / shards * 5 / 4;
        let mut by_shard: Vec<_> = (0..shards).map(|_| Vec::with_capacity(room)).collect();
        steps.iter().for_each(|step| by_shard[shard_of(step.cell, shards)].push(*step));
        Self { requests, steps, ends, by_shard }
    }

    /// A request's steps, and its verdict if they all succeed.
    pub(crate) fn request(&self, request: usize) -> (&[Step], Verdict) {
        let nth = request - self.requests.start;
        let start = nth.checked_sub(1).map_or(0, |previous| self.ends[previous].0);
        (&self.steps[start as usize..self.ends[nth].0 as usize], self.ends[nth].1)
    }
}

pub(crate) fn shard_of(cell: Cell, shards: usize) -> usize {
    let (Cell::Funds(slot) | Cell::Headroom(slot)) = cell;
    (slot.wrapping_mul(0x9e37_79b9) as usize * shards) >> 32
}

/// Decides a request, given what each cell held before it; `None` if the cell cannot go short.
pub(crate) fn decide(
    (steps, otherwise): (&[Step], Verdict),
    before: impl Fn(Cell) -> Option<i128>,
) -> Verdict {
    for (nth, step) in steps.iter().enumerate().filter(|(_, step)| step.change < 0) {
        let own = steps[..=nth].iter().filter(|earlier| earlier.cell == step.cell);
        if before(step.cell)
            .is_some_and(|value| value + own.map(|own| own.change).sum::<i128>() < 0)
        {
            return Err(match step.cell {
                Cell::Funds(_) => Refusal::InsufficientFunds,
                Cell::Headroom(_) => Refusal::DebitCapExceeded,
            });
        }
    }
    otherwise
}

fn in_parallel<T: Send>(
    parallelism: Parallelism,
    count: usize,
    work: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    let mut results: Vec<_> = (0..count).map(|_| None).collect();
    parallelism.each(results.iter_mut().enumerate(), |(nth, result)| *result = Some(work(nth)));
    results.into_iter().flatten().collect()
}
