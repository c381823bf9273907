//! What the members were told, in sixteen bytes a row and with no lock.

use std::sync::atomic::{AtomicU64, Ordering};

use kestrel_types::{Height, Outcome, Place, Refusal};
use serde::{Deserialize, Serialize};

use super::traffic::RowId;

/// The last word on a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Decided(Outcome, Place),
    Conflict,
}

/// An `Option<Verdict>` as `height:34 | index:22 | kind:8`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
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

/// Each row's verdict and the time at which it came.
pub(super) struct Answers(Vec<[AtomicU64; 2]>);

impl Answers {
    /// The memory is touched here, so that no page fault is taken for a wait.
    pub(super) fn new(rows: RowId) -> Self {
        Self((0..rows).map(|_| [0, u64::MAX].map(AtomicU64::new)).collect())
    }

    pub(super) fn set(&self, id: RowId, verdict: Verdict, at_us: u64) {
        let [packed, time] = &self.0[id as usize];
        time.store(at_us, Ordering::Relaxed);
        packed.store(Packed::from(verdict).0, Ordering::Release);
    }

    /// The rows that have a verdict.
    pub(super) fn given(&self) -> impl Iterator<Item = (RowId, Packed, u64)> {
        let row = |id| self.get(id).map(|(verdict, at_us)| (id, verdict.into(), at_us));
        (0..self.0.len() as RowId).filter_map(row)
    }

    pub(super) fn get(&self, id: RowId) -> Option<(Verdict, u64)> {
        let [packed, time] = &self.0[id as usize];
        Some((Packed(packed.load(Ordering::Acquire)).unpack()?, time.load(Ordering::Relaxed)))
    }
}
