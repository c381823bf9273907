//! Whether this replica's own link has become too thin for the load.
//!
//! One end of a link cannot tell whose fault a queue is. But each heartbeat names the peers to which its sender's
//! links are [open](crate::message::LinkLoad::open). So a replica is at fault if **most peers single it out, and
//! its link carries less than it did**, in either direction. A file, a flood or a backlog fills a link too, but
//! then that carries more than before, and another replica would fare no better with it.

use std::time::Duration;

use kestrel_types::{ReplicaId, ReplicaSet};

use crate::{
    context::Context,
    message::{Heartbeat, Standing},
};

/// A link has a standing queue if its last round trips all took this much longer than usual.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(40);
/// Or if a mark is this much late. A router that queues each connection by itself delays no heartbeat.
const MARK_DELAY_MIN: Duration = Duration::from_millis(120);
/// After a pause or an outage, the peers' word is out of date for a round trip. So it must hold for this long, unless
/// the replica sees the queue itself.
const CONFIRMED_AFTER: Duration = Duration::from_millis(300);
/// TCP empties the queue whenever it backs off, and so do members that leave. So the verdict stands for this long.
const HELD_FOR: Duration = Duration::from_secs(2);
/// If the link is still thin when members return within this time, it is held to what it carried before.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
/// The blocks that a peer has pulled may fill the link for this long. No mark counts them.
const PULL_LASTS_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LinkHealth {
    /// For how long the link has been at fault, less the time since in which it was not.
    at_fault_for: Duration,
    thin_until: Duration,
    /// The bytes a second that the link used to deliver, before it was found thin.
    usual_rate: u64,
    pulled_until: Duration,
}

impl LinkHealth {
    /// Runs at every heartbeat, `elapsed` after the last. `lacks_blocks` says whether blocks that the others have
    /// certified are overdue here, and `is_excused` whether the replica's own state explains its peers' word.
    pub(crate) fn review(
        &mut self,
        elapsed: Duration,
        lacks_blocks: bool,
        is_excused: bool,
        cx: &Context<'_>,
    ) {
        let (rate, proven) = cx.uplink.delivery(cx.now);
        let earlier = if cx.now < self.thin_until + RELAPSE_WITHIN { self.usual_rate } else { 0 };
        let usual_rate = proven.max(earlier).min(cx.uplink.capacity_max());
        // A gateway that still paces itself to the thin link would hold back the members who return.
        if self.is_thin(cx.now) && cx.uplink.capacity(cx.now) < self.usual_rate {
            self.thin_until = cx.now + HELD_FOR;
        }
        let carries_less = cx.now >= self.pulled_until && (lacks_blocks || rate < usual_rate);
        if is_excused || !carries_less || !is_singled_out(cx) {
            self.at_fault_for = self.at_fault_for.saturating_sub(elapsed);
            return;
        }
        self.at_fault_for = HELD_FOR.min(self.at_fault_for + elapsed);
        if self.at_fault_for >= CONFIRMED_AFTER
            || are_nearly_all(all_queued(cx).len(), cx.peers.reach(cx.now).len())
        {
            (self.thin_until, self.usual_rate) = (cx.now + HELD_FOR, usual_rate);
        }
    }

    /// A peer that catches up has asked for blocks.
    pub(crate) fn on_pull(&mut self, now: Duration) {
        self.pulled_until = now + PULL_LASTS_FOR;
    }

    /// Whether members and the peers' copies should avoid this replica.
    pub(crate) fn is_thin(&self, now: Duration) -> bool {
        now < self.thin_until
    }

    /// Whether the evidence has also lasted, as it must to move the lead.
    pub(crate) fn is_confirmed_thin(&self) -> bool {
        self.at_fault_for >= CONFIRMED_AFTER
    }
}

/// The few peers whose links have a standing queue. If most have one, it is at this replica's end or everywhere.
pub(crate) fn queued_peers(cx: &Context<'_>) -> ReplicaSet {
    let queued = all_queued(cx);
    if 2 * queued.len() > cx.peers.reach(cx.now).len() { ReplicaSet::default() } else { queued }
}

fn all_queued(cx: &Context<'_>) -> ReplicaSet {
    let is_queued = |id: &ReplicaId| {
        let mark_delay = cx.uplink.unconfirmed_for(*id, cx.now);
        cx.peers.standing_queue_time(*id) >= QUEUE_TIME_MIN
            || mark_delay >= cx.peers.round_trip_or_far(*id) + MARK_DELAY_MIN
    };
    cx.peers.reach(cx.now).iter().filter(is_queued).collect()
}

/// Busy machines delay some of their links at random, so a bare majority of links would show little.
fn are_nearly_all(count: usize, of: usize) -> bool {
    2 * count > of && count + 1 >= of
}

/// Whether most peers say that their link to this replica is closed, and that nearly all their others are open.
fn is_singled_out(cx: &Context<'_>) -> bool {
    let voters = || cx.peers.live(cx.now).filter(|(_, it)| it.standing == Standing::Active);
    let blames = |(witness, heartbeat): &(ReplicaId, &Heartbeat)| {
        let others = || voters().map(|(id, _)| id).filter(|id| id != witness);
        let open = others().filter(|id| heartbeat.link.open.contains(*id));
        !heartbeat.link.open.contains(cx.id()) && are_nearly_all(open.count(), others().count())
    };
    2 * voters().filter(blames).count() > voters().count()
}
