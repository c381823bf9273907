//! Promise 3: a guess reaches no client, and a read covers what was acknowledged.

use kestrel_lab::cluster::{self, eventually};
use kestrel_wan::Delays;

use super::*;

/// The lead may move at any time, above all from a replica that is starved of CPU. If it moves
/// just as the leader is cut off, the minority has nobody to order a guess.
#[tokio::test]
async fn a_wrong_guess_is_never_shown_and_is_undone() {
    for _ in 0..5 {
        match cut_off_a_guess().await {
            Ok(()) => return,
            Err(LeadMoved) => eprintln!("the lead moved, so the test begins again"),
        }
    }
    panic!("the lead moved in every cluster");
}

struct LeadMoved;

async fn cut_off_a_guess() -> Result<(), LeadMoved> {
    // A patient leader goes on speculating for long enough after it is cut off.
    let (cluster, alice) = launch(spec().set("tuning.election_timeout_ms=2000")).await;
    let ids = leader_first(&cluster).await;
    let (minority, leader) = (&ids[..3], line(&cluster, ids[0]));
    let first = cluster.status_until(ids[0], |_| true).await.unwrap().replica;
    // A leader that steps down because it is cut off stays in its term, so that is no excuse.
    let has_moved = |status: &cluster::Status| !first.leads() || status.replica.term > first.term;
    let (_, before) =
        eventually(|| async { leader.balance(ALICES, None).await.ok() }).await.unwrap();

    cluster.network().partition(minority);
    let guess = tokio::spawn({
        let leader = leader.clone();
        async move { leader.submit(1, &[request(1, OPENING)]).await }
    });
    for &id in minority {
        let speculates = |status: &cluster::Status| {
            status.replica.executed > status.replica.final_height().max(before)
        };
        tokio::select! {
            status = cluster.status_until(id, speculates) => status.unwrap(),
            status = cluster.status_until(ids[0], has_moved) => status.unwrap(),
        };
        match line(&cluster, id).balance(ALICES, Some(before)).await {
            Ok((balance, _)) => assert_eq!(balance, Balance(OPENING)),
            Err(status) => assert_retryable(&status),
        }
        match line(&cluster, id).status(1, Seq(1), Some(before)).await {
            Ok((recorded, _)) => assert_eq!(recorded, None),
            Err(status) => assert_retryable(&status),
        }
    }
    if has_moved(&cluster.status_until(ids[0], |_| true).await.unwrap()) {
        guess.abort();
        return Err(LeadMoved);
    }

    // The majority spends the same money on somebody else.
    let spent = alice.pinned(ids[6]).submit(2, Seq(1), pay(ALICES, CAROLS, OPENING)).await;
    assert_eq!(spent.unwrap().outcome, Outcome::Settled);
    cluster.network().heal();
    let retried = alice.submit(1, Seq(1), pay(ALICES, BOBS, OPENING)).await.unwrap();
    assert_eq!(retried.outcome, Outcome::Refused(Refusal::InsufficientFunds));
    match guess.await.unwrap() {
        Ok(answers) => assert_eq!(answers, [Answer::Final(retried.outcome, retried.place)]),
        Err(status) => assert_retryable(&status),
    }
    let bob = cluster.client(BOB).unwrap();
    for &id in minority {
        let account = bob.pinned(id).balance(BOBS, Freshness::Linearizable).await.unwrap();
        assert_eq!(account.balance, Balance(0));
        cluster.status_until(id, |status| status.counters.rollback_blocks_max > 0).await.unwrap();
    }
    Ok(())
}

#[tokio::test]
async fn a_replica_that_is_cut_off_serves_no_stale_read() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    cluster.network().partition(&ids[..2]);
    let token = settle(&alice.pinned(ids[6]), 1, 5).await.place.height;
    for &id in &ids[..2] {
        let stale = line(&cluster, id);
        tokio::join!(
            assert_no_answer(stale.balance(ALICES, None)),
            assert_no_answer(stale.balance(ALICES, Some(token))),
            assert_no_answer(stale.status(1, Seq(1), None)),
        );
    }
    cluster.network().heal();
    assert_paid(&cluster, &alice, 5).await;
}

/// Votes go straight to the gateway, so on a real network it knows of finality before the leader.
#[tokio::test]
async fn a_read_anywhere_covers_what_was_just_acknowledged_elsewhere() {
    let (cluster, alice) = launch(Spec { network: Delays::reference().into(), ..spec() }).await;
    let lines: Vec<_> = cluster.ids().map(|id| line(&cluster, id)).collect();
    let replicas: Vec<_> = cluster.ids().map(|id| alice.pinned(id)).collect();
    for (seq, gateway) in (1..=14).zip(replicas.iter().cycle()) {
        let token = settle(gateway, seq, 1).await.place.height;
        let read = async |(id, token): (ReplicaId, _)| {
            let line = &lines[id.index()];
            let (balance, _) =
                eventually(|| async { line.balance(ALICES, token).await.ok() }).await.unwrap();
            assert_eq!(balance, Balance(OPENING - seq.cast_signed()), "replica {id}");
        };
        let reads = cluster.ids().flat_map(|id| [(id, None), (id, Some(token))]);
        futures_util::future::join_all(reads.map(read)).await;
    }
}
