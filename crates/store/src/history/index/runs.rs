//! The index of requests: where each client used which numbers.
//!
//! Clients count upwards, so the index holds [`Run`]s of consecutive numbers, and a batch takes one
//! row however many requests it has. Nothing is hashed on disk, so no choice of numbers can make
//! one client's lookups read another's rows.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use kestrel_types::{ClientId, MemberId, Seq};

use super::table::{Coarsen, Row};
use crate::history::varint;

/// Consecutive numbers that a client used up in one place. A client's runs never overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::history) struct Run {
    member: u64,
    client: u64,
    span: Span,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    first: u64,
    last: u64,
    /// The offset of a [`Piece`](crate::history::segment::piece::Piece) among those of the segment, or in a skip
    /// index the number of a child.
    place: u32,
}

impl Span {
    /// Grows by `next`, if that goes on where this ends and in the same place.
    #[inline]
    fn absorb(&mut self, next: Self) -> bool {
        let goes_on = self.place == next.place && self.last.checked_add(1) == Some(next.first);
        self.last = if goes_on { next.last } else { self.last };
        goes_on
    }
}

impl Run {
    fn new(client: ClientId, span: Span) -> Self {
        Self { member: client.member.0, client: client.number, span }
    }

    fn client(self) -> ClientId {
        ClientId { member: MemberId(self.member), number: self.client }
    }

    /// If a run holds this number, it is the greatest that is not above this one.
    pub(in crate::history) fn ceiling(client: ClientId, Seq(seq): Seq) -> Self {
        Self::new(client, Span { first: seq, last: u64::MAX, place: u32::MAX })
    }

    /// Where the number was used, if this run holds it.
    pub(in crate::history) fn place_of(self, client: ClientId, Seq(seq): Seq) -> Option<u32> {
        let Span { first, last, place } = self.span;
        (self.client() == client && (first..=last).contains(&seq)).then_some(place)
    }
}

/// A head, whose low bits say what differs from "the same client's next numbers", and whose other
/// bits say how many numbers follow the first. Then whatever differs, and how far the place moved.
impl Row for Run {
    #[inline]
    fn put(self, previous: Self, bytes: &mut Vec<u8>) {
        let is_new_client = self.client() != previous.client();
        let expected = if is_new_client { 0 } else { previous.span.last.wrapping_add(1) };
        let skipped = self.span.first.wrapping_sub(expected);
        let flags = u64::from(is_new_client) << 1 | u64::from(skipped != 0);
        varint::put((self.span.last - self.span.first) << 2 | flags, bytes);
        if is_new_client {
            varint::put(self.member - previous.member, bytes);
            varint::put(self.client, bytes);
        }
        if skipped != 0 {
            varint::put(skipped, bytes);
        }
        varint::put_signed(i64::from(self.span.place) - i64::from(previous.span.place), bytes);
    }

    #[inline]
    fn take(previous: Self, bytes: &mut &[u8]) -> Option<Self> {
        let (head, mut run) = (varint::take(bytes)?, previous);
        let mut first = previous.span.last.wrapping_add(1);
        if head & 2 != 0 {
            run.member = previous.member.checked_add(varint::take(bytes)?)?;
            (run.client, first) = (varint::take(bytes)?, 0);
        }
        if head & 1 != 0 {
            first = first.wrapping_add(varint::take(bytes)?);
        }
        let place = i64::from(previous.span.place).checked_add(varint::take_signed(bytes)?)?;
        let span =
            Span { first, last: first.checked_add(head >> 2)?, place: place.try_into().ok()? };
        Some(Self { span, ..run })
    }
}

impl Coarsen for Run {
    fn coarsen(self, child: u32) -> Self {
        Self { span: Span { place: child, ..self.span }, ..self }
    }

    fn absorb(&mut self, next: Self) -> bool {
        self.client() == next.client() && self.span.absorb(next.span)
    }
}

/// The runs of a segment that is not sealed.
#[derive(Default)]
pub(in crate::history) struct Runs(HashMap<ClientId, Numbers>);

/// One client's runs.
struct Numbers {
    /// Nearly every new run continues or follows this one, so it is kept at hand.
    highest: Span,
    /// Sorted, and only ever added to at an end.
    ordered: VecDeque<Span>,
    /// The others, by first number, so that no order of arrival makes adding slow.
    strays: BTreeMap<u64, Span>,
}

impl Numbers {
    fn new(highest: Span) -> Self {
        Self { highest, ordered: VecDeque::new(), strays: BTreeMap::new() }
    }

    /// Takes a span field by field. Copying one that was just made waits for every store before it
    /// to reach the cache, which was a fifth of the cost of appending.
    #[inline]
    fn add(&mut self, first: u64, last: u64, place: u32) {
        let highest = &mut self.highest;
        if first <= highest.last {
            self.add_below(first, last, place);
        } else if !highest.absorb(Span { first, last, place }) {
            self.ordered.push_back(*highest);
            (highest.first, highest.last, highest.place) = (first, last, place);
        }
    }

    #[cold]
    fn add_below(&mut self, first: u64, last: u64, place: u32) {
        if self.ordered.front().is_none_or(|front| last < front.first) {
            self.ordered.push_front(Span { first, last, place });
        } else {
            self.strays.insert(first, Span { first, last, place });
        }
    }
}

impl Runs {
    /// Notes that a client used up these numbers in one place.
    #[inline]
    pub(in crate::history) fn add(
        &mut self,
        client: ClientId,
        seqs: impl Iterator<Item = Seq>,
        place: u32,
    ) {
        let mut seqs = seqs.map(|seq| seq.0).peekable();
        while let Some(first) = seqs.next() {
            let mut last = first;
            while let Some(next) = seqs.next_if(|next| last.checked_add(1) == Some(*next)) {
                last = next;
            }
            match self.0.get_mut(&client) {
                Some(numbers) => numbers.add(first, last, place),
                None => _ = self.0.insert(client, Numbers::new(Span { first, last, place })),
            }
        }
    }

    pub(in crate::history) fn place_of(&self, client: ClientId, seq: Seq) -> Option<u32> {
        let Numbers { highest, ordered, strays } = self.0.get(&client)?;
        let below = ordered.partition_point(|span| span.first <= seq.0).checked_sub(1);
        let stray = strays.range(..=seq.0).next_back().map(|(_, span)| span);
        let candidates = [highest].into_iter().chain(below.map(|it| &ordered[it])).chain(stray);
        candidates.copied().find_map(|span| Run::new(client, span).place_of(client, seq))
    }

    /// The clients, in the order of their rows.
    pub(in crate::history) fn clients(&self) -> Vec<ClientId> {
        let mut clients: Vec<_> = self.0.keys().copied().collect();
        clients.sort_unstable_by_key(|client| (client.member, client.number));
        clients
    }

    /// One client's part of the table.
    pub(in crate::history) fn sorted(
        &self,
        client: ClientId,
    ) -> impl ExactSizeIterator<Item = Run> + use<> {
        let Numbers { highest, ordered, strays } = &self.0[&client];
        let mut spans: Vec<_> =
            ordered.iter().chain([highest]).chain(strays.values()).copied().collect();
        spans.sort_by_key(|span| span.first);
        spans.into_iter().map(move |span| Run::new(client, span))
    }
}
