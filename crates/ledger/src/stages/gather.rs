//! Before the rules: the searches for payment ids and offers, and the trips to accounts, on any threads.

use super::Prepared;
use crate::{
    parallelism::Pool,
    state::State,
    storage::{BURST, PIECE_CELLS},
    working_set::Entry,
};

/// A thread is worth waking for this many entries: about 50 µs.
const PIECE_ENTRIES: usize = 512;

/// Reads the block's working set from the state after its parent, and fills in the guesses of its answers.
pub(crate) fn gather(state: &mut State, prepared: &mut Prepared, pool: Option<&Pool>) {
    let Prepared { working_set, guesses, answers, .. } = prepared;
    let pieces = working_set.entries.chunks_mut(PIECE_ENTRIES);
    Pool::fork_join(pool, pieces, |piece| piece.chunks_mut(BURST).for_each(|it| read(state, it)));
    for &(index, guess) in answers.iter() {
        guesses[guess as usize] =
            working_set.of_request(index as usize).expect("it answers").parties;
    }
    // One thread would gain nothing from copies. It fetches each row just before the rules need it.
    if let Some(pool) = pool.filter(|_| guesses.as_flattened().len() >= 2 * PIECE_CELLS) {
        state.accounts.gather(guesses.as_flattened(), pool);
    }
}

/// Each kind of trip to memory is made for all the entries at once, so that they overlap.
fn read(state: &State, entries: &mut [Entry]) {
    let (ids, offers) = (state.payment_ids.slots(), &state.offers.slots().by_name);
    entries.iter_mut().for_each(|entry| entry.payer = state.member(entry.name.0));
    let keys = || entries.iter().filter_map(Entry::gathered_key);
    let with_ids = entries.iter().filter(|entry| !entry.may_be_indexed);
    with_ids.filter_map(Entry::gathered_key).for_each(|key| ids.prefetch(key));
    if !state.offers.rows().is_empty() {
        keys().for_each(|key| offers.prefetch(key));
        let candidates = keys().filter_map(|key| offers.find(key, |_| true));
        candidates.for_each(|slot| state.offers.prefetch(slot));
    }
    entries.iter_mut().for_each(|entry| entry.read(state));
}
