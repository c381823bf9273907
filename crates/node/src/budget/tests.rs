//! The budget beside a log, on a model of a disk that serves its requests in order.

use super::*;

const MB: f64 = 1e6;
const SLICE_BYTES: u64 = 256 << 10;
const LATENCY: Duration = Duration::from_micros(500);
const STEP: Duration = Duration::from_micros(50);

/// A log that syncs back to back, and tasks that always have work and never wait for the disk.
struct Rig {
    budget: Budget,
    tasks: Vec<Turns>,
    now: Duration,
    disk_rate: f64,
    log_rate: f64,
    disk_free_at: Duration,
    sync: std::ops::Range<Duration>,
}

struct Outcome {
    /// In MB/s, for each task.
    rates: Vec<f64>,
    sync_p99: Duration,
}

impl Rig {
    fn new(disk_mb: f64, log_mb: f64, tasks: usize) -> Self {
        let (budget, now, disk_free_at, sync) = <(Budget, _, _, _)>::default();
        let tasks = (0..tasks).map(|_| budget.turns()).collect();
        Self {
            budget,
            tasks,
            now,
            disk_rate: disk_mb * MB,
            log_rate: log_mb * MB,
            disk_free_at,
            sync,
        }
    }

    fn write(&mut self, bytes: f64) -> Duration {
        let length = Duration::from_secs_f64(bytes / self.disk_rate);
        self.disk_free_at = self.disk_free_at.max(self.now) + length;
        self.disk_free_at + LATENCY
    }

    fn run(&mut self, seconds: u64) -> Outcome {
        let end = self.now + Duration::from_secs(seconds);
        let (mut bytes, mut syncs) = (vec![0; self.tasks.len()], Vec::new());
        while self.now < end {
            self.now += STEP;
            if self.now >= self.sync.end {
                let took = self.sync.end - self.sync.start;
                self.budget.on_log_sync(self.sync.start, took);
                syncs.push(took);
                let pending = (self.now - self.sync.start).as_secs_f64() * self.log_rate;
                self.sync = self.now..self.write(pending);
            }
            for (nth, total) in bytes.iter_mut().enumerate() {
                if self.now >= self.tasks[nth].next() {
                    let slice = SLICE_BYTES * self.tasks[nth].slice_scale() as u64;
                    self.tasks[nth].spend(self.now, slice);
                    self.write(slice as f64);
                    *total += slice;
                }
            }
        }
        syncs.sort_unstable();
        let rates = bytes.iter().map(|it| *it as f64 / MB / seconds as f64).collect();
        Outcome { rates, sync_p99: syncs[syncs.len() * 99 / 100] }
    }
}

#[test]
fn tasks_share_what_the_log_leaves_of_a_disk_of_any_speed() {
    for (disk_mb, log_mb) in [(125.0, 60.0), (250.0, 60.0), (1000.0, 200.0), (3000.0, 400.0)] {
        let mut rig = Rig::new(disk_mb, log_mb, 3);
        rig.run(10);
        let Outcome { rates, sync_p99 } = rig.run(60);
        let (all, spare) = (rates.iter().sum::<f64>(), disk_mb - log_mb);
        assert!(all > spare / 3.0 && all < spare, "{all} of {spare}");
        assert!(rates.iter().all(|it| *it > all / 4.0), "{rates:?}");
        assert!(sync_p99 < Duration::from_millis(12), "{sync_p99:?} at {disk_mb}");
    }
}

#[test]
fn the_rate_follows_a_disk_that_slows_down_and_recovers() {
    let mut rig = Rig::new(1000.0, 60.0, 1);
    assert!(rig.run(20).rates[0] > 300.0);
    rig.disk_rate = 125.0 * MB;
    rig.run(5);
    assert!(rig.run(10).sync_p99 < Duration::from_millis(12));
    rig.disk_rate = 1000.0 * MB;
    assert!(rig.run(20).rates[0] > 300.0);
}

#[test]
fn work_goes_on_however_late_the_log_is() {
    let mut rig = Rig::new(1000.0, 60.0, 1);
    rig.run(1);
    rig.disk_rate = 65.0 * MB;
    assert!(rig.run(20).rates[0] > 16.0);
}

#[test]
fn a_task_that_comes_after_a_pause_starts_gently() {
    let mut rig = Rig::new(1000.0, 60.0, 1);
    rig.run(20);
    let task = rig.tasks.remove(0);
    rig.run(10);
    rig.tasks.push(task);
    assert!(rig.run(1).rates[0] < 30.0);
}

#[test]
fn neither_a_vast_slice_nor_those_out_of_turn_keep_other_tasks_waiting() {
    let (budget, now) = (Budget::default(), Duration::from_secs(1));
    let (mut greedy, mut other) = (budget.turns(), budget.turns());
    (0..100).for_each(|_| greedy.spend(now, 1 << 30));
    other.spend(now, 1);
    assert!(other.next() <= now + PERIOD);
}
