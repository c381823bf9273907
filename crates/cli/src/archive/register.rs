//! The list, beside a cluster's profile, of the places to which it has been archived. `kestrel recover` reads it.

use std::fs;

use anyhow::Result;

use crate::{layout::Layout, lists};

/// The name by which a location is known from any working directory.
pub(crate) fn full_name(location: &str) -> String {
    if location.contains("://") {
        return location.trim_end_matches('/').into();
    }
    let path = fs::canonicalize(location).or_else(|_| std::path::absolute(location));
    path.map_or(location.into(), |it| it.to_string_lossy().into_owned())
}

pub(crate) fn read(layout: &Layout) -> Result<Vec<String>> {
    lists::read(&layout.archives())
}

pub(super) fn add(layout: &Layout, locations: &[String]) -> Result<()> {
    lists::add(&layout.archives(), locations.iter().map(|it| full_name(it)))
}
