//! A wide-area network on loopback.
//!
//! [`Delays`] says how far apart the sites are, and [`Wan`] is a TCP proxy that makes it so. It
//! stands outside the replicas, which run exactly as in production and only dial other addresses.
//!
//! Left out: packet loss and congestion control. A link is a pipe of fixed length and bounded
//! volume, which can be cut.

mod delays;
mod pipe;
mod precision;
mod proxy;
mod relay;

pub use delays::{Delays, Floor, InvalidDelays, Site};
pub use proxy::{Conditions, Direction, Link, THREAD_NAME, Wan};
