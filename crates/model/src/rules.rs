//! The rules, each as a list of reasons to refuse followed by what it does.

use kestrel_types::{
    Account, AccountId,
    AccountStatus::{Closed, CreditsBlocked, DebitsBlocked, Frozen, Open},
    Admin, Amount, Confirm, Credential, Currency, EventKind, HoldId, Identity, LedgerEvent,
    LimitsChange, MemberId, MemberLimits, Operation, Reference,
    Refusal::{self, *},
    RulesVersion, Timestamp, Transfer, Withdrawal,
};

use crate::{Hold, Model};

pub(crate) type Verdict = Result<(), Refusal>;

/// The first reason that applies.
pub(crate) fn refuse_if<const N: usize>(reasons: [(bool, Refusal); N]) -> Verdict {
    reasons.into_iter().find(|(applies, _)| *applies).map_or(Ok(()), |(_, refusal)| Err(refusal))
}

/// The last item takes its place, as in the ledger's tables.
fn remove<T: PartialEq>(list: &mut Vec<T>, item: &T) {
    list.swap_remove(list.iter().position(|one| one == item).expect("it is there"));
}

fn unreserved(account: &Account) -> i128 {
    i128::from(account.balance.0) - i128::from(account.held.0)
}

impl Model {
    pub(crate) fn apply(&mut self, sender: MemberId, operation: &Operation) -> Verdict {
        if let Some(stated) = operation.stated_currency() {
            let payer = self.own(sender, operation.transfers()[0].from);
            refuse_if([(payer.is_some_and(|it| it.currency != stated), WrongCurrency)])?;
        }
        match operation.inner() {
            Operation::Return(it) => self.return_payment(sender, it, self.original),
            Operation::Notify(it) => self.notify(sender, operation.payment_id(), it),
            Operation::Transfer(one) => {
                self.may_pay(sender, one)?;
                refuse_if([(!self.takes_transfer(one), UnknownPayee)]).map(|()| self.pay(one))
            }
            Operation::Linked(transfers) => {
                refuse_if([(transfers.is_empty() || transfers.len() > 16, InvalidLink)])?;
                let mut trial = self.clone();
                for transfer in transfers {
                    trial.may_pay(sender, transfer)?;
                    trial.pay(transfer);
                }
                refuse_if([(!transfers.iter().all(|one| self.takes_transfer(one)), UnknownPayee)])?;
                *self = trial;
                Ok(())
            }
            Operation::Hold(hold) => self.reserve(sender, hold),
            Operation::Confirm(confirm) => self.confirm(sender, confirm),
            Operation::Release(id) => self.hold(sender, *id).map(|nth| self.end_hold(nth)),
            Operation::Withdraw(withdrawal) => self.withdraw(sender, withdrawal),
            Operation::Admin(admin) if sender.0 != 0 => self.manage_own_keys(sender, admin),
            Operation::Admin(admin) => self.administer(admin),
            Operation::Identified(_)
            | Operation::InCurrency(_)
            | Operation::Detailed(_)
            | Operation::Until(_) => {
                unreachable!("a wrapper inside itself does not decode")
            }
            Operation::Offer { transfer, lifetime_ms } => {
                let deadline = operation.deadline().map(|it| it.0);
                self.offer(sender, operation.payment_id(), transfer, *lifetime_ms, deadline)
            }
            Operation::Accept { .. } | Operation::Reject { .. } => self.answer(sender, operation),
        }
    }

    pub(crate) fn expire_holds(&mut self) -> Vec<LedgerEvent> {
        let mut holds = self.holds.clone();
        holds.retain(|hold| hold.expires <= self.globals.elapsed.0);
        holds.sort_by_key(|hold| (hold.expires, hold.member, hold.id));
        // No ledger here has so many members that the bound on a whole block applies.
        let mut events = Vec::new();
        for (nth, hold) in holds.iter().enumerate() {
            let before = holds[..nth].iter().filter(|other| other.member == hold.member).count();
            if before < self.sweep_rows_max() {
                self.end_hold(self.hold(hold.member, hold.id).expect("it is open"));
                let Hold { member, id, from, to, amount, reference, .. } = *hold;
                events.push(LedgerEvent {
                    index: 0,
                    kind: EventKind::HoldExpired(id),
                    payer: member,
                    payee: member,
                    from,
                    to,
                    amount,
                    currency: self.edit(from).currency,
                    reference,
                });
            }
        }
        events
    }

    /// What the sender's own accounts have against a transfer, whatever their balances.
    fn own_accounts(&self, sender: MemberId, transfer: &Transfer) -> Result<Account, Refusal> {
        let from = self.own(sender, transfer.from).ok_or(NotOwner)?;
        let to = self.own(sender, transfer.to).unwrap_or(Account { status: Open, ..from });
        refuse_if([
            (from.status == Closed || to.status == Closed, AccountClosed),
            (from.status == Frozen || to.status == Frozen, AccountFrozen),
            (from.status == DebitsBlocked || to.status == CreditsBlocked, AccountFrozen),
            (from.currency != to.currency, CurrencyMismatch),
        ])?;
        Ok(from)
    }

    /// Looks at no other member's account.
    /// No member here pays so much in one day that the bound on its sum applies.
    pub(crate) fn may_pay(&mut self, sender: MemberId, transfer: &Transfer) -> Verdict {
        let amount = i128::from(transfer.amount.0);
        let is_too_small = amount == 0 || (amount == 1 && self.header.rules == RulesVersion::TRIAL);
        refuse_if([(is_too_small, ZeroAmount), (transfer.from == transfer.to, SameAccount)])?;
        let from = self.own_accounts(sender, transfer)?;
        let position = *self.position(from.owner, from.currency);
        let passes_cap = position.cap.is_some_and(|cap| {
            let held = self.held_for_others(from.owner, from.currency);
            position.net_debit + self.awaited_payout(&position) + held + amount > cap.0.into()
        });
        let passes_pool = self.pooled_overdraft(&position).is_some_and(|overdraft| {
            let held = self.held_for_others(from.owner, from.currency);
            self.balance_of(from.owner, from.currency) - held - amount < -overdraft
        });
        refuse_if([
            (unreserved(&from) - amount < -i128::from(from.overdraft.0), InsufficientFunds),
            (self.own(sender, transfer.to).is_none() && passes_pool, InsufficientFunds),
            (self.own(sender, transfer.to).is_none() && passes_cap, DebitCapExceeded),
        ])
    }

    /// The same for a hold or an offer.
    pub(crate) fn may_reserve(&mut self, sender: MemberId, transfer: &Transfer) -> Verdict {
        self.may_pay(sender, transfer)?;
        let currency = self.edit(transfer.from).currency;
        let held = self.held_for_others(sender, currency) + i128::from(transfer.amount.0);
        let passes_cap = self.position(sender, currency).cap.is_some_and(|cap| held > cap.0.into());
        let counts =
            self.has_rules_5() && self.is_net(currency) && self.own(sender, transfer.to).is_none();
        refuse_if([(counts && passes_cap, DebitCapExceeded)])
    }

    pub(crate) fn is_payable(&self, transfer: &Transfer) -> bool {
        let accounts = self.account(transfer.from).zip(self.account(transfer.to));
        accounts.is_some_and(|(from, to)| {
            matches!(to.status, Open | DebitsBlocked) && to.currency == from.currency
        })
    }

    /// A link's trial may pay an account that cannot be paid. That money goes nowhere.
    pub(crate) fn pay(&mut self, transfer: &Transfer) {
        let payee = self.is_payable(transfer).then_some((transfer.to, 1));
        let owner = |id| self.account(id).map(|it| it.owner);
        let is_external = owner(transfer.from) != owner(transfer.to);
        for (id, sign) in [(transfer.from, -1)].into_iter().chain(payee) {
            let change = sign * i128::from(transfer.amount.0);
            let account = self.edit(id);
            account.balance.0 = (i128::from(account.balance.0) + change).try_into().expect("fits");
            let Account { owner, currency, .. } = *account;
            let position = self.position(owner, currency);
            position.net_debit -= change;
            let tally = if sign < 0 { &mut position.sent } else { &mut position.received };
            if is_external {
                *tally = (tally.0 + 1, tally.1 + u128::from(transfer.amount.0));
                let today =
                    if sign < 0 { &mut position.today.sent } else { &mut position.today.received };
                today.count += 1;
                today.sum += u128::from(transfer.amount.0);
            }
        }
    }

    fn reserve(&mut self, member: MemberId, hold: &kestrel_types::Hold) -> Verdict {
        let &kestrel_types::Hold { id, ref transfer, lifetime_ms } = hold;
        refuse_if([
            (lifetime_ms == 0 || lifetime_ms > 366 * 86_400_000, InvalidLifetime),
            (self.hold(member, id).is_ok(), HoldExists),
        ])?;
        self.may_reserve(member, transfer)?;
        let own = self.holds.iter().filter(|hold| hold.member == member).count();
        refuse_if([(own >= self.member(member)?.holds_max as usize, TooManyHolds)])?;
        let Transfer { from, to, amount, .. } = *transfer;
        let expires = self.globals.elapsed.0.saturating_add(lifetime_ms * 1000);
        let is_external = self.own(member, to).is_none();
        let reference = Reference::new(transfer.reference.as_deref());
        self.holds.push(Hold { member, id, from, to, is_external, amount, expires, reference });
        self.edit(from).held.0 += amount.0;
        Ok(())
    }

    fn confirm(&mut self, member: MemberId, Confirm { id, transfer }: &Confirm) -> Verdict {
        refuse_if([(transfer.amount.0 == 0, ZeroAmount)])?;
        let nth = self.hold(member, *id)?;
        let hold = self.holds[nth];
        refuse_if([
            (hold.from != transfer.from || hold.to != transfer.to, HoldMismatch),
            (transfer.amount > hold.amount, ExceedsHold),
        ])?;
        self.own_accounts(member, transfer)?;
        refuse_if([(!self.takes_transfer(transfer), UnknownPayee)])?;
        self.end_hold(nth);
        self.pay(transfer);
        Ok(())
    }

    fn withdraw(&mut self, sender: MemberId, withdrawal: &Withdrawal) -> Verdict {
        let Withdrawal { account, amount, ref reference } = *withdrawal;
        refuse_if([(amount.0 == 0, ZeroAmount)])?;
        let (old, sum) = (self.own(sender, account).ok_or(NotOwner)?, i128::from(amount.0));
        let own = self.balance_of(sender, old.currency)
            - self.held_for_others(sender, old.currency)
            - self.locked_credit(sender, old.currency);
        refuse_if([
            (old.status == Closed, AccountClosed),
            (matches!(old.status, Frozen | DebitsBlocked), AccountFrozen),
            (sum > unreserved(&old) || sum > own, InsufficientFunds),
            (sum > *self.money(old.currency), SupplyExceeded),
        ])?;
        self.edit(account).balance.0 -= amount.0 as i64;
        *self.money(old.currency) -= sum;
        self.position(sender, old.currency).today.withdrawn.0 += amount.0;
        *self.retired.entry(old.currency).or_default() += sum;
        self.event = Some(LedgerEvent {
            index: 0,
            kind: EventKind::Withdrawn,
            payer: sender,
            payee: MemberId(0),
            from: account,
            to: AccountId(0),
            amount,
            currency: old.currency,
            reference: Reference::new(Some(reference)),
        });
        Ok(())
    }

    fn administer(&mut self, admin: &Admin) -> Verdict {
        match *admin {
            Admin::AddMember { member, ref name } => {
                let exists = self.member(member).is_ok();
                refuse_if([(exists, MemberExists), (name.len() > 64, InvalidName)])?;
                self.admit_member(member, name);
            }
            Admin::AddKey { member, key, hash } => {
                self.add_key(member, key, Credential::bearer(hash))?
            }
            Admin::RegisterKey { member, key, credential } => {
                self.register_key((Identity { member, key }, credential), None)?
            }
            Admin::RegisterApprover { ref proof, .. } => {
                self.register_key(admin.added_key().expect("it adds one"), Some(proof))?
            }
            Admin::RevokeKey { member, key } => self.revoke_key(member, key)?,
            Admin::SetPolicy { policy } => self.set_policy(policy)?,
            Admin::OpenAccount { account, owner, currency } => {
                refuse_if([(account.0 == 0 || self.account(account).is_some(), AccountExists)])?;
                self.member(owner)?;
                self.open(account, owner, currency, Amount(0));
            }
            Admin::SetFrozen { account, frozen } => {
                self.unclosed(account)?;
                self.edit(account).status = if frozen { Frozen } else { Open };
            }
            Admin::SetBlocked { account, debits, credits } => {
                self.unclosed(account)?;
                self.edit(account).status = [[Open, CreditsBlocked], [DebitsBlocked, Frozen]]
                    [usize::from(debits)][usize::from(credits)];
            }
            Admin::CloseAccount { account } => {
                let old = self.unclosed(account)?;
                refuse_if([(old.balance.0 != 0 || old.held.0 != 0, AccountNotEmpty)])?;
                *self.edit(account) = Account { status: Closed, overdraft: Amount(0), ..old };
            }
            Admin::Issue { account, amount }
            | Admin::IssueWithReference { account, amount, .. } => {
                refuse_if([(amount.0 == 0, ZeroAmount)])?;
                let old = self.unclosed(account)?;
                let overflows = self.would_overflow(old.currency, amount.0.into());
                refuse_if([
                    (matches!(old.status, Frozen | CreditsBlocked), AccountFrozen),
                    (overflows, SupplyExceeded),
                ])?;
                self.edit(account).balance.0 += amount.0 as i64;
                *self.money(old.currency) += i128::from(amount.0);
                self.position(old.owner, old.currency).today.issued.0 += amount.0;
            }
            Admin::SetOverdraft { account, limit } => {
                let old = self.unclosed(account)?;
                let more = i128::from(limit.0) - i128::from(old.overdraft.0);
                refuse_if([(more > 0 && self.would_overflow(old.currency, more), SupplyExceeded)])?;
                let uncovered = |limit: Amount| (-unreserved(&old) - i128::from(limit.0)).max(0);
                *self.retired.entry(old.currency).or_default() +=
                    (uncovered(limit) - uncovered(old.overdraft)).max(0);
                self.edit(account).overdraft = limit;
            }
            Admin::SetDebitCap { member, currency, cap } => {
                self.member(member)?;
                self.position(member, currency).cap = cap;
            }
            Admin::SetRoster { ref roster } => self.set_roster(roster)?,
            Admin::SetFloor { height, .. } => {
                refuse_if([
                    (height.0 < 2 || height <= self.globals.floor, FloorNotHigher),
                    (height.0 > self.header.height.0 + 1, FloorTooHigh),
                ])?;
                self.globals.floor = height;
            }
            Admin::ActivateRules { rules, ref without } => {
                let mut counted = self.support.clone();
                let mut ids = self.voters.iter().copied().chain(0..);
                counted
                    .retain(|_| ids.next().is_some_and(|id| without.iter().all(|it| it.0 != id)));
                refuse_if([
                    (rules <= self.header.next_rules, RulesNotNewer),
                    (2 * counted.len() <= self.support.len(), RulesUnsupported),
                    (
                        counted.iter().any(|it| it.is_none_or(|it| !it.contains(rules))),
                        RulesUnsupported,
                    ),
                ])?;
                self.header.next_rules = rules;
            }
            Admin::CloseDay { date } => self.close_day(date)?,
            Admin::RecordSettlement { ref settlement } => self.settle(settlement, None)?,
            Admin::SettleNet { ref settlement, account } => {
                self.settle(settlement, Some(account))?
            }
            Admin::SetSettlementModel { currency, model } => {
                self.set_settlement_model(currency, model)?
            }
            Admin::ConfirmDate { date } => self.globals.confirmed_date = date,
            Admin::SetBic { member, bic, account } => self.set_bic(member, bic, account)?,
            Admin::SetPresence { member, change } => self.set_presence(member, change)?,
            Admin::SetLimits { member, change } => self.set_limits(member, change)?,
            Admin::SetOfferLimit { member, offers_max } => {
                self.member(member)?;
                self.offer_limits.insert(member, offers_max);
            }
            Admin::RetireClients { member, first, last } => self.retire(member, first, last)?,
            Admin::ReleaseHolds { member, lasting_until } => {
                self.release_all(member, lasting_until)?;
            }
        }
        Ok(())
    }

    fn set_limits(&mut self, member: MemberId, change: LimitsChange) -> Verdict {
        let limits = self.member(member)?.with(change);
        let has_no_rate = limits.transfers_per_second == 0 || limits.history_bytes_per_day == 0;
        let is_invalid = has_no_rate || limits.weight == 0 || limits.weight > 1000;
        refuse_if([(member.0 == 0 || is_invalid, InvalidLimit)])?;
        self.members.iter_mut().filter(|one| one.0 == member).for_each(|one| one.2 = limits);
        Ok(())
    }

    fn retire(&mut self, member: MemberId, first: u64, last: u64) -> Verdict {
        self.member(member)?;
        let late = (1 << 53) - 2;
        let is_gone = self.is_retired(kestrel_types::ClientId { member, number: late });
        if !self.has_rules_5() || member.0 == 0 || is_gone || first > last {
            return self.retire_span(member, first, last);
        }
        let mut trial = self.clone();
        _ = trial.retire_span(member, late, late);
        let leaves_none = trial.retire_span(member, first, last) == Err(InvalidClients);
        refuse_if([(leaves_none || (first, last) == (late, late), InvalidClients)])?;
        let below = (first < late).then(|| self.retire_span(member, first, last.min(late - 1)));
        let above = (late < last).then(|| self.retire_span(member, first.max(late + 1), last));
        refuse_if([(![below, above].contains(&Some(Ok(()))), AlreadyRetired)])
    }

    fn retire_span(&mut self, member: MemberId, first: u64, last: u64) -> Verdict {
        let mut touching = self.retirements.clone();
        touching.retain(|one| one.0 == member);
        touching.retain(|one| one.1 <= last.saturating_add(1) && first <= one.2.saturating_add(1));
        touching.sort();
        let lowest = touching.iter().map(|one| one.1).fold(first, u64::min);
        let highest = touching.iter().map(|one| one.2).fold(last, u64::max);
        let is_new = !touching.iter().any(|one| one.1 <= first && last <= one.2);
        let mut theirs = self.ranges.clone();
        theirs.retain(|one| one.0.member == member && (first..=last).contains(&one.0.number));
        theirs.sort();
        refuse_if([
            (first > last || (lowest, highest) == (0, u64::MAX), InvalidClients),
            (!is_new && theirs.is_empty(), AlreadyRetired),
        ])?;
        if is_new {
            touching.iter().rev().for_each(|span| remove(&mut self.retirements, span));
            self.retirements.push((member, lowest, highest));
        }
        theirs.truncate(self.sweep_rows_max());
        theirs.iter().for_each(|range| remove(&mut self.ranges, range));
        for count in self.key_ranges.values_mut().filter(|_| member.0 == 0) {
            *count = count.saturating_sub(theirs.len() as u64);
        }
        Ok(())
    }

    fn release_all(&mut self, member: MemberId, lasting_until: Timestamp) -> Verdict {
        self.member(member)?;
        let mut holds = self.holds.clone();
        let to_date = i128::from(self.header.time.0) - i128::from(self.globals.elapsed.0);
        holds.retain(|hold| hold.member == member);
        holds.retain(|hold| i128::from(hold.expires) + to_date >= lasting_until.0.into());
        let is_silent = self.header.rules == kestrel_types::RulesVersion::V2;
        holds.retain(|hold| is_silent || hold.expires > self.globals.elapsed.0);
        holds.sort_by_key(|hold| (hold.expires, hold.id));
        refuse_if([(holds.is_empty(), UnknownHold)])?;
        for hold in holds.iter().rev().take(self.sweep_rows_max()) {
            match self.hold(member, hold.id)? {
                nth if is_silent => self.end_hold(nth),
                nth => self.holds[nth].expires = self.globals.elapsed.0,
            }
        }
        Ok(())
    }

    fn sweep_rows_max(&self) -> usize {
        self.limits.sweep_rows_max.get() as usize
    }

    fn own(&self, member: MemberId, id: AccountId) -> Option<Account> {
        self.account(id).filter(|account| account.owner == member)
    }

    pub(crate) fn would_overflow(&self, currency: Currency, more: i128) -> bool {
        let funds = |one: &Account| i128::from(one.balance.0) + i128::from(one.overdraft.0);
        self.total(currency, funds) + self.retired(currency) + more > i64::MAX.into()
    }

    pub(crate) fn retired(&self, currency: Currency) -> i128 {
        self.retired.get(&currency).copied().unwrap_or(0).min(i64::MAX.into())
    }

    pub(crate) fn member(&self, id: MemberId) -> Result<MemberLimits, Refusal> {
        self.limits(id).ok_or(UnknownMember)
    }

    pub(crate) fn unclosed(&self, id: AccountId) -> Result<Account, Refusal> {
        let account = self.account(id).ok_or(UnknownAccount)?;
        refuse_if([(account.status == Closed, AccountClosed)]).map(|()| account)
    }

    fn hold(&self, member: MemberId, id: HoldId) -> Result<usize, Refusal> {
        self.holds.iter().position(|hold| (hold.member, hold.id) == (member, id)).ok_or(UnknownHold)
    }

    fn end_hold(&mut self, nth: usize) {
        let hold = self.holds.swap_remove(nth);
        self.edit(hold.from).held.0 -= hold.amount.0;
    }

    pub(crate) fn edit(&mut self, id: AccountId) -> &mut Account {
        self.accounts.iter_mut().find(|account| account.id == id).expect("the account exists")
    }
}
