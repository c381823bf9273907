//! The threads that read the history, at which members take turns.
//!
//! The order is that of weighted fair queueing, by the time that each member's reads have held a thread. So a member
//! that reads little waits for a thread to come free, and not for all that the others have queued. A read whose caller
//! has gone leaves the queue.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kestrel_types::MemberId;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

/// The operator's archiver and backups must keep up with the whole ledger.
const OPERATOR_WEIGHT: u32 = 16;
/// A read is charged for no more, so that one fault of a disk does not send its member to the back for long.
const CHARGE_MAX: Duration = Duration::from_millis(100);

/// Threads are started as they are needed, and end with this.
pub(super) struct Readers {
    name: &'static str,
    threads_max: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_news: Condvar,
}

/// The virtual time at which a read is expected to finish, and its number.
type Key = (Duration, u64);

#[derive(Default)]
struct Queue {
    reads: BTreeMap<Key, Read>,
    /// The virtual time: the latest start of any read that has had a thread.
    clock: Duration,
    /// Until when each member has been served, in virtual time. It is no larger than the ledger's table of members.
    served_until: HashMap<MemberId, Duration>,
    queued: u64,
    finished: u64,
    threads: usize,
    running: usize,
    is_closed: bool,
}

struct Read {
    member: MemberId,
    start: Duration,
    run: Run,
}

/// Reads, and returns what hands over the result. The charge comes between, so that the member's next read finds it.
type Run = Box<dyn FnOnce() -> Box<dyn FnOnce()> + Send>;

/// Takes its read out of the queue, unless that has begun.
struct Ticket<'a>(&'a Shared, Key);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let _dropped_without_the_lock = self.0.queue.lock().reads.remove(&self.1);
    }
}

impl Readers {
    pub(super) fn new(name: &'static str, threads_max: usize) -> Self {
        Self { name, threads_max, shared: Arc::default() }
    }

    /// Runs `read` in `member`'s turn. Among members that have had equal time, the read that is `expected` to be
    /// shortest goes first. `None` if no thread can be started.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        member: MemberId,
        expected: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = oneshot::channel();
        let run: Run = Box::new(move || {
            let output = read();
            Box::new(move || _ = sender.send(output))
        });
        let _ticket = self.enqueue(member, expected, run)?;
        result.await.ok()
    }

    fn enqueue(&self, member: MemberId, expected: Duration, run: Run) -> Option<Ticket<'_>> {
        let queue = &mut *self.shared.queue.lock();
        if queue.threads < self.threads_max.min(queue.running + queue.reads.len() + 1) {
            let shared = self.shared.clone();
            match thread::Builder::new().name(self.name.into()).spawn(move || shared.work()) {
                Ok(_) => queue.threads += 1,
                Err(error) => tracing::warn!(%error, "cannot start a thread to read the history"),
            }
        }
        if queue.threads == 0 {
            return None;
        }
        let start = queue.clock.max(queue.served_until.get(&member).copied().unwrap_or_default());
        let key = (start + weighted(member, expected), queue.queued);
        queue.queued += 1;
        queue.reads.insert(key, Read { member, start, run });
        self.shared.has_news.notify_one();
        Some(Ticket(&self.shared, key))
    }

    /// How many reads have ended. While this grows, every read will get its turn.
    pub(super) fn finished(&self) -> u64 {
        self.shared.queue.lock().finished
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.has_news.notify_all();
    }
}

fn weighted(member: MemberId, time: Duration) -> Duration {
    if member == MemberId::OPERATOR { time / OPERATOR_WEIGHT } else { time }
}

impl Shared {
    fn work(&self) {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            let Some((_, Read { member, start, run })) = queue.reads.pop_first() else {
                self.has_news.wait(&mut queue);
                continue;
            };
            (queue.clock, queue.running) = (queue.clock.max(start), queue.running + 1);
            let began = Instant::now();
            let deliver = MutexGuard::unlocked(&mut queue, run);
            let served_until = queue.served_until.entry(member).or_default();
            *served_until =
                start.max(*served_until) + weighted(member, began.elapsed().min(CHARGE_MAX));
            (queue.running, queue.finished) = (queue.running - 1, queue.finished + 1);
            MutexGuard::unlocked(&mut queue, deliver);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::{FutureExt, future::join_all};

    use super::*;

    const PAGE: Duration = Duration::from_millis(5);

    /// Holds the only thread until the sender is dropped.
    async fn occupy(readers: &Readers) -> mpsc::Sender<()> {
        let ((release, released), (begin, begun)) = (mpsc::channel(), oneshot::channel());
        let read = move || (begin.send(()), released.recv());
        tokio::select! {
            _ = readers.run(MemberId(u64::MAX), Duration::ZERO, read) => unreachable!(),
            _ = begun => release,
        }
    }

    /// The members, in the order in which these reads are run.
    async fn order(readers: &Readers, reads: &[(u64, Duration)]) -> Vec<u64> {
        let (release, order) = (occupy(readers).await, Arc::new(Mutex::new(Vec::new())));
        let read = |&(member, expected): &(u64, Duration)| {
            let order = order.clone();
            Box::pin(readers.run(MemberId(member), expected, move || order.lock().push(member)))
        };
        let mut reads = Vec::from_iter(reads.iter().map(read));
        assert!(reads.iter_mut().all(|it| it.now_or_never().is_none()));
        drop(release);
        join_all(reads).await;
        order.lock().clone()
    }

    #[tokio::test]
    async fn a_short_read_passes_a_crowds_pages() {
        let mut reads = Vec::from_iter((1..=900).map(|member| (member, PAGE)));
        reads.push((901, Duration::ZERO));
        assert_eq!(order(&Readers::new("test", 1), &reads).await[..3], [901, 1, 2]);
    }

    #[tokio::test]
    async fn a_member_that_has_held_a_thread_goes_behind_one_that_has_not() {
        let readers = Readers::new("test", 1);
        readers.run(MemberId(1), Duration::ZERO, || thread::sleep(2 * PAGE)).await.unwrap();
        assert_eq!(order(&readers, &[(1, Duration::ZERO), (2, PAGE)]).await, [2, 1]);
    }

    #[tokio::test]
    async fn a_read_whose_caller_has_gone_is_dropped_at_once() {
        let (readers, held) = (Readers::new("test", 1), Arc::new(()));
        let (release, own) = (occupy(&readers).await, held.clone());
        assert!(readers.run(MemberId(1), PAGE, move || drop(own)).now_or_never().is_none());
        assert_eq!(Arc::strong_count(&held), 1);
        drop(release);
        readers.run(MemberId(2), 2 * PAGE, || ()).await.unwrap();
        assert_eq!(readers.finished(), 2);
    }
}
