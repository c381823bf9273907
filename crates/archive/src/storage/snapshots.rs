//! The archive's snapshots. Each is published only once every block up to it is in the archive.

use std::{iter, mem, ops::Range};

use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_ledger::{Checkpoint, Ledger, Manifest, Restore};
use kestrel_store::snapshot::{Anchor, Summary};
use kestrel_types::{
    BlockId, Credential, Header, Height, Identity, RulesSet, Term, Timestamp, codec,
};
use serde::{Deserialize, Serialize};

use super::{Archive, END, Loss, calls::Part, copies::numbers};
use crate::ledger_options;

const SNAPSHOTS: &str = "snapshots";
/// A search downwards first lists so many heights, and then each time four times as many.
const FIRST_WINDOW_BLOCKS: u64 = 1_000_000;
/// A part ends with the chunk that brings it to this size.
const PART_BYTES: usize = 16 << 20;

/// What a snapshot's name says.
#[derive(Clone, Debug)]
pub(crate) struct Snapshot {
    pub(crate) name: String,
    pub(crate) height: Height,
    pub(super) term: Term,
    pub(crate) time: Timestamp,
    /// Whether the archive's timeline has kept its block.
    pub(super) is_kept: bool,
}

/// All of a snapshot but its chunks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) summary: Summary,
    /// The ledger's floor in this state.
    pub(crate) floor: Height,
    /// The size of all its chunks.
    pub(crate) bytes: u64,
    /// The objects that hold them, in order.
    pub(crate) parts: Vec<String>,
}

/// Makes a ledger of a snapshot's chunks, which come in order, and checks it against its header.
pub(crate) fn assemble(
    summary: &Summary,
    parts: impl Iterator<Item = Result<Vec<Bytes>>>,
) -> Result<Ledger> {
    let header = *summary.anchor.header();
    header.require_rules(RulesSet::KNOWN)?;
    let unsound = || format!("this build computes another digest of snapshot {}", header.height);
    let manifest = codec::decode(&summary.manifest).with_context(unsound)?;
    let mut restore = Restore::new(header, manifest, ledger_options()).with_context(unsound)?;
    let mut first = 0;
    for chunks in parts {
        let chunks = chunks?;
        let indices = first..first + chunks.len();
        restore.add_many(indices, |index| chunks.get(index - first)).with_context(unsound)?;
        first += chunks.len();
    }
    restore.finish().with_context(unsound)
}

impl Archive {
    /// The snapshots at these heights that this timeline has kept, one for each height, lowest first.
    ///
    /// They all lie in one directory, which grows for ever. So each caller lists only the part that it needs.
    pub(crate) fn snapshots_in(&self, heights: Range<Height>) -> Result<Vec<Snapshot>> {
        let mut snapshots = self.all_snapshots_in(heights)?;
        snapshots.retain(|it| it.is_kept);
        snapshots.dedup_by_key(|it| it.height);
        Ok(snapshots)
    }

    /// Every snapshot at these heights, whatever its timeline.
    pub(super) fn all_snapshots_in(&self, heights: Range<Height>) -> Result<Vec<Snapshot>> {
        let mut snapshots = self.list_snapshots(heights.start, |it| it.height >= heights.end)?;
        snapshots.retain(|it| heights.contains(&it.height));
        Ok(snapshots)
    }

    pub(crate) fn snapshot_at(&self, height: Height) -> Result<Option<Snapshot>> {
        Ok(self.snapshots_in(height..height.next())?.pop())
    }

    /// Whether a snapshot's head can be read under this name, even if no listing shows it yet.
    pub(crate) fn has_head(&self, name: &str) -> Result<bool> {
        Ok(self.read_record::<Head>(name)?.is_some())
    }

    /// The lowest snapshot at this height or above.
    pub(crate) fn snapshot_from(&self, height: Height) -> Result<Option<Snapshot>> {
        Ok(self.list_snapshots(height, |it| it.is_kept)?.into_iter().find(|it| it.is_kept))
    }

    /// The snapshots below this height, the newest first. It lists only about as far as it is read.
    pub(crate) fn snapshots_below(
        &self,
        mut end: Height,
    ) -> impl Iterator<Item = Result<Snapshot>> {
        let (mut listed, mut window) = (Vec::new(), FIRST_WINDOW_BLOCKS);
        let mut next = move || {
            while listed.is_empty() && end > Height(0) {
                let top = if end == END { self.last_directory()? } else { end };
                let start = Height(top.0.saturating_sub(window));
                listed = self.snapshots_in(start..end)?;
                (end, window) = (start, window.saturating_mul(4));
            }
            Ok(listed.pop())
        };
        iter::from_fn(move || next().transpose())
    }

    pub(crate) fn newest_snapshot(&self) -> Result<Option<Snapshot>> {
        self.snapshots_below(END).next().transpose()
    }

    /// The newest snapshot that a seal of this height proves. A restore starts from it.
    pub(crate) fn sealed_snapshot(&self, sealed: Option<Height>) -> Result<Option<Snapshot>> {
        sealed.and_then(|it| self.snapshots_below(it.next()).next()).transpose()
    }

    /// The snapshots from this height on, in order, at least through the first that `is_last`.
    fn list_snapshots(
        &self,
        from: Height,
        is_last: impl Fn(&Snapshot) -> bool,
    ) -> Result<Vec<Snapshot>> {
        let parse = |name: &str| {
            let [height, term, time] = numbers(name)?;
            let (height, term, time) = (Height(height), Term(term), Timestamp(time));
            let is_kept = self.timeline.admits(BlockId { term, height });
            Some(Snapshot { name: name.into(), height, term, time, is_kept })
        };
        let after =
            if from > Height(0) { format!("{SNAPSHOTS}/{from:013}") } else { String::new() };
        let part =
            Part { after: &after, is_last: &|name| parse(name).is_some_and(|it| is_last(&it)) };
        let names = self.copies.list_part(SNAPSHOTS, part, self.may_skip)?.objects;
        Ok(names.keys().filter_map(|it| parse(it)).collect())
    }

    /// Raises the alarm for a lost snapshot, and only then sets it aside. Readers execute from the one before.
    pub(crate) fn give_up(&self, snapshot: &Snapshot) -> Result<()> {
        self.raise(&Loss::Snapshot(snapshot.height).alarm())?;
        self.copies.set_aside(&snapshot.name)
    }

    /// Lists a snapshot that was given up again, if its head is sound and its lost parts have been put back.
    pub(super) fn take_back_snapshot(&self, height: Height) -> Result<()> {
        for head in self.read_records::<Head>(&format!("damaged/{SNAPSHOTS}"))?.values().flatten() {
            if head.summary.anchor.header().height == height && self.has_parts(head)? {
                self.write_head(head)?;
            }
        }
        Ok(())
    }

    /// Whether every part of a snapshot has a sound copy.
    fn has_parts(&self, head: &Head) -> Result<bool> {
        for name in &head.parts {
            if self.read_record::<Vec<Bytes>>(name)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn write_head(&self, head: &Head) -> Result<String> {
        let Header { height, term, time, .. } = head.summary.anchor.header();
        self.copies.put(&format!("{SNAPSHOTS}/{height:013}-{term}-{time}"), head)
    }

    pub(crate) fn head(&self, snapshot: &Snapshot) -> Result<Head> {
        self.copies.get(&snapshot.name)
    }

    /// The names of all the objects of a snapshot.
    pub(crate) fn objects_of(&self, snapshot: &Snapshot) -> Result<Vec<String>> {
        Ok([vec![snapshot.name.clone()], self.head(snapshot)?.parts].concat())
    }

    /// The state in a snapshot. The proof of its header is the caller's to check.
    pub(crate) fn load(&self, head: &Head) -> Result<Ledger> {
        assemble(&head.summary, head.parts.iter().map(|name| self.copies.get(name)))
    }

    /// The members' keys in a snapshot. It is read from the end, since the accounts come first and fill most of it.
    pub(crate) fn keys_in(&self, head: &Head) -> Result<Vec<(Identity, Credential)>> {
        let damaged = || format!("snapshot {} is damaged", head.summary.anchor.header().height);
        let manifest: Manifest = codec::decode(&head.summary.manifest).with_context(damaged)?;
        let (wanted, mut first, mut keys) = (manifest.key_chunks(), manifest.chunks(), Vec::new());
        let mut parts = head.parts.iter().rev();
        while first > wanted.start {
            let chunks: Vec<Bytes> = self.copies.get(parts.next().with_context(damaged)?)?;
            first = first.checked_sub(chunks.len()).with_context(damaged)?;
            for (index, chunk) in (first..).zip(chunks).filter(|(it, _)| wanted.contains(it)) {
                keys.extend(manifest.keys(index, &chunk).with_context(damaged)?);
            }
        }
        Ok(keys)
    }

    /// Stores a state, and returns its name and its size. Each write goes through `persist`, which may try it again. That lets the
    /// checkpoint forget each chunk once it is encoded.
    pub(crate) fn write_snapshot(
        &self,
        mut checkpoint: Checkpoint,
        anchor: Anchor,
        persist: impl Fn(&dyn Fn() -> Result<String>) -> Result<String>,
    ) -> Result<(String, u64)> {
        let height = checkpoint.header().height;
        let (count, mut parts) = (checkpoint.manifest().chunks(), Vec::new());
        let (mut chunks, mut part_bytes, mut bytes) = (Vec::new(), 0, 0);
        for index in 0..count {
            let chunk = Bytes::from(checkpoint.chunk(index));
            checkpoint.release(index + 1);
            part_bytes += chunk.len();
            chunks.push(chunk);
            if part_bytes >= PART_BYTES || index + 1 == count {
                let stem = format!("state/{height:013}/{:06}", parts.len());
                parts.push(persist(&|| self.copies.put(&stem, &chunks))?);
                chunks.clear();
                bytes += mem::take(&mut part_bytes) as u64;
            }
        }
        let manifest = codec::encode(checkpoint.manifest()).into();
        let summary = Summary { anchor, manifest, chunks: count as u32 };
        let floor = checkpoint.manifest().globals().floor;
        let head = Head { summary, floor, bytes, parts };
        persist(&|| self.write_head(&head)).map(|name| (name, bytes))
    }
}
