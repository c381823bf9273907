//! The migration block: the one block whose parent has rules version 1, and that has version 2.
//!
//! It holds no request. Executing it moves every row into the current ledger, and gives that ledger
//! its globals. So one chain of headers runs through both formats, and an audit can repeat the step.

use std::num::NonZero;

use anyhow::{Context, Result};
use kestrel_ledger::{Import, ImportedHold, Ledger, Limits, Options};
use kestrel_types::{
    Account, Amount, Balance, Block, BlockId, Currencies, Elapsed, Executed, FinalBlock, Globals,
    Header, Height, MemberLimits, RulesVersion, Salt, Seq, Term, Timestamp,
};

use crate::{OldLedger, ledger::rows};

/// What a migration decides, besides the block at which it happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Migration {
    /// The term of the migration block.
    pub term: Term,
    /// See [`Globals::floor`].
    pub floor: Height,
    /// See [`Globals::confirmed_date`].
    pub confirmed_date: Timestamp,
}

impl Migration {
    /// A block without requests has nothing to blind, so its salt carries the decisions.
    fn salt(self) -> Salt {
        let numbers = [self.floor.0, self.confirmed_date.0, 0, 0].map(u64::to_le_bytes);
        std::array::from_fn(|at| numbers.as_flattened()[at])
    }

    /// The decisions that a migration block records.
    pub(crate) fn recorded_in(block: &Executed) -> Self {
        let number = |nth: usize| u64::from_le_bytes(block.body.salt.as_chunks().0[nth]);
        let (floor, confirmed_date) = (Height(number(0)), Timestamp(number(1)));
        Self { term: block.header.term, floor, confirmed_date }
    }
}

impl OldLedger {
    /// Executes the migration block. Returns the current ledger, which is final at that block.
    pub fn migrate(self, migration: Migration, options: Options) -> Result<(Ledger, FinalBlock)> {
        let (parent, rules) = (self.header, RulesVersion::V2);
        let (Migration { term, floor, confirmed_date }, height) = (migration, parent.height.next());
        let bytes = Block::pack(parent.time, &migration.salt(), &[]);
        let block = Block { id: BlockId { term, height }, bytes };
        let mut executed = Executed {
            header: Header {
                rules,
                next_rules: rules,
                term,
                height,
                parent: parent.hash(),
                ..parent
            },
            body: block.open(rules),
            block,
            effects: Vec::new(),
            currencies: Currencies::default(),
            openings: Vec::new(),
            events: Vec::new(),
            close: None,
        };
        executed.header.requests_root = executed.request_tree().root();
        // Elapsed time starts at the last date. So each hold keeps its expiry as a number, and has
        // as long left as it had at the last block.
        let globals = Globals {
            elapsed: Elapsed(parent.time.0),
            confirmed_date,
            floor,
            ..Globals::default()
        };
        let ledger = self.into_import()?.finish(executed.header, globals, options)?;
        executed.header = *ledger.final_header();
        Ok((ledger, FinalBlock { executed: executed.into(), certificate: None }))
    }

    fn into_import(mut self) -> Result<Import> {
        let rows::Params { secret, member_limits, sweep_rows_max } = self.params;
        let sweep_rows_max = NonZero::new(sweep_rows_max).context("the limits are malformed")?;
        let mut import = Import::new(
            secret,
            Limits { member: member_limits.into(), sweep_rows_max, ..Limits::default() },
        );
        // The accounts' trees and index are freed before the new rows take their memory.
        let accounts = std::mem::take(&mut self.accounts).rows;
        for member in &self.members.rows {
            import.member(member.id, &member.name, member.limits.into())?;
        }
        for key in &self.keys.rows {
            import.key(key.member, key.id, key.hash)?;
        }
        for key in self.keys.rows.iter().filter(|key| key.revoked) {
            import.revoke_key(key.member, key.id)?;
        }
        for &rows::Position { member, currency, net_debit, held, cap } in &self.positions.rows {
            let (net_debit, held) = (Balance(net_debit), Amount(held as u64));
            import.position(member, currency, net_debit, held, cap);
        }
        for &rows::Supply { currency, money, credit } in &self.supplies.rows {
            import.supply(currency, Amount(money as u64), Amount(credit as u64));
        }
        import.accounts(accounts.iter().map(Into::into));
        for &rows::Hold { member, id, from, to, is_external, amount, expires } in &self.holds.rows {
            let (amount, expires) = (Amount(amount as u64), Elapsed(expires.0));
            import.hold(ImportedHold {
                member,
                id,
                payer_index: from,
                to,
                is_external,
                amount,
                expires,
            });
        }
        for span in &self.retirements.rows {
            import.retired_clients(span.member, span.first..=span.last);
        }
        for range in &self.ranges.rows {
            import.used_numbers(range.client, Seq(range.first)..=Seq(range.last));
        }
        Ok(import)
    }
}

impl From<&rows::Account> for Account {
    fn from(row: &rows::Account) -> Self {
        let rows::Account { id, owner, currency, status, .. } = *row;
        let (held, overdraft) = (Amount(row.held as u64), Amount(row.overdraft as u64));
        Self { id, owner, currency, balance: Balance(row.balance), held, overdraft, status }
    }
}

impl From<rows::Limits> for MemberLimits {
    fn from(old: rows::Limits) -> Self {
        Self {
            ranges_max: old.ranges_max,
            holds_max: old.holds_max,
            transfers_per_second: old.transfers_per_second,
            history_bytes_per_day: old.history_bytes_per_day,
            weight: old.weight,
            suspended: old.suspended,
        }
    }
}
