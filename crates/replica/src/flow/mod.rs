//! Flow control: what enters the pipeline when more is offered than it can carry.
//!
//! The pipeline is first in, first out, so whatever queues inside it delays every member. The excess
//! therefore waits in front of it, and two parts decide how:
//!
//! | Part | Where | Decides |
//! |---|---|---|
//! | [`FlowController`] | leader | how fast transfers enter the pipeline, and in how large blocks |
//! | [`FairQueue`] | leader | whose transfers go next |
//!
//! `kestrel-admission` bounds that queue by each member's credit, and the rest waits at the clients.
//! Everything is counted in transfers. Both parts are plain structs that know nothing of the replica.

mod controller;
mod fair_queue;
mod meter;
mod shares;
mod straggler;
mod window;

pub use controller::{Admission, Bottleneck, Capacity};
pub(crate) use controller::{Budget, Contents, Executor, FlowController, Limits, Report};
pub(crate) use fair_queue::FairQueue;
pub(crate) use meter::Meter;
pub(crate) use shares::Shares;

use std::time::Duration;

/// How much is done in `time` at `rate` a second.
pub(crate) fn amount_in(time: Duration, rate: u64) -> u64 {
    (rate as f64 * time.as_secs_f64()) as u64
}

/// How long `amount` takes at `rate` a second.
pub(crate) fn time_for(amount: u64, rate: u64) -> Duration {
    Duration::from_secs_f64(amount as f64 / rate.max(1) as f64)
}

fn scale(rate: u64, factor: f64) -> u64 {
    (rate as f64 * factor) as u64
}

/// When a paced link may be given more, after a message that was `due` then and takes it for `sending`.
///
/// The pace makes up for a few milliseconds in which nothing was sent. Each late timer would otherwise lower its rate.
pub(crate) fn next_departure(due: Duration, now: Duration, sending: Duration) -> Duration {
    const LATENESS_MAX: Duration = Duration::from_millis(8);
    due.clamp(now.saturating_sub(LATENESS_MAX), now) + sending
}
