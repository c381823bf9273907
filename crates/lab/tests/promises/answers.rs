//! Promises 1, 2, 4 and 5: what an answer is worth.

use futures_util::future::join_all;
use kestrel_api::ProblemCode;
use kestrel_client::{Error, Options};
use kestrel_lab::{cluster::eventually, readback};

use super::*;

#[tokio::test]
async fn three_of_seven_acknowledge_nothing_and_four_do() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    let leader = line(&cluster, ids[0]);
    eventually(|| async { leader.header(None).await.ok() }).await.unwrap();
    ids[3..].iter().for_each(|&id| cluster.pause(id));
    assert_no_answer(leader.submit(1, &[request(1, 5)])).await;

    cluster.resume(ids[3]);
    let _ = settle(&alice, 1, 5).await;
}

#[tokio::test]
async fn what_four_acknowledged_survives_the_loss_of_three_of_them() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    ids[4..].iter().for_each(|&id| cluster.kill(id));
    let decision = settle(&alice, 1, 5).await;

    // The one that is left has only its disk to go by.
    ids[..3].iter().for_each(|&id| cluster.wipe(id).unwrap());
    cluster.kill(ids[3]);
    ids[3..].iter().for_each(|&id| cluster.start(id).unwrap());
    assert_paid(&cluster, &alice, 5).await;
    let recorded = alice.status(1, Seq(1), Freshness::Linearizable).await.unwrap();
    assert_eq!(recorded.unwrap().decision, decision);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nothing_unsynced_is_acknowledged_and_a_power_cut_loses_only_that() {
    let cluster = Cluster::init(spec()).unwrap();
    cluster.wire_power().unwrap();
    cluster.start_all().unwrap();
    let leader = line(&cluster, cluster.ready().await.unwrap());
    let alice = cluster.client(ALICE).unwrap();
    let decision = settle(&alice, 1, 5).await;

    cluster.ids().for_each(|id| cluster.jam_disk(id).unwrap());
    assert_no_answer(leader.submit(1, &[request(2, 7)])).await;
    let lost: u64 = cluster.ids().map(|id| cluster.cut_power(id, |_| 0).unwrap().bytes).sum();
    assert!(lost > 0, "the lab saw no unsynced write");
    cluster.start_all().unwrap();
    assert_paid(&cluster, &alice, 5).await;
    assert_eq!(settle(&alice, 1, 5).await, decision);
}

#[tokio::test]
async fn replicas_with_different_threads_agree_at_every_height_across_a_failover() {
    let cluster = Cluster::init(spec()).unwrap();
    cluster.ids().for_each(|id| cluster.set(id, &format!("execution.threads={}", id.0 + 1)));
    cluster.start_all().unwrap();
    let leader = cluster.ready().await.unwrap();

    // Bob can pay only what Alice has just paid him, so his outcomes depend on the order.
    let (alice, bob) = (cluster.client(ALICE).unwrap(), cluster.client(BOB).unwrap());
    let mut sent = Vec::new();
    for seq in (1..=20_000).map(Seq) {
        sent.push(alice.submit(1, seq, pay(ALICES, BOBS, 2)));
        sent.push(bob.submit(1, seq, pay(BOBS, CAROLS, 3)));
        match seq.0 {
            10_000 => cluster.kill(leader),
            15_000 => cluster.start(leader).unwrap(),
            seq if seq % 500 == 0 => tokio::time::sleep(Duration::from_millis(10)).await,
            _ => {}
        }
    }
    for decision in sent {
        let _ = decision.await.unwrap();
    }

    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let top = operator.header(None).await.unwrap().0.height;
    let read = async |id| {
        let replica = operator.pinned(id);
        let headers = (1..=top.0).map(|height| replica.header(Some(Height(height))));
        let headers: Vec<_> = join_all(headers).await.into_iter().map(|it| it.unwrap().0).collect();
        let log = readback::log(replica.clone(), Height(1), top).await.unwrap();
        (headers, log, readback::balances(&replica, top).await.unwrap())
    };
    let views = join_all(cluster.ids().map(read)).await;
    assert!(views.iter().all(|view| *view == views[0]));
    assert_eq!(views[0].2.iter().map(|(_, balance)| balance.0).sum::<i64>(), OPENING);
}

#[tokio::test]
async fn a_number_is_applied_once_wherever_and_whenever_it_is_sent() {
    let (cluster, alice) = launch(spec()).await;
    let everywhere = async |amount| {
        let at = |id| alice.pinned(id).submit(1, Seq(1), pay(ALICES, BOBS, amount));
        join_all(cluster.running().into_iter().map(at)).await
    };
    let answers = everywhere(5).await;
    let first = answers[0].clone().unwrap();
    assert_eq!(answers, vec![Ok(first); 7]);

    cluster.kill(cluster.leader().await.unwrap());
    assert_eq!(everywhere(5).await, vec![Ok(first); 6]);
    assert_eq!(everywhere(6).await, vec![Err(Error::Conflict); 6]);

    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.start_all().unwrap();
    assert_eq!(everywhere(5).await, vec![Ok(first); 7]);
    assert_paid(&cluster, &alice, 5).await;
}

#[tokio::test]
async fn a_refusal_uses_up_its_number() {
    let (cluster, alice) = launch(spec()).await;
    let bob = cluster.client(BOB).unwrap();
    let refused = bob.submit(1, Seq(1), pay(BOBS, CAROLS, 5)).await.unwrap();
    assert_eq!(refused.outcome, Outcome::Refused(Refusal::InsufficientFunds));
    let _ = settle(&alice, 1, 5).await;
    assert_eq!(bob.submit(1, Seq(1), pay(BOBS, CAROLS, 5)).await, Ok(refused));
}

#[tokio::test]
async fn with_no_majority_a_transfer_is_unknown_and_then_settles_once() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    let hasty = cluster.client_at(0, ALICE, Options { deadline: WATCH, ..Options::default() });
    cluster.network().partition(&ids[..3]);
    cluster.network().partition(&ids[3..6]);
    let patient = alice.submit(1, Seq(2), pay(ALICES, BOBS, 7));
    let given_up = hasty.unwrap().submit(1, Seq(1), pay(ALICES, BOBS, 5)).await;
    assert!(matches!(given_up, Err(Error::Unknown(_))), "{given_up:?}");

    cluster.network().heal();
    assert_eq!(patient.await.unwrap().outcome, Outcome::Settled);
    let _ = settle(&alice, 1, 5).await;
    assert_paid(&cluster, &alice, 12).await;
}

#[tokio::test]
async fn under_overload_a_batch_is_settled_or_told_when_to_come_back() {
    const BATCHES: u64 = 400;
    const BATCH: u64 = 1000;
    let (cluster, alice) = launch(spec().set("execution.slowdown_ns=10000")).await;
    let gateway = line(&cluster, ReplicaId(0));
    let turned_away = std::cell::Cell::new(0);
    let send = async |nth: u64| {
        let requests: Vec<_> = (1..=BATCH).map(|seq| request(nth * BATCH + seq, 1)).collect();
        let attempt = || async {
            let status = match gateway.submit(1, &requests).await {
                Ok(answers) => return Some(answers),
                Err(status) => status,
            };
            assert_retryable(&status);
            let problem = Problem::from_status(&status)?;
            if problem.code == ProblemCode::Overloaded {
                assert!(!problem.retry_after.is_zero());
                turned_away.set(turned_away.get() + 1);
            }
            tokio::time::sleep(problem.retry_after).await;
            None
        };
        let answers = eventually(attempt).await.expect("a batch was never answered");
        assert!(answers.iter().all(|it| matches!(it, Answer::Final(Outcome::Settled, _))));
    };
    join_all((0..BATCHES).map(send)).await;
    assert!(turned_away.get() > 0, "the cluster was never overloaded");
    assert_paid(&cluster, &alice, (BATCHES * BATCH).cast_signed()).await;
}
