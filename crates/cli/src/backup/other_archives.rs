//! What the cluster's other archives hold beyond the end of the archive or the disk that is restored.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kestrel_archive::Reader;
use kestrel_types::{Header, Height};

use super::old_disks::holds_requests;
use crate::{
    archive::{self, register},
    member::session::Cluster,
    output::note,
};

/// Fails if an archive that is listed beside the profile, and is not `named`, holds requests after `end`. One that
/// cannot be opened is only reported, since its loss may be the reason for the restore.
pub(super) fn require_no_more(old: &Cluster, named: &[PathBuf], end: &Header) -> Result<()> {
    let named = Vec::from_iter(named.iter().map(|it| register::full_name(&it.to_string_lossy())));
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
        let found = Reader::open(opened, keys).and_then(|it| last_request_after(&it, end));
        if let Some(height) =
            found.with_context(|| format!("the archive in {name} may hold later requests"))?
        {
            bail!("the archive in {name} holds later requests, in block {height}");
        }
    }
    Ok(())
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
