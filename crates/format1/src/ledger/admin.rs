//! The operator's commands.
//!
//! None is refused as `ledger_full`, which took a table of 2³⁰ rows. A block with that refusal
//! would get another header here, and so be reported.

use kestrel_types::{
    AccountId, AccountStatus, Admin, Amount, Currency, Digest, KeyId, LimitsChange, MemberId,
    Refusal,
};

use super::{
    OldLedger, Verdict,
    payments::require_open,
    require,
    rows::{Account, Key, Limits, Member, Position, Supply},
};

const NAME_BYTES_MAX: usize = 64;
const WEIGHT_MAX: u32 = 1000;

impl OldLedger {
    pub(super) fn administer(&mut self, sender: MemberId, admin: &Admin) -> Verdict {
        require(sender == MemberId::OPERATOR, Refusal::NotOperator)?;
        match *admin {
            Admin::AddMember { member, ref name } => self.add_member(member, name)?,
            Admin::AddKey { member, key, hash } => self.add_key(member, key, hash)?,
            Admin::RevokeKey { member, key } => self.revoke_key(member, key)?,
            Admin::OpenAccount { account, owner, currency } => {
                self.open(account, owner, currency)?
            }
            Admin::SetFrozen { account, frozen } => {
                let status = if frozen { AccountStatus::Frozen } else { AccountStatus::Open };
                self.accounts.edit(self.unclosed(account)?).status = status;
            }
            Admin::CloseAccount { account } => self.close(account)?,
            Admin::Issue { account, amount } => self.issue(account, amount)?,
            Admin::SetOverdraft { account, limit } => self.set_overdraft(account, limit)?,
            Admin::SetDebitCap { member, currency, cap } => {
                self.member(member)?;
                self.position(member, currency).cap = cap;
            }
            Admin::SetLimits { member, change } => self.set_limits(member, change)?,
            Admin::RetireClients { member, first, last } => self.retire(member, first, last)?,
            Admin::ReleaseHolds { member, lasting_until } => {
                self.release_all(member, lasting_until)?
            }
            Admin::ActivateRules { rules, ref without } => {
                require(rules > self.header.next_rules, Refusal::RulesNotNewer)?;
                require(self.block.support.allows(rules, without), Refusal::RulesUnsupported)?;
                self.header.next_rules = rules;
            }
            #[allow(unreachable_patterns, reason = "later rules add commands")]
            _ => unreachable!("rules version 1 read no later command"),
        }
        if let Some(slot) = admin.account().and_then(|id| self.accounts.find(id)) {
            self.accounts.edit(slot).revision += 1;
        }
        Ok(())
    }

    fn add_member(&mut self, id: MemberId, name: &str) -> Verdict {
        require(self.member(id).is_err(), Refusal::MemberExists)?;
        require(name.len() <= NAME_BYTES_MAX, Refusal::InvalidName)?;
        let (name, limits) = (name.into(), self.params.member_limits);
        self.members.insert(Member { id, name, keys_in_force: 0, holds: 0, ranges: 0, limits });
        Ok(())
    }

    fn add_key(&mut self, member: MemberId, id: KeyId, hash: Digest) -> Verdict {
        self.member(member)?;
        require(self.keys.get((member, id)).is_none(), Refusal::KeyExists)?;
        self.keys.insert(Key { member, id, hash, revoked: false });
        self.members.edit(member).keys_in_force += 1;
        Ok(())
    }

    fn revoke_key(&mut self, member: MemberId, id: KeyId) -> Verdict {
        let has_another = self.member(member)?.keys_in_force > 1;
        require(self.keys.get((member, id)).is_some_and(|key| !key.revoked), Refusal::UnknownKey)?;
        require(member != MemberId::OPERATOR || has_another, Refusal::LastOperatorKey)?;
        self.keys.edit((member, id)).revoked = true;
        self.members.edit(member).keys_in_force -= 1;
        Ok(())
    }

    fn set_limits(&mut self, member: MemberId, new: LimitsChange) -> Verdict {
        let old = self.member(member)?.limits;
        let limits = Limits {
            ranges_max: new.ranges_max.unwrap_or(old.ranges_max),
            holds_max: new.holds_max.unwrap_or(old.holds_max),
            transfers_per_second: new.transfers_per_second.unwrap_or(old.transfers_per_second),
            history_bytes_per_day: new.history_bytes_per_day.unwrap_or(old.history_bytes_per_day),
            weight: new.weight.unwrap_or(old.weight),
            suspended: new.suspended.unwrap_or(old.suspended),
        };
        let is_valid = (1..=WEIGHT_MAX).contains(&limits.weight)
            && limits.transfers_per_second > 0
            && limits.history_bytes_per_day > 0;
        require(member != MemberId::OPERATOR && is_valid, Refusal::InvalidLimit)?;
        self.members.edit(member).limits = limits;
        Ok(())
    }

    fn open(&mut self, id: AccountId, owner: MemberId, currency: Currency) -> Verdict {
        require(id.0 != 0 && self.accounts.find(id).is_none(), Refusal::AccountExists)?;
        self.member(owner)?;
        self.supplies.insert(Supply { currency, money: 0, credit: 0 });
        self.position(owner, currency);
        let status = AccountStatus::Open;
        self.accounts.push(Account {
            id,
            owner,
            currency,
            status,
            balance: 0,
            held: 0,
            overdraft: 0,
            revision: 0,
        });
        Ok(())
    }

    /// The member's position in a currency, which starts even.
    fn position(&mut self, member: MemberId, currency: Currency) -> &mut Position {
        self.positions.insert(Position { member, currency, net_debit: 0, held: 0, cap: None });
        self.positions.edit((member, currency))
    }

    fn close(&mut self, account: AccountId) -> Verdict {
        let slot = self.unclosed(account)?;
        let Account { balance, held, .. } = self.accounts.rows[slot];
        require(balance == 0 && held == 0, Refusal::AccountNotEmpty)?;
        self.set_overdraft(account, Amount(0))?;
        self.accounts.edit(slot).status = AccountStatus::Closed;
        Ok(())
    }

    fn issue(&mut self, account: AccountId, amount: Amount) -> Verdict {
        require(amount.0 != 0, Refusal::ZeroAmount)?;
        let slot = self.unclosed(account)?;
        require_open(&[&self.accounts.rows[slot]])?;
        let supply = self.supplies.edit(self.accounts.rows[slot].currency);
        let amount = room_for(amount, supply.money + supply.credit)?;
        supply.money += amount;
        self.credit(slot, amount);
        Ok(())
    }

    fn set_overdraft(&mut self, account: AccountId, limit: Amount) -> Verdict {
        let slot = self.unclosed(account)?;
        let Account { currency, balance, held, overdraft, .. } = self.accounts.rows[slot];
        let supply = self.supplies.edit(currency);
        let limit = room_for(limit, supply.money + supply.credit - overdraft)?;
        require(balance - held >= -limit, Refusal::OverdraftInUse)?;
        supply.credit += limit - overdraft;
        self.accounts.edit(slot).overdraft = limit;
        Ok(())
    }

    fn unclosed(&self, id: AccountId) -> Verdict<usize> {
        let slot = self.accounts.find(id).ok_or(Refusal::UnknownAccount)?;
        require(self.accounts.rows[slot].status != AccountStatus::Closed, Refusal::AccountClosed)?;
        Ok(slot)
    }
}

/// `amount` as a balance, if a currency's `total` of money and credit can grow by that much.
fn room_for(amount: Amount, total: i64) -> Verdict<i64> {
    let amount = i64::try_from(amount.0).ok();
    amount.filter(|amount| *amount <= i64::MAX - total).ok_or(Refusal::SupplyExceeded)
}
