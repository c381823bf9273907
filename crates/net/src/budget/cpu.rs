//! CPU time as a token bucket.
//!
//! A task is polled only while its budget is out of debt, and each poll is charged for the time
//! that it took. Nothing is refused: a caller that is over its budget is read and answered more
//! slowly, so it gains nothing by ignoring refusals.

use std::{
    cell::Cell,
    pin::pin,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    task::Poll,
    time::{Duration, Instant},
};

use futures_util::{future::poll_fn, pending};
use kestrel_types::TokenBucket;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::{Mutex, MutexGuard},
    task::yield_now,
    time::sleep,
};

/// About what it costs to queue a task and wake it again, which its own poll does not show.
const QUEUEING_COST: Duration = Duration::from_micros(5);
/// About what it costs another thread to wake for a piece of work, send the result and sleep again.
const WAKING_COST: Duration = Duration::from_micros(10);
/// A poll that took less than this is not worth a system call to see whether it was preempted.
const PREEMPTION_MIN: Duration = Duration::from_millis(2);

/// A share of the CPU, for any number of tasks.
pub struct CpuBudget {
    process_clock: Instant,
    /// In seconds of CPU time.
    bucket: parking_lot::Mutex<TokenBucket>,
    /// Whether the last charge left a debt. It spares a budget that has none a look at the clock.
    was_in_debt: AtomicBool,
    /// The tasks that hold `queue` or wait for it. While there are any, nobody may pass them.
    queued: AtomicUsize,
    queue: Mutex<()>,
}

/// The right to run once.
pub struct Turn<'a> {
    budget: &'a CpuBudget,
    place: Option<(MutexGuard<'a, ()>, Queued<'a>)>,
    /// Whether it had to wait for a debt to be repaid.
    pub(crate) was_throttled: bool,
}

struct Queued<'a>(&'a AtomicUsize);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl CpuBudget {
    /// Allows this many cores on average, and `burst` of CPU time at once.
    pub fn new(cores: f64, burst: Duration) -> Self {
        Self {
            process_clock: Instant::now(),
            bucket: TokenBucket::new(cores, cores * burst.as_secs_f64()).into(),
            was_in_debt: AtomicBool::new(false),
            queued: AtomicUsize::new(0),
            queue: Mutex::new(()),
        }
    }

    /// Runs `future` on this budget.
    pub async fn meter<F: Future>(&self, future: F) -> F::Output {
        in_turns(future, || self.turn(), |turn, poll| turn.run(poll)).await
    }

    /// Whether it is out of debt and nobody waits for it, so that work may run now.
    pub fn is_free(&self) -> bool {
        let is_solvent = !self.was_in_debt.load(Relaxed) || self.debt().is_zero();
        is_solvent && self.queued.load(Relaxed) == 0
    }

    /// Comes at once while the budget [is free](Self::is_free).
    pub async fn turn(&self) -> Turn<'_> {
        if self.is_free() {
            return Turn { budget: self, place: None, was_throttled: false };
        }
        self.exclusive_turn().await
    }

    /// Comes first in, first out, and never while another exclusive turn lasts.
    pub async fn exclusive_turn(&self) -> Turn<'_> {
        self.queued.fetch_add(1, Relaxed);
        let queued = Queued(&self.queued);
        let head = self.queue.lock().await;
        let debt = self.debt();
        // Either way, all that is within its budget runs first, and the sockets are polled. So
        // debtors that together want more than the thread has take turns at what is left of it.
        if debt.is_zero() {
            yield_now().await
        } else {
            sleep(debt).await
        }
        Turn { budget: self, place: Some((head, queued)), was_throttled: !debt.is_zero() }
    }

    /// Runs `work` and charges for it, whatever the debt. Also returns the time that it took.
    pub fn spend<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        let watch = Stopwatch::start();
        let result = work();
        let spent = watch.cpu_time();
        self.charge(watch.started, spent);
        (result, spent)
    }

    /// Likewise, on another thread, whose time counts `weight` times.
    pub fn spend_weighted<T>(&self, weight: u32, work: impl FnOnce() -> T) -> T {
        let watch = Stopwatch::start();
        let result = work();
        self.charge(watch.started, (watch.cpu_time() + WAKING_COST) * weight);
        result
    }

    /// Pays for what `other` was charged, unless this budget is in debt.
    pub(crate) fn take_over(&self, other: &Self, spent: Duration) {
        if self.debt().is_zero() {
            self.charge(Instant::now(), spent);
            other.bucket.lock().charge(other.process_clock.elapsed(), -spent.as_secs_f64());
        }
    }

    /// Charges for work that began `at` that time.
    pub fn charge(&self, at: Instant, spent: Duration) {
        let (mut bucket, at) = (self.bucket.lock(), at - self.process_clock);
        bucket.charge(at, spent.as_secs_f64());
        self.was_in_debt.store(bucket.left(at) < 0.0, Relaxed);
    }

    fn debt(&self) -> Duration {
        self.bucket.lock().wait_for(self.process_clock.elapsed(), 0.0)
    }
}

impl Turn<'_> {
    /// Runs `work`, and charges for it.
    pub(crate) fn run(self, work: &mut dyn FnMut()) {
        if self.place.is_some() {
            self.budget.charge(Instant::now(), QUEUEING_COST);
        }
        self.budget.spend(work);
    }
}

/// Runs `future` to its end. Before each of its polls it awaits a `turn`, and has `run` make the poll.
pub async fn in_turns<F: Future, T: Future, R>(
    future: F,
    turn: impl Fn() -> T,
    run: impl Fn(T::Output, &mut dyn FnMut()) -> R,
) -> F::Output {
    let mut future = pin!(future);
    loop {
        let mut turn = Some(turn().await);
        let poll_once = poll_fn(|context| {
            let mut polled = Poll::Pending;
            let turn = turn.take().expect("it is ready at its first poll");
            run(turn, &mut || polled = future.as_mut().poll(context));
            Poll::Ready(polled)
        });
        if let Poll::Ready(output) = poll_once.await {
            return output;
        }
        pending!();
    }
}

/// Measures CPU time by the wall clock, which needs no system call. Only a long interval is checked
/// against the thread's own clock, so that nobody is charged for a machine that is busy.
pub struct Stopwatch {
    started: Instant,
    /// The thread's CPU time, at most [`PREEMPTION_MIN`] before that.
    thread_time: Duration,
}

impl Stopwatch {
    /// It must be read on the same thread.
    pub fn start() -> Self {
        thread_local!(static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) });
        let started = Instant::now();
        let recent = READING.get().filter(|(at, _)| started - *at < PREEMPTION_MIN);
        let reading = recent.unwrap_or_else(|| (started, thread_time()));
        READING.set(Some(reading));
        Self { started, thread_time: reading.1 }
    }

    /// When it was started, or last [lapped](Self::lap).
    pub fn started(&self) -> Instant {
        self.started
    }

    /// The CPU time since the start, and starts anew. It reads the wall clock once.
    pub fn lap(&mut self) -> Duration {
        let last = std::mem::replace(self, Self::start());
        last.cpu_time_within(self.started - last.started)
    }

    /// Since the start.
    pub fn cpu_time(&self) -> Duration {
        self.cpu_time_within(self.started.elapsed())
    }

    fn cpu_time_within(&self, elapsed: Duration) -> Duration {
        match elapsed {
            short if short < PREEMPTION_MIN => short,
            long => long.min(thread_time() - self.thread_time),
        }
    }
}

/// The CPU time that this thread has used.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::join_all};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn burn(time: Duration) {
        let until = thread_time() + time;
        while thread_time() < until {}
    }

    #[tokio::test]
    async fn any_number_of_tasks_together_get_no_more_than_their_share() {
        let (budget, began) = (CpuBudget::new(0.25, 4 * MS), Instant::now());
        join_all((0..50).map(|_| budget.meter(async { burn(MS) }))).await;
        // The last poll is paid for after it has run.
        assert!(began.elapsed() >= 49 * MS * 4 - 4 * MS);
    }

    #[tokio::test]
    async fn nobody_passes_a_task_that_waits_and_one_that_gives_up_leaves_no_trace() {
        let budget = CpuBudget::new(1.0, Duration::MAX / 2);
        let exclusive = budget.exclusive_turn().await;
        assert!(budget.turn().now_or_never().is_none());
        drop(exclusive);
        assert!(budget.turn().now_or_never().is_some());
    }

    #[test]
    fn waking_another_thread_is_charged_however_little_it_does() {
        // It repays a millisecond in 1,000 s.
        let budget = CpuBudget::new(0.000_001, MS);
        (0..1000).for_each(|_| budget.spend_weighted(10, || ()));
        assert!(budget.debt() > Duration::from_secs(99 * 1000));
    }

    #[test]
    fn a_budget_takes_over_anothers_costs_only_as_far_as_it_can_pay() {
        // Each repays a millisecond in 1,000 s, and the member has two and a half to spend.
        let [strangers, member] =
            [0, 2500].map(|burst| CpuBudget::new(0.000_001, Duration::from_secs(burst)));
        strangers.charge(Instant::now(), 10 * MS);
        (0..10).for_each(|_| member.take_over(&strangers, MS));
        assert_eq!(strangers.debt().as_secs().div_ceil(1000), 7);
    }

    #[test]
    fn time_off_the_cpu_is_not_charged() {
        let (_, spent) = CpuBudget::new(1.0, MS).spend(|| std::thread::sleep(200 * MS));
        assert!(spent < 100 * MS);
    }
}
