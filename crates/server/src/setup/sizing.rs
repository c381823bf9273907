//! How much memory a ledger needs, and whether it has that.

use kestrel_net::memory_size;
use kestrel_node::Fatal;
use kestrel_store::HistoryOptions;

/// An account's row and its share of the index.
const ACCOUNT_BYTES_MIN: u64 = 80;
/// The same, with room for the rows that a snapshot keeps and for the index to grow.
const ACCOUNT_BYTES: u64 = ACCOUNT_BYTES_MIN * 6 / 5;
const GIB: u64 = 1 << 30;
/// What a machine needs for connections and blocks, however few the accounts are.
const MACHINE_GIB_MIN: u64 = 4;
/// What a replica with five days of payment ids takes at the daily peak, besides its accounts.
const OLD_LEDGER_BYTES: u64 = 4 * GIB;

/// The part of a machine's memory that a replica takes by default. The rest is left for the kernel.
pub(crate) fn default_limit(machine_bytes: u64) -> u64 {
    machine_bytes / 4 * 3
}

/// How many accounts a replica with this limit on its memory lets the ledger grow to.
pub(crate) fn accounts_max(limit_bytes: u64) -> u64 {
    limit_bytes / ACCOUNT_BYTES
}

/// What the filters of payment ids may take beyond their usual size: half of what a replica with this limit has left.
pub(crate) fn id_filter_spare_bytes(limit_bytes: u64, accounts: u64) -> usize {
    let left = limit_bytes.saturating_sub(OLD_LEDGER_BYTES + accounts * ACCOUNT_BYTES);
    ((left / 2) as usize).min(HistoryOptions::ID_FILTER_SPARE_BYTES_MAX)
}

/// The memory that each replica's machine needs for this many accounts, in GiB.
pub fn machine_gib_for(accounts: u64) -> u64 {
    accounts.div_ceil(accounts_max(default_limit(GIB))).max(MACHINE_GIB_MIN)
}

/// Fails if loading this many accounts would only get the process killed.
pub fn require_memory_for(accounts: u64) -> Result<(), Fatal> {
    require_fit(accounts, memory_size::memory_bytes() as u64)
}

fn require_fit(accounts: u64, machine_bytes: u64) -> Result<(), Fatal> {
    let bytes = accounts.saturating_mul(ACCOUNT_BYTES_MIN);
    if bytes <= machine_bytes {
        return Ok(());
    }
    Err(Fatal::Unusable(format!(
        "the ledger does not fit in memory: its {accounts} accounts take {} MiB, and this machine or \
         its control group allows {} MiB. Give it {} GiB. Nothing was changed",
        bytes >> 20,
        machine_bytes >> 20,
        machine_gib_for(accounts)
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_of_ids_grow_only_into_memory_that_nothing_else_needs() {
        let spare_mib =
            |gib, accounts| id_filter_spare_bytes(default_limit(gib * GIB), accounts) >> 20;
        assert_eq!([4, 8, 12, 64].map(|gib| spare_mib(gib, 3_000_000)), [0, 886, 2048, 2048]);
        assert_eq!(spare_mib(32, 250_000_000), 0);
    }

    #[test]
    fn the_advised_machine_holds_the_ledger_and_one_of_half_the_size_is_refused() {
        for (accounts, gib) in [(100_000_000, 12), (250_000_000, 30)] {
            assert_eq!(machine_gib_for(accounts), gib);
            assert!(accounts_max(default_limit(gib * GIB)) >= accounts);
            require_fit(accounts, gib * GIB).unwrap();
            let error = require_fit(accounts, gib * GIB / 2).unwrap_err().to_string();
            assert!(error.contains(&format!("Give it {gib} GiB")), "{error}");
        }
    }
}
