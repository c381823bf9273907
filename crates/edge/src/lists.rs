//! Files beside a profile, or beside a replica's settings, that hold one entry to a line.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// A file that is absent is empty.
pub fn read(path: &Path) -> io::Result<Vec<String>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text.map_err(cannot("read", path))?,
    };
    Ok(text.lines().filter(|it| !it.is_empty()).map(Into::into).collect())
}

/// Durably adds the entries that are new, and says whether there were any. It only appends, since several commands
/// may share a profile.
pub fn add(path: &Path, entries: impl Iterator<Item = String>) -> io::Result<bool> {
    let known = HashSet::<_>::from_iter(read(path)?);
    let lines = String::from_iter(entries.filter(|it| !known.contains(it)).map(|it| it + "\n"));
    if lines.is_empty() {
        return Ok(false);
    }
    let append = || {
        let mut file = File::options().create(true).append(true).open(path)?;
        let is_open = fs::read(path)?.last().is_some_and(|it| *it != b'\n');
        file.write_all([if is_open { "\n" } else { "" }, &lines].concat().as_bytes())?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    append().map(|()| true).map_err(cannot("write", path))
}

fn cannot(verb: &str, path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}
