//! Bringing a block's rows into the cache before the rules need them. None of this bears on any result.
//!
//! A request's trips to memory depend on each other, and those of different requests do not. So the requests go in
//! windows. Before the rules take one, each of the next few is taken a step further, and the processor overlaps all
//! those misses. An answer takes the most steps: to the index, its offer, the accounts and their positions.

use std::ops::Range;

use kestrel_types::{Batch, Identity};

use super::forecast::{Forecast, Mark, Sender, WINDOW};
use crate::{
    id_index::IdHash,
    rules::Rules,
    state::State,
    storage::{NO_SLOT, Slot, prefetch},
};

/// How many windows ahead of the rules the first step is taken.
const DEPTH: usize = 3;

/// Follows the rules through one block.
pub(super) struct Fetcher<'a> {
    forecast: &'a Forecast,
    batches: &'a [Batch],
    /// By batch: the slot of its key.
    keys: Vec<Slot>,
    /// By request: where the offer that it answers was.
    offers: Vec<Slot>,
    /// The last of the oldest ids that has been fetched for, if new ids overwrite old ones.
    oldest_id: Option<Slot>,
    /// The hashes of those of the last step.
    oldest_ids: Vec<IdHash>,
    /// The offers from this slot on are new, or have been fetched for.
    moving: usize,
}

impl<'a> Fetcher<'a> {
    pub(super) fn new(rules: &Rules<'_>, forecast: &'a Forecast, batches: &'a [Batch]) -> Self {
        let ids = rules.globals.payment_ids;
        let mut fetcher = Self {
            forecast,
            batches,
            keys: vec![NO_SLOT; batches.len()],
            offers: vec![NO_SLOT; forecast.requests],
            oldest_id: ids.has_forgotten().then_some(ids.newest_slot),
            oldest_ids: Vec::new(),
            moving: rules.state.offers.rows().len(),
        };
        (0..=DEPTH).for_each(|newest| fetcher.step(rules, newest));
        fetcher
    }

    /// Tells the rules where the rows of the `nth` batch's sender probably are. Returns whether it has numbers.
    #[inline]
    pub(super) fn begin_batch(&self, rules: &mut Rules<'_>, nth: usize) -> bool {
        let Sender { member, has_numbers, .. } = self.forecast.senders[nth];
        (rules.guessed.member, rules.guessed.key) = (member, self.keys[nth]);
        has_numbers
    }

    /// Likewise for the request at `index`, and stays ahead of it.
    #[inline]
    pub(super) fn begin_request(&mut self, rules: &mut Rules<'_>, index: usize) {
        if index > 0 && index.is_multiple_of(WINDOW) {
            self.step(rules, index / WINDOW + DEPTH);
        }
        rules.guessed.offer = self.offers[index];
    }

    /// Takes the first step for the `newest` window, and the next for each of those before it.
    #[inline(never)]
    fn step(&mut self, rules: &Rules<'_>, newest: usize) {
        let Forecast { guesses, ids, answers, addresses, marks, .. } = self.forecast;
        let State { accounts, positions, offers, payment_ids, members, .. } = &*rules.state;
        // The part of a list that belongs to the window which is so far ahead of the rules.
        let part = |ahead: usize, list: fn(&Mark) -> usize| {
            let window = (newest + ahead).checked_sub(DEPTH).and_then(|it| marks.get(it..it + 2));
            window.map_or(0..0, |ends| list(&ends[0])..list(&ends[1]))
        };
        let parties = |ahead| guesses[part(ahead, |it| it.guesses)].as_flattened();
        let (ids, answers) = (
            |ahead| &ids[part(ahead, |it| it.ids)],
            |ahead| &answers[part(ahead, |it| it.answers)],
        );
        let (by_id, by_name) = (payment_ids.slots(), &offers.slots().by_name);

        for (hash, index) in answers(2) {
            let Some(slot) = by_name.find(*hash, |_| true) else { continue };
            self.offers[*index as usize] = slot;
            offers.prefetch(slot);
            offers.slots().prefetch(slot);
        }
        let answered = |ahead| {
            answers(ahead)
                .iter()
                .filter_map(|(_, index)| offers.rows().get(self.offers[*index as usize] as usize))
        };
        let position = |slot: Slot| {
            accounts.rows().get(slot as usize).inspect(|it| positions.prefetch(it.position))
        };
        parties(0).iter().for_each(|slot| _ = position(*slot));
        answered(0).for_each(|offer| _ = [offer.from, offer.to].map(position));
        ids(0).iter().chain(&self.oldest_ids).for_each(|hash| by_id.prefetch_overflow(*hash));

        parties(1).iter().for_each(|slot| accounts.prefetch(*slot));
        for offer in answered(1) {
            accounts.prefetch(offer.from);
            accounts.prefetch(offer.to);
            members.rows().get(offer.name.0 as usize).inspect(|it| prefetch(&it.limits.suspended));
        }
        for hash in ids(1) {
            by_id.prefetch(*hash);
            by_name.prefetch(*hash);
        }
        answers(3).iter().for_each(|(hash, _)| by_name.prefetch(*hash));
        addresses[part(1, |it| it.addresses)].iter().for_each(|address| address.prefetch());

        self.fetch_oldest_ids(rules.state, ids(1).len());
        self.fetch_moving_offers(rules.state, answers(0).len() + answers(1).len());
        self.fetch_senders(rules, part(1, |it| it.senders));
    }

    /// Each new id overwrites the oldest, which leaves the index.
    fn fetch_oldest_ids(&mut self, State { payment_ids, .. }: &State, count: usize) {
        let Some(slot) = &mut self.oldest_id else { return };
        self.oldest_ids.clear();
        self.oldest_ids.extend((0..count).map(|_| IdHash::of(payment_ids.advance(slot))));
        self.oldest_ids.iter().for_each(|hash| payment_ids.slots().prefetch(*hash));
    }

    /// The last offers move into the slots that answers free. They are not recent while answers outnumber offers.
    fn fetch_moving_offers(&mut self, State { offers, .. }: &State, answers: usize) {
        let lowest = offers.rows().len().saturating_sub(answers).min(self.moving);
        for offer in offers.rows().iter().take(self.moving).skip(lowest) {
            offers.slots().by_name.prefetch(IdHash::of(offer.name));
        }
        self.moving = lowest;
    }

    fn fetch_senders(&mut self, rules: &Rules<'_>, batches: Range<usize>) {
        let State { keys, members, ranges, .. } = &*rules.state;
        for nth in batches {
            let Sender { identity: Identity { member: id, key }, member, has_numbers } =
                self.forecast.senders[nth];
            self.keys[nth] = keys.slots().get(&(id, key)).copied().unwrap_or(NO_SLOT);
            keys.prefetch(self.keys[nth]);
            members.prefetch(member);
            rules.authority.prefetch(nth);
            if has_numbers {
                rules
                    .highest_range(self.batches[nth].client)
                    .inspect(|slot| ranges.prefetch(*slot));
            }
        }
    }
}
