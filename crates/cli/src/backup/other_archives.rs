//! What the cluster's other archives hold beyond the end of the archive or the disk that is restored.

use std::path::PathBuf;

use anyhow::{Result, bail};
use kestrel_archive::Reader;
use kestrel_types::{ClusterKeys, Header, Height};

use super::old_disks::holds_requests;
use crate::{
    archive::{self, register},
    member::session::Cluster,
    output::note,
};

/// Fails if an archive that is listed beside the profile, and is not `named`, holds requests after `end`. One that
/// cannot be read is only reported, since its loss may be the reason for the restore.
pub(super) fn require_no_more(old: &Cluster, named: &[PathBuf], end: &Header) -> Result<()> {
    let named = Vec::from_iter(named.iter().map(|it| register::full_name(&it.to_string_lossy())));
    for name in register::read(&old.layout())?.iter().filter(|it| !named.contains(it)) {
        match last_request_after(name, old.load()?.keys(), end.height) {
            Ok(None) => {}
            Ok(Some(height)) => {
                bail!("the archive in {name} holds later requests, in block {height}")
            }
            Err(error) => note(format_args!(
                "the archive in {name} cannot be read, and may hold later requests: {error:#}"
            )),
        }
    }
    Ok(())
}

fn last_request_after(name: &str, keys: ClusterKeys, end: Height) -> Result<Option<Height>> {
    let reader = Reader::open(archive::open(&[name.into()], keys.cluster)?, keys)?;
    for stored in reader.blocks_from_end() {
        let stored = stored?;
        if stored.header.height <= end {
            break;
        } else if holds_requests(&stored)? {
            return Ok(Some(stored.header.height));
        }
    }
    Ok(None)
}
