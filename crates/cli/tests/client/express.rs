//! Instructions that arrive at a connector together share their reads, which a proxy counts.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::future::join_all;
use jiff::{SignedDuration, Timestamp};
use kestrel_api::{Problem, ProblemCode};
use kestrel_client::{Client, Error, Options};
use kestrel_files::{Directory, Express, Input, Status, Terms};
use kestrel_lab::cluster::Cluster;
use kestrel_types::{PaymentId, ReplicaId};
use serde_json::json;
use tonic::{body::Body, codegen::http::Request};

use crate::{BANK, launch, missing_history::proxy, pay};

const COUNT: usize = 500;

/// The calls of one method.
#[derive(Default)]
struct Calls {
    count: AtomicUsize,
    are_refused: AtomicBool,
}

async fn counting(
    cluster: &Cluster,
    method: &'static str,
    deadline_s: u64,
) -> (Express, Arc<Calls>) {
    let (mut profile, calls) = (cluster.profile_at(0), Arc::new(Calls::default()));
    let noted = calls.clone();
    let note = move |call: Request<Body>| {
        let is_counted = call.uri().path().ends_with(method);
        noted.count.fetch_add(is_counted.into(), SeqCst);
        let is_refused = is_counted && noted.are_refused.load(SeqCst);
        async move {
            if is_refused { Err(Problem::new(ProblemCode::Overloaded, "busy")) } else { Ok(call) }
        }
    };
    profile.replicas[0].address =
        proxy(cluster, ReplicaId(0), &profile.replicas[0].address, note).await;
    let options = Options { deadline: Duration::from_secs(deadline_s), ..Options::default() };
    (Express::new(Client::new(&profile, cluster.key(BANK).unwrap(), options).unwrap()), calls)
}

/// Sends a new transfer that counts as made just now.
async fn send(express: &Express) -> Status {
    let json = json!({
        "type": "transfer", "id": PaymentId::from_random(rand::random()).to_string(),
        "instructed": (Timestamp::now() + SignedDuration::from_secs(60)).to_string(),
        "amount": "0.01", "currency": "EUR", "debtor": { "account": "10" }, "creditor": { "account": "20" },
    });
    let input = Input::read(json.to_string().as_bytes(), &Directory::default(), &Terms::default());
    let Ok(Input::Instruction(file)) = input else { panic!("{input:?}") };
    express.send(&file).await.unwrap().statuses.remove(0)
}

async fn settle_many(express: &Express) {
    for status in join_all((0..COUNT).map(|_| send(express))).await {
        assert!(matches!(status, Status::Settled(_)), "{status:?}");
    }
}

async fn raise_floor(cluster: &Cluster) {
    let paid = cluster.client(BANK).unwrap().pay(PaymentId::from_name("floor"), pay(1)).await;
    cluster.raise_floor(paid.unwrap().place.height).await.unwrap();
}

#[tokio::test]
async fn a_paying_account_is_not_read_for_each_instruction() {
    let cluster = launch(1).await;
    let (express, calls) = counting(&cluster, "/GetAccount", 120).await;
    settle_many(&express).await;
    assert!(calls.count.load(SeqCst) < COUNT / 10);
}

#[tokio::test]
async fn a_floor_that_has_risen_is_not_read_for_each_instruction() {
    let cluster = launch(1).await;
    let (express, calls) = counting(&cluster, "/ReadFeed", 120).await;
    express.refresh().await.unwrap();
    raise_floor(&cluster).await;
    settle_many(&express).await;
    assert!(calls.count.load(SeqCst) < COUNT / 10);
}

#[tokio::test]
async fn a_floor_that_cannot_be_read_makes_nothing_too_old() {
    let cluster = launch(1).await;
    let (express, calls) = counting(&cluster, "/ReadFeed", 10).await;
    assert!(matches!(send(&express).await, Status::Settled(_)));
    raise_floor(&cluster).await;
    calls.are_refused.store(true, SeqCst);
    let status = send(&express).await;
    assert!(matches!(status, Status::Unknown(Error::Unknown(_))), "{status:?}");
}
