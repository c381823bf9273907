//! What all feeds that keep up with the log share: a thread that reads their pages, and a task that
//! wakes them for events.
//!
//! Entries wait for the stream watcher's tick. An event may need an answer, so it wakes its members'
//! feeds at once, and no others.

use std::{collections::HashMap, sync::Arc, thread, time::Duration};

use kestrel_api::{Problem, pb};
use kestrel_replica::Retry;
use kestrel_store::history::{FeedNews, Unavailable};
use kestrel_types::{Height, MemberId, Place};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep_until},
};

use super::{History, history::unavailable, stream_watcher::StreamWatcher, turned_away};
use crate::Gateway;

const JOBS_QUEUED_MAX: usize = 1024;
/// A page costs far more than an event in it. So each feed that a round wakes puts off the next round
/// by this much, up to the bound below.
const PAUSE_PER_FEED: Duration = Duration::from_micros(50);
const PAUSE_MAX: Duration = Duration::from_millis(40);
/// A member is followed for one to two of these after its last reader has gone, since a reader that
/// polls comes straight back.
const LINGER: Duration = Duration::from_secs(2);

pub(super) struct LiveFeeds {
    jobs: mpsc::Sender<Job>,
    followers: Arc<Mutex<Followers>>,
}

#[derive(Default)]
struct Followers {
    members: HashMap<MemberId, Follower, foldhash::fast::RandomState>,
    /// Whom the history is yet to be told to follow, or to follow no more, in order.
    changes: Vec<(MemberId, bool)>,
    /// The height up to which the last round let its feeds read.
    cleared: Height,
}

struct Follower {
    cleared: watch::Sender<Height>,
    was_idle: bool,
}

enum Job {
    Read(Read, oneshot::Sender<Page>),
    News(oneshot::Sender<FeedNews>),
    /// Only starts a round, which passes on the changes of followers.
    Refresh,
}

type Read = Box<dyn FnOnce(&History) -> Page + Send>;
type Page = Result<(pb::FeedPage, Place), Unavailable>;

impl LiveFeeds {
    pub(super) fn start(gateway: &Gateway, watcher: Arc<StreamWatcher>) -> Arc<Self> {
        let (jobs, queue) = mpsc::channel(JOBS_QUEUED_MAX);
        let feeds = Arc::new(Self { jobs, followers: Arc::default() });
        let (history, followers) = (gateway.history().clone(), feeds.followers.clone());
        let run = move || work(&history, &followers, queue);
        thread::Builder::new().name("feeds".into()).spawn(run).expect("a thread can be started");
        tokio::spawn(feeds.clone().wake_for_events(gateway.clone(), watcher));
        feeds
    }

    /// Gives the height up to which the member may read, whenever it has an event.
    pub(super) fn follow(&self, member: MemberId) -> watch::Receiver<Height> {
        let Followers { members, changes, cleared } = &mut *self.followers.lock();
        let follower = members.entry(member).or_insert_with(|| {
            changes.push((member, true));
            Follower { cleared: watch::Sender::new(*cleared), was_idle: false }
        });
        follower.was_idle = false;
        follower.cleared.subscribe()
    }

    pub(super) async fn read(&self, read: Read) -> Result<(pb::FeedPage, Place), Problem> {
        let (sender, page) = oneshot::channel();
        _ = self.jobs.send(Job::Read(read, sender)).await;
        page.await.map_err(|_| turned_away(Retry::Draining))?.map_err(unavailable)
    }

    /// Ends when the replica stops.
    async fn wake_for_events(
        self: Arc<Self>,
        gateway: Gateway,
        watcher: Arc<StreamWatcher>,
    ) -> Option<()> {
        let (mut archived, mut ticks) = (gateway.archived(), watcher.cleared());
        let (mut pruned_at, mut event_at) = (Instant::now(), None::<Instant>);
        let (mut told, mut swept) = (Height(0), Height(0));
        loop {
            // A ledger that has no events is not watched block by block.
            let is_eventful = event_at.is_some_and(|at| at.elapsed() < LINGER);
            if is_eventful { &mut archived } else { &mut ticks }.changed().await.ok()?;
            let (now, height) = (Instant::now(), *archived.borrow_and_update());
            if now >= pruned_at + LINGER {
                pruned_at = now;
                if self.followers.lock().prune() {
                    self.jobs.send(Job::Refresh).await.ok()?;
                }
            }
            if gateway.history().newest_event() <= told || self.followers.lock().members.is_empty()
            {
                continue;
            }
            let (sender, news) = oneshot::channel();
            self.jobs.send(Job::News(sender)).await.ok()?;
            let FeedNews { newest, keys_changed_at, members } = news.await.ok()?;
            // The final state is known to hold a block only once the archive has reported it.
            archived.wait_for(|it| *it >= newest).await.ok()?;
            archived.mark_changed();
            if keys_changed_at > swept && !watcher.has_cleared(keys_changed_at) {
                watcher.sweep(&gateway).await?;
                swept = newest;
            }
            self.followers.lock().wake(&members, newest);
            (told, event_at) = (height.max(newest), Some(now));
            sleep_until(now + PAUSE_MAX.min(PAUSE_PER_FEED * members.len() as u32)).await;
        }
    }
}

impl Followers {
    fn wake(&mut self, members: &[MemberId], cleared: Height) {
        self.cleared = cleared;
        for follower in members.iter().filter_map(|member| self.members.get(member)) {
            follower.cleared.send_replace(cleared);
        }
    }

    /// Forgets the members that have had no reader since the last call. Says whether there were any.
    fn prune(&mut self) -> bool {
        let is_gone = |_: &MemberId, it: &mut Follower| {
            std::mem::replace(&mut it.was_idle, it.cleared.is_closed())
        };
        self.changes.extend(self.members.extract_if(is_gone).map(|(member, _)| (member, false)));
        !self.changes.is_empty()
    }
}

/// Does the jobs in rounds. Feeds wake together, and a page takes less time than the two thread
/// switches that it would cost to read each by itself.
fn work(history: &History, followers: &Mutex<Followers>, mut queue: mpsc::Receiver<Job>) {
    let (mut round, mut pages) = (Vec::new(), Vec::new());
    while queue.blocking_recv_many(&mut round, JOBS_QUEUED_MAX) > 0 {
        let changes = std::mem::take(&mut followers.lock().changes);
        for (member, is_followed) in changes {
            if is_followed { history.follow(member) } else { history.unfollow(member) }
        }
        for job in round.drain(..) {
            match job {
                Job::Read(read, to) => pages.push((to, read(history))),
                Job::News(to) => _ = to.send(history.feed_news()),
                Job::Refresh => {}
            }
        }
        pages.drain(..).for_each(|(to, page)| _ = to.send(page));
    }
}
