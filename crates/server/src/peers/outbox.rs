//! What waits to be written to one link.

use std::mem;

use kestrel_replica::{ENVELOPE_BYTES_MAX, Envelope};
use kestrel_types::codec;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::wire;

/// Once this much waits, more is dropped: the protocol repeats whatever matters. It holds the
/// retained blocks that Raft may send at once, so a peer that keeps up loses nothing.
pub(super) const QUEUED_BYTES_MAX: usize = 48 << 20;

/// Frames end to end, so that all that gathered during one write goes out in the next.
#[derive(Default)]
pub(super) struct Outbox {
    /// `None` while the link is down: a dead peer costs no memory.
    frames: Mutex<Option<Vec<u8>>>,
    filled: Notify,
}

impl Outbox {
    /// Queues the envelope, or returns false if it was dropped for lack of room.
    pub(super) fn put(&self, envelope: &Envelope) -> bool {
        let mut guard = self.frames.lock();
        let Some(frames) = &mut *guard else { return true };
        let before = frames.len();
        if before >= QUEUED_BYTES_MAX {
            return false;
        }
        wire::put_frame(frames, |frames| codec::encode_into(envelope, frames));
        assert!(frames.len() - before <= ENVELOPE_BYTES_MAX, "no peer would take this envelope");
        drop(guard);
        if before == 0 {
            self.filled.notify_one();
        }
        true
    }

    /// Waits for frames, and takes them all.
    pub(super) async fn take(&self) -> Vec<u8> {
        loop {
            let frames = self.frames.lock().as_mut().map(mem::take).unwrap_or_default();
            if !frames.is_empty() {
                return frames;
            }
            self.filled.notified().await;
        }
    }

    pub(super) fn open(&self) {
        *self.frames.lock() = Some(Vec::new());
    }

    pub(super) fn close(&self) {
        *self.frames.lock() = None;
    }

    /// `None` while the link is down.
    pub(super) fn queued_bytes(&self) -> Option<usize> {
        self.frames.lock().as_ref().map(Vec::len)
    }
}
