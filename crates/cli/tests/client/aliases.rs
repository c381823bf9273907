//! The library and the connector send an instruction once between them, in either order.

use kestrel_client::{Client, Error, Freshness, Received, Since, Subject};
use kestrel_files::{Directory, Doubt, Express, Input, Status, Terms};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{
    AccountId, Amount, Height, MemberId, Notice, NoticeKind, Operation, Outcome, PaymentId, Reason,
};
use serde_json::{Value, json};

use crate::{BANK, FUNDS, PAYER, pay};

const PAYEE: AccountId = AccountId(20);
const START: Since = Since::Height(Height(0));

async fn launch() -> (Cluster, [Client; 2]) {
    let spec = Spec::with_accounts(1, &[(10, 1, FUNDS), (20, 2, FUNDS)]);
    let cluster = Cluster::launch(spec).await.unwrap();
    let clients = [1, 2].map(|member| cluster.client(MemberId(member)).unwrap());
    (cluster, clients)
}

fn uuid() -> PaymentId {
    PaymentId::from_random(rand::random())
}

fn reason() -> Reason {
    "FOCR".parse().unwrap()
}

fn received(id: PaymentId) -> Received {
    Received { payer: BANK, id, from: PAYER, to: PAYEE, amount: Amount(100) }
}

fn recall(payment_id: PaymentId) -> Notice {
    Notice { to: MemberId(2), payer: BANK, payment_id, kind: NoticeKind::Recall, reason: None }
}

/// An instruction as the library and as the connector take it.
fn forms(subject: Subject) -> (Operation, Value) {
    match subject {
        Subject::Payment => (
            pay(1),
            json!({ "type": "transfer", "amount": "0.01", "currency": "EUR",
                    "debtor": { "account": "10" }, "creditor": { "account": "20" } }),
        ),
        Subject::Return(of) => (
            received(of).returning(Amount(1), reason()).into(),
            json!({ "type": "return", "payment": of.to_string(), "payer": 1, "amount": "0.01", "currency": "EUR" }),
        ),
        Subject::Notice(_, of) => {
            (recall(of).into(), json!({ "type": "recall", "payment": of.to_string(), "payee": 2 }))
        }
    }
}

async fn by_connector(client: &Client, subject: Subject, name: &str) -> Status {
    let mut json = forms(subject).1;
    (json["id"], json["instructed"]) = (name.into(), jiff::Timestamp::now().to_string().into());
    let input = Input::read(json.to_string().as_bytes(), &Directory::default(), &Terms::default());
    let Ok(Input::Instruction(file)) = input else { panic!("{input:?}") };
    Express::new(client.clone()).send(&file).await.unwrap().statuses.remove(0)
}

#[tokio::test]
async fn the_second_way_is_a_conflict_and_the_first_keeps_its_outcome() {
    let (_cluster, [bank, payee]) = launch().await;
    let of = uuid();
    _ = bank.pay(of, pay(100)).await.unwrap();
    let (back, notice) = (Subject::Return(of), Subject::Notice(NoticeKind::Recall, of));
    let text = || format!("INV-{}", rand::random::<u64>());
    let bare = || uuid().to_string().replace('-', "");
    let rows: [(_, _, &dyn Fn() -> String); _] = [
        (&bank, Subject::Payment, &text),
        (&payee, back, &text),
        (&payee, back, &bare),
        (&bank, notice, &text),
        (&bank, notice, &bare),
    ];
    for (client, subject, new_name) in rows {
        let by_library = async |name: &str| client.pay_named(START, name, forms(subject).0).await;

        let name = new_name();
        let first = by_library(&name).await.unwrap();
        assert_eq!(first.outcome, Outcome::Settled);
        let second = by_connector(client, subject, &name).await;
        assert!(
            matches!(second, Status::Withheld(_, place) if place == Some(first.place)),
            "{second:?}"
        );
        assert_eq!(by_library(&name).await, Ok(first));
        let claimed = client.payment(subject.message_id(&name), Freshness::Session).await;
        assert_eq!(claimed, Err(Error::Conflict));

        let name = new_name();
        let first = by_connector(client, subject, &name).await;
        assert!(matches!(first, Status::Settled(_) | Status::Notified(_)), "{first:?}");
        assert_eq!(by_library(&name).await, Err(Error::Conflict));
        assert_eq!(by_connector(client, subject, &name).await, first);

        // The connector of release 0.4.0 claimed nothing.
        let name = new_name();
        _ = client.pay(subject.message_id(&name), forms(subject).0).await.unwrap();
        assert_eq!(by_library(&name).await, Err(Error::Conflict));
    }

    let id = uuid();
    let (name, returned) = (id.to_string(), received(of).returning(Amount(1), reason()));
    _ = payee.pay(back.message_id(&name), returned.clone().into()).await.unwrap();
    assert_eq!(payee.return_payment(id, returned).await, Err(Error::Conflict));
    _ = bank.pay(notice.message_id(&name), recall(of).into()).await.unwrap();
    assert_eq!(bank.notify(id, recall(of), None).await, Err(Error::Conflict));
}

#[tokio::test]
async fn a_return_or_a_recall_bars_the_ids_of_a_connector_that_claims_nothing_and_adds_no_entry_to_the_feed()
 {
    let (_cluster, [bank, payee]) = launch().await;
    let (of, id) = (uuid(), uuid());
    _ = bank.pay(of, pay(100)).await.unwrap();
    let mut feed = payee.feed_from_now().await.unwrap();
    let returned =
        payee.return_payment(id, received(of).returning(Amount(1), reason())).await.unwrap();
    _ = bank.notify(id, recall(of), None).await.unwrap();
    for (client, subject) in
        [(&payee, Subject::Return(of)), (&bank, Subject::Notice(NoticeKind::Recall, of))]
    {
        for alias in subject.ids(&id.to_string()).into_iter().skip(1) {
            assert_eq!(client.pay(alias, forms(subject).0).await, Err(Error::Conflict));
        }
    }
    let mut entries = Vec::new();
    while entries.is_empty() {
        entries = feed.next().await.unwrap();
    }
    assert_eq!(entries[0].place, returned.place);
}

#[tokio::test]
async fn a_name_that_something_else_has_bars_no_return_or_recall() {
    let (_cluster, [bank, payee]) = launch().await;
    let (shared, originals) = (uuid().to_string(), [uuid(), uuid()]);
    for of in originals {
        _ = bank.pay(of, pay(100)).await.unwrap();
        for name in ["1", &shared] {
            let status = by_connector(&payee, Subject::Return(of), name).await;
            assert!(matches!(status, Status::Settled(_)), "{name}: {status:?}");
        }
        let status =
            by_connector(&bank, Subject::Notice(NoticeKind::Recall, of), &of.to_string()).await;
        assert!(matches!(status, Status::Notified(_)), "{status:?}");
    }
    assert_eq!(payee.payment(PaymentId::from_name("1"), Freshness::Session).await, Ok(None));
}

#[tokio::test]
async fn a_connector_that_has_only_claimed_can_still_pay_after_the_library_has_tried() {
    let (_cluster, [bank, _]) = launch().await;
    let claim = Subject::Payment.claim(Subject::Payment.message_id("INV-1"));
    _ = bank.pay(PaymentId::from_name("INV-1"), claim).await.unwrap();
    assert_eq!(bank.pay_named(START, "INV-1", pay(1)).await, Err(Error::Conflict));
    assert!(matches!(by_connector(&bank, Subject::Payment, "INV-1").await, Status::Settled(_)));

    // Of two ways that claim each other's ids, the first pays.
    let [bare, hashed] = Subject::Payment.ids("INV-2")[..] else { panic!() };
    _ = bank.pay(bare, Subject::Payment.claim(hashed)).await.unwrap();
    assert_eq!(bank.pay(hashed, Subject::Payment.claim(bare)).await, Err(Error::Conflict));
    assert!(matches!(by_connector(&bank, Subject::Payment, "INV-2").await, Status::Settled(_)));

    // If a third way has claimed its id, it does not.
    let [bare, hashed] = Subject::Payment.ids("INV-3")[..] else { panic!() };
    _ = bank.pay(bare, Subject::Payment.claim(hashed)).await.unwrap();
    _ = bank.pay(hashed, Subject::Payment.claim(uuid())).await.unwrap();
    let status = by_connector(&bank, Subject::Payment, "INV-3").await;
    assert_eq!(status, Status::Withheld(Doubt::OtherWay, None));
}

#[tokio::test]
async fn a_payment_under_a_uuid_is_one_request() {
    let (_cluster, [bank, _]) = launch().await;
    let mut feed = bank.feed_from_now().await.unwrap();
    let id = uuid();
    assert!(matches!(
        by_connector(&bank, Subject::Payment, &id.to_string()).await,
        Status::Settled(_)
    ));
    let entries = feed.next().await.unwrap();
    let ids = entries.iter().map(|it| it.sent.as_ref().unwrap().request.operation.payment_id());
    assert_eq!(Vec::from_iter(ids), [Some(id)]);
}
