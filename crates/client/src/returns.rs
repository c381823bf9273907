//! Giving back payments that the member has received.

use kestrel_types::{AccountId, Amount, MemberId, PaymentId, Reason, Return, ReturnOf, Transfer};

use crate::{Client, Credit, Decision, Error, Freshness, PaymentSearch};

/// A payment that the member has received, and so can return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Received {
    /// The member that made it.
    pub payer: MemberId,
    /// That member's id for it.
    pub id: PaymentId,
    /// The paying account.
    pub from: AccountId,
    /// The receiving account.
    pub to: AccountId,
    /// All that it brought, whatever has been returned since.
    pub amount: Amount,
}

impl Received {
    /// The return of `amount` of it.
    pub fn returning(self, amount: Amount, reason: Reason) -> Return {
        let (transfer, of) =
            (Transfer::new(self.to, self.from, amount), ReturnOf { payment_id: self.id, reason });
        Return { transfer, payer: self.payer, of }
    }
}

impl Credit {
    /// The payment, if it can be returned: one that has an id, and is not itself a return.
    pub fn returnable(&self) -> Option<Received> {
        let Self { to, amount, .. } = *self;
        let received =
            Received { payer: self.payer?, id: self.payment_id?, from: self.from?, to, amount };
        self.returns.is_none().then_some(received)
    }
}

impl Client {
    /// Sends a return under `id`, which is the return's own. It is as safe to repeat as [`pay`](Self::pay), and is
    /// [`Error::Conflict`] if a connector or a file has sent it under that UUID.
    pub fn return_payment(
        &self,
        id: PaymentId,
        returned: Return,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.claim_and_pay(id, returned.into())
    }

    /// The one payment of this id that the member has received. It is [`Error::NotFound`] if there is none, and
    /// [`Error::Invalid`] if there are several. Once any history is past retention, only a UETR needs no `payer`.
    pub async fn received(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        freshness: Freshness,
    ) -> Result<Received, Error> {
        let search = payer.into_iter().fold(PaymentSearch::by_id(id), PaymentSearch::sent_by);
        let found = self.find_payments(&search, freshness).await?;
        let mut all =
            found.entries.iter().flat_map(|it| &it.received).filter_map(Credit::returnable);
        let none = || match found.truncated_before {
            Some(_) => Error::TooOld,
            None => Error::NotFound(
                format!("this member has received no payment with the id {id}").into(),
            ),
        };
        let first = all.next().ok_or_else(none)?;
        let is_uetr = PaymentId::from_random(id.0) == id;
        if payer.is_none() && found.truncated_before.is_some() && !is_uetr {
            let detail = format!(
                "another member may have used the id {id} before the retained history: name the payer"
            );
            return Err(Error::Invalid(detail.into()));
        }
        all.try_fold(first, |sum, leg| {
            if (leg.from, leg.to) != (sum.from, sum.to) {
                let detail =
                    format!("several payments have the id {id}: name the payer, or the accounts");
                return Err(Error::Invalid(detail.into()));
            }
            Ok(Received { amount: Amount(sum.amount.0.saturating_add(leg.amount.0)), ..sum })
        })
    }
}
