//! A client's socket, read a little at a time.
//!
//! A CPU budget can step in only between two polls. Left alone, the HTTP libraries would read for as
//! long as there is input, and a megabyte of tiny frames takes them tens of milliseconds.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use kestrel_net::{
    arrival::{InputClock, Lag},
    budget::MeasuredStream,
    capped::Capped,
    lanes::Seat,
};
use tokio::{
    io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf},
    runtime::{Handle, Id},
};
use tokio_rustls::server::TlsStream;

use super::urgency::Urgency;

/// A read counts as at least this many bytes, because each TLS record has a cost of its own.
const READ_BYTES_MIN: usize = 64;

/// What a connection's task and its socket tell each other, past the library that owns the socket.
pub(super) struct ReadQuota {
    /// What may still be read before the task must yield.
    pub(super) quantum_left: AtomicUsize,
    /// Whether the last write found the socket full.
    pub(super) is_blocked: AtomicBool,
    /// A member has shown its key, and the task has moved to another runtime.
    pub(super) has_moved: AtomicBool,
    /// Read and written since they were last recorded.
    pub(super) bytes: AtomicUsize,
    pub(super) input: InputClock,
    pub(super) urgency: Urgency,
}

impl ReadQuota {
    pub(super) fn new(lag: Lag) -> Self {
        let (quantum_left, is_blocked, has_moved, bytes) = Default::default();
        let (input, urgency) = (InputClock::new(lag), Urgency::new(Instant::now()));
        Self { quantum_left, is_blocked, has_moved, bytes, input, urgency }
    }
}

pub(super) struct Socket {
    pub(super) tls: TlsStream<Capped<MeasuredStream>>,
    pub(super) read_quota: Arc<ReadQuota>,
    pub(super) seat: Seat,
    /// `None` while it is a stranger's.
    pub(super) watcher: Option<Watcher>,
    /// Who waits for room. A new watcher does not know of it.
    pub(super) writer: Option<Waker>,
}

/// Who wakes a member's connection when it has input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Watcher {
    runtime: Id,
    is_beat: bool,
}

impl Socket {
    /// Chooses who watches the socket, which is empty.
    fn choose_watcher(&mut self, context: &Context<'_>) {
        let (runtime, is_beat) =
            (self.seat.runtime(), self.read_quota.urgency.can_wait(Instant::now()));
        let wanted = Watcher { runtime: runtime.id(), is_beat };
        if self.watcher.is_none_or(|watcher| watcher == wanted) {
            return;
        }
        let (_entered, beat) = (runtime.enter(), is_beat.then(|| self.seat.beat().clone()));
        // A failure changes nothing, and any watcher will do.
        if self.tls.get_ref().0.stream.register_here(beat).is_ok() {
            self.watcher = Some(wanted);
            context.waker().wake_by_ref();
            self.writer.take().into_iter().for_each(Waker::wake);
        }
    }

    fn note_blocked(&mut self, context: &Context<'_>, is_blocked: bool) {
        self.read_quota.is_blocked.store(is_blocked, Relaxed);
        self.writer = is_blocked.then(|| context.waker().clone());
    }

    fn note_write(
        &mut self,
        context: &Context<'_>,
        written: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.note_blocked(context, written.is_pending());
        written.map_ok(|bytes| {
            self.read_quota.bytes.fetch_add(bytes, Relaxed);
            bytes
        })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_quota.has_moved.load(Relaxed) {
            self.read_quota.has_moved.store(false, Relaxed);
            self.tls.get_mut().0.adopt()?;
            self.watcher = Some(Watcher { runtime: Handle::current().id(), is_beat: false });
            self.writer.take().into_iter().for_each(Waker::wake);
        }
        let Self { tls, read_quota, seat, watcher, .. } = &mut *self;
        let left = read_quota.quantum_left.load(Relaxed);
        if left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let input = Pin::new(&mut *tls).poll_fill_buf(context);
        let unwatched = || {
            if watcher.is_some_and(|it| it.is_beat) {
                seat.beat().unwatched()
            } else {
                Duration::ZERO
            }
        };
        read_quota.input.note_read(input.is_ready(), unwatched);
        let Poll::Ready(input) = input? else {
            self.choose_watcher(context);
            return Poll::Pending;
        };
        let bytes = input.len().min(buffer.remaining()).min(left);
        buffer.put_slice(&input[..bytes]);
        Pin::new(&mut *tls).consume(bytes);
        read_quota.quantum_left.store(left.saturating_sub(bytes.max(READ_BYTES_MIN)), Relaxed);
        read_quota.bytes.fetch_add(bytes, Relaxed);
        read_quota.urgency.note_input(bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.tls).poll_write(context, bytes);
        self.note_write(context, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.tls).poll_write_vectored(context, slices);
        self.note_write(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.tls.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.tls).poll_flush(context);
        self.note_blocked(context, flushed.is_pending());
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_shutdown(context)
    }
}
