//! Converts one replica by a plan.
//!
//! 1. Write the *fence*, a file that keeps both releases from starting.
//! 2. Add the plan's blocks to the history, whose files keep their format.
//! 3. Rename the old log and snapshots to `format1-*`, and note that in the fence.
//! 4. Write a new log, which follows the migration block, and replace the genesis.
//! 5. Remove the fence.
//!
//! No old file is deleted or replaced, and each step can be repeated. So an interrupted run is simply run again.

use std::{fs, io, os::unix::fs::MetadataExt};

use anyhow::{Context, Result, bail, ensure};
use kestrel_format1::files::{Freshness, is_old};
use kestrel_server::{MIGRATION_MARKER, StoppedReplica, first_header_file};
use kestrel_store::{
    Disk, History, HistoryOptions, HistoryOwner, Life, Log, LogOptions, Nonce, Owner, RealDisk,
    Salt, frame, snapshot::SnapshotFile,
};
use kestrel_types::{BlockId, Digest, Generations, HardState, Height, Record, Term};
use serde::{Deserialize, Serialize};

use super::{
    decide::is_stale,
    keep::{copy_file, keep_copy, set_aside},
    plan::Plan,
    survey::OldReplica,
};
use crate::{
    old_files::{FENCE, Stage, stage},
    output::note,
};

/// How the names begin of the files that do not carry over.
const REPLACED: [&str; 9] = [
    "log-",
    "snapshot-",
    "cut-log-end",
    "went-back",
    "timeline",
    "copy-of-timeline",
    "builds",
    "history-clock",
    "history-wait",
];
const PLAN_AGAIN: &str = "Nothing was changed here. Stop every replica, and make a new plan: \
    docs/migrating.md says how, under \"A plan that is out of date\"";

/// What the fence holds: the plan that was begun, and all that the new log takes from the old one.
#[derive(Serialize, Deserialize)]
struct Fence {
    migration_header: Digest,
    is_stale: bool,
    term: Term,
    generations: Generations,
    are_old_files_renamed: bool,
}

/// The conversion of a replica that the plan is known to suit.
pub(super) struct Conversion<'a> {
    replica: &'a StoppedReplica,
    plan: &'a Plan,
    fence: Fence,
    /// Absent once the old files are renamed.
    old: Option<OldReplica<'a>>,
    /// Whether the new log gets a boot marker.
    is_current: bool,
}

impl<'a> Conversion<'a> {
    /// Only reads. Returns `None` if the replica has been converted by this plan.
    pub(super) fn check(
        replica: &'a StoppedReplica,
        plan: &'a Plan,
        vouch: bool,
    ) -> Result<Option<Self>> {
        let (header, decision) = (plan.header(), &plan.summary.decision);
        let cluster = header.cluster;
        ensure!(cluster == replica.config.cluster, "the plan is for cluster {:.12}", cluster.0);
        let fence = replica.data.read(FENCE)?.map(|bytes| {
            let fence = frame::decode::<Fence>(&bytes, 0).map(|(fence, _)| fence);
            fence.with_context(|| format!("{FENCE} is damaged: rename the data directory"))
        });
        let (fence, (home, name)) = (fence.transpose()?, &replica.genesis);
        let genesis = SnapshotFile::open(home, name).ok().flatten();
        let begun = fence.as_ref().map(|it| it.migration_header);
        let begun = begun.or(genesis.map(|it| it.summary().anchor.header().hash()));
        ensure!(
            begun.is_none_or(|hash| hash == header.hash()),
            "another plan has been applied here, and every replica needs the same one"
        );
        if stage(&replica.config)? == Stage::Converted {
            ensure!(begun.is_some(), "{name} is missing or damaged: copy it from another replica");
            return Ok(None);
        }
        if let Some(fence) = fence {
            let read = || OldReplica::read(replica, vouch);
            let old = (!fence.are_old_files_renamed).then(read).transpose()?;
            let freshness = old.as_ref().map(|it| it.survey.freshness);
            let was_current = replica.boot_markers.read(MIGRATION_MARKER)?
                == Some(this_conversion(replica, plan));
            let is_current = !fence.is_stale
                && (vouch || freshness.map_or(was_current, |it| it == Freshness::Current));
            return Ok(Some(Self { replica, plan, fence, old, is_current }));
        }
        let old = OldReplica::read(replica, vouch)?;
        require_covered(&old, plan)?;
        let own_term = Some(old.survey.term).filter(|it| it.timeline() == decision.term.timeline());
        let fence = Fence {
            migration_header: header.hash(),
            is_stale: is_stale(&old.survey, &decision.generations),
            term: own_term.unwrap_or_default().max(decision.term),
            generations: old.survey.generations.merged(&decision.generations),
            are_old_files_renamed: false,
        };
        let is_current = old.survey.freshness == Freshness::Current && !fence.is_stale;
        Ok(Some(Self { replica, plan, fence, old: Some(old), is_current }))
    }

    pub(super) fn run(mut self) -> Result<()> {
        let StoppedReplica { data, boot_markers, .. } = self.replica;
        // The old boot marker means nothing once the old log is renamed.
        match self.is_current {
            true => {
                boot_markers.replace(MIGRATION_MARKER, &this_conversion(self.replica, self.plan))?
            }
            false => boot_markers.remove(MIGRATION_MARKER)?,
        }
        if let Some(old) = self.old.take() {
            // A restored cluster's history enters the data directories at its first start.
            if self.plan.summary.decision.end.is_none() {
                self.replica.adopt_restored_history()?;
            }
            self.write_fence()?;
            self.forget_own_floor(&old)?;
            self.extend_history(&old)?;
            set_aside(data, "format1", replaced_files(data)?)?;
            self.fence.are_old_files_renamed = true;
            self.write_fence()?;
        }
        // An interrupted run may have begun the new log, but old files may also have been put back since.
        set_aside(data, "format1", replaced_files(data)?)?;
        self.write_log()?;
        self.replace_genesis()?;
        data.remove(FENCE)?;
        Ok(data.sync()?)
    }

    fn write_fence(&self) -> io::Result<()> {
        self.replica.data.replace(FENCE, &framed(&self.fence))
    }

    /// Each replica had a floor of its own. One above the ledger's would answer `too old` for blocks
    /// that the cluster retains. Without those files the blocks count as a gap, which peers fill.
    fn forget_own_floor(&self, old: &OldReplica<'_>) -> io::Result<()> {
        let (id, last) = (old.survey.replica, old.survey.history.expired_through);
        let first = self.plan.summary.decision.floor.max(Height(1));
        if last < first {
            return Ok(());
        }
        note(format!(
            "Replica {id} had given up blocks {first} to {last}, and will fetch them from its peers. \
             If its disk is too small for that, archive them and use `kestrel floor raise`."
        ));
        let mut names = self.replica.data.list()?;
        names.retain(|name| name == "history-manifest" || name.starts_with("history-floor-"));
        set_aside(&self.replica.data, "format1", names)
    }

    /// Whatever the history still lacks afterwards, the running replica fetches from its peers.
    fn extend_history(&self, old: &OldReplica<'_>) -> Result<()> {
        let StoppedReplica { config, data, .. } = self.replica;
        let (cluster, replica) = (Some(config.cluster), Some(config.id));
        let owner = HistoryOwner { cluster, replica, salt: Salt(rand::random()) };
        let mut history = History::open_at(data.clone(), HistoryOptions::default(), owner)?;
        // After a power cut the log may hold the last copy of blocks from before the plan's first.
        let first = self.plan.blocks[0].header.height;
        if let Some(last) = old.log.last_certified()
            && old.log.heights().any(|it| it < first && it <= last.height && history.lacks(it))
            && let Err(error) = old.replay(last, |block| Ok(history.append(&block)?))
        {
            ensure!(!error.is::<io::Error>(), error);
            let id = config.id;
            note(format!("Replica {id} will fetch blocks from its peers: {error:#}"));
        }
        for stored in &self.plan.blocks {
            history.append(&stored.decode().context("the plan holds a malformed block")?)?;
        }
        Ok(history.sync()?)
    }

    fn write_log(&self) -> io::Result<()> {
        let StoppedReplica { config, data, boot_markers, boot_id, .. } = self.replica;
        let life = Life {
            owner: Owner { cluster: config.cluster, replica: config.id },
            boot_id: boot_id.clone(),
            nonce: Nonce(rand::random()),
            snapshot: self.plan.header().height,
        };
        let (mut log, _) =
            Log::open(data.clone(), boot_markers.clone(), life, LogOptions::default())?;
        log.append(Record::Timeline(self.plan.summary.decision.timeline.clone()));
        log.append(Record::HardState(HardState {
            term: self.fence.term,
            voted_for: Some(config.id),
        }));
        log.append(Record::Generations(self.fence.generations));
        log.append(Record::Restart(self.plan.header().id()));
        // A new log counts as stale. The migration trusts no disk more than the old release did.
        match (self.is_current, self.fence.is_stale) {
            (true, _) => log.trust(),
            (false, false) => log.accept(),
            (false, true) => log.sync(),
        }
    }

    fn replace_genesis(&self) -> Result<()> {
        let (home, name) = &self.replica.genesis;
        if is_old(home, name)? {
            keep_copy(home, "format1", name)?;
        }
        if let Some(header) = &self.plan.summary.first_header {
            home.replace(&first_header_file(name), &framed(header))?;
        }
        copy_file(&self.plan.state_file(), home, name)
    }
}

/// Refuses a plan that would lose something which this replica holds.
fn require_covered(OldReplica { survey, .. }: &OldReplica<'_>, plan: &Plan) -> Result<()> {
    let (decision, last) = (&plan.summary.decision, plan.summary.last_old_block);
    ensure!(
        !survey.is_outside(&decision.timeline),
        "it is in another timeline than the plan. If it was left out of a `kestrel recover`, rename \
         its data directory, and migrate again"
    );
    // A log that was not counted may go further in an old term, with blocks that never became final.
    let is_counted = decision.counted.contains(&survey.replica);
    let has_gone_on =
        |end: BlockId| if is_counted { end > last } else { end.term >= decision.term };
    ensure!(
        !survey.end.is_some_and(has_gone_on) && !survey.is_final_beyond(last),
        "the cluster has run since it was surveyed, so the plan may lack payments. {PLAN_AGAIN}"
    );
    // Its start would delete those blocks, which may be the last copy.
    if let Some((first, _)) =
        survey.history.runs.first().filter(|it| it.0 < decision.floor.max(Height(1)))
    {
        bail!(
            "it holds blocks from {first} on, and the plan keeps only those from {} on. Nothing was changed here. \
             If no converted replica has started, make a new plan with this replica's survey. Otherwise rename \
             its data directory, keep that, and apply the plan again",
            decision.floor
        );
    }
    Ok(())
}

/// Names this boot, this plan and this very directory, as opposed to a copy of it.
fn this_conversion(replica: &StoppedReplica, plan: &Plan) -> Vec<u8> {
    let directory = fs::metadata(replica.data.path()).ok().map(|it| (it.dev(), it.ino()));
    framed(&(&replica.boot_id, plan.header().hash(), directory))
}

fn replaced_files(data: &RealDisk) -> io::Result<Vec<String>> {
    let mut names = data.list()?;
    names.retain(|name| name != FENCE && REPLACED.iter().any(|prefix| name.starts_with(prefix)));
    Ok(names)
}

fn framed(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, 0, value);
    bytes
}
