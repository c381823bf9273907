//! Numbers that must never be mistaken for one another.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}

numbers! {
    /// A block's place in the log, which is also its Raft index.
    Height(u64);
    /// A Raft term. At most one leader cuts blocks in each.
    Term(u64);
    /// The name by which members know a [`Timeline`](crate::Timeline) of one cluster.
    TimelineId(u64);
    /// A replica's number, which it keeps for life. It is below [`REPLICA_IDS`](crate::REPLICA_IDS).
    ReplicaId(u8);
    /// One life of a replica's process, drawn at random when it starts.
    Incarnation(u64);
    /// An unbroken run of a replica's lives on one disk. Only a valid boot marker carries it across a restart.
    Tenure(u64);
    /// A member bank, or the operator.
    MemberId(u64);
    /// One of a member's keys. Never reused within the member.
    KeyId(u32);
    /// A client's number for one request.
    Seq(u64);
    /// An account.
    AccountId(u64);
    /// A member's own name for one of its open holds.
    HoldId(u64);
    /// A sum of money in minor units.
    Amount(u64);
    /// What an account holds, in minor units. Negative when overdrawn.
    Balance(i64);
    /// Microseconds since the Unix epoch, by the clock of the leader that cut a block.
    Timestamp(u64);
    /// Microseconds for which a ledger has run, by its leaders' monotonic clocks.
    Elapsed(u64);
}

impl Term {
    /// The term after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Height {
    /// The height after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The height before this one; zero is its own predecessor.
    #[must_use]
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// How many blocks this height lies above `other`, or zero.
    pub fn above(self, other: Self) -> u64 {
        self.0.saturating_sub(other.0)
    }
}

impl ReplicaId {
    /// The replica's index in any list that has an entry for each id.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl AccountId {
    /// No account has this id. It stands for the payee of a withdrawal.
    pub const NONE: Self = Self(0);
}

impl MemberId {
    /// The member that administers the ledger.
    pub const OPERATOR: Self = Self(0);
}

/// One sender of requests. Each of its sequence numbers is applied at most once, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId {
    /// The member that the client acts for.
    pub member: MemberId,
    /// The member's own number for the client.
    pub number: u64,
}

/// Where a request stands in the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Place {
    /// The block.
    pub height: Height,
    /// The request's position among all those of the block, from 0.
    pub index: u32,
}

/// A block as Raft knows it. By Raft's log matching, it names the whole log up to there.
///
/// Ordered as Raft ranks logs: by term, then by height.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BlockId {
    /// The term of the leader that cut it.
    pub term: Term,
    /// Its place in the log.
    pub height: Height,
}

/// The most voters in a cluster.
pub const REPLICAS_MAX: usize = 7;

/// How many of `replicas` make a majority.
pub fn quorum(replicas: usize) -> usize {
    replicas / 2 + 1
}

/// An ISO 4217 code: three capital letters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "[u8; 3]")]
pub struct Currency([u8; 3]);

/// Text that is not a currency code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a currency is three capital letters, such as EUR")]
pub struct InvalidCurrency;

impl Currency {
    /// The currency of accounts that name none.
    pub const EUR: Self = Self(*b"EUR");

    /// The three letters.
    pub fn letters(self) -> [u8; 3] {
        self.0
    }
}

impl TryFrom<[u8; 3]> for Currency {
    type Error = InvalidCurrency;

    fn try_from(letters: [u8; 3]) -> Result<Self, Self::Error> {
        letters.iter().all(u8::is_ascii_uppercase).then_some(Self(letters)).ok_or(InvalidCurrency)
    }
}

impl FromStr for Currency {
    type Err = InvalidCurrency;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        <[u8; 3]>::try_from(text.as_bytes()).map_err(|_| InvalidCurrency)?.try_into()
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl FromStr for Digest {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.12}")
    }
}

/// Names one cluster. Every header and vote commits to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub Digest);

impl ClusterId {
    const RESTORED_SUFFIX: &[u8] = b"restored";

    /// The id of a cluster that is created on another's backup. Each of its headers then shows that,
    /// also once its first blocks are past retention, or are part of a further backup.
    pub fn restored(mut random: [u8; 32]) -> Self {
        random[32 - Self::RESTORED_SUFFIX.len()..].copy_from_slice(Self::RESTORED_SUFFIX);
        Self(Digest(random))
    }

    /// Whether it was made by [`Self::restored`].
    pub fn is_restored(self) -> bool {
        self.0.0.ends_with(Self::RESTORED_SUFFIX)
    }
}
