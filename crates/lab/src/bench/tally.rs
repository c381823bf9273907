//! What a process's members share with each other and with the onlookers: the clock, the counts, and what they
//! were told.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use kestrel_types::{Height, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    args::Args,
    told::{Bundle, Told},
    traffic::RowId,
};

const ERRORS_MAX: usize = 8;
const SHEETS: usize = 32;
/// The year 2001, which is before any payment.
const AGED_SINCE: Timestamp = Timestamp(1_000_000_000_000_000);
const NO_SINCE: u64 = u64::MAX;

/// The benchmark's own also keeps the bundles of the other load processes.
#[derive(Default)]
pub(super) struct Tally {
    pub(super) start: OnceLock<Instant>,
    /// Rows due from here on are not offered.
    end_us: AtomicU64,
    /// What offers give as `since`.
    since: AtomicU64,
    /// What they give until there is such a height.
    since_time: Option<Timestamp>,
    /// The answers and events that the members must get. Each is counted before the one that causes it has ended,
    /// so the two counts meet only when nothing more is to come.
    pub(super) awaited: AtomicU64,
    /// Those that have come, or never will.
    pub(super) ended: AtomicU64,
    /// The most that a row was late in reaching its client.
    pub(super) late_us_max: AtomicU64,
    /// Why rows ended with no answer, and how many for each reason.
    pub(super) errors: Mutex<BTreeMap<String, u64>>,
    /// What became of offers since the last [`Self::take_news`], if there are injectors to tell.
    pub(super) fates: Mutex<Vec<Fate>>,
    /// What was told since the last [`Self::take_news`]. Each lane writes to one.
    sheets: [Mutex<Vec<Told>>; SHEETS],
    /// What the audit has yet to take.
    bundles: Mutex<VecDeque<Bundle>>,
}

/// What a payer was told of its offer. A payee that reads no feed learns of it from this.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Fate {
    pub(super) offer: RowId,
    pub(super) is_made: bool,
}

/// What has been added to a [`Tally`].
#[derive(Serialize, Deserialize)]
pub(super) struct News {
    pub(super) awaited: u64,
    pub(super) ended: u64,
    pub(super) fates: Vec<Fate>,
    pub(super) bundles: Vec<Bundle>,
}

impl Tally {
    pub(super) fn new(args: &Args, end_us: u64, since: Option<Height>) -> Self {
        let since_time = (args.cluster.aged_ids > 0).then_some(AGED_SINCE);
        let since = since.map_or(NO_SINCE, |it| it.0).into();
        Self { end_us: end_us.into(), since, since_time, ..Self::default() }
    }

    pub(super) fn now_us(&self) -> u64 {
        self.us_at(Instant::now())
    }

    /// Zero before the start.
    pub(super) fn us_at(&self, at: Instant) -> u64 {
        self.start.get().map_or(0, |start| at.duration_since(*start).as_micros() as u64)
    }

    /// `None` until the start has been set.
    pub(super) fn instant(&self, at_us: u64) -> Option<Instant> {
        self.start.get()?.checked_add(Duration::from_micros(at_us))
    }

    pub(super) fn end_us(&self) -> u64 {
        self.end_us.load(SeqCst)
    }

    /// Cuts the run short, far enough ahead that no lane has passed the new end.
    pub(super) fn end_soon(&self) {
        self.end_at(self.now_us() + 1_000_000);
    }

    pub(super) fn end_at(&self, end_us: u64) {
        self.end_us.fetch_min(end_us, SeqCst);
    }

    pub(super) fn since_time(&self) -> Option<Timestamp> {
        self.since_time.filter(|_| self.since().is_none())
    }

    pub(super) fn since(&self) -> Option<Height> {
        Some(self.since.load(SeqCst)).filter(|it| *it != NO_SINCE).map(Height)
    }

    /// Moves `since` up to a final height, if offers give one.
    pub(super) fn raise_since(&self, height: Height) {
        self.since.fetch_max(height.0, SeqCst);
    }

    pub(super) fn note(&self, lane: usize, told: &mut Vec<Told>) {
        self.sheets[lane % SHEETS].lock().append(told);
    }

    pub(super) fn note_error(&self, reason: &dyn ToString) {
        let (mut errors, reason) = (self.errors.lock(), reason.to_string());
        if errors.len() < ERRORS_MAX || errors.contains_key(&reason) {
            *errors.entry(reason).or_default() += 1;
        }
    }

    /// Leaves both counts at zero.
    pub(super) fn take_news(&self) -> News {
        // In this order, whatever an ended one has caused is among the awaited.
        let [ended, awaited] = [&self.ended, &self.awaited].map(|count| count.swap(0, SeqCst));
        let sheets = self.sheets.iter().map(|sheet| mem::take(&mut *sheet.lock()));
        let bundles = sheets.filter(|told| !told.is_empty()).map(|told| Bundle::new(&told));
        News {
            awaited,
            ended,
            fates: mem::take(&mut self.fates.lock()),
            bundles: bundles.collect(),
        }
    }

    pub(super) fn keep_for_audit(&self, bundles: Vec<Bundle>) {
        self.bundles.lock().extend(bundles);
    }

    /// The oldest bundle, unless it tells of a block above `height`.
    pub(super) fn next_bundle(&self, height: Height) -> Option<Bundle> {
        self.bundles.lock().pop_front_if(|bundle| bundle.height <= height)
    }
}
