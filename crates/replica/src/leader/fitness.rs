//! Whether the leader is fit to lead. It is not, once **most gateways have waited too long for a while,
//! and another leader could do better**.
//!
//! The gateways [say](crate::message::Wait) where their work waits.
//!
//! | It waits | That counts against the leader | As with |
//! |---|---|---|
//! | in the pipeline | unless the workers of a majority lag, most links are as full as its own, or it is still sending a large block | lost or trickling blocks or batches, a hung thread, followers that cannot certify |
//! | in the leader's queue | only if the followers are half idle, and it lags far more or has half their executor or link | a slow uplink or executor, but no overload of the whole cluster |
//!
//! The fault must last, unless the peers have already found the leader's [link](crate::link_health) thin.
//!
//! One gateway is no majority, and a member can lengthen only the queue. Some faults of all replicas still look
//! like a fault of the leader, so one that has done no better than its predecessors gets three times as long
//! for each of them, or only once if its own link is narrow.

use std::time::Duration;

use kestrel_types::{ReplicaId, ReplicaSet};

use crate::{
    average::Rate,
    context::Context,
    health::{Health, are_most_late},
    log::Chain,
    message::{Forward, Heartbeat, Wait},
};

/// How long the gateways must have waited. The backlog of an election or a pause is gone sooner.
const UNFIT_AFTER: Duration = Duration::from_secs(2);
const TRIPLINGS_MAX: usize = 6;
/// A leader that has served most gateways on time for this long has shown that the fault lay with its predecessors.
const PROVEN_AFTER: Duration = Duration::from_secs(10);
/// A replica with more lag than this is held up by its own workers.
const LAG_MAX: Duration = Duration::from_millis(60);
/// Another leader must promise this many times the throughput. Measurements differ by less.
const ADVANTAGE: u64 = 2;
/// Or this many times the link's rate, of which headers, parity and votes may take a third.
const LINK_ADVANTAGE: u64 = 3;
/// Full links explain no longer wait for a block or a batch than this.
const LINK_QUEUE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Fitness {
    /// The transfers that the leader orders.
    ordered: Rate,
    /// For how long it has been at fault, less the time since in which it was not.
    at_fault_for: Duration,
    /// For how long it has served most gateways on time. It stays once it has reached [`PROVEN_AFTER`].
    sound_for: Duration,
    /// When more than a packet of batches last came from another gateway.
    received_at: Duration,
}

impl Fitness {
    pub(super) fn on_cut(&mut self, transfers: u64, now: Duration) {
        self.ordered.add(transfers, now);
    }

    pub(crate) fn on_forward(&mut self, message: &Forward, cx: &Context<'_>) {
        if message.first.replica != cx.id() && message.size() > Forward::PACKET_BYTES as u64 {
            self.received_at = cx.now;
        }
    }

    /// Runs at every heartbeat, `elapsed` after the last. `is_full` says whether the leader refuses
    /// batches. Returns whether it is unfit.
    pub(super) fn review(
        &mut self,
        elapsed: Duration,
        is_full: bool,
        chain: &Chain,
        health: &Health,
        cx: &Context<'_>,
    ) -> bool {
        self.at_fault_for = match self.is_at_fault(is_full, chain, health, cx) {
            true => self.at_fault_for + elapsed,
            false => self.at_fault_for.saturating_sub(elapsed),
        };
        let is_proven = self.sound_for >= PROVEN_AFTER;
        self.sound_for = match is_proven || !are_most_late(cx) {
            true => self.sound_for + elapsed,
            false => Duration::ZERO,
        };
        let triplings_max = if has_narrow_link(cx) { 1 } else { TRIPLINGS_MAX };
        let predecessors = if is_proven { 0 } else { health.exits.unfit().min(triplings_max) };
        let is_plain = predecessors == 0 && health.link.is_confirmed_thin() && are_most_late(cx);
        is_plain || self.at_fault_for >= UNFIT_AFTER * 3u32.pow(predecessors as u32)
    }

    fn is_at_fault(&self, is_full: bool, chain: &Chain, health: &Health, cx: &Context<'_>) -> bool {
        let term = chain.end().term;
        // A gateway that has only just lost touch still reports its wait.
        let follows =
            |it: &&Heartbeat| it.follows == Some(term) || it.term == term && it.wait != Wait::Idle;
        let followers = Vec::from_iter(cx.peers.live(cx.now).map(|(_, it)| it).filter(follows));
        let is_bottleneck = self.is_bottleneck(&followers, chain, health, cx);
        // A full queue that moves refuses probes too.
        let is_overloaded = (is_full && !is_bottleneck && self.ordered.get(cx.now) > 0)
            || (cx.now < cx.uplink.large_until() && !is_bottleneck)
            || (cx.now - self.received_at < LINK_QUEUE_MAX && are_all_links_full(chain, cx));
        if followers.is_empty() || is_overloaded || prompt_voters(health, cx).len() < cx.quorum() {
            return false;
        }
        let complaint = |(wait, lag)| match wait {
            Wait::Idle if is_bottleneck => None,
            Wait::Idle | Wait::Short => Some(false),
            Wait::InQueue => Some(is_bottleneck && lag <= LAG_MAX),
            Wait::InPipeline => Some(lag <= LAG_MAX),
        };
        let theirs = followers.iter().map(|it| complaint((it.wait, it.lag)));
        let all = theirs.clone().chain([complaint((health.wait, health.lag()))]).flatten();
        // The leader's own gateway sees no fault of the network, and so must not cancel a lone follower's word.
        2 * all.clone().filter(|it| *it).count() > all.count()
            || theirs.into_iter().all(|it| it == Some(true))
    }

    /// Whether the median follower's executor could do far more than the leader orders.
    pub(super) fn are_followers_half_idle(&self, cx: &Context<'_>) -> bool {
        let rates = || cx.peers.live(cx.now).map(|(_, it)| it.capacity.mean_rate / ADVANTAGE);
        2 * rates().filter(|rate| *rate > self.ordered.get(cx.now)).count() > rates().count()
    }

    /// Whether the median follower, if it led, would order far more than this leader does.
    fn is_bottleneck(
        &self,
        followers: &[&Heartbeat],
        chain: &Chain,
        health: &Health,
        cx: &Context<'_>,
    ) -> bool {
        let most_exceed = |own: u64, theirs: fn(&Heartbeat) -> u64| {
            2 * followers.iter().filter(|it| theirs(it) > own).count() > followers.len()
        };
        self.are_followers_half_idle(cx)
            && (health.is_slow(cx.now)
                || most_exceed(chain.execution().peak(), |it| it.capacity.mean_rate / ADVANTAGE)
                || most_exceed(cx.uplink.throughput_max(cx.now), |it| {
                    it.link.rate / LINK_ADVANTAGE
                }))
    }
}

/// Whether the leader's link has lately been full, and half of its peers' promise far more. Its
/// predecessors' failures then do not show that all replicas share the fault.
fn has_narrow_link(cx: &Context<'_>) -> bool {
    let Some(own) = cx.uplink.full_at(cx.now) else { return false };
    let links = || cx.peers.live(cx.now).map(|(_, it)| it.link);
    let wider = links().filter(|it| it.full_at.unwrap_or(it.rate) / LINK_ADVANTAGE > own);
    2 * wider.count() >= links().count().max(1)
}

/// Whether a follower's link has lately been full at far less than the leader's delivers.
pub(super) fn is_too_narrow_to_lead(follower: ReplicaId, cx: &Context<'_>) -> bool {
    let (delivered, _) = cx.uplink.delivery(cx.now);
    let full_at = cx.peers.last_heartbeat(follower).and_then(|it| it.link.full_at);
    full_at.is_some_and(|rate| rate < delivered / LINK_ADVANTAGE)
}

/// Whether blocks still become final, and half of the peers' links have filled without beating the leader's.
/// Those that catch up count, since a thin leader leaves its fast followers behind too.
fn are_all_links_full(chain: &Chain, cx: &Context<'_>) -> bool {
    let own = cx.uplink.full_at(cx.now).unwrap_or(u64::MAX);
    let links = || cx.peers.live(cx.now).map(|(_, it)| it.link);
    let alike = links().filter_map(|it| it.full_at).filter(|it| it / LINK_ADVANTAGE < own);
    2 * alike.count() >= links().count()
        && chain.waiting_since().is_none_or(|since| cx.now - since < LINK_QUEUE_MAX)
}

/// The voters whose workers are not known to lag. Another leader may reach some that this one does not.
fn prompt_voters(health: &Health, cx: &Context<'_>) -> ReplicaSet {
    let is_prompt = |id: &ReplicaId| match cx.peers.live_heartbeat(*id, cx.now) {
        _ if *id == cx.id() => health.lag() <= LAG_MAX,
        Some(heartbeat) => heartbeat.lag <= LAG_MAX,
        None => cx.peers.live(cx.now).any(|(_, it)| it.reach.contains(*id)),
    };
    cx.peers.voters().iter().filter(is_prompt).collect()
}
