//! A wide-area network on one machine.
//!
//! [`Delays`] says how far apart the sites are. Two things can make it so. Both stand outside the
//! replicas, which run exactly as in production and only dial other addresses.
//!
//! - [`Wan`] is a proxy for TCP and UDP on loopback, and needs no privilege. A link is a pipe of
//!   fixed length and bounded volume, which can be cut. It hides packet loss and congestion control.
//! - [`Shaper`] delays and drops real packets of 1,500 bytes, in a private network namespace.

mod datagrams;
mod delays;
mod impairment;
mod loss;
mod namespace;
mod path;
mod pipe;
mod precision;
mod proxy;
mod relay;
mod shaper;

pub use delays::{Delays, Floor, InvalidDelays, Site};
pub use impairment::Impairment;
pub use loss::{Loss, LossProcess};
pub use namespace::enter_namespace;
pub use path::Conditions;
pub use proxy::{Direction, Link, THREAD_NAME, Wan};
pub use shaper::{Packets, Plane, Shaper};
