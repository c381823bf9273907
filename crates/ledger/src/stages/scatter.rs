//! After the rules: the tables take a block's writes and end the block, on any threads.

use kestrel_types::merkle::Domain;

use crate::{
    parallelism::Pool,
    state::{OFFERS_TABLE, PAYMENT_IDS_TABLE, Split, State, TABLES, in_table_order},
    storage::{AnyTable, Committed},
    working_set::Writes,
};

/// A thread is worth waking for this many writes to one table: about 50 µs.
const SHARED_WRITES_MIN: usize = 512;

/// Applies `writes`. Given the `keys` of the tables' tags, it also commits the block. Without them, this block
/// and the next are one to the tables.
pub(crate) fn scatter(
    state: &mut State,
    writes: Writes,
    keys: Option<&[Domain; TABLES]>,
    pool: Option<&Pool>,
) -> Option<[Committed; TABLES]> {
    let commit =
        |nth: usize, table: &mut dyn AnyTable| Some(table.commit(keys?[nth], pool.is_some()));
    let Split { accounts, payment_ids, offers, mut others } = state.split();
    let (mut of_ids, mut of_offers, mut committed) = (None, None, [const { None }; TABLES]);
    let sharing = pool.filter(|_| writes.ids.len().max(writes.offers.len()) >= SHARED_WRITES_MIN);
    // The caller takes the first job, since the rules have left those rows in its cache.
    let jobs: [&mut (dyn FnMut() + Send); _] = [
        &mut || {
            let own = in_table_order(
                [Some(&mut *accounts as _), None, None],
                others.each_mut().map(|it| Some(&mut **it)),
            );
            own.into_iter()
                .enumerate()
                .for_each(|(nth, table)| committed[nth] = table.and_then(|it| commit(nth, it)));
            accounts.scatter(pool);
        },
        &mut || {
            offers.write_back(&writes.offers, sharing, |it| of_offers = commit(OFFERS_TABLE, it));
        },
        &mut || {
            payment_ids.write_back(&writes.ids);
            of_ids = commit(PAYMENT_IDS_TABLE, payment_ids);
        },
    ];
    Pool::fork_join(sharing, jobs.into_iter(), |job| job());
    (committed[PAYMENT_IDS_TABLE], committed[OFFERS_TABLE]) = (of_ids, of_offers);
    keys.map(|_| committed.map(|it| it.expect("every table has committed")))
}
