//! One connection's account with its payer.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::Identity;
use parking_lot::Mutex;

use super::{
    Budgets, ConnectionHandle, CpuBudget, MEMBERS_BYTES_MAX, MemberBudget, Memory, Slot, Slots,
    Turn, cpu::thread_time, in_turns,
};
use crate::usage::{Party, Usage};

/// Several times what a handshake and a first call take.
const NEWCOMER_CPU_MAX: Duration = Duration::from_millis(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Which of a member's CPU budgets a task runs on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// Submitting, and the connection's own framing and encryption.
    Settling,
    /// Every other call.
    Reading,
}

/// Charges all that one connection costs to its payer.
///
/// Among strangers, a *newcomer* goes before those that *linger*, as a new flow goes first in
/// FQ-CoDel. A connection lingers once it has been refused, or has used the CPU time or sent the
/// bytes that it takes to show a key. So a member that connects during an attack waits only for other handshakes.
pub struct Meter {
    budgets: Arc<Budgets>,
    usage: Usage,
    /// The connection that is metered.
    pub handle: Arc<ConnectionHandle>,
    /// Among its payer's connections.
    slot: Mutex<Option<Slot>>,
    member: OnceLock<Arc<MemberBudget>>,
    newcomer_ns_left: AtomicU64,
}

/// Memory that is charged to a payer until this is dropped.
pub struct Lease {
    meter: Arc<Meter>,
    /// Whether the connection had a member when the lease began.
    is_members: bool,
    bytes: usize,
}

impl Meter {
    /// Opens the account of a stranger's connection.
    pub fn open(budgets: &Arc<Budgets>, usage: Usage, handle: Arc<ConnectionHandle>) -> Arc<Self> {
        Arc::new(Self {
            budgets: budgets.clone(),
            usage,
            slot: Mutex::new(Some(budgets.strangers.connections.take(&handle))),
            handle,
            member: OnceLock::new(),
            newcomer_ns_left: AtomicU64::new(NEWCOMER_CPU_MAX.as_nanos() as u64),
        })
    }

    /// Makes the holder of `key` the payer, unless another came first. Strangers can then no longer evict it.
    pub fn assign_to(&self, key: Identity) {
        self.member.get_or_init(|| {
            let budget = self.budgets.of_key(key);
            // What a lingerer has cost is not known.
            let left = Duration::from_nanos(self.newcomer_ns_left.load(Relaxed));
            if !left.is_zero() {
                budget.handshakes.take_over(&self.budgets.newcomers, NEWCOMER_CPU_MAX - left);
            }
            *self.slot.lock() = Some(budget.memory.connections.take(&self.handle));
            let max = self.budgets.capacity.members_connections;
            if self.budgets.members_connections.fetch_add(1, Relaxed) >= max {
                self.budgets.relieve_members(max, Slots::len, Slots::evict_oldest);
            }
            budget
        });
    }

    /// The budget of the connection's member, once a key has been shown.
    pub fn member(&self) -> Option<&MemberBudget> {
        self.member.get().map(Arc::as_ref)
    }

    /// Who is charged: the member, or else the address.
    pub fn party(&self) -> Party {
        self.member().map_or(Party::Address(self.handle.address), |it| Party::Member(it.id))
    }

    /// Records a refusal for the operator to see. A stranger lingers from now on.
    pub fn refused(&self, reason: &'static str) {
        self.linger();
        self.usage.refuse(self.party(), reason);
    }

    fn is_newcomer(&self) -> bool {
        self.member().is_none() && self.newcomer_ns_left.load(Relaxed) > 0
    }

    /// Ends a stranger's time as a newcomer.
    pub fn linger(&self) {
        self.newcomer_ns_left.store(0, Relaxed);
    }

    /// Runs `future` on the CPU budget of whoever is the payer at each of its polls.
    pub async fn run<F: Future>(&self, work: Work, future: F) -> F::Output {
        in_turns(future, || self.cpu(work).turn(), |turn, poll| self.spend(turn, poll)).await
    }

    /// The budget that pays for this kind of work.
    pub fn cpu(&self, work: Work) -> &CpuBudget {
        match (self.member(), work) {
            (Some(member), Work::Settling) => &member.settling,
            (Some(member), Work::Reading) => &member.reading,
            (None, _) if self.is_newcomer() => &self.budgets.newcomers,
            (None, _) => &self.budgets.lingerers,
        }
    }

    /// Runs `poll` in a turn of one of this meter's CPU budgets.
    pub fn spend(&self, turn: Turn<'_>, poll: &mut dyn FnMut()) {
        if turn.was_throttled {
            self.usage.refuse(self.party(), "over_cpu_budget");
        }
        // A budget's cheaper clock can err by a newcomer's whole allowance in one poll that is preempted.
        let began = self.is_newcomer().then(thread_time);
        turn.run(poll);
        if let Some(began) = began.filter(|_| self.member().is_none()) {
            let spent_ns = (thread_time() - began).as_nanos() as u64;
            self.newcomer_ns_left.update(Relaxed, Relaxed, |left| left.saturating_sub(spent_ns));
        }
    }

    /// Charges for memory that can no longer be refused. That may evict one of the payer's
    /// connections, this one included.
    pub fn lease(self: &Arc<Self>, bytes: usize) -> Lease {
        let is_members = self.member().is_some();
        let mut lease = Lease { meter: self.clone(), is_members, bytes: 0 };
        lease.resize(bytes);
        lease
    }

    /// Whether the payer can afford this much more.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.memory(self.member().is_some()).has_room(bytes)
    }

    /// Records and words the refusal of what the payer cannot afford.
    pub fn out_of_memory(&self) -> Problem {
        self.refused("over_memory_budget");
        let detail = "the caller's calls in flight and unread responses hold all the memory that \
                      it may have on one replica";
        Problem { retry_after: RETRY_AFTER, ..Problem::new(ProblemCode::Overloaded, detail) }
    }

    /// What is leased to this connection.
    pub fn held_bytes(&self) -> usize {
        self.handle.held_bytes.load(Relaxed)
    }

    fn memory(&self, is_members: bool) -> &Memory {
        self.member().filter(|_| is_members).map_or(&self.budgets.strangers, |it| &it.memory)
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.member().is_some() {
            self.budgets.members_connections.fetch_sub(1, Relaxed);
        }
    }
}

impl Lease {
    /// How much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// See [`Meter::lease`].
    pub fn resize(&mut self, bytes: usize) {
        let meter = &self.meter;
        let before = std::mem::replace(&mut self.bytes, bytes);
        let (memory, members_bytes) = (meter.memory(self.is_members), &meter.budgets.members_bytes);
        if bytes > before {
            let more = bytes - before;
            meter.handle.held_bytes.fetch_add(more, Relaxed);
            memory.add(more);
            if self.is_members && members_bytes.fetch_add(more, Relaxed) + more > MEMBERS_BYTES_MAX
            {
                meter.budgets.relieve_members(
                    MEMBERS_BYTES_MAX,
                    Slots::held_bytes,
                    Slots::evict_largest,
                );
            }
        } else if bytes < before {
            let less = before - bytes;
            meter.handle.held_bytes.fetch_sub(less, Relaxed);
            memory.held_bytes.fetch_sub(less, Relaxed);
            if self.is_members {
                members_bytes.fetch_sub(less, Relaxed);
            }
        }
    }

    /// Makes it at least this large.
    pub fn grow_to(&mut self, bytes: usize) {
        self.resize(bytes.max(self.bytes));
    }

    /// Likewise, but only if the payer can afford it.
    pub fn try_grow_to(&mut self, bytes: usize) -> bool {
        let memory = self.meter.memory(self.is_members);
        let is_granted = bytes <= self.bytes || memory.has_room(bytes - self.bytes);
        if is_granted {
            self.grow_to(bytes);
        }
        is_granted
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, ptr};

    use kestrel_types::{KeyId, MemberId};

    use super::*;
    use crate::budget::{Capacity, MEMBER_BYTES, OPERATOR_BYTES, STRANGERS_BYTES};

    fn budgets() -> Arc<Budgets> {
        let capacity = Capacity { members_connections: 5, settling_threads: 1 };
        Budgets::new(capacity, Slots::new(4, 4), Arc::new(CpuBudget::new(1.0, Duration::ZERO)))
    }

    fn key(member: u64, key: u32) -> Identity {
        Identity { member: MemberId(member), key: KeyId(key) }
    }

    fn connect(budgets: &Arc<Budgets>, member: Option<u64>) -> Arc<Meter> {
        let handle = ConnectionHandle::new(Ipv4Addr::LOCALHOST.into());
        let meter = Meter::open(budgets, Usage::default(), handle);
        member.inspect(|member| meter.assign_to(key(*member, 1)));
        meter
    }

    #[test]
    fn a_payer_is_first_refused_and_then_loses_the_connection_that_holds_the_most() {
        for (payer, limits) in [(None, STRANGERS_BYTES), (Some(1), MEMBER_BYTES)] {
            let budgets = budgets();
            let meters = [payer, payer, Some(2)].map(|member| connect(&budgets, member));
            let evicted = || meters.each_ref().map(|meter| meter.handle.is_evicted());
            let [mut small, mut large, mut others] = meters.each_ref().map(|it| it.lease(0));
            assert!(large.try_grow_to(limits.refuse_above) && !small.try_grow_to(1));
            assert!(others.try_grow_to(1));
            large.resize(limits.close_above);
            assert_eq!(evicted(), [false; 3]);
            // What the evicted connection has yet to let go of evicts no other.
            small.resize(1);
            small.resize(2);
            assert_eq!(evicted(), [false, true, false]);
            drop(large);
            assert!(small.try_grow_to(limits.refuse_above));
        }
    }

    #[test]
    fn one_key_of_the_operators_takes_neither_the_memory_nor_the_connections_of_another() {
        let budgets = budgets();
        let meters = [1, 3, 3, 3, 3, 3].map(|id| {
            let meter = connect(&budgets, None);
            meter.assign_to(key(0, id));
            meter
        });
        let _held = meters[5].lease(OPERATOR_BYTES.refuse_above);
        assert!(meters[0].has_room(1) && !meters[4].has_room(1));
        assert!(!meters[0].handle.is_evicted() && meters[1].handle.is_evicted());
    }

    #[test]
    fn members_that_together_hold_too_much_evict_the_one_that_holds_the_most() {
        let budgets = budgets();
        let meters = [1, 2, 3, 4, 5].map(|member| connect(&budgets, Some(member)));
        let share = MEMBERS_BYTES_MAX / 4;
        let leases = [share, share + 1, share, share - 1, 1].into_iter().zip(&meters);
        let _held = Vec::from_iter(leases.map(|(bytes, meter)| meter.lease(bytes)));
        let evicted = meters.map(|meter| meter.handle.is_evicted());
        assert_eq!(evicted, [false, true, false, false, false]);
    }

    #[test]
    fn a_full_port_lets_a_member_in_at_the_cost_of_the_one_with_the_most_connections() {
        let budgets = budgets();
        let meters = [1, 2, 2, 2, 1, 3].map(|member| connect(&budgets, Some(member)));
        let evicted = meters.map(|meter| meter.handle.is_evicted());
        assert_eq!(evicted, [false, true, false, false, false, false]);
    }

    #[test]
    fn a_lease_is_returned_to_the_payer_that_it_was_charged_to() {
        let budgets = budgets();
        let meter = connect(&budgets, None);
        let lease = meter.lease(STRANGERS_BYTES.refuse_above);
        meter.assign_to(key(1, 1));
        assert!(!budgets.strangers.has_room(1) && meter.has_room(MEMBER_BYTES.refuse_above));
        drop(lease);
        assert!(budgets.strangers.has_room(STRANGERS_BYTES.refuse_above));
    }

    /// A sleep stands for a preemption. A hypervisor's can pass for CPU time, so a few tries may fail.
    #[tokio::test]
    async fn a_newcomer_lingers_for_the_cpu_time_that_it_used_and_not_for_a_preemption() {
        let (budgets, mut lingerers) = (budgets(), 0);
        for _ in 0..40 {
            let meter = connect(&budgets, None);
            for _ in 0..3 {
                meter.run(Work::Settling, async { std::thread::sleep(NEWCOMER_CPU_MAX / 2) }).await;
            }
            lingerers += usize::from(!meter.is_newcomer());
        }
        assert!(lingerers < 10, "{lingerers} of 40 linger");

        let meter = connect(&budgets, None);
        let spin = async {
            let end = thread_time() + NEWCOMER_CPU_MAX;
            while thread_time() < end {}
        };
        meter.run(Work::Settling, spin).await;
        assert!(!meter.is_newcomer());
    }

    #[test]
    fn a_stranger_that_is_refused_no_longer_spends_what_newcomers_need() {
        let budgets = budgets();
        let meter = connect(&budgets, None);
        assert!(ptr::eq(meter.cpu(Work::Settling), &*budgets.newcomers));
        meter.refused("bad_key");
        assert!(ptr::eq(meter.cpu(Work::Settling), &budgets.lingerers));
    }
}
