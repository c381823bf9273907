//! Returning a payment that the voters no longer have, or giving notice about it.

use futures_util::future::join_all;
use kestrel_api::pb;
use kestrel_types::{MemberId, PaymentId, Receipt};
use prost::Message;

use crate::{Client, Error, Freshness, PaymentSearch, call::ledger};

impl Client {
    /// Finds the member's payment of this payer and id, and [presents](Self::present) its receipt. Once it is past
    /// retention, only an observer that has the archive finds it.
    pub async fn present_payment(&self, payer: MemberId, id: PaymentId) -> Result<(), Error> {
        let search = PaymentSearch::by_id(id).sent_by(payer);
        let found = self.find_payments(&search, Freshness::Session).await?;
        // The payment's returns are found too.
        let entries = found.entries.iter().filter(|it| match &it.sent {
            Some(sent)
                if sent.member == payer && sent.request.operation.payment_id() == Some(id) =>
            {
                true
            }
            _ => it.received.iter().any(|it| (it.payer, it.payment_id) == (Some(payer), Some(id))),
        });
        // An accepted offer's last place is the one that paid.
        let last = entries.map(|it| it.place).chain(found.events.iter().map(|it| it.place)).max();
        let none =
            || Error::NotFound(format!("this member has no payment {id} of member {payer}").into());
        self.present(&self.receipt(last.ok_or_else(none)?).await?.1).await
    }

    /// Shows the voters the receipt of a payment that is past retention, so that the member's next return or notice of
    /// it is not [too old](Error::TooOld). It succeeds if any takes it, and waits up to the deadline for one that is down.
    pub async fn present(&self, receipt: &Receipt) -> Result<(), Error> {
        let encoded = Some(pb::Receipt::from(receipt).encode_to_vec());
        let request = pb::PresentReceiptRequest { encoded, json: None };
        let show = async |client: Client| {
            client
                .call(request.clone(), |to, it| async { ledger(to).present_receipt(it).await })
                .await
        };
        if !show(self.clone()).await?.is_past_retention {
            return Ok(());
        }
        let voters = self.profile().voters().ids();
        let mut answers = join_all(voters.iter().map(|id| show(self.pinned(id)))).await;
        answers.sort_by_key(Result::is_err);
        answers.swap_remove(0).map(drop)
    }
}
