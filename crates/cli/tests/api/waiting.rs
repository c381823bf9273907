//! Batches that wait on their streams, because their member has no room.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use futures_util::future::select_all;
use kestrel_api::pb;
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::ReplicaId;
use tokio::{sync::mpsc, time::sleep};
use tonic::Status;

use crate::caller::*;

const BATCH: u64 = 1000;

/// It executes 50,000 transfers a second, which is below a member's default rate.
async fn slow_cluster() -> Cluster {
    let spec = Spec::with_accounts(3, &[(10, 1, 1000), (20, 2, 1000)]);
    Cluster::launch(spec.set("execution.slowdown_ns=20000")).await.unwrap()
}

/// What the streams of a bulk payer have seen, together.
#[derive(Default)]
struct Bulk {
    answered: Cell<u64>,
    latency_max: Cell<Duration>,
}

impl Bulk {
    /// Sends all that rule 2 allows on a connection of its own, until the stream fails.
    async fn pay(&self, caller: Caller, client: u64, reference: &str) -> Status {
        let (sender, mut responses) = match caller.submit().await {
            Ok(stream) => stream,
            Err(status) => return status,
        };
        let (queue, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(message) = queued.recv().await {
                _ = sender.send(message).await;
            }
        });
        let (mut credit, mut unanswered, mut fresh, mut again) = (1, 0, 0.., VecDeque::new());
        let mut sent_at = BTreeMap::new();
        loop {
            while unanswered < credit {
                let id = again.pop_front().or_else(|| fresh.next()).unwrap();
                let batches = vec![bulk_batch(client, id, reference)];
                _ = queue.send(pb::SubmitRequest { batches, ..Default::default() });
                unanswered += BATCH;
                sent_at.insert(id, Instant::now());
            }
            let response = match next(&mut responses).await {
                Ok(response) => response.expect("this side is still open"),
                Err(status) => return status,
            };
            credit = response.credit.into();
            for reply in response.replies {
                unanswered -= BATCH;
                let latency = sent_at.remove(&reply.id).expect("it was sent").elapsed();
                self.latency_max.update(|max| max.max(latency));
                self.answered.update(|count| count + reply.answers.len() as u64);
                again.extend(reply.retry.map(|_| reply.id));
            }
        }
    }

    async fn until_answered(&self, transfers: u64) {
        while self.answered.get() < transfers {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn bulk_batch(client: u64, id: u64, reference: &str) -> pb::Batch {
    let transfer = pb::Transfer { from: 10, to: 20, amount: 1, reference: reference.into() };
    let operation = Some(pb::request::Operation::Transfer(transfer));
    let request = |seq| pb::Request {
        seq,
        operation: operation.clone(),
        created_s: None,
        currency: None,
        details: None,
        payment_id: None,
    };
    pb::Batch {
        id,
        client,
        requests: (BATCH * id..BATCH * (id + 1)).map(request).collect(),
        timeline: None,
        after_height: 0,
        signature: None,
        approval: None,
        since: None,
        since_time_us: None,
        columns: None,
    }
}

/// A member may have 128 streams, and each may always have one batch unanswered.
async fn a_hundred_streams_pay_until(is_over: impl AsyncFnOnce(&Cluster, &Bulk)) {
    let (cluster, bulk, reference) = (slow_cluster().await, Bulk::default(), "r".repeat(64));
    let pay = |client| Box::pin(bulk.pay(Caller::new(&cluster, 0, 1), client, &reference));
    tokio::select! {
        (status, ..) = select_all((0..100).map(pay)) => panic!("a stream failed: {status:?}"),
        () = is_over(&cluster, &bulk) => {}
    }
}

#[tokio::test]
async fn a_stream_within_its_credit_is_not_ended_for_what_waits() {
    a_hundred_streams_pay_until(async |_, bulk| bulk.until_answered(500_000).await).await;
}

#[tokio::test]
async fn what_waits_within_the_credit_does_not_shut_out_its_members_reads() {
    a_hundred_streams_pay_until(async |cluster, bulk| {
        let reader = Caller::new(cluster, 0, 1);
        while bulk.answered.get() < 500_000 {
            reader.get("/v1/accounts/10").await.ok();
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

/// A replica cannot have held a batch for longer than its sender waited.
#[tokio::test]
async fn the_wait_that_the_operator_is_told_of_is_no_longer_than_a_member_saw() {
    let (cluster, bulk) = (slow_cluster().await, Bulk::default());
    let pay = |client| Box::pin(bulk.pay(Caller::new(&cluster, 0, 1), client, ""));
    tokio::select! {
        (status, ..) = select_all((0..4).map(pay)) => panic!("{status:?}"),
        () = bulk.until_answered(1_000_000) => {}
    }
    let log = cluster.log(ReplicaId(0));
    let told = log.split("longest_ms=").skip(1).filter_map(|it| it.split_whitespace().next());
    let told_ms = told.map(|ms| ms.parse::<u128>().unwrap()).max().unwrap_or(0);
    // The factor allows for the log's rounding, and for batches whose replies are on their way.
    let seen_ms = bulk.latency_max.get().as_millis();
    assert!(told_ms <= 2 * seen_ms, "the log says {told_ms} ms, and members saw {seen_ms} ms");
}
