//! The brake: the leader slows ordering for a replica that is catching up and gains no ground.
//!
//! In a saturated cluster a replica that is as fast as the rest never closes a gap, and the cluster
//! stays one failure nearer to a stall. So the leader cuts blocks more slowly than that replica
//! replays them. Parcels then queue in their lanes, and the heaviest members wait.
//!
//! A replica that is simply slow must not set everybody's pace. So one that fell behind while it was
//! in touch must first show that it can keep up again. And the brake never takes away more than half
//! of the throughput, and is on for at most a tenth of the time.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{REPLICAS_MAX, ReplicaId};

use crate::{Notice, Replica};

/// A live replica is a straggler when it lacks this much time's worth of final requests, beyond the
/// round trip by which news of it is late,
const BEHIND: Duration = Duration::from_millis(500);
/// and is helped until it lacks only this much.
const ABREAST: Duration = Duration::from_millis(80);
/// A replica that is out of touch for this long has been away, and was not merely slow.
const AWAY: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// For a straggler that has been away, and has not been helped since.
const RETURNED: Trial = Trial { intervals: 3, percent_min: 67 };
/// For any other. A bad spell of its machine passes by itself, and if it goes on losing ground it
/// would only lose again what the brake won for it.
const SLIPPED: Trial = Trial { intervals: 30, percent_min: 95 };
/// At a higher share of the cluster's pace, a straggler gains without help.
const PERCENT_MAX: u128 = 110;
/// Long enough to gain, at a third more than the cluster's pace, all that lies between two snapshots.
const HOLD_MAX: Duration = Duration::from_secs(60);
/// The brake then rests this many times as long as it was on.
const REST_FACTOR: u32 = 9;
/// A braked block holds this much time's worth, so that a queue does not leave in clumps.
const BLOCK_TIME: Duration = Duration::from_millis(5);

/// What a straggler must show in order to be helped.
struct Trial {
    /// It is judged on this many. It must have moved in each and in the one before, so that the time
    /// it took to boot or to fetch a snapshot does not count as slow replay.
    intervals: usize,
    /// The least share of the cluster's pace.
    percent_min: u128,
}

#[derive(Default)]
pub(crate) struct Brake {
    /// By id. Followers keep them too, since any may lead next.
    peers: [Watched; REPLICAS_MAX],
    sample_due: Duration,
    hold: Option<Hold>,
    bytes_cut: u64,
}

#[derive(Default)]
struct Watched {
    live_at: Duration,
    /// It has been away, and neither abreast nor helped since.
    has_returned: bool,
    /// Taken while it straggled. It moved between any two of them.
    samples: VecDeque<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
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
        let now = self.now();
        for (id, _) in self.peers.live(now) {
            let straggles = self.final_if_behind(id, BEHIND).is_some();
            let peer = &mut self.brake.peers[id.index()];
            peer.has_returned = straggles && (peer.has_returned || now - peer.live_at >= AWAY);
            peer.live_at = now;
        }
        if let Some(Hold { straggler, since, .. }) = self.brake.hold {
            let needed = self.is_leader() && self.final_if_behind(straggler, ABREAST).is_some();
            if !needed || now - since >= HOLD_MAX {
                self.brake.hold = None;
                self.brake.sample_due = now + (now - since) * REST_FACTOR;
            }
        } else if now >= self.brake.sample_due {
            self.brake.sample_due = now + SAMPLE_INTERVAL;
            self.judge_stragglers();
        }
    }

    /// Samples each straggler, and brakes for the fastest of those that pass their trials.
    fn judge_stragglers(&mut self) {
        let (now, ours) = (self.now(), self.chain.final_header().requests_total);
        let others = self.peers.others();
        let judge = |id: ReplicaId| {
            let theirs = self.final_if_behind(id, BEHIND).filter(|_| self.is_leader());
            let bytes_cut = self.brake.bytes_cut;
            let sample = theirs.map(|theirs| Sample { at: now, theirs, ours, bytes_cut });
            Some((self.brake.peers[id.index()].judge(sample)?, id))
        };
        let Some((bytes_per_second, straggler)) = others.filter_map(judge).max() else { return };
        self.brake.peers.iter_mut().for_each(|peer| peer.samples.clear());
        self.brake.peers[straggler.index()].has_returned = false;
        self.brake.hold = Some(Hold { straggler, since: now, bytes_per_second, paid_at: now });
        self.notice(Notice::Braking { straggler });
    }

    /// The requests that are final at a live peer, if it lacks more than `time`'s worth.
    fn final_if_behind(&self, id: ReplicaId, time: Duration) -> Option<u64> {
        let theirs = self.peers.live_pulse(id, self.now())?.final_requests;
        let time = time + self.peers.round_trip(id).unwrap_or_default();
        let allowed = self.beat.rate.saturating_mul(time.as_millis() as u64) / 1000;
        let lacking = self.chain.final_header().requests_total.saturating_sub(theirs);
        (lacking > allowed).then_some(theirs)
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
}

impl Watched {
    /// Takes the next sample, which is `None` unless the peer straggles. If it is to be helped,
    /// returns three quarters of its pace, in bytes a second.
    fn judge(&mut self, sample: Option<Sample>) -> Option<u64> {
        if self.samples.back().zip(sample).is_none_or(|(last, next)| last.theirs >= next.theirs) {
            self.samples.clear();
        }
        let (last, trial) = (sample?, if self.has_returned { RETURNED } else { SLIPPED });
        self.samples.push_back(last);
        self.samples.drain(..self.samples.len().checked_sub(trial.intervals + 2)? + 1);
        let first = self.samples[0];
        let (theirs, ours) =
            (u128::from(last.theirs - first.theirs), u128::from(last.ours - first.ours));
        let percent = (100 * theirs).checked_div(ours)?;
        let bytes = u128::from(last.bytes_cut - first.bytes_cut) * percent * 3 / 400;
        let pace = (bytes * 1000 / (last.at - first.at).as_millis()) as u64;
        ((trial.percent_min..=PERCENT_MAX).contains(&percent) && pace > 0).then_some(pace)
    }
}
