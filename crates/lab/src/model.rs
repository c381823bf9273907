//! The ledger's rules for plain transfers in one currency, as simply as they can be written.
//!
//! The benchmark and the history checker both judge by this. It shares no code with the ledger.

use foldhash::HashMap;
use kestrel_types::{AccountId, Amount, Balance, MemberId, Operation, Outcome, Refusal, Transfer};
use rayon::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Payment {
    pub(crate) from: AccountId,
    pub(crate) to: AccountId,
    pub(crate) amount: Amount,
}

impl Payment {
    pub(crate) fn of(operation: &Operation) -> Option<Self> {
        let &Operation::Transfer(Transfer { from, to, amount, .. }) = operation else {
            return None;
        };
        Some(Self { from, to, amount })
    }
}

impl From<Payment> for Operation {
    fn from(Payment { from, to, amount }: Payment) -> Self {
        Self::Transfer(Transfer::new(from, to, amount))
    }
}

/// A line of the genesis.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opening {
    pub(crate) account: AccountId,
    pub(crate) member: MemberId,
    pub(crate) balance: Balance,
}

impl Opening {
    /// Writes a whole genesis file.
    pub(crate) fn write_all(
        openings: impl IntoIterator<Item = Self>,
        file: &mut dyn std::io::Write,
    ) -> std::io::Result<()> {
        writeln!(file, "account,member,balance")?;
        openings.into_iter().try_for_each(|Self { account, member, balance }| {
            writeln!(file, "{account},{member},{balance}")
        })
    }
}

impl From<(u64, u64, i64)> for Opening {
    fn from((account, member, balance): (u64, u64, i64)) -> Self {
        Self { account: AccountId(account), member: MemberId(member), balance: Balance(balance) }
    }
}

/// An account's owner and balance.
pub(crate) type Holding = (MemberId, Balance);

/// Every account.
pub(crate) struct Books {
    accounts: usize,
    /// A ledger may be far too large to list, so these are only the accounts that `opening` does not describe.
    changed: HashMap<AccountId, Holding>,
    opening: Box<dyn Fn(AccountId) -> Option<Holding> + Send + Sync>,
    /// What open offers reserve, of the accounts that have any.
    reserved: HashMap<AccountId, u64>,
}

impl FromIterator<Opening> for Books {
    fn from_iter<I: IntoIterator<Item = Opening>>(openings: I) -> Self {
        let holdings = openings.into_iter().map(|one| (one.account, (one.member, one.balance)));
        let changed = HashMap::from_iter(holdings);
        Self { accounts: changed.len(), changed, ..Self::computed(0, |_| None) }
    }
}

impl Books {
    /// So many accounts, of which `opening` describes each.
    pub(crate) fn computed(
        accounts: usize,
        opening: impl Fn(AccountId) -> Option<Holding> + Send + Sync + 'static,
    ) -> Self {
        let (changed, reserved) = Default::default();
        Self { accounts, changed, opening: Box::new(opening), reserved }
    }

    pub(crate) fn get(&self, account: AccountId) -> Option<Holding> {
        self.changed.get(&account).copied().or_else(|| (self.opening)(account))
    }

    pub(crate) fn set_balance(&mut self, account: AccountId, balance: Balance) {
        let stale = self.get(account).filter(|(_, old)| *old != balance);
        self.changed.extend(stale.map(|(owner, _)| (account, (owner, balance))));
    }

    /// Applies a payment unless it breaks a rule, and says whether the ledger agreed. Of several
    /// broken rules the ledger may name any.
    pub(crate) fn apply(&mut self, sender: MemberId, payment: Payment, claimed: Outcome) -> bool {
        self.judge_refusal(sender, payment, claimed).unwrap_or_else(|| {
            self.pay(payment);
            claimed == Outcome::Settled
        })
    }

    /// Reserves the money of a payment that breaks no rule.
    pub(crate) fn reserve(&mut self, payment: Payment) {
        *self.reserved.entry(payment.from).or_default() += payment.amount.0;
    }

    /// Ends a reservation, and pays it if it `is_accepted`.
    pub(crate) fn release(&mut self, payment: Payment, is_accepted: bool) {
        let left =
            self.reserved.remove(&payment.from).unwrap_or(0).saturating_sub(payment.amount.0);
        self.reserved.extend((left > 0).then_some((payment.from, left)));
        if is_accepted {
            self.pay(payment);
        }
    }

    /// If the payment breaks a rule, whether the ledger refused it for one that it breaks.
    pub(crate) fn judge_refusal(
        &self,
        sender: MemberId,
        payment: Payment,
        claimed: Outcome,
    ) -> Option<bool> {
        let Payment { from, to, amount } = payment;
        let payer = self.get(from);
        let reserved = i128::from(self.reserved.get(&from).copied().unwrap_or(0));
        let short = |(_, balance): (_, Balance)| i128::from(balance.0) - reserved < amount.0.into();
        let rules = [
            (Refusal::ZeroAmount, amount.0 == 0),
            (Refusal::SameAccount, from == to),
            (Refusal::UnknownPayee, self.get(to).is_none()),
            (Refusal::NotOwner, payer.is_none_or(|(owner, _)| owner != sender)),
            (Refusal::InsufficientFunds, payer.is_some_and(short)),
        ];
        let mut broken = rules.iter().filter(|(_, is_broken)| *is_broken).peekable();
        broken.peek().is_some().then(|| broken.any(|(rule, _)| claimed == Outcome::Refused(*rule)))
    }

    fn pay(&mut self, Payment { from, to, amount }: Payment) {
        let amount = amount.0.cast_signed();
        for (account, change) in [(from, -amount), (to, amount)] {
            let opening = || (self.opening)(account).expect("a payment has been judged");
            self.changed.entry(account).or_insert_with(opening).1.0 += change;
        }
    }

    /// Describes each way in which a list of all balances differs from the books.
    pub(crate) fn compare(&self, listed: &[(AccountId, Balance)], mut differs: impl FnMut(String)) {
        let expected = |account| self.get(account).map(|(_, balance)| balance);
        let unlike = listed.par_iter().filter(|it| expected(it.0) != Some(it.1));
        for &(account, balance) in unlike.collect::<Vec<_>>() {
            differs(format!("has {balance} in account {account}, not {:?}", expected(account)));
        }
        let mut accounts: Vec<_> = listed.iter().map(|&(account, _)| account).collect();
        accounts.par_sort_unstable();
        accounts.dedup();
        if accounts.len() != self.accounts {
            differs(format!("lists {} accounts, not {}", accounts.len(), self.accounts));
        }
    }
}
