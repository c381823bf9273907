//! What a build checks below its snapshot, after another build has run on the same disk.
//!
//! A start replays only the blocks above its snapshot. So a release that is rolled back could go on from
//! results that it cannot reproduce, and then no release could check the whole history. The file `builds`
//! lists those that have run here, the oldest first, each with the height of the snapshot that it
//! started from.

use kestrel_store::{Disk, HistoryReader};
use kestrel_types::Height;

use crate::{Fatal, divergence::Reporter};

const NAME: &str = "builds";
const BUILDS_KEPT: usize = 64;
/// A later release that is new here checks only this many blocks, or each upgrade would read all that
/// the one before it has added.
const BLOCKS_OF_AN_UPGRADE: u64 = 1024;

/// The builds that have run on a disk, and the one that is starting.
pub(crate) struct Builds {
    earlier: Vec<(String, Height)>,
    own: String,
}

impl Builds {
    pub(crate) fn read(disk: &impl Disk, own: String) -> Result<Self, Fatal> {
        let text = disk.read(NAME)?.unwrap_or_default();
        let entry = |line: &str| {
            let (build, height) = line.split_once(' ')?;
            Some((build.into(), height.parse().ok()?))
        };
        Ok(Self {
            earlier: String::from_utf8_lossy(&text).lines().filter_map(entry).collect(),
            own,
        })
    }

    /// The height above which other builds have run, if any has since this one last did.
    fn others_began(&self, snapshot: Height) -> Option<Height> {
        match self.earlier.iter().rposition(|(build, _)| *build == self.own) {
            Some(own) => self.earlier.get(own + 1).map(|(_, height)| *height),
            // It may be an earlier release that was built again, or a correction of the last.
            None => {
                self.earlier.last().map(|(last, began)| match release(&self.own) > release(last) {
                    true => Height(snapshot.0.saturating_sub(BLOCKS_OF_AN_UPGRADE)),
                    false => *began,
                })
            }
        }
    }

    /// Checks that this build computes the same hash of each block's requests and outcomes as those did.
    pub(crate) fn check<D: Disk>(
        &self,
        history: &HistoryReader<D>,
        snapshot: Height,
        reporter: &Reporter<D>,
    ) -> Result<(), Fatal> {
        let Some(began) = self.others_began(snapshot) else { return Ok(()) };
        let first = began.next().max(history.extent().oldest);
        tracing::info!(from = %first, through = %snapshot, "checking what another build certified");
        // A block that is missing or damaged says nothing of any build.
        for block in history.stored(first.0..=snapshot.0).flatten() {
            if block.check(block.header.hash()).is_none() {
                let finding = format!(
                    "block {} passes its checksums, but this build cannot reproduce its header, \
                     which another build has computed",
                    block.header.height
                );
                return Err(reporter.report(&finding, &block.header));
            }
        }
        Ok(())
    }

    /// Notes that this build has started. A full disk must not keep it from that.
    pub(crate) fn record(mut self, disk: &impl Disk, snapshot: Height) {
        if self.earlier.last().is_some_and(|(build, _)| *build == self.own) {
            return;
        }
        self.earlier.push((self.own, snapshot));
        let kept = &self.earlier[self.earlier.len().saturating_sub(BUILDS_KEPT)..];
        let text =
            String::from_iter(kept.iter().map(|(build, height)| format!("{build} {height}\n")));
        if let Err(error) = disk.replace(NAME, text.as_bytes()) {
            tracing::warn!(%error, "could not note which build runs, so a rollback will check less");
        }
    }
}

/// The first three numbers of a name such as `0.1.0+466646fcd7ab`.
fn release(build: &str) -> Vec<u64> {
    build.split(['.', '+', '-']).take(3).map_while(|number| number.parse().ok()).collect()
}
