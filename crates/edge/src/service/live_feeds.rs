//! What all feeds that keep up with the log share: a thread that groups each new block by member, and a task
//! that wakes them.
//!
//! Entries wait for the stream watcher's tick. An event may need an answer, so it wakes its members'
//! feeds sooner, and no others. A page costs as much as a hundred events in it, so those members take turns,
//! at a steady pace. That also spreads their answers evenly over time. Under overload the pace slows with the
//! gateway's backoff, so pages grow as batches do.

use std::{
    collections::{HashMap, VecDeque},
    mem,
    sync::Arc,
    thread,
    time::Duration,
};

use kestrel_store::history::FeedNews;
use kestrel_types::{Height, MemberId};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep},
};

use super::{History, stream_watcher::StreamWatcher};
use crate::gateway::Gateway;

/// The time between two members' turns.
const TURN: Duration = Duration::from_micros(160);
/// How much time that had no turn may be made up for at once.
const UNUSED_MAX: Duration = Duration::from_millis(8);
/// A member goes out of turn once it has waited this long, or has this many events.
const WAIT_MAX: Duration = Duration::from_millis(100);
const EVENTS_WAITING_MAX: u32 = 128;
/// Beyond this backoff, turns and full pages grow in proportion to it.
const SLOWER_FROM: Duration = Duration::from_millis(160);
/// How often turns are given while no block comes.
const ROUND_MAX: Duration = Duration::from_millis(4);
/// A member is followed for at least this long after a reader has come, since a reader that
/// polls comes straight back.
const LINGER: Duration = Duration::from_secs(2);

pub(super) struct LiveFeeds {
    followers: Arc<Mutex<Followers>>,
    /// The stream watcher's tick, once the history's window reaches it.
    ticked: watch::Sender<Height>,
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
    /// The members that have events, each with the time of the first. One that has gone out of turn keeps its place.
    queue: VecDeque<(MemberId, Instant)>,
    /// The time that the turns so far have used up.
    turns_until: Option<Instant>,
    /// All news up to this height has been taken, and feeds may read that far.
    cleared: Height,
    backoff: Duration,
}

struct Follower {
    cleared: watch::Sender<Height>,
    /// Each reader of entries holds a clone.
    entries: Option<Arc<()>>,
    events_waiting: u32,
    is_queued: bool,
    was_idle: bool,
}

impl LiveFeeds {
    pub(super) fn start(gateway: &Gateway, watcher: Arc<StreamWatcher>) -> Arc<Self> {
        let (jobs, queue) = mpsc::channel(1);
        let ticked = watch::Sender::new(Height(0));
        let feeds = Arc::new(Self { followers: Arc::default(), ticked });
        let (history, followers) = (gateway.history().clone(), feeds.followers.clone());
        let run = move || work(&history, &followers, queue);
        thread::Builder::new().name("feeds".into()).spawn(run).expect("a thread can be started");
        tokio::spawn(feeds.clone().keep_waking(gateway.clone(), watcher, jobs));
        feeds
    }

    pub(super) fn follow(&self, member: MemberId, has_entries: bool) -> Subscription {
        let Followers { members, has_changed, cleared, .. } = &mut *self.followers.lock();
        *has_changed |= members.is_empty();
        let follower = members.entry(member).or_insert_with(|| Follower {
            cleared: watch::Sender::new(*cleared),
            entries: None,
            events_waiting: 0,
            is_queued: false,
            was_idle: false,
        });
        follower.was_idle = false;
        *has_changed |= has_entries && follower.entries.is_none();
        Subscription {
            events: follower.cleared.subscribe(),
            ticks: self.ticked.subscribe(),
            _entries: has_entries.then(|| follower.entries.get_or_insert_default().clone()),
        }
    }

    /// Ends when the replica stops.
    async fn keep_waking(
        self: Arc<Self>,
        gateway: Gateway,
        watcher: Arc<StreamWatcher>,
        jobs: mpsc::Sender<oneshot::Sender<FeedNews>>,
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
                    followers.cleared = followers.cleared.max(tick);
                }
                (gateway.history().newest_event() > followers.cleared, is_followed)
            };
            if is_followed && (has_events || tick > *self.ticked.borrow()) {
                let (sender, news) = oneshot::channel();
                jobs.send(sender).await.ok()?;
                let news = news.await.ok()?;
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
}

impl Follower {
    fn wake(&mut self, cleared: Height) {
        self.events_waiting = 0;
        self.cleared.send_replace(cleared);
    }
}

impl Followers {
    fn slowdown(&self) -> f64 {
        self.backoff.div_duration_f64(SLOWER_FROM).max(1.0)
    }

    fn take(&mut self, news: &FeedNews, now: Instant) {
        self.cleared = self.cleared.max(news.newest);
        let all = Vec::from_iter(self.members.keys().take_while(|_| news.is_partial).copied());
        let events_max = (f64::from(EVENTS_WAITING_MAX) * self.slowdown()) as u32;
        let mut full = Vec::new();
        for member in news.readers.iter().chain(&all) {
            let Some(follower) = self.members.get_mut(member) else { continue };
            follower.events_waiting += 1;
            if !mem::replace(&mut follower.is_queued, true) {
                self.queue.push_back((*member, now));
            }
            if follower.events_waiting.is_multiple_of(events_max) {
                full.push(*member);
            }
        }
        for member in full {
            self.members.entry(member).and_modify(|it| it.wake(self.cleared));
        }
    }

    /// Wakes the members whose turn has come, and says whether any others wait.
    fn give_turns(&mut self, now: Instant) -> bool {
        let (turn, wait_max) = (TURN.mul_f64(self.slowdown()), WAIT_MAX + self.backoff);
        let earliest = now.checked_sub(UNUSED_MAX).unwrap_or(now);
        let until =
            self.turns_until.insert(self.turns_until.map_or(earliest, |it| it.max(earliest)));
        while let Some((member, _)) =
            self.queue.pop_front_if(|(_, since)| *until < now || *since + wait_max <= now)
        {
            let Some(follower) = self.members.get_mut(&member) else { continue };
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
            let is_gone = was_idle && it.cleared.is_closed();
            self.has_changed |= is_gone || unread.is_some();
            !is_gone
        });
    }
}

fn work(
    history: &History,
    followers: &Mutex<Followers>,
    mut jobs: mpsc::Receiver<oneshot::Sender<FeedNews>>,
) {
    while let Some(to) = jobs.blocking_recv() {
        let mut followers = followers.lock();
        if mem::take(&mut followers.has_changed) {
            let with_entries = followers.members.iter().filter(|(_, it)| it.entries.is_some());
            match followers.members.is_empty() {
                true => history.unfollow(),
                false => history.follow(with_entries.map(|(member, _)| *member)),
            }
        }
        drop(followers);
        _ = to.send(history.feed_news());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_take_turns_unless_they_have_a_full_page_or_have_waited_too_long() {
        let feeds = LiveFeeds { followers: Arc::default(), ticked: watch::Sender::new(Height(0)) };
        let readers = Vec::from_iter((0..2001).map(|it| feeds.follow(MemberId(it), false)));
        let woken = || readers.iter().filter(|it| *it.events.borrow() == Height(5)).count();
        let told = (0..2000).chain([1999; EVENTS_WAITING_MAX as usize]).map(MemberId).collect();
        let news = FeedNews { newest: Height(5), readers: told, ..FeedNews::default() };
        let (followers, now) = (&mut *feeds.followers.lock(), Instant::now() + LINGER);

        followers.take(&news, now);
        assert_eq!(woken(), 1);
        assert_eq!((followers.give_turns(now), woken()), (true, 51));
        assert_eq!((followers.give_turns(now + 10 * TURN), woken()), (true, 61));
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (false, 2000));

        followers.take(&FeedNews { is_partial: true, ..FeedNews::default() }, now);
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (false, 2001));
    }

    #[test]
    fn turns_are_fewer_while_the_gateway_backs_off() {
        let feeds = LiveFeeds { followers: Arc::default(), ticked: watch::Sender::new(Height(0)) };
        let readers = Vec::from_iter((0..2000).map(|it| feeds.follow(MemberId(it), false)));
        let woken = || readers.iter().filter(|it| *it.events.borrow() == Height(5)).count();
        let told = (0..2000).map(MemberId).collect();
        let (followers, now) = (&mut *feeds.followers.lock(), Instant::now() + LINGER);
        followers.backoff = 2 * SLOWER_FROM;
        followers.take(&FeedNews { newest: Height(5), readers: told, ..FeedNews::default() }, now);
        assert_eq!((followers.give_turns(now + WAIT_MAX), woken()), (true, 25));
        assert_eq!(
            (followers.give_turns(now + WAIT_MAX + 2 * SLOWER_FROM), woken()),
            (false, 2000)
        );
    }
}
