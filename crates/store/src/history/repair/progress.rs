//! How far the scrub has got, in memory and in the files that it is replacing.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use kestrel_types::{BlockId, Height};

use crate::{Disk, File, history::files::Serial, log::unused_name};

/// The pause between two passes, so that a short history is not read without end.
pub(super) const REST: Duration = Duration::from_secs(60);

/// A page that cannot be read at both ends of this time is taken to be lost.
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(10);

/// How often the files that were replaced are tried again.
pub(super) const REVISIT_EVERY: Duration = Duration::from_secs(30);

/// Goes before the name of a file that was replaced.
pub(super) const UNREADABLE: &str = "unreadable-";

/// Goes before that of its copy, until the copy has taken its place.
pub(super) const READABLE: &str = "readable-";

/// How far the rereading has come.
pub(in crate::history) struct Scrub {
    /// What is left of this pass, the next heights last.
    pub(super) heights: Vec<Range<u64>>,
    pub(super) due_at: Duration,
    /// Where a pass begins. It differs in each life, or restarts could keep a long history's end unread.
    pub(super) random: u64,
    /// When each segment whose reads fail is tried again, and which pages of its blocks and of its index
    /// failed the last time.
    pub(super) retries: BTreeMap<Serial, (Duration, [BTreeSet<u64>; 2])>,
    pub(super) revisit_at: Duration,
    /// The heights that each file which was replaced may hold, once that is known.
    pub(super) spans: BTreeMap<String, RangeInclusive<Height>>,
    /// See [`History::replace_bad_sectors_through`].
    pub(in crate::history) replaces_through: BlockId,
}

impl Scrub {
    pub(in crate::history) fn new(random: u64) -> Self {
        let (heights, due_at, retries, revisit_at, spans) = Default::default();
        Self {
            heights,
            due_at,
            random,
            retries,
            revisit_at,
            spans,
            replaces_through: BlockId::default(),
        }
    }

    /// Whether this is a file that was replaced, and may hold a block of one of these gaps.
    pub(super) fn may_fill(&self, name: &str, gaps: &[RangeInclusive<Height>]) -> bool {
        let meets = |gap: &RangeInclusive<Height>| {
            self.spans
                .get(name)
                .is_none_or(|it| it.start().max(gap.start()) <= it.end().min(gap.end()))
        };
        name.starts_with(UNREADABLE) && gaps.iter().any(meets)
    }
}

/// Puts these bytes in the place of a file, which is kept. Returns whether the disk had room for that, and for
/// the repair that follows, which writes most blocks once more.
pub(super) fn replace(disk: &impl Disk, name: &str, bytes: &[u8]) -> io::Result<bool> {
    let (copy, draft) = (format!("{READABLE}{name}"), format!("{READABLE}{name}.draft"));
    let written = disk.create(&draft).and_then(|file| {
        (0..3).try_for_each(|nth| file.write_at((nth * bytes.len()) as u64, bytes))?;
        file.resize(bytes.len() as u64).and_then(|()| file.sync())
    });
    match written {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            return disk.remove(&draft).map(|()| false);
        }
        written => written?,
    }
    let kept = unused_name(disk, format!("{UNREADABLE}{name}"))?;
    for (from, to) in [(&*draft, &*copy), (name, &kept), (&copy, name)] {
        disk.rename(from, to).and_then(|()| disk.sync())?;
    }
    Ok(true)
}

/// Finishes or undoes a replacement that a crash has interrupted.
pub(in crate::history) fn finish_replacing(disk: &impl Disk) -> io::Result<()> {
    let names = disk.list_loose()?;
    for (copy, name) in names.iter().filter_map(|it| Some((it, it.strip_prefix(READABLE)?))) {
        let is_there = || match disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            opened => opened.map(|_| true),
        };
        if name.ends_with(".draft") || is_there()? {
            disk.remove(copy)?;
        } else {
            disk.rename(copy, name)?;
        }
    }
    Ok(())
}
