//! Proving an archive's snapshots by the seals in later headers.
//!
//! A snapshot is proven once execution from it reaches a header with a seal of that state or a later one. The
//! newest snapshots may have none above them yet. They are then reached from an earlier one.

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Ledger;
use kestrel_types::Height;
use rayon::prelude::*;

use super::Reader;
use crate::{progress, storage::finality_of, verify::sealed_height};

/// So many blocks are executed at once.
const RUN_BLOCKS: usize = 16;

impl Reader {
    /// The height of the newest snapshot that a seal in the archive covers. It covers all those below too.
    pub(super) fn newest_sealed(&self) -> Result<Height> {
        let ledger = self.archive.load(&self.archive.head(&self.newest)?)?;
        let sealed = self.execute_to_seal(ledger, self.newest.height)?;
        let found = sealed.and_then(|it| self.snapshots_down_from(it).next()).transpose()?;
        let none = "the archive holds no seal of a snapshot yet: let `kestrel archive` run";
        found.map(|it| it.height).context(none)
    }

    /// Fails unless a seal proves this ledger, which has been executed from the snapshot at `start`.
    pub(super) fn require_sealed(&self, ledger: Ledger, start: Height) -> Result<()> {
        let sealed = self.execute_to_seal(ledger, start)?;
        ensure!(sealed >= Some(start), "no seal proves the snapshot at height {start}");
        Ok(())
    }

    /// Fails unless execution from the `sealed` snapshot passes through each of the `later` ones.
    pub(super) fn require_reached(
        &self,
        sealed: Height,
        later: impl Iterator<Item = Height>,
    ) -> Result<()> {
        let snapshots = Vec::from_iter([sealed].into_iter().chain(later));
        if snapshots.len() > 1 {
            let span = self.span(snapshots, sealed.next()..=self.end.header.height)?;
            let bar = progress("verifying", self.end.header.height.above(sealed));
            let ledger = span.walk(sealed, &bar, |_| Ok(()))?.ledger;
            self.require_sealed(ledger.into_current()?.0, sealed)?;
        }
        Ok(())
    }

    /// Goes on until a seal covers `start`, or the archive ends. Returns the height of the last seal.
    fn execute_to_seal(&self, mut ledger: Ledger, start: Height) -> Result<Option<Height>> {
        let mut finder = self.archive.finder();
        while let next = ledger.final_header().height.next()
            && next <= self.end.header.height
            && sealed_height(&ledger) < Some(start)
        {
            let pack = finder.holding(next)?.with_context(|| format!("block {next} is missing"))?;
            let stored = self.archive.read_pack(&pack)?;
            for run in stored[next.above(pack.first) as usize..].chunks(RUN_BLOCKS) {
                let blocks = run.par_iter().map(|it| it.decode()).collect::<Option<Vec<_>>>();
                ledger.replay(&blocks.with_context(|| format!("{} is damaged", pack.name))?)??;
            }
            finality_of(&stored[stored.len() - 1..])?.verify(&self.keys)?;
        }
        Ok(sealed_height(&ledger))
    }
}
