//! A connection as its lane sees it: the transport, and the streams that their tasks have left to the lane.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Weak, atomic::AtomicU8},
    task::{Context, Waker},
    time::{Duration, Instant},
};

use kestrel_api::Problem;
use kestrel_net::{
    arrival,
    budget::{CpuBudget, Meter, Work},
    gate::Gate,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::oneshot,
    task::{JoinSet, coop::unconstrained},
    time::{Sleep, sleep_until},
};

use super::{Lane, Side, Wakeup, serve};
use crate::{
    port::{
        call::Chunk,
        connection::Connection,
        inbound::{Inbound, Pump},
        messages::Messages,
        responses::Responses,
        socket::Socket,
        upload::Upload,
        wire::Transport,
    },
    service::{Feed, Service, SubmitStream},
};

/// A line's further streams wait for its next visit once a step has taken so long.
const STEP_MAX: Duration = Duration::from_micros(200);

pub(in crate::port) struct Line {
    pub(super) connection: Arc<Connection>,
    pub(super) transport: Arc<Mutex<Transport<Socket, Chunk>>>,
    /// For each [`Side`].
    wakers: [Waker; 2],
    service: Arc<Service>,
    state: Mutex<State>,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) submits: Vec<Lent<HotSubmit>>,
    pub(super) feeds: Vec<Lent<HotFeed>>,
    /// Stands before all that seldom happens to a stream. It wakes the output side.
    pub(super) alerts: Gate,
    timer: Option<Timer>,
    /// Holds the task that waits for the member's turn at the CPU, if one does.
    debt: Option<JoinSet<()>>,
}

/// Wakes the output side at the earliest deadline of a line's streams.
struct Timer {
    at: Instant,
    /// The one whose thread it wakes.
    lane: usize,
    sleep: Pin<Box<Sleep>>,
}

/// A stream that the lane has from its task.
pub(super) struct Lent<T> {
    pub(super) stream: T,
    /// Once set, the stream is left alone, and goes back at the end of the visit.
    pub(super) exit: Option<Exit>,
    task: oneshot::Sender<(T, Exit)>,
}

/// Why a stream goes back to its task.
pub(in crate::port) enum Exit {
    /// Its next step must not hold up the lane.
    Slow,
    Ended(Result<(), Problem>),
    Reset,
}

pub(in crate::port) struct HotSubmit {
    pub(super) stream: SubmitStream,
    pub(super) pump: Arc<Pump<Chunk>>,
    pub(super) messages: Messages<Upload<Inbound>>,
    pub(in crate::port) responses: Responses,
    /// When its last frame did.
    pub(super) arrived_at: Instant,
    /// Whether its input may go on only after a response.
    pub(super) is_held_back: bool,
}

pub(in crate::port) struct HotFeed {
    pub(in crate::port) feed: Feed,
    pub(in crate::port) responses: Responses,
}

/// A line that one thread is serving.
pub(super) struct Visit<'a> {
    pub(super) line: &'a Line,
    pub(super) state: MutexGuard<'a, State>,
    /// The CPU time that is yet to be charged.
    pub(super) unpaid: Duration,
    /// The fewest `Submit` streams that any step has served before it had to stop. The others go first next time.
    served: Option<usize>,
}

impl HotSubmit {
    pub(in crate::port) fn new(
        stream: SubmitStream,
        pump: Arc<Pump<Chunk>>,
        messages: Messages<Upload<Inbound>>,
        responses: Responses,
    ) -> Self {
        Self {
            stream,
            pump,
            messages,
            responses,
            arrived_at: arrival::current(),
            is_held_back: false,
        }
    }
}

impl Line {
    /// From now on a lane reads the `transport`. The connection must be a member's.
    pub(in crate::port) fn open(
        lanes: &Arc<[Lane]>,
        connection: &Arc<Connection>,
        transport: &Arc<Mutex<Transport<Socket, Chunk>>>,
    ) -> Arc<Self> {
        let line = Arc::new_cyclic(|line| Self {
            connection: connection.clone(),
            transport: transport.clone(),
            wakers: [Side::Input, Side::Output].map(|side| {
                let (line, seat, lanes) = (line.clone(), connection.seat.clone(), lanes.clone());
                Arc::new(Wakeup { state: AtomicU8::new(0), side, line, seat, lanes }).into()
            }),
            service: lanes[0].service.clone(),
            state: Mutex::default(),
        });
        transport.lock().leave_reading_to(line.waker(Side::Input).clone());
        line
    }

    pub(super) fn waker(&self, side: Side) -> &Waker {
        &self.wakers[side as usize]
    }

    /// Has the lane look for answers and events, and write the transport.
    pub(in crate::port) fn output_waker(&self) -> &Waker {
        self.waker(Side::Output)
    }

    pub(super) fn cpu(&self, work: Work) -> &CpuBudget {
        self.connection.meter.cpu(work)
    }

    /// Leaves the stream to the lane. Dropping the future drops the stream.
    pub(in crate::port) async fn serve_submit(&self, it: HotSubmit) -> Option<(HotSubmit, Exit)> {
        self.lend(it, |state| &mut state.submits).await
    }

    /// Likewise. The feed must be live.
    pub(in crate::port) async fn serve_feed(&self, it: HotFeed) -> Option<(HotFeed, Exit)> {
        self.lend(it, |state| &mut state.feeds).await
    }

    async fn lend<T>(&self, stream: T, list: List<T>) -> Option<(T, Exit)> {
        let (task, returned) = oneshot::channel();
        let mut loan = Loan { line: self, list, returned };
        {
            let state = &mut *self.state.lock();
            list(state).reserve_exact(1);
            list(state).push(Lent { stream, exit: None, task });
            state.alerts.open();
        }
        self.wakers.iter().for_each(Waker::wake_by_ref);
        (&mut loan.returned).await.ok()
    }

    /// `None` if the line cannot be served now. It then will be later.
    pub(super) fn visit(self: &Arc<Self>, side: Side) -> Option<Visit<'_>> {
        // To wait could deadlock two lanes while lines move between them.
        let Some(mut state) = self.state.try_lock() else {
            self.waker(side).wake_by_ref();
            return None;
        };
        if state.debt.is_none() && !self.cpu(Work::Settling).is_free() {
            let turn = serve_in_turn(Arc::downgrade(self), self.connection.meter.clone());
            state.debt.insert(JoinSet::new()).spawn(arrival::scope(Instant::now(), turn));
        }
        state.debt.is_none().then(|| Visit::new(self, state))
    }
}

/// Serves a line by itself, when its member's turn has come.
async fn serve_in_turn(line: Weak<Line>, meter: Arc<Meter>) {
    let turn = meter.cpu(Work::Settling).exclusive_turn().await;
    // Each step charges for itself.
    meter.spend(turn, &mut || ());
    let Some(line) = line.upgrade() else { return };
    line.state.lock().debt.take().into_iter().for_each(|mut own| own.detach_all());
    let visit = || std::iter::once(Visit::new(&line, line.state.lock()));
    unconstrained(async {
        [Side::Input, Side::Output].into_iter().for_each(|it| serve(&line.service, it, visit()));
    })
    .await;
}

type List<T> = fn(&mut State) -> &mut Vec<Lent<T>>;

/// Takes its stream off the line when the stream's task ends.
struct Loan<'a, T> {
    line: &'a Line,
    list: List<T>,
    returned: oneshot::Receiver<(T, Exit)>,
}

impl<T> Drop for Loan<'_, T> {
    fn drop(&mut self) {
        if !self.returned.is_terminated() {
            self.returned.close();
            (self.list)(&mut self.line.state.lock()).retain(|lent| !lent.task.is_closed());
        }
    }
}

/// Serves streams in their order, until `is_spent` says that the step has done enough. Says how many it has then served.
pub(super) fn until_spent<T>(
    streams: &mut [T],
    is_spent: impl FnMut(&mut T) -> bool,
) -> Option<usize> {
    let served = streams.iter_mut().position(is_spent)? + 1;
    (served < streams.len()).then_some(served)
}

/// Says whether a step that began just now has run out of time. One stream alone needs no look at the clock.
pub(super) fn time_limit(streams: usize) -> impl Fn() -> bool {
    let began = (streams > 1).then(Instant::now);
    move || began.is_some_and(|at| at.elapsed() > STEP_MAX)
}

impl<'a> Visit<'a> {
    fn new(line: &'a Line, state: MutexGuard<'a, State>) -> Self {
        Self { line, state, unpaid: Duration::ZERO, served: None }
    }

    /// One step for the `Submit` streams, each with its position: see [`until_spent`]. If any is left out, this `side`
    /// is queued again.
    pub(super) fn step(
        &mut self,
        side: Side,
        mut is_spent: impl FnMut(usize, &mut Lent<HotSubmit>) -> bool,
    ) {
        let mut positions = 0..;
        let mut position = || positions.next().expect("it has no end");
        if let Some(served) = until_spent(&mut self.state.submits, |it| is_spent(position(), it)) {
            self.served = Some(self.served.map_or(served, |fewest| fewest.min(served)));
            self.line.waker(side).wake_by_ref();
        }
    }

    /// Charges for all so far, so that the member's other lines find the budget as it stands.
    pub(super) fn pay(&mut self, now: Instant) {
        self.line.cpu(Work::Settling).charge(now, mem::take(&mut self.unpaid));
    }

    /// Pays, returns the streams that have an exit, and sets the timer for the others.
    pub(super) fn end(mut self, now: Instant) {
        self.pay(now);
        let State { submits, feeds, timer, .. } = &mut *self.state;
        submits.rotate_left(self.served.unwrap_or(0));
        give_back(submits);
        give_back(feeds);
        // A stream that has no room is woken when it has.
        let keep_alives = submits.iter().map(|it| &it.stream).filter(|it| it.responses.has_room());
        let silences = feeds.iter().map(|it| &it.stream).filter(|it| it.responses.has_room());
        let keep_alives = keep_alives.filter_map(|it| it.stream.keep_alive_at());
        let deadline = keep_alives.chain(silences.filter_map(|it| it.feed.silent_until())).min();
        let (Some(at), lane) = (deadline, self.line.connection.seat.lane()) else { return };
        let timer = match timer {
            Some(timer) if timer.lane == lane && timer.at == at && now < at => return,
            Some(timer) if timer.lane == lane => {
                timer.at = at;
                timer.sleep.as_mut().reset(at.into());
                timer
            }
            _ => timer.insert(Timer { at, lane, sleep: Box::pin(sleep_until(at.into())) }),
        };
        let waker = self.line.output_waker();
        if timer.sleep.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
            waker.wake_by_ref();
        }
    }
}

fn give_back<T>(streams: &mut Vec<Lent<T>>) {
    for Lent { stream, exit, task } in streams.extract_if(.., |it| it.exit.is_some()) {
        _ = task.send((stream, exit.expect("it has one")));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_ends_with_the_stream_that_spends_it() {
        for (dear, served, stop) in [(0, 1, Some(1)), (2, 3, Some(3)), (4, 5, None), (9, 5, None)] {
            let mut visits = [0; 5];
            let mut positions = 0..;
            let visit = |count: &mut usize| (*count += 1, positions.next() == Some(dear)).1;
            assert_eq!(until_spent(&mut visits, visit), stop);
            assert_eq!(visits.iter().sum::<usize>(), served);
        }
    }
}
