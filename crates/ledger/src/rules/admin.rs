//! What only the operator may do.

use kestrel_types::{
    AccountId, AccountStatus, Admin, Amount, Credential, Currency, Height, Identity, LimitsChange,
    MemberId, MemberLimits, Refusal, ReplicaId, RulesVersion, TEXT_BYTES_MAX,
};

use super::{Rules, Verdict, require, require_room};
use crate::{
    rows::{AccountRow, MemberRow},
    state::State,
    storage::Slot,
};

impl Rules<'_> {
    pub(super) fn administer(&mut self, sender: MemberId, admin: &Admin) -> Verdict {
        let is_own_presence =
            matches!(*admin, Admin::SetPresence { member, .. } if member == sender);
        if sender != MemberId::OPERATOR && !is_own_presence {
            return self.manage_own_keys(sender, admin);
        }
        let state = &mut *self.state;
        match *admin {
            Admin::AddMember { member, ref name } => {
                state.add_member(member, name, self.limits.member)
            }
            Admin::AddKey { member, key, hash } => {
                state.add_key(Identity { member, key }, Credential::bearer(hash))
            }
            Admin::RegisterKey { .. } | Admin::RegisterApprover { .. } => self.register_key(admin),
            Admin::SetPolicy { policy } => self.set_policy(policy),
            Admin::RevokeKey { member, key } => {
                state.revoke_key(Identity { member, key }, self.globals.policy)
            }
            Admin::OpenAccount { account, owner, currency } => {
                self.require_closable(owner, currency)?;
                self.state.open(account, owner, currency)
            }
            Admin::SetFrozen { account, frozen } => state.set_blocked(account, frozen, frozen),
            Admin::SetBlocked { account, debits, credits } => {
                state.set_blocked(account, debits, credits)
            }
            Admin::CloseAccount { account } => state.close(account),
            Admin::Issue { account, amount }
            | Admin::IssueWithReference { account, amount, .. } => self.issue(account, amount),
            Admin::SetOverdraft { account, limit } => state.set_overdraft(account, limit),
            Admin::SetDebitCap { member, currency, cap } => {
                self.require_closable(member, currency)?;
                self.state.set_cap(member, currency, cap)
            }
            Admin::ActivateRules { rules, ref without } => self.activate(rules, without),
            Admin::SetRoster { ref roster } => self.set_roster(roster),
            Admin::SetFloor { height, .. } => self.raise_floor(height),
            Admin::ConfirmDate { date } => {
                self.globals.confirmed_date = date;
                Ok(())
            }
            Admin::CloseDay { date } => self.close_day(date),
            Admin::RecordSettlement { ref settlement } => self.settle(settlement, None),
            Admin::SettleNet { ref settlement, account } => self.settle(settlement, Some(account)),
            Admin::SetSettlementModel { currency, model } => {
                self.set_settlement_model(currency, model)
            }
            Admin::SetBic { member, bic, account } => state.set_bic(member, bic, account),
            Admin::SetPresence { member, change } => state.set_presence(member, change),
            Admin::SetLimits { member, change } => state.set_limits(member, change),
            Admin::SetOfferLimit { member, offers_max } => self.set_offer_limit(member, offers_max),
            Admin::RetireClients { member, first, last } => self.retire(member, first, last),
            Admin::ReleaseHolds { member, lasting_until } => {
                self.release_all(member, lasting_until)
            }
        }
    }

    /// The verdict must not depend on which rules this build knows: an older release has to reach
    /// the same one, and only then stop.
    fn activate(&mut self, rules: RulesVersion, without: &[ReplicaId]) -> Verdict {
        require(rules > self.next_version, Refusal::RulesNotNewer)?;
        require(self.support.allows(rules, &self.seats(without)), Refusal::RulesUnsupported)?;
        self.next_version = rules;
        Ok(())
    }

    /// The block that raises the floor is always retained. Only a restore may lower the floor, since its
    /// backup can hold blocks that the old cluster had deleted.
    fn raise_floor(&mut self, height: Height) -> Verdict {
        require(
            self.is_restore || height > self.globals.floor.max(Height(1)),
            Refusal::FloorNotHigher,
        )?;
        require(height <= self.height, Refusal::FloorTooHigh)?;
        self.globals.floor = height;
        Ok(())
    }
}

impl State {
    pub(crate) fn add_member(&mut self, id: MemberId, name: &str, limits: MemberLimits) -> Verdict {
        require(self.member(id).is_none(), Refusal::MemberExists)?;
        require(name.len() <= TEXT_BYTES_MAX, Refusal::InvalidName)?;
        require_room(&self.members)?;
        let limits = if id == MemberId::OPERATOR { MemberLimits::UNLIMITED } else { limits };
        self.members.push(MemberRow { id, name: name.into(), limits, ..MemberRow::default() });
        Ok(())
    }

    /// A limit below what the member has takes nothing away. It only stops the member adding more.
    fn set_limits(&mut self, member: MemberId, change: LimitsChange) -> Verdict {
        let slot = self.member(member).ok_or(Refusal::UnknownMember)?;
        let limits = self.members[slot].limits.with(change);
        require(member != MemberId::OPERATOR && limits.is_valid(), Refusal::InvalidLimit)?;
        self.members.edit(slot).limits = limits;
        Ok(())
    }

    fn open(&mut self, id: AccountId, owner: MemberId, currency: Currency) -> Verdict {
        require(id.0 != 0 && self.account(id).is_none(), Refusal::AccountExists)?;
        self.member(owner).ok_or(Refusal::UnknownMember)?;
        require_room(&self.accounts).and(require_room(&self.positions))?;
        self.supply(currency);
        let position = self.position(owner, currency);
        self.accounts.push(AccountRow::empty(id, owner, currency, position));
        Ok(())
    }

    fn set_blocked(&mut self, account: AccountId, debits: bool, credits: bool) -> Verdict {
        let status = AccountStatus::blocking(debits, credits);
        self.accounts.edit(self.unclosed(account)?).status = status;
        Ok(())
    }

    fn close(&mut self, account: AccountId) -> Verdict {
        let slot = self.unclosed(account)?;
        let AccountRow { balance, held, .. } = self.accounts[slot];
        require(balance == 0 && held == 0, Refusal::AccountNotEmpty)?;
        self.set_overdraft(account, Amount(0))?;
        self.accounts.edit(slot).status = AccountStatus::Closed;
        Ok(())
    }

    /// A cap below the member's present position stops its payments until others have paid it.
    fn set_cap(&mut self, member: MemberId, currency: Currency, cap: Option<Amount>) -> Verdict {
        self.member(member).ok_or(Refusal::UnknownMember)?;
        require_room(&self.positions)?;
        let slot = self.position(member, currency);
        self.positions.edit(slot).set_cap(cap);
        Ok(())
    }

    pub(super) fn unclosed(&self, id: AccountId) -> Result<Slot, Refusal> {
        let slot = self.account(id).ok_or(Refusal::UnknownAccount)?;
        require(self.accounts[slot].status != AccountStatus::Closed, Refusal::AccountClosed)?;
        Ok(slot)
    }
}
