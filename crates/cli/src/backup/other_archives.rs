//! What the cluster's other archives hold beyond the end of what is restored.

use std::{fmt, path::PathBuf};

use anyhow::{Result, bail};
use kestrel_archive::Reader;
use kestrel_types::{Header, Height};

use super::old_disks::holds_requests;
use crate::{
    archive::{self, register},
    member::session::Cluster,
    output::note,
};

/// An archive does hold later requests, as opposed to being too damaged to tell.
#[derive(Debug)]
pub(super) struct HoldsMore {
    name: String,
    height: Height,
}

impl fmt::Display for HoldsMore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the archive in {} holds later requests, in block {}", self.name, self.height)
    }
}

/// Fails if an archive that is listed beside the profile, and is not `named`, holds requests after `end`. One that
/// cannot be opened is only reported, since its loss may be the reason for the restore.
pub(super) fn require_no_more(old: &Cluster, named: &[PathBuf], end: &Header) -> Result<()> {
    let named = Vec::from_iter(named.iter().map(|it| register::full_name(&it.to_string_lossy())));
    let mut doubt = Ok(());
    for name in register::read(&old.layout())?.iter().filter(|it| !named.contains(it)) {
        let keys = old.load()?.keys();
        let opened = match archive::open(&[name.into()], keys.cluster) {
            Ok(opened) => opened,
            Err(error) => {
                note(format_args!(
                    "the archive in {name} cannot be read, and may hold later requests: {error:#}"
                ));
                continue;
            }
        };
        match Reader::open(opened, keys).and_then(|it| last_request_after(&it, end)) {
            Ok(None) => {}
            Ok(Some(height)) => bail!(HoldsMore { name: name.clone(), height }),
            Err(error) => {
                doubt = Err(error.context(format!("the archive in {name} may hold later requests")))
            }
        }
    }
    doubt
}

/// A block of a newer timeline is later at any height.
fn last_request_after(reader: &Reader, end: &Header) -> Result<Option<Height>> {
    let rank = |it: &Header| (it.term.timeline(), it.height);
    for stored in reader.blocks_from_end() {
        let stored = stored?;
        if stored.header.cluster != end.cluster || rank(&stored.header) <= rank(end) {
            break;
        } else if holds_requests(&stored)? {
            return Ok(Some(stored.header.height));
        }
    }
    Ok(None)
}
