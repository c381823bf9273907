//! What a search for later requests has read. Finding none proves something only if it has read every later block.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Result, bail};
use kestrel_types::Height;

/// The heights that were read in one place, and the highest that this place has reached.
#[derive(Default)]
pub(crate) struct Coverage {
    read: BTreeSet<Height>,
    reached: Height,
}

impl Coverage {
    pub(crate) fn note_read(&mut self, height: Height) {
        self.read.insert(height);
        self.note_reached(height);
    }

    /// The place holds a state of this height, such as a snapshot.
    pub(crate) fn note_reached(&mut self, height: Height) {
        self.reached = self.reached.max(height);
    }

    /// The first blocks above `end` that the place has passed, and that were not read.
    pub(crate) fn unread_after(&self, end: Height) -> Option<RangeInclusive<Height>> {
        let first =
            (end.next().0..=self.reached.0).map(Height).find(|it| !self.read.contains(it))?;
        Some(first..=self.read.range(first..).next().map_or(self.reached, |it| it.previous()))
    }

    pub(super) fn require_all_after(&self, end: Height) -> Result<()> {
        let Some(unread) = self.unread_after(end) else { return Ok(()) };
        bail!(
            "it has reached block {}, and lacks blocks {} to {}",
            self.reached,
            unread.start(),
            unread.end()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_run_up_to_the_last_state_is_whole() {
        for (read, reached, unread) in [
            (&[][..], 5, None),
            (&[6, 7], 7, None),
            (&[], 9, Some(6..=9)),
            (&[8, 9], 0, Some(6..=7)),
            (&[6, 9], 0, Some(7..=8)),
            (&[6, 7], 8, Some(8..=8)),
        ] {
            let mut coverage = Coverage::default();
            read.iter().for_each(|it| coverage.note_read(Height(*it)));
            coverage.note_reached(Height(reached));
            let found = coverage.unread_after(Height(5)).map(|it| it.start().0..=it.end().0);
            assert_eq!(found, unread, "{read:?}");
        }
    }
}
