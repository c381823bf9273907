//! Feeds, statements and searches that skim a block show what they would if they decoded it.

use std::collections::BTreeSet;

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Shape, Traffic};
use kestrel_store::{
    History, HistoryOptions, SimDisk,
    history::{FeedQuery, PaymentName, PaymentQuery, StatementQuery},
};
use kestrel_types::*;

#[test]
fn an_excerpt_shows_what_the_whole_block_does() {
    let (mut kinds, mut found) = (BTreeSet::new(), 0);
    for seed in 0..10 {
        let mut traffic =
            Traffic::new(seed, Shape { accounts: 14, batches_max: 24, others_share: 0.4 });
        let genesis = traffic.genesis();
        let members = Vec::from_iter(genesis.members.iter().map(|it| it.id));
        let mut ledger = Ledger::genesis(genesis, Options::default()).unwrap();
        let mut histories = [0, 1 << 30].map(|cache_bytes_max| {
            let options = HistoryOptions { cache_bytes_max, ..HistoryOptions::default() };
            History::open(SimDisk::new(), options).unwrap()
        });
        let [skimming, decoding] = histories.each_ref().map(History::reader);
        decoding.follow(members.clone());
        for height in (1..=200).map(Height) {
            let executed = ledger.execute(&[traffic.block(height)]).remove(0);
            let block = FinalBlock { executed: executed.clone(), certificate: None };
            histories.iter_mut().for_each(|it| it.append(&block).unwrap());
            // These put the whole block into the window and into the cache.
            decoding.feed_news();
            decoding.block(height).unwrap();

            let from = Place { height, index: 0 };
            for (&member, only_events) in members.iter().flat_map(|it| [(it, false), (it, true)]) {
                let query = FeedQuery { member, from, limit: usize::MAX, only_events };
                let page = skimming.feed_page(query).unwrap();
                assert_eq!(page, decoding.live_page(query, height).unwrap());
                kinds.extend(page.events.iter().map(|it| it.event.kind.code()));
            }
            for &Opening { account, .. } in &executed.openings {
                let (through, limit, known) = (height, usize::MAX, (height, Balance(0)));
                let query = StatementQuery { account, from, through, limit, known };
                assert_eq!(skimming.statement(&query), decoding.statement(&query));
            }
            let operations = || executed.body.requests().map(|(_, it)| &it.operation);
            let ended = executed.events.iter().filter_map(|it| it.kind.payment_id());
            let ids = operations().filter_map(Operation::payment_id).chain(ended);
            let references = operations().flat_map(Operation::transfers);
            let references = references.filter_map(|it| it.reference.as_deref());
            for name in ids.map(PaymentName::Id).chain(references.map(PaymentName::Reference)) {
                for &reader in &members {
                    let query = PaymentQuery { reader, name, payer: None, from };
                    let page = skimming.find_payments(query).unwrap();
                    assert_eq!(page, decoding.find_payments(query).unwrap());
                    found += page.entries.len() + page.events.len();
                }
            }
        }
    }
    assert!(kinds.len() >= 6 && found > 1000, "{kinds:?}, {found}");
}
