//! Many lookups at once, which share their reads.
//!
//! Each open lookup is filed under the next thing that it must have read: a page of a table of ids, a block, or a piece
//! of one. The caller chooses whose reads are made, and each read serves every lookup that is filed under it. So the
//! more lookups wait, the less each costs, in whatever order they came, and nothing is kept once they are answered.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use hashbrown::HashSet;
use kestrel_types::{ClientId, Height, Seq};
use slab::Slab;

use super::{
    cache::Decoded,
    find::Finder,
    question::{Found, FoundAttempt, Mentions, Name, Question},
    search::{Node, Search, Source},
};
use crate::{
    Disk,
    history::{
        Unavailable,
        catalog::Stage,
        files::Serial,
        index::{
            ids::{PaymentName, keys_of, postings_of},
            mentions::{Posting, Postings},
            table::Root,
        },
    },
};

/// About the memory that an open lookup takes.
pub const LOOKUP_BYTES: usize = 384;

/// One read serves no more lookups, so that it takes a few milliseconds however many wait for it.
const SERVED_MAX: usize = 4096;
/// Room for so many lookups is kept while there are none.
const IDLE_SLOTS_MAX: usize = 1 << 15;

/// Takes a lookup's tag, its question and what was found. It may have the lookup go on with another question.
pub type OnAnswer<'a, T> =
    &'a mut dyn FnMut(T, &Question, Result<Option<Found<'_>>, Unavailable>) -> Option<Question>;

/// Names one lookup, and no other after it has ended.
#[derive(Clone, Copy, Debug)]
pub struct LookupId {
    slot: usize,
    number: u64,
}

/// The open lookups, each with its caller's tag.
pub struct Lookups<T> {
    open: Slab<Lookup<T>>,
    /// The key and the slot of each.
    filed: BTreeMap<Source, BTreeSet<(Posting, usize)>>,
    next_number: u64,
}

struct Lookup<T> {
    tag: T,
    number: u64,
    search: Search,
}

impl<T> Default for Lookups<T> {
    fn default() -> Self {
        Self { open: Slab::new(), filed: BTreeMap::new(), next_number: 0 }
    }
}

impl<T: Copy> Lookups<T> {
    /// Opens lookups. It reads nothing, and answers none yet.
    pub fn ask<D: Disk>(
        &mut self,
        finder: &Finder<'_, D>,
        questions: &[(T, Question)],
    ) -> Vec<LookupId> {
        let keys = keys_for(questions.iter().map(|(_, question)| question));
        let open = |(&(tag, question), key)| {
            let number = self.next_number;
            self.next_number += 1;
            let slot = self.open.insert(Lookup { tag, number, search: Search::new(question, key) });
            self.begin(finder, slot);
            LookupId { slot, number }
        };
        questions.iter().zip(keys).map(open).collect()
    }

    /// How many are open.
    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Gives back the memory of a large backlog that has ended.
    pub fn shrink(&mut self) {
        if self.open.is_empty() && self.open.capacity() > IDLE_SLOTS_MAX {
            self.open = Slab::new();
        }
    }

    /// Whether it has yet to be answered.
    pub fn is_open(&self, id: LookupId) -> bool {
        self.open.get(id.slot).is_some_and(|lookup| lookup.number == id.number)
    }

    /// Ends a lookup without an answer, if it is open.
    pub fn cancel(&mut self, id: LookupId) {
        if self.is_open(id) {
            self.unfile(id.slot);
            self.open.remove(id.slot);
        }
    }

    /// Makes the reads that these lookups need, until all are answered or the finder's cost has reached `cost_max`.
    /// Any other lookup may be answered too.
    pub fn serve<D: Disk>(
        &mut self,
        finder: &mut Finder<'_, D>,
        chosen: &[LookupId],
        cost_max: usize,
        on_answer: OnAnswer<'_, T>,
    ) {
        // Opening the tables that the other lookups then reuse may alone cost that much.
        let mut allowance = None;
        loop {
            self.conclude(finder, on_answer);
            let is_spent = |finder: &Finder<'_, D>, allowance: Option<usize>| {
                allowance.is_some_and(|extra| finder.cost() >= cost_max.saturating_add(extra))
            };
            let plan = if is_spent(finder, allowance) { Vec::new() } else { self.plan(chosen) };
            if plan.is_empty() {
                return;
            }
            for (source, _, id) in plan {
                if is_spent(finder, allowance) {
                    break;
                }
                if self.is_open(id) && self.open[id.slot].search.source == source {
                    let before = finder.cost();
                    self.read_for(finder, id.slot, on_answer);
                    allowance.get_or_insert(if source == Source::Runs {
                        finder.cost() - before
                    } else {
                        0
                    });
                }
            }
        }
    }

    /// The next reads. The index comes before any block and a lower table before a higher, so that the lookups which
    /// need the same page or block have gathered there by the time that it is read.
    fn plan(&self, chosen: &[LookupId]) -> Vec<(Source, u64, LookupId)> {
        let (mut plan, mut first) = (Vec::with_capacity(chosen.len()), None);
        for &id in chosen.iter().filter(|id| self.is_open(**id)) {
            let search = &self.open[id.slot].search;
            let stage = match search.source {
                Source::Slice | Source::Runs => (0, None),
                Source::Table(_) => (1, search.span().map(|span| span.first)),
                Source::Block(_) | Source::Piece(..) | Source::End => (2, None),
            };
            if first.is_none_or(|(lowest, _)| stage < lowest) {
                first = Some((stage, search.source));
            }
            let order = match search.question {
                Question::Number(_, seq) => seq.0,
                _ => search.key.hash(),
            };
            plan.push((search.source, order, id));
        }
        match first {
            Some(((0, _), _)) => plan.retain(|(source, ..)| *source <= Source::Runs),
            Some(((1, _), table)) => plan.retain(|(source, ..)| *source == table),
            _ => {}
        }
        plan.sort_unstable_by_key(|(source, order, _)| (*source, *order));
        plan
    }

    fn read_for<D: Disk>(
        &mut self,
        finder: &mut Finder<'_, D>,
        slot: usize,
        on_answer: OnAnswer<'_, T>,
    ) {
        finder.count_steps(1);
        match self.open[slot].search.source {
            Source::Slice => {
                self.unfile(slot);
                finder.ask_index(&mut self.open[slot].search);
                self.file(slot);
            }
            Source::Runs => {
                self.unfile(slot);
                finder.find_piece(&mut self.open[slot].search);
                self.file(slot);
            }
            Source::Table(serial) => self.read_table(finder, slot, serial),
            Source::Block(height) => self.read_block(finder, slot, height, on_answer),
            Source::Piece(serial, place, height) => {
                self.read_piece(finder, slot, (serial, place, height), on_answer);
            }
            Source::End => self.conclude(finder, on_answer),
        }
    }

    /// Files a new search as far on as memory alone can take it.
    fn begin<D: Disk>(&mut self, finder: &Finder<'_, D>, slot: usize) {
        finder.ask_memory(&mut self.open[slot].search);
        self.file(slot);
    }

    fn file(&mut self, slot: usize) {
        let Search { source, key, .. } = self.open[slot].search;
        self.filed.entry(source).or_default().insert((key, slot));
    }

    fn unfile(&mut self, slot: usize) {
        let Search { source, key, .. } = self.open[slot].search;
        let filed = self.filed.get_mut(&source).expect("every open lookup is filed");
        filed.remove(&(key, slot));
        if filed.is_empty() {
            self.filed.remove(&source);
        }
    }

    /// Takes out a lookup, and others that wait for the same and whose keys lie in this range, in the order of their keys.
    fn take_beside(&mut self, slot: usize, keys: RangeInclusive<Posting>) -> Vec<usize> {
        let Search { source, key, .. } = self.open[slot].search;
        let filed = self.filed.get_mut(&source).expect("every open lookup is filed");
        let range = (*keys.start(), 0)..=(*keys.end(), usize::MAX);
        let mut taken = Vec::from_iter(filed.extract_if(range, |_| true).take(SERVED_MAX));
        taken.extend(filed.take(&(key, slot)));
        if filed.is_empty() {
            self.filed.remove(&source);
        }
        taken.into_iter().map(|(_, slot)| slot).collect()
    }

    /// Gives a lookup that is not filed its answer.
    fn answer<D: Disk>(
        &mut self,
        finder: &Finder<'_, D>,
        slot: usize,
        found: Result<Option<Found<'_>>, Unavailable>,
        on_answer: OnAnswer<'_, T>,
    ) {
        let Lookup { tag, search, .. } = &mut self.open[slot];
        if let Some(next) = on_answer(*tag, &search.question, found) {
            *search = Search::new(next, keys_for([&next].into_iter())[0]);
            self.begin(finder, slot);
        } else {
            self.open.remove(slot);
        }
    }

    /// Answers the lookups that have nothing left to search.
    fn conclude<D: Disk>(&mut self, finder: &Finder<'_, D>, on_answer: OnAnswer<'_, T>) {
        while let Some(ended) = self.filed.remove(&Source::End) {
            for (_, slot) in ended {
                let catalog = finder.visit.shared.catalog.read();
                let nothing = self.open[slot].search.conclude(&catalog).map(|()| None);
                drop(catalog);
                self.answer(finder, slot, nothing, on_answer);
            }
        }
    }

    /// Files lookups that have been taken out under what they need next.
    fn advance<D: Disk>(&mut self, finder: &Finder<'_, D>, slots: &[usize]) {
        // The writer must not wait long for this lock.
        for slots in slots.chunks(256) {
            let catalog = finder.visit.shared.catalog.read();
            slots.iter().for_each(|slot| self.open[*slot].search.advance(&catalog));
        }
        slots.iter().for_each(|slot| self.file(*slot));
    }

    /// Reads the part of a table in which this lookup's key lies, for all lookups whose keys lie there.
    fn read_table<D: Disk>(&mut self, finder: &mut Finder<'_, D>, slot: usize, serial: Serial) {
        let search = &self.open[slot].search;
        let (key, catalog) = (search.key, finder.visit.shared.catalog.read());
        let node = search.span().and_then(|span| span.node(&catalog));
        // The history may have changed since the lookup was filed.
        let Some(node) = node.filter(|node| node.serial == serial) else {
            drop(catalog);
            self.unfile(slot);
            return self.advance(finder, &[slot]);
        };
        let first = *node.heights.start();
        let (root, skip) = if node.level > 0 {
            let (skip, _) = catalog.skips.from(node.level, first).next().expect("the node is that");
            (skip.tables.ids, Some(skip.clone()))
        } else {
            match &catalog.segment(first).expect("the node is that").stage {
                Stage::Sealed { tables, .. } => (tables.ids, None),
                Stage::Unsealed(index) => {
                    let slots = self.take_beside(slot, Postings::bucket_of(key));
                    let keys = Vec::from_iter(slots.iter().map(|it| self.open[*it].search.key));
                    let rows = index.ids.among(first, &keys);
                    drop(catalog);
                    finder.count_scan(&rows);
                    finder.count_steps(slots.len());
                    for search in self.within(&node, &slots) {
                        let search = &mut self.open[search].search;
                        search.on_blocks(&node, rows_of(&rows, search));
                    }
                    return self.advance(finder, &slots);
                }
            }
        };
        drop(catalog);
        let page = finder.visit.keys_beside(serial, root, key, first);
        let slots = self.take_beside(slot, page.clone().unwrap_or(key..=key));
        finder.count_steps(slots.len());
        let mut last = None::<(Posting, Result<Vec<Posting>, Unavailable>)>;
        for slot in self.within(&node, &slots) {
            let search = &mut self.open[slot].search;
            last.take_if(|(key, _)| *key != search.key);
            let (_, rows) = last.get_or_insert_with(|| {
                (search.key, page.clone().and_then(|_| rows_in(finder, &node, root, search.key)))
            });
            match (&*rows, &skip) {
                (Err(why), _) => search.on_failure(&node, why),
                (Ok(rows), None) => search.on_blocks(&node, rows),
                (Ok(rows), Some(skip)) => {
                    let children = rows.iter().filter_map(|row| skip.child(row.position()));
                    search.on_children(&node, children);
                }
            }
        }
        self.advance(finder, &slots);
    }

    /// Those lookups whose next span begins in this node, as all do unless the node has shrunk.
    fn within(&self, node: &Node, slots: &[usize]) -> Vec<usize> {
        let is_within = |slot: &usize| {
            self.open[*slot].search.span().is_some_and(|span| node.heights.contains(&span.first))
        };
        slots.iter().copied().filter(is_within).collect()
    }

    /// Reads a block once, and decodes only what mentions the payments that are asked for.
    fn read_block<D: Disk>(
        &mut self,
        finder: &mut Finder<'_, D>,
        slot: usize,
        height: Height,
        on_answer: OnAnswer<'_, T>,
    ) {
        let mut slots = self.take_beside(slot, Posting::ALL);
        finder.count_steps(slots.len());
        let names = self.names_of(&slots);
        if let Some(rows) = finder.rows_for(height, &names) {
            self.answer_from(finder, (&rows, &names), &mut slots, on_answer);
        }
        if slots.is_empty() {
            return;
        }
        let block = finder.block_for(height, &names);
        if let Ok(block) = &block {
            self.answer_from(finder, (block, &names), &mut slots, on_answer);
        }
        slots.iter().for_each(|slot| self.open[*slot].search.on_miss(block.as_ref().err()));
        self.advance(finder, &slots);
    }

    fn names_of(&self, slots: &[usize]) -> HashSet<Name> {
        slots.iter().filter_map(|slot| self.open[*slot].search.question.name()).collect()
    }

    /// Answers those lookups that a block, or a part of one, has the answer to, and leaves the other `slots`.
    fn answer_from<D: Disk>(
        &mut self,
        finder: &Finder<'_, D>,
        (block, names): (&Decoded, &HashSet<Name>),
        slots: &mut Vec<usize>,
        on_answer: OnAnswer<'_, T>,
    ) {
        let mentions = Mentions::of(block, names);
        slots.retain(|&slot| {
            let search = &mut self.open[slot].search;
            let found = search.question.answer_in(block, &mentions);
            if found.is_none() && search.question.is_passed_by(block, &mentions) {
                search.stop_after_next();
            }
            found.map(|found| self.answer(finder, slot, Ok(Some(found)), on_answer)).is_none()
        });
    }

    fn read_piece<D: Disk>(
        &mut self,
        finder: &mut Finder<'_, D>,
        slot: usize,
        (serial, place, height): (Serial, u32, Height),
        on_answer: OnAnswer<'_, T>,
    ) {
        let slots = self.take_beside(slot, Posting::ALL);
        finder.count_steps(slots.len());
        let number = |question| match question {
            Question::Number(client, seq) => (client, seq),
            _ => unreachable!("only a number is looked for in a piece"),
        };
        let numbers = slots.iter().map(|slot| number(self.open[*slot].search.question));
        let numbers = HashSet::<(ClientId, Seq)>::from_iter(numbers);
        let attempts = finder.visit.attempts((serial, height), place, &numbers);
        for slot in slots {
            let (client, seq) = number(self.open[slot].search.question);
            let found = attempts.as_ref().map_err(Clone::clone).and_then(|attempts| {
                let found = attempts.get(client, seq);
                let needed = found.map_or(Height(1), |attempt| attempt.place.height);
                finder.visit.shared.catalog.read().require_retained(needed)?;
                Ok(found.map(|it| {
                    let (place, time, outcome) = (it.place, it.time, it.outcome);
                    let operation = &it.operation;
                    Found::Attempt(FoundAttempt { place, time, outcome, operation, header: None })
                }))
            });
            self.answer(finder, slot, found, on_answer);
        }
    }
}

/// The key of each question's payment. A question about no payment has any key.
fn keys_for<'a>(questions: impl Iterator<Item = &'a Question> + Clone) -> Vec<Posting> {
    let names = questions.clone().filter_map(Question::name);
    let names = Vec::from_iter(names.map(|(payer, id)| (payer, PaymentName::Id(id))));
    let mut keys = keys_of(&names).into_iter();
    questions.map(|it| it.name().and_then(|_| keys.next()).unwrap_or_default()).collect()
}

fn rows_in<D: Disk>(
    finder: &mut Finder<'_, D>,
    node: &Node,
    root: Option<Root>,
    key: Posting,
) -> Result<Vec<Posting>, Unavailable> {
    finder.visit.id_postings(node.serial, root, &postings_of(key), *node.heights.start())
}

/// A search's own among sorted rows.
fn rows_of<'a>(rows: &'a [Posting], search: &Search) -> &'a [Posting] {
    let own = postings_of(search.key);
    &rows[rows.partition_point(|row| row < own.start())
        ..rows.partition_point(|row| row <= own.end())]
}
