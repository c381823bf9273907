//! What `kestrel backup` and `kestrel archive` read: snapshots and final blocks, in the form in which they are stored.
//!
//! Every call stands alone, and any replica's chunk or block is as good as another's, so a backup goes on at
//! another replica if its source dies.

use kestrel_api::{Problem, pb};
use kestrel_types::{Height, MemberKey, codec};

use super::{Service, access::View, not_found};
use crate::snapshot_files::sound;

/// A page of blocks ends with the one that brings it to either of these.
const PAGE_BYTES_MAX: usize = 2 << 20;
const PAGE_BLOCKS_MAX: usize = 2000;

impl Service {
    pub(crate) async fn export_snapshot(
        &self,
        key: &MemberKey,
        request: pb::ExportSnapshotRequest,
    ) -> Result<pb::ExportSnapshotResponse, Problem> {
        let look = |view: View<'_>| view.caller.must_be_operator().map(|()| view.height());
        let newest = self.view_for_archive(key, Some(request.height), look).await?;
        let (files, height) = (self.gateway.snapshot_files().clone(), Height(request.height));
        let read = move |_: &_| {
            let file = sound(files.open(height))?;
            let summary = file.summary();
            Ok(match request.chunk {
                None => Some(codec::encode(summary)),
                Some(_) if summary.anchor.header().height != height => None,
                Some(index) if index >= summary.chunks => None,
                Some(index) => Some(sound(file.chunk(index))?),
            })
        };
        let bytes = self.look_up(key, newest, read).await?.ok_or_else(|| not_found("chunk"))?;
        Ok(pb::ExportSnapshotResponse { bytes })
    }

    pub(crate) async fn request_seal(
        &self,
        key: &MemberKey,
        request: pb::RequestSealRequest,
    ) -> Result<pb::RequestSealResponse, Problem> {
        let at_least = Height(request.height);
        let look = move |view: View<'_>| {
            view.caller.must_be_operator()?;
            let seal = view.state.globals().seal.filter(|seal| seal.height >= at_least);
            Ok(seal.map(|_| view.height().0))
        };
        let certified_at = self.view_for_archive(key, Some(request.height), look).await?;
        if certified_at.is_none() {
            self.gateway.replica().want_seal(at_least);
        }
        Ok(pb::RequestSealResponse { certified_at })
    }

    pub(crate) async fn export_history(
        &self,
        key: &MemberKey,
        request: pb::ExportHistoryRequest,
    ) -> Result<pb::ExportHistoryResponse, Problem> {
        let pb::ExportHistoryRequest { from_height, to_height, skip_missing, to_newest } = request;
        let look = |view: View<'_>| view.caller.must_be_operator().map(|()| view.height());
        // The key was good at this height, and may have been revoked since.
        let checked = self.view_for_archive(key, Some(to_height), look).await?;
        let snapshot = self.gateway.snapshot_files().saved.lowest_in_use();
        self.look_up(key, Height(to_height), move |history| {
            // What a replica keeps below that is only for its peers.
            let oldest = history.oldest_needed().max(history.extent().oldest.min(snapshot.next()));
            let (mut from, mut bytes) = (from_height.max(oldest.0), 0);
            if skip_missing == Some(true) {
                let gap = history.gaps().into_iter().find(|gap| gap.contains(&Height(from)));
                from = gap.map_or(from, |gap| gap.end().next().0);
            }
            let mut blocks = Vec::new();
            let newest = history.newest().min(checked).0;
            let through = if to_newest == Some(true) { newest } else { to_height };
            for stored in history.stored((from..=through).take(PAGE_BLOCKS_MAX)) {
                let encoded = match stored {
                    // The next page will meet the same failure, and these blocks are not lost with it.
                    Err(_) if !blocks.is_empty() => break,
                    stored => codec::encode(&stored?),
                };
                bytes += encoded.len();
                blocks.push(encoded);
                if bytes >= PAGE_BYTES_MAX {
                    break;
                }
            }
            Ok(pb::ExportHistoryResponse { blocks })
        })
        .await
    }
}
