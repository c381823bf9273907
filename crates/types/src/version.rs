//! The two things that can change in a cluster's life, and that every header therefore names: the
//! rules of execution, and who the replicas are.
//!
//! `docs/versions.md` says what needs a new version, and how to add one.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Header, Height, ReplicaId, quorum};

/// A version of the rules: of everything that decides a header, given its parent and its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RulesVersion(pub u32);

impl RulesVersion {
    /// The first rules.
    pub const V1: Self = Self(1);

    /// The newest rules of this release. It runs all older ones too.
    pub const NEWEST: Self = Self::V1;

    /// For rehearsing an upgrade on a cluster that will be thrown away: the newest rules, without
    /// that a transfer of one minor unit is refused. A replica runs them only if configured to.
    pub const TRIAL: Self = Self(9999);

    /// The limit of tools such as `audit`, which run whatever rules this build knows.
    pub const KNOWN_MAX: Self = Self::TRIAL;

    /// Whether this build can execute blocks under these rules.
    pub fn is_known(self) -> bool {
        self <= Self::NEWEST || self == Self::TRIAL
    }
}

/// A new cluster starts with the newest rules.
impl Default for RulesVersion {
    fn default() -> Self {
        Self::NEWEST
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for RulesVersion {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// The newest rules that each replica can run, by id, as the leader knew it when it cut a block.
/// `None` stands for a replica that the leader had not heard from lately.
///
/// It is part of the block, like the time, so that every replica gives an activation the same
/// verdict whatever it can run itself. An empty one attests nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Support(pub Vec<Option<RulesVersion>>);

impl Support {
    /// Whether all the replicas but those in `without` can run `rules`, and are a majority.
    pub fn allows(&self, rules: RulesVersion, without: &[ReplicaId]) -> bool {
        let replicas = self.0.iter().zip((0..=u8::MAX).map(ReplicaId));
        let mut counted = replicas.filter(|(_, id)| !without.contains(id));
        counted.clone().count() >= quorum(self.0.len())
            && counted.all(|(newest, _)| *newest >= Some(rules))
    }
}

/// The ledger goes on under rules that this program cannot run. Nothing is damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger has rules version {rules} at height {height}, which Kestrel {} cannot run: \
     upgrade to a release that can",
    env!("CARGO_PKG_VERSION")
)]
pub struct UpgradeNeeded {
    /// Those rules.
    pub rules: RulesVersion,
    /// A block that needs them.
    pub height: Height,
}

impl Header {
    /// Checks that a program that runs the rules up to `rules_max` can go on from this header.
    pub fn require_rules(&self, rules_max: RulesVersion) -> Result<(), UpgradeNeeded> {
        let rules = self.next_rules;
        if rules.is_known() && rules <= rules_max {
            return Ok(());
        }
        Err(UpgradeNeeded { rules, height: Height(self.height.0.saturating_add(1)) })
    }
}

/// Names the set of replicas and keys whose votes make a header final.
///
/// Membership cannot change yet, so every header has the first. A verifier refuses any other, and
/// can thus never count votes against the wrong keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The replicas that the cluster was created with.
    pub const FIRST: Self = Self(0);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_activation_needs_every_replica_that_is_not_left_out_and_a_majority() {
        let (old, new) = (Some(RulesVersion(1)), Some(RulesVersion(2)));
        for (support, without, allowed) in [
            (vec![new, new, new], vec![], true),
            (vec![new, new, Some(RulesVersion(3))], vec![], true),
            (vec![new, new, old], vec![], false),
            (vec![new, new, None], vec![], false),
            (vec![new, new, old], vec![2], true),
            (vec![new, new, None], vec![2, 2, 9], true),
            (vec![new, new, None], vec![1], false),
            (vec![new, old, None], vec![1, 2], false),
            (vec![], vec![], false),
        ] {
            let without: Vec<_> = without.into_iter().map(ReplicaId).collect();
            let support = Support(support);
            assert_eq!(
                support.allows(RulesVersion(2), &without),
                allowed,
                "{support:?} {without:?}"
            );
        }
    }
}
