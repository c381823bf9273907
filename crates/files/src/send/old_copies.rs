//! Recognises a [copy](super::copies) of a file with no ids that an earlier release has lately sent.
//!
//! Those releases claimed no digest of a file's rows, so the rows are compared with the member's payments.

use std::collections::{HashMap, HashSet};

use kestrel_api::Cursor;
use kestrel_client::{Error, FeedEntry};
use kestrel_types::{
    AccountId, Amount, Header, Height, Operation, PaymentId, Timestamp, Transfer, UNCLAIMING_CLIENT,
};

use super::{Run, age, claim::Content, copies::COPY_WITHIN_US};

/// The feed is read backwards in spans that grow from this one.
const FIRST_SPAN_BLOCKS: u64 = 256;

type Row = (AccountId, AccountId, Amount, Option<Box<str>>);

/// Which of a file's rows an earlier release has sent under other ids.
pub(super) struct OldCopy {
    since: Timestamp,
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
            (*missing, self.has_row) = (missing.saturating_sub(1), true);
        }
    }

    pub(super) fn note_gap_below(&mut self, height: Height) {
        self.readable_from = self.readable_from.max(height);
    }

    fn is_found(&self) -> bool {
        self.has_row && self.has_name || self.missing.values().all(|it| *it == 0)
    }
}

impl Run<'_> {
    /// Has the [search](Self::find_unclaimed) for the payments of releases before 0.4.0 note the equal ones.
    pub(super) fn watch_for_old_copy(&self, newest: &Header) {
        let mut missing = HashMap::new();
        self.operations.iter().filter_map(row).for_each(|it| *missing.entry(it).or_default() += 1);
        self.old_copy.replace(Some(Box::new(OldCopy {
            since: Timestamp(newest.time.0.saturating_sub(COPY_WITHIN_US)),
            content: Content::of(&self.file.items),
            missing,
            ids: self.file.items.iter().map(|it| it.id).collect(),
            has_row: false,
            has_name: false,
            readable_from: Height(0),
        })));
    }

    /// Whether those releases, or 0.4.0, have sent the rows.
    pub(super) async fn is_old_copy(&self) -> Result<bool, Error> {
        let Some(mut copy) = self.old_copy.take() else { return Ok(false) };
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
