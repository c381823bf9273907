//! Sockets, TLS, and the budgets that bound what each connection may cost.

pub(crate) mod alarm;
pub(crate) mod arrival;
pub(crate) mod backlog;
pub(crate) mod beat;
pub(crate) mod budget;
pub(crate) mod capped;
pub(crate) mod identity;
pub(crate) mod listener;
pub(crate) mod mailbox;
pub(crate) mod membership;
pub(crate) mod memory_size;
pub(crate) mod settling;
pub(crate) mod tcp;
pub(crate) mod tls;
pub mod usage;
