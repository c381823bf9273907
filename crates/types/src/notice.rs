//! Notices: what one party to a payment tells the other about it. They move no money.
//!
//! A notice takes the same [evidence](crate::Evidence) as a return, so only the two members of a payment can send
//! one about it. Its reader therefore need not look the payment up before it believes who is speaking.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Currency, EventKind, LedgerEvent, MemberId, Operation, PaymentId, Reason,
    Reference,
};

/// A message to the other party of a payment that has settled, or of an offer that was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The member that is told.
    pub to: MemberId,
    /// The member that made the payment: the sender, or `to`.
    pub payer: MemberId,
    /// That member's id for it.
    pub payment_id: PaymentId,
    /// What is asked or said.
    pub kind: NoticeKind,
    /// An ISO 20022 reason code, such as `DUPL`.
    pub reason: Option<Reason>,
}

/// What a [`Notice`] asks or says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NoticeKind {
    /// The payer asks for its money back, as in a camt.056. The payee agrees with a [return](crate::Return).
    Recall,
    /// The payee declines a recall, as in a camt.029.
    RecallRefusal,
    /// Either asks about the payment, as in a pacs.028.
    Inquiry,
    /// Either says more about it.
    Information,
}

/// What a notice's event repeats of it. It is no larger than the other kinds of event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeSummary {
    payment_id: PaymentId,
    kind: NoticeKind,
    reason: Option<Reason>,
    is_from_payer: bool,
}

impl NoticeKind {
    /// In the order of their numbers.
    pub const ALL: [Self; 4] =
        [Self::Recall, Self::RecallRefusal, Self::Inquiry, Self::Information];

    /// Its number in signed bytes and on the wire, from 1.
    pub fn number(self) -> u8 {
        self as u8 + 1
    }

    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Recall => "recall",
            Self::RecallRefusal => "recall_refusal",
            Self::Inquiry => "inquiry",
            Self::Information => "information",
        }
    }
}

impl fmt::Display for NoticeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.code())
    }
}

impl FromStr for NoticeKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let kind = Self::ALL.into_iter().find(|kind| kind.code() == text);
        kind.ok_or("a notice is a recall, a recall_refusal, an inquiry or information")
    }
}

impl Notice {
    /// The member that the payment must have gone to. `None` means that no payment would let `sender` send this.
    pub fn payee(&self, sender: MemberId) -> Option<MemberId> {
        let is_from_payer = self.payer == sender;
        let suits_sender = match self.kind {
            NoticeKind::Recall => is_from_payer,
            NoticeKind::RecallRefusal => !is_from_payer,
            NoticeKind::Inquiry | NoticeKind::Information => true,
        };
        let is_between_parties = self.to != sender && (is_from_payer || self.payer == self.to);
        (suits_sender && is_between_parties).then_some(if is_from_payer { self.to } else { sender })
    }

    /// The event that tells of it, once `sender` has sent it under `id` at this index of a block.
    pub fn event(&self, index: u32, sender: MemberId, id: PaymentId) -> LedgerEvent {
        let Self { to, payer, payment_id, kind, reason } = *self;
        let summary = NoticeSummary { payment_id, kind, reason, is_from_payer: payer == sender };
        LedgerEvent {
            index,
            kind: EventKind::Notified(summary),
            payer: sender,
            payee: to,
            from: AccountId::NONE,
            to: AccountId::NONE,
            amount: Amount(0),
            currency: Currency::try_from(*b"XXX").expect("ISO 4217 has it for no currency"),
            reference: Reference::new(Some(&id.to_string())),
        }
    }
}

impl LedgerEvent {
    /// The sender, the sender's id for the notice, and the notice, if the event tells of one.
    pub fn notice(&self) -> Option<(MemberId, PaymentId, Notice)> {
        let EventKind::Notified(summary) = self.kind else { return None };
        let NoticeSummary { payment_id, kind, reason, is_from_payer } = summary;
        let (sender, to) = (self.payer, self.payee);
        let payer = if is_from_payer { sender } else { to };
        // Text that is no UUID can only be the nil id, which no gateway admits.
        let id = self.reference.text()?.parse().unwrap_or_default();
        Some((sender, id, Notice { to, payer, payment_id, kind, reason }))
    }
}

impl Operation {
    /// The notice, if it is one.
    #[inline]
    pub fn as_notice(&self) -> Option<&Notice> {
        if let Self::Notify(it) = self.inner() { Some(it) } else { None }
    }

    /// Whether it is a notice or has details. Rules before 4 take neither.
    #[inline]
    pub fn has_message(&self) -> bool {
        matches!(self.without_id(), Self::Detailed(_) | Self::Notify(_))
    }
}

impl From<Notice> for Operation {
    fn from(it: Notice) -> Self {
        Self::Notify(Box::new(it))
    }
}

#[cfg(test)]
mod tests {
    use super::{NoticeKind::*, *};

    #[test]
    fn only_a_party_in_the_right_role_has_a_payee_and_its_event_gives_the_notice_back() {
        let (sender, id) = (MemberId(1), PaymentId([9; 16]));
        for (to, payer, kind, payee) in [
            (2, 1, Recall, Some(2)),
            (2, 2, Recall, None),
            (2, 1, RecallRefusal, None),
            (2, 2, RecallRefusal, Some(1)),
            (2, 1, Inquiry, Some(2)),
            (2, 2, Information, Some(1)),
            (2, 3, Information, None),
            (2, 3, RecallRefusal, None),
            (1, 1, Inquiry, None),
        ] {
            let (payment_id, reason) = (PaymentId([7; 16]), "DUPL".parse().ok());
            let sent =
                Notice { to: MemberId(to), payer: MemberId(payer), payment_id, kind, reason };
            assert_eq!(sent.payee(sender), payee.map(MemberId), "{sent:?}");
            if payee.is_some() {
                assert_eq!(sent.event(0, sender, id).notice(), Some((sender, id, sent)));
            }
        }
    }

    #[test]
    fn notices_make_no_event_larger() {
        assert_eq!(size_of::<EventKind>(), 24);
    }
}
