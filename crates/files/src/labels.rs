//! What messages call a payment. Its payer chose the texts, so each is kept only in the form in which an answer is
//! read, and only if an answer that repeats it leads to that payment and to no other.

use kestrel_types::{Details, PaymentId};
use serde_json::Value;

use crate::{
    Names,
    details::Ids,
    ids,
    write::{identifier, uetr, unhyphenated},
};

/// The names of a payment, and of the message that its payer made it with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Labels {
    pub(crate) message_id: Option<String>,
    pub(crate) names: Names,
}

impl Labels {
    /// Those in a payment's details. Its `reference` stands in for an `EndToEndId`.
    pub(crate) fn of(
        id: Option<PaymentId>,
        details: Option<&Details>,
        reference: Option<&str>,
    ) -> Self {
        let Ids { message, payment, .. } = Ids::of(details);
        let names = Names {
            instruction: text(&payment["InstrId"]),
            end_to_end: text(&payment["EndToEndId"]).or_else(|| label(reference?)),
            transaction: transaction_id(&payment["TxId"], id),
        };
        Self { message_id: text(&message), names }
    }

    /// Those of a return, whose `RtrId` stands as its `TxId`.
    pub(crate) fn of_return(details: Option<&Details>) -> Self {
        let Ids { message, of_return, .. } = Ids::of(details);
        let names = Names { transaction: text(&of_return), ..Names::default() };
        Self { message_id: text(&message), names }
    }
}

/// The `TxId` of the payment `id`. Beside a UETR the `stated` one is only a remark, since the UETR names the payment.
/// A payment with no id cannot be answered, so any `TxId` would lead to another.
pub(crate) fn transaction_id(stated: &Value, id: Option<PaymentId>) -> Option<String> {
    let (stated, id) = (text(stated), id?);
    let leads_to_it = stated.as_deref().and_then(ids::of_transaction) == Some(id);
    if leads_to_it || uetr(id).is_some() { stated } else { Some(unhyphenated(id)) }
}

/// A text as it is written in an identifier, and as that is read back.
pub(crate) fn label(text: &str) -> Option<String> {
    identifier(text.trim())
}

fn text(element: &Value) -> Option<String> {
    label(element.as_str()?)
}
