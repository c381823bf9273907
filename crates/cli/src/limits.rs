//! A member's limits as options, for `kestrel init` and `kestrel member limits`.

use kestrel_types::LimitsChange;

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct LimitOptions {
    /// The most ranges of used sequence numbers: one for each client, and one more for each gap.
    #[arg(long, value_name = "N")]
    ranges_max: Option<u32>,
    /// The most open holds.
    #[arg(long, value_name = "N")]
    holds_max: Option<u32>,
    /// The sustained rate. A burst may be 20 seconds' worth.
    #[arg(long, value_name = "N")]
    transfers_per_second: Option<u32>,
    /// What may be added to the history. A burst may be 3 hours' worth.
    #[arg(long, value_name = "BYTES")]
    history_bytes_per_day: Option<u64>,
    /// From 1 to 1,000. Under overload, members share capacity in proportion to it.
    #[arg(long, value_name = "N")]
    weight: Option<u32>,
}

impl From<LimitOptions> for LimitsChange {
    fn from(options: LimitOptions) -> Self {
        let LimitOptions {
            ranges_max,
            holds_max,
            transfers_per_second,
            history_bytes_per_day,
            weight,
        } = options;
        Self {
            ranges_max,
            holds_max,
            transfers_per_second,
            history_bytes_per_day,
            weight,
            suspended: None,
        }
    }
}
