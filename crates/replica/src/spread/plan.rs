//! Chooses whose link takes one message's bytes to each follower.
//!
//! The gateway may send a copy itself, or have a follower that gets one pass it on as a *carrier*, or leave
//! the bytes to the leader's block. It keeps a virtual queue for what it has put on each of those links, and
//! joins the shortest, counting a detour as part of the queue. So the load follows the links' spare capacity.

use std::time::Duration;

use kestrel_types::{ReplicaId, ReplicaMap, ReplicaSet};

/// Copies skip the leader's fair queue, and would hold up votes and light members. So none joins a queue that
/// it would make longer than this, and the excess of a flood waits at the leader.
const QUEUE_MAX: Duration = Duration::from_millis(12);
/// A message's first copy may make it this long, since carriers can turn that one into all the others.
pub(super) const FIRST_COPY_QUEUE_MAX: Duration = Duration::from_millis(24);
/// Both are longer by this many copies of the message. Members whose credit has run out send full batches,
/// so if those were not spread, a backlog on a thin link would never drain.
const QUEUED_COPIES_MAX: u32 = 5;
/// But by no more than this. Copies leave all at once, and a leader whose heartbeats waited longer would be unseated.
const QUEUED_COPIES_TIME_MAX: Duration = Duration::from_millis(100);
/// A gateway uses its own link until that has this much more queue than another's. A second hop can fail too.
const HOP_PENALTY: Duration = Duration::from_millis(4);

/// How the bytes reach one follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Direct,
    Carrier(ReplicaId),
    InBlock,
}

/// A virtual queue.
#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub(super) length: Duration,
    /// What one copy of the message adds.
    pub(super) step: Duration,
}

impl Queue {
    fn with_copy(self) -> Duration {
        self.length + self.step
    }
}

#[derive(Clone)]
pub(super) struct Queues {
    pub(super) own: Queue,
    pub(super) leader: Queue,
    pub(super) carriers: ReplicaMap<Queue>,
}

/// A replica that needs the bytes.
pub(super) struct Follower {
    pub(super) id: ReplicaId,
    /// The ways that are open besides the block, each with how much later than the block a copy arrives.
    pub(super) ways: Vec<(Way, Duration)>,
}

pub(super) struct Plan {
    /// Who gets a copy from the gateway, and whom each of those passes it on to.
    pub(super) copies: ReplicaMap<ReplicaSet>,
    /// The most by which a copy arrives after the block.
    pub(super) lateness: Duration,
    /// With this message in them.
    pub(super) queues: Queues,
    cost: Duration,
}

impl Plan {
    /// The choice of the first carrier matters most, so each is tried.
    pub(super) fn best(followers: &[Follower], queues: &Queues) -> Self {
        let plans = followers.iter().map(|first| {
            let rest = followers.iter().filter(|it| it.id != first.id);
            Self::greedy([first].into_iter().chain(rest), queues.clone())
        });
        let best = plans.min_by_key(|plan| plan.cost);
        best.unwrap_or_else(|| Self::greedy(followers.iter(), queues.clone()))
    }

    fn greedy<'a>(followers: impl Iterator<Item = &'a Follower>, queues: Queues) -> Self {
        let (copies, lateness, cost) = Default::default();
        let mut plan = Self { copies, lateness, queues, cost };
        for Follower { id, ways } in followers {
            let in_block = plan.queues.leader.with_copy() + HOP_PENALTY;
            let priced = |&(way, late)| Some((plan.wait(way)? + late, way, late));
            let in_block = (in_block, Way::InBlock, Duration::ZERO);
            let (cost, way, late) = ways.iter().filter_map(priced).fold(in_block, Ord::min);
            (plan.cost, plan.lateness) = (plan.cost + cost, plan.lateness.max(late));
            let queue = match way {
                Way::Direct => {
                    plan.copies.insert(*id, ReplicaSet::default());
                    &mut plan.queues.own
                }
                Way::Carrier(carrier) => {
                    plan.copies[carrier].set(*id, true);
                    &mut plan.queues.carriers[carrier]
                }
                Way::InBlock => &mut plan.queues.leader,
            };
            queue.length += queue.step;
        }
        plan
    }

    /// What one more copy would wait on this way, if it may be sent.
    fn wait(&self, way: Way) -> Option<Duration> {
        let within = |queue: Queue, most: Duration| {
            let copies = (queue.step * QUEUED_COPIES_MAX).min(QUEUED_COPIES_TIME_MAX);
            Some(queue.with_copy()).filter(|wait| *wait <= copies + most)
        };
        match way {
            Way::Direct if self.copies.ids().is_empty() => {
                within(self.queues.own, FIRST_COPY_QUEUE_MAX)
            }
            Way::Direct => within(self.queues.own, QUEUE_MAX),
            Way::Carrier(carrier) if self.copies.ids().contains(carrier) => {
                Some(within(self.queues.carriers[carrier], QUEUE_MAX)? + HOP_PENALTY)
            }
            Way::Carrier(_) | Way::InBlock => None,
        }
    }
}
