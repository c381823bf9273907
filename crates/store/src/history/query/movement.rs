//! The payments that a settled request makes.

use kestrel_types::{AccountId, Amount, Operation};

/// Money that reached one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Movement<Text = Box<str>> {
    /// Its position among the payments of its request.
    pub leg: u8,
    /// The payer, or `None` if the operator issued the money.
    pub from: Option<AccountId>,
    /// The payee, or [`AccountId::NONE`] if the money was withdrawn.
    pub to: AccountId,
    /// How much.
    pub amount: Amount,
    /// The payer's reference.
    pub reference: Option<Text>,
}

impl<'a> Movement<&'a str> {
    /// What an operation moves if it settles.
    pub fn of(operation: &'a Operation) -> impl Iterator<Item = Self> {
        let payments = (0..=u8::MAX).zip(operation.payments()).map(|(leg, transfer)| Self {
            leg,
            from: Some(transfer.from),
            to: transfer.to,
            amount: transfer.amount,
            reference: transfer.reference.as_deref(),
        });
        let funding = match operation.inner() {
            Operation::Admin(admin) => admin.issue().map(|(to, amount, reference)| Self {
                leg: 0,
                from: None,
                to,
                amount,
                reference,
            }),
            Operation::Withdraw(it) => Some(Self {
                leg: 0,
                from: Some(it.account),
                to: AccountId::NONE,
                amount: it.amount,
                reference: Some(&*it.reference).filter(|text| !text.is_empty()),
            }),
            _ => None,
        };
        payments.chain(funding)
    }

    pub(in crate::history) fn into_owned(self) -> Movement {
        let Self { leg, from, to, amount, reference } = self;
        Movement { leg, from, to, amount, reference: reference.map(Box::from) }
    }
}
