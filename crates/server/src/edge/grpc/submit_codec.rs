//! The codec of the `Submit` stream, which counts a message's batches before it decodes them.
//!
//! An empty batch takes two bytes on the wire, and eighty times that in memory.

use bytes::Buf;
use kestrel_api::{Problem, ProblemCode, STREAM_BATCHES_MAX, pb};
use prost::encoding::{DecodeContext, decode_key, skip_field};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder},
};
use tonic_prost::{ProstDecoder, ProstEncoder};

/// The number of `SubmitRequest.batches`.
const BATCHES_FIELD: u32 = 1;

pub(super) struct SubmitCodec;

impl Codec for SubmitCodec {
    type Encode = pb::SubmitResponse;
    type Decode = pb::SubmitRequest;
    type Encoder = ProstEncoder<pb::SubmitResponse>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Decoder for SubmitCodec {
    type Item = pb::SubmitRequest;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Self::Item>, Status> {
        if count_batches(message.chunk()) > STREAM_BATCHES_MAX {
            let detail = format!("a message holds at most {STREAM_BATCHES_MAX} batches");
            return Err(Problem::new(ProblemCode::Invalid, detail).into());
        }
        ProstDecoder::default().decode(message)
    }
}

/// It stops at a malformed field, as decoding will.
fn count_batches(mut message: &[u8]) -> usize {
    let mut batches = 0;
    while !message.is_empty()
        && let Ok((field, wire_type)) = decode_key(&mut message)
        && skip_field(wire_type, field, &mut message, DecodeContext::default()).is_ok()
    {
        batches += usize::from(field == BATCHES_FIELD);
    }
    batches
}
