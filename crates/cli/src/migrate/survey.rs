//! Reads what one stopped replica of release 0.1.0 holds.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_archive::progress;
use kestrel_format1::{
    OldLedger,
    files::{Freshness, HistoryExtent, OldLog, OldSnapshot, snapshot_names},
};
use kestrel_server::{StoppedReplica, restored_history_dir};
use kestrel_store::RealDisk;
use kestrel_types::{
    BlockId, Claim, ClusterId, FinalBlock, Generations, Header, ReplicaId, Term, Timeline,
};
use serde::{Deserialize, Serialize};

use crate::old_files::{Stage, stage};

/// All that a plan needs to know of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Survey {
    pub(super) cluster: ClusterId,
    pub(super) replica: ReplicaId,
    pub(super) freshness: Freshness,
    pub(super) awaits_bootstrap: bool,
    pub(super) timeline: Timeline,
    pub(super) generations: Generations,
    pub(super) term: Term,
    /// The last block of its log or of its snapshots, unless that is the genesis.
    pub(super) end: Option<BlockId>,
    /// The highest block that any of its files shows to be final, unless that is the genesis.
    pub(super) last_final: Option<BlockId>,
    pub(super) history: HistoryExtent,
    /// The history that a restore gave it, if no start has moved that into its data directory yet.
    pub(super) restored_history: Option<HistoryExtent>,
}

impl Survey {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let survey = serde_json::from_slice(&bytes).ok();
        survey.with_context(|| {
            format!("{} is not from `kestrel migrate survey` of this release", path.display())
        })
    }

    /// Replaces nothing but an earlier survey.
    pub(super) fn write(&self, path: &Path) -> Result<()> {
        if path.is_file() {
            Self::read(path).context("--out would replace another file")?;
        }
        let json = serde_json::to_string(self)? + "\n";
        fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Whether it knows of a final block that a ledger which ends at `end` would lack.
    pub(super) fn is_final_beyond(&self, end: BlockId) -> bool {
        self.last_final.is_some_and(|last| last > end || last.height > end.height)
    }

    /// Whether it has blocks, and took no part in the recovery that began `timeline`.
    pub(super) fn is_outside(&self, timeline: &Timeline) -> bool {
        self.timeline != *timeline && self.end.or(self.last_final).is_some()
    }
}

/// A replica whose log has been read.
pub(super) struct OldReplica<'a> {
    pub(super) files: &'a StoppedReplica,
    pub(super) survey: Survey,
    /// The header of the genesis, if that file is sound and not yet converted.
    pub(super) genesis: Option<Header>,
    pub(super) log: OldLog,
}

impl<'a> OldReplica<'a> {
    pub(super) fn read_unconverted(files: &'a StoppedReplica, vouch: bool) -> Result<Self> {
        ensure!(
            stage(&files.config)? == Stage::Untouched,
            "this replica is converted, or partly so. Finish every replica with `kestrel migrate \
             apply`, and the plan that was used here"
        );
        Self::read(files, vouch)
    }

    pub(super) fn read(files: &'a StoppedReplica, vouch: bool) -> Result<Self> {
        let StoppedReplica { config, data, genesis: (home, genesis_name), .. } = files;
        let (cluster, replica) = (config.cluster, config.id);
        let genesis = OldSnapshot::open(home, genesis_name).ok().flatten().map(|it| *it.header());
        let log = OldLog::read(data, cluster, replica)?;
        let mut history = HistoryExtent::read(std::slice::from_ref(data), cluster)?;
        let restored = Some(restored_history_dir(&config.home, cluster)).filter(|it| it.is_dir());
        let with_data = |dir| HistoryExtent::read(&[RealDisk::new(dir)?, data.clone()], cluster);
        // If old data was put back after a migration, the marker that shows it is of this release.
        let old_boot_id = files.old_boot_id();
        let boot_ids = Vec::from_iter(old_boot_id.as_deref().into_iter().chain([&*files.boot_id]));
        let mut snapshots = Vec::new();
        for name in snapshot_names(data)? {
            snapshots.extend(OldSnapshot::open(data, &name)?.map(|it| *it.header()));
        }
        for header in snapshots.iter().chain(&genesis) {
            let owner = header.cluster.0;
            ensure!(header.cluster == cluster, "a snapshot or the genesis is of cluster {owner}");
        }
        let snapshot = snapshots.first().map(Header::id);
        // After a power cut, the log may hold the only copy of a replica's first blocks.
        if history.runs.is_empty() {
            let below = history
                .expired_through
                .max(snapshot.or(genesis.map(|it| it.id())).unwrap_or_default().height);
            history.runs.extend(
                log.last_certified()
                    .filter(|it| it.height > below)
                    .map(|it| (below.next(), it.height)),
            );
        }
        // Only a genesis, and the blocks with which a restore leads up to it, have no leader.
        let was_led = |id: &BlockId| id.term > Term(0);
        let finals = [snapshot, log.last_certified(), history.last].into_iter().flatten();
        let survey = Survey {
            cluster,
            replica,
            freshness: match log.freshness(&files.boot_markers, &boot_ids)? {
                Freshness::Unknown if vouch => Freshness::Current,
                freshness => freshness,
            },
            awaits_bootstrap: files.awaits_bootstrap(),
            timeline: log.timeline().clone(),
            generations: log.generations(),
            term: log.term(),
            end: log.end().max(snapshot).filter(was_led),
            last_final: finals.filter(was_led).max_by_key(|id| id.height),
            history,
            restored_history: restored.map(with_data).transpose()?,
        };
        Ok(Self { files, survey, genesis, log })
    }

    /// Executes the log through the block `last`, and hands each result to `keep`.
    pub(super) fn replay(
        &self,
        last: BlockId,
        mut keep: impl FnMut(FinalBlock) -> Result<()>,
    ) -> Result<OldLedger> {
        let mut ledger = self.load_state(last)?;
        let blocks = self.log.after(ledger.header().id()).unwrap_or_default();
        let blocks = &blocks[..blocks.partition_point(|(it, _)| it.id.height <= last.height)];
        if let Some(certificate) = blocks.iter().rev().find_map(|(_, it)| it.as_ref()) {
            let verified = certificate.verify(&self.files.config.keys());
            verified.context("the last certificate in the log does not verify")?;
        }
        let bar = progress("replaying", blocks.len() as u64);
        for (block, certificate) in bar.wrap_iter(blocks.iter().cloned()) {
            let executed = ledger.execute(block)?;
            ensure!(
                certificate.as_ref().is_none_or(|it| it.claim == Claim::of(&executed.header)),
                "executing block {} gives another result than the one that was certified",
                executed.header.height
            );
            keep(FinalBlock { executed: executed.into(), certificate })?;
        }
        ensure!(ledger.header().id() == last, "the log does not reach block {}", last.height);
        Ok(ledger)
    }

    /// The newest sound state from which the log leads to `last`.
    fn load_state(&self, last: BlockId) -> Result<OldLedger> {
        let StoppedReplica { config, data, genesis, .. } = self.files;
        let load = |(disk, name): (RealDisk, String)| {
            let snapshot = OldSnapshot::open(&disk, &name)?;
            let snapshot = snapshot.with_context(|| format!("{name} is missing or damaged"))?;
            let start = snapshot.header().id();
            let leads_on = start == last || start < last && self.log.after(start).is_some();
            ensure!(leads_on, "the log does not follow {name}");
            if let Some(finality) = snapshot.finality() {
                finality
                    .verify(&config.keys())
                    .with_context(|| format!("{name} is not certified"))?;
            }
            snapshot.load()
        };
        let saved = snapshot_names(data)?.into_iter().map(|name| (data.clone(), name));
        let mut flaws = Vec::new();
        for source in saved.chain([genesis.clone()]) {
            match load(source) {
                Ok(ledger) => return Ok(ledger),
                Err(flaw) => flaws.push(format!("{flaw:#}")),
            }
        }
        Err(anyhow!(flaws.join("; ")))
    }
}
