//! What waits to be written to one link.
//!
//! Waking the link's task for each vote would add to every transfer's wait three times. So while
//! the task has nothing to write, it leaves its end of the stream here, and a sender writes what is
//! small and goes without waiting. The task does the rest.

use std::{
    convert::Infallible,
    io, mem,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
};

use kestrel_replica::ENVELOPE_BYTES_MAX;
use parking_lot::Mutex;
use tokio::{io::AsyncWrite, sync::Notify, time::timeout};

use super::{
    bulk_limiter::Pace,
    wire::{self, KEEP_ALIVE},
};

/// Once this much waits, more is dropped: the protocol repeats whatever matters. It holds the
/// retained blocks that Raft may send at once, so a peer that keeps up loses nothing.
pub(super) const QUEUED_BYTES_MAX: usize = 48 << 20;
/// More than this takes a sender longer to encrypt than to hand over.
const DIRECT_BYTES_MAX: usize = 16 << 10;

type Stream = Pin<Box<dyn AsyncWrite + Send>>;

#[derive(Default)]
pub(super) struct Outbox {
    /// `None` while the link is down: a dead peer costs no memory.
    link: Mutex<Option<Link>>,
    /// Rung when there is something for the task to do.
    handed_over: Notify,
}

struct Link {
    /// End to end, so that all that gathered during one write goes out in the next.
    frames: Vec<u8>,
    /// `None` while the task writes. An error is one that a sender met.
    stream: Option<io::Result<Stream>>,
    pace: Option<Pace>,
    /// Whether `frames` must keep that pace. Only the task can wait for it.
    is_paced: bool,
}

impl Outbox {
    /// Whether new messages should be dropped. One that has a number must not be.
    pub(super) fn is_full(&self) -> bool {
        self.queued_bytes().is_some_and(|bytes| bytes >= QUEUED_BYTES_MAX)
    }

    /// Queues the message that `fill` appends, until the next [`flush`](Self::flush).
    pub(super) fn put(&self, number: u64, fill: impl FnOnce(&mut Vec<u8>)) {
        let Some(Link { frames, pace, is_paced, .. }) = &mut *self.link.lock() else { return };
        let before = frames.len();
        wire::put_message(frames, number, fill);
        let bytes = frames.len() - before;
        assert!(bytes <= ENVELOPE_BYTES_MAX, "no peer would take this envelope");
        *is_paced |= pace.as_ref().is_some_and(|it| bytes >= it.bytes_min);
    }

    /// Sets what is queued on its way, without waiting.
    pub(super) fn flush(&self) {
        let mut guard = self.link.lock();
        let Some(link) = guard.as_mut().filter(|link| !link.frames.is_empty()) else { return };
        let Some(Ok(stream)) = &mut link.stream else { return };
        if !link.is_paced && link.frames.len() <= DIRECT_BYTES_MAX {
            match try_write(stream, &mut link.frames) {
                Poll::Ready(Ok(())) => return,
                Poll::Ready(Err(error)) => link.stream = Some(Err(error)),
                Poll::Pending => {}
            }
        }
        drop(guard);
        self.handed_over.notify_one();
    }

    pub(super) fn open(&self, stream: impl AsyncWrite + Send + 'static, pace: Option<Pace>) {
        *self.link.lock() = Some(Link {
            frames: Vec::new(),
            stream: Some(Ok(Box::pin(stream))),
            pace,
            is_paced: false,
        });
    }

    /// The task's part, between opening and closing: it writes what senders could not.
    pub(super) async fn keep_writing(&self) -> io::Result<Infallible> {
        let limiter = self.with_link(|link| link.pace.as_ref().map(|it| it.limiter.clone()));
        loop {
            _ = timeout(KEEP_ALIVE, self.handed_over.notified()).await;
            let (mut frames, is_paced, stream) = self.with_link(|link| {
                (mem::take(&mut link.frames), mem::take(&mut link.is_paced), link.stream.take())
            });
            let mut stream = stream.expect("only the task takes the stream")?;
            if frames.is_empty() {
                wire::put_frame(&mut frames, |_| {});
            }
            match limiter.as_ref().filter(|_| is_paced) {
                Some(limiter) => limiter.write(&mut stream, &frames).await?,
                None => wire::write(&mut stream, &frames).await?,
            }
            self.with_link(|link| link.stream = Some(Ok(stream)));
            self.flush();
        }
    }

    pub(super) fn close(&self) {
        *self.link.lock() = None;
    }

    /// `None` while the link is down.
    pub(super) fn queued_bytes(&self) -> Option<usize> {
        self.link.lock().as_ref().map(|link| link.frames.len())
    }

    fn with_link<T>(&self, visit: impl FnOnce(&mut Link) -> T) -> T {
        visit(self.link.lock().as_mut().expect("the link is open while its task runs"))
    }
}

/// Takes from `frames` what the stream accepts at once. It is pending unless all has left.
fn try_write(stream: &mut Stream, frames: &mut Vec<u8>) -> Poll<io::Result<()>> {
    let context = &mut Context::from_waker(Waker::noop());
    frames.drain(..ready!(stream.as_mut().poll_write(context, frames))?);
    if frames.is_empty() { stream.as_mut().poll_flush(context) } else { Poll::Pending }
}
