//! Lists of revoked keys that are kept outside the ledger, since a recovery or a restore may lose its last blocks.

use std::{iter, path::PathBuf};

use anyhow::{Context, Result};
use kestrel_client::Client;
use kestrel_types::{Admin, BlockId, ClusterId, Height, Identity, Operation, Term};

use crate::lists;

/// What the operator is asked to do about the revocations that no list has.
pub(crate) const ASK_MEMBERS: &str =
    "Ask each member which keys it has revoked by itself since then, and revoke those too.";

/// How many terms' last blocks are listed with a revocation.
const TERMS_LISTED: usize = 3;

/// One cluster's entries in a file whose lines are `CLUSTER MEMBER:KEY`, or `final CLUSTER TERM:HEIGHT`.
pub(crate) struct Revocations(pub(crate) PathBuf, pub(crate) ClusterId);

impl Revocations {
    pub(crate) fn read(&self) -> Result<Vec<Identity>> {
        let (lines, prefix) = (lists::read(&self.0)?, format!("{} ", self.1.0));
        let parse = |ids| {
            parse_ids(ids)
                .with_context(|| format!("`{ids}` in {} is no MEMBER:KEY", self.0.display()))
        };
        lines.iter().filter_map(|it| it.strip_prefix(&prefix)).map(parse).collect()
    }

    pub(crate) fn add(&self, keys: &[Identity]) -> Result<()> {
        lists::add(&self.0, keys.iter().map(|it| self.line(*it)))
    }

    /// Removes keys that the ledger has lost altogether, since sound keys will get their ids.
    pub(crate) fn strike(&self, keys: &[Identity]) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let is_kept = |line: &String| keys.iter().all(|it| *line != self.line(*it));
        let kept = lists::read(&self.0)?.into_iter().filter(is_kept).map(|it| it + "\n");
        crate::certificate::replace(&self.0, &String::from_iter(kept))
    }

    fn line(&self, key: Identity) -> String {
        format!("{} {}", self.1.0, name(&[key]))
    }

    /// Blocks that were final when a key was revoked. They show which of its requests came before that.
    pub(crate) fn final_blocks(&self) -> Result<Vec<BlockId>> {
        let (lines, prefix) = (lists::read(&self.0)?, format!("final {} ", self.1.0));
        let parse = |line: &String| {
            let (term, height) = line.strip_prefix(&prefix)?.split_once(':')?;
            Some(BlockId { term: Term(term.parse().ok()?), height: height.parse().ok()? })
        };
        Ok(lines.iter().filter_map(parse).collect())
    }

    /// Lists the final block at this height, and the last of each of the terms just before it.
    pub(crate) async fn add_final_blocks(&self, client: &Client, mut height: Height) -> Result<()> {
        let term_at = async |height| anyhow::Ok(client.header(Some(height)).await?.0.term);
        for nth in 1..=TERMS_LISTED {
            let term = term_at(height).await?;
            lists::add(&self.0, iter::once(format!("final {} {}:{height}", self.1.0, term.0)))?;
            // Long steps down while they stay in this term, and then shorter ones.
            let mut step = u64::from(nth < TERMS_LISTED);
            while step > 0 {
                let lower = Height(height.0.saturating_sub(step));
                if lower > Height(0) && term_at(lower).await.is_ok_and(|it| it == term) {
                    (height, step) = (lower, 2 * step);
                } else {
                    step /= 2;
                }
            }
            height = height.previous();
            if height == Height(0) {
                break;
            }
        }
        Ok(())
    }
}

/// Reads `MEMBER:KEY`.
pub(crate) fn parse_ids(text: &str) -> Option<Identity> {
    let (member, key) = text.split_once(':')?;
    Some(Identity { member: member.parse().ok()?, key: key.parse().ok()? })
}

pub(crate) fn name(keys: &[Identity]) -> String {
    Vec::from_iter(keys.iter().map(|it| format!("{}:{}", it.member, it.key))).join(", ")
}

/// A paragraph about these keys, if there are any.
pub(crate) fn describe_lost(keys: &[Identity]) -> String {
    match keys {
        [] => String::new(),
        _ => format!(
            "\n\nThese keys of members were revoked, and are in force again: {}. `kestrel open` first \
             revokes those that you have not.",
            name(keys)
        ),
    }
}

/// The key that this revokes, if it settles.
pub(crate) fn revoked_by(operation: &Operation) -> Option<Identity> {
    let Operation::Admin(admin) = operation.inner() else { return None };
    match **admin {
        Admin::RevokeKey { member, key } => Some(Identity { member, key }),
        _ => None,
    }
}
