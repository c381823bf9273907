//! The last defence of a replica's memory, against a cost that no budget sees.
//!
//! It acts on what the kernel measures. Each further step of growth past the limit closes the strangers'
//! connections, and if the growth stays, those of the heaviest member.
//!
//! Growth that stays may also be the ledger's own, or what the allocator keeps of the strangers'. So one
//! step costs one member at most, and never a light one.
//!
//! But an unseen cost has no weight, so its cause may be any member. Once the growth has used up a
//! margin beyond the limit, each step that stays closes the connections of all.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use kestrel_types::MemberId;
use tokio::time::sleep;

use super::{Budgets, MEMBER_BYTES, Slots};
use crate::memory_size;

const INTERVAL: Duration = Duration::from_millis(100);
/// A step is the limit divided by this.
const STEPS: usize = 64;
/// What a connection is taken to weigh besides its leases.
const CONNECTION_BYTES: usize = 256 << 10;
/// A member that weighs less is left alone.
const HEAVY_BYTES: usize = MEMBER_BYTES.refuse_above / 8;
/// The margin is the limit divided by this. With the default limit it ends at 84% of the machine.
const MARGINS: usize = 8;
/// However low the limit is, the margin has room for what the allocator keeps of closed connections:
/// of a member's that were within its budget, or else of the largest crowd of strangers so far.
const MARGIN_BYTES: RangeInclusive<usize> = 128 << 20..=512 << 20;
const MARGIN_BYTES_PER_STRANGER: usize = 1 << 20;
const REASON: &str = "replica_out_of_memory";

/// Has the allocator return its free memory to the kernel, so that only what is in use is measured.
pub type ReleaseMemory = fn();

/// Runs for ever. `at_peer_port` are the strangers that the budgets do not cover.
pub async fn keep_memory_under(
    limit: usize,
    budgets: Arc<Budgets>,
    at_peer_port: Slots,
    release: ReleaseMemory,
) {
    let measure = |ceiling| {
        if memory_size::resident_bytes() > ceiling {
            release();
        }
        memory_size::resident_bytes()
    };
    watch(limit, &budgets, &at_peer_port, measure).await
}

/// `measure` gives the process's size, which need only be exact if it is above the argument.
async fn watch(
    limit: usize,
    budgets: &Budgets,
    at_peer_port: &Slots,
    measure: impl Fn(usize) -> usize,
) {
    // A ledger that is over the limit from the start is no caller's doing.
    let (margin_start, mut strangers_max) = (limit.max(measure(limit)), 0);
    // Growth past `ceiling` takes the first steps. What stays above both the margin and `last_ceiling`
    // takes the last.
    let (mut ceiling, mut last_ceiling) = (limit, 0);
    loop {
        sleep(INTERVAL).await;
        let bytes = measure(ceiling);
        if bytes <= limit {
            ceiling = limit;
        }
        last_ceiling = last_ceiling.min(bytes + limit / STEPS);
        strangers_max = strangers_max.max(budgets.strangers.connections.len() + at_peer_port.len());
        if bytes <= ceiling {
            continue;
        }
        let (event, mib, limit_mib) = ("out_of_memory", bytes >> 20, limit >> 20);
        tracing::warn!(event, mib, limit_mib, "closing the connections of all strangers");
        budgets.strangers.connections.evict_all(REASON);
        at_peer_port.evict_all(REASON);
        sleep(INTERVAL).await;
        if measure(ceiling) > ceiling
            && let Some((member, connections)) = heaviest(budgets)
        {
            tracing::warn!(event, mib, limit_mib, "closing the connections of member {member}");
            keep_closing(|| connections.evict_all(REASON)).await;
        }
        let bound = last_ceiling.max(margin_start.saturating_add(margin(limit, strangers_max)));
        if measure(bound) > bound {
            tracing::warn!(event, mib, limit_mib, "closing the connections of all members");
            keep_closing(|| close_all(budgets, at_peer_port)).await;
            last_ceiling = measure(limit) + limit / STEPS;
        }
        ceiling = limit.max(measure(limit) + limit / STEPS);
    }
}

fn margin(limit: usize, strangers_max: usize) -> usize {
    let (least, most) = MARGIN_BYTES.into_inner();
    (strangers_max * MARGIN_BYTES_PER_STRANGER).clamp(least, most).max(limit / MARGINS)
}

/// For a second, or what was taken again at once would count towards the next ceiling.
async fn keep_closing(close: impl Fn()) {
    for _ in 0..100 {
        close();
        sleep(INTERVAL / 10).await;
    }
}

fn close_all(budgets: &Budgets, at_peer_port: &Slots) {
    at_peer_port.evict_all(REASON);
    budgets.strangers.connections.evict_all(REASON);
    budgets.members.lock().values().for_each(|it| it.memory.connections.evict_all(REASON));
}

fn heaviest(budgets: &Budgets) -> Option<(MemberId, Slots)> {
    let weight = |slots: &Slots| slots.len() * CONNECTION_BYTES + slots.held_bytes();
    let members = budgets.members.lock();
    let member = members.values().max_by_key(|member| weight(&member.memory.connections))?;
    let connections = &member.memory.connections;
    (weight(connections) >= HEAVY_BYTES).then(|| (member.id, connections.clone()))
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, net::Ipv4Addr};

    use tokio::time::timeout;

    use super::*;
    use crate::budget::{Capacity, ConnectionHandle, CpuBudget};

    #[tokio::test(start_paused = true)]
    async fn each_step_closes_all_strangers_and_if_it_stays_one_heavy_member() {
        const LIMIT: usize = 6400;
        let [at_client_port, at_peer_port] = [(); 2].map(|()| Slots::new(9, 9));
        let capacity = Capacity { members_connections: 9, settling_threads: 1 };
        let cpu = Arc::new(CpuBudget::new(1.0, Duration::ZERO));
        let budgets = Budgets::new(capacity, at_client_port.clone(), cpu);
        let [light, heavy, heavier] =
            [1, 2, 3].map(|id| budgets.of(MemberId(id)).memory.connections.clone());
        let open = |slots: &Slots| slots.take(&ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()));
        let all = [&at_client_port, &at_peer_port, &light, &heavy, &heavier];
        let counts = [1, 1, 63, 64, 65];
        let _open = Vec::from_iter((0..5).flat_map(|nth| [all[nth]].repeat(counts[nth])).map(open));

        let lasting = Cell::new(0);
        let measure = |_| lasting.get() + at_peer_port.len();
        let mut backstop = Box::pin(watch(LIMIT, &budgets, &at_peer_port, measure));
        let mut left_after = async |bytes, ms| {
            lasting.set(bytes);
            _ = timeout(Duration::from_millis(ms), &mut backstop).await;
            all.map(Slots::len)
        };
        assert_eq!(left_after(LIMIT - 1, 9000).await, counts);
        assert_eq!(left_after(LIMIT, 9000).await, [0, 0, 63, 64, 65], "the strangers' growth");
        assert_eq!(left_after(2 * LIMIT, 500).await, [0, 0, 63, 64, 0]);
        let _back_at_once = open(&heavier);
        assert_eq!(left_after(2 * LIMIT, 9000).await, [0, 0, 63, 64, 0], "no further growth");
        assert_eq!(left_after(2 * LIMIT + 100, 9000).await, [0, 0, 63, 64, 0], "within a step");
        let _more =
            [&at_client_port].into_iter().chain([&heavier; 65]).map(open).collect::<Vec<_>>();
        assert_eq!(left_after(2 * LIMIT + 101, 9000).await, [0, 0, 63, 64, 0], "the next step");
        assert_eq!(left_after(LIMIT, 9000).await, [0, 0, 63, 64, 0]);
        assert_eq!(left_after(LIMIT + 1, 9000).await, [0, 0, 63, 0, 0], "the limit holds again");
        assert_eq!(left_after(9 * LIMIT, 9000).await, [0, 0, 63, 0, 0], "a light member stays");
    }

    /// The culprit has one connection, beside a heavy member that always comes back.
    #[tokio::test(start_paused = true)]
    async fn growth_that_goes_on_past_the_margin_closes_even_the_lightest_member() {
        const LIMIT: usize = 4 << 30;
        const BOUND: usize = LIMIT + LIMIT / MARGINS + 2 * LIMIT / STEPS;
        let (strangers, cpu) = (Slots::new(9, 9), Arc::new(CpuBudget::new(1.0, Duration::ZERO)));
        let capacity = Capacity { members_connections: 9, settling_threads: 1 };
        let budgets = Budgets::new(capacity, strangers.clone(), cpu);
        let [culprit, heavy] = [1, 2].map(|id| budgets.of(MemberId(id)).memory.connections.clone());
        let open = |slots: &Slots| slots.take(&ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()));

        let (unseen, mut held, mut closed) = (Cell::new(0), Vec::new(), 0);
        let measure = |_| LIMIT / 2 + unseen.get() + (heavy.len() << 20);
        let mut backstop = Box::pin(watch(LIMIT, &budgets, &strangers, measure));
        held.push(open(&culprit));
        for _ in 0..10_000 {
            if culprit.len() == 0 {
                assert!(LIMIT / 2 + unseen.replace(0) > LIMIT, "closed within the limit");
                _ = timeout(Duration::from_secs(2), &mut backstop).await;
                held.push(open(&culprit));
                closed += 1;
            }
            held.extend((heavy.len()..100).map(|_| open(&heavy)));
            unseen.set(unseen.get() + (1 << 20));
            _ = timeout(INTERVAL, &mut backstop).await;
            assert!(LIMIT / 2 + unseen.get() <= BOUND, "{} MiB are unseen", unseen.get() >> 20);
        }
        assert_eq!(closed, 3);
    }
}
