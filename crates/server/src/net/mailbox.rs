//! The queue in front of each of a replica's threads.
//!
//! It is not a channel, because a round's jobs must reach several queues at one instant: see
//! [`Mailbox::deliver`]. Its owner takes everything at once, and sleeps in between.
//!
//! What comes from outside is bounded by a [`Budget`], and what comes from inside by the replica's
//! window. What neither bounds may be lost, and is posted only if the mailbox
//! [admits](Mailbox::admits) it.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Room for the letters that may be lost. It holds all that a fetch asks of its sources at once.
const LOSABLE_BYTES_MAX: usize = 64 << 20;
/// A small one counts as this much, since it may ask for work that will be stale by then.
const LOSABLE_BYTES_MIN: usize = 64 << 10;

/// A first-in, first-out queue with many senders and one receiver, who may leave a note `N` on the
/// door to say what it need not be woken for.
pub(crate) struct Mailbox<T, N = ()> {
    slot: Mutex<Slot<T, N>>,
    arrived: Condvar,
}

struct Slot<T, N = ()> {
    letters: Vec<T>,
    losable_bytes: usize,
    note: Option<N>,
    /// When the receiver last collected, unless it is back and waiting.
    busy_since: Option<Instant>,
}

impl<T, N> Default for Mailbox<T, N> {
    fn default() -> Self {
        let slot = Slot { letters: Vec::new(), losable_bytes: 0, note: None, busy_since: None };
        Self { slot: Mutex::new(slot), arrived: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    pub(crate) fn post(&self, letter: T) {
        self.post_unless(letter, |(), _| false);
    }

    /// Takes room for a letter that may be lost, unless too many have come since the receiver last
    /// collected.
    pub(crate) fn admits(&self, bytes: usize) -> bool {
        let mut slot = self.slot.lock();
        let with_it = slot.losable_bytes + bytes.max(LOSABLE_BYTES_MIN);
        if with_it <= LOSABLE_BYTES_MAX {
            slot.losable_bytes = with_it;
        }
        with_it <= LOSABLE_BYTES_MAX
    }

    /// Posts all of `letters` with one wake-up. Until the delivery is dropped, nobody can collect
    /// them or post anything else.
    pub(crate) fn deliver(&self, mut letters: Vec<T>) -> Option<Delivery<'_, T>> {
        (!letters.is_empty()).then(|| {
            let mut held = self.slot.lock();
            held.letters.append(&mut letters);
            Delivery { held: Some(held), arrived: &self.arrived }
        })
    }

    /// Takes all that there is, as soon as there is anything or the deadline has passed.
    pub(crate) fn collect(&self, deadline: Option<Instant>) -> Vec<T> {
        self.collect_with(deadline, None)
    }
}

impl<T, N> Mailbox<T, N> {
    /// Posts a letter, and wakes the receiver unless its note says that this one `can_wait`.
    pub(crate) fn post_unless(&self, letter: T, can_wait: impl FnOnce(&N, &T) -> bool) {
        let mut slot = self.slot.lock();
        let can_wait = slot.note.as_ref().is_some_and(|note| can_wait(note, &letter));
        slot.letters.push(letter);
        drop(slot);
        if !can_wait {
            self.arrived.notify_one();
        }
    }

    /// As [`collect`](Mailbox::collect), leaving a note while it sleeps.
    pub(crate) fn collect_with(&self, deadline: Option<Instant>, note: Option<N>) -> Vec<T> {
        let mut slot = self.slot.lock();
        (slot.note, slot.busy_since) = (note, None);
        let is_empty = |slot: &mut Slot<T, N>| slot.letters.is_empty();
        match deadline {
            Some(deadline) => _ = self.arrived.wait_while_until(&mut slot, is_empty, deadline),
            None => self.arrived.wait_while(&mut slot, is_empty),
        }
        (slot.losable_bytes, slot.busy_since) = (0, Some(Instant::now()));
        mem::take(&mut slot.letters)
    }

    /// How long the receiver has been at work on what it last collected.
    pub(crate) fn busy_for(&self) -> Duration {
        self.slot.lock().busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(crate) fn len(&self) -> usize {
        self.slot.lock().letters.len()
    }
}

/// See [`Mailbox::deliver`].
pub(crate) struct Delivery<'a, T> {
    held: Option<MutexGuard<'a, Slot<T>>>,
    arrived: &'a Condvar,
}

impl<T> Drop for Delivery<'_, T> {
    fn drop(&mut self) {
        self.held = None;
        self.arrived.notify_one();
    }
}

/// A number of bytes that queued things may hold between them.
pub(crate) struct Budget {
    bytes_max: usize,
    free: Arc<Semaphore>,
}

/// A share of a [`Budget`], returned when it is dropped.
pub(crate) type Charge = OwnedSemaphorePermit;

impl Budget {
    /// What anything costs besides its payload, so that tiny things are bounded too.
    const OVERHEAD_BYTES: usize = 256;

    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { bytes_max, free: Arc::new(Semaphore::new(bytes_max)) }
    }

    /// Room for this many things that have no payload.
    pub(crate) fn of_items(items_max: usize) -> Self {
        Self::new(items_max * Self::OVERHEAD_BYTES)
    }

    /// Waits until there is room.
    pub(crate) async fn charge(&self, bytes: usize) -> Charge {
        let charge = self.free.clone().acquire_many_owned(self.cost(bytes));
        charge.await.expect("a budget is never closed")
    }

    /// Fails if there is no room now.
    pub(crate) fn try_charge(&self, bytes: usize) -> Option<Charge> {
        self.free.clone().try_acquire_many_owned(self.cost(bytes)).ok()
    }

    pub(crate) fn is_half_free(&self) -> bool {
        self.used_bytes() <= self.bytes_max / 2
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.bytes_max - self.free.available_permits()
    }

    fn cost(&self, bytes: usize) -> u32 {
        (bytes + Self::OVERHEAD_BYTES).min(self.bytes_max) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn letters_arrive_in_order_and_a_deadline_ends_the_wait() {
        let mailbox = Mailbox::<_>::default();
        assert!(mailbox.collect(Some(Instant::now() + Duration::from_millis(1))).is_empty());
        let mut received = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| (0..500).for_each(|n| drop(mailbox.deliver(vec![2 * n, 2 * n + 1]))));
            while received.len() < 1000 {
                received.extend(mailbox.collect(None));
            }
        });
        assert_eq!(received, Vec::from_iter(0..1000));
    }

    #[test]
    fn a_stalled_receiver_is_sent_a_bounded_amount_of_what_may_be_lost() {
        let mailbox = Mailbox::<()>::default();
        for (bytes, fitting) in [(0, 1024), (2 << 20, 32)] {
            assert_eq!((0..5000).filter(|_| mailbox.admits(bytes)).count(), fitting);
            mailbox.collect(Some(Instant::now()));
        }
    }

    #[test]
    fn a_budget_refuses_what_does_not_fit_until_a_charge_is_dropped() {
        let budget = Budget::new(4096);
        let first = budget.try_charge(3000).unwrap();
        assert!(budget.try_charge(3000).is_none());
        drop(first);
        assert_eq!(budget.used_bytes(), 0);
        assert!(budget.try_charge(3000).is_some());
    }
}
