//! A member at its limits.

use futures_util::future::join_all;
use kestrel_api::{ProblemCode, pb};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{Identity, KeyId, MemberId, MemberKey};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{caller::*, launch};

/// The operator's one client.
struct Operator(Caller, u64);

impl Operator {
    fn new(cluster: &Cluster) -> Self {
        Self(Caller::new(cluster, 0, 0), 0)
    }

    /// Gives a command about member 1, which must settle.
    async fn command(&mut self, name: &str, mut fields: Value) {
        (self.1, fields["member"]) = (self.1 + 1, "1".into());
        let answer = self.0.operate(self.1, json!({ "admin": { name: fields } })).await;
        assert_eq!(answer["verdict"], "settled", "{name}: {answer}");
    }
}

/// Member 1 pays member 2.
async fn pay(payer: &Caller, client: u64, seq: u64, amount: u64) -> Reply {
    let mut payment = transfer(10, 20, amount);
    (payment["client"], payment["seq"]) = (client.to_string().into(), seq.to_string().into());
    payer.post("/v1/transfers", payment).await
}

#[track_caller]
fn assert_keeps_its_number(reply: &Reply, status: u16, code: &str) {
    let problem = reply.json();
    assert_eq!((reply.status, &problem["code"]), (status, &json!(code)), "{problem}");
    let detail = problem["detail"].as_str().unwrap();
    assert!(detail.contains("the same again, under the same number"), "{detail}");
    assert!(!detail.contains("next number"), "{detail}");
}

#[tokio::test]
async fn a_payment_that_is_over_bound_and_also_waits_elsewhere_is_told_to_keep_its_number() {
    let cluster = launch(3).await;
    let leader = cluster.ready().await.unwrap();
    let paused = cluster.ids().find(|id| *id != leader).unwrap();
    let [here, there] = [leader, paused].map(|id| Caller::new(&cluster, id.0, 1));
    Operator::new(&cluster).command("set_limits", json!({ "ranges_max": 1 })).await;
    pay(&there, 7, 1, 1).await.ok();

    cluster.pause(paused);
    let waiting = tokio::spawn(async move { pay(&there, 7, 3, 100).await });
    let advice = pay(&here, 7, 3, 100).await;
    assert_keeps_its_number(&advice, 429, "overloaded");
    assert!(advice.text.contains("a transfer of zero"), "{advice:?}");
    assert_eq!(pay(&here, 7, 2, 0).await.ok()["refusal"], "zero_amount");
    let settled = pay(&here, 7, 3, 100).await.ok();
    cluster.resume(paused);
    assert_eq!(waiting.await.unwrap().ok(), settled);
    assert_eq!(here.balance(10).await, 899);
}

#[tokio::test]
async fn a_retired_client_is_told_what_it_had_settled_and_settles_nothing_more() {
    let cluster = launch(1).await;
    let (mut operator, bank) = (Operator::new(&cluster), Caller::new(&cluster, 0, 1));
    operator.command("set_limits", json!({ "ranges_max": 2 })).await;
    let settled = pay(&bank, 5, 1, 10).await.ok();
    pay(&bank, 6, 1, 10).await.ok();
    assert_keeps_its_number(&pay(&bank, 9, 1, 10).await, 429, "overloaded");

    operator.command("retire_clients", json!({ "first": "5", "last": "8" })).await;
    assert_eq!(pay(&bank, 5, 1, 10).await.ok(), settled);
    assert_eq!(bank.get("/v1/clients/5/requests/1").await.ok()["answer"], settled);
    assert_eq!(pay(&bank, 5, 1, 11).await.json()["code"], "conflict");
    for reply in [
        pay(&bank, 5, 2, 10).await,
        pay(&bank, 8, 1, 10).await,
        bank.get("/v1/clients/5/requests/2").await,
        bank.get("/v1/clients/5").await,
    ] {
        assert_eq!((reply.status, &reply.json()["code"]), (409, &json!("retired")));
    }
    assert_eq!(pay(&bank, 9, 1, 10).await.ok()["verdict"], "settled");
    assert_eq!(bank.get("/v1/member").await.ok()["member"]["ranges"], 1);
    assert_eq!(bank.balance(10).await, 970);
}

#[tokio::test]
async fn a_suspended_member_is_told_so_and_writes_nothing_even_after_a_restart() {
    let cluster = launch(1).await;
    let (mut operator, bank) = (Operator::new(&cluster), Caller::new(&cluster, 0, 1));
    operator.command("set_limits", json!({ "suspended": true })).await;
    assert_keeps_its_number(&pay(&bank, 1, 1, 10).await, 403, "suspended");

    let only = cluster.ready().await.unwrap();
    cluster.kill(only);
    cluster.start(only).unwrap();
    cluster.ready().await.unwrap();
    let bank = Caller::new(&cluster, 0, 1);
    operator.0 = Caller::new(&cluster, 0, 0);
    let (sender, mut responses) = bank.submit().await.unwrap();
    sender
        .send(pb::SubmitRequest { batches: vec![batch(1, 10, 20, 10)], ..Default::default() })
        .await
        .unwrap();
    let reply = loop {
        if let Some(reply) = next(&mut responses).await.unwrap().unwrap().replies.pop() {
            break reply;
        }
    };
    assert_eq!(reply.problem.unwrap().code(), ProblemCode::Suspended);
    assert_eq!(bank.get("/v1/header").await.ok()["header"]["requests_total"], "1");

    operator.command("set_limits", json!({ "suspended": false })).await;
    assert_eq!(pay(&bank, 1, 1, 10).await.ok()["verdict"], "settled");
}

/// Sends batches of this many refused links, one at a time, until the gateway refuses one
/// or `batches_max` are in. Returns how many went in, and the refusal.
async fn flood(caller: Caller, client: u64, links: u64, batches_max: u64) -> (u64, Option<Reply>) {
    let mut leg = transfer(u64::MAX, u64::MAX - 1, u64::MAX);
    leg["reference"] = "r".repeat(64).into();
    let link =
        |seq: u64| json!({ "seq": seq.to_string(), "linked": { "transfers": vec![&leg; 16] } });
    for nth in 0..batches_max {
        let requests = Vec::from_iter((nth * links..(nth + 1) * links).map(link));
        let batch = json!({ "client": client.to_string(), "requests": requests });
        let reply = caller.post("/v1/batches", batch).await;
        if reply.status != 200 {
            return (nth, Some(reply));
        }
    }
    (batches_max, None)
}

/// A gateway has seen all that came before its own last batch. So once the allowance is spent, each
/// can let in one more at most.
#[tokio::test]
async fn a_member_that_uses_every_gateway_gets_its_bytes_of_history_once_and_erases_no_feed() {
    const LINKS: u64 = 64;
    const BATCH_BYTES: u64 = 32 + LINKS * (32 + 16 * (48 + 64));
    const BYTES_PER_DAY: u64 = 16_000_000;
    let spec = Spec::with_accounts(7, &[(10, 1, 0), (20, 2, 1000), (30, 3, 0)]);
    let spec = spec.set("storage.retention_mib=8").set("storage.snapshot_interval_blocks=50");
    let cluster = Cluster::launch(spec).await.unwrap();
    let (mut operator, other) = (Operator::new(&cluster), Caller::new(&cluster, 3, 2));
    let limit = |bytes: u64| json!({ "history_bytes_per_day": bytes.to_string() });
    operator.command("set_limits", limit(BYTES_PER_DAY)).await;
    other.pay(1, 20, 30, 5).await;

    let begun = Instant::now();
    let floods = (0..7).map(|at| flood(Caller::new(&cluster, at, 1), at.into(), LINKS, 150));
    let (batches, refusals): (Vec<_>, Vec<_>) = join_all(floods).await.into_iter().unzip();
    assert_eq!(other.get("/v1/feed?cursor.height=1").await.ok()["entries"][0]["index"], 0);
    let bytes = batches.iter().sum::<u64>() * BATCH_BYTES;
    let allowed = BYTES_PER_DAY / 8 + BYTES_PER_DAY * (begun.elapsed().as_secs() + 1) / 86_400;
    assert!((BYTES_PER_DAY / 8..=allowed + 8 * BATCH_BYTES).contains(&bytes), "{batches:?}");
    for refusal in refusals.iter().map(|refusal| refusal.as_ref().unwrap()) {
        assert_keeps_its_number(refusal, 429, "overloaded");
        assert!(refusal.text.contains("bytes of history a day"), "{refusal:?}");
        assert!(refusal.headers.contains_key("retry-after"));
    }
    assert_eq!(other.pay(2, 20, 30, 5).await["verdict"], "settled");

    operator.command("set_limits", limit(100 * BYTES_PER_DAY)).await;
    assert_eq!(flood(Caller::new(&cluster, 0, 1), 9, LINKS, 1).await.0, 1);
}

#[tokio::test]
async fn a_member_that_is_over_its_rate_gets_in_when_it_was_told_to_come_back() {
    let cluster = launch(1).await;
    let bank = Caller::new(&cluster, 0, 1);
    Operator::new(&cluster).command("set_limits", json!({ "transfers_per_second": 16 })).await;
    let refusal = flood(bank.clone(), 1, 4, 100).await.1.expect("it is held back");
    assert!(refusal.text.contains("16 transfers a second"), "{refusal:?}");
    let wait_ms = refusal.json()["retry_after_ms"].as_u64().unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(wait_ms)).await;
    assert_eq!(pay(&bank, 2, 1, 10).await.ok()["verdict"], "settled");
}

#[tokio::test]
async fn a_suspended_members_reads_add_next_to_no_blocks_and_stay_linearizable() {
    const READS: i64 = 100;
    let cluster = launch(3).await;
    let leader = cluster.ready().await.unwrap();
    let follower = cluster.ids().find(|id| *id != leader).unwrap();
    Operator::new(&cluster).command("set_limits", json!({ "suspended": true })).await;
    let (reader, payer) =
        (Caller::new(&cluster, follower.0, 1), Caller::new(&cluster, leader.0, 2));
    let height = async || number(&reader.get("/v1/accounts/10").await.ok()["height"]);

    let (began, before) = (Instant::now(), height().await);
    for _ in 0..READS {
        height().await;
    }
    // An election on a busy machine adds a block too.
    let (added, allowed) = (height().await - before, began.elapsed().as_secs() as i64 + 10);
    assert!(added <= allowed, "{READS} reads added {added} blocks");

    for paid in 1..=20 {
        payer.pay(paid as u64, 20, 10, 1).await;
        assert_eq!(reader.balance(10).await, 1000 + paid);
    }
    cluster.network().partition(&[follower]);
    payer.pay(21, 20, 10, 1).await;
    assert_eq!(reader.send("GET", "/v1/accounts/10", Vec::new()).await.status, 503);
    cluster.network().heal();
    assert_eq!(reader.balance(10).await, 1021);
}

/// The attack `client-reads` makes these, and its test would not see work that every replica shares.
#[tokio::test]
async fn reads_with_a_token_add_no_blocks() {
    const READS: i64 = 500;
    let cluster = launch(1).await;
    let reader = Caller::new(&cluster, 0, 1);
    let height = async || number(&reader.get("/v1/clients/0?token=0").await.ok()["height"]);
    let (began, before) = (Instant::now(), height().await);
    for _ in 0..READS {
        height().await;
    }
    // An idle replica adds a few by itself.
    let (added, allowed) = (height().await - before, began.elapsed().as_secs() as i64 + 10);
    assert!(added <= allowed, "{READS} reads added {added} blocks");
}

/// How often the only replica's execution thread has been run, which no machine's speed changes.
#[cfg(target_os = "linux")]
fn execution_runs(cluster: &Cluster) -> u64 {
    let pid = cluster.pid(cluster.ids().next().unwrap()).unwrap();
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let status = threads
        .filter_map(|thread| std::fs::read_to_string(thread.path().join("status")).ok())
        .find(|status| status.starts_with("Name:\texecution\n"))
        .unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    line.unwrap().trim().parse().unwrap()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn streams_that_are_opened_and_closed_do_not_use_the_execution_thread() {
    const STREAMS: u64 = 1000;
    let cluster = launch(1).await;
    let bank = Caller::new(&cluster, 0, 1);
    let before = execution_runs(&cluster);
    for _ in 0..STREAMS {
        let (_, mut responses) = bank.submit().await.unwrap();
        while next(&mut responses).await.unwrap().is_some() {}
    }
    let runs = execution_runs(&cluster) - before;
    assert!(runs < STREAMS / 2, "{STREAMS} streams ran it {runs} times");
}

/// The keys in use are checked only ten times a second, and a call must not go by that meanwhile.
#[tokio::test]
async fn a_suspended_members_next_call_meets_a_revocation_or_the_end_of_the_suspension() {
    let cluster = launch(1).await;
    let (mut operator, bank) = (Operator::new(&cluster), Caller::new(&cluster, 0, 1));
    for id in 10..20 {
        let identity = Identity { member: MemberId(1), key: KeyId(id) };
        let key = MemberKey { identity, secret: [id as u8; 32], signer: None };
        let holder = Caller::new(&cluster, 0, 1)
            .with_authorization(Some(format!("Bearer {}", key.reveal())));
        operator.command("add_key", json!({ "key": id, "hash": key.hash().to_string() })).await;
        operator.command("set_limits", json!({ "suspended": true })).await;
        assert_keeps_its_number(&pay(&holder, 1, id.into(), 1).await, 403, "suspended");
        // So that only the revocation is new.
        tokio::time::sleep(std::time::Duration::from_millis(120)).await;

        operator.command("revoke_key", json!({ "key": id })).await;
        assert_eq!(pay(&holder, 1, id.into(), 1).await.status, 401);
        assert_eq!(code(&holder.submit().await.unwrap_err()), ProblemCode::Unauthenticated);
        operator.command("set_limits", json!({ "suspended": false })).await;
        assert_eq!(pay(&bank, 1, id.into(), 1).await.ok()["verdict"], "settled");
    }
}
