//! Which missing blocks no other replica has either.
//!
//! A gateway takes a sender's word that a payment id is not in such a block, or one lost block would stall every id. So
//! every other voter must have said that it lacks the block, within one round of asking. A peer that is slow or down may
//! have it, and so may one that has no certificate with which to supply it.

use std::{collections::BTreeMap, mem, ops::RangeInclusive};

use kestrel_replica::Route;
use kestrel_types::{Height, ReplicaId, ReplicaSet};

#[derive(Default)]
pub(super) struct Losses {
    /// What each peer has said in this round that it lacks.
    lacked: BTreeMap<ReplicaId, RangeInclusive<Height>>,
    /// The first lost height below the top of each gap.
    lost: BTreeMap<Height, Height>,
}

impl Losses {
    pub(super) fn on_lack(&mut self, peer: ReplicaId, heights: RangeInclusive<Height>) {
        self.lacked.insert(peer, heights);
    }

    /// The peer has sent the blocks that end at this height.
    pub(super) fn on_blocks(&mut self, peer: ReplicaId, last: Height) {
        self.lacked.remove(&peer);
        self.lost.remove(&last);
    }

    /// Each of the `peers` that are alive has been asked for the top of this gap, and none has supplied it.
    pub(super) fn end_round(
        &mut self,
        gap: &RangeInclusive<Height>,
        voters: ReplicaSet,
        peers: &[Route],
    ) {
        let (lacked, last) = (mem::take(&mut self.lacked), *gap.end());
        let own = peers.first().map(|route| route.from.replica);
        let others = voters.iter().filter(|voter| voters.len() > 1 && Some(*voter) != own);
        let mut asked = others.chain(peers.iter().map(|route| route.to.replica));
        let first = asked.try_fold(*gap.start(), |first, peer| {
            let heights = lacked.get(&peer).filter(|heights| heights.contains(&last))?;
            Some(first.max(*heights.start()))
        });
        self.lost.extend(first.map(|first| (last, first)));
    }

    /// The lost heights among these gaps. The others are forgotten.
    pub(super) fn among(&mut self, gaps: &[RangeInclusive<Height>]) -> Vec<RangeInclusive<Height>> {
        self.lost.retain(|last, _| gaps.binary_search_by_key(last, |gap| *gap.end()).is_ok());
        self.lost.iter().map(|(last, first)| *first..=*last).collect()
    }
}
