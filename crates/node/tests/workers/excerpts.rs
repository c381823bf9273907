//! Feeds, statements and searches that skim a block show what they would if they decoded it.

use std::collections::BTreeSet;

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Shape, Traffic};
use kestrel_store::{
    History, HistoryOptions, SimDisk,
    history::{FeedQuery, PaymentName, PaymentQuery, StatementQuery},
};
use kestrel_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHAPE: Shape = Shape { accounts: 14, batches_max: 24, others_share: 0.4 };

#[test]
fn an_excerpt_shows_what_the_whole_block_does() {
    let (mut kinds, mut found) = (BTreeSet::new(), 0);
    for seed in 0..10 {
        let mut traffic = Traffic::new(seed, SHAPE);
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
                    let query =
                        PaymentQuery { reader, name, payer: None, from, with_notices: true };
                    let page = skimming.find_payments(query).unwrap();
                    assert_eq!(page, decoding.find_payments(query).unwrap());
                    let bare =
                        skimming.find_payments(PaymentQuery { with_notices: false, ..query });
                    let others = page.events.iter().filter(|it| it.event.notice().is_none());
                    assert!(page.more || bare.unwrap().events.iter().eq(others));
                    found += page.entries.len() + page.events.len();
                }
            }
        }
    }
    assert!(kinds.len() >= 6 && found > 1000, "{kinds:?}, {found}");
}

/// A cursor that an excerpt gave is then used on the whole block, and the other way round. Members take turns, so each
/// finds in the cache what another has left there.
#[test]
fn short_pages_are_the_same_whatever_the_caches_hold() {
    let (mut random, mut cut) = (ChaCha8Rng::seed_from_u64(0), [0; 2]);
    for seed in 0..10 {
        let mut traffic = Traffic::new(seed, SHAPE);
        let genesis = traffic.genesis();
        let members = Vec::from_iter(genesis.members.iter().map(|it| it.id));
        let mut ledger = Ledger::genesis(genesis, Options::default()).unwrap();
        let mut histories = [1 << 30, 0, 1 << 30].map(|cache_bytes_max| {
            let options = HistoryOptions { cache_bytes_max, ..HistoryOptions::default() };
            History::open(SimDisk::new(), options).unwrap()
        });
        let [decoding, skimming @ ..] = histories.each_ref().map(History::reader);
        decoding.follow(members.clone());
        for height in (1..=150).map(Height) {
            let executed = ledger.execute(&[traffic.block(height)]).remove(0);
            let block = FinalBlock { executed: executed.clone(), certificate: None };
            histories.iter_mut().for_each(|it| it.append(&block).unwrap());
            decoding.feed_news();
            decoding.block(height).unwrap();
            for index in 0..=(executed.effects.len() + executed.events.len()) as u32 {
                let (from, limit) = (Place { height, index }, random.random_range(1..4));
                let (member, only_events) =
                    (*members.choose(&mut random).unwrap(), random.random());
                let feed = FeedQuery { member, from, limit, only_events };
                let account = AccountId(random.random_range(1..=SHAPE.accounts));
                let known = (height, Balance(0));
                let statement = StatementQuery { account, from, through: height, limit, known };
                let whole = (
                    decoding.live_page(feed, height).unwrap(),
                    decoding.statement(&statement).unwrap(),
                );
                for it in &skimming {
                    assert_eq!(
                        (it.feed_page(feed).unwrap(), it.statement(&statement).unwrap()),
                        whole
                    );
                }
                cut[0] += usize::from(whole.0.more);
                cut[1] += usize::from(whole.1.next.is_some());
            }
        }
    }
    assert!(cut.iter().all(|it| *it > 100), "{cut:?}");
}

/// Whether the block could be skimmed.
fn compare(block: &Block, rules: RulesVersion) -> bool {
    let body = block.open(rules);
    let Some(skimmed) = block.skim(rules) else {
        assert!(body.unread_bytes > 0 || block.bytes.is_empty());
        return false;
    };
    assert_eq!(skimmed.len(), body.requests().count());
    for (Skimmed { client, bytes, gist }, request) in skimmed.iter().zip(body.requests()) {
        assert_eq!((*client, &codec::decode(bytes).unwrap()), request);
        match (gist, request.1.operation.inner()) {
            (Gist::Transfer { from, to }, Operation::Transfer(it))
            | (Gist::Offer { from, to }, Operation::Offer { transfer: it, .. }) => {
                assert_eq!((*from, *to), (it.from, it.to));
            }
            (Gist::Accept { payer }, Operation::Accept { payer: it, .. }) => assert_eq!(payer, it),
            (Gist::Other(whole), _) => assert_eq!(**whole, *request.1),
            other => panic!("{other:?}"),
        }
    }
    true
}

#[test]
fn a_skim_agrees_with_the_decoder_on_damaged_traffic_under_any_rules() {
    let (mut traffic, mut random) = (Traffic::new(1, SHAPE), ChaCha8Rng::seed_from_u64(1));
    let mut skimmed = [0; 3];
    for height in (1..=1000).map(Height) {
        let Block { id, bytes } = traffic.block(height);
        for attempt in 0..200 {
            let mut bytes = bytes.to_vec();
            for _ in 0..(attempt % 4).min(bytes.len()) {
                let at = random.random_range(0..bytes.len());
                let instead = match random.random_range(0..5) {
                    0 => vec![],
                    1 => vec![random.random()],
                    // Another variant, a further wrapper, and a number in more bytes than it needs.
                    2 => vec![random.random_range(0..14)],
                    3 => vec![12, b'E', b'U', b'R', bytes[at]],
                    _ => [vec![bytes[at] | 0x80], vec![0x80; random.random_range(0..10)], vec![0]]
                        .concat(),
                };
                bytes.splice(at..=at, instead);
            }
            let block = Block { id, bytes: bytes.into() };
            for (rules, count) in (1..).map(RulesVersion).zip(&mut skimmed) {
                *count += usize::from(compare(&block, rules));
            }
        }
    }
    assert!(skimmed.iter().all(|it| *it > 100), "{skimmed:?}");
}
