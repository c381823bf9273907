//! The directory of members, and the payments that a member has chosen to refuse.
//!
//! Such a payment is refused as any other that its payee cannot take, which clients of every release know.

use kestrel_types::{AccountId, Bic, MemberId, Presence, PresenceChange, Refusal};

use super::{Rules, Verdict, payments::Payment, require};
use crate::{rows::MemberRow, state::State, storage::Slot};

impl Rules<'_> {
    /// Whether the payee can be paid, and takes money that it has not accepted.
    #[inline(always)]
    pub(super) fn takes_transfer(&self, Payment { from, to, .. }: Payment) -> bool {
        to.is_some_and(|to| !self.presence_of_payee(from, to).offers_only)
    }

    /// A member refuses none of its own payments.
    #[inline(always)]
    pub(crate) fn presence_of_payee(&self, from: Slot, to: Slot) -> Presence {
        let State { accounts, members, .. } = &*self.state;
        let restricted = &members.slots().restricted;
        if restricted.is_empty() || accounts[from].owner == accounts[to].owner {
            return Presence::default();
        }
        restricted.get(&accounts[to].owner).copied().unwrap_or_default()
    }
}

impl State {
    pub(super) fn set_bic(
        &mut self,
        member: MemberId,
        bic: Option<Bic>,
        account: Option<AccountId>,
    ) -> Verdict {
        let slot = self.member(member).ok_or(Refusal::UnknownMember)?;
        let is_taken = |row: &MemberRow| bic.is_some() && row.bic == bic && row.id != member;
        require(!self.members.rows().iter().any(is_taken), Refusal::BicTaken)?;
        let is_own = |id| self.account(id).is_some_and(|it| self.accounts[it].owner == member);
        require(account.is_none_or(is_own), Refusal::UnknownAccount)?;
        let row = self.members.edit(slot);
        (row.bic, row.account) = (bic, account);
        Ok(())
    }

    pub(super) fn set_presence(&mut self, member: MemberId, change: PresenceChange) -> Verdict {
        let slot = self.member(member).ok_or(Refusal::UnknownMember)?;
        let row = self.members[slot].clone();
        self.members.replace(slot, MemberRow { presence: row.presence.with(change), ..row });
        Ok(())
    }
}
