//! Reading the log back, and cutting it at its first bad write.
//!
//! A torn last write and a damaged one look alike, so the scan blames neither: that is left to the
//! boot marker. What is cut off is kept in files named `cut-*`, for the operator to study or delete.
//!
//! If the log breaks before it reaches the snapshot, that part is of no use, and the scan begins again
//! at the next sound segment.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use bytes::Bytes;
use kestrel_types::{Digest, Height, Record, Timeline, codec};
use serde::de::DeserializeOwned;

use super::{
    EPOCHS, EPOCHS_FORMAT, Life, LogContents, Logged, Owner, TIMELINE_FORMAT, TIMELINES,
    bodies::WriteLocation,
    segment::{Carried, Entry, FORMAT, Head, Segment},
};
use crate::{
    Disk, File, frame,
    version::{Format, unreadable},
};

/// Holds the records of [`LogContents::cut_off`] with their hash, since members chose some of the bytes.
pub(super) const CUT_END: &str = "cut-log-end";
const CUT_END_FORMAT: Format = Format { kind: *b"KSTL-CUT", version: 2 };

/// No log comes near this many writes, so counting them cannot overflow.
const WRITES_MAX: u64 = u64::MAX / 2;

/// The sound part of a log.
#[derive(Default)]
pub(super) struct Scan {
    pub(super) segments: VecDeque<Segment>,
    pub(super) carried: Carried,
    pub(super) contents: LogContents,
    /// How the log itself shows that synced data is gone, if it does.
    pub(super) loss: Option<&'static str>,
    /// Whether writes came before its first segment.
    headless: bool,
    /// Where the last sound write of the last sound segment begins.
    last_write: Option<u64>,
    /// Whether later writes had to be cut off.
    pub(super) is_broken: bool,
    /// The segments that are cut off.
    orphans: Vec<String>,
    /// Where each block of `contents` lies whose bytes are still in memory.
    loaded: BTreeMap<Height, WriteLocation>,
}

pub(super) fn scan(disk: &impl Disk, life: &Life) -> io::Result<Scan> {
    const DAMAGED: Option<&str> = Some("a part of its log is damaged or missing");
    let mut scan = Scan::default();
    for name in disk.list_loose()?.into_iter().filter(|name| Segment::is_name(name)) {
        let bytes = disk.read(&name)?.unwrap_or_default();
        if !scan.is_broken && scan.read_segment(&name, &bytes, life.owner)? {
            continue;
        }
        let mut afresh = Scan { loss: DAMAGED, ..Scan::default() };
        let is_needless = scan.contents.end().unwrap_or_default().height < life.snapshot;
        if is_needless && afresh.read_segment(&name, &bytes, life.owner)? {
            afresh.orphans = scan.orphans;
            afresh.orphans.extend(scan.segments.into_iter().map(|segment| segment.name));
            scan = afresh;
        } else {
            (scan.loss, scan.is_broken) = (scan.loss.or(DAMAGED), true);
            scan.orphans.push(name);
        }
    }
    if scan.segments.is_empty() {
        scan.loss.get_or_insert("it was empty");
    }
    // Compaction always leaves a block or a restart, which says what the log follows.
    if scan.headless && scan.contents.start().is_none() {
        scan.loss.get_or_insert("the beginning of its log is missing");
    }
    scan.contents.hard_state = scan.carried.hard_state;
    scan.contents.generations = scan.carried.generations;
    let copy = copy_of_timeline(disk, life.owner)?.filter(|_| scan.loss.is_some());
    scan.contents.timeline = copy.unwrap_or_else(|| scan.carried.timeline.clone());
    scan.contents.entered = scan.carried.entered;
    // The copies are written before the log, so one that merely lacks its last handovers has been put back.
    let copy: Option<Vec<_>> = first_sound_copy(disk, life.owner, &EPOCHS_FORMAT, EPOCHS)?;
    let copy = copy.filter(|copy| !scan.carried.transitions.starts_with(copy));
    scan.contents.transitions = copy.unwrap_or_else(|| scan.carried.transitions.clone());
    let mut cut_off = replayed(read_cut_end(disk, life.owner)?);
    if scan.is_broken {
        let mut names = Vec::from_iter(scan.segments.back().map(|last| &last.name));
        names.extend(&scan.orphans);
        names.sort_unstable();
        let found = last_run(disk, &names)?;
        cut_off = if found.end() > cut_off.end() { found } else { cut_off };
    }
    scan.contents.cut_off = cut_off.blocks;
    scan.contents.cut_off.retain(|logged| logged.block.id.height >= life.snapshot);
    Ok(scan)
}

pub(super) fn copy_of_timeline(disk: &impl Disk, owner: Owner) -> io::Result<Option<Timeline>> {
    first_sound_copy(disk, owner, &TIMELINE_FORMAT, TIMELINES)
}

/// They are written in this order, so it is also the newest.
pub(super) fn first_sound_copy<T: DeserializeOwned>(
    disk: &impl Disk,
    owner: Owner,
    format: &Format,
    names: [&str; 2],
) -> io::Result<Option<T>> {
    match names.map(|name| owner.read(disk, format, name)) {
        [Ok(Some(sound)), Err(error)] | [Err(error), Ok(Some(sound))]
            if error.kind() != io::ErrorKind::Unsupported =>
        {
            Ok(Some(sound))
        }
        [first, second] => Ok(first?.or(second?)),
    }
}

/// There are none if the file is missing or damaged.
fn read_cut_end(disk: &impl Disk, owner: Owner) -> io::Result<Vec<Record>> {
    let found: Option<(Digest, Bytes)> = owner.read(disk, &CUT_END_FORMAT, CUT_END)?;
    let sound = found.filter(|(hash, records)| *hash == blake3::hash(records).into());
    sound.map_or(Ok(Vec::new()), |(_, it)| codec::decode(&it).map_err(|_| unreadable(CUT_END)))
}

fn replayed(records: Vec<Record>) -> LogContents {
    let mut contents = LogContents::default();
    records.into_iter().for_each(|record| contents.apply(record));
    contents
}

/// Of the unbroken runs of sound writes in these segments, the one whose blocks reach furthest.
fn last_run(disk: &impl Disk, names: &[&String]) -> io::Result<LogContents> {
    let mut runs: Vec<(u64, Vec<Record>)> = Vec::new();
    for name in names {
        let bytes = disk.read(name)?.unwrap_or_default();
        let head = frame::split(&bytes, 0).map(|(head, _)| FORMAT.decode::<Head>(name, head));
        let Some(Ok(head)) = head else { continue };
        let (segment, mut offset) = (Segment::new(name.to_string(), &head, 0), 0);
        let plausible = head.carried.writes..head.carried.writes.saturating_add(bytes.len() as u64);
        while offset < bytes.len() {
            let number = Cell::new(0);
            let is_wanted = |found| {
                number.set(found);
                plausible.contains(&found)
            };
            let Some((entries, end)) = segment.read(&bytes, offset, is_wanted) else {
                offset += 1;
                continue;
            };
            let before = runs.pop_if(|(last, _)| *last + 1 == number.get());
            let mut records = before.unwrap_or_default().1;
            for entry in Entry::decode_all(entries).unwrap_or_default() {
                records.extend(if let Entry::Record(record) = entry { Some(record) } else { None });
            }
            runs.push((number.get(), records));
            offset = end;
        }
    }
    let runs = runs.into_iter().map(|(_, records)| replayed(records));
    Ok(runs.max_by_key(LogContents::end).unwrap_or_default())
}

impl Scan {
    /// Returns whether the segment continues the log.
    fn read_segment(&mut self, name: &str, bytes: &[u8], owner: Owner) -> io::Result<bool> {
        let Some((payload, rest)) = frame::split(bytes, 0) else { return Ok(false) };
        let head: Head = FORMAT.decode(name, payload)?;
        owner.require(name, head.owner)?;
        let follows = self.segments.is_empty() || head.carried == self.carried;
        if !follows || head.carried.writes > WRITES_MAX {
            return Ok(false);
        }
        self.headless |= self.segments.is_empty() && head.carried.writes > 0;
        let mut offset = bytes.len() - rest.len();
        let mut segment = Segment::new(name.into(), &head, offset);
        (self.carried, self.last_write) = (head.carried, None);
        self.contents.transitions.clone_from(&self.carried.transitions);
        let shared_name = Arc::<str>::from(name);
        while let Some((entries, end)) =
            segment.read(bytes, offset, |number| number == self.carried.writes + 1)
        {
            self.carried.writes += 1;
            for entry in Entry::decode_all(entries).map_err(|_| unreadable(name))? {
                segment.note(&entry);
                self.carried.note(&entry);
                if let Entry::Record(record) = entry {
                    let (tag, segment) = (segment.tag_at(offset), shared_name.clone());
                    self.apply(record, WriteLocation { segment, tag, bytes: offset..end });
                }
            }
            (self.last_write, offset) = (Some(offset as u64), end);
        }
        segment.bytes = offset as u64;
        let later = self.carried.writes + 2..self.carried.writes + bytes.len() as u64;
        let is_later =
            |start| segment.read(bytes, start, |number| later.contains(&number)).is_some();
        if (offset..bytes.len()).any(is_later) {
            (self.loss, self.is_broken) = (Some("a synced write of its log is damaged"), true);
        }
        self.segments.push_back(segment);
        Ok(true)
    }

    /// Takes in a record of this write. Blocks stay in memory only until a certificate follows them.
    fn apply(&mut self, record: Record, write: WriteLocation) {
        match &record {
            Record::Block(block) => _ = self.loaded.insert(block.id.height, write),
            Record::Certificate(certificate) => {
                let count = self.contents.claimed(&certificate.claim).map_or(0, |it| it + 1);
                for logged in self.contents.blocks[..count].iter_mut().rev() {
                    let Some(write) = self.loaded.remove(&logged.block.id.height) else { break };
                    logged.unload(write);
                }
            }
            _ => {}
        }
        self.contents.apply(record);
    }

    /// Makes the disk hold exactly the sound part, durably. Returns the last segment's file.
    pub(super) fn repair<D: Disk>(&self, disk: &D, owner: Owner) -> io::Result<Option<D::File>> {
        if self.is_broken && !self.contents.cut_off.is_empty() {
            let records = Vec::from_iter(self.contents.cut_off.iter().flat_map(Logged::records));
            let records = Bytes::from(codec::encode(&records));
            let hash = Digest::from(blake3::hash(&records));
            disk.replace(CUT_END, &CUT_END_FORMAT.encode(&(owner, hash, records)))?;
        }
        for name in &self.orphans {
            disk.rename(name, &unused_name(disk, format!("cut-{name}"))?)?;
        }
        disk.sync()?;
        let Some(Segment { name, bytes: end, .. }) = self.segments.back() else { return Ok(None) };
        let file = disk.open(name)?;
        let excess = file.read_vec(*end, (file.size()? - end) as usize)?;
        if excess.iter().any(|byte| *byte != 0) {
            disk.replace(&unused_name(disk, format!("cut-{name}-at-{end}"))?, &excess)?;
            file.resize(*end)?;
        }
        // If the last life died of a failed sync, the kernel still shows its last write but counts
        // it as flushed. Only writing it again makes the sync below mean anything.
        if let Some(start) = self.last_write {
            file.write_at(start, &file.read_vec(start, (end - start) as usize)?)?;
        }
        file.sync()?;
        Ok(Some(file))
    }
}

/// A log that starts afresh uses the same names again, and a second cut must not replace the first.
pub(crate) fn unused_name(disk: &impl Disk, name: String) -> io::Result<String> {
    let (taken, numbered) = (disk.list_loose()?, (2u64..).map(|count| format!("{name}.{count}")));
    let unused = [name.clone()].into_iter().chain(numbered).find(|it| !taken.contains(it));
    Ok(unused.expect("a directory has only so many files"))
}
