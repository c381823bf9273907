//! No part of an answer passes for the whole.

use http_body_util::BodyExt;
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::ReplicaId;
use serde_json::{Value, json};
use tonic::body::Body;

use crate::{
    caller::{Caller, number, transfer},
    launch,
};

/// Member 1 makes this many thousands of payments of 1 from account 10, which holds a million.
async fn busy_account(thousands: u64) -> Cluster {
    let accounts = [(10, 1, 1_000_000), (20, 2, 0)];
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await.unwrap();
    let payer = Caller::new(&cluster, 0, 1);
    for batch in 0..thousands {
        let pay = |seq: u64| json!({ "seq": seq.to_string(), "transfer": transfer(10, 20, 1) });
        let requests: Value = (batch * 1000..).take(1000).map(pay).collect();
        payer.post("/v1/batches", json!({ "client": "77", "requests": requests })).await.ok();
    }
    cluster
}

#[tokio::test]
async fn a_download_holds_the_whole_period_as_of_its_start() {
    let cluster = busy_account(10).await;
    let reader = Caller::with_window(&cluster, 0, 1, Some(1024));
    let download = reader.start("GET", "/v1/accounts/10/statement.csv", Body::empty());
    let download = download.await.unwrap().into_body();
    Caller::new(&cluster, 0, 1).pay(1, 10, 20, 5).await;

    let bytes = download.collect().await.unwrap().to_bytes();
    let rows = Vec::from_iter(str::from_utf8(&bytes).unwrap().lines().skip(1));
    let (last, rows) = rows.split_last().unwrap();
    let balances = rows.iter().map(|row| row.split(',').nth(7).unwrap().parse::<u64>().unwrap());
    assert!(balances.eq((990_000..=1_000_000).rev()));
    assert_eq!(*last, "closing,,,,,,,990000,EUR,");
}

#[tokio::test]
async fn a_period_is_interim_until_it_has_ended() {
    let cluster = busy_account(2).await;
    let payer = Caller::new(&cluster, 0, 1);
    payer.pay(1, 10, 20, 5).await;
    let header = &payer.get("/v1/header").await.ok()["header"];
    let (height, now, later) = (number(&header["height"]), number(&header["time_us"]), 1u64 << 62);
    for (period, is_interim) in [
        (String::new(), false),
        (format!("to_height={height}"), false),
        (format!("to_time_us={now}"), false),
        (format!("to_height={height}&to_time_us={later}"), false),
        (format!("to_height={later}&to_time_us={now}"), false),
        (format!("to_height={later}"), true),
        (format!("to_time_us={later}"), true),
        (format!("from_time_us={later}"), true),
    ] {
        let page = payer.get(&format!("/v1/accounts/10/statement?{period}")).await.ok();
        assert_eq!(page.get("interim"), is_interim.then_some(&json!(true)), "{period}");
        let csv = payer.get(&format!("/v1/accounts/10/statement.csv?{period}")).await.text;
        let kind = csv.lines().last().unwrap().split(',').next().unwrap();
        assert_eq!(kind, if is_interim { "interim" } else { "closing" }, "{period}");
    }

    // A period that ended after a quiet ledger's last block is final, even with a token.
    let header = &payer.get("/v1/header").await.ok()["header"];
    let (token, end) = (number(&header["height"]), number(&header["time_us"]) + 1000);
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let path = format!("/v1/accounts/10/statement?token={token}&to_time_us={end}");
    assert_eq!(payer.get(&path).await.ok().get("interim"), None);
}

#[tokio::test]
async fn all_balances_are_of_one_height_across_changes_and_a_failover() {
    // The last page is full, so an account that is opened later would begin another.
    const ACCOUNTS: u64 = 4 * 16_384;
    let accounts = Vec::from_iter((1..=ACCOUNTS).map(|account| (account, 1, 1000)));
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let (mut pages, mut cursor) = (Vec::new(), Some(0));
    for (round, replica) in (0..).zip([0, 0, 1, 1]) {
        if round == 2 {
            cluster.kill(ReplicaId(0));
        }
        let [operator, payer] = [0, 1].map(|member| Caller::new(&cluster, replica, member));
        let path = format!("/v1/operator/balances?cursor={}", cursor.unwrap());
        let page = operator.get(&path).await.ok();
        cursor = page.get("next").map(number);
        pages.push(page);

        let new = ACCOUNTS + 1 + round;
        let open = |id: u64| json!({ "open_account": { "account": id.to_string(), "owner": "1", "currency": "EUR" } });
        let issue = json!({ "issue": { "account": "40000", "amount": "7" } });
        let commands = [(open(new), "settled"), (open(ACCOUNTS), "refused"), (issue, "settled")];
        for (seq, (admin, verdict)) in (10 * round..).zip(commands) {
            assert_eq!(operator.operate(seq, json!({ "admin": admin })).await["verdict"], verdict);
        }
        for (seq, to) in (10 * round..).zip([20_000, 40_001, ACCOUNTS, new]) {
            assert_eq!(payer.pay(seq, 2, to, 5).await["verdict"], "settled");
        }
    }
    let all = |field| {
        pages.iter().flat_map(move |page: &Value| page[field].as_array().unwrap()).map(number)
    };
    assert_eq!(cursor, None);
    assert!(all("accounts").eq(1..=ACCOUNTS as i64));
    assert!(all("balances").all(|balance| balance == 1000));
    assert!(pages.iter().all(|page| page["height"] == pages[0]["height"]));

    for made_up in [1, 16_384, number(&pages[0]["next"]) + 1] {
        let path = format!("/v1/operator/balances?cursor={made_up}");
        let reply = Caller::new(&cluster, 2, 0).get(&path).await;
        assert!(reply.status == 422 && reply.text.contains("begin again"), "{reply:?}");
    }
}

#[tokio::test]
async fn a_page_of_the_feed_stops_at_its_last_height() {
    let cluster = launch(1).await;
    let payer = Caller::new(&cluster, 0, 1);
    let first = number(&payer.pay(1, 10, 20, 1).await["height"]);
    payer.pay(2, 10, 20, 1).await;
    let page = payer.get(&format!("/v1/feed?cursor.height=1&to_height={first}")).await.ok();
    assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    assert_eq!(number(&page["next"]["height"]), first + 1);
}
