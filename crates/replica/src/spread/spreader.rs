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
    message::{Holders, LinkLoad, Message, Standing},
    placement::Map,
};

/// Copies cost messages and hashing. So nothing is spread while the gateways' bytes take less than this
/// part of the leader's link, of which each gateway has an equal share.
const UNSPREAD_PART: f64 = 0.5;
/// Nor is a burst that the leader's link sends in this time.
const UNSPREAD_BURST: Duration = Duration::from_millis(2);
/// The part of a link that batches and copies may take. Votes, headers and parity need the rest.
const LINK_PERCENT: u64 = 80;
/// The leader's own gateway leaves more, for the blocks.
const LEADER_LINK_PERCENT: u64 = 60;
/// The leader takes whatever no other link can, so its virtual queue needs a bound to drain in time.
const LEADER_QUEUE_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Spreader {
    map: Option<Map>,
    /// It is in debt while this gateway's bytes would take more than its share of the leader's link.
    unspread: TokenBucket,
    forwarded: Rate,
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

    /// What the heartbeats say of this replica's link.
    pub(crate) fn load(&self, leads: bool, cx: &Context<'_>) -> LinkLoad {
        let (rate, forwarded) = (cx.uplink.capacity(cx.now), self.forwarded.get(cx.now));
        let used = cx.uplink.copies.get(cx.now) + if leads { 0 } else { forwarded };
        let spare = (rate * LINK_PERCENT / 100).saturating_sub(used);
        let open = cx.peers.others().filter(|peer| is_open(*peer, cx)).collect();
        LinkLoad { rate, spare, forwarded, open }
    }

    /// Sends the copies of bytes that are being forwarded to `leader`, if that pays. The gateway counts
    /// as one of their holders, unless it leads.
    pub(crate) fn spread(
        &mut self,
        bytes: &Bytes,
        leader: ReplicaId,
        cx: &mut Context<'_>,
    ) -> Holders {
        let (now, size, leads) = (cx.now, bytes.len() as u64, leader == cx.id());
        let percent = if leads { LEADER_LINK_PERCENT } else { LINK_PERCENT };
        let step = time_for(size, cx.uplink.capacity(now) * percent / 100);
        self.forwarded.add(size, now);
        if !leads {
            self.own_until = (self.own_until.max(now) + step).min(now + FIRST_COPY_QUEUE_MAX);
        }
        if size == 0 || !self.pays(size, leader, cx) {
            return Holders::default();
        }
        let own = Queue { length: self.own_until.saturating_sub(now), step };
        let plan = Plan::best(&self.followers(leader, cx), &self.queues(own, size, leader, cx));
        self.own_until = now + plan.queues.own.length;
        self.leader_until = now + plan.queues.leader.length.min(LEADER_QUEUE_MAX);
        self.carriers_until =
            plan.queues.carriers.iter().map(|(id, queue)| (id, now + queue.length)).collect();

        let mut replicas = ReplicaSet::from_iter((!leads).then(|| cx.id()));
        for (to, &onward) in plan.copies.iter() {
            replicas = onward.iter().fold(replicas.with(to), ReplicaSet::with);
            cx.uplink.copies.add(size, now);
            cx.send(to, Message::Copy { onward, bytes: bytes.clone() });
        }
        if let sent @ 1.. = plan.copies.ids().len() as u64 {
            cx.notice(Notice::Spread { step: SpreadStep::Sent, bytes: sent * size });
        }
        Holders { replicas, late_ms: plan.lateness.as_millis().try_into().unwrap_or(u8::MAX) }
    }

    /// Passes on another gateway's copy. A follower whose link has no room for it will ask the leader.
    pub(crate) fn carry(bytes: &Bytes, onward: ReplicaSet, cx: &mut Context<'_>) {
        for to in cx.peers.others().filter(|to| onward.contains(*to)) {
            if cx.has_room(to) {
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

    /// The busy gateways share each link's spare capacity, in proportion to what they forward.
    fn queues(&self, own: Queue, size: u64, leader: ReplicaId, cx: &Context<'_>) -> Queues {
        let (now, mine) = (cx.now, self.load(leader == cx.id(), cx));
        let others: f64 = cx.peers.live(now).map(|(_, it)| it.link.forwarded as f64).sum();
        let share = mine.forwarded as f64 / (mine.forwarded as f64 + others);
        let queue = |id: ReplicaId, until: Duration| {
            let load = cx.peers.last_heartbeat(id).map_or(mine, |it| it.link);
            let step = time_for(size, (load.spare as f64 * share) as u64);
            Queue { length: until.saturating_sub(now), step }
        };
        let carrier = |id| queue(id, self.carriers_until.get(id).copied().unwrap_or_default());
        let carriers = cx.peers.voters().map(carrier);
        Queues { own, leader: queue(leader, self.leader_until), carriers }
    }

    /// Those that the leader sends blocks to, nearest first. One that is catching up needs its link for that.
    fn followers(&self, leader: ReplicaId, cx: &Context<'_>) -> Vec<Follower> {
        let (Some(map), me) = (&self.map, cx.id()) else { return Vec::new() };
        let reach = cx.peers.last_heartbeat(leader).map(|it| it.reach).unwrap_or_default();
        let follows = |id: &ReplicaId| match cx.peers.live_heartbeat(*id, cx.now) {
            Some(_) => cx.peers.takes_blocks(*id, cx.now),
            None => reach.contains(*id),
        };
        let mut ids = Vec::from_iter(cx.peers.others().filter(|id| *id != leader).filter(follows));
        ids.sort_by_key(|id| map.delay(me, *id));
        let follower = |&id: &ReplicaId| {
            let through = |other| Some(map.delay(me, other)? + map.delay(other, id)?);
            let lateness = |other| Some(through(other)?.saturating_sub(through(leader)?));
            let carried = |&carrier: &ReplicaId| {
                cx.peers.live_heartbeat(carrier, cx.now).filter(|it| it.link.open.contains(id))?;
                Some((Way::Carrier(carrier), lateness(carrier)?))
            };
            let direct = lateness(me).filter(|_| is_open(id, cx)).map(|late| (Way::Direct, late));
            Follower { id, ways: ids.iter().filter_map(carried).chain(direct).collect() }
        };
        ids.iter().map(follower).collect()
    }
}

/// Whether a copy that is sent to `peer` now can be expected to arrive and to be used.
fn is_open(peer: ReplicaId, cx: &Context<'_>) -> bool {
    cx.peers.takes_blocks(peer, cx.now) && cx.has_room(peer)
}
