//! A replica's log, on standard error.

use std::{
    collections::HashMap,
    io::{self, IsTerminal},
    sync::Mutex,
    time::{Duration, Instant},
};

use kestrel_types::TokenBucket;
use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{EnvFilter, Layer, fmt, layer::Context, prelude::*};

/// These libraries warn of what a caller did wrong. The replica counts that instead, by caller.
const DEFAULT_FILTER: &str = "info,h2=error,hyper=error,rustls=error";
/// Each statement in the code may write this many lines at once, and then one in each interval.
const BURST_LINES: u32 = 100;
const LINE_INTERVAL: Duration = Duration::from_secs(1);

/// `RUST_LOG` chooses how much is logged.
pub(crate) fn start(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
    let lines = fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false);
    let lines = if json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    tracing_subscriber::registry().with(filter).with(RateLimit::default()).with(lines).init();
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
