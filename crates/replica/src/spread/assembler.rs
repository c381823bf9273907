//! The follower's part of spreading: it makes compact appends whole again.
//!
//! It stands in front of the replica's checks on incarnations, generations and memory. A whole append
//! meets those when it leaves here, just as if the network had held it up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kestrel_types::ReplicaId;

use super::{COPY_WAIT, copies::Copies};
use crate::{
    config::Tuning,
    context::Context,
    gaps::{Gap, Piece},
    interface::{Notice, SpreadStep},
    message::{CompactAppend, ENVELOPE_BYTES_MAX, Envelope, Message, RaftKind},
};

/// What takes the place of [`COPY_WAIT`] if a copy's gateway or a possible carrier seems to have failed.
const COPY_WAIT_MIN: Duration = Duration::from_millis(20);
/// A new leader's blocks may count on copies that a carrier took this long ago, just before it failed.
const FAILURE_MATTERS_FOR: Duration = Duration::from_millis(1500);
/// An append is given up once this many requests have gone unanswered. Raft then sends it again.
const REQUESTS_MAX: u8 = 3;
/// What the waiting appends may come to, once they are whole.
const WAITING_BYTES_MAX: u64 = ENVELOPE_BYTES_MAX as u64;
/// No copy is waited for once this much has queued behind its append. The rest of the room must last for the round
/// trip to the leader, or else appends are lost, and under such a load the follower is soon left behind.
const QUEUED_BEHIND_BYTES_MAX: u64 = WAITING_BYTES_MAX / 4;

pub(crate) struct Assembler {
    copies: Copies,
    /// Each sender's appends, in order. Those that lack nothing wait their turn too, since Raft would
    /// reject them, and its leader would then stop to find out why. No queue is empty.
    waiting: BTreeMap<ReplicaId, VecDeque<Waiting>>,
    waiting_bytes: u64,
}

struct Waiting {
    /// An append, whose blocks lack the bytes of the gaps.
    envelope: Envelope,
    /// Each with its bytes, if the leader has sent them.
    gaps: Vec<(Gap, Option<Bytes>)>,
    /// When the leader is next asked. `None` once nothing was missing at such a time.
    due: Option<Duration>,
    requests: u8,
    bytes: u64,
}

impl Assembler {
    pub(crate) fn new(replicas: usize, tuning: &Tuning) -> Self {
        let copies = Copies::new(replicas * tuning.gateway_bytes_max, 2 * tuning.gateway_bytes_max);
        Self { copies, waiting: BTreeMap::new(), waiting_bytes: 0 }
    }

    pub(crate) fn keep(&mut self, copy: Bytes, now: Duration) {
        self.copies.keep(copy, now);
    }

    /// Takes a compact append, or one that must wait behind such a one, and returns any other message.
    pub(crate) fn intercept(
        &mut self,
        mut envelope: Envelope,
        cx: &mut Context<'_>,
    ) -> Option<Envelope> {
        let from = envelope.route.from.replica;
        let is_current = || {
            cx.peers.voters().contains(from)
                && cx.peers.route(from) == Some(envelope.route.reversed())
        };
        let (gaps, late_ms) = match envelope.message {
            Message::Compact(compact) if is_current() => {
                let CompactAppend { append, gaps, late_ms } = *compact;
                envelope.message = Message::Raft(append);
                (gaps, late_ms)
            }
            Message::Raft(ref raft)
                if matches!(raft.kind, RaftKind::Append { .. })
                    && self.waiting.contains_key(&from) =>
            {
                (Vec::new(), 0)
            }
            _ => return Some(envelope),
        };
        let size = |gap: &Gap| size_of::<(Gap, Bytes)>() as u64 + u64::from(gap.piece.size);
        let bytes = size_of::<Waiting>() as u64
            + envelope.message.payload_bytes()
            + gaps.iter().map(size).sum::<u64>();
        if self.waiting_bytes + bytes > WAITING_BYTES_MAX {
            cx.notice(Notice::Spread { step: SpreadStep::GivenUp, bytes });
            return None;
        }
        self.waiting_bytes += bytes;
        let due = Some(match late_ms {
            super::NEVER_MS => cx.now,
            _ => cx.now + COPY_WAIT + Duration::from_millis(late_ms.into()),
        });
        let gaps = gaps.into_iter().map(|gap| (gap, None)).collect();
        let waiting = Waiting { envelope, gaps, due, requests: 0, bytes };
        self.waiting.entry(from).or_default().push_back(waiting);
        None
    }

    /// Takes pieces that were asked for. They count only for their sender's own appends.
    pub(crate) fn on_pieces(&mut self, from: ReplicaId, pieces: Vec<(Piece, Bytes)>) {
        let is_sound = |(piece, bytes): &(Piece, Bytes)| piece.size as usize == bytes.len();
        let pieces = BTreeMap::from_iter(pieces.into_iter().filter(is_sound));
        let appends = self.waiting.get_mut(&from).into_iter().flatten();
        for (gap, bytes) in appends.flat_map(|it| &mut it.gaps).filter(|(_, it)| it.is_none()) {
            *bytes = pieces.get(&gap.piece).cloned();
        }
    }

    /// The next append that is whole.
    pub(crate) fn pop(&mut self, cx: &mut Context<'_>) -> Option<Envelope> {
        loop {
            let is_whole = |first: &Waiting| first.missing(&self.copies).next().is_none();
            let (&from, queue) = self
                .waiting
                .iter_mut()
                .find(|(_, queue)| queue[0].requests > REQUESTS_MAX || is_whole(&queue[0]))?;
            let first = queue.pop_front().expect("no queue is empty");
            if queue.is_empty() {
                self.waiting.remove(&from);
            }
            self.waiting_bytes -= first.bytes;
            let bytes = first.gaps.iter().map(|(gap, _)| u64::from(gap.piece.size)).sum();
            let whole = first.assemble(&mut self.copies, cx.now);
            if bytes > 0 {
                let step = if whole.is_some() { SpreadStep::Filled } else { SpreadStep::GivenUp };
                cx.notice(Notice::Spread { step, bytes });
            }
            if whole.is_some() {
                return whole;
            }
        }
    }

    /// When to [`ask`](Self::ask).
    pub(crate) fn due(&self) -> Option<Duration> {
        self.waiting.values().flatten().filter_map(|it| it.due).min()
    }

    /// Asks the leader for the pieces that are overdue.
    pub(crate) fn ask(&mut self, cx: &mut Context<'_>) {
        let now = cx.now;
        for (&leader, queue) in &mut self.waiting {
            let timeout = cx.peers.round_trip_or_far(leader) + cx.tuning.election_timeout;
            for waiting in queue.iter_mut().filter(|it| it.due.is_some_and(|due| due <= now)) {
                let missing = Vec::from_iter(waiting.missing(&self.copies).copied());
                waiting.requests += u8::from(!missing.is_empty());
                let asks = !missing.is_empty() && waiting.requests <= REQUESTS_MAX;
                waiting.due = asks.then_some(now + timeout);
                for gaps in missing.chunk_by(|a, b| a.height == b.height).filter(|_| asks) {
                    let pieces = Vec::from_iter(gaps.iter().map(|gap| gap.piece));
                    let bytes = pieces.iter().map(|piece| u64::from(piece.size)).sum();
                    cx.notice(Notice::Spread { step: SpreadStep::Requested, bytes });
                    cx.send(leader, Message::AskPieces(gaps[0].height, pieces));
                }
            }
        }
    }

    /// Runs at every heartbeat. It ends the wait for copies that are unlikely to come, and for those that
    /// had come and have been dropped again.
    pub(crate) fn review(&mut self, cx: &Context<'_>) {
        self.copies.trim(cx.now);
        let suspected = || cx.peers.others().filter(|peer| cx.peers.is_suspected(*peer, cx.now));
        let has_just_failed =
            |peer| cx.peers.heard_at(peer).is_some_and(|at| cx.now < at + FAILURE_MATTERS_FOR);
        let has_failed = |gateway| suspected().any(|peer| peer == gateway || has_just_failed(peer));
        let mut behind = self.waiting_bytes;
        for waiting in self.waiting.values_mut().flatten() {
            behind -= waiting.bytes;
            let is_hopeless = |gap: &Gap| match waiting.due {
                Some(due) => {
                    let is_lost =
                        due + COPY_WAIT_MIN <= cx.now + COPY_WAIT && has_failed(gap.gateway);
                    waiting.requests == 0 && (is_lost || behind > QUEUED_BEHIND_BYTES_MAX)
                }
                None => waiting.requests <= REQUESTS_MAX,
            };
            if waiting.missing(&self.copies).any(is_hopeless) {
                waiting.due = Some(cx.now);
            }
        }
    }

    /// Drops the appends of a process that has ended.
    pub(crate) fn forget(&mut self, peer: ReplicaId) {
        let dropped = self.waiting.remove(&peer).into_iter().flatten();
        self.waiting_bytes -= dropped.map(|it| it.bytes).sum::<u64>();
    }
}

impl Waiting {
    fn missing<'a>(&'a self, copies: &'a Copies) -> impl Iterator<Item = &'a Gap> {
        let unanswered = self.gaps.iter().filter(|(_, bytes)| bytes.is_none());
        unanswered.map(|(gap, _)| gap).filter(|gap| copies.get(&gap.piece).is_none())
    }

    /// `None` if a piece is missing, or the gaps do not fit the blocks.
    fn assemble(mut self, copies: &mut Copies, now: Duration) -> Option<Envelope> {
        let Message::Raft(append) = &mut self.envelope.message else { return None };
        let RaftKind::Append { blocks, .. } = &mut append.kind else { return None };
        let mut gaps = self.gaps.iter().peekable();
        for block in blocks {
            let (mut parts, mut from) = (Vec::new(), 0);
            while let Some((gap, sent)) = gaps.next_if(|(gap, _)| gap.height == block.id.height) {
                parts.push(block.bytes.get(from..gap.at as usize)?);
                parts.push(copies.get(&gap.piece).or(sent.as_deref())?);
                from = gap.at as usize;
            }
            if !parts.is_empty() {
                parts.push(&block.bytes[from..]);
                block.bytes = parts.concat().into();
            }
        }
        self.gaps.iter().for_each(|(gap, _)| copies.on_used(&gap.piece, now));
        gaps.next().is_none().then_some(self.envelope)
    }
}
