//! Keeps old files under other names. A name that is taken gets a number, so nothing kept is ever replaced.

use std::{fs, io, iter, path::Path};

use anyhow::{Context, Result};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::Digest;

/// `PREFIX-NAME`, and then the same with `.2`, `.3` and so on.
fn kept_names(prefix: &str, name: &str) -> impl Iterator<Item = String> {
    let first = format!("{prefix}-{name}");
    iter::once(first.clone()).chain((2u64..).map(move |nth| format!("{first}.{nth}")))
}

/// Durably renames these files, in this order.
pub(super) fn set_aside(disk: &RealDisk, prefix: &str, names: Vec<String>) -> io::Result<()> {
    for name in names {
        let unused = kept_names(prefix, &name).find(|it| !disk.path().join(it).is_file());
        disk.rename(&name, &unused.expect("a directory has only so many files"))?;
    }
    disk.sync()
}

/// Durably keeps a copy of a file that stays in use, unless an equal one is kept already.
pub(super) fn keep_copy(disk: &RealDisk, prefix: &str, name: &str) -> Result<()> {
    let original = disk.path().join(name);
    for kept in kept_names(prefix, name) {
        let path = disk.path().join(&kept);
        if !path.is_file() {
            return copy_file(&original, disk, &kept);
        }
        if hash_file(&path)? == hash_file(&original)? {
            break;
        }
    }
    Ok(())
}

pub(super) fn hash_file(path: &Path) -> Result<Digest> {
    let file = fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

/// Durably gives `name` the contents of a file. A hard link would not do: copying over the plan, or
/// shredding it, would then change the genesis of every replica on this file system.
pub(super) fn copy_file(from: &Path, disk: &RealDisk, name: &str) -> Result<()> {
    let draft = format!("{name}.draft");
    let path = disk.path().join(&draft);
    disk.remove(&draft)?;
    fs::copy(from, &path)
        .and_then(|_| fs::File::open(&path)?.sync_all())
        .with_context(|| format!("cannot write {}", path.display()))?;
    disk.rename(&draft, name)?;
    Ok(disk.sync()?)
}
