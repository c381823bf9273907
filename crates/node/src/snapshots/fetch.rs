//! Fetching a snapshot from several peers at once.
//!
//! No peer is believed: the timeline admits the certificate, that proves the header, the header the
//! manifest, and the manifest each chunk's sum. A peer knows the key of those sums and could forge rows
//! under them, so the chunks must also give the seal that a later header certifies.
//!
//! A fetch asks for each [`Kind`] of snapshot that its order allows in turn, until it gets one.

use std::{
    collections::{BTreeSet, VecDeque},
    io, mem,
    sync::Arc,
    time::Duration,
};

use kestrel_replica::{FetchOrder, Route};
use kestrel_store::{
    Disk,
    snapshot::{SealProof, Summary},
};
use kestrel_types::{Height, ReplicaId, RulesSet, Verifier};

use super::{
    SnapshotOptions,
    download::Download,
    file::manifest_of,
    message::{Kind, Message, Offer, Reply, Request},
};
use crate::{Fatal, Work};

/// A download is given up once no chunk has come for this many times the timeout.
pub(super) const STALLS_MAX: u32 = 4;
/// Peers are asked this often within the timeout what they hold.
pub(super) const SURVEYS: u32 = 4;
/// A replica that is fetching does not vote, so it writes this many slices between two syncs.
const SLICES_PER_SYNC: usize = 64;
/// Peers that are still writing a snapshot are given this many times the most that it should take.
const WRITINGS_MAX: u32 = 2;

/// One attempt, from the replica's request to its answer.
pub(super) struct Fetch<D: Disk> {
    order: FetchOrder,
    /// The kind that it asks for now, and then those that are left. It is never empty.
    kinds: VecDeque<Kind>,
    options: SnapshotOptions,
    pub(super) verifier: Arc<dyn Verifier>,
    supported_rules: RulesSet,
    ran_at: Duration,
    /// How long it has waited for peers. All its timers run on this clock.
    waited: Duration,
    next_survey: Duration,
    give_up: Duration,
    /// The peers that have nothing of the present kind.
    empty_handed: BTreeSet<ReplicaId>,
    /// The peers that sent something false.
    shunned: BTreeSet<ReplicaId>,
    /// A seal does not show which chunk is false. So after a forgery, each download has one source.
    has_met_forgery: bool,
    /// The first offer may be stale, so one better may replace it. Chasing each might never end.
    may_trade_up: bool,
    download: Option<Download<D>>,
    /// Proves the download's seal.
    proof: Option<SealProof>,
}

/// A snapshot that is verified and wholly written, but not yet durable.
pub(super) struct Fetched<D: Disk> {
    pub(super) download: Download<D>,
    /// There is none only if the order allowed that.
    pub(super) proof: Option<SealProof>,
}

impl<D: Disk> Fetch<D> {
    pub(super) fn new(
        now: Duration,
        order: FetchOrder,
        options: SnapshotOptions,
        verifier: Arc<dyn Verifier>,
        supported_rules: RulesSet,
    ) -> Self {
        let unsealed = order.may_be_unsealed.then_some(Kind::Any);
        let kinds = [order.fresh_above.map(Kind::Fresh), Some(Kind::Sealed), unsealed];
        Self {
            order,
            kinds: kinds.into_iter().flatten().collect(),
            options,
            verifier,
            supported_rules,
            ran_at: now,
            waited: Duration::ZERO,
            next_survey: Duration::ZERO,
            give_up: options.timeout,
            empty_handed: BTreeSet::new(),
            shunned: BTreeSet::new(),
            has_met_forgery: false,
            may_trade_up: true,
            download: None,
            proof: None,
        }
    }

    /// Moves its clock on, though not by much. A long gap was spent on this replica's own work, such
    /// as a slow sync, and says nothing of the peers.
    pub(super) fn keep_time(&mut self, now: Duration) {
        let gap = now - mem::replace(&mut self.ran_at, now);
        self.waited += gap.min(self.options.timeout / SURVEYS);
    }

    /// Takes in a peer's reply.
    pub(super) fn hear(&mut self, peer: ReplicaId, reply: Reply, disk: &D) -> Result<(), Fatal> {
        match reply {
            _ if self.shunned.contains(&peer) => {}
            // Such a peer could forge single chunks of a trusted one's snapshot, too.
            _ if self.kinds[0] == Kind::Any && !self.options.trusted_unsealed.contains(peer) => {
                self.pass_over(peer, &reply);
            }
            Reply::Offer(offer) => self.hear_offer(peer, *offer, disk)?,
            Reply::Chunk { height, index, bytes } => {
                if let Some(download) = self.download_from(peer, &[height]) {
                    download.offer(peer, index, bytes);
                }
            }
            Reply::Gone { height } => {
                if let Some(download) = self.download_from(peer, &[height]) {
                    download.sources.remove(peer);
                }
            }
        }
        Ok(())
    }

    /// Counts a peer that is not trusted with an unsealed snapshot as having none.
    fn pass_over(&mut self, peer: ReplicaId, reply: &Reply) {
        if let Reply::Offer(offer) = reply
            && offer.asked.1 == Kind::Any
            && self.empty_handed.insert(peer)
            && offer.best.is_some()
        {
            tracing::warn!(
                "replica {peer} offers a snapshot that no certified seal proves, and none came that has one. If the \
                 recovery does not end, and no stranger has held that disk, start this replica with \
                 --set storage.trust_snapshot_of={peer}"
            );
        }
    }

    /// Checks and writes the chunks that it has heard, on at most so many threads.
    pub(super) fn check_chunks(&mut self, threads: usize) -> io::Result<()> {
        let Some(download) = &mut self.download else { return Ok(()) };
        for (peer, is_sound) in download.check(threads)? {
            if is_sound { self.note_progress() } else { self.shun(peer) }
        }
        Ok(())
    }

    /// Does what is due without a reply. Returns whether the snapshot is proven, or there is no hope of one.
    pub(super) fn advance(
        &mut self,
        peers: &[Route],
        out: &mut dyn FnMut(Work),
    ) -> io::Result<bool> {
        if let Some(download) = self.download.as_mut().filter(|it| it.draft.is_recovering()) {
            download.recover()?;
            self.note_progress();
        }
        if let Some(forged) = self.download.take_if(|it| it.is_forged()) {
            tracing::error!(height = %forged.height(), "a peer has forged a snapshot: it fails its seal");
            if mem::replace(&mut self.has_met_forgery, true) {
                self.shun(forged.offered_by);
            } else {
                // Sound chunks fail against a forged manifest.
                self.shunned.clear();
            }
            forged.draft.abandon()?;
            self.start_over();
        }
        let is_proven = |it: &Download<D>| it.seal.is_some() || self.kinds[0] == Kind::Any;
        if self.download.as_ref().is_some_and(|it| it.is_whole() && is_proven(it)) {
            return Ok(true);
        }
        let has_none = |route: &Route| self.empty_handed.contains(&route.to.replica);
        let is_hopeless =
            self.download.is_none() && !peers.is_empty() && peers.iter().all(has_none);
        if is_hopeless || self.waited >= self.give_up {
            self.download.take().map(|it| it.draft.abandon()).transpose()?;
            if self.kinds.len() == 1 {
                return Ok(true);
            }
            self.kinds.pop_front();
            self.start_over();
        }
        self.follow_up(peers, out);
        Ok(false)
    }

    /// Whether there may be more chunks on disk. Peers are asked for none until there are not.
    pub(super) fn is_recovering(&self) -> bool {
        self.download.as_ref().is_some_and(|download| download.draft.is_recovering())
    }

    /// Fills the sources' windows.
    fn ask_for_chunks(&mut self, peers: &[Route], out: &mut dyn FnMut(Work)) {
        let download = self.download.as_mut().filter(|it| !it.draft.is_recovering());
        let Some(Download { finality, sources, .. }) = download else { return };
        let height = finality.header.height;
        for (route, index) in sources.assign(self.waited, peers, self.options.window_bytes) {
            out(Message::Request(Request::Chunk { height, index }).send(route));
        }
    }

    /// The snapshot, if there is one, once [`advance`](Self::advance) has said that the fetch is over.
    pub(super) fn finish(self) -> Option<Fetched<D>> {
        let download = self.download?;
        Some(Fetched { proof: download.seal.and(self.proof), download })
    }

    fn hear_offer(&mut self, peer: ReplicaId, offer: Offer, disk: &D) -> Result<(), Fatal> {
        let Offer { asked: (above, kind), heights, best, proof, is_writing } = offer;
        if let Some(download) = self.download_from(peer, &heights) {
            download.sources.add(peer);
        }
        let may_wait =
            self.download.is_none() && self.waited < self.options.writing_max * WRITINGS_MAX;
        match (best.filter(|it| it.anchor.header().height > self.order.above), self.kinds[0]) {
            (Some(_), wanted) if ![wanted, Kind::Sealed].contains(&kind) => {}
            (Some(summary), _) => self.consider(peer, &summary, disk)?,
            (None, Kind::Fresh(_)) if is_writing && may_wait => {
                self.give_up = self.waited + self.options.timeout;
            }
            (None, Kind::Fresh(_)) => {}
            (None, wanted) => self
                .empty_handed
                .extend(((above, kind) == (self.order.above, wanted)).then_some(peer)),
        }
        if let Some(download) = self.download.as_mut().filter(|it| it.seal.is_none())
            && let Some(proof) = proof.filter(|it| it.height() == Some(download.height()))
        {
            match proof.verify(&*self.verifier) {
                Some(seal) => (download.seal, self.proof) = (Some(seal.digest), Some(proof)),
                None => self.shun(peer),
            }
        }
        Ok(())
    }

    /// Drops silent sources, and looks for more, or for the proof that the download lacks.
    fn follow_up(&mut self, peers: &[Route], out: &mut dyn FnMut(Work)) {
        let (mut above, mut kind) = (self.order.above, self.kinds[0]);
        if let Some(download) = &mut self.download {
            download.sources.remove_late(self.waited.saturating_sub(self.options.timeout));
            if !download.sources.is_empty() {
                above = download.height();
                if matches!(kind, Kind::Fresh(_)) {
                    kind = if download.seal.is_some() { Kind::Sealed } else { Kind::ProofOnly };
                }
            }
        }
        self.ask_for_chunks(peers, out);
        if self.waited >= self.next_survey && !peers.is_empty() {
            self.next_survey = self.waited + self.options.timeout / SURVEYS;
            let survey = Message::Request(Request::Survey { above, kind });
            peers.iter().for_each(|&route| out(survey.send(route)));
        }
    }

    fn note_progress(&mut self) {
        let whole = self.download.as_ref().filter(|it| it.is_whole());
        let seal_delay = whole.map_or(Duration::ZERO, Download::seal_delay);
        self.give_up = self.waited + self.options.timeout * STALLS_MAX + seal_delay;
    }

    fn start_over(&mut self) {
        self.empty_handed.clear();
        (self.next_survey, self.give_up) = (self.waited, self.waited + self.options.timeout);
    }

    /// The download, if it is at one of these heights and this peer may supply it.
    fn download_from(&mut self, peer: ReplicaId, heights: &[Height]) -> Option<&mut Download<D>> {
        let download = self.download.as_mut().filter(|it| heights.contains(&it.height()));
        download.filter(|it| !self.has_met_forgery || it.offered_by == peer)
    }

    /// Begins to download what a peer offers, if that is better than carrying on.
    fn consider(&mut self, peer: ReplicaId, summary: &Summary, disk: &D) -> Result<(), Fatal> {
        let offered = summary.anchor.header().height;
        if let Some(download) = &self.download {
            let is_better =
                offered > download.height() && self.may_trade_up && !download.is_half_done();
            if offered == download.height() || !(is_better || download.sources.is_empty()) {
                return Ok(());
            }
        }
        let proven = summary.anchor.finality().filter(|it| {
            self.order.timeline.admits_final(it) && it.verify(&*self.verifier).is_ok()
        });
        proven.map_or(Ok(()), |proven| proven.header.require_rules(self.supported_rules))?;
        let Some(proven) = proven.cloned().zip(manifest_of(summary)) else {
            self.shun(peer);
            return Ok(());
        };
        match self.download.take() {
            Some(_) => self.may_trade_up = false,
            None => self.note_progress(),
        }
        let sync_bytes = self.options.slice_bytes.saturating_mul(SLICES_PER_SYNC);
        self.download = Some(Download::begin(disk, summary, proven, peer, sync_bytes)?);
        tracing::info!(height = %offered, "fetching a snapshot");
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
