//! What a caller can make a replica spend. `kestrel-lab bench --attack` does the same under load.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use kestrel_api::{ProblemCode, pb};
use kestrel_lab::cluster::{Cluster, TIMEOUT, eventually};
use kestrel_types::{Identity, KeyId, MemberId, MemberKey, ReplicaId};
use prost::Message;
use serde_json::json;
use tokio::{task::JoinSet, time::timeout};
use tonic::{Status, body::Body, codegen::Bytes};

use crate::{caller::*, launch};

async fn height(cluster: &Cluster) -> u64 {
    cluster.status(ReplicaId(0)).await.unwrap().replica.final_height().0
}

/// Puts 1,024 of the longest requests there are, 1.3 MB in all, into member 1's feed.
async fn send_long_links(member: &Caller) {
    let transfer = pb::Transfer { from: 10, to: 20, amount: 0, reference: "r".repeat(64) };
    let link = pb::request::Operation::Linked(pb::Linked { transfers: vec![transfer; 16] });
    let requests = (1..=1024).map(|seq| pb::Request {
        seq,
        operation: Some(link.clone()),
        created_s: None,
        currency: None,
        details: None,
        payment_id: None,
    });
    let batches = vec![pb::Batch {
        id: 1,
        client: 1,
        requests: requests.collect(),
        timeline: None,
        after_height: 0,
        signature: None,
        approval: None,
        since: None,
        since_time_us: None,
        columns: None,
    }];
    let (sender, mut responses) = member.submit().await.unwrap();
    sender.send(pb::SubmitRequest { batches, ..Default::default() }).await.unwrap();
    while next(&mut responses).await.unwrap().unwrap().replies.is_empty() {}
}

#[tokio::test]
async fn a_made_up_key_adds_nothing_to_the_history() {
    let cluster = launch(3).await;
    let made_up = MemberKey { secret: [7; 32], ..cluster.key(MemberId(1)).unwrap() };
    let authorization = Some(format!("Bearer {}", made_up.reveal()));
    let try_it = || async {
        let stranger = Caller::new(&cluster, 0, 1).with_authorization(authorization.clone());
        assert_eq!(stranger.get("/v1/accounts/10").await.status, 401);
    };
    let before = height(&cluster).await;
    for _ in 0..20 {
        join_all([try_it(), try_it()]).await;
    }
    // An election on a busy machine adds a block too.
    assert!(height(&cluster).await < before + 10);
}

#[tokio::test]
async fn a_page_of_the_feed_is_small_however_long_its_requests_are() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    send_long_links(&member).await;
    let (mut feed, mut entries) = (member.feed(Some(pb::Cursor::default())).await, 0);
    while entries < 1024 {
        let page = next(&mut feed).await.unwrap().unwrap();
        assert!(page.encoded_len() < 256 << 10);
        entries += page.entries.len();
    }
}

#[tokio::test]
async fn responses_that_a_member_leaves_unread_use_up_only_its_own_memory() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    send_long_links(&member).await;
    // 3,000 pages of over 100 KB are far more than the budget.
    let mut unread = Vec::new();
    let is_refused = loop {
        let line = Caller::with_window(&cluster, 0, 1, Some(1024));
        let ask = |_| line.start("GET", "/v1/feed?cursor.height=1", Body::empty());
        let replies = Vec::from_iter(join_all((0..100).map(ask)).await.into_iter().flatten());
        let is_refused = replies.iter().any(|reply| reply.status() == 429);
        unread.push(replies);
        if is_refused || unread.len() == 30 {
            break is_refused;
        }
    };
    assert!(is_refused);
    assert_eq!(Caller::new(&cluster, 0, 2).balance(20).await, 1000);
    drop(unread);
    let is_served =
        || async { (member.get("/v1/feed?cursor.height=1").await.status == 200).then_some(()) };
    eventually(is_served).await.expect("the memory is returned");
}

/// Reflection quotes an unknown symbol in its trailers, at three bytes for each space.
#[tokio::test]
async fn trailers_that_would_quote_a_long_question_keep_only_their_code() {
    let cluster = launch(1).await;
    let stranger = Caller::new(&cluster, 0, 1).with_authorization(None);
    for (spaces, is_quoted) in [(10, true), (1000, false)] {
        let mut question = Vec::new();
        prost::encoding::string::encode(4, &" ".repeat(spaces), &mut question);
        let framed = [&[0], &(question.len() as u32).to_be_bytes()[..], &question].concat();
        let body = Body::new(http_body_util::Full::new(Bytes::from(framed)));
        let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        let reply = stranger.start("POST", path, body).await.unwrap().into_body();
        let reply = http_body_util::BodyExt::collect(reply).await.unwrap();
        let status = Status::from_header_map(reply.trailers().unwrap()).unwrap();
        assert_eq!(status.code(), tonic::Code::NotFound);
        assert_eq!(status.message().contains("symbol"), is_quoted);
    }
}

#[tokio::test]
async fn a_message_is_charged_as_soon_as_its_length_is_known() {
    let cluster = launch(1).await;
    let (member, mut streams) = (Caller::new(&cluster, 0, 1), JoinSet::new());
    // 100 times 2 MiB is more than the budget, and fewer than the streams that a member may have.
    for _ in 0..100 {
        let prefix = Frame::data(Bytes::from_static(&[0, 0, 0x20, 0, 0]));
        let body =
            StreamBody::new(stream::iter([Ok::<_, Status>(prefix)]).chain(stream::pending()));
        let reply = member.start("POST", "/kestrel.v1.Ledger/Submit", Body::new(body));
        streams.spawn(async {
            let (head, body) = reply.await.unwrap().into_parts();
            let trailers =
                http_body_util::BodyExt::collect(body).await.unwrap().trailers().cloned();
            Status::from_header_map(&trailers.unwrap_or(head.headers)).unwrap()
        });
    }
    let refusal = timeout(TIMEOUT, streams.join_next()).await.unwrap().unwrap().unwrap();
    assert_eq!(code(&refusal), ProblemCode::Overloaded);
    assert_eq!(Caller::new(&cluster, 0, 2).pay(1, 20, 10, 1).await["verdict"], "settled");
}

#[tokio::test]
async fn a_connection_whose_key_is_revoked_stops_spending_its_members_budget() {
    let cluster = launch(1).await;
    let operator = Caller::new(&cluster, 0, 0);
    let key = MemberKey {
        identity: Identity { member: MemberId(1), key: KeyId(9) },
        secret: [9; 32],
        signer: None,
    };
    let add = json!({ "member": "1", "key": 9, "hash": key.hash().to_string() });
    operator.operate(1, json!({ "admin": { "add_key": add } })).await;
    let thief =
        Caller::new(&cluster, 0, 1).with_authorization(Some(format!("Bearer {}", key.reveal())));
    let stalled = || {
        let body = StreamBody::new(stream::pending::<Result<Frame<Bytes>, Status>>());
        Body::new(body)
    };
    let path = "/kestrel.v1.Ledger/GetAccount";
    let owner = Caller::new(&cluster, 0, 1);
    let [stolen, own] = [&thief, &owner].map(|it| tokio::spawn(it.start("POST", path, stalled())));
    thief.balance(10).await;

    let revoke = json!({ "revoke_key": { "member": "1", "key": 9 } });
    operator.operate(2, json!({ "admin": revoke })).await;
    assert!(timeout(TIMEOUT, stolen).await.expect("it is hung up on").unwrap().is_err());
    assert!(timeout(Duration::from_millis(500), own).await.is_err());
}

#[tokio::test]
async fn a_revoked_key_closes_a_connection_that_another_member_pays_for() {
    let cluster = launch(1).await;
    let (operator, accomplice) = (Caller::new(&cluster, 0, 0), Caller::new(&cluster, 0, 2));
    accomplice.balance(20).await;
    let stolen = cluster.key(MemberId(1)).unwrap();
    let thief = accomplice.with_authorization(Some(format!("Bearer {}", stolen.reveal())));
    // It holds one of member 1's batches in flight.
    let stalled = tokio::spawn(thief.start("POST", "/kestrel.v1.Ledger/SubmitBatch", endless()));
    thief.balance(10).await;

    let revoke = json!({ "revoke_key": { "member": "1", "key": stolen.identity.key.0 } });
    operator.operate(1, json!({ "admin": revoke })).await;
    assert!(timeout(TIMEOUT, stalled).await.expect("it is hung up on").unwrap().is_err());
}

#[tokio::test]
async fn a_connection_that_shows_no_key_is_closed_however_lively_it_is() {
    let cluster = launch(1).await;
    let stranger = Caller::new(&cluster, 0, 1).with_authorization(None);
    let body = Body::new(http_body_util::Full::new(Bytes::from_static(&[0; 5])));
    let watching = stranger.start("POST", "/grpc.health.v1.Health/Watch", body).await.unwrap();
    let ended = timeout(TIMEOUT, http_body_util::BodyExt::collect(watching.into_body())).await;
    assert!(ended.expect("it is hung up on").is_err());
}

/// The limit is so low that a member passes it within its budget, as it would by an unseen cost.
#[tokio::test]
async fn past_its_memory_limit_a_replica_sheds_the_heaviest_member_and_keeps_a_light_one() {
    let cluster = launch(1).await;
    let id = ReplicaId(0);
    send_long_links(&Caller::new(&cluster, 0, 1)).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(id).unwrap()));
    let status = status.unwrap();
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    let limit_mib = kib.unwrap().parse::<u64>().unwrap() / 1024 + 64;
    cluster.kill(id);
    cluster.set(id, &format!("tuning.memory_mib={limit_mib}"));
    cluster.start(id).unwrap();
    cluster.ready().await.unwrap();

    let (sender, mut responses) = Caller::new(&cluster, 0, 2).submit().await.unwrap();
    let mut unread = Vec::new();
    while !cluster.log(id).contains("closing the connections of member 1") {
        assert!(unread.len() < 1000, "nobody was shed");
        let line = Caller::with_window(&cluster, 0, 1, Some(1024));
        let ask = |_| line.start("GET", "/v1/feed?cursor.height=1", Body::empty());
        unread.push(join_all((0..10).map(ask)).await);
    }
    let oldest = unread.swap_remove(0).swap_remove(0).unwrap().into_body();
    assert!(http_body_util::BodyExt::collect(oldest).await.is_err());
    sender
        .send(pb::SubmitRequest { batches: vec![batch(1, 20, 10, 1)], ..Default::default() })
        .await
        .unwrap();
    while next(&mut responses).await.unwrap().unwrap().replies.is_empty() {}
}

fn endless() -> Body {
    Body::new(StreamBody::new(stream::pending::<Result<Frame<Bytes>, Status>>()))
}
