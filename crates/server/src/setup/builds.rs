//! Which builds have run this replica, so that a rollback does not vouch for what it never executed.
//!
//! A start checks only the blocks above its snapshot. If a faulty release ran on a majority, its results below that stay
//! final, and only an archiver or an audit executes them again.

use std::{
    fs, io,
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kestrel_store::{Disk, RealDisk};
use kestrel_types::Height;

/// A line for each change of the program: `BUILD HEIGHT FILE`, with the final height at its start, and what tells its
/// file from another without reading it.
const BUILDS_FILE: &str = "builds";
/// Holds `FIRST-LAST`, the blocks that only a build which was rolled back has executed. The operator deletes it.
pub(crate) const ROLLED_BACK_FILE: &str = "rolled-back";

/// The blocks that a start has found unchecked, and the file that says so.
pub(crate) struct Rollback(Option<(RangeInclusive<Height>, PathBuf)>);

impl Rollback {
    /// Records this start, which has begun at a `snapshot` and is final up to a height.
    pub(crate) fn note_start(home: &Path, snapshot: Height, final_height: Height) -> Self {
        let file = std::env::current_exe().and_then(fs::metadata);
        let file =
            file.map(|it| format!("{}:{}:{}.{}", it.ino(), it.len(), it.mtime(), it.mtime_nsec()));
        let noted =
            file.and_then(|it| record(home, (super::host::build, &it), snapshot, final_height));
        if let Err(error) = noted {
            tracing::warn!("cannot record which build runs: {error}");
        }
        Self(unchecked(home).map(|blocks| (blocks, home.join(ROLLED_BACK_FILE))))
    }

    /// Those blocks, until the operator has deleted the file.
    pub(crate) fn unchecked(&self) -> Option<RangeInclusive<Height>> {
        self.0.as_ref().filter(|(_, file)| file.exists()).map(|(blocks, _)| blocks.clone())
    }
}

fn unchecked(home: &Path) -> Option<RangeInclusive<Height>> {
    let text = fs::read_to_string(home.join(ROLLED_BACK_FILE)).ok()?;
    let (first, last) = text.trim().split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

fn record(
    home: &Path,
    (build, file): (impl FnOnce() -> String, &str),
    snapshot: Height,
    final_height: Height,
) -> io::Result<()> {
    let disk = RealDisk::new(Path::new(".").join(home))?;
    let text = String::from_utf8_lossy(&disk.read(BUILDS_FILE)?.unwrap_or_default()).into_owned();
    let runs = Vec::from_iter(text.lines().filter_map(|line| {
        let mut words = line.split(' ');
        Some((words.next()?, words.next()?.parse::<Height>().ok()?, words.next()?))
    }));
    if runs.last().is_some_and(|(.., last)| *last == file) {
        return Ok(());
    }
    let own = build();
    // The runs that are undone: those since this build's last, or else the last ones of later releases.
    let kept = runs.iter().rposition(|(it, ..)| *it == own);
    let kept = kept.or_else(|| runs.iter().rposition(|(it, ..)| release(it) <= release(&own)));
    let undone = runs.get(kept.map_or(0, |it| it + 1));
    if let Some(first) = undone.map(|(_, began, _)| began.next()).filter(|it| *it <= snapshot) {
        let first = unchecked(home).map_or(first, |earlier| first.min(*earlier.start()));
        disk.replace(ROLLED_BACK_FILE, format!("{first}-{snapshot}\n").as_bytes())?;
    }
    disk.replace(BUILDS_FILE, format!("{text}{own} {final_height} {file}\n").as_bytes())
}

fn release(build: &str) -> Vec<u64> {
    let release = build.split('+').next().unwrap_or_default();
    release.split('.').map_while(|it| it.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rollback_past_a_snapshot_leaves_blocks_unchecked() {
        // Each start is at the next multiple of 10, and the last from a snapshot at this height.
        for (builds, snapshot, expected) in [
            ("0.5.0+a 0.5.0+a", 15, None),
            ("0.5.0+a 0.5.0+b 0.10.0+c", 25, None),
            ("0.5.0+a 0.5.0+b 0.5.0+a", 20, None),
            ("0.5.0+a 0.5.0+b 0.5.0+a", 25, Some(21..=25)),
            ("0.5.0+a 0.5.0+b 0.6.0+c 0.5.0+a", 35, Some(21..=35)),
            ("0.10.0+c 0.5.0+a", 15, Some(11..=15)),
        ] {
            let home = tempfile::tempdir().unwrap();
            for (nth, build) in (1..).zip(builds.split(' ')) {
                let program = (|| build.into(), &*nth.to_string());
                record(home.path(), program, Height(snapshot), Height(10 * nth)).unwrap();
            }
            let found = unchecked(home.path()).map(|it| it.start().0..=it.end().0);
            assert_eq!(found, expected, "{builds}");
        }
    }
}
