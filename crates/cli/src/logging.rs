//! A replica's log, on standard error.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, IsTerminal, Write},
    sync::{Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use kestrel_types::TokenBucket;
use tracing::{Event, Level, Metadata, Subscriber, callsite::Identifier};
use tracing_subscriber::{EnvFilter, Layer, fmt, layer::Context, prelude::*};

/// These libraries warn of what a caller did wrong. The replica counts that instead, by caller.
const DEFAULT_FILTER: &str = "info,h2=error,hyper=error,rustls=error";
/// Each statement in the code may write this many lines at once, and then one in each interval.
const BURST_LINES: u32 = 100;
const LINE_INTERVAL: Duration = Duration::from_secs(1);
/// How many lines may wait for a reader that has stopped. Further ones are dropped.
const QUEUED_LINES_MAX: usize = 4096;
/// How long a thread waits for its line to be written, and how long for what may be the last.
const WRITE_WAIT: Duration = Duration::from_millis(20);
const LAST_WRITE_WAIT: Duration = Duration::from_secs(2);

static QUEUE: Queue =
    Queue { lines: Mutex::new(VecDeque::new()), added: Condvar::new(), written: Condvar::new() };

/// `RUST_LOG` chooses how much is logged.
pub(crate) fn start(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
    let writer = thread::Builder::new().name("logging".into());
    writer.spawn(|| QUEUE.keep_writing()).expect("a thread can be started");
    let lines = fmt::layer()
        .with_writer(Line(WRITE_WAIT))
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false);
    let lines = if json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    tracing_subscriber::registry().with(filter).with(RateLimit::default()).with(lines).init();
}

/// Waits for the lines that are still queued, before the process ends.
pub(crate) fn flush() {
    QUEUE.wait_until_written(QUEUE.lock(), LAST_WRITE_WAIT);
}

/// The lines that have not been written, each with the time at which it was logged.
///
/// A write to a pipe that nobody reads never returns, so a thread of its own makes them. The others wait
/// for it only while it keeps up, so that a replica that is killed has still logged all that it did.
struct Queue {
    lines: Mutex<VecDeque<(Instant, Vec<u8>)>>,
    added: Condvar,
    written: Condvar,
}

type Lines<'a> = MutexGuard<'a, VecDeque<(Instant, Vec<u8>)>>;

impl Queue {
    fn lock(&self) -> Lines<'_> {
        self.lines.lock().expect("nothing in it panics")
    }

    /// A line stays in the queue until it has been written.
    fn keep_writing(&self) -> ! {
        loop {
            let lines = self.added.wait_while(self.lock(), |lines| lines.is_empty());
            let line = std::mem::take(&mut lines.expect("nothing in it panics")[0].1);
            _ = io::stderr().write_all(&line);
            self.lock().pop_front();
            self.written.notify_all();
        }
    }

    /// Gives up once the oldest line has waited for this long, and so at once if the reader has stopped.
    fn wait_until_written(&self, lines: Lines<'_>, wait: Duration) {
        let left = lines.front().and_then(|(oldest, _)| wait.checked_sub(oldest.elapsed()));
        drop(self.written.wait_timeout_while(lines, left.unwrap_or_default(), |it| !it.is_empty()));
    }
}

/// Takes a whole line with each write, and waits for so long.
struct Line(Duration);

impl fmt::MakeWriter<'_> for Line {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        Self(self.0)
    }

    /// A replica that fails logs an error, and exits.
    fn make_writer_for(&self, statement: &Metadata<'_>) -> Self {
        Self(if *statement.level() == Level::ERROR { LAST_WRITE_WAIT } else { self.0 })
    }
}

impl Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut lines = QUEUE.lock();
        if lines.len() < QUEUED_LINES_MAX {
            lines.push_back((Instant::now(), line.into()));
            QUEUE.added.notify_one();
            QUEUE.wait_until_written(lines, self.0);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A token bucket for each statement, so that whatever a caller can provoke, it can neither fill
/// the disk nor crowd out other lines. Debugging output is asked for, and is not limited.
#[derive(Default)]
struct RateLimit(Mutex<HashMap<Identifier, Bucket>>);

struct Bucket {
    epoch: Instant,
    lines: TokenBucket,
    dropped: u64,
}

impl Bucket {
    fn new(epoch: Instant) -> Self {
        let lines = TokenBucket::new(1.0 / LINE_INTERVAL.as_secs_f64(), BURST_LINES.into());
        Self { epoch, lines, dropped: 0 }
    }

    /// If a line may be written, how many were dropped since the last.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if self.lines.left(now - self.epoch) <= 0.0 {
            self.dropped += 1;
            return None;
        }
        self.lines.charge(now - self.epoch, 1.0);
        Some(std::mem::take(&mut self.dropped))
    }
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let statement = event.metadata();
        if *statement.level() > Level::INFO || statement.target() == module_path!() {
            return true;
        }
        let (now, mut buckets) = (Instant::now(), self.0.lock().expect("nothing in it panics"));
        let taken = buckets.entry(statement.callsite()).or_insert(Bucket::new(now)).take(now);
        drop(buckets);
        if let Some(dropped @ 1..) = taken {
            tracing::warn!(dropped, "too many lines like the next were logged");
        }
        taken.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_burst_one_line_in_each_interval_tells_how_many_were_dropped() {
        let now = Instant::now();
        let mut bucket = Bucket::new(now);
        assert_eq!((0..1000).filter_map(|_| bucket.take(now)).count(), BURST_LINES as usize);
        assert_eq!([(); 2].map(|()| bucket.take(now + LINE_INTERVAL)), [Some(900), None]);
    }
}
