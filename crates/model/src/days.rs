//! Business days. Every figure is counted as it happens, and every balance is summed from the accounts.

use kestrel_types::{
    Account, AccountId, Amount, Balance, BusinessDate, ClosedDay, Currency, Day, DayPosition,
    EventKind, LastClose, LedgerEvent, MemberId, PositionTotals, Reference,
    Refusal::*,
    RulesVersion, Settlement,
    SettlementModel::{self, Net, Prefunded},
};

use crate::{
    Model,
    rules::{Verdict, refuse_if},
};

pub(crate) fn new_day(
    member: MemberId,
    currency: Currency,
    opening: PositionTotals,
) -> DayPosition {
    let (sent, received, issued, withdrawn, settled, closing, held) = Default::default();
    DayPosition {
        member,
        currency,
        opening,
        sent,
        received,
        issued,
        withdrawn,
        settled,
        closing,
        held,
    }
}

impl Model {
    /// Every position's open day, as it would close now.
    pub fn open_day(&self) -> Vec<DayPosition> {
        let close = |it: &crate::Position| {
            let balance =
                Balance(self.balance_of(it.member, it.currency).try_into().expect("fits"));
            let net_debit = Balance(it.net_debit.try_into().expect("fits"));
            let held = Amount(self.held_for_others(it.member, it.currency) as u64);
            DayPosition { closing: PositionTotals { balance, net_debit }, held, ..it.today }
        };
        self.positions.iter().map(close).collect()
    }

    pub(crate) fn close_day(&mut self, date: BusinessDate) -> Verdict {
        let (last, height) = (self.globals.last_close, self.header.height.next());
        let hours = self.header.time.0 / 3_600_000_000;
        let lacks_record = |it: &crate::Position| match self.models.get(&it.currency) {
            Some(Net) => {
                last.date.is_some()
                    && it.today.opening.net_debit.0 != 0
                    && it.today.settled.0 == 0
                    && !it.carries_over
            }
            Some(Prefunded) => false,
            None => it.today.settled.0 != 0,
        };
        let mut net = self.positions.iter().filter(|it| self.is_net(it.currency));
        refuse_if([
            (last.date.is_some_and(|last| date <= last), DayAlreadyClosed),
            (u64::from(date.0) > (hours + 14) / 24, DayNotBegun),
            (last.height == height, CloseInProgress),
            (self.has_rules_5() && self.positions.iter().any(lacks_record), PositionsUnsettled),
            (
                self.has_rules_5()
                    && net.any(|it| self.payout_passes_cap(it) && self.payout_adds_exposure(it)),
                DebitCapExceeded,
            ),
        ])?;
        self.globals.last_close = LastClose { number: last.number + 1, date: Some(date), height };
        Ok(())
    }

    pub(crate) fn end_day(&mut self, previous: LastClose) -> ClosedDay {
        let (positions, LastClose { number, date, height }) =
            (self.open_day(), self.globals.last_close);
        for (position, ended) in self.positions.iter_mut().zip(&positions) {
            position.today = new_day(ended.member, ended.currency, ended.closing);
            position.carries_over = false;
        }
        if self.header.rules != RulesVersion::V2 && !self.has_rules_5() {
            self.recount_retired();
        }
        for &DayPosition { member, currency, closing, .. } in &positions {
            let size = i128::from(closing.net_debit.0).abs();
            if self.models.get(&currency) == Some(&Prefunded)
                && (self.has_rules_5() || !self.would_overflow(currency, size))
            {
                *self.retired.entry(currency).or_default() += size;
                let position = self.position(member, currency);
                (position.net_debit, position.today.settled) = (0, closing.net_debit);
            }
        }
        if self.has_rules_5() {
            self.recount_retired();
            self.review_pools(|it| it.is_pooled);
        }
        let (previous_date, from_height) = (previous.date, previous.height.next());
        let day = Day {
            number,
            date,
            previous_date,
            from_height,
            to_height: height,
            time: self.header.time,
        };
        let money = self.money.iter().map(|(currency, sum)| (*currency, Amount(*sum as u64)));
        let closed = ClosedDay { day, positions, money: money.collect() };
        assert!(closed.totals().values().all(|it| it.is_balanced()), "the trial balance adds up");
        closed
    }

    fn recount_retired(&mut self) {
        for (currency, money) in self.money.clone() {
            let retired = self.retired(currency);
            if self.would_overflow(currency, retired) {
                let beyond_limits = self.total(currency, beyond_limit);
                let own = self.positions.iter().filter(|it| it.currency == currency);
                let funded = own.map(|it| it.net_debit + self.balance_of(it.member, currency));
                let drift = funded.map(|it| (it - it.clamp(0, money)).abs()).max().unwrap_or(0);
                self.retired.insert(currency, retired.min(beyond_limits + drift));
            }
        }
    }

    /// Pools the accounts of those of these positions that are prefunded and have one beyond its overdraft, and no others.
    pub(crate) fn review_pools(&mut self, is_among: impl Fn(&crate::Position) -> bool) {
        for position in &mut self.positions {
            let holder = (position.member, position.currency);
            let mut own = self.accounts.iter().filter(|it| (it.owner, it.currency) == holder);
            position.is_pooled = is_among(position)
                && self.models.get(&position.currency) == Some(&Prefunded)
                && own.any(|it| beyond_limit(it) > 0);
        }
    }

    pub(crate) fn pooled_overdraft(&self, position: &crate::Position) -> Option<i128> {
        let own =
            |it: &Account| if it.owner == position.member { it.overdraft.0.into() } else { 0 };
        position.is_pooled.then(|| self.total(position.currency, own))
    }

    pub(crate) fn has_rules_5(&self) -> bool {
        self.header.rules >= RulesVersion::V5
    }

    pub(crate) fn is_net(&self, currency: Currency) -> bool {
        self.models.get(&currency) == Some(&Net)
    }

    /// Whether the member would be past its cap, once each day's credit had been paid out.
    fn payout_passes_cap(&self, position: &crate::Position) -> bool {
        let held = self.held_for_others(position.member, position.currency);
        let later = 0.max(position.net_debit + credit_of_last_close(position)) + held;
        position.cap.is_some_and(|cap| later > cap.0.into())
    }

    fn payout_adds_exposure(&self, position: &crate::Position) -> bool {
        position.net_debit + self.awaited_payout(position) < 0
    }

    /// The part of a member's balances that it may not withdraw before it is settled.
    pub(crate) fn locked_credit(&self, member: MemberId, currency: Currency) -> i128 {
        let own = self.positions.iter().find(|it| (it.member, it.currency) == (member, currency));
        own.filter(|_| self.models.get(&currency) == Some(&Net)).map_or(0, unsettled_credit)
    }

    /// What the member is yet to be paid elsewhere for the last day.
    pub(crate) fn awaited_payout(&self, position: &crate::Position) -> i128 {
        if self.models.get(&position.currency) == Some(&Net) {
            credit_of_last_close(position)
        } else {
            0
        }
    }

    pub(crate) fn set_settlement_model(
        &mut self,
        currency: Currency,
        model: SettlementModel,
    ) -> Verdict {
        let own = || self.positions.iter().filter(|it| it.currency == currency);
        let is_unsettled = own().any(|it| it.today.opening.net_debit != it.today.settled);
        let is_credit_gone = own().any(|it| {
            let credit = unsettled_credit(it);
            it.today.withdrawn.0 > 0 && credit > 0 && credit > self.balance_of(it.member, currency)
        });
        let is_short = own().any(|it| it.net_debit + self.balance_of(it.member, currency) < 0);
        let is_overdrawn = self.total(currency, beyond_limit) > 0;
        let old = self.models.get(&currency).copied();
        let is_refused = match (self.has_rules_5(), old, model) {
            (_, Some(Net), Net) | (_, None | Some(Prefunded), Prefunded) => false,
            (false, Some(Net), Prefunded) => is_unsettled,
            (false, _, Net) => is_unsettled || is_credit_gone,
            (true, Some(Net), Prefunded) => is_unsettled || is_overdrawn,
            (true, Some(Prefunded), Net) => is_unsettled || is_short,
            (true, None, Net) => is_short,
        };
        let is_change = self.has_rules_5() && old != Some(model);
        refuse_if([
            (is_change && self.globals.last_close.height > self.header.height, CloseInProgress),
            (is_refused, PositionsUnsettled),
            (
                is_change && model == Net && own().any(|it| self.payout_passes_cap(it)),
                DebitCapExceeded,
            ),
        ])?;
        self.money(currency);
        self.models.insert(currency, model);
        Ok(())
    }

    pub(crate) fn settle(
        &mut self,
        settlement: &Settlement,
        account: Option<AccountId>,
    ) -> Verdict {
        let is_nil = settlement.amount.0 == 0;
        let suits_model = match (self.models.get(&settlement.currency), account) {
            (None, None) => !self.has_rules_5(),
            (Some(Net), None) => self.has_rules_5() && is_nil,
            (Some(Net), Some(_)) => true,
            _ => false,
        };
        let carries_over = is_nil && suits_model && account.is_none() && self.has_rules_5();
        let (Settlement { member, currency, date, .. }, last) =
            (settlement.clone(), self.globals.last_close);
        let known = self.positions.iter().find(|it| (it.member, it.currency) == (member, currency));
        let today =
            known.map_or(new_day(member, currency, PositionTotals::default()), |it| it.today);
        let (amount, due) =
            (i128::from(settlement.amount.0), i128::from(today.opening.net_debit.0));
        refuse_if([
            (is_nil && !carries_over, ZeroAmount),
            (self.limits(member).is_none(), UnknownMember),
            (!suits_model, if account.is_some() { WrongSettlementModel } else { ExceedsPosition }),
            (last.date != Some(date), NotLastClose),
            (last.height > self.header.height, CloseInProgress),
            (today.settled.0 != 0, AlreadySettled),
            (known.is_none() || amount * due < 0 || amount.abs() > due.abs(), ExceedsPosition),
        ])?;
        if let Some(account) = account {
            self.move_balance(settlement, account)?;
        } else if carries_over {
            self.position(member, currency).carries_over = true;
        } else {
            refuse_if([(self.would_overflow(currency, amount.abs()), SupplyExceeded)])?;
            *self.retired.entry(currency).or_default() += amount.abs();
        }
        let position = self.position(member, currency);
        position.net_debit -= amount;
        position.today.settled = settlement.amount;
        Ok(())
    }

    fn move_balance(&mut self, settlement: &Settlement, account: AccountId) -> Verdict {
        let (old, amount) = (self.unclosed(account)?, i128::from(settlement.amount.0));
        let (member, currency, size) =
            (settlement.member, settlement.currency, Amount(amount.unsigned_abs() as u64));
        refuse_if([
            (old.owner != member, NotOwner),
            (old.currency != currency, CurrencyMismatch),
            (
                amount > 0 && self.would_overflow(currency, amount)
                    || *self.money(old.currency) + amount < 0,
                SupplyExceeded,
            ),
        ])?;
        self.edit(account).balance.0 += settlement.amount.0;
        *self.money(currency) += amount;
        if amount > 0 {
            self.position(member, currency).today.issued.0 += size.0;
            return Ok(());
        }
        self.position(member, currency).today.withdrawn.0 += size.0;
        *self.retired.entry(currency).or_default() -= amount;
        self.event = Some(LedgerEvent {
            index: 0,
            kind: EventKind::PaidOut,
            payer: member,
            payee: member,
            from: account,
            to: AccountId(0),
            amount: size,
            currency,
            reference: Reference::new(Some(&settlement.reference)),
        });
        Ok(())
    }
}

fn beyond_limit(it: &Account) -> i128 {
    0.max(i128::from(it.held.0) - i128::from(it.balance.0) - i128::from(it.overdraft.0))
}

fn unsettled_credit(position: &crate::Position) -> i128 {
    let today = position.today.received.sum as i128 - position.today.sent.sum as i128;
    today.max(0) + credit_of_last_close(position)
}

fn credit_of_last_close(position: &crate::Position) -> i128 {
    0.max(i128::from(position.today.settled.0) - i128::from(position.today.opening.net_debit.0))
}
