//! The inverted index: which blocks mention an account or a member.
//!
//! A [`Posting`] is a key's hash and a position, in one number. While a segment grows, postings are
//! only pushed onto the bucket that their hash picks. Each bucket is sorted once, at the seal, when
//! it fits the processor's cache. A lookup never misses a block. When two hashes collide it names
//! one too many, which the caller notices when it reads that block.

use std::{collections::VecDeque, ops::RangeInclusive};

use kestrel_types::{AccountId, Executed, Height, MemberId};

use super::table::Row;

const POSITION_BITS: u32 = 14;
/// Leaves three bits of a word for the length of a posting's encoding.
const POSTING_BITS: u32 = 61;
/// The most blocks in a segment, so that the low bits of a height tell them apart.
pub(super) const BLOCKS_MAX: u32 = 1 << POSITION_BITS;

/// What can be looked up. Another kind needs only a variant here and a line in [`Buckets::add`].
/// If members can choose its values, hash it with a secret, or they could crowd one bucket.
#[derive(Clone, Copy, Debug)]
pub(super) enum Key {
    /// The account's balance changed.
    Account(AccountId),
    /// The member sent a request or was paid.
    Member(MemberId),
}

impl Key {
    /// Its posting at position zero.
    #[inline]
    fn posting(self) -> Posting {
        fn mix(word: u64) -> u64 {
            let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        }
        let (kind, id) = match self {
            Self::Account(account) => (0x243f_6a88_85a3_08d3, account.0),
            Self::Member(member) => (0x1319_8a2e_0370_7344, member.0),
        };
        Posting(mix(mix(id ^ kind)) >> (u64::BITS - POSTING_BITS)).at(0)
    }

    /// All postings that it could have from this position on.
    pub(super) fn postings_from(self, position: u32) -> RangeInclusive<Posting> {
        self.posting().at(position)..=self.posting().at(BLOCKS_MAX - 1)
    }
}

/// 47 bits of a key's hash, and then a position. In a table that is the block's among those of its
/// segment. In memory it is the low bits of its height, because a segment may still grow downwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting(u64);

impl Posting {
    #[inline]
    pub(super) fn position(self) -> u32 {
        self.0 as u32 % BLOCKS_MAX
    }

    /// The same key at another position, of which only the low bits count.
    #[inline]
    pub(super) fn at(self, position: u32) -> Self {
        Self(self.0 >> POSITION_BITS << POSITION_BITS | u64::from(position % BLOCKS_MAX))
    }

    /// Turns the low bits of a height into a position in the segment that starts at `first`.
    #[inline]
    fn counted_from(self, first: Height) -> Self {
        self.at(self.position().wrapping_sub(first.0 as u32))
    }
}

/// The difference takes one to eight bytes, of which the lowest three bits say how many. Lengths
/// alternate unpredictably, and unlike LEB128 this needs no branch on them.
impl Row for Posting {
    #[inline]
    fn put(self, previous: Self, bytes: &mut Vec<u8>) {
        let word = (self.0 - previous.0) << 3;
        let more = (word | 1).ilog2() / 8;
        let end = bytes.len() + 1 + more as usize;
        bytes.extend_from_slice(&(word | u64::from(more)).to_le_bytes());
        bytes.truncate(end);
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

/// The postings of a segment that is not sealed. Buckets are in the order of their hashes, and the
/// postings of each in the order of their heights.
pub(super) struct Buckets(Vec<VecDeque<Posting>>);

impl Buckets {
    /// As many as suit a segment of this size.
    pub(super) fn new(segment_bytes: u32) -> Self {
        Self(vec![VecDeque::new(); (segment_bytes >> 15).clamp(2, 4096) as usize])
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    fn bucket_of(&self, posting: Posting) -> usize {
        (((posting.0 >> (POSTING_BITS - 32)) * self.0.len() as u64) >> 32) as usize
    }

    /// Adds a block that is the segment's last, or else its first.
    pub(super) fn add(&mut self, executed: &Executed, is_last: bool) {
        let height = executed.header.height.0 as u32;
        let mut post = |key: Key| {
            let posting = key.posting().at(height);
            let bucket = self.bucket_of(posting);
            let bucket = &mut self.0[bucket];
            if is_last && bucket.back() != Some(&posting) {
                bucket.push_back(posting);
            } else if !is_last && bucket.front() != Some(&posting) {
                bucket.push_front(posting);
            }
        };
        // One kind of key at a time: a repeated key then nearly always finds itself last in its
        // bucket.
        executed.openings.iter().for_each(|opening| post(Key::Account(opening.account)));
        executed.body.batches.iter().for_each(|batch| post(Key::Member(batch.client.member)));
        executed.openings.iter().for_each(|opening| post(Key::Member(opening.owner)));
    }

    /// The postings in a range of one key, as the table of a segment that starts at `first` has them.
    pub(super) fn range(&self, first: Height, range: RangeInclusive<Posting>) -> Vec<Posting> {
        let (bucket, from) = (&self.0[self.bucket_of(*range.start())], range.start().position());
        let start = bucket.partition_point(|one| one.counted_from(first).position() < from);
        let postings = bucket.range(start..).map(|one| one.counted_from(first));
        let mut found: Vec<_> = postings.filter(|one| one.at(from) == *range.start()).collect();
        found.dedup();
        found
    }

    /// One bucket's part of that table.
    pub(super) fn sorted(&self, first: Height, bucket: usize) -> Vec<Posting> {
        let mut sorted: Vec<_> = self.0[bucket].iter().map(|one| one.counted_from(first)).collect();
        sorted.sort_unstable();
        sorted.dedup();
        sorted
    }
}
