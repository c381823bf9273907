//! The heads of a [volume](Volume)'s indexes in one file, so that a start opens none of that volume's files.
//!
//! ```text
//! history-heads-V     frame("KSTL-VOL", version, Synopsis), frame [(Head, the size of its file)]
//! ```
//!
//! The file is written once the volume takes no more segments. It is only a cache: a start that finds it missing or
//! damaged, or finds that the volume has gained or lost a name, opens that volume's files and writes it again. What
//! changes inside a file is found [at its first use](super::repair), or by the scrub.
//!
//! Release 0.3.0 knows no volumes, so a history has none until it holds a block of rules 4.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use kestrel_types::{Header, Height, RulesVersion};
use serde::{Deserialize, Serialize};

use super::{
    History,
    catalog::{Catalog, Stage},
    files::Serial,
    index::{Head, Indexed},
    segment::{Origin, Salt, Summary},
};
use crate::{Disk, Volume, frame, version::Format};

const PREFIX: &str = "history-heads-";
const FORMAT: Format = Format { kind: *b"KSTL-VOL", version: 1 };

/// Each index's head, with the size of its file.
type Heads = Vec<(Indexed, u64)>;

fn heads_file(volume: Volume) -> String {
    format!("{PREFIX}{}", volume.0)
}

/// All that the check of a history's [lineage](super::Lineage) needs of a volume.
#[derive(Serialize, Deserialize)]
pub(super) struct Synopsis {
    volume: Volume,
    stamp: u64,
    salt: Salt,
    /// Its segments, joined wherever one continues another in the same term. Each has the serial of its last.
    pub(super) runs: Vec<Summary>,
    /// For each term in which a skip index ends, the one that ends highest.
    pub(super) skip_ends: Vec<(Serial, Origin, Height)>,
}

impl Synopsis {
    /// `heads` has the segments in the order of their heights.
    fn new(volume: Volume, stamp: u64, salt: Salt, heads: &Heads) -> Self {
        let (mut runs, mut skip_ends) = (Vec::<Summary>::new(), BTreeMap::new());
        for (head, _) in heads {
            match head {
                Indexed::Segment(next, _) => match runs.last_mut() {
                    Some(run) if run.is_continued_by(next) => *run = run.joined(next),
                    _ => runs.push(*next),
                },
                Indexed::Skip(skip) => {
                    let end =
                        skip_ends.entry(skip.last_origin).or_insert((skip.last(), skip.serial));
                    *end = (skip.last(), skip.serial).max(*end);
                }
            }
        }
        let skip_ends =
            skip_ends.into_iter().map(|(origin, (last, serial))| (serial, origin, last));
        Self { volume, stamp, salt, runs, skip_ends: skip_ends.collect() }
    }

    /// That of a volume, if it is sound and still true.
    fn read(disk: &impl Disk, volume: Volume, salt: Option<Salt>) -> Option<Self> {
        let name = heads_file(volume);
        let payload = frame::read(&disk.open(&name).ok()?, 0, 0).ok()??;
        let synopsis: Self = FORMAT.decode(&name, &payload).ok()?;
        let stamp = disk.volume_stamp(volume).ok()??;
        ((synopsis.volume, synopsis.stamp, Some(synopsis.salt)) == (volume, stamp, salt))
            .then_some(synopsis)
    }

    /// The heads that follow it in its file, unless they are damaged.
    pub(super) fn heads(&self, disk: &impl Disk) -> Option<impl Iterator<Item = (Indexed, u64)>> {
        let bytes = disk.read(&heads_file(self.volume)).ok()??;
        let (_, rest) = frame::split(&bytes, 0)?;
        let (heads, _): (Vec<(Head, u64)>, _) = frame::decode(rest, self.stamp)?;
        Some(heads.into_iter().map(|(head, bytes)| (head.into(), bytes)))
    }
}

/// The files of a history's segments and skip indexes.
pub(super) struct Listing {
    /// The volumes that need not be opened.
    pub(super) synopses: BTreeMap<Volume, Synopsis>,
    /// The serials of all other files.
    pub(super) serials: BTreeSet<Serial>,
}

impl Listing {
    /// It changes nothing. `salt` is that of this disk's history.
    pub(super) fn of(disk: &impl Disk, salt: Option<Salt>) -> io::Result<Self> {
        let (mut synopses, mut serials) = (BTreeMap::new(), Serial::among(&disk.list_loose()?));
        for volume in disk.volumes()? {
            match Synopsis::read(disk, volume, salt) {
                Some(synopsis) => _ = synopses.insert(volume, synopsis),
                None => serials.extend(Serial::among(&disk.list_volume(volume)?)),
            }
        }
        Ok(Self { synopses, serials })
    }
}

/// Whether a start would take this volume's heads for its files.
pub(super) fn is_closed(disk: &impl Disk, volume: Volume) -> bool {
    disk.open(&heads_file(volume)).is_ok()
}

/// Has every later start open this volume's files.
pub(super) fn distrust(disk: &impl Disk, volume: Volume) -> io::Result<()> {
    disk.remove(&heads_file(volume)).and_then(|()| disk.sync())
}

/// Durably removes the heads of all other volumes than these, and any draft.
pub(super) fn keep_only_heads_of(
    disk: &impl Disk,
    volumes: impl IntoIterator<Item = Volume>,
) -> io::Result<()> {
    let wanted = BTreeSet::from_iter(volumes.into_iter().map(heads_file));
    let mut strays = disk.list_loose()?;
    strays.retain(|name| name.starts_with(PREFIX) && !wanted.contains(name));
    strays.iter().try_for_each(|name| disk.remove(name))?;
    if strays.is_empty() { Ok(()) } else { disk.sync() }
}

/// The heads that the catalog has of each of these volumes.
fn heads_in(catalog: &Catalog, volumes: &BTreeSet<Volume>) -> BTreeMap<Volume, Heads> {
    let mut heads = BTreeMap::<_, Heads>::new();
    let wanted = |serial: Serial| serial.volume().filter(|it| volumes.contains(it));
    for segment in catalog.segments_from(Height(0)) {
        if let Some(volume) = wanted(segment.summary.serial)
            && let Stage::Sealed { tables, index_bytes } = segment.stage
        {
            let head = Indexed::Segment(segment.summary, tables);
            heads.entry(volume).or_default().push((head, index_bytes));
        }
    }
    for (skip, bytes) in catalog.skips.all() {
        if let Some(volume) = wanted(skip.serial) {
            heads.entry(volume).or_default().push((Indexed::Skip(skip.clone()), bytes));
        }
    }
    heads
}

/// Writes a volume's heads, unless it has any other file than theirs, or one of another directory.
fn write_heads(disk: &impl Disk, volume: Volume, salt: Salt, heads: Heads) -> io::Result<()> {
    let mut names = Vec::new();
    for (head, _) in &heads {
        match head {
            Indexed::Segment(it, _) if it.salt != salt => return Ok(()),
            Indexed::Segment(it, _) => {
                names.extend([it.serial.blocks_file(), it.serial.index_file()])
            }
            Indexed::Skip(it) => names.push(it.serial.index_file()),
        }
    }
    names.sort_unstable();
    let Some(stamp) = disk.volume_stamp(volume)? else { return Ok(()) };
    if names != disk.list_volume(volume)? {
        return Ok(());
    }
    disk.sync()?;
    let mut bytes = FORMAT.encode(&Synopsis::new(volume, stamp, salt, &heads));
    let heads = Vec::from_iter(heads.into_iter().map(|(head, bytes)| (Head::from(head), bytes)));
    frame::append(&mut bytes, stamp, &heads);
    match disk.replace(&heads_file(volume), &bytes) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            disk.remove(&format!("{}.draft", heads_file(volume)))
        }
        result => result,
    }
}

impl<D: Disk> History<D> {
    /// Puts the next files into volumes, if there are many and this block rules out a return to release 0.3.0.
    pub(super) fn consider_volumes(&mut self, header: &Header) {
        if header.rules >= RulesVersion::V4 && self.next_serial.0 >= self.options().volume_files {
            self.next_serial = self.next_serial.max(Serial(Volume::FIRST.first_number()));
        }
    }

    pub(super) fn take_serial(&mut self) -> Serial {
        let serial = self.next_serial;
        self.next_serial.0 += 1;
        if let Some(volume) = serial.volume() {
            self.open_volumes.insert(volume);
            if self.next_serial.0 - volume.first_number() >= self.options().volume_files {
                self.next_serial.0 = volume.first_number() + Volume::NUMBERS;
            }
        }
        serial
    }

    /// Writes the heads of each volume whose last file has been finished.
    pub(super) fn close_volumes(&mut self) -> io::Result<()> {
        let busy = Vec::from_iter(self.unfinished().chain([self.next_serial]).map(Serial::volume));
        let closed = self.open_volumes.extract_if(.., |it| !busy.contains(&Some(*it))).collect();
        if closed == BTreeSet::new() {
            return Ok(());
        }
        let (disk, salt) = (&self.shared.disk, self.manifest.owner.salt);
        let heads = heads_in(&self.shared.catalog.read(), &closed);
        heads.into_iter().try_for_each(|(volume, heads)| write_heads(disk, volume, salt, heads))?;
        keep_only_heads_of(disk, disk.volumes()?)
    }
}
