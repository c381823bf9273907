//! Everything that execution reads.

use kestrel_types::{AccountId, Currency, Identity, MemberId};
use serde::{Deserialize, Serialize};

use crate::{
    rows::{AccountRow, HoldRow, KeyRow, MemberRow, PositionRow, RangeRow, SupplyRow},
    storage::{AnyTable, Slot, Table},
};

/// How many tables the state has.
pub(crate) const TABLES: usize = 7;

/// The number of the accounts' table, which is the first.
pub(crate) const ACCOUNTS: usize = 0;

/// The most rows that the operator may put in any table.
pub(crate) const ROWS_MAX: usize = 1 << 30;

/// A bound on rows that members create by themselves, such that no member can shut out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// A member may always have this many.
    pub assured: u32,
    /// A member may never have more than this many, unless they are assured.
    pub member_max: u32,
    /// Once all members together have this many, each gets only what is assured.
    pub total_max: u32,
}

impl Quota {
    pub(crate) fn admits_another(self, member_has: u32, total: usize) -> bool {
        member_has < self.assured
            || (member_has < self.member_max && total < self.total_max as usize)
    }
}

/// The bounds of a cluster's state. They decide outcomes, so they are fixed at genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// On ranges of used sequence numbers: one for each client, and one more for each gap.
    pub ranges: Quota,
    /// On open holds.
    pub holds: Quota,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            ranges: Quota { assured: 1024, member_max: 2 << 20, total_max: 4 << 20 },
            holds: Quota { assured: 1024, member_max: 1 << 19, total_max: 1 << 20 },
        }
    }
}

/// The tables. Only holds and ranges ever lose a row or move one.
#[derive(Default)]
pub(crate) struct State {
    pub(crate) accounts: Table<AccountRow>,
    pub(crate) members: Table<MemberRow>,
    pub(crate) keys: Table<KeyRow>,
    pub(crate) positions: Table<PositionRow>,
    pub(crate) supplies: Table<SupplyRow>,
    pub(crate) holds: Table<HoldRow>,
    pub(crate) ranges: Table<RangeRow>,
}

impl State {
    pub(crate) fn tables(&self) -> [&dyn AnyTable; TABLES] {
        let Self { accounts, members, keys, positions, supplies, holds, ranges } = self;
        [accounts, members, keys, positions, supplies, holds, ranges]
    }

    pub(crate) fn tables_mut(&mut self) -> [&mut dyn AnyTable; TABLES] {
        let Self { accounts, members, keys, positions, supplies, holds, ranges } = self;
        [accounts, members, keys, positions, supplies, holds, ranges]
    }

    pub(crate) fn account(&self, id: AccountId) -> Option<Slot> {
        self.accounts.slots().directory().candidates(id).find(|slot| self.accounts[*slot].id == id)
    }

    pub(crate) fn member(&self, id: MemberId) -> Option<Slot> {
        self.members.slots().get(&id).copied()
    }

    pub(crate) fn key_in_force(&self, Identity { member, key }: Identity) -> Option<Slot> {
        self.keys.slots().get(&(member, key)).copied().filter(|slot| !self.keys[*slot].revoked)
    }

    /// The member's position in a currency, which starts even.
    pub(crate) fn position(&mut self, member: MemberId, currency: Currency) -> Slot {
        let known = self.positions.slots().get(&(member, currency)).copied();
        known.unwrap_or_else(|| self.positions.push(PositionRow::even(member, currency)))
    }

    /// The totals of a currency, which start at nothing.
    pub(crate) fn supply(&mut self, currency: Currency) -> Slot {
        let known = self.supplies.slots().get(&currency).copied();
        known.unwrap_or_else(|| self.supplies.push(SupplyRow::none(currency)))
    }

    /// The row of a member that is known to exist, because it has a key or a hold.
    pub(crate) fn edit_member(&mut self, id: MemberId) -> &mut MemberRow {
        self.members.edit(self.members.slots()[&id])
    }
}
