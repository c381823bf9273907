//! Holds. One counts against the payer's funds and its member's cap from the start, so confirming
//! it can fail for neither.
//!
//! A member can time all its holds to expire at once, and releasing them would stop everybody for a
//! second. So a block releases only so many of each member's, and a member with any left *overdue*
//! has no request recorded. Its holds bind nobody else, so every payment is decided as if all had
//! been released on time.

use kestrel_types::{Confirm, HOLD_LIFETIME_MS_MAX, Hold, HoldId, MemberId, Refusal, Timestamp};

use super::{
    Guess, Rules, Verdict,
    payments::{Payment, require_open},
    require,
};
use crate::{rows::HoldRow, storage::Slot};

/// The most holds of one member that a block releases, which takes well under a beat. A ledger that
/// assures a member of fewer holds releases only that many.
const EXPIRIES_MAX: u32 = 256;

impl Rules<'_> {
    /// Releases holds whose time has come. A block does this before its first request.
    pub(crate) fn expire_holds(&mut self) {
        let holds = self.state.holds.slots();
        let each_max = self.limits.holds.assured.clamp(1, EXPIRIES_MAX);
        let share = |member| holds.due(member, self.now).take(each_max as usize);
        let mut due: Vec<_> = holds.members_due(self.now).flat_map(share).collect();
        due.sort_unstable();
        for (_, member, id) in due {
            self.end_hold(self.state.holds.slots().by_id[&(member, id)]);
        }
    }

    /// Whether the member has holds that have expired and are not yet released.
    #[inline]
    pub(crate) fn is_overdue(&self, member: MemberId) -> bool {
        let holds = self.state.holds.slots();
        holds.members_due(self.now).next().is_some() && holds.due(member, self.now).next().is_some()
    }

    pub(super) fn hold(&mut self, member: MemberId, hold: &Hold, guess: Guess) -> Verdict {
        require((1..=HOLD_LIFETIME_MS_MAX).contains(&hold.lifetime_ms), Refusal::InvalidLifetime)?;
        require(self.find_hold(member, hold.id).is_err(), Refusal::HoldExists)?;
        let Payment { from, to, amount } = self.check(member, &hold.transfer, guess)?;
        let (quota, total) = (self.limits.holds, self.state.holds.rows().len());
        let holds = &mut self.state.edit_member(member).holds;
        require(quota.admits_another(*holds, total), Refusal::TooManyHolds)?;

        *holds += 1;
        let expires = Timestamp(self.now.0.saturating_add(hold.lifetime_ms * 1000));
        self.state.holds.push(HoldRow { member, id: hold.id, from, to, amount, expires });
        self.reserve(Payment { from, to, amount });
        Ok(())
    }

    /// A refusal leaves the hold open.
    pub(super) fn confirm(&mut self, member: MemberId, confirm: &Confirm) -> Verdict {
        let Confirm { id, transfer } = confirm;
        require(transfer.amount.0 != 0, Refusal::ZeroAmount)?;
        let slot = self.find_hold(member, *id)?;
        let HoldRow { from, to, amount: held, .. } = self.state.holds[slot];
        let (payer, payee) = (&self.state.accounts[from], &self.state.accounts[to]);
        require((payer.id, payee.id) == (transfer.from, transfer.to), Refusal::HoldMismatch)?;
        let amount = i64::try_from(transfer.amount.0).ok().filter(|amount| *amount <= held);
        let amount = amount.ok_or(Refusal::ExceedsHold)?;
        require_open([payer, payee])?;

        self.end_hold(slot);
        self.pay(Payment { from, to, amount });
        Ok(())
    }

    pub(super) fn release(&mut self, member: MemberId, id: HoldId) -> Verdict {
        self.find_hold(member, id).map(|slot| self.end_hold(slot))
    }

    fn find_hold(&self, member: MemberId, id: HoldId) -> Result<Slot, Refusal> {
        self.state.holds.slots().by_id.get(&(member, id)).copied().ok_or(Refusal::UnknownHold)
    }

    fn end_hold(&mut self, slot: Slot) {
        let HoldRow { member, from, to, amount, .. } = self.state.holds[slot];
        self.state.holds.swap_remove(slot);
        self.state.edit_member(member).holds -= 1;
        self.reserve(Payment { from, to, amount: -amount });
    }

    fn reserve(&mut self, Payment { from, to, amount }: Payment) {
        let creditor = self.state.accounts[to].position;
        let payer = self.state.accounts.edit(from);
        payer.held += amount;
        if payer.position != creditor {
            self.state.positions.edit(payer.position).held += amount;
        }
    }
}
