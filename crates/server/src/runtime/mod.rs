//! The replica's threads, and what carries work between them.

pub(crate) mod admission;
pub(crate) mod calls;
pub(crate) mod dispatcher;
pub(crate) mod forgery;
pub(crate) mod metrics;
pub(crate) mod threads;
pub(crate) mod tokens;
