//! What a replica can say about itself.

use std::time::Duration;

use kestrel_types::{Header, Height, Provenance, ReplicaId, Support, Term, quorum};
use serde::{Deserialize, Serialize};

use crate::{Clock, Replica};

/// A replica that has known no leader for longer than a failover takes sends its clients away.
const LEADERLESS_MAX: Duration = Duration::from_secs(1);

/// What a replica is able to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Its disk may be old. It runs no Raft, signs nothing and answers no member.
    #[default]
    Suspect,
    /// It is trusted, but has left Raft to pull what it missed.
    CatchingUp,
    /// It takes full part.
    Active,
    /// It still votes, but is about to stop and must not lead.
    Draining,
}

/// A replica's view at one moment.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The replica.
    pub id: ReplicaId,
    /// What it is able to do.
    pub standing: Standing,
    /// What it made of its disk before it was trusted.
    pub provenance: Provenance,
    /// Whether a client should use it: it is active and in touch with a majority.
    pub serving: bool,
    /// Whether it is draining and has nothing left to finish.
    pub drained: bool,
    /// Its Raft term.
    pub term: Term,
    /// The leader of that term, if it knows one.
    pub leader: Option<ReplicaId>,
    /// Whether it leads, has measured every live peer, and sees no better place for the leader.
    pub leader_placed: bool,
    /// The end of its log.
    pub ordered: Height,
    /// The term of the block there.
    pub ordered_term: Term,
    /// How far it has executed.
    pub executed: Height,
    /// How far both blocks and headers are on its disk.
    pub durable: Height,
    /// The highest block that it knows a certificate for.
    pub certified: Height,
    /// Its newest final header.
    pub final_header: Header,
    /// The final state includes all that was acknowledged to anyone before this moment of the
    /// monotonic clock. `None` until the replica has been in touch with a majority.
    #[serde(skip)]
    pub current_at: Option<Duration>,
    /// How far its history reaches.
    pub archived: Height,
    /// Recent time from a block's arrival until it is executed.
    pub execute_wait: Duration,
    /// Recent time from a block's arrival until it and its header are synced.
    pub durable_wait: Duration,
    /// Recent time from a block's arrival until it is final.
    pub final_wait: Duration,
    /// How long heavy members' batches wait at the leader for their turn.
    pub queue_wait: Duration,
    /// What its gateway holds for clients.
    pub gateway_bytes: usize,
    /// What is ordered but not final.
    pub window_bytes: usize,
    /// How many requests a member may have in flight through its gateway just now.
    pub gateway_window_requests: u64,
    /// The replicas that its roll call would still need an answer from, while it is suspect.
    pub waiting_for: Vec<ReplicaId>,
    /// The newest rules that it and each live peer can run.
    pub support: Support,
    /// Whether it knows that some replica has joined the cluster. An empty disk learns that from
    /// the first peer that does.
    pub bootstrapped: bool,
    /// Whether a majority of the disks are known to be empty or to have gone back.
    pub majority_lost: bool,
    /// The other replicas.
    pub peers: Vec<PeerStatus>,
}

/// What a replica knows of another.
#[derive(Clone, Debug, Serialize)]
pub struct PeerStatus {
    /// The peer.
    pub id: ReplicaId,
    /// Its standing, or `None` if it has not been heard from lately.
    pub standing: Option<Standing>,
    /// How far it last said that it was final.
    pub final_height: Height,
    /// The least recent round trip to it.
    pub round_trip: Option<Duration>,
}

impl Replica {
    /// The replica's view of itself and its peers.
    pub fn status(&self, clock: Clock) -> Status {
        let (now, standing) = (clock.monotonic, self.standing());
        let peer = |id| PeerStatus {
            id,
            standing: self.peers.standing(id, now),
            final_height: self.peers.last_pulse(id).map_or(Height(0), |pulse| pulse.final_height),
            round_trip: self.peers.round_trip(id),
        };
        let irreplaceable = self.peers.trusted(now) < quorum(self.peers.replicas());
        let finished = self.admission.bytes() == 0 && self.reads.len() == 0;
        let succeeded = self.leader().is_some_and(|leader| leader != self.id());
        Status {
            id: self.id(),
            standing,
            provenance: self.provenance,
            serving: self.is_serving(now),
            drained: self.draining
                && finished
                && (succeeded || irreplaceable || self.order.is_none()),
            term: self.promise.term,
            leader: self.leader(),
            leader_placed: self.is_leader() && self.elector.placed,
            ordered: self.chain.end().height,
            ordered_term: self.chain.end().term,
            executed: self.chain.executed(),
            durable: self.chain.durable(),
            certified: self.certifier.certified_height(),
            final_header: *self.chain.final_header(),
            current_at: self.recency.current_at,
            archived: self.reads.archived(),
            execute_wait: self.chain.execute_wait.get(),
            durable_wait: self.chain.durable_wait.get(),
            final_wait: self.chain.final_wait.get(),
            queue_wait: self.leaders_queue_wait(),
            gateway_bytes: self.admission.bytes(),
            window_bytes: self.chain.bytes(),
            gateway_window_requests: self.admission.share_requests(),
            waiting_for: if standing == Standing::Suspect { self.absent() } else { Vec::new() },
            support: self.peers.support(now),
            bootstrapped: self.generations.is_bootstrapped(),
            majority_lost: self.is_majority_lost(now),
            peers: self.peers.others().map(peer).collect(),
        }
    }

    /// Whether it has been out of touch with a leader for longer than an election explains.
    pub(crate) fn is_leaderless(&self, now: Duration) -> bool {
        self.elector.led_at.is_none_or(|at| now - at >= LEADERLESS_MAX)
    }

    fn is_serving(&self, now: Duration) -> bool {
        let behind = self.certifier.certified_height().above(self.chain.final_height());
        self.standing() == Standing::Active
            && !self.halted
            && self.peers.trusted(now) + 1 >= quorum(self.peers.replicas())
            && !self.is_leaderless(now)
            && behind <= self.tuning.window_blocks_max / 4
            && !self.is_lagging()
    }
}

/// A moving average that mostly reflects the last eight samples.
#[derive(Clone, Copy, Default)]
pub(crate) struct Average(Duration);

impl Average {
    pub(crate) fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    pub(crate) fn get(self) -> Duration {
        self.0
    }
}
