//! An *outline*: a history that has every index, and of each block only its header and where the rest is kept.
//!
//! An observer keeps one of the archive, to answer for blocks below the floor. It is a cache, and is made again if it
//! is lost. Nothing in it is believed unless its chain of headers leads to the observer's own: see
//! [`HistoryReader::holding`].

use std::{io, sync::Arc};

use bytes::Bytes;
use kestrel_types::{Executed, Header, Height, Timestamp};

use super::{
    History, HistoryOptions, HistoryOwner, HistoryReader, StoredBlock, Unavailable, files::Serial,
    shared::Shared,
};
use crate::Disk;

/// Where an outline's blocks are kept.
pub trait BlockSource: Send + Sync {
    /// The block of this header, which must be [checked](StoredBlock::check) against it. `address` is the one that
    /// was [added](Outline::add) with it.
    fn fetch(&self, header: &Header, address: &[u8]) -> Result<StoredBlock, Unavailable>;
}

/// The outline that answers for what is below a history's floor.
pub(super) enum Attached<D> {
    None,
    /// It is being opened, or made anew.
    Awaited,
    Open(Arc<Shared<D>>),
}

/// The writing end of an outline. After an error it must not be used again.
pub struct Outline<D: Disk>(History<D>);

impl<D: Disk> Outline<D> {
    /// Opens the outline on this disk, or starts one. It goes on from its last whole index.
    pub fn open(
        disk: D,
        options: HistoryOptions,
        owner: HistoryOwner,
        source: Arc<dyn BlockSource>,
    ) -> io::Result<Self> {
        // Such a segment would be indexed again from its blocks, which are not here.
        let names = disk.list()?;
        for serial in Serial::all(&disk)? {
            if names.binary_search(&serial.index_file()).is_err() {
                disk.remove(&serial.blocks_file())?;
            }
        }
        let history = History::open_at(disk, options, owner)?;
        _ = history.reader().shared.source.set(source);
        Ok(Self(history))
    }

    /// A reading end.
    pub fn reader(&self) -> HistoryReader<D> {
        self.0.reader()
    }

    /// The last header, unless the outline is empty. It fails if the outline has a gap or damage.
    pub fn last(&self) -> Result<Option<Header>, Unavailable> {
        let reader = self.reader();
        let (extent, is_damaged) = (reader.extent(), !reader.shared.damaged.lock().is_empty());
        if is_damaged || !reader.gaps().is_empty() {
            return Err(Unavailable::Missing(extent.oldest));
        }
        (extent.newest >= extent.oldest).then(|| reader.header(extent.newest)).transpose()
    }

    /// Adds the child of the [last](Self::last) header.
    pub fn add(&mut self, block: &Executed, address: Bytes) -> io::Result<()> {
        self.0.append_stored(&StoredBlock::outlined(block.header, address), block)
    }

    /// Deletes the blocks below this height. An empty outline then begins there.
    pub fn begin_at(&mut self, height: Height) -> io::Result<()> {
        if self.reader().extent().newest < self.reader().oldest() {
            return self.0.give_up_through(height.previous());
        }
        self.0.raise_floor(height);
        while self.0.trim(height)? {}
        Ok(())
    }

    /// Writes all indexes that are due.
    pub fn tend(&mut self) -> io::Result<()> {
        while self.0.seal_slice()? | self.0.tend_ids() {}
        self.0.sync()
    }
}

impl<D: Disk> Shared<D> {
    /// The whole block, given what this history stores of it.
    #[inline]
    pub(super) fn whole(&self, stored: StoredBlock) -> Result<StoredBlock, Unavailable> {
        match self.source.get() {
            Some(source) => source.fetch(&stored.header, &stored.block().bytes),
            None => Ok(stored),
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Has this outline answer for what is past retention here. With `None`, that is missing until one is set.
    pub fn set_outline(&self, outline: Option<Self>) {
        *self.shared.outline.write() =
            outline.map_or(Attached::Awaited, |it| Attached::Open(it.shared));
    }

    /// The history to ask for this height, and the last block that it may be asked for. That is the outline if the
    /// height is below the floor and the outline has it, and otherwise this one.
    ///
    /// The outline's header below the floor must be the parent of this history's first. All its headers before that are
    /// then final, and none is of a timeline that a recovery has given up.
    pub fn holding(&self, height: Height) -> Result<(Self, Height), Unavailable> {
        let floor = self.oldest();
        if !(self.earliest()..floor).contains(&height) {
            return Ok((self.clone(), Height(u64::MAX)));
        }
        let outline = match &*self.shared.outline.read() {
            Attached::Open(shared) => Self { shared: shared.clone() },
            _ => return Err(Unavailable::Missing(height)),
        };
        let last = floor.previous();
        // If the floor has risen meanwhile, the block is still no more than missing.
        let parent = self.header(floor).map_err(|_| Unavailable::Missing(floor))?.parent;
        match outline.header(last) {
            Ok(header) if header.hash() == parent => Ok((outline, last)),
            _ => Err(Unavailable::Missing(last)),
        }
    }

    /// The first height that [`holding`](Self::holding) can answer for.
    pub fn earliest(&self) -> Height {
        let floor = self.oldest();
        match &*self.shared.outline.read() {
            Attached::None => floor,
            Attached::Awaited => Height(1),
            Attached::Open(outline) => outline.catalog.read().oldest().min(floor),
        }
    }

    /// As [`height_at`](Self::height_at), through the outline too.
    pub fn height_at_reaching_back(&self, time: Timestamp) -> Result<Height, Unavailable> {
        match self.height_at(time) {
            Err(Unavailable::Expired { oldest }) if self.earliest() < oldest => {
                let (outline, last) = self.holding(oldest.previous())?;
                if outline.header(oldest.previous())?.time < time {
                    return Ok(oldest);
                }
                Ok(outline.height_at(time)?.min(last))
            }
            found => found,
        }
    }
}
