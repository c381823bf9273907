//! The optional parts of a [`Batch`], and how a batch is encoded.
//!
//! ```text
//! client
//! varint(timeline << 32 | key)
//! varint(flags << 20 | number of requests)
//! requests
//! each part of the annex whose flag is set, in the order of the flags
//! ```
//!
//! The first timeline and an empty annex take no room, so batches of rules 1 decode unchanged.

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess},
    ser::{self, SerializeTuple},
};

use crate::{
    Batch, ClientId, Evidence, Height, KeyId, Query, Refusal, Signature, TimelineId, Timestamp,
    codec,
};

const COUNT_BITS: u32 = 20;
const COUNT_MAX: u32 = (1 << COUNT_BITS) - 1;
const HAS_SIGNATURE: u32 = 1;
const HAS_ABSENT_THROUGH: u32 = 2;
const HAS_APPROVAL: u32 = 4;
const HAS_REPEATS: u32 = 8;
const HAS_QUERY: u32 = 16;
const HAS_ORIGINALS: u32 = 32;
const HAS_UNSETTLED: u32 = 1024;

/// What a batch may carry besides its requests.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// The signature of the batch's key. It covers no other part of the annex.
    pub signature: Option<Box<BatchSignature>>,
    /// The gateway found none of the batch's payment ids in the history through this height.
    pub absent_through: Height,
    /// The approvers' signatures, if the batch is an order of the operator's.
    pub approval: Option<Box<Approval>>,
    /// The positions of the requests that `absent_through` does not cover, since their ids may have been used.
    pub repeats: Box<[u16]>,
    /// What its gateway asks of the block. A batch with a query holds no request.
    pub query: Option<Query>,
    /// What the gateway found of the payment that each return names, by the return's position.
    pub originals: BTreeMap<u16, Evidence>,
    /// In a [copy](crate::Block::copy_without), the requests that had not settled in the original, by position.
    /// Each has its refusal, if one was recorded. It counts in no other block.
    pub unsettled: BTreeMap<u16, Option<Refusal>>,
}

/// The last second of the ledger's date in which a signature holds, counted from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry(pub u64);

/// A member's signature of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSignature {
    /// A block with a later date records nothing of the batch.
    pub expires: Expiry,
    /// Of [`Batch::signed_message`].
    pub signature: Signature,
}

/// The approvers' signatures of one order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// A block with a later date records nothing of the order.
    pub expires: Expiry,
    /// Of [`Order::message`](crate::Order::message), each by one of the operator's keys.
    pub signatures: Vec<(KeyId, Signature)>,
}

impl Expiry {
    /// Whether a block of this date is too late.
    pub fn has_passed(self, date: Timestamp) -> bool {
        date.0 / 1_000_000 > self.0
    }
}

impl Annex {
    /// Whether it has no part.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.flags() == 0
    }

    #[inline]
    fn flags(&self) -> u32 {
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        flag(self.signature.is_some(), HAS_SIGNATURE)
            | flag(self.absent_through != Height(0), HAS_ABSENT_THROUGH)
            | flag(self.approval.is_some(), HAS_APPROVAL)
            | flag(!self.repeats.is_empty(), HAS_REPEATS)
            | flag(self.query.is_some(), HAS_QUERY)
            | flag(!self.originals.is_empty(), HAS_ORIGINALS)
            | flag(!self.unsettled.is_empty(), HAS_UNSETTLED)
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { client, key, timeline, requests, annex } = self;
        let count = u32::try_from(requests.len()).ok().filter(|count| *count <= COUNT_MAX);
        let count = count.ok_or_else(|| ser::Error::custom("the batch has too many requests"))?;
        // The encoding writes no length for a tuple.
        let mut parts = to.serialize_tuple(usize::MAX)?;
        parts.serialize_element(client)?;
        parts.serialize_element(&(u128::from(timeline.0) << u32::BITS | u128::from(key.0)))?;
        parts.serialize_element(&(annex.flags() << COUNT_BITS | count))?;
        requests.iter().try_for_each(|request| parts.serialize_element(request))?;
        annex.signature.iter().try_for_each(|it| parts.serialize_element(it))?;
        if annex.absent_through != Height(0) {
            parts.serialize_element(&annex.absent_through)?;
        }
        annex.approval.iter().try_for_each(|it| parts.serialize_element(it))?;
        if !annex.repeats.is_empty() {
            parts.serialize_element(&annex.repeats)?;
        }
        annex.query.iter().try_for_each(|it| parts.serialize_element(it))?;
        if !annex.originals.is_empty() {
            parts.serialize_element(&annex.originals)?;
        }
        if !annex.unsettled.is_empty() {
            parts.serialize_element(&annex.unsettled)?;
        }
        parts.end()
    }
}

impl Batch {
    /// Whether its annex has at most a signature, so that its encoding can be [extended](Self::with_absent_through).
    pub fn has_plain_annex(&self) -> bool {
        self.annex.flags() & !HAS_SIGNATURE == 0
    }

    /// Sets [`Annex::absent_through`] in an encoded batch, without reading its requests. `None` unless it
    /// [has a plain annex](Self::has_plain_annex).
    pub fn with_absent_through(encoded: &[u8], height: Height) -> Option<Vec<u8>> {
        let ((client, packed, counted), rest) =
            codec::decode_prefix::<(ClientId, u128, u32)>(encoded).ok()?;
        (counted >> COUNT_BITS & !HAS_SIGNATURE == 0).then_some(())?;
        if height == Height(0) {
            return Some(encoded.to_vec());
        }
        let head = (client, packed, counted | HAS_ABSENT_THROUGH << COUNT_BITS);
        let mut bytes = Vec::with_capacity(codec::encoded_len(&(head, height)) + rest.len());
        codec::encode_into(&head, &mut bytes);
        bytes.extend_from_slice(rest);
        codec::encode_into(&height, &mut bytes);
        Some(bytes)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(usize::MAX, BatchVisitor)
    }
}

struct BatchVisitor;

impl<'de> de::Visitor<'de> for BatchVisitor {
    type Value = Batch;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a batch")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Batch, A::Error> {
        let (mut batch, flags, count) = Batch::begin(next(&mut parts)?)?;
        batch.requests.reserve_exact(count.min(crate::BATCH_REQUESTS_MAX));
        for _ in 0..count {
            batch.requests.push(next(&mut parts)?);
        }
        batch.annex = AnnexVisitor(flags).visit_seq(parts)?;
        Ok(batch)
    }
}

impl Batch {
    /// The batch that begins so, with no requests and no annex yet. Then its flags, and its number of requests.
    #[inline]
    fn begin<E: de::Error>(
        (client, packed, counted): (ClientId, u128, u32),
    ) -> Result<(Self, u32, usize), E> {
        let timeline = u64::try_from(packed >> u32::BITS).map_err(E::custom)?;
        let (key, timeline) = (KeyId(packed as u32), TimelineId(timeline));
        let batch = Self { client, key, timeline, requests: Vec::new(), annex: Annex::default() };
        Ok((batch, counted >> COUNT_BITS, (counted & COUNT_MAX) as usize))
    }

    /// Takes a batch from the front of `bytes`, but leaves its requests, with their number, for `take_requests`.
    #[inline(always)]
    pub(crate) fn decode_around<'a>(
        bytes: &mut &'a [u8],
        take_requests: impl FnOnce(&mut Self, usize, &mut &'a [u8]) -> Option<()>,
    ) -> Option<Self> {
        let (mut batch, flags, count) =
            Self::begin::<postcard::Error>(codec::take(bytes).ok()?).ok()?;
        take_requests(&mut batch, count, bytes)?;
        if flags & !(HAS_SIGNATURE | HAS_ABSENT_THROUGH) != 0 {
            let mut rest = postcard::Deserializer::from_bytes(bytes);
            batch.annex = rest.deserialize_tuple(usize::MAX, AnnexVisitor(flags)).ok()?;
            *bytes = rest.finalize().ok()?;
            return Some(batch);
        }
        // The usual parts are read [directly](crate::direct).
        if flags & HAS_SIGNATURE != 0 {
            let expires = Expiry(codec::take_number(bytes)?);
            let signature = match bytes.split_first_chunk::<65>() {
                // Its length comes first.
                Some(([64, signature @ ..], rest)) => {
                    *bytes = rest;
                    Signature::from_bytes(signature)
                }
                _ => codec::take(bytes).ok()?,
            };
            batch.annex.signature = Some(Box::new(BatchSignature { expires, signature }));
        }
        if flags & HAS_ABSENT_THROUGH != 0 {
            batch.annex.absent_through = Height(codec::take_number(bytes).filter(|it| *it > 0)?);
        }
        Some(batch)
    }
}

/// Reads the parts that these flags name.
struct AnnexVisitor(u32);

impl<'de> de::Visitor<'de> for AnnexVisitor {
    type Value = Annex;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an annex")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Annex, A::Error> {
        let has = |flag| self.0 & flag != 0;
        let annex = Annex {
            signature: has(HAS_SIGNATURE).then(|| next(&mut parts)).transpose()?,
            absent_through: if has(HAS_ABSENT_THROUGH) { next(&mut parts)? } else { Height(0) },
            approval: has(HAS_APPROVAL).then(|| next(&mut parts)).transpose()?,
            repeats: if has(HAS_REPEATS) { next(&mut parts)? } else { Box::default() },
            query: has(HAS_QUERY).then(|| next(&mut parts)).transpose()?,
            originals: if has(HAS_ORIGINALS) { next(&mut parts)? } else { BTreeMap::new() },
            unsettled: if has(HAS_UNSETTLED) { next(&mut parts)? } else { BTreeMap::new() },
        };
        if annex.flags() != self.0 {
            return Err(de::Error::custom("the annex has an unknown part"));
        }
        Ok(annex)
    }
}

#[inline]
fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| de::Error::custom("the batch ends early"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HoldId, MemberId, Operation, Request, Seq};

    const CLIENT: ClientId = ClientId { member: MemberId(3), number: 4 };

    fn batch(annex: Annex) -> Batch {
        let requests = vec![Request { seq: Seq(6), operation: Operation::Release(HoldId(7)) }];
        Batch { client: CLIENT, key: KeyId(5), timeline: TimelineId(0), requests, annex }
    }

    #[test]
    fn a_batch_with_no_annex_has_the_bytes_of_rules_1() {
        let plain = batch(Annex::default());
        assert_eq!(codec::encode(&plain), codec::encode(&(CLIENT, plain.key, &plain.requests)));
    }

    #[test]
    fn every_set_of_parts_survives_and_an_unknown_part_is_malformed() {
        let (expires, signature) = (Expiry(1_800_000_000), Signature::from_bytes(&[9; 64]));
        let absent = Evidence::Absent(crate::PaymentStage::Offered);
        for flags in 0..128 {
            let signatures = vec![(KeyId(2), signature)];
            let sent = batch(Annex {
                signature: (flags & 1 != 0).then(|| BatchSignature { expires, signature }.into()),
                absent_through: Height(flags & 2),
                approval: (flags & 4 != 0).then(|| Approval { expires, signatures }.into()),
                repeats: vec![0; flags as usize / 8 % 2].into(),
                query: (flags & 16 != 0).then_some(Query::Seal { at_least: Height(9) }),
                originals: (flags & 32 != 0).then_some((0, absent)).into_iter().collect(),
                unsettled: (flags & 64 != 0).then_some((0, None)).into_iter().collect(),
            });
            for height in [0, 1, 1 << 40].map(Height) {
                let searched = batch(Annex { absent_through: height, ..sent.annex.clone() });
                let expected = (flags < 2).then(|| codec::encode(&searched));
                assert_eq!(Batch::with_absent_through(&codec::encode(&sent), height), expected);
            }
            assert_eq!(sent.has_plain_annex(), flags < 2);
            assert_eq!(codec::decode(&codec::encode(&sent)), Ok(sent));
        }
        let unknown = codec::encode(&(CLIENT, 5u32, 1u32 << 11 << COUNT_BITS));
        assert!(codec::decode::<Batch>(&unknown).is_err());
    }
}
