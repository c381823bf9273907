//! Who may do what.

use kestrel_api::{
    ProblemCode,
    pb::{self, operator_client::OperatorClient},
};
use kestrel_types::{Identity, KeyId, MemberId, MemberKey};
use serde_json::json;

use crate::{caller::*, launch};

#[tokio::test]
async fn a_member_reads_only_what_is_its_own() {
    let cluster = launch(3).await;
    let [operator, owner, other] = [0, 1, 3].map(|member| Caller::new(&cluster, 1, member));
    let receipt = receipt_path(&owner.pay(1, 10, 20, 5).await);
    let hold = json!({ "id": "7", "transfer": transfer(10, 20, 1), "lifetime_ms": "9000000" });
    assert_eq!(owner.operate(2, json!({ "hold": hold })).await["verdict"], "settled");

    for (path, status) in [
        ("/v1/accounts/10", 404),
        ("/v1/accounts/10?token=0", 404),
        ("/v1/accounts/10/proof", 404),
        ("/v1/accounts/10/statement", 404),
        ("/v1/accounts/10/statement.csv", 404),
        (&receipt, 404),
        ("/v1/member?member=1", 403),
        ("/v1/holds/7?member=1", 403),
        ("/v1/accounts?member=1", 403),
        ("/v1/holds?member=1", 403),
        ("/v1/offers?member=1", 403),
        ("/v1/day?member=1", 403),
        ("/v1/clients/1?member=1", 403),
        ("/v1/clients/1/requests/1?member=1", 403),
        ("/v1/feed?member=1&cursor.height=1", 403),
    ] {
        let statuses = (owner.get(path).await, operator.get(path).await, other.get(path).await);
        assert_eq!(
            (statuses.0.status, statuses.1.status, statuses.2.status),
            (200, 200, status),
            "{path}"
        );
    }
    for path in
        ["/v1/operator/log?from_height=1", "/v1/operator/balances?cursor=0", "/v1/operator/status"]
    {
        assert_eq!(
            (operator.get(path).await.status, owner.get(path).await.status),
            (200, 403),
            "{path}"
        );
    }
    let status = OperatorClient::new(owner.channel.clone())
        .get_status(owner.sign(pb::GetStatusRequest::default()))
        .await;
    assert_eq!(code(&status.unwrap_err()), ProblemCode::Forbidden);

    // Nothing tells another's account, hold or client from one that does not exist.
    assert_eq!(other.get("/v1/accounts/10").await.text, other.get("/v1/accounts/11").await.text);
    assert_eq!(other.get("/v1/holds/7").await.status, 404);
    assert_eq!(other.get("/v1/clients/1/requests/1").await.ok().get("answer"), None);
    assert_eq!(other.get("/v1/feed?cursor.height=1").await.ok()["entries"], json!([]));
}

#[tokio::test]
async fn a_payee_finds_no_trace_of_a_refusal() {
    let cluster = launch(1).await;
    let [operator, payer, payee] = [0, 1, 2].map(|member| Caller::new(&cluster, 0, member));
    assert_eq!(payer.pay(1, 10, 20, 1).await["verdict"], "settled");
    let all_it_sees = async || {
        let mut seen = Vec::new();
        for (path, part) in [
            ("/v1/accounts/20", "account"),
            ("/v1/accounts/20/proof", "account"),
            ("/v1/accounts/20/proof", "path"),
            ("/v1/accounts/20/statement", "entries"),
            ("/v1/feed?cursor.height=1", "entries"),
            ("/v1/member", "member"),
        ] {
            seen.push(payee.get(path).await.ok()[part].take());
            assert!(!seen[seen.len() - 1].is_null(), "{path}");
        }
        seen
    };
    let before = all_it_sees().await;

    let hold = json!({ "id": "1", "transfer": transfer(10, 20, 5000), "lifetime_ms": "1000" });
    let link = json!({ "transfers": [transfer(10, 20, 1), transfer(10, 30, 5000)] });
    let refused = [
        (&payer, json!({ "transfer": transfer(10, 20, 5000) })),
        (&payer, json!({ "transfer": transfer(20, 10, 1) })),
        (&payer, json!({ "hold": hold })),
        (&payer, json!({ "confirm": { "id": "1", "transfer": transfer(10, 20, 1) } })),
        (&payer, json!({ "linked": link })),
        (&payer, json!({ "admin": { "close_account": { "account": "20" } } })),
        (&operator, json!({ "admin": { "close_account": { "account": "20" } } })),
    ];
    for (seq, (sender, operation)) in (2..).zip(refused) {
        let answer = sender.operate(seq, operation).await;
        assert_eq!(answer["verdict"], "refused");
        sender.get(&receipt_path(&answer)).await.ok();
        let nothing = payee.get(&format!("/v1/receipts/{}/9", number(&answer["height"]))).await;
        let scanned = payee.get(&receipt_path(&answer)).await;
        assert_eq!((scanned.status, scanned.text), (404, nothing.text));
    }
    assert_eq!(all_it_sees().await, before);
}

#[tokio::test]
async fn a_member_moves_only_its_own_money() {
    let cluster = launch(3).await;
    let [operator, thief] = [0, 3].map(|member| Caller::new(&cluster, 0, member));
    let hold = json!({ "id": "1", "transfer": transfer(10, 30, 1), "lifetime_ms": "1000" });
    let key = json!({ "member": "1", "key": 9, "hash": "00".repeat(32) });
    let attempts = [
        (json!({ "transfer": transfer(10, 30, 1) }), "not_owner"),
        (
            json!({ "linked": { "transfers": [transfer(30, 20, 1), transfer(10, 30, 9)] } }),
            "not_owner",
        ),
        (json!({ "hold": hold }), "not_owner"),
        (json!({ "admin": { "issue": { "account": "30", "amount": "1" } } }), "not_operator"),
        (json!({ "admin": { "add_key": key } }), "not_operator"),
    ];
    for (seq, (operation, refusal)) in (1..).zip(attempts) {
        let answer = thief.operate(seq, operation).await;
        assert_eq!([&answer["refusal"], &answer["iso20022"]], [refusal, "AG01"]);
    }
    for account in [10, 20, 30] {
        assert_eq!(operator.balance(account).await, 1000);
    }
}

#[tokio::test]
async fn every_documented_call_but_ping_needs_a_genuine_key() {
    let cluster = launch(1).await;
    let member = Caller::new(&cluster, 0, 1);
    // The genuine key is used first, so that anything remembered about it is in place.
    let document = member.get("/openapi.json").await.ok();
    member.balance(10).await;
    let genuine = cluster.key(MemberId(1)).unwrap();
    let as_operator = cluster.key(MemberId::OPERATOR).unwrap().identity;
    let forgeries = [
        None,
        Some("Bearer".into()),
        Some("Bearer kestrel_1_1_00".into()),
        Some(format!("Basic {}", genuine.reveal())),
        Some(format!("Bearer {}", MemberKey { secret: [7; 32], ..genuine.clone() }.reveal())),
        Some(format!("Bearer {}", MemberKey { identity: as_operator, ..genuine }.reveal())),
    ];
    for stranger in forgeries.map(|forgery| member.with_authorization(forgery)) {
        for (path, calls) in document["paths"].as_object().unwrap() {
            let query = match path.as_str() {
                "/v1/operator/log" => "?from_height=1",
                "/v1/operator/balances" => "?cursor=0",
                _ => "",
            };
            let parts = path.split('/').map(|part| if part.starts_with('{') { "10" } else { part });
            let url = parts.collect::<Vec<_>>().join("/") + query;
            let reply = match calls.get("post") {
                Some(_) => stranger.post(&url, json!({})).await,
                None => stranger.get(&url).await,
            };
            let is_open = path == "/v1/ping" || path == "/v1/handovers";
            assert_eq!(reply.status, if is_open { 200 } else { 401 }, "{url}");
        }
        assert_eq!(code(&stranger.submit().await.unwrap_err()), ProblemCode::Unauthenticated);
        let pb::Batch { client, requests, .. } = batch(1, 10, 20, 1);
        let request = stranger.sign(pb::SubmitBatchRequest {
            client,
            timeline: None,
            requests,
            signature: None,
            approval: None,
            since: None,
            since_time_us: None,
        });
        let status = stranger.ledger().submit_batch(request).await.unwrap_err();
        assert_eq!(code(&status), ProblemCode::Unauthenticated);
    }
    assert_eq!(member.balance(10).await, 1000);
}

#[tokio::test]
async fn a_key_works_everywhere_from_its_addition_until_its_revocation() {
    let cluster = launch(3).await;
    let [operator, payer] = [0, 2].map(|member| Caller::new(&cluster, 0, member));
    let key = MemberKey {
        identity: Identity { member: MemberId(1), key: KeyId(9) },
        secret: [9; 32],
        signer: None,
    };
    let add = json!({ "member": "1", "key": 9, "hash": key.hash().to_string() });
    operator.operate(1, json!({ "admin": { "add_key": add } })).await;

    let authorization = Some(format!("Bearer {}", key.reveal()));
    let holders =
        [0, 1, 2].map(|at| Caller::new(&cluster, at, 1).with_authorization(authorization.clone()));
    for holder in &holders {
        holder.get("/v1/accounts/10?token=0").await.ok();
    }
    let (_sender, responses) = holders[1].submit().await.unwrap();
    let feed = holders[2].feed(None).await;

    let revoke = json!({ "revoke_key": { "member": "1", "key": 9 } });
    let revoked = operator.operate(2, json!({ "admin": revoke })).await;
    assert_eq!(payer.pay(1, 20, 10, 5).await["verdict"], "settled");

    for holder in &holders {
        let path = format!("/v1/accounts/10?token={}", number(&revoked["height"]));
        assert_eq!(holder.get(&path).await.status, 401);
        assert_eq!(holder.get("/v1/accounts/10").await.status, 401);
        let mut payment = transfer(10, 20, 1);
        (payment["client"], payment["seq"]) = ("1".into(), "1".into());
        assert_eq!(holder.post("/v1/transfers", payment).await.status, 401);
    }
    assert_eq!(code(&until_failure(responses).await.1), ProblemCode::Unauthenticated);
    let (pages, end) = until_failure(feed).await;
    assert!(matches!(code(&end), ProblemCode::Unauthenticated | ProblemCode::Stalled), "{end}");
    assert!(pages.iter().all(|page| page.entries.is_empty()), "it saw a later payment: {pages:?}");
    assert_eq!(Caller::new(&cluster, 2, 1).balance(10).await, 1005, "the other key still works");
}
