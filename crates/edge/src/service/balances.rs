//! All balances at one height, page by page.
//!
//! The first page is of the newest final state, and its cursor names that block. A later page is read
//! from whichever state is final by then, and is rewound to that block. Each block in the history records
//! the balances that it found, so any replica can serve any page, and execution never waits for a reader.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use kestrel_api::{Invalid, Problem, pb};
use kestrel_store::history::Unavailable;
use kestrel_types::{
    AccountId, Admin, Balance, Digest, Effect, Executed, Header, Height, MemberKey, Operation,
    Outcome, TimelineId,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{History, Service, access::View};

/// Copying this many keeps the execution worker from its blocks for well under a millisecond.
const PAGE_ACCOUNTS: usize = 16_384;
/// How many rewinds are cached, and how many may be in use. Each has at most one entry for each account.
const REWINDS_MAX: usize = 4;
const REWIND_IDLE_MAX: Duration = Duration::from_secs(60);
/// A rewind gives up its thread after reading this much of the history.
const STEP_BYTES_MAX: usize = 2 << 20;

const UNKNOWN_CURSOR: Invalid = Invalid(
    "the cursor is not the `next` of a page, or its listing began over a million blocks ago or at a \
     block that a recovery gave up. Discard the earlier pages, and begin again with cursor 0",
);

/// Where a listing goes on. Zero begins one. The top bit is clear, for languages without unsigned numbers.
///
/// ```text
/// 25 bits  a checksum of the page's number and the hash of the listing's header
/// 20 bits  the low bits of the listing's height
/// 18 bits  the page's number, which is enough for 2^32 accounts
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cursor(u64);

impl Cursor {
    const FIRST: Self = Self(0);
    const PAGES: u64 = 1 << 18;
    const HEIGHTS: u64 = 1 << 20;
    const CHECKSUMS: u64 = 1 << 25;

    fn new(height: Height, header: Digest, page: u64) -> Self {
        let hash = blake3::keyed_hash(&header.0, &page.to_le_bytes());
        let word = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Self(
            (word % Self::CHECKSUMS * Self::HEIGHTS + height.0 % Self::HEIGHTS) * Self::PAGES
                + page,
        )
    }

    fn page(self) -> u64 {
        self.0 % Self::PAGES
    }

    /// The last height up to `newest` that has the cursor's low bits.
    fn height(self, newest: Height) -> Option<Height> {
        let age = newest.0.wrapping_sub(self.0 / Self::PAGES) % Self::HEIGHTS;
        newest.0.checked_sub(age).map(Height)
    }
}

/// A page as it stands in the final state, and the block to which it must be rewound.
struct Page {
    /// The page's accounts and, if there is one, the first of the next page.
    rows: Vec<(AccountId, Balance)>,
    read_at: Height,
    listed_at: Height,
    /// The hash of the header at `listed_at`.
    listed_header: Digest,
}

/// What the blocks after a listing's height have changed.
struct Rewind {
    /// The last block that has been read.
    through: Height,
    /// Each changed account's balance at the listing's height, or `None` if it was opened later.
    balances: HashMap<AccountId, Option<Balance>>,
}

impl Rewind {
    /// Reads some of the blocks up to `to`.
    fn step(&mut self, history: &History, to: Height) -> Result<(), Unavailable> {
        let mut bytes = 0;
        for stored in history.stored(self.through.next().0..=to.0) {
            let stored = stored?;
            self.add(&stored.decode().ok_or(Unavailable::Missing(stored.header.height))?.executed);
            bytes += stored.size();
            if bytes >= STEP_BYTES_MAX {
                break;
            }
        }
        Ok(())
    }

    fn add(&mut self, block: &Executed) {
        for ((_, request), effect) in block.body.requests().zip(&block.effects) {
            if let Operation::Admin(admin) = request.operation.inner()
                && let Admin::OpenAccount { account, .. } = **admin
                && *effect == Effect::Recorded(Outcome::Settled)
            {
                self.balances.insert(account, None);
            }
        }
        for opening in &block.openings {
            self.balances.entry(opening.account).or_insert(Some(opening.balance));
        }
        self.through = block.header.height;
    }

    /// `rows` may be of any height from the listing's up to `through`.
    fn apply(&self, rows: &[(AccountId, Balance)]) -> Vec<(AccountId, Balance)> {
        let earlier =
            |&(id, now)| Some((id, self.balances.get(&id).copied().unwrap_or(Some(now))?));
        rows.iter().map_while(earlier).collect()
    }
}

/// The rewinds of recent listings, so that each page reads only the blocks since the previous one.
/// Losing one costs only time.
pub(super) struct Rewinds {
    /// The least recently used comes first.
    cached: Mutex<VecDeque<Cached>>,
    in_use: Semaphore,
}

struct Cached {
    /// The replica's timeline and the hash of the listing's header.
    key: (TimelineId, Digest),
    used_at: Instant,
    rewind: Arc<tokio::sync::Mutex<Rewind>>,
}

impl Rewinds {
    pub(super) fn start() -> Arc<Self> {
        let rewinds =
            Arc::new(Self { cached: Mutex::default(), in_use: Semaphore::new(REWINDS_MAX) });
        let weak = Arc::downgrade(&rewinds);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(REWIND_IDLE_MAX / 4).await;
                let Some(rewinds) = weak.upgrade() else { return };
                rewinds.cached.lock().retain(|it| it.used_at.elapsed() < REWIND_IDLE_MAX);
            }
        });
        rewinds
    }

    fn get(&self, timeline: TimelineId, page: &Page) -> Arc<tokio::sync::Mutex<Rewind>> {
        let (key, mut cached) = ((timeline, page.listed_header), self.cached.lock());
        let found = cached.iter().position(|it| it.key == key).and_then(|at| cached.remove(at));
        let empty = || Rewind { through: page.listed_at, balances: HashMap::default() };
        let rewind = found.map_or_else(|| Arc::new(empty().into()), |found| found.rewind);
        if cached.len() == REWINDS_MAX {
            cached.pop_front();
        }
        cached.push_back(Cached { key, used_at: Instant::now(), rewind: rewind.clone() });
        rewind
    }
}

impl Service {
    pub(crate) async fn list_balances(
        &self,
        key: &MemberKey,
        request: pb::ListBalancesRequest,
    ) -> Result<pb::ListBalancesResponse, Problem> {
        let (cursor, timeline) = (Cursor(request.cursor), self.timeline());
        let page = match self.current_page(key, cursor, request.token).await {
            // The listing may have begun at a replica that is ahead of this one.
            Ok(None) if request.token.is_some() => self.current_page(key, cursor, None).await,
            page => page,
        };
        let mut page = page?.ok_or(UNKNOWN_CURSOR)?;
        if page.listed_at < page.read_at {
            page.rows = self.rewind(key, timeline, &page).await?;
            self.ensure_timeline(timeline)?;
        }
        let Page { rows, listed_at, listed_header, .. } = page;
        let next = (rows.len() > PAGE_ACCOUNTS)
            .then(|| Cursor::new(listed_at, listed_header, cursor.page() + 1).0);
        let rows = rows.into_iter().take(PAGE_ACCOUNTS);
        let (accounts, balances) = rows.map(|(id, balance)| (id.0, balance.0)).unzip();
        Ok(pb::ListBalancesResponse { accounts, balances, next, height: listed_at.0 })
    }

    /// The page's rows as they were at the listing's height.
    async fn rewind(
        &self,
        key: &MemberKey,
        timeline: TimelineId,
        page: &Page,
    ) -> Result<Vec<(AccountId, Balance)>, Problem> {
        let (_permit, to) = (self.rewinds.in_use.acquire().await, page.read_at);
        let mut rewind = self.rewinds.get(timeline, page).lock_owned().await;
        while rewind.through < to {
            let step = move |history: &History| rewind.step(history, to).map(|()| rewind);
            rewind = self.look_up(key, to, step).await?;
        }
        Ok(rewind.apply(&page.rows))
    }

    /// `None` if the cursor names no block up to the state that was read.
    async fn current_page(
        &self,
        key: &MemberKey,
        cursor: Cursor,
        token: Option<u64>,
    ) -> Result<Option<Page>, Problem> {
        let look = move |view: View<'_>| {
            view.caller.must_be_operator()?;
            let accounts = view.state.accounts(cursor.page() as usize * PAGE_ACCOUNTS);
            let rows = accounts.take(PAGE_ACCOUNTS + 1).map(|it| (it.id, it.balance));
            Ok((rows.collect(), *view.state.header()))
        };
        let (rows, header): (_, Header) = self.view(key, token, look).await?;
        let (read_at, is_first) = (header.height, cursor == Cursor::FIRST);
        let listed_at = if is_first { Some(read_at) } else { cursor.height(read_at) };
        let Some(listed_at) = listed_at else { return Ok(None) };
        let listed_header = if listed_at == read_at {
            header.hash()
        } else {
            match self.look_up(key, read_at, move |it| it.header(listed_at.next())).await {
                Ok(child) => child.parent,
                // A replica that lags takes the cursor for a far older one, whose block it may lack.
                Err(_) if token.is_some() => return Ok(None),
                Err(problem) => return Err(problem),
            }
        };
        let is_known = is_first || cursor == Cursor::new(listed_at, listed_header, cursor.page());
        Ok(is_known.then_some(Page { rows, read_at, listed_at, listed_header }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_names_its_height_for_a_million_blocks() {
        for height in [0, 7, Cursor::HEIGHTS - 1, Cursor::HEIGHTS, 1 << 40] {
            let cursor = Cursor::new(Height(height), Digest([7; 32]), Cursor::PAGES - 1);
            assert!(i64::try_from(cursor.0).is_ok());
            assert_eq!(cursor.page(), Cursor::PAGES - 1);
            for age in [0, 1, Cursor::HEIGHTS - 1] {
                assert_eq!(cursor.height(Height(height + age)), Some(Height(height)));
            }
        }
        assert_eq!(Cursor::new(Height(8), Digest([7; 32]), 1).height(Height(7)), None);
    }
}
