//! What replicas sign.

use serde::{Deserialize, Serialize};

use crate::{
    BlockId, ClusterId, Digest, Epoch, Height, RulesSet, RulesVersion, Term, Timestamp,
    UpgradeNeeded,
};

/// Commits to a block, to everything before it, and to the state after it.
///
/// Its form is the same under all rules, so that any release can read which rules a block needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The cluster.
    pub cluster: ClusterId,
    /// Whose votes make it final.
    pub epoch: Epoch,
    /// The rules that executed the block, and that say what `requests_root` and `state` mean.
    pub rules: RulesVersion,
    /// The rules of the next block. They differ from `rules` if this block activated them.
    pub next_rules: RulesVersion,
    /// The term of the leader that cut the block.
    pub term: Term,
    /// The block's place in the log.
    pub height: Height,
    /// Never before the parent's.
    pub time: Timestamp,
    /// How many requests the log holds up to and including this block, repeats too.
    pub requests_total: u64,
    /// The hash of the previous header.
    pub parent: Digest,
    /// The Merkle root of the block's requests with their effects.
    pub requests_root: Digest,
    /// The digest of everything that execution reads, after the block.
    pub state: Digest,
}

impl Header {
    /// The block's term and height.
    pub fn id(&self) -> BlockId {
        BlockId { term: self.term, height: self.height }
    }

    /// Checks that a program that runs the `supported` rules can go on from this header.
    pub fn require_rules(&self, supported: RulesSet) -> Result<(), UpgradeNeeded> {
        let rules = self.next_rules;
        if supported.contains(rules) && RulesSet::KNOWN.contains(rules) {
            return Ok(());
        }
        Err(UpgradeNeeded { rules, height: Height(self.height.0.saturating_add(1)) })
    }

    /// BLAKE3 of `"kestrel header v1"` and the fields in order, numbers as 8 little-endian bytes.
    pub fn hash(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"kestrel header v1").update(&self.cluster.0.0);
        for number in [self.epoch.0, self.rules.0.into(), self.next_rules.0.into()] {
            hasher.update(&number.to_le_bytes());
        }
        for number in [self.term.0, self.height.0, self.time.0, self.requests_total] {
            hasher.update(&number.to_le_bytes());
        }
        for digest in [self.parent, self.requests_root, self.state] {
            hasher.update(&digest.0);
        }
        hasher.finalize().into()
    }
}
