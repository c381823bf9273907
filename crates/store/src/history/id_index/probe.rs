//! The one read that rules a new id out, made without waiting for the disk.

use std::{convert::identity, ops::Range, sync::Arc};

use kestrel_types::{Height, MemberId, PaymentId};

use super::{
    entry::Key,
    file::{PAGE_BYTES, SliceFile},
};
use crate::{
    Disk, File,
    history::{
        HistoryReader,
        index::ids::{PaymentName, keys_of},
    },
};

/// What the index says of an id.
pub enum Probe<F> {
    /// No retained block has it.
    Absent,
    /// Only a [search](crate::history::Finder::is_id_used) can tell. That search also deals with any failed read.
    Doubtful,
    /// The disk has been asked for a page.
    Reading(PageRead<F>),
}

/// A read of the index that is under way.
pub struct PageRead<F> {
    key: Key,
    pages: Range<usize>,
    slice: Arc<SliceFile>,
    file: F,
}

impl<F: File> PageRead<F> {
    /// Whether the id is absent, or `None` if the page has not arrived. A page that the disk fails to read may never do.
    pub fn is_absent(&self) -> Option<bool> {
        self.slice
            .try_find(&self.file, self.pages.clone(), self.key)
            .map_or(Some(false), |it| it.map(|found| !found))
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Asks the index about each payer's id. The height is a `since`, as for
    /// [`is_id_used`](crate::history::Finder::is_id_used).
    pub fn probe_ids(&self, ids: &[(MemberId, PaymentId, Height)]) -> Vec<Probe<D::File>> {
        let keys = keys_of(&Vec::from_iter(ids.iter().map(|it| (it.0, PaymentName::Id(it.1)))));
        let catalog = self.shared.catalog.read();
        let retained = catalog.retained_with_ids();
        let passed_over = Vec::from_iter(ids.iter().map(|(.., since)| catalog.passed_over(*since)));
        drop(catalog);
        let index = self.shared.id_index.read();
        let files = Vec::from_iter(keys.into_iter().zip(&passed_over).map(|(id, passed_over)| {
            let key = index.layout.key(id);
            let slice = index.slice(key);
            if slice.has_doubt_in_memory(key, &retained)
                || !index.unknown(&retained, passed_over).is_empty()
            {
                return Err(Probe::Doubtful);
            }
            Ok((key, slice.file_with(key).cloned().ok_or(Probe::Absent)?))
        }));
        drop(index);
        let open = |(key, slice): (Key, Arc<SliceFile>)| {
            let file = self.shared.disk.open(&slice.identity.prefix.file());
            let file = file.map_err(|_| Probe::Doubtful)?;
            Ok(Probe::Reading(PageRead { key, pages: slice.pages_of(key), slice, file }))
        };
        let probes =
            Vec::from_iter(files.into_iter().map(|it| it.and_then(open).unwrap_or_else(identity)));
        // Waking an idle disk costs several times as much as adding to its queue, so nothing else comes between these.
        for probe in &probes {
            if let Probe::Reading(PageRead { pages, file, .. }) = probe {
                file.prefetch((pages.start * PAGE_BYTES) as u64..(pages.end * PAGE_BYTES) as u64);
            }
        }
        probes
    }
}
