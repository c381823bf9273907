//! Each promise, shown on seven real processes by the schedule that comes closest to breaking it.

mod answers;
#[cfg(target_os = "linux")]
mod clocks;
mod coming_back;
mod privacy;
mod speculation;
mod spread;
#[cfg(target_os = "linux")]
mod threads;

use std::time::Duration;

use kestrel_api::Problem;
use kestrel_client::{Client, Decision, Freshness};
use kestrel_lab::cluster::{Cluster, Direct, Spec};
use kestrel_types::*;
use tonic::Status;

const ALICE: MemberId = MemberId(1);
const BOB: MemberId = MemberId(2);
const ALICES: AccountId = AccountId(10);
const BOBS: AccountId = AccountId(20);
const CAROLS: AccountId = AccountId(30);
const OPENING: i64 = 1_000_000;
/// How long something that must not happen is given to happen.
const WATCH: Duration = Duration::from_secs(3);

fn spec() -> Spec {
    Spec::with_accounts(7, &[(10, 1, OPENING), (20, 2, 0), (30, 3, 0)])
}

async fn launch(spec: Spec) -> (Cluster, Client) {
    let cluster = Cluster::launch(spec).await.unwrap();
    let alice = cluster.client(ALICE).unwrap();
    (cluster, alice)
}

fn pay(from: AccountId, to: AccountId, amount: i64) -> Operation {
    Operation::Transfer(Transfer::new(from, to, Amount(amount.cast_unsigned())))
}

/// Alice's request to pay Bob.
fn request(seq: u64, amount: i64) -> Request {
    Request { seq: Seq(seq), operation: pay(ALICES, BOBS, amount) }
}

async fn settle(alice: &Client, seq: u64, amount: i64) -> Decision {
    let decision = alice.submit(1, Seq(seq), pay(ALICES, BOBS, amount)).await.unwrap();
    assert_eq!(decision.outcome, Outcome::Settled);
    decision
}

fn line(cluster: &Cluster, id: ReplicaId) -> Direct {
    cluster.direct(id, &cluster.key(ALICE).unwrap()).unwrap()
}

/// The leader, and then the others.
async fn leader_first(cluster: &Cluster) -> Vec<ReplicaId> {
    let leader = cluster.ready().await.unwrap();
    let mut ids: Vec<_> = cluster.ids().collect();
    ids.sort_by_key(|&id| id != leader);
    ids
}

/// Every running replica agrees that Alice has paid this much.
async fn assert_paid(cluster: &Cluster, alice: &Client, amount: i64) {
    for id in cluster.running() {
        let account = alice.pinned(id).balance(ALICES, Freshness::Linearizable).await.unwrap();
        assert_eq!(account.balance, Balance(OPENING - amount), "replica {id}");
    }
}

/// The call stalls, or fails in a way that invites a retry.
async fn assert_no_answer<T: std::fmt::Debug>(call: impl Future<Output = Result<T, Status>>) {
    if let Ok(result) = tokio::time::timeout(WATCH, call).await {
        assert_retryable(&result.expect_err("it answered"));
    }
}

fn assert_retryable(status: &Status) {
    let problem = Problem::from_status(status);
    assert!(problem.is_none_or(|problem| problem.code.is_retryable()), "{status}");
}
