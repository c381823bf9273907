//! `kestrel backup`, `audit` and `restore`: a cluster's state and history, copied out while it
//! runs, checked with nothing but its public keys, and made into a new cluster.

pub(crate) mod audit;
pub(crate) mod restore;
pub(crate) mod take;

use kestrel_types::Height;

/// Names runs of blocks, each given by its first and its last height.
fn name_missing(runs: &[(Height, Height)]) -> String {
    let name = |(first, last): &(Height, Height)| match first == last {
        true => format!("block {first}"),
        false => format!("blocks {first} to {last}"),
    };
    Vec::from_iter(runs.iter().map(name)).join(", ")
}
