//! What all feeds that keep up with the log share: a thread that groups each new block by member, and wakes
//! them. That work grows with the whole cluster's load, so no lane does any of it.
//!
//! Entries wait for the stream watcher's tick. An event may need an answer, so it wakes its members'
//! feeds sooner, and no others. A page costs as much as a hundred events in it, so those members take turns,
//! at a steady pace. That also spreads their answers evenly over time. Under overload the pace slows with the
//! gateway's backoff, so pages grow as batches do. A live feed has its events put into its
//! [queue](super::event_queue), from which they also leave with any response on its connection.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use kestrel_store::history::FeedNews;
use kestrel_types::{Height, MemberId};
use parking_lot::Mutex;
use tokio::{
    runtime,
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    History,
    event_queue::{EventQueue, PAGE_TRANSFERS_MAX},
    stream_watcher::StreamWatcher,
};
use crate::gateway::Gateway;

/// The time between two members' turns.
const TURN: Duration = Duration::from_micros(160);
/// How much time that had no turn may be made up for at once.
const UNUSED_MAX: Duration = Duration::from_millis(8);
/// A member goes out of turn once it has waited this long, or has this many events.
const WAIT_MAX: Duration = Duration::from_millis(100);
const EVENTS_WAITING_MAX: u32 = 128;
/// Beyond this backoff, turns and full pages grow in proportion to it. A crowd's pages are by then as many as its
/// messages, and cost the gateway nearly as much each.
const SLOWER_FROM: Duration = Duration::from_millis(40);
/// But a full page is no longer than this, which leaves room for what comes while it waits for its lane.
const FULL_PAGE_MAX: u32 = PAGE_TRANSFERS_MAX as u32 / 2;
/// How often turns are given while no block comes.
const ROUND_MAX: Duration = Duration::from_millis(4);
/// A member is followed for at least this long after a reader has come, since a reader that
/// polls comes straight back.
const LINGER: Duration = Duration::from_secs(2);

pub(super) struct LiveFeeds {
    followers: Arc<Mutex<Followers>>,
    /// The stream watcher's tick, once the history's window reaches it.
    ticked: watch::Sender<Height>,
    /// See [`Followers::published`].
    cleared: Arc<AtomicU64>,
}

/// Keeps a live feed's queue supplied, until it is dropped.
pub(super) struct Attachment {
    pub(super) queue: Arc<EventQueue>,
    member: MemberId,
    followers: Arc<Mutex<Followers>>,
}

/// One reader's interest in a member's feed. Each height is one up to which it may read.
pub(super) struct Subscription {
    /// Rises when the member has had an event.
    pub(super) events: watch::Receiver<Height>,
    /// Rises at every tick.
    pub(super) ticks: watch::Receiver<Height>,
    _entries: Option<Arc<()>>,
}

#[derive(Default)]
struct Followers {
    members: HashMap<MemberId, Follower, foldhash::fast::RandomState>,
    /// Whether the history is yet to be told of a change in what is followed.
    has_changed: bool,
    /// The members that have events, by the time of the first. One that has gone out of turn keeps its place.
    queue: BinaryHeap<Reverse<(Instant, MemberId)>>,
    /// The time that the turns so far have used up.
    turns_until: Option<Instant>,
    /// All news up to this height has been taken, and feeds may read that far.
    cleared: Height,
    /// The same, for the lanes, which take no lock for it. It rises once the queues have those events.
    published: Arc<AtomicU64>,
    backoff: Duration,
    /// A member goes out of turn once it has this many events.
    events_max: u32,
}

struct Follower {
    cleared: watch::Sender<Height>,
    /// Each reader of entries holds a clone.
    entries: Option<Arc<()>>,
    /// One for each live feed.
    queues: Vec<Arc<EventQueue>>,
    events_waiting: u32,
    is_queued: bool,
    was_idle: bool,
}

impl LiveFeeds {
    pub(super) fn start(gateway: &Gateway, watcher: Arc<StreamWatcher>) -> Arc<Self> {
        let feeds = Arc::new(Self::new());
        let mut ticks = watcher.cleared();
        let waking = feeds.clone().keep_waking(gateway.clone(), watcher);
        let until_stopped = async move {
            tokio::select! {
                _ = waking => {}
                _ = ticks.wait_for(|_| false) => {}
            }
        };
        let runtime = runtime::Builder::new_current_thread().enable_time().build();
        let run = move || runtime.expect("it needs no file").block_on(until_stopped);
        thread::Builder::new().name("feeds".into()).spawn(run).expect("a thread can be started");
        feeds
    }

    fn new() -> Self {
        let (followers, ticked) = (Followers::default(), watch::Sender::new(Height(0)));
        Self { cleared: followers.published.clone(), followers: Arc::new(followers.into()), ticked }
    }

    pub(super) fn follow(&self, member: MemberId, has_entries: bool) -> Subscription {
        let followers = &mut *self.followers.lock();
        let follower = followers.of(member);
        let is_new = has_entries && follower.entries.is_none();
        let subscription = Subscription {
            events: follower.cleared.subscribe(),
            ticks: self.ticked.subscribe(),
            _entries: has_entries.then(|| follower.entries.get_or_insert_default().clone()),
        };
        followers.has_changed |= is_new;
        subscription
    }

    /// Gives `queue` the member's events from the block after the height that it returns.
    pub(super) fn attach(&self, member: MemberId, queue: EventQueue) -> (Attachment, Height) {
        let (followers, queue) = (&mut *self.followers.lock(), Arc::new(queue));
        followers.of(member).queues.push(queue.clone());
        (Attachment { queue, member, followers: self.followers.clone() }, followers.cleared)
    }

    /// Feeds may read this far, and every queue has been given its events up to here.
    pub(super) fn cleared(&self) -> Height {
        Height(self.cleared.load(SeqCst))
    }

    /// Ends when the replica stops.
    async fn keep_waking(
        self: Arc<Self>,
        gateway: Gateway,
        watcher: Arc<StreamWatcher>,
    ) -> Option<()> {
        let (mut archived, mut ticks) = (gateway.archived(), watcher.cleared());
        let (mut pruned_at, mut event_at) = (Instant::now(), None::<Instant>);
        let (mut swept, mut has_queue) = (Height(0), false);
        ticks.mark_changed();
        loop {
            // A ledger that has no events is not watched block by block.
            let is_eventful = event_at.is_some_and(|at| at.elapsed() < LINGER);
            tokio::select! {
                changed = ticks.changed() => changed.ok()?,
                changed = archived.changed(), if is_eventful => changed.ok()?,
                () = sleep(ROUND_MAX), if has_queue => {}
            }
            let (now, tick) = (Instant::now(), *ticks.borrow_and_update());
            let backoff = gateway.admission().backoff();
            let (has_events, is_followed) = {
                let mut followers = self.followers.lock();
                followers.backoff = backoff;
                if now >= pruned_at + LINGER {
                    pruned_at = now;
                    followers.prune();
                }
                let is_followed = followers.has_changed || !followers.members.is_empty();
                if !is_followed {
                    followers.clear(tick);
                }
                (gateway.history().newest_event() > followers.cleared, is_followed)
            };
            if is_followed && (has_events || tick > *self.ticked.borrow()) {
                let news = self.news(gateway.history());
                // The final state is known to hold a block only once the archive has reported it.
                archived.clone().wait_for(|it| *it >= news.newest).await.ok()?;
                if news.keys_changed_at > swept && !watcher.has_cleared(news.keys_changed_at) {
                    watcher.sweep(&gateway).await?;
                    swept = news.newest;
                }
                self.followers.lock().take(&news, now);
                event_at = has_events.then_some(now).or(event_at);
            }
            self.ticked.send_if_modified(|it| mem::replace(it, tick) != tick);
            has_queue = self.followers.lock().give_turns(Instant::now());
        }
    }

    fn news(&self, history: &History) -> FeedNews {
        let mut followers = self.followers.lock();
        if mem::take(&mut followers.has_changed) {
            let with_entries = followers.members.iter().filter(|(_, it)| it.entries.is_some());
            match followers.members.is_empty() {
                true => history.unfollow(),
                false => history.follow(with_entries.map(|(member, _)| *member)),
            }
        }
        drop(followers);
        history.feed_news()
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.followers.lock().of(self.member).queues.retain(|it| !Arc::ptr_eq(it, &self.queue));
    }
}

impl Follower {
    fn wake(&mut self, cleared: Height) {
        self.events_waiting = 0;
        self.cleared.send_replace(cleared);
        self.queues.iter().for_each(|queue| queue.make_due());
    }

    /// If it has only live feeds, this forgets the events that responses have taken along, and says since when the
    /// others have waited.
    fn recount(&mut self, cleared: Height) -> Option<Instant> {
        if self.queues.is_empty() || !self.cleared.is_closed() {
            return None;
        }
        // A reader that comes later must not wait for those.
        self.cleared.send_if_modified(|it| (*it = cleared, false).1);
        let waiting = self.queues.iter().filter_map(|queue| queue.waiting());
        let (since, count) = waiting.min().unzip();
        self.events_waiting = count.unwrap_or(0) as u32;
        since
    }
}

impl Followers {
    fn slowdown(&self) -> f64 {
        self.backoff.div_duration_f64(SLOWER_FROM).max(1.0)
    }

    fn of(&mut self, member: MemberId) -> &mut Follower {
        self.has_changed |= self.members.is_empty();
        let follower = self.members.entry(member).or_insert_with(|| Follower {
            cleared: watch::Sender::new(self.cleared),
            entries: None,
            queues: Vec::new(),
            events_waiting: 0,
            is_queued: false,
            was_idle: false,
        });
        follower.was_idle = false;
        follower
    }

    fn clear(&mut self, height: Height) {
        self.cleared = self.cleared.max(height);
        self.published.store(self.cleared.0, SeqCst);
    }

    fn take(&mut self, news: &FeedNews, now: Instant) {
        let (before, mut full) = (self.cleared, Vec::new());
        self.events_max = (f64::from(EVENTS_WAITING_MAX) * self.slowdown()) as u32;
        self.events_max = self.events_max.min(FULL_PAGE_MAX);
        let blocks = news.blocks.iter().filter(|it| it.height() > before);
        let is_whole = blocks.clone().map(|it| it.height().0).eq(before.0 + 1..=news.newest.0);
        if news.is_partial || !is_whole || blocks.clone().any(|it| it.closes_a_day()) {
            // Any member may have had an event in the blocks that were missed, and all are told of a close.
            for member in Vec::from_iter(self.members.keys().copied()) {
                let queues = self.note_event(member, now, &mut full);
                queues.iter().for_each(|queue| queue.break_off());
            }
        }
        for block in blocks {
            for event in block.events() {
                for member in event.readers() {
                    let queues = self.note_event(member, now, &mut full);
                    queues.iter().for_each(|queue| queue.push(block.for_feed(event), now));
                }
            }
        }
        self.clear(news.newest);
        self.wake_out_of_turn(full);
    }

    fn wake_out_of_turn(&mut self, full: Vec<MemberId>) {
        for member in full {
            let Some(follower) = self.members.get_mut(&member) else { continue };
            follower.recount(self.cleared);
            if follower.events_waiting >= self.events_max {
                follower.wake(self.cleared);
            }
        }
    }

    /// Queues the member for a turn, or adds it to those that are `full`. Returns its live feeds' queues.
    #[inline]
    fn note_event(
        &mut self,
        member: MemberId,
        now: Instant,
        full: &mut Vec<MemberId>,
    ) -> &[Arc<EventQueue>] {
        let Some(follower) = self.members.get_mut(&member) else { return &[] };
        follower.events_waiting += 1;
        if !mem::replace(&mut follower.is_queued, true) {
            self.queue.push(Reverse((now, member)));
        }
        if follower.events_waiting == self.events_max {
            full.push(member);
        }
        &follower.queues
    }

    /// Wakes the members whose turn has come, and says whether any others wait.
    fn give_turns(&mut self, now: Instant) -> bool {
        let (turn, wait_max) = (TURN.mul_f64(self.slowdown()), WAIT_MAX + self.backoff);
        let earliest = now.checked_sub(UNUSED_MAX).unwrap_or(now);
        let until =
            self.turns_until.insert(self.turns_until.map_or(earliest, |it| it.max(earliest)));
        while let Some(&Reverse((since, member))) = self.queue.peek()
            && (*until < now || since + wait_max <= now)
        {
            self.queue.pop();
            let Some(follower) = self.members.get_mut(&member) else { continue };
            if let Some(later) = follower.recount(self.cleared).filter(|it| *it > since) {
                self.queue.push(Reverse((later, member)));
                continue;
            }
            follower.is_queued = false;
            if follower.events_waiting > 0 {
                follower.wake(self.cleared);
                *until = now.min(*until + turn);
            }
        }
        !self.queue.is_empty()
    }

    /// Forgets what no reader has asked for since the last call.
    fn prune(&mut self) {
        self.members.retain(|_, it| {
            let was_idle = mem::replace(&mut it.was_idle, true);
            let unread = it.entries.take_if(|it| was_idle && Arc::strong_count(it) == 1);
            let is_gone = was_idle && it.cleared.is_closed() && it.queues.is_empty();
            self.has_changed |= is_gone || unread.is_some();
            !is_gone
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As if block 5 had an event for each of these readers.
    fn tell(followers: &mut Followers, readers: impl Iterator<Item = u64>, now: Instant) {
        let mut full = Vec::new();
        followers.take(&FeedNews::default(), now);
        readers.for_each(|member| _ = followers.note_event(MemberId(member), now, &mut full));
        followers.clear(Height(5));
        followers.wake_out_of_turn(full);
    }

    #[test]
    fn members_take_turns_unless_they_have_a_full_page_or_have_waited_too_long() {
        let feeds = LiveFeeds::new();
        let readers = Vec::from_iter((0..2001).map(|it| feeds.follow(MemberId(it), false)));
        let woken = || readers.iter().filter(|it| *it.events.borrow() == Height(5)).count();
        let told = (0..2000).chain([1999; EVENTS_WAITING_MAX as usize]);
        let (followers, now) = (&mut *feeds.followers.lock(), Instant::now() + LINGER);

        tell(followers, told, now);
        assert_eq!(woken(), 1);
        assert_eq!((followers.give_turns(now), woken()), (true, 51));
        assert_eq!((followers.give_turns(now + 10 * TURN), woken()), (true, 61));
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (false, 2000));

        followers.take(&FeedNews { is_partial: true, ..FeedNews::default() }, now);
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (false, 2001));
    }

    #[test]
    fn turns_are_fewer_while_the_gateway_backs_off() {
        let feeds = LiveFeeds::new();
        let readers = Vec::from_iter((0..2000).map(|it| feeds.follow(MemberId(it), false)));
        let woken = || readers.iter().filter(|it| *it.events.borrow() == Height(5)).count();
        let (followers, now) = (&mut *feeds.followers.lock(), Instant::now() + LINGER);
        followers.backoff = 2 * SLOWER_FROM;
        tell(followers, 0..2000, now);
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (true, 25));
        assert_eq!(
            (followers.give_turns(now + WAIT_MAX + 2 * SLOWER_FROM), woken()),
            (false, 2000)
        );
    }
}
