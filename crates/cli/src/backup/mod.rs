//! `kestrel backup`, `audit` and `restore`: a cluster's state and history, copied out while it
//! runs, checked with nothing but its public keys, and made into a new cluster.

pub(crate) mod audit;
pub(crate) mod coverage;
pub(crate) mod holding;
pub(crate) mod old_disks;
pub(crate) mod restore;
mod survey;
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

/// Such a backup can still be wanted, as the only record of those payments.
fn warn_if_given_up(is_given_up: bool) {
    if is_given_up {
        eprintln!(
            "Warning: by this profile, the backup's last blocks are not those of the cluster's timeline. \
             If it is from before a recovery, it holds payments that the recovery gave up, and none \
             that were made since."
        );
    }
}

/// What a restore or a recovery cannot take back.
pub(crate) const COMPARE_PAYOUTS: &str = "Compare the ledger with the central bank's records: a settlement or a withdrawal \
    that was paid out, and whose record is lost or cut, is due again. Record it again, and do not pay it twice.";
