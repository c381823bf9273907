//! Checks a backup with nothing but the cluster's public keys.
//!
//! A majority signed the last header, and each header names its parent's hash. So once the chain
//! has been followed to its end, every header is proven, and with them every request, effect and
//! snapshot. From the chosen snapshot on the blocks are executed again too, which shows that the
//! replicas kept the ledger's rules.
//!
//! A header holds only keyed sums of the state, and whoever has a backup can forge rows under them. So the
//! blocks must also reach a header with a seal that was computed here, and any other snapshot that execution
//! passes must equal the state there.
//!
//! An increment is a backup like any other, whose blocks reach back to the end of the one before.
//! Several are checked as one, with each chain of headers passing through every end that it reaches.
//!
//! A hole breaks the chain. The blocks below it hang on their own last certificate, and execution starts above it.
//! A recovery gives up blocks that have certificates, so that one must also be of the last header's timeline, or
//! of a part of an earlier one that the profile says was kept.

use std::{cmp::Reverse, collections::BTreeMap, io, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use kestrel_api::handover;
use kestrel_format1::AnyLedger;
use kestrel_ledger::Ledger;
use kestrel_store::{
    Disk, RealDisk,
    backup::{Hole, Manifest},
    history::StoredBlock,
    snapshot,
};
use kestrel_types::{
    ClusterId, ClusterKeys, Digest, FinalBlock, Finality, Header, Height, RulesSet, Seal, Timeline,
    Verifier,
};
use rayon::prelude::*;

use crate::{ledger_options, progress};

/// How much of the history is checked at once.
const BATCH_BYTES: usize = 4 << 20;

/// A finished backup and its increments, whose last headers are certified. Nothing else in them has
/// been checked.
pub struct Backup {
    /// By their first blocks.
    parts: Vec<Part>,
    verifier: Box<dyn Verifier>,
    /// What they say that they hold together.
    pub manifest: Manifest,
}

/// One directory, or one span of an archive.
struct Part {
    contents: Box<dyn Contents>,
    manifest: Manifest,
    holes: Vec<Hole>,
    /// The last headers of the backups that it overlaps or adjoins.
    passes: Vec<Header>,
}

pub(crate) type Blocks<'a> = Box<dyn Iterator<Item = Result<StoredBlock>> + 'a>;

/// Where a part's blocks and snapshots are read from.
pub(crate) trait Contents {
    /// The blocks that the manifest names, in order. After an error they mean nothing.
    fn blocks(&self, manifest: &Manifest) -> Result<Blocks<'_>>;

    /// A snapshot's state, checked against its header, and the unchecked proof of that header.
    fn snapshot(&self, height: Height) -> Result<(AnyLedger, Option<Finality>)>;

    /// Whether a snapshot is believed only once a seal proves it.
    fn needs_seal(&self) -> bool {
        true
    }
}

struct Directory<D>(D);

impl<D: Disk> Contents for Directory<D> {
    fn blocks(&self, manifest: &Manifest) -> Result<Blocks<'_>> {
        Ok(Box::new(manifest.blocks(&self.0)?.map(|block| Ok(block?))))
    }

    fn snapshot(&self, height: Height) -> Result<(AnyLedger, Option<Finality>)> {
        AnyLedger::load(&self.0, &snapshot::name(height), ledger_options())
    }
}

/// What a sound backup comes to.
pub struct Verified {
    /// The state at its last header.
    pub ledger: AnyLedger,
    /// How many requests its history holds.
    pub requests: u64,
    /// How many certificates in it were checked.
    pub certificates: u64,
    /// How many signed batches were executed, and so had their signatures checked.
    pub signatures: u64,
    /// How many batches are forged, and recorded nothing.
    pub forgeries: u64,
    /// Whether a seal, or else the trees of format 1, have proven the newest snapshot, from which a restore starts.
    pub(crate) is_sealed: bool,
}

impl Backup {
    /// The file in a backup from which the keys of the later epochs follow, once the voters have changed.
    pub const HANDOVERS_FILE: &str = "handovers";

    /// The backups in these directories, in any order, of the cluster with these keys.
    pub fn open(dirs: &[impl AsRef<Path>], mut keys: ClusterKeys) -> Result<Self> {
        // A backup that a recovery has given up can still be read, with the handovers that it holds.
        let mut ends = Vec::new();
        for dir in dirs.iter().map(AsRef::as_ref) {
            ensure!(dir.is_dir(), "there is no backup in {}", dir.display());
            ends.extend(Manifest::read(&RealDisk::new(dir)?).map(|it| it.end));
        }
        if let Some(end) = ends.iter().max_by_key(|it| it.certificate.claim.block) {
            keys = keys.for_history_through(end);
        }
        let (timeline, mut parts) = (keys.timeline.take(), Vec::new());
        for dir in dirs.iter().map(AsRef::as_ref) {
            handover::load(&dir.join(Self::HANDOVERS_FILE), &mut keys).with_context(|| {
                format!("the handovers in {} do not follow from the profile", dir.display())
            })?;
        }
        keys.timeline = timeline;
        for dir in dirs.iter().map(AsRef::as_ref) {
            let part = Part::open(RealDisk::new(dir)?, keys.cluster, &keys);
            parts.push(part.with_context(|| format!("in {}", dir.display()))?);
        }
        parts.sort_by_key(|part| (part.manifest.first, part.manifest.end.header.height));
        let ends = Vec::from_iter(parts.iter().map(|part| part.manifest.end.header));
        let mut parts = parts.into_iter();
        let mut backup = Self::of(parts.next().context("no backup was named")?, keys);
        for part in parts {
            let Manifest { snapshots, end, .. } = &mut backup.manifest;
            part.require_no_gap(&end.header)?;
            snapshots.extend(&part.manifest.snapshots);
            if part.manifest.end.header.height > end.header.height {
                *end = part.manifest.end.clone();
            }
            backup.parts.push(part);
        }
        backup.manifest.snapshots.sort_unstable();
        for Part { manifest: Manifest { first, end, .. }, passes, .. } in &mut backup.parts {
            let reach = first.previous()..=end.header.height;
            passes.extend(ends.iter().filter(|it| reach.contains(&it.height)));
        }
        Ok(backup)
    }
}

impl Part {
    fn open(disk: impl Disk, cluster: ClusterId, verifier: &dyn Verifier) -> Result<Self> {
        let manifest = Manifest::read(&disk).context("the backup is not sound")?;
        Self::on(disk, manifest, cluster, verifier)
    }

    fn on(
        disk: impl Disk,
        manifest: Manifest,
        cluster: ClusterId,
        verifier: &dyn Verifier,
    ) -> Result<Self> {
        let part = Self::with(Directory(disk.clone()), manifest, cluster, verifier)?;
        Ok(Self { holes: part.manifest.holes(&disk).context("the backup is not sound")?, ..part })
    }

    fn with(
        contents: impl Contents + 'static,
        manifest: Manifest,
        cluster: ClusterId,
        verifier: &dyn Verifier,
    ) -> Result<Self> {
        let (found, expected) = (manifest.end.header.cluster.0, cluster.0);
        ensure!(
            found == expected,
            "the backup is of cluster {found:.12}, and the profile of {expected:.12}"
        );
        manifest.end.verify(verifier).context("the backup's last header is not certified")?;
        manifest.end.header.require_rules(RulesSet::KNOWN)?;
        ensure!(!manifest.snapshots.is_empty(), "the backup holds no snapshot");
        Ok(Self { contents: Box::new(contents), manifest, holes: Vec::new(), passes: Vec::new() })
    }

    /// The runs of heights that it proves, lowest first.
    fn runs(&self) -> impl Iterator<Item = RangeInclusive<Height>> {
        let starts = self.holes.iter().map(|it| it.missing.end().next());
        let ends = self.holes.iter().map(|it| it.unproven_from.previous());
        let ends = ends.chain([self.manifest.end.header.height]);
        [self.manifest.first].into_iter().chain(starts).zip(ends).map(|(first, last)| first..=last)
    }

    fn require_no_gap(&self, earlier: &Header) -> Result<()> {
        let (missing, first) = (earlier.height.next(), self.manifest.first);
        ensure!(first <= missing, "no backup holds blocks {missing} to {}", first.previous());
        Ok(())
    }
}

impl Backup {
    /// The backup on any disk.
    pub fn on(
        disk: impl Disk,
        cluster: ClusterId,
        verifier: impl Verifier + 'static,
    ) -> Result<Self> {
        Ok(Self::of(Part::open(disk, cluster, &verifier)?, verifier))
    }

    /// A backup whose manifest is yet to be written.
    pub fn unfinished(disk: impl Disk, manifest: Manifest, keys: ClusterKeys) -> Result<Self> {
        Ok(Self::of(Part::on(disk, manifest, keys.cluster, &keys)?, keys))
    }

    /// A span of an archive.
    pub(crate) fn of_contents(
        contents: impl Contents + 'static,
        manifest: Manifest,
        keys: ClusterKeys,
    ) -> Result<Self> {
        let keys = keys.for_history_through(&manifest.end);
        Ok(Self::of(Part::with(contents, manifest, keys.cluster, &keys)?, keys))
    }

    /// The same, of contents that lack these blocks.
    pub(crate) fn with_holes(mut self, holes: Vec<Hole>) -> Self {
        self.parts[0].holes = holes;
        self
    }

    fn of(part: Part, verifier: impl Verifier + 'static) -> Self {
        Self { manifest: part.manifest.clone(), parts: vec![part], verifier: Box::new(verifier) }
    }

    /// Makes verifying also show that this is an increment to a backup that ended at `earlier`.
    pub fn follow(&mut self, earlier: Header) -> Result<()> {
        let part = &mut self.parts[0];
        part.require_no_gap(&earlier)?;
        ensure!(
            earlier.height <= part.manifest.end.header.height,
            "it ends before the last backup"
        );
        part.passes.push(earlier);
        Ok(())
    }

    /// Verifying from here executes the most.
    pub fn oldest_snapshot(&self) -> Height {
        let (mut reached, mut last_hole) = (Height(0), Height(0));
        for Part { manifest, holes, .. } in &self.parts {
            // Only an earlier part fills a hole in time for execution.
            let hole = holes.last().map(|it| *it.missing.end()).filter(|it| *it > reached);
            last_hole = hole.unwrap_or(last_hole);
            reached = reached.max(manifest.end.header.height);
        }
        let above = self.manifest.snapshots.iter().find(|it| **it >= last_hole);
        above.copied().unwrap_or(self.newest_snapshot())
    }

    /// The first and the last height of each run of blocks that no part proves.
    pub fn missing(&self) -> Vec<(Height, Height)> {
        let mut runs = Vec::from_iter(self.parts.iter().flat_map(Part::runs));
        runs.retain(|run| !run.is_empty());
        runs.sort_by_key(|run| *run.start());
        let (mut next, mut missing) = (self.manifest.first, Vec::new());
        for run in runs {
            missing.extend((*run.start() > next).then(|| (next, run.start().previous())));
            next = next.max(run.end().next());
        }
        missing
    }

    /// Whether the profile shows that a recovery has given up its last header.
    pub fn is_given_up(&self) -> bool {
        self.manifest.end.verify_kept(&*self.verifier).is_err()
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
        let bar = progress(
            "verifying",
            self.manifest.end.header.height.next().above(self.manifest.first),
        );
        let verified = self.walk(start, &bar, keep).context("the backup is not sound")?;
        ensure!(
            verified.is_sealed || !self.parts.iter().any(|it| it.contents.needs_seal()),
            "the backup is not sound: it ends before any seal that proves its snapshot at height {}",
            self.newest_snapshot()
        );
        Ok(verified)
    }

    /// As [`Self::verify`], but the state is proven only if it says that it is sealed.
    pub(crate) fn walk(
        &self,
        start: Height,
        bar: &ProgressBar,
        mut keep: impl FnMut(Vec<FinalBlock>) -> io::Result<()>,
    ) -> Result<Verified> {
        let (Manifest { end, .. }, Pinned { chains, ledger, mut later }) =
            (&self.manifest, self.pin(start)?);
        if self.parts.iter().any(|part| !part.holes.is_empty()) {
            self.parts.iter().try_for_each(|part| self.require_kept(&part.manifest.end))?;
        }
        let newest = later.first().map(|it| it.own.height);
        let mut verified = Verified {
            ledger,
            requests: 0,
            certificates: 0,
            signatures: 0,
            forgeries: 0,
            is_sealed: false,
        };
        let mut done = Vec::<RangeInclusive<Height>>::new();
        for (part, mut chain) in self.parts.iter().zip(chains) {
            let mut blocks = part.contents.blocks(&part.manifest)?;
            while let Some(batch) = take_batch(&mut blocks)? {
                batch.iter().try_for_each(|block| chain.follow(&block.header))?;
                let verifier = &*self.verifier;
                let mut batch: Vec<_> =
                    batch.par_iter().map(|one| check(one, verifier)).collect::<Result<_>>()?;
                self.retain_proven(&part.holes, &mut batch)?;
                // Backups may overlap.
                batch.retain(|it| !done.iter().any(|run| run.contains(&it.executed.header.height)));
                verified.ledger = replay_past(verified.ledger, &batch, &mut later)?;
                for block in &batch {
                    verified.requests += block.executed.effects.len() as u64;
                    let signed = block
                        .executed
                        .body
                        .batches
                        .iter()
                        .filter(|it| it.annex.signature.is_some());
                    if block.executed.header.height > start {
                        verified.signatures += signed.count() as u64;
                    }
                    verified.forgeries += block.executed.forgeries().len() as u64;
                    verified.certificates += u64::from(block.certificate.is_some());
                }
                bar.inc(batch.len() as u64);
                keep(batch)?;
            }
            for run in part.runs() {
                match done.last_mut().filter(|it| it.contains(&run.start().previous())) {
                    Some(last) => *last = *last.start()..=*last.end().max(run.end()),
                    None => done.push(run),
                }
            }
        }
        ensure!(*verified.ledger.final_header() == end.header, "it does not reach its last header");
        verified.is_sealed = verified.ledger.current().and_then(sealed_height) >= newest;
        Ok(verified)
    }

    /// The headers that each part's chain must pass through, and the state at `start`. Every snapshot is
    /// checked against its header. That one is loaded last, so that only one state is in memory at a time.
    fn pin(&self, start: Height) -> Result<Pinned> {
        let mut later = Vec::new();
        let (mut chains, mut snapshots, mut chosen) = (Vec::new(), Vec::new(), None);
        for (nth, Part { manifest, holes, passes, .. }) in self.parts.iter().enumerate() {
            let mut chain =
                Chain { next: manifest.first, pinned: BTreeMap::new(), holes: holes.clone() };
            for header in passes.iter().chain([&manifest.end.header]) {
                chain.pin(header.height, header.hash())?;
            }
            chains.push(chain);
            snapshots.extend(manifest.snapshots.iter().map(|height| (nth, *height)));
        }
        snapshots.sort_by_key(|(_, height)| *height == start);
        for (nth, height) in snapshots {
            let Part { contents, manifest: Manifest { first, end, .. }, .. } = &self.parts[nth];
            drop(chosen);
            let (ledger, finality) = contents.snapshot(height)?;
            let is_in_reach = (first.previous()..=end.header.height).contains(&height);
            ensure!(is_in_reach, "its history does not join its snapshot at height {height}");
            if let Some(finality) = finality {
                finality.verify(&*self.verifier).with_context(|| format!("snapshot {height}"))?;
            }
            chains[nth].pin(height, ledger.final_header().hash())?;
            later.extend(ledger.current().filter(|_| height >= start).map(Seals::of));
            chosen = (height == start).then_some(ledger);
        }
        later.sort_by_key(|it| Reverse(it.own.height));
        Ok(Pinned { chains, ledger: chosen.context("it has no such snapshot")?, later })
    }

    /// Drops the blocks that nothing proves. Those below them must end at a certificate.
    fn retain_proven(&self, holes: &[Hole], batch: &mut Vec<FinalBlock>) -> Result<()> {
        let height = |block: &FinalBlock| block.executed.header.height;
        batch.retain(|block| !holes.iter().any(|it| it.heights().contains(&height(block))));
        let is_last =
            |it: &&FinalBlock| holes.iter().any(|hole| hole.unproven_from == height(it).next());
        for block in batch.iter().filter(is_last) {
            let certificate = block.certificate.clone().with_context(|| {
                format!("nothing proves block {}, which lies below a hole", height(block))
            })?;
            let header = block.executed.header;
            self.require_kept(&Finality { header, descendants: Vec::new(), certificate })?;
        }
        Ok(())
    }

    /// Shows that a certified header is an ancestor of the last, where no chain of headers may join them.
    fn require_kept(&self, finality: &Finality) -> Result<()> {
        let [own, last] =
            [finality, &self.manifest.end].map(|it| it.certificate.claim.block.term.timeline());
        // A restore signs one chain of another cluster's headers, and nothing else does.
        let is_inherited = finality.header.cluster != self.manifest.end.header.cluster;
        let admits = |it: &Timeline| it.descends_from(last) && it.admits_final(finality);
        ensure!(
            is_inherited
                || own == last
                || own < last && self.verifier.timeline().is_some_and(admits),
            "block {} lies below a hole, and a recovery may have given it up. If the profile is from \
             before that recovery, use the new one",
            finality.header.height
        );
        Ok(())
    }
}

/// What a check begins with.
struct Pinned {
    /// One for each part.
    chains: Vec<Chain>,
    ledger: AnyLedger,
    /// The seals of the snapshots that execution will pass, highest first.
    later: Vec<Seals>,
}

/// Two states of one header are the same if these are.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Seals {
    own: Seal,
    pending: Option<Digest>,
}

impl Seals {
    fn of(ledger: &Ledger) -> Self {
        Self { own: ledger.compute_seal(), pending: ledger.pending_seal() }
    }
}

/// The height of a ledger's newest complete seal. If it has executed every block since, that proves its state.
pub(crate) fn sealed_height(ledger: &Ledger) -> Option<Height> {
    ledger.final_state().globals().seal.map(|seal| seal.height)
}

/// Executes blocks, and compares the state with each of the `later` snapshots that they reach.
fn replay_past(
    mut ledger: AnyLedger,
    blocks: &[FinalBlock],
    later: &mut Vec<Seals>,
) -> Result<AnyLedger> {
    let end = blocks.last().map(|block| block.executed.header.height);
    while let Some(seals) = later.pop_if(|it| Some(it.own.height) <= end) {
        let height = seals.own.height;
        let count = blocks.partition_point(|block| block.executed.header.height <= height);
        ledger = ledger.replay(&blocks[..count])?;
        ensure!(
            ledger.current().map(Seals::of) == Some(seals),
            "its blocks do not lead to its snapshot at height {height}, so a snapshot is forged"
        );
    }
    ledger.replay(blocks)
}

/// Decodes a block, if its header commits to it and any certificate that it has is valid.
pub(crate) fn check(stored: &StoredBlock, verifier: &dyn Verifier) -> Result<FinalBlock> {
    let height = stored.header.height;
    if let Some(certificate) = &stored.certificate {
        certificate.verify(verifier).with_context(|| format!("block {height}"))?;
    }
    let block = stored.check(stored.header.hash());
    block.with_context(|| format!("block {height} is not what its header commits to"))
}

/// Follows headers from parent to child.
struct Chain {
    next: Height,
    /// The hashes that headers must have, from the last one seen on.
    pinned: BTreeMap<Height, Digest>,
    holes: Vec<Hole>,
}

impl Chain {
    fn pin(&mut self, height: Height, hash: Digest) -> Result<()> {
        let pinned = self.pinned.entry(height).or_insert(hash);
        ensure!(*pinned == hash, "the chain of headers breaks at height {height}");
        Ok(())
    }

    fn follow(&mut self, header: &Header) -> Result<()> {
        for Hole { missing, .. } in &self.holes {
            self.next =
                if *missing.start() == self.next { missing.end().next() } else { self.next };
        }
        ensure!(header.height == self.next, "block {} is missing", self.next);
        self.pin(header.height.previous(), header.parent)?;
        self.pinned.remove(&header.height.previous());
        self.next = header.height.next();
        self.pin(header.height, header.hash())
    }
}

fn take_batch(
    blocks: &mut impl Iterator<Item = Result<StoredBlock>>,
) -> Result<Option<Vec<StoredBlock>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(block) = blocks.next().transpose()?
    {
        bytes += block.size();
        batch.push(block);
    }
    Ok(Some(batch).filter(|batch| !batch.is_empty()))
}

#[cfg(test)]
pub(crate) mod tests {
    use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Restore};
    use kestrel_types::*;

    use super::*;

    pub(crate) fn genesis() -> Ledger {
        genesis_of(0)
    }

    fn genesis_of(accounts: u64) -> Ledger {
        let (owner, currency, balance) = (MemberId::OPERATOR, Currency::EUR, Amount(0));
        let account = |id| GenesisAccount { id: AccountId(id), owner, currency, balance };
        let keys = vec![(KeyId(0), Digest([1; 32]))];
        let genesis = Genesis {
            cluster: ClusterId::default(),
            secret: [3; 32],
            time: Timestamp(0),
            limits: Default::default(),
            members: vec![GenesisMember { id: MemberId::OPERATOR, name: "Operator".into(), keys }],
            accounts: (1..=accounts).map(account).collect(),
            policy: Default::default(),
            settlement_models: Vec::new(),
            credentials: Vec::new(),
        };
        Ledger::genesis(genesis, Default::default()).unwrap()
    }

    /// A majority may have certified a wrong result, and only executing the block again shows that.
    #[test]
    fn a_recorded_state_that_execution_does_not_give_is_refused() {
        let id = BlockId { term: Term(1), height: Height(1) };
        let block = Block { id, bytes: Block::pack(Timestamp(1), &[0; 32], &[]) };
        let sound = genesis().execute(&[block]).remove(0);
        let header = Header { state: Digest([1; 32]), ..sound.header };
        let wrong = Executed { header, ..(*sound).clone() }.into();
        let [sound, wrong] = [sound, wrong].map(|executed| {
            AnyLedger::from(genesis())
                .replay(&[FinalBlock { executed, certificate: None }])
                .map(drop)
        });
        sound.unwrap();
        assert!(wrong.unwrap_err().to_string().contains("gives another result"));
    }

    /// No header covers that digest yet, and a restore from such a snapshot would fail.
    #[test]
    fn a_snapshot_with_a_false_digest_of_a_pending_seal_is_refused() {
        let query = Query::Seal { at_least: Height(1) };
        let bytes = codec::encode(&Batch::querying(MemberId::OPERATOR, TimelineId::FIRST, query));
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
        let bytes = Block::pack(Timestamp(1), &[0; 32], &[Parcel { ticket, bytes: bytes.into() }]);
        let ids = [1, 2].map(|height| BlockId { term: Term(1), height: Height(height) });
        let mut ledger = genesis_of(5000);
        let executed =
            ledger.execute(&ids.map(|id| Block { id, bytes: bytes.clone() })).into_iter();
        let blocks =
            Vec::from_iter(executed.map(|executed| FinalBlock { executed, certificate: None }));
        ledger.finalize(Height(2));
        let checkpoint = ledger.checkpoint();
        for flip in [0, 1] {
            let mut manifest = codec::encode(checkpoint.manifest());
            *manifest.last_mut().unwrap() ^= flip;
            let manifest = codec::decode(&manifest).unwrap();
            let mut copy = Restore::new(ledger.tip(), manifest, Default::default()).unwrap();
            copy.add_many(0..checkpoint.manifest().chunks(), |it| Some(checkpoint.chunk(it)))
                .unwrap();
            let mut later = vec![Seals::of(&copy.finish().unwrap())];
            let replayed = replay_past(genesis_of(5000).into(), &blocks, &mut later);
            assert_eq!(replayed.is_ok(), flip == 0);
        }
    }
}
