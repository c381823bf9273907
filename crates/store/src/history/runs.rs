//! The index of requests: where each client used which numbers.
//!
//! Clients count upwards, so the index holds [`Run`]s of consecutive numbers, and a batch takes one
//! row however many requests it has. Nothing is hashed on disk, so no choice of numbers can make
//! one client's lookups read another's rows.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use kestrel_types::{ClientId, MemberId, Seq};

use super::{table::Row, varint};

/// Consecutive numbers that a client used up in one place. A client's runs never overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Run {
    member: u64,
    client: u64,
    span: Span,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    first: u64,
    last: u64,
    /// The offset of a [`Piece`](super::piece::Piece) among those of the segment.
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
    pub(super) fn ceiling(client: ClientId, Seq(seq): Seq) -> Self {
        Self::new(client, Span { first: seq, last: u64::MAX, place: u32::MAX })
    }

    /// Where the number was used, if this run holds it.
    pub(super) fn place_of(self, client: ClientId, Seq(seq): Seq) -> Option<u32> {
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

/// The runs of a segment that is not sealed.
#[derive(Default)]
pub(super) struct Runs(HashMap<ClientId, Numbers>);

/// One client's runs.
#[derive(Default)]
struct Numbers {
    /// Sorted. Nearly every run belongs at one of its ends.
    ordered: VecDeque<Span>,
    /// The others, by first number, so that no order of arrival makes adding slow.
    strays: BTreeMap<u64, Span>,
}

impl Numbers {
    #[inline]
    fn add(&mut self, span: Span) {
        if self.ordered.back_mut().is_some_and(|back| back.absorb(span)) {
            return;
        }
        if self.ordered.back().is_none_or(|back| back.last < span.first) {
            self.ordered.push_back(span);
        } else if span.last < self.ordered[0].first {
            self.ordered.push_front(span);
        } else {
            self.strays.insert(span.first, span);
        }
    }
}

impl Runs {
    /// Notes that a client used up these numbers in one place.
    #[inline]
    pub(super) fn add(&mut self, client: ClientId, seqs: impl Iterator<Item = Seq>, place: u32) {
        let mut spans = seqs.map(|Seq(seq)| Span { first: seq, last: seq, place });
        let Some(mut span) = spans.next() else { return };
        let numbers = self.0.entry(client).or_default();
        for next in spans {
            if !span.absorb(next) {
                numbers.add(std::mem::replace(&mut span, next));
            }
        }
        numbers.add(span);
    }

    pub(super) fn place_of(&self, client: ClientId, seq: Seq) -> Option<u32> {
        let Numbers { ordered, strays } = self.0.get(&client)?;
        let below = ordered.partition_point(|span| span.first <= seq.0).checked_sub(1);
        let stray = strays.range(..=seq.0).next_back().map(|(_, span)| *span);
        Run::new(client, below.map(|below| ordered[below]).max(stray)?).place_of(client, seq)
    }

    /// The clients, in the order of their rows.
    pub(super) fn clients(&self) -> Vec<ClientId> {
        let mut clients: Vec<_> = self.0.keys().copied().collect();
        clients.sort_unstable_by_key(|client| (client.member, client.number));
        clients
    }

    /// One client's part of the table.
    pub(super) fn sorted(&self, client: ClientId) -> impl ExactSizeIterator<Item = Run> + use<> {
        let Numbers { ordered, strays } = &self.0[&client];
        let mut spans: Vec<_> = ordered.iter().chain(strays.values()).copied().collect();
        spans.sort_by_key(|span| span.first);
        spans.into_iter().map(move |span| Run::new(client, span))
    }
}
