//! What the operator allows one member. No member's use counts against another's.

use serde::{Deserialize, Serialize};

/// A member's limits. Execution enforces the bounds on state, and gateways the rates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberLimits {
    /// The most ranges of used sequence numbers: one for each client, and one more for each gap.
    pub ranges_max: u32,
    /// The most open holds.
    pub holds_max: u32,
    /// The sustained rate. A link counts each of its transfers, and any other request as one.
    pub transfers_per_second: u32,
    /// How much the member may add to every replica's history.
    pub history_bytes_per_day: u64,
    /// Under overload, members share the cluster's capacity in proportion to this.
    pub weight: u32,
    /// While this is set, the member can read but none of its requests is recorded.
    pub suspended: bool,
}

/// New values for some of a member's [limits](MemberLimits). The others stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "as in `MemberLimits`")]
pub struct LimitsChange {
    pub ranges_max: Option<u32>,
    pub holds_max: Option<u32>,
    pub transfers_per_second: Option<u32>,
    pub history_bytes_per_day: Option<u64>,
    pub weight: Option<u32>,
    pub suspended: Option<bool>,
}

/// `docs/limits.md` says what these allow, and what they can cost.
impl Default for MemberLimits {
    fn default() -> Self {
        Self {
            ranges_max: 4096,
            holds_max: 4096,
            transfers_per_second: 80_000,
            history_bytes_per_day: 256_000_000_000,
            weight: 1,
            suspended: false,
        }
    }
}

impl MemberLimits {
    /// The greatest weight.
    pub const WEIGHT_MAX: u32 = 1000;

    /// The operator's. They never change, so that none can stand in the way of a correction.
    pub const UNLIMITED: Self = Self {
        ranges_max: u32::MAX,
        holds_max: u32::MAX,
        transfers_per_second: u32::MAX,
        history_bytes_per_day: u64::MAX,
        weight: 1,
        suspended: false,
    };

    /// These limits after `change`.
    #[must_use]
    pub fn with(self, change: LimitsChange) -> Self {
        Self {
            ranges_max: change.ranges_max.unwrap_or(self.ranges_max),
            holds_max: change.holds_max.unwrap_or(self.holds_max),
            transfers_per_second: change.transfers_per_second.unwrap_or(self.transfers_per_second),
            history_bytes_per_day: change
                .history_bytes_per_day
                .unwrap_or(self.history_bytes_per_day),
            weight: change.weight.unwrap_or(self.weight),
            suspended: change.suspended.unwrap_or(self.suspended),
        }
    }

    /// Whether the weight is in range and neither rate is zero. A member that is held back for its
    /// rate is told when to come back, which a rate of zero could not say.
    pub fn is_valid(&self) -> bool {
        (1..=Self::WEIGHT_MAX).contains(&self.weight)
            && self.transfers_per_second > 0
            && self.history_bytes_per_day > 0
    }
}
