//! What one block adds to the members' feeds, encoded and grouped by member.
//!
//! It takes a fifth of the memory of the decoded block, in three allocations. It is made once for all feeds, and
//! each then reads only its own part.

use std::sync::Arc;

use hashbrown::HashSet;
use kestrel_types::{
    Details, Executed, Height, LedgerEvent, MemberId, Operation, Timestamp, codec,
};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    cache::Decoded,
    closes::Announcement,
    page::{FeedEntry, FeedQuery},
};
use crate::history::index::mentions::mix;

/// About what a block takes in memory besides its items.
const BLOCK_BYTES: usize = 256;
/// About what an event takes when it is encoded.
const EVENT_BYTES: usize = 80;
const ITEMS_PER_BUCKET: usize = 4;

/// Whose items are kept.
#[derive(Clone)]
pub(super) enum Members {
    All,
    Only(Arc<HashSet<MemberId>>),
}

impl Members {
    pub(super) fn only(members: impl IntoIterator<Item = MemberId>) -> Self {
        Self::Only(Arc::new(members.into_iter().collect()))
    }

    #[inline]
    fn has(&self, member: MemberId) -> bool {
        match self {
            Self::All => true,
            Self::Only(members) => members.contains(&member),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self, Self::Only(members) if members.is_empty())
    }
}

/// Whose entries and whose events a [`FeedBlock`] has.
#[derive(Clone)]
pub(super) struct Scope {
    pub(super) entries: Members,
    pub(super) events: Members,
}

pub(in crate::history) struct FeedBlock {
    pub(super) height: Height,
    pub(super) time: Timestamp,
    pub(super) scope: Scope,
    pub(super) close: Option<Box<Announcement>>,
    entries: Grouped,
    events: Grouped,
}

impl FeedBlock {
    pub(super) fn new(decoded: &Decoded, scope: Scope) -> Self {
        let Executed { header, body, events: all_events, .. } = &*decoded.block.executed;
        let (mut entries, mut events) = (Ungrouped::default(), Ungrouped::default());
        if !scope.entries.is_empty() {
            let accounts = decoded.accounts_of(|owner| scope.entries.has(owner));
            let mut told = Vec::new();
            let note = |member, index| {
                told.retain(|(_, earlier)| *earlier == index);
                if scope.entries.has(member) && !told.contains(&(member, index)) {
                    told.push((member, index));
                    FeedEntry::at(member, decoded, index).inspect(|it| entries.push([member], it));
                }
            };
            decoded.each_party(|account| accounts.get(&account).copied(), note);
        }
        if let Members::All = scope.events {
            let offers =
                body.requests().map(|(_, it)| &it.operation).take_while(|_| !all_events.is_empty());
            let offers = offers.filter(|it| matches!(it.inner(), Operation::Offer { .. }));
            let details_bytes: usize = offers.map(Operation::details_bytes).sum();
            events.bytes.reserve(EVENT_BYTES * all_events.len() + details_bytes);
            events.listed.reserve(2 * all_events.len());
        }
        for event in all_events {
            let readers = event.readers().filter(|it| scope.events.has(*it));
            events.push(readers, &(decoded.placed(event), decoded.details_of(event)));
        }
        let (entries, events) = (entries.grouped(), events.grouped());
        let close = Announcement::of(&decoded.block.executed);
        Self { height: header.height, time: header.time, scope, close, entries, events }
    }

    /// Whether it has all that this query may need of its block.
    #[inline]
    pub(super) fn serves(&self, query: &FeedQuery) -> bool {
        self.scope.events.has(query.member)
            && (query.only_events || self.scope.entries.has(query.member))
    }

    /// By rising index.
    pub(super) fn entries(&self, member: MemberId) -> impl Iterator<Item = FeedEntry> {
        self.entries.of(member)
    }

    /// Likewise.
    pub(super) fn events(
        &self,
        member: MemberId,
    ) -> impl Iterator<Item = (LedgerEvent, Option<Details>)> {
        self.events.of(member)
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        BLOCK_BYTES + self.entries.bytes() + self.events.bytes()
    }
}

/// Where one of a member's items starts.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
struct Listed {
    member: MemberId,
    offset: u32,
}

#[derive(Default)]
struct Ungrouped {
    bytes: Vec<u8>,
    listed: Vec<Listed>,
}

/// Encoded items, and a hash table that lists each member's in order.
#[derive(Default)]
struct Grouped {
    bytes: Vec<u8>,
    /// By bucket.
    listed: Vec<Listed>,
    /// Where each bucket ends.
    ends: Vec<u32>,
}

#[inline]
fn bucket_of(member: MemberId, buckets: usize) -> usize {
    ((u128::from(mix(member.0)) * buckets as u128) >> u64::BITS) as usize
}

impl Ungrouped {
    #[inline]
    fn push(&mut self, readers: impl IntoIterator<Item = MemberId>, item: &impl Serialize) {
        let (offset, before) = (self.bytes.len() as u32, self.listed.len());
        readers.into_iter().for_each(|member| self.listed.push(Listed { member, offset }));
        if self.listed.len() > before {
            codec::encode_into(item, &mut self.bytes);
        }
    }

    /// A counting sort, which keeps each member's order.
    fn grouped(self) -> Grouped {
        let Self { bytes, listed: unsorted } = self;
        let buckets = unsorted.len().div_ceil(ITEMS_PER_BUCKET);
        let (mut next, mut start) = (vec![0u32; buckets], 0);
        unsorted.iter().for_each(|it| next[bucket_of(it.member, buckets)] += 1);
        next.iter_mut().for_each(|count| start += std::mem::replace(count, start));
        let mut listed = vec![Listed::default(); unsorted.len()];
        for item in unsorted {
            let next = &mut next[bucket_of(item.member, buckets)];
            listed[*next as usize] = item;
            *next += 1;
        }
        Grouped { bytes, listed, ends: next }
    }
}

impl Grouped {
    fn of<T: DeserializeOwned>(&self, member: MemberId) -> impl Iterator<Item = T> {
        let bucket = bucket_of(member, self.ends.len());
        let start = bucket.checked_sub(1).map_or(0, |before| self.ends[before]);
        let end = self.ends.get(bucket).copied().unwrap_or_default();
        let listed = self.listed[start as usize..end as usize].iter();
        listed.filter(move |it| { it.member } == member).map(|it| {
            codec::decode_prefix(&self.bytes[it.offset as usize..]).expect("it was encoded here").0
        })
    }

    fn bytes(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.listed[..]) + size_of_val(&self.ends[..])
    }
}
