//! A set of slots that costs nothing to create, however large its table is.

use super::{CHUNK_ROWS, Slot};

const WORDS: usize = CHUNK_ROWS / 64;

/// A bitmap for each chunk that has a member. A single bitmap would have to be cleared all at once,
/// and in a large ledger execution would wait for that.
#[derive(Default)]
pub(crate) struct SlotSet(Vec<Option<Box<[u64; WORDS]>>>);

impl SlotSet {
    /// Adds `slot`, and says whether it is new.
    #[inline]
    pub(super) fn insert(&mut self, slot: Slot) -> bool {
        let (chunk, offset) = (slot as usize / CHUNK_ROWS, slot as usize % CHUNK_ROWS);
        if chunk >= self.0.len() {
            self.0.resize(chunk + 1, None);
        }
        let word = &mut self.0[chunk].get_or_insert_with(|| Box::new([0; WORDS]))[offset / 64];
        let bit = 1 << (offset % 64);
        let is_new = *word & bit == 0;
        *word |= bit;
        is_new
    }

    /// The slots of one chunk that are in any of `sets`, as rising offsets from its first.
    pub(crate) fn union_in<'a>(chunk: usize, sets: impl Iterator<Item = &'a Self>) -> Vec<u16> {
        let mut union = [0; WORDS];
        for words in sets.filter_map(|set| set.0.get(chunk)?.as_deref()) {
            union.iter_mut().zip(words).for_each(|(all, word)| *all |= word);
        }
        let mut offsets = Vec::new();
        for (first, mut word) in (0..).step_by(64).zip(union) {
            while word != 0 {
                offsets.push(first + word.trailing_zeros() as u16);
                word &= word - 1;
            }
        }
        offsets
    }
}
