//! Open offers, to and from the wire.

use kestrel_types::{MemberId, OpenOffer, Reference, Timestamp, Transfer};

use crate::{Invalid, currency, payment_id, pb};

impl From<&OpenOffer> for pb::OpenOffer {
    fn from(it: &OpenOffer) -> Self {
        let reference = it.reference.text().unwrap_or_default().into();
        Self {
            payer: it.payer.0,
            payment_id: it.id.to_string(),
            payee: it.payee.0,
            transfer: Some(pb::Transfer {
                from: it.from.0,
                to: it.to.0,
                amount: it.amount.0,
                reference,
            }),
            currency: it.currency.to_string(),
            expires_us: it.expires.0,
        }
    }
}

impl TryFrom<pb::OpenOffer> for OpenOffer {
    type Error = Invalid;

    fn try_from(it: pb::OpenOffer) -> Result<Self, Invalid> {
        let Transfer { from, to, amount, reference } =
            it.transfer.ok_or(Invalid("an offer needs a transfer"))?.try_into()?;
        Ok(Self {
            payer: MemberId(it.payer),
            id: payment_id(&it.payment_id)?,
            payee: MemberId(it.payee),
            from,
            to,
            amount,
            currency: currency(&it.currency)?,
            reference: Reference::new(reference.as_deref()),
            expires: Timestamp(it.expires_us),
        })
    }
}
