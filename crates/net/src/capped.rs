//! The socket of a caller that has not shown who it is.
//!
//! TLS and HTTP parse what they are given before any budget can see it, and keep some of it. A hard
//! bound on the bytes beneath them bounds whatever they make of those.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::budget::MeasuredStream;

/// Room for a handshake, and for a first call's headers wherever two full TLS records cut them.
const STRANGER_BYTES_MAX: usize = 48 << 10;

/// It stops reading at the bound, and the port's deadline then closes it. Closing at once would
/// lose the refusal that tells an honest caller about its wrong key.
pub struct Capped<S = TcpStream> {
    /// The stream whose input is capped.
    pub stream: S,
    /// `None` once the caller is known.
    bytes_left: Option<usize>,
    /// Set during a handshake, when there is no refusal to lose.
    pub fails_at_bound: bool,
}

impl<S> Capped<S> {
    pub(crate) fn new(stream: S) -> Self {
        Self { stream, bytes_left: Some(STRANGER_BYTES_MAX), fails_at_bound: false }
    }

    /// One that fails at the bound, so that the caller cannot go on to fill the kernel's buffer.
    pub fn failing(stream: S) -> Self {
        Self { fails_at_bound: true, ..Self::new(stream) }
    }
}

impl Capped {
    /// Lifts the bound, for a caller that has proved itself and has moved to this runtime.
    pub fn adopt(&mut self) -> io::Result<()> {
        self.bytes_left = None;
        crate::tcp::register_here(&mut self.stream)
    }
}

impl Capped<MeasuredStream> {
    /// Lifts the bound, for a member that has shown its key and has moved to this runtime.
    pub fn adopt(&mut self) -> io::Result<()> {
        self.bytes_left = None;
        self.stream.register_here(None)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Capped<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes_left == Some(0) {
            let failure = || Err(io::Error::other("too many bytes for a handshake"));
            return if self.fails_at_bound { Poll::Ready(failure()) } else { Poll::Pending };
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let read = buffer.filled().len() - before;
        self.bytes_left = self.bytes_left.map(|left| left.saturating_sub(read));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Capped<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn nothing_past_the_bound_is_read_until_the_caller_is_known() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut capped = Capped::new(listener.accept().await.unwrap().0);
        let (sent, mut read) = (vec![7; STRANGER_BYTES_MAX + 1], vec![0; STRANGER_BYTES_MAX]);
        tokio::try_join!(caller.write_all(&sent), capped.read_exact(&mut read)).unwrap();
        capped.stream.peek(&mut [0]).await.unwrap();
        assert!(capped.read_u8().now_or_never().is_none());
        capped.adopt().unwrap();
        assert_eq!(capped.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn one_that_fails_at_the_bound_does_so_at_once() {
        let mut capped = Capped::failing(tokio::io::repeat(7));
        capped.read_exact(&mut vec![0; STRANGER_BYTES_MAX]).await.unwrap();
        assert!(capped.read_u8().now_or_never().is_some_and(|read| read.is_err()));
    }
}
