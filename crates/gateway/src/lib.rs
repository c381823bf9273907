//! The gateway's side of a member's `Submit` stream, as pure state machines with the time passed
//! in. The server runs them over gRPC, and the simulator runs the same code in virtual time.

mod pace;
mod problem;
mod session;

pub use pace::Pace;
pub use problem::{retryable, turned_away};
pub use session::{Conditions, Session, Taken};
