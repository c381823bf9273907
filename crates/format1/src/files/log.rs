//! The write-ahead log, and the boot marker that says how far it was synced.
//!
//! ```text
//! segment = frame("KSTL-LOG", 5, Head), write..., zeros
//! write   = tagged frame(number u64, Entry...)        the tag is Head.salt plus its offset
//! marker  = frame("KSTL-WIT", 2, hash of the boot id, nonce, writes, generation)
//! ```

use anyhow::{Context, Result, ensure};
use kestrel_store::{Disk, frame};
use kestrel_types::{
    Block, BlockId, Certificate, ClusterId, Digest, Generations, Header, Height, ReplicaId, Term,
    Timeline, codec,
};
use serde::{Deserialize, Serialize};

use super::{Format, LOG, number_in};

const MARKER: Format = Format(*b"KSTL-WIT", 2);
const TIMELINE: Format = Format(*b"KSTL-TML", 2);

type Owner = (ClusterId, ReplicaId);
/// A term, and the vote in it.
type HardState = (Term, Option<ReplicaId>);

#[derive(Deserialize)]
enum Entry {
    Record(Record),
    Stamp(Stamp),
}

#[derive(Deserialize)]
enum Record {
    HardState(HardState),
    Block(Block),
    Header(#[expect(dead_code, reason = "headers are computed again")] Box<Header>),
    Certificate(Certificate),
    Restart(BlockId),
    Generations(Generations),
    Timeline(Timeline),
}

/// A point in the life of a disk.
#[derive(Clone, Copy, PartialEq, Deserialize)]
struct Mark {
    nonce: u128,
    writes: u64,
    generation: BlockId,
}

/// The first entry that each process wrote.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
struct Stamp {
    nonce: u128,
    inherited: Option<Mark>,
}

/// What each segment hands on to the next.
#[derive(Default, PartialEq, Deserialize)]
struct Carried {
    writes: u64,
    hard_state: HardState,
    generations: Generations,
    timeline: Timeline,
    stamp: Stamp,
}

#[derive(Deserialize)]
struct Head {
    owner: Owner,
    salt: u64,
    carried: Carried,
}

/// Whether a disk still holds all that its replica has promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    /// The boot marker shows that it does.
    Current,
    /// There is no boot marker, as after a reboot. The disk may be an old copy.
    Unknown,
    /// It is empty, damaged or known to be an old copy.
    Stale,
}

/// What a log's records add up to.
#[derive(Default)]
pub struct OldLog {
    owner: Owner,
    carried: Carried,
    has_lost_records: bool,
    /// The block before the first, if the log names it.
    base: Option<BlockId>,
    /// Blocks of consecutive heights, each with its own certificate if that was logged.
    blocks: Vec<(Block, Option<Certificate>)>,
}

impl OldLog {
    /// Reads this replica's log. Of a damaged log it keeps the last unbroken run of segments.
    pub fn read(disk: &impl Disk, cluster: ClusterId, replica: ReplicaId) -> Result<Self> {
        let mut log = Self { owner: (cluster, replica), ..Self::default() };
        let mut is_empty = true;
        let is_segment = |name: &String| number_in(name, "log-").is_some();
        for name in disk.list()?.into_iter().filter(is_segment) {
            log.read_segment(&name, &disk.read(&name)?.unwrap_or_default(), is_empty)?;
            is_empty = false;
        }
        let lacks_start = log.end().is_none() && disk.read(&format!("log-{:020}", 0))?.is_none();
        log.has_lost_records |= lacks_start || disk.read("went-back")?.is_some();
        // These copies are written first, so a log that lacks their timeline was cut short.
        for name in ["timeline", "copy-of-timeline"] {
            if let Some((owner, timeline)) = TIMELINE.read::<(Owner, Timeline)>(disk, name)?
                && owner == log.owner
                && timeline.first_term > log.carried.timeline.first_term
            {
                (log.carried.timeline, log.has_lost_records) = (timeline, true);
            }
        }
        Ok(log)
    }

    fn read_segment(&mut self, name: &str, bytes: &[u8], is_first: bool) -> Result<()> {
        let Some((payload, rest)) = frame::split(bytes, 0) else {
            self.has_lost_records = true;
            return Ok(());
        };
        let Head { owner: owner @ (cluster, replica), salt, carried } =
            LOG.decode(name, payload)?;
        ensure!(
            owner == self.owner,
            "{name} belongs to replica {replica} of cluster {}",
            cluster.0
        );
        if !is_first && carried != self.carried {
            (self.has_lost_records, self.base, self.blocks) = (true, None, Vec::new());
        }
        self.carried = carried;
        let write_at = |offset: usize| {
            let tag = salt.wrapping_add(offset as u64);
            let (payload, rest) = frame::split_tagged(&bytes[offset..], tag)?;
            let (number, entries) = payload.split_first_chunk()?;
            Some((u64::from_le_bytes(*number), entries, bytes.len() - rest.len()))
        };
        let mut offset = bytes.len() - rest.len();
        while let Some((number, mut entries, end)) = write_at(offset)
            && number.checked_sub(1) == Some(self.carried.writes)
        {
            while !entries.is_empty() {
                let (entry, rest) = codec::decode_prefix(entries)
                    .with_context(|| format!("{name} was not written by release 0.1.0"))?;
                self.apply(entry);
                entries = rest;
            }
            (self.carried.writes, offset) = (number, end);
        }
        // A write begins only once the last is synced, so a later one shows damage, and not a tear.
        self.has_lost_records |= (offset..bytes.len()).any(|start| write_at(start).is_some());
        Ok(())
    }

    fn apply(&mut self, entry: Entry) {
        let record = match entry {
            Entry::Record(record) => record,
            Entry::Stamp(stamp) => return self.carried.stamp = stamp,
        };
        match record {
            Record::HardState(hard_state) => self.carried.hard_state = hard_state,
            Record::Generations(generations) => self.carried.generations = generations,
            Record::Timeline(timeline) => self.carried.timeline = timeline,
            Record::Restart(base) => (self.base, self.blocks) = (Some(base), Vec::new()),
            Record::Header(_) => {}
            Record::Block(block) => {
                let height = block.id.height;
                self.blocks.truncate(self.blocks.partition_point(|(it, _)| it.id.height < height));
                if self.end().is_none_or(|end| end.height.next() != height) {
                    (self.base, self.blocks) = (None, Vec::new());
                }
                self.blocks.push((block, None));
            }
            Record::Certificate(certificate) => {
                if let Some(index) = self.position(certificate.claim.block) {
                    self.blocks[index].1 = Some(certificate);
                }
            }
        }
    }

    fn position(&self, id: BlockId) -> Option<usize> {
        let index = self.blocks.binary_search_by_key(&id.height, |(it, _)| it.id.height).ok()?;
        (self.blocks[index].0.id == id).then_some(index)
    }

    /// The last block that the log holds, or names as its base.
    pub fn end(&self) -> Option<BlockId> {
        self.blocks.last().map(|(block, _)| block.id).or(self.base)
    }

    /// The heights of its blocks.
    pub fn heights(&self) -> impl Iterator<Item = Height> {
        self.blocks.iter().map(|(block, _)| block.id.height)
    }

    /// The last block whose certificate the log holds.
    pub fn last_certified(&self) -> Option<BlockId> {
        self.blocks.iter().rfind(|(_, certificate)| certificate.is_some()).map(|(it, _)| it.id)
    }

    /// The blocks above `id`, if the log passes through `id`.
    pub fn after(&self, id: BlockId) -> Option<&[(Block, Option<Certificate>)]> {
        let first = if self.base == Some(id) { 0 } else { self.position(id)? + 1 };
        Some(&self.blocks[first..])
    }

    /// The replica's term.
    pub fn term(&self) -> Term {
        self.carried.hard_state.0
    }

    /// The newest generation that the replica knew of each replica.
    pub fn generations(&self) -> Generations {
        self.carried.generations
    }

    /// The replica's timeline.
    pub fn timeline(&self) -> &Timeline {
        &self.carried.timeline
    }

    /// Judges the log by the boot marker in `markers`, which counts only if it has one of this boot's names.
    pub fn freshness(&self, markers: &impl Disk, boot_ids: &[&str]) -> Result<Freshness> {
        if self.has_lost_records {
            return Ok(Freshness::Stale);
        }
        let ((cluster, replica), Carried { writes, stamp, .. }) = (self.owner, &self.carried);
        let name = format!("witness-{}-{replica}", cluster.0);
        let marker = MARKER.read::<(Digest, [u8; 16], [[u8; 8]; 3])>(markers, &name)?;
        let this_boot =
            Vec::from_iter(boot_ids.iter().map(|it| Digest::from(blake3::hash(it.as_bytes()))));
        let Some((_, nonce, numbers)) = marker.filter(|(boot, ..)| this_boot.contains(boot)) else {
            return Ok(Freshness::Unknown);
        };
        let [synced, term, height] = numbers.map(u64::from_le_bytes);
        let generation = BlockId { term: Term(term), height: Height(height) };
        let mark = Mark { nonce: u128::from_le_bytes(nonce), writes: synced, generation };
        Ok(if stamp.nonce == mark.nonce {
            if *writes >= synced { Freshness::Current } else { Freshness::Stale }
        } else if stamp.inherited == Some(mark) {
            Freshness::Current
        } else if (self.generations()[replica], *writes) < (generation, synced) {
            Freshness::Stale
        } else {
            Freshness::Unknown
        })
    }
}
