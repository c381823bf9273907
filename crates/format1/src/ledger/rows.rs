//! The rows of the eight tables. Their fields, in order, are the format of a snapshot's chunks.

use kestrel_types::{
    AccountId, AccountStatus, Amount, ClientId, Currency, Digest, HoldId, KeyId, MemberId,
    Timestamp, codec,
};
use serde::{Deserialize, Serialize};

/// The bytes that a row's hash covers.
pub(crate) type Leaf = [u8; 64];

/// A row that is found by a key.
pub(crate) trait Row {
    type Key: Ord;

    fn key(&self) -> Self::Key;

    fn leaf(&self) -> Leaf;
}

/// What a genesis fixed besides rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Params {
    pub(crate) secret: [u8; 32],
    pub(crate) member_limits: Limits,
    pub(crate) sweep_rows_max: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub(crate) ranges_max: u32,
    pub(crate) holds_max: u32,
    pub(crate) transfers_per_second: u32,
    pub(crate) history_bytes_per_day: u64,
    pub(crate) weight: u32,
    pub(crate) suspended: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Account {
    pub(crate) id: AccountId,
    pub(crate) owner: MemberId,
    pub(crate) currency: Currency,
    pub(crate) status: AccountStatus,
    pub(crate) balance: i64,
    pub(crate) held: i64,
    pub(crate) overdraft: i64,
    pub(crate) revision: u64,
}

impl Account {
    /// The revision stands in the place of the blind, which is derived from all of these bytes.
    pub(crate) fn unblinded_leaf(&self) -> Leaf {
        let Self { id, owner, balance, held, overdraft, revision, .. } = *self;
        let numbers = [revision, 0, id.0, owner.0, balance as u64, held as u64, overdraft as u64];
        let [first, second, third] = self.currency.letters();
        leaf(&numbers, &[first, second, third, self.status as u8])
    }
}

#[derive(Clone, Deserialize)]
pub(crate) struct Member {
    pub(crate) id: MemberId,
    pub(crate) name: Box<str>,
    pub(crate) keys_in_force: u32,
    pub(crate) holds: u32,
    pub(crate) ranges: u32,
    pub(crate) limits: Limits,
}

impl Row for Member {
    type Key = MemberId;

    fn key(&self) -> MemberId {
        self.id
    }

    fn leaf(&self) -> Leaf {
        let numbers = [self.id.0, self.keys_in_force.into(), self.holds.into(), self.ranges.into()];
        leaf(&numbers, blake3::hash(&codec::encode(&(&self.name, self.limits))).as_bytes())
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Key {
    pub(crate) member: MemberId,
    pub(crate) id: KeyId,
    pub(crate) hash: Digest,
    pub(crate) revoked: bool,
}

impl Row for Key {
    type Key = (MemberId, KeyId);

    fn key(&self) -> Self::Key {
        (self.member, self.id)
    }

    fn leaf(&self) -> Leaf {
        leaf(&[self.member.0, self.id.0.into(), self.revoked.into()], &self.hash.0)
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Position {
    pub(crate) member: MemberId,
    pub(crate) currency: Currency,
    pub(crate) net_debit: i64,
    pub(crate) held: i64,
    pub(crate) cap: Option<Amount>,
}

impl Row for Position {
    type Key = (MemberId, Currency);

    fn key(&self) -> Self::Key {
        (self.member, self.currency)
    }

    fn leaf(&self) -> Leaf {
        let (has_cap, cap) = (self.cap.is_some().into(), self.cap.unwrap_or_default().0);
        let numbers = [self.member.0, self.net_debit as u64, self.held as u64, has_cap, cap];
        leaf(&numbers, &self.currency.letters())
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Supply {
    pub(crate) currency: Currency,
    pub(crate) money: i64,
    pub(crate) credit: i64,
}

impl Row for Supply {
    type Key = Currency;

    fn key(&self) -> Currency {
        self.currency
    }

    fn leaf(&self) -> Leaf {
        leaf(&[self.money as u64, self.credit as u64], &self.currency.letters())
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Hold {
    pub(crate) member: MemberId,
    pub(crate) id: HoldId,
    /// The payer's slot among the accounts.
    pub(crate) from: usize,
    pub(crate) to: AccountId,
    pub(crate) is_external: bool,
    pub(crate) amount: i64,
    pub(crate) expires: Timestamp,
}

impl Row for Hold {
    type Key = (MemberId, HoldId);

    fn key(&self) -> Self::Key {
        (self.member, self.id)
    }

    fn leaf(&self) -> Leaf {
        let Self { member, id, from, to, is_external, amount, expires } = *self;
        leaf(&[member.0, id.0, from as u64, to.0, amount as u64, expires.0], &[is_external.into()])
    }
}

/// A span of a member's retired clients, `first` and `last` included.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Retirement {
    pub(crate) member: MemberId,
    pub(crate) first: u64,
    pub(crate) last: u64,
}

impl Row for Retirement {
    type Key = (MemberId, u64);

    fn key(&self) -> Self::Key {
        (self.member, self.first)
    }

    fn leaf(&self) -> Leaf {
        leaf(&[self.member.0, self.first, self.last], &[])
    }
}

/// Sequence numbers that a client has used, `first` and `last` included.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Range {
    pub(crate) client: ClientId,
    pub(crate) first: u64,
    pub(crate) last: u64,
}

impl Row for Range {
    type Key = (ClientId, u64);

    fn key(&self) -> Self::Key {
        (self.client, self.first)
    }

    fn leaf(&self) -> Leaf {
        leaf(&[self.client.member.0, self.client.number, self.first, self.last], &[])
    }
}

/// `numbers` in little-endian order, then `bytes`, then zeros.
fn leaf(numbers: &[u64], bytes: &[u8]) -> Leaf {
    let mut leaf = [0; 64];
    for (place, number) in leaf.as_chunks_mut().0.iter_mut().zip(numbers) {
        *place = number.to_le_bytes();
    }
    leaf[8 * numbers.len()..][..bytes.len()].copy_from_slice(bytes);
    leaf
}
