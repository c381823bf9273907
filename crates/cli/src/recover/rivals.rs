//! A leader that is restored with its memory makes *rivals*: other blocks under ids that it has forgotten.
//!
//! Its log may then be the longest. An ordinary recovery round finds that out, but a cut replaces the blocks
//! that show it, and would keep the rivals' requests in place of acknowledged ones.

use anyhow::{Result, ensure};
use kestrel_types::Block;

use super::{Replicas, plan::Disk};

impl Replicas {
    /// Fails if another disk has other bytes for a block of the `best` log's `tail`.
    pub(super) async fn ensure_no_rivals(
        &self,
        disks: &[Disk],
        best: &Disk,
        tail: &[Block],
    ) -> Result<()> {
        for disk in disks.iter().filter(|it| it.replica != best.replica) {
            let mut after = disk.final_height;
            while after < disk.log_end.height {
                let (_, blocks) = self.read_blocks(disk, after).await?;
                let Some(last) = blocks.last() else { break };
                after = last.id.height;
                for block in &blocks {
                    let twin = tail.binary_search_by_key(&block.id, |it| it.id).ok();
                    ensure!(
                        twin.is_none_or(|at| tail[at] == *block),
                        "replicas {} and {} hold different blocks at height {}, in the same term, so nothing was cut. \
                         Their leader's machine was restored with its memory. Stop that replica, and any that \
                         followed it since, rename their data directories, start them, and run this again",
                        best.replica,
                        disk.replica,
                        block.id.height
                    );
                }
            }
        }
        Ok(())
    }
}
