//! The replica's threads, and what carries work between them.

pub(crate) mod admission;
mod block_cost;
pub(crate) mod calls;
pub(crate) mod dispatcher;
mod executor;
pub(crate) mod for_edge;
pub(crate) mod forgery;
pub(crate) mod metrics;
mod rounds;
pub(crate) mod silence;
mod stages;
pub(crate) mod threads;
