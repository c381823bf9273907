//! The leader's part of spreading: where the bytes of copies lie in its blocks, and who has them.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kestrel_types::{Block, Digest, Height, ReplicaId, ReplicaSet};

use super::{COPY_WAIT, NEVER_MS, copies::USED_KEPT_FOR};
use crate::{
    gaps::{self, Gap, Piece},
    message::{CompactAppend, Forward, Holders, Message, RaftKind, RaftMessage},
};

/// A forwarded message of which there are copies.
pub(crate) struct Source {
    name: Digest,
    gateway: ReplicaId,
    holders: Holders,
    /// A copy that has not come by then is not worth waiting for.
    overdue_at: Duration,
}

impl Source {
    /// For a message that has just arrived.
    pub(crate) fn of(message: &Forward, now: Duration) -> Option<Arc<Self>> {
        let (gateway, holders) = (message.first.replica, message.holders);
        let overdue_at = now + COPY_WAIT + Duration::from_millis(holders.late_ms.into());
        (!holders.replicas.is_empty()).then(|| {
            Arc::new(Self { name: super::name(&message.bytes), gateway, holders, overdue_at })
        })
    }
}

/// Those that a block goes to.
#[derive(Clone, Copy)]
pub(crate) struct Followers {
    pub(crate) count: usize,
    /// The others are sent nothing that was spread.
    pub(crate) live: ReplicaSet,
}

impl Followers {
    /// What the mean follower is sent of so many spread bytes.
    fn mean_bytes(self, bytes: usize, holders: Holders) -> usize {
        let lacking = self.live.iter().filter(|id| !holders.replicas.contains(*id)).count();
        bytes * lacking / self.count.max(1)
    }
}

/// One batch of a parcel.
pub(crate) struct Stretch {
    pub(crate) bytes: Bytes,
    /// The message that it came in, and where in that it began.
    pub(crate) source: Option<(Arc<Source>, u32)>,
}

impl Stretch {
    /// What it counts for in a block's budget. A successor may have to send the whole block, so that
    /// holds no more than all the links together bring.
    pub(crate) fn charge(&self, followers: Followers) -> usize {
        let bytes = self.bytes.len();
        let sent = self.source.as_ref().map(|(it, _)| followers.mean_bytes(bytes, it.holders));
        sent.unwrap_or(bytes).max(bytes / (followers.count + 1))
    }
}

/// The parts of one block that were spread.
#[derive(Default)]
pub(crate) struct Layout {
    /// In order. None overlaps another.
    spans: Vec<Span>,
}

struct Span {
    /// Where it begins in the block.
    at: usize,
    piece: Piece,
    gateway: ReplicaId,
    holders: Holders,
    overdue_at: Duration,
}

impl Span {
    fn end(&self) -> usize {
        self.at + self.piece.size as usize
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        let Piece { copy, start, size } = self.piece;
        (self.end(), copy, start + size, self.holders)
            == (next.at, next.piece.copy, next.piece.start, next.holders)
    }
}

impl Layout {
    /// How much shorter the block is on its way to the mean of the `followers`.
    pub(crate) fn saved_bytes(&self, followers: Followers) -> usize {
        let saved = |span: &Span| {
            let bytes = span.piece.size as usize;
            bytes - followers.mean_bytes(bytes, span.holders)
        };
        let names = gaps::wire_bytes(self.spans.iter().map(|span| span.piece));
        self.spans.iter().map(saved).sum::<usize>().saturating_sub(names)
    }

    /// How long after the block the last of its copies should arrive.
    pub(crate) fn lateness(&self) -> Duration {
        let late_ms = self.spans.iter().map(|span| span.holders.late_ms).max();
        Duration::from_millis(late_ms.unwrap_or(0).into())
    }

    /// Adds the next parcel, whose bytes begin `at` this offset in the block.
    pub(crate) fn add<'a>(&mut self, mut at: usize, batches: impl Iterator<Item = &'a Stretch>) {
        for Stretch { bytes, source } in batches {
            if let Some((source, start)) = source.as_ref().filter(|_| !bytes.is_empty()) {
                let Source { name, gateway, holders, overdue_at } = **source;
                let piece = Piece { copy: name, start: *start, size: bytes.len() as u32 };
                let span = Span { at, piece, gateway, holders, overdue_at };
                match self.spans.last_mut().filter(|last| last.is_continued_by(&span)) {
                    Some(last) => last.piece.size += piece.size,
                    None => self.spans.push(span),
                }
            }
            at += bytes.len();
        }
    }
}

/// The layouts of the blocks that this replica has lately cut. They outlast its term, because a
/// successor may still lack a piece of its last blocks.
#[derive(Default)]
pub(crate) struct Layouts {
    /// By height, each with the time at which it was cut.
    blocks: VecDeque<(Block, Layout, Duration)>,
}

impl Layouts {
    pub(crate) fn insert(&mut self, block: Block, layout: Layout, now: Duration) {
        while self.blocks.pop_back_if(|(old, ..)| old.id.height >= block.id.height).is_some() {}
        if !layout.spans.is_empty() {
            self.blocks.push_back((block, layout, now));
        }
    }

    /// Forgets the blocks that Raft no longer holds, and those whose copies will have been dropped.
    pub(crate) fn prune(&mut self, through: Height, now: Duration) {
        let is_over = |(block, _, cut_at): &mut (Block, _, Duration)| {
            block.id.height <= through || *cut_at + USED_KEPT_FOR <= now
        };
        while self.blocks.pop_front_if(is_over).is_some() {}
    }

    /// A follower has started again, and has lost its copies.
    pub(crate) fn forget(&mut self, follower: ReplicaId) {
        for span in self.blocks.iter_mut().flat_map(|(_, layout, _)| &mut layout.spans) {
            span.holders.replicas.set(follower, false);
        }
    }

    /// Cuts out of an append the spans that a follower has, or all of them if it is suspected.
    pub(crate) fn compact(
        &self,
        mut append: RaftMessage,
        to: ReplicaId,
        is_suspected: bool,
        now: Duration,
    ) -> Message {
        let RaftKind::Append { blocks, .. } = &mut append.kind else {
            return Message::Raft(append);
        };
        let (mut gaps, mut late_ms) = (Vec::new(), 0);
        for block in blocks {
            let known = self.find(block.id.height).filter(|(own, _)| own.id == block.id);
            let spans = known.into_iter().flat_map(|(_, layout)| &layout.spans);
            let (mut rest, mut from) = (Vec::new(), 0);
            let is_held = |span: &Span| span.holders.replicas.contains(to);
            for span in spans.filter(|span| is_held(span) || is_suspected) {
                rest.extend_from_slice(&block.bytes[from..span.at]);
                let Span { piece, gateway, holders, .. } = *span;
                gaps.push(Gap { height: block.id.height, at: rest.len() as u32, piece, gateway });
                let may_come = is_held(span) && now < span.overdue_at;
                let late = if may_come { holders.late_ms } else { NEVER_MS };
                (from, late_ms) = (span.end(), late.max(late_ms));
            }
            if from > 0 {
                rest.extend_from_slice(&block.bytes[from..]);
                block.bytes = rest.into();
            }
        }
        match gaps.is_empty() {
            true => Message::Raft(append),
            false => Message::Compact(Box::new(CompactAppend { append, gaps, late_ms })),
        }
    }

    /// Those of the pieces that the block at this height holds, with their bytes.
    pub(crate) fn pieces(&self, height: Height, wanted: &[Piece]) -> Vec<(Piece, Bytes)> {
        let Some((block, layout)) = self.find(height) else { return Vec::new() };
        let wanted = BTreeSet::from_iter(wanted);
        let spans = layout.spans.iter().filter(|span| wanted.contains(&span.piece));
        spans.map(|span| (span.piece, block.bytes.slice(span.at..span.end()))).collect()
    }

    fn find(&self, height: Height) -> Option<(&Block, &Layout)> {
        let index =
            self.blocks.binary_search_by_key(&height, |(block, ..)| block.id.height).ok()?;
        let (block, layout, _) = &self.blocks[index];
        Some((block, layout))
    }
}
