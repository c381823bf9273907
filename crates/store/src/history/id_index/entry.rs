//! One row of the index: that some block in a *span* of heights mentions an id.
//!
//! ```text
//! 46 bits    the id's hash in the segments' indexes, permuted by the history's secret
//! 18 bits    the number of the span, which wraps
//! ```
//!
//! The secret keeps a member from choosing ids that crowd one slice. A span is as long as the longest segment, so an
//! offer and its end mostly share an entry.

use std::ops::RangeInclusive;

use kestrel_types::Height;

use crate::history::{
    HistoryOptions, Salt,
    index::mentions::{BLOCKS_MAX, Posting, mix},
};

const SPAN_BITS: u32 = 18;
const SPAN_MASK: u64 = (1 << SPAN_BITS) - 1;

/// An id's hash, as the least entry that the id can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::history) struct Key(pub(super) u64);

impl Key {
    #[inline]
    pub(super) fn of_entry(entry: u64) -> Self {
        Self(entry & !SPAN_MASK)
    }

    pub(super) fn last_entry(self) -> u64 {
        self.0 | SPAN_MASK
    }

    /// Which of so many equal parts of its slice it lies in, if the slice's keys share `depth` bits.
    #[inline]
    pub(super) fn share_of(self, depth: u32, parts: usize) -> usize {
        ((u128::from(self.0 << depth) * parts as u128) >> 64) as usize
    }

    /// A hash that does not depend on the slice, although the keys of a slice begin alike.
    #[inline]
    pub(super) fn spread(self) -> u64 {
        mix(self.0 >> SPAN_BITS).wrapping_mul(0xd6e8_feb8_6659_fd93)
    }
}

/// How entries are made. Files of another layout are of no use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Layout {
    pub(super) secret: u64,
    /// A span has two to this power of heights.
    span_log: u32,
}

impl Layout {
    pub(super) fn new(salt: Salt, options: &HistoryOptions) -> Self {
        let secret = blake3::derive_key("kestrel index of payment ids", &salt.0);
        let span_log = options.segment_blocks_max.clamp(1, BLOCKS_MAX).ilog2();
        Self { secret: u64::from_le_bytes(secret.as_chunks().0[0]), span_log }
    }

    /// Each step can be undone, so different hashes keep different keys.
    #[inline]
    pub(super) fn key(self, posting: Posting) -> Key {
        let round = |key: u64, secret: u64| {
            let key = (key ^ secret & !SPAN_MASK).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            key ^ key >> 23 & !SPAN_MASK
        };
        Key(round(round(posting.hash() << SPAN_BITS, self.secret), self.secret.rotate_left(32)))
    }

    #[inline]
    pub(super) fn entry(self, key: Key, height: Height) -> u64 {
        key.0 | height.0 >> self.span_log & SPAN_MASK
    }

    /// Whether the entry has any [span](Self::spans) among these heights.
    #[inline]
    pub(super) fn can_stand_for(self, entry: u64, heights: &RangeInclusive<u64>) -> bool {
        let [first, last] = [heights.start(), heights.end()].map(|it| it >> self.span_log);
        !heights.is_empty() && entry.wrapping_sub(first) & SPAN_MASK <= last - first
    }

    /// Every part of `heights` that the entry can stand for, lowest first.
    #[inline]
    pub(super) fn spans(
        self,
        entry: u64,
        heights: &RangeInclusive<u64>,
    ) -> impl Iterator<Item = RangeInclusive<u64>> + use<> {
        let (first, last, log) = (*heights.start(), *heights.end(), self.span_log);
        let lowest = (first >> log) + (entry.wrapping_sub(first >> log) & SPAN_MASK);
        std::iter::successors(Some(lowest), |span| span.checked_add(SPAN_MASK + 1))
            .take_while(move |span| first <= last && *span <= last >> log)
            .map(move |span| first.max(span << log)..=last.min(span << log | ((1 << log) - 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_stands_for_its_height_however_often_the_spans_have_wrapped() {
        let layout = Layout::new(Salt::default(), &HistoryOptions::default());
        let (span, turn) = (1 << 14, 1 << 32);
        for height in [1, span - 1, span, turn - 1, turn, turn + 5, 3 * turn + span] {
            let entry = layout.entry(Key(7 << SPAN_BITS), Height(height));
            for retained in [height..=height, 1..=height, height..=5 * turn, 1..=5 * turn - 1] {
                assert!(layout.spans(entry, &retained).any(|it| it.contains(&height)));
                assert!(layout.can_stand_for(entry, &retained));
            }
            assert_eq!(layout.spans(entry, &(1..=5 * turn - 1)).count(), 5);
            assert_eq!(layout.spans(entry, &(height + span..=height + turn - span)).count(), 0);
            assert!(!layout.can_stand_for(entry, &(height + span..=height + turn - span)));
            assert!(!layout.can_stand_for(entry, &(height + 1..=height)));
        }
    }
}
