//! The gateway's side of a member's `Submit` stream, as pure state machines with the time passed
//! in. The server runs them over gRPC, and the simulator runs the same code in virtual time.

mod problem;
mod send_interval;
mod session;

pub use problem::{retryable, turned_away};
pub use send_interval::SendInterval;
pub use session::{Conditions, Session, Taken, retry_some};
