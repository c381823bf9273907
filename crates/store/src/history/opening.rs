//! Filling the catalog from the indexes' heads, at a start.

use std::{io, mem};

use super::{
    History,
    catalog::{Segment, Stage},
    files::{IndexFile, Serial, damaged, is_damage},
    index::{Indexed, read_head, skip::SkipIndex},
    volumes::{Listing, Synopsis},
};
use crate::{Disk, File, Volume};

impl<D: Disk> History<D> {
    /// Lists the sealed segments and the skip indexes in the order of their serials. Returns the serials that have
    /// no index of any use.
    pub(super) fn open_indexes(&mut self, listing: Listing) -> io::Result<Vec<Serial>> {
        let (Listing { synopses, mut serials }, mut unsealed) = (listing, Vec::new());
        for (volume, synopsis) in synopses {
            let later = serials.split_off(&Serial(volume.first_number()));
            self.open_each(mem::replace(&mut serials, later), &mut unsealed)?;
            if self.take_heads(&synopsis, &mut unsealed)? {
                let first = volume.first_number();
                self.shared.unopened.write().insert(first..=first + Volume::NUMBERS - 1);
            } else {
                serials.extend(Serial::among(&self.shared.disk.list_volume(volume)?));
            }
        }
        self.open_each(serials, &mut unsealed)?;
        Ok(unsealed)
    }

    /// Says whether the volume's heads could be read.
    fn take_heads(&mut self, synopsis: &Synopsis, unsealed: &mut Vec<Serial>) -> io::Result<bool> {
        let disk = self.shared.disk.clone();
        let Some(heads) = synopsis.heads(&disk) else { return Ok(false) };
        for (head, index_bytes) in heads {
            let serial = match &head {
                Indexed::Segment(summary, _) => summary.serial,
                Indexed::Skip(skip) => skip.serial,
            };
            if !self.take_head(serial, head, index_bytes)? {
                unsealed.push(serial);
            }
        }
        Ok(true)
    }

    fn open_each(
        &mut self,
        serials: impl IntoIterator<Item = Serial>,
        unsealed: &mut Vec<Serial>,
    ) -> io::Result<()> {
        for serial in serials {
            self.open_volumes.extend(serial.volume());
            match self.open_index(serial) {
                Ok(()) => {}
                Err(error) if is_damage(&error) => unsealed.push(serial),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn open_index(&mut self, serial: Serial) -> io::Result<()> {
        let index = IndexFile::open(&self.shared.disk, serial)?;
        let (index_bytes, head) = (index.file.size()?, read_head(&index)?);
        if let Indexed::Segment(summary, _) = &head
            && !summary.describes(&self.shared.disk.open(&serial.blocks_file())?)?
        {
            return Err(damaged());
        }
        self.take_head(serial, head, index_bytes)?.then_some(()).ok_or_else(damaged)
    }

    /// Lists a sealed segment or a skip index in the catalog. Says `false` if its files must be salvaged instead.
    fn take_head(&mut self, serial: Serial, head: Indexed, index_bytes: u64) -> io::Result<bool> {
        match head {
            // Another directory's may describe other blocks, and may have replaced a segment's index.
            Indexed::Skip(skip) if skip.salt != self.manifest.owner.salt => Ok(false),
            Indexed::Skip(skip) => {
                self.adopt(SkipIndex { serial, ..skip }, index_bytes).map(|()| true)
            }
            Indexed::Segment(summary, tables) => {
                let mut catalog = self.shared.catalog.write();
                // Otherwise salvaging it keeps any block that no other segment holds.
                let is_wanted = catalog.lacks(summary.first, summary.last);
                if is_wanted {
                    catalog
                        .insert(Segment { summary, stage: Stage::Sealed { tables, index_bytes } });
                }
                Ok(is_wanted)
            }
        }
    }
}
