//! The directory of members, to and from the wire.

use kestrel_types::{AccountId, Bic, DirectoryEntry, InvalidBic, MemberId, Presence};

use crate::{Invalid, pb};

pub(crate) fn bic(text: Option<String>) -> Result<Option<Bic>, Invalid> {
    text.map(|it| it.parse().map_err(|InvalidBic| Invalid(InvalidBic::TEXT))).transpose()
}

impl From<&DirectoryEntry> for pb::DirectoryEntry {
    fn from(entry: &DirectoryEntry) -> Self {
        Self {
            member: entry.member.0,
            name: entry.name.to_string(),
            bic: entry.bic.map(|it| it.to_string()),
            account: entry.account.map(|it| it.0),
            signed_off: entry.presence.signed_off,
            offers_only: entry.presence.offers_only,
        }
    }
}

impl TryFrom<pb::DirectoryEntry> for DirectoryEntry {
    type Error = Invalid;

    fn try_from(entry: pb::DirectoryEntry) -> Result<Self, Invalid> {
        Ok(Self {
            member: MemberId(entry.member),
            name: entry.name.into(),
            bic: bic(entry.bic)?,
            account: entry.account.map(AccountId),
            presence: Presence { signed_off: entry.signed_off, offers_only: entry.offers_only },
        })
    }
}
