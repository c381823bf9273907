//! The places of the stream's readers, and how a reader that takes nothing loses its own.
//!
//! A busy stream soon fills such a reader's buffers, and TCP then ends the connection. A quiet one would take hours.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

pub(crate) const READERS_MAX: usize = 8;
/// A reader that takes nothing for this long is dropped, and resumes at its cursor.
pub(crate) const STALL_MAX: Duration = Duration::from_secs(60);
/// How many times within that it is looked at.
const LOOKS: u32 = 6;
/// How long a reader that was told to leave may take.
const LEAVING_MAX: Duration = Duration::from_secs(5);

/// The two ends of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub(crate) own: SocketAddr,
    pub(crate) peer: SocketAddr,
}

pub(crate) struct Readers {
    places: Arc<Semaphore>,
    /// Those that follow the stream, the oldest first.
    followers: Mutex<VecDeque<(Instant, Weak<Notify>)>>,
}

/// One reader's place.
pub(crate) struct Seat {
    _place: OwnedSemaphorePermit,
    displaced: Arc<Notify>,
    sent_bytes: AtomicU64,
}

impl Readers {
    pub(crate) fn new() -> Self {
        Self { places: Arc::new(Semaphore::new(READERS_MAX)), followers: Mutex::default() }
    }

    pub(crate) fn count(&self) -> usize {
        READERS_MAX - self.places.available_permits()
    }

    /// A proxy takes all that it is sent, even for a hub that is frozen. So if no place is free, the oldest follower
    /// gives up its own, once it has had that for a minute.
    pub(crate) async fn admit(&self, follows: bool) -> Option<Seat> {
        let place = match self.places.clone().try_acquire_owned() {
            Ok(place) => place,
            Err(_) => {
                self.oldest()?.notify_one();
                timeout(LEAVING_MAX, self.places.clone().acquire_owned()).await.ok()?.ok()?
            }
        };
        let (displaced, mut followers) = (Arc::new(Notify::new()), self.followers.lock());
        followers.retain(|(_, it)| it.strong_count() > 0);
        followers.extend(follows.then(|| (Instant::now(), Arc::downgrade(&displaced))));
        Some(Seat { _place: place, displaced, sent_bytes: AtomicU64::new(0) })
    }

    fn oldest(&self) -> Option<Arc<Notify>> {
        let mut followers = self.followers.lock();
        followers.retain(|(_, it)| it.strong_count() > 0);
        followers.pop_front_if(|(since, _)| since.elapsed() >= STALL_MAX)?.1.upgrade()
    }
}

impl Seat {
    pub(crate) fn note_sent(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    /// Ends when the reader must leave, and says why. `unread` tells how many bytes wait in the reader's socket.
    pub(crate) async fn lost(&self, unread: impl Fn() -> Option<u64>) -> &'static str {
        let stalled = async {
            let (mut before, mut idle_looks) = (None, 0);
            while idle_looks < LOOKS {
                sleep(STALL_MAX / LOOKS).await;
                let sent = self.sent_bytes.load(Ordering::Relaxed);
                let now = unread().filter(|it| *it > 0).map(|unread| (unread, sent));
                let has_taken_nothing =
                    before.zip(now).is_some_and(|((had, had_sent), (unread, _))| {
                        unread >= had + (sent - had_sent)
                    });
                (before, idle_looks) = (now, if has_taken_nothing { idle_looks + 1 } else { 0 });
            }
        };
        tokio::select! {
            () = stalled => "it has taken nothing for a minute",
            () = self.displaced.notified() => "a newer reader has taken its place",
        }
    }
}

impl Ends {
    /// The bytes that the peer's socket has received, and its program has not read. The connector listens only on
    /// loopback, so this kernel has that socket too.
    pub(crate) fn unread(self) -> Option<u64> {
        let ports = [self.peer, self.own].map(|it| format!(":{:04X}", it.port()));
        ["/proc/self/net/tcp", "/proc/self/net/tcp6"].into_iter().find_map(|table| {
            std::fs::read_to_string(table).ok()?.lines().find_map(|row| {
                let mut fields = row.split_whitespace().skip(1);
                let is_peer =
                    ports.iter().all(|it| fields.next().is_some_and(|end| end.ends_with(it)));
                let (_, received) = fields.nth(1).filter(|_| is_peer)?.split_once(':')?;
                u64::from_str_radix(received, 16).ok()
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::Cell,
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn the_kernel_tells_what_a_peer_has_not_read() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut hub = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut served, peer) = listener.accept().unwrap();
        let ends = Ends { own: served.local_addr().unwrap(), peer };
        served.write_all(&[0; 300]).unwrap();
        hub.read_exact(&mut [0; 100]).unwrap();
        assert_eq!(ends.unread(), Some(200));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_reader_that_takes_nothing_for_a_minute_loses_its_place() {
        for (taken, is_lost) in [(0, true), (1, false), (10, false)] {
            let (seat, unread) = (Readers::new().admit(true).await.unwrap(), Cell::new(1000));
            let send = async {
                for _ in 0..80 {
                    sleep(Duration::from_secs(1)).await;
                    seat.note_sent(10);
                    unread.set(unread.get() + 10 - taken);
                }
            };
            let begun = Instant::now();
            let was_lost = tokio::select! {
                _ = seat.lost(|| Some(unread.get())) => true,
                () = send => false,
            };
            assert_eq!(was_lost, is_lost, "{taken}");
            assert!(begun.elapsed() >= STALL_MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_ninth_reader_displaces_the_oldest_follower_after_a_minute() {
        let readers = Readers::new();
        let mut seats = Vec::new();
        for nth in 0..READERS_MAX {
            seats.push(readers.admit(nth > 0).await.unwrap());
        }
        assert!(readers.admit(true).await.is_none());
        sleep(STALL_MAX).await;
        let oldest = seats.remove(1);
        let leave = async move { oldest.lost(|| None).await };
        let (why, ninth) = tokio::join!(leave, readers.admit(true));
        assert!(why.contains("newer") && ninth.is_some() && readers.count() == READERS_MAX);
    }
}
