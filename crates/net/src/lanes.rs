//! The threads that carry members' connections and transfers.
//!
//! A *lane* is a runtime with one thread. A connection and its transfers keep to one lane, because threads that
//! share work wake each other and miss their caches, which makes a message half as dear again. As few lanes are in
//! use as the load allows. When their number changes, each long-lived task moves when it next has work.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
    time::sleep,
};

use super::beat::Beat;

/// Another lane opens once any is busier than this.
const BUSY_MAX: f64 = 0.7;
/// One closes once the others would on average be less busy than this.
const BUSY_AFTER_CLOSING_MAX: f64 = 0.5;
const PERIOD: Duration = Duration::from_millis(50);
/// A lane closes only after this many periods in a row in which it could have.
const CALM_PERIODS_MIN: u32 = 40;

/// All the lanes of a replica.
pub struct Lanes {
    runtimes: Vec<Handle>,
    in_use: AtomicUsize,
    /// When they read their sockets.
    pub beat: Arc<Beat>,
}

/// A place on the lanes. Consecutive numbers are dealt out to the lanes in use.
#[derive(Clone)]
pub struct Seat {
    lanes: Arc<Lanes>,
    number: usize,
}

impl Lanes {
    /// At most `count` are in use at a time.
    pub fn start(
        builder: impl Fn() -> Builder,
        count: usize,
    ) -> io::Result<(Vec<Runtime>, Arc<Self>)> {
        let (owned, beat) = Beat::start(builder, count)?;
        let runtimes = owned.iter().map(|runtime| runtime.handle().clone()).collect();
        Ok((owned, Arc::new(Self { runtimes, in_use: AtomicUsize::new(1), beat })))
    }

    /// One for each lane, in use or not.
    pub fn runtimes(&self) -> &[Handle] {
        &self.runtimes
    }

    /// The seat with this number, which any number of tasks may share.
    pub fn seat(self: &Arc<Self>, number: usize) -> Seat {
        Seat { lanes: self.clone(), number }
    }

    /// Opens and closes lanes by the load, for ever.
    pub async fn keep_choosing(self: Arc<Self>) {
        let mut calm_periods = 0;
        while self.runtimes.len() > 1 {
            let (began, before) = (Instant::now(), Vec::from_iter(self.busy_times()));
            sleep(PERIOD).await;
            let spent = self.busy_times().zip(before).map(|(now, then)| now.saturating_sub(then));
            let busy = Vec::from_iter(spent.map(|time| time.div_duration_f64(began.elapsed())));
            let in_use = choose(self.in_use.load(Relaxed), &busy, &mut calm_periods);
            self.in_use.store(in_use, Relaxed);
        }
    }

    fn busy_times(&self) -> impl Iterator<Item = Duration> {
        self.runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0))
    }
}

/// How many lanes to use, after a period in which each was this `busy`.
fn choose(in_use: usize, busy: &[f64], calm_periods: &mut u32) -> usize {
    let is_short = busy.iter().any(|share| *share > BUSY_MAX);
    let has_spare = busy.iter().sum::<f64>() < BUSY_AFTER_CLOSING_MAX * (in_use - 1) as f64;
    *calm_periods = if has_spare && !is_short { *calm_periods + 1 } else { 0 };
    if *calm_periods == CALM_PERIODS_MIN {
        *calm_periods = 0;
        return in_use - 1;
    }
    (in_use + usize::from(is_short)).min(busy.len())
}

impl Seat {
    /// The position of its present lane among the [runtimes](Lanes::runtimes).
    pub fn lane(&self) -> usize {
        self.number % self.lanes.in_use.load(Relaxed)
    }

    /// The runtime of its present lane.
    pub fn runtime(&self) -> &Handle {
        &self.lanes.runtimes[self.lane()]
    }

    /// When its lane reads its sockets.
    pub fn beat(&self) -> &Arc<Beat> {
        &self.lanes.beat
    }

    /// Runs `work` on whichever lane the seat is on. Dropping the future ends it, as does a shutdown.
    pub async fn run<T: Send + 'static>(
        self,
        mut work: impl Future<Output = T> + Unpin + Send + 'static,
    ) -> Option<T> {
        loop {
            let (seat, lane, mut task) = (self.clone(), self.lane(), JoinSet::new());
            let until_moved = async move {
                let output = poll_fn(|context| match seat.lane() == lane {
                    true => Pin::new(&mut work).poll(context).map(Some),
                    false => Poll::Ready(None),
                });
                output.await.ok_or(work)
            };
            task.spawn_on(until_moved, &self.lanes.runtimes[lane]);
            match task.join_next().await?.ok()? {
                Ok(output) => return Some(output),
                Err(unfinished) => work = unfinished,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_moves_to_another_lane_while_it_fills_its_thread_and_back_once_it_rests() {
        let builder = || {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all();
            builder
        };
        let (runtimes, lanes) = Lanes::start(builder, 2).unwrap();
        let first = runtimes[0].handle().id();
        let is_on_first = move || Handle::current().id() == first;
        let work = async move {
            assert!(is_on_first());
            while is_on_first() {
                std::thread::sleep(Duration::from_micros(200));
                tokio::task::yield_now().await;
            }
            while !is_on_first() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        runtimes[0].block_on(async {
            tokio::select! {
                biased;
                ended = lanes.seat(1).run(Box::pin(work)) => assert_eq!(ended, Some(())),
                () = lanes.clone().keep_choosing() => unreachable!(),
                () = sleep(Duration::from_secs(120)) => panic!("the task has not moved"),
            }
        });
    }

    #[test]
    fn a_lane_opens_at_once_and_closes_only_after_a_lasting_calm() {
        let after = |periods, in_use, busy: [f64; 3]| {
            let mut calm_periods = 0;
            (0..periods).fold(in_use, |in_use, _| choose(in_use, &busy, &mut calm_periods))
        };
        assert_eq!(after(1, 1, [0.8, 0.0, 0.0]), 2);
        assert_eq!(after(999, 2, [0.1, 0.8, 0.0]), 3);
        assert_eq!(after(999, 2, [0.3, 0.3, 0.0]), 2);
        assert_eq!(after(CALM_PERIODS_MIN - 1, 2, [0.2, 0.2, 0.0]), 2);
        assert_eq!(after(CALM_PERIODS_MIN, 2, [0.2, 0.2, 0.0]), 1);
        assert_eq!(after(999, 3, [0.0; 3]), 1);
    }
}
