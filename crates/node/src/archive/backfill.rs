//! Fills the gaps in the history from peers.
//!
//! A gap is filled from its top downwards. That way each block is checked against the parent hash
//! of one that is already believed, the blocks that retries need arrive first, and retention can
//! call a halt before anything is fetched only to be dropped.
//!
//! One question is out at a time and at most one is asked each tick, which is all the pacing there
//! is. Peers keep no state, and an answer is good whenever it comes, if it fits a gap.

use std::{collections::BTreeMap, io, ops::RangeInclusive, time::Duration};

use kestrel_replica::{Message, Route, Tick};
use kestrel_store::{
    Disk, History, HistoryReader,
    history::{StoredBlock, Unavailable},
};
use kestrel_types::{Height, ReplicaId, codec};
use serde::{Deserialize, Serialize};

use crate::Work;

/// How long a peer has to answer before the next is asked.
const PATIENCE: Duration = Duration::from_secs(1);
/// Nobody waits for these blocks, so they come in messages this many times smaller than usual.
const MODESTY: usize = 4;

/// What archive workers say to each other.
#[derive(Serialize, Deserialize)]
enum Note {
    /// Send the blocks from `last` down towards `first`.
    Ask { first: Height, last: Height },
    /// Some of them, highest first.
    Blocks(Vec<StoredBlock>),
    /// The sender has given up everything before this height.
    Expired { oldest: Height },
    /// The sender has a gap of its own at the highest.
    Lacking { last: Height },
}

impl Note {
    fn send(&self, route: Route) -> Work {
        Work::Send(route.carry(Message::Archive(codec::encode(self).into())))
    }
}

pub(super) struct Backfill {
    replicas: usize,
    /// Counts the questions that came to nothing. It picks the peer, and after a round of the
    /// peers, the gap.
    failures: usize,
    /// Who was asked, and until when an answer is awaited.
    asked: Option<(ReplicaId, Duration)>,
    /// The oldest height that each peer said it keeps.
    peers_oldest: BTreeMap<ReplicaId, Height>,
    /// The last block that each peer said it lacks.
    peers_lacking: BTreeMap<ReplicaId, Height>,
}

impl Backfill {
    pub(super) fn new(replicas: usize) -> Self {
        let (peers_oldest, peers_lacking) = Default::default();
        Self { replicas, failures: 0, asked: None, peers_oldest, peers_lacking }
    }

    pub(super) fn tick<D: Disk>(
        &mut self,
        history: &HistoryReader<D>,
        tick: &Tick,
        out: &mut dyn FnMut(Work),
    ) {
        match self.asked.take_if(|(_, deadline)| *deadline <= tick.now) {
            Some(_) => self.failures += 1,
            None if self.asked.is_some() => return,
            None => {}
        }
        let gaps = history.gaps();
        if gaps.is_empty() || tick.peers.is_empty() {
            self.failures = 0;
            return;
        }
        let route = tick.peers[self.failures % tick.peers.len()];
        let gap = &gaps[gaps.len() - 1 - self.failures / tick.peers.len() % gaps.len()];
        out(Note::Ask { first: *gap.start(), last: *gap.end() }.send(route));
        self.asked = Some((route.to.replica, tick.now + PATIENCE));
    }

    /// Handles a peer's message. `route` leads back to that peer.
    pub(super) fn receive<D: Disk>(
        &mut self,
        history: &mut History<D>,
        route: Route,
        bytes: &[u8],
        out: &mut dyn FnMut(Work),
    ) -> io::Result<()> {
        let peer = route.to.replica;
        let helped = match codec::decode(bytes) {
            Ok(Note::Ask { first, last }) => {
                out(answer(history, first..=last).send(route));
                return Ok(());
            }
            Ok(Note::Blocks(blocks)) => history.fill(&blocks)? > 0,
            Ok(Note::Expired { oldest }) => {
                self.peers_oldest.insert(peer, oldest);
                self.concede(history)?;
                false
            }
            Ok(Note::Lacking { last }) => {
                self.peers_lacking.insert(peer, last);
                self.concede(history)?;
                false
            }
            Err(codec::Malformed) => false,
        };
        if self.asked.take_if(|(asked, _)| *asked == peer).is_some() && !helped {
            self.failures += 1;
        }
        Ok(())
    }

    /// Gives up a gap at the very start of the history once some peer has, and no other holds it.
    /// While one is silent, the blocks may still come.
    fn concede<D: Disk>(&self, history: &mut History<D>) -> io::Result<()> {
        let reader = history.reader();
        let Some(gap) = reader.gaps().into_iter().next() else { return Ok(()) };
        let expired = |peer: &ReplicaId| self.peers_oldest.get(peer) > Some(gap.end());
        let useless = |peer: &_| expired(peer) || self.peers_lacking.get(peer) == Some(gap.end());
        let peers = || (0..self.replicas as u8).map(ReplicaId);
        let hopeless = peers().filter(useless).count() + 1 >= self.replicas;
        let past_retention = peers().any(|peer| expired(&peer));
        if hopeless && past_retention && *gap.start() == reader.extent().oldest {
            history.give_up_through(*gap.end())?;
        }
        Ok(())
    }
}

fn answer<D: Disk>(history: &History<D>, wanted: RangeInclusive<Height>) -> Note {
    let (reader, mut blocks, mut bytes) = (history.reader(), Vec::new(), 0);
    for stored in reader.stored((wanted.start().0..=wanted.end().0).rev()) {
        match stored {
            Ok(stored) => {
                bytes += stored.size();
                blocks.push(stored);
            }
            Err(Unavailable::Expired { oldest }) if blocks.is_empty() => {
                return Note::Expired { oldest };
            }
            Err(_) if blocks.is_empty() => return Note::Lacking { last: *wanted.end() },
            Err(_) => break,
        }
        if bytes >= history.options().message_bytes_max / MODESTY {
            break;
        }
    }
    Note::Blocks(blocks)
}
