//! The copies that a follower has lately received, by their hashes.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kestrel_types::Digest;

use crate::message::Piece;

/// A copy outlives its first block, because Raft may send that again, or a new leader may order it again.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(3);
/// What a copy takes in memory besides its bytes.
const OVERHEAD_BYTES: usize = 160;

pub(super) struct Copies {
    /// Each with the number of its arrivals that are remembered.
    by_name: BTreeMap<Digest, (Bytes, u32)>,
    /// Oldest first.
    arrivals: VecDeque<(Duration, Digest)>,
    /// Of all those arrivals. It exceeds `bytes_max` only for a single copy.
    bytes: usize,
    bytes_max: usize,
}

impl Copies {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { by_name: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, bytes_max }
    }

    /// The oldest copies make room for it.
    pub(super) fn keep(&mut self, copy: Bytes, now: Duration) {
        let name = super::name(&copy);
        self.bytes += OVERHEAD_BYTES + copy.len();
        self.by_name.entry(name).or_insert((copy, 0)).1 += 1;
        self.arrivals.push_back((now, name));
        while self.bytes > self.bytes_max && self.arrivals.len() > 1 {
            self.drop_oldest();
        }
    }

    pub(super) fn expire(&mut self, now: Duration) {
        while self.arrivals.front().is_some_and(|(at, _)| *at + KEPT_FOR <= now) {
            self.drop_oldest();
        }
    }

    pub(super) fn get(&self, piece: &Piece) -> Option<&[u8]> {
        let (copy, _) = self.by_name.get(&piece.copy)?;
        copy.get(piece.start as usize..)?.get(..piece.size as usize)
    }

    fn drop_oldest(&mut self) {
        let (_, name) = self.arrivals.pop_front().expect("the caller has seen one");
        let (copy, arrivals) = self.by_name.get_mut(&name).expect("each arrival has its copy");
        self.bytes -= OVERHEAD_BYTES + copy.len();
        *arrivals -= 1;
        if *arrivals == 0 {
            self.by_name.remove(&name);
        }
    }
}
