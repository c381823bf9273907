//! The caller's side of gRPC over HTTP/2 (RFC 9113), with no IO and no tasks.
//!
//! It keeps the rules of flow control both ways. It decodes no header, so it does not learn why a call ended.

use std::mem;

use bytes::{Buf, BufMut};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const FRAME_BYTES_MAX: usize = 16 << 10;
/// A flag that says whether a gRPC message is compressed, and its length.
const MESSAGE_HEADER_BYTES: usize = 5;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;

const END_STREAM: u8 = 0x1;
const ACK: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;

const SETTINGS_INITIAL_WINDOW_SIZE: u16 = 4;
const CANCEL: u32 = 8;
/// HPACK: empty the dynamic table, `:method: POST` and `:scheme: https`.
const HEAD_START: [u8; 3] = [0x20, 0x83, 0x87];

const FIRST_WINDOW_BYTES: u32 = 65_535;
/// For the connection and for each stream. A window is refilled once a quarter of it is used.
const WINDOW_BYTES: u32 = 4 << 20;

/// Names a call on its connection.
pub(super) type StreamId = u32;

/// What the replica did on one call.
#[derive(Debug, PartialEq)]
pub(super) enum Incoming<'a> {
    Accepted,
    Message(&'a [u8]),
    Ended,
}

/// Bytes that break the protocol.
#[derive(Debug, PartialEq)]
pub(super) struct Malformed;

#[derive(Default)]
struct Stream {
    id: StreamId,
    /// It is below zero if the replica has lowered its initial window since.
    send_window: i64,
    /// Messages that wait for a window.
    unsent: Vec<u8>,
    /// Whether the request ends with those.
    is_closing: bool,
    /// The start of a message.
    partial: Vec<u8>,
    unacknowledged_bytes: u32,
}

/// One connection.
pub(super) struct Http2 {
    /// To be written to the replica.
    pub(super) output: Vec<u8>,
    /// The start of a frame.
    partial: Vec<u8>,
    streams: Vec<Stream>,
    next_id: StreamId,
    send_window: i64,
    initial_send_window: i64,
    unacknowledged_bytes: u32,
}

impl Http2 {
    pub(super) fn new() -> Self {
        let mut output = PREFACE.to_vec();
        let setting =
            [&SETTINGS_INITIAL_WINDOW_SIZE.to_be_bytes()[..], &WINDOW_BYTES.to_be_bytes()];
        frame(&mut output, SETTINGS, 0, 0, &setting.concat());
        frame(&mut output, WINDOW_UPDATE, 0, 0, &(WINDOW_BYTES - FIRST_WINDOW_BYTES).to_be_bytes());
        Self {
            output,
            partial: Vec::new(),
            streams: Vec::new(),
            next_id: 1,
            send_window: FIRST_WINDOW_BYTES.into(),
            initial_send_window: FIRST_WINDOW_BYTES.into(),
            unacknowledged_bytes: 0,
        }
    }

    /// Starts a call.
    pub(super) fn open(&mut self, path: &str, metadata: &[(&str, &str)]) -> StreamId {
        let fixed = [
            (":path", path),
            (":authority", "kestrel"),
            ("content-type", "application/grpc"),
            ("te", "trailers"),
        ];
        let mut head = HEAD_START.to_vec();
        for (name, value) in fixed.iter().chain(metadata) {
            head.push(0);
            [name, value].into_iter().for_each(|text| put_string(&mut head, text));
        }
        let id = self.next_id;
        self.next_id += 2;
        frame(&mut self.output, HEADERS, END_HEADERS, id, &head);
        self.streams.push(Stream {
            id,
            send_window: self.initial_send_window,
            ..Stream::default()
        });
        id
    }

    /// Sends a message, as soon as the windows allow. A call that has ended takes none.
    pub(super) fn send(&mut self, id: StreamId, message: &impl prost::Message, is_last: bool) {
        let Some(stream) = self.streams.iter_mut().find(|it| it.id == id) else { return };
        let start = stream.unsent.len() + MESSAGE_HEADER_BYTES;
        stream.unsent.resize(start, 0);
        message.encode_raw(&mut stream.unsent);
        let length = (stream.unsent.len() - start) as u32;
        stream.unsent[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
        stream.is_closing = is_last;
        self.send_what_fits();
    }

    /// Nothing more is heard of the call.
    pub(super) fn cancel(&mut self, id: StreamId) {
        if self.streams.extract_if(.., |it| it.id == id).next().is_some() {
            frame(&mut self.output, RST_STREAM, 0, id, &CANCEL.to_be_bytes());
        }
    }

    fn send_what_fits(&mut self) {
        for stream in &mut self.streams {
            let fitting = stream.send_window.min(self.send_window).max(0) as usize;
            let (length, mut left) = (fitting.min(stream.unsent.len()), stream.unsent.len());
            for chunk in stream.unsent[..length].chunks(FRAME_BYTES_MAX) {
                left -= chunk.len();
                let flags = if stream.is_closing && left == 0 { END_STREAM } else { 0 };
                frame(&mut self.output, DATA, flags, stream.id, chunk);
            }
            stream.unsent.drain(..length);
            stream.send_window -= length as i64;
            self.send_window -= length as i64;
        }
    }

    /// Takes the next bytes from the replica.
    pub(super) fn receive(
        &mut self,
        bytes: &[u8],
        hear: &mut impl FnMut(StreamId, Incoming<'_>),
    ) -> Result<(), Malformed> {
        let (mut partial, mut result) = (mem::take(&mut self.partial), Ok(()));
        let length = |mut header: &[u8]| header.get_uint(3) as usize;
        split(&mut partial, bytes, FRAME_HEADER_BYTES, length, |header, payload| {
            let id = (&header[5..]).get_u32();
            if self.on_frame((header[3], header[4], id), payload, hear).is_none() {
                result = Err(Malformed);
            }
        });
        self.partial = partial;
        result
    }

    fn on_frame(
        &mut self,
        (kind, flags, id): (u8, u8, StreamId),
        mut payload: &[u8],
        hear: &mut impl FnMut(StreamId, Incoming<'_>),
    ) -> Option<()> {
        let stream = self.streams.iter_mut().find(|it| it.id == id);
        let ends = kind == RST_STREAM || matches!(kind, DATA | HEADERS) && flags & END_STREAM != 0;
        let ends = ends && stream.is_some();
        match kind {
            DATA => {
                let bytes = payload.len() as u32;
                acknowledge(&mut self.output, 0, &mut self.unacknowledged_bytes, bytes);
                let Some(stream) = stream else { return Some(()) };
                acknowledge(&mut self.output, id, &mut stream.unacknowledged_bytes, bytes);
                if flags & PADDED != 0 {
                    let padding = payload.try_get_u8().ok()?.into();
                    payload = &payload[..payload.len().checked_sub(padding)?];
                }
                let length = |header: &[u8]| (&header[1..]).get_u32() as usize;
                split(&mut stream.partial, payload, MESSAGE_HEADER_BYTES, length, |_, message| {
                    hear(id, Incoming::Message(message));
                });
            }
            HEADERS if stream.is_some() && !ends => hear(id, Incoming::Accepted),
            SETTINGS if flags & ACK == 0 => {
                while !payload.is_empty() {
                    let (name, value) = (payload.try_get_u16().ok()?, payload.try_get_u32().ok()?);
                    if name == SETTINGS_INITIAL_WINDOW_SIZE {
                        let rise = i64::from(value) - self.initial_send_window;
                        self.initial_send_window += rise;
                        self.streams.iter_mut().for_each(|it| it.send_window += rise);
                    }
                }
                frame(&mut self.output, SETTINGS, ACK, 0, &[]);
                self.send_what_fits();
            }
            PING if flags & ACK == 0 => frame(&mut self.output, PING, ACK, 0, payload),
            WINDOW_UPDATE => {
                let rise = i64::from(payload.try_get_u32().ok()?);
                match stream {
                    Some(stream) => stream.send_window += rise,
                    None if id == 0 => self.send_window += rise,
                    None => {}
                }
                self.send_what_fits();
            }
            // After a GOAWAY the open calls go on, until the replica ends them or closes the connection.
            _ => {}
        }
        if ends {
            self.streams.retain(|it| it.id != id);
            hear(id, Incoming::Ended);
        }
        Some(())
    }
}

fn frame(output: &mut Vec<u8>, kind: u8, flags: u8, id: StreamId, payload: &[u8]) {
    output.put_uint(payload.len() as u64, 3);
    output.extend([kind, flags]);
    output.put_u32(id);
    output.put_slice(payload);
}

fn acknowledge(output: &mut Vec<u8>, id: StreamId, unacknowledged_bytes: &mut u32, bytes: u32) {
    *unacknowledged_bytes += bytes;
    if *unacknowledged_bytes > WINDOW_BYTES / 4 {
        frame(output, WINDOW_UPDATE, 0, id, &mem::take(unacknowledged_bytes).to_be_bytes());
    }
}

/// A string of HPACK with no Huffman code. Its length has a prefix of seven bits, and then goes on as a varint.
fn put_string(head: &mut Vec<u8>, text: &str) {
    const PREFIX_MAX: usize = 127;
    head.push(text.len().min(PREFIX_MAX) as u8);
    if let Some(rest) = text.len().checked_sub(PREFIX_MAX) {
        prost::encoding::encode_varint(rest as u64, head);
    }
    head.put_slice(text.as_bytes());
}

/// Gives `each` the header and the payload of every whole item in `partial` and `bytes`, and keeps the rest in
/// `partial`. It copies nothing while items arrive whole.
fn split(
    partial: &mut Vec<u8>,
    bytes: &[u8],
    header_bytes: usize,
    payload_bytes: impl Fn(&[u8]) -> usize,
    mut each: impl FnMut(&[u8], &[u8]),
) {
    let mut used_of = |all: &[u8]| {
        let mut rest = all;
        while let Some((header, after)) = rest.split_at_checked(header_bytes)
            && let Some((payload, next)) = after.split_at_checked(payload_bytes(header))
        {
            each(header, payload);
            rest = next;
        }
        all.len() - rest.len()
    };
    if partial.is_empty() {
        partial.extend_from_slice(&bytes[used_of(bytes)..]);
    } else {
        partial.extend_from_slice(bytes);
        let used = used_of(partial);
        partial.drain(..used);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frames(list: &[(u8, u8, StreamId, &[u8])]) -> Vec<u8> {
        let mut bytes = Vec::new();
        list.iter()
            .for_each(|&(kind, flags, id, payload)| frame(&mut bytes, kind, flags, id, payload));
        bytes
    }

    /// The bytes of data in the output, which is then empty.
    fn data_sent(http: &mut Http2) -> usize {
        let (output, mut sent) = (mem::take(&mut http.output), 0);
        let length = |mut header: &[u8]| header.get_uint(3) as usize;
        split(&mut Vec::new(), &output, FRAME_HEADER_BYTES, length, |header, payload| {
            assert!(payload.len() <= FRAME_BYTES_MAX);
            sent += if header[3] == DATA { payload.len() } else { 0 };
        });
        sent
    }

    #[test]
    fn messages_arrive_whole_however_the_bytes_are_cut_and_none_after_a_cancel() {
        let input = frames(&[
            (HEADERS, END_HEADERS, 1, b"\x88"),
            (DATA, 0, 1, b"\0\0\0\0\x02ab\0\0\0"),
            (DATA, 0, 3, b"\0\0\0\0\x01x"),
            (DATA, PADDED, 1, b"\x02\0\x01c\0\0"),
            (HEADERS, END_HEADERS | END_STREAM, 1, b""),
            (RST_STREAM, 0, 1, b"\0\0\0\0"),
        ]);
        let expected = [
            Incoming::Accepted,
            Incoming::Message(b"ab"),
            Incoming::Message(b"c"),
            Incoming::Ended,
        ];
        for size in 1..=input.len() {
            let (mut http, mut expected) = (Http2::new(), expected.iter());
            let [kept, cancelled] = [(); 2].map(|()| http.open("/", &[]));
            http.cancel(cancelled);
            let mut hear = |id, incoming: Incoming<'_>| {
                assert_eq!((id, Some(&incoming)), (kept, expected.next()))
            };
            input.chunks(size).for_each(|piece| http.receive(piece, &mut hear).unwrap());
            assert_eq!(expected.next(), None);
        }
    }

    #[test]
    fn no_more_is_sent_than_both_windows_allow() {
        let mut http = Http2::new();
        let id = http.open("/", &[]);
        http.output.clear();
        http.send(id, &vec![7_u8; 200_000], false);
        assert_eq!(data_sent(&mut http), 65_535);
        let mut after = |kind, id, payload: &[u8]| {
            http.receive(&frames(&[(kind, 0, id, payload)]), &mut |_, _| {}).unwrap();
            data_sent(&mut http)
        };
        assert_eq!(after(WINDOW_UPDATE, id, &100_u32.to_be_bytes()), 0);
        assert_eq!(after(WINDOW_UPDATE, 0, &1_000_000_u32.to_be_bytes()), 100);
        assert_eq!(after(SETTINGS, 0, &[0, 4, 0, 16, 0, 0]), 200_009 - 65_635);
    }
}
