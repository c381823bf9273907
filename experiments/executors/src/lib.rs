//! Two parallel executors that lost to the ledger's own. `journal/decisions/executors.md` has the figures, and
//! `kestrel-lab exec --rivals` measures them again.

mod optimistic;
mod plan;
mod scheduler;

pub use optimistic::Optimistic;
pub use scheduler::Scheduler;
