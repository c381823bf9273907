//! What a replica takes from its settings and its machine, and what it reports of itself.

pub(crate) mod bootstrap;
pub(crate) mod borrowed;
pub(crate) mod builds;
pub(crate) mod config;
pub(crate) mod created;
pub(crate) mod host;
pub(crate) mod prefault;
pub(crate) mod report;
pub(crate) mod restored;
pub(crate) mod sizing;
pub(crate) mod stopped;
pub(crate) mod vmclock;
