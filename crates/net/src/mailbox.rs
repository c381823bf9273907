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

/// A first-in, first-out queue with many senders and one receiver.
pub struct Mailbox<T> {
    slot: Mutex<Slot<T>>,
    arrived: Condvar,
}

struct Slot<T> {
    letters: Vec<T>,
    losable_bytes: usize,
    /// Whether the receiver is to wake.
    is_urgent: bool,
    /// When the oldest letter came that did not wake it.
    quiet_since: Option<Instant>,
    /// See [`Mailbox::borrow_receiver`].
    is_borrowed: bool,
    /// When the receiver last woke, unless it is back and waiting.
    busy_since: Option<Instant>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let (letters, losable_bytes, is_urgent, quiet_since, is_borrowed, busy_since) =
            Default::default();
        let slot = Slot { letters, losable_bytes, is_urgent, quiet_since, is_borrowed, busy_since };
        Self { slot: Mutex::new(slot), arrived: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    /// Adds a letter, and wakes the receiver.
    pub fn post(&self, letter: T) {
        drop(self.deliver(vec![letter], true));
    }

    /// Takes room for a letter that may be lost, unless too many have come since the receiver last
    /// collected.
    pub fn admits(&self, bytes: usize) -> bool {
        let mut slot = self.slot.lock();
        let with_it = slot.losable_bytes + bytes.max(LOSABLE_BYTES_MIN);
        if with_it <= LOSABLE_BYTES_MAX {
            slot.losable_bytes = with_it;
        }
        with_it <= LOSABLE_BYTES_MAX
    }

    /// Posts all of `letters`, with one wake-up if they `are_urgent` and otherwise with none. Until the
    /// delivery is dropped, nobody can collect them or post anything else.
    pub fn deliver(&self, mut letters: Vec<T>, are_urgent: bool) -> Option<Delivery<'_, T>> {
        (!letters.is_empty()).then(|| {
            let mut held = self.slot.lock();
            held.letters.append(&mut letters);
            held.is_urgent |= are_urgent;
            if !are_urgent {
                held.quiet_since.get_or_insert_with(Instant::now);
            }
            Delivery { held: Some(held), arrived: are_urgent.then_some(&self.arrived) }
        })
    }

    /// Wakes the receiver, although there may be no letter.
    pub fn wake(&self) {
        self.slot.lock().is_urgent = true;
        self.arrived.notify_one();
    }

    /// Wakes the receiver if a letter that was not urgent has waited this long.
    pub fn wake_after(&self, wait: Duration) {
        let quiet_since = self.slot.lock().quiet_since;
        if quiet_since.is_some_and(|since| since.elapsed() >= wait) {
            self.wake();
        }
    }

    /// Wakes the receiver for other work than its letters. Fails unless it is idle.
    pub fn borrow_receiver(&self) -> bool {
        let mut slot = self.slot.lock();
        let is_idle = slot.busy_since.is_none() && !slot.is_urgent;
        slot.is_borrowed |= is_idle;
        drop(slot);
        if is_idle {
            self.arrived.notify_one();
        }
        is_idle
    }

    /// Sleeps until it is woken or the deadline has passed. Returns whether it has been borrowed.
    pub fn wait(&self, deadline: Option<Instant>) -> bool {
        let mut slot = self.slot.lock();
        slot.busy_since = None;
        let is_quiet = |slot: &mut Slot<T>| !slot.is_urgent && !slot.is_borrowed;
        match deadline {
            Some(deadline) => _ = self.arrived.wait_while_until(&mut slot, is_quiet, deadline),
            None => self.arrived.wait_while(&mut slot, is_quiet),
        }
        (slot.is_urgent, slot.busy_since) = (false, Some(Instant::now()));
        mem::take(&mut slot.is_borrowed)
    }

    /// Takes all that there is, perhaps nothing, if it is `wanted`.
    pub fn take_if(&self, wanted: impl FnOnce(&[T]) -> bool) -> Option<Vec<T>> {
        let mut slot = self.slot.lock();
        wanted(&slot.letters).then(|| {
            (slot.losable_bytes, slot.is_urgent, slot.quiet_since) = (0, false, None);
            mem::take(&mut slot.letters)
        })
    }

    /// Takes all that there is, perhaps nothing.
    pub fn take(&self) -> Vec<T> {
        self.take_if(|_| true).unwrap_or_default()
    }

    /// Takes all that there is, as soon as any of it is urgent or the deadline has passed.
    pub fn collect(&self, deadline: Option<Instant>) -> Vec<T> {
        self.wait(deadline);
        self.take()
    }

    /// How long the receiver has been at work on what it last collected.
    pub fn busy_for(&self) -> Duration {
        self.slot.lock().busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// How many letters wait.
    pub fn waiting(&self) -> usize {
        self.slot.lock().letters.len()
    }
}

/// See [`Mailbox::deliver`].
pub struct Delivery<'a, T> {
    held: Option<MutexGuard<'a, Slot<T>>>,
    arrived: Option<&'a Condvar>,
}

impl<T> Drop for Delivery<'_, T> {
    fn drop(&mut self) {
        self.held = None;
        self.arrived.map(Condvar::notify_one);
    }
}

/// A number of bytes that queued things may hold between them.
pub struct Budget {
    bytes_max: usize,
    free: Arc<Semaphore>,
}

/// A share of a [`Budget`], returned when it is dropped.
pub type Charge = OwnedSemaphorePermit;

impl Budget {
    /// What anything costs besides its payload, so that tiny things are bounded too.
    const OVERHEAD_BYTES: usize = 256;

    /// Room for this many bytes.
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, free: Arc::new(Semaphore::new(bytes_max)) }
    }

    /// Room for this many things that have no payload.
    pub fn of_items(items_max: usize) -> Self {
        Self::new(items_max * Self::OVERHEAD_BYTES)
    }

    /// Waits until there is room.
    pub async fn charge(&self, bytes: usize) -> Charge {
        let charge = self.free.clone().acquire_many_owned(self.cost(bytes));
        charge.await.expect("a budget is never closed")
    }

    /// Fails if there is no room now.
    pub fn try_charge(&self, bytes: usize) -> Option<Charge> {
        self.free.clone().try_acquire_many_owned(self.cost(bytes)).ok()
    }

    /// Whether at most half of it is charged.
    pub fn is_half_free(&self) -> bool {
        self.used_bytes() <= self.bytes_max / 2
    }

    /// How much is charged.
    pub fn used_bytes(&self) -> usize {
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
            scope.spawn(|| {
                (0..500).for_each(|n| drop(mailbox.deliver(vec![2 * n, 2 * n + 1], true)))
            });
            while received.len() < 1000 {
                received.extend(mailbox.collect(None));
            }
        });
        assert_eq!(received, Vec::from_iter(0..1000));
    }

    #[test]
    fn a_letter_that_is_not_urgent_wakes_nobody_until_it_is_overdue() {
        let (mailbox, wait) = (Mailbox::default(), Duration::from_millis(20));
        drop(mailbox.deliver(vec![1], false));
        mailbox.wake_after(Duration::MAX);
        let deadline = Instant::now() + wait;
        mailbox.wait(Some(deadline));
        assert!(Instant::now() >= deadline);
        mailbox.wake_after(wait);
        assert_eq!(mailbox.collect(None), [1]);
    }

    #[test]
    fn only_an_idle_receiver_is_borrowed() {
        let mailbox = Mailbox::default();
        assert!(mailbox.borrow_receiver() && mailbox.wait(None));
        assert!(!mailbox.borrow_receiver(), "it may be stuck in a sync");
        mailbox.post(());
        assert!(!mailbox.wait(None));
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
