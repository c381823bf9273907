//! One direction of one connection: bytes are stamped as they arrive, and written when due.

use std::{
    collections::VecDeque,
    io::{ErrorKind, IoSlice, Write},
    net::Shutdown,
    num::NonZeroU64,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use mio::net::TcpStream;

use crate::precision;

/// Plays the part of TCP's window: 200 MB/s over the longest reference link.
const IN_FLIGHT_BYTES_MAX: usize = 16 << 20;
/// Charged for each chunk, so that tiny writes cannot outgrow the bound.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// The most that one turn writes, so that a busy pipe does not make the others late.
const TURN_BYTES_MAX: usize = 256 << 10;
const TURN_CHUNKS_MAX: usize = 32;

/// One direction of a link, shared by all its connections.
pub(crate) struct Path {
    pub(crate) delay: Duration,
    pub(crate) jitter: Duration,
    pub(crate) uplink: Option<Arc<Uplink>>,
    pub(crate) cut: AtomicBool,
}

/// A site's way out, which sends one chunk at a time at a fixed rate.
pub(crate) struct Uplink {
    bits_per_second: NonZeroU64,
    free_at: Mutex<Instant>,
}

impl Uplink {
    pub(crate) fn new(bits_per_second: NonZeroU64) -> Self {
        Self { bits_per_second, free_at: Mutex::new(Instant::now()) }
    }

    /// Queues `bytes`, and says when the last of them will have left.
    fn send(&self, now: Instant, bytes: usize) -> Instant {
        let sending = Duration::from_nanos(bytes as u64 * 8_000_000_000 / self.bits_per_second);
        let mut free_at = self.free_at.lock().expect("nothing panics under this lock");
        *free_at = now.max(*free_at) + sending;
        *free_at
    }
}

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
        let open = self.writable && !self.path.cut.load(Ordering::SeqCst);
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

        let Path { delay, jitter, uplink, .. } = &*self.path;
        let sent = uplink.as_ref().map_or(arrived, |uplink| uplink.send(arrived, length));
        let extra = if jitter.is_zero() { Duration::ZERO } else { jitter.mul_f64(rand::random()) };
        let due = sent.max(self.opens_at) + *delay + extra;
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
