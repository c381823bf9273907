//! What one replica has lately seen of the network's losses.

use std::time::Duration;

/// A loss is forgotten once this many datagrams have arrived with no other. A network that loses
/// less than that holds up too few transfers to show in the p99.9.
const MEMORY_PACKETS: u32 = 50_000;
/// An outage is remembered for longer, because a busy path has no relayed copies until it has seen one.
const OUTAGE_MEMORY_PACKETS: u32 = 20 * MEMORY_PACKETS;
/// This many are hardly ever lost in a row by chance.
const OUTAGE_PACKETS_MIN: u64 = 4;
/// Parity that waits any longer gains little on the stream's repair.
const OUTAGE_MS_MAX: u8 = 50;

/// The datagrams that are missing before one that has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct Gap {
    pub(crate) packets: u64,
    /// Since the one before them arrived.
    pub(crate) time: Duration,
}

#[derive(Default)]
pub(crate) struct Losses {
    /// How many more datagrams it takes to forget the last loss, and the last outage.
    until_no_loss: u32,
    until_no_outage: u32,
    outage_ms: u8,
}

impl Losses {
    pub(crate) fn on_packet(&mut self, gap: Gap) {
        self.until_no_loss = self.until_no_loss.saturating_sub(1);
        self.until_no_outage = self.until_no_outage.saturating_sub(1);
        if gap.packets > 0 {
            self.until_no_loss = MEMORY_PACKETS;
        }
        if gap.packets >= OUTAGE_PACKETS_MIN {
            let seen_ms = gap.time.as_millis().min(OUTAGE_MS_MAX.into()) as u8;
            self.outage_ms = seen_ms.max(self.outage_ms - self.outage_ms / 4);
            self.until_no_outage = OUTAGE_MEMORY_PACKETS;
        } else if self.until_no_outage == 0 {
            self.outage_ms = 0;
        }
    }

    /// How long the outages last, which is zero if packets are lost singly. `None` if none are.
    pub(crate) fn outage_ms(&self) -> Option<u8> {
        (self.until_no_loss > 0).then_some(self.outage_ms)
    }
}
