//! The layout of HTTP/2's frames (RFC 9113, sections 4.1 and 6).

use std::io;

use bytes::{Buf, BufMut};

pub(super) const PREFACE_BYTES: usize = 24;
pub(super) const HEAD_BYTES: usize = 9;
/// What every endpoint accepts. The replica announces no more.
pub(super) const PAYLOAD_BYTES_MAX: usize = 16 << 10;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
pub(super) const RST_STREAM: u8 = 3;
pub(super) const SETTINGS: u8 = 4;
pub(super) const WINDOW_UPDATE: u8 = 8;
pub(super) const CONTINUATION: u8 = 9;

pub(super) const END_STREAM: u8 = 0x1;
pub(super) const ACK: u8 = 0x1;
pub(super) const PADDED: u8 = 0x8;
pub(super) const PRIORITY: u8 = 0x20;

/// A stream's id has a bit that must be ignored.
const RESERVED_BIT: u32 = 1 << 31;

/// What every frame begins with.
#[derive(Clone, Copy)]
pub(super) struct Head {
    /// Of the payload.
    pub(super) length: usize,
    pub(super) kind: u8,
    pub(super) flags: u8,
    pub(super) stream: u32,
}

impl Head {
    /// `None` if `bytes` are too few.
    pub(super) fn parse(bytes: &[u8]) -> Option<Self> {
        let mut head = bytes.get(..HEAD_BYTES)?;
        let (length, kind, flags) = (head.get_uint(3) as usize, head.get_u8(), head.get_u8());
        Some(Self { length, kind, flags, stream: head.get_u32() & !RESERVED_BIT })
    }

    pub(super) fn bytes(self) -> [u8; HEAD_BYTES] {
        let mut bytes = [0; HEAD_BYTES];
        let mut space = &mut bytes[..];
        space.put_uint(self.length as u64, 3);
        space.put_slice(&[self.kind, self.flags]);
        space.put_u32(self.stream);
        bytes
    }

    pub(super) fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub(super) fn ends_stream(self) -> bool {
        matches!(self.kind, DATA | HEADERS) && self.has(END_STREAM)
    }
}

/// The data in a DATA frame, unless its padding is longer than the frame.
pub(super) fn unpadded(head: Head, payload: &[u8]) -> Option<&[u8]> {
    if !head.has(PADDED) {
        return Some(payload);
    }
    let (padding_bytes, rest) = payload.split_first()?;
    rest.get(..rest.len().checked_sub((*padding_bytes).into())?)
}

pub(super) fn window_update(stream: u32, increment: u32) -> Vec<u8> {
    let head = Head { length: size_of::<u32>(), kind: WINDOW_UPDATE, flags: 0, stream };
    [&head.bytes()[..], &increment.to_be_bytes()].concat()
}

/// An error of the caller's that closes its connection.
pub(super) fn broken(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
