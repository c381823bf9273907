//! Taking a receipt as the evidence of a payment that is past retention.

use kestrel_api::{Invalid, Problem, ProblemCode, json, pb};
use kestrel_store::history::ProvenPayment;
use kestrel_types::{Content, Fact, MemberId, MemberKey, Receipt};
use prost::Message;

use super::{History, Service, access::View};
use crate::decoding::decoded;

impl Service {
    pub(crate) async fn present_receipt(
        &self,
        key: &MemberKey,
        request: pb::PresentReceiptRequest,
    ) -> Result<pb::PresentReceiptResponse, Problem> {
        self.screen(key).await?;
        let receipt = decoded(|| read(request))?;
        let place = receipt.place();
        // A replica that lags might know neither the floor nor the last recovery.
        let height = self.view(key, None, |view: View<'_>| Ok(view.height())).await?;
        let timeline = self.gateway.current_status().timeline.clone();
        let keys = (*self.gateway.keys()).clone().in_timeline(Some(timeline));
        let check = move |_: &History| Ok(receipt.verify(&keys).map(|fact| (receipt, fact)));
        let (receipt, fact) = self.look_up(key, height, check).await?.map_err(|why| {
            Problem::new(ProblemCode::Invalid, format!("the receipt proves nothing: {why}"))
        })?;

        let (member, mut payments) = (key.identity.member, payments_of(&receipt, fact));
        let add_payees = move |view: View<'_>| {
            payments.retain_mut(|it| {
                let owner = view.state.account(it.to).map(|account| account.owner);
                owner
                    .inspect(|owner| it.payee = *owner)
                    .is_some_and(|payee| [it.payer, payee].contains(&member))
            });
            Ok(payments)
        };
        let payments = self.view_from(key, Some(height.0), add_payees).await?;
        if payments.is_empty() {
            return Err(Invalid("the receipt shows no payment or offer that has an id, and that this member is a party to").into());
        }
        let history = self.gateway.history();
        let is_past_retention = place.height < history.oldest();
        payments
            .into_iter()
            .filter(|_| is_past_retention)
            .for_each(|it| history.present(member, it));
        Ok(pb::PresentReceiptResponse { is_past_retention })
    }
}

fn read(request: pb::PresentReceiptRequest) -> Result<Receipt, Problem> {
    let wire = match (request.encoded, request.json) {
        (Some(bytes), None) => pb::Receipt::decode(&bytes[..]).map_err(|it| it.to_string()),
        (None, Some(text)) => json::decode_text(text.as_bytes()).map_err(|it| it.to_string()),
        _ => return Err(Invalid("give the receipt as either `encoded` or `json`").into()),
    };
    let malformed =
        |why| Problem::new(ProblemCode::Invalid, format!("the receipt is malformed: {why}"));
    Ok(wire.map_err(malformed)?.try_into()?)
}

/// As the history would find them: a link's transfers between the same two accounts count as one payment. Their
/// payees are yet to be looked up.
fn payments_of(receipt: &Receipt, fact: Fact) -> Vec<ProvenPayment> {
    let (payer, id, is_return) = match &receipt.content {
        Content::Event(event) => (event.payer, event.kind.payment_id(), false),
        Content::Whole(operation, _) => {
            (receipt.member, receipt.payment_id.map(|it| it.0), operation.as_return().is_some())
        }
        Content::Link(_) => (receipt.member, receipt.payment_id.map(|it| it.0), false),
    };
    let (legs, is_returnable) = match fact {
        Fact::Settled(legs) | Fact::PartlyHidden { shown: legs, .. } => (legs, !is_return),
        Fact::Offered { payment, .. } => (vec![payment], false),
        Fact::Unpaid(event) => (vec![event.payment()], false),
        _ => return Vec::new(),
    };
    let Some(id) = id else { return Vec::new() };
    let (date, mut payments) = (receipt.finality.header.time, Vec::<ProvenPayment>::new());
    for kestrel_types::Transfer { from, to, amount, .. } in legs.into_iter().map(|it| it.transfer) {
        match payments.iter_mut().find(|it| (it.from, it.to) == (from, to)) {
            Some(earlier) => earlier.amount.0 = earlier.amount.0.saturating_add(amount.0),
            None => {
                let payee = MemberId::OPERATOR;
                payments.push(ProvenPayment {
                    payer,
                    id,
                    payee,
                    from,
                    to,
                    amount,
                    date,
                    is_returnable,
                });
            }
        }
    }
    payments
}
