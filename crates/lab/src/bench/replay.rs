//! The judge of `wrong`: the final log, replayed one transfer at a time.
//!
//! It shares no code with the ledger. It knows plain transfers in one currency, which is all that
//! the benchmark sends.

use std::fmt;

use foldhash::HashMap;
use kestrel_types::{
    AccountId, Balance, ClientId, Effect, MemberId, Operation, Outcome, Place, Refusal, Request,
};

use super::{
    answers::{Packed, Verdict},
    traffic::{Opening, Payment, RowId, Traffic},
};

/// How many things were wrong, and the first few in words.
#[derive(Default)]
pub(super) struct Wrongs {
    pub(super) count: u64,
    pub(super) examples: Vec<String>,
}

impl Wrongs {
    const EXAMPLES_MAX: usize = 10;

    pub(super) fn add(&mut self, what: fmt::Arguments<'_>) {
        self.count += 1;
        if self.examples.len() < Self::EXAMPLES_MAX {
            self.examples.push(what.to_string());
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(Self::EXAMPLES_MAX);
    }
}

pub(super) struct Replay {
    accounts: HashMap<AccountId, (MemberId, Balance)>,
    /// What each row should have been told, once its number is in the log.
    truths: Vec<Packed>,
    rows_decided: RowId,
}

impl Replay {
    pub(super) fn new(traffic: &dyn Traffic) -> Self {
        let entry = |Opening { account, member, balance }| (account, (member, balance));
        let truths = vec![Packed::default(); traffic.rows() as usize];
        Self { accounts: traffic.openings().map(entry).collect(), truths, rows_decided: 0 }
    }

    /// Starts an account from another balance than the genesis gave it.
    pub(super) fn reopen(&mut self, account: AccountId, balance: Balance) {
        self.accounts.entry(account).and_modify(|(_, opening)| *opening = balance);
    }

    pub(super) fn truth(&self, id: RowId) -> Option<Verdict> {
        self.truths[id as usize].unpack()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.rows_decided as usize == self.truths.len()
    }

    /// Holds the log's next entry against what was sent and against the rules.
    pub(super) fn apply(
        &mut self,
        traffic: &dyn Traffic,
        place: Place,
        (client, request, effect): &(ClientId, Request, Effect),
        wrongs: &mut Wrongs,
    ) {
        let mut wrong = |why| wrongs.add(format_args!("{place:?}: {client:?} {request:?} {why}"));
        let payment = match &request.operation {
            Operation::Transfer(one) => Payment { from: one.from, to: one.to, amount: one.amount },
            // The benchmark admits members that own no account before it starts.
            Operation::Admin(_) if client.member == MemberId::OPERATOR => return,
            _ => return wrong("was never sent"),
        };
        let attempts = traffic.attempts(*client, request.seq);
        let is_this = |id: RowId| traffic.row(id).payment == payment;
        if !attempts.iter().any(|&id| is_this(id)) {
            return wrong("was never sent");
        }
        let used = self.truth(attempts[0]).is_some();
        let outcome = match *effect {
            Effect::Recorded(_) if used => return wrong("was applied twice"),
            Effect::Recorded(outcome) => outcome,
            Effect::Duplicate if !used => return wrong("was taken for a repeat"),
            Effect::Duplicate | Effect::OverBound | Effect::KeyRevoked => return,
        };
        if !self.decide(client.member, payment, outcome) {
            wrong(&format!("should not have been {outcome}"));
        }
        for &id in attempts {
            let same = attempts.len() == 1 || is_this(id);
            let verdict = if same { Verdict::Decided(outcome, place) } else { Verdict::Conflict };
            self.truths[id as usize] = verdict.into();
            self.rows_decided += 1;
        }
    }

    /// Applies a payment unless it breaks a rule, and says whether the ledger agreed. Of several
    /// broken rules the ledger may name any.
    fn decide(&mut self, sender: MemberId, payment: Payment, claimed: Outcome) -> bool {
        let Payment { from, to, amount } = payment;
        let payer = self.accounts.get(&from).copied();
        let rules = [
            (Refusal::ZeroAmount, amount.0 == 0),
            (Refusal::SameAccount, from == to),
            (Refusal::UnknownPayer, payer.is_none()),
            (Refusal::UnknownPayee, !self.accounts.contains_key(&to)),
            (Refusal::NotOwner, payer.is_none_or(|(owner, _)| owner != sender)),
            (
                Refusal::InsufficientFunds,
                payer.is_some_and(|(_, has)| i128::from(has.0) < amount.0.into()),
            ),
        ];
        if rules.iter().any(|&(_, broken)| broken) {
            return rules.iter().any(|&(rule, broken)| broken && claimed == Outcome::Refused(rule));
        }
        let amount = amount.0.cast_signed();
        self.accounts.entry(from).and_modify(|(_, balance)| balance.0 -= amount);
        self.accounts.entry(to).and_modify(|(_, balance)| balance.0 += amount);
        claimed == Outcome::Settled
    }

    /// Holds a replica's whole list of balances against the replay's.
    pub(super) fn check_balances(
        &self,
        whose: impl fmt::Display,
        mut listed: Vec<(AccountId, Balance)>,
    ) -> Wrongs {
        let mut wrongs = Wrongs::default();
        for &(account, balance) in &listed {
            let expected = self.accounts.get(&account).map(|&(_, balance)| balance);
            if expected != Some(balance) {
                wrongs.add(format_args!("{whose} has {balance} in {account}, not {expected:?}"));
            }
        }
        listed.sort_unstable();
        listed.dedup_by_key(|(account, _)| *account);
        if listed.len() != self.accounts.len() {
            wrongs.add(format_args!("{whose} lists {} accounts", listed.len()));
        }
        wrongs
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Amount, Height, Seq};

    use super::{super::trace::Trace, super::traffic::Row, *};

    const CLIENT: ClientId = ClientId { member: MemberId(1), number: 1 };
    const SETTLED: Effect = Effect::Recorded(Outcome::Settled);
    const SHORT: Effect = Effect::Recorded(Outcome::Refused(Refusal::InsufficientFunds));

    fn payment(amount: u64) -> Payment {
        Payment { from: AccountId(10), to: AccountId(20), amount: Amount(amount) }
    }

    /// Account 10 holds 100. Number 1 is sent twice for 60 and once for 5, and number 2 for 60.
    fn replay(log: &[(u64, u64, Effect)]) -> (Replay, u64) {
        let opening = |account, member, balance| Opening {
            account: AccountId(account),
            member: MemberId(member),
            balance: Balance(balance),
        };
        let row =
            |(seq, sum)| Row { due_us: 0, client: CLIENT, seq: Seq(seq), payment: payment(sum) };
        let rows = [(1, 60), (1, 60), (1, 5), (2, 60)].map(row);
        let trace = Trace::new(vec![opening(10, 1, 100), opening(20, 2, 0)], rows.into());
        let (mut replay, mut wrongs) = (Replay::new(&trace), Wrongs::default());
        for (index, &(seq, amount, effect)) in (0..).zip(log) {
            let request = Request { seq: Seq(seq), operation: payment(amount).into() };
            let place = Place { height: Height(9), index };
            replay.apply(&trace, place, &(CLIENT, request, effect), &mut wrongs);
        }
        (replay, wrongs.count)
    }

    #[test]
    fn a_right_log_gives_each_row_its_verdict() {
        let (replay, wrong) =
            replay(&[(1, 60, SETTLED), (1, 5, Effect::Duplicate), (2, 60, SHORT)]);
        let at = |index| Place { height: Height(9), index };
        let first = Verdict::Decided(Outcome::Settled, at(0));
        let short = Verdict::Decided(Outcome::Refused(Refusal::InsufficientFunds), at(2));
        assert_eq!(wrong, 0);
        assert_eq!(
            [0, 1, 2, 3].map(|id| replay.truth(id)),
            [first, first, Verdict::Conflict, short].map(Some)
        );
        assert!(replay.is_complete());
    }

    #[test]
    fn each_kind_of_wrong_log_is_caught() {
        let not_owner = Effect::Recorded(Outcome::Refused(Refusal::NotOwner));
        let cases: [(&str, &[_]); 7] = [
            ("overdrawn", &[(1, 60, SETTLED), (2, 60, SETTLED)]),
            ("refused without cause", &[(1, 60, SHORT)]),
            ("the wrong reason", &[(1, 60, SETTLED), (2, 60, not_owner)]),
            ("applied twice", &[(1, 5, SETTLED), (1, 5, SETTLED)]),
            ("a false repeat", &[(2, 60, Effect::Duplicate)]),
            ("altered", &[(2, 61, SETTLED)]),
            ("invented", &[(3, 60, SETTLED)]),
        ];
        for (case, log) in cases {
            assert_eq!(replay(log).1, 1, "{case}");
        }
    }

    #[test]
    fn a_wrong_or_missing_balance_is_caught() {
        let (replay, _) = replay(&[(1, 60, SETTLED)]);
        let wrong = |listed: [(u64, i64); 2]| {
            let listed = listed.map(|(account, balance)| (AccountId(account), Balance(balance)));
            replay.check_balances("replica 0", listed.into()).count
        };
        assert_eq!(wrong([(10, 40), (20, 60)]), 0);
        assert_eq!(wrong([(10, 40), (20, 61)]), 1);
        assert_eq!(wrong([(10, 40), (10, 40)]), 1);
    }
}
