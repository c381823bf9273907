//! Events that no request caused.

use kestrel_client::{Error, Feed, FeedEvent, Freshness};
use kestrel_lab::cluster::TIMEOUT;
use kestrel_types::*;

use crate::{BANK, PAYER, commands::kestrel, launch};

/// Waits for the next `count` events, and for no more.
pub(crate) async fn events(feed: &mut Feed, count: usize) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    let read = async {
        while events.len() < count {
            events.extend(feed.next_page().await.unwrap().events);
        }
    };
    tokio::time::timeout(TIMEOUT, read).await.expect("the events come");
    assert_eq!(events.len(), count, "{events:?}");
    events
}

#[tokio::test]
async fn on_an_idle_ledger_a_holds_expiry_reaches_its_owner_and_nobody_else() {
    let cluster = launch(3).await;
    let (bank, payee) = (cluster.client(BANK).unwrap(), cluster.client(MemberId(2)).unwrap());
    let mut feed = bank.feed_from_now().await.unwrap();
    let start = feed.cursor();
    let plain = Transfer::new(PAYER, AccountId(20), Amount(70));
    let transfer = Transfer { reference: Some("order-417".into()), ..plain };
    for (id, lifetime_ms) in [(1, 200), (2, 3_600_000)] {
        let hold = Hold { id: HoldId(id), transfer: transfer.clone(), lifetime_ms };
        let held = bank.submit(7, Seq(id), Operation::Hold(hold.into())).await.unwrap();
        assert_eq!(held.outcome, Outcome::Settled);
    }

    let expiry = events(&mut feed, 1).await.remove(0);
    assert_eq!(expiry.event.kind, EventKind::HoldExpired(HoldId(1)));
    assert_eq!(expiry.event.payment(), Payment { transfer, currency: Currency::EUR });
    assert_eq!(bank.receipt(expiry.place).await.unwrap().0, Fact::Unpaid(expiry.event));
    assert!(matches!(payee.receipt(expiry.place).await, Err(Error::NotFound(_))));
    let mut others = payee.feed(start);
    while others.cursor() <= expiry.place.into() {
        assert_eq!(others.next_page().await.unwrap(), Default::default());
    }
    for replica in cluster.ids() {
        assert_eq!(
            events(&mut bank.pinned(replica).feed(start), 1).await,
            std::slice::from_ref(&expiry)
        );
    }

    let (_, page) = kestrel(&cluster, "feed");
    assert_eq!(page["entries"].as_array().unwrap().len(), 2, "entries are only requests");
    assert_eq!(page["events"][0]["event"]["kind"], "hold_expired");
    let open = bank.hold(HoldId(2), Freshness::Session).await.unwrap();
    assert_eq!(open.reference, Some(Reference::new(Some("order-417"))));
}
