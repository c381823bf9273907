//! The last defence of a replica's memory, against a cost that no budget sees.
//!
//! It acts on what the kernel measures. Each time that the process has grown past its limit, more
//! callers lose their connections: first the strangers, then also the heaviest member, then the
//! heaviest two, four and so on. So even a culprit that looks light is reached within seconds.
//!
//! The ledger itself can outgrow the limit, and closing connections would then only do harm. So
//! nothing happens while the process stays at the size that the last round left it.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{Budgets, Slots};
use crate::host;

const INTERVAL: Duration = Duration::from_millis(100);
/// Growth by the limit divided by this calls for another round.
const STEPS: usize = 64;
/// What a connection is taken to weigh besides its leases.
const CONNECTION_BYTES: usize = 256 << 10;
const REASON: &str = "replica_out_of_memory";

/// Has the allocator return its free memory to the kernel, so that only what is in use is measured.
pub type ReleaseMemory = fn();

/// Runs for ever.
pub(crate) async fn keep_memory_under(limit: usize, budgets: Arc<Budgets>, release: ReleaseMemory) {
    let (mut ceiling, mut members) = (limit, 0);
    let in_use = || {
        release();
        host::resident_bytes()
    };
    loop {
        sleep(INTERVAL).await;
        let resident = host::resident_bytes();
        if resident <= limit {
            (ceiling, members) = (limit, 0);
        } else if resident > ceiling && in_use() > ceiling {
            let shed = budgets.shed(members);
            tracing::warn!(
                event = "out_of_memory",
                mib = resident >> 20,
                limit_mib = limit >> 20,
                "closing the connections of all strangers and of the {shed} heaviest members"
            );
            members = if shed < members { 0 } else { (2 * members).max(1) };
            sleep(INTERVAL).await;
            ceiling = in_use() + limit / STEPS;
        }
    }
}

impl Budgets {
    /// Evicts all strangers and this many of the heaviest members. Says how many members there were.
    fn shed(&self, members_max: usize) -> usize {
        self.strangers.connections.evict_all(REASON);
        let weight = |slots: &Slots| slots.len() * CONNECTION_BYTES + slots.held_bytes();
        let members = self.members.lock();
        let connections = members.values().map(|member| &member.memory.connections);
        let mut heaviest = Vec::from_iter(connections.filter(|slots| slots.len() > 0));
        heaviest.sort_by_cached_key(|slots| Reverse(weight(slots)));
        heaviest.truncate(members_max);
        heaviest.iter().for_each(|slots| slots.evict_all(REASON));
        heaviest.len()
    }
}
