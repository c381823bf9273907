//! The reads that [lookups](super::lookups) make, and looking up one thing alone.

use std::sync::Arc;

use hashbrown::HashSet;
use kestrel_types::{ClientId, Details, Height, MemberId, PaymentId, Seq};

use super::{
    cache::Decoded,
    lookups::Lookups,
    question::{About, Found, Name, Question},
    search::{Search, Source},
    visit::Visit,
};
use crate::{
    Disk,
    history::{
        Attempt, HistoryReader, Unavailable, id_index::Suspects, index::mentions::Posting,
        segment::excerpt::Interest,
    },
};

/// What a step of a lookup counts for even if it reads nothing, or shares another's read.
const STEP_BYTES: usize = 128;
/// What going through one bucket of an index in memory counts for.
const BUCKET_BYTES: usize = 8 << 10;

/// Reads for lookups. It keeps files open and the last pages of their tables, so it should not live long.
pub struct Finder<'a, D: Disk> {
    pub(super) visit: Visit<'a, D>,
    /// The part of its cost that the visit does not count.
    scanned_bytes: usize,
    /// Whether a block that is often needed goes into the readers' cache. That suits lookups that come one by one.
    fills_cache: bool,
}

impl<D: Disk> Finder<'_, D> {
    /// The work that it has done, in bytes read. Each read counts for a page of the disk at least.
    pub fn cost(&self) -> usize {
        self.visit.cost() + self.scanned_bytes
    }

    /// Answers one question, and makes of what is found whatever `keep` does.
    pub fn look_up<T>(
        &mut self,
        question: Question,
        keep: impl Fn(Found<'_>) -> Option<T>,
    ) -> Result<Option<T>, Unavailable> {
        let (mut lookups, mut answer) = (Lookups::default(), None);
        let ids = lookups.ask(self, &[((), question)]);
        self.fills_cache = true;
        lookups.serve(self, &ids, usize::MAX, &mut |(), _, found| {
            answer = Some(found.map(|found| found.and_then(&keep)));
            None
        });
        self.fills_cache = false;
        answer.expect("a lookup that may cost anything is answered")
    }

    /// Asks for [any use](About::AnyUse) of an id that was first sent after the height `since`.
    pub fn is_id_used(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        since: Height,
    ) -> Result<bool, Unavailable> {
        let question = Question::Payment { payer, id, about: About::AnyUse, since };
        Ok(self.look_up(question, |_| Some(()))?.is_some())
    }

    /// The details of the offer that was accepted at this height. `None` means that the offer is past retention.
    pub(super) fn find_offer_details(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        accepted_at: Height,
    ) -> Result<Option<Option<Details>>, Unavailable> {
        self.look_up(Question::payment(payer, id, About::Details(accepted_at)), |found| {
            if let Found::Details(details) = found { Some(details.cloned()) } else { None }
        })
    }

    pub(super) fn count_steps(&mut self, steps: usize) {
        self.scanned_bytes += STEP_BYTES * steps;
    }

    /// Counts the scan of a bucket that has given these rows.
    pub(super) fn count_scan(&mut self, rows: &[Posting]) {
        self.scanned_bytes += BUCKET_BYTES + size_of_val(rows);
    }

    /// Asks the index of all ids about a new search, unless that takes a read.
    pub(super) fn ask_memory(&self, search: &mut Search) {
        if let Some(suspects) = self.suspects(search).filter(|it| it.bytes_to_read() == 0) {
            self.take_suspects(search, suspects);
        }
    }

    /// Asks it even so.
    pub(super) fn ask_index(&mut self, search: &mut Search) {
        let suspects = self.suspects(search).expect("only a payment waits for a slice");
        self.scanned_bytes += suspects.bytes_to_read();
        self.take_suspects(search, suspects);
    }

    fn suspects(&self, search: &Search) -> Option<Suspects> {
        let Question::Payment { since, .. } = search.question else { return None };
        let catalog = self.visit.shared.catalog.read();
        let (retained, passed_over) = (catalog.retained_with_ids(), catalog.passed_over(since));
        drop(catalog);
        Some(self.visit.shared.id_index.read().suspects(search.key, retained, &passed_over))
    }

    fn take_suspects(&self, search: &mut Search, suspects: Suspects) {
        search.on_suspects(suspects.read(self.visit.shared).into_iter());
        search.advance(&self.visit.shared.catalog.read());
    }

    /// Finds the piece in which a number was used. It starts with the newest segment, where nearly every retry ends.
    pub(super) fn find_piece(&mut self, search: &mut Search) {
        let Question::Number(client, seq) = search.question else {
            unreachable!("only a number waits for the tables of runs")
        };
        let catalog = &self.visit.shared.catalog;
        let (mut next, mut doubt) = (catalog.read().newest(), None);
        loop {
            next = self.visit.skip_down(client, seq, next);
            if next == Height(0) {
                search.source = Source::End;
                return doubt.into_iter().for_each(|why| search.fail(why));
            }
            next = match self.visit.piece_of(client, seq, next) {
                Ok((summary, Some(place))) => {
                    search.source = Source::Piece(summary.serial, place, summary.first);
                    return;
                }
                Ok((summary, None)) => summary.first.previous(),
                Err(expired @ Unavailable::Expired { .. }) => {
                    return search.fail(doubt.unwrap_or(expired));
                }
                Err(error) => {
                    doubt = Some(error);
                    catalog.read().held_below(next).min(next.previous())
                }
            };
        }
    }

    /// The rows of a heavy block that make or end these payments, if they can be read alone.
    pub(super) fn rows_for(&mut self, height: Height, names: &HashSet<Name>) -> Option<Decoded> {
        self.visit.through_directory(height, |directory, source| {
            let excerpt = directory.excerpt(source, names)?;
            let bytes = excerpt.stored_bytes;
            Some((Decoded::of_excerpt(excerpt), bytes))
        })
    }

    /// A block, or as much of it as is about these payments.
    pub(super) fn block_for(
        &mut self,
        height: Height,
        names: &HashSet<Name>,
    ) -> Result<Arc<Decoded>, Unavailable> {
        let (shared, interest) = (self.visit.shared, Interest::Payments(names));
        shared.catalog.read().require_retained(height)?;
        if self.fills_cache {
            let block = self.visit.decoded_for(height, Some(&interest))?;
            self.scanned_bytes += block.stored_bytes();
            return Ok(block);
        }
        let stored = self.visit.stored(height)?;
        self.scanned_bytes += stored.size();
        let block = match stored.excerpt(&interest) {
            Some(excerpt) => Decoded::of_excerpt(excerpt),
            None => Decoded::new(stored.decode().ok_or(Unavailable::Missing(height))?),
        };
        Ok(Arc::new(block))
    }
}

impl<D: Disk> HistoryReader<D> {
    /// For looking things up.
    pub fn finder(&self) -> Finder<'_, D> {
        Finder { visit: self.visit(), scanned_bytes: 0, fills_cache: false }
    }

    /// The request that used up this number. `None` means that the whole history is here and holds
    /// none. If it was not found and the history is not whole, the error says which way.
    pub fn find(&self, client: ClientId, seq: Seq) -> Result<Option<Attempt>, Unavailable> {
        self.finder().look_up(Question::Number(client, seq), |found| found.to_attempt())
    }
}
