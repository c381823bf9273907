//! What members may know of each other: a name, a BIC, and which payments each takes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Admin, MemberId, Operation};

/// A business identifier code (ISO 9362), always with its branch: `XXX` stands for the main office.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "[u8; 11]")]
pub struct Bic([u8; 11]);

/// Text that is not a BIC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::TEXT)]
pub struct InvalidBic;

impl InvalidBic {
    /// What a BIC must be.
    pub const TEXT: &str = "a BIC is 8 or 11 capital letters or digits, of which the fifth and sixth are a country's letters, such as ALPHDEFF";
}

impl Bic {
    /// The eleven characters.
    pub fn code(self) -> [u8; 11] {
        self.0
    }
}

impl TryFrom<[u8; 11]> for Bic {
    type Error = InvalidBic;

    fn try_from(code: [u8; 11]) -> Result<Self, InvalidBic> {
        let is_valid = code.iter().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
            && code[4..6].iter().all(u8::is_ascii_uppercase);
        is_valid.then_some(Self(code)).ok_or(InvalidBic)
    }
}

impl FromStr for Bic {
    type Err = InvalidBic;

    fn from_str(text: &str) -> Result<Self, InvalidBic> {
        let branch: &[u8] = if text.len() == 8 { b"XXX" } else { b"" };
        <[u8; 11]>::try_from([text.as_bytes(), branch].concat()).map_err(|_| InvalidBic)?.try_into()
    }
}

impl fmt::Display for Bic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Bic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Which payments of other members a member refuses. By default it refuses none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Presence {
    /// New offers to it are refused. It can still answer those that are open.
    pub signed_off: bool,
    /// Transfers, links and confirmations to it are refused. Offers and returns are not.
    pub offers_only: bool,
}

/// New values for parts of a [`Presence`]. The others stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "as in `Presence`")]
pub struct PresenceChange {
    pub signed_off: Option<bool>,
    pub offers_only: Option<bool>,
}

impl Presence {
    /// This presence after `change`.
    #[must_use]
    pub fn with(self, change: PresenceChange) -> Self {
        Self {
            signed_off: change.signed_off.unwrap_or(self.signed_off),
            offers_only: change.offers_only.unwrap_or(self.offers_only),
        }
    }
}

/// A member, as any other sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// Its id.
    pub member: MemberId,
    /// Its name.
    pub name: Box<str>,
    /// The BIC that the operator has given it. No other member has the same.
    pub bic: Option<Bic>,
    /// The account of its own that payments to its customers go to, if the operator has named one.
    pub account: Option<AccountId>,
    /// Which payments it refuses.
    pub presence: Presence,
}

impl Operation {
    /// Signs `member` off, or on again.
    pub fn set_signed_off(member: MemberId, signed_off: bool) -> Self {
        let change = PresenceChange { signed_off: Some(signed_off), offers_only: None };
        Self::Admin(Box::new(Admin::SetPresence { member, change }))
    }

    /// Has `member` insist on offers, or no longer.
    pub fn set_offers_only(member: MemberId, offers_only: bool) -> Self {
        let change = PresenceChange { signed_off: None, offers_only: Some(offers_only) };
        Self::Admin(Box::new(Admin::SetPresence { member, change }))
    }

    /// Whether it is a command that changes a [`DirectoryEntry`].
    pub fn changes_the_directory(&self) -> bool {
        matches!(self.inner(), Self::Admin(it) if matches!(**it, Admin::SetBic { .. } | Admin::SetPresence { .. }))
    }
}
