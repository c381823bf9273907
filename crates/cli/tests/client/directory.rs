//! Members list each other, sign off and insist on offers. One that answers no offer is reported.

use futures_util::{TryStreamExt, future::try_join_all};
use kestrel_api::pb;
use kestrel_client::{Client, Freshness};
use kestrel_lab::cluster::{Cluster, Spec, eventually};
use kestrel_types::{Outcome::*, Refusal::*, *};

use crate::{BANK, FUNDS, PAYER, commands::kestrel, events::events, launch, pay};

const PAYEE: MemberId = MemberId(2);

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&name.to_string())
}

fn transfer(from: u64, to: u64) -> Transfer {
    Transfer::new(AccountId(from), AccountId(to), Amount(5))
}

async fn send(client: &Client, operation: Operation) -> Outcome {
    client.sender().await.unwrap().number(operation).send().await.unwrap().outcome
}

async fn listed(client: &Client, member: MemberId) -> DirectoryEntry {
    let pages: Vec<_> = client.directory(Freshness::Linearizable).try_collect().await.unwrap();
    pages.into_iter().flat_map(|it| it.items).find(|it| it.member == member).unwrap()
}

#[tokio::test]
async fn a_member_refuses_just_what_it_has_chosen_to() {
    let accounts = [(10, 1, FUNDS), (20, 2, FUNDS), (21, 2, 0)];
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let [bank, payee] = [BANK, PAYEE].map(|member| cluster.client(member).unwrap());
    let offer =
        async |name| bank.offer(id(name), transfer(10, 20), 3_600_000).await.unwrap().outcome;
    assert_eq!(offer("open").await, Settled);
    _ = payee.pay(id("paid"), Operation::Transfer(transfer(20, 10))).await.unwrap();
    let hold = Hold { id: HoldId(1), transfer: transfer(10, 20), lifetime_ms: 3_600_000 };
    assert_eq!(send(&bank, Operation::Hold(hold.into())).await, Settled);

    assert_eq!(send(&bank, Operation::set_signed_off(PAYEE, true)).await, Refused(NotOperator));
    assert_eq!(send(&payee, Operation::set_signed_off(PAYEE, true)).await, Settled);
    assert_eq!(offer("away").await, Refused(UnknownPayee));
    assert_eq!(send(&bank, pay(5)).await, Settled);
    assert_eq!(payee.accept(BANK, id("open")).await.unwrap().outcome, Settled);

    assert_eq!(send(&payee, Operation::set_offers_only(PAYEE, true)).await, Settled);
    assert_eq!(
        listed(&bank, PAYEE).await.presence,
        Presence { signed_off: true, offers_only: true }
    );
    assert_eq!(send(&payee, Operation::set_signed_off(PAYEE, false)).await, Settled);
    let confirm = Operation::Confirm(Confirm { id: HoldId(1), transfer: transfer(10, 20) }.into());
    for operation in [pay(5), Operation::Linked([transfer(10, 21)].into()), confirm.clone()] {
        assert_eq!(send(&bank, operation).await, Refused(UnknownPayee));
    }
    assert_eq!(send(&payee, Operation::Transfer(transfer(20, 21))).await, Settled);
    assert_eq!(offer("back").await, Settled);
    assert_eq!(payee.accept(BANK, id("back")).await.unwrap().outcome, Settled);
    let received = bank.received(id("paid"), None, Freshness::Linearizable).await.unwrap();
    let returned = received.returning(Amount(5), "AC04".parse().unwrap());
    assert_eq!(bank.return_payment(id("return"), returned).await.unwrap().outcome, Settled);

    assert_eq!(send(&payee, Operation::set_offers_only(PAYEE, false)).await, Settled);
    assert_eq!(send(&bank, confirm).await, Settled);
    let balance = bank.balance(PAYER, Freshness::Linearizable).await.unwrap();
    assert_eq!((balance.balance.0, balance.held.0), (FUNDS - 4 * 5, 0));

    // A reader of release 0.3.0 asks for no such commands, and would stop at one.
    let direct = cluster.direct(ReplicaId(0), &cluster.key(PAYEE).unwrap()).unwrap();
    for (takes_directory_commands, expected) in [(None, 0), (Some(true), 4)] {
        let (mut cursor, mut commands) = (pb::Cursor { height: 1, index: 0 }, 0);
        while cursor.height <= balance.height.0 {
            let request = pb::FeedRequest {
                cursor: Some(cursor),
                takes_directory_commands,
                ..Default::default()
            };
            let read = async || direct.ledger().read_feed(direct.sign(request)).await.ok();
            let page = eventually(read).await.unwrap().into_inner();
            let sent = page.entries.into_iter().filter_map(|it| it.sent?.request?.operation);
            commands += sent.filter(|it| matches!(it, pb::request::Operation::Admin(_))).count();
            cursor = page.next.unwrap();
        }
        assert_eq!(commands, expected);
    }
}

#[tokio::test]
async fn the_commands_keep_the_directory() {
    let cluster = launch(1).await;
    for (line, expected) in [
        ("member bic 2 BETAFRPP --account 10", "unknown_account"),
        ("member bic 2 BETAFRPP --account 20", "settled"),
        ("member bic 1 BETAFRPPXXX", "bic_taken"),
        ("member bic 1 ALPHDEFF --as 1", "not_operator"),
        ("member bic 9 ALPHDEFF", "unknown_member"),
        ("member sign-off 2", "settled"),
        ("member require-offers 2 --as 2", "settled"),
        ("member sign-on 2 --as 2", "settled"),
    ] {
        let (_, answer) = kestrel(&cluster, line);
        assert!(answer["verdict"] == expected || answer["refusal"] == expected, "{line}: {answer}");
    }
    let entry = listed(&cluster.client(BANK).unwrap(), PAYEE).await;
    assert_eq!(entry.bic.unwrap().to_string(), "BETAFRPPXXX");
    assert_eq!(entry.account, Some(AccountId(20)));
    assert_eq!(entry.presence, Presence { signed_off: false, offers_only: true });
    let printed = crate::commands::command(&cluster, "member directory --as 1").output().unwrap();
    assert!(String::from_utf8(printed.stdout).unwrap().contains("BETAFRPPXXX"));
    for line in ["member bic 2", "member bic 1 BETAFRPP"] {
        assert_eq!(kestrel(&cluster, line).1["verdict"], "settled");
    }
}

#[tokio::test]
async fn a_member_that_lets_its_offers_expire_is_reported_until_it_answers() {
    let cluster = launch(1).await;
    let [bank, payee] = [BANK, PAYEE].map(|member| cluster.client(member).unwrap());
    let mut feed = bank.feed_from_now().await.unwrap();
    let shows = async |text: &str| {
        let has_it = async || {
            cluster.admin_get(ReplicaId(0), "/metrics").await.ok()?.1.contains(text).then_some(())
        };
        eventually(has_it).await.unwrap_or_else(|| panic!("the metrics lack {text:?}"));
    };
    shows("\nkestrel_silent_members 0").await;
    try_join_all((0..3).map(|nth| bank.offer(id(nth), transfer(10, 20), 1000))).await.unwrap();
    events(&mut feed, 3).await;
    shows("\nkestrel_offers_expired_total 3").await;
    shows("\nkestrel_silent_members 1").await;
    let mut status = std::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    let said = status.arg("status").arg("--dir").arg(cluster.dir()).output().unwrap().stdout;
    let said = Vec::from_iter(str::from_utf8(&said).unwrap().split_whitespace()).join(" ");
    let advice = "the console names has answered none of its last 3 offers, of which 3 have";
    assert!(said.contains(advice), "{said}");
    let page = cluster.admin_get(ReplicaId(0), "/status").await.unwrap().1;
    let page: serde_json::Value = serde_json::from_str(&page).unwrap();
    let silent = &page["reports"][0]["silent_members"][0];
    assert!(silent["expired"] == 3 && silent["member"].is_null(), "{silent}");
    let key = std::fs::read_to_string(cluster.dir().join("keys/operator.key")).unwrap();
    let url = format!("http://{}/console/overview", cluster.addresses(ReplicaId(0)).admin);
    let curl = ["-s", "-H", &format!("Authorization: Bearer {}", key.trim()), &url];
    let overview = std::process::Command::new("curl").args(curl).output().unwrap().stdout;
    let overview = String::from_utf8(overview).unwrap();
    assert!(overview.contains("Member 2 has answered none of its last 3 offers"), "{overview}");

    _ = bank.offer(id("answered"), transfer(10, 20), 3_600_000).await.unwrap();
    _ = payee.reject(BANK, id("answered"), "AC04".parse().unwrap()).await.unwrap();
    shows("\nkestrel_silent_members 0").await;
}
