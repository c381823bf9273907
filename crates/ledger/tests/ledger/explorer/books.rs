//! The operator's own books, and the central bank's.

use std::collections::BTreeMap;

use kestrel_ledger::{FinalState, Position};
use kestrel_types::{SettlementModel::*, *};

/// How many kinds of step [`Books::seen`] counts.
pub(super) const KINDS: usize = 11;

/// A member's *own money* is the sum of its balances and its net debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Invariant {
    BalancesMatchTheRequests,
    TrialBalanceAddsUp,
    DaysFollowOn,
    /// In a net currency, nobody's own money is below zero.
    ShortfallIsInTheNetDebit,
    PrefundedIsWithinOverdrafts,
    /// A member whose account older rules left beyond its overdraft pays others no more than all its accounts have.
    PaidOutCreditIsNotSpent,
    /// No request, close or change of model does it.
    NothingPassesACap,
    ModelChangesAfterSettlement,
    OperatorPaysOutOnlyWithdrawals,
    ReturnsAreWithinTheirPayment,
    BlockedAccountsPayNothing,
    PrefundedCloseFreesCaps,
    /// What the central bank has paid for one close is recorded before the next.
    EveryPayoutIsRecorded,
    SettlementMovesTheBalance,
}
use Invariant::*;

pub(super) type Holder = (MemberId, Currency);

#[derive(Default)]
pub(super) struct AccountBook {
    pub(super) balance: i128,
    /// The highest overdraft that it has had.
    granted: i128,
    overdraft: i128,
    is_blocked: bool,
}

#[derive(Default)]
struct PositionBook {
    last: Option<Position>,
    /// The highest in the block.
    cap: Option<Amount>,
    /// What is left of the net debit at the last close.
    due: i128,
    sent: u128,
    received: u128,
    closing: Option<PositionTotals>,
    /// What older rules have left it short.
    shortfall: i128,
    /// Whether they have left one of its prefunded accounts beyond its overdraft, and no close has found that covered.
    is_short: bool,
    exposure: i128,
}

pub(super) struct Reservation {
    pub(super) transfer: Transfer,
    day: u64,
}

#[derive(Default)]
pub(super) struct Books {
    pub(super) accounts: BTreeMap<AccountId, AccountBook>,
    positions: BTreeMap<Holder, PositionBook>,
    models: BTreeMap<Currency, SettlementModel>,
    pub(super) holds: BTreeMap<HoldId, Reservation>,
    pub(super) offers: BTreeMap<PaymentId, Reservation>,
    /// Each with what is left to return of it.
    pub(super) payments: BTreeMap<PaymentId, (Transfer, Original, i128)>,
    /// What the central bank has collected, or below zero paid, and the ledger has yet to record.
    pub(super) unrecorded: BTreeMap<Holder, i64>,
    suspended: BTreeMap<MemberId, bool>,
    pub(super) last_close: LastClose,
    pub(super) height: Height,
    /// With the first height at which each broke.
    pub(super) broken: BTreeMap<Invariant, Height>,
    pub(super) seen: BTreeMap<&'static str, u64>,
}

/// An account's id is its member, its currency's place in this list, and a digit of its own.
pub(super) fn currencies() -> [Currency; 2] {
    [Currency::EUR, "USD".parse().unwrap()]
}

pub(super) fn holder(account: AccountId) -> Holder {
    (MemberId(account.0 / 100), currencies()[account.0 as usize / 10 % 10])
}

impl Books {
    fn expect(&mut self, invariant: Invariant, holds: bool) {
        if !holds {
            self.broken.entry(invariant).or_insert(self.height);
        }
    }

    fn count(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn account(&mut self, id: AccountId) -> &mut AccountBook {
        self.accounts.entry(id).or_default()
    }

    fn position(&mut self, holder: Holder) -> &mut PositionBook {
        self.positions.entry(holder).or_default()
    }

    /// Accepts the debts that older rules have caused, so that only new ones count.
    pub(super) fn inherit(&mut self, state: &FinalState<'_>) {
        for account in state.accounts(0) {
            if self.models.get(&account.currency) != Some(&Net) {
                let book = self.account(account.id);
                book.granted = book.granted.max(i128::from(account.held.0) - book.balance);
            }
            let is_prefunded = self.models.get(&account.currency) == Some(&Prefunded);
            self.position(holder(account.id)).is_short |= is_prefunded && is_beyond(&account);
        }
        for book in self.positions.values_mut() {
            book.shortfall = -own_money(&book.last.unwrap()).min(0);
        }
        self.broken.clear();
    }

    /// Follows a block, after which the ledger is in `state`.
    pub(super) fn follow(&mut self, executed: &Executed, state: &FinalState<'_>) {
        self.height = executed.header.height;
        let (mut withdrawn, mut is_closing) = (Vec::new(), false);
        let expiries = executed.events.iter().filter(|it| it.kind.is_ending());
        for event in expiries.filter(|it| it.index as usize >= executed.effects.len()) {
            match event.kind {
                EventKind::HoldExpired(id) => _ = self.holds.remove(&id),
                kind => _ = self.offers.remove(&kind.payment_id().unwrap()),
            }
        }
        for ((_, request), effect) in executed.body.requests().zip(&executed.effects) {
            let (operation, Effect::Recorded(outcome)) = (&request.operation, *effect) else {
                continue;
            };
            let offer = operation.answer().and_then(|(_, id, _)| self.offers.remove(&id));
            match operation.inner() {
                _ if outcome != Outcome::Settled => {}
                Operation::Admin(admin) => self.administer(admin, &mut is_closing),
                Operation::Accept { .. } => self.pay_reserved(&offer.unwrap(), None),
                Operation::Withdraw(it) => {
                    self.debit(it.account, it.amount);
                    withdrawn.push((it.account, it.amount));
                    self.count("withdrawals");
                }
                _ => self.apply(operation, executed.header.time),
            }
        }
        let told = executed.events.iter().filter(|event| {
            event.kind.code() == "withdrawn" && event.readers().any(|it| it == MemberId::OPERATOR)
        });
        self.expect(
            OperatorPaysOutOnlyWithdrawals,
            told.map(|it| (it.from, it.amount)).eq(withdrawn),
        );
        executed.close.iter().for_each(|closed| self.close(closed));
        self.last_close = state.globals().last_close;
        self.check(state, is_closing);
    }

    fn apply(&mut self, operation: &Operation, date: Timestamp) {
        let day = self.last_close.number;
        let reserved = |transfer: &Transfer| Reservation { transfer: transfer.clone(), day };
        match operation.inner() {
            Operation::Hold(it) => _ = self.holds.insert(it.id, reserved(&it.transfer)),
            Operation::Offer { transfer, .. } => {
                self.offers.insert(operation.payment_id().unwrap(), reserved(transfer));
            }
            Operation::Release(id) => _ = self.holds.remove(id),
            Operation::Confirm(it) => {
                let hold = self.holds.remove(&it.id).unwrap();
                self.pay_reserved(&hold, Some(&it.transfer));
            }
            Operation::Return(it) => {
                self.pay(&it.transfer);
                let (.., left) = self.payments.get_mut(&it.of.payment_id).unwrap();
                *left -= i128::from(it.transfer.amount.0);
                let is_within = *left >= 0;
                self.expect(ReturnsAreWithinTheirPayment, is_within);
                self.count("returns");
            }
            Operation::Transfer(it) => {
                self.pay(it);
                let payment =
                    (it.clone(), Original { amount: it.amount, date }, it.amount.0.into());
                self.payments.insert(operation.payment_id().unwrap(), payment);
                self.count("transfers");
            }
            other => other.payments().iter().for_each(|it| self.pay(it)),
        }
        // A reservation was judged when it was made.
        let payments = operation.payments().iter();
        let payments = payments.filter(|_| !matches!(operation.inner(), Operation::Confirm(_)));
        for payer in
            payments.filter(|it| holder(it.from) != holder(it.to)).map(|it| holder(it.from))
        {
            let own = self.accounts.iter().filter(|(id, _)| holder(**id) == payer);
            let left: i128 = own.map(|(_, it)| it.balance + it.overdraft).sum();
            let is_short = self.position(payer).is_short;
            self.expect(PaidOutCreditIsNotSpent, !is_short || left >= 0);
        }
    }

    fn pay_reserved(&mut self, reservation: &Reservation, part: Option<&Transfer>) {
        let is_net = self.models.get(&holder(reservation.transfer.from).1) == Some(&Net);
        if is_net && reservation.day < self.last_close.number {
            self.count(if part.is_some() {
                "holds across a close"
            } else {
                "offers across a close"
            });
        }
        self.pay(part.unwrap_or(&reservation.transfer));
    }

    fn debit(&mut self, account: AccountId, amount: Amount) {
        let is_barred = self.account(account).is_blocked
            || self.suspended.get(&holder(account).0) == Some(&true);
        self.expect(BlockedAccountsPayNothing, !is_barred);
        self.account(account).balance -= i128::from(amount.0);
    }

    fn pay(&mut self, &Transfer { from, to, amount, .. }: &Transfer) {
        self.debit(from, amount);
        self.account(to).balance += i128::from(amount.0);
        if holder(from) != holder(to) {
            self.position(holder(from)).sent += u128::from(amount.0);
            self.position(holder(to)).received += u128::from(amount.0);
        }
    }

    fn administer(&mut self, admin: &Admin, is_closing: &mut bool) {
        match *admin {
            Admin::Issue { account, amount } => {
                self.account(account).balance += i128::from(amount.0)
            }
            Admin::SetOverdraft { account, limit } => {
                let book = self.account(account);
                (book.overdraft, book.granted) = (limit.0.into(), book.granted.max(limit.0.into()));
            }
            Admin::SetBlocked { account, debits, .. } => self.account(account).is_blocked = debits,
            Admin::CloseAccount { account } => self.account(account).is_blocked = true,
            Admin::SetLimits { member, change } => {
                self.suspended.insert(member, change.suspended == Some(true));
            }
            Admin::SetDebitCap { member, currency, cap } => {
                let book = self.position((member, currency));
                book.cap = book.cap.zip(cap).map(|(old, new)| old.max(new));
            }
            Admin::CloseDay { .. } => *is_closing = true,
            Admin::SettleNet { settlement: ref it, account } => {
                self.account(account).balance += i128::from(it.amount.0);
                self.record(it);
                self.count("net settlements");
            }
            Admin::RecordSettlement { settlement: ref it } => {
                self.expect(SettlementMovesTheBalance, it.amount.0 == 0);
                self.record(it);
                self.count("other records");
            }
            Admin::SetSettlementModel { currency, model } => {
                let old = self.models.insert(currency, model);
                if old.is_some_and(|old| old != model) {
                    let mut own = self.positions.iter().filter(|((_, it), _)| *it == currency);
                    let is_settled = !*is_closing && own.all(|(_, book)| book.due == 0);
                    self.expect(ModelChangesAfterSettlement, is_settled);
                    let own = self.positions.iter_mut().filter(|((_, it), _)| *it == currency);
                    own.filter(|_| model == Net).for_each(|(_, book)| book.exposure = 0);
                    self.count(if model == Net { "changes to net" } else { "changes from net" });
                }
            }
            _ => {}
        }
    }

    fn record(&mut self, &Settlement { member, currency, amount, .. }: &Settlement) {
        self.position((member, currency)).due -= i128::from(amount.0);
        self.unrecorded.remove(&(member, currency));
    }

    fn close(&mut self, closed: &ClosedDay) {
        let is_recorded = std::mem::take(&mut self.unrecorded).values().all(|it| *it == 0);
        self.expect(EveryPayoutIsRecorded, is_recorded);
        self.expect(TrialBalanceAddsUp, closed.totals().values().all(DayTotals::is_balanced));
        for day in &closed.positions {
            let model = self.models.get(&day.currency).copied();
            let book = self.position((day.member, day.currency));
            let (sent, received) =
                (std::mem::take(&mut book.sent), std::mem::take(&mut book.received));
            let net = sent as i128 - received as i128;
            let follows = book.closing.replace(day.closing).is_none_or(|it| it == day.opening)
                && (day.sent.sum, day.received.sum) == (sent, received)
                && i128::from(day.closing.net_debit.0)
                    == i128::from(day.opening.net_debit.0) + net - i128::from(day.settled.0);
            book.due = if model == Some(Prefunded) { 0 } else { day.closing.net_debit.0.into() };
            self.expect(DaysFollowOn, follows);
        }
        self.count("closes");
    }

    /// The positions of the last close that are to be settled.
    pub(super) fn dues(&self) -> Vec<(Holder, i64, bool)> {
        let open = self.positions.iter().filter(|(_, book)| book.due != 0);
        open.map(|(it, book)| (*it, book.due as i64, self.models.get(&it.1) == Some(&Net)))
            .collect()
    }

    fn check(&mut self, state: &FinalState<'_>, has_closed: bool) {
        for account in state.accounts(0) {
            let reserved = self.holds.values().chain(self.offers.values());
            let reserved = reserved.filter(|it| it.transfer.from == account.id);
            let held: i128 = reserved.map(|it| i128::from(it.transfer.amount.0)).sum();
            let AccountBook { balance, granted, .. } = *self.account(account.id);
            let matches = (balance, held) == (account.balance.0.into(), account.held.0.into());
            self.expect(BalancesMatchTheRequests, matches);
            if self.models.get(&account.currency) == Some(&Prefunded) {
                self.expect(PrefundedIsWithinOverdrafts, balance - held >= -granted);
            }
        }
        for member in state.members() {
            for position in state.member(member).unwrap().positions {
                if has_closed {
                    let own = state.accounts_of(member, None).unwrap();
                    let mut own = own.filter(|it| it.currency == position.currency);
                    self.position((member, position.currency)).is_short &=
                        position.settlement_model == Some(Prefunded)
                            && own.any(|it| is_beyond(&it));
                }
                self.check_position(member, position, has_closed);
            }
        }
    }

    fn check_position(&mut self, member: MemberId, position: Position, has_closed: bool) {
        let model = self.models.get(&position.currency).copied();
        let book = self.position((member, position.currency));
        let payout = if model == Some(Net) { -book.due.min(0) } else { 0 };
        let exposure = i128::from(position.net_debit.0) + i128::from(position.held.0) + payout;
        // A prefunded close starts the cap afresh, and its reservations are backed by money.
        let is_within_cap = (has_closed && model == Some(Prefunded))
            || model.is_none()
            || book.cap.is_none_or(|cap| exposure <= book.exposure.max(cap.0.into()));
        let is_covered = own_money(&position) >= -book.shortfall;
        (book.last, book.cap, book.exposure) = (Some(position), position.cap, exposure);
        self.expect(NothingPassesACap, is_within_cap);
        self.expect(ShortfallIsInTheNetDebit, model != Some(Net) || is_covered);
        if has_closed && model == Some(Prefunded) {
            self.expect(PrefundedCloseFreesCaps, position.net_debit.0 == 0);
            self.count("prefunded closes");
        }
    }
}

fn is_beyond(account: &Account) -> bool {
    i128::from(account.held.0) - i128::from(account.balance.0) > account.overdraft.0.into()
}

fn own_money(position: &Position) -> i128 {
    i128::from(position.balance.0) + i128::from(position.net_debit.0)
}
