//! Checks a backup with nothing but the cluster's public keys.
//!
//! A majority signed the last header, and each header names its parent's hash. So once the chain
//! has been followed to its end, every header is proven, and with them every request, effect and
//! snapshot. From the chosen snapshot on the blocks are executed again too, which shows that the
//! replicas kept the ledger's rules, and proves the opening balances that statements start from.

use std::{collections::BTreeMap, io, path::Path};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Ledger, Options};
use kestrel_store::{Disk, RealDisk, backup::Manifest, history::StoredBlock, snapshot};
use kestrel_types::{
    Block, ClusterId, ClusterKeys, Digest, Executed, FinalBlock, Header, Height, RulesVersion,
    Verifier,
};
use rayon::prelude::*;

use crate::progress;

/// How much of the history is checked at once.
const BATCH_BYTES: usize = 4 << 20;

/// A finished backup whose last header is certified. Nothing else in it has been checked.
pub struct Backup<D = RealDisk> {
    disk: D,
    verifier: Box<dyn Verifier>,
    /// What it says that it holds.
    pub manifest: Manifest,
}

/// What a sound backup comes to.
pub struct Verified {
    /// The state at its last header.
    pub ledger: Ledger,
    /// How many requests its history holds.
    pub requests: u64,
    /// How many certificates in it were checked.
    pub certificates: u64,
}

impl Backup {
    /// The backup in this directory, of the cluster with these keys.
    pub fn open(dir: &Path, keys: ClusterKeys) -> Result<Self> {
        ensure!(dir.is_dir(), "there is no backup in {}", dir.display());
        Self::on(RealDisk::new(dir)?, keys.cluster, keys)
    }
}

impl<D: Disk> Backup<D> {
    /// The backup on any disk.
    pub fn on(disk: D, cluster: ClusterId, verifier: impl Verifier + 'static) -> Result<Self> {
        let manifest = Manifest::read(&disk).context("the backup is not sound")?;
        let (found, expected) = (manifest.end.header.cluster.0, cluster.0);
        ensure!(
            found == expected,
            "the backup is of cluster {found:.12}, and the profile of {expected:.12}"
        );
        manifest.end.verify(&verifier).context("the backup's last header is not certified")?;
        manifest.end.header.require_rules(RulesVersion::KNOWN_MAX)?;
        ensure!(!manifest.snapshots.is_empty(), "the backup holds no snapshot");
        Ok(Self { disk, verifier: Box::new(verifier), manifest })
    }

    /// Verifying from here executes the most.
    pub fn oldest_snapshot(&self) -> Height {
        self.manifest.snapshots[0]
    }

    /// Verifying from here is quickest.
    pub fn newest_snapshot(&self) -> Height {
        self.manifest.snapshots[self.manifest.snapshots.len() - 1]
    }

    /// Checks everything, executing from the snapshot at `start`. The blocks are handed to `keep` on
    /// the way, and are proven only if this returns without an error.
    pub fn verify(
        &self,
        start: Height,
        keep: impl FnMut(Vec<FinalBlock>) -> io::Result<()>,
    ) -> Result<Verified> {
        self.walk(start, keep).context("the backup is not sound")
    }

    fn walk(
        &self,
        start: Height,
        mut keep: impl FnMut(Vec<FinalBlock>) -> io::Result<()>,
    ) -> Result<Verified> {
        let Manifest { first, end, .. } = &self.manifest;
        let mut chain = Chain { next: *first, pinned: BTreeMap::new() };
        let ledger = self.load_snapshots(start, &mut chain)?;
        chain.pin(end.header.height, end.header.hash())?;
        let mut verified = Verified { ledger, requests: 0, certificates: 0 };
        let bar = progress("verifying", end.header.height.next().above(*first));
        let mut blocks = self.manifest.blocks(&self.disk)?;
        loop {
            let batch = take_batch(&mut blocks)?;
            if batch.is_empty() {
                break;
            }
            batch.iter().try_for_each(|block| chain.follow(&block.header))?;
            let batch: Vec<_> =
                batch.par_iter().map(|one| self.check(one)).collect::<Result<_>>()?;
            replay(&mut verified.ledger, &batch)?;
            for block in &batch {
                verified.requests += block.executed.effects.len() as u64;
                verified.certificates += u64::from(block.certificate.is_some());
            }
            bar.inc(batch.len() as u64);
            keep(batch)?;
        }
        ensure!(*verified.ledger.final_header() == end.header, "it does not reach its last header");
        Ok(verified)
    }

    /// Checks every snapshot against its header, which the chain must then pass through.
    fn load_snapshots(&self, start: Height, chain: &mut Chain) -> Result<Ledger> {
        let options = Options { threads: rayon::current_num_threads().min(8) };
        let mut chosen = None;
        for &height in &self.manifest.snapshots {
            let (ledger, finality) =
                kestrel_node::load_snapshot(&self.disk, &snapshot::name(height), options)?;
            let is_in_reach = (self.manifest.first.previous()..=self.manifest.end.header.height)
                .contains(&height);
            ensure!(is_in_reach, "its history does not join its snapshot at height {height}");
            if let Some(finality) = finality {
                finality.verify(&*self.verifier).with_context(|| format!("snapshot {height}"))?;
            }
            chain.pin(height, ledger.final_header().hash())?;
            chosen = (height == start).then_some(ledger).or(chosen);
        }
        chosen.context("it has no such snapshot")
    }

    fn check(&self, stored: &StoredBlock) -> Result<FinalBlock> {
        let height = stored.header.height;
        if let Some(certificate) = &stored.certificate {
            certificate.verify(&*self.verifier).with_context(|| format!("block {height}"))?;
        }
        let block = stored.check(stored.header.hash());
        block.with_context(|| format!("block {height} is not what its header commits to"))
    }
}

/// Follows headers from parent to child.
struct Chain {
    next: Height,
    /// The hashes that headers must have, from the last one seen on.
    pinned: BTreeMap<Height, Digest>,
}

impl Chain {
    fn pin(&mut self, height: Height, hash: Digest) -> Result<()> {
        let pinned = self.pinned.entry(height).or_insert(hash);
        ensure!(*pinned == hash, "the chain of headers breaks at height {height}");
        Ok(())
    }

    fn follow(&mut self, header: &Header) -> Result<()> {
        ensure!(header.height == self.next, "block {} is missing", self.next);
        self.pin(header.height.previous(), header.parent)?;
        self.pinned.remove(&header.height.previous());
        self.next = header.height.next();
        self.pin(header.height, header.hash())
    }
}

fn take_batch(
    blocks: &mut impl Iterator<Item = io::Result<StoredBlock>>,
) -> io::Result<Vec<StoredBlock>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(block) = blocks.next().transpose()?
    {
        bytes += block.size();
        batch.push(block);
    }
    Ok(batch)
}

/// Executes those of the blocks that lie above the ledger, and demands the results they record.
fn replay(ledger: &mut Ledger, batch: &[FinalBlock]) -> Result<()> {
    let reached = ledger.final_header().height;
    let recorded =
        batch.iter().map(|block| &*block.executed).filter(|it| it.header.height > reached);
    let blocks: Vec<Block> = recorded.clone().map(|executed| executed.block.clone()).collect();
    let openings = |executed: &Executed| {
        let mut openings = executed.openings.clone();
        openings.sort_unstable_by_key(|opening| opening.account);
        openings
    };
    for (ours, theirs) in ledger.try_execute(&blocks, RulesVersion::KNOWN_MAX)?.iter().zip(recorded)
    {
        ensure!(
            ours.header == theirs.header && openings(ours) == openings(theirs),
            "executing block {} gives another result than the one recorded",
            theirs.header.height
        );
    }
    ledger.finalize(ledger.tip().height);
    Ok(())
}
