//! The blocks that a replica cut as the leader, in an earlier life or epoch, and did not see become final.
//!
//! A leader that is [restored](crate::memory) cuts new blocks under terms and heights that it has forgotten.
//! No peer takes these *rivals*, but logs are compared by term and height alone, and a start cannot tell
//! whether its machine was restored. So a replica relies on its own last blocks only once a peer has sent
//! the same bytes, or a recovery round has shown that no peer holds any at their heights.
//!
//! They stay in the log meanwhile, since they may be the last copies of acknowledged blocks.

use kestrel_types::{Block, BlockId, Claim, Height, ReplicaId};

use super::Log;
use crate::authorship::is_cut_by;

impl Log {
    /// Blocks below those of a later term were confirmed before that term's were taken.
    pub(crate) fn doubt_blocks_of(&mut self, me: ReplicaId) {
        let is_own = |it: &&Block| it.id.term == self.chain.end().term && is_cut_by(it, me);
        let first = self.chain.blocks_after(self.chain.final_height()).find(is_own);
        self.unconfirmed_above = first.map(|it| it.id.height.previous());
    }

    /// The last block that cannot be a rival.
    pub(crate) fn confirmed_end(&self) -> BlockId {
        let height = self.unconfirmed_above.map(|it| it.max(self.chain.final_height()));
        height.and_then(|it| self.chain.id_at(it)).unwrap_or(self.chain.end())
    }

    pub(crate) fn is_unconfirmed(&self, height: Height) -> bool {
        self.confirmed_end().height < height && height <= self.chain.end().height
    }

    /// Whether a certificate of this claim must wait for its blocks. Only their bytes can show whether this
    /// replica has miscomputed, or has executed rivals.
    pub(crate) fn may_hold_rival_of(&self, claim: &Claim) -> bool {
        let height = claim.block.height;
        self.is_unconfirmed(height)
            && !self.chain.header(height).is_some_and(|it| claim.certifies(it))
    }

    /// Whether an unconfirmed block has the id of this block of a peer's, and other bytes.
    pub(crate) fn holds_rival_of(&self, block: &Block) -> bool {
        let mut own = self.chain.blocks_after(block.id.height.previous());
        self.is_unconfirmed(block.id.height)
            && own.next().is_some_and(|own| own.id == block.id && own != block)
    }

    /// Confirms the first unconfirmed block, if this block of a peer's is the same.
    pub(crate) fn confirm(&mut self, block: &Block) {
        if self.chain.blocks_after(self.confirmed_end().height).next() == Some(block) {
            self.unconfirmed_above = Some(block.id.height);
        }
    }

    pub(crate) fn confirm_all(&mut self) {
        self.unconfirmed_above = None;
    }
}
