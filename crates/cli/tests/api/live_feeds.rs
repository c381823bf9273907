//! Streams of events, which a lane serves while they keep up, and the history whenever they do not.

use std::time::Duration;

use futures_util::future::join_all;
use kestrel_api::{ProblemCode, pb};
use kestrel_lab::cluster::{Cluster, Spec, TIMEOUT};
use kestrel_types::*;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tonic::Streaming;

use crate::caller::*;

const PAYEE: u64 = 2;

fn spec(replicas: usize) -> Spec {
    Spec::with_accounts(replicas, &[(10, 1, 1 << 40), (20, PAYEE, 0), (30, 3, 0)])
}

/// A stream whose first page has been read, and that page's cursor.
async fn follow(
    caller: &Caller,
    cursor: Option<pb::Cursor>,
) -> (Streaming<pb::FeedPage>, pb::Cursor) {
    let request = pb::FeedRequest { cursor, only_events: Some(true), ..Default::default() };
    let mut feed = caller.ledger().feed(caller.sign(request)).await.unwrap().into_inner();
    match cursor {
        Some(cursor) => (feed, cursor),
        None => {
            let cursor = next(&mut feed).await.unwrap().unwrap().next.unwrap();
            (feed, cursor)
        }
    }
}

/// Offers each amount from `first` on to the account `to`, in one message, and waits for the answers.
async fn offer(payer: &Caller, to: u64, first: u64, count: u64) {
    let request = |amount: u64| {
        let transfer = Transfer::new(AccountId(10), AccountId(to), Amount(amount));
        let operation =
            Operation::offer(PaymentId::from_name(&format!("{to} {amount}")), transfer, 3_600_000);
        pb::Request::from(&Request { seq: Seq(amount), operation })
    };
    let requests = Vec::from_iter((first..first + count).map(request));
    let batches = requests.chunks(1000).map(|it| pb::Batch {
        client: to,
        requests: it.into(),
        ..Default::default()
    });
    let (sender, mut responses) = payer.submit().await.unwrap();
    // The credit of a gateway that has just started, or whose machine is busy, takes a moment to grow.
    let credited = async {
        loop {
            sender.send(pb::SubmitRequest::default()).await.unwrap();
            if u64::from(next(&mut responses).await.unwrap().unwrap().credit) >= count {
                break;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, credited).await.expect("the credit covers the message");
    sender
        .send(pb::SubmitRequest { batches: batches.collect(), ..Default::default() })
        .await
        .unwrap();
    drop(sender);
    let mut settled = 0;
    while let Some(response) = next(&mut responses).await.unwrap() {
        let answers = response.replies.iter().flat_map(|reply| &reply.answers);
        settled += answers.filter(|it| it.verdict() == pb::Verdict::Settled).count() as u64;
    }
    assert_eq!(settled, count);
}

fn place(cursor: pb::Cursor) -> (u64, u64) {
    (cursor.height, cursor.index)
}

/// The next `count` events. Each must lie between the cursors of the page before and of its own.
async fn read(feed: &mut (Streaming<pb::FeedPage>, pb::Cursor), count: u64) -> Vec<pb::FeedEvent> {
    let mut events = Vec::new();
    while (events.len() as u64) < count {
        let page = next(&mut feed.0).await.unwrap().unwrap();
        let range = place(feed.1)..place(page.next.unwrap());
        assert!(range.start <= range.end && page.events.len() <= 1024, "{range:?}");
        assert!(page.events.iter().all(|it| range.contains(&(it.height, it.index.into()))));
        feed.1 = page.next.unwrap();
        events.extend(page.events);
    }
    events
}

#[tokio::test]
async fn every_reader_gets_each_event_once_however_it_keeps_up() {
    // The largest burst overflows a live feed's queue.
    const BURSTS: [u64; 9] = [1, 1, 3, 200, 1, 3000, 1, 12_000, 2];
    let (cluster, total) = (Cluster::launch(spec(1)).await.unwrap(), BURSTS.iter().sum());
    let [payer, payee] = [1, PAYEE].map(|member| Caller::new(&cluster, 0, member));
    let narrow = Caller::with_window(&cluster, 0, PAYEE, Some(500));
    // Only two streams of a connection bypass the HTTP/2 library.
    let mut prompt = join_all([&payee, &payee, &payee, &narrow].map(|it| follow(it, None))).await;
    let mut paused = follow(&Caller::with_window(&cluster, 0, PAYEE, Some(5000)), None).await;

    let mut all = Vec::new();
    for count in BURSTS {
        let first = all.len() as u64 + 1;
        let reads = join_all(prompt.iter_mut().map(|feed| read(feed, count)));
        let (seen, ()) = tokio::join!(reads, offer(&payer, 20, first, count));
        assert!(seen.iter().all(|events| *events == seen[0]));
        all.extend(seen[0].clone());
        offer(&payer, 30, first, 1).await;
    }
    let mut amounts =
        Vec::from_iter(all.iter().map(|it| it.event.clone().unwrap().transfer.unwrap().amount));
    amounts.sort_unstable();
    assert!(amounts.into_iter().eq(1..=total));
    assert!(read(&mut paused, total).await == all);

    // From the middle of the last block, and then live.
    let last = all.last().unwrap();
    let cursor = pb::Cursor { height: last.height, index: last.index.into() };
    let mut resumed = follow(&payee, Some(cursor)).await;
    assert_eq!(read(&mut resumed, 1).await, std::slice::from_ref(last));
    offer(&payer, 20, total + 1, 1).await;
    assert_eq!(read(&mut resumed, 1).await, read(&mut paused, 1).await);
}

#[tokio::test]
async fn a_revoked_key_sees_no_later_event() {
    let cluster = Cluster::launch(spec(1)).await.unwrap();
    let [operator, payer] = [0, 1].map(|member| Caller::new(&cluster, 0, member));
    let identity = Identity { member: MemberId(PAYEE), key: KeyId(9) };
    let key = MemberKey { identity, secret: [9; 32], signer: None };
    let add = json!({ "member": "2", "key": 9, "hash": key.hash().to_string() });
    operator.operate(1, json!({ "admin": { "add_key": add } })).await;
    let authorization = Some(format!("Bearer {}", key.reveal()));
    let holder = Caller::new(&cluster, 0, PAYEE).with_authorization(authorization);
    let mut feed = follow(&holder, None).await;
    for amount in 1..=3 {
        offer(&payer, 20, amount, 1).await;
        read(&mut feed, 1).await;
    }

    operator.operate(2, json!({ "admin": { "revoke_key": { "member": "2", "key": 9 } } })).await;
    offer(&payer, 20, 4, 1).await;
    let (pages, end) = until_failure(feed.0).await;
    assert_eq!(code(&end), ProblemCode::Unauthenticated);
    assert!(pages.iter().all(|page| page.events.is_empty()), "{pages:?}");
}

#[tokio::test]
async fn a_quiet_feed_keeps_talking_until_its_replica_loses_the_majority() {
    let cluster = Cluster::launch(spec(3)).await.unwrap();
    let payee = Caller::new(&cluster, 0, PAYEE);
    // A busy machine can cause an election, which ends a stream too.
    let feed = loop {
        payee.balance(20).await;
        let request = pb::FeedRequest { only_events: Some(true), ..Default::default() };
        let Ok(feed) = payee.ledger().feed(payee.sign(request)).await else { continue };
        let (mut feed, mut pages) = (feed.into_inner(), 0);
        while pages < 3 && next(&mut feed).await.is_ok() {
            pages += 1;
        }
        if pages == 3 {
            break feed;
        }
    };
    [1, 2].into_iter().for_each(|id| cluster.kill(ReplicaId(id)));
    assert_eq!(code(&until_failure(feed).await.1), ProblemCode::Stalled);
}
