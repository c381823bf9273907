//! Lists of revoked keys that are kept outside the ledger, since a recovery or a restore may lose its last blocks.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kestrel_types::{Admin, ClusterId, Identity, Operation};

use crate::lists;

/// What the operator is asked to do about the revocations that no list has.
pub(crate) const ASK_MEMBERS: &str =
    "Ask each member which keys it has revoked by itself since then, and revoke those too.";

/// One cluster's entries in a file whose lines are `CLUSTER MEMBER:KEY`.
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
        lists::add(&self.0, keys.iter().map(|it| format!("{} {}", self.1.0, name(&[*it]))))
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
