//! Which snapshot is the archive's first. Without it, no block below the next can be executed, and the objects that
//! are left would not show the loss: an archive may begin below its first snapshot, and a killed write leaves parts.

use anyhow::{Result, ensure};
use kestrel_types::{BlockId, Height, Term};

use super::{AlarmKind, Archive, Loss, Snapshot, copies::numbers};

pub(super) const FIRST_SNAPSHOT: &str = "first-snapshot";

impl Archive {
    /// Records the lowest snapshot of this timeline, unless that is done.
    pub(crate) fn record_first_snapshot(&self) -> Result<()> {
        if let Some(Snapshot { height, term, .. }) = &self.snapshot_from(Height(0))?
            && !self.first_snapshots()?.contains(&BlockId { term: *term, height: *height })
        {
            self.copies.put(&format!("{FIRST_SNAPSHOT}/{height:013}-{term}"), height)?;
        }
        Ok(())
    }

    /// Raises the alarm if the first snapshot of any timeline has vanished, and records the one that is first now.
    pub(super) fn scrub_first_snapshot(&self) -> Result<()> {
        for BlockId { height, .. } in self.vanished_snapshots()? {
            self.raise(&Loss::Snapshot(height).alarm())?;
        }
        // An archive that is kept read-only is no less sound.
        if let Err(error) = self.record_first_snapshot() {
            tracing::warn!("cannot record the first snapshot: {error:#}");
        }
        Ok(())
    }

    /// Fails if a first snapshot of this timeline has vanished, and no alarm has told of that.
    pub(crate) fn require_first_snapshot(&self) -> Result<()> {
        let vanished = self.vanished_snapshots()?.into_iter();
        for BlockId { height, .. } in vanished.filter(|id| self.timeline.admits(*id)) {
            let mut told = self.alarms()?.into_iter().chain(self.accepted()?);
            ensure!(
                told.any(|it| (it.kind, it.height) == (AlarmKind::Loss, height)),
                "the archive has lost the snapshot at height {height}: name its other copies too"
            );
        }
        Ok(())
    }

    fn vanished_snapshots(&self) -> Result<Vec<BlockId>> {
        // A record is written after its snapshot, so it is read before that.
        let mut vanished = Vec::new();
        for id in self.first_snapshots()? {
            let listed = self.all_snapshots_in(id.height..id.height.next())?;
            vanished.extend(listed.iter().all(|it| it.term != id.term).then_some(id));
        }
        Ok(vanished)
    }

    /// The snapshots that have ever been the first, in any timeline.
    fn first_snapshots(&self) -> Result<Vec<BlockId>> {
        let names = self.list(FIRST_SNAPSHOT)?.objects.into_keys();
        let ids = names
            .filter_map(|name| numbers(&name))
            .map(|[height, term]| BlockId { term: Term(term), height: Height(height) });
        Ok(ids.collect())
    }
}
