//! Input that no honest client sends. It must cost no crash, no unbounded memory and no money.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use kestrel_api::{ProblemCode, REQUEST_BYTES_MAX, STREAM_BATCHES_MAX, pb};
use kestrel_lab::cluster::{TIMEOUT, eventually};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio::{task::JoinSet, time::timeout};
use tonic::{Code, Status, body::Body, codegen::Bytes};

use crate::{caller::*, launch};

#[tokio::test]
async fn malformed_http_gets_a_problem_that_names_the_mistake() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    let paying = |rest: &str| format!(r#"{{"client":"1","seq":"1","from":"10","to":"20"{rest}}}"#);
    let long_reference = format!(r#","amount":"1","reference":"{}""#, "é".repeat(33));
    for (call, body, status, detail) in [
        ("POST /v1/transfers", "{".into(), 400, "not JSON"),
        ("POST /v1/transfers", "[".repeat(100_000), 400, "not JSON"),
        ("POST /v1/transfers", paying(""), 400, "amount: is missing"),
        ("POST /v1/transfers", paying(r#","amount":1"#), 400, "amount: must be a string"),
        ("POST /v1/transfers", paying(r#","amount":"-1""#), 400, "amount: must be a string"),
        ("POST /v1/transfers", paying(r#","amount":"1","amount":"9""#), 400, "amount` is repeated"),
        ("POST /v1/transfers", paying(&long_reference), 422, "64 bytes"),
        ("POST /v1/batches", r#"{"client":"1","requests":[]}"#.into(), 422, "1 to 1024"),
        ("POST /v1/batches", " ".repeat(600 << 10), 413, "longer than"),
        ("GET /v1/accounts/ten", String::new(), 400, "account: must be"),
        ("GET /v1/accounts/%ff", String::new(), 400, "UTF-8"),
        ("GET /v1/accounts/10?account=20", String::new(), 400, "repeated"),
        ("GET /v1/accounts/10?token=18446744073709551615", String::new(), 422, "height"),
        ("GET /v1/feed?cursor.height=18446744073709551615", String::new(), 422, "height"),
        ("GET /v1/receipts/0/0", String::new(), 404, "no such request"),
        ("GET /v1/receipts/1/4294967295", String::new(), 404, "no such request"),
        ("GET /v2", String::new(), 404, "no such path"),
        ("DELETE /v1/accounts/10", String::new(), 405, "another method"),
    ] {
        let (method, path) = call.split_once(' ').unwrap();
        let reply = member.send(method, path, body.into()).await;
        assert_eq!(reply.status, status, "{call}: {}", reply.text);
        assert!(
            reply.json()["detail"].as_str().unwrap().contains(detail),
            "{call}: {}",
            reply.text
        );
    }
    assert_eq!(member.get("/v1/clients/1").await.ok()["next_seq"], "1", "nothing was recorded");
}

#[tokio::test]
async fn noise_in_any_grpc_call_stops_nothing() {
    let cluster = launch(1).await;
    let operator = Caller::new(&cluster, 0, 0);
    let mut random = SmallRng::seed_from_u64(1);
    let calls = "Ledger/Ping Ledger/Submit Ledger/SubmitBatch Ledger/SubmitTransfer \
        Ledger/GetAccount Ledger/GetMember Ledger/GetHold Ledger/GetRequest Ledger/GetClient \
        Ledger/GetHeader Ledger/GetReceipt Ledger/GetBalanceProof Ledger/GetStatement \
        Ledger/ListAccounts Ledger/ListHolds Ledger/ListOffers Ledger/ListDirectory Ledger/GetDayStatement \
        Operator/ListMembers Operator/GetTrialBalance \
        Ledger/Nothing Operator/ReadLog Operator/ListBalances Operator/GetStatus";
    for call in calls.split(' ').cycle().take(3400) {
        // Mostly well-formed fields with extreme values, which get further than plain noise.
        let mut message = Vec::new();
        for _ in 0..random.random_range(0..5) {
            message.push(random.random_range(1..9u8) << 3);
            match random.random_range(0..8) {
                0 => message.extend(random.random::<[u8; 6]>()),
                1..4 => message.extend([255, 255, 255, 255, 255, 255, 255, 255, 255, 1]),
                _ => message.push([0, 1, 10][random.random_range(0..3)]),
            }
        }
        let length =
            if random.random_ratio(1, 10) { random.random() } else { message.len() as u32 };
        let frame = [&[0][..], &length.to_be_bytes(), &message].concat();
        operator.send("POST", &format!("/kestrel.v1.{call}"), frame).await;
    }
    assert_eq!(cluster.crashes(), [""; 0]);
    assert_eq!(operator.balance(10).await, 1000);
}

#[tokio::test]
async fn an_oversized_message_ends_only_its_own_call() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    let plenty = |count| vec![batch(1, 10, 20, 1).requests.remove(0); count];
    let too_long = pb::Batch { requests: plenty(REQUEST_BYTES_MAX / 8), ..Default::default() };
    for batches in [vec![too_long], vec![pb::Batch::default(); STREAM_BATCHES_MAX + 1]] {
        let (sender, responses) = member.submit().await.unwrap();
        sender.send(pb::SubmitRequest { batches, ..Default::default() }).await.unwrap();
        assert_eq!(code(&until_failure(responses).await.1), ProblemCode::Invalid);
    }
    for (count, expected) in [(1025, Code::InvalidArgument), (50_000, Code::OutOfRange)] {
        let request = member.sign(pb::SubmitBatchRequest {
            client: 1,
            timeline: None,
            requests: plenty(count),
            signature: None,
            approval: None,
            since: None,
            since_time_us: None,
        });
        assert_eq!(member.ledger().submit_batch(request).await.unwrap_err().code(), expected);
    }
    assert_eq!(member.balance(10).await, 1000);
}

#[tokio::test]
async fn a_client_that_never_reads_stops_being_read() {
    /// Far more than the windows and buffers on both sides hold.
    const MESSAGES_MAX: usize = 2000;
    let cluster = launch(1).await;
    let (sender, _unread) = Caller::new(&cluster, 0, 1).submit().await.unwrap();
    let message =
        pb::SubmitRequest { batches: vec![batch(1, 10, 20, 1); 2000], ..Default::default() };
    let mut sent = 0;
    while let Ok(taken) = timeout(Duration::from_secs(2), sender.send(message.clone())).await {
        taken.expect("the stream stays open");
        sent += 1;
        assert!(sent < MESSAGES_MAX, "the replica goes on reading");
    }
    assert_eq!(Caller::new(&cluster, 0, 2).pay(1, 20, 30, 1).await["verdict"], "settled");
    assert_eq!(Caller::new(&cluster, 0, 1).balance(10).await, 999);
}

#[tokio::test]
async fn a_member_can_hold_only_so_many_streams() {
    let cluster = launch(1).await;
    let greedy = Caller::new(&cluster, 0, 1);
    let mut streams = Vec::new();
    let refusal = loop {
        match greedy.submit().await {
            Ok(stream) => streams.push(stream),
            Err(status) => break status,
        }
        assert!(streams.len() <= 128);
    };
    assert_eq!(code(&refusal), ProblemCode::Overloaded);
    let reply = greedy.get("/v1/feed").await;
    assert_eq!((reply.status, reply.headers["retry-after"].to_str().unwrap()), (429, "1"));
    Caller::new(&cluster, 0, 2).submit().await.unwrap();

    streams.clear();
    eventually(|| async { greedy.submit().await.ok() }).await.unwrap();
}

/// Starts a thousand calls on a new connection, and finishes the body of none.
async fn stall_calls(caller: &Caller) -> JoinSet<Option<Code>> {
    let mut calls = JoinSet::new();
    for _ in 0..1000 {
        let start = Frame::data(Bytes::from_static(&[0, 0, 0, 0, 9, 8]));
        let body = StreamBody::new(stream::iter([Ok::<_, Status>(start)]).chain(stream::pending()));
        let reply = caller.start("POST", "/kestrel.v1.Ledger/GetAccount", Body::new(body));
        calls.spawn(async { Some(Status::from_header_map(reply.await.ok()?.headers())?.code()) });
    }
    tokio::task::yield_now().await;
    // One connection's calls arrive in order, so this one is behind them all.
    _ = caller.start("GET", "/v1/ping", Body::empty()).await;
    calls
}

#[tokio::test]
async fn strangers_who_stall_their_calls_push_out_only_each_other() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    let (sender, mut responses) = member.submit().await.unwrap();
    let mut floods = Vec::new();
    for _ in 0..6 {
        let stranger = Caller::new(&cluster, 0, 1).with_authorization(None);
        floods.push(stall_calls(&stranger).await);
    }
    let oldest = timeout(TIMEOUT, floods.remove(0).join_all()).await;
    assert!(oldest.expect("the oldest stranger is hung up on").iter().all(Option::is_none));

    sender
        .send(pb::SubmitRequest { batches: vec![batch(1, 10, 20, 1)], ..Default::default() })
        .await
        .unwrap();
    while next(&mut responses).await.unwrap().unwrap().replies.is_empty() {}
    Caller::new(&cluster, 0, 1).with_authorization(None).get("/v1/ping").await.ok();
    assert_eq!(Caller::new(&cluster, 0, 2).balance(20).await, 1001);
}

#[tokio::test]
async fn a_member_that_stalls_its_calls_uses_up_only_its_own_quota() {
    let cluster = launch(1).await;
    let mut floods = Vec::new();
    for _ in 0..10 {
        floods.push(stall_calls(&Caller::new(&cluster, 0, 1)).await);
    }
    let refused = timeout(TIMEOUT, floods[9].join_next()).await.unwrap();
    assert_eq!(refused.unwrap().unwrap(), Some(Code::ResourceExhausted));
    assert_eq!(Caller::new(&cluster, 0, 1).get("/v1/accounts/10").await.status, 429);
    assert_eq!(Caller::new(&cluster, 0, 2).balance(20).await, 1000);
}

#[tokio::test]
async fn a_member_that_hoards_connections_pushes_out_only_its_own() {
    let cluster = launch(1).await;
    let (sender, mut responses) = Caller::new(&cluster, 0, 2).submit().await.unwrap();
    let (_sender, mut oldest) = Caller::new(&cluster, 0, 1).submit().await.unwrap();
    let mut hoard = Vec::new();
    for _ in 0..1024 {
        let connection = Caller::new(&cluster, 0, 1);
        connection.get("/v1/ping").await.ok();
        hoard.push(connection);
    }
    while let Ok(Some(_)) = next(&mut oldest).await {}

    sender
        .send(pb::SubmitRequest { batches: vec![batch(1, 20, 10, 1)], ..Default::default() })
        .await
        .unwrap();
    while next(&mut responses).await.unwrap().unwrap().replies.is_empty() {}
    assert_eq!(hoard[1023].balance(10).await, 1001);
}
