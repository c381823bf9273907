//! Receipts, proofs, statements and feeds.

use kestrel_api::{json::decode, pb};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{Balance, BalanceProof, Receipt, ReplicaId};
use serde_json::{Value, json};

use crate::{caller::*, launch};

#[tokio::test]
async fn a_receipt_verifies_and_shows_each_party_only_its_own_legs() {
    let cluster = launch(3).await;
    let keys = cluster.profile().keys();
    let verify = |json: &Value| {
        let receipt = Receipt::try_from(decode::<pb::Receipt>(json).ok()?).ok()?;
        receipt.verify(&keys).ok()
    };
    let legs = [transfer(10, 20, 111), transfer(10, 30, 222)];
    let payer = Caller::new(&cluster, 0, 1);
    let path = receipt_path(&payer.operate(1, json!({ "linked": { "transfers": legs } })).await);

    for (replica, member, shown) in [(0, 1, &legs[..]), (1, 2, &legs[..1]), (2, 3, &legs[1..])] {
        let receipt = Caller::new(&cluster, replica, member).get(&path).await.ok();
        assert_eq!(receipt["request"]["linked"]["transfers"], json!(shown));
        assert!(verify(&receipt).is_some());
        for (pointer, forged) in [
            ("/request/linked/transfers/0/amount", json!("333")),
            ("/request/seq", json!("2")),
            ("/member", json!("2")),
            ("/verdict", json!("refused")),
            ("/finality/header/time_us", json!("1")),
            ("/finality/votes", json!([receipt["finality"]["votes"][0]])),
        ] {
            let mut altered = receipt.clone();
            *altered.pointer_mut(pointer).unwrap() = forged;
            assert!(verify(&altered).is_none(), "{pointer}");
        }
    }
    assert_eq!(Caller::new(&cluster, 0, 4).get(&path).await.status, 404);

    let proof = decode::<pb::BalanceProof>(&payer.get("/v1/accounts/10/proof").await.ok());
    let proof = BalanceProof::try_from(proof.unwrap()).unwrap();
    assert_eq!((proof.verify(&keys), proof.account.balance), (Ok(()), Balance(667)));
}

#[tokio::test]
async fn any_replica_proves_a_payment_at_once_and_the_proof_leaves_no_request_behind() {
    let cluster = launch(3).await;
    let (keys, payer) = (cluster.profile().keys(), Caller::new(&cluster, 0, 1));
    for seq in 1..=6 {
        payer.pay(seq, 10, 20, 1).await;
        let (asker, path) = (Caller::new(&cluster, (seq % 3) as _, 1), "/v1/accounts/10/proof");
        let proof = decode::<pb::BalanceProof>(&asker.get(path).await.ok()).unwrap();
        let proof = BalanceProof::try_from(proof).unwrap();
        assert_eq!(
            (proof.verify(&keys), proof.account.balance),
            (Ok(()), Balance(1000 - seq as i64))
        );
        assert_eq!(proof.finality.header.requests_total, seq);
    }
    let end = number(&payer.get("/v1/header").await.ok()["header"]["height"]);
    let (mut height, mut entries) = (1, 0);
    while height <= end {
        let page = payer.get(&format!("/v1/feed?cursor.height={height}")).await.ok();
        entries += page["entries"].as_array().unwrap().len();
        height = number(&page["next"]["height"]);
    }
    assert_eq!(entries, 6);
}

#[tokio::test]
async fn a_statement_adds_up_page_by_page_in_json_and_csv() {
    let cluster = launch(1).await;
    let [operator, one, two] = [0, 1, 2].map(|member| Caller::new(&cluster, 0, member));
    one.pay(1, 10, 20, 100).await;
    let second = two.pay(1, 20, 10, 30).await;
    assert_eq!(one.pay(2, 10, 20, 5000).await["iso20022"], "AM04");
    one.pay(1, 10, 20, 100).await;
    operator.operate(1, json!({ "admin": { "issue": { "account": "10", "amount": "7" } } })).await;
    one.pay(3, 10, 30, 1).await;

    let (mut entries, mut balance, mut cursor) = (Vec::new(), 1000, String::new());
    loop {
        let page = one.get(&format!("/v1/accounts/10/statement?limit=3{cursor}")).await.ok();
        assert_eq!(number(&page["opening_balance"]), balance);
        for entry in page["entries"].as_array().unwrap() {
            balance += number(&entry["change"]);
            assert_eq!(number(&entry["balance"]), balance);
            entries.push(entry.clone());
        }
        assert_eq!(number(&page["closing_balance"]), balance);
        let Some(next) = page.get("next") else { break };
        cursor = format!(
            "&cursor.height={}&cursor.index={}",
            number(&next["height"]),
            number(&next["index"])
        );
    }
    assert_eq!(
        entries.iter().map(|it| number(&it["change"])).collect::<Vec<_>>(),
        [-100, 30, 7, -1]
    );
    assert_eq!((balance, cursor.is_empty()), (one.balance(10).await, false));

    let (height, time) = (number(&second["height"]), number(&entries[1]["time_us"]));
    for period in [
        format!("from_height={height}&to_height={height}"),
        format!("from_time_us={time}&to_time_us={}", time + 1),
    ] {
        let page = one.get(&format!("/v1/accounts/10/statement?{period}")).await.ok();
        assert_eq!([&page["opening_balance"], &page["closing_balance"]], ["900", "930"]);
        assert_eq!(page["entries"], json!([entries[1]]));
    }

    let first = one.get("/v1/accounts/10/statement.csv?limit=3").await;
    let link = first.headers["link"].to_str().unwrap();
    let last = one.get(&link[1..link.find('>').unwrap()]).await;
    let rows = |reply: &Reply| {
        let cells = reply.text.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>());
        cells.map(|cells| format!("{} {}", cells[0], cells[7])).collect::<Vec<_>>().join(", ")
    };
    assert_eq!(rows(&first), "opening 1000, entry 900, entry 930, entry 937, carried_forward 937");
    assert_eq!(rows(&last), "opening 937, entry 936, closing 936");
    assert!(!last.headers.contains_key("link"));
}

#[tokio::test]
async fn a_feed_resumes_on_any_replica_with_no_gap_and_no_repeat() {
    const PAYMENTS: u64 = 3000;
    let cluster = launch(3).await;
    let operator = Caller::new(&cluster, 0, 0);
    let issue = json!({ "issue": { "account": "10", "amount": "9000000" } });
    operator.operate(1, json!({ "admin": issue })).await;

    // Opened and never read.
    let _stuck = Caller::new(&cluster, 0, 2).feed(None).await;
    let readers = [0, 1, 2].map(|replica| Caller::new(&cluster, replica, 2));
    let mut cursor = next(&mut readers[0].feed(None).await).await.unwrap().unwrap().next;

    let payer = Caller::new(&cluster, 1, 1);
    let paying = async {
        for first in (1..=PAYMENTS).step_by(300) {
            let pay =
                |seq: u64| json!({ "seq": seq.to_string(), "transfer": transfer(10, 20, seq) });
            let requests: Value = (first..first + 300).map(pay).collect();
            payer.post("/v1/batches", json!({ "client": "1", "requests": requests })).await.ok();
        }
    };
    let mut amounts = Vec::new();
    let reading = async {
        for reader in readers.iter().cycle() {
            let request = reader.sign(pb::FeedRequest { cursor, ..Default::default() });
            let Ok(feed) = reader.ledger().feed(request).await else { continue };
            let Ok(Some(page)) = next(&mut feed.into_inner()).await else { continue };
            assert!(page.entries.iter().all(|entry| entry.sent.is_none()));
            amounts.extend(page.entries.iter().flat_map(|it| &it.received).map(|it| it.amount));
            cursor = page.next;
            if amounts.last() == Some(&PAYMENTS) {
                break;
            }
        }
    };
    let both = async { tokio::join!(paying, reading) };
    tokio::time::timeout(kestrel_lab::cluster::TIMEOUT, both).await.unwrap();
    assert_eq!(amounts, (1..=PAYMENTS).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_feed_that_is_far_behind_catches_up_and_goes_on_live() {
    const BLOCKS: u64 = 600;
    let cluster = launch(1).await;
    let payer = Caller::new(&cluster, 0, 1);
    for seq in 1..=BLOCKS {
        payer.pay(seq, 10, 20, 1).await;
    }
    let (mut feed, mut seqs) = (payer.feed(Some(pb::Cursor::default())).await, Vec::new());
    while seqs.len() as u64 <= BLOCKS {
        let entries = next(&mut feed).await.unwrap().unwrap().entries;
        seqs.extend(entries.into_iter().map(|entry| entry.sent.unwrap().request.unwrap().seq));
        payer.pay(BLOCKS + 1, 10, 20, 1).await;
    }
    assert_eq!(seqs, (1..=BLOCKS + 1).collect::<Vec<_>>(), "repeats are left out");
}

#[tokio::test]
async fn a_statement_that_ends_past_retention_or_before_it_begins_shows_no_balance() {
    let spec = Spec::with_accounts(1, &[(10, 1, 1000), (20, 2, 0), (30, 3, 1 << 40), (31, 3, 0)]);
    let cluster = Cluster::launch(Spec { is_unlimited: true, ..spec }).await.unwrap();
    let [payer, filler] = [1, 3].map(|member| Caller::new(&cluster, 0, member));
    let statement =
        async |period: String| payer.get(&format!("/v1/accounts/10/statement?{period}")).await;
    let first = number(&payer.pay(1, 10, 20, 1).await["height"]);
    let second = number(&payer.pay(2, 10, 20, 700).await["height"]);
    assert_eq!(statement(format!("to_height={first}")).await.ok()["closing_balance"], "999");
    let inverted = statement(format!("from_height={}&to_height={first}", second + 1)).await;
    let unreached = statement(format!("from_height={}", second + 1_000_000)).await;

    let later = number(&filler.pay(1, 30, 31, 1).await["height"]);
    cluster.raise_floor(kestrel_types::Height(later as u64)).await.unwrap();
    let expired = statement(format!("to_height={first}")).await;
    for (reply, code) in [(expired, "too_old"), (inverted, "invalid"), (unreached, "invalid")] {
        assert_eq!(reply.json()["code"], code, "{reply:?}");
    }
    assert_eq!(statement(String::new()).await.ok()["closing_balance"], "299");
}

/// A replica that has reached the token is cut off from what follows, and must not call a page whole.
#[tokio::test]
async fn a_replica_that_lags_never_cuts_a_statement_or_the_balances_short() {
    let accounts = Vec::from_iter((1..=16_384).map(|account| (account, 1, 1000)));
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let leader = cluster.leader().await.unwrap().0;
    let behind = ReplicaId((leader + 1) % 3);
    let [operator, payer] = [0, 1].map(|member| Caller::new(&cluster, leader, member));
    let [lagging_operator, lagging] = [0, 1].map(|member| Caller::new(&cluster, behind.0, member));
    let token = number(&lagging.get("/v1/accounts/10").await.ok()["height"]);
    lagging_operator.get("/v1/accounts/10").await.ok();
    cluster.network().partition(&[behind]);

    payer.pay(1, 10, 20, 1).await;
    let last = number(&payer.pay(2, 10, 20, 1).await["height"]);
    let open = json!({ "open_account": { "account": "99999", "owner": "1", "currency": "EUR" } });
    assert_eq!(operator.operate(1, json!({ "admin": open })).await["verdict"], "settled");
    let statement = format!("/v1/accounts/10/statement?token={token}");
    let whole = payer.get("/v1/accounts/10/statement").await.ok();
    let time = number(&whole["entries"][1]["time_us"]);
    let next = number(&operator.get("/v1/operator/balances?cursor=0").await.ok()["next"]);
    let reads = [
        (&lagging, format!("{statement}&cursor.height={last}"), "entries", 1),
        (&lagging, format!("{statement}&from_height={last}"), "entries", 1),
        (&lagging, format!("{statement}&to_height={last}"), "entries", 2),
        (&lagging, format!("{statement}&from_time_us={time}"), "entries", 1),
        (&lagging, format!("{statement}&to_time_us={}", time + 1), "entries", 2),
        (
            &lagging_operator,
            format!("/v1/operator/balances?token={token}&cursor={next}"),
            "accounts",
            1,
        ),
    ];
    let ask = reads.iter().map(|(caller, path, ..)| caller.send("GET", path, Vec::new()));
    for (reply, (_, path, ..)) in futures_util::future::join_all(ask).await.iter().zip(&reads) {
        assert_eq!(reply.status, 503, "{path}: {}", reply.text);
    }
    cluster.network().heal();
    for (caller, path, field, count) in reads {
        assert_eq!(caller.get(&path).await.ok()[field].as_array().unwrap().len(), count, "{path}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_replica_whose_disk_hangs_does_not_serve_an_empty_feed() {
    let cluster = Cluster::init(Spec::with_accounts(3, &[(10, 1, 1 << 40), (20, 2, 0)])).unwrap();
    cluster.wire_power().unwrap();
    cluster.start_all().unwrap();
    let leader = cluster.ready().await.unwrap();
    let hung = ReplicaId((leader.0 + 1) % 3);
    let (payer, payee) = (Caller::new(&cluster, leader.0, 1), Caller::new(&cluster, hung.0, 2));
    payee.balance(20).await;
    cluster.hang_history(hung).unwrap();
    let height = number(&payer.pay(1, 10, 20, 1).await["height"]) as u64;
    cluster.status_until(hung, |it| it.replica.final_height().0 >= height).await.unwrap();
    let page = payee.send("GET", &format!("/v1/feed?cursor.height={height}"), Vec::new()).await;
    assert_eq!((page.status, &page.json()["code"]), (503, &json!("stalled")), "{page:?}");
}

/// The payment is final, and its repeat waits only for this replica's own history.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_call_that_times_out_does_not_blame_a_majority_that_serves() {
    let cluster = Cluster::init(Spec::with_accounts(3, &[(10, 1, 1000), (20, 2, 0)])).unwrap();
    cluster.wire_power().unwrap();
    cluster.start_all().unwrap();
    let leader = cluster.ready().await.unwrap();
    let hung = ReplicaId((leader.0 + 1) % 3);
    let [sound, slow] = [leader, hung].map(|id| Caller::new(&cluster, id.0, 1));
    slow.balance(10).await;
    cluster.hang_history(hung).unwrap();
    let mut payment = transfer(10, 20, 1);
    (payment["client"], payment["seq"]) = ("1".into(), "1".into());
    let settled = sound.post("/v1/transfers", payment.clone()).await.ok();

    let timed_out = kestrel_lab::cluster::eventually(|| async {
        let reply = slow.send("POST", "/v1/transfers", payment.to_string().into()).await;
        reply.text.contains("the outcome is unknown").then_some(reply)
    });
    let reply = timed_out.await.expect("the repeat times out");
    assert_eq!(sound.post("/v1/transfers", payment).await.ok(), settled);
    assert_eq!((reply.status, &reply.json()["code"]), (503, &json!("stalled")), "{reply:?}");
    assert!(reply.text.contains("the same again, under the same numbers"), "{reply:?}");
    assert!(!reply.text.contains("majority"), "{reply:?}");
}

#[tokio::test]
async fn feeds_whose_readers_pause_hold_up_no_other_read_of_their_member() {
    let cluster = launch(1).await;
    let payer = Caller::new(&cluster, 0, 1);
    let issue = json!({ "issue": { "account": "10", "amount": "9000000" } });
    Caller::new(&cluster, 0, 0).operate(1, json!({ "admin": issue })).await;
    for first in (0..20_000).step_by(1000) {
        let pay = |seq: u64| json!({ "seq": seq.to_string(), "transfer": transfer(10, 20, 1) });
        let requests: Value = (first..first + 1000).map(pay).collect();
        payer.post("/v1/batches", json!({ "client": "1", "requests": requests })).await.ok();
    }
    let slow = Caller::with_window(&cluster, 0, 2, Some(1024));
    let feeds = (0..24).map(|_| slow.feed(Some(pb::Cursor::default())));
    let _paused = futures_util::future::join_all(feeds).await;

    let payee = Caller::new(&cluster, 0, 2);
    let reads = async {
        for _ in 0..50 {
            payee.get("/v1/accounts/20/statement").await.ok();
        }
    };
    tokio::time::timeout(kestrel_lab::cluster::TIMEOUT, reads).await.expect("a read hangs");
}
