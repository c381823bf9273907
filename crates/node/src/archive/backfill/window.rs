//! The sliding window over one gap. Its pieces are fetched in any order, and leave from the top.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::RangeInclusive,
};

use kestrel_store::history::StoredBlock;
use kestrel_types::{Height, ReplicaId};

/// The most pieces that are in flight or waiting for those above them. This bounds the memory.
const PIECES_MAX: usize = 64;

pub(super) struct Window {
    /// They cover the rest of the gap, highest first. At most one lies beyond `size`.
    pieces: VecDeque<Piece>,
    /// It starts at one and grows with each piece that leaves, as in TCP's slow start. So a gap that
    /// nobody can fill costs one request at a time.
    size: usize,
}

/// The blocks of one request.
pub(super) struct Piece {
    pub(super) first: Height,
    pub(super) last: Height,
    /// The peers that did not supply it.
    pub(super) failed: BTreeSet<ReplicaId>,
    /// Its blocks, highest first and not verified yet, and who sent them.
    arrived: Option<(ReplicaId, Vec<StoredBlock>)>,
}

impl Piece {
    fn new(first: Height, last: Height) -> Self {
        Self { first, last, failed: BTreeSet::new(), arrived: None }
    }
}

impl Window {
    pub(super) fn new(gap: &RangeInclusive<Height>) -> Self {
        Self { pieces: [Piece::new(*gap.start(), *gap.end())].into(), size: 1 }
    }

    /// What is left of the gap.
    pub(super) fn range(&self) -> Option<RangeInclusive<Height>> {
        Some(self.pieces.back()?.first..=self.pieces.front()?.last)
    }

    /// Finds the highest piece that has not arrived and for which `choose` names a peer, and cuts it
    /// to at most so many blocks.
    pub(super) fn assign(
        &mut self,
        blocks_max: u64,
        choose: impl Fn(&Piece) -> Option<ReplicaId>,
    ) -> Option<(ReplicaId, &Piece)> {
        let open = self.pieces.iter().enumerate().take(self.size);
        let (index, peer) = open
            .filter(|(_, piece)| piece.arrived.is_none())
            .find_map(|(index, piece)| Some((index, choose(piece)?)))?;
        self.cut(index, blocks_max);
        Some((peer, &self.pieces[index]))
    }

    /// Takes an answer that starts at the top of a piece, whoever was asked and however long ago.
    pub(super) fn on_blocks(&mut self, peer: ReplicaId, mut blocks: Vec<StoredBlock>) {
        let top = blocks.first().map(|block| block.header.height);
        let lacks = |it: &Piece| Some(it.last) == top && it.arrived.is_none();
        let Some(index) = self.pieces.iter().take(self.size).position(lacks) else { return };
        self.cut(index, blocks.len() as u64);
        let piece = &mut self.pieces[index];
        blocks.truncate(piece.last.above(piece.first) as usize + 1);
        piece.arrived = Some((peer, blocks));
    }

    /// The peer will not supply the piece that ends at this height, or has taken too long.
    pub(super) fn on_failure(&mut self, peer: ReplicaId, last: Height) {
        if let Some(piece) = self.pieces.iter_mut().find(|piece| piece.last == last) {
            piece.failed.insert(peer);
        }
    }

    pub(super) fn has_arrived(&self) -> bool {
        self.pieces.front().is_some_and(|top| top.arrived.is_some())
    }

    /// The blocks of the top piece, if they have come. The window does not move until it is told how
    /// many of them were sound.
    pub(super) fn take_top(&mut self) -> Option<(ReplicaId, Vec<StoredBlock>)> {
        self.pieces.front_mut()?.arrived.take()
    }

    /// The history has taken this many blocks of the top piece, which came from this peer.
    pub(super) fn on_filled(&mut self, peer: ReplicaId, blocks: u64) {
        let top = self.pieces.front_mut().expect("its blocks were just taken");
        if blocks > top.last.above(top.first) {
            self.pieces.pop_front();
            self.size = PIECES_MAX.min(self.size + 1);
        } else {
            top.last = Height(top.last.0 - blocks);
            top.failed.insert(peer);
        }
    }

    /// Whether all these peers have failed to supply the top piece. They then get another chance.
    pub(super) fn take_exhausted(&mut self, mut peers: impl Iterator<Item = ReplicaId>) -> bool {
        let top = self.pieces.front().filter(|top| top.arrived.is_none());
        let is_exhausted = top.is_some_and(|top| peers.all(|peer| top.failed.contains(&peer)));
        if is_exhausted {
            self.pieces.iter_mut().for_each(|piece| piece.failed.clear());
        }
        is_exhausted
    }

    /// Leaves a piece its highest blocks, and makes another of the rest. What that pushes out of the
    /// window is forgotten.
    fn cut(&mut self, index: usize, blocks_max: u64) {
        let piece = &mut self.pieces[index];
        if piece.last.above(piece.first) >= blocks_max {
            let rest = Piece::new(piece.first, Height(piece.last.0 - blocks_max));
            piece.first = rest.last.next();
            self.pieces.insert(index + 1, rest);
        }
        if self.pieces.len() > self.size + 1 {
            let lowest = self.pieces.pop_back().expect("there are several");
            self.pieces[self.size] = Piece::new(lowest.first, self.pieces[self.size].last);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_cover_the_gap_and_stay_few_however_they_are_cut() {
        let gap = Height(1)..=Height(1_000_000);
        let mut window = Window { size: PIECES_MAX, ..Window::new(&gap) };
        for step in 0..10_000 {
            window.cut((step * 7 % PIECES_MAX).min(window.pieces.len() - 1), 1 + step as u64 % 900);
            let mut pairs = window.pieces.iter().zip(window.pieces.iter().skip(1));
            assert!(pairs.all(|(upper, lower)| upper.first == lower.last.next()));
            assert_eq!(window.range(), Some(gap.clone()));
            assert!(window.pieces.len() <= PIECES_MAX + 1);
        }
    }
}
