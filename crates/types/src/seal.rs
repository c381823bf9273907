//! The collision-resistant hash of a whole state, by which a snapshot from elsewhere is checked.

use serde::{Deserialize, Serialize};

use crate::{Digest, Elapsed, Height};

/// A hash of every row of the state after one block.
///
/// A header's `state` holds keyed sums of the rows, and whoever knows the cluster's secret can make
/// other rows with the same sums. Nobody can do that to a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The block.
    pub height: Height,
    /// The hash.
    pub digest: Digest,
}

/// A seal that replicas are computing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSeal {
    /// The block that began it, and whose state it is of.
    pub height: Height,
    /// The first later block that reaches this elapsed time writes it into the globals.
    pub due: Elapsed,
}

/// Where the ledger stood when a seal began. The schedule of the next counts from here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealStart {
    /// The ledger's elapsed time.
    pub elapsed: Elapsed,
    /// How many requests its log held.
    pub requests_total: u64,
}
