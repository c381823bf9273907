//! What replicas say to each other.

use std::time::Duration;

use bytes::Bytes;
use kestrel_types::{
    Block, BlockId, Certificate, Generations, Height, Incarnation, MemberId, Parcel, Provenance,
    ReplicaId, RulesVersion, Term, Vote,
};
use serde::{Deserialize, Serialize};

use crate::{Standing, TimeReport};

/// No encoded [`Envelope`] is longer, whatever the default [`Tuning`](crate::Tuning) lets through.
pub const ENVELOPE_BYTES_MAX: usize = 32 << 20;

/// One life of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// The replica.
    pub replica: ReplicaId,
    /// Its life.
    pub incarnation: Incarnation,
}

/// Both ends of a message. One that names a replaced incarnation is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The sender.
    pub from: Endpoint,
    /// The receiver.
    pub to: Endpoint,
}

impl Route {
    /// The way back.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self { from: self.to, to: self.from }
    }

    /// Addresses a message.
    pub fn carry(self, message: Message) -> Envelope {
        Envelope { route: self, message }
    }
}

/// A message on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// From and to whom.
    pub route: Route,
    /// What it says.
    pub message: Message,
}

/// What one replica tells another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Which incarnation are you? The only message that any incarnation may answer.
    Hello(Challenge),
    /// This one.
    Welcome(Challenge),
    /// From all to all, on a timer.
    Pulse(Box<Pulse>),
    /// From a gateway to the leader.
    Forward(Lane, Parcel),
    /// From a gateway that cannot reach the leader, to a peer that can and will forward it.
    Relay(Lane, Parcel),
    /// Raft's own traffic.
    Raft(RaftMessage),
    /// From all to all, for each block.
    Vote(Vote),
    /// Asks for the final blocks above this height.
    Pull(Height),
    /// Answers [`Message::Pull`].
    FinalBlocks(FinalBlocks),
    /// A step of a roll call.
    RollCall(RollCall),
    /// Between archive workers.
    Archive(Bytes),
    /// Between snapshot workers.
    Snapshot(Bytes),
}

impl Message {
    /// Whether the message is small and timed: a peer whose signals are late is taken for dead, and
    /// an election is lost. Nothing rests on their order among the other messages.
    pub fn is_signal(&self) -> bool {
        use RaftKind::{Ballot, Canvass, Heartbeat, HeartbeatReply};
        match self {
            Self::Raft(RaftMessage { kind, .. }) => {
                matches!(kind, Heartbeat | HeartbeatReply | Canvass { .. } | Ballot { .. })
            }
            other => matches!(other, Self::Pulse(_)),
        }
    }

    /// Whether the message may be large and can wait, and so must not delay those that cannot.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::FinalBlocks(_) | Self::Archive(_) | Self::Snapshot(_))
    }
}

/// How many incarnations of the peer the asker has known. An answer that repeats the current count
/// comes from a process that was alive after all of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub u64);

/// A replica's sign of life. It repeats whatever must not be lost for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    /// The sender's monotonic clock.
    pub sent: Duration,
    /// Its wall clock, and what it knows of the true time.
    pub time: TimeReport,
    /// The `sent` of the receiver's latest pulse, plus the time that the sender has held it. `None`
    /// says that the sender has not heard from the receiver lately.
    pub echo: Option<Duration>,
    /// What the sender can do.
    pub standing: Standing,
    /// The newest rules that it can run.
    pub rules_max: RulesVersion,
    /// What it knows of its disk. This matters only while it is recovering.
    pub provenance: Provenance,
    /// The newest generation of each replica that it has on disk.
    pub generations: Generations,
    /// Its term, if it leads that term.
    pub leads: Option<Term>,
    /// Its term, if it is in touch with another replica that leads that term.
    pub follows: Option<Term>,
    /// The end of its log.
    pub ordered: Height,
    /// How far it is final.
    pub final_height: Height,
    /// How many requests the log holds that far.
    pub final_requests: u64,
    /// Its newest vote, unless that block is certified already.
    pub vote: Option<Vote>,
    /// The newest certificate that it knows.
    pub certificate: Option<Certificate>,
    /// Its round trip to each replica, as last measured.
    pub round_trips: Vec<Option<Duration>>,
    /// How long it has been taking to execute and sync a block.
    pub lag: Duration,
    /// Whether it has lately been much slower than the others, and so should not lead.
    pub sluggish: bool,
    /// How long heavy members' parcels wait there for a block, if it leads.
    pub queue_wait: Duration,
    /// How many bytes of blocks its executor gets through in a second of work.
    pub execution_pace: u64,
}

/// Where a parcel queues at the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// With those of all light members, and with bare barriers.
    Shared,
    /// Behind the earlier ones of this heavy member, whose batches are all that it holds.
    Own(MemberId),
}

/// A run of final blocks out of a replica's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinalBlocks {
    /// The height that was asked about.
    pub after: Height,
    /// The blocks that follow it: a few MiB at most, and none if the history lacks the next one.
    pub blocks: Vec<Block>,
    /// Certificates for some of them, by height, always including the highest that there is.
    pub certificates: Vec<Certificate>,
}

/// The messages of a roll call. `call` counts the caller's attempts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum RollCall {
    /// First round: what is your term?
    AskTerm { call: u64 },
    /// This.
    Term { call: u64, term: Term },
    /// Second round: durably raise your term above this one.
    Raise { call: u64, above: Term },
    /// Done: this is my term, and my log ends here.
    Raised { call: u64, term: Term, end: BlockId },
    /// To the owner of the best log: send what follows this height, final or not.
    AskTail { call: u64, after: Height },
    /// Some of it. `parent` is the block before the first, and `end` the last of the whole log.
    Tail { call: u64, parent: BlockId, blocks: Vec<Block>, end: BlockId },
}

/// A Raft message in this crate's own encoding, so that raft-rs's protobuf parser never sees bytes
/// from the network, and so that only these kinds can reach it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    /// The sender's term, or the one it proposes in a pre-vote.
    pub term: Term,
    /// The rest.
    pub kind: RaftKind,
}

/// The kinds of [`RaftMessage`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum RaftKind {
    /// Blocks that follow `parent`, and the leader's commit index.
    Append { parent: BlockId, blocks: Vec<Block>, commit: Height },
    /// The log matches durably up to here.
    Appended { height: Height },
    /// The log has no such parent at `height`; `hint` is the last block that may match.
    Mismatch { height: Height, hint: BlockId },
    /// The leader is alive. It carries no commit index, which a follower's log might not reach.
    Heartbeat,
    /// So is the follower.
    HeartbeatReply,
    /// A request for a vote or a pre-vote, from a candidate whose log ends at `end`.
    Canvass { pre: bool, end: BlockId },
    /// The answer.
    Ballot { pre: bool, granted: bool },
    /// From the leader: stand for election now.
    TakeOver,
}
