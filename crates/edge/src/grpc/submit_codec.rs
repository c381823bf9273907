//! Counts the parts of a message of batches before it is decoded.
//!
//! An empty batch or request takes two bytes on the wire, and over fifty times that in memory.

use kestrel_api::{Problem, ProblemCode, STREAM_BATCHES_MAX, pb};
use prost::{
    Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};

use crate::decoding::decoded;

/// The number of `SubmitRequest.batches`.
const BATCHES_FIELD: u32 = 1;
/// A message may have one request, linked transfer or approver's signature for each so many of its bytes.
/// The shortest request that has a number and an operation takes this many.
const PART_BYTES_MIN: usize = 6;
/// And this many besides, so that a batch of ordinary size is told what is wrong with it.
const PARTS_FREE: usize = 2 * kestrel_types::BATCH_REQUESTS_MAX;

/// The numbers of the fields `requests` and `approval` in one kind of batch.
#[derive(Clone, Copy)]
struct BatchFields(u32, u32);

const IN_STREAM: BatchFields = BatchFields(3, 70);
const IN_CALL: BatchFields = BatchFields(2, 71);
/// The numbers of `Request.linked`, `Linked.transfers` and `Approval.signatures`.
const LINKED_FIELD: u32 = 3;
const TRANSFERS_FIELD: u32 = 1;
const SIGNATURES_FIELD: u32 = 2;

/// Decodes a message of the `Submit` stream.
pub(crate) fn decode_submit(message: &[u8]) -> Result<pb::SubmitRequest, Problem> {
    let invalid = |error: prost::DecodeError| Problem::new(ProblemCode::Invalid, error.to_string());
    decoded(|| {
        check_message(message)?;
        pb::SubmitRequest::decode(message).map_err(invalid)
    })
}

fn check_message(message: &[u8]) -> Result<(), Problem> {
    let batches = || fields(message, BATCHES_FIELD);
    if batches().count() > STREAM_BATCHES_MAX {
        let detail = format!("a message holds at most {STREAM_BATCHES_MAX} batches");
        return Err(Problem::new(ProblemCode::Invalid, detail));
    }
    check_parts(message, || batches().map(|batch| count_parts(batch, IN_STREAM)).sum())
}

/// Fails for an encoded `SubmitBatchRequest` that would take far more memory than any real one of its size.
pub(super) fn check_batch(message: &[u8]) -> Result<(), Problem> {
    decoded(|| check_parts(message, || count_parts(message, IN_CALL)))
}

fn check_parts(message: &[u8], count: impl FnOnce() -> usize) -> Result<(), Problem> {
    // Nearly all messages are too short to hold that many.
    if message.len() <= 2 * PARTS_FREE || count() <= PARTS_FREE + message.len() / PART_BYTES_MIN {
        return Ok(());
    }
    let detail = "the message holds thousands of empty requests, transfers or signatures";
    Err(Problem::new(ProblemCode::Invalid, detail))
}

fn count_parts(batch: &[u8], BatchFields(requests, approval): BatchFields) -> usize {
    let within =
        |message, outer, inner| fields(message, outer).flat_map(|it| fields(it, inner)).count();
    let requests = fields(batch, requests).map(|it| 1 + within(it, LINKED_FIELD, TRANSFERS_FIELD));
    requests.sum::<usize>() + within(batch, approval, SIGNATURES_FIELD)
}

/// The messages that have this field number. It stops at a malformed field, as decoding will.
fn fields(mut message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (field, wire_type) = decode_key(&mut message).ok()?;
            let mut value = message;
            skip_field(wire_type, field, &mut message, DecodeContext::default()).ok()?;
            if (field, wire_type) == (number, WireType::LengthDelimited) {
                let length = decode_varint(&mut value).ok()?;
                return value.get(..length as usize);
            }
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use pb::request::Operation;

    use super::*;

    /// Whether these pass in a stream's message, where they are cut into batches, and in a call.
    fn pass(requests: Vec<pb::Request>, approval: Option<pb::Approval>) -> [bool; 2] {
        let batch = |requests: &[pb::Request]| pb::Batch {
            requests: requests.into(),
            approval: approval.clone(),
            ..Default::default()
        };
        let message = pb::SubmitRequest {
            batches: requests.chunks(1000).map(batch).collect(),
            ..Default::default()
        };
        let call = pb::SubmitBatchRequest { requests, approval, ..Default::default() };
        [check_message(&message.encode_to_vec()), check_batch(&call.encode_to_vec())]
            .map(|it| it.is_ok())
    }

    fn request(operation: Operation) -> pb::Request {
        pb::Request { seq: 1, operation: Some(operation), ..Default::default() }
    }

    #[test]
    fn masses_of_empty_parts_are_refused_before_they_are_decoded() {
        assert_eq!(pass(vec![pb::Request::default(); 10_000], None), [false; 2]);
        let linked = Operation::Linked(pb::Linked { transfers: vec![Default::default(); 10_000] });
        assert_eq!(pass(vec![request(linked)], None), [false; 2]);
        let approval = pb::Approval { expires_s: 1, signatures: vec![Default::default(); 10_000] };
        assert_eq!(pass(vec![pb::Request::default()], Some(approval)), [false; 2]);
    }

    #[test]
    fn any_number_of_the_shortest_real_request_pass_and_so_does_one_batch_of_empty_ones() {
        let nothing = request(Operation::Transfer(Default::default()));
        assert_eq!(pass(vec![nothing; 300_000], None), [true; 2]);
        assert_eq!(pass(vec![pb::Request::default(); 1025], None), [true; 2]);
    }
}
