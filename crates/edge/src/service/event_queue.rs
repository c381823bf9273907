//! The events that wait for one live feed.
//!
//! Each new block's events are added to their readers' queues, so a page costs nothing for the blocks that have none.
//! A queue is only a short cut. If it overflows, misses a block or meets the close of a day it is *broken*, and its feed reads on from its cursor.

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
    pub(super) fn take(&self, through: Height) -> Option<(Vec<FeedEvent>, Place)> {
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
        let page = Vec::from_iter(state.events.drain(..count));
        state.events.shrink_to((2 * count).max(UNLEASED_BYTES / size_of::<FeedEvent>()));
        state.weight -= weight;
        // Events above `through` may have had their turn since the caller read that.
        state.is_due = next.height <= through || state.is_due && !state.events.is_empty();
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kestrel_net::budget::Meter;
    use kestrel_types::*;

    use super::*;
    use crate::testing::meter;

    fn at(height: u64, index: u32) -> Place {
        Place { height: Height(height), index }
    }

    fn open(from: Place) -> (EventQueue, Arc<Meter>) {
        let meter = meter();
        (EventQueue::new(from, Waker::noop().clone(), meter.lease(0)), meter)
    }

    fn event(Place { height, index }: Place) -> FeedEvent {
        let (kind, reference) = (EventKind::HoldExpired(HoldId(1)), Default::default());
        let (payer, payee, currency) = (MemberId(1), MemberId(1), Currency::EUR);
        let (from, to, amount) = (AccountId(1), AccountId(2), Amount(3));
        let event =
            LedgerEvent { index, kind, payer, payee, from, to, amount, currency, reference };
        FeedEvent { height, time: Timestamp(0), event, details: None }
    }

    fn push(queue: &EventQueue, places: impl IntoIterator<Item = Place>) {
        places.into_iter().for_each(|place| queue.push(event(place), Instant::now()));
    }

    fn take(queue: &EventQueue, through: u64) -> Option<(Vec<Place>, Place)> {
        queue.take(Height(through)).map(|(events, next)| (events.iter().map(place).collect(), next))
    }

    #[test]
    fn a_page_holds_nothing_before_the_cursor_or_above_what_is_cleared() {
        let (queue, _) = open(at(5, 2));
        push(&queue, [at(4, 9), at(5, 1)]);
        assert_eq!((queue.queued(), take(&queue, 4)), (Queued::Nothing, Some((vec![], at(5, 2)))));
        push(&queue, [at(5, 2), at(7, 0)]);
        assert_eq!(take(&queue, 6), Some((vec![at(5, 2)], at(7, 0))));
        assert_eq!(queue.queued(), Queued::Waiting);
        queue.make_due();
        assert_eq!(
            (queue.queued(), take(&queue, 9)),
            (Queued::Due, Some((vec![at(7, 0)], at(10, 0))))
        );
    }

    #[test]
    fn an_event_that_falls_due_while_a_page_is_taken_stays_due() {
        let (queue, _) = open(at(1, 0));
        push(&queue, [at(5, 0), at(6, 0)]);
        queue.make_due();
        assert_eq!((take(&queue, 5).unwrap().0, queue.queued()), (vec![at(5, 0)], Queued::Due));
    }

    #[test]
    fn a_long_queue_is_charged_and_cut_into_pages_and_a_longer_one_breaks() {
        let (queue, meter) = open(at(1, 0));
        push(&queue, (0..WEIGHT_MAX as u32 - 1).map(|index| at(2, index)));
        queue.prepend(vec![event(at(1, 7))]);
        assert!(meter.held_bytes() + UNLEASED_BYTES >= WEIGHT_MAX * size_of::<FeedEvent>());
        let (page, next) = take(&queue, 2).unwrap();
        assert_eq!((page.len(), page[0], next), (PAGE_TRANSFERS_MAX, at(1, 7), at(2, 1023)));
        assert_eq!(queue.queued(), Queued::Due);
        push(&queue, (0..=PAGE_TRANSFERS_MAX as u32).map(|index| at(3, index)));
        assert_eq!(
            (queue.queued(), take(&queue, 3), meter.held_bytes()),
            (Queued::Broken, None, 0)
        );
    }
}
