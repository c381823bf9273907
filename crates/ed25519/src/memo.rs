//! The signatures that this process has lately found valid, so that a gateway's replica does not check them twice.

use std::sync::{
    OnceLock,
    atomic::{AtomicU16, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::Signed;

/// A gateway admits 25,000 batches a second at most, and executes each within a few tenths of a second.
const ENTRIES: usize = 1 << 15;
/// The length of what members sign. No other message is remembered.
const MESSAGE_BYTES: usize = 47;

/// A key, a message and a signature.
type Entry = ([u8; 32], [u8; MESSAGE_BYTES], [u8; 64]);

/// A direct-mapped cache. It takes no memory until it is first written.
#[derive(Default)]
pub(crate) struct Memo(OnceLock<Entries>);

struct Entries {
    /// Part of each entry's signature, so that most misses touch nothing else.
    hints: Vec<AtomicU16>,
    entries: Vec<Mutex<Option<Entry>>>,
}

/// A signer can choose these, which only makes others' signatures be checked again.
fn place_and_hint(signed: &Signed<'_>) -> (usize, u16) {
    let [place, hint] =
        [0, 1].map(|nth| u16::from_le_bytes(signed.signature.r_bytes().as_chunks().0[nth]));
    (usize::from(place) % ENTRIES, hint)
}

fn entry(signed: &Signed<'_>) -> Option<Entry> {
    Some((*signed.key, signed.message.try_into().ok()?, signed.signature.to_bytes()))
}

impl Memo {
    /// The signature must be valid by the strict rule.
    pub(crate) fn remember(&self, signed: &Signed<'_>) {
        let Entries { hints, entries } = self.0.get_or_init(|| Entries {
            hints: (0..ENTRIES).map(|_| AtomicU16::new(0)).collect(),
            entries: (0..ENTRIES).map(|_| Mutex::new(None)).collect(),
        });
        let (place, hint) = place_and_hint(signed);
        *entries[place].lock() = entry(signed);
        hints[place].store(hint, Relaxed);
    }

    /// Whether it has this very key, message and signature.
    pub(crate) fn holds(&self, signed: &Signed<'_>) -> bool {
        let (place, hint) = place_and_hint(signed);
        self.0.get().is_some_and(|Entries { hints, entries }| {
            hints[place].load(Relaxed) == hint
                && entries[place].lock().is_some_and(|it| Some(it) == entry(signed))
        })
    }
}
