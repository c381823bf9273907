//! The files of closed [volumes](super::super::volumes), which the start has not opened.
//!
//! A file that was overwritten there leaves its volume's directory as it was, and one of a lost timeline passes every
//! checksum. So each is compared with its head before its first use, and none is salvaged unless it is this timeline's.

use std::io;

use kestrel_types::Header;

use super::lineage::sound_head;
use crate::{
    Disk,
    history::{
        History,
        files::{IndexFile, Serial, damaged},
        index::Indexed,
        segment::{Scan, Summary},
        shared::Shared,
        volumes::{distrust, is_closed},
    },
    version::unsupported,
};

impl<D: Disk> Shared<D> {
    pub(in crate::history) fn open_index(&self, serial: Serial) -> io::Result<IndexFile<D::File>> {
        self.require_listed(serial)?;
        IndexFile::open(&self.disk, serial)
    }

    pub(in crate::history) fn open_blocks(&self, serial: Serial) -> io::Result<D::File> {
        self.require_listed(serial)?;
        self.disk.open(&serial.blocks_file())
    }

    /// Fails as damaged unless the files of this serial are those that the catalog lists.
    fn require_listed(&self, serial: Serial) -> io::Result<()> {
        if !self.unopened.read().contains(&serial.0) {
            return Ok(());
        }
        let head = sound_head(&self.disk, serial)?.ok_or_else(damaged)?;
        let catalog = self.catalog.read();
        let is_listed = match head {
            Indexed::Segment(found, _) => catalog.segment(found.last).is_ok_and(|it| {
                let listed = &it.summary;
                (listed.serial, listed.first, listed.last_hash, listed.salt)
                    == (serial, found.first, found.last_hash, found.salt)
            }),
            Indexed::Skip(found) => catalog.skips.spanning(found.last()).iter().any(|it| {
                (it.serial, &it.bounds, it.last_origin, it.salt)
                    == (serial, &found.bounds, found.last_origin, found.salt)
            }),
        };
        drop(catalog);
        if !is_listed {
            return Err(damaged());
        }
        self.unopened.write().remove(serial.0..=serial.0);
        Ok(())
    }
}

impl<D: Disk> History<D> {
    /// Fails for a file in a closed volume that may hold other blocks than the catalog lists. They must not be
    /// salvaged before a start has checked their lineage.
    pub(in crate::history) fn require_checked(&self, serial: Serial) -> io::Result<()> {
        let (disk, name) = (&self.shared.disk, serial.blocks_file());
        let Some(volume) = serial.volume().filter(|it| is_closed(disk, *it)) else { return Ok(()) };
        let Some(listed) = self.shared.catalog.read().summary_of(serial) else { return Ok(()) };
        let bytes = super::scrub::readable_bytes(disk, &name)?;
        let scan = Scan::of(&name, &bytes, Some(listed.salt))?;
        if scan.head.is_none_or(|it| it.salt == listed.salt) && holds_only_listed(&scan, &listed) {
            return Ok(());
        }
        distrust(disk, volume)?;
        Err(unsupported(format!(
            "{name} may have been overwritten with a file of another data directory or timeline. Start the replica \
             again, and it will check whose blocks those are"
        )))
    }
}

/// The last block vouches for its file. So does any lower one of its timeline, whose final blocks form one chain.
fn holds_only_listed(scan: &Scan<'_>, listed: &Summary) -> bool {
    let headers = Vec::from_iter(scan.blocks().flatten().map(|(block, _)| block.header));
    let origin = listed.last_origin;
    let is_within = |it: &Header| it.height < listed.last || it.hash() == listed.last_hash;
    let is_of_timeline = |it: &Header| {
        origin.is_of(it.cluster)
            && it.term.timeline() == origin.term.timeline()
            && it.term <= origin.term
    };
    headers.iter().all(is_within) && (headers.is_empty() || headers.iter().any(is_of_timeline))
}
