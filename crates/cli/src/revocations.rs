//! The list of revoked keys that is kept outside the ledger, since a recovery or a restore may lose its last blocks.
//!
//! A ledger that has lost a key gives its id to another. So an entry has the key's fingerprint too, and stays
//! true for ever. Nothing is ever removed.

use std::{iter, path::PathBuf};

use anyhow::{Context, Result};
use kestrel_client::Client;
use kestrel_types::{
    Admin, BlockId, ClusterId, Credential, Digest, Height, Identity, MemberId, MemberKey,
    Operation, Role, Term,
};
use serde_json::Value;

use crate::lists;

/// What the operator is asked to do about the revocations that no list has.
pub(crate) const ASK_MEMBERS: &str =
    "Ask each member which keys it has revoked by itself since then, and revoke those too.";

/// How many terms' last blocks are listed with a revocation.
const TERMS_LISTED: usize = 3;

/// One key, in any timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ExactKey {
    pub(crate) id: Identity,
    pub(crate) fingerprint: Digest,
}

impl From<&MemberKey> for ExactKey {
    fn from(key: &MemberKey) -> Self {
        Self { id: key.identity, fingerprint: key.credential(Role::Full).fingerprint() }
    }
}

/// One cluster's entries in a file whose lines are `CLUSTER FINGERPRINT MEMBER:KEY` or `final CLUSTER TERM:HEIGHT`.
/// Other lines are ignored.
pub(crate) struct Revocations(pub(crate) PathBuf, pub(crate) ClusterId);

impl Revocations {
    pub(crate) fn read(&self) -> Result<Vec<ExactKey>> {
        let (lines, prefix) = (lists::read(&self.0)?, format!("{} ", self.1.0));
        let parse = |entry| {
            parse_entry(entry).with_context(|| {
                format!(
                    "the line `{prefix}{entry}` in {} is not CLUSTER FINGERPRINT MEMBER:KEY. Correct it or delete it. \
                     If you delete it, name its key to `kestrel recover` with --revoked, and see that the key is \
                     revoked before `kestrel open`",
                    self.0.display()
                )
            })
        };
        lines.iter().filter_map(|it| it.strip_prefix(&prefix)).map(parse).collect()
    }

    pub(crate) fn add(&self, keys: &[ExactKey]) -> Result<()> {
        let line = |it: &ExactKey| format!("{} {}", self.1.0, entry(it));
        lists::add(&self.0, keys.iter().map(line))
    }

    /// Blocks that were final when a key was revoked. They show which of its requests came before that.
    pub(crate) fn final_blocks(&self) -> Result<Vec<BlockId>> {
        let (lines, prefix) = (lists::read(&self.0)?, format!("final {} ", self.1.0));
        Ok(lines.iter().filter_map(|line| parse_block(line.strip_prefix(&prefix)?)).collect())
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

fn parse_block(text: &str) -> Option<BlockId> {
    let (term, height) = text.split_once(':')?;
    Some(BlockId { term: Term(term.parse().ok()?), height: height.parse().ok()? })
}

fn entry(key: &ExactKey) -> String {
    format!("{} {}", key.fingerprint, name(&[key.id]))
}

fn parse_entry(text: &str) -> Option<ExactKey> {
    let (fingerprint, ids) = text.split_once(' ')?;
    Some(ExactKey { id: parse_ids(ids)?, fingerprint: fingerprint.parse().ok()? })
}

/// Reads `MEMBER:KEY`.
pub(crate) fn parse_ids(text: &str) -> Option<Identity> {
    let (member, key) = text.split_once(':')?;
    Some(Identity { member: member.parse().ok()?, key: key.parse().ok()? })
}

pub(crate) fn name(keys: &[Identity]) -> String {
    Vec::from_iter(keys.iter().map(|it| format!("{}:{}", it.member, it.key))).join(", ")
}

/// Adds the revoked keys that are in force again, if there are any, to both forms of a command's output.
pub(crate) fn report_lost(keys: &[Identity], summary: &mut Value, text: &mut String) {
    if !keys.is_empty() {
        summary["revived_keys"] = keys.iter().map(|key| name(&[*key])).collect();
    }
    let (own, members): (Vec<_>, Vec<_>) =
        keys.iter().partition(|it| it.member == MemberId::OPERATOR);
    if !members.is_empty() {
        *text += &format!(
            "\n\nThese keys of members were revoked, and are in force again: {}. `kestrel open` first \
             revokes those that you have not.",
            name(&members)
        );
    }
    if !own.is_empty() {
        *text += &format!(
            "\n\nThese keys of the operator's were revoked, and are IN FORCE AGAIN: {}. Revoke them. `kestrel open` \
             cannot if that takes an order, or if it is the key that the command uses.",
            name(&own)
        );
    }
}

/// The key that this adds, if it settles.
pub(crate) fn added_by(operation: &Operation) -> Option<(Identity, Credential)> {
    let Operation::Admin(admin) = operation.inner() else { return None };
    admin.added_key()
}

/// The key that this revokes, if it settles.
pub(crate) fn revoked_by(operation: &Operation) -> Option<Identity> {
    let Operation::Admin(admin) = operation.inner() else { return None };
    match **admin {
        Admin::RevokeKey { member, key } => Some(Identity { member, key }),
        _ => None,
    }
}
