//! The brake: the leader slows ordering for a replica that is catching up and gains no ground.
//!
//! In a saturated cluster a replica that is as fast as the rest never closes a gap, and the cluster
//! stays one failure nearer to a stall. So the leader cuts blocks more slowly than that replica
//! replays them. The gateways' throttles see a queue like any other, and the heaviest members wait.
//!
//! A replica that is simply slow must not set everybody's pace. So the brake never takes away more
//! than half of the throughput, and is on for at most a tenth of the time.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::ReplicaId;

use crate::{Notice, Replica};

/// A live replica is a straggler when it lacks this much time's worth of final requests, beyond the
/// round trip by which news of it is late,
const BEHIND: Duration = Duration::from_millis(500);
/// and is helped until it lacks only this much.
const ABREAST: Duration = Duration::from_millis(80);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A straggler is judged on this many intervals. It must have moved in each and in the one before,
/// so that the time it took to boot or to fetch a snapshot does not count as slow replay.
const INTERVALS: usize = 3;
/// Long enough to gain, at a third more than the cluster's pace, all that lies between two snapshots.
const HOLD_MAX: Duration = Duration::from_secs(60);
/// The brake then rests this many times as long as it was on.
const REST_FACTOR: u32 = 9;
/// A braked block holds this much time's worth, so that a queue does not leave in clumps.
const BLOCK_TIME: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Brake {
    /// Of one straggler, which moved between any two of them.
    samples: VecDeque<Sample>,
    sample_due: Duration,
    hold: Option<Hold>,
    bytes_cut: u64,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    straggler: ReplicaId,
    /// The requests that are final there.
    theirs: u64,
    /// And here.
    ours: u64,
    bytes_cut: u64,
}

struct Hold {
    straggler: ReplicaId,
    since: Duration,
    bytes_per_second: u64,
    /// When the blocks that have been cut are paid for.
    paid_at: Duration,
}

impl Replica {
    /// Runs at every pulse.
    pub(crate) fn review_brake(&mut self) {
        let (now, ours) = (self.now(), self.chain.final_header().requests_total);
        let is_behind = |id, theirs: u64, time: Duration| {
            let time = time + self.peers.round_trip(id).unwrap_or_default();
            let allowed = self.beat.rate.saturating_mul(time.as_millis() as u64) / 1000;
            self.is_leader() && ours.saturating_sub(theirs) > allowed
        };
        if let Some(Hold { straggler, since, .. }) = self.brake.hold {
            let pulse = self.peers.live_pulse(straggler, now);
            let needed =
                pulse.is_some_and(|pulse| is_behind(straggler, pulse.final_requests, ABREAST));
            if !needed || now - since >= HOLD_MAX {
                self.brake.hold = None;
                self.brake.sample_due = now + (now - since) * REST_FACTOR;
            }
        } else if now >= self.brake.sample_due {
            let peers = self.peers.live(now).map(|(id, pulse)| (pulse.final_requests, id));
            let foremost = peers.filter(|(theirs, id)| is_behind(*id, *theirs, BEHIND)).max();
            let bytes_cut = self.brake.bytes_cut;
            let sample = foremost.map(|(theirs, straggler)| Sample {
                at: now,
                straggler,
                theirs,
                ours,
                bytes_cut,
            });
            self.brake.sample_due = now + SAMPLE_INTERVAL;
            if let Some(straggler) = self.brake.judge(sample) {
                self.notice(Notice::Braking { straggler });
            }
        }
    }
}

impl Brake {
    /// No block is cut before this.
    pub(crate) fn due(&self) -> Duration {
        self.hold.as_ref().map_or(Duration::ZERO, |hold| hold.paid_at)
    }

    /// The size at which a block is closed, if that is `unbraked` otherwise.
    pub(crate) fn block_bytes_max(&self, unbraked: usize) -> usize {
        let braked = |hold: &Hold| hold.bytes_per_second * BLOCK_TIME.as_millis() as u64 / 1000 + 1;
        self.hold.as_ref().map_or(unbraked, |hold| unbraked.min(braked(hold) as usize))
    }

    /// Takes note of a block that was cut.
    pub(crate) fn charge(&mut self, now: Duration, bytes: usize) {
        self.bytes_cut += bytes as u64;
        if let Some(hold) = &mut self.hold {
            let cost = Duration::from_micros(bytes as u64 * 1_000_000 / hold.bytes_per_second);
            hold.paid_at = hold.paid_at.max(now.saturating_sub(BLOCK_TIME)) + cost;
        }
    }

    /// Takes the next sample, and returns the straggler if the brake goes on for it.
    fn judge(&mut self, sample: Option<Sample>) -> Option<ReplicaId> {
        let follows = |(last, next): (&Sample, Sample)| {
            last.straggler == next.straggler && last.theirs < next.theirs
        };
        if !self.samples.back().zip(sample).is_some_and(follows) {
            self.samples.clear();
        }
        let last = sample?;
        self.samples.push_back(last);
        if self.samples.len() < INTERVALS + 2 {
            return None;
        }
        self.samples.pop_front();
        let bytes_per_second = braked_pace(self.samples[0], last)?;
        self.samples.clear();
        let (straggler, now) = (last.straggler, last.at);
        self.hold = Some(Hold { straggler, since: now, bytes_per_second, paid_at: now });
        Some(straggler)
    }
}

/// Three quarters of the straggler's pace, in bytes a second. `None` if it gains without help, or is
/// too slow to be helped at half of the cluster's pace.
fn braked_pace(first: Sample, last: Sample) -> Option<u64> {
    let (theirs, ours) =
        (u128::from(last.theirs - first.theirs), u128::from(last.ours - first.ours));
    let percent = (100 * theirs).checked_div(ours)?;
    let wanted = (67..=110).contains(&percent);
    let bytes = u128::from(last.bytes_cut - first.bytes_cut) * percent * 3 / 400;
    let pace = (bytes * 1000 / (last.at - first.at).as_millis()) as u64;
    (wanted && pace > 0).then_some(pace)
}
