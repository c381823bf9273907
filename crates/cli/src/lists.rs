//! Files beside a profile that hold one entry to a line.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};

/// A file that is absent is empty.
pub(crate) fn read(path: &Path) -> Result<Vec<String>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(text.lines().filter(|it| !it.is_empty()).map(Into::into).collect())
}

/// Durably adds the entries that are new. It only appends, since several commands may share a profile.
pub(crate) fn add(path: &Path, entries: impl Iterator<Item = String>) -> Result<()> {
    let known = read(path)?;
    let lines = String::from_iter(entries.filter(|it| !known.contains(it)).map(|it| it + "\n"));
    if lines.is_empty() {
        return Ok(());
    }
    let append = || {
        let mut file = File::options().create(true).append(true).open(path)?;
        let is_open = fs::read(path)?.last().is_some_and(|it| *it != b'\n');
        file.write_all([if is_open { "\n" } else { "" }, &lines].concat().as_bytes())?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}
