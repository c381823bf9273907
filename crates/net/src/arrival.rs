//! When a request arrived, so that its latency includes the time before anyone looked at it.
//!
//! A request can wait in three places before its handler runs: in the socket while the thread is
//! busy, in the socket while its member is over budget, and in its call's buffer. So input that
//! follows a pause is dated back by the thread's [`Lag`], input that follows other input without a
//! pause keeps that date, and the call's task carries the date to the gateway.
//!
//! The estimate errs on the long side: all that arrived during a stall is dated from its start. The
//! kernel's receive timestamps would err on the short side just when it matters, because TCP merges
//! queued segments and keeps the time of the newest.

use std::{
    cell::Cell,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use futures_util::future::poll_fn;
use parking_lot::Mutex;
use tokio::{task::yield_now, time::sleep_until};

/// A stall may go unseen for this long. Each probe costs a wake-up.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// How late a timer can be on an idle runtime.
const TIMER_SLACK: Duration = Duration::from_millis(2);

tokio::task_local! {
    static ARRIVAL: Cell<Instant>;
}

/// Runs the task of a call that arrived at this time.
pub fn scope<F: Future>(at: Instant, call: F) -> impl Future<Output = F::Output> {
    ARRIVAL.scope(Cell::new(at), call)
}

/// Dates what the current call, if any, has just read.
pub fn renew(at: Instant) {
    _ = ARRIVAL.try_with(|arrival| arrival.set(at));
}

/// When what the current call has just read arrived. Outside a call, that is now.
pub fn current() -> Instant {
    ARRIVAL.try_with(Cell::get).unwrap_or_else(|_| Instant::now())
}

/// How far the slowest lane is behind with its sockets, measured by timers that queue as they do. This
/// is known elsewhere as event-loop lag.
#[derive(Clone, Default)]
pub struct Lag {
    /// When each probe should next have run.
    due: Arc<Mutex<Vec<Instant>>>,
}

impl Lag {
    /// Measures the runtime that it runs on, for ever.
    pub async fn probe(self) {
        let nth = {
            let mut all = self.due.lock();
            all.push(Instant::now());
            all.len() - 1
        };
        loop {
            let due = Instant::now() + PROBE_INTERVAL;
            self.due.lock()[nth] = due + TIMER_SLACK;
            sleep_until(due.into()).await;
            // Tokio polls the sockets before it resumes a task that has yielded.
            yield_now().await;
            go_to_back_of_queue().await;
        }
    }

    /// All input from before this time has been noticed.
    pub fn caught_up_to(&self) -> Instant {
        let now = Instant::now();
        self.due.lock().iter().copied().fold(now, Instant::min)
    }
}

/// A task that something else wakes may jump Tokio's queue. One that wakes itself does not.
pub async fn go_to_back_of_queue() {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Dates the input of one socket.
pub struct InputClock {
    lag: Lag,
    state: Mutex<Input>,
}

struct Input {
    since: Instant,
    was_drained: bool,
}

impl InputClock {
    /// For a socket that is read by the threads whose `lag` this is.
    pub fn new(lag: Lag) -> Self {
        Self { lag, state: Mutex::new(Input { since: Instant::now(), was_drained: true }) }
    }

    /// Notes whether a read found anything, which may also have been `unwatched` until a beat.
    pub fn note_read(&self, found_input: bool, unwatched: impl FnOnce() -> Duration) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.was_drained, !found_input) && found_input {
            state.since = (self.lag.caught_up_to() - unwatched()).max(state.since);
        }
    }

    /// When what was last read arrived.
    pub fn since(&self) -> Instant {
        self.state.lock().since
    }
}
