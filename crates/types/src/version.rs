//! The two things that can change in a cluster's life, and that every header therefore names: the
//! rules of execution, and who the replicas are.
//!
//! `docs/versions.md` says what needs a new version, and how to add one.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Height, ReplicaId, quorum};

/// A version of the rules: of everything that decides a header, given its parent and its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RulesVersion(pub u32);

impl RulesVersion {
    /// The rules of release 0.1.0. Their blocks are still read, but no replica executes them.
    pub const V1: Self = Self(1);

    /// The oldest rules that a replica runs. `kestrel migrate` brings an older ledger to them.
    pub const V2: Self = Self(2);

    /// The rules of release 0.3.0. They add no operation, so they read a block as version 2 does.
    pub const V3: Self = Self(3);

    /// The rules of release 0.4.0.
    pub const V4: Self = Self(4);

    /// The rules of release 0.5.0.
    pub const V5: Self = Self(5);

    /// The newest rules of this release.
    pub const NEWEST: Self = Self::V5;

    /// For rehearsing an upgrade on a cluster that will be thrown away: the newest rules, except
    /// that a transfer of one minor unit is refused, and that the table of payment ids is full at
    /// 1,024 rows. A replica runs them only if configured to.
    pub const TRIAL: Self = Self(9999);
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

/// The versions of the rules that one program can run. The trial rules have the highest number, and
/// say nothing of the versions between them and the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesSet {
    /// It holds every version up to this one.
    pub newest: RulesVersion,
    /// Whether it also holds [`RulesVersion::TRIAL`].
    pub has_trial: bool,
}

impl RulesSet {
    /// What a replica of this release runs, unless it is configured for a rehearsal.
    pub const RELEASED: Self = Self { newest: RulesVersion::NEWEST, has_trial: false };

    /// All that this build can execute. Tools such as `audit` run any of them.
    pub const KNOWN: Self = Self { has_trial: true, ..Self::RELEASED };

    /// Whether it holds this version.
    pub fn contains(self, rules: RulesVersion) -> bool {
        rules <= self.newest || (self.has_trial && rules == RulesVersion::TRIAL)
    }

    /// The highest version that it holds.
    pub fn highest(self) -> RulesVersion {
        if self.has_trial { RulesVersion::TRIAL } else { self.newest }
    }

    /// The versions that both hold.
    #[must_use]
    pub fn intersection(self, other: Self) -> Self {
        Self { newest: self.newest.min(other.newest), has_trial: self.has_trial && other.has_trial }
    }
}

/// The versions that run live, as in `2`, `2-3` or `2-3,9999`.
impl fmt::Display for RulesSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = if self.newest > RulesVersion::V2 { "2-" } else { "" };
        let trial = if self.has_trial { format!(",{}", RulesVersion::TRIAL) } else { "".into() };
        f.pad(&format!("{from}{}{trial}", self.newest))
    }
}

/// The rules that each voter can run, in the order of their ids, as the leader knew it when it cut a block.
/// `None` stands for a replica that the leader had not heard from lately.
///
/// It is part of the block, like the time, so that every replica gives an activation the same
/// verdict whatever it can run itself. An empty one attests nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Support(pub Vec<Option<RulesSet>>);

impl Support {
    /// Whether all the voters but those at the places in `without` can run `rules`, and are a majority.
    pub fn allows(&self, rules: RulesVersion, without: &[ReplicaId]) -> bool {
        let replicas = self.0.iter().zip((0..=u8::MAX).map(ReplicaId));
        let mut counted = replicas.filter(|(_, id)| !without.contains(id));
        counted.clone().count() >= quorum(self.0.len())
            && counted.all(|(set, _)| set.is_some_and(|set| set.contains(rules)))
    }

    /// The oldest rules that may follow a block of `rules` with this list.
    ///
    /// Rules 2 end by themselves once every voter can run rules 4. No release before 0.4.0 could
    /// attest that, so the blocks that those have certified keep their results.
    pub fn rules_after(&self, rules: RulesVersion) -> RulesVersion {
        let has_ended = rules == RulesVersion::V2 && self.allows(RulesVersion::V4, &[]);
        if has_ended { RulesVersion::V3 } else { rules }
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

/// Names the set of replicas and keys whose votes make a header final.
///
/// Each [`Handover`](crate::Handover) ends one, and begins the next.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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
        let set = |newest, has_trial| Some(RulesSet { newest: RulesVersion(newest), has_trial });
        let (old, new) = (set(1, false), set(2, false));
        for (support, without, allowed) in [
            (vec![new, new, new], vec![], true),
            (vec![new, new, set(3, false)], vec![], true),
            (vec![new, new, set(1, true)], vec![], false),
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
