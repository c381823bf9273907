//! Joins a [`Framer`] to its socket, to `h2` and to the calls.
//!
//! The connection's task [drives](Wire::drive) it. `h2` has a [`Pipe`] in place of the socket, and is polled only
//! when it has something to do. Whatever has been framed leaves in one write. Once the connection has a hot stream,
//! its lane uses the [`Transport`] too, and alone reads it. A panic in the framer fails the connection, and nothing else.

use std::{
    io,
    mem::MaybeUninit,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::poll_fn;
use kestrel_net::{budget::Lease, containment::contain, gate::Gate};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    credit::CREDIT_BYTES_MAX,
    framer::{Framer, Step},
};

const READ_BYTES_MAX: usize = 4 << 10;
/// The task yields after this many writes.
const WRITES_MAX: usize = 8;

/// What `h2` is told once the framer has panicked. No socket fails so.
pub(super) const FRAMER_PANICKED: io::ErrorKind = io::ErrorKind::Deadlock;

static FILLER: [u8; CREDIT_BYTES_MAX] = [0; CREDIT_BYTES_MAX];

/// The end that the connection's task holds.
pub(super) struct Wire<S, B> {
    pub(super) transport: Arc<Mutex<Transport<S, B>>>,
    shared: Arc<Mutex<Shared<B>>>,
    h2: Gate,
}

/// The socket. It has a lock of its own, so that no call waits for a system call.
pub(super) struct Transport<S, B> {
    socket: S,
    shared: Arc<Mutex<Shared<B>>>,
    /// What is being written.
    unwritten: Vec<u8>,
    is_flushed: bool,
    /// For the output that a full socket leaves here.
    pub(super) lease: Lease,
    /// Whether `h2` has handed over all the calls that it has read.
    is_h2_idle: bool,
    /// Who reads in place of the connection's task.
    reader: Option<Waker>,
}

/// What `h2` has in place of the socket. The wire polls `h2` again when it can go on, so this keeps no waker.
pub(super) struct Pipe<B>(Arc<Mutex<Shared<B>>>);

/// Where a call writes the body of a hot stream. Its trailers may wait until this is dropped.
pub(super) struct Outlet<B: Buf>(HotStream<B>);

/// Where a call reads the input that has bypassed `h2`.
pub(super) struct Tap<B: Buf>(HotStream<B>);

struct HotStream<B> {
    shared: Arc<Mutex<Shared<B>>>,
    stream: u32,
}

struct Shared<B> {
    /// It is changed only by [`Self::frame`].
    framer: Framer<B>,
    /// Has `h2` polled.
    h2: Waker,
    task: Option<Waker>,
    /// Whether `h2` has read all that there is for it, and has asked for more.
    wants_input: bool,
    has_input_ended: bool,
    /// Once set, the socket is left alone.
    failure: Option<io::ErrorKind>,
    shutdown: Shutdown,
}

#[derive(PartialEq)]
enum Shutdown {
    NotAsked,
    Asked,
    Done,
}

impl<S: AsyncRead + AsyncWrite + Unpin, B: Buf> Wire<S, B> {
    pub(super) fn new(socket: S, lease: Lease) -> (Self, Pipe<B>) {
        let h2 = Gate::default();
        let shared = Arc::new(Mutex::new(Shared {
            framer: Framer::new(),
            h2: h2.waker().clone(),
            task: None,
            wants_input: false,
            has_input_ended: false,
            failure: None,
            shutdown: Shutdown::NotAsked,
        }));
        let pipe = Pipe(shared.clone());
        let transport = Transport {
            socket,
            shared: shared.clone(),
            unwritten: Vec::new(),
            is_flushed: true,
            lease,
            is_h2_idle: false,
            reader: None,
        };
        (Self { transport: Arc::new(Mutex::new(transport)), shared, h2 }, pipe)
    }

    /// See [`Framer::make_hot`].
    pub(super) fn make_hot(&self, stream: u32) -> Option<Outlet<B>> {
        let is_hot = self.shared.lock().frame(|it| it.make_hot(stream)).ok()?;
        is_hot.then(|| Outlet(HotStream { shared: self.shared.clone(), stream }))
    }

    /// Runs a future of `h2`'s, and reads and writes the socket meanwhile.
    pub(super) async fn drive<F: Future>(&mut self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.transport.lock().is_h2_idle = false;
            self.shared.lock().task = None;
            loop {
                let polled = self.h2.poll(context, |it| future.as_mut().poll(it));
                let transport = &mut *self.transport.lock();
                self.shared.lock().task.get_or_insert_with(|| context.waker().clone());
                if let Poll::Ready(output) = polled {
                    // Its caller may take long to come back, and the responses so far need not wait.
                    let written = transport.poll_write(context);
                    transport.has_moved_on(written);
                    return Poll::Ready(output);
                }
                let read = match transport.reader {
                    Some(_) => Poll::Pending,
                    None => transport.poll_read(context),
                };
                let progress = if read.is_ready() { read } else { transport.poll_write(context) };
                if !transport.has_moved_on(progress) {
                    transport.is_h2_idle = true;
                    transport.reader.iter().for_each(Waker::wake_by_ref);
                    return Poll::Pending;
                }
                self.h2.open();
            }
        })
        .await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, B: Buf> Transport<S, B> {
    /// From now on `reader` is woken when there may be input, and must then [read](Self::read).
    pub(super) fn leave_reading_to(&mut self, reader: Waker) {
        self.reader = Some(reader);
    }

    /// Gives the framer what has arrived, unless `h2` is still at work on earlier input. It first calls `prepare`.
    pub(super) fn read(&mut self, reader: &Waker, prepare: impl FnOnce()) {
        if self.is_h2_idle {
            prepare();
            let read = self.poll_read(&mut Context::from_waker(reader));
            self.wake_h2_after(read);
        }
    }

    /// Writes all that has been framed. If the socket is full, `writer` or the connection's task is woken later.
    pub(super) fn write(&mut self, writer: &Waker) {
        let written = self.poll_write(&mut Context::from_waker(writer));
        self.wake_h2_after(written);
    }

    fn wake_h2_after(&mut self, progress: Poll<io::Result<()>>) {
        if self.has_moved_on(progress) {
            self.shared.lock().h2.wake_by_ref();
        }
    }

    /// Keeps any failure for `h2` to find.
    fn has_moved_on(&mut self, progress: Poll<io::Result<()>>) -> bool {
        if let Poll::Ready(Err(error)) = &progress {
            self.shared.lock().failure.get_or_insert(error.kind());
        }
        progress.is_ready()
    }

    /// Ready once `h2` has something to read.
    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let shared = self.shared.lock();
        if !shared.wants_input || shared.failure.is_some() {
            return Poll::Pending;
        }
        drop(shared);
        let mut space = [MaybeUninit::uninit(); READ_BYTES_MAX];
        loop {
            let mut input = ReadBuf::uninit(&mut space);
            let read = ready!(Pin::new(&mut self.socket).poll_read(context, &mut input));
            let shared = &mut *self.shared.lock();
            shared.has_input_ended = input.filled().is_empty() && read.is_ok();
            let received = read.and_then(|()| shared.frame(|it| it.receive(input.filled()))?);
            if received.is_err() || shared.has_input_ended || !shared.framer.to_h2.output.is_empty()
            {
                shared.wants_input = false;
                return Poll::Ready(received);
            }
        }
    }

    /// Ready once `h2` can go on with what it was waiting for.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        for _ in 0..WRITES_MAX {
            let mut shared = self.shared.lock();
            if shared.failure.is_some() || shared.shutdown == Shutdown::Done {
                return Poll::Pending;
            }
            let has_room_for_h2 = shared.frame(|framer| {
                if self.unwritten.is_empty() {
                    framer.swap_output(&mut self.unwritten);
                }
                framer.pay_refunds().map(|()| framer.has_room_for_h2())
            })??;
            let has_refunds = shared.wants_input && !shared.framer.to_h2.output.is_empty();
            shared.wants_input &= !has_refunds;
            if has_room_for_h2 || has_refunds {
                return Poll::Ready(Ok(()));
            }
            let is_closing = shared.shutdown == Shutdown::Asked;
            let charged_bytes = shared.framer.charged_bytes(&self.unwritten);
            drop(shared);
            let socket = Pin::new(&mut self.socket);
            if !self.unwritten.is_empty() {
                self.is_flushed = false;
                let written = socket.poll_write(context, &self.unwritten)?;
                if written.is_pending() {
                    self.lease.resize(charged_bytes);
                }
                match ready!(written) {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => _ = self.unwritten.drain(..written),
                }
            } else if is_closing {
                ready!(socket.poll_shutdown(context))?;
                self.shared.lock().shutdown = Shutdown::Done;
                return Poll::Ready(Ok(()));
            } else {
                self.lease.resize(0);
                if !self.is_flushed {
                    ready!(socket.poll_flush(context))?;
                    self.is_flushed = true;
                }
                return Poll::Pending;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl<B: Buf> Shared<B> {
    /// Lets `work` change the framer. If that panics, the connection fails, and a framer with no streams takes its place.
    fn frame<T>(&mut self, work: impl FnOnce(&mut Framer<B>) -> T) -> io::Result<T> {
        contain(|| work(&mut self.framer)).ok_or_else(|| {
            (self.framer, self.failure) = (Framer::new(), Some(FRAMER_PANICKED));
            self.h2.wake_by_ref();
            FRAMER_PANICKED.into()
        })
    }

    fn check(&self) -> io::Result<()> {
        self.failure.map_or(Ok(()), |kind| Err(kind.into()))
    }
}

impl<B: Buf> AsyncRead for Pipe<B> {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let shared = &mut *self.0.lock();
        shared.check()?;
        let input = &mut shared.framer.to_h2.output;
        shared.wants_input = input.is_empty() && !shared.has_input_ended;
        let bytes = input.len().min(buffer.remaining());
        buffer.put_slice(&input[..bytes]);
        input.advance(bytes);
        if shared.wants_input { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl<B: Buf> AsyncWrite for Pipe<B> {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        frames: &[u8],
    ) -> Poll<io::Result<usize>> {
        let shared = &mut *self.0.lock();
        shared.check()?;
        match shared.frame(|it| it.send_for_h2(frames))?? {
            0 => Poll::Pending,
            bytes => Poll::Ready(Ok(bytes)),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.lock().check())
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let shared = &mut *self.0.lock();
        shared.check()?;
        if shared.shutdown == Shutdown::Done {
            return Poll::Ready(Ok(()));
        }
        shared.frame(Framer::close_all)?;
        (shared.shutdown, shared.wants_input) = (Shutdown::Asked, false);
        Poll::Pending
    }
}

impl<B: Buf> Outlet<B> {
    /// See [`Framer::tap`].
    pub(super) fn tap(&self) -> Tap<B> {
        let HotStream { shared, stream } = &self.0;
        _ = shared.lock().frame(|it| it.tap(*stream));
        Tap(HotStream { shared: shared.clone(), stream: *stream })
    }

    /// Frames all of `bytes` if nothing stands in the way, and says whether it did. The caller must then have the
    /// transport [written](Transport::write).
    pub(super) fn try_send(&self, bytes: &[u8]) -> bool {
        self.0.shared.lock().frame(|it| it.try_send(self.0.stream, bytes)).unwrap_or(false)
    }

    /// Frames `bytes` as credit and room allow. What came before must have been [sent](Self::poll_sent).
    pub(super) fn send(&self, bytes: B) {
        self.0.change(|framer| framer.send(self.0.stream, bytes));
    }

    /// Ready once all has been framed. `send_filler` must send what it is given on this stream, through `h2`.
    /// `None` if the stream has been reset.
    pub(super) fn poll_sent(
        &self,
        writer: &Waker,
        mut send_filler: impl FnMut(Bytes) -> Option<()>,
    ) -> Poll<Option<()>> {
        loop {
            let step = self.0.shared.lock().frame(|it| it.poll_sent(self.0.stream, writer));
            match ready!(step.unwrap_or(Poll::Ready(Step::Stop))) {
                Step::GoOn => return Poll::Ready(Some(())),
                Step::DrawCredit(bytes)
                    if send_filler(Bytes::from_static(&FILLER[..bytes])).is_some() => {}
                Step::DrawCredit(_) | Step::Stop => return Poll::Ready(None),
            }
        }
    }
}

impl<B: Buf> Drop for Outlet<B> {
    fn drop(&mut self) {
        self.0.change(|framer| framer.finish(self.0.stream));
    }
}

impl<B: Buf> HotStream<B> {
    /// Wakes the connection's task if the change leaves it anything to do.
    fn change<T: Default>(&self, change: impl FnOnce(&mut Framer<B>) -> T) -> T {
        let mut shared = self.shared.lock();
        let result = shared.frame(|framer| (change(framer), framer.fill_output()).0);
        let has_news = shared.framer.has_news();
        let task = shared.task.take_if(|_| has_news);
        drop(shared);
        task.into_iter().for_each(Waker::wake);
        result.unwrap_or_default()
    }
}

impl<B: Buf> Tap<B> {
    /// See [`Framer::take_input`].
    pub(super) fn take(&self, reader: &Waker) -> BytesMut {
        self.0.shared.lock().frame(|it| it.take_input(self.0.stream, reader)).unwrap_or_default()
    }

    /// See [`Framer::release`].
    pub(super) fn release(&self, bytes: usize) -> usize {
        self.0.change(|framer| framer.release(self.0.stream, bytes))
    }
}

impl<B: Buf> Drop for Tap<B> {
    fn drop(&mut self) {
        self.0.change(|framer| framer.untap(self.0.stream));
    }
}

#[cfg(test)]
mod tests;
