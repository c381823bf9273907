//! Notices. One changes no table but that of the ids, and makes an event for its reader.

use kestrel_types::{MemberId, Notice, PaymentId, Refusal};

use super::{Rules, Verdict, require};

impl Rules<'_> {
    /// Every refusal is the same, so that none says anything of other members' payments.
    #[cold]
    pub(super) fn notify(
        &mut self,
        sender: MemberId,
        id: Option<PaymentId>,
        notice: &Notice,
    ) -> Verdict {
        let id = id.ok_or(Refusal::UnknownPayment)?;
        let is_party = notice.payee(sender).is_some() && self.state.member(notice.to).is_some();
        require(is_party, Refusal::UnknownPayment)?;
        self.require_payment(self.original, (notice.payer, notice.payment_id))?;
        self.events.push(notice.event(self.index, sender, id));
        Ok(())
    }
}
