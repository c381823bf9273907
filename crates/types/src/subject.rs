//! One instruction has a different payment id in each way of sending it, and no released id can change.
//!
//! A library, a command and CSV use a UUID as it is and hash a text. The connector and ISO 20022 hash a text with a
//! prefix, and any name of a return or a notice with its payment. So each way first *claims* the other ways' ids, its
//! *aliases*, by transfers of nothing, which the ledger refuses and records. See `journal/decisions/aliases.md`.

use std::sync::LazyLock;

use crate::{AccountId, Amount, NoticeKind, Operation, PaymentId, Transfer};

/// What an instruction is, apart from the name that its sender gives it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Subject {
    /// A transfer or an offer.
    #[default]
    Payment,
    /// A return of the payment with this id.
    Return(PaymentId),
    /// A notice about the payment with this id.
    Notice(NoticeKind, PaymentId),
}

impl Subject {
    /// That of an operation which a connector or a file could send too.
    pub fn of(operation: &Operation) -> Option<Self> {
        match operation.inner() {
            Operation::Transfer(_) | Operation::Linked(_) | Operation::Offer { .. } => {
                Some(Self::Payment)
            }
            Operation::Return(it) => Some(Self::Return(it.of.payment_id)),
            Operation::Notify(it) => {
                matches!(it.kind, NoticeKind::Recall | NoticeKind::RecallRefusal)
                    .then_some(Self::Notice(it.kind, it.payment_id))
            }
            _ => None,
        }
    }

    /// The id that a library, a command or CSV gives the instruction with this name.
    pub fn bare_id(name: &str) -> PaymentId {
        name.parse().unwrap_or_else(|_| PaymentId::from_name(name))
    }

    /// The id that ISO 20022 gives it. **This must never change.**
    pub fn message_id(self, name: &str) -> PaymentId {
        let hashed = match self {
            Self::Payment => match name.parse() {
                Ok(uuid) => return uuid,
                Err(_) => format!("transaction\0{name}"),
            },
            Self::Return(payment) => format!("return\0{payment}\0{name}"),
            Self::Notice(kind, payment) => format!("notice\0{}\0{payment}\0{name}", kind.number()),
        };
        PaymentId::from_name(&hashed)
    }

    /// Every id that any release derives from this name, once each. The first is the [bare](Self::bare_id) one.
    pub fn ids(self, name: &str) -> Vec<PaymentId> {
        let mut spellings = vec![name.to_owned()];
        if let (Ok(uuid), false) = (name.parse::<PaymentId>(), self == Self::Payment) {
            let lower = [uuid.to_string().replace('-', ""), uuid.to_string()];
            spellings.extend(lower.into_iter().flat_map(|it| [it.to_uppercase(), it]));
        }
        let mut ids = vec![Self::bare_id(name)];
        for id in spellings.iter().map(|it| self.message_id(it)) {
            ids.extend((!ids.contains(&id)).then_some(id));
        }
        ids
    }

    /// The alias that a return or a notice has if its sender is given only the hash of this text, as if it were a UUID.
    /// Unlike that hash, it is unique to the payment, so a way that has the text can claim it.
    pub fn alias_of_hash(self, text: &str) -> PaymentId {
        self.message_id(&PaymentId::from_name(text).to_string())
    }

    /// The claim on an alias of the instruction that is sent under `own`. **This must never change.**
    pub fn claim(self, own: PaymentId) -> Operation {
        let reference = format!("alias {own} {}", self.tag());
        let nothing = Transfer::new(AccountId(0), AccountId(0), Amount(0));
        Operation::Transfer(Transfer { reference: Some(reference.into()), ..nothing })
    }

    /// If `operation` is a claim on an alias, the id under which its instruction is sent.
    pub fn claimed_for(operation: &Operation) -> Option<PaymentId> {
        claim_words(operation)?.next()?.parse().ok()
    }

    /// Whether `operation` is a return or a notice, or a claim for one.
    #[inline]
    pub fn is_sequel(operation: &Operation) -> bool {
        static PAYMENT_TAG: LazyLock<String> = LazyLock::new(|| Subject::Payment.tag());
        match operation.inner() {
            Operation::Return(_) | Operation::Notify(_) => true,
            Operation::Transfer(it) if it.amount == Amount(0) => {
                let words = it.reference.as_deref().and_then(|it| it.strip_prefix("alias "));
                words.and_then(|it| it.split_once(' ')).is_some_and(|(_, tag)| tag != *PAYMENT_TAG)
            }
            _ => false,
        }
    }

    /// Whether what is `recorded` under an alias may be this very instruction, or is its claim. A bare id can also be
    /// that of something else, and then no way can send this instruction under it.
    pub fn is_rival(self, recorded: &Operation) -> bool {
        match claim_words(recorded).and_then(|mut words| words.nth(1)) {
            Some(tag) => tag == self.tag(),
            None => Self::of(recorded) == Some(self),
        }
    }

    fn tag(self) -> String {
        self.message_id("").to_string()[..13].into()
    }
}

/// The words of a claim's reference after the first. `uetr` begins the claim on the `TxId` beside a UETR.
fn claim_words(operation: &Operation) -> Option<impl Iterator<Item = &str>> {
    let Operation::Transfer(Transfer { from: AccountId(0), amount: Amount(0), reference, .. }) =
        operation.inner()
    else {
        return None;
    };
    let mut words = reference.as_deref()?.split(' ');
    matches!(words.next()?, "alias" | "uetr").then_some(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    const UUID: &str = "7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11";

    #[test]
    fn every_spelling_of_a_uuid_has_the_ids_of_the_others() {
        let subject = Subject::Return(PaymentId::from_name("paid"));
        let bare = UUID.replace('-', "");
        let spellings = [UUID.into(), UUID.to_uppercase(), bare.to_uppercase(), bare];
        for (name, other) in spellings.iter().flat_map(|a| spellings.iter().map(move |b| (a, b))) {
            assert_eq!(subject.ids(name).len(), 5);
            assert!(subject.ids(name).contains(&subject.message_id(other)));
        }
        assert_eq!(Subject::Payment.ids(UUID), [UUID.parse().unwrap()]);
    }

    #[test]
    fn a_claim_never_changes_and_is_the_rival_of_its_own_subject_alone() {
        let own = UUID.parse().unwrap();
        let subjects =
            [Subject::Payment, Subject::Return(own), Subject::Notice(NoticeKind::Recall, own)];
        for (subject, tag) in
            subjects.into_iter().zip(["22dcc2f1-f9d2", "c3538f71-a7cf", "d520030a-1e41"])
        {
            let claim = subject.claim(own);
            assert_eq!(claim.transfers()[0].reference, Some(format!("alias {UUID} {tag}").into()));
            assert_eq!(Subject::claimed_for(&claim), Some(own));
            assert_eq!(subjects.map(|it| it.is_rival(&claim)), subjects.map(|it| it == subject));
        }
    }
}
