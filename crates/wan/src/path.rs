//! One direction between two sites, as both the proxy and the shaper see it.

use std::{
    num::NonZeroU64,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use crate::{Delays, Site};

/// A site's router drops the packets that would wait longer than this for its uplink.
const QUEUE_MAX: Duration = Duration::from_millis(100);

/// What the network does to every byte.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// The least time from site to site.
    pub delays: Delays,
    /// A random extra of up to this much. Bytes on one path never pass each other.
    pub jitter: Duration,
    /// What each site can send over all its links together.
    pub uplink_bits_per_second: Option<NonZeroU64>,
}

impl From<Delays> for Conditions {
    fn from(delays: Delays) -> Self {
        Self { delays, jitter: Duration::ZERO, uplink_bits_per_second: None }
    }
}

/// Makes paths, such that those from one site share its uplink.
pub(crate) struct Topology {
    conditions: Conditions,
    uplinks: Vec<Option<Arc<Line>>>,
}

impl Topology {
    pub(crate) fn new(conditions: Conditions) -> Self {
        let uplink = |_| conditions.uplink_bits_per_second.map(Line::new).map(Arc::new);
        Self { uplinks: (0..conditions.delays.sites()).map(uplink).collect(), conditions }
    }

    pub(crate) fn path(&self, from: Site, to: Site) -> Arc<Path> {
        Arc::new(Path {
            delay: self.conditions.delays.one_way(from, to),
            jitter: self.conditions.jitter,
            uplink: self.uplinks[from].clone(),
            cut: AtomicBool::new(false),
        })
    }
}

/// One direction of a link, shared by all its connections.
pub(crate) struct Path {
    pub(crate) delay: Duration,
    jitter: Duration,
    uplink: Option<Arc<Line>>,
    pub(crate) cut: AtomicBool,
}

/// A way out of a site or into it, which passes one chunk at a time at a fixed rate.
pub(crate) struct Line {
    bits_per_second: NonZeroU64,
    free_at: Mutex<Instant>,
}

impl Line {
    pub(crate) fn new(bits_per_second: NonZeroU64) -> Self {
        Self { bits_per_second, free_at: Instant::now().into() }
    }

    /// Queues `bytes`, and says when the last of them will have passed.
    fn pass(&self, now: Instant, bytes: usize) -> Instant {
        let sending = Duration::from_nanos(bytes as u64 * 8_000_000_000 / self.bits_per_second);
        let mut free_at = self.free_at.lock().expect("nothing panics under this lock");
        *free_at = now.max(*free_at) + sending;
        *free_at
    }

    /// Likewise for a packet, unless a full queue drops it.
    pub(crate) fn pass_packet(&self, now: Instant, bytes: usize) -> Option<Instant> {
        (self.pass(now, 0) <= now + QUEUE_MAX).then(|| self.pass(now, bytes))
    }
}

impl Path {
    pub(crate) fn is_cut(&self) -> bool {
        self.cut.load(Ordering::SeqCst)
    }

    /// Queues `bytes` for the uplink, and says when the last of them will have left.
    pub(crate) fn depart(&self, now: Instant, bytes: usize) -> Instant {
        self.uplink.as_ref().map_or(now, |it| it.pass(now, bytes))
    }

    /// Draws the time from one end to the other.
    pub(crate) fn transit(&self) -> Duration {
        self.delay + self.jitter.mul_f64(rand::random())
    }

    /// When a packet arrives, unless a cut or a full queue drops it.
    pub(crate) fn carry_packet(&self, now: Instant, bytes: usize) -> Option<Instant> {
        if self.is_cut() {
            return None;
        }
        Some(
            self.uplink.as_ref().map_or(Some(now), |it| it.pass_packet(now, bytes))?
                + self.transit(),
        )
    }
}
