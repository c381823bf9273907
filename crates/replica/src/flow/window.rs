//! How much may be ordered and not yet final, going by how long blocks take to become final.
//!
//! One *window* of transfers may be ordered in each trip. It shrinks while blocks take longer than the network
//! explains, as in FAST TCP, and so finds whatever is slow at a majority, such as disks and links.
//!
//! But a block can be late without any queue, as behind a slow sync, and no smaller window would cure that. So the
//! load that the cluster was carrying goes on whatever the window, until it has itself been shown to make a queue.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use kestrel_types::Height;

use super::{amount_in, scale};

/// A report understates what an executor can do once its stages overlap. So the rate may be this many
/// times the quorum's.
const OVERCOMMIT: f64 = 2.0;
/// Delay that is no queue must not choke a cluster that was idle either. So the window falls no lower
/// than this many transfers,
pub(super) const WINDOW_MIN: f64 = 16.0 * 1024.0;
/// or than this part of what the quorum could execute in a trip.
const WINDOW_PART_MIN: f64 = 0.8;
/// The load goes on while blocks are no later than this.
const LATENESS_MAX: Duration = Duration::from_millis(250);
/// It makes a queue if they are later for this many trips in a row. A stall makes late only the blocks of one.
const OVERDUE_TRIPS_MAX: f64 = 3.0;

pub(super) struct Window {
    /// How long a block may take to become final without being late.
    pub(super) trip: Duration,
    /// The transfers a second that members needed when nothing last queued, or zero if that has since made a queue.
    load: Option<u64>,
    /// What the latency of blocks allows in a trip, in transfers. It is infinite until one is late.
    size: f64,
    /// For how many trips in a row blocks have been later than [`LATENESS_MAX`].
    overdue_trips: f64,
    /// Whether the last block that became final was late.
    is_late: bool,
    /// The blocks that are not final, oldest first.
    in_flight: VecDeque<InFlight>,
    transfers: u64,
}

struct InFlight {
    height: Height,
    /// When it was cut, plus the wait for its own copies or those of an earlier block.
    timed_from: Duration,
    transfers: u64,
    /// Its part of all that was in flight when it was cut.
    share: f64,
}

impl Window {
    pub(super) fn new(trip: Duration) -> Self {
        Self {
            trip,
            load: None,
            size: f64::INFINITY,
            overdue_trips: 0.0,
            is_late: false,
            in_flight: VecDeque::new(),
            transfers: 0,
        }
    }

    /// The transfers a second that it allows, if a majority's executors have this `capacity`.
    pub(super) fn rate(&self, capacity: u64) -> u64 {
        let rate = (self.size_in_force(capacity) / self.trip.as_secs_f64()) as u64;
        rate.max(self.protected_load(capacity))
    }

    /// How many transfers it allows in flight.
    pub(super) fn transfers_max(&self, capacity: u64) -> u64 {
        let for_load = amount_in(self.trip + LATENESS_MAX, self.protected_load(capacity));
        for_load.max(self.size_in_force(capacity) as u64)
    }

    /// The transfers in flight.
    pub(super) fn transfers(&self) -> u64 {
        self.transfers
    }

    /// Those of them that are in these blocks.
    pub(super) fn transfers_in(&self, heights: &RangeInclusive<Height>) -> u64 {
        let newest = self.in_flight.iter().rev().take_while(|it| it.height >= *heights.start());
        newest.filter(|it| heights.contains(&it.height)).map(|it| it.transfers).sum()
    }

    /// Takes note of a block that followers can begin to execute at `timed_from`, plus their distance.
    pub(super) fn on_cut(&mut self, timed_from: Duration, height: Height, transfers: u64) {
        self.transfers += transfers;
        let timed_from =
            self.in_flight.back().map_or(timed_from, |it| it.timed_from.max(timed_from));
        let share = transfers as f64 / self.transfers.max(1) as f64;
        self.in_flight.push_back(InFlight { height, timed_from, transfers, share });
    }

    /// Takes note that the blocks up to `height` are final. None counts as quicker than `latency_min`.
    pub(super) fn on_final(
        &mut self,
        (now, height): (Duration, Height),
        latency_min: Duration,
        capacity: u64,
    ) {
        while let Some(block) = self.in_flight.pop_front_if(|block| block.height <= height) {
            self.transfers -= block.transfers;
            let latency = now.saturating_sub(block.timed_from).max(latency_min);
            // The shares of one trip's blocks add up to one. So in each trip the window goes half of
            // the way to where blocks are just on time.
            let promptness = self.trip.div_duration_f64(latency);
            let size = if promptness < 1.0 { self.size_in_force(capacity) } else { self.size };
            self.size = size * promptness.powf(block.share / 2.0);

            let is_overdue = latency > self.trip + LATENESS_MAX;
            self.overdue_trips = if is_overdue { self.overdue_trips + block.share } else { 0.0 };
            if self.overdue_trips >= OVERDUE_TRIPS_MAX {
                self.load = Some(0);
            }
            self.is_late = promptness < 1.0;
        }
    }

    /// Takes the transfers a second that members seem to need. A new leader has no better figure. Later ones count
    /// only while nothing queues, or the start of a flood would pass for the load.
    pub(super) fn set_load(&mut self, load: u64, is_keeping_up: bool) {
        if self.load.is_none() || is_keeping_up && !self.is_late {
            self.load = Some(load);
        }
    }

    /// The transfers a second that are not to be held back.
    pub(super) fn load(&self) -> u64 {
        self.load.unwrap_or_default()
    }

    fn protected_load(&self, capacity: u64) -> u64 {
        self.load().min(scale(capacity, OVERCOMMIT))
    }

    fn size_in_force(&self, capacity: u64) -> f64 {
        let capacity = amount_in(self.trip, capacity) as f64;
        self.size.clamp((WINDOW_PART_MIN * capacity).min(WINDOW_MIN), OVERCOMMIT * capacity)
    }
}
