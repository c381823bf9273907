//! What a connector's stream and lookups cost in calls to the ledger, which a proxy counts.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::future::{join_all, try_join_all};
use http_body_util::{BodyExt, Full};
use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_client::{Client, Cursor, Freshness, Options};
use kestrel_files::{Directory, Express, Input, Status, Terms, write::Inbox};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::*;
use prost::Message;
use serde_json::{Value, json};
use tonic::{body::Body, codegen::http::Request};

use crate::{BANK, FUNDS, launch, missing_history::proxy, pay};

const PAYEE: MemberId = MemberId(2);
const HOUR_MS: u32 = 3_600_000;

#[derive(Default)]
struct Calls {
    searches: Mutex<Vec<pb::FindPaymentsRequest>>,
    accounts: AtomicUsize,
    /// Whether searches fail, as they do once a block is lost.
    is_lost: AtomicBool,
}

/// A client whose calls are counted.
async fn counted(cluster: &Cluster, member: MemberId, deadline: Duration) -> (Client, Arc<Calls>) {
    let (mut profile, calls) = (cluster.profile_at(0), Arc::new(Calls::default()));
    let noted = calls.clone();
    let note = move |call: Request<Body>| {
        let calls = noted.clone();
        async move {
            let is_account = call.uri().path().ends_with("/GetAccount");
            calls.accounts.fetch_add(is_account.into(), SeqCst);
            if !call.uri().path().ends_with("/FindPayments") {
                return Ok(call);
            }
            let (head, body) = call.into_parts();
            let body = body.collect().await.unwrap().to_bytes();
            calls.searches.lock().unwrap().push(Message::decode(&body[5..]).unwrap());
            if calls.is_lost.load(SeqCst) {
                return Err(Problem::new(ProblemCode::HistoryMissing, "a block is lost"));
            }
            let body =
                Full::new(body).map_err(|never: Infallible| -> tonic::Status { match never {} });
            Ok(Request::from_parts(head, Body::new(body)))
        }
    };
    profile.replicas[0].address =
        proxy(cluster, ReplicaId(0), &profile.replicas[0].address, note).await;
    let options = Options { deadline, ..Options::default() };
    (Client::new(&profile, cluster.key(member).unwrap(), options).unwrap(), calls)
}

async fn patient(cluster: &Cluster, member: MemberId) -> (Client, Arc<Calls>) {
    counted(cluster, member, Duration::from_secs(120)).await
}

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&format!("transaction\0{}", name.to_string()))
}

fn offer(name: impl ToString) -> Operation {
    let details = json!({ "$iso20022": 1, "PmtId": { "TxId": name.to_string() } }).to_string();
    let transfer = Transfer::new(AccountId(10), AccountId(20), Amount(1));
    let details = Details::new(details.into_bytes()).unwrap();
    Operation::Offer { transfer, lifetime_ms: HOUR_MS }.with_details(details)
}

async fn now(client: &Client) -> Cursor {
    client.feed_from_now().await.unwrap().cursor()
}

/// The messages between two cursors, as a process that has just started gives them.
async fn read(client: &Client, from: Cursor, end: Cursor) -> Vec<Value> {
    let (mut feed, mut all) = (client.feed(from), Vec::new());
    let mut inbox = Inbox::new(client.clone(), Arc::default());
    while feed.cursor() < end {
        // A short deadline may pass on a busy machine.
        let Ok(page) = feed.next_page().await else { continue };
        let messages = loop {
            match inbox.messages(&page).await {
                Err(kestrel_client::Error::Unknown(_)) => {}
                messages => break messages.unwrap(),
            }
        };
        for message in messages {
            let mut text = Vec::new();
            message.write_json(&mut text, &Directory::default());
            all.push(serde_json::from_slice(&text).unwrap());
        }
    }
    all
}

async fn send(express: &Express, instruction: &Value) -> Status {
    let read =
        Input::read(instruction.to_string().as_bytes(), &Directory::default(), &Terms::default());
    let Ok(Input::Instruction(file)) = read else { panic!("{read:?}") };
    express.send(&file).await.unwrap().statuses.remove(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn notices_about_an_offer_cost_its_lookups_nothing() {
    let cluster = launch(1).await;
    let ((payer, of_payer), (payee, of_payee)) =
        (patient(&cluster, BANK).await, patient(&cluster, PAYEE).await);
    assert_eq!(payer.pay(id("T-1"), offer("T-1")).await.unwrap().outcome, Outcome::Settled);
    let kind = NoticeKind::Information;
    let notice = Notice { to: PAYEE, payer: BANK, payment_id: id("T-1"), kind, reason: None };
    try_join_all((0..3000).map(|it| payer.pay(id(it), notice.into()))).await.unwrap();
    let start = now(&payee).await;
    assert_eq!(payee.accept(BANK, id("T-1")).await.unwrap().outcome, Outcome::Settled);

    let [end] = &read(&payee, start, now(&payee).await).await[..] else { panic!() };
    assert_eq!(end["transaction_id"], "T-1");
    assert!(payer.payment(id("T-1"), Freshness::Linearizable).await.unwrap().is_some());
    // A search that takes notices ends with its first page. Any other passes them all.
    for calls in [of_payee, of_payer] {
        let [search] = &calls.searches.lock().unwrap()[..] else { panic!() };
        assert!(search.with_notices() && search.payer == Some(BANK.0));
    }
    let status = send(&Express::new(payer), &json!({ "type": "status", "id": "T-1" })).await;
    assert!(matches!(status, Status::Settled(_)), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ends_and_recalls_of_many_forgotten_offers_take_few_searches() {
    const COUNT: usize = 4000;
    let cluster = launch(1).await;
    let banks = [patient(&cluster, BANK).await, patient(&cluster, PAYEE).await];
    let [(payer, _), (payee, _)] = &banks;
    try_join_all((0..COUNT).map(|it| payer.pay(id(it), offer(it)))).await.unwrap();
    let (start, shuffled) = (now(payee).await, (0..COUNT).map(|it| it * 1237 % COUNT));
    try_join_all(shuffled.clone().map(|it| payee.accept(BANK, id(it)))).await.unwrap();
    let (accepted, kind) = (now(payee).await, NoticeKind::Recall);
    let recall = |it| Notice { to: PAYEE, payer: BANK, payment_id: id(it), kind, reason: None };
    try_join_all(shuffled.map(|it| payer.pay(id(COUNT + it), recall(it).into()))).await.unwrap();
    let recalled = now(payee).await;

    for ((bank, calls), from, end, [of_id, of_name]) in [
        (&banks[0], start, accepted, ["/id", "/transaction_id"]),
        (&banks[1], start, accepted, ["/id", "/transaction_id"]),
        (&banks[1], accepted, recalled, ["/payment", "/transaction/OrgnlTxId"]),
    ] {
        let told = read(bank, from, end).await;
        assert!(told.len() >= COUNT);
        for message in &told[..COUNT] {
            let [own, name] =
                [of_id, of_name].map(|it| message.pointer(it).unwrap().as_str().unwrap());
            assert_eq!(id(name).to_string(), own);
        }
        let searches = std::mem::take(&mut *calls.searches.lock().unwrap()).len();
        assert!(searches < COUNT / 4, "{searches}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_block_does_not_keep_returns_from_the_stream() {
    let cluster = launch(1).await;
    let (payer, payee) = (cluster.client(BANK).unwrap(), cluster.client(PAYEE).unwrap());
    try_join_all((0..2).map(|it| payer.pay(id(it), pay(5)))).await.unwrap();
    let start = now(&payer).await;
    for it in 0..2 {
        let received = payee.received(id(it), None, Freshness::Linearizable).await.unwrap();
        let back = received.returning(Amount(5), "AC04".parse().unwrap());
        assert_eq!(payee.return_payment(id(it), back).await.unwrap().outcome, Outcome::Settled);
    }
    let (reader, calls) = counted(&cluster, BANK, Duration::from_secs(2)).await;
    calls.is_lost.store(true, SeqCst);

    let told = read(&reader, start, now(&payer).await).await;
    let returned = Vec::from_iter(told.iter().map(|it| it["payment"].clone()));
    assert_eq!(returned, [0, 1].map(|it| id(it).to_string()));
}

#[tokio::test(flavor = "multi_thread")]
async fn credits_to_many_accounts_take_few_reads() {
    let of_both = (0..200).flat_map(|it| [(1000 + it, 1, FUNDS), (2000 + it, 2, 0)]);
    let cluster = Cluster::launch(Spec::with_accounts(1, &Vec::from_iter(of_both))).await.unwrap();
    let (payer, (payee, calls)) = (cluster.client(BANK).unwrap(), patient(&cluster, PAYEE).await);
    let (start, mut paid) = (now(&payee).await, 0);
    for is_payroll in [true, false] {
        let transfer = |it: u64| {
            let from = if is_payroll { 1000 } else { 1000 + it };
            Operation::Transfer(Transfer::new(AccountId(from), AccountId(2000 + it), Amount(1)))
        };
        try_join_all((0..200).map(|it| payer.pay(id(paid + it), transfer(it)))).await.unwrap();
        paid += 200;
    }
    let told = read(&payee, start, now(&payee).await).await;
    assert!(told.len() == 400 && told.iter().all(|it| it["amount"] == "0.01"));
    assert!(calls.accounts.load(SeqCst) < 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_offers_are_looked_up_a_few_at_a_time() {
    let cluster = launch(1).await;
    let (payer, calls) = patient(&cluster, BANK).await;
    let (express, instructed) = (Express::new(payer), jiff::Timestamp::now().to_string());
    let offers = Vec::from_iter((0..300).map(|it| {
        json!({
            "type": "offer", "id": id(it).to_string(), "instructed": instructed, "lifetime_ms": HOUR_MS,
            "amount": "0.01", "currency": "EUR", "debtor": { "account": "10" }, "creditor": { "account": "20" },
        })
    }));
    for _ in 0..2 {
        let statuses = join_all(offers.iter().map(|it| send(&express, it))).await;
        assert!(statuses.iter().all(|it| matches!(it, Status::Offered(_))));
    }

    // If all began before any had ended, a deadline would end them all with nothing done.
    let searches = calls.searches.lock().unwrap();
    let mut spans = HashMap::<_, [usize; 2]>::new();
    for (at, search) in searches.iter().enumerate() {
        spans.entry(&search.payment_id).or_insert([at; 2])[1] = at;
    }
    let under_way =
        |at| spans.values().filter(|[first, last]| (*first..=*last).contains(&at)).count();
    assert_eq!(spans.len(), offers.len());
    assert!((0..searches.len()).all(|at| under_way(at) <= 16));
}
