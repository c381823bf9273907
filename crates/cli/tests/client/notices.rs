//! A notice reaches the other member of its payment once, and nobody else. Feeds announce a close.

use futures_util::future::try_join_all;
use kestrel_api::pb;
use kestrel_client::{Client, Error, FeedPage, Freshness::Linearizable, PaymentSearch};
use kestrel_lab::cluster::{Cluster, Spec, eventually};
use kestrel_types::{NoticeKind::*, Outcome::*, *};

use crate::{BANK, FUNDS, PAYER, commands::kestrel, pay};

const PAYEE: MemberId = MemberId(2);
const STRANGER: MemberId = MemberId(3);

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&name.to_string())
}

fn notice(to: MemberId, payer: MemberId, name: &str, kind: NoticeKind) -> Notice {
    Notice { to, payer, payment_id: id(name), kind, reason: "DUPL".parse().ok() }
}

async fn launch(replicas: usize) -> (Cluster, [Client; 3]) {
    let accounts = [(10, 1, FUNDS), (20, 2, FUNDS), (30, 3, FUNDS)];
    let cluster = Cluster::launch(Spec::with_accounts(replicas, &accounts)).await.unwrap();
    let clients = [BANK, PAYEE, STRANGER].map(|member| cluster.client(member).unwrap());
    (cluster, clients)
}

async fn restart(cluster: &Cluster) {
    cluster.kill(ReplicaId(0));
    cluster.start(ReplicaId(0)).unwrap();
    cluster.serving(ReplicaId(0)).await.unwrap();
}

/// All that is left of a feed, through the block `last`.
async fn read(mut feed: kestrel_client::Feed, last: Height) -> FeedPage {
    let mut all = FeedPage::default();
    while feed.cursor().height <= last {
        let FeedPage { entries, events, notices, closes } = feed.next_page().await.unwrap();
        all.entries.extend(entries);
        all.events.extend(events);
        all.notices.extend(notices);
        all.closes.extend(closes);
    }
    all
}

/// The pages that a client of release 0.3.0 would get, as one.
async fn read_without_asking(cluster: &Cluster, member: MemberId, last: Height) -> pb::FeedPage {
    let direct = cluster.direct(ReplicaId(0), &cluster.key(member).unwrap()).unwrap();
    let (mut cursor, mut all) = (pb::Cursor { height: 1, index: 0 }, pb::FeedPage::default());
    while cursor.height <= last.0 {
        let request = pb::FeedRequest { cursor: Some(cursor), ..Default::default() };
        let read = async || direct.ledger().read_feed(direct.sign(request)).await.ok();
        let page = eventually(read).await.unwrap().into_inner();
        cursor = page.next.unwrap();
        prost::Message::merge(&mut all, &prost::Message::encode_to_vec(&page)[..]).unwrap();
    }
    all
}

#[tokio::test]
async fn a_notice_reaches_its_reader_once_and_nobody_else() {
    let (cluster, [bank, payee, stranger]) = launch(3).await;
    let mut live = payee.feed_from_now().await.unwrap().only_events();
    _ = live.next_page().await.unwrap();
    _ = bank.pay(id("paid"), pay(100)).await.unwrap();
    let (recall, words) =
        (notice(PAYEE, BANK, "paid", Recall), Details::new(&b"twice"[..]).unwrap());
    let gateways = Vec::from_iter(cluster.ids().map(|replica| bank.pinned(replica)));
    let copies = gateways.iter().map(|it| it.notify(id("recall"), recall, words.clone()));
    let decisions = try_join_all(copies).await.unwrap();
    let place = decisions[0].place;
    assert!(decisions.iter().all(|it| (it.outcome, it.place) == (Settled, place)));
    assert_eq!(bank.notify(id("recall"), recall, None).await, Err(Error::Conflict));
    let other = Notice { reason: None, ..recall };
    assert_eq!(bank.notify(id("recall"), other, words.clone()).await, Err(Error::Conflict));
    assert_eq!(
        bank.payment(id("recall"), Linearizable).await.unwrap().unwrap().decision,
        decisions[0]
    );

    let page = read(live, place.height).await;
    let [told] = &page.notices[..] else { panic!("{page:?}") };
    assert_eq!((told.place, told.from, told.id), (place, BANK, id("recall")));
    assert_eq!((told.notice, &told.details, &page.events[..]), (recall, &words, &[][..]));
    let refusal = notice(BANK, BANK, "paid", RecallRefusal);
    let last = payee.notify(id("no"), refusal, None).await.unwrap().place.height;

    for reader in [&bank, &payee] {
        let receipt = reader.receipt(place).await.unwrap();
        assert_eq!((receipt.0, receipt.1.details()), (Fact::Notified(recall), None));
    }
    assert!(matches!(stranger.receipt(place).await, Err(Error::NotFound(_))));
    let search = PaymentSearch::by_id(id("paid"));
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    for (reader, plain, with) in
        [(&bank, 1, (2, 1)), (&payee, 1, (2, 1)), (&operator, 1, (2, 1)), (&stranger, 0, (0, 0))]
    {
        let found = reader.find_payments(&search, Linearizable).await.unwrap();
        assert_eq!((found.entries.len(), found.events.len(), found.notices.len()), (plain, 0, 0));
        let found =
            reader.find_payments(&search.clone().with_notices(), Linearizable).await.unwrap();
        assert_eq!((found.entries.len(), found.notices.len()), with);
    }

    // After a restart it comes from the disk.
    restart(&cluster).await;
    let whole = async |it: &Client| {
        read(it.pinned(ReplicaId(0)).feed(Place { height: Height(1), index: 0 }), last).await
    };
    assert_eq!(whole(&payee).await.notices, page.notices);
    assert_eq!(whole(&stranger).await, FeedPage::default());
    let own = whole(&bank).await;
    assert_eq!(own.entries[1].sent.as_ref().unwrap().request.operation.as_notice(), Some(&recall));
    assert_eq!(Vec::from_iter(own.notices.iter().map(|it| it.notice)), [refusal]);
    for member in [BANK, PAYEE] {
        let old = read_without_asking(&cluster, member, last).await;
        assert_eq!((old.entries.len(), old.events.len(), old.notices.len()), (1, 0, 0));
    }
    assert_eq!(bank.balance(PAYER, Linearizable).await.unwrap().balance.0, FUNDS - 100);
}

#[tokio::test]
async fn only_a_member_of_the_payment_can_send_one_and_only_in_its_own_role() {
    let (_cluster, [bank, payee, stranger]) = launch(1).await;
    let transfer = |to| Transfer::new(PAYER, AccountId(to), Amount(5));
    _ = bank.pay(id("paid"), pay(100)).await.unwrap();
    _ = bank.pay(id("refused"), pay(u64::MAX)).await.unwrap();
    _ = bank.pay(id("link"), Operation::Linked([transfer(20), transfer(30)].into())).await.unwrap();
    _ = bank.offer(id("open"), transfer(20), 3_600_000).await.unwrap();
    _ = bank.offer(id("rejected"), transfer(20), 3_600_000).await.unwrap();
    _ = payee.reject(BANK, id("rejected"), "AC04".parse().unwrap()).await.unwrap();
    let received = payee.received(id("paid"), None, Linearizable).await.unwrap();
    let returned = received.returning(Amount(1), "FOCR".parse().unwrap());
    _ = payee.return_payment(id("return"), returned).await.unwrap();

    let cases = [
        (&bank, notice(PAYEE, BANK, "open", Recall), true),
        (&bank, notice(PAYEE, BANK, "rejected", Inquiry), true),
        (&bank, notice(PAYEE, PAYEE, "return", Inquiry), true),
        (&payee, notice(BANK, BANK, "paid", Information), true),
        (&stranger, notice(BANK, BANK, "link", RecallRefusal), true),
        (&bank, notice(PAYEE, BANK, "never", Recall), false),
        (&bank, notice(PAYEE, BANK, "refused", Recall), false),
        (&bank, notice(PAYEE, BANK, "paid", RecallRefusal), false),
        (&bank, notice(STRANGER, BANK, "paid", Recall), false),
        (&bank, notice(STRANGER, BANK, "open", Recall), false),
        (&bank, notice(BANK, BANK, "paid", Inquiry), false),
        (&bank, notice(MemberId(99), BANK, "paid", Recall), false),
        // This is the id of the first notice, which is no payment.
        (&bank, notice(PAYEE, BANK, "0", Inquiry), false),
        (&payee, notice(BANK, BANK, "paid", Recall), false),
        (&payee, notice(BANK, PAYEE, "paid", Recall), false),
        (&payee, notice(STRANGER, BANK, "link", Inquiry), false),
        (&stranger, notice(PAYEE, BANK, "paid", Recall), false),
        (&stranger, notice(PAYEE, STRANGER, "paid", Recall), false),
        (&stranger, notice(BANK, BANK, "paid", RecallRefusal), false),
    ];
    let mut told = 0;
    for (nth, (sender, sent, passes)) in cases.into_iter().enumerate() {
        let first = sender.notify(id(nth), sent, None).await.unwrap();
        let expected = if passes { Settled } else { Refused(Refusal::UnknownPayment) };
        assert_eq!(first.outcome, expected, "case {nth}");
        assert_eq!(sender.notify(id(nth), sent, None).await, Ok(first));
        told += usize::from(passes);
    }
    let (last, mut read_in_all) = (stranger.token(), 0);
    for member in [&bank, &payee, &stranger] {
        read_in_all += read(member.feed_from_earliest().await.unwrap(), last).await.notices.len();
    }
    assert_eq!(read_in_all, told);
}

#[tokio::test]
async fn a_notice_that_races_its_payment_is_refused_only_before_it() {
    let (_cluster, [bank, payee, _]) = launch(3).await;
    for nth in 0..40 {
        let name = nth.to_string();
        let pay_later = async {
            tokio::time::sleep(std::time::Duration::from_millis(nth % 8)).await;
            bank.pay(id(&name), pay(1)).await
        };
        let ask = payee.notify(id(&name), notice(BANK, BANK, &name, Inquiry), None);
        let (asked, paid) = tokio::try_join!(ask, pay_later).unwrap();
        let expected =
            if asked.place < paid.place { Refused(Refusal::UnknownPayment) } else { Settled };
        assert_eq!((paid.outcome, asked.outcome), (Settled, expected), "{paid:?} {asked:?}");
    }
}

#[tokio::test]
async fn each_close_is_announced_once_to_a_member_that_did_nothing_that_day() {
    let (cluster, [bank, _, idle]) = launch(1).await;
    let mut live = idle.feed_from_now().await.unwrap().only_events();
    _ = live.next_page().await.unwrap();
    let mut expected = Vec::new();
    for (date, number) in ["2026-01-05", "2026-01-06"].into_iter().zip(1..) {
        _ = bank.pay(id(date), pay(1)).await.unwrap();
        let operator = cluster.client(MemberId::OPERATOR).unwrap();
        let close = Operation::Admin(Admin::CloseDay { date: date.parse().unwrap() }.into());
        let closed = operator.sender().await.unwrap().number(close).send().await.unwrap();
        expected.push((closed.place.height, number, date.parse().unwrap()));
    }
    let last = expected[1].0;
    let seen = |page: FeedPage| {
        Vec::from_iter(page.closes.iter().map(|it| (it.height, it.number, it.date)))
    };
    assert_eq!(seen(read(live, last).await), expected);
    assert_eq!(read_without_asking(&cluster, STRANGER, last).await.closes, []);
    restart(&cluster).await;
    assert_eq!(seen(read(idle.feed_from_earliest().await.unwrap(), last).await), expected);
    let after_first = Place { height: expected[0].0.next(), index: 0 };
    assert_eq!(seen(read(bank.feed(after_first), last).await), expected[1..]);
    assert_eq!(kestrel(&cluster, "feed --as 3").1["closes"][1]["date"], "2026-01-06");
}
