//! The rows of one block. Each is whole, as far as the block can tell.

use std::collections::HashMap;

use kestrel_store::history::Movement;
use kestrel_types::{
    AccountId, Admin, Amount, Balance, BusinessDate, Currency, Details, Effect, EventKind,
    Executed, HoldId, LedgerEvent, MemberId, NoticeKind, OfferEnd, Operation, Outcome, PaymentId,
    Reason, Refusal, Subject, Transfer,
};

/// A payment, the beginning or the end of a reservation, a notice or a close. `docs/export.md` explains the columns.
#[derive(Clone, Copy, Default)]
pub(super) struct Row<'a> {
    pub(super) index: u32,
    pub(super) leg: u8,
    pub(super) kind: &'static str,
    pub(super) refusal: Option<Refusal>,
    pub(super) payer: Option<MemberId>,
    pub(super) payee: Option<MemberId>,
    pub(super) from: Option<AccountId>,
    pub(super) to: Option<AccountId>,
    pub(super) amount: Option<Amount>,
    pub(super) paid: Amount,
    pub(super) currency: Option<Currency>,
    pub(super) from_balance: Option<Balance>,
    pub(super) to_balance: Option<Balance>,
    pub(super) payment_id: Option<PaymentId>,
    pub(super) about: Option<PaymentId>,
    pub(super) hold: Option<HoldId>,
    pub(super) lifetime_ms: Option<u64>,
    pub(super) reason: Option<Reason>,
    pub(super) date: Option<BusinessDate>,
    pub(super) reference: Option<&'a str>,
    pub(super) details: Option<&'a Details>,
}

/// In the order of the log. Repeats have none, and neither have the operator's commands that move no money.
pub(super) fn of(block: &Executed) -> Vec<Row<'_>> {
    let accounts = block.openings.iter().map(|it| (it.account, (it.owner, it.balance))).collect();
    let mut rows = Rows { block, accounts, rows: Vec::with_capacity(block.effects.len()) };
    let mut events = block.events.iter().peekable();
    for ((index, effect), (client, request)) in (0..).zip(&block.effects).zip(block.body.requests())
    {
        let event = events.next_if(|it| it.index == index);
        match (event, *effect) {
            (Some(event), _) if event.kind.is_ending() => rows.add_end(event),
            // A library makes these claims unasked, so no book has them.
            _ if client.number == 0 && Subject::claimed_for(&request.operation).is_some() => {}
            (_, Effect::Recorded(outcome)) => {
                rows.add_request(index, client.member, &request.operation, outcome, event);
            }
            _ => {}
        }
    }
    events.for_each(|event| rows.add_end(event));
    let after_all =
        block.events.last().map_or(0, |it| it.index + 1).max(block.effects.len() as u32);
    let close = block.close.as_ref().map(|it| it.day.date);
    rows.rows.extend(close.map(|date| Row {
        index: after_all,
        kind: "close",
        date,
        ..Row::default()
    }));
    rows.rows
}

struct Rows<'a> {
    block: &'a Executed,
    /// The owner and the balance so far of each account that the block moves.
    accounts: HashMap<AccountId, (MemberId, Balance)>,
    rows: Vec<Row<'a>>,
}

impl<'a> Row<'a> {
    fn naming(self, transfer: &'a Transfer) -> Self {
        let Transfer { from, to, amount, ref reference } = *transfer;
        let reference = reference.as_deref();
        Self { from: Some(from), to: Some(to), amount: Some(amount), reference, ..self }
    }
}

impl<'a> Rows<'a> {
    fn add_request(
        &mut self,
        index: u32,
        sender: MemberId,
        operation: &'a Operation,
        outcome: Outcome,
        event: Option<&LedgerEvent>,
    ) {
        let refusal = if let Outcome::Refused(why) = outcome { Some(why) } else { None };
        let row = Row {
            index,
            refusal,
            payer: Some(sender),
            currency: self.currency(index, 0, refusal).or(operation.stated_currency()),
            payment_id: operation.payment_id(),
            details: operation.details(),
            ..Row::default()
        };
        let row = match operation.inner() {
            Operation::Transfer(_) => Row { kind: "transfer", ..row },
            Operation::Linked(_) => Row { kind: "linked", ..row },
            Operation::Confirm(it) => Row { kind: "confirm", hold: Some(it.id), ..row },
            Operation::Return(it) => Row {
                kind: "return",
                about: Some(it.of.payment_id),
                reason: Some(it.of.reason),
                ..row
            },
            Operation::Withdraw(_) => Row { kind: "withdrawal", ..row },
            Operation::Admin(admin) => match **admin {
                Admin::SettleNet { settlement: ref it, .. } => Row {
                    kind: "settlement",
                    payer: None,
                    currency: Some(it.currency),
                    date: Some(it.date),
                    ..row
                },
                _ if admin.issue().is_some() => Row { kind: "issue", payer: None, ..row },
                _ => return,
            },
            other => return self.rows.extend(unpaid(row, sender, other, event)),
        };
        for Movement { leg, from, to, amount, reference, .. } in Movement::of(operation) {
            let currency = self.currency(index, leg, refusal).filter(|_| leg > 0).or(row.currency);
            let (to, amount) = (Some(to).filter(|it| *it != AccountId::NONE), Some(amount));
            let row = Row { leg, from, to, amount, currency, reference, ..row };
            if refusal.is_some() { self.rows.push(row) } else { self.pay(row) }
        }
    }

    fn add_end(&mut self, event: &'a LedgerEvent) {
        let row = Row {
            index: event.index,
            kind: event.kind.code(),
            payer: Some(event.payer),
            payee: Some(event.payee),
            from: Some(event.from),
            to: Some(event.to),
            amount: Some(event.amount),
            currency: Some(event.currency),
            payment_id: event.kind.payment_id(),
            reference: event.reference.text(),
            ..Row::default()
        };
        match event.kind {
            EventKind::OfferEnded(_, OfferEnd::Accepted) => self.pay(row),
            EventKind::OfferEnded(_, OfferEnd::Rejected(reason)) => {
                self.rows.push(Row { reason: Some(reason), ..row });
            }
            EventKind::HoldExpired(id) => {
                self.rows.push(Row { hold: Some(id), payee: None, ..row })
            }
            _ => self.rows.push(row),
        }
    }

    /// Adds a row that has moved its amount.
    fn pay(&mut self, row: Row<'a>) {
        let paid = row.amount.unwrap_or_default();
        let mut change = |account: Option<AccountId>, by: fn(i64, u64) -> i64| {
            let (owner, balance) = self.accounts.get_mut(&account?)?;
            balance.0 = by(balance.0, paid.0);
            Some((*owner, *balance))
        };
        let (payer, from_balance) = change(row.from, i64::wrapping_sub_unsigned).unzip();
        let (payee, to_balance) = change(row.to, i64::wrapping_add_unsigned).unzip();
        self.rows.push(Row { paid, payer, payee, from_balance, to_balance, ..row });
    }

    /// The ledger notes the currency only of what has settled.
    fn currency(&self, index: u32, leg: u8, refusal: Option<Refusal>) -> Option<Currency> {
        self.block.currencies.of(index as usize, leg.into()).filter(|_| refusal.is_none())
    }
}

/// The row of a request that moves no money, even if it takes effect.
fn unpaid<'a>(
    row: Row<'a>,
    sender: MemberId,
    operation: &'a Operation,
    event: Option<&LedgerEvent>,
) -> Option<Row<'a>> {
    Some(match operation {
        Operation::Offer { transfer, lifetime_ms } => {
            let (payee, lifetime_ms) = (event.map(|it| it.payee), Some((*lifetime_ms).into()));
            Row { kind: "offer", payee, lifetime_ms, ..row.naming(transfer) }
        }
        Operation::Hold(it) => {
            let lifetime_ms = Some(it.lifetime_ms);
            Row { kind: "hold", hold: Some(it.id), lifetime_ms, ..row.naming(&it.transfer) }
        }
        Operation::Release(id) => Row { kind: "release", hold: Some(*id), currency: None, ..row },
        Operation::Notify(it) if row.refusal.is_none() => {
            let is_from_payer = it.payer == sender;
            let kind = match (it.kind, is_from_payer) {
                (NoticeKind::Inquiry, true) => "payer_inquiry",
                (NoticeKind::Inquiry, false) => "payee_inquiry",
                (NoticeKind::Information, true) => "payer_information",
                (NoticeKind::Information, false) => "payee_information",
                (kind, _) => kind.code(),
            };
            let (payer, payee, about) = (Some(it.payer), it.payee(sender), Some(it.payment_id));
            Row { kind, payer, payee, about, reason: it.reason, currency: None, ..row }
        }
        _ => return None,
    })
}
