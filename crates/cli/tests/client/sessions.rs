//! A default read includes all that its client was told, also before a restart.

use std::time::Duration;

use kestrel_client::{Client, Decision, Error, Freshness};
use kestrel_types::*;

use crate::{BANK, FUNDS, PAYER, launch, pay};

/// The balance that a client reads by default, after `told`, at a replica that lacks the second of
/// two payments.
async fn balance_at_a_replica_that_missed_a_payment(
    told: impl AsyncFnOnce(&Client, Decision),
) -> i64 {
    let cluster = launch(3).await;
    let leader = cluster.leader().await.unwrap();
    let lagging = ReplicaId((leader.0 + 1) % 3);
    let before = cluster.client(BANK).unwrap().pinned(leader);
    let old = before.submit(7, Seq(1), pay(1)).await.unwrap();
    let restarted = cluster.client(BANK).unwrap().pinned(lagging);
    told(&restarted, old).await;

    // The read comes at once, before the replica can know that it is out of touch.
    cluster.network().partition(&[lagging]);
    assert_eq!(before.submit(7, Seq(2), pay(1)).await.unwrap().outcome, Outcome::Settled);
    let heal = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.network().heal();
    };
    let (read, ()) = tokio::join!(restarted.balance(PAYER, Freshness::Session), heal);
    read.unwrap().balance.0
}

#[tokio::test]
async fn an_old_receipt_feed_or_repeat_does_not_end_a_new_clients_linearizable_reads() {
    let balance = balance_at_a_replica_that_missed_a_payment(async |bank, old| {
        assert_eq!(bank.submit(7, Seq(1), pay(1)).await, Ok(old));
        bank.receipt(old.place).await.unwrap();
        let mut feed = bank.feed(old.place);
        while feed.next().await.unwrap().is_empty() {}
        bank.balance(PAYER, Freshness::AtLeast(old.place.height)).await.unwrap();
    });
    assert_eq!(balance.await, FUNDS - 2);
}

#[tokio::test]
async fn the_read_after_a_conflict_is_linearizable() {
    let balance = balance_at_a_replica_that_missed_a_payment(async |bank, _| {
        bank.balance(PAYER, Freshness::Session).await.unwrap();
        assert_eq!(bank.submit(7, Seq(1), pay(9)).await, Err(Error::Conflict));
    });
    assert_eq!(balance.await, FUNDS - 2);
}

#[tokio::test]
async fn the_read_after_one_that_found_nothing_is_linearizable() {
    let balance = balance_at_a_replica_that_missed_a_payment(async |bank, _| {
        bank.balance(PAYER, Freshness::Session).await.unwrap();
        assert!(matches!(bank.hold(HoldId(1), Freshness::Session).await, Err(Error::NotFound(_))));
    });
    assert_eq!(balance.await, FUNDS - 2);
}
