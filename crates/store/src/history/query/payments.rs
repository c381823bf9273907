//! Finding payments by id or by reference: for a gateway, which must know that an id is new, and for
//! the parties.

use std::{borrow::Cow, mem};

use kestrel_types::{
    Details, EventKind, Height, MemberId, OfferEnd, Operation, PaymentId, Place, RulesVersion,
};
use memchr::memmem;

use super::{
    cache::Decoded,
    feed::PageBuilder,
    find::{AttemptsById, Bookmark, Finder, OfferEnds, UsedIds},
    page::{Feed, FeedQuery},
};
use crate::{
    Disk,
    history::{
        Attempt, HistoryReader, Unavailable,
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

impl<D: Disk> Finder<'_, D> {
    /// Whether a retained block has the request that used up this id, or the end of its offer. Were the id
    /// free once only the end is left, an answer to a second offer would be told of the first one's end.
    ///
    /// The id was first sent after the height `since`. Every block that is held is searched all the same, but one
    /// that is missing may be passed over up to that height.
    pub fn is_id_used(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        since: Height,
    ) -> Result<bool, Unavailable> {
        self.lookups += 1;
        if !self.used_ids.contains(&(payer, id)) {
            let mut used = UsedIds::new();
            self.search_payment_since(payer, id, since, |decoded| {
                used.clear();
                ids_of(&decoded.block.executed, |it| {
                    used.extend((it.payer == payer).then_some((payer, it.id)));
                });
                used.contains(&(payer, id))
            })?;
            self.used_ids = used;
        }
        Ok(self.used_ids.contains(&(payer, id)))
    }

    /// The request that used up this id. `None` means that no retained block has one, up to the newest
    /// at the time of the call. If blocks are missing, the error names the highest.
    pub fn find_id(
        &mut self,
        payer: MemberId,
        id: PaymentId,
    ) -> Result<Option<&Attempt>, Unavailable> {
        self.lookups += 1;
        // An issue need not be the first request with its id.
        if self.by_id.get(&(payer, id)).is_none_or(|it| it.operation.is_issue()) {
            let mut by_id = AttemptsById::new();
            self.search_payment(payer, id, |decoded| {
                by_id = attempts_of(payer, decoded);
                by_id.contains_key(&(payer, id))
            })?;
            self.by_id = by_id;
        }
        let oldest = self.visit.shared.catalog.read().oldest();
        Ok(self.by_id.get(&(payer, id)).filter(|attempt| attempt.place.height >= oldest))
    }

    /// The request whose id this operation would use again, if it has an id.
    pub fn find_first_use(
        &mut self,
        sender: MemberId,
        operation: &Operation,
    ) -> Result<Option<Cow<'_, Attempt>>, Unavailable> {
        let Some(id) = operation.payment_id() else { return Ok(None) };
        Ok(if sender == MemberId::OPERATOR && operation.is_issue() {
            self.find_issue(id, Height(0))?.map(Cow::Owned)
        } else {
            self.find_id(sender, id)?.map(Cow::Borrowed)
        })
    }

    /// The request that keeps the operator from issuing money under this id. That is an issue, or any request of the
    /// operator's from before rules 3. `since` is as for [`is_id_used`](Self::is_id_used).
    pub fn find_issue(
        &mut self,
        id: PaymentId,
        since: Height,
    ) -> Result<Option<Attempt>, Unavailable> {
        self.lookups += 1;
        let mut found = None;
        self.search_payment_since(MemberId::OPERATOR, id, since, |decoded| {
            let header = &decoded.block.executed.header;
            found = decoded.recorded().find_map(|it| {
                let operation = &it.request.operation;
                let bars = it.client.member == MemberId::OPERATOR
                    && operation.payment_id() == Some(id)
                    && (operation.is_issue() || header.rules < RulesVersion::V3);
                bars.then(|| Attempt {
                    place: it.place,
                    time: header.time,
                    outcome: it.outcome,
                    operation: operation.clone(),
                })
            });
            found.is_some()
        })?;
        Ok(found)
    }

    /// How and where this offer ended. `None` means that no offer of that id to that payee ever has.
    pub fn find_offer_end(
        &mut self,
        payer: MemberId,
        payee: MemberId,
        id: PaymentId,
    ) -> Result<Option<(OfferEnd, Place)>, Unavailable> {
        let name = (payer, payee, id);
        self.lookups += 1;
        if !self.offer_ends.contains_key(&name) {
            let mut ends = OfferEnds::new();
            self.search_payment(payer, id, |decoded| {
                ends = offer_ends_of(payee, decoded);
                ends.contains_key(&name)
            })?;
            self.offer_ends = ends;
        }
        self.unless_expired(self.offer_ends.get(&name).copied())
    }

    /// The details of the offer that was accepted at this height. `None` means that the offer is past retention.
    pub(super) fn find_offer_details(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        accepted_at: Height,
    ) -> Result<Option<Option<Details>>, Unavailable> {
        let mut found = None;
        self.search_payment(payer, id, |decoded| {
            let executed = &decoded.block.executed;
            let offer = executed.events.iter().find(|it| {
                it.payer == payer
                    && matches!(it.kind, EventKind::Offered { id: it, .. } if it == id)
            });
            let offer = offer.filter(|_| executed.header.height <= accepted_at);
            found = offer.map(|it| decoded.details_of(it).cloned());
            found.is_some()
        })?;
        Ok(found)
    }

    /// What a search has found. If that is nothing, it fails unless every block that can have an id is retained.
    pub(super) fn unless_expired<T>(&self, found: Option<T>) -> Result<Option<T>, Unavailable> {
        let catalog = self.visit.shared.catalog.read();
        if found.is_none() && catalog.ids_gone_through() > Height(0) {
            return Err(Unavailable::Expired { oldest: catalog.oldest() });
        }
        Ok(found)
    }

    /// Reads the retained blocks that may mention the payment, in order, until one `is_wanted`. Only a
    /// search that finds none fails for a gap.
    pub(super) fn search_payment(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        is_wanted: impl FnMut(&Decoded) -> bool,
    ) -> Result<(), Unavailable> {
        self.search_payment_since(payer, id, Height(0), is_wanted)
    }

    fn search_payment_since(
        &mut self,
        payer: MemberId,
        id: PaymentId,
        since: Height,
        mut is_wanted: impl FnMut(&Decoded) -> bool,
    ) -> Result<(), Unavailable> {
        let (shared, key) = (self.visit.shared, keys_of(&[(payer, PaymentName::Id(id))])[0]);
        let retained = shared.catalog.read().retained_with_ids();
        let (suspects, bytes) = shared.suspects(key, &retained, since);
        self.scanned_bytes += bytes;

        let Bookmark { next: start, mut missing } = mem::take(&mut self.start);
        let cost_max = self.cost().saturating_add(self.search_bytes_max);
        for heights in suspects {
            let (mut from, through) =
                (Height(*heights.start()).max(start), Height(*heights.end().min(retained.end())));
            loop {
                let next = self.visit.next_block_with(&postings_of(key), from, through);
                from = match next.and_then(|it| it.map(|it| self.visit.decoded(it)).transpose()) {
                    Ok(Some(decoded)) => {
                        self.scanned_bytes += decoded.block.executed.block.bytes.len();
                        if is_wanted(&decoded) {
                            return Ok(());
                        }
                        let next = decoded.block.executed.header.height.next();
                        if self.cost() >= cost_max {
                            self.stop = Bookmark { next, missing };
                            return Err(Unavailable::Unfinished);
                        }
                        next
                    }
                    Ok(None) => break,
                    Err(Unavailable::Expired { oldest }) => oldest.max(from.next()),
                    Err(Unavailable::Missing(height)) => {
                        let next = shared.catalog.read().held_above(height);
                        missing = Some(next.previous());
                        next
                    }
                    Err(unreadable) => return Err(unreadable),
                };
            }
        }
        missing.map_or(Ok(()), |height| Err(Unavailable::Missing(height)))
    }
}

fn offer_ends_of(payee: MemberId, decoded: &Decoded) -> OfferEnds {
    let (height, events) = (decoded.block.executed.header.height, &decoded.block.executed.events);
    let own = events.iter().filter(|it| it.payee == payee).filter_map(|it| match it.kind {
        EventKind::OfferEnded(id, end) => {
            Some(((it.payer, payee, id), (end, Place { height, index: it.index })))
        }
        _ => None,
    });
    own.collect()
}

fn attempts_of(payer: MemberId, decoded: &Decoded) -> AttemptsById {
    let time = decoded.block.executed.header.time;
    let own = decoded.recorded().filter(|it| it.client.member == payer).filter_map(|it| {
        let (id, operation) = (it.request.operation.payment_id()?, it.request.operation.clone());
        Some(((payer, id), Attempt { place: it.place, time, outcome: it.outcome, operation }))
    });
    // The first use of an id must replace an issue that follows it.
    Vec::from_iter(own).into_iter().rev().collect()
}

impl<D: Disk> HistoryReader<D> {
    /// Rules out those of a payer's ids that memory can. It never waits for the disk. `since` is as for
    /// [`Finder::is_id_used`].
    pub fn screen_ids(
        &self,
        payer: MemberId,
        ids: impl Iterator<Item = PaymentId>,
        since: Height,
    ) -> Screening {
        let keys = keys_of(&Vec::from_iter(ids.map(|id| (payer, PaymentName::Id(id)))));
        let retained = self.shared.catalog.read().retained_with_ids();
        let doubtful = self.shared.id_index.read().screen(&keys, &retained, since);
        Screening { absent_through: Height(*retained.end()), doubtful }
    }

    /// The last height that is past retention and can have a payment id, or zero.
    pub fn ids_gone_through(&self) -> Height {
        self.shared.catalog.read().ids_gone_through()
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
        let PaymentQuery { reader, name, payer, from, with_notices } = query;
        let key = keys_of(&[(payer.unwrap_or_default(), name)])[0];
        let postings = if payer.is_some() { postings_of(key) } else { postings_of_any_payer(key) };
        let (mut visit, newest) = (self.visit(), self.newest());
        let mut page = PageBuilder::new(FeedQuery::new(reader, from, PAGE_TRANSFERS));
        let (mut next, mut scanned) = (from.height.max(Height(1)), 0);
        let wanted = memmem::Finder::new(match &name {
            PaymentName::Id(id) => &id.0[..],
            PaymentName::Reference(text) => text.as_bytes(),
        });
        while let Some(height) = visit.next_block_with(&postings, next, newest)? {
            if scanned >= self.shared.options.page_scan_requests_max {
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
        Ok(page.complete(newest))
    }
}
