//! The queue in front of each of a replica's threads.
//!
//! It is not a channel, because a round's jobs must reach several queues at one instant: see
//! [`Mailbox::deliver`]. Its owner takes everything at once, and sleeps in between.
//!
//! A mailbox has no bound of its own. What comes from outside is bounded by a [`Budget`], and what
//! comes from inside by the replica's window.

use std::{mem, sync::Arc, time::Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A first-in, first-out queue with many senders and one receiver.
pub(crate) struct Mailbox<T> {
    slot: Mutex<Slot<T>>,
    arrived: Condvar,
}

struct Slot<T> {
    letters: Vec<T>,
    /// When the receiver will wake by itself, if it sleeps.
    alarm: Option<Instant>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self {
            slot: Mutex::new(Slot { letters: Vec::new(), alarm: None }),
            arrived: Condvar::new(),
        }
    }
}

impl<T> Mailbox<T> {
    pub(crate) fn post(&self, letter: T) {
        self.slot.lock().letters.push(letter);
        self.arrived.notify_one();
    }

    /// Lets the receiver sleep on, if it will wake by `latest` anyway.
    pub(crate) fn post_by(&self, letter: T, latest: Instant) {
        let mut slot = self.slot.lock();
        slot.letters.push(letter);
        if slot.alarm.is_none_or(|alarm| alarm > latest) {
            drop(slot);
            self.arrived.notify_one();
        }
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
        let mut slot = self.slot.lock();
        slot.alarm = deadline;
        let is_empty = |slot: &mut Slot<T>| slot.letters.is_empty();
        match deadline {
            Some(deadline) => _ = self.arrived.wait_while_until(&mut slot, is_empty, deadline),
            None => self.arrived.wait_while(&mut slot, is_empty),
        }
        mem::take(&mut slot.letters)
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

    pub(crate) fn used_bytes(&self) -> usize {
        self.bytes_max - self.free.available_permits()
    }

    fn cost(&self, bytes: usize) -> u32 {
        (bytes + Self::OVERHEAD_BYTES).min(self.bytes_max) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn letters_arrive_in_order_and_a_deadline_ends_the_wait() {
        let mailbox = Mailbox::default();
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
    fn a_budget_refuses_what_does_not_fit_until_a_charge_is_dropped() {
        let budget = Budget::new(4096);
        let first = budget.try_charge(3000).unwrap();
        assert!(budget.try_charge(3000).is_none());
        drop(first);
        assert_eq!(budget.used_bytes(), 0);
        assert!(budget.try_charge(3000).is_some());
    }
}
