//! The two things that can change in a cluster's life, and that every header therefore names: the
//! rules of execution, and who the replicas are.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

/// A version of the rules: of everything that decides a header, given its parent and its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RulesVersion(pub u32);

impl RulesVersion {
    /// The first rules.
    pub const V1: Self = Self(1);
}

impl Default for RulesVersion {
    fn default() -> Self {
        Self::V1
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
