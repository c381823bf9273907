//! A page ends by the bytes that it has read, however few requests they hold.

use kestrel_store::{
    HistoryOptions, SimDisk,
    history::{About, Question, StatementQuery},
};
use kestrel_types::{Height, MemberId, PaymentId, Place};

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

#[test]
fn the_search_for_an_offers_details_ends_at_its_first_notice() {
    let id = PaymentId::from_name("an offer that is past retention");
    let (disk, chain) = (SimDisk::new(), Chain::of_notices(id, 1000));
    let history = filled(&disk, crate::options(1), &chain);
    // The notices may follow the acceptance, or come before it.
    for accepted_at in [1, 1000].map(Height) {
        let question = Question::payment(MemberId(1), id, About::Details(accepted_at));
        let before = disk.reads();
        assert_eq!(history.reader().finder().look_up(question, |_| Some(())), Ok(None));
        assert!(disk.reads() - before < 40, "it took {} reads", disk.reads() - before);
    }
}
