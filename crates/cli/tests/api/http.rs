//! What HTTP adds to the meaning that it shares with gRPC.

use kestrel_types::ReplicaId;
use serde_json::json;

use crate::{caller::*, launch};

#[tokio::test]
async fn a_transfer_settles_once_however_often_it_is_posted() {
    let cluster = launch(3).await;
    let [here, there] = [0, 2].map(|replica| Caller::new(&cluster, replica, 1));
    let mut payment = json!({
        "client": "18446744073709551615", "seq": "1", "from": "10", "to": "20", "amount": "25",
        "reference": "eb6305c9-1f7f-49de-aed0-16487c27b42d",
    });
    let answer = here.post("/v1/transfers", payment.clone()).await.ok();
    assert_eq!(answer["verdict"], "settled");
    assert_eq!(there.post("/v1/transfers", payment.clone()).await.ok(), answer);

    let status = there.get("/v1/clients/18446744073709551615/requests/1").await.ok();
    assert_eq!(status["answer"], answer);
    assert_eq!(status["request"]["transfer"]["reference"], payment["reference"]);
    assert_eq!(there.get("/v1/clients/18446744073709551615").await.ok()["next_seq"], "2");

    payment["amount"] = "26".into();
    let conflict = here.post("/v1/transfers", payment).await;
    assert_eq!(conflict.headers["content-type"], "application/problem+json");
    let problem = conflict.json();
    assert_eq!((conflict.status, &problem["status"]), (409, &json!(409)));
    assert_eq!([&problem["code"], &problem["type"]], ["conflict", "urn:kestrel:problem:conflict"]);
    assert_eq!(there.balance(10).await, 975);
}

#[tokio::test]
async fn details_are_hex_and_those_that_cannot_be_kept_are_refused() {
    let cluster = launch(1).await;
    let [payer, payee] = [1, 2].map(|member| Caller::new(&cluster, 0, member));
    let longest = "ab".repeat(2048);
    let payment = |details: &str| json!({ "client": "1", "seq": "1", "from": "10", "to": "20", "amount": "25", "reference": "", "details": details });
    let batch = |requests| json!({ "client": "1", "requests": requests });
    let release = json!([{ "seq": "1", "release": { "id": "1" }, "details": "ab" }]);
    for (path, body, complaint) in [
        ("/v1/transfers", payment(&format!("{longest}ab")), "at most 2048 bytes"),
        ("/v1/transfers", payment("Anna"), "hex"),
        ("/v1/batches", batch(release), "only a transfer, an offer, a return or a notice"),
    ] {
        let problem = payer.post(path, body).await.json();
        assert_eq!(problem["code"], "invalid");
        assert!(problem["detail"].as_str().unwrap().contains(complaint), "{problem}");
    }
    let answer = payer.post("/v1/transfers", payment(&longest)).await.ok();
    assert_eq!(answer["verdict"], "settled");
    assert_eq!(payer.post("/v1/transfers", payment("")).await.status, 409);
    assert_eq!(payer.get("/v1/clients/1/requests/1").await.ok()["request"]["details"], longest);

    let statement = payee.get("/v1/accounts/20/statement?with_details=true").await.ok();
    assert_eq!(statement["entries"][0]["details"], longest);
    let csv = payee.get("/v1/accounts/20/statement.csv?with_details=true").await;
    let rows = Vec::from_iter(csv.text.lines());
    let ends = Vec::from_iter(rows.iter().map(|row| row.split(',').nth(10).unwrap()));
    assert_eq!(ends, ["details", "", &longest, ""]);
}

#[tokio::test]
async fn without_a_majority_a_read_is_retryable_and_the_status_still_answers() {
    let cluster = launch(3).await;
    let [operator, member] = [0, 1].map(|member| Caller::new(&cluster, 0, member));
    member.balance(10).await;
    cluster.kill(ReplicaId(1));
    cluster.kill(ReplicaId(2));

    let reply = member.send("GET", "/v1/accounts/10", Vec::new()).await;
    assert_eq!((reply.status, reply.headers["retry-after"].to_str().unwrap()), (503, "1"));
    assert_eq!(operator.get("/v1/operator/status").await.ok()["serving"], false);
    assert_eq!(member.get("/v1/ping").await.ok()["serving"], false);
}

#[tokio::test]
async fn the_header_of_the_genesis_is_the_parent_of_the_first_and_has_no_proof() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    member.pay(1, 10, 20, 1).await;
    let [genesis, first] = [0, 1].map(|height| format!("/v1/header?height={height}"));
    let (genesis, first) = (member.get(&genesis).await.ok(), member.get(&first).await.ok());
    let header = |reply: &serde_json::Value| {
        let header = kestrel_api::json::decode::<kestrel_api::pb::Header>(&reply["header"]);
        kestrel_types::Header::try_from(header.unwrap()).unwrap()
    };
    assert_eq!(header(&genesis).hash(), header(&first).parent);
    assert!(genesis.get("finality").is_none());
}

#[tokio::test]
async fn no_next_number_is_offered_above_the_highest() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    assert_eq!(member.pay(u64::MAX, 10, 20, 1).await["verdict"], "settled");
    assert_eq!(member.get("/v1/clients/1").await.ok()["next_seq"], "0");
    let client = cluster.client(kestrel_types::MemberId(1)).unwrap();
    assert!(matches!(client.next_seq(1).await, Err(kestrel_client::Error::Invalid(_))));
}
