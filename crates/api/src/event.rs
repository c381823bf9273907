//! Events, to and from the wire.

use kestrel_types::{AccountId, Amount, EventKind, HoldId, LedgerEvent, MemberId, Reference};

use crate::{Invalid, operation::currency, pb};

impl From<&LedgerEvent> for pb::Event {
    fn from(event: &LedgerEvent) -> Self {
        let transfer = pb::Transfer {
            from: event.from.0,
            to: event.to.0,
            amount: event.amount.0,
            reference: event.reference.text().unwrap_or_default().into(),
        };
        let mut wire = Self {
            payer: event.payer.0,
            transfer: Some(transfer),
            currency: event.currency.letters().map(char::from).iter().collect(),
            ..Self::default()
        };
        let kind = match event.kind {
            EventKind::HoldExpired(hold) => {
                wire.hold = Some(hold.0);
                pb::EventKind::HoldExpired
            }
        };
        Self { kind: kind.into(), ..wire }
    }
}

impl pb::Event {
    /// Checks and converts an event. The message around it gives its index.
    pub fn checked(&self, index: u32) -> Result<LedgerEvent, Invalid> {
        let kind = match self.kind() {
            pb::EventKind::HoldExpired => EventKind::HoldExpired(HoldId(self.hold())),
            pb::EventKind::Unspecified => return Err(Invalid("the kind of an event is unknown")),
        };
        let transfer = self.transfer.as_ref().ok_or(Invalid("an event needs a transfer"))?;
        Ok(LedgerEvent {
            index,
            kind,
            payer: MemberId(self.payer),
            payee: MemberId(self.payee.unwrap_or(self.payer)),
            from: AccountId(transfer.from),
            to: AccountId(transfer.to),
            amount: Amount(transfer.amount),
            currency: currency(&self.currency)?,
            reference: Reference::new(Some(&transfer.reference)),
        })
    }
}
