//! Fills the gaps in the history from peers.
//!
//! A gap is filled from its top downwards. That way each block is checked against the parent hash
//! of one that is already believed, and the blocks that retries need arrive first.
//!
//! Only the checking has to be in that order. So the top of the gap is cut into pieces, which are
//! fetched from several peers at once ([`window`], [`sources`]). Requests are paced, because the
//! answers share this replica's link with the leader's blocks. Peers keep no state, and an answer is
//! good whenever it comes, if it fits a piece.
//!
//! A block that no peer has breaks that chain. The copying then starts again from an *anchor*: the highest
//! block below the hole that has a certificate of its own.

mod losses;
mod meter;
mod sources;
mod window;

use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc, time::Duration};

use kestrel_replica::{BulkPace, Message, Route};
use kestrel_store::{
    Disk, History, HistoryOptions,
    history::{StoredBlock, Unavailable},
};
use kestrel_types::{Height, ReplicaId, RulesVersion, Verifier, codec};
use serde::{Deserialize, Serialize};

use self::{losses::Losses, meter::Meter, sources::Sources, window::Window};
use crate::Work;

/// Nobody waits for these blocks, so they come in messages this many times smaller than usual.
const MODESTY: usize = 4;
/// A request aims at no more than this. Its answer holds up the link, and then the appending of new
/// blocks, for a few milliseconds.
const PIECE_BYTES_MAX: usize = 256 << 10;
/// An answer holds no more than is copied in one part in this many of a second, since final blocks queue behind it.
const ANSWERS_PER_SECOND_MIN: u64 = 20;
/// Requests may go this much ahead of their pace, to make up for a worker that was busy.
const BURST: Duration = Duration::from_millis(10);
/// While lower gaps are being filled, one that no peer could fill is tried again this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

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
    /// All of that gap. It comes before either of the two, and release 0.4.0 ignores it.
    Gap { first: Height, last: Height },
}

impl Note {
    fn send(&self, route: Route) -> Work {
        Work::Send(route.carry(Message::Archive(codec::encode(self).into())))
    }
}

pub(super) struct Backfill {
    pub(super) verifier: Arc<dyn Verifier>,
    /// Over the highest gap that is not `postponed`.
    window: Option<Window>,
    sources: Sources,
    /// The tops of the gaps that no peer could fill, and when they are tried again.
    postponed: (BTreeSet<Height>, Duration),
    /// The size of recent blocks, once any have come.
    block_bytes: Option<usize>,
    /// That of the answers, which share this replica's link with the new blocks.
    pub(super) pace: BulkPace,
    meter: Meter,
    losses: Losses,
    /// The highest anchor that a peer has offered, in case none has the top of the gap.
    offered_anchor: Option<(Height, Route)>,
    /// The anchor that was last asked for.
    awaited_anchor: Option<Height>,
}

impl Backfill {
    pub(super) fn new(verifier: Arc<dyn Verifier>, options: &HistoryOptions) -> Self {
        Self {
            verifier,
            window: None,
            sources: Sources::new(),
            postponed: Default::default(),
            block_bytes: None,
            pace: BulkPace::new(options.copy_bytes_per_second.saturating_mul(2), BURST),
            meter: Meter::default(),
            losses: Losses::default(),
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
        self.sources.routes = peers;
        let (overdue, gaps) = (self.sources.review(now), history.reader().gaps());
        let (postponed, retry_at) = &mut self.postponed;
        if let Some(window) = &mut self.window {
            overdue.into_iter().for_each(|(peer, last)| window.on_failure(peer, last));
            if window.take_exhausted(self.sources.peers()) {
                postponed.extend(window.range().map(|gap| *gap.end()));
                if let Some(gap) = window.range() {
                    self.losses.end_round(&gap, self.verifier.voters(), &self.sources.routes);
                }
                if let Some((anchor, route)) = self.offered_anchor.take() {
                    self.awaited_anchor = Some(anchor);
                    out(Note::Ask { first: anchor, last: anchor }.send(route));
                }
            }
        }
        let lost = self.losses.among(&gaps).into_iter();
        history.note_lost(lost.filter(|lost| !history.may_regain_through(*lost.end())));
        if now >= *retry_at || gaps.iter().all(|gap| postponed.contains(gap.end())) {
            (*postponed, *retry_at) = (BTreeSet::new(), now + RETRY_INTERVAL);
        }
        let gap = gaps.iter().rfind(|gap| !postponed.contains(gap.end()));
        // A floor that rises moves only the start of the gap, and what is on its way is still wanted.
        let range = self.window.as_ref().and_then(Window::range);
        let oldest = history.reader().extent().oldest;
        if gap != range.map(|it| oldest.max(*it.start())..=*it.end()).as_ref() {
            self.window = gap.map(Window::new);
        }

        let extent = history.reader().extent();
        let held = extent.newest.next().above(extent.oldest).saturating_sub(extent.missing_blocks);
        let left = gaps.iter().map(|gap| gap.end().next().above(*gap.start())).sum();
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
        let refused = match codec::decode(bytes) {
            Ok(Note::Ask { first, last }) => {
                let note = answer(history, first..=last);
                let is_lacking = matches!(note, Some(Note::Lacking { .. } | Note::Hole { .. }));
                let gaps = if is_lacking { history.reader().gaps() } else { Vec::new() };
                let gap = gaps.iter().find(|gap| gap.contains(&last));
                let gap = gap.map(|gap| Note::Gap { first: *gap.start(), last: *gap.end() });
                gap.into_iter().chain(note).for_each(|note| out(note.send(route)));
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
            Ok(Note::Gap { first, last }) => {
                self.losses.on_lack(peer, first..=last);
                return Ok(());
            }
            Ok(Note::Expired { oldest }) => {
                self.losses.on_lack(peer, Height(0)..=oldest.previous());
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
        Ok(())
    }

    /// Verifies and stores one piece, if the top one has come.
    pub(super) fn fill<D: Disk>(&mut self, history: &mut History<D>) -> io::Result<()> {
        let Some(window) = &mut self.window else { return Ok(()) };
        let Some((peer, blocks)) = window.take_top() else { return Ok(()) };
        let filled = history.fill(&blocks)?;
        if let Some(old) = blocks[..filled].iter().find(|it| it.header.rules == RulesVersion::V1) {
            history.note_no_ids_through(old.header.height);
        }
        self.meter.record(filled, blocks[..filled].iter().map(StoredBlock::size).sum());
        if filled < blocks.len() {
            self.sources.penalize(peer);
        }
        window.on_filled(peer, filled as u64);
        Ok(())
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
        let piece_bytes = PIECE_BYTES_MAX.min(answer_bytes_max(history.options())).max(1);
        let blocks_max = self.block_bytes.map_or(u64::MAX, |it| piece_bytes.div_ceil(it) as u64);
        while self.pace.wait(now).is_zero() {
            let choose = |piece: &window::Piece| self.sources.choose(piece.last, &piece.failed);
            let (peer, piece) = window.assign(blocks_max, choose)?;
            let (first, last) = (piece.first, piece.last);
            out(Note::Ask { first, last }.send(self.sources.on_request(peer, last, now)));
            // An answer of unknown size counts as a full one, or its repeats would pile up on a thin link.
            let full = (history.options().message_bytes_max / MODESTY) as u64;
            let bytes = self.block_bytes.map_or(full, |it| (last.above(first) + 1) * it as u64);
            self.pace.on_bulk(now, bytes as usize);
        }
        Some(now.saturating_add(self.pace.wait(now)))
    }

    fn on_blocks(&mut self, peer: ReplicaId, blocks: Vec<StoredBlock>, now: Duration) {
        let Some(top) = blocks.first() else { return };
        self.sources.on_blocks(peer, top.header.height, now);
        self.losses.on_blocks(peer, top.header.height);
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
        let Some(window) = &mut self.window else { return };
        window.on_failure(peer, last);
        let is_top = window.range().is_some_and(|gap| *gap.end() == last && gap.contains(&anchor));
        if is_top && self.offered_anchor.is_none_or(|(offered, _)| offered <= anchor) {
            self.offered_anchor = Some((anchor, route));
        }
    }
}

fn answer_bytes_max(options: &HistoryOptions) -> usize {
    let timely_bytes = options.copy_bytes_per_second / ANSWERS_PER_SECOND_MIN;
    (options.message_bytes_max / MODESTY).min(timely_bytes as usize)
}

/// A read that merely failed, damage that has yet to be repaired, or a block that an unreadable file may hold
/// gets no answer, so that the peer asks again.
fn answer<D: Disk>(history: &History<D>, wanted: RangeInclusive<Height>) -> Option<Note> {
    let (reader, mut blocks, mut bytes) = (history.reader(), Vec::new(), 0);
    for stored in reader.checked((wanted.start().0..=wanted.end().0).rev()) {
        match stored {
            Ok(Some(stored)) => {
                bytes += stored.size();
                blocks.push(stored);
            }
            Err(Unavailable::Expired { .. }) if blocks.is_empty() => {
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
        if bytes >= answer_bytes_max(history.options()) {
            break;
        }
    }
    Some(Note::Blocks(blocks))
}
