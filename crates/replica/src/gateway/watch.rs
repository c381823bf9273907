//! Watch: what this gateway sees of its leader's work. Its heartbeats report that, and the leader is
//! [judged](crate::leader) by all gateways' reports together.
//!
//! A late batch shows little by itself, since under overload batches wait in the leader's queue on purpose.
//! So a gateway that sees anything late sends a barrier as a *probe*. A barrier passes that queue, and flow
//! control keeps the rest of its way short under any load. No member can therefore make a probe late.
//!
//! One gateway whose probe is late may be at fault itself. So all others, idle or not, then probe too, and pad
//! their probes beyond one packet.

use std::time::Duration;

use kestrel_types::Term;

use super::forward::Forwarder;
use crate::{context::Context, health::Health, log::Chain, message::Wait};

/// Work is late after this long, besides two of the longest round trips and what the workers' lag explains.
const LATE_AFTER: Duration = Duration::from_millis(200);
/// A longer round trip to the leader may be the very queue for which it should make way.
const LEADER_ROUND_TRIP_MAX: Duration = Duration::from_millis(100);
/// The time between two probes, while they are on time.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A leader whose link is full is heard in bursts. The watch outlasts a loss of touch of up to this long.
const GAP_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Watch {
    term: Option<Term>,
    /// When this replica was last in touch with that term's leader.
    in_touch_at: Duration,
    /// Runs until all batches below its number are final.
    batches: Stopwatch,
    /// Runs until anything from its number on is final, and the leader has all before that.
    probe: Stopwatch,
    probe_due: Duration,
}

/// Times one sample after another.
#[derive(Default)]
struct Stopwatch {
    /// The forwarder's next number when the sample began, and that moment.
    running: Option<(u64, Duration)>,
    /// How long the last sample took.
    last: Duration,
}

impl Stopwatch {
    /// Ends the sample if it is done. Returns the longer of the last sample and the present one.
    fn read(&mut self, now: Duration, is_done: impl Fn(u64) -> bool) -> Duration {
        if let Some((_, since)) = self.running.take_if(|(number, _)| is_done(*number)) {
            self.last = now - since;
        }
        self.running.map_or(self.last, |(_, since)| self.last.max(now - since))
    }
}

impl Watch {
    /// Runs at every heartbeat, with the present term if this replica leads or is in touch with the leader.
    pub(crate) fn review(
        &mut self,
        term: Option<Term>,
        forwarder: &mut Forwarder,
        chain: &Chain,
        health: &Health,
        cx: &Context<'_>,
    ) -> Wait {
        if term.is_none() && self.term.is_some() && cx.now - self.in_touch_at <= GAP_MAX {
            return health.wait;
        }
        if term.is_none() || term != self.term {
            *self = Self { term, in_touch_at: cx.now, ..Self::default() };
            forwarder.pad_barriers(false);
            return Wait::Idle;
        }
        let (now, peers) = (cx.now, cx.peers);
        self.in_touch_at = now;
        let limit = LATE_AFTER + 2 * (longest_round_trip(cx) + health.slack() + peers.stretch());

        let oldest = forwarder.oldest_batch();
        let is_queued = self.batches.read(now, |end| oldest.is_none_or(|it| it >= end)) > limit;
        match oldest {
            Some(_) => _ = self.batches.running.get_or_insert((forwarder.next_number(), now)),
            None => self.batches = Stopwatch::default(),
        }

        let is_held_up = self.probe.read(now, |number| forwarder.has_passed(number)) > limit;
        let is_block_late = chain.waiting_since().is_some_and(|since| now - since > limit);
        let is_doubted = peers.live(now).any(|(_, it)| it.wait == Wait::InPipeline);
        let is_due = (is_queued || is_block_late || is_doubted) && self.probe_due <= now;
        if self.probe.running.is_none() && (is_held_up || is_due) {
            self.probe.running = Some((forwarder.barrier(), now));
            self.probe_due = now + PROBE_INTERVAL;
        }
        forwarder.pad_barriers(is_doubted && self.probe.running.is_some());

        match oldest {
            _ if is_held_up => Wait::InPipeline,
            Some(_) if is_queued => Wait::InQueue,
            Some(_) => Wait::Short,
            None => Wait::Idle,
        }
    }
}

/// The way to the leader counts in full only if there is no other to compare it with.
fn longest_round_trip(cx: &Context<'_>) -> Duration {
    let longest = cx.peers.longest_round_trip(cx.now);
    let followers = cx.peers.live(cx.now).filter(|(_, it)| it.leads.is_none());
    let others = followers.map(|(id, _)| cx.peers.round_trip_or_far(id)).max();
    others.map_or(longest, |others| longest.min((2 * others).max(LEADER_ROUND_TRIP_MAX)))
}
