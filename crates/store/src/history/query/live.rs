//! The newest blocks' part of the feeds, in memory.
//!
//! The window has every member's events, so that a payee which comes from a failed replica goes on at once.
//! It has the entries of only those members that follow theirs here. It is a cache: a reader that it cannot serve
//! reads the history, from the same cursor. While nobody follows a feed, nothing is kept.

use std::{collections::VecDeque, mem, sync::Arc};

use kestrel_types::{
    Executed, FinalBlock, Header, Height, LedgerEvent, MemberId, Operation, Place,
};
use parking_lot::{Mutex, RwLock};

use super::{
    by_member::{FeedBlock, Members, Scope},
    cache::Decoded,
    feed::PageBuilder,
    page::{Feed, FeedEvent, FeedQuery},
};
use crate::{Disk, history::HistoryReader};

/// A client takes about three seconds to leave a silent replica. Older blocks may take only a part of the memory.
const YOUNG_US: u64 = 6_000_000;
const OLD_SHARE_DIVISOR: usize = 16;
/// About a minute of a busy ledger.
const BLOCKS_MAX: usize = 1 << 14;
/// Blocks that wait to enter the window are dropped beyond about so many requests.
const ARRIVED_REQUESTS_MAX: usize = 1 << 19;
const REQUESTS_PER_BLOCK_MIN: usize = 256;
/// So many bytes of long requests take as much memory as one short request.
const REQUEST_BYTES: usize = 128;

#[derive(Default)]
pub(in crate::history) struct Live {
    /// `None` while nobody follows a feed. The writer takes only this lock, so no reader holds it up.
    arrivals: Mutex<Option<Arrivals>>,
    /// The last news, without its blocks. It is held while arrivals enter the window.
    told: Mutex<FeedNews>,
    window: RwLock<Window>,
}

struct Arrivals {
    scope: Scope,
    blocks: VecDeque<Arc<Executed>>,
    requests: usize,
}

/// Consecutive blocks.
#[derive(Default)]
struct Window {
    blocks: VecDeque<FeedBlock>,
    bytes: usize,
}

/// What has reached the feeds.
#[derive(Default)]
pub struct FeedNews {
    /// The newest block.
    pub newest: Height,
    /// No block above this height, up to the newest, can have revoked a key.
    pub keys_changed_at: Height,
    /// The blocks since the last news, but for any that were missed.
    pub blocks: Vec<NewBlock>,
    /// Whether some blocks were missed, so that any member may have had an event.
    pub is_partial: bool,
}

/// A block that has reached the feeds.
pub struct NewBlock(Decoded);

impl NewBlock {
    /// Its height.
    pub fn height(&self) -> Height {
        self.0.block.executed.header.height
    }

    /// Whether a business day ends with it.
    pub fn closes_a_day(&self) -> bool {
        self.0.block.executed.close.is_some()
    }

    /// All its events, by rising index.
    pub fn events(&self) -> &[LedgerEvent] {
        &self.0.block.executed.events
    }

    /// One of those, as a feed shows it.
    #[inline]
    pub fn for_feed(&self, event: &LedgerEvent) -> FeedEvent {
        let Header { height, time, .. } = self.0.block.executed.header;
        FeedEvent { height, time, event: *event, details: self.0.details_of(event).cloned() }
    }
}

fn weight(executed: &Executed) -> usize {
    let requests = executed.effects.len().max(executed.block.bytes.len() / REQUEST_BYTES);
    requests.max(executed.events.len()).max(REQUESTS_PER_BLOCK_MIN)
}

impl Window {
    /// If the block is not the next one, the window starts anew.
    fn push(&mut self, block: FeedBlock, bytes_max: usize) {
        if self.blocks.back().is_some_and(|last| last.height.next() != block.height) {
            *self = Self::default();
        }
        self.bytes += block.bytes();
        while let Some(oldest) = self.blocks.front() {
            let is_old = block.time.0.saturating_sub(oldest.time.0) > YOUNG_US;
            let allowed = if is_old { bytes_max / OLD_SHARE_DIVISOR } else { bytes_max };
            if self.bytes <= allowed && self.blocks.len() < BLOCKS_MAX {
                break;
            }
            self.bytes -= oldest.bytes();
            self.blocks.pop_front();
        }
        self.blocks.push_back(block);
    }

    /// The blocks from the query's first on, as far as they serve it.
    fn serving(&self, query: FeedQuery) -> Option<impl Iterator<Item = &FeedBlock>> {
        let start = query.from.height.0.checked_sub(self.blocks.front()?.height.0)?;
        let start = usize::try_from(start).ok().filter(|it| *it < self.blocks.len())?;
        let blocks = self.blocks.range(start..).take_while(move |it| it.serves(&query));
        self.blocks[start].serves(&query).then_some(blocks)
    }
}

impl Live {
    /// Keeps a block that was appended, if anybody follows a feed.
    pub(in crate::history) fn push(&self, executed: &Arc<Executed>) {
        if let Some(Arrivals { blocks, requests, .. }) = &mut *self.arrivals.lock() {
            while let Some(dropped) = blocks.pop_front_if(|_| *requests > ARRIVED_REQUESTS_MAX) {
                *requests -= weight(&dropped);
            }
            blocks.push_back(Arc::clone(executed));
            *requests += weight(executed);
        }
    }

    pub(in crate::history) fn clear(&self) {
        *self.window.write() = Window::default();
    }

    pub(super) fn serves(&self, query: FeedQuery) -> bool {
        self.window.read().serving(query).is_some()
    }
}

impl FeedNews {
    fn miss_through(&mut self, height: Height) {
        (self.newest, self.keys_changed_at, self.is_partial) = (height, height, true);
    }

    fn add(&mut self, Executed { header, body, .. }: &Executed) {
        if header.height != self.newest.next() {
            self.miss_through(header.height);
        }
        let may_revoke = |operation: &Operation| matches!(operation.inner(), Operation::Admin(admin) if admin.account().is_none());
        if body.requests().any(|(_, it)| may_revoke(&it.operation)) {
            self.keys_changed_at = header.height;
        }
        self.newest = header.height;
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Keeps all members' newest events at hand, and the entries of these members.
    pub fn follow(&self, entries: impl IntoIterator<Item = MemberId>) {
        let scope = Scope { entries: Members::only(entries), events: Members::All };
        match &mut *self.shared.live.arrivals.lock() {
            Some(arrivals) => arrivals.scope = scope,
            none => *none = Some(Arrivals { scope, blocks: VecDeque::new(), requests: 0 }),
        }
    }

    /// Undoes [`follow`](Self::follow).
    pub fn unfollow(&self) {
        let _arrivals = self.shared.live.arrivals.lock().take();
        self.shared.live.clear();
    }

    /// Brings the blocks that have been appended since the last call into the window, and says what they hold.
    pub fn feed_news(&self) -> FeedNews {
        let Live { arrivals, told, window } = &self.shared.live;
        let news = &mut *told.lock();
        // A block is pushed before it counts as the newest.
        let newest = self.newest();
        let arrived = arrivals.lock().as_mut().map(|it| {
            it.requests = 0;
            (mem::take(&mut it.blocks), it.scope.clone())
        });
        if let Some((blocks, scope)) = arrived {
            for executed in blocks {
                news.add(&executed);
                let decoded = Decoded::new(FinalBlock { executed, certificate: None });
                let block = FeedBlock::new(&decoded, scope.clone());
                window.write().push(block, self.shared.options.live_bytes_max);
                news.blocks.push(NewBlock(decoded));
            }
        }
        if news.newest < newest {
            news.miss_through(newest);
        }
        let is_partial = mem::take(&mut news.is_partial);
        FeedNews { blocks: mem::take(&mut news.blocks), is_partial, ..*news }
    }

    /// The height of the newest block that was appended with an event, or zero.
    pub fn newest_event(&self) -> Height {
        *self.shared.newest_event.lock()
    }

    /// One page of a feed, with no block above `through`, if the window has its start. It never waits for the disk.
    pub fn live_page(&self, query: FeedQuery, through: Height) -> Option<Feed> {
        self.require_retained(query.from.height).ok()?;
        let (newest, window) = (self.newest(), self.shared.live.window.read());
        let (mut page, mut next) = (PageBuilder::new(query), query.from);
        for block in window.serving(query)?.take_while(|it| it.height <= through.min(newest)) {
            if let Some(place) = page.add_block(block) {
                return Some(page.cut(place));
            }
            next = Place { height: block.height.next(), index: 0 };
        }
        Some(if next.height > newest { page.complete(newest) } else { page.cut(next) })
    }
}
