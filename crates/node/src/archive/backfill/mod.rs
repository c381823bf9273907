//! Fills the gaps in the history from peers.
//!
//! A gap is filled from its top downwards. That way each block is checked against the parent hash
//! of one that is already believed, the blocks that retries need arrive first, and retention can
//! call a halt before anything is fetched only to be dropped.
//!
//! Only the checking has to be in that order. So the top of the gap is cut into pieces, which are
//! fetched from several peers at once ([`window`], [`sources`]). Requests are paced, because the
//! answers share this replica's link with the leader's blocks. Peers keep no state, and an answer is
//! good whenever it comes, if it fits a piece.
//!
//! A block that no peer has breaks that chain. The copying then starts again from an *anchor*: the highest
//! block below the hole that has a certificate of its own.

mod meter;
mod sources;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use kestrel_replica::{Message, Route};
use kestrel_store::{
    Disk, History, HistoryOptions,
    history::{ClockReading, StoredBlock, Unavailable},
};
use kestrel_types::{Height, ReplicaId, TokenBucket, Verifier, codec};
use serde::{Deserialize, Serialize};

use self::{meter::Meter, sources::Sources, window::Window};
use crate::Work;

/// Nobody waits for these blocks, so they come in messages this many times smaller than usual.
const MODESTY: usize = 4;
/// A request aims at no more than this. Its answer holds up the link, and then the appending of new
/// blocks, for a few milliseconds.
const PIECE_BYTES_MAX: usize = 256 << 10;
/// Requests may go this much ahead of their pace, to make up for a worker that was busy.
const BURST: Duration = Duration::from_millis(10);
/// While lower gaps are being filled, one that no peer could fill is tried again this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// A peer's refusal counts for this long, since its disk may be replaced. One that is in touch is asked again sooner.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);

/// What archive workers say to each other.
#[derive(Serialize, Deserialize)]
enum Note {
    /// Send the blocks from `last` down towards `first`.
    Ask { first: Height, last: Height },
    /// Some of them, highest first.
    Blocks(Vec<StoredBlock>),
    /// The sender has given up everything before this height.
    Expired { oldest: Height },
    /// The sender has a gap of its own at the highest, and no anchor below it.
    Lacking { last: Height },
    /// The sender has such a gap, and holds a block with a certificate at `anchor`.
    Hole { last: Height, anchor: Height },
    /// Send the time of the retention clock, of which the sender has no record.
    AskClock,
    /// That time, and where the clock began.
    Clock(ClockReading),
}

impl Note {
    fn send(&self, route: Route) -> Work {
        Work::Send(route.carry(Message::Archive(codec::encode(self).into())))
    }
}

pub(super) struct Backfill {
    verifier: Arc<dyn Verifier>,
    /// Over the highest gap that is not `postponed`.
    window: Option<Window>,
    sources: Sources,
    /// The tops of the gaps that no peer could fill, and when they are tried again.
    postponed: (BTreeSet<Height>, Duration),
    /// The size of recent blocks, once any have come.
    block_bytes: Option<usize>,
    /// In seconds of copying at the rate that is allowed.
    pace: TokenBucket,
    meter: Meter,
    /// The oldest height that each peer said it keeps, and when.
    peers_oldest: BTreeMap<ReplicaId, (Height, Duration)>,
    /// The last top of a gap that each peer said it lacks, and when.
    peers_lacking: BTreeMap<ReplicaId, (Height, Duration)>,
    /// The highest anchor that a peer has offered, in case none has the top of the gap.
    offered_anchor: Option<(Height, Route)>,
    /// The anchor that was last asked for.
    awaited_anchor: Option<Height>,
}

impl Backfill {
    pub(super) fn new(verifier: Arc<dyn Verifier>) -> Self {
        Self {
            verifier,
            window: None,
            sources: Sources::new(),
            postponed: Default::default(),
            block_bytes: None,
            pace: TokenBucket::new(1.0, BURST.as_secs_f64()),
            meter: Meter::default(),
            peers_oldest: BTreeMap::new(),
            peers_lacking: BTreeMap::new(),
            offered_anchor: None,
            awaited_anchor: None,
        }
    }

    /// Gives up on late answers, chooses the gap to work on, and publishes the progress.
    pub(super) fn tick<D: Disk>(
        &mut self,
        history: &History<D>,
        peers: Vec<Route>,
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) {
        if history.wants_clock() {
            peers.iter().for_each(|route| out(Note::AskClock.send(*route)));
        }
        history.set_given_up_by_peers(self.given_up_by_peers(now));
        self.sources.routes = peers;
        let (overdue, gaps) = (self.sources.review(now), history.reader().gaps());
        let (postponed, retry_at) = &mut self.postponed;
        if let Some(window) = &mut self.window {
            overdue.into_iter().for_each(|(peer, last)| window.on_failure(peer, last));
            if window.take_exhausted(self.sources.peers()) {
                postponed.extend(window.range().map(|gap| *gap.end()));
                if let Some((anchor, route)) = self.offered_anchor.take() {
                    self.awaited_anchor = Some(anchor);
                    out(Note::Ask { first: anchor, last: anchor }.send(route));
                }
            }
        }
        if now >= *retry_at || gaps.iter().all(|gap| postponed.contains(gap.end())) {
            (*postponed, *retry_at) = (BTreeSet::new(), now + RETRY_INTERVAL);
        }
        let gap = gaps.iter().rfind(|gap| !postponed.contains(gap.end()));
        if gap != self.window.as_ref().and_then(Window::range).as_ref() {
            self.window = gap.map(Window::new);
        }

        let (extent, horizon) = (history.reader().extent(), history.horizon());
        let held = extent.newest.next().above(extent.oldest).saturating_sub(extent.missing_blocks);
        let left = gaps.iter().map(|gap| gap.end().next().above(horizon.max(*gap.start()))).sum();
        history.set_copy_progress(self.meter.tick(now, held, left));
    }

    /// Handles a peer's message. `route` leads back to that peer.
    pub(super) fn receive<D: Disk>(
        &mut self,
        history: &mut History<D>,
        (route, bytes): (Route, &[u8]),
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> io::Result<()> {
        let peer = route.to.replica;
        for said in [&mut self.peers_oldest, &mut self.peers_lacking] {
            said.retain(|_, (_, at)| now < *at + REFUSAL_LIFETIME);
        }
        let refused = match codec::decode(bytes) {
            Ok(Note::Ask { first, last }) => {
                answer(history, first..=last).into_iter().for_each(|note| out(note.send(route)));
                return Ok(());
            }
            Ok(Note::AskClock) => {
                history.clock().into_iter().for_each(|it| out(Note::Clock(it).send(route)));
                return Ok(());
            }
            Ok(Note::Clock(reading)) => {
                history.adopt_clock(reading);
                return Ok(());
            }
            Ok(Note::Blocks(blocks)) => {
                if let [block] = &blocks[..]
                    && self.awaited_anchor.take_if(|it| *it == block.header.height).is_some()
                {
                    history.fill_certified(block, &*self.verifier)?;
                }
                self.on_blocks(peer, blocks, now);
                return Ok(());
            }
            Ok(Note::Expired { oldest }) => {
                // Until now this peer may have supplied the others, so they must be asked again.
                let (before, _) = self.peers_oldest.insert(peer, (oldest, now)).unwrap_or_default();
                self.peers_lacking.retain(|_, (last, _)| !(before..oldest).contains(last));
                self.sources.on_refusal(peer, |asked| asked < oldest)
            }
            Ok(Note::Hole { last, anchor }) if history.lacks(anchor) => {
                self.on_hole(route, last, anchor);
                return Ok(());
            }
            Ok(Note::Lacking { last } | Note::Hole { last, .. }) => {
                self.sources.on_refusal(peer, |asked| asked == last)
            }
            Err(codec::Malformed) => return Ok(()),
        };
        let Some(window) = &mut self.window else { return Ok(()) };
        refused.iter().for_each(|last| window.on_failure(peer, *last));
        match window.range().filter(|gap| refused.contains(gap.end())) {
            Some(gap) if *gap.start() == history.reader().extent().oldest => {
                self.peers_lacking.insert(peer, (*gap.end(), now));
                self.concede(history)
            }
            _ => Ok(()),
        }
    }

    /// Verifies and stores one piece, if the top one has come. Returns whether it had.
    pub(super) fn fill<D: Disk>(&mut self, history: &mut History<D>) -> io::Result<bool> {
        let Some(window) = &mut self.window else { return Ok(false) };
        let Some((peer, blocks)) = window.take_top() else { return Ok(false) };
        let filled = history.fill(&blocks)?;
        self.meter.record(filled, blocks[..filled].iter().map(StoredBlock::size).sum());
        if filled < blocks.len() {
            self.sources.penalize(peer);
        }
        window.on_filled(peer, filled as u64);
        Ok(true)
    }

    /// Whether there is a piece to [fill](Self::fill) in.
    pub(super) fn has_arrived(&self) -> bool {
        self.window.as_ref().is_some_and(Window::has_arrived)
    }

    /// Sends the requests that the window and the pace allow. Returns when the pace allows more.
    pub(super) fn request<D: Disk>(
        &mut self,
        history: &History<D>,
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> Option<Duration> {
        let oldest = history.reader().extent().oldest;
        let is_kept = |it: &&mut Window| it.range().is_some_and(|gap| *gap.end() >= oldest);
        let window = self.window.as_mut().filter(is_kept)?;
        let HistoryOptions { message_bytes_max, copy_bytes_per_second, .. } = *history.options();
        let piece_bytes = PIECE_BYTES_MAX.min(message_bytes_max / MODESTY).max(1);
        let blocks_max = self.block_bytes.map_or(u64::MAX, |it| piece_bytes.div_ceil(it) as u64);
        let (horizon, block_bytes) = (history.horizon(), self.block_bytes.unwrap_or_default());
        while self.pace.wait_for(now, 0.0).is_zero() {
            let choose = |piece: &window::Piece| self.sources.choose(piece.last, &piece.failed);
            let (peer, piece) = window.assign(blocks_max, horizon, choose)?;
            let (first, last) = (piece.first, piece.last);
            out(Note::Ask { first, last }.send(self.sources.on_request(peer, last, now)));
            let bytes = (last.above(first) + 1) * block_bytes as u64;
            self.pace.charge(now, bytes as f64 / copy_bytes_per_second as f64);
        }
        Some(now.saturating_add(self.pace.wait_for(now, 0.0)))
    }

    fn on_blocks(&mut self, peer: ReplicaId, blocks: Vec<StoredBlock>, now: Duration) {
        let Some(top) = blocks.first() else { return };
        self.sources.on_blocks(peer, top.header.height, now);
        let average = blocks.iter().map(StoredBlock::size).sum::<usize>() / blocks.len();
        self.block_bytes = Some(self.block_bytes.map_or(average, |old| old.midpoint(average)));
        if let Some(window) = &mut self.window {
            window.on_blocks(peer, blocks);
        }
    }

    /// The peer lacks the block at `last`, but holds lower ones that are wanted here.
    fn on_hole(&mut self, route: Route, last: Height, anchor: Height) {
        let peer = route.to.replica;
        self.sources.on_refusal(peer, |asked| asked == last);
        self.peers_lacking.remove(&peer);
        let Some(window) = &mut self.window else { return };
        window.on_failure(peer, last);
        let is_top = window.range().is_some_and(|gap| *gap.end() == last && gap.contains(&anchor));
        if is_top && self.offered_anchor.is_none_or(|(offered, _)| offered <= anchor) {
            self.offered_anchor = Some((anchor, route));
        }
    }

    /// Every peer has lately said that it has given up all below this height. One that merely lacks a
    /// block does not count, since it may hold others of the same gap.
    fn given_up_by_peers(&self, now: Duration) -> Height {
        let said = || self.peers_oldest.values().filter(|(_, at)| now < *at + REFUSAL_LIFETIME);
        let have_all_said = said().count() + 1 >= self.verifier.replicas();
        said().map(|(oldest, _)| *oldest).min().filter(|_| have_all_said).unwrap_or_default()
    }

    /// Gives up a gap at the very start of the history once some peer has, and no other holds it.
    /// While one is silent, or a file here cannot be read, the blocks may still come.
    fn concede<D: Disk>(&self, history: &mut History<D>) -> io::Result<()> {
        history.fill_from_tails()?;
        let reader = history.reader();
        let Some(gap) = reader.gaps().into_iter().next() else { return Ok(()) };
        let expired =
            |peer: &ReplicaId| self.peers_oldest.get(peer).is_some_and(|it| it.0 > *gap.end());
        let useless = |peer: &_| {
            expired(peer) || self.peers_lacking.get(peer).is_some_and(|it| it.0 == *gap.end())
        };
        let replicas = self.verifier.replicas();
        let peers = || (0..replicas as u8).map(ReplicaId);
        let hopeless = peers().filter(useless).count() + 1 >= replicas;
        let past_retention = peers().any(|peer| expired(&peer));
        if hopeless
            && past_retention
            && *gap.start() == reader.extent().oldest
            && !history.may_regain_through(*gap.end())
        {
            history.give_up_through(*gap.end())?;
        }
        Ok(())
    }
}

/// The peer may give up history for good on the word that this replica lacks it. So a read that merely
/// failed, damage that has yet to be repaired, or a block that an unreadable file may hold, gets no answer.
fn answer<D: Disk>(history: &History<D>, wanted: RangeInclusive<Height>) -> Option<Note> {
    let (reader, mut blocks, mut bytes) = (history.reader(), Vec::new(), 0);
    for stored in reader.checked((wanted.start().0..=wanted.end().0).rev()) {
        match stored {
            Ok(Some(stored)) => {
                bytes += stored.size();
                blocks.push(stored);
            }
            Err(Unavailable::Expired { .. } | Unavailable::Elsewhere(_)) if blocks.is_empty() => {
                return Some(Note::Expired { oldest: reader.extent().oldest });
            }
            _ if blocks.is_empty() => {
                let last = Some(*wanted.end())
                    .filter(|last| history.lacks(*last) && !history.may_regain_through(*last))?;
                let anchor = reader.certified_below(last).ok()?;
                return Some(
                    anchor.map_or(Note::Lacking { last }, |anchor| Note::Hole { last, anchor }),
                );
            }
            _ => break,
        }
        if bytes >= history.options().message_bytes_max / MODESTY {
            break;
        }
    }
    Some(Note::Blocks(blocks))
}
