//! The payments that a settled request makes.

use kestrel_types::{AccountId, Admin, Amount, Operation};

/// Money that reached one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Movement<Text = Box<str>> {
    /// Its position among the payments of its request.
    pub leg: u8,
    /// The payer, or `None` if the operator issued the money.
    pub from: Option<AccountId>,
    /// The payee.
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
        let issue = if let Operation::Admin(admin) = operation.inner()
            && let Admin::Issue { account, amount } = **admin
        {
            Some(Self { leg: 0, from: None, to: account, amount, reference: None })
        } else {
            None
        };
        payments.chain(issue)
    }

    pub(in crate::history) fn into_owned(self) -> Movement {
        let Self { leg, from, to, amount, reference } = self;
        Movement { leg, from, to, amount, reference: reference.map(Box::from) }
    }
}
