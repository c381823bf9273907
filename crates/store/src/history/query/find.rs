//! Finding the first attempt of a request, for a retry or a question about its status.

use std::mem;

use hashbrown::{HashMap, HashSet};
use kestrel_types::{
    AccountId, ClientId, Height, MemberId, OfferEnd, Original, PaymentId, Place, RulesVersion, Seq,
};

use super::visit::Visit;
use crate::{
    Disk,
    history::{
        HistoryReader, Unavailable,
        segment::piece::{Attempt, Attempts},
    },
};

/// What a lookup counts for even if it reads nothing.
const LOOKUP_BYTES: usize = 64;

/// The attempts of one payer in one block.
pub(super) type AttemptsById = HashMap<(MemberId, PaymentId), Attempt>;

/// The ids of one payer that one block mentions.
pub(super) type UsedIds = HashSet<(MemberId, PaymentId)>;

/// How and where the offers to one payee ended in one block, by payer, payee and id.
pub(super) type OfferEnds = HashMap<(MemberId, MemberId, PaymentId), (OfferEnd, Place)>;

/// What one member paid another in one block, by payer, payee, id, paying account and receiving account.
pub(super) type Originals =
    HashMap<(MemberId, MemberId, PaymentId, AccountId, AccountId), Original>;

/// Where a search for a payment id has stopped. The default is the start of a search.
#[derive(Debug, Default)]
pub struct Bookmark {
    /// The blocks below this height have been searched.
    pub(super) next: Height,
    /// The highest of those that was missing.
    pub(super) missing: Option<Height>,
}

/// Looks up one number after another. It keeps what it last read, so the numbers of one batch cost
/// little more than the first of them. It also keeps files open, so it should not live long.
pub struct Finder<'a, D: Disk> {
    pub(super) visit: Visit<'a, D>,
    /// Those of the piece in which the last number was found.
    attempts: Attempts,
    /// Those of the block in which the last payment id was found.
    pub(super) by_id: AttemptsById,
    /// Likewise for a gateway's search.
    pub(super) used_ids: UsedIds,
    /// Those of the block in which the last end of an offer was found.
    pub(super) offer_ends: OfferEnds,
    /// Those of the block in which the last returned payment was found.
    pub(super) originals: Originals,
    pub(super) lookups: usize,
    /// The size of the blocks that it has gone through whole.
    pub(super) scanned_bytes: usize,
    /// The [cost](Self::cost) after which a search for a payment id stops.
    pub(super) search_bytes_max: usize,
    /// Where the next such search begins.
    pub(super) start: Bookmark,
    /// Where the last one stopped, if it is unfinished.
    pub(super) stop: Bookmark,
}

impl<D: Disk> Finder<'_, D> {
    /// The work that it has done, in bytes read. Each read counts for a page of the disk at least.
    pub fn cost(&self) -> usize {
        self.visit.cost() + self.lookups * LOOKUP_BYTES + self.scanned_bytes
    }

    /// Runs `look_up`, which may search for one payment id. Any number of blocks can mention an id, so that search
    /// fails as [`Unavailable::Unfinished`] once it has cost `bytes_max`. The same lookup with the same `bookmark`
    /// then goes on from there, in any finder.
    pub fn bounded<T>(
        &mut self,
        bytes_max: usize,
        bookmark: &mut Bookmark,
        look_up: impl FnOnce(&mut Self) -> T,
    ) -> T {
        (self.search_bytes_max, self.start) = (bytes_max, mem::take(bookmark));
        let result = look_up(self);
        (self.search_bytes_max, self.start) = (usize::MAX, Bookmark::default());
        *bookmark = mem::take(&mut self.stop);
        result
    }

    /// The request that used up this number. `None` means that the whole history is here and holds
    /// none. If it was not found and the history is not whole, the error says which way.
    pub fn find(&mut self, client: ClientId, seq: Seq) -> Result<Option<&Attempt>, Unavailable> {
        self.lookups += 1;
        if self.attempts.get(client, seq).is_none() {
            self.attempts = self.search(client, seq)?.unwrap_or_default();
        }
        let found = self.attempts.get(client, seq);
        let needed = found.map_or(Height(1), |attempt| attempt.place.height);
        self.visit.shared.catalog.read().require_retained(needed).map(|()| found)
    }

    /// The rules that executed the block at this height.
    pub fn rules_at(&mut self, height: Height) -> Result<RulesVersion, Unavailable> {
        let executed = &self.visit.decoded(height)?.block.executed;
        self.scanned_bytes += executed.block.bytes.len();
        Ok(executed.header.rules)
    }

    /// Starts with the newest segment, which is where nearly every retry ends.
    fn search(&mut self, client: ClientId, seq: Seq) -> Result<Option<Attempts>, Unavailable> {
        let catalog = &self.visit.shared.catalog;
        let (mut next, mut doubt) = (catalog.read().newest(), None);
        loop {
            next = self.visit.skip_down(client, seq, next);
            if next == Height(0) {
                return doubt.map_or(Ok(None), Err);
            }
            next = match self.visit.piece_of(client, seq, next) {
                Ok((summary, Some(place))) => {
                    return self.visit.attempts(&summary, place).map(Some);
                }
                Ok((summary, None)) => summary.first.previous(),
                Err(expired @ Unavailable::Expired { .. }) => return Err(doubt.unwrap_or(expired)),
                Err(error) => {
                    doubt = Some(error);
                    catalog.read().held_below(next).min(next.previous())
                }
            };
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// For looking up many numbers.
    pub fn finder(&self) -> Finder<'_, D> {
        Finder {
            visit: self.visit(),
            attempts: Attempts::default(),
            by_id: AttemptsById::new(),
            used_ids: UsedIds::new(),
            offer_ends: OfferEnds::new(),
            originals: Originals::new(),
            lookups: 0,
            scanned_bytes: 0,
            search_bytes_max: usize::MAX,
            start: Bookmark::default(),
            stop: Bookmark::default(),
        }
    }

    /// Looks up one number: see [`Finder::find`].
    pub fn find(&self, client: ClientId, seq: Seq) -> Result<Option<Attempt>, Unavailable> {
        Ok(self.finder().find(client, seq)?.cloned())
    }
}
