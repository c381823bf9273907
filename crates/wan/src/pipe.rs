//! One direction of one connection: bytes are stamped as they arrive, and written when due.

use std::{
    collections::VecDeque,
    io::{ErrorKind, IoSlice, Write},
    net::Shutdown,
    sync::Arc,
    time::Instant,
};

use mio::net::TcpStream;

use crate::{path::Path, precision};

/// Plays the part of TCP's window: 200 MB/s over the longest reference link.
const IN_FLIGHT_BYTES_MAX: usize = 16 << 20;
/// Charged for each chunk, so that tiny writes cannot outgrow the bound.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// The most that one turn writes, so that a busy pipe does not make the others late.
const TURN_BYTES_MAX: usize = 256 << 10;
const TURN_CHUNKS_MAX: usize = 32;

/// What one read gave. Empty for the end of the stream, which travels like data.
struct Chunk {
    due: Instant,
    bytes: Box<[u8]>,
}

pub(crate) struct Pipe {
    path: Arc<Path>,
    /// Nothing sets out before the handshake would have ended.
    opens_at: Instant,
    /// In the order read. A chunk waits for those before it, whatever its own due time.
    chunks: VecDeque<Chunk>,
    /// How much of the first chunk has been written.
    written: usize,
    in_flight_bytes: usize,
    /// The source may have more to read. Readiness is reported once, so it must be remembered.
    pub(crate) readable: bool,
    /// The source has closed, so a short read does not mean that it has nothing more to say.
    pub(crate) closing: bool,
    /// The sink may take more.
    pub(crate) writable: bool,
    source_ended: bool,
}

impl Pipe {
    pub(crate) fn new(path: Arc<Path>, opens_at: Instant) -> Self {
        Self {
            path,
            opens_at,
            chunks: VecDeque::new(),
            written: 0,
            in_flight_bytes: 0,
            readable: false,
            closing: false,
            writable: false,
            source_ended: false,
        }
    }

    /// Whether nothing will ever pass again.
    pub(crate) fn is_finished(&self) -> bool {
        self.source_ended && self.chunks.is_empty()
    }

    /// Reads once and writes once. Returns when it wants its next turn, if the sockets stay quiet.
    pub(crate) fn turn(
        &mut self,
        source: &TcpStream,
        sink: &TcpStream,
        scratch: &mut [u8],
    ) -> Option<Instant> {
        if self.can_read() {
            self.read(source, scratch);
        }
        let now = Instant::now();
        if self.next_due().is_some_and(|due| due <= now) {
            self.write(sink, now);
        }
        if self.can_read() { Some(now) } else { self.next_due() }
    }

    fn can_read(&self) -> bool {
        self.readable && !self.source_ended && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX
    }

    fn next_due(&self) -> Option<Instant> {
        let open = self.writable && !self.path.is_cut();
        self.chunks.front().filter(|_| open).map(|chunk| chunk.due)
    }

    fn read(&mut self, source: &TcpStream, scratch: &mut [u8]) {
        let (length, arrived) = match precision::read(source, scratch).map_err(|error| error.kind())
        {
            Ok(read) => read,
            Err(ErrorKind::Interrupted) => return,
            Err(ErrorKind::WouldBlock) => return self.readable = false,
            Err(_) => (0, Instant::now()),
        };
        self.readable = self.closing || length == scratch.len();
        self.source_ended = length == 0;

        let due = self.path.depart(arrived, length).max(self.opens_at) + self.path.transit();
        self.in_flight_bytes += length + CHUNK_OVERHEAD_BYTES;
        self.chunks.push_back(Chunk { due, bytes: scratch[..length].into() });
    }

    fn write(&mut self, mut sink: &TcpStream, now: Instant) {
        let mut slices = [IoSlice::new(&[]); TURN_CHUNKS_MAX];
        let (mut count, mut bytes) = (0, 0);
        for chunk in self.chunks.iter().take(TURN_CHUNKS_MAX) {
            if chunk.due > now || chunk.bytes.is_empty() || bytes >= TURN_BYTES_MAX {
                break;
            }
            slices[count] = IoSlice::new(&chunk.bytes[if count == 0 { self.written } else { 0 }..]);
            bytes += slices[count].len();
            count += 1;
        }
        if count == 0 {
            // Only the end of the stream is left. If the sink is gone too, there is nobody to tell.
            let _ = sink.shutdown(Shutdown::Write);
            return self.finish();
        }
        match sink.write_vectored(&slices[..count]).map_err(|error| error.kind()) {
            Ok(length) => self.consume(length),
            Err(ErrorKind::Interrupted) => {}
            Err(ErrorKind::WouldBlock) => self.writable = false,
            Err(_) => self.finish(),
        }
    }

    fn consume(&mut self, length: usize) {
        self.written += length;
        while let Some(chunk) = self
            .chunks
            .pop_front_if(|chunk| !chunk.bytes.is_empty() && chunk.bytes.len() <= self.written)
        {
            self.written -= chunk.bytes.len();
            self.in_flight_bytes -= chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        }
    }

    fn finish(&mut self) {
        self.source_ended = true;
        self.chunks.clear();
    }
}
