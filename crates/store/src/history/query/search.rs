//! How far one [`Question`] has come: which heights are left to search, and what must be read next.

use std::ops::RangeInclusive;

use kestrel_types::Height;

use super::question::Question;
use crate::history::{Unavailable, catalog::Catalog, files::Serial, index::mentions::Posting};

/// Any number of blocks can mention an id, so a search takes only so many from the index at a time.
const CANDIDATES_MAX: usize = 8;

/// What a search waits for. Those that come first lead to the later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Its page of the index of all ids.
    Slice,
    /// The tables of its client's numbers.
    Runs,
    /// The table of ids in this segment or skip index.
    Table(Serial),
    Block(Height),
    /// A piece of the segment that has this serial and holds this height.
    Piece(Serial, u32, Height),
    /// Nothing, because nothing is left to search.
    End,
}

/// Heights at which a block may mention the payment.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub(super) first: Height,
    pub(super) last: Height,
    /// The skip indexes above this level have been asked.
    level_max: u8,
}

/// The segment or the skip index whose table is asked about a span.
pub(super) struct Node {
    pub(super) serial: Serial,
    /// Zero for a segment.
    pub(super) level: u8,
    pub(super) heights: RangeInclusive<Height>,
}

pub(super) struct Search {
    pub(super) question: Question,
    /// The payment's key in the tables of ids.
    pub(super) key: Posting,
    pub(super) source: Source,
    /// The lowest last.
    spans: Vec<Span>,
    /// The blocks that the index has named and that have not been read, in the order in which they will be.
    candidates: Vec<Height>,
    has_read_a_block: bool,
    /// The highest block that may have the answer and is not here.
    missing: Option<Height>,
    failure: Option<Unavailable>,
}

impl Span {
    /// The narrowest table that covers all of it, or else the widest that covers its start.
    pub(super) fn node(&self, catalog: &Catalog) -> Option<Node> {
        let segment = catalog.segment(self.first).ok().map(|segment| &segment.summary);
        let mut node =
            segment.map(|own| Node { serial: own.serial, level: 0, heights: own.first..=own.last });
        for level in 1..=self.level_max.min(catalog.skips.top()) {
            if node.as_ref().is_some_and(|node| *node.heights.end() >= self.last) {
                break;
            }
            let nearest = catalog.skips.from(level, self.first).next().map(|(skip, _)| skip);
            if let Some(skip) = nearest.filter(|skip| skip.first() <= self.first) {
                node =
                    Some(Node { serial: skip.serial, level, heights: skip.first()..=skip.last() });
            }
        }
        node
    }
}

impl Search {
    pub(super) fn new(question: Question, key: Posting) -> Self {
        let (source, candidates) = match question {
            Question::Number(..) => (Source::Runs, Vec::new()),
            Question::Rules(height) => (Source::Block(height), vec![height]),
            Question::Payment { .. } => (Source::Slice, Vec::new()),
        };
        let (spans, missing, failure) = Default::default();
        Self { question, key, source, spans, candidates, has_read_a_block: false, missing, failure }
    }

    /// The next span to search.
    pub(super) fn span(&self) -> Option<Span> {
        self.spans.last().copied()
    }

    /// Takes the heights that the index of all ids has not ruled out, rising.
    pub(super) fn on_suspects(
        &mut self,
        suspects: impl DoubleEndedIterator<Item = RangeInclusive<u64>>,
    ) {
        self.spans.extend(suspects.rev().map(|heights| Span {
            first: Height(*heights.start()),
            last: Height(*heights.end()),
            level_max: u8::MAX,
        }));
    }

    /// Takes the next span up to this height, and leaves the rest of it.
    fn take_through(&mut self, height: Height) -> Span {
        let span = self.spans.pop().expect("a search waits for a table only while it has a span");
        self.spans.extend((height < span.last).then(|| Span { first: height.next(), ..span }));
        Span { last: span.last.min(height), ..span }
    }

    /// Takes the children of a skip index that may mention the payment, rising.
    pub(super) fn on_children(
        &mut self,
        skip: &Node,
        children: impl DoubleEndedIterator<Item = RangeInclusive<Height>>,
    ) {
        let asked = self.take_through(*skip.heights.end());
        let parts = children.rev().map(|child| Span {
            first: asked.first.max(*child.start()),
            last: asked.last.min(*child.end()),
            level_max: skip.level - 1,
        });
        self.spans.extend(parts.filter(|part| part.first <= part.last));
    }

    /// Takes the payment's rows in the table of a segment, rising.
    pub(super) fn on_blocks(&mut self, segment: &Node, rows: &[Posting]) {
        let Span { first, last, .. } = self.span().expect("it has waited for this table");
        let height = |row: &Posting| Height(segment.heights.start().0 + u64::from(row.position()));
        let rows = &rows[rows.partition_point(|row| height(row) < first)..];
        let mut heights = rows.iter().map(height).take_while(|height| *height <= last);
        self.candidates.extend(heights.by_ref().take(CANDIDATES_MAX));
        self.take_through(heights.next().map_or(*segment.heights.end(), Height::previous));
    }

    /// Takes note that a table could not be read.
    pub(super) fn on_failure(&mut self, node: &Node, why: &Unavailable) {
        if node.level > 0 {
            return self.on_children(node, [node.heights.clone()].into_iter());
        }
        self.take_through(*node.heights.end());
        self.on_unavailable(*node.heights.end(), why);
    }

    /// Takes note that its next block does not have the answer, or why that is not known.
    pub(super) fn on_miss(&mut self, why: Option<&Unavailable>) {
        let height = self.candidates.remove(0);
        why.into_iter().for_each(|why| self.on_unavailable(height, why));
    }

    /// Takes note that no block above the next can have the answer.
    pub(super) fn stop_after_next(&mut self) {
        self.spans.clear();
        self.candidates.truncate(1);
    }

    fn on_unavailable(&mut self, height: Height, why: &Unavailable) {
        match (why, self.question) {
            (Unavailable::Missing(_), Question::Payment { .. }) => {
                self.missing = self.missing.max(Some(height));
            }
            (Unavailable::Expired { .. }, Question::Payment { .. }) => {}
            _ => self.fail(why.clone()),
        }
    }

    pub(super) fn fail(&mut self, why: Unavailable) {
        (self.failure, self.source) = (Some(why), Source::End);
    }

    /// Chooses what to read next.
    pub(super) fn advance(&mut self, catalog: &Catalog) {
        if self.failure.is_some() {
            return;
        }
        // The block of an offer is left until the next has been tried.
        let skips_one = self.question.follows_an_offer() && !self.has_read_a_block;
        while self.candidates.len() <= usize::from(skips_one)
            && let Some(span) = self.span()
        {
            if span.first < catalog.oldest() {
                self.take_through(catalog.oldest().previous());
            } else if let Some(node) = span.node(catalog) {
                self.source = Source::Table(node.serial);
                return;
            } else {
                let last = catalog.held_above(span.first).previous();
                let gap = self.take_through(last);
                let passed_over = catalog.passed_over(self.question.since());
                if passed_over.gaps(&(gap.first.0..=gap.last.0)).next().is_some() {
                    self.missing = self.missing.max(Some(last));
                }
            }
        }
        if skips_one && self.candidates.len() > 1 {
            self.candidates.swap(0, 1);
        }
        self.has_read_a_block = true;
        self.source = self.candidates.first().map_or(Source::End, |height| Source::Block(*height));
    }

    /// Whether having found nothing is an answer. The floor is read now, since it may have risen during the search.
    pub(super) fn conclude(&mut self, catalog: &Catalog) -> Result<(), Unavailable> {
        if let Some(why) = self.failure.take().or(self.missing.map(Unavailable::Missing)) {
            return Err(why);
        }
        if self.question.needs_every_id() && catalog.ids_gone_through() > Height(0) {
            return Err(Unavailable::Expired { oldest: catalog.oldest() });
        }
        match self.question {
            Question::Number(..) => catalog.require_retained(Height(1)),
            _ => Ok(()),
        }
    }
}
