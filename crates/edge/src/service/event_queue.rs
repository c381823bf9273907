//! The events that wait for one live feed.
//!
//! Each new block's events are added to their readers' queues, so a page costs nothing for the blocks that have none.
//! A queue is only a short cut. If it overflows or misses a block it is *broken*, and its feed reads on from its cursor.

use std::task::Waker;

use kestrel_net::budget::Lease;
use kestrel_store::history::FeedEvent;
use kestrel_types::{Height, Place};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Keeps a page to about 200 KiB.
pub(super) const PAGE_TRANSFERS_MAX: usize = 1024;
/// Several blocks' worth for the largest member.
const WEIGHT_MAX: usize = 8 * PAGE_TRANSFERS_MAX;
/// So much is part of what every call is charged, and is kept while the queue is empty.
const UNLEASED_BYTES: usize = 8 << 10;

pub(super) struct EventQueue {
    lane: Waker,
    state: Mutex<State>,
}

struct State {
    /// The feed's cursor, which may be ahead of this replica. No event lies before it.
    from: Place,
    events: Vec<FeedEvent>,
    /// When the first was pushed.
    since: Instant,
    /// What they take of a page's room.
    weight: usize,
    details_bytes: usize,
    /// Whether they have had their turn, and so wait for no other output.
    is_due: bool,
    is_broken: bool,
    lease: Lease,
}

/// What a queue holds for its feed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Queued {
    Nothing,
    /// Events that may wait for other output.
    Waiting,
    Due,
    Broken,
}

fn place(event: &FeedEvent) -> Place {
    Place { height: event.height, index: event.event.index }
}

impl EventQueue {
    /// Its `lane` is woken when events are due, or it breaks.
    pub(super) fn new(from: Place, lane: Waker, lease: Lease) -> Self {
        let (events, weight, details_bytes, is_due, is_broken) = Default::default();
        let since = Instant::now();
        let state = State { from, events, since, weight, details_bytes, is_due, is_broken, lease };
        Self { lane, state: Mutex::new(state) }
    }

    /// Adds an event that follows all the others.
    pub(super) fn push(&self, event: FeedEvent, now: Instant) {
        let mut state = self.state.lock();
        if state.is_broken || place(&event) < state.from {
            return;
        }
        if state.events.is_empty() {
            state.since = now;
        }
        state.count(&event);
        state.events.push(event);
        state.resize_lease();
        if state.weight > WEIGHT_MAX {
            drop(state);
            self.break_off();
        }
    }

    /// Adds the events from the feed's cursor up to the first block that is pushed.
    pub(super) fn prepend(&self, events: Vec<FeedEvent>) {
        let state = &mut *self.state.lock();
        events.iter().for_each(|event| state.count(event));
        state.is_due |= !events.is_empty();
        state.events.splice(..0, events);
        state.resize_lease();
    }

    pub(super) fn break_off(&self) {
        let state = &mut *self.state.lock();
        (state.events, state.weight, state.details_bytes) = Default::default();
        state.is_broken = true;
        state.resize_lease();
        self.lane.wake_by_ref();
    }

    /// Since when events have waited, and how many they are.
    pub(super) fn waiting(&self) -> Option<(Instant, usize)> {
        let state = self.state.lock();
        (!state.events.is_empty()).then(|| (state.since, state.events.len()))
    }

    /// Has the lane send the events, if there are any.
    pub(super) fn make_due(&self) {
        let mut state = self.state.lock();
        let has_events = !state.events.is_empty();
        state.is_due = has_events;
        drop(state);
        if has_events {
            self.lane.wake_by_ref();
        }
    }

    pub(super) fn queued(&self) -> Queued {
        match &*self.state.lock() {
            State { is_broken: true, .. } => Queued::Broken,
            State { events, .. } if events.is_empty() => Queued::Nothing,
            State { is_due: true, .. } => Queued::Due,
            State { .. } => Queued::Waiting,
        }
    }

    /// Takes a page's worth of the events, and says where the next page starts. `None` if the queue is broken.
    /// All blocks up to `through` must have been pushed.
    pub(super) fn take<T>(
        &self,
        through: Height,
        convert: impl FnOnce(&[FeedEvent]) -> T,
    ) -> Option<(T, Place)> {
        let state = &mut *self.state.lock();
        if state.is_broken {
            return None;
        }
        let (mut count, mut weight, mut next) = (0, 0, Place { height: through.next(), index: 0 });
        for event in state.events.iter().take_while(|it| it.height <= through) {
            if weight >= PAGE_TRANSFERS_MAX {
                next = place(event);
                self.lane.wake_by_ref();
                break;
            }
            (count, weight) = (count + 1, weight + event.weight());
            state.details_bytes -= details_bytes(event);
        }
        let page = convert(&state.events[..count]);
        state.events.drain(..count);
        state.events.shrink_to((2 * count).max(UNLEASED_BYTES / size_of::<FeedEvent>()));
        state.weight -= weight;
        state.is_due = next.height <= through;
        state.from = state.from.max(next);
        state.resize_lease();
        Some((page, state.from))
    }
}

fn details_bytes(event: &FeedEvent) -> usize {
    event.details.as_ref().map_or(0, |it| it.len())
}

impl State {
    fn count(&mut self, event: &FeedEvent) {
        self.weight += event.weight();
        self.details_bytes += details_bytes(event);
    }

    /// In steps, since all lanes share the count of what is leased.
    fn resize_lease(&mut self) {
        let bytes = self.events.capacity() * size_of::<FeedEvent>() + self.details_bytes;
        self.lease.resize(bytes.saturating_sub(UNLEASED_BYTES).next_multiple_of(UNLEASED_BYTES));
    }
}
