//! One connection to one replica: a socket, TLS and HTTP/2, read and written by its lane's thread.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustls::ClientConnection;

use super::http2::{Http2, Incoming, StreamId};

pub(super) struct Link {
    pub(super) socket: TcpStream,
    tls: ClientConnection,
    pub(super) http: Http2,
}

impl Link {
    pub(super) fn new(socket: std::net::TcpStream, mut tls: ClientConnection) -> Self {
        // The credit bounds what is written.
        tls.set_buffer_limit(None);
        Self { socket: TcpStream::from_std(socket), tls, http: Http2::new() }
    }

    /// Reads all that has come. A short read shows that, unless the socket `is_closing`.
    pub(super) fn read(
        &mut self,
        scratch: &mut [u8],
        is_closing: bool,
        hear: &mut impl FnMut(StreamId, Incoming<'_>),
    ) -> io::Result<()> {
        loop {
            let length = match self.socket.read(scratch) {
                Ok(0) => return Err(io::Error::other("the connection was closed")),
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            };
            let mut bytes = &scratch[..length];
            while !bytes.is_empty() {
                if self.tls.read_tls(&mut bytes)? == 0 {
                    return Err(io::Error::other("the session was closed"));
                }
                self.decrypt(hear)?;
            }
            if length < scratch.len() && !is_closing {
                return Ok(());
            }
        }
    }

    /// Passes on what the session holds.
    pub(super) fn decrypt(
        &mut self,
        hear: &mut impl FnMut(StreamId, Incoming<'_>),
    ) -> io::Result<()> {
        self.tls.process_new_packets().map_err(io::Error::other)?;
        let mut reader = self.tls.reader();
        while let Ok(plain @ [_, ..]) = reader.fill_buf() {
            let length = plain.len();
            self.http.receive(plain, hear).map_err(|_| io::Error::other("a malformed frame"))?;
            reader.consume(length);
        }
        Ok(())
    }

    /// Writes what the socket takes. Call it again when the socket is writable.
    pub(super) fn write(&mut self) -> io::Result<()> {
        if !self.http.output.is_empty() {
            self.tls.writer().write_all(&self.http.output)?;
            self.http.output.clear();
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
