//! The `Submit` stream, and gRPC's standard services.

use futures_util::{future::join_all, stream};
use kestrel_api::{ProblemCode, pb};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::ReplicaId;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use crate::{caller::*, launch};

#[tokio::test]
async fn each_batch_gets_one_reply_and_a_bad_one_spoils_no_other() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    let (sender, mut responses) = member.submit().await.unwrap();
    let empty = pb::Batch { requests: Vec::new(), ..batch(2, 10, 20, 1) };
    let batches = vec![batch(1, 10, 20, 1), empty, batch(3, 10, 20, 5000)];
    sender.send(pb::SubmitRequest { batches, ..Default::default() }).await.unwrap();
    for ping in [7, 0] {
        sender.send(pb::SubmitRequest { ping, ..Default::default() }).await.unwrap();
    }
    drop(sender);

    let (mut replies, mut pongs) = (Vec::new(), Vec::new());
    while let Some(response) = next(&mut responses).await.unwrap() {
        pongs.extend(response.pong);
        replies.extend(response.replies);
    }
    replies.sort_by_key(|reply| reply.id);
    let [settled, invalid, refused] = &replies[..] else { panic!("{replies:?}") };
    assert_eq!(settled.answers[0].verdict(), pb::Verdict::Settled);
    assert_eq!(invalid.problem.as_ref().unwrap().code(), ProblemCode::Invalid);
    assert_eq!(refused.answers[0].refusal(), pb::Refusal::InsufficientFunds);
    assert_eq!(pongs, [7, 0]);
}

/// The nth stream is told an nth of the member's credit, so together they hold twice what there is room for.
#[tokio::test]
async fn streams_that_each_keep_to_their_credit_wait_and_are_not_refused() {
    let spec = Spec::with_accounts(1, &[(10, 1, 1000), (20, 2, 1000)]);
    let cluster = Cluster::launch(spec.set("execution.slowdown_ns=5000")).await.unwrap();
    let mut streams = Vec::new();
    for _ in 0..32 {
        let (sender, mut responses) = Caller::new(&cluster, 0, 1).submit().await.unwrap();
        sender.send(pb::SubmitRequest::default()).await.unwrap();
        let credit = next(&mut responses).await.unwrap().unwrap().credit;
        streams.push((sender, responses, u64::from(credit).div_ceil(1000)));
    }
    let floods = (0..).zip(streams).map(async |(client, (sender, mut responses, count))| {
        let send = async {
            for id in 0..count {
                let requests = (0..1000).flat_map(|n| batch(1000 * id + n, 10, 20, 1).requests);
                let batches = vec![pb::Batch {
                    id,
                    client,
                    requests: requests.collect(),
                    timeline: None,
                    after_height: 0,
                    signature: None,
                    approval: None,
                    since: None,
                    since_time_us: None,
                    columns: None,
                }];
                sender.send(pb::SubmitRequest { batches, ..Default::default() }).await.unwrap();
            }
        };
        let receive = async {
            let mut replies = 0;
            while replies < count {
                for reply in next(&mut responses).await.unwrap().unwrap().replies {
                    assert_eq!((reply.problem, reply.answers.len()), (None, 1000));
                    replies += 1;
                }
            }
        };
        tokio::join!(send, receive);
    });
    join_all(floods).await;
}

#[tokio::test]
async fn a_replica_without_a_majority_says_so_keeps_talking_and_answers_later() {
    let cluster = launch(3).await;
    let member = Caller::new(&cluster, 0, 1);
    let (sender, mut responses) = member.submit().await.unwrap();
    let others = [ReplicaId(1), ReplicaId(2)];
    others.into_iter().for_each(|id| cluster.pause(id));
    while !next(&mut responses).await.unwrap().unwrap().not_serving {}

    let mut health = HealthClient::new(member.channel.clone());
    let mut health = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    while next(&mut health).await.unwrap().unwrap().status() != ServingStatus::NotServing {}

    sender
        .send(pb::SubmitRequest { batches: vec![batch(1, 10, 20, 1)], ..Default::default() })
        .await
        .unwrap();
    for _ in 0..5 {
        let keep_alive = next(&mut responses).await.unwrap().unwrap();
        let pb::SubmitResponse { credit, reconnect_spread_ms, .. } = keep_alive;
        let bare = pb::SubmitResponse { credit, reconnect_spread_ms, ..Default::default() };
        assert_eq!(keep_alive, pb::SubmitResponse { not_serving: true, ..bare });
        assert!(credit > 0);
    }
    others.into_iter().for_each(|id| cluster.resume(id));
    let reply = loop {
        if let Some(reply) = next(&mut responses).await.unwrap().unwrap().replies.pop() {
            break reply;
        }
    };
    assert_eq!(reply.answers[0].verdict(), pb::Verdict::Settled);
    while next(&mut health).await.unwrap().unwrap().status() != ServingStatus::Serving {}
}

#[tokio::test]
async fn reflection_lists_the_services() {
    let cluster = launch(1).await;
    let mut reflection = ServerReflectionClient::new(Caller::new(&cluster, 0, 1).channel);
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let request = ServerReflectionRequest { host: String::new(), message_request };
    let responses = reflection.server_reflection_info(stream::iter([request])).await.unwrap();
    let listed = format!("{:?}", next(&mut responses.into_inner()).await.unwrap());
    for service in ["kestrel.v1.Ledger", "kestrel.v1.Operator", "grpc.health.v1.Health"] {
        assert!(listed.contains(service), "{listed}");
    }
}
