//! Recognises a [copy](super::copies) of rows with no ids that an earlier release has lately sent.
//!
//! Those releases claimed no digest of a file's rows, so the rows are compared with the member's payments.

use std::collections::{HashMap, HashSet};

use kestrel_api::Cursor;
use kestrel_client::{Error, FeedEntry, Freshness, PaymentSearch};
use kestrel_types::{
    AccountId, Amount, Header, Height, Operation, PaymentId, Timestamp, Transfer, UNCLAIMING_CLIENT,
};

use super::{Run, age, claim::Content, copies::COPY_WITHIN_US};
use crate::Item;

/// The feed is read backwards in spans that grow from this one.
const FIRST_SPAN_BLOCKS: u64 = 256;

type Row = (AccountId, AccountId, Amount, Option<Box<str>>);

/// Which of a file's rows an earlier release has sent under other ids.
pub(super) struct OldCopy {
    /// Equal rows count from then on.
    recent: Timestamp,
    /// A file that is written just like this one counts from then on, since that includes the day which it states.
    since: Timestamp,
    /// Whether a settlement account stands for a customer, so that equal rows may be another customer's.
    is_pooled: bool,
    content: Content,
    /// How many of each row are still to be found.
    missing: HashMap<Row, usize>,
    /// The file's own ids, and those that have been counted.
    ids: HashSet<PaymentId>,
    has_row: bool,
    /// Whether such a release has named a file with these parties and references, of which it may have paid only some.
    has_name: bool,
    /// The blocks below this height are not read, since one of them is lost.
    readable_from: Height,
}

fn row(operation: &Operation) -> Option<Row> {
    let Transfer { from, to, amount, reference } = operation.transfers().first()?;
    Some((*from, *to, *amount, reference.clone()))
}

impl OldCopy {
    pub(super) fn note(&mut self, entry: &FeedEntry) {
        let sent =
            entry.sent.as_ref().filter(|it| it.request.seq.0 == 0 && entry.time > self.since);
        let Some(operation) = sent.map(|it| &it.request.operation) else { return };
        self.has_name |= self.content.is_written_as_in(operation);
        if let Some(id) = operation.payment_id().filter(|it| it.is_from_name())
            && operation.stated_currency().is_some()
            && let Some(missing) = row(operation).and_then(|it| self.missing.get_mut(&it))
            && self.ids.insert(id)
        {
            *missing = missing.saturating_sub(usize::from(entry.time > self.recent));
            self.has_row = true;
        }
    }

    pub(super) fn note_gap_below(&mut self, height: Height) {
        self.readable_from = self.readable_from.max(height);
    }

    fn is_found(&self) -> bool {
        self.has_row && self.has_name || !self.is_pooled && self.missing.values().all(|it| *it == 0)
    }
}

impl Run<'_> {
    /// Has the [search](Self::find_unclaimed) for the payments of releases before 0.4.0 note the equal ones.
    pub(super) fn watch_for_old_copy(&self, newest: &Header) {
        let mut missing = HashMap::new();
        let rows = self.rows_without_ids().filter_map(|(_, it)| row(it));
        rows.for_each(|it| *missing.entry(it).or_default() += 1);
        let recent = Timestamp(newest.time.0.saturating_sub(COPY_WITHIN_US));
        let is_pooled = |it: &Item| it.origin.is_payer_pooled || it.origin.is_payee_pooled;
        self.old_copy.replace(Some(Box::new(OldCopy {
            recent,
            since: self.file.own_day().map_or(recent, |it| age::ledger_time(it.time).min(recent)),
            is_pooled: self.rows_without_ids().any(|(item, _)| is_pooled(item)),
            content: Content::of(&self.file.items),
            missing,
            ids: self.file.items.iter().map(|it| it.id).collect(),
            has_row: false,
            has_name: false,
            readable_from: Height(0),
        })));
    }

    fn rows_without_ids(&self) -> impl Iterator<Item = (&Item, &Operation)> {
        self.file.items.iter().zip(&self.operations).filter(|(it, _)| it.origin.source.is_made())
    }

    /// Whether the index of references shows that release 0.4.0 has not sent the first of those rows. It sent them in
    /// their order. That spares reading all that it has sent.
    async fn lacks_first_row(&self) -> Result<bool, Error> {
        let Some((item, operation)) = self.rows_without_ids().next() else { return Ok(true) };
        // Many payments may share any other text.
        let is_own = item.names.end_to_end.as_ref().is_some_and(|it| it != "NOTPROVIDED");
        let first = row(operation).filter(|_| is_own && !self.file.is_csv());
        let Some((.., Some(reference))) = &first else { return Ok(false) };
        let search = PaymentSearch::by_reference(reference)
            .sent_by(self.client.identity().member)
            .without_waiting_for_archive();
        match Box::pin(self.client.find_payments(&search, Freshness::Session)).await {
            Ok(found) => {
                let mut sent = found.entries.iter().filter_map(|it| it.sent.as_ref());
                Ok(!sent.any(|it| {
                    it.client == UNCLAIMING_CLIENT && row(&it.request.operation) == first
                }))
            }
            // The retained history has none.
            Err(Error::TooOld) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Whether those releases, or 0.4.0, have sent the rows.
    pub(super) async fn is_old_copy(&self) -> Result<bool, Error> {
        let Some(mut copy) = self.old_copy.take() else { return Ok(false) };
        if self.lacks_first_row().await? {
            return Ok(copy.is_found());
        }
        let now = self.client.feed_from_now().await?.cursor();
        let floor = self.since.height().next().max(copy.readable_from);
        let (mut end, mut span) = (now.height, FIRST_SPAN_BLOCKS);
        while end > floor && !copy.is_found() {
            let start = Height(end.0.saturating_sub(span)).max(floor);
            // Only a cursor from a replica names its timeline.
            let mut cursor = Cursor { height: start, ..now };
            while cursor.height < end {
                match Box::pin(self.client.sent_under(UNCLAIMING_CLIENT, cursor, end.previous()))
                    .await
                {
                    Ok(Some((entries, next))) => {
                        entries.iter().for_each(|it| copy.note(it));
                        cursor = next;
                    }
                    // The floor has risen, and the file's `since` stops all that it sends unless it is newer.
                    Ok(None) | Err(Error::TooOld) => return Ok(copy.is_found()),
                    Err(error) => return Err(error),
                }
            }
            match age::time_of(self.client, Some(start)).await {
                Ok(time) if time > age::time(copy.since) => (end, span) = (start, 2 * span),
                Ok(_) | Err(Error::TooOld) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(copy.is_found())
    }
}
