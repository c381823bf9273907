//! What the client tells an application while the cluster is well.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_lab::cluster::TIMEOUT;
use kestrel_types::*;
use tokio::sync::mpsc;

use crate::{BANK, FUNDS, PAYER, launch, pay};

#[tokio::test]
async fn each_submission_gets_its_own_kind_of_answer() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let too_long = Some("x".repeat(TEXT_BYTES_MAX + 1).into());
    let malformed = Transfer { reference: too_long, ..pay(1).payments()[0].clone() };
    let (first, repeat, reuse, malformed, refused) = tokio::join!(
        bank.submit(7, Seq(1), pay(5)),
        bank.submit(7, Seq(1), pay(5)),
        bank.submit(7, Seq(1), pay(6)),
        bank.submit(7, Seq(2), Operation::Transfer(malformed)),
        bank.submit(7, Seq(2), pay(u64::MAX)),
    );
    assert_eq!((&repeat, reuse), (&first, Err(Error::Conflict)));
    assert!(matches!(malformed, Err(Error::Invalid(_))));
    assert_eq!(refused.unwrap().outcome, Outcome::Refused(Refusal::InsufficientFunds));

    let first = first.unwrap();
    assert!(first.outcome == Outcome::Settled && bank.token() >= first.place.height);
    assert_eq!(bank.balance(PAYER, Freshness::Session).await.unwrap().balance.0, FUNDS - 5);
    let recorded = bank.status(7, Seq(1), Freshness::Session).await.unwrap().unwrap();
    assert_eq!((recorded.operation, recorded.decision), (pay(5), first));
    assert_eq!(bank.status(7, Seq(3), Freshness::Linearizable).await, Ok(None));
    assert_eq!(bank.next_seq(7).await, Ok(Seq(3)));
}

/// Otherwise its next read, at a replica that is behind, could go back in time.
#[tokio::test]
async fn a_session_includes_what_it_has_read() {
    let cluster = launch(1).await;
    let reader = cluster.client(BANK).unwrap();
    let read = reader.balance(PAYER, Freshness::Linearizable).await.unwrap();
    assert!(read.height > Height(0) && reader.token() >= read.height);
}

#[tokio::test]
async fn a_burst_beyond_every_window_settles_once_even_after_the_client_is_dropped() {
    const BURST: u64 = 200_000;
    let cluster = launch(1).await;
    let options = Options {
        deadline: TIMEOUT,
        in_flight_max: BURST as usize,
        queued_max: BURST as usize,
        ..Options::default()
    };
    let (done, mut completions) = mpsc::unbounded_channel();
    let submitter = cluster
        .client_at(0, BANK, options)
        .unwrap()
        .submitter(move |some| some.iter().for_each(|one| done.send(one.clone()).unwrap()));
    (1..=BURST).for_each(|seq| submitter.submit(seq % 3, Seq(seq / 3), pay(1), seq).unwrap());
    assert_eq!(submitter.submit(9, Seq(1), pay(1), 0), Err(Error::QueueFull));
    drop(submitter);

    let mut tags = Vec::new();
    while let Some(completion) = completions.recv().await {
        assert_eq!(completion.result.unwrap().outcome, Outcome::Settled);
        tags.push(completion.tag);
    }
    tags.sort_unstable();
    assert!(tags.into_iter().eq(1..=BURST));
    let account = cluster.client(BANK).unwrap().balance(PAYER, Freshness::Session).await;
    assert_eq!(account.unwrap().balance.0, FUNDS - BURST as i64);
}

#[tokio::test]
async fn a_wrong_or_revoked_key_is_said_to_be_so() {
    let cluster = launch(3).await;
    let key = cluster.key(BANK).unwrap();
    let options = Options { deadline: TIMEOUT, ..Options::default() };
    let forged = MemberKey { secret: [0; 32], ..key.clone() };
    let stranger = Client::new(cluster.profile(), forged, options).unwrap();
    let bank = cluster.client(BANK).unwrap();
    bank.ready().await.unwrap();

    let revoke = Admin::RevokeKey { member: BANK, key: key.identity.key };
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let revoked = operator.submit(1, Seq(1), Operation::Admin(Box::new(revoke))).await;
    assert_eq!(revoked.unwrap().outcome, Outcome::Settled);
    for client in [stranger, bank] {
        let paid = client.submit(7, Seq(1), pay(1)).await;
        assert!(matches!(paid, Err(Error::Unauthenticated(_))), "{paid:?}");
        let read = client.balance(PAYER, Freshness::Linearizable).await;
        assert!(matches!(read, Err(Error::Unauthenticated(_))), "{read:?}");
    }
}

#[tokio::test]
async fn a_proof_is_not_returned_unless_it_holds_against_the_profile() {
    let cluster = launch(3).await;
    let bank = cluster.client(BANK).unwrap();
    let place = bank.submit(7, Seq(1), pay(5)).await.unwrap().place;
    let paid = Payment { transfer: pay(5).payments()[0].clone(), currency: Currency::EUR };
    assert_eq!(bank.receipt(place).await.unwrap().0, Fact::Settled(vec![paid]));
    let proof = bank.balance_proof(PAYER, Freshness::Session).await.unwrap();
    assert_eq!(proof.account.balance.0, FUNDS - 5);

    let mut profile = cluster.profile().clone();
    // The client speaks only to the third, whose key it knows, and every majority has one of these.
    for replica in &mut profile.replicas[..2] {
        replica.public_key = SigningKey::from_bytes(&[1; 32]).verifying_key();
    }
    let options = Options { deadline: std::time::Duration::MAX, ..Options::default() };
    let misled = Client::new(&profile, cluster.key(BANK).unwrap(), options).unwrap();
    assert!(matches!(misled.receipt(place).await, Err(Error::FalseProof(_))));
    let proof = misled.balance_proof(PAYER, Freshness::Session).await;
    assert!(matches!(proof, Err(Error::FalseProof(_))));
}

#[tokio::test]
async fn a_client_that_is_over_its_members_rate_waits_and_pays_everything_once() {
    const RATE: u32 = 2000;
    /// A burst, and two seconds' worth more.
    const PAYMENTS: u32 = 22 * RATE;
    let cluster = launch(3).await;
    let change = LimitsChange { transfers_per_second: Some(RATE), ..LimitsChange::default() };
    let limit = Operation::Admin(Admin::SetLimits { member: BANK, change }.into());
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    assert_eq!(operator.submit(1, Seq(1), limit).await.unwrap().outcome, Outcome::Settled);

    let bank = cluster.client(BANK).unwrap();
    assert_eq!(
        bank.member(BANK, Freshness::Linearizable).await.unwrap().limits.transfers_per_second,
        RATE
    );
    let begun = Instant::now();
    let sent = (1..=PAYMENTS).map(|seq| bank.submit(1, Seq(seq.into()), pay(1)));
    assert!(join_all(sent).await.into_iter().all(|it| it.unwrap().outcome == Outcome::Settled));
    assert!(begun.elapsed() > Duration::from_secs(1), "only one batch may overdraw the bucket");
    let balance = bank.balance(PAYER, Freshness::Session).await.unwrap().balance;
    assert_eq!(balance.0, FUNDS - i64::from(PAYMENTS));
}
