//! Payments and their repeats once the oldest history is past retention.

use kestrel_client::{Error, Freshness::Linearizable, Logbook, LogbookError};
use kestrel_types::*;

use crate::{
    BANK, FUNDS,
    commands::{kestrel, numbers},
    launch, pay,
};

fn id(name: &str) -> PaymentId {
    PaymentId::from_name(name)
}

#[tokio::test]
async fn a_command_pays_once_under_any_since_and_only_if_the_history_reaches_back_to_it() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let raise_floor = async |seq| {
        let floor = bank.submit(7, Seq(seq), pay(0)).await.unwrap().place.height;
        cluster.raise_floor(floor).await.unwrap();
        bank.header(Some(floor)).await.unwrap().0
    };
    let first = raise_floor(1).await;
    let time = jiff::Timestamp::from_microsecond(first.time.0.cast_signed() + 1).unwrap();
    let commands = [
        format!("transfer --from 10 --to 20 --amount 1 --id {} --since {time}", id("a")),
        format!("transfer --from 10 --to 20 --amount 2 --id {} --since {}", id("b"), first.height),
        format!(
            "return {} --payer 1 --reason FOCR --as 2 --id {} --since {time}",
            id("b"),
            id("c")
        ),
        format!("withdraw 10 --amount 4 --reference out --since {time}"),
        format!("account issue 10 --amount 8 --reference in --since {time}"),
    ];
    let exits = || commands.each_ref().map(|words| kestrel(&cluster, words).0);
    assert_eq!([exits(), exits()], [[0; 5]; 2]);
    raise_floor(2).await;
    assert_eq!(exits(), [5; 5]);
    let early = "withdraw 10 --amount 16 --reference early --since 2999-01-01T00:00:00Z";
    assert!(kestrel(&cluster, early).1.to_string().contains("future"));
    assert_eq!(kestrel(&cluster, "balance 10").1["account"]["balance"], (FUNDS + 3).to_string());
}

#[tokio::test]
async fn a_payment_is_too_old_although_its_return_is_retained() {
    let cluster = launch(1).await;
    let (bank, payee) = (cluster.client(BANK).unwrap(), cluster.client(MemberId(2)).unwrap());
    let paid = bank.pay(id("a"), pay(5)).await.unwrap();
    let words = format!("return {} --amount 1 --reason FOCR --as 2", id("a"));
    let (_, returned) = kestrel(&cluster, &words);
    cluster.raise_floor(paid.place.height.next()).await.unwrap();

    assert_eq!(bank.payment(id("a"), Linearizable).await, Err(Error::TooOld));
    assert_eq!(payee.received(id("a"), None, Linearizable).await, Err(Error::TooOld));
    assert_eq!(kestrel(&cluster, &format!("{words} {}", numbers(&returned))), (0, returned));
}

#[tokio::test]
async fn a_logbook_with_many_gaps_goes_on_and_its_copy_is_stopped() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let open = async |name| Logbook::open(&bank, 7, cluster.dir().join(name)).await.unwrap();
    let (mut active, mut standby) = (open("active").await, open("standby").await);
    let first = active.number("invoice", pay(1)).unwrap().send().await.unwrap();
    assert_eq!(first.outcome, Outcome::Settled);
    _ = standby.number("another", pay(1)).unwrap();
    let mut sent = Vec::new();
    for nth in 0..4400 {
        _ = standby.number(&nth.to_string(), pay(0)).unwrap();
        let numbered = active.number(&nth.to_string(), pay(0)).unwrap();
        sent.extend((nth % 2 == 1).then(|| numbered.send()));
    }
    for answer in sent {
        _ = answer.await.unwrap();
    }
    let floor = bank.submit(8, Seq(1), pay(0)).await.unwrap().place.height;
    cluster.raise_floor(floor).await.unwrap();

    let again = standby.number("invoice", pay(1)).unwrap().send().await;
    assert_eq!(again, Err(LogbookError::Behind.into()));
    for name in ["0", "new"] {
        let paid = active.number(name, pay(1)).unwrap().send().await.unwrap();
        assert_eq!(paid.outcome, Outcome::Settled);
    }
}
