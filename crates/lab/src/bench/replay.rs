//! The judge of `wrong`: the final log, replayed one transfer at a time.

use std::fmt;

use kestrel_types::{
    AccountId, Balance, ClientId, Effect, MemberId, Operation, Outcome, Place, Request,
};

use super::{
    answers::{Packed, Verdict},
    offers::Offers,
    read_flood::GAPPED_CLIENT,
    traffic::{RowId, Traffic, reference},
};
use crate::model::{Books, Payment};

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
    pub(super) books: Books,
    /// What each row should have been told, once its number is in the log.
    truths: Vec<Packed>,
    rows: RowId,
    pub(super) rows_decided: RowId,
    pub(super) offers: Option<Offers>,
    /// Members from this one on belong to an attack. They own nothing, and send no rows.
    pub(super) first_outsider: Option<MemberId>,
    /// The length of the reference that every row was sent with.
    pub(super) reference_bytes: u8,
}

impl Replay {
    pub(super) fn new(traffic: &dyn Traffic) -> Self {
        let truths = vec![Packed::default(); traffic.rows() as usize];
        Self {
            books: traffic.books(),
            truths,
            rows: traffic.rows(),
            rows_decided: 0,
            offers: None,
            first_outsider: None,
            reference_bytes: 0,
        }
    }

    /// Expects each row to be offered and accepted.
    pub(super) fn expect(&mut self, offers: Offers) {
        self.offers = Some(offers);
        self.truths.resize(self.rows as usize * Offers::STEPS as usize, Packed::default());
    }

    pub(super) fn decide(&mut self, id: RowId, truth: Verdict) {
        self.truths[id as usize] = truth.into();
    }

    pub(super) fn truth(&self, id: RowId) -> Option<Verdict> {
        self.truths[id as usize].unpack()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.rows_decided == self.rows
    }

    /// Holds the log's next entry against what was sent and against the rules.
    pub(super) fn apply(
        &mut self,
        traffic: &dyn Traffic,
        place: Place,
        entry @ (client, request, effect): &(ClientId, Request, Effect),
        wrongs: &mut Wrongs,
    ) {
        let mut wrong = |why| wrongs.add(format_args!("{place:?}: {client:?} {request:?} {why}"));
        // The benchmark admits members that own no account before it starts.
        if client.member == MemberId::OPERATOR && matches!(request.operation, Operation::Admin(_)) {
            return;
        }
        if client.number == GAPPED_CLIENT && matches!(request.operation, Operation::Release(_)) {
            return;
        }
        if self.first_outsider.is_some_and(|first| client.member >= first) {
            if *effect == Effect::Recorded(Outcome::Settled) {
                wrong("should have been refused");
            }
            return;
        }
        if let Some(offers) = self.offers {
            return offers.replay(self, traffic, place, entry).unwrap_or_else(wrong);
        }
        let Some(payment) = Payment::of(&request.operation) else { return wrong("was never sent") };
        let attempts = traffic.attempts(*client, request.seq);
        let is_this = |id: RowId| traffic.row(id).payment == payment;
        if !attempts.iter().any(|&id| is_this(id)) {
            return wrong("was never sent");
        }
        if let Operation::Transfer(transfer) = &request.operation
            && transfer.reference != reference(*client, request.seq, self.reference_bytes)
        {
            return wrong("was sent with another reference");
        }
        let used = self.truth(attempts[0]).is_some();
        let outcome = match *effect {
            Effect::Recorded(_) if used => return wrong("was applied twice"),
            Effect::Recorded(outcome) => outcome,
            Effect::Duplicate if !used => return wrong("was taken for a repeat"),
            _ => return,
        };
        if !self.books.apply(client.member, payment, outcome) {
            wrong(&format!("should not have been {outcome}"));
        }
        for &id in attempts {
            let same = attempts.len() == 1 || is_this(id);
            let verdict = if same { Verdict::Decided(outcome, place) } else { Verdict::Conflict };
            self.decide(id, verdict);
            self.rows_decided += 1;
        }
    }

    /// Holds a replica's whole list of balances against the replay's.
    pub(super) fn check_balances(
        &self,
        whose: impl fmt::Display,
        listed: &[(AccountId, Balance)],
    ) -> Wrongs {
        let mut wrongs = Wrongs::default();
        self.books.compare(listed, |difference| wrongs.add(format_args!("{whose} {difference}")));
        wrongs
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Amount, Height, Refusal, Seq};

    use super::{super::trace::Trace, super::traffic::Row, *};

    const CLIENT: ClientId = ClientId { member: MemberId(1), number: 1 };
    const SETTLED: Effect = Effect::Recorded(Outcome::Settled);
    const SHORT: Effect = Effect::Recorded(Outcome::Refused(Refusal::InsufficientFunds));

    fn payment(amount: u64) -> Payment {
        Payment { from: AccountId(10), to: AccountId(20), amount: Amount(amount) }
    }

    /// Account 10 holds 100. Number 1 is sent twice for 60 and once for 5, and number 2 for 60.
    fn replay(log: &[(u64, u64, Effect)]) -> (Replay, u64) {
        let row =
            |(seq, sum)| Row { due_us: 0, client: CLIENT, seq: Seq(seq), payment: payment(sum) };
        let rows = [(1, 60), (1, 60), (1, 5), (2, 60)].map(row);
        let trace = Trace::new(vec![(10, 1, 100).into(), (20, 2, 0).into()], rows.into());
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
            replay.check_balances("replica 0", &listed).count
        };
        assert_eq!(wrong([(10, 40), (20, 60)]), 0);
        assert_eq!(wrong([(10, 40), (20, 61)]), 1);
        assert_eq!(wrong([(10, 40), (10, 40)]), 1);
    }
}
