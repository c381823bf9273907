//! Each offer ends once, both parties learn how, and nobody else learns anything.

use futures_util::future::try_join_all;
use kestrel_client::{Client, Decision, Error, Freshness::Linearizable, PaymentSearch, Period};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{
    Outcome::{Refused, Settled},
    *,
};

use crate::{BANK, FUNDS, PAYER, commands::kestrel, events::events, launch};

const PAYEE: MemberId = MemberId(2);
const LONG_MS: u32 = 600_000;

fn id(nth: usize) -> PaymentId {
    PaymentId::from_name(&nth.to_string())
}

fn transfer() -> Transfer {
    Transfer { reference: Some("invoice".into()), ..Transfer::new(PAYER, AccountId(20), Amount(5)) }
}

fn closed() -> Reason {
    "AC04".parse().unwrap()
}

async fn paid_and_held(bank: &Client) -> (i64, u64) {
    let account = bank.balance(PAYER, Linearizable).await.unwrap();
    (FUNDS - account.balance.0, account.held.0)
}

fn finds_no_offer(end: Result<kestrel_client::Decision, Error>) -> bool {
    matches!(end, Err(Error::Unknown(it)) if it.obstacle == kestrel_client::Obstacle::StrayAnswer)
}

#[tokio::test]
async fn both_parties_and_nobody_else_learn_each_end() {
    let accounts = [(10, 1, FUNDS), (20, 2, 0), (30, 3, 0)];
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let [bank, payee, stranger] = [1, 2, 3].map(|it| cluster.client(MemberId(it)).unwrap());
    let start = bank.feed_from_now().await.unwrap().cursor();
    let mut incoming = payee.feed(start);
    for nth in 0..2 {
        assert_eq!(bank.offer(id(nth), transfer(), LONG_MS).await.unwrap().outcome, Settled);
        let told = events(&mut incoming, 1).await[0].event;
        assert_eq!(
            (told.kind, told.payer),
            (EventKind::Offered { id: id(nth), lifetime_ms: LONG_MS }, BANK)
        );
    }
    for other in [&bank, &stranger] {
        assert!(finds_no_offer(other.reject(BANK, id(0), closed()).await));
    }
    assert_eq!(paid_and_held(&bank).await, (0, 10));

    let accepted = payee.accept(BANK, id(0)).await.unwrap();
    let rejected = payee.reject(BANK, id(1), closed()).await.unwrap();
    assert_eq!(bank.offer(id(2), transfer(), 100).await.unwrap().outcome, Settled);
    let ends = events(&mut bank.feed(start), 3).await;
    let mut told = events(&mut incoming, 4).await;
    told.remove(2);
    assert_eq!(told, ends);
    assert_eq!(
        [accepted, rejected],
        [0, 1].map(|nth| Decision { outcome: Settled, place: ends[nth].place })
    );
    let repeats = [Settled, Refused(Refusal::OfferRejected), Refused(Refusal::OfferExpired)];
    for (nth, (end, outcome)) in ends.iter().zip(repeats).enumerate() {
        for replica in cluster.ids() {
            let again = payee.pinned(replica).accept(BANK, id(nth)).await;
            assert_eq!(again, Ok(Decision { outcome, place: end.place }));
        }
        let fact = if nth == 0 {
            Fact::Settled(vec![end.event.payment()])
        } else {
            Fact::Unpaid(end.event)
        };
        let search = PaymentSearch::by_id(id(nth));
        for party in [&bank, &payee] {
            assert_eq!(party.receipt(end.place).await.unwrap().0, fact);
            assert_eq!(
                party.find_payments(&search, Linearizable).await.unwrap().events.last(),
                Some(end)
            );
        }
        assert!(matches!(stranger.receipt(end.place).await, Err(Error::NotFound(_))));
        assert_eq!(stranger.find_payments(&search, Linearizable).await, Ok(Default::default()));
        assert!(finds_no_offer(stranger.accept(BANK, id(nth)).await));
    }
    assert_eq!(paid_and_held(&bank).await, (5, 0));
    for (party, account) in [(&bank, PAYER), (&payee, AccountId(20))] {
        let statement = party.statement(account, Period::default(), Linearizable).await.unwrap();
        let [entry] = &statement.entries[..] else { panic!("{statement:?}") };
        assert_eq!(
            (entry.place, entry.payment_id, entry.reference.as_deref()),
            (accepted.place, Some(id(0)), Some("invoice"))
        );
    }

    let floor = bank.offer(id(3), transfer(), LONG_MS).await.unwrap().place.height;
    cluster.raise_floor(floor).await.unwrap();
    assert!(finds_no_offer(payee.accept(BANK, id(0)).await), "it was paid, so it is never refused");
}

#[tokio::test]
async fn one_end_wins_each_race_through_the_loss_of_the_leader() {
    const OFFERS: usize = 3000;
    let cluster = launch(3).await;
    let [bank, yes, no] = [BANK, PAYEE, PAYEE].map(|it| cluster.client(it).unwrap());
    let mut feed = bank.feed_from_now().await.unwrap();
    let lifetime_ms = |nth| if nth % 2 == 0 { LONG_MS } else { nth as u32 / 10 + 1 };
    try_join_all((0..OFFERS).map(|nth| bank.offer(id(nth), transfer(), lifetime_ms(nth))))
        .await
        .unwrap();

    let (leader, mut races) = (cluster.leader().await.unwrap(), Vec::new());
    for nth in 0..OFFERS {
        races.push((yes.accept(BANK, id(nth)), no.reject(BANK, id(nth), closed())));
        if nth == OFFERS / 2 {
            cluster.kill(leader);
        } else if nth % 20 == 19 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
    let (ends, mut paid) = (events(&mut feed, OFFERS).await, 0);
    for (nth, (accept, reject)) in races.into_iter().enumerate() {
        let told = ends.iter().find(|it| it.event.kind.payment_id() == Some(id(nth))).unwrap();
        let EventKind::OfferEnded(_, end) = told.event.kind else { panic!("{told:?}") };
        let decision = |asked| Ok(Decision { outcome: end.outcome_of(asked), place: told.place });
        assert_eq!(accept.await, decision(OfferEnd::Accepted));
        assert_eq!(reject.await, decision(OfferEnd::Rejected(closed())));
        paid += 5 * i64::from(end == OfferEnd::Accepted);
    }
    assert_eq!(paid_and_held(&bank).await, (paid, 0));
}

#[tokio::test]
async fn commands_make_and_answer_offers_and_move_money_out() {
    let cluster = launch(1).await;
    let make = "offer make --from 10 --to 20 --amount 5 --as 1 --id";
    let script = [
        (format!("{make} {}", id(1)), ""),
        (format!("offer accept {} --payer 1 --as 2", id(1)), ""),
        (format!("offer accept {} --payer 1 --as 2", id(1)), ""),
        (format!("offer reject {} --payer 1 --reason AC04 --as 2", id(1)), "offer_accepted"),
        ("member offer-limit 1 1".into(), ""),
        (format!("{make} {}", id(2)), ""),
        (format!("{make} {}", id(3)), "too_many_offers"),
        ("account block 20 --credits".into(), ""),
        (format!("offer accept {} --payer 1 --as 2", id(2)), "offer_cancelled"),
        ("withdraw 20 --amount 6 --reference large --as 2".into(), "insufficient_funds"),
        ("withdraw 20 --amount 5 --reference RTGS --as 2".into(), ""),
    ];
    for (words, refusal) in script {
        let (code, shown) = kestrel(&cluster, &words);
        let expected = (if refusal.is_empty() { 0 } else { 3 }, refusal);
        assert_eq!((code, shown["refusal"].as_str().unwrap_or_default()), expected, "{words}");
    }
}

/// The payer would take a refusal for "unpaid", and the payee would be told of the wrong offer's end.
#[tokio::test]
async fn an_offer_past_retention_keeps_its_id_while_it_is_open_or_its_end_is_retained() {
    let cluster = crate::payment_ids::launch_forgetful(1).await;
    let [bank, payee] = [BANK, PAYEE].map(|it| cluster.client(it).unwrap());
    let offer = |nth| bank.offer(id(nth), transfer(), LONG_MS);
    try_join_all([0, 1].map(offer)).await.unwrap();
    crate::payment_ids::fill_the_table(&bank).await;
    let later = try_join_all((2..10).map(offer)).await.unwrap();
    cluster.raise_floor(later[0].place.height).await.unwrap();

    let rejected = payee.reject(BANK, id(1), closed()).await.unwrap();
    assert_eq!([offer(0).await, offer(1).await], [Err(Error::TooOld), Err(Error::TooOld)]);
    assert_eq!(payee.accept(BANK, id(0)).await.unwrap().outcome, Settled);
    assert_eq!(payee.reject(BANK, id(1), closed()).await, Ok(rejected));
}

/// The first reader has the replicas keep every member's events in memory. Pages end in the middle of blocks.
#[tokio::test]
async fn a_feed_of_events_is_the_same_live_from_memory_and_from_the_disk() {
    const OFFERS: usize = 3000;
    let cluster = launch(3).await;
    let [bank, payee] = [BANK, PAYEE].map(|it| cluster.client(it).unwrap());
    let start = bank.feed_from_now().await.unwrap().cursor();
    let feed_at = |client: &Client, id| client.pinned(ReplicaId(id)).feed(start).only_events();
    let (mut live, mut other) = (feed_at(&payee, 0), feed_at(&bank, 1));
    tokio::try_join!(live.next_page(), other.next_page()).unwrap();

    let offers = try_join_all((0..OFFERS).map(|nth| bank.offer(id(nth), transfer(), LONG_MS)));
    let (made, told) = tokio::join!(offers, events(&mut live, OFFERS));
    let mut made =
        Vec::from_iter((0..).zip(made.unwrap()).map(|(nth, it)| (it.place, Some(id(nth)))));
    made.sort();
    assert!(told.iter().map(|it| (it.place, it.event.kind.payment_id())).eq(made));
    assert!(told.iter().all(|it| it.event.payment().transfer == transfer()));
    for replica in [1, 2] {
        assert!(events(&mut feed_at(&payee, replica), OFFERS).await == told);
    }
    assert_eq!(other.next_page().await.unwrap().events, []);
}
