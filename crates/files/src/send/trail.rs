//! The spans of the member's feed that hold no [unclaimed](super::unclaimed) payment and no claim of release 0.3.0.
//!
//! A reading that has found such a *clear* span records it in a claim. Later readings go backwards, so they meet that
//! claim before its span, and skip it.

use std::ops::Range;

use kestrel_client::FeedEntry;
use kestrel_types::{Height, Operation, PaymentId};

use super::claim;

/// What one reading of the requests under client 0 has met.
#[derive(Default)]
pub(super) struct Trail {
    /// How many it has read since it last recorded a span.
    pub(super) pages: usize,
    /// The newest block that is not clear.
    last_marked: Option<Height>,
    /// The recorded clear spans.
    clear: Vec<Range<Height>>,
}

impl Trail {
    pub(super) fn note_page(&mut self, entries: &[FeedEntry]) {
        self.pages += 1;
        for entry in entries {
            self.clear.extend(unnumbered(entry).and_then(claim::clear_span));
            self.last_marked = self.last_marked.max(marked(entry).map(|_| entry.place.height));
        }
    }

    /// Where the blocks that are read or clear begin, if those from `start` on have been read.
    pub(super) fn skip_clear(&mut self, mut start: Height) -> Height {
        while let Some(clear) = self.clear.iter().find(|it| it.start < start && start <= it.end) {
            start = clear.start;
        }
        self.forget_from(start);
        start
    }

    /// Drops the spans that begin at or above this height, which will not be read again.
    pub(super) fn forget_from(&mut self, start: Height) {
        self.clear.retain(|it| it.start < start);
    }

    /// The claim of the clear end of what has been `read`, and its id, if that took at least so many pages.
    pub(super) fn record(
        &mut self,
        read: Range<Height>,
        pages_min: usize,
    ) -> Option<(PaymentId, Operation)> {
        // A span that was not read to its end may have left a mark below those that were.
        let clear = self.last_marked.map_or(Height(0), Height::next).max(read.start)..read.end;
        if self.pages < pages_min || clear.is_empty() {
            return None;
        }
        self.pages = 0;
        Some(claim::of_clear_span(clear))
    }
}

/// Its id and operation, if it keeps a span from being clear.
pub(super) fn marked(entry: &FeedEntry) -> Option<(PaymentId, &Operation)> {
    let operation = unnumbered(entry)?;
    let is_marked = operation.stated_currency().is_some() || claim::sampled_id(operation).is_some();
    Some((operation.payment_id().filter(|_| is_marked)?, operation))
}

fn unnumbered(entry: &FeedEntry) -> Option<&Operation> {
    entry.sent.as_ref().map(|it| &it.request).filter(|it| it.seq.0 == 0).map(|it| &it.operation)
}
