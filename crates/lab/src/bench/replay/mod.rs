//! The final log, replayed one request at a time. It decides what each row should have been told.

mod offers;

use std::{fmt, sync::Arc};

use kestrel_types::{
    AccountId, Balance, ClientId, Effect, MemberId, Operation, Outcome, Place, Request,
};

use self::offers::Offers;
use super::{
    read_flood::GAPPED_CLIENT,
    register::Register,
    told::{Step, Verdict},
    traffic::{Attempt, Numbers, RowId, Traffic},
};
use crate::model::Books;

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

/// What is wrong with an entry of the log.
type Ruling = Result<(), &'static str>;

pub(super) struct Replay {
    traffic: Arc<dyn Traffic>,
    numbers: Box<dyn Numbers>,
    pub(super) books: Books,
    pub(super) register: Register,
    offers: Offers,
    rows_decided: RowId,
    /// Members from this one on belong to an attack. They own nothing, and send no rows.
    pub(super) first_outsider: Option<MemberId>,
}

impl Replay {
    pub(super) fn new(traffic: Arc<dyn Traffic>, books: Books) -> Self {
        Self {
            numbers: traffic.clone().numbers(),
            register: Register::new(traffic.rows(), traffic.has_offers()),
            traffic,
            books,
            offers: Offers::default(),
            rows_decided: 0,
            first_outsider: None,
        }
    }

    /// Whether the log has every row, and the end of every offer.
    pub(super) fn is_complete(&self) -> bool {
        self.rows_decided == self.traffic.rows() && self.offers.is_empty()
    }

    /// Frees what it keeps of the rows that have been judged.
    pub(super) fn forget(&mut self) {
        self.numbers.forget(&|row| self.register.is_judged(row));
    }

    /// Holds the log's next entry against what was sent and against the rules.
    pub(super) fn apply(
        &mut self,
        place: Place,
        (client, request, effect): &(ClientId, Request, Effect),
        wrongs: &mut Wrongs,
    ) {
        let ruling = match &request.operation {
            // The benchmark admits members that own no account, closes days and raises the floor.
            Operation::Admin(_) if client.member == MemberId::OPERATOR => Ok(()),
            Operation::Release(_) if client.number == GAPPED_CLIENT => Ok(()),
            _ if self.first_outsider.is_some_and(|first| client.member >= first) => {
                let is_settled = *effect == Effect::Recorded(Outcome::Settled);
                if is_settled { Err("should have been refused") } else { Ok(()) }
            }
            reaction if reaction.answer().is_some() => {
                self.react(client.member, reaction, *effect, place)
            }
            _ => self.apply_row(*client, request, *effect, place),
        };
        if let Err(why) = ruling {
            wrongs.add(format_args!("{place:?}: {client:?} {request:?}, {effect:?}, {why}"));
        }
    }

    fn apply_row(
        &mut self,
        client: ClientId,
        request: &Request,
        effect: Effect,
        place: Place,
    ) -> Ruling {
        let first = match request.operation.payment_id() {
            Some(id) => self.traffic.first_offer(client.member, id).map(Attempt::Row),
            None => self.numbers.first_attempt(client, request.seq),
        };
        let Attempt::Row(first) = first.ok_or("was never sent")? else {
            return if let Effect::Recorded(_) = effect {
                Err("was applied twice")
            } else {
                Ok(())
            };
        };
        let mut attempts = self.traffic.attempts(first).map(|id| (id, self.traffic.row(id)));
        let sent = attempts.find(|(_, row)| {
            let Request { seq, operation } = row.request(request.seq);
            (row.client.member, seq) == (client.member, request.seq)
                && request.operation.repeats(&operation)
        });
        drop(attempts);
        let (id, row) = sent.ok_or("was never sent")?;
        let outcome = match (effect, self.register.is_decided(first)) {
            (Effect::Recorded(_), true) => return Err("was applied twice"),
            (Effect::Recorded(outcome), false) => outcome,
            (Effect::Duplicate, false) => return Err("was taken for a repeat"),
            _ => return Ok(()),
        };
        for attempt in self.traffic.attempts(first) {
            let is_like = attempt == id || self.traffic.row(attempt).is_like(&row);
            let verdict =
                if is_like { Verdict::Decided(outcome, place) } else { Verdict::Conflict };
            self.register.decide(attempt, Step::Answer, client.member, verdict);
            self.rows_decided += 1;
        }
        let is_right = match row.offer {
            None => self.books.apply(client.member, row.payment, outcome),
            Some(terms) => self.make((first, id), (&row, terms), outcome, place),
        };
        is_right.then_some(()).ok_or("has the wrong outcome")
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
