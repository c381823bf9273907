//! Reading through a file of blocks that has no sound index, and saving what is sound in it.

use std::io;

use kestrel_types::{FinalBlock, Header, RulesSet};

use super::scrub::repair_at_once;
use crate::{
    Disk, File,
    history::{
        History, StoredBlock,
        catalog::Segment,
        files::{Appender, Serial},
        segment::{FILE_HEAD_BYTES, Scan},
        writer::Unsealed,
    },
    log::unused_name,
    version::unreadable,
};

impl<D: Disk> History<D> {
    /// Takes in the wanted blocks of a segment that the catalog does not list. The sound ones at the
    /// start of its file stay there, and those that follow a bad one are appended anew.
    pub(in crate::history) fn salvage(
        &mut self,
        old: Serial,
        is_wanted: impl Fn(&Header) -> bool,
    ) -> io::Result<()> {
        // An outline has no blocks to index. Its segment becomes a gap, which is filled from the archive.
        if self.shared.source.is_some() {
            return self.remove_files(old);
        }
        let (disk, serial, name) =
            (self.shared.disk.clone(), self.take_serial(), old.blocks_file());
        let bytes = match disk.read(&name) {
            Err(_) if repair_at_once(&disk, old, self.scrub.replaces_through)? => disk.read(&name),
            result => result,
        };
        let bytes = bytes?.unwrap_or_default();
        let scan = Scan::of(&name, &bytes, Some(self.manifest.owner.salt))?;
        if scan.fails_every_checksum() {
            // Without its index it is examined again at each start.
            return disk.remove(&old.index_file());
        }
        for header in scan.blocks().flatten().map(|(block, _)| block.header) {
            // Blocks under newer rules would not decode, and be dropped as if they were damaged.
            header.require_rules(RulesSet::KNOWN).map_err(io::Error::other)?;
        }
        let wanted = || scan.blocks().flatten().filter(|(block, _)| is_wanted(&block.header));
        let mut blocks = wanted().filter_map(|(block, at)| Some((block.decode()?, at))).peekable();
        let mut kept: Option<Segment> = None;
        while let Some((block, at)) = blocks.peek() {
            let height = block.executed.header.height;
            let end = kept.as_ref().map_or(FILE_HEAD_BYTES, |segment| segment.summary.bytes);
            let is_next = at.offset == end && self.shared.catalog.read().lacks(height, height);
            match (&mut kept, scan.head) {
                (None, Some(head)) if is_next => {
                    kept = Some(Segment::new(
                        serial,
                        head.salt,
                        &block.executed,
                        &self.index_ids(&block.executed),
                        *at,
                    ));
                }
                (Some(segment), _) if is_next && segment.summary.adjoins(height) => {
                    segment.extend(&block.executed, &self.index_ids(&block.executed), *at);
                }
                _ => break,
            }
            blocks.next();
        }
        if kept.as_ref().map_or(0, |segment| segment.summary.bytes as usize) < bytes.len() {
            if scan.blocks().any(|frame| frame.and_then(|(block, _)| block.decode()).is_none()) {
                return Err(unreadable(&name));
            }
            self.keep_unused(&name, &scan.bytes_besides(wanted().map(|(_, at)| at)))?;
        }
        if let Some(segment) = kept {
            let summary = segment.summary;
            disk.rename(&name, &serial.blocks_file())?;
            let file = disk.open(&serial.blocks_file())?;
            self.shared.catalog.write().insert(segment);
            // The strays must be safe elsewhere before their bytes are cut off here.
            self.append_durably(blocks.map(|(block, _)| block))?;
            file.resize(summary.bytes.into())?;
            // If the last life died of a failed sync, the kernel still shows these bytes but counts
            // them as flushed. Only writing them again makes the sync below mean anything.
            file.write_at(0, &bytes[..summary.bytes as usize])?;
            file.sync()?;
            self.shelve(Unsealed::new(summary, Appender::new(file, summary.bytes.into())))?;
        } else {
            self.append_durably(blocks.map(|(block, _)| block))?;
        }
        self.remove_files(old)
    }

    /// Keeps the bytes of a file that gave no block, for the operator to study or delete. A full disk
    /// tears the last block that is written to it, and that must not stop the next start.
    fn keep_unused(&self, file: &str, bytes: &[u8]) -> io::Result<()> {
        if bytes.iter().all(|byte| *byte == 0) {
            return Ok(());
        }
        let name = unused_name(&self.shared.disk, format!("cut-from-{file}"))?;
        tracing::warn!(bytes = bytes.len(), name, "setting aside a part of the history");
        match self.shared.disk.replace(&name, bytes) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.shared.disk.remove(&format!("{name}.draft"))
            }
            result => result,
        }
    }

    fn append_durably(&mut self, mut blocks: impl Iterator<Item = FinalBlock>) -> io::Result<()> {
        blocks.try_for_each(|it| self.append_stored(&StoredBlock::new(&it), &it.executed))?;
        self.sync()
    }
}
