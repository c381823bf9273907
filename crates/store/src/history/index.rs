//! Which blocks of a segment mention an account, a member or a request.
//!
//! A key's hash picks a bucket and a fingerprint. A *posting* is the fingerprint and the low bits
//! of a block's height, in four bytes, and is simply pushed onto the bucket: nothing is ever sorted
//! or merged, and a lookup reads one bucket of some 6 KiB. A lookup never misses a block. About one
//! in 200 names a block too many, which the caller notices when it reads that block.
//!
//! ```text
//! ┌───────────────┬───────────────────┬───────────────────┬──────────────────────┐
//! │ frame Summary │ u32 for each block│ u32 for each      │ frame [posting u32]  │
//! │ in 96 bytes   │ by height: where  │ bucket: where its │ for each bucket      │
//! │               │ its frame starts  │ frame starts      │                      │
//! └───────────────┴───────────────────┴───────────────────┴──────────────────────┘
//! ```
//!
//! Numbers are little-endian. The two tables need no checksum, because what they point to says
//! which block or bucket it is.

use std::{collections::VecDeque, io};

use kestrel_types::{AccountId, ClientId, Effect, Executed, Height, MemberId, Seq};

use super::segment::{Serial, Summary, damaged};
use crate::{File, frame};

/// The most blocks in a segment, so that the low bits of a height tell them apart.
pub(super) const BLOCKS_MAX: u32 = 1 << 14;
const SUMMARY_BYTES: u64 = 96;
/// This many consecutive numbers of a client share a key, so that a batch takes few postings.
const SEQS_PER_KEY: u64 = 8;

/// What can be looked up.
#[derive(Clone, Copy, Debug)]
pub(super) enum Key {
    /// The account's balance changed.
    Account(AccountId),
    /// The member sent a request or was paid.
    Member(MemberId),
    /// The client used this number, or one close to it.
    Request(ClientId, Seq),
}

impl Key {
    /// Its bucket and fingerprint. They differ in each segment, so no collision lasts.
    #[inline]
    fn hash(self, serial: Serial, buckets: u32) -> (usize, u32) {
        fn mix(state: u64, word: u64) -> u64 {
            let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        }
        let seed = |kind| mix(serial.0 << 2 | kind, 0x243f_6a88_85a3_08d3);
        let hash = match self {
            Self::Account(account) => mix(seed(0), account.0),
            Self::Member(member) => mix(seed(1), member.0),
            Self::Request(client, seq) => {
                mix(mix(mix(seed(2), client.member.0), client.number), seq.0 / SEQS_PER_KEY)
            }
        };
        let hash = mix(hash, 0);
        ((((hash >> 32) * u64::from(buckets)) >> 32) as usize, hash as u32 & !(BLOCKS_MAX - 1))
    }
}

/// Postings in the order of their heights.
type Bucket = VecDeque<[u8; 4]>;

/// The heights from `from` on, ascending, of the postings that have this fingerprint.
fn heights(summary: &Summary, bucket: &Bucket, fingerprint: u32, from: Height) -> Vec<Height> {
    let first = summary.first.0;
    let height =
        |posting| Height(first + u64::from(posting).wrapping_sub(first) % u64::from(BLOCKS_MAX));
    let start = bucket.partition_point(|posting| height(u32::from_le_bytes(*posting)) < from);
    let mut heights = Vec::new();
    bucket.range(start..).map(|posting| u32::from_le_bytes(*posting)).for_each(|posting| {
        if posting ^ fingerprint < BLOCKS_MAX {
            heights.push(height(posting));
        }
    });
    heights.dedup();
    heights
}

/// Adds an item at one end, unless it is there already.
#[inline]
fn push<T: PartialEq>(items: &mut VecDeque<T>, item: T, at_back: bool) {
    if at_back && items.back() != Some(&item) {
        items.push_back(item);
    } else if !at_back && items.front() != Some(&item) {
        items.push_front(item);
    }
}

fn bucket_salt(serial: Serial, bucket: usize) -> u64 {
    serial.0 << 16 | bucket as u64
}

fn summary_salt(serial: Serial) -> u64 {
    !serial.0
}

/// The index of a segment that is not sealed yet.
pub(super) struct Index {
    /// Where each block's frame starts, by height.
    offsets: VecDeque<u32>,
    buckets: Vec<Bucket>,
}

impl Index {
    /// An empty index, whose buckets will suit a segment of this size.
    pub(super) fn new(segment_bytes: u32) -> Self {
        let buckets = (segment_bytes >> 15).clamp(2, 4096);
        Self { offsets: VecDeque::new(), buckets: vec![Bucket::new(); buckets as usize] }
    }

    pub(super) fn buckets(&self) -> u32 {
        self.buckets.len() as u32
    }

    /// Adds a block at one end of the segment. The summary includes it already.
    pub(super) fn add(&mut self, summary: &Summary, executed: &Executed, offset: u32) {
        let height = executed.header.height;
        let is_last = height == summary.last;
        push(&mut self.offsets, offset, is_last);
        let low_bits = (height.0 % u64::from(BLOCKS_MAX)) as u32;
        let mut post = |key: Key| {
            let (bucket, fingerprint) = key.hash(summary.serial, summary.buckets);
            push(&mut self.buckets[bucket], (fingerprint | low_bits).to_le_bytes(), is_last);
        };
        // One kind of key at a time: a repeated key then nearly always finds itself last in its
        // bucket.
        for ((client, request), effect) in executed.body.requests().zip(&executed.effects) {
            // If repeats were posted, each retry would give the next one more block to search.
            if matches!(effect, Effect::Recorded(_)) {
                post(Key::Request(client, request.seq));
            }
        }
        executed.openings.iter().for_each(|opening| post(Key::Account(opening.account)));
        executed.body.batches.iter().for_each(|batch| post(Key::Member(batch.client.member)));
        executed.openings.iter().for_each(|opening| post(Key::Member(opening.owner)));
    }

    pub(super) fn offset(&self, summary: &Summary, height: Height) -> u32 {
        self.offsets[height.above(summary.first) as usize]
    }

    pub(super) fn look_up(&self, summary: &Summary, key: Key, from: Height) -> Vec<Height> {
        let (bucket, fingerprint) = key.hash(summary.serial, summary.buckets);
        heights(summary, &self.buckets[bucket], fingerprint, from)
    }

    /// Appends everything that precedes the buckets in the file.
    pub(super) fn encode_tables(&self, summary: &Summary, bytes: &mut Vec<u8>) {
        frame::append(bytes, summary_salt(summary.serial), summary);
        bytes.resize(SUMMARY_BYTES as usize, 0);
        bytes.extend(self.offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        let mut start = bytes.len() + 4 * self.buckets.len();
        for bucket in &self.buckets {
            bytes.extend((start as u32).to_le_bytes());
            start += frame::HEADER_BYTES + 4 * bucket.len();
        }
    }

    /// Appends one bucket's frame.
    pub(super) fn encode_bucket(&self, serial: Serial, bucket: usize, bytes: &mut Vec<u8>) {
        let (front, back) = self.buckets[bucket].as_slices();
        frame::append_with(bytes, bucket_salt(serial, bucket), |bytes| {
            bytes.extend(front.as_flattened());
            bytes.extend(back.as_flattened());
        });
    }
}

/// The index of a sealed segment. What is unsound in it is reported as [`damaged`].
pub(super) struct IndexFile<F>(pub(super) F);

impl<F: File> IndexFile<F> {
    pub(super) fn summary(&self, serial: Serial) -> io::Result<Summary> {
        let bytes = self.0.read_vec(0, SUMMARY_BYTES as usize)?;
        frame::decode(&bytes, summary_salt(serial)).map(|(summary, _)| summary).ok_or_else(damaged)
    }

    pub(super) fn offset(&self, summary: &Summary, height: Height) -> io::Result<u32> {
        self.table_entry(height.above(summary.first))
    }

    pub(super) fn look_up(
        &self,
        summary: &Summary,
        key: Key,
        from: Height,
    ) -> io::Result<Vec<Height>> {
        let (bucket, fingerprint) = key.hash(summary.serial, summary.buckets);
        let start = self.table_entry(summary.blocks() + bucket as u64)?;
        let postings = frame::read(&self.0, start.into(), bucket_salt(summary.serial, bucket))?;
        let postings = postings.ok_or_else(damaged)?.as_chunks().0.to_vec();
        Ok(heights(summary, &postings.into(), fingerprint, from))
    }

    fn table_entry(&self, entry: u64) -> io::Result<u32> {
        let mut bytes = [0; 4];
        self.0.read_at(SUMMARY_BYTES + 4 * entry, &mut bytes)?;
        Ok(u32::from_le_bytes(bytes))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{
        Batch, Block, BlockId, Body, Header, HoldId, KeyId, Operation, Outcome, Request, Timestamp,
    };

    use super::*;

    #[test]
    fn repeats_of_a_number_add_no_block_to_search() {
        let client = ClientId { member: MemberId(1), number: 1 };
        let request = Request { seq: Seq(1), operation: Operation::Release(HoldId(1)) };
        let batch = Batch { client, key: KeyId(1), requests: vec![request] };
        let mut index = Index::new(1 << 20);
        let mut summary = Summary {
            serial: Serial(1),
            first: Height(1),
            last: Height(1),
            first_time: Timestamp(0),
            last_time: Timestamp(0),
            bytes: 0,
            buckets: index.buckets(),
        };
        let effects = [Effect::OverBound, Effect::Recorded(Outcome::Settled), Effect::Duplicate];
        for (height, effect) in (1..).map(Height).zip(effects) {
            summary.last = height;
            let executed = Executed {
                block: Block { id: BlockId::default(), bytes: Default::default() },
                body: Body { batches: vec![batch.clone()], ..Body::default() },
                header: Header { height, ..Header::default() },
                effects: vec![effect],
                openings: Vec::new(),
            };
            index.add(&summary, &executed, 0);
        }
        assert_eq!(index.look_up(&summary, Key::Request(client, Seq(1)), Height(0)), [Height(2)]);
    }
}
