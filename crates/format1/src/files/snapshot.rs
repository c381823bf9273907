//! A snapshot, which is a stack of layers. A layer holds each chunk whole, or as a delta.
//!
//! ```text
//! layer = frame("KSTL-SNP", 4, anchor, manifest, count), frame(chunk or delta)..., frame(table)
//! table = the parent's height u64, then for each chunk: offset u64, length u32, parent's chunk u32
//! chunk = up to 16,384 rows of one table
//! delta = (offset, row)...
//! ```

use anyhow::{Context, Result, ensure};
use kestrel_store::{Disk, File, frame};
use kestrel_types::{Finality, Header, codec};
use serde::{Deserialize, de::DeserializeOwned};

use super::{SNAPSHOT, number_in};
use crate::{
    OldLedger,
    ledger::{
        require_version_1,
        rows::Params,
        table::{Accounts, Table},
    },
};

const CHUNK_ROWS: usize = 1 << 14;
const TABLE_SALT: u64 = u64::MAX;

#[derive(Deserialize)]
enum Anchor {
    Genesis(Header),
    Certified(Finality),
}

#[derive(Deserialize)]
struct Summary {
    anchor: Anchor,
    manifest: Vec<u8>,
    chunks: u32,
}

/// The names of the snapshots in a data directory, newest first.
pub fn snapshot_names(disk: &impl Disk) -> Result<Vec<String>> {
    let names = disk.list()?.into_iter().rev();
    // No ledger reaches the greatest height, and `kestrel migrate` names its own file with it.
    Ok(names.filter(|name| number_in(name, "snapshot-").is_some_and(|it| it < u64::MAX)).collect())
}

/// One layer of a snapshot, of which only the summary has been read.
pub struct OldSnapshot<D: Disk> {
    disk: D,
    name: String,
    file: D::File,
    summary: Summary,
}

impl<D: Disk> OldSnapshot<D> {
    /// Opens a snapshot, unless it is missing or its summary is damaged.
    pub fn open(disk: &D, name: &str) -> Result<Option<Self>> {
        let Some(summary) = SNAPSHOT.read(disk, name)? else { return Ok(None) };
        Ok(Some(Self { disk: disk.clone(), name: name.into(), file: disk.open(name)?, summary }))
    }

    /// The header whose state it holds.
    pub fn header(&self) -> &Header {
        match &self.summary.anchor {
            Anchor::Genesis(header) | Anchor::Certified(Finality { header, .. }) => header,
        }
    }

    /// The proof of that header, unless this is a genesis. The caller checks it.
    pub fn finality(&self) -> Option<&Finality> {
        match &self.summary.anchor {
            Anchor::Genesis(_) => None,
            Anchor::Certified(finality) => Some(finality),
        }
    }

    /// Reads every row, and checks the state against the header.
    pub fn load(self) -> Result<OldLedger> {
        require_version_1(self.header().rules)?;
        let name = self.name.clone();
        self.read_rows().with_context(|| format!("{name} is damaged"))
    }

    fn read_rows(self) -> Result<OldLedger> {
        let ((params, lens), _) =
            codec::decode_prefix::<(Params, [usize; 8])>(&self.summary.manifest)?;
        let header = *self.header();
        let mut chunks = Chunks { layers: vec![Layer::new(self)?], next: 0 };
        let mut ledger = OldLedger {
            header,
            params,
            accounts: Accounts::new(chunks.rows(lens[0])?),
            members: Table::new(chunks.rows(lens[1])?),
            keys: Table::new(chunks.rows(lens[2])?),
            positions: Table::new(chunks.rows(lens[3])?),
            supplies: Table::new(chunks.rows(lens[4])?),
            holds: Table::new(chunks.rows(lens[5])?),
            retirements: Table::new(chunks.rows(lens[6])?),
            ranges: Table::new(chunks.rows(lens[7])?),
            expiries: Default::default(),
            block: Default::default(),
        };
        ledger.expiries.extend(ledger.holds.rows.iter().map(|it| (it.expires, it.member, it.id)));
        ensure!(ledger.digest() == header.state, "its rows do not have its header's digest");
        Ok(ledger)
    }
}

struct Layer<D: Disk> {
    snapshot: OldSnapshot<D>,
    parent_height: u64,
    /// For each chunk its offset and, for a delta, the index of the parent's chunk.
    entries: Vec<(u64, Option<u32>)>,
}

impl<D: Disk> Layer<D> {
    fn new(snapshot: OldSnapshot<D>) -> Result<Self> {
        let length = frame::HEADER_BYTES as u64 + 8 + 16 * u64::from(snapshot.summary.chunks);
        let start = snapshot.file.size()?.saturating_sub(length);
        let table = frame::read(&snapshot.file, start, TABLE_SALT)?.unwrap_or_default();
        let (parent, entries) = table.split_first_chunk().context("a table fails its checksum")?;
        let entries = entries.as_chunks().0.iter().map(|entry| {
            let packed = u128::from_le_bytes(*entry);
            (packed as u64, Some((packed >> 96) as u32).filter(|below| *below != u32::MAX))
        });
        Ok(Self {
            snapshot,
            parent_height: u64::from_le_bytes(*parent),
            entries: entries.collect(),
        })
    }

    /// A parent keeps its first name if a crash came before it was renamed.
    fn open_parent(&self) -> Result<Self> {
        let (disk, height) = (&self.snapshot.disk, self.parent_height);
        ensure!(height < self.snapshot.header().height.0, "a delta has no layer below it");
        let open = |prefix| OldSnapshot::open(disk, &format!("{prefix}-{height:020}"));
        let parent = open("snapshot")?.or(open("snapshot-layer")?);
        Self::new(parent.with_context(|| format!("its layer at height {height} is missing"))?)
    }
}

/// Reads a snapshot's chunks in order.
struct Chunks<D: Disk> {
    /// The layers that have been needed so far, newest first.
    layers: Vec<Layer<D>>,
    next: u32,
}

impl<D: Disk> Chunks<D> {
    /// The rows of the next table.
    fn rows<R: DeserializeOwned>(&mut self, len: usize) -> Result<Vec<R>> {
        let mut rows = Vec::new();
        while rows.len() < len {
            let (chunk, first) = (self.chunk(0, self.next)?, rows.len());
            self.next += 1;
            let mut bytes = &chunk[..];
            for _ in first..len.min(first + CHUNK_ROWS) {
                let (row, rest) = codec::decode_prefix(bytes)?;
                rows.push(row);
                bytes = rest;
            }
            while !bytes.is_empty() {
                let ((offset, row), rest) = codec::decode_prefix::<(u16, R)>(bytes)?;
                *rows.get_mut(first + usize::from(offset)).context("a delta names no row")? = row;
                bytes = rest;
            }
        }
        Ok(rows)
    }

    /// A chunk of the layer at this depth, followed by its deltas.
    fn chunk(&mut self, depth: usize, index: u32) -> Result<Vec<u8>> {
        if depth == self.layers.len() {
            self.layers.push(self.layers[depth - 1].open_parent()?);
        }
        let Layer { snapshot, entries, .. } = &self.layers[depth];
        let (offset, below) = *entries.get(index as usize).context("a chunk is missing")?;
        let part = frame::read(&snapshot.file, offset, u64::from(index) + 1)?;
        let part =
            part.with_context(|| format!("a chunk of {} fails its checksum", snapshot.name))?;
        let Some(below) = below else { return Ok(part) };
        let mut bytes = self.chunk(depth + 1, below)?;
        bytes.extend(part);
        Ok(bytes)
    }
}
