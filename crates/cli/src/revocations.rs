//! How the commands keep the [lists of revoked keys](kestrel_server::revocations), and what they say of them.

use anyhow::{Context, Result};
use kestrel_client::Client;
use kestrel_server::revocations::TERMS_LISTED;
pub(crate) use kestrel_server::revocations::{ExactKey, Listed, Revocations, parse_ids};
use kestrel_types::{Admin, BlockId, Credential, Height, Identity, MemberId, Operation};
use serde_json::Value;

/// What the operator is asked to do about the revocations that no list has.
pub(crate) const ASK_MEMBERS: &str =
    "Ask each member which keys it has revoked by itself since then, and revoke those too.";

/// Lists the final block at this height, and the last of each of the terms just before it.
pub(crate) async fn list_final_blocks(
    list: &Revocations,
    client: &Client,
    mut height: Height,
) -> Result<()> {
    let term_at = async |height| anyhow::Ok(client.header(Some(height)).await?.0.term);
    for nth in 1..=TERMS_LISTED {
        let term = term_at(height).await?;
        list.add_final_blocks(&[BlockId { term, height }])?;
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

/// Reads `0:KEY`.
pub(crate) fn parse_operators_key(text: &str) -> Result<Identity> {
    let id = parse_ids(text).filter(|it| it.member == MemberId::OPERATOR);
    id.context("give the ids of the operator and its key, such as 0:2")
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
            "\n\nThese keys of the operator's were revoked, and are IN FORCE AGAIN: {}. `kestrel open` revokes \
             them, except the one that it uses and those that take an order. It opens nothing until you have revoked those.",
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
