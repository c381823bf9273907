//! How much of the caller's window a hot stream draws from `h2` at a time.
//!
//! Each draw costs as much as several messages. But the caller takes unused credit for open window, and need not return
//! any while it sees some open. So a draw is a small part of the window, and an idle stream keeps none once `h2` runs short.

use bytes::Buf;

use super::frame::{self, Head};

/// What every window begins with.
const INITIAL_WINDOW_BYTES: usize = 65_535;
const WINDOW_PER_CREDIT: usize = 16;
const CREDIT_BYTES_MIN: usize = 4 << 10;
pub(super) const CREDIT_BYTES_MAX: usize = 64 << 10;
/// `h2` sets a byte aside for each stream that waits for room, so it may be stuck before the window is all spent.
const SHORT_BYTES: usize = 2 << 10;
const SETTING_BYTES: usize = 6;
const INITIAL_WINDOW_SIZE: u16 = 4;

/// What a caller has shown of the sizes of its windows.
pub(super) struct CallersWindows {
    stream_bytes: usize,
    /// Nothing announces the connection's window, but it is no smaller than its last update.
    connection_bytes: usize,
    /// What `h2` has left of the connection's window.
    h2_bytes: usize,
}

impl Default for CallersWindows {
    fn default() -> Self {
        let bytes = INITIAL_WINDOW_BYTES;
        Self { stream_bytes: bytes, connection_bytes: bytes, h2_bytes: bytes }
    }
}

impl CallersWindows {
    /// Whether the frame is a short one that tells of them.
    pub(super) fn is_told_by(head: Head) -> bool {
        matches!(head.kind, frame::SETTINGS | frame::WINDOW_UPDATE)
            && head.stream == 0
            && head.length <= 16 * SETTING_BYTES
    }

    /// Takes any frame, with its payload if [that tells anything](Self::is_told_by). `h2` checks whether it is sound.
    pub(super) fn note(&mut self, head: Head, mut payload: &[u8]) {
        match head.kind {
            // The smallest credit suits any window.
            frame::SETTINGS if !Self::is_told_by(head) => self.stream_bytes = 0,
            frame::SETTINGS => {
                for mut setting in payload.chunks_exact(SETTING_BYTES) {
                    if setting.get_u16() == INITIAL_WINDOW_SIZE {
                        self.stream_bytes = setting.get_u32() as usize;
                    }
                }
            }
            frame::WINDOW_UPDATE if Self::is_told_by(head) => {
                self.connection_bytes = (payload.try_get_u32().unwrap_or(0) << 1 >> 1) as usize;
                self.add(self.connection_bytes);
            }
            _ => {}
        }
    }

    /// `h2` has been given more of the connection's window.
    pub(super) fn add(&mut self, bytes: usize) {
        self.h2_bytes += bytes;
    }

    /// `h2` has written a DATA frame.
    pub(super) fn spend(&mut self, bytes: usize) {
        self.h2_bytes = self.h2_bytes.saturating_sub(bytes);
    }

    /// Whether `h2` may have to wait for the connection's window, even after this `refund`.
    pub(super) fn is_h2_short(&self, refund: usize) -> bool {
        self.h2_bytes + refund < SHORT_BYTES
    }

    /// The least that a stream draws.
    pub(super) fn credit_bytes(&self) -> usize {
        let window = self.stream_bytes.min(self.connection_bytes);
        (window / WINDOW_PER_CREDIT).clamp(CREDIT_BYTES_MIN, CREDIT_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_follows_the_smaller_window() {
        let mut windows = CallersWindows::default();
        let setting = |id: u16, value: u32| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat();
        let update = |bytes: u32| bytes.to_be_bytes().to_vec();
        for (kind, stream, payload, credit_kib) in [
            (frame::SETTINGS, 0, [setting(4, 2 << 20), setting(3, 9)].concat(), 4),
            (frame::WINDOW_UPDATE, 0, update(8 << 20), 64),
            (frame::WINDOW_UPDATE, 1, update(1), 64),
            (frame::WINDOW_UPDATE, 0, update(1 << 31 | 512 << 10), 32),
            (frame::SETTINGS, 0, setting(4, 128 << 10), 8),
            (frame::SETTINGS, 0, setting(4, 2 << 20).repeat(17), 4),
        ] {
            windows.note(Head { length: payload.len(), kind, flags: 0, stream }, &payload);
            assert_eq!(windows.credit_bytes(), credit_kib << 10);
        }
    }
}
