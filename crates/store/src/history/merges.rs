//! Deciding which [skip indexes](super::index::skip) to write, and writing them a slice at a time.
//!
//! A skip index is only a cache. So it is begun only if it fits into the disk's [room](super::room), and is given
//! up as soon as the rest of it does not.

use std::{collections::BTreeMap, io};

use kestrel_types::{Height, RulesVersion};

use super::{
    History,
    files::Serial,
    index::{
        merge::{self, Failure, Merge},
        skip::{CHILDREN_MAX, SkipIndex},
    },
};
use crate::Disk;

pub(super) struct Merges<F> {
    /// By level. One of a high level takes long, so each level has its own.
    pub(super) running: BTreeMap<u8, Merge<F>>,
    /// Whether every merge that is due has been begun or put off.
    pub(super) is_planned: bool,
    /// The least room in which one that was put off would be begun.
    awaited_bytes: Option<u64>,
}

impl<F> Default for Merges<F> {
    fn default() -> Self {
        Self { running: BTreeMap::new(), is_planned: false, awaited_bytes: None }
    }
}

impl<D: Disk> History<D> {
    /// Goes on with the lowest skip index that is due, and says whether there was one.
    pub(super) fn merge_slice(&mut self) -> io::Result<bool> {
        while self.bytes_to_merge() > self.shared.room.bytes()
            && let Some((level, merge)) = self.merges.running.pop_last()
        {
            tracing::warn!(level, "putting off a skip index until the disk has room for it");
            self.merges.is_planned = false;
            self.remove_files(merge.serial)?;
        }
        let has_room = self.merges.awaited_bytes.is_some_and(|it| it <= self.room_for_merges());
        if !std::mem::replace(&mut self.merges.is_planned, true) || has_room {
            self.merges.awaited_bytes = None;
            let top = self.shared.catalog.read().skips.top();
            (1..=top.saturating_add(1)).try_for_each(|level| self.begin_merge(level))?;
        }
        let Some((level, mut merge)) = self.merges.running.pop_first() else { return Ok(false) };
        let (serial, salt) = (merge.serial, self.manifest.owner.salt);
        let (before, outcome) = (merge.written_bytes(), merge.write_slice());
        let bytes = merge.written_bytes() - before;
        self.written_index_bytes += bytes as i64;
        // It has read about as much.
        self.background_bytes += bytes;
        match outcome {
            Ok(false) => _ = self.merges.running.insert(level, merge),
            Ok(true) => match merge.publish(&self.shared.disk, salt) {
                Ok((skip, bytes)) => {
                    self.adopt(skip, bytes)?;
                    self.close_volumes()?;
                }
                Err(error) => self.put_off_merge(serial, (serial, error))?,
            },
            Err(failure) => self.put_off_merge(serial, failure)?,
        }
        Ok(true)
    }

    /// Gives a damaged segment a parent if it has none, so that lookups can still pass over the blocks that it loses.
    /// Its own index does not outlast its repair.
    pub(super) fn preserve_index(&mut self, damaged: Serial) -> io::Result<()> {
        let catalog = self.shared.catalog.read();
        let found = catalog.segments_from(Height(0)).find(|it| it.summary.serial == damaged);
        let Some(summary) = found.map(|it| it.summary) else { return Ok(()) };
        let Some(child) = merge::orphan(&catalog, summary.first) else { return Ok(()) };
        drop(catalog);
        // An index of release 0.2.0 lacks the references of fundings.
        let (reader, ends) = (self.reader(), [summary.first, summary.last]);
        let mut blocks = ends.into_iter().filter_map(|height| reader.visit().stored(height).ok());
        if !blocks.any(|it| it.header.rules >= RulesVersion::V3) {
            return Ok(());
        }
        let (serial, salt) = (self.take_serial(), self.manifest.owner.salt);
        let written = Merge::new(&self.shared, serial, 1, &[child]).and_then(|mut merge| {
            while !merge.write_slice()? {}
            merge.publish(&self.shared.disk, salt).map_err(|error| (serial, error))
        });
        match written {
            Ok((skip, bytes)) => self.adopt(skip, bytes),
            Err(failure) => self.put_off_merge(serial, failure),
        }
    }

    /// The most that the running merges have yet to write.
    fn bytes_to_merge(&self) -> u64 {
        self.merges.running.values().map(Merge::bytes_left_max).sum()
    }

    fn room_for_merges(&self) -> u64 {
        self.shared.room.bytes().saturating_sub(self.bytes_to_merge())
    }

    fn begin_merge(&mut self, level: u8) -> io::Result<()> {
        if self.merges.running.contains_key(&level) {
            return Ok(());
        }
        let fanout = self.shared.options.skip_fanout.clamp(2, CHILDREN_MAX);
        let children = merge::plan(&self.shared.catalog.read(), level, fanout);
        let Some(children) = children else { return Ok(()) };
        // A quarter more, or one that only just fits would be begun and given up again with every block.
        let wanted = merge::bytes_max(&children) / 4 * 5;
        if wanted > self.room_for_merges() {
            let awaited = self.merges.awaited_bytes.get_or_insert(wanted);
            *awaited = wanted.min(*awaited);
            return Ok(());
        }
        let serial = self.take_serial();
        match Merge::new(&self.shared, serial, level, &children) {
            Ok(merge) => _ = self.merges.running.insert(level, merge),
            Err(failure) => self.put_off_merge(serial, failure)?,
        }
        Ok(())
    }

    /// Gives up a merge until its child is repaired or can be read again, or on a full disk until the next seal.
    /// Any other failure in its own file is an error.
    fn put_off_merge(&self, own: Serial, (file, error): Failure) -> io::Result<()> {
        self.remove_files(own)?;
        if file != own {
            self.shared.report(file, &error);
        } else if error.kind() == io::ErrorKind::StorageFull {
            tracing::warn!(%error, "putting off a skip index");
        } else {
            return Err(error);
        }
        Ok(())
    }

    /// Shows a skip index to readers, or removes it if it is of no use.
    pub(super) fn adopt(&mut self, skip: SkipIndex, bytes: u64) -> io::Result<()> {
        let (serial, mut catalog) = (skip.serial, self.shared.catalog.write());
        let is_used = skip.is_well_formed()
            && skip.last() > catalog.deleted_through
            && catalog.skips.insert(skip, bytes);
        drop(catalog);
        self.merges.is_planned = false;
        if is_used { Ok(()) } else { self.remove_files(serial) }
    }
}
