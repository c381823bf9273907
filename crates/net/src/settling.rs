//! The threads that carry members' connections: one, or a pool while one is not enough.
//!
//! Threads that share work wake each other, which makes a light load half as dear again. So there are two
//! runtimes, and each long-lived task moves to the one that is in use when it next has work.

use std::{
    future::poll_fn,
    io,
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

use super::beat::{Beat, Parcels};

/// The pool is used while the threads together are busier than this, in cores. The same work takes the pool
/// longer, which is the hysteresis.
const LONE_CORES_MAX: f64 = 0.7;
/// How long the load is measured on the lone thread, and on the pool.
const PERIODS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];

/// The threads that settle payments: one alone, or a pool while one is not enough.
pub struct Settling {
    /// The lone thread, and then the pool if there is one.
    runtimes: Vec<Threads>,
    in_use: AtomicUsize,
}

/// One runtime.
pub struct Threads {
    /// Spawns tasks on it.
    pub handle: Handle,
    /// When it reads its sockets.
    pub beat: Arc<Beat>,
}

impl Settling {
    /// At most `threads_max` are in use at a time.
    pub fn start(
        builder: impl Fn() -> Builder,
        threads_max: usize,
    ) -> io::Result<(Vec<Runtime>, Arc<Self>)> {
        let (mut owned, mut runtimes) = (Vec::new(), Vec::new());
        for threads in [1, threads_max].into_iter().take(threads_max) {
            let (runtime, beat) = Beat::start(builder(), threads)?;
            runtimes.push(Threads { handle: runtime.handle().clone(), beat });
            owned.push(runtime);
        }
        Ok((owned, Arc::new(Self { runtimes, in_use: AtomicUsize::new(0) })))
    }

    /// Has each runtime's beat work with `parcels`.
    pub fn report_to(&self, parcels: Arc<dyn Parcels>) {
        self.runtimes.iter().for_each(|threads| threads.beat.report_to(parcels.clone()));
    }

    /// The runtime that should settle now.
    pub fn in_use(&self) -> &Threads {
        &self.runtimes[self.in_use.load(Relaxed)]
    }

    /// Runs `work` on whichever runtime is in use. Dropping the future ends it, as does a shutdown.
    pub async fn run<T: Send + 'static>(
        self: Arc<Self>,
        mut work: impl Future<Output = T> + Unpin + Send + 'static,
    ) -> Option<T> {
        loop {
            let (own, runtime, mut task) = (self.clone(), &self.in_use().handle, JoinSet::new());
            let id = runtime.id();
            let until_moved = async move {
                let output = poll_fn(|context| match own.in_use().handle.id() == id {
                    true => std::pin::Pin::new(&mut work).poll(context).map(Some),
                    false => Poll::Ready(None),
                });
                output.await.ok_or(work)
            };
            task.spawn_on(until_moved, runtime);
            match task.join_next().await?.ok()? {
                Ok(output) => return Some(output),
                Err(unfinished) => work = unfinished,
            }
        }
    }

    /// Chooses the runtime by the load, for ever.
    pub async fn keep_choosing(self: Arc<Self>) {
        while self.runtimes.len() > 1 {
            let (began, before) = (Instant::now(), self.busy_time());
            sleep(PERIODS[self.in_use.load(Relaxed)]).await;
            let cores = self.busy_time().saturating_sub(before).div_duration_f64(began.elapsed());
            self.in_use.store(usize::from(cores > LONE_CORES_MAX), Relaxed);
        }
    }

    fn busy_time(&self) -> Duration {
        let of_runtime = |threads: &Threads| -> Duration {
            let metrics = threads.handle.metrics();
            (0..metrics.num_workers()).map(|nth| metrics.worker_total_busy_duration(nth)).sum()
        };
        self.runtimes.iter().map(of_runtime).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_moves_to_the_pool_while_it_fills_its_thread_and_back_once_it_rests() {
        let builder = || {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all();
            builder
        };
        let (runtimes, settling) = Settling::start(builder, 3).unwrap();
        let threads = || Handle::current().metrics().num_workers();
        let work = async move {
            assert_eq!(threads(), 1);
            while threads() == 1 {
                std::thread::sleep(Duration::from_micros(200));
                tokio::task::yield_now().await;
            }
            while threads() == 3 {
                sleep(Duration::from_millis(50)).await;
            }
        };
        runtimes[0].block_on(async {
            tokio::select! {
                biased;
                ended = settling.clone().run(Box::pin(work)) => assert_eq!(ended, Some(())),
                () = settling.keep_choosing() => unreachable!(),
                () = sleep(Duration::from_secs(60)) => panic!("the task has not moved"),
            }
        });
    }
}
