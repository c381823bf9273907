//! Finding blocks that are damaged, missing or of another timeline, and replacing them.

pub(super) mod fill;
pub(super) mod lineage;
pub(super) mod progress;
pub(super) mod reindex;
pub(super) mod salvage;
pub(super) mod scrub;
pub(super) mod tails;
mod unopened;
pub(super) mod unproven;
