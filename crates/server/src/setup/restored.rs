//! The history that `kestrel restore` hands to a new cluster's replicas.
//!
//! It travels beside the settings, under a name of its own, and enters the data directory at the
//! replica's first start. So copying a restored replica over an old one overwrites none of the old
//! data, and it does not matter what `data_dir` is called or whether it is moved aside first.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use kestrel_node::Fatal;
use kestrel_store::{Disk, FOREIGN_DATA, RealDisk, snapshot::SnapshotFile};
use kestrel_types::{ClusterId, Header, Height};

use crate::Config;

/// Names each file of the history, with its size.
const LIST: &str = "files";

/// Where a replica whose settings are in `home` looks for the history that its cluster inherits.
pub fn restored_history_dir(home: &Path, cluster: ClusterId) -> PathBuf {
    home.join(format!("restored-history-{:.12}", cluster.0))
}

/// Whether `kestrel restore` made this replica, as its genesis shows. One from `kestrel migrate` has a term.
/// An observer shares that genesis, but is added later, and fetches the history from its peers.
/// Booting says what is wrong with a genesis that cannot be read.
pub(crate) fn is_restored(config: &Config) -> bool {
    !config.is_observer()
        && genesis_header(config).is_some_and(|it| it.height.0 > 0 && it.term.0 == 0)
}

/// The height of the genesis if `kestrel migrate` wrote it, or else zero.
pub(crate) fn migrated_at(config: &Config) -> Height {
    genesis_header(config).filter(|it| it.term.0 > 0).map_or(Height(0), |it| it.height)
}

fn genesis_header(config: &Config) -> Option<Header> {
    let (home, name) = config.genesis_file().ok()?;
    Some(*SnapshotFile::open(&home, &name).ok()??.summary().anchor.header())
}

/// Whether the cluster inherits a history, and this data directory was never given it.
pub(crate) fn lacks_history(config: &Config, data: &RealDisk) -> bool {
    let from = restored_history_dir(&config.home, config.cluster);
    !data.path().join(from.file_name().unwrap_or_default()).exists() && is_restored(config)
}

/// Finishes the history on this disk with a list of its files, by which a start knows that all have come.
pub fn list_restored_history(history: &RealDisk) -> io::Result<()> {
    history.replace(LIST, listing(history)?.as_bytes())
}

fn listing(history: &RealDisk) -> io::Result<String> {
    let mut names = history.list()?;
    names.retain(|name| name.starts_with("history-"));
    names.sort_unstable();
    let line =
        |name: &String| Ok(format!("{name} {}\n", fs::metadata(history.path_of(name))?.len()));
    names.iter().map(line).collect()
}

fn is_whole(from: &Path) -> io::Result<bool> {
    if !from.is_dir() {
        return Ok(false);
    }
    let history = RealDisk::new(from)?;
    Ok(history.read(LIST)? == Some(listing(&history)?.into_bytes()))
}

/// Moves the history in `from` into a data directory that has never been used. If the genesis shows that
/// the replica `is_restored`, its very first start does not go on without all of it: every replica
/// may lack the same part, and once there is a log it is too late.
pub(crate) fn adopt(
    from: &Path,
    data: &RealDisk,
    is_restored: impl FnOnce() -> bool,
) -> Result<(), Fatal> {
    let names = data.list_loose()?;
    let has = |prefix| names.iter().any(|name| name.starts_with(prefix));
    // A log says whose the directory is, and booting checks that.
    if has("log-") {
        return Ok(());
    }
    let (receipt, pointer) =
        (from.file_name().unwrap_or_default().to_string_lossy(), from.with_extension("moved-to"));
    if !names.iter().any(|name| *name == receipt) {
        if !is_whole(from)? {
            return if is_restored() { go_without(from, &pointer, &receipt) } else { Ok(()) };
        }
        if has("history-") || has("snapshot-") {
            let path = data.path().display();
            return Err(Fatal::Unusable(format!("{path} is not empty. {FOREIGN_DATA}")));
        }
        // By this file a start that was interrupted knows the history here for its own.
        data.replace(&receipt, &[])?;
    }
    if from.is_dir() {
        // The settings' directory may be read-only. The history is then copied, and stays there too.
        _ = fs::write(pointer, fs::canonicalize(data.path())?.as_os_str().as_encoded_bytes());
        let history = RealDisk::new(from)?;
        for name in history.list()?.iter().filter(|name| *name != LIST) {
            data.make_with(name, |to| move_or_copy(&history.path_of(name), to))?;
        }
        data.sync()?;
        // What had to be copied stays, for the operator to delete.
        if listing(&RealDisk::new(from)?)?.is_empty() {
            _ = fs::remove_dir_all(from);
        }
    }
    Ok(())
}

/// Lets a replica start without the history, if it has had it before and so is being rebuilt.
fn go_without(from: &Path, pointer: &Path, receipt: &str) -> Result<(), Fatal> {
    let Ok(moved_to) = fs::read_to_string(pointer).map(PathBuf::from) else {
        return Err(Fatal::Unusable(format!(
            "this cluster was restored from a backup, and its history is not all in {}. Copy that \
             directory again from where `kestrel restore` wrote it. Only if the other replicas have \
             the history and settle transfers, create the empty file {} instead",
            from.display(),
            pointer.display()
        )));
    };
    if moved_to.is_absolute() && moved_to.join(receipt).exists() {
        return Err(Fatal::Unusable(format!(
            "an earlier start moved the restored history into {}. Move all that is there into the \
             new `data_dir`, or make {} an empty file if the other replicas have the history",
            moved_to.display(),
            pointer.display()
        )));
    }
    Ok(())
}

fn move_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).or_else(|_| fs::copy(from, to).map(drop))?;
    fs::File::open(to)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_goes_on_where_it_stopped_and_never_replaces_anothers_files() -> Result<(), Fatal> {
        let home = tempfile::tempdir()?;
        let from = restored_history_dir(home.path(), ClusterId::default());
        let [data, old] = ["data", "old"].map(|it| RealDisk::new(home.path().join(it)).unwrap());
        old.replace("history-1", b"old")?;
        for name in ["history-1", "history-2"] {
            RealDisk::new(&from)?.replace(name, b"restored")?;
            list_restored_history(&RealDisk::new(&from)?)?;
            assert!(matches!(adopt(&from, &old, || true), Err(Fatal::Unusable(_))));
            adopt(&from, &data, || true)?;
            assert_eq!(data.read(name)?.unwrap(), b"restored");
        }
        data.replace("log-0", &[])?;
        RealDisk::new(&from)?.replace("history-2", b"copied again")?;
        adopt(&from, &data, || true)?;
        assert_eq!(data.read("history-2")?.unwrap(), b"restored");
        assert_eq!(old.read("history-1")?.unwrap(), b"old");
        Ok(())
    }

    #[test]
    fn a_first_start_needs_all_of_the_history_and_a_rebuild_needs_none() -> Result<(), Fatal> {
        let home = tempfile::tempdir()?;
        let from = restored_history_dir(home.path(), ClusterId::default());
        let [data, other] =
            ["data", "other"].map(|it| RealDisk::new(home.path().join(it)).unwrap());
        let starts = |data| adopt(&from, data, || true).is_ok();
        assert!(adopt(&from, &data, || false).is_ok() && !starts(&data));

        let history = RealDisk::new(&from)?;
        history.replace("history-1", b"restored")?;
        assert!(!starts(&data), "the list has not come");
        history.replace("history-2", b"restored")?;
        list_restored_history(&history)?;
        history.remove("history-2")?;
        assert!(!starts(&data), "a file has not come");
        history.replace("history-2", b"rest")?;
        assert!(!starts(&data) && data.list()?.is_empty(), "a file is cut short");
        history.replace("history-2", b"restored")?;
        assert!(starts(&data) && starts(&data) && !from.exists());

        assert!(!starts(&other), "the history would be left behind");
        data.list()?.iter().try_for_each(|name| data.remove(name))?;
        assert!(starts(&data));
        fs::write(from.with_extension("moved-to"), "")?;
        assert!(starts(&other));
        Ok(())
    }
}
