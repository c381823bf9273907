//! The events that wait for the protocol, and which thread handles them.
//!
//! Waking another thread costs more than most events do. So while blocks are small, the thread that
//! brings an event runs a round of the protocol itself, unless another thread is in one and will see to
//! the event afterwards. This is known as flat combining. The protocol's own thread keeps the timers, takes
//! the events of threads that must not be held up, and takes all events while blocks are large.

use std::{cell::Cell, io, mem, time::Instant};

use kestrel_net::{alarm::Alarm, mailbox::Charge};
use kestrel_replica::{Event, WakeFilter};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// After this many rounds in a row, a thread that has other work leaves the rest to the protocol's own.
const BORROWED_ROUNDS_MAX: usize = 3;

/// An event from outside holds its charge until it has been handled.
pub(crate) type Letter = (Event, Option<Charge>);

/// Handles events, and does what follows from them.
pub(crate) type Round = Box<dyn FnMut(Vec<Letter>) -> Rest + Send>;

/// How long the protocol may rest after a round.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rest {
    pub(crate) until: Option<Instant>,
    /// The events that can wait until then.
    pub(crate) filter: Option<WakeFilter>,
}

impl Rest {
    fn is_ended_by(self, event: &Event) -> bool {
        self.filter.is_none_or(|filter| !filter.covers(event))
    }
}

/// Who handles the events that a thread posts while blocks are small.
#[derive(Clone, Copy)]
enum Handler {
    OwnThread,
    /// The caller of [`Inbox::handle_after`].
    Caller,
    /// The task of [`Inbox::keep_handling`], which is on the same thread.
    Task,
}

thread_local!(static HANDLER: Cell<Handler> = const { Cell::new(Handler::OwnThread) });

pub(crate) struct Inbox {
    state: Mutex<State>,
    alarm: Alarm,
    posted: Notify,
}

#[derive(Default)]
struct State {
    letters: Vec<Letter>,
    /// Whether a round is due. If so, some thread is in a round, has been woken, or is about to look.
    is_due: bool,
    /// `None` while a thread is in a round, and before the start.
    round: Option<Round>,
    rest: Rest,
    /// The alarm's deadline, unless that has passed.
    alarm_at: Option<Instant>,
    are_blocks_large: bool,
}

impl Inbox {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self { state: Mutex::default(), alarm: Alarm::new()?, posted: Notify::new() })
    }

    /// Posts an event. It never runs the protocol, so the caller may hold any lock.
    pub(crate) fn tell(&self, event: Event, charge: Option<Charge>) {
        let mut state = self.state.lock();
        let is_urgent = state.rest.is_ended_by(&event);
        state.letters.push((event, charge));
        if !is_urgent || mem::replace(&mut state.is_due, true) && state.are_blocks_large {
            return;
        }
        let handler = if state.are_blocks_large { Handler::OwnThread } else { HANDLER.get() };
        let is_resting = state.round.is_some();
        drop(state);
        match handler {
            Handler::OwnThread if is_resting => self.alarm.ring(),
            Handler::Task if is_resting => self.posted.notify_one(),
            _ => {}
        }
    }

    /// Must be called within a round.
    pub(crate) fn set_blocks_large(&self, are_large: bool) {
        self.state.lock().are_blocks_large = are_large;
    }

    /// Makes this thread the protocol's own.
    pub(crate) fn serve(&self, round: Round) -> ! {
        self.start(round);
        loop {
            self.run_rounds(usize::MAX);
            if self.alarm.sleep() {
                let mut state = self.state.lock();
                (state.is_due, state.alarm_at) = (true, None);
            }
        }
    }

    /// Runs `work`, and then handles the events that it has posted. The caller must hold no lock.
    pub(crate) fn handle_after<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = HANDLER.replace(Handler::Caller);
        let result = work();
        HANDLER.set(before);
        self.run_borrowed();
        result
    }

    /// Handles the events that the other tasks of a single-threaded runtime post, for ever. Each round
    /// begins once the tasks that were ready have had their turns.
    pub(crate) async fn keep_handling(&self) {
        HANDLER.set(Handler::Task);
        loop {
            self.posted.notified().await;
            self.run_borrowed();
        }
    }

    fn start(&self, round: Round) {
        let mut state = self.state.lock();
        (state.round, state.is_due) = (Some(round), true);
    }

    fn run_borrowed(&self) {
        // Whichever round found the blocks large has taken this thread's events, or passed them on.
        if !self.state.lock().are_blocks_large {
            self.run_rounds(BORROWED_ROUNDS_MAX);
        }
    }

    fn run_rounds(&self, rounds_max: usize) {
        let mut state = self.state.lock();
        let Some(mut round) = state.round.take() else { return };
        for _ in 0..rounds_max {
            if !mem::take(&mut state.is_due) {
                break;
            }
            let letters = mem::take(&mut state.letters);
            let rest = MutexGuard::unlocked(&mut state, || round(letters));
            state.rest = rest;
            state.is_due |= state.letters.iter().any(|(event, _)| rest.is_ended_by(event));
        }
        state.round = Some(round);
        if state.is_due {
            self.alarm.ring();
        } else if let Some(until) = state.rest.until
            && state.alarm_at.replace(until) != Some(until)
        {
            self.alarm.expire_in(until.saturating_duration_since(Instant::now()));
        }
    }
}

#[cfg(test)]
impl Inbox {
    pub(super) fn len(&self) -> usize {
        self.state.lock().letters.len()
    }

    /// Takes all that there is, as soon as there is anything or the `wait` is over.
    pub(super) fn collect(&self, wait: std::time::Duration) -> Vec<Letter> {
        self.state.lock().round = Some(Box::new(|_| Rest::default()));
        self.alarm.expire_in(wait);
        while self.len() == 0 && !self.alarm.sleep() {}
        mem::take(&mut self.state.lock().letters)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{Arc, mpsc},
        thread::{self, ThreadId},
        time::Duration,
    };

    use kestrel_types::Height;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Its rounds ask for no timer, so a lost wake-up is never made good.
    fn recording() -> (Round, mpsc::Receiver<(u64, ThreadId)>) {
        let (sender, handled) = mpsc::channel();
        let round = move |letters: Vec<Letter>| {
            for (event, _) in letters {
                let Event::Floor(Height(number)) = event else { panic!("{event:?}") };
                sender.send((number, thread::current().id())).unwrap();
            }
            Rest::default()
        };
        (Box::new(round), handled)
    }

    #[test]
    fn the_thread_that_brings_an_event_handles_it_unless_blocks_are_large() {
        let (inbox, (round, handled)) = (Inbox::new().unwrap(), recording());
        inbox.start(round);
        inbox.handle_after(|| inbox.tell(Event::Floor(Height(1)), None));
        assert_eq!(handled.try_recv(), Ok((1, thread::current().id())));
        inbox.set_blocks_large(true);
        inbox.handle_after(|| inbox.tell(Event::Floor(Height(2)), None));
        assert!(handled.try_recv().is_err());
        assert!(!inbox.alarm.sleep(), "the protocol's own thread is woken");
    }

    #[test]
    fn no_event_is_left_behind_or_reordered_whoever_posts_it() {
        const EACH: u64 = 5_000;
        let (inbox, (mut record, handled)) = (Arc::new(Inbox::new().unwrap()), recording());
        let (own, within, mut rounds) = (inbox.clone(), inbox.clone(), 0u64);
        let round = move |letters| {
            rounds += 1;
            within.set_blocks_large(rounds % 7 < 2);
            record(letters)
        };
        thread::spawn(move || own.serve(Box::new(round)));
        let mut next = [0, 1, 2];
        for first in (0..EACH).step_by(10) {
            thread::scope(|scope| {
                for (sender, inbox) in (0..3).zip([&inbox; 3]) {
                    let tell = move |nth| inbox.tell(Event::Floor(Height(3 * nth + sender)), None);
                    let post = move |nth| match sender {
                        0 => tell(nth),
                        _ => inbox.handle_after(|| tell(nth)),
                    };
                    scope.spawn(move || (first..first + 10).for_each(post));
                }
            });
            for _ in 0..30 {
                let (number, _) = handled.recv_timeout(TIMEOUT).expect("a wake-up was lost");
                assert_eq!(mem::replace(&mut next[number as usize % 3], number + 3), number);
            }
        }
    }

    #[test]
    fn a_deadline_from_a_round_on_another_thread_wakes_the_protocols_own() {
        let (inbox, (sender, rounds)) = (Arc::new(Inbox::new().unwrap()), mpsc::channel());
        let round = move |letters: Vec<Letter>| {
            sender.send(letters.len()).unwrap();
            let until = (!letters.is_empty()).then(|| Instant::now() + Duration::from_millis(5));
            Rest { until, filter: None }
        };
        let own = inbox.clone();
        thread::spawn(move || own.serve(Box::new(round)));
        assert_eq!(rounds.recv_timeout(TIMEOUT), Ok(0));
        inbox.handle_after(|| inbox.tell(Event::Drain, None));
        assert_eq!([(); 2].map(|()| rounds.recv_timeout(TIMEOUT)), [Ok(1), Ok(0)]);
    }
}
