//! The leader's queue under overload, and that of a gateway whose link is full.
//!
//! It is self-clocked fair queueing (Golestani, 1994) among members, by their weights. Each item is
//! stamped with the virtual time at which its member will have been served that far, and the lowest
//! stamp leaves first. A member that uses less than its share keeps a little of the difference (the
//! δ of Demers, Keshav and Shenker, 1989), so it passes all that the others have queued.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use kestrel_types::{BATCH_REQUESTS_MAX, MemberId};

/// The virtual time that one transfer takes at a weight of one.
const TRANSFER: u64 = 1 << 16;
/// How far a member's stamps may lag behind the virtual time: one full batch.
const LAG_MAX: u64 = BATCH_REQUESTS_MAX as u64 * TRANSFER;

/// Items of each member leave in the order in which they came.
pub(crate) struct FairQueue<T> {
    /// By stamp and then by arrival, each with its transfers.
    items: BTreeMap<(u128, u64), (T, u64)>,
    arrivals: u64,
    /// The stamp of each member's newest item.
    newest: HashMap<MemberId, u128, FixedState>,
    /// The highest stamp that has left.
    virtual_time: u128,
    /// What that was when the queue was last empty. Nobody is owed anything from before.
    idle_at: u128,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, newest) = Default::default();
        Self { items, arrivals: 0, newest, virtual_time: 0, idle_at: 0 }
    }
}

impl<T> FairQueue<T> {
    pub(crate) fn push(&mut self, member: MemberId, weight: u32, transfers: u64, item: T) {
        let stamp = self.newest.entry(member).or_default();
        let service = u128::from(transfers) * u128::from(TRANSFER) / u128::from(weight.max(1));
        let earliest = self.virtual_time.saturating_sub(LAG_MAX.into()).max(self.idle_at);
        *stamp = earliest.max(*stamp) + service;
        self.items.insert((*stamp, self.arrivals), (item, transfers));
        self.arrivals += 1;
    }

    /// Adds an item behind all others, at no cost to its member.
    pub(crate) fn push_back(&mut self, member: MemberId, transfers: u64, item: T) {
        let last = self.items.last_key_value().map_or(0, |((stamp, _), _)| *stamp);
        let stamp = self.newest.entry(member).or_default();
        *stamp = self.virtual_time.max(last).max(*stamp);
        self.items.insert((*stamp, self.arrivals), (item, transfers));
        self.arrivals += 1;
    }

    /// Adds an item that costs nothing, and so goes before any member's.
    pub(crate) fn push_front(&mut self, item: T) {
        self.items.insert((0, self.arrivals), (item, 0));
        self.arrivals += 1;
    }

    /// The next item, with its transfers.
    pub(crate) fn pop(&mut self) -> Option<(T, u64)> {
        let ((stamp, _), (item, transfers)) = self.items.pop_first()?;
        self.virtual_time = self.virtual_time.max(stamp);
        if self.items.is_empty() {
            self.idle_at = self.virtual_time;
        }
        Some((item, transfers))
    }

    /// What [`pop`](Self::pop) would return.
    pub(crate) fn peek(&self) -> Option<&(T, u64)> {
        self.items.first_key_value().map(|(_, next)| next)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues `count` batches of a member. Each item is the member's number.
    fn push(queue: &mut FairQueue<u64>, member: u64, weight: u32, transfers: u64, count: usize) {
        (0..count).for_each(|_| queue.push(MemberId(member), weight, transfers, member));
    }

    /// How many transfers of each member are among the next `total`.
    fn serve(queue: &mut FairQueue<u64>, total: u64) -> BTreeMap<u64, u64> {
        let mut served = BTreeMap::new();
        while served.values().sum::<u64>() < total {
            let (member, transfers) = queue.pop().expect("enough is queued");
            *served.entry(member).or_default() += transfers;
        }
        served
    }

    #[test]
    fn members_share_by_weight_whatever_the_size_of_their_batches() {
        let mut queue = FairQueue::default();
        push(&mut queue, 1, 1, 1000, 100);
        push(&mut queue, 2, 1, 10, 10_000);
        push(&mut queue, 3, 3, 500, 200);
        assert_eq!(serve(&mut queue, 50_000), [(1, 10_000), (2, 10_000), (3, 30_000)].into());
    }

    #[test]
    fn items_that_are_pushed_back_pass_no_other_and_a_light_member_still_passes_them() {
        let mut queue = FairQueue::default();
        push(&mut queue, 1, 1, 1000, 3);
        serve(&mut queue, 2000);
        for (member, transfers) in [(1, 1), (2, 1000), (3, 1), (2, 1000)] {
            queue.push_back(MemberId(member), transfers, member);
        }
        push(&mut queue, 4, 1, 10, 1);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(order, [(4, 10), (1, 1000), (1, 1), (2, 1000), (3, 1), (2, 1000)]);
    }

    #[test]
    fn a_member_below_its_share_passes_any_number_of_flooders() {
        let mut queue = FairQueue::default();
        (1..=20).for_each(|flooder| push(&mut queue, flooder, 1, 1024, 50));
        serve(&mut queue, 41 * 1024);
        for _ in 0..100 {
            push(&mut queue, 99, 1, 100, 1);
            assert_eq!(queue.pop(), Some((99, 100)));
            serve(&mut queue, 4 * 1024);
        }
    }

    #[test]
    fn a_member_that_was_idle_for_long_saves_up_one_batch_at_most() {
        let mut queue = FairQueue::default();
        push(&mut queue, 1, 1, 1024, 200);
        serve(&mut queue, 100 * 1024);
        push(&mut queue, 2, 1, 1024, 100);
        assert_eq!(serve(&mut queue, 21 * 1024), [(1, 10 * 1024), (2, 11 * 1024)].into());
    }
}
