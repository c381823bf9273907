//! What the members were told, in the form in which it travels to the audit.

use kestrel_types::{Height, MemberId, OfferEnd, Outcome, Place, Refusal, codec};
use serde::{Deserialize, Serialize};

use super::traffic::RowId;

/// One thing that a member is told of a row. A transfer has only the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Step {
    /// The sender has its answer.
    Answer,
    /// The payee has the offer's event.
    Notice,
    /// The payee has the answer to its acceptance or rejection.
    Reaction,
    /// The payer has the event of the offer's end.
    PayersEnd,
    /// So has the payee, if it is another member.
    PayeesEnd,
}

impl Step {
    pub(super) const ALL: [Self; 5] =
        [Self::Answer, Self::Notice, Self::Reaction, Self::PayersEnd, Self::PayeesEnd];

    pub(super) fn is_event(self) -> bool {
        !matches!(self, Self::Answer | Self::Reaction)
    }
}

/// The last word on a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Decided(Outcome, Place),
    Conflict,
}

impl Verdict {
    /// The event of an offer's end is kept as the answer that an acceptance would get.
    pub(super) fn of_end(end: OfferEnd, place: Place) -> Self {
        Self::Decided(end.outcome_of(OfferEnd::Accepted), place)
    }

    pub(super) fn place(self) -> Option<Place> {
        let Self::Decided(_, place) = self else { return None };
        Some(place)
    }
}

/// An `Option<Verdict>` as `height:34 | index:22 | kind:8`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Packed(u64);

const CONFLICT: u64 = 1;
const SETTLED: u64 = 2;
const FIRST_REFUSAL: u64 = 3;
const INDEX_LIMIT: u32 = 1 << 22;

impl From<Verdict> for Packed {
    fn from(verdict: Verdict) -> Self {
        let Verdict::Decided(outcome, Place { height, index }) = verdict else {
            return Self(CONFLICT);
        };
        assert!(height.0 < 1 << 34 && index < INDEX_LIMIT, "no run reaches {verdict:?}");
        let kind = match outcome {
            Outcome::Settled => SETTLED,
            Outcome::Refused(refusal) => FIRST_REFUSAL + refusal as u64,
        };
        Self(height.0 << 30 | u64::from(index) << 8 | kind)
    }
}

impl Packed {
    pub(super) const NONE: Self = Self(0);

    pub(super) fn unpack(self) -> Option<Verdict> {
        let place =
            Place { height: Height(self.0 >> 30), index: (self.0 >> 8) as u32 % INDEX_LIMIT };
        let outcome = match self.0 & 0xff {
            0 => return None,
            CONFLICT => return Some(Verdict::Conflict),
            SETTLED => Outcome::Settled,
            kind => Outcome::Refused(Refusal::ALL[(kind - FIRST_REFUSAL) as usize]),
        };
        Some(Verdict::Decided(outcome, place))
    }
}

/// One answer or event.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Told {
    pub(super) member: MemberId,
    /// Of several rows that make the same offer, all steps but the answer name the first.
    pub(super) row: RowId,
    pub(super) step: Step,
    pub(super) verdict: Packed,
    pub(super) at_us: u64,
    /// Whether an event describes the payment as it was sent.
    pub(super) is_intact: bool,
}

/// Many of them, in about 18 bytes each. Those of one member are in the order of their arrival.
#[derive(Serialize, Deserialize)]
pub(super) struct Bundle {
    /// No place in it is higher.
    pub(super) height: Height,
    bytes: bytes::Bytes,
}

impl Bundle {
    pub(super) fn new(told: &[Told]) -> Self {
        let heights = told.iter().filter_map(|it| Some(it.verdict.unpack()?.place()?.height));
        let bytes = codec::encode(told).into_boxed_slice().into();
        Self { height: heights.max().unwrap_or_default(), bytes }
    }

    pub(super) fn open(&self) -> Vec<Told> {
        codec::decode(&self.bytes).expect("this program encoded it")
    }
}
