//! Keeps HPACK's dynamic table empty, on the way from the socket to `h2`.
//!
//! `h2` stores a path in that table as a slice of the buffer that it arrived in. So a hundred paths of
//! one byte keep megabytes alive for as long as the connection lasts, and no budget sees them.
//!
//! The replica therefore announces a table of size zero. A caller that has acknowledged this may no
//! longer refer to the table, and must start its next header block by emptying it (RFC 9113, section
//! 4.3.1). `h2` does not check that it does, so that instruction is put in front of every block here.

use std::io;

use bytes::{Buf, BufMut, BytesMut};

use super::frame::{
    ACK, CONTINUATION, HEAD_BYTES, HEADERS, PADDED, PREFACE_BYTES, PRIORITY, SETTINGS, broken,
};

const PRIORITY_BYTES: usize = 5;
/// A dynamic table size update to zero (RFC 7541, section 6.3).
const EMPTY_THE_TABLE: u8 = 0x20;
/// What may come before the acknowledgement, and so what the table can ever keep alive. A caller that
/// has not read the settings may send only 64 KiB of data.
const UNACKNOWLEDGED_BYTES_MAX: usize = 128 << 10;

/// Follows the frames that a caller sends.
pub(super) struct Frames {
    /// The start of a frame, up to where a header block would begin.
    head: Vec<u8>,
    /// What passes unseen before the next frame.
    rest_bytes: usize,
    /// `None` once the settings have been acknowledged.
    unacknowledged_bytes: Option<usize>,
    /// For `h2` to read.
    pub(super) output: BytesMut,
}

impl Frames {
    pub(super) fn new() -> Self {
        let (head, output) = Default::default();
        Self { head, rest_bytes: PREFACE_BYTES, unacknowledged_bytes: Some(0), output }
    }

    /// Whether the caller has acknowledged the replica's settings.
    pub(super) fn is_acknowledged(&self) -> bool {
        self.unacknowledged_bytes.is_none()
    }

    /// Passes `input` on to the output. It fails if the connection must close.
    pub(super) fn push(&mut self, mut input: &[u8]) -> io::Result<()> {
        self.unacknowledged_bytes = self.unacknowledged_bytes.map(|bytes| bytes + input.len());
        if self.unacknowledged_bytes > Some(UNACKNOWLEDGED_BYTES_MAX) {
            return Err(broken("the settings were not acknowledged"));
        }
        while !input.is_empty() {
            if self.rest_bytes == 0 {
                self.head.push(input.get_u8());
                self.pass_head_if_whole()?;
            } else {
                let (rest, next) = input.split_at(self.rest_bytes.min(input.len()));
                self.output.put_slice(rest);
                (self.rest_bytes, input) = (self.rest_bytes - rest.len(), next);
            }
        }
        Ok(())
    }

    fn pass_head_if_whole(&mut self) -> io::Result<()> {
        let Some((header, prefix)) = self.head.split_at_checked(HEAD_BYTES) else {
            return Ok(());
        };
        let (length, kind, flags) = ((&header[..3]).get_uint(3), header[3], header[4]);
        let has = |flag| usize::from(flags & flag != 0);
        let is_amended = kind == HEADERS && self.unacknowledged_bytes.is_none();
        if is_amended && prefix.len() < has(PADDED) + has(PRIORITY) * PRIORITY_BYTES {
            return Ok(());
        }
        // Headers that are allowed fit into one frame, and `h2` would buffer six before it objects.
        if kind == CONTINUATION {
            return Err(broken("the headers are too long"));
        }
        if kind == SETTINGS && flags & ACK != 0 {
            self.unacknowledged_bytes = None;
        }
        // A length that wrapped around would let `h2` see other frames than these.
        let amended_length = length + u64::from(is_amended);
        if (length as usize) < prefix.len() || amended_length >> 24 != 0 {
            return Err(broken("a frame has the wrong length"));
        }
        self.rest_bytes = length as usize - prefix.len();
        self.output.put_uint(amended_length, 3);
        self.output.put_slice(&self.head[3..]);
        self.output.extend(is_amended.then_some(EMPTY_THE_TABLE));
        self.head.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::port::frame::DATA;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    fn after_preface() -> Frames {
        let mut frames = Frames::new();
        frames.push(&[0; PREFACE_BYTES]).unwrap();
        frames.output.clear();
        frames
    }

    #[test]
    fn each_block_after_the_acknowledgement_empties_the_table_however_the_input_is_cut() {
        let lookalike = frame(DATA, 0, &frame(HEADERS, 0, b"data"));
        let same = [frame(HEADERS, 0, b"early"), frame(SETTINGS, ACK, b""), lookalike].concat();
        let blocks = |start: &[u8]| {
            let padded = [b"\x01prior", start, b"block\0"].concat();
            let plain = [frame(HEADERS, 0, &[start, b"block"].concat()), frame(HEADERS, 0, start)];
            [same.clone(), plain.concat(), frame(HEADERS, PADDED | PRIORITY, &padded)].concat()
        };
        for size in 1..30 {
            let mut frames = after_preface();
            blocks(b"").chunks(size).for_each(|piece| frames.push(piece).unwrap());
            assert_eq!(frames.output, blocks(&[EMPTY_THE_TABLE]));
        }
    }

    #[test]
    fn what_could_keep_the_table_filled_closes_the_connection() {
        let acknowledged = |rest: &[u8]| [&frame(SETTINGS, ACK, b""), rest].concat();
        for input in [
            frame(DATA, 0, &[0; UNACKNOWLEDGED_BYTES_MAX]),
            frame(CONTINUATION, 0, b""),
            acknowledged(&[frame(HEADERS, PRIORITY, b""), frame(DATA, 0, b"")].concat()),
            acknowledged(&[0xff, 0xff, 0xff, HEADERS, 0, 0, 0, 0, 1]),
        ] {
            assert!(after_preface().push(&input).is_err());
        }
    }
}
