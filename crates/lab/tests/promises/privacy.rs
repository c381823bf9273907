//! A member can neither move nor see another's money.

use futures_util::future::join_all;
use kestrel_client::{Error, Options};
use kestrel_lab::cluster::eventually;
use tokio::time::{Instant, sleep_until};
use tonic::Code;

use super::*;

#[tokio::test]
async fn a_member_cannot_move_anothers_money() {
    let (cluster, alice) = launch(spec()).await;
    let hold = |id, to| Hold {
        id: HoldId(id),
        transfer: Transfer::new(ALICES, to, Amount(5)),
        lifetime_ms: 3_600_000,
    };
    let held = alice.submit(1, Seq(1), Operation::Hold(hold(1, BOBS).into())).await.unwrap();
    assert_eq!(held.outcome, Outcome::Settled);

    let theft = Transfer::new(ALICES, BOBS, Amount(5));
    let admin = |command: Admin| Operation::Admin(command.into());
    let own_hash = cluster.key(BOB).unwrap().hash();
    let attempts = [
        Operation::Transfer(theft.clone()),
        Operation::Linked([theft.clone()].into()),
        Operation::Hold(hold(2, BOBS).into()),
        Operation::Confirm(Confirm { id: HoldId(1), transfer: theft }.into()),
        Operation::Release(HoldId(1)),
        admin(Admin::Issue { account: BOBS, amount: Amount(5) }),
        admin(Admin::SetOverdraft { account: BOBS, limit: Amount(5) }),
        admin(Admin::SetFrozen { account: ALICES, frozen: true }),
        admin(Admin::AddKey { member: ALICE, key: KeyId(9), hash: own_hash }),
    ];
    let bob = cluster.client(BOB).unwrap();
    for (seq, attempt) in (1..).zip(attempts) {
        let outcome = bob.submit(1, Seq(seq), attempt.clone()).await.unwrap().outcome;
        let fitting =
            [Refusal::NotOwner, Refusal::UnknownHold, Refusal::NotOperator].map(Outcome::Refused);
        assert!(fitting.contains(&outcome), "{attempt:?} was {outcome}");
    }
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let outcome = operator.submit(1, Seq(1), pay(ALICES, BOBS, 5)).await.unwrap().outcome;
    assert_eq!(outcome, Outcome::Refused(Refusal::NotOwner));

    // Bob's use of his own numbers has not used up hers.
    let _ = settle(&alice, 2, 1).await;
    assert_paid(&cluster, &alice, 1).await;
    assert_eq!(alice.balance(ALICES, Freshness::Session).await.unwrap().held, Amount(5));
}

#[tokio::test]
async fn a_member_cannot_see_anothers_money() {
    let (cluster, alice) = launch(spec()).await;
    let to_carol = alice.submit(1, Seq(1), pay(ALICES, CAROLS, 5)).await.unwrap();
    let (bob, now) = (cluster.client(BOB).unwrap(), Freshness::Linearizable);
    assert!(matches!(bob.balance(ALICES, now).await, Err(Error::NotFound(_))));
    assert!(matches!(bob.receipt(to_carol.place).await, Err(Error::NotFound(_))));
    assert!(matches!(bob.member(ALICE, now).await, Err(Error::Forbidden(_) | Error::NotFound(_))));
    assert_eq!(bob.status(1, Seq(1), now).await, Ok(None));
    assert!(matches!(bob.log(Height(1), None).await, Err(Error::Forbidden(_))));
    assert!(matches!(bob.balances(0, now).await, Err(Error::Forbidden(_))));
}

#[tokio::test]
async fn a_forged_or_revoked_key_opens_nothing() {
    let (cluster, alice) = launch(spec()).await;
    let identity = alice.identity();
    let forged = MemberKey { identity, ..cluster.key(BOB).unwrap() };
    let options = Options { deadline: kestrel_lab::cluster::TIMEOUT, ..Options::default() };
    let forger = Client::new(cluster.profile(), forged, options).unwrap();
    let _ = settle(&alice, 1, 5).await;

    let revoke = Operation::Admin(Admin::RevokeKey { member: ALICE, key: identity.key }.into());
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    for (client, revoked) in [(&forger, false), (&alice, true)] {
        if revoked {
            let outcome = operator.submit(1, Seq(1), revoke.clone()).await.unwrap().outcome;
            assert_eq!(outcome, Outcome::Settled);
        }
        let paid = client.submit(1, Seq(2), pay(ALICES, BOBS, 5)).await;
        assert!(matches!(paid, Err(Error::Unauthenticated(_))), "{paid:?}");
        let read = client.balance(ALICES, Freshness::Linearizable).await;
        assert!(matches!(read, Err(Error::Unauthenticated(_))), "{read:?}");
    }
    assert_paid(&cluster, &operator, 5).await;
}

#[tokio::test]
async fn a_replica_that_missed_a_revocation_honours_the_key_for_ten_seconds_at_most() {
    const BOUND: Duration = Duration::from_secs(10);
    const ENTRIES: u64 = 100_000;
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    let (cut_off, stale) = (ids[6], line(&cluster, ids[6]));
    // More than the windows of a connection hold, so that a feed which is not read stays behind.
    let reference = Some("x".repeat(TEXT_BYTES_MAX).into());
    let payment =
        Operation::Transfer(Transfer { reference, ..Transfer::new(ALICES, BOBS, Amount(1)) });
    let sent = (1..=ENTRIES).map(|seq| alice.submit(1, Seq(seq), payment.clone()));
    let paid = join_all(sent).await.into_iter().map(|decision| decision.unwrap().place.height);
    let token = paid.max();
    eventually(|| async { stale.balance(ALICES, token).await.ok() }).await.unwrap();
    let mut feed = stale.feed().await.unwrap();

    cluster.network().partition(&[cut_off]);
    let revoke =
        Operation::Admin(Admin::RevokeKey { member: ALICE, key: alice.identity().key }.into());
    let operator = cluster.client(MemberId::OPERATOR).unwrap().pinned(ids[0]);
    assert_eq!(operator.submit(1, Seq(1), revoke).await.unwrap().outcome, Outcome::Settled);
    let revoked_at = Instant::now();
    cluster.status_until(cut_off, |status| !status.replica.serving).await.unwrap();
    let in_a_short_outage = stale.balance(ALICES, token).await;
    assert!(in_a_short_outage.is_ok() || revoked_at.elapsed() > BOUND / 2, "{in_a_short_outage:?}");

    sleep_until(revoked_at + BOUND).await;
    assert_retryable(&stale.balance(ALICES, token).await.unwrap_err());
    assert_retryable(&stale.feed().await.unwrap_err());
    let mut shown = 0;
    while let Ok(page) = feed.message().await.inspect_err(assert_retryable) {
        shown += page.unwrap().entries.len() as u64;
    }
    assert!(shown < ENTRIES, "a feed that was open already went on to its end");

    cluster.kill(cut_off);
    cluster.start(cut_off).unwrap();
    cluster.status_until(cut_off, |_| true).await.unwrap();
    assert_retryable(&stale.balance(ALICES, Some(Height(0))).await.unwrap_err());
    // With no peer to confirm its boot marker, it takes a vouch to make the replica trusted.
    assert!(cluster.command("vouch", cut_off).unwrap().output().unwrap().status.success());
    cluster.status_until(cut_off, |status| status.replica.standing == "active").await.unwrap();
    assert_retryable(&stale.balance(ALICES, Some(Height(0))).await.unwrap_err());

    cluster.network().heal();
    let is_refused =
        async || stale.balance(ALICES, token).await.unwrap_err().code() == Code::Unauthenticated;
    eventually(|| async { is_refused().await.then_some(()) }).await.unwrap();
}
