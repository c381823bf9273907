//! Admission control: whether a member's batch goes to the replica, waits on its stream, or is refused.
//!
//! [`AdmissionControl`] has one record for each member, which gives its streams their credit, and from
//! which one decision is made on each batch. A [`Session`] is the gateway's end of one `Submit` stream. Both are pure
//! state machines, which the server runs over sockets and the simulator in virtual time. Times are on
//! the clock of the replica's [`Status`](kestrel_replica::Status).

mod backoff;
mod control;
mod demand;
mod drain;
mod interval;
mod member;
mod memory;
mod overdraft;
mod refusal;
mod session;
mod signature;
mod single_turn;
mod starvation;

pub use control::AdmissionControl;
pub use demand::{Cost, Holder, Offer, Quota};
pub use refusal::{Refusal, in_another_timeline, retryable, turned_away};
pub use session::{Session, Taken, retry_some};
pub use signature::{SignatureCheck, Unverified};
