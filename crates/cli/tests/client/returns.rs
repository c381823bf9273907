//! Returns never exceed their payment, and a stated currency is checked.

use futures_util::future::try_join_all;
use kestrel_client::{Error, Freshness, PaymentSearch, Period};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{
    AccountId, Amount, Currency, MemberId, Operation,
    Outcome::{Refused, Settled},
    PaymentId, Reason, Refusal, Return, Transfer,
};

use crate::{BANK, FUNDS, PAYER, launch, pay};

fn id(name: impl ToString) -> PaymentId {
    PaymentId::from_name(&name.to_string())
}

fn closed() -> Reason {
    "AC04".parse().unwrap()
}

#[tokio::test]
async fn returns_that_race_at_every_replica_stop_at_the_payment() {
    let accounts = [(10, 1, FUNDS), (20, 2, FUNDS), (30, 3, FUNDS)];
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let [bank, payee, stranger] = [1, 2, 3].map(|member| cluster.client(MemberId(member)).unwrap());
    let half = Transfer::new(PAYER, AccountId(20), Amount(50));
    _ = bank.pay(id("plain"), pay(100)).await.unwrap();
    _ = bank.pay(id("link"), Operation::Linked([half.clone(), half.clone()].into())).await.unwrap();
    _ = bank
        .offer(id("offer"), Transfer { amount: Amount(100), ..half.clone() }, 60_000)
        .await
        .unwrap();
    _ = bank.offer(id("open"), half, 60_000).await.unwrap();
    _ = payee.accept(BANK, id("offer")).await.unwrap();

    let gateways = Vec::from_iter(cluster.ids().map(|replica| payee.pinned(replica)));
    for name in ["plain", "link", "offer"] {
        let received = payee.received(id(name), None, Freshness::Linearizable).await.unwrap();
        assert_eq!((received.payer, received.amount), (BANK, Amount(100)));
        let send = |nth: usize| {
            gateways[nth % 3].return_payment(
                id(format!("{name} {}", nth / 2)),
                received.returning(Amount(25), closed()),
            )
        };
        let decisions = try_join_all((0..12).map(send)).await.unwrap();
        assert!(decisions.chunks(2).all(|copies| copies[0] == copies[1]));
        let count = |outcome| decisions.iter().filter(|it| it.outcome == outcome).count() / 2;
        assert_eq!([Settled, Refused(Refusal::ExceedsPayment)].map(count), [4, 2]);
        let search = PaymentSearch::by_id(id(name));
        let found = bank.find_payments(&search, Freshness::Linearizable).await.unwrap();
        let credits = found.entries.iter().flat_map(|it| &it.received);
        assert_eq!(Vec::from_iter(credits.map(|it| it.returns.unwrap().payment_id)), [id(name); 4]);
        assert_eq!(
            stranger.find_payments(&search, Freshness::Linearizable).await.unwrap().entries,
            []
        );
    }
    let statement =
        bank.statement(PAYER, Period::default(), Freshness::Linearizable).await.unwrap();
    assert_eq!(statement.closing_balance.0, FUNDS);
    assert_eq!(statement.entries.iter().filter(|it| it.returns.is_some()).count(), 12);

    let sound = payee
        .received(id("plain"), Some(BANK), Freshness::Linearizable)
        .await
        .unwrap()
        .returning(Amount(1), closed());
    let naming = |payer, name, from, to| {
        let of = kestrel_types::ReturnOf { payment_id: name, ..sound.of };
        Return {
            transfer: Transfer::new(AccountId(from), AccountId(to), Amount(1)),
            payer: MemberId(payer),
            of,
        }
    };
    let a_return = statement.entries.last().unwrap().payment_id.unwrap();
    let cases = [
        (&payee, naming(1, id("never"), 20, 10), Refusal::UnknownPayment),
        (&payee, naming(1, id("open"), 20, 10), Refusal::UnknownPayment),
        (&payee, naming(1, id("plain"), 20, 30), Refusal::UnknownPayment),
        (&stranger, naming(1, id("plain"), 30, 10), Refusal::UnknownPayment),
        (&stranger, sound.clone(), Refusal::NotOwner),
        (&bank, naming(2, a_return, 10, 20), Refusal::UnknownPayment),
    ];
    for (nth, (sender, sent, refusal)) in cases.into_iter().enumerate() {
        let first = sender.return_payment(id(nth), sent.clone()).await.unwrap();
        assert_eq!(first.outcome, Refused(refusal), "case {nth}");
        assert_eq!(sender.return_payment(id(nth), sent).await, Ok(first));
    }
    assert!(matches!(
        stranger.received(id("plain"), None, Freshness::Linearizable).await,
        Err(Error::NotFound(_))
    ));
}

#[tokio::test]
async fn a_return_that_races_its_payment_is_refused_only_before_it() {
    let accounts = [(10, 1, FUNDS), (20, 2, FUNDS)];
    let cluster = Cluster::launch(Spec::with_accounts(3, &accounts)).await.unwrap();
    let [bank, payee] = [1, 2].map(|member| cluster.client(MemberId(member)).unwrap());
    for nth in 0..60 {
        let of = kestrel_types::ReturnOf { payment_id: id(nth), reason: closed() };
        let transfer = Transfer::new(AccountId(20), PAYER, Amount(1));
        let pay_later = async {
            tokio::time::sleep(std::time::Duration::from_millis(nth % 12)).await;
            bank.pay(id(nth), pay(1)).await
        };
        let give_back = payee.return_payment(id(nth), Return { transfer, payer: BANK, of });
        let (returned, paid) = tokio::try_join!(give_back, pay_later).unwrap();
        let expected =
            if returned.place < paid.place { Refused(Refusal::UnknownPayment) } else { Settled };
        assert_eq!((paid.outcome, returned.outcome), (Settled, expected), "{paid:?} {returned:?}");
    }
}

#[tokio::test]
async fn a_stated_currency_is_checked_and_is_part_of_the_payment() {
    let cluster = launch(1).await;
    let (bank, dollars) = (cluster.client(BANK).unwrap(), "USD".parse().unwrap());
    let wrong = bank.pay(id(1), pay(5).in_currency(dollars)).await.unwrap();
    assert_eq!(wrong.outcome, Refused(Refusal::WrongCurrency));
    let right = bank.pay(id(2), pay(5).in_currency(Currency::EUR)).await.unwrap();
    assert_eq!(right.outcome, Settled);
    bank.receipt(right.place).await.unwrap();
    assert_eq!(bank.pay(id(2), pay(5).in_currency(dollars)).await, Err(Error::Conflict));
    assert_eq!(bank.balance(PAYER, Freshness::Session).await.unwrap().balance.0, FUNDS - 5);
}
