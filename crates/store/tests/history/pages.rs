//! A page ends by the bytes that it has read, however few requests they hold.

use kestrel_store::{HistoryOptions, SimDisk, history::StatementQuery};
use kestrel_types::{Height, Place};

use crate::{filled, model::Chain};

#[test]
fn a_page_of_a_feed_or_a_statement_reads_a_few_megabytes_and_the_pages_add_up() {
    let (disk, chain) = (SimDisk::new(), Chain::of_repeats(160, 4000));
    let options = HistoryOptions { page_scan_requests_max: usize::MAX, ..Default::default() };
    let history = filled(&disk, options, &chain);
    let largest = chain.blocks.iter().map(|it| it.executed.block.bytes.len()).max().unwrap();
    let within_bound = |read: &mut dyn FnMut() -> Option<Place>| {
        let (before, next) = (disk.bytes_read(), read());
        let bytes = (disk.bytes_read() - before) as usize;
        assert!(bytes <= (4 << 20) + 3 * largest, "a page has read {bytes} bytes");
        next
    };

    let (&member, expected) = chain.feeds.iter().max_by_key(|it| it.1.len()).unwrap();
    let (mut entries, mut next, mut pages) = (Vec::new(), Some(Place::default()), 0);
    while let Some(from) = next {
        next = within_bound(&mut || {
            let page = history.reader().feed(member, from, usize::MAX).unwrap();
            entries.extend(page.entries);
            page.more.then_some(page.next)
        });
        pages += 1;
    }
    assert!(entries == *expected && pages > 2, "{pages} pages");

    let (&account, expected) = chain.statements.iter().max_by_key(|it| it.1.len()).unwrap();
    let through = Height(chain.newest());
    let known = (through, expected.last().unwrap().balance);
    let (mut entries, mut next, mut pages) = (Vec::new(), Some(Place::default()), 0);
    while let Some(from) = next {
        next = within_bound(&mut || {
            let query = StatementQuery { account, from, through, limit: usize::MAX, known };
            let page = history.reader().statement(&query).unwrap();
            entries.extend(page.entries);
            page.next
        });
        pages += 1;
    }
    assert!(entries == *expected && pages > 1, "{pages} pages");
}
