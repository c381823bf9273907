//! What one replica has lately seen of the network's losses.
//!
//! A path that carries only heartbeats seldom shows a rare loss, so the evidence of the other paths must count for
//! it. But one machine with a bad link must not put parity on the paths between all the others. So losses on the
//! paths of one peer count for that peer alone, and those of two for all.
//!
//! Heartbeats take a while to show a second, and what TCP is given meanwhile holds up all that follows. So the first
//! loss after a calm counts for all paths, for a short *trial*. The busy ones then carry enough datagrams to speak for themselves.

use std::time::Duration;

use kestrel_types::{ReplicaId, ReplicaMap};

/// A loss is forgotten once this many datagrams have arrived with no other. A network that loses
/// less than that holds up too few transfers to show in the p99.9.
const MEMORY_PACKETS: u64 = 50_000;
/// An outage is remembered for longer, because a busy path has no relayed copies until it has seen one.
const OUTAGE_MEMORY_PACKETS: u64 = 20 * MEMORY_PACKETS;
/// This many are hardly ever lost in a row by chance.
const OUTAGE_PACKETS_MIN: u64 = 4;
/// Parity that waits any longer gains little on the stream's repair.
const OUTAGE_MS_MAX: u8 = 50;

/// A trial lasts for a round trip and a few heartbeats. TCP would shrink its window if it were idle for longer.
const TRIAL_TIME: Duration = Duration::from_millis(250);
/// A calm lasts this long at least.
const CALM_TIME_MIN: Duration = Duration::from_secs(5);

/// The datagrams that are missing before one that has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct Gap {
    pub(crate) packets: u64,
    /// Since the one before them arrived.
    pub(crate) time: Duration,
}

#[derive(Default)]
pub(crate) struct Losses {
    /// How many datagrams have arrived, from all peers.
    arrived: u64,
    by_peer: ReplicaMap<Record>,
}

struct Record {
    /// The counts of datagrams at which the last loss and the last outage are forgotten.
    lossy_until: u64,
    outages_until: u64,
    outage_ms: u8,
}

impl Losses {
    pub(crate) fn on_packet(&mut self, from: ReplicaId, gap: Gap) {
        self.arrived += 1;
        if gap.packets == 0 {
            return;
        }
        let known = self.by_peer.get(from).filter(|it| self.arrived < it.outages_until);
        let (mut outages_until, mut outage_ms) =
            known.map_or((0, 0), |it| (it.outages_until, it.outage_ms));
        if gap.packets >= OUTAGE_PACKETS_MIN {
            let seen_ms = gap.time.as_millis().min(OUTAGE_MS_MAX.into()) as u8;
            outage_ms = seen_ms.max(outage_ms - outage_ms / 4);
            outages_until = self.arrived + OUTAGE_MEMORY_PACKETS;
        }
        let lossy_until = self.arrived + MEMORY_PACKETS;
        self.by_peer.insert(from, Record { lossy_until, outages_until, outage_ms });
    }

    /// How long the outages on the path from `peer` last, which is zero if packets are lost singly. `None` if none are.
    pub(crate) fn outage_ms(&self, peer: ReplicaId) -> Option<u8> {
        let record = self.by_peer.get(peer).filter(|it| self.arrived < it.lossy_until)?;
        Some(if self.arrived < record.outages_until { record.outage_ms } else { 0 })
    }
}

/// Says when the losses of one peer count for all.
#[derive(Default)]
pub(crate) struct Trial {
    calm_since: Option<Duration>,
    until: Duration,
}

impl Trial {
    /// `is_lossy` says whether any path is known to lose packets.
    pub(crate) fn review(&mut self, now: Duration, is_lossy: bool) {
        if !is_lossy {
            self.calm_since.get_or_insert(now);
        } else if self.calm_since.take().is_some_and(|since| since + CALM_TIME_MIN <= now) {
            self.until = now + TRIAL_TIME;
        }
    }

    /// What the paths of all peers show of the outages between this replica and any other: the second longest, or
    /// in a trial the longest.
    pub(crate) fn common_outage_ms(
        &self,
        now: Duration,
        by_peer: impl Iterator<Item = Option<u8>>,
    ) -> Option<u8> {
        let (first, second) = by_peer
            .fold((None, None), |(first, second), it| (first.max(it), second.max(first.min(it))));
        if now < self.until { first } else { second }
    }
}
