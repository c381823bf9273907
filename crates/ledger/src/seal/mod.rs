//! Seals: hashes of a whole state, for which not even a holder of the cluster's secret can find a
//! collision.
//!
//! A block *begins* a seal when the [`schedule`] says so. A [`sweep`] then hashes the state after
//! that block in the background, and a later block writes the result into the globals. The certificate
//! of that block, or of any after it, certifies the seal.
//!
//! The sweep starts when its block is applied, and not when the block is final. So a block that waits
//! for a sweep never waits for finality, which a new leader's inherited blocks get only through a
//! descendant. And whatever executes blocks also sweeps, be it a replica, a replay or an audit.

mod schedule;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kestrel_types::{Digest, Globals, Height, Seal};

use crate::{parallelism::Pool, state::State};
pub(crate) use {schedule::begin_if_due, sweep::Sweep};

/// The digest of a seal that has begun.
#[derive(Clone)]
pub(crate) enum SealDigest {
    /// It was computed when the state was loaded, or came with the checkpoint.
    Known(Digest),
    Swept(Arc<Sweep>),
}

impl SealDigest {
    /// Finishes the sweep on this thread, if it is under way.
    pub(crate) fn wait(&self) -> Digest {
        match self {
            Self::Known(digest) => *digest,
            Self::Swept(sweep) => sweep.finish(),
        }
    }
}

/// The seals that are pending in the final state or in any speculative one, by rising height.
#[derive(Default)]
pub(crate) struct PendingSeals(Vec<(Height, SealDigest)>);

impl PendingSeals {
    pub(crate) fn push(&mut self, height: Height, digest: SealDigest) {
        self.0.push((height, digest));
    }

    /// The one that is pending in the state that has these globals.
    pub(crate) fn of(&self, globals: &Globals) -> Option<&SealDigest> {
        let pending = globals.sealing?;
        let found = self.0.iter().find(|(height, _)| *height == pending.height);
        Some(&found.expect("a pending seal is kept until the block that ends it is final").1)
    }

    /// Writes the pending seal into a block's `globals`, if it is due by their elapsed time.
    ///
    /// In the second half of the time that a sweep is allowed, each block first makes up for any delay.
    /// A sweep that is starved of CPU thus slows many blocks a little, rather than one by seconds.
    pub(crate) fn complete_if_due(&self, globals: &mut Globals, pool: &Pool) {
        let Some((pending, digest)) = globals.sealing.zip(self.of(globals)) else { return };
        let left_us = pending.due.0.saturating_sub(globals.elapsed.0);
        if let SealDigest::Swept(sweep) = digest {
            let allowed_us = pending.due.0.saturating_sub(globals.seal_began.elapsed.0).max(1);
            sweep.advance(1.0 - 2.0 * left_us as f64 / allowed_us as f64, pool);
        }
        if left_us == 0 {
            globals.seal = Some(Seal { height: pending.height, digest: digest.wait() });
            globals.sealing = None;
        }
    }

    /// Lets the tables forget the overwritten rows of the chunks that have been swept.
    pub(crate) fn release(&self, state: &mut State) {
        if let Some((_, SealDigest::Swept(sweep))) = self.0.last() {
            sweep.release(state);
        }
    }

    /// Abandons those that began above this height.
    pub(crate) fn rollback(&mut self, tip: Height) {
        while let Some((_, digest)) = self.0.pop_if(|(height, _)| *height > tip) {
            if let SealDigest::Swept(sweep) = digest {
                sweep.abandon();
            }
        }
    }

    /// Forgets those that the final state, which has these globals, has completed.
    pub(crate) fn finalize(&mut self, globals: &Globals) {
        self.0.retain(|(height, _)| globals.seal.is_none_or(|seal| seal.height < *height));
    }
}
