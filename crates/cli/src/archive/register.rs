//! The list, beside a cluster's profile, of the places to which it has been archived. `kestrel recover` reads it.

use std::{
    fs::{self, File},
    io::{self, Write},
};

use crate::layout::Layout;

/// The name by which a location is known from any working directory.
pub(crate) fn full_name(location: &str) -> String {
    if location.contains("://") {
        return location.trim_end_matches('/').into();
    }
    let path = fs::canonicalize(location).or_else(|_| std::path::absolute(location));
    path.map_or(location.into(), |it| it.to_string_lossy().into_owned())
}

pub(crate) fn read(layout: &Layout) -> io::Result<Vec<String>> {
    match fs::read_to_string(layout.archives()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(text?.lines().filter(|it| !it.is_empty()).map(full_name).collect()),
    }
}

/// Durably adds those that are new. It only appends, since several archivers may share a profile.
pub(super) fn add(layout: &Layout, locations: &[String]) -> io::Result<()> {
    let known = read(layout)?;
    let new = locations.iter().map(|it| full_name(it)).filter(|it| !known.contains(it));
    let lines = String::from_iter(new.map(|it| it + "\n"));
    if lines.is_empty() {
        return Ok(());
    }
    let mut file = File::options().create(true).append(true).open(layout.archives())?;
    file.write_all(lines.as_bytes())?;
    file.sync_all()?;
    File::open(layout.0.join("."))?.sync_all()
}
