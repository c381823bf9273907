//! Finding payments by id or by reference: for a gateway, which must know that an id is new, and for
//! the parties.

use kestrel_types::{Height, MemberId, PaymentId, Place, Timestamp};
use memchr::memmem;

use super::{
    feed::PageBuilder,
    page::{Feed, FeedQuery},
    visit::PAGE_COST_MAX,
};
use crate::{
    Disk,
    history::{
        HistoryReader, Unavailable,
        index::ids::{PaymentName, ids_of, keys_of, postings_of, postings_of_any_payer},
        segment::excerpt::Interest,
    },
};

/// A page of payments ends with the place that brings it to this many transfers.
const PAGE_TRANSFERS: usize = 100;

/// What memory alone says of some ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Screening {
    /// No retained block up to this height has any id but the doubtful ones.
    pub absent_through: Height,
    /// The positions of those ids, rising.
    pub doubtful: Vec<usize>,
}

/// Asks for one page of the payments that have a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentQuery<'a> {
    /// Who asks. A member is shown what its feed shows, and the operator what the payer's does.
    pub reader: MemberId,
    /// The id or the reference.
    pub name: PaymentName<'a>,
    /// The member that sent them, or `None` for any.
    pub payer: Option<MemberId>,
    /// The first place to include.
    pub from: Place,
    /// Whether it wants the notices about them, and those that have the id as their own.
    pub with_notices: bool,
}

impl<D: Disk> HistoryReader<D> {
    /// Rules out those of a payer's ids that memory can. It never waits for the disk. `since` is as in a
    /// [`Question`](crate::history::Question).
    pub fn screen_ids(
        &self,
        payer: MemberId,
        ids: impl Iterator<Item = PaymentId>,
        since: Height,
    ) -> Screening {
        let keys = keys_of(&Vec::from_iter(ids.map(|id| (payer, PaymentName::Id(id)))));
        let catalog = self.shared.catalog.read();
        let (retained, passed_over) = (catalog.retained_with_ids(), catalog.passed_over(since));
        drop(catalog);
        let doubtful = self.shared.id_index.read().screen(&keys, &retained, &passed_over);
        Screening { absent_through: Height(*retained.end()), doubtful }
    }

    /// The last height that is past retention and can have a payment id, or zero.
    pub fn ids_gone_through(&self) -> Height {
        self.shared.catalog.read().ids_gone_through()
    }

    /// The date of the first retained block. It may wait for the disk, once for each floor.
    pub fn floor_date(&self) -> Result<Timestamp, Unavailable> {
        loop {
            let catalog = self.shared.catalog.read();
            let floor = (catalog.oldest(), catalog.segment(catalog.oldest())?.summary.serial);
            drop(catalog);
            if let Some((_, date)) = self.shared.floor_date.lock().filter(|(of, _)| *of == floor) {
                return Ok(date);
            }
            match self.header(floor.0) {
                Ok(header) => {
                    *self.shared.floor_date.lock() = Some((floor, header.time));
                    return Ok(header.time);
                }
                Err(Unavailable::Expired { .. }) => {}
                Err(why) => return Err(why),
            }
        }
    }

    /// Whether the ledger's table is known to have forgotten a payment id. It may lag.
    pub fn has_ledger_forgotten_ids(&self) -> bool {
        self.shared.catalog.read().has_ledger_forgotten_ids
    }

    /// Whether the index of payment ids is still being loaded after a start. Until then each id takes many reads.
    pub fn is_loading_ids(&self) -> bool {
        self.shared.id_index.read().is_loading
    }

    /// The memory that the index of payment ids takes.
    pub fn id_index_bytes(&self) -> usize {
        self.shared.id_index.read().memory_bytes()
    }

    /// One page of the places that are about these payments, in the order of the log.
    pub fn find_payments(&self, query: PaymentQuery<'_>) -> Result<Feed, Unavailable> {
        self.find_payments_through(query, self.newest())
    }

    /// Likewise, up to the block at this height.
    pub(super) fn find_payments_through(
        &self,
        query: PaymentQuery<'_>,
        last: Height,
    ) -> Result<Feed, Unavailable> {
        let PaymentQuery { reader, name, payer, from, with_notices } = query;
        let key = keys_of(&[(payer.unwrap_or_default(), name)])[0];
        let postings = if payer.is_some() { postings_of(key) } else { postings_of_any_payer(key) };
        let mut visit = self.visit();
        let mut page = PageBuilder::new(FeedQuery::new(reader, from, PAGE_TRANSFERS));
        let (mut next, mut scanned) = (from.height.max(Height(1)), 0);
        let wanted = memmem::Finder::new(match &name {
            PaymentName::Id(id) => &id.0[..],
            PaymentName::Reference(text) => text.as_bytes(),
        });
        while let Some(height) = visit.next_block_with(&postings, next, last)? {
            let has_fetched_enough =
                self.shared.source.is_some() && scanned > 0 && visit.page_cost() >= PAGE_COST_MAX;
            if scanned >= self.shared.options.page_scan_requests_max || has_fetched_enough {
                return Ok(page.cut(Place { height, index: 0 }));
            }
            let decoded = visit.decoded_for(height, Some(&Interest::Bytes(&wanted)))?;
            let mut found = Vec::new();
            ids_of(&decoded.block.executed, |it| {
                // A payee of one leg of a link must not be able to guess the references of the others.
                let is_shown = |to| {
                    [MemberId::OPERATOR, it.payer].contains(&reader)
                        || it.transfers.len() == 1
                        || decoded.owner(to) == Some(reader)
                };
                let is_named = match name {
                    PaymentName::Id(id) => id == it.id,
                    PaymentName::Reference(text) => {
                        it.funding_reference == Some(text)
                            || it.transfers.iter().any(|leg| {
                                leg.reference.as_deref() == Some(text) && is_shown(leg.to)
                            })
                    }
                };
                if is_named
                    && payer.is_none_or(|payer| payer == it.payer)
                    && (with_notices || !it.is_notice)
                {
                    let member = if reader == MemberId::OPERATOR { it.payer } else { reader };
                    found.push((decoded.place(it.index), it.index, member));
                }
            });
            // A return under its payment's own id is mentioned twice, and first for its sender.
            found.sort_by_key(|(place, ..)| *place);
            found.dedup_by_key(|(place, ..)| *place);
            for (place, index, member) in found.into_iter().filter(|(place, ..)| *place >= from) {
                if page.is_full() {
                    return Ok(page.cut(place));
                }
                page.add_for(member, &decoded, index);
            }
            (next, scanned) = (height.next(), scanned + decoded.cost());
        }
        Ok(page.complete(last))
    }
}
