//! The gateway's part of spreading, and the carrier's.

use std::time::Duration;

use bytes::Bytes;
use kestrel_types::{ReplicaId, ReplicaMap, ReplicaSet, TokenBucket};

use super::plan::{FIRST_COPY_QUEUE_MAX, Follower, Plan, Queue, Queues, Way};
use crate::{
    average::Rate,
    context::Context,
    flow::time_for,
    interface::{Notice, SpreadStep},
    link_health::queued_peers,
    message::{Forward, Holders, LinkLoad, Message},
    placement::Map,
};

/// Copies cost messages and hashing. So nothing is spread while the gateways' bytes take less than this
/// part of the leader's link, of which each gateway has an equal share.
const UNSPREAD_PART: f64 = 0.5;
/// Nor is a burst that the leader's link sends in this time.
const UNSPREAD_BURST: Duration = Duration::from_millis(2);
/// The part of a link that batches and copies may take. Votes and packets' headers need the rest.
const LINK_PART: f64 = 0.8;
/// Under loss a thin link carries datagrams, whose headers and parity add a third. So more of it is left,
/// up to what those take at the most that the transport sends that way, in bytes a second.
const THIN_LINK_PART: f64 = 0.55;
const DATAGRAM_OVERHEAD_MAX: f64 = 15e6;
/// The leader's own gateway takes only this much of that, and leaves the rest to the blocks.
const LEADER_PART: f64 = 0.75;
/// Any other gateway forwards at no more than this part of it, since most messages need a first copy too.
const FORWARD_PART: f64 = 0.55;
/// If its link's capacity is not known, it forwards what a link of 1 Gbit/s can spread, in bytes a second,
const UNKNOWN_LINK_RATE: u64 = 55_000_000;
/// or this many times what it has forwarded for some seconds. So only a load that lasts finds out whether there is more.
const UNKNOWN_LINK_GAIN: f64 = 1.25;
/// A gateway that needs no other link yet claims one part in this many of what it forwards.
const IDLE_DEMAND_DIVISOR: u64 = 4;
/// The leader takes whatever no other link can, so its virtual queue needs a bound to drain in time.
const LEADER_QUEUE_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Spreader {
    map: Option<Map>,
    /// Followers would wait for its copies, so it sends and carries none while its link is [thin](crate::link_health).
    pub(crate) is_link_thin: bool,
    /// It is in debt while this gateway's bytes would take more than its share of the leader's link.
    unspread: TokenBucket,
    forwarded: Rate,
    /// The same, over a longer time.
    sustained: Rate<2000>,
    /// What carriers and the leader send for this gateway.
    offloaded: Rate,
    /// When each virtual queue will be empty.
    own_until: Duration,
    leader_until: Duration,
    carriers_until: ReplicaMap<Duration>,
}

impl Spreader {
    /// Runs at every heartbeat.
    pub(crate) fn review(&mut self, map: &Map) {
        self.map = Some(map.clone());
    }

    /// The bytes a second that this gateway can get to every replica, unless no other takes blocks.
    pub(crate) fn rate_max(&self, leads: bool, cx: &Context<'_>) -> Option<u64> {
        let takers = || cx.peers.live(cx.now).filter(|(id, _)| cx.peers.takes_blocks(*id, cx.now));
        takers().next()?;
        if !is_link_known(cx) {
            let probing = self.sustained.get(cx.now) as f64 * UNKNOWN_LINK_GAIN;
            return Some(UNKNOWN_LINK_RATE.max(probing as u64));
        }
        let own = self.load(leads, cx);
        let all = usable(cx) + takers().map(|(_, it)| share(&own, &it.link)).sum::<f64>();
        let first = usable(cx) * if leads { LEADER_PART } else { FORWARD_PART };
        Some(first.min(all / takers().count() as f64) as u64)
    }

    /// What the heartbeats say of this replica's link.
    pub(crate) fn load(&self, leads: bool, cx: &Context<'_>) -> LinkLoad {
        let (rate, forwarded) = (cx.uplink.capacity(cx.now), self.forwarded.get(cx.now));
        let used = cx.uplink.copies.get(cx.now) + if leads { 0 } else { forwarded };
        let spare = (usable(cx) as u64).saturating_sub(used);
        let queued = queued_peers(cx);
        let can_reach = |peer: &ReplicaId| is_open(*peer, cx) && !queued.contains(*peer);
        let open = cx.peers.others().filter(|_| !self.is_link_thin).filter(can_reach).collect();
        let demand = self.offloaded.get(cx.now) + forwarded / IDLE_DEMAND_DIVISOR;
        let others = cx.peers.live(cx.now).map(|(_, it)| it.link.demand);
        let demands = others.fold(demand, u64::saturating_add);
        LinkLoad { rate, full_at: cx.uplink.full_at(cx.now), spare, demand, demands, open }
    }

    /// Sends copies of a message for `leader` to those who have none, if that pays. Returns all its holders,
    /// of which the gateway is one unless it leads.
    pub(crate) fn spread(
        &mut self,
        Forward { bytes, holders, .. }: &Forward,
        leader: ReplicaId,
        cx: &mut Context<'_>,
    ) -> Holders {
        let (now, size, leads) = (cx.now, bytes.len() as u64, leader == cx.id());
        let part = if leads { LEADER_PART } else { 1.0 };
        let step = time_for(size, (usable(cx) * part) as u64);
        self.forwarded.add(size, now);
        self.sustained.add(size, now);
        if !leads {
            let most = self.own_until.max(now + FIRST_COPY_QUEUE_MAX + step);
            self.own_until = (self.own_until.max(now) + step).min(most);
        }
        if size == 0 || self.is_link_thin || !self.pays(size, leader, cx) {
            return *holders;
        }
        let own = Queue { length: self.own_until.saturating_sub(now), step };
        let followers = self.followers(leader, holders.replicas, cx);
        let plan = Plan::best(&followers, &self.queues(own, size, leader, cx));
        let sent = plan.copies.ids().len() as u64;
        self.offloaded.add(size * (followers.len() as u64 - sent), now);
        self.own_until = now + plan.queues.own.length;
        self.leader_until = now + plan.queues.leader.length.min(LEADER_QUEUE_MAX);
        self.carriers_until =
            plan.queues.carriers.iter().map(|(id, queue)| (id, now + queue.length)).collect();

        let mut replicas = if leads { holders.replicas } else { holders.replicas.with(cx.id()) };
        for (to, &onward) in plan.copies.iter() {
            replicas = onward.iter().fold(replicas.with(to), ReplicaSet::with);
            cx.uplink.copies.add(size, now);
            cx.send(to, Message::Copy { onward, bytes: bytes.clone() });
        }
        if sent > 0 {
            cx.notice(Notice::Spread { step: SpreadStep::Sent, bytes: sent * size });
        }
        Holders { replicas, late_ms: plan.lateness.as_millis().try_into().unwrap_or(u8::MAX) }
    }

    /// Passes on another gateway's copy, even beyond the link's window: a block already counts on it, and
    /// the next heartbeat stops the gateway. A follower behind a link that is stuck will ask the leader.
    pub(crate) fn carry(bytes: &Bytes, onward: ReplicaSet, cx: &mut Context<'_>) {
        for to in cx.peers.others().filter(|to| onward.contains(*to)) {
            if !cx.uplink.is_late(to) {
                cx.send(to, Message::Copy { onward: ReplicaSet::default(), bytes: bytes.clone() });
                cx.notice(Notice::Spread { step: SpreadStep::Carried, bytes: bytes.len() as u64 });
            }
        }
    }

    fn pays(&mut self, size: u64, leader: ReplicaId, cx: &Context<'_>) -> bool {
        let replicas = cx.peers.voters().len() as f64;
        let theirs = cx.peers.last_heartbeat(leader).map(|it| it.link.rate);
        let link = theirs.unwrap_or_else(|| cx.uplink.capacity(cx.now)) as f64;
        self.unspread.resize(link * UNSPREAD_PART / replicas, link * UNSPREAD_BURST.as_secs_f64());
        self.unspread.charge(cx.now, size as f64 * (replicas - 1.0));
        self.unspread.limit_debt(self.unspread.depth());
        self.unspread.left(cx.now) < 0.0
    }

    fn queues(&self, own: Queue, size: u64, leader: ReplicaId, cx: &Context<'_>) -> Queues {
        let (now, mine) = (cx.now, self.load(leader == cx.id(), cx));
        let queue = |id: ReplicaId, until: Duration| {
            let load = cx.peers.last_heartbeat(id).map_or(mine, |it| it.link);
            let step = time_for(size, share(&mine, &load) as u64);
            Queue { length: until.saturating_sub(now), step }
        };
        let carrier = |id| queue(id, self.carriers_until.get(id).copied().unwrap_or_default());
        let carriers = cx.peers.voters().map(carrier);
        Queues { own, leader: queue(leader, self.leader_until), carriers }
    }

    /// Those that take blocks and have no copy, nearest first. One that is catching up needs its link for that.
    fn followers(&self, leader: ReplicaId, holders: ReplicaSet, cx: &Context<'_>) -> Vec<Follower> {
        let (Some(map), me) = (&self.map, cx.id()) else { return Vec::new() };
        let reach = cx.peers.last_heartbeat(leader).map(|it| it.reach).unwrap_or_default();
        let follows = |id: &ReplicaId| match cx.peers.live_heartbeat(*id, cx.now) {
            Some(_) => cx.peers.takes_blocks(*id, cx.now),
            None => reach.contains(*id),
        };
        let mut ids = Vec::from_iter(
            cx.peers.others().filter(|id| !holders.with(leader).contains(*id)).filter(follows),
        );
        ids.sort_by_key(|id| map.delay(me, *id));
        // A detour holds up every member, which a mere assumption about the link does not justify.
        let detour_max = if is_link_known(cx) { Duration::MAX } else { cx.tuning.block_interval };
        let follower = |&id: &ReplicaId| {
            let through = |other| Some(map.delay(me, other)? + map.delay(other, id)?);
            let lateness = |other| Some(through(other)?.saturating_sub(through(leader)?));
            let carried = |&carrier: &ReplicaId| {
                cx.peers.live_heartbeat(carrier, cx.now).filter(|it| it.link.open.contains(id))?;
                Some((Way::Carrier(carrier), lateness(carrier).filter(|it| *it <= detour_max)?))
            };
            let direct = lateness(me).filter(|_| is_open(id, cx)).map(|late| (Way::Direct, late));
            Follower { id, ways: ids.iter().filter_map(carried).chain(direct).collect() }
        };
        ids.iter().map(follower).collect()
    }
}

/// Whether the link's capacity is configured or measured, and not merely assumed.
fn is_link_known(cx: &Context<'_>) -> bool {
    cx.tuning.link_bytes_per_second.is_some()
        || cx.uplink.capacity(cx.now) < cx.tuning.assumed_link_bytes_per_second
}

/// The bytes a second that batches and copies may take of this replica's link.
fn usable(cx: &Context<'_>) -> f64 {
    let rate = cx.uplink.capacity(cx.now) as f64;
    (rate - DATAGRAM_OVERHEAD_MAX).clamp(rate * THIN_LINK_PART, rate * LINK_PART)
}

/// This gateway's part of a link's spare capacity, which gateways share in proportion to their demands.
/// The link's owner may hear gateways that this one does not, and this one knows its own demand sooner.
fn share(own: &LinkLoad, link: &LinkLoad) -> f64 {
    link.spare as f64 * (own.demand as f64 + 1.0) / (own.demands.max(link.demands) as f64 + 1.0)
}

/// Whether a copy that is sent to `peer` now can be expected to arrive and to be used.
fn is_open(peer: ReplicaId, cx: &Context<'_>) -> bool {
    cx.peers.takes_blocks(peer, cx.now) && cx.has_room(peer)
}
