//! The rules of offers: each is made once, and ends once, by its payee's answer or by the ledger's time.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use kestrel_types::{
    BLOCK_OFFER_EXPIRIES_MAX, Effect, Height, MemberId, OFFER_LIFETIME_MS_MAX, OFFERS_MAX_DEFAULT,
    OfferEnd, Operation, Outcome, PaymentId, Place, Refusal, RulesVersion,
};

use super::{Replay, Ruling};
use crate::{
    bench::{
        told::{Step, Verdict},
        traffic::{Row, RowId, Terms},
    },
    model::Payment,
};

/// The ledger's elapsed time at which some offers expire, the block that made them, and their payer.
type Cohort = (u64, Height, MemberId);

#[derive(Clone, Copy)]
struct Open {
    /// The first row that is like it.
    row: RowId,
    id: PaymentId,
    payer: MemberId,
    payee: MemberId,
    payment: Payment,
    cohort: Cohort,
}

/// The open offers. Each is named by the first row with its payer and id.
#[derive(Default)]
pub(super) struct Offers {
    /// Since the replay began.
    elapsed_us: u64,
    open: HashMap<RowId, Open>,
    /// How many of each are open, and the names of those and perhaps of others.
    cohorts: BTreeMap<Cohort, (usize, Vec<RowId>)>,
    /// How many are open, by payer.
    counts: HashMap<MemberId, u32>,
}

impl Offers {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Those that a block expires. `init` admits members in the order of their ids, and no later one has an account.
    fn due(&self, rules: RulesVersion) -> Vec<(MemberId, PaymentId, RowId)> {
        let cohorts = || self.cohorts.iter().take_while(|((end, ..), _)| *end <= self.elapsed_us);
        let mut shares = HashMap::<MemberId, usize>::default();
        cohorts().for_each(|((.., payer), (count, _))| *shares.entry(*payer).or_default() += count);
        if rules >= RulesVersion::V5 && shares.values().sum::<usize>() > BLOCK_OFFER_EXPIRIES_MAX {
            shares = self.take_turns(shares);
        }
        let mut due = Vec::new();
        for ((.., payer), (count, names)) in cohorts() {
            let (share, start) = (shares.entry(*payer).or_default(), due.len());
            let count = (*count).min(*share).min(BLOCK_OFFER_EXPIRIES_MAX - start);
            if count > 0 {
                due.extend(
                    names.iter().filter_map(|it| Some((*payer, self.open.get(it)?.id, *it))),
                );
                due[start..].sort_unstable();
                due.truncate(start + count);
                *share -= count;
            }
        }
        due
    }

    /// Each payer's share of a block's expiries, if more are due than it has room for.
    fn take_turns(&self, due: HashMap<MemberId, usize>) -> HashMap<MemberId, usize> {
        let mut payers = Vec::from_iter(due);
        payers.sort_unstable_by_key(|(payer, _)| (self.counts[payer], *payer));
        let (mut turns, mut shares) = (VecDeque::from(payers), HashMap::default());
        for _ in 0..BLOCK_OFFER_EXPIRIES_MAX {
            let (payer, left) = turns.pop_front().expect("more are due");
            *shares.entry(payer).or_default() += 1;
            turns.extend((left > 1).then_some((payer, left - 1)));
        }
        shares
    }
}

impl Replay {
    /// Begins a block of so many `requests`, and returns the offers that expire in it. They take effect before the
    /// requests, and are numbered after them.
    pub(in crate::bench) fn begin_block(
        &mut self,
        (height, rules): (Height, RulesVersion),
        elapsed_us: u64,
        requests: u32,
    ) -> Vec<(Place, MemberId, PaymentId)> {
        self.offers.elapsed_us += elapsed_us;
        let due = self.offers.due(rules);
        let expire = |(index, (payer, id, name))| {
            self.end(name, OfferEnd::Expired, Place { height, index });
            (Place { height, index }, payer, id)
        };
        (requests..).zip(due).map(expire).collect()
    }

    /// Holds a recorded offer against the rules, and opens it if they allow.
    pub(super) fn make(
        &mut self,
        (name, id): (RowId, RowId),
        (row, terms): (&Row, Terms),
        outcome: Outcome,
        place: Place,
    ) -> bool {
        let (payer, payment) = (row.client.member, row.payment);
        let count = self.offers.counts.entry(payer).or_default();
        let rules = [
            (Refusal::InvalidLifetime, !(1..=OFFER_LIFETIME_MS_MAX).contains(&terms.lifetime_ms)),
            (Refusal::TooManyOffers, *count >= OFFERS_MAX_DEFAULT),
        ];
        if rules.iter().any(|(_, is_broken)| *is_broken) {
            return rules
                .iter()
                .any(|(rule, is_broken)| *is_broken && outcome == Outcome::Refused(*rule))
                || self.books.judge_refusal(payer, payment, outcome) == Some(true);
        }
        if let Some(is_right) = self.books.judge_refusal(payer, payment, outcome) {
            return is_right;
        }
        if outcome != Outcome::Settled {
            return false;
        }
        *count += 1;
        self.books.reserve(payment);
        let (payee, _) = self.books.get(payment.to).expect("it breaks no rule");
        let cohort =
            (self.offers.elapsed_us + u64::from(terms.lifetime_ms) * 1000, place.height, payer);
        let (open, names) = self.offers.cohorts.entry(cohort).or_default();
        *open += 1;
        names.push(name);
        self.offers
            .open
            .insert(name, Open { row: id, id: terms.id, payer, payee, payment, cohort });
        self.register.decide(id, Step::Notice, payee, Verdict::Decided(outcome, place));
        true
    }

    /// Holds an acceptance or a rejection against what was sent and against the rules.
    pub(super) fn react(
        &mut self,
        sender: MemberId,
        reaction: &Operation,
        effect: Effect,
        place: Place,
    ) -> Ruling {
        let (payer, id, asked) = reaction.answer().expect("it is a reaction");
        let name = self.traffic.first_offer(payer, id).ok_or("was never sent")?;
        let Some(open) = self.offers.open.get(&name) else {
            return if let Effect::Recorded(_) = effect {
                Err("ended no open offer")
            } else {
                Ok(())
            };
        };
        let sent = self.traffic.reaction(open.row).map(|it| (open.payee, open.payer, it.end));
        if sent != Some((sender, payer, asked)) {
            return Err("was never sent");
        }
        let outcome = match effect {
            Effect::Recorded(outcome) => outcome,
            Effect::Duplicate => return Err("was taken for a repeat"),
            _ => return Ok(()),
        };
        let end = if open.cohort.0 <= self.offers.elapsed_us { OfferEnd::Expired } else { asked };
        self.end(name, end, place);
        (outcome == end.outcome_of(asked)).then_some(()).ok_or("has the wrong outcome")
    }

    fn end(&mut self, name: RowId, end: OfferEnd, place: Place) {
        let Offers { open, cohorts, counts, .. } = &mut self.offers;
        let Open { row, payer, payee, payment, cohort, .. } =
            open.remove(&name).expect("it is open");
        counts.entry(payer).and_modify(|count| *count -= 1);
        let (left, _) = cohorts.get_mut(&cohort).expect("an open offer is in its cohort");
        *left -= 1;
        if *left == 0 {
            cohorts.remove(&cohort);
        }
        self.books.release(payment, end == OfferEnd::Accepted);
        self.register.decide(row, Step::PayersEnd, payer, Verdict::of_end(end, place));
        if payee != payer {
            self.register.decide(row, Step::PayeesEnd, payee, Verdict::of_end(end, place));
        }
        if let Some(reaction) = self.traffic.reaction(row) {
            let truth = Verdict::Decided(end.outcome_of(reaction.end), place);
            self.register.decide(row, Step::Reaction, payee, truth);
        }
    }
}
