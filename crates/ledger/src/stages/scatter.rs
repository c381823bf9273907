//! After the rules: the tables take a block's writes and end the block, on any threads.

use kestrel_types::merkle::Domain;

use crate::{
    parallelism::Pool,
    state::{State, TABLES},
    storage::{AnyTable, Committed},
    working_set::Writes,
};

/// A thread is worth waking for this many writes to one table: about 50 µs.
const SHARED_WRITES_MIN: usize = 512;

/// Applies `writes`. Given the `keys` of the tables' tags, it also commits the block. Without them, this block
/// and the next are one to the tables.
pub(crate) fn scatter(
    state: &mut State,
    Writes { ids, offers }: Writes,
    keys: Option<&[Domain; TABLES]>,
    pool: Option<&Pool>,
) -> Option<[Committed; TABLES]> {
    let is_worth_sharing = ids.len().max(offers.len()) >= SHARED_WRITES_MIN;
    let commit =
        |nth: usize, table: &mut dyn AnyTable| Some(table.commit(keys?[nth], pool.is_some()));
    let mut committed = [const { None }; TABLES];
    let (before, id_table, offer_table, after) = state.split();
    let (done_before, rest) = committed.split_at_mut(before.len());
    let ([done_ids, done_offers], done_after) = rest.split_first_chunk_mut().expect("they follow");
    let (first, ids, offers) = (before.len(), &ids, &offers);
    // The caller takes the first job, since the rules have left those rows in its cache.
    let mut others = before
        .into_iter()
        .zip(done_before)
        .zip(0..)
        .chain(after.into_iter().zip(done_after).zip(first + 2..));
    let jobs: [&mut (dyn FnMut() + Send); _] = [
        &mut || others.by_ref().for_each(|((table, done), nth)| *done = commit(nth, table)),
        &mut || {
            offer_table.write_back(offers);
            *done_offers = commit(first + 1, offer_table);
        },
        &mut || {
            id_table.write_back(ids);
            *done_ids = commit(first, id_table);
        },
    ];
    Pool::fork_join(pool.filter(|_| is_worth_sharing), jobs.into_iter(), |job| job());
    keys.map(|_| committed.map(|it| it.expect("every table has committed")))
}
