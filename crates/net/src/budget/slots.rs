//! A bounded set of connections.
//!
//! A full set closes its oldest connection, and never refuses the newest. Otherwise anyone could
//! keep every member and peer out by opening sockets and saying nothing.
//!
//! While an address has more than its share, the one that has most loses its oldest instead. So a
//! flood from a few addresses evicts nobody else. The share must hold all that honest callers behind
//! one address open at once, or they would evict each other and leave the flood alone. Only one that has
//! long been silent goes before those, since such connections would hold the set at no cost.
//!
//! Thousands of members may share an address, and after a blackout they all shake hands at once. So the first
//! few connections that show a member's token count as that member's, and as younger than they are.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    os::fd::AsFd,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::usage::Party;

/// A caller's first bytes follow its TCP handshake at once, with no round trip.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// How much younger a connection with a token counts as. Its client gives up a second after that.
const TOKEN_GRACE: Duration = Duration::from_secs(4);
/// Tokens can be replayed, so only this many of one member's connections get that.
const GRACED_MAX: usize = 2;

/// The order in which connections are evicted: by the time that they count as having come.
type Arrival = (Instant, u64);

/// What the budgets know of one connection.
pub struct ConnectionHandle {
    /// Where the connection comes from.
    pub address: IpAddr,
    /// Whose share of a set it takes.
    origin: Party,
    /// Whose token was in its first bytes.
    pub(crate) token: OnceLock<Party>,
    since: Instant,
    /// Set while the listener awaits its first byte.
    pub(crate) is_silent: AtomicBool,
    /// The memory that is leased to it.
    pub(super) held_bytes: AtomicUsize,
    /// Set at the client port, which measures its sockets.
    pub(super) socket: OnceLock<Weak<Mutex<dyn AsFd + Send>>>,
    eviction: OnceLock<&'static str>,
    evicted: Notify,
}

impl ConnectionHandle {
    /// For a connection from `address`, which is counted as that address's.
    pub fn new(address: IpAddr) -> Arc<Self> {
        Self::counted_as(Party::Address(address), address)
    }

    /// One that shares with all others of this party, whatever their addresses.
    pub(crate) fn counted_as(party: Party, address: IpAddr) -> Arc<Self> {
        let (origin, since) = (party.canonical(), Instant::now());
        let (token, is_silent, held_bytes, socket, eviction, evicted) = Default::default();
        Arc::new(Self {
            address,
            origin,
            token,
            since,
            is_silent,
            held_bytes,
            socket,
            eviction,
            evicted,
        })
    }

    /// Runs `work` to its end, or else says why the connection must close.
    pub async fn unless_evicted<F: Future>(&self, work: F) -> Result<F::Output, &'static str> {
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = self.evicted.notified() => Err(self.eviction.get().expect("it is set first")),
        }
    }

    /// Has the connection closed.
    pub fn evict(&self, reason: &'static str) {
        self.eviction.get_or_init(|| reason);
        self.evicted.notify_one();
    }
}

/// Clones share the set.
#[derive(Clone)]
pub struct Slots {
    max: usize,
    /// For each address.
    share: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    arrivals: u64,
    by_arrival: BTreeMap<Arrival, Arc<ConnectionHandle>>,
    /// Those of them that count as their tokens' members'.
    graced: BTreeMap<Arrival, Party>,
    /// The keys of `by_arrival` again. No set is empty.
    by_address: HashMap<Party, BTreeSet<Arrival>, foldhash::fast::RandomState>,
    /// The size of each of those sets.
    by_count: BTreeSet<(usize, Party)>,
}

impl Taken {
    fn insert(&mut self, handle: Arc<ConnectionHandle>, share: usize) -> Arrival {
        let held = |party: &Party| self.by_address.get(party).map_or(0, BTreeSet::len);
        let member = handle.token.get().copied().filter(|it| held(it) < share.min(GRACED_MAX));
        self.arrivals += 1;
        let arrival =
            (Instant::now() + member.map_or(Duration::ZERO, |_| TOKEN_GRACE), self.arrivals);
        self.graced.extend(member.map(|member| (arrival, member)));
        self.edit(member.unwrap_or(handle.origin), |own| own.insert(arrival));
        self.by_arrival.insert(arrival, handle);
        arrival
    }

    fn remove(&mut self, arrival: Arrival) -> Option<Arc<ConnectionHandle>> {
        let handle = self.by_arrival.remove(&arrival)?;
        let origin = self.graced.remove(&arrival).unwrap_or(handle.origin);
        self.edit(origin, |own| own.remove(&arrival));
        Some(handle)
    }

    fn edit(&mut self, origin: Party, change: impl FnOnce(&mut BTreeSet<Arrival>) -> bool) {
        let mut own = self.by_address.remove(&origin).unwrap_or_default();
        self.by_count.remove(&(own.len(), origin));
        assert!(change(&mut own), "an arrival is in every index or in none");
        if !own.is_empty() {
            self.by_count.insert((own.len(), origin));
            self.by_address.insert(origin, own);
        }
    }

    /// The oldest of the address that has the most, if that is over its share.
    fn over_share(&self, share: usize) -> Option<Arrival> {
        let (_, origin) = self.by_count.last().filter(|(count, _)| *count > share)?;
        self.by_address[origin].first().copied()
    }

    fn evict_oldest(&mut self, share: usize) {
        let Some((&oldest, it)) = self.by_arrival.first_key_value() else { return };
        let is_idle = it.is_silent.load(Relaxed) && it.since.elapsed() > SILENCE_MAX;
        let victim = self.over_share(share).filter(|_| !is_idle).or(Some(oldest));
        self.evict(victim, "too_many_connections");
    }

    fn evict(&mut self, arrival: Option<Arrival>, reason: &'static str) {
        arrival.and_then(|arrival| self.remove(arrival)).inspect(|it| it.evict(reason));
    }
}

/// A connection's place among some [`Slots`], which it gives up when this is dropped.
pub struct Slot {
    arrival: Arrival,
    slots: Slots,
}

impl Slots {
    /// Room for `max` connections, of which `share` are each party's fair share.
    pub fn new(max: usize, share: usize) -> Self {
        Self { max, share, taken: Arc::default() }
    }

    /// Waits until one more would evict nobody who is younger than `age` and within its share.
    pub(crate) async fn until_room(&self, age: Duration) {
        while let Some(left) = self.oldest_at_risk().and_then(|it| age.checked_sub(it.elapsed())) {
            // A connection may leave by itself meanwhile.
            sleep(left.min(age / 100)).await;
        }
    }

    fn oldest_at_risk(&self) -> Option<Instant> {
        let taken = self.taken.lock();
        let is_at_risk =
            taken.by_arrival.len() >= self.max && taken.over_share(self.share).is_none();
        taken.by_arrival.keys().next().filter(|_| is_at_risk).map(|(since, _)| *since)
    }

    /// Half of the set is for whoever comes first, and the rest for parties within their shares.
    pub(crate) fn has_room_for(&self, party: Party) -> bool {
        let taken = self.taken.lock();
        let own = taken.by_address.get(&party.canonical()).map_or(0, BTreeSet::len);
        taken.by_arrival.len() < self.max / 2 || own < self.share
    }

    /// Takes a slot only if that evicts nobody, and its party [has room](Self::has_room_for).
    pub(crate) fn try_take(&self, handle: &Arc<ConnectionHandle>) -> Option<Slot> {
        (self.len() < self.max && self.has_room_for(handle.origin)).then(|| self.take(handle))
    }

    /// Takes a slot, and evicts another connection if there are then too many.
    pub fn take(&self, handle: &Arc<ConnectionHandle>) -> Slot {
        let taken = &mut *self.taken.lock();
        let arrival = taken.insert(handle.clone(), self.share);
        if taken.by_arrival.len() > self.max {
            taken.evict_oldest(self.share);
        }
        Slot { arrival, slots: self.clone() }
    }

    pub(crate) fn len(&self) -> usize {
        self.taken.lock().by_arrival.len()
    }

    pub(super) fn handles(&self) -> Vec<Arc<ConnectionHandle>> {
        self.taken.lock().by_arrival.values().cloned().collect()
    }

    pub(super) fn evict_oldest(&self) {
        self.taken.lock().evict_oldest(self.share);
    }

    pub(super) fn evict_all(&self, reason: &'static str) {
        let taken = &mut *self.taken.lock();
        while let Some(arrival) = taken.by_arrival.keys().next().copied() {
            taken.evict(Some(arrival), reason);
        }
    }

    /// The memory that is leased to the connections that have not been evicted.
    pub(super) fn held_bytes(&self) -> usize {
        self.taken.lock().by_arrival.values().map(|one| one.held_bytes.load(Relaxed)).sum()
    }

    /// Evicts the connection that holds the most memory, or the oldest of several.
    pub(super) fn evict_largest(&self) {
        let mut taken = self.taken.lock();
        let largest =
            taken.by_arrival.iter().min_by_key(|(_, it)| Reverse(it.held_bytes.load(Relaxed)));
        let largest = largest.map(|(arrival, _)| *arrival);
        taken.evict(largest, "holds_too_much_memory");
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.taken.lock().remove(self.arrival);
    }
}

#[cfg(test)]
impl ConnectionHandle {
    pub(crate) fn is_evicted(&self) -> bool {
        self.eviction.get().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_flood_from_one_address_evicts_only_its_own_and_leaves_nothing_behind() {
        let slots = Slots::new(128, 2);
        let from = |host| ConnectionHandle::new(Ipv4Addr::new(192, 0, 2, host).into());
        let (early, late) = (from(1), from(2));
        let flood = || Vec::from_iter((0..1000).map(|_| slots.take(&from(66))));
        let held = (flood(), slots.take(&early), flood(), slots.take(&late), flood());
        assert!(!early.is_evicted() && !late.is_evicted());
        assert_eq!(slots.taken.lock().by_arrival.len(), 128);
        drop(held);
        let taken = slots.taken.lock();
        assert!(taken.by_address.is_empty() && taken.by_count.is_empty());
    }

    #[tokio::test]
    async fn nobody_within_its_share_is_evicted_before_it_has_had_its_time() {
        const AGE: Duration = Duration::from_millis(50);
        let (slots, began) = (Slots::new(4, 2), Instant::now());
        let take = |host| slots.take(&ConnectionHandle::new(Ipv4Addr::new(192, 0, 2, host).into()));
        let has_room = || slots.until_room(Duration::from_secs(3600)).now_or_never().is_some();
        let mut held = Vec::from([1, 2, 2].map(take));
        assert!(has_room());
        held.push(take(2));
        assert!(has_room(), "an address that is over its share loses a connection at once");
        held.push(take(3));
        assert!(!has_room());
        slots.until_room(AGE).await;
        assert!(began.elapsed() >= AGE);
    }

    #[tokio::test]
    async fn members_behind_one_address_wait_for_each_other_and_a_replayed_token_keeps_nobody_out()
    {
        let with_token = |member| {
            let handle = ConnectionHandle::new(Ipv4Addr::LOCALHOST.into());
            handle.token.get_or_init(|| Party::Member(kestrel_types::MemberId(member)));
            handle
        };
        for (members, has_room) in [([1, 2, 3, 4, 5, 6], false), ([1, 66, 66, 66, 66, 66], true)] {
            let (slots, handles) = (Slots::new(6, 2), members.map(with_token));
            let held = handles.each_ref().map(|handle| slots.take(handle));
            assert_eq!(
                slots.until_room(Duration::from_secs(60)).now_or_never().is_some(),
                has_room
            );
            drop(slots.take(&with_token(7)));
            assert!(handles[if has_room { 1 + GRACED_MAX } else { 0 }].is_evicted());
            drop(held);
            assert!(slots.taken.lock().graced.is_empty());
        }
    }

    #[test]
    fn a_set_stays_bounded_after_an_eviction_from_outside() {
        let slots = Slots::new(2, 1);
        let take = || slots.take(&ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()));
        let _first = [take(), take()];
        slots.evict_oldest();
        let _more = [take(), take(), take()];
        assert_eq!(slots.len(), 2);
    }

    #[test]
    fn a_full_set_evicts_the_oldest_that_is_still_in_it() {
        let slots = Slots::new(2, 1);
        let handles = [(); 4].map(|()| ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()));
        drop(slots.take(&handles[0]));
        let _held = [1, 2, 3].map(|nth| slots.take(&handles[nth]));
        assert_eq!(handles.map(|one| one.is_evicted()), [false, true, false, false]);
    }
}
