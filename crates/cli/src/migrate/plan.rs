//! The plan: the converted state, made once and then given to every replica.
//!
//! ```text
//! plan.snapshot      the state after the migration block
//! plan.blocks        the blocks that were executed to get there, with the migration block last
//! plan.json          the decision, and the hashes of those two files; written last
//! ```

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_format1::{Migration, OldLedger};
use kestrel_ledger::Options;
use kestrel_store::{
    Disk, RealDisk,
    history::{SegmentFiles, StoredBlock},
};
use kestrel_types::{BlockId, Digest, Header, KeyId, Timestamp, codec};
use serde::{Deserialize, Serialize};

use super::{
    LET_IT_SETTLE,
    decide::{Decision, decide},
    keep::hash_file,
    survey::{OldReplica, Survey},
};

const STATE: &str = "plan.snapshot";
const BLOCKS: &str = "plan.blocks";
const SUMMARY: &str = "plan.json";

/// A plan whose files match their hashes.
pub(super) struct Plan {
    pub(super) dir: PathBuf,
    pub(super) summary: Summary,
    /// Never empty.
    pub(super) blocks: Vec<StoredBlock>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) decision: Decision,
    /// The parent of the migration block.
    pub(super) last_old_block: BlockId,
    /// The header of the old genesis, which no history holds.
    pub(super) first_header: Option<Header>,
    hashes: [Digest; 2],
}

impl Plan {
    /// Decides from the surveys, converts the state of one of the replicas `at_hand`, and writes the
    /// plan to `dir` in place of any earlier one.
    pub(super) fn make(at_hand: &[OldReplica<'_>], surveys: &[Survey], dir: &Path) -> Result<Self> {
        let decision = decide(surveys, &at_hand[0].files.config.keys())?;
        let (old, mut blocks) = execute_best_log(at_hand, surveys, &decision)?;
        if let Some(key) = old.operator_keys().find(|key| KeyId::ARCHIVER.contains(key)) {
            bail!(
                "the operator's key {key} has an id that now marks an archiver's key. With release \
                 0.1.0, add another key and revoke that one. Then migrate again"
            );
        }
        let last_old_block = old.header().id();
        let migration =
            Migration { term: decision.term, floor: decision.floor, confirmed_date: Timestamp(0) };
        let options = Options { threads: rayon::current_num_threads().min(8) };
        let (mut ledger, block) = old.migrate(migration, options)?;
        blocks.push(StoredBlock::new(&block));

        let disk = RealDisk::new(dir)?;
        let is_free = disk.list()?.iter().all(|name| name.starts_with("plan."));
        ensure!(is_free, "{} holds other files than a plan: name another directory", dir.display());
        disk.remove(SUMMARY)?;
        kestrel_node::save_snapshot(&disk, STATE, &ledger.checkpoint(), None)?;
        disk.replace(BLOCKS, &codec::encode(&blocks))?;
        let first_header = at_hand.iter().find_map(|it| it.genesis);
        let summary = Summary { decision, last_old_block, first_header, hashes: hashes(dir)? };
        disk.replace(SUMMARY, &serde_json::to_vec(&summary)?)?;
        Ok(Self { dir: dir.into(), summary, blocks })
    }

    pub(super) fn read(dir: &Path) -> Result<Self> {
        let read = || {
            let summary: Summary = serde_json::from_slice(&fs::read(dir.join(SUMMARY))?)?;
            ensure!(hashes(dir)? == summary.hashes, "a file does not match its hash");
            let blocks = codec::decode(&fs::read(dir.join(BLOCKS))?)?;
            Ok(Self { dir: dir.into(), summary, blocks })
        };
        read()
            .with_context(|| format!("{} holds no whole plan: copy it there again", dir.display()))
    }

    /// The header of the migration block.
    pub(super) fn header(&self) -> &Header {
        &self.blocks[self.blocks.len() - 1].header
    }

    /// The file that becomes each replica's genesis.
    pub(super) fn state_file(&self) -> PathBuf {
        self.dir.join(STATE)
    }
}

fn hashes(dir: &Path) -> Result<[Digest; 2]> {
    Ok([hash_file(&dir.join(STATE))?, hash_file(&dir.join(BLOCKS))?])
}

/// Gives these consecutive blocks the certificates that the history has for them. The log keeps only some, and
/// the last one from before a recovery is what shows that a reader's cursor is still good.
fn add_certificates(blocks: &mut [StoredBlock], data: &RealDisk) -> Result<()> {
    let Some(first) = blocks.first().map(|it| it.header.height) else { return Ok(()) };
    for segment in SegmentFiles::list(data)?.iter().filter(|it| *it.heights.end() >= first) {
        for held in segment.blocks(data)? {
            let own = blocks.get_mut(held.header.height.0.saturating_sub(first.0) as usize);
            if let Some(own) = own.filter(|it| it.header == held.header) {
                own.certificate = held.certificate.or(own.certificate.take());
            }
        }
    }
    Ok(())
}

/// The state at the end of the best log, and the blocks between a snapshot and there.
fn execute_best_log(
    at_hand: &[OldReplica<'_>],
    surveys: &[Survey],
    decision: &Decision,
) -> Result<(OldLedger, Vec<StoredBlock>)> {
    let mut failures = String::new();
    for replica in at_hand.iter().filter(|it| it.survey.end == decision.end) {
        let last = decision.end.or(replica.genesis.map(|it| it.id())).unwrap_or_default();
        let mut blocks = Vec::new();
        let keep = |block| {
            blocks.push(StoredBlock::new(&block));
            Ok(())
        };
        match replica.replay(last, keep) {
            Ok(ledger) => {
                add_certificates(&mut blocks, &replica.files.data)?;
                return Ok((ledger, blocks));
            }
            Err(error) => failures += &format!("replica {}: {error:#}. ", replica.survey.replica),
        }
    }
    let best = surveys.iter().filter(|it| it.end == decision.end).map(|it| it.replica.to_string());
    let best = Vec::from_iter(best).join(" or ");
    ensure!(!failures.is_empty(), "this replica's log is not the best: plan on replica {best}");
    bail!(
        "{failures}The best log is that of replica {best}. If no such replica can plan: {LET_IT_SETTLE}"
    )
}
