//! Between raft-rs's protobuf structures and [`RaftMessage`].

use kestrel_types::{Block, BlockId, Height, ReplicaId, Term};
use raft::eraftpb::{Entry, Message, MessageType as Type};

use crate::message::{ElectionVote, RaftKind, RaftMessage};

/// raft-rs keeps id 0 for "nobody".
pub(super) fn raft_id(id: ReplicaId) -> u64 {
    u64::from(id.0) + 1
}

pub(super) fn replica_id(id: u64) -> Option<ReplicaId> {
    id.checked_sub(1).map(|id| ReplicaId(id as u8))
}

pub(super) fn entry(block: Block) -> Entry {
    Entry { term: block.id.term.0, index: block.id.height.0, data: block.bytes, ..Entry::default() }
}

pub(super) fn block(entry: Entry) -> Block {
    Block { id: BlockId { term: Term(entry.term), height: Height(entry.index) }, bytes: entry.data }
}

/// raft-rs's answers to requests for votes are left out: the `voter` sends election votes itself.
pub(super) fn from_raft(message: Message) -> Option<(ReplicaId, RaftMessage)> {
    let (height, log_term) = (Height(message.index), Term(message.log_term));
    let at = BlockId { term: log_term, height };
    let kind = match message.msg_type {
        Type::MsgAppend => RaftKind::Append {
            parent: at,
            blocks: message.entries.into_iter().map(block).collect(),
            commit: Height(message.commit),
        },
        Type::MsgAppendResponse if message.reject => RaftKind::Mismatch {
            height,
            hint: BlockId { term: log_term, height: Height(message.reject_hint) },
        },
        Type::MsgAppendResponse => RaftKind::Appended { height },
        Type::MsgHeartbeat => RaftKind::LeaderPing,
        Type::MsgHeartbeatResponse => RaftKind::LeaderPingReply,
        _ => return None,
    };
    Some((replica_id(message.to)?, RaftMessage { term: Term(message.term), kind }))
}

pub(super) fn granted_vote(from: ReplicaId, to: ReplicaId, term: Term) -> Message {
    let (msg_type, from, to) = (Type::MsgRequestVoteResponse, raft_id(from), raft_id(to));
    Message { msg_type, from, to, term: term.0, ..Message::default() }
}

/// `None` for what no sound peer sends and raft-rs would panic on. `end` is that of our own log.
pub(super) fn to_raft(
    from: ReplicaId,
    to: ReplicaId,
    RaftMessage { term, kind }: RaftMessage,
    end: BlockId,
) -> Option<Message> {
    // To raft-rs, term 0 marks a message of its own that needs no checking.
    if term == Term(0) {
        return None;
    }
    let plain = |msg_type| Message {
        msg_type,
        from: raft_id(from),
        to: raft_id(to),
        term: term.0,
        ..Message::default()
    };
    let at = |msg_type, id: BlockId| Message {
        index: id.height.0,
        log_term: id.term.0,
        ..plain(msg_type)
    };
    Some(match kind {
        RaftKind::Append { parent, blocks, commit } => {
            // To raft-rs, every height beyond the log has term 0, and would match such a parent.
            let is_phantom = parent.term == Term(0) && parent.height > end.height;
            if is_phantom || !Block::form_chain(parent, &blocks, term) {
                return None;
            }
            let entries = blocks.into_iter().map(entry).collect();
            Message { entries, commit: commit.0, ..at(Type::MsgAppend, parent) }
        }
        RaftKind::Appended { height } if term == end.term && height > end.height => return None,
        RaftKind::Appended { height } => {
            Message { index: height.0, ..plain(Type::MsgAppendResponse) }
        }
        RaftKind::Mismatch { height, hint } => Message {
            reject: true,
            reject_hint: hint.height.min(height).0,
            ..at(Type::MsgAppendResponse, BlockId { term: hint.term, height })
        },
        RaftKind::LeaderPing => plain(Type::MsgHeartbeat),
        RaftKind::LeaderPingReply => plain(Type::MsgHeartbeatResponse),
        // To raft-rs, a vote for somebody is that replica's request for one.
        RaftKind::ElectionVote(ElectionVote { candidate, end }) => {
            Message { from: raft_id(candidate), ..at(Type::MsgRequestVote, end) }
        }
    })
}
