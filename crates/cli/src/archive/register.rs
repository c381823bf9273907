//! The list, beside a cluster's profile, of the places to which it has been archived. `recover` and `restore` read it.

use std::{collections::BTreeSet, fs};

use anyhow::Result;
use kestrel_server::lists;

use crate::layout::Layout;

/// The name by which a location is known from any working directory.
fn full_name(location: &str) -> String {
    if location.contains("://") {
        return location.trim_end_matches('/').into();
    }
    let path = fs::canonicalize(location).or_else(|_| std::path::absolute(location));
    path.map_or(location.into(), |it| it.to_string_lossy().into_owned())
}

/// The full names of the listed locations and of those that are `added`, without those that are `excepted`.
pub(crate) fn read(
    layout: &Layout,
    added: &[String],
    excepted: &[String],
) -> Result<BTreeSet<String>> {
    let full = |names: &[String]| BTreeSet::from_iter(names.iter().map(|it| full_name(it)));
    Ok(&(&full(&lists::read(&layout.archives())?) | &full(added)) - &full(excepted))
}

pub(super) fn add(layout: &Layout, locations: &[String]) -> Result<()> {
    lists::add(&layout.archives(), locations.iter().map(|it| full_name(it)))?;
    Ok(())
}
