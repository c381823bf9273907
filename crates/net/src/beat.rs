//! Reads members' sockets once for each parcel, and not once for each message.
//!
//! A batch waits for its gateway's next parcel anyway, so it may as well wait in its socket. A
//! [`BeatStream`] is therefore watched by a poller of its own, which wakes nobody. On each *beat* one sweep
//! reads all that has come, and the parcel leaves as soon as that is done. A beat that finds nothing is the
//! last, and the next input starts a sweep at once. Network drivers call this interrupt moderation.

use std::{
    collections::HashMap,
    io::{self, IoSlice, Read},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures_util::task::AtomicWaker;
use mio::{Events, Registry, Token, unix::SourceFd};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{Interest, ReadBuf, unix::AsyncFd},
    runtime::{Builder, Handle, Runtime},
};

use super::alarm::Timer;

/// The sockets that one system call can report.
const EVENTS_MAX: usize = 1024;

/// Whoever makes the parcels.
pub trait Parcels: Send + Sync {
    /// The time between two of them.
    fn interval(&self) -> Duration;

    /// All input from before the beat has been read. Unless this one `is_last`, another beat will follow.
    fn on_beat(&self, is_last: bool);
}

/// The poller that all the [lanes](super::lanes) share.
pub struct Beat {
    registry: Registry,
    poller: Mutex<(mio::Poll, Events)>,
    /// One for each open [`BeatStream`].
    readers: Mutex<HashMap<Token, Arc<Reader>, foldhash::fast::RandomState>>,
    parcels: OnceLock<Arc<dyn Parcels>>,
    /// The lanes that have tasks to run. A sweep is done when none has.
    busy_threads: AtomicUsize,
    is_sweeping: AtomicBool,
    /// Whether the sweep has yet to look for the input that has come since it began.
    is_first_pass: AtomicBool,
    /// How long the sockets had gone unwatched when the last sweep began.
    unwatched: Mutex<Duration>,
}

/// See [`Beat::excuse_lane`].
pub struct Excused<'a>(&'a Beat);

impl Drop for Excused<'_> {
    fn drop(&mut self) {
        self.0.busy_threads.fetch_add(1, SeqCst);
    }
}

struct Reader {
    /// Where its task runs.
    lane: Handle,
    has_input: AtomicBool,
    /// No event follows the one that says so.
    is_closed: AtomicBool,
    waker: AtomicWaker,
}

impl Beat {
    /// Builds this many runtimes of one thread each, with their poller.
    pub(crate) fn start(
        builder: impl Fn() -> Builder,
        threads: usize,
    ) -> io::Result<(Vec<Runtime>, Arc<Self>)> {
        let poller = mio::Poll::new()?;
        let beat = Arc::new(Self {
            registry: poller.registry().try_clone()?,
            poller: Mutex::new((poller, Events::with_capacity(EVENTS_MAX))),
            readers: Mutex::default(),
            parcels: OnceLock::new(),
            busy_threads: AtomicUsize::new(threads),
            is_sweeping: AtomicBool::new(false),
            is_first_pass: AtomicBool::new(false),
            unwatched: Mutex::default(),
        });
        let build = |_| {
            let (parking, waking) = (beat.clone(), beat.clone());
            builder()
                .worker_threads(1)
                .on_thread_park(move || parking.leave())
                .on_thread_unpark(move || _ = waking.busy_threads.fetch_add(1, SeqCst))
                .build()
        };
        let runtimes = (0..threads).map(build).collect::<io::Result<Vec<_>>>()?;
        let timer = Timer::new()?;
        let expiry = runtimes[0].block_on(async { watch(&timer, Interest::READABLE) })?;
        let bell = runtimes[0].block_on(async { Bell::new(&beat.registry) })?;
        runtimes[0].spawn(beat.clone().keep_sweeping(timer, expiry, bell));
        Ok((runtimes, beat))
    }

    /// Must come before any socket joins.
    pub fn report_to(&self, parcels: Arc<dyn Parcels>) {
        self.parcels.get_or_init(|| parcels);
    }

    /// The longest that the input of the last sweep can have waited for it.
    pub fn unwatched(&self) -> Duration {
        *self.unwatched.lock()
    }

    /// Has a lane count as idle until it drops the result, so that no parcel waits for its output. It must have
    /// served its input, and have let the thread's other tasks run.
    pub fn excuse_lane(self: &Arc<Self>) -> Excused<'_> {
        self.leave();
        Excused(self)
    }

    /// Ends the sweep's pass if this thread was the last at work on it.
    fn leave(self: &Arc<Self>) {
        if self.busy_threads.fetch_sub(1, SeqCst) == 1 {
            self.end_pass();
        }
    }

    fn parcels(&self) -> &dyn Parcels {
        &**self.parcels.get().expect("it is set before any socket joins")
    }

    async fn keep_sweeping(
        self: Arc<Self>,
        timer: Timer,
        expiry: AsyncFd<OwnedFd>,
        mut bell: Bell,
    ) {
        loop {
            if bell.until_readable(&self.registry).await.is_err() {
                // This falls back to polling.
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let (mut swept_at, mut due) = (Instant::now(), Instant::now());
            loop {
                let now = Instant::now();
                *self.unwatched.lock() = now - std::mem::replace(&mut swept_at, now);
                if !self.sweep() {
                    break self.parcels().on_beat(true);
                }
                self.is_first_pass.store(true, SeqCst);
                self.is_sweeping.store(true, SeqCst);
                // A late beat does not move the next, unless that would follow too closely.
                let interval = self.parcels().interval();
                due = (due + interval).max(now + interval / 2);
                timer.expire_in(due.saturating_duration_since(Instant::now()));
                let Ok(mut expired) = expiry.readable().await else { return };
                expired.clear_ready();
                // Threads that always have work never end a sweep.
                self.end_sweep();
            }
        }
    }

    /// Wakes the readers that have input, and says whether there were any.
    fn sweep(self: &Arc<Self>) -> bool {
        let (poller, events) = &mut *self.poller.lock();
        let mut woken = Vec::new();
        while poller.poll(events, Some(Duration::ZERO)).is_ok() {
            let readers = self.readers.lock();
            for event in events.iter() {
                let Some(reader) = readers.get(&event.token()) else { continue };
                reader.is_closed.fetch_or(event.is_read_closed() || event.is_error(), SeqCst);
                reader.has_input.store(true, SeqCst);
                woken.push(reader.clone());
            }
            if events.iter().count() < EVENTS_MAX || woken.len() >= readers.len() {
                break;
            }
        }
        self.wake(&woken);
        !woken.is_empty()
    }

    /// A lane that has been woken takes a while to say that it is busy. So it counts as busy until it has run
    /// a task that follows its readers.
    fn wake(self: &Arc<Self>, woken: &[Arc<Reader>]) {
        let mut lanes = Vec::<&Handle>::new();
        for Reader { lane, .. } in woken.iter().map(Arc::as_ref) {
            if lanes.iter().all(|other| other.id() != lane.id()) {
                lanes.push(lane);
            }
        }
        self.busy_threads.fetch_add(lanes.len(), SeqCst);
        woken.iter().for_each(|reader| reader.waker.wake());
        for lane in lanes {
            let beat = self.clone();
            lane.spawn(async move { beat.busy_threads.fetch_sub(1, SeqCst) });
        }
    }

    /// Input that came during the first pass would otherwise wait for a whole interval and a sweep besides.
    fn end_pass(self: &Arc<Self>) {
        if !(self.is_first_pass.swap(false, SeqCst) && self.sweep()) {
            self.end_sweep();
        }
    }

    fn end_sweep(&self) {
        self.is_first_pass.store(false, SeqCst);
        if self.is_sweeping.swap(false, SeqCst) {
            self.parcels().on_beat(false);
        }
    }
}

/// Wakes the runtime for the beat's poller only while that is awaited, or each message would wake it after all.
///
/// To add one poller to another, Linux walks through all of its sockets under a lock that the whole machine shares.
/// So the beat's is added only once, to a poller of its own, and after that only the interest in it changes.
struct Bell {
    poller: mio::Poll,
    events: Events,
    rung: AsyncFd<OwnedFd>,
}

impl Bell {
    /// A poller is never writable.
    const MUTE: mio::Interest = mio::Interest::WRITABLE;

    fn new(watched: &Registry) -> io::Result<Self> {
        let poller = mio::Poll::new()?;
        poller.registry().register(&mut SourceFd(&watched.as_raw_fd()), Token(0), Self::MUTE)?;
        let rung = watch(poller.registry(), Interest::READABLE)?;
        Ok(Self { poller, events: Events::with_capacity(1), rung })
    }

    async fn until_readable(&mut self, watched: &Registry) -> io::Result<()> {
        let source = &mut SourceFd(&watched.as_raw_fd());
        self.poller.registry().reregister(source, Token(0), mio::Interest::READABLE)?;
        self.rung.readable().await?.clear_ready();
        self.poller.registry().reregister(source, Token(0), Self::MUTE)?;
        // An event that is left here would keep the next from ringing.
        self.poller.poll(&mut self.events, Some(Duration::ZERO))
    }
}

/// Has the present runtime watch a duplicate of `file`.
fn watch(file: &impl AsFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    let own = file.as_fd().try_clone_to_owned()?;
    #[expect(unsafe_code, reason = "Tokio has no safe way to register a file of any kind")]
    // SAFETY: the `AsyncFd` owns the descriptor, and nothing in this module replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(own, interest) }?)
}

/// A socket that is read on the beat, and written at any time.
pub(crate) struct BeatStream {
    socket: AsyncFd<OwnedFd>,
    token: Token,
    reader: Arc<Reader>,
    beat: Arc<Beat>,
}

impl BeatStream {
    /// Takes a duplicate of `socket`, which does not block.
    pub(crate) fn new(socket: &impl AsFd, beat: Arc<Beat>) -> io::Result<Self> {
        static OPENED: AtomicUsize = AtomicUsize::new(0);
        let socket = watch(socket, Interest::WRITABLE)?;
        let reader = Arc::new(Reader {
            lane: Handle::current(),
            has_input: AtomicBool::new(true),
            is_closed: AtomicBool::new(false),
            waker: AtomicWaker::new(),
        });
        let stream = Self { socket, token: Token(OPENED.fetch_add(1, SeqCst)), reader, beat };
        stream.beat.readers.lock().insert(stream.token, stream.reader.clone());
        let source = &mut SourceFd(&stream.socket.as_raw_fd());
        stream.beat.registry.register(source, stream.token, mio::Interest::READABLE)?;
        Ok(stream)
    }

    pub(crate) fn poll_read(
        &self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Reader { has_input, is_closed, waker, .. } = &*self.reader;
        waker.register(context.waker());
        // The flag falls before the read, so that a sweep on another thread is not missed.
        if !has_input.swap(false, SeqCst) && !is_closed.load(SeqCst) {
            return Poll::Pending;
        }
        let space = buffer.initialize_unfilled();
        let read = match (&*SockRef::from(self)).read(space) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
            read => read?,
        };
        // Only a read that leaves space shows that the socket is empty.
        has_input.fetch_or(read == space.len(), SeqCst);
        buffer.advance(read);
        Poll::Ready(Ok(()))
    }

    pub(crate) fn poll_write(
        &self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut room = ready!(self.socket.poll_write_ready(context))?;
            let send = |socket: &AsyncFd<OwnedFd>| match slices {
                [only] => SockRef::from(socket).send(only),
                _ => SockRef::from(socket).send_vectored(slices),
            };
            if let Ok(written) = room.try_io(send) {
                return Poll::Ready(written);
            }
        }
    }
}

impl AsFd for BeatStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for BeatStream {
    fn drop(&mut self) {
        // Closing would not do this while a duplicate of the socket lives on.
        _ = self.beat.registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()));
        self.beat.readers.lock().remove(&self.token);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::poll_fn,
        io::Write,
        net::{TcpListener, TcpStream},
        sync::mpsc,
    };

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[derive(Debug, PartialEq)]
    enum Seen {
        Read(Vec<u8>),
        Beat { is_last: bool },
    }

    struct Recorder(Duration, mpsc::Sender<Seen>);

    impl Parcels for Recorder {
        fn interval(&self) -> Duration {
            self.0
        }

        fn on_beat(&self, is_last: bool) {
            _ = self.1.send(Seen::Beat { is_last });
        }
    }

    /// Returns the caller's end of a socket whose reader is waiting.
    fn start(interval: Duration) -> (Vec<Runtime>, TcpStream, impl Fn() -> Seen) {
        let builder = || {
            let mut builder = Builder::new_multi_thread();
            builder.enable_all();
            builder
        };
        let ((runtime, beat), (sender, seen)) = (Beat::start(builder, 3).unwrap(), mpsc::channel());
        beat.report_to(Arc::new(Recorder(interval, sender.clone())));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, (waits, is_waiting)) = (listener.accept().unwrap().0, mpsc::channel());
        caller.set_nodelay(true).and(socket.set_nonblocking(true)).unwrap();
        runtime[1].spawn(async move {
            let (stream, mut space) = (BeatStream::new(&socket, beat).unwrap(), [0; 4]);
            loop {
                let mut buffer = ReadBuf::new(&mut space);
                let read =
                    |cx: &mut Context<'_>| (stream.poll_read(cx, &mut buffer), waits.send(())).0;
                poll_fn(read).await.unwrap();
                _ = sender.send(Seen::Read(buffer.filled().into()));
                if buffer.filled().is_empty() {
                    break;
                }
            }
        });
        is_waiting.recv_timeout(TIMEOUT).unwrap();
        (runtime, caller, move || seen.recv_timeout(TIMEOUT).unwrap())
    }

    #[test]
    fn a_lone_message_is_read_at_once_and_its_parcel_leaves_after_that() {
        let (_runtime, mut caller, next) = start(100 * TIMEOUT);
        caller.write_all(b"abcdef").unwrap();
        let expected =
            [Seen::Read(b"abcd".into()), Seen::Read(b"ef".into()), Seen::Beat { is_last: false }];
        assert_eq!([next(), next(), next()], expected);
    }

    #[test]
    fn a_message_after_each_last_beat_starts_the_next_sweep() {
        let (_runtime, mut caller, next) = start(Duration::from_millis(1));
        for byte in 0..50 {
            caller.write_all(&[byte]).unwrap();
            let mut awaited = vec![Seen::Read(vec![byte]), Seen::Beat { is_last: true }];
            while !awaited.is_empty() {
                let seen = next();
                awaited.retain(|it| *it != seen);
            }
        }
    }

    #[test]
    fn the_next_waits_for_the_beat_and_an_end_right_behind_it_is_not_missed() {
        let interval = Duration::from_millis(100);
        let ((_runtime, mut caller, next), began) = (start(interval), Instant::now());
        caller.write_all(b"a").unwrap();
        assert_eq!([next(), next()], [Seen::Read(b"a".into()), Seen::Beat { is_last: false }]);
        caller.write_all(b"b").unwrap();
        drop(caller);
        let mut reads = std::iter::repeat_with(&next).filter(|it| matches!(it, Seen::Read(_)));
        assert_eq!(reads.next(), Some(Seen::Read(b"b".into())));
        assert!(began.elapsed() >= interval);
        assert_eq!(reads.next(), Some(Seen::Read(Vec::new())));
        while next() != (Seen::Beat { is_last: true }) {}
    }
}
