//! What a replica's threads stand on: sockets, TLS, the process's clocks, and the budgets that bound
//! what each connection may cost. The client port and the peer links both use it.

pub mod alarm;
pub mod arrival;
pub mod backlog;
pub mod beat;
pub mod budget;
pub mod capped;
pub mod clock;
mod config_error;
pub mod containment;
pub mod gate;
pub mod identity;
pub mod lanes;
pub mod listener;
pub mod mailbox;
pub mod membership;
pub mod memory_size;
pub mod suspension;
pub mod tcp;
pub mod tls;
pub mod usage;

pub use config_error::ConfigError;
