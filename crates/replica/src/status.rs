//! What a replica can say about itself.

use std::time::Duration;

use kestrel_types::{
    Block, BlockId, DateStatus, DiskState, Epoch, Header, Height, Incarnation, ReplicaId,
    ReplicaKey, ReplicaMap, ReplicaRole, ReplicaSet, Support, Term, Timeline,
};
use serde::Serialize;

use crate::{flow::Admission, gateway::STALLED_AFTER, message::Standing, storage::Storage};

/// A replica's view at one moment.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The replica.
    pub id: ReplicaId,
    /// Whether it votes or observes, by the newest known roster.
    pub role: ReplicaRole,
    /// The last epoch that it has entered.
    pub epoch: Epoch,
    /// The newest that it knows of.
    pub newest_epoch: Epoch,
    /// The voters of that one.
    #[serde(skip)]
    pub voters: ReplicaSet,
    /// The replicas that it would name in a closing block, each with the newest key that it offers.
    #[serde(skip)]
    pub ready: ReplicaMap<ReplicaKey>,
    /// The replica that it takes new blocks from, if it observes.
    pub source: Option<ReplicaId>,
    /// The moment, on the monotonic clock.
    #[serde(skip)]
    pub at: Duration,
    /// What it is able to do.
    pub standing: Standing,
    /// This life of its process.
    #[serde(skip)]
    pub incarnation: Incarnation,
    /// What it made of its disk before it was trusted.
    #[serde(rename = "provenance")]
    pub disk_state: DiskState,
    /// The branch of the cluster's history that it is on.
    pub timeline: Timeline,
    /// Whether a client should use it: it is active and in touch with a majority.
    pub serving: bool,
    /// Whether it cannot rule out that its machine was restored, and waits for another replica or for a vouch.
    pub is_in_doubt: bool,
    /// Whether it is draining and has nothing left to finish.
    pub drained: bool,
    /// Its Raft term.
    pub term: Term,
    /// The highest term that it has heard of, which it need not have entered.
    pub term_max: Term,
    /// The leader of that term, if it knows one.
    pub leader: Option<ReplicaId>,
    /// Whether it leads, has measured every live peer, and sees no better place for the leader.
    pub leader_placed: bool,
    /// The end of its log.
    pub ordered: Height,
    /// The term of the block there, or of its closing votes if a later timeline gave them.
    pub ordered_term: Term,
    /// How far it has executed.
    pub executed: Height,
    /// How far both blocks and headers are on its disk.
    pub durable: Height,
    /// The highest block that it knows a certificate for.
    pub certified: Height,
    /// The term of that block.
    #[serde(skip)]
    pub certified_term: Term,
    /// Its blocks that are not final, for `kestrel recover` to show. Empty while a majority is trusted.
    #[serde(skip)]
    pub stalled_blocks: Vec<Block>,
    /// Its newest final header.
    pub final_header: Header,
    /// What it knows of the date. While that is in doubt it refuses payments, even if it is `serving`.
    pub date: DateStatus,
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
    /// How long its oldest write that is not synced has been waiting.
    pub sync_wait: Duration,
    /// The leader's flow control, if it is in touch with one.
    pub admission: Option<Admission>,
    /// Whether it has been without a leader for longer than an election takes.
    pub leaderless: bool,
    /// For each voter in turn: the network's floor under the latency through it, or `None` if it is not known
    /// to be serving.
    pub gateways: Vec<Option<Duration>>,
    /// Whether any batch that it was given has had no reply yet.
    pub holds_batches: bool,
    /// What is ordered but not final.
    pub window_bytes: usize,
    /// The replicas that its recovery round would still need an answer from, while it is suspect.
    pub waiting_for: Vec<ReplicaId>,
    /// The rules that it and each live peer can run.
    pub support: Support,
    /// The rules that it can run itself.
    #[serde(skip)]
    pub supported_rules: kestrel_types::RulesSet,
    /// Whether it knows that some replica has joined the cluster. An empty disk learns that from
    /// the first peer that does.
    pub bootstrapped: bool,
    /// Whether its disk was empty, and still holds no block.
    pub is_blank: bool,
    /// The last block on its disk, if its log does not reach that.
    pub stranded: Option<BlockId>,
    /// The first block for which an earlier life logged another header.
    pub disputed: Option<Height>,
    /// Whether a majority of the disks are known to be empty or to have gone back.
    pub majority_lost: bool,
    /// Its floor, and the room on its disk.
    pub storage: Storage,
    /// The other replicas.
    pub peers: Vec<PeerStatus>,
}

impl Status {
    /// Whether a client should use it `now`. Other threads go on talking to members while the
    /// replica's own is stuck, and then only the age of its last status shows that.
    pub fn is_serving_at(&self, now: Duration) -> bool {
        self.serving && now < self.at + STALLED_AFTER
    }

    /// One bit for the place of each voter that is known to be serving, this one included. An observer has only its own.
    pub fn serving_set(&self) -> u16 {
        if self.role == ReplicaRole::Observer {
            return self.serving.into();
        }
        (0..).zip(&self.gateways).map(|(id, floor)| u16::from(floor.is_some()) << id).sum()
    }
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
    /// How long it last said that its threads keep work waiting, if it has been heard from lately.
    #[serde(skip)]
    pub lag: Option<Duration>,
}
