//! The payments that a settled request makes.

use kestrel_types::{AccountId, Admin, Amount, Details, Executed, Operation, PaymentId, ReturnOf};

/// Money that reached one account.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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
    /// The payer's id for the payment.
    pub payment_id: Option<PaymentId>,
    /// The payment that it gives back, if it is a return.
    pub returns: Option<ReturnOf>,
    /// The payment's details, in a feed's transfer or return, or in a statement that asks for them.
    pub details: Option<Details>,
}

impl<'a> Movement<&'a str> {
    /// What an operation names as moving if it settles. An acceptance names nothing: see [`Self::at`].
    pub fn of(operation: &'a Operation) -> impl Iterator<Item = Self> {
        let payment_id = operation.payment_id();
        let returns = operation.as_return().map(|it| it.of);
        let new = move |from, to, amount, reference| Self {
            leg: 0,
            from,
            to,
            amount,
            reference,
            payment_id,
            returns,
            details: None,
        };
        let payments = (0..=u8::MAX).zip(operation.payments()).map(move |(leg, it)| Self {
            leg,
            ..new(Some(it.from), it.to, it.amount, it.reference.as_deref())
        });
        let funding = match operation.inner() {
            Operation::Admin(admin) => match **admin {
                Admin::SettleNet { settlement: ref it, account } => {
                    let (from, to) = if it.amount.0 > 0 {
                        (None, account)
                    } else {
                        (Some(account), AccountId::NONE)
                    };
                    let reference = Some(&*it.reference).filter(|text| !text.is_empty());
                    Some(new(from, to, Amount(it.amount.0.unsigned_abs()), reference))
                }
                _ => admin.issue().map(|(to, amount, text)| new(None, to, amount, text)),
            },
            Operation::Withdraw(it) => {
                let reference = Some(&*it.reference).filter(|text| !text.is_empty());
                Some(new(Some(it.account), AccountId::NONE, it.amount, reference))
            }
            _ => None,
        };
        payments.chain(funding)
    }

    /// What was moved by `operation`, which settled at this index of a block.
    pub fn at(
        block: &'a Executed,
        index: u32,
        operation: &'a Operation,
    ) -> impl Iterator<Item = Self> {
        let accepted = matches!(operation, Operation::Accept { .. }).then(|| block.event(index));
        Self::of(operation).chain(accepted.flatten().map(|event| Self {
            leg: 0,
            from: Some(event.from),
            to: event.to,
            amount: event.amount,
            reference: event.reference.text(),
            payment_id: event.kind.payment_id(),
            returns: None,
            details: None,
        }))
    }

    pub(in crate::history) fn into_owned(self, details: Option<Details>) -> Movement {
        let Self { leg, from, to, amount, reference, payment_id, returns, .. } = self;
        let reference = reference.map(Box::from);
        Movement { leg, from, to, amount, reference, payment_id, returns, details }
    }
}
