//! The newest blocks in memory, with a list of places for each member whose feed is being followed.
//!
//! Each block is gone through once, whatever the number of feeds. A page then costs only its own
//! entries, and touches neither the disk nor the history's index. A reader that has fallen out of these
//! blocks reads the history, from the same cursor. While nobody follows a feed, nothing is kept.

use std::{collections::VecDeque, mem, sync::Arc};

use hashbrown::HashMap;
use kestrel_types::{Executed, FinalBlock, Height, LedgerEvent, MemberId, Operation, Place};
use parking_lot::Mutex;

use super::{
    cache::Decoded,
    feed::{Feed, FeedQuery, PageBuilder},
};
use crate::{Disk, history::HistoryReader};

/// About what a kept block takes in memory, and each request in it besides its encoding.
const BLOCK_BYTES: usize = 1024;
const REQUEST_BYTES: usize = 200;
/// Only this part of the memory may go to blocks that every feed has read.
const READ_SHARE_DIVISOR: usize = 8;
/// Two to four seconds of a busy ledger.
const BLOCKS_MAX: usize = 1024;

#[derive(Default)]
pub(in crate::history) struct Live {
    /// Blocks that no reader has taken yet, or `None` while nobody follows a feed. The writer takes only
    /// this lock, so no reader holds it up.
    arrivals: Mutex<Option<Window<Arc<Executed>>>>,
    index: Mutex<LiveIndex>,
}

/// Consecutive blocks, each with its size in memory.
struct Window<T> {
    blocks: VecDeque<(T, usize)>,
    bytes: usize,
    /// The height after the last block.
    end: Height,
}

#[derive(Default)]
struct LiveIndex {
    window: Window<Decoded>,
    followed: HashMap<MemberId, Followed>,
    news: FeedNews,
}

struct Followed {
    /// From this height on, `places` has all of the member's that are in the window.
    since: Height,
    places: VecDeque<Listed>,
    /// Where the last page that was asked for began.
    read_from: Height,
    /// Whether the member is listed in the news.
    has_news: bool,
}

/// A place in a member's feed.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Listed {
    height: Height,
    index: u32,
    /// The position among the block's events of the one that the member sees there, or else `u32::MAX`. A
    /// search for it would miss the cache at every step.
    event: u32,
}

impl Listed {
    fn place(self) -> Place {
        Place { height: self.height, index: self.index }
    }
}

/// What has reached the followed feeds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedNews {
    /// The newest block.
    pub newest: Height,
    /// No block above this height, up to the newest, can have revoked a key.
    pub keys_changed_at: Height,
    /// The followed members that have had an event since the last news.
    pub members: Vec<MemberId>,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self { blocks: VecDeque::new(), bytes: 0, end: Height(0) }
    }
}

impl<T> Window<T> {
    fn first(&self) -> Height {
        Height(self.end.0 - self.blocks.len() as u64)
    }

    fn get(&self, height: Height) -> &T {
        &self.blocks[height.above(self.first()) as usize].0
    }

    fn shrink_while(&mut self, is_too_large: impl Fn(&Self) -> bool) {
        while is_too_large(self)
            && let Some((_, freed)) = self.blocks.pop_front()
        {
            self.bytes -= freed;
        }
    }

    /// Adds `item` for this block. If that is not the next one, the window starts anew.
    fn push(&mut self, executed: &Executed, item: T, bytes_max: usize) {
        if executed.header.height != self.end {
            *self = Self::default();
        }
        let bytes = BLOCK_BYTES
            + REQUEST_BYTES * executed.effects.len()
            + size_of::<LedgerEvent>() * executed.events.len()
            + executed.block.bytes.len();
        self.shrink_while(|it| it.bytes + bytes > bytes_max || it.blocks.len() >= BLOCKS_MAX);
        self.blocks.push_back((item, bytes));
        (self.bytes, self.end) = (self.bytes + bytes, executed.header.height.next());
    }
}

impl Live {
    /// Keeps a block that was appended, if anybody follows a feed.
    pub(in crate::history) fn push(&self, executed: &Arc<Executed>, bytes_max: usize) {
        if let Some(arrivals) = &mut *self.arrivals.lock() {
            arrivals.push(executed, Arc::clone(executed), bytes_max);
        }
    }

    fn take_arrivals(&self, index: &mut LiveIndex, bytes_max: usize) {
        let arrivals = self.arrivals.lock().as_mut().map(mem::take).unwrap_or_default();
        arrivals.blocks.into_iter().for_each(|(executed, _)| index.add(executed, bytes_max));
    }
}

impl LiveIndex {
    fn add(&mut self, executed: Arc<Executed>, bytes_max: usize) {
        let Self { window, followed, news } = self;
        let height = executed.header.height;
        let may_revoke = |operation: &Operation| matches!(operation, Operation::Admin(admin) if admin.account().is_none());
        if height != window.end || executed.body.requests().any(|(_, it)| may_revoke(&it.operation))
        {
            news.keys_changed_at = height;
        }
        news.newest = height;
        if height < window.end {
            followed.values_mut().for_each(|it| it.places.clear());
        }

        let block = FinalBlock { executed: Arc::clone(&executed), certificate: None };
        window.push(&executed, Decoded::new(block), bytes_max);
        let is_large = |window: &Window<_>| window.bytes > bytes_max / READ_SHARE_DIVISOR;
        if is_large(window) {
            let readers =
                followed.values().map(|it| it.read_from).filter(|it| *it >= window.first());
            let needed = readers.fold(height, Height::min);
            window.shrink_while(|it| is_large(it) && it.first() < needed);
        }
        let decoded = window.get(height);
        let (first, accounts) =
            (window.first(), decoded.accounts_of(|it| followed.contains_key(&it)));
        let owner = |account| accounts.get(&account).copied();
        let mut nth_event = 0;
        decoded.each_party(owner, |member, index| {
            let Some(Followed { places, has_news, .. }) = followed.get_mut(&member) else { return };
            let events = &executed.events;
            while events.get(nth_event).is_some_and(|it| it.index < index) {
                nth_event += 1;
            }
            let event = events.get(nth_event).filter(|it| it.index == index);
            let is_told = event.is_some_and(|it| it.readers().any(|it| it == member));
            let listed =
                Listed { height, index, event: if is_told { nth_event as u32 } else { u32::MAX } };
            if places.back() != Some(&listed) {
                while places.pop_front_if(|place| place.height < first).is_some() {}
                places.push_back(listed);
            }
            if is_told && !*has_news {
                *has_news = true;
                news.members.push(member);
            }
        });
        // A member's list would otherwise stay as large as its greatest burst.
        if height.0.is_multiple_of(BLOCKS_MAX as u64) {
            for Followed { places, .. } in followed.values_mut() {
                places.drain(..places.partition_point(|place| place.height < first));
                places.shrink_to(2 * places.len());
            }
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Keeps this member's newest entries and events at hand, from the next block on.
    pub fn follow(&self, member: MemberId) {
        let index = &mut *self.shared.live.index.lock();
        let new = Followed {
            since: index.window.end,
            places: VecDeque::new(),
            read_from: index.window.end,
            has_news: false,
        };
        index.followed.entry(member).or_insert(new);
        self.shared.live.arrivals.lock().get_or_insert_default();
    }

    /// Undoes [`follow`](Self::follow), however often that was called.
    pub fn unfollow(&self, member: MemberId) {
        let mut index = self.shared.live.index.lock();
        index.followed.remove(&member);
        if index.followed.is_empty() {
            (*index, *self.shared.live.arrivals.lock()) = Default::default();
        }
    }

    /// What has reached the followed feeds since the last call.
    pub fn feed_news(&self) -> FeedNews {
        let index = &mut *self.shared.live.index.lock();
        self.shared.live.take_arrivals(index, self.shared.options.live_bytes_max);
        let members = mem::take(&mut index.news.members);
        for member in &members {
            index.followed.entry(*member).and_modify(|it| it.has_news = false);
        }
        FeedNews { members, ..index.news }
    }

    /// The height of the newest block that was appended with an event, or zero.
    pub fn newest_event(&self) -> Height {
        *self.shared.newest_event.lock()
    }

    /// The page, if the member is followed and the page starts within the window.
    pub(super) fn live_page(&self, query: FeedQuery) -> Option<Feed> {
        self.require_retained(query.from.height).ok()?;
        // A block is pushed before it counts as the newest, so the window must reach this one.
        let newest = self.newest();
        let mut index = self.shared.live.index.lock();
        self.shared.live.take_arrivals(&mut index, self.shared.options.live_bytes_max);
        let LiveIndex { window, followed, .. } = &mut *index;
        let Followed { since, places, read_from, .. } = followed.get_mut(&query.member)?;
        if query.from.height < window.first().max(*since) || window.end <= newest {
            return None;
        }
        *read_from = query.from.height;
        let mut page = PageBuilder::new(query);
        let wanted = places.range(places.partition_point(|it| it.place() < query.from)..);
        for listed in wanted.take_while(|it| it.height <= newest) {
            if page.is_full() {
                return Some(page.cut(listed.place()));
            }
            let decoded = window.get(listed.height);
            page.add_entry(query.member, decoded, listed.index);
            page.add_event(decoded, decoded.block.executed.events.get(listed.event as usize));
        }
        Some(page.complete(newest))
    }
}
