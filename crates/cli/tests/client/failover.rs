//! What the client does when replicas fail. How fast it does so is tested in virtual time, beside
//! its route.

use std::time::Duration;

use futures_util::future::try_join_all;
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_lab::cluster::{Cluster, Spec, TIMEOUT, eventually};
use kestrel_types::{AccountId, MemberId, Outcome, Place, ReplicaId, Seq};
use kestrel_wan::Delays;

use crate::{BANK, FUNDS, PAYER, launch, pay, spec};

/// The replica at the bank's own site.
const NEAREST: ReplicaId = ReplicaId(1);

async fn uses(client: &Client, id: ReplicaId) {
    let reached = eventually(|| async { (client.stats().replica == Some(id)).then_some(()) });
    assert!(reached.await.is_some(), "{:?}: {}", client.stats(), client.troubles());
}

/// Strikes the nearest replica with requests in flight, and later repairs it.
async fn survives(strike: impl Fn(&Cluster), repair: impl Fn(&Cluster)) {
    let spec = Spec { network: Delays::reference().into(), ..spec(3) };
    let cluster = Cluster::launch(spec).await.unwrap();
    let bank = cluster.client(BANK).unwrap();
    let payee =
        cluster.client_at(1, MemberId(2), Options { deadline: TIMEOUT, ..Options::default() });
    let payee = payee.unwrap();
    uses(&bank, NEAREST).await;
    uses(&payee, NEAREST).await;
    let mut feed = payee.feed(Place::default());
    assert_eq!(feed.next().await, Ok(Vec::new()));

    let mut answers = Vec::new();
    for seq in 1..=200 {
        answers.push(bank.submit(7, Seq(seq), pay(seq)));
        tokio::time::sleep(Duration::from_millis(1)).await;
        if seq == 100 {
            strike(&cluster);
        }
    }
    let (decisions, read) =
        tokio::join!(try_join_all(answers), payee.balance(AccountId(20), Freshness::Linearizable));
    let decisions = decisions.unwrap();
    assert!(read.is_ok() && decisions.iter().all(|one| one.outcome == Outcome::Settled));
    let account = bank.balance(PAYER, Freshness::Session).await.unwrap();
    assert_eq!(account.balance.0, FUNDS - 200 * 201 / 2);
    assert!(bank.stats().failovers > 0);

    let mut places: Vec<_> = decisions.iter().map(|decision| decision.place).collect();
    places.sort_unstable();
    let mut fed = Vec::new();
    while feed.cursor() <= places[199].into() {
        fed.extend(feed.next().await.unwrap().iter().map(|entry| entry.place));
    }
    assert_eq!(fed, places);

    repair(&cluster);
    uses(&bank, NEAREST).await;
    assert_eq!(bank.submit(7, Seq(100), pay(100)).await, Ok(decisions[99]));
}

#[tokio::test]
async fn it_survives_the_death_of_its_replica_and_goes_back() {
    survives(|cluster| cluster.kill(NEAREST), |cluster| cluster.start(NEAREST).unwrap()).await;
}

#[tokio::test]
async fn it_survives_a_pause_of_its_replica_and_goes_back() {
    survives(|cluster| cluster.pause(NEAREST), |cluster| cluster.resume(NEAREST)).await;
}

#[tokio::test]
async fn it_survives_the_isolation_of_its_replica_and_goes_back() {
    let isolate = |cluster: &Cluster| cluster.network().partition(&[NEAREST]);
    survives(isolate, |cluster| cluster.network().heal()).await;
}

#[tokio::test]
async fn without_a_majority_calls_end_as_unknown_and_a_retry_pays_once() {
    let cluster = launch(3).await;
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let hasty = cluster.client_at(0, BANK, options).unwrap();
    eventually(|| async { hasty.ready().await.ok() }).await.unwrap();
    let lost = [ReplicaId(1), ReplicaId(2)];
    lost.into_iter().for_each(|id| cluster.kill(id));

    let (paid, read) = tokio::join!(
        hasty.submit(7, Seq(1), pay(5)),
        hasty.balance(PAYER, Freshness::Linearizable)
    );
    for error in [paid.unwrap_err(), read.unwrap_err()] {
        let Error::Unknown(delay) = error else { panic!("{error}") };
        assert!(delay.waited >= options.deadline);
        assert!(lost.iter().all(|id| delay.troubles.0.iter().any(|(troubled, _)| troubled == id)));
    }

    cluster.start_all().unwrap();
    let bank = cluster.client(BANK).unwrap();
    assert_eq!(bank.submit(7, Seq(1), pay(5)).await.unwrap().outcome, Outcome::Settled);
    assert_eq!(bank.balance(PAYER, Freshness::Linearizable).await.unwrap().balance.0, FUNDS - 5);
}

/// The gateway that is cut off still holds the batch, and has it ordered once it is back.
#[tokio::test]
async fn a_replica_that_it_left_looks_nothing_up_for_it() {
    let spec = Spec { network: Delays::reference().into(), ..spec(3) };
    let cluster = Cluster::launch(spec).await.unwrap();
    let bank = cluster.client(BANK).unwrap();
    uses(&bank, NEAREST).await;
    cluster.network().partition(&[NEAREST]);
    assert_eq!(bank.submit(7, Seq(1), pay(5)).await.unwrap().outcome, Outcome::Settled);
    cluster.network().heal();

    let dropped = eventually(|| async {
        let (_, metrics) = cluster.admin_get(NEAREST, "/metrics").await.unwrap();
        metrics.contains(r#"kestrel_retries_total{reason="abandoned"} 1"#).then_some(())
    });
    assert!(dropped.await.is_some());
    uses(&bank, NEAREST).await;
    assert_eq!(bank.submit(7, Seq(2), pay(5)).await.unwrap().outcome, Outcome::Settled);
    assert_eq!(bank.balance(PAYER, Freshness::Session).await.unwrap().balance.0, FUNDS - 10);
}
