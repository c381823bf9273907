//! Holds last as long as they should, whatever the clocks say.

use std::time::Instant;

use kestrel_client::Error;
use tokio::time::sleep;

use crate::*;

const HOUR_MS: i32 = 3_600_000;
const LIFETIME: Duration = Duration::from_secs(4);
/// The promised 0.65 s, and two round trips of a heartbeat on a busy machine.
const LATE_MAX: Duration = Duration::from_secs(2);

/// Makes a hold, and watches it until it has expired.
async fn assert_lifetime(alice: &Client, id: u64, meanwhile: impl AsyncFnOnce()) {
    let (transfer, lifetime_ms) =
        (Transfer::new(ALICES, BOBS, Amount(5)), LIFETIME.as_millis() as u64);
    let hold = Operation::Hold(Hold { id: HoldId(id), transfer, lifetime_ms }.into());
    let sent = Instant::now();
    assert_eq!(alice.submit(1, Seq(id), hold).await.unwrap().outcome, Outcome::Settled);
    let answered = Instant::now();
    meanwhile().await;
    loop {
        let age_min = answered.elapsed();
        match alice.hold(HoldId(id), Freshness::Linearizable).await {
            Ok(_) => assert!(age_min < LIFETIME + LATE_MAX, "it is open after {age_min:?}"),
            Err(Error::NotFound(_)) => break,
            Err(error) => panic!("{error}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
    assert!(sent.elapsed() >= LIFETIME, "it is gone after {:?}", sent.elapsed());
}

#[tokio::test]
async fn with_three_down_and_wrong_clocks_among_the_rest_a_hold_lasts_its_lifetime() {
    let cluster = Cluster::init(spec()).unwrap();
    cluster.wire_power().unwrap();
    cluster.start_all().unwrap();
    let (ids, alice) = (leader_first(&cluster).await, cluster.client(ALICE).unwrap());
    ids[4..].iter().for_each(|&id| cluster.kill(id));
    cluster.set_clock(ids[0], -HOUR_MS).unwrap();
    // A replica that has restarted has not heard the clocks of those that are down.
    for &id in &ids[..4] {
        cluster.kill(id);
        cluster.start(id).unwrap();
        assert_paid(&cluster, &alice, 0).await;
    }
    assert_lifetime(&alice, 1, async || cluster.set_clock(ids[1], HOUR_MS).unwrap()).await;
    assert_lifetime(&alice, 2, async || cluster.start(ids[4]).unwrap()).await;
}
