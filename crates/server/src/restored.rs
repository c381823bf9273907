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
use kestrel_store::{Disk, FOREIGN_DATA, RealDisk};
use kestrel_types::ClusterId;

/// Where a replica whose settings are in `home` looks for the history that its cluster inherits.
pub fn restored_history_dir(home: &Path, cluster: ClusterId) -> PathBuf {
    home.join(format!("restored-history-{:.12}", cluster.0))
}

/// Moves the history in `from`, if there is any, into a data directory that has never been used.
pub(crate) fn adopt(from: &Path, data: &RealDisk) -> Result<(), Fatal> {
    let names = data.list()?;
    let has = |prefix| names.iter().any(|name| name.starts_with(prefix));
    // A log says whose the directory is, and booting checks that.
    if has("log-") {
        return Ok(());
    }
    let (receipt, pointer) =
        (from.file_name().unwrap_or_default().to_string_lossy(), from.with_extension("moved-to"));
    if !from.is_dir() {
        let moved_to = fs::read_to_string(&pointer).map(PathBuf::from);
        return match moved_to {
            Ok(other)
                if other != fs::canonicalize(data.path())? && other.join(&*receipt).exists() =>
            {
                Err(Fatal::Unusable(format!(
                    "an earlier start moved the restored history into {}. Move all that is there \
                     into the new `data_dir`, or delete {} if the other replicas have the history",
                    other.display(),
                    pointer.display()
                )))
            }
            _ => Ok(()),
        };
    }
    if !names.iter().any(|name| *name == receipt) {
        if has("history-") || has("snapshot-") {
            let path = data.path().display();
            return Err(Fatal::Unusable(format!("{path} is not empty. {FOREIGN_DATA}")));
        }
        // By this file a start that was interrupted knows the history here for its own.
        data.replace(&receipt, &[])?;
    }
    // The settings' directory may be read-only. The history is then copied, and stays there too.
    _ = fs::write(pointer, fs::canonicalize(data.path())?.as_os_str().as_encoded_bytes());
    for name in RealDisk::new(from)?.list()? {
        move_or_copy(&from.join(&name), &data.path().join(&name))?;
    }
    data.sync()?;
    // What had to be copied stays, for the operator to delete.
    _ = fs::remove_dir(from);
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
            assert!(matches!(adopt(&from, &old), Err(Fatal::Unusable(_))));
            adopt(&from, &data)?;
            assert_eq!(data.read(name)?.unwrap(), b"restored");
        }
        data.replace("log-0", &[])?;
        RealDisk::new(&from)?.replace("history-2", b"copied again")?;
        adopt(&from, &data)?;
        assert_eq!(data.read("history-2")?.unwrap(), b"restored");
        assert_eq!(old.read("history-1")?.unwrap(), b"old");
        Ok(())
    }
}
