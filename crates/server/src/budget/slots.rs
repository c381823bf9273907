//! A bounded set of connections.
//!
//! A full set closes its oldest connection, and never refuses the newest. Otherwise anyone could
//! keep every member and peer out by opening sockets and saying nothing.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// What the budgets know of one connection.
pub(crate) struct Occupant {
    pub(crate) address: IpAddr,
    /// The memory that is leased to it.
    pub(super) held_bytes: AtomicUsize,
    eviction: OnceLock<&'static str>,
    evicted: Notify,
}

impl Occupant {
    pub(crate) fn new(address: IpAddr) -> Arc<Self> {
        let (held_bytes, eviction, evicted) = Default::default();
        Arc::new(Self { address, held_bytes, eviction, evicted })
    }

    /// Runs `work` to its end, or else says why the connection must close.
    pub(crate) async fn unless_evicted<F: Future>(
        &self,
        work: F,
    ) -> Result<F::Output, &'static str> {
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = self.evicted.notified() => Err(self.eviction.get().expect("it is set first")),
        }
    }

    fn evict(&self, reason: &'static str) {
        self.eviction.get_or_init(|| reason);
        self.evicted.notify_one();
    }
}

/// Clones share the set.
#[derive(Clone)]
pub(crate) struct Slots {
    max: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    arrivals: u64,
    by_arrival: BTreeMap<u64, Arc<Occupant>>,
}

/// A connection's place among some [`Slots`], which it gives up when this is dropped.
pub(crate) struct Slot {
    arrival: u64,
    slots: Slots,
}

impl Slots {
    pub(crate) fn new(max: usize) -> Self {
        Self { max, taken: Arc::default() }
    }

    pub(crate) fn take(&self, occupant: &Arc<Occupant>) -> Slot {
        let Taken { arrivals, by_arrival } = &mut *self.taken.lock();
        *arrivals += 1;
        by_arrival.insert(*arrivals, occupant.clone());
        if by_arrival.len() > self.max
            && let Some((_, oldest)) = by_arrival.pop_first()
        {
            oldest.evict("too_many_connections");
        }
        Slot { arrival: *arrivals, slots: self.clone() }
    }

    /// The memory that is leased to the connections that have not been evicted.
    pub(super) fn held_bytes(&self) -> usize {
        self.taken.lock().by_arrival.values().map(|one| one.held_bytes.load(Relaxed)).sum()
    }

    /// Evicts the connection that holds the most memory, or the oldest of several.
    pub(super) fn evict_largest(&self) {
        let by_arrival = &mut self.taken.lock().by_arrival;
        let largest = by_arrival.iter().min_by_key(|(_, it)| Reverse(it.held_bytes.load(Relaxed)));
        if let Some(arrival) = largest.map(|(arrival, _)| *arrival) {
            by_arrival.remove(&arrival).expect("it was just found").evict("holds_too_much_memory");
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.taken.lock().by_arrival.remove(&self.arrival);
    }
}

#[cfg(test)]
impl Occupant {
    pub(crate) fn is_evicted(&self) -> bool {
        self.eviction.get().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_full_set_evicts_the_oldest_that_is_still_in_it() {
        let slots = Slots::new(2);
        let occupants = [(); 4].map(|()| Occupant::new(Ipv4Addr::LOCALHOST.into()));
        drop(slots.take(&occupants[0]));
        let _held = [1, 2, 3].map(|nth| slots.take(&occupants[nth]));
        assert_eq!(occupants.map(|one| one.is_evicted()), [false, true, false, false]);
    }
}
