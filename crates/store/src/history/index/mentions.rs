//! The inverted index: which blocks mention an account or a member.
//!
//! A [`Posting`] is a key's hash and a position, in one number. There are three for each transfer,
//! so they are sorted as a radix sort does it, in steps that each fit the processor's cache: a
//! chunk of new postings is split into buckets by the first digit of the hash, and at the seal one
//! bucket of all chunks is sorted at a time. A lookup never misses a block. When hashes collide it names
//! one too many, which the caller notices when it reads that block.

use std::ops::{Range, RangeInclusive};

use kestrel_types::{AccountId, BusinessDate, Executed, Height, MemberId, RulesVersion};

use super::table::{Coarsen, Row};
use crate::history::{
    query::{closes::Announcement, rivals::senders_of_old_files},
    varint,
};

const POSITION_BITS: u32 = 14;
/// Leaves three bits of a word for the length of a posting's encoding.
const POSTING_BITS: u32 = 61;
/// The most blocks in a segment, so that the low bits of a height tell them apart.
pub(in crate::history) const BLOCKS_MAX: u32 = 1 << POSITION_BITS;
/// The two digits of the radix sort. A chunk has few buckets, so that each is a few lines of the
/// cache long. The second digit is long enough that few keys share one.
const BUCKETS: usize = 64;
const GROUPS: usize = 4096;
/// How many members a block's repeats are told apart for.
const SEEN_MEMBERS: usize = 512;
const CHUNK_POSTINGS: usize = 4096;
const SIEVE_SLOTS: usize = 4096;

/// What can be looked up. Another kind needs only a variant here and a line in [`Postings::add`].
/// If members can choose its values, hash it with a secret, or they could crowd one bucket.
#[derive(Clone, Copy, Debug)]
pub(in crate::history) enum Key {
    /// The account's balance changed.
    Account(AccountId),
    /// The member sent a request, was paid, is party to an event, or is told of a close.
    Member(MemberId),
    /// The business day of this date was closed.
    Day(BusinessDate),
    /// An earlier release's connector or `file send` may have sent a request for the member. Only blocks of rules 5
    /// or later have it, since release 0.4.0 may have indexed any other.
    OldFiles(MemberId),
}

#[inline]
pub(in crate::history) fn mix(word: u64) -> u64 {
    let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

impl Key {
    /// Its posting at position zero.
    #[inline]
    fn posting(self) -> Posting {
        let (kind, id) = match self {
            Self::Account(account) => (0x243f_6a88_85a3_08d3, account.0),
            Self::Member(member) => (0x1319_8a2e_0370_7344, member.0),
            Self::Day(date) => (0xa409_3822_299f_31d0, date.0.into()),
            Self::OldFiles(member) => (0x082e_fa98_ec4e_6c89, member.0),
        };
        Posting(mix(mix(id ^ kind)) >> (u64::BITS - POSTING_BITS)).at(0)
    }

    /// All postings that it could have from this position on.
    pub(in crate::history) fn postings_from(self, position: u32) -> RangeInclusive<Posting> {
        self.posting().at(position)..=self.posting().at(BLOCKS_MAX - 1)
    }
}

/// 47 bits of a key's hash, and then a position. In a table that is the block's among those of its
/// segment, or the child's among those of a skip index.
/// In memory it is the low bits of its height, because a segment may still grow downwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::history) struct Posting(u64);

impl Posting {
    pub(in crate::history) const MAX: Self = Self((1 << POSTING_BITS) - 1);
    pub(in crate::history) const ALL: RangeInclusive<Self> = Self(0)..=Self::MAX;

    /// That of these 47 bits, at position zero.
    #[inline]
    pub(super) fn of_hash(hash: u64) -> Self {
        Self(hash << POSITION_BITS)
    }

    #[inline]
    pub(in crate::history) fn hash(self) -> u64 {
        self.0 >> POSITION_BITS
    }

    #[inline]
    pub(in crate::history) fn position(self) -> u32 {
        self.0 as u32 % BLOCKS_MAX
    }

    /// The same key at another position, of which only the low bits count.
    #[inline]
    pub(in crate::history) fn at(self, position: u32) -> Self {
        Self(self.0 >> POSITION_BITS << POSITION_BITS | u64::from(position % BLOCKS_MAX))
    }

    /// Which of this many equal ranges of hashes it lies in.
    #[inline]
    fn share_of(self, ranges: usize) -> usize {
        (self.0 >> (POSTING_BITS - ranges.ilog2())) as usize
    }

    /// Turns the low bits of a height into a position in the segment that starts at `first`.
    #[inline]
    pub(in crate::history) fn counted_from(self, first: Height) -> Self {
        self.at(self.position().wrapping_sub(first.0 as u32))
    }
}

/// The difference takes one to eight bytes, of which the lowest three bits say how many. Unlike
/// LEB128, that can be read with no branch on the length.
impl Row for Posting {
    #[inline]
    fn put(self, previous: Self, bytes: &mut Vec<u8>) {
        let word = (self.0 - previous.0) << 3;
        let more = (word | 1).ilog2() / 8;
        varint::put_word(word | u64::from(more), 1 + more, bytes);
    }

    #[inline]
    fn take(previous: Self, bytes: &mut &[u8]) -> Option<Self> {
        let word = u64::from_le_bytes(bytes.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|nth| bytes.get(nth).copied().unwrap_or_default())
        }));
        let more = word as u32 % 8;
        *bytes = bytes.get(1 + more as usize..)?;
        let posting = previous.0 + ((word & u64::MAX >> (56 - 8 * more)) >> 3);
        (posting >> POSTING_BITS == 0).then_some(Self(posting))
    }
}

impl Coarsen for Posting {
    fn coarsen(self, child: u32) -> Self {
        self.at(child)
    }

    fn absorb(&mut self, next: Self) -> bool {
        *self == next
    }
}

/// Postings, grouped by one digit of their hashes.
struct Chunk<const DIGITS: usize> {
    postings: Vec<Posting>,
    /// Where each digit's postings end.
    ends: [u32; DIGITS],
}

impl<const DIGITS: usize> Chunk<DIGITS> {
    /// A counting sort by the digit that follows a first one of `above` values.
    fn new(unsorted: &[Posting], above: usize) -> Self {
        let digit = |posting: &Posting| posting.share_of(above * DIGITS) % DIGITS;
        let (mut next, mut start) = ([0u32; DIGITS], 0);
        unsorted.iter().for_each(|one| next[digit(one)] += 1);
        next.iter_mut().for_each(|count| start += std::mem::replace(count, start));
        let mut postings = vec![Posting(0); unsorted.len()];
        for one in unsorted {
            let next = &mut next[digit(one)];
            postings[*next as usize] = *one;
            *next += 1;
        }
        Self { postings, ends: next }
    }

    fn span(&self, digit: usize) -> Range<usize> {
        digit.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
            ..self.ends[digit] as usize
    }

    fn get(&self, digit: usize) -> &[Posting] {
        &self.postings[self.span(digit)]
    }
}

/// The postings of a segment that is not sealed.
#[derive(Default)]
pub(in crate::history) struct Postings {
    /// Each with the greatest height that had been added by its end.
    chunks: Vec<(Height, Chunk<BUCKETS>)>,
    /// Those that are in no chunk yet, and the greatest height so far.
    newest: Vec<Posting>,
    last: Height,
}

impl Postings {
    pub(in crate::history) fn add(&mut self, executed: &Executed) {
        let Executed { header, body, openings, events, .. } = executed;
        let posting = |key: Key| key.posting().at(header.height.0 as u32);
        self.newest.extend(openings.iter().map(|opening| posting(Key::Account(opening.account))));

        // Members come many times in a block. Most of those repeats are caught here, with no branch
        // to mispredict, and the rest at the seal. Each slot starts with an id that belongs in another.
        let mut seen: [u64; SEEN_MEMBERS] = std::array::from_fn(|slot| !slot as u64);
        let (mut members, mut end) =
            (vec![0; body.batches.len() + openings.len() + 2 * events.len()], 0);
        let mut note = |MemberId(member)| {
            members[end] = member;
            let seen = &mut seen[member as usize % SEEN_MEMBERS];
            end += usize::from(std::mem::replace(seen, member) != member);
        };
        body.batches.iter().for_each(|batch| note(batch.client.member));
        openings.iter().for_each(|opening| note(opening.owner));
        events.iter().flat_map(|event| [event.payer, event.payee]).for_each(note);
        self.newest.extend(members[..end].iter().map(|id| posting(Key::Member(MemberId(*id)))));
        let closed = executed.close.as_ref().and_then(|it| it.day.date);
        self.newest.extend(closed.map(|date| posting(Key::Day(date))));
        let told = Announcement::of(executed).into_iter().flat_map(|it| it.readers);
        self.newest.extend(told.map(|member| posting(Key::Member(member))));
        if header.rules >= RulesVersion::V5 {
            self.newest.extend(senders_of_old_files(executed).map(|it| posting(Key::OldFiles(it))));
        }
        self.add_keys(&[], header.height);
    }

    /// Adds the last keys of the block at this height.
    pub(super) fn add_keys(&mut self, keys: &[Posting], height: Height) {
        self.newest.extend(keys.iter().map(|key| key.at(height.0 as u32)));
        self.last = self.last.max(height);
        if self.newest.len() >= CHUNK_POSTINGS {
            self.chunks.push((self.last, Chunk::new(&self.newest, 1)));
            self.newest.clear();
        }
    }

    /// Every posting, in no order.
    pub(in crate::history) fn all(&self) -> impl Iterator<Item = Posting> {
        self.chunks.iter().flat_map(|(_, chunk)| &chunk.postings).chain(&self.newest).copied()
    }

    /// The postings in a range of keys that share their first 29 bits, as the table of a segment that starts at `first` has them.
    pub(in crate::history) fn range(
        &self,
        first: Height,
        range: RangeInclusive<Posting>,
    ) -> Vec<Posting> {
        let (key, from) = (range.start().at(0), first.0 + u64::from(range.start().position()));
        let chunks = &self.chunks[self.chunks.partition_point(|(last, _)| last.0 < from)..];
        let buckets = chunks.iter().map(|(_, chunk)| chunk.get(key.share_of(BUCKETS)));
        let mut found = Vec::new();
        // Every open feed scans the newest, so they are first sifted in a way that vectorises.
        let top = |posting: &Posting| posting.share_of(1 << 29) as u32;
        let may_hold =
            |some: &&[_]| some.iter().fold(false, |any, one| any | (top(one) == top(&key)));
        for postings in buckets.chain(self.newest.chunks(64).filter(may_hold)) {
            let own = postings.iter().filter(|one| top(one) == top(&key));
            found.extend(own.map(|one| one.counted_from(first)).filter(|one| range.contains(one)));
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// The keys that share a bucket with this one.
    pub(in crate::history) fn bucket_of(key: Posting) -> RangeInclusive<Posting> {
        let rest = Posting::MAX.0 / BUCKETS as u64;
        Posting(key.0 & !rest)..=Posting(key.0 | rest)
    }

    /// As [`range`](Self::range), for rising keys of one bucket, in one pass over it.
    pub(in crate::history) fn among(&self, first: Height, keys: &[Posting]) -> Vec<Posting> {
        let Some(bucket) = keys.first().map(|key| key.share_of(BUCKETS)) else { return Vec::new() };
        // Nearly every posting is ruled out by one look here.
        let mut may_hold = [false; SIEVE_SLOTS];
        let slot = |posting: &Posting| posting.hash() as usize % SIEVE_SLOTS;
        keys.iter().for_each(|key| may_hold[slot(key)] = true);
        let mut found = Vec::new();
        let buckets = self.chunks.iter().map(|(_, chunk)| chunk.get(bucket));
        for postings in buckets.chain([&self.newest[..]]) {
            let is_own =
                |one: &&Posting| may_hold[slot(one)] && keys.binary_search(&one.at(0)).is_ok();
            found.extend(postings.iter().filter(is_own).map(|one| one.counted_from(first)));
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// That table, a bucket at a time.
    pub(in crate::history) fn sorter(&self) -> Sorter {
        Sorter { last: Chunk::new(&self.newest, 1), bucket: 0 }
    }
}

/// Goes through the [`Postings`] of a segment that grows no more.
pub(in crate::history) struct Sorter {
    /// Those that were in no chunk.
    last: Chunk<BUCKETS>,
    bucket: usize,
}

impl Sorter {
    /// The next rows of the table of a segment that starts at `first`.
    pub(in crate::history) fn next(
        &mut self,
        postings: &Postings,
        first: Height,
    ) -> Option<Vec<Posting>> {
        let bucket = Some(self.bucket).filter(|bucket| *bucket < BUCKETS)?;
        self.bucket += 1;
        let chunks = || postings.chunks.iter().map(|(_, chunk)| chunk).chain([&self.last]);
        let mut all = Vec::with_capacity(chunks().map(|chunk| chunk.span(bucket).len()).sum());
        for chunk in chunks() {
            all.extend(chunk.get(bucket).iter().map(|one| one.counted_from(first)));
        }
        if all.len() < GROUPS {
            all.sort_unstable();
        } else {
            let mut groups = Chunk::<GROUPS>::new(&all, BUCKETS);
            for group in 0..GROUPS {
                let span = groups.span(group);
                groups.postings[span].sort_unstable();
            }
            all = groups.postings;
        }
        all.dedup();
        Some(all)
    }
}
