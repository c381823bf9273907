//! The loop in which a lane serves its members' open `Submit` and `Feed` streams.
//!
//! It is a reactor, and one task. A stream has no task of its own that runs for a message. Whatever has news for a
//! connection puts its [`Line`] in one of the lane's two queues, and the lane takes lines from those in groups:
//!
//! ```text
//! input    read each socket, and decode a message; check all the signatures together; admit all under one lock
//! output   collect each stream's answers and events; word all responses under one lock; write each socket once
//! ```
//!
//! A visit does a bounded piece of work. A line that has more is served again before the next group, and what even
//! then remains waits apart from the others. So a large member does not get just one piece in each round of a crowd.
//!
//! Each step is charged to its member's CPU budget. A line whose member is in debt leaves the group, and waits for its
//! turn beside the member's calls.

mod input;
mod line;
mod output;
mod queue;

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures_util::future::poll_fn;
use kestrel_net::{
    arrival::{self, go_to_back_of_queue},
    beat::Beat,
    lanes::{Lanes, Seat},
};
use parking_lot::Mutex;
use tokio::task::{coop::unconstrained, yield_now};

pub(super) use self::line::{Exit, HotFeed, HotSubmit, Line};
use self::queue::{GROUP_MAX, Queue, serve_in_passes};
use crate::service::Service;

/// Output waits for no more groups of input than this. Under overload it would otherwise starve.
const INPUTS_PER_OUTPUT: usize = 2;
/// After this long the lane lets the thread's other tasks run, and its timers and sockets be polled.
const TIME_SLICE: Duration = Duration::from_micros(500);

/// The bits of a [`Wakeup`]'s state. While either is set, waking it does not queue it.
const WOKEN: u8 = 1;
const IN_GROUP: u8 = 2;

pub(super) struct Lane {
    service: Arc<Service>,
    beat: Arc<Beat>,
    ready: Mutex<Ready>,
}

#[derive(Default)]
struct Ready {
    /// For each [`Side`].
    queues: [Queue<Arc<Wakeup>>; 2],
    /// Set while the lane has nothing to do.
    task: Option<Waker>,
}

#[derive(Clone, Copy)]
enum Side {
    Input,
    Output,
}

/// The waker of one side of a line. It queues the line on whichever lane its seat is on by then.
struct Wakeup {
    state: AtomicU8,
    side: Side,
    line: Weak<Line>,
    seat: Seat,
    lanes: Arc<[Lane]>,
}

/// Starts the loop of each lane.
pub(super) fn start(threads: &Lanes, service: &Arc<Service>) -> Arc<[Lane]> {
    let new =
        |_| Lane { service: service.clone(), beat: threads.beat.clone(), ready: Mutex::default() };
    let lanes = Arc::<[Lane]>::from_iter(threads.runtimes().iter().map(new));
    for (nth, runtime) in threads.runtimes().iter().enumerate() {
        let lanes = lanes.clone();
        // Tokio would otherwise fail the polls of sockets after a hundred or so.
        let run = unconstrained(async move { lanes[nth].run().await });
        runtime.spawn(arrival::scope(Instant::now(), run));
    }
    lanes
}

impl Lane {
    /// Input comes first, since it has the whole pipeline ahead of it.
    async fn run(&self) {
        let (mut group, mut began, mut inputs_in_a_row) = (Vec::new(), Instant::now(), 0);
        loop {
            match self.lengths() {
                [0, 0] => {
                    poll_fn(|context| self.poll_ready(context.waker())).await;
                    (began, inputs_in_a_row) = (Instant::now(), 0);
                }
                [(1..), outputs] if outputs == 0 || inputs_in_a_row < INPUTS_PER_OUTPUT => {
                    self.serve_group(Side::Input, &mut group);
                    inputs_in_a_row += 1;
                    if matches!(self.lengths(), [0, (1..)]) {
                        go_to_back_of_queue().await;
                    }
                }
                [inputs, _] => {
                    let _excused = (inputs == 0).then(|| self.beat.excuse_lane());
                    // That may have begun the sweep's second pass.
                    if inputs == 0
                        && self.lengths()[Side::Input as usize] > 0
                        && inputs_in_a_row < INPUTS_PER_OUTPUT
                    {
                        continue;
                    }
                    self.serve_group(Side::Output, &mut group);
                    inputs_in_a_row = 0;
                }
            }
            if began.elapsed() > TIME_SLICE {
                yield_now().await;
                began = Instant::now();
            }
        }
    }

    fn serve_group(&self, side: Side, group: &mut Vec<(Arc<Wakeup>, Arc<Line>)>) {
        let with_line = |wakeup: Arc<Wakeup>| wakeup.line.upgrade().map(|line| (wakeup, line));
        group.extend(self.ready.lock().queues[side as usize].next_group().filter_map(with_line));
        let began = Instant::now();
        serve_in_passes(group, |group| {
            group.iter().for_each(|(wakeup, _)| _ = wakeup.state.swap(IN_GROUP, SeqCst));
            serve(&self.service, side, group.iter().filter_map(|(_, line)| line.visit(side)));
            group.retain(|(wakeup, _)| wakeup.state.fetch_and(!IN_GROUP, SeqCst) & WOKEN != 0);
            began.elapsed()
        });
        group.drain(..).for_each(|(wakeup, _)| wakeup.enqueue(Queue::push_backlogged));
    }

    fn lengths(&self) -> [usize; 2] {
        self.ready.lock().queues.each_ref().map(Queue::len)
    }

    fn poll_ready(&self, task: &Waker) -> Poll<()> {
        let ready = &mut *self.ready.lock();
        if ready.queues.iter().any(|queue| queue.len() > 0) {
            return Poll::Ready(());
        }
        ready.task = Some(task.clone());
        Poll::Pending
    }
}

fn serve<'a>(service: &Service, side: Side, visits: impl Iterator<Item = line::Visit<'a>>) {
    match side {
        Side::Input => input::serve(service, visits),
        Side::Output => output::serve(service, visits),
    }
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(WOKEN, SeqCst) == 0 {
            self.enqueue(Queue::push);
        }
    }
}

impl Wakeup {
    fn enqueue(self: &Arc<Self>, push: fn(&mut Queue<Arc<Self>>, Arc<Self>)) {
        let mut ready = self.lanes[self.seat.lane()].ready.lock();
        push(&mut ready.queues[self.side as usize], self.clone());
        let task = ready.task.take();
        drop(ready);
        task.into_iter().for_each(Waker::wake);
    }
}
