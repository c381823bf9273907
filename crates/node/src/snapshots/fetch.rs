//! Fetching a snapshot from several peers at once.
//!
//! No peer is believed: the timeline admits the certificate, that proves the header, the header the
//! manifest, and the manifest each chunk. Nor is the disk: a crash leaves a draft, and if the next life
//! is offered the same snapshot, it checks the draft's chunks again and asks only for the rest.

use std::{collections::BTreeSet, io, mem, sync::Arc, time::Duration};

use kestrel_ledger::{Ledger, Restore};
use kestrel_replica::Route;
use kestrel_store::{
    Disk,
    snapshot::{Draft, Summary},
};
use kestrel_types::{Finality, Height, ReplicaId, RulesSet, Timeline, Verifier};

use super::{
    SnapshotOptions,
    file::manifest_of,
    message::{Message, Reply, Request},
    sources::Sources,
    store::FETCHING,
};
use crate::{Fatal, Work};

/// A download is given up once no chunk has come for this many times the patience.
pub(super) const STALLS_MAX: u32 = 4;
/// Peers are asked this often within the patience what they hold.
const SURVEYS: u32 = 4;
/// The chunks of a draft that are checked between two looks at the worker's queue.
const RECOVERED_AT_ONCE: usize = 16;

/// One attempt, from the replica's request to its answer.
pub(super) struct Fetch<D: Disk> {
    above: Height,
    timeline: Timeline,
    options: SnapshotOptions,
    verifier: Arc<dyn Verifier>,
    supported_rules: RulesSet,
    ledger: kestrel_ledger::Options,
    ran_at: Duration,
    /// How long it has waited for peers. All its timers run on this clock.
    waited: Duration,
    next_survey: Duration,
    give_up: Duration,
    /// The peers that had nothing above `above`.
    empty_handed: BTreeSet<ReplicaId>,
    /// The peers that sent something false.
    shunned: BTreeSet<ReplicaId>,
    /// The first offer may be stale, so one better may replace it. Chasing each might never end.
    may_trade_up: bool,
    download: Option<Download<D>>,
}

struct Download<D: Disk> {
    finality: Finality,
    sources: Sources,
    restore: Restore,
    draft: Draft<D>,
}

/// A snapshot that is verified and wholly written, but not yet durable.
pub(super) struct Fetched<D: Disk> {
    pub(super) ledger: Ledger,
    pub(super) finality: Finality,
    pub(super) draft: Draft<D>,
}

impl<D: Disk> Fetch<D> {
    pub(super) fn new(
        now: Duration,
        (above, timeline): (Height, Timeline),
        options: SnapshotOptions,
        verifier: Arc<dyn Verifier>,
        supported_rules: RulesSet,
        ledger: kestrel_ledger::Options,
    ) -> Self {
        Self {
            above,
            timeline,
            options,
            verifier,
            supported_rules,
            ledger,
            ran_at: now,
            waited: Duration::ZERO,
            next_survey: Duration::ZERO,
            give_up: options.timeout,
            empty_handed: BTreeSet::new(),
            shunned: BTreeSet::new(),
            may_trade_up: true,
            download: None,
        }
    }

    /// Moves its clock on, though not by much. A long gap was spent on this replica's own work, such
    /// as making room for a huge ledger, and says nothing of the peers.
    pub(super) fn keep_time(&mut self, now: Duration) {
        let gap = now - mem::replace(&mut self.ran_at, now);
        self.waited += gap.min(self.options.timeout / SURVEYS);
    }

    /// Takes in a peer's reply.
    pub(super) fn hear(&mut self, peer: ReplicaId, reply: Reply, disk: &D) -> Result<(), Fatal> {
        match reply {
            _ if self.shunned.contains(&peer) => {}
            Reply::Offer { heights, newest } => {
                if let Some(download) = self.download_at(&heights) {
                    download.sources.add(peer);
                }
                match newest.filter(|newest| newest.anchor.header().height > self.above) {
                    Some(summary) => self.consider(peer, &summary, disk)?,
                    None => _ = self.empty_handed.insert(peer),
                }
            }
            Reply::Chunk { height, index, bytes } => {
                let slice_bytes = self.options.slice_bytes;
                let download = self.download_at(&[height]);
                let download =
                    download.filter(|it| it.sources.lacks(index) && !it.draft.is_recovering());
                let Some(Download { sources, restore, draft, .. }) = download else {
                    return Ok(());
                };
                if restore.add(index as usize, &bytes).is_ok() {
                    draft.add(index, &bytes, slice_bytes)?;
                    sources.received(index, bytes.len());
                    self.give_up = self.waited + self.options.timeout * STALLS_MAX;
                } else {
                    self.shun(peer);
                }
            }
            Reply::Gone { height } => {
                if let Some(download) = self.download_at(&[height]) {
                    download.sources.remove(peer);
                }
            }
        }
        Ok(())
    }

    /// Whether there may be more chunks on disk. Peers are asked for none until there are not.
    pub(super) fn is_recovering(&self) -> bool {
        self.download.as_ref().is_some_and(|download| download.draft.is_recovering())
    }

    /// Takes in a few of the chunks that an earlier life left.
    pub(super) fn recover(&mut self) -> io::Result<()> {
        let download = self.download.as_mut().filter(|it| it.draft.is_recovering());
        let Some(Download { sources, restore, draft, .. }) = download else { return Ok(()) };
        for _ in 0..RECOVERED_AT_ONCE {
            let verify = |index, chunk: &[u8]| restore.add(index as usize, chunk).is_ok();
            let Some((index, bytes)) = draft.recover(self.options.slice_bytes, verify)? else {
                let chunks_missing = restore.missing().count();
                tracing::info!(chunks_missing, "took up a snapshot that was partly fetched");
                break;
            };
            sources.received(index, bytes);
            self.give_up = self.waited + self.options.timeout * STALLS_MAX;
        }
        Ok(())
    }

    /// Whether the snapshot is whole, or there is no hope of one.
    pub(super) fn is_over(&self, peers: &[Route]) -> bool {
        let has_none = |route: &Route| self.empty_handed.contains(&route.to.replica);
        self.waited >= self.give_up
            || match &self.download {
                Some(download) => download.sources.is_done() && !self.is_recovering(),
                None => !peers.is_empty() && peers.iter().all(has_none),
            }
    }

    /// Fills the sources' windows.
    pub(super) fn ask_for_chunks(&mut self, peers: &[Route], out: &mut dyn FnMut(Work)) {
        let download = self.download.as_mut().filter(|it| !it.draft.is_recovering());
        let Some(Download { finality, sources, .. }) = download else { return };
        let height = finality.header.height;
        for (route, index) in sources.assign(self.waited, peers, self.options.window_bytes) {
            out(Message::Request(Request::Chunk { height, index }).send(route));
        }
    }

    /// Does what the passing of time calls for: drops silent sources, and looks for more.
    pub(super) fn follow_up(&mut self, peers: &[Route], out: &mut dyn FnMut(Work)) {
        let mut above = self.above;
        if let Some(Download { finality, sources, .. }) = &mut self.download {
            sources.remove_late(self.waited.saturating_sub(self.options.timeout));
            above = if sources.is_empty() { above } else { finality.header.height };
        }
        self.ask_for_chunks(peers, out);
        if self.waited >= self.next_survey && !peers.is_empty() {
            self.next_survey = self.waited + self.options.timeout / SURVEYS;
            let survey = Message::Request(Request::Survey { above });
            peers.iter().for_each(|&route| out(survey.send(route)));
        }
    }

    /// The snapshot, if it is whole.
    pub(super) fn finish(self) -> io::Result<Option<Fetched<D>>> {
        let download = self.download.filter(|it| !it.draft.is_recovering());
        let Some(Download { finality, restore, draft, .. }) = download else { return Ok(None) };
        match restore.finish() {
            Ok(ledger) => Ok(Some(Fetched { ledger, finality, draft })),
            Err(_) => draft.abandon().map(|()| None),
        }
    }

    fn download_at(&mut self, heights: &[Height]) -> Option<&mut Download<D>> {
        self.download.as_mut().filter(|it| heights.contains(&it.finality.header.height))
    }

    /// Begins to download what a peer offers, if that is better than carrying on.
    fn consider(&mut self, peer: ReplicaId, summary: &Summary, disk: &D) -> Result<(), Fatal> {
        let offered = summary.anchor.header().height;
        if let Some(Download { finality, sources, .. }) = &self.download {
            let is_better = offered > finality.header.height && self.may_trade_up;
            if offered == finality.header.height || !(is_better || sources.is_empty()) {
                return Ok(());
            }
        }
        let proven = summary
            .anchor
            .finality()
            .filter(|it| self.timeline.admits_final(it) && it.verify(&*self.verifier).is_ok());
        proven.map_or(Ok(()), |proven| proven.header.require_rules(self.supported_rules))?;
        let Some((finality, manifest)) = proven.cloned().zip(manifest_of(summary)) else {
            self.shun(peer);
            return Ok(());
        };
        // The ledger that was being filled goes first: a machine has room for two, and not for three.
        match self.download.take() {
            Some(_) => self.may_trade_up = false,
            None => self.give_up = self.waited + self.options.timeout * STALLS_MAX,
        }
        let restore = Restore::new(finality.header, manifest, self.ledger).expect("it matches");
        let draft = Draft::resume(disk, FETCHING, summary)?;
        let sources = Sources::new(summary.chunks, peer);
        self.download = Some(Download { finality, sources, restore, draft });
        Ok(())
    }

    fn shun(&mut self, peer: ReplicaId) {
        tracing::warn!(%peer, "a peer sent a part of a snapshot that does not verify");
        self.shunned.insert(peer);
        if let Some(download) = &mut self.download {
            download.sources.remove(peer);
        }
    }
}
