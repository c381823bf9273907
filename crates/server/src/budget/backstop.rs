//! The last defence of a replica's memory, against a cost that no budget sees.
//!
//! It acts on what the kernel measures. Each time that the process has grown further past its limit,
//! the strangers lose their connections. The allocator keeps much of what they had, and they come back
//! at once. So the most that they have weighed is taken off the size by which members are judged.
//!
//! Members lose their connections only if that size is a margin above the limit: the heaviest, then the
//! heaviest two, four and so on, until half of the margin is free. So even a culprit that looks light is
//! reached within seconds. If the last member's going does not free that, the ledger itself has outgrown
//! the limit, and the margin begins at the size that is left.

use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::sleep;

use super::{Budgets, Slots};
use crate::host;

const INTERVAL: Duration = Duration::from_millis(100);
/// For a member's connections to close, on threads that may be busy.
const CLOSING_TIME: Duration = Duration::from_millis(400);
/// Growth by the limit divided by this closes the strangers' connections again.
const STEPS: usize = 64;
/// The margin is the limit divided by this.
const MARGINS: usize = 8;
/// What a connection is taken to weigh besides its leases.
const CONNECTION_BYTES: usize = 256 << 10;
const REASON: &str = "replica_out_of_memory";

/// Has the allocator return its free memory to the kernel, so that only what is in use is measured.
pub type ReleaseMemory = fn();

/// What the backstop measures and acts on.
trait Process {
    fn resident_bytes(&self) -> usize;
    /// The same without what the allocator holds free, which takes longer to find.
    fn used_bytes(&self) -> usize;
    /// Says what they weighed.
    fn shed_strangers(&self) -> usize;
    /// Evicts this many of the heaviest. Says how many there were.
    fn shed_members(&self, most: usize) -> usize;
}

/// Runs for ever.
pub(crate) async fn keep_memory_under(limit: usize, budgets: Arc<Budgets>, release: ReleaseMemory) {
    watch(limit, &Replica { budgets, release }).await
}

async fn watch(limit: usize, process: &impl Process) {
    let (step, margin) = (limit / STEPS, limit / MARGINS);
    let (mut strangers_ceiling, mut members_ceiling) = (limit, limit + margin);
    let strangers_most = AtomicUsize::new(0);
    let without_strangers = async || {
        strangers_most.fetch_max(process.shed_strangers(), Relaxed);
        sleep(INTERVAL).await;
        process.used_bytes().saturating_sub(strangers_most.load(Relaxed))
    };
    let warn = |bytes: usize, whom: &str| {
        let (mib, limit_mib) = (bytes >> 20, limit >> 20);
        tracing::warn!(
            event = "out_of_memory",
            mib,
            limit_mib,
            "closing the connections of {whom}"
        );
    };
    loop {
        sleep(INTERVAL).await;
        let resident = process.resident_bytes();
        if resident <= limit {
            (strangers_ceiling, members_ceiling) = (limit, limit + margin);
            strangers_most.store(0, Relaxed);
        }
        if resident <= strangers_ceiling || process.used_bytes() <= strangers_ceiling {
            continue;
        }
        warn(resident, "all strangers");
        let (mut used, mut members) = (without_strangers().await, 1);
        let is_over = used > members_ceiling;
        while is_over && used > members_ceiling - margin / 2 {
            let shed = process.shed_members(members);
            if shed > 0 {
                warn(resident, &format!("the {shed} heaviest members"));
                sleep(CLOSING_TIME).await;
                used = without_strangers().await;
            }
            if shed < members && used > members_ceiling - margin / 2 {
                members_ceiling = used + margin;
            }
            members *= 2;
        }
        strangers_ceiling = limit.max(process.resident_bytes() + step);
    }
}

struct Replica {
    budgets: Arc<Budgets>,
    release: ReleaseMemory,
}

impl Process for Replica {
    fn resident_bytes(&self) -> usize {
        host::resident_bytes()
    }

    fn used_bytes(&self) -> usize {
        (self.release)();
        host::resident_bytes()
    }

    fn shed_strangers(&self) -> usize {
        let strangers = &self.budgets.strangers.connections;
        let bytes = weight(strangers);
        strangers.evict_all(REASON);
        bytes
    }

    fn shed_members(&self, most: usize) -> usize {
        let members = self.budgets.members.lock();
        let connections = members.values().map(|member| &member.memory.connections);
        let mut heaviest = Vec::from_iter(connections.filter(|slots| slots.len() > 0));
        heaviest.sort_by_cached_key(|slots| Reverse(weight(slots)));
        heaviest.truncate(most);
        heaviest.iter().for_each(|slots| slots.evict_all(REASON));
        heaviest.len()
    }
}

fn weight(slots: &Slots) -> usize {
    slots.len() * CONNECTION_BYTES + slots.held_bytes()
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use tokio::time::timeout;

    use super::*;

    const LIMIT: usize = 6400;

    /// Its members connect again at once, with nothing.
    #[derive(Default)]
    struct Model {
        ledger: Cell<usize>,
        strangers: Cell<usize>,
        /// In the order in which they are shed.
        members: RefCell<[usize; 20]>,
        most_shed: Cell<usize>,
    }

    impl Process for Model {
        fn resident_bytes(&self) -> usize {
            self.ledger.get() + self.strangers.get() + self.members.borrow().iter().sum::<usize>()
        }

        fn used_bytes(&self) -> usize {
            self.resident_bytes()
        }

        /// The allocator keeps half.
        fn shed_strangers(&self) -> usize {
            self.strangers.replace(self.strangers.get() / 2)
        }

        fn shed_members(&self, most: usize) -> usize {
            let shed = most.min(20);
            self.members.borrow_mut()[..shed].fill(0);
            self.most_shed.update(|before| before.max(shed));
            shed
        }
    }

    /// Makes one change after another, and gives the most members that were shed after each.
    async fn shed_after(changes: &[&dyn Fn(&Model)]) -> Vec<usize> {
        let (model, mut shed) = (Model::default(), Vec::new());
        let mut backstop = Box::pin(watch(LIMIT, &model));
        for change in changes {
            change(&model);
            _ = timeout(Duration::from_secs(10), &mut backstop).await;
            shed.push(model.most_shed.take());
        }
        shed
    }

    #[tokio::test(start_paused = true)]
    async fn a_ledger_over_the_limit_sheds_members_once_and_strangers_then_shed_none() {
        let flood = |it: &Model| it.strangers.set(LIMIT);
        let shed = shed_after(&[&|it| it.ledger.set(2 * LIMIT), &flood, &flood, &flood]).await;
        assert_eq!(shed, [20, 0, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_culprit_that_looks_light_is_reached_each_time_and_raises_no_ceiling() {
        let leak = |it: &Model| it.members.borrow_mut()[5] = LIMIT / 4;
        let shed = shed_after(&[&|it| it.ledger.set(LIMIT), &leak, &leak, &leak]).await;
        assert_eq!(shed, [0, 8, 8, 8]);
    }
}
