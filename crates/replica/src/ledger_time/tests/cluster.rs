//! Replicas' ledger clocks with one shared log, and no consensus.

use std::ops::Range;

use kestrel_types::{Height, ReplicaSet, Term};

use super::*;

pub(super) const ROUND_TRIP: Duration = Duration::from_millis(160);

/// The clocks exchange reports once a second. Each report is a full round trip old.
pub(super) struct Cluster {
    /// The true date.
    pub(super) now: Duration,
    /// `None` while the replica is down.
    pub(super) clocks: Vec<Option<LedgerClock>>,
    pub(super) errors_ms: Vec<i64>,
    /// What each machine's monotonic clock has lost in pauses.
    lost: Vec<Duration>,
    pub(super) stamp: Stamp,
    /// The sum of the blocks' elapsed times.
    elapsed: Duration,
    state: TimeState,
    /// What each has on its disk.
    pub(super) saved: Vec<DateGain>,
}

pub(super) struct Hold {
    /// In the ledger's elapsed time.
    expires: Duration,
    /// The true date at which its lifetime is over.
    over: Duration,
}

impl Cluster {
    /// Seven replicas with right clocks, and one block.
    pub(super) fn new() -> Self {
        Self::with_errors(&[0; 7])
    }

    /// One replica for each error, and one block.
    pub(super) fn with_errors(errors_ms: &[i64]) -> Self {
        let mut cluster = Self {
            now: 1_800_000_000 * SECOND,
            clocks: errors_ms.iter().map(|_| None).collect(),
            errors_ms: errors_ms.into(),
            lost: vec![Duration::ZERO; errors_ms.len()],
            stamp: GENESIS,
            elapsed: Duration::ZERO,
            state: TimeState::default(),
            saved: vec![DateGain::default(); errors_ms.len()],
        };
        cluster.start(0..errors_ms.len());
        cluster.run(1);
        cluster.cut(0);
        cluster.run(1);
        cluster
    }

    pub(super) fn start(&mut self, ids: Range<usize>) {
        for id in ids {
            let (me, replicas) = (ReplicaId(id as u8), ReplicaSet::first(self.clocks.len()));
            let mut clock = LedgerClock::new(me, replicas, self.stamp, self.clock(id))
                .with_gain(self.saved[id]);
            clock.on_executed(self.state);
            self.clocks[id] = Some(clock);
        }
    }

    pub(super) fn stop(&mut self, ids: Range<usize>) {
        self.clocks[ids].fill_with(|| None);
    }

    /// All replicas are down for this long. Then these start, and hear each other.
    pub(super) fn blackout(&mut self, length: Duration, ids: Range<usize>) {
        self.stop(0..self.clocks.len());
        self.now += length;
        self.start(ids);
        self.run(1);
    }

    /// These machines and both their clocks stand still, while the others run.
    pub(super) fn pause(&mut self, ids: Range<usize>, seconds: u32) {
        let paused = Vec::from_iter(self.clocks[ids.clone()].iter_mut().map(Option::take));
        self.run(seconds);
        for (id, clock) in ids.zip(paused) {
            self.clocks[id] = clock;
            self.lost[id] += seconds * SECOND;
            self.errors_ms[id] -= i64::from(seconds) * 1000;
        }
    }

    pub(super) fn clock(&self, id: usize) -> Clock {
        let wall = Timestamp(micros(self.now).strict_add_signed(self.errors_ms[id] * 1000));
        Clock { wall, ..Clock::at(self.now - self.lost[id]) }
    }

    pub(super) fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += SECOND - ROUND_TRIP;
            let reports = Vec::from_iter((0..self.clocks.len()).filter_map(|id| {
                let (clock, sender) = (self.clock(id), self.clocks[id].as_mut()?);
                Some((sender.me, sender.report(clock), sender.stamp.block))
            }));
            self.now += ROUND_TRIP;
            for id in 0..self.clocks.len() {
                let (clock, Some(hearer)) = (self.clock(id), &mut self.clocks[id]) else {
                    continue;
                };
                for &(from, report, end) in reports.iter().filter(|it| it.0.index() != id) {
                    let shared_end = Some(end).filter(|end| *end <= hearer.stamp.block);
                    hearer.hear((from, report), Some(ROUND_TRIP), shared_end, clock);
                }
                self.saved[id] = hearer.take_unsaved_gain().unwrap_or(self.saved[id]);
            }
        }
    }

    pub(super) fn status(&self, id: usize) -> DateStatus {
        self.clocks[id].as_ref().unwrap().status(self.clock(id))
    }

    /// Cuts a block, and returns by how many milliseconds its date is ahead of the true date.
    pub(super) fn cut(&mut self, leader: usize) -> i64 {
        let times = self.clocks[leader].as_ref().unwrap().block_time(self.clock(leader));
        assert!(times.time >= self.stamp.date, "the date never goes back");
        let block = BlockId { term: Term(1), height: self.stamp.block.height.next() };
        self.stamp = Stamp { block, date: times.time };
        self.elapsed += Duration::from_micros(times.elapsed_us);
        for id in 0..self.clocks.len() {
            let (stamp, clock) = (self.stamp, self.clock(id));
            self.clocks[id].iter_mut().for_each(|it| it.follow(stamp, clock));
        }
        (times.time.0 as i64 - micros(self.now) as i64) / 1000
    }

    pub(super) fn confirm(&mut self, date: Duration) {
        self.state.confirmed_date = timestamp(date);
        self.clocks.iter_mut().flatten().for_each(|clock| clock.on_executed(self.state));
        self.run(1);
    }

    pub(super) fn hold(&mut self, leader: usize, seconds: u32) -> Hold {
        self.cut(leader);
        Hold { expires: self.elapsed + seconds * SECOND, over: self.now + seconds * SECOND }
    }

    /// Cuts blocks until the hold expires, every 10 ms towards the end. Returns how late that was.
    pub(super) fn lateness(&mut self, leader: usize, hold: &Hold) -> Duration {
        self.cut(leader);
        while self.elapsed < hold.expires {
            if self.elapsed + 2 * SECOND < hold.expires {
                self.run(1);
            }
            self.now += SECOND / 100;
            self.cut(leader);
        }
        self.now.checked_sub(hold.over).expect("the hold expired early")
    }
}

pub(super) const GENESIS: Stamp =
    Stamp { block: BlockId { term: Term(0), height: Height(0) }, date: Timestamp(0) };
