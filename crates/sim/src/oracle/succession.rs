//! How late a change of leader may make a hold. By docs/guarantees.md, the new leader counts all the time since
//! its predecessor's last block reached it.

use std::time::Duration;

use kestrel_replica::Clock;
use kestrel_types::{Block, Height, ReplicaId, Term};

use super::time::{ROUNDING, drift_in};
use crate::{
    event_queue::Moment,
    rng::us,
    violation::{Checked, ensure},
    world::World,
};

/// What a leader counts of a time in which it was not in touch with a majority, if the dates do not show it.
const UNSEEN_MAX: Duration = Duration::from_secs(10);

/// The replica is asked whether it is in touch only once its last block is this old, which spares most turns that work.
const ASKED_AFTER: Duration = Duration::from_secs(1);

/// What a process has appended to its log.
#[derive(Default)]
pub(crate) struct Appended {
    end: Height,
    /// The term of the last block with times, when that block came, and what the replica need not have counted by then.
    stamp: Option<(Term, Moment, Duration)>,
    /// For how long it has heard a majority of agreeing clocks since that block, and its last turn if it did then.
    in_touch: (Duration, Option<Moment>),
}

impl World {
    /// Runs before each turn of a voter's own thread.
    pub(crate) fn note_contact(&mut self, replica: ReplicaId, clock: Clock) {
        let (now, process) = (self.now(), self.process(replica));
        let Appended { stamp, in_touch: (total, last), .. } = &mut process.appended;
        if stamp.is_some_and(|(_, came, _)| now >= came + ASKED_AFTER) {
            let turn = process.node.replica.status(clock).date.clocks.map(|_| now);
            *total += std::mem::replace(last, turn)
                .zip(turn)
                .map_or(Duration::ZERO, |(last, now)| now - last);
        }
    }

    /// The replica appends a block to its log.
    pub(super) fn check_succession(&mut self, replica: ReplicaId, block: &Block) -> Checked {
        let (now, clock, id) = (self.now(), &self.machine(replica).raw, block.id);
        let (lost, gains) = (self.uncounted(replica), clock.gain.is_some());
        let process = self.process(replica);
        let Appended { end, stamp, in_touch } = &mut process.appended;
        if std::mem::replace(end, id.height).next() != id.height {
            *stamp = None;
        }
        let Some(times) = block.times() else { return Ok(()) };
        let (in_touch, _) = std::mem::take(in_touch);
        let Some((term, came, lost_before)) = stamp.replace((id.term, now, lost)) else {
            return Ok(());
        };
        if term == id.term || process.led != Some(id.term) || gains {
            return Ok(());
        }
        let age = self.lifetimes.cut_at(id).saturating_sub(came + lost.saturating_sub(lost_before));
        let counted = us(times.elapsed_us);
        // While the date is ahead of a majority's clocks, voters can account for little of the time out of touch.
        let is_behind = |id: &ReplicaId| self.machine(*id).wall.read(self.true_time()) < times.time;
        let is_ahead = self.voters().iter().filter(is_behind).count() >= self.voters().quorum();
        let was_set_back = self.machines.iter().any(|it| it.wall.was_ever_wrong());
        let seen = in_touch.saturating_sub(lost.saturating_sub(lost_before));
        let age = if is_ahead && was_set_back { age.min(seen + UNSEEN_MAX) } else { age };
        ensure!(
            counted + drift_in(age) + ROUNDING >= age,
            OnTime,
            "new leader {replica} counts {counted:?} in {id:?}, and has had the last block for {age:?}"
        );
        Ok(())
    }
}
