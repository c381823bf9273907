//! Searches the member's history for a payment that an earlier command may have made of one of the file's rows.
//!
//! Those commands did not claim every name, and a member may keep one on some machine whatever the ledger's rules. They
//! sent each row under client 0 with no number, and later releases use [others](kestrel_types::FILE_CLIENT). So an *unclaimed* payment can be
//! told from those of the files that have their claims, which are never compared with each other.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use kestrel_api::Cursor;
use kestrel_client::{Error, FeedEntry, Freshness, PaymentSearch};
use kestrel_types::{
    AccountId, Amount, Height, Operation, Outcome, PaymentId, Place, TEXT_BYTES_MAX, Transfer,
};
use tokio::time::timeout;

use super::{READS_MAX, Run, age, history::SEARCHED_MAX, trail::Trail};
use crate::{
    Action,
    ids::{self, IdSource},
};

/// The feed is read backwards in spans that grow from this one.
const FIRST_SPAN_BLOCKS: u64 = 256;
/// A span from before the file's dates is shortened once it has taken so many pages.
const SPAN_PAGES_MAX: usize = 4;
/// An id that was made from the file's name links a payment of any age. So the feed before all of the file's dates is read
/// too: for this long, and for so many pages. Without a bound, each such file would read the member's whole history.
const FURTHER: Duration = Duration::from_millis(500);
const FURTHER_PAGES_MIN: usize = 16;
/// A search that has read so many pages records the newest span that it found clear, which later ones then skip.
const PAGES_PER_RECORD: usize = 16;
/// A search halves at most so many spans to find a lost block.
const HALVINGS_MAX: usize = 64;
/// It takes a whole deadline to show that a block is lost. Past so many, undated CSV is asked for its date.
const LOST_BLOCKS_MAX: usize = 8;
/// An id is made again with so many of the file's names for one account, and as many for one amount.
const NAMES_MAX: usize = 32;

/// How a payment is linked to the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Link {
    /// Its id was made from the file's name.
    Name,
    /// It is like a row, under another id.
    Likeness,
    /// It may be in a block since the file's first date that no replica holds.
    Unreadable,
}

/// What a row keeps when it gets another id.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Gist<'a> {
    Amount(Amount),
    Payee(Amount, AccountId),
    Reference(Amount, &'a str),
    Return(Amount, PaymentId),
}

/// What to compare each unclaimed payment with.
#[derive(Default)]
struct Sought<'a> {
    rows: HashMap<PaymentId, usize>,
    /// Of the rows whose ids may have had any form.
    gists: HashSet<Gist<'a>>,
    /// Likewise, where only the message's own date tells a row from the next payment of that amount to that account.
    vague_gists: HashSet<Gist<'a>>,
    /// Of the rows whose ids can only have been made from a text.
    named_gists: HashSet<Gist<'a>>,
    /// The file's first names for its payees, by their accounts and by their amounts.
    payees: HashMap<Gist<'a>, Vec<&'a str>>,
    /// The accounts that stand for the paying ones in an id, where they differ.
    payers: HashMap<AccountId, AccountId>,
    /// Before this place, a row with a text for its id is recognised by its amount alone.
    upgraded: Option<Place>,
}

impl Run<'_> {
    /// How an unclaimed payment is linked to the file, if any is. `upgraded` is when the member first used this
    /// release, if the ledger retains history of an earlier one.
    pub(super) async fn find_unclaimed(
        &self,
        upgraded: Option<Place>,
    ) -> Result<Option<Link>, Error> {
        let (file, sought) = (self.file, Sought { upgraded, ..self.sought() });
        let rows = || file.items.iter().zip(&self.operations);
        let has_made_ids = rows().any(|(item, _)| item.origin.source.is_made());
        if file.is_csv() && rows().all(|(item, _)| item.origin.source == IdSource::Unique) {
            return Ok(None);
        }
        // An index finds the payments with a reference however busy the member is. Many payments may share a text.
        let references = file.items.iter().filter_map(|it| it.names.end_to_end.as_deref());
        let mut references = Vec::from_iter(
            references.filter(|it| *it != "NOTPROVIDED" && it.len() <= TEXT_BYTES_MAX),
        );
        if file.is_csv()
            || file.items.len() > SEARCHED_MAX
            || !matches!(file.items[0].action, Action::Pay { .. })
        {
            references.clear();
        }
        if let Some(link) = self.search_index(&sought, &references).await? {
            return Ok(Some(link));
        }
        let needed_from =
            if references.len() == file.items.len() { file.created } else { file.earliest };
        let mut floor = self.since.height().next();
        loop {
            match self.search_feed(&sought, needed_from, has_made_ids, floor).await {
                // The floor has risen, and the file's `since` stops all that it sends unless it is newer.
                Err(Error::TooOld) if floor < age::below_floor(self.client).await?.next() => {
                    floor = age::below_floor(self.client).await?.next();
                }
                link => return link,
            }
        }
    }

    fn sought(&self) -> Sought<'_> {
        let mut sought = Sought::default();
        for (at, (item, operation)) in self.file.items.iter().zip(&self.operations).enumerate() {
            let origin = &item.origin;
            sought.rows.insert(item.id, at);
            // Release 0.2.0 sent no reference in place of a structured one.
            let bare = operation.transfers().first().filter(|_| origin.is_reference_structured);
            sought.gists.extend(bare.map(|it| Gist::Payee(it.amount, it.to)));
            let is_vague =
                origin.source.is_made() && matches!(gist(operation), Some(Gist::Payee(..)));
            match (self.file.is_csv(), &origin.source) {
                (false, _) if is_vague => sought.vague_gists.extend(gist(operation)),
                (false, _) => sought.gists.extend(gist(operation)),
                // Only its payee's name can have changed without a trace in the ledger.
                (true, IdSource::Made) if origin.is_payee_pooled => {
                    sought.named_gists.extend(gist(operation));
                }
                (true, IdSource::Column) => {
                    sought.named_gists.extend(gist(operation));
                    sought.named_gists.extend(operation.transfers().iter().flat_map(loose_gists));
                }
                (true, _) => {}
            }
            let Action::Pay { transfer, .. } = &item.action else { continue };
            sought.payers.extend(origin.payer_in_id.map(|it| (transfer.from, it)));
            for key in payee_keys(transfer) {
                let (names, name) = (sought.payees.entry(key).or_default(), origin.payee_name());
                if names.len() < NAMES_MAX && !names.contains(&name) {
                    names.push(name);
                }
            }
        }
        sought
    }

    async fn search_index(
        &self,
        sought: &Sought<'_>,
        references: &[&str],
    ) -> Result<Option<Link>, Error> {
        let links = stream::iter(references).map(async |reference| {
            let search = PaymentSearch::by_reference(reference)
                .sent_by(self.client.identity().member)
                .without_waiting_for_archive();
            match Box::pin(self.client.find_payments(&search, Freshness::Session)).await {
                // The retained history has none.
                Err(Error::TooOld) => Ok(None),
                found => found.map(|it| it.entries.iter().find_map(|it| self.link(sought, it))),
            }
        });
        let links: Vec<_> = links.buffered(READS_MAX).try_collect().await?;
        Ok(links.into_iter().flatten().next())
    }

    /// Reads all of the member's feed back to `needed_from`, however long that takes, and perhaps [further](FURTHER). It is
    /// retained from `floor` on.
    async fn search_feed(
        &self,
        sought: &Sought<'_>,
        needed_from: Option<Timestamp>,
        goes_further: bool,
        floor: Height,
    ) -> Result<Option<Link>, Error> {
        let now = self.client.feed_from_now().await?.cursor();
        let (mut end, mut span, mut trail) = (now.height, FIRST_SPAN_BLOCKS, Trail::default());
        // When the reading passed `needed_from`, and how many pages it had taken by then.
        let mut further: Option<(Instant, usize)> = None;
        let (mut has_gap, mut lost) = (false, 0);
        while end > floor
            && further.is_none_or(|(began, pages)| {
                goes_further
                    && (trail.pages < pages + FURTHER_PAGES_MIN || began.elapsed() < FURTHER)
            })
        {
            let start = Height(end.0.saturating_sub(span)).max(floor);
            let is_older = further.is_some()
                || needed_from.is_some()
                    && Some(age::time_of(self.client, Some(start)).await?) < needed_from;
            // Only a cursor from a replica names its timeline.
            let (mut cursor, mut pages) = (Cursor { height: start, ..now }, 0);
            // A span is read forwards, so a full one would spend its time on blocks that are not needed.
            while cursor.height < end
                && !(is_older && pages == SPAN_PAGES_MAX && start.next() < end)
            {
                let Some((entries, next)) =
                    Box::pin(self.client.sent_under(0, cursor, end.previous())).await?
                else {
                    if needed_from.is_some() && !is_older {
                        return Ok(Some(Link::Unreadable));
                    }
                    self.old_copy.borrow_mut().iter_mut().for_each(|it| it.note_gap_below(end));
                    let above = self.search_above_gap(sought, cursor, end, needed_from, &mut lost);
                    if let ControlFlow::Break(link) = Box::pin(above).await? {
                        return Ok(link);
                    }
                    (cursor.height, has_gap) = (end, true);
                    break;
                };
                if let Some(link) = entries.iter().find_map(|it| self.link(sought, it)) {
                    return Ok(Some(link));
                }
                trail.note_page(&entries);
                (cursor, pages) = (next, pages + 1);
            }
            if cursor.height < end {
                span = (end.0 - start.0).div_ceil(8);
                continue;
            } else if is_older {
                further.get_or_insert((Instant::now(), trail.pages));
            }
            end = trail.skip_clear(start);
            span = match pages {
                _ if end < start => FIRST_SPAN_BLOCKS,
                // A long span could pass the record of a clear one.
                2.. => span,
                _ => 4 * span,
            };
        }
        if let Some((id, record)) =
            trail.record(end..now.height, PAGES_PER_RECORD).filter(|_| !has_gap)
        {
            // It only saves time.
            _ = self.client.pay_in(self.timeline, self.client.checked_token(), id, record).await;
        }
        Ok(None)
    }

    /// Reads the blocks from `end` down to `gap`. It breaks with the result of the whole search, unless it has read all
    /// that are not lost.
    ///
    /// A slow page only has its span halved. A block that the replicas show to be lost ends the search for a dated file.
    /// Undated CSV, which it would else stop for good, passes a few.
    async fn search_above_gap(
        &self,
        sought: &Sought<'_>,
        gap: Cursor,
        end: Height,
        needed_from: Option<Timestamp>,
        lost: &mut usize,
    ) -> Result<ControlFlow<Option<Link>>, Error> {
        let (mut spans, mut halvings) = (vec![(gap.height, end)], 0);
        while let Some((start, end)) = spans.pop() {
            let (mut cursor, is_one) =
                (gap.at(Place { height: start, index: 0 }), start.next() == end);
            while cursor.height < end {
                let page = Box::pin(self.client.sent_under(0, cursor, end.previous()));
                let page = if is_one {
                    page.await
                } else {
                    timeout(FURTHER, page).await.unwrap_or(Ok(None))
                };
                let Some((entries, next)) = page? else { break };
                if let Some(link) = entries.iter().find_map(|it| self.link(sought, it)) {
                    return Ok(ControlFlow::Break(Some(link)));
                }
                cursor = next;
            }
            if cursor.height >= end {
                continue;
            } else if is_one && needed_from.is_none() && *lost < LOST_BLOCKS_MAX {
                *lost += 1;
                continue;
            } else {
                let middle = Height(cursor.height.0.midpoint(end.0));
                spans.extend(
                    [(cursor.height, middle), (middle, end)]
                        .into_iter()
                        .filter(|(start, end)| start < end),
                );
                halvings += 1;
            }
            if is_one || halvings > HALVINGS_MAX {
                // All from `end` on has been read.
                let is_enough = needed_from.is_some()
                    && Some(age::time_of(self.client, Some(end)).await?) < needed_from;
                return Ok(ControlFlow::Break((!is_enough).then_some(Link::Unreadable)));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn link(&self, sought: &Sought<'_>, entry: &FeedEntry) -> Option<Link> {
        let sent = entry.sent.as_ref().filter(|it| it.client == 0 && it.request.seq.0 == 0)?;
        if self.file.created <= Some(age::time(entry.time)) {
            self.old_copy.borrow_mut().iter_mut().for_each(|it| it.note(entry));
        }
        let operation = &sent.request.operation;
        let id = operation.payment_id().filter(|_| operation.stated_currency().is_some())?;
        let is_own = |at: &usize| {
            let origin = &self.file.items[*at].origin;
            // Behind a settlement account, a renumbered row may have taken the id of another customer's.
            let is_pooled = origin.is_payer_pooled || origin.is_payee_pooled;
            self.is_same(*at, operation) && !(is_pooled && origin.source == IdSource::Column)
        };
        let transfer = operation.transfers().first()?;
        if sought.rows.get(&id).is_some_and(is_own) {
            return None;
        }
        let is_named = id.is_from_name();
        if is_named && self.is_made_from_name(sought, id, transfer) {
            return Some(Link::Name);
        }
        let is_before = self.file.earliest.is_some_and(|it| age::time(entry.time) < it);
        if is_before || matches!(sent.outcome, Outcome::Refused(_)) {
            return None;
        }
        let (own, [amount, payee]) = (gist(operation)?, loose_gists(transfer));
        let amount = sought.upgraded.filter(|it| entry.place < *it).map(|_| amount);
        let mut gists = [own, payee].into_iter().chain(amount);
        let is_like = sought.gists.contains(&own)
            || sought.vague_gists.contains(&own)
                && self.file.created <= Some(age::time(entry.time))
            || is_named && gists.any(|it| sought.named_gists.contains(&it));
        is_like.then_some(Link::Likeness)
    }

    /// A payment shows all that such an id was made from, but for the file's own name for its payee.
    fn is_made_from_name(&self, sought: &Sought<'_>, id: PaymentId, transfer: &Transfer) -> bool {
        let (name, number) = (self.file.message_id.as_deref(), transfer.to.to_string());
        let written = payee_keys(transfer).into_iter().filter_map(|it| sought.payees.get(&it));
        let listed = self.file.ibans.get(&transfer.to).into_iter().flatten().map(String::as_str);
        let payers = || [&transfer.from].into_iter().chain(sought.payers.get(&transfer.from));
        // A structured reference is no part of an id.
        let references = || [""].into_iter().chain(transfer.reference.as_deref());
        written.flatten().copied().chain(listed).chain([&*number]).any(|payee| {
            let made = |payer, it| ids::row_name(name.unwrap_or_default(), payer, payee, it);
            payers()
                .any(|payer| references().any(|it| PaymentId::from_name(&made(*payer, it)) == id))
        })
    }
}

pub(super) fn gist(operation: &Operation) -> Option<Gist<'_>> {
    let Transfer { to, amount, reference, .. } = operation.transfers().first()?;
    Some(match (operation.as_return(), reference) {
        (Some(returned), _) => Gist::Return(*amount, returned.of.payment_id),
        (None, Some(reference)) => Gist::Reference(*amount, reference),
        (None, None) => Gist::Payee(*amount, *to),
    })
}

/// A spreadsheet that rewrites a row's id may rewrite its reference too.
fn loose_gists(transfer: &Transfer) -> [Gist<'_>; 2] {
    [Gist::Amount(transfer.amount), Gist::Payee(transfer.amount, transfer.to)]
}

fn payee_keys(transfer: &Transfer) -> [Gist<'_>; 2] {
    [Gist::Amount(transfer.amount), Gist::Payee(Amount(0), transfer.to)]
}
