//! What members are told after `kestrel recover`, followed to the letter.

use std::{future::poll_fn, os::unix::fs::symlink, pin::pin, task::Poll};

use kestrel_api::pb;
use kestrel_client::{Cursor, Decision, Error, Lease, Logbook, LogbookError};
use kestrel_lab::cluster::Genesis;
use kestrel_types::{Admin, Height, LimitsChange, Place, Receipt, Request, Seq};

use super::{
    lost_majority::{lose_disks, recover},
    *,
};

/// Recovers as advised. Returns the height that members are to be told, and the whole advice.
pub(super) async fn recover_without(
    cluster: &Cluster,
    lost: &[ReplicaId],
) -> Result<(Height, String)> {
    let recovered = recover_unopened(cluster, lost).await?;
    cluster.open().await?;
    Ok(recovered)
}

async fn recover_unopened(cluster: &Cluster, lost: &[ReplicaId]) -> Result<(Height, String)> {
    lost.iter().for_each(|id| cluster.kill(*id));
    cluster.network().heal();
    lose_disks(cluster, lost).await?;
    assert_eq!(status_says(cluster, "It refuses to serve").await, Some(1));
    let shown = recover(cluster, "")?.1;
    let height = shown.trim_end().rsplit_once(" --continue-from ").expect(&shown).1;
    let (is_done, said) = recover(cluster, &format!(" --continue-from {height}"))?;
    ensure!(is_done, "{said}");
    let height = said.split_once("kept all up to height ").and_then(|it| it.1.split_once('.'));
    Ok((Height(height.expect("it names a height").0.parse()?), format!("{shown}\n{said}")))
}

/// The leader is on the side that survives. It has ordered blocks that never became final, and the
/// other side has certified different ones at those heights.
#[tokio::test(flavor = "multi_thread")]
async fn every_payment_up_to_the_height_that_recover_names_is_kept() -> Result<()> {
    let cluster = launch(7).await?;
    let leader = cluster.leader().await?;
    let others = Vec::from_iter(cluster.ids().filter(|id| *id != leader));
    let (lost, survivors) = (&others[..4], [leader, others[4], others[5]]);
    let (near, far) = (client(&cluster)?.pinned(leader), client(&cluster)?.pinned(lost[0]));
    _ = near.submit(1, Seq(1), one_cent()).await?;
    _ = far.submit(2, Seq(1), one_cent()).await?;

    cluster.network().partition(&survivors);
    let mut unanswered = Vec::new();
    for seq in 2..50 {
        unanswered.push(near.submit(1, Seq(seq), one_cent()));
        sleep(Duration::from_millis(3)).await;
    }
    let mut answered = Vec::new();
    for seq in (2..12).map(Seq) {
        answered.push((seq, far.submit(2, seq, one_cent()).await?));
    }
    assert!(answered.iter().all(|(_, it)| it.outcome == Outcome::Settled));

    let (height, said) = recover_without(&cluster, lost).await?;
    let (bank, mut gone) = (client(&cluster)?, Vec::new());
    for (seq, decision) in answered.into_iter().filter(|(_, it)| it.place.height <= height) {
        if bank.status(2, seq, Freshness::Linearizable).await?.is_none() {
            gone.push(decision.place.height.0);
        }
    }
    assert!(gone.is_empty(), "payments that had settled at heights {gone:?} are gone:\n{said}");
    Ok(())
}

/// Three replicas, of which the last has stopped, and so will be the only one to keep its disk.
pub(super) async fn with_a_survivor_behind() -> Result<Cluster> {
    let cluster = launch(3).await?;
    leave_the_survivor_behind(&cluster).await?;
    Ok(cluster)
}

/// Stops the last of three replicas, once it has all that was answered so far.
pub(super) async fn leave_the_survivor_behind(cluster: &Cluster) -> Result<()> {
    // While a follower is paused, no block is final until the survivor has synced and signed it.
    let follower = ReplicaId(u8::from(cluster.leader().await? == ReplicaId(0)));
    cluster.pause(follower);
    _ = client(cluster)?.pinned(ReplicaId(2)).submit(9, Seq(1), one_cent()).await?;
    cluster.resume(follower);
    cluster.kill(ReplicaId(2));
    Ok(())
}

async fn administer(cluster: &Cluster, seq: u64, admin: Admin) -> Result<Decision> {
    let operator = cluster.client(MemberId::OPERATOR)?;
    Ok(operator.submit(1, Seq(seq), Operation::Admin(admin.into())).await?)
}

/// "Repair the cause, and use a new number", and then "a request that was answered above it must be
/// sent again under the same number".
#[tokio::test(flavor = "multi_thread")]
async fn a_refused_payment_that_was_replaced_is_not_paid_twice_after_a_recovery() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let invoice = || Operation::Transfer(Transfer::new(PAYEE, PAYER, Amount(100)));
    let funding = || Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(1000)));
    let bank = client(&cluster)?;
    let refused = bank.submit(1, Seq(1), invoice()).await?;
    assert!(matches!(refused.outcome, Outcome::Refused(_)));
    _ = bank.submit(2, Seq(1), funding()).await?;
    assert_eq!(bank.submit(1, Seq(2), invoice()).await?.outcome, Outcome::Settled);

    let (height, said) = recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;
    assert!(refused.place.height > height);
    let bank = client(&cluster)?;
    _ = bank.submit(2, Seq(1), funding()).await?;
    if !said.contains("refused") {
        _ = bank.submit(1, Seq(1), invoice()).await?;
    }
    _ = bank.submit(1, Seq(2), invoice()).await?;
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 1000 - 100, "{said}");
    Ok(())
}

/// `Retired` says that nothing was or will be applied under a number. A recovery can undo that.
#[tokio::test(flavor = "multi_thread")]
async fn a_retired_payment_that_was_replaced_is_not_paid_twice_after_a_recovery() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let retire = || Admin::RetireClients { member: MemberId(1), first: 1, last: 1 };
    _ = administer(&cluster, 1, retire()).await?;
    let bank = client(&cluster)?;
    assert_eq!(bank.submit(1, Seq(1), one_cent()).await, Err(Error::Retired));
    assert_eq!(bank.submit(2, Seq(1), one_cent()).await?.outcome, Outcome::Settled);

    let (_, said) = recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;
    if said.contains("retire") {
        _ = administer(&cluster, 1, retire()).await?;
    }
    // As an application with a logbook does, when it starts again from its first invoice.
    let bank = client(&cluster)?;
    _ = bank.submit(1, Seq(1), one_cent()).await;
    _ = bank.submit(2, Seq(1), one_cent()).await?;
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 2, "{said}");
    Ok(())
}

/// The old leader, cut off, has ordered a payment. The member's client fails over, and the majority
/// refuses it, so the member replaces it. The majority is then lost, and the leader's log is kept.
#[tokio::test(flavor = "multi_thread")]
async fn a_refused_payment_that_the_kept_log_settles_is_not_paid_twice() -> Result<()> {
    let cluster = launch(7).await?;
    let pay = |from, to, cents| Operation::Transfer(Transfer::new(from, to, Amount(cents)));
    let invoice = || pay(PAYEE, PAYER, 100);
    let leader = cluster.leader().await?;
    let others = Vec::from_iter(cluster.ids().filter(|id| *id != leader));
    let (lost, survivors) = (&others[..4], [leader, others[4], others[5]]);
    let (near, far) = (client(&cluster)?.pinned(leader), client(&cluster)?.pinned(lost[0]));
    _ = near.submit(2, Seq(1), pay(PAYER, PAYEE, 100)).await?;

    cluster.network().partition(&survivors);
    let unanswered = near.submit(1, Seq(1), invoice());
    sleep(Duration::from_millis(500)).await;
    drop((unanswered, near));
    let (spending, funding) = (pay(PAYEE, PAYER, 1), pay(PAYER, PAYEE, 1000));
    let mut settled = Vec::new();
    settled.push((2, Seq(2), spending.clone(), far.submit(2, Seq(2), spending).await?));
    let refused = far.submit(1, Seq(1), invoice()).await?;
    assert!(matches!(refused.outcome, Outcome::Refused(_)));
    settled.push((2, Seq(3), funding.clone(), far.submit(2, Seq(3), funding).await?));
    settled.push((1, Seq(2), invoice(), far.submit(1, Seq(2), invoice()).await?));
    // Nothing but their logs can now hold the first attempt.
    survivors.iter().for_each(|id| cluster.kill(*id));

    let (height, said) = recover_without(&cluster, lost).await?;
    let bank = client(&cluster)?;
    let is_paid = async |seq| {
        let found = bank.status(1, Seq(seq), Freshness::Linearizable).await?;
        anyhow::Ok(found.is_some_and(|it| it.decision.outcome == Outcome::Settled))
    };
    if said.contains("look up") && is_paid(1).await? {
        settled.pop();
    }
    for (number, seq, operation, first) in settled {
        assert!(first.outcome == Outcome::Settled && first.place.height > height);
        _ = bank.submit(number, seq, operation).await?;
    }
    ensure!(!(is_paid(1).await? && is_paid(2).await?), "the invoice is paid twice, after:\n{said}");
    Ok(())
}

pub(super) async fn pay_invoice(logbook: &mut Logbook, name: &str) -> Result<Outcome, Error> {
    Ok(logbook.number(name, one_cent()).unwrap().send().await?.outcome)
}

/// Each client number has a logbook that stays open, and a copy from before its first payment.
#[tokio::test(flavor = "multi_thread")]
async fn a_logbook_that_stays_open_through_a_recovery_shares_no_number() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let (bank, path) = (client(&cluster)?, |name, it| cluster.dir().join(format!("{name}-{it}")));
    let open = async |name, number| Logbook::open(&bank, number, path(name, number)).await;
    let pay_and_copy = async |number| {
        let mut active = open("active", number).await?;
        fs::copy(path("active", number), path("copy", number))?;
        assert_eq!(pay_invoice(&mut active, "lost").await, Ok(Outcome::Settled));
        anyhow::Ok(active)
    };
    let (mut overtaken, mut first) = (pay_and_copy(7).await?, pay_and_copy(8).await?);
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    let mut copy = open("copy", 7).await?;
    assert_eq!(pay_invoice(&mut copy, "other").await, Ok(Outcome::Settled));
    for name in ["lost", "new", "lost"] {
        assert_eq!(
            pay_invoice(&mut overtaken, name).await,
            Err(LogbookError::Behind.into()),
            "{name}"
        );
    }
    drop(overtaken);
    assert!(matches!(open("active", 7).await, Err(LogbookError::Behind)));

    let mut copy = open("copy", 8).await?;
    for name in ["new", "lost"] {
        assert_eq!(pay_invoice(&mut first, name).await, Ok(Outcome::Settled), "{name}");
    }
    assert_eq!(pay_invoice(&mut copy, "other").await, Err(LogbookError::Behind.into()));
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 3);
    Ok(())
}

/// The file may have lost a refusal, so only the program can say that the payment is still wanted.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_name_of_an_earlier_run_is_reported_once_and_then_paid() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    let run = async |names: [&str; 2]| {
        let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await?;
        anyhow::Ok([
            pay_invoice(&mut logbook, names[0]).await,
            pay_invoice(&mut logbook, names[1]).await,
        ])
    };
    let (paid, reported) = (|| Ok(Outcome::Settled), || Err(Error::Recovered));
    assert_eq!(run(["a", "b"]).await?, [paid(), paid()]);
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;
    assert_eq!(run(["a", "new"]).await?, [reported(), paid()]);
    assert_eq!(run(["a", "new"]).await?, [paid(), paid()]);
    assert_eq!(run(["b", "b"]).await?, [reported(), paid()]);
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 3);
    Ok(())
}

/// From any other call, `Conflict` says that the payment was not made under that number.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_logbook_that_lost_is_told_no_conflict_for_a_payment_that_was_kept() {
    let cluster = launch(3).await.unwrap();
    let (bank, path) = (client(&cluster).unwrap(), |name| cluster.dir().join(name));
    let mut loser = Logbook::open(&bank, 7, path("loser")).await.unwrap();
    assert_eq!(pay_invoice(&mut loser, "kept").await, Ok(Outcome::Settled));
    fs::copy(path("loser"), path("winner")).unwrap();
    leave_the_survivor_behind(&cluster).await.unwrap();
    assert_eq!(pay_invoice(&mut loser, "lost").await, Ok(Outcome::Settled));
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await.unwrap();

    let mut winner = Logbook::open(&bank, 7, path("winner")).await.unwrap();
    assert_eq!(pay_invoice(&mut winner, "other").await, Ok(Outcome::Settled));
    let kept = bank.status(7, Seq(1), Freshness::Linearizable).await.unwrap().unwrap();
    assert_eq!((kept.operation, kept.decision.outcome), (named("kept"), Outcome::Settled));
    assert_ne!(
        pay_invoice(&mut loser, "kept").await,
        Err(Error::Conflict),
        "W3: a payment that was made and kept is called a conflict"
    );
}

/// The payment that the logbook of client 7 sends for a name.
fn named(name: &str) -> Operation {
    one_cent().with_id(kestrel_types::PaymentId::from_name(&format!("logbook 7 {name}")))
}

/// A leader that is cut off can order a payment at another place than the others, and its log can be
/// the one that is kept. The request below leaves the ledger in that state, with no need for luck.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_a_deposed_leader_kept_is_not_made_by_the_copy_too() -> Result<()> {
    let cluster = launch(3).await?;
    let (bank, path) = (client(&cluster)?, |name| cluster.dir().join(name));
    let mut active = Logbook::open(&bank, 7, path("active")).await?;
    fs::copy(path("active"), path("standby"))?;
    let mut standby = Logbook::open(&bank, 7, path("standby")).await?;
    _ = bank.submit(7, Seq(1), named("invoice")).await?;
    leave_the_survivor_behind(&cluster).await?;
    assert_eq!(pay_invoice(&mut active, "invoice").await, Ok(Outcome::Settled));
    drop(active);
    let _during_the_outage = standby.number("other", one_cent())?;
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    for name in ["invoice", "other"] {
        let answer = pay_invoice(&mut standby, name).await;
        assert_eq!(answer, Err(LogbookError::Behind.into()), "{name}");
    }
    drop(Logbook::open(&bank, 7, path("active")).await?);
    let mut active = Logbook::open(&bank, 7, path("active")).await?;
    for name in ["invoice", "other"] {
        assert_eq!(pay_invoice(&mut active, name).await, Ok(Outcome::Settled), "{name}");
    }
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 2);
    Ok(())
}

/// The request stands for a deposed leader's log, as above.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_a_deposed_leader_kept_is_not_called_retired() {
    let cluster = launch(3).await.unwrap();
    let bank = client(&cluster).unwrap();
    let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await.unwrap();
    _ = bank.submit(7, Seq(1), named("invoice")).await.unwrap();
    leave_the_survivor_behind(&cluster).await.unwrap();
    assert_eq!(pay_invoice(&mut logbook, "invoice").await, Ok(Outcome::Settled));
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await.unwrap();
    let retire = Admin::RetireClients { member: MemberId(1), first: 7, last: 7 };
    assert_eq!(administer(&cluster, 1, retire).await.unwrap().outcome, Outcome::Settled);

    assert!(bank.status(7, Seq(1), Freshness::Linearizable).await.unwrap().is_some());
    let again = pay_invoice(&mut logbook, "invoice").await;
    assert_ne!(again, Err(Error::Retired), "C2: a licence to pay it again");
}

/// The seal is a link to a file that nothing touches, which stands for a snapshot of the file system.
#[tokio::test(flavor = "multi_thread")]
async fn a_lease_that_is_rolled_back_as_far_as_the_ledger_gives_out_no_number_twice() {
    let cluster = launch(3).await.unwrap();
    let (bank, leases) = (client(&cluster).unwrap(), cluster.dir().join("leases"));
    let pay = async || {
        let lease = Lease::take(&bank, &leases).unwrap();
        let payment = bank.leased_sender(lease).await.unwrap().number(one_cent());
        assert_eq!(payment.send().await.unwrap().outcome, Outcome::Settled);
        (payment.client_number(), payment.seq())
    };
    drop(Lease::take(&bank, &leases).unwrap());
    let only_entry = |dir| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
    let file = only_entry(only_entry(only_entry(leases.clone())));
    let seal = file.with_extension("seal");
    symlink(cluster.dir().join("seal"), &seal).unwrap();
    pay().await;
    let snapshot = fs::read(&file).unwrap();
    leave_the_survivor_behind(&cluster).await.unwrap();
    let lost = pay().await;
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await.unwrap();

    fs::remove_file(&seal).unwrap();
    symlink(cluster.dir().join("seal"), &seal).unwrap();
    fs::write(&file, snapshot).unwrap();
    // The member must send the lost payment again, and would be told the outcome of this one.
    assert_ne!(pay().await, lost, "W3: two payments have one number");
}

/// The standby has taken over, and the old primary comes back with one more invoice.
#[tokio::test(flavor = "multi_thread")]
async fn the_copy_of_a_logbook_that_wins_after_a_recovery_goes_on() {
    let cluster = with_a_survivor_behind().await.unwrap();
    let (bank, path) = (client(&cluster).unwrap(), |name| cluster.dir().join(name));
    let mut loser = Logbook::open(&bank, 7, path("loser")).await.unwrap();
    fs::copy(path("loser"), path("winner")).unwrap();
    assert_eq!(pay_invoice(&mut loser, "lost").await, Ok(Outcome::Settled));
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await.unwrap();

    let mut winner = Logbook::open(&bank, 7, path("winner")).await.unwrap();
    assert_eq!(pay_invoice(&mut winner, "first").await, Ok(Outcome::Settled));
    assert_eq!(pay_invoice(&mut loser, "new").await, Err(LogbookError::Behind.into()));
    let second = pay_invoice(&mut winner, "second").await;
    assert_eq!(second, Ok(Outcome::Settled), "U1: the copy that lost has stopped the one that won");
    drop(loser);
    assert!(matches!(Logbook::open(&bank, 7, path("loser")).await, Err(LogbookError::Behind)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_stays_open_through_a_recovery_reads_on() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    for seq in (1..200).map(Seq) {
        _ = bank.submit(1, seq, one_cent()).await?;
    }
    bank.balance(PAYEE, Freshness::Session).await?;
    let void = bank.token();
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    for paid in 1..4 {
        assert_eq!(bank.balance(PAYEE, Freshness::Session).await?.balance.0, paid);
        _ = bank.submit(2, Seq(paid as u64), one_cent()).await?;
    }
    assert!(bank.token() < void);
    let named = bank.balance(PAYEE, Freshness::AtLeast(void)).await;
    assert!(matches!(named, Err(Error::Invalid(_))), "{named:?}");
    Ok(())
}

/// The read is not polled while the transfer is made, so its height is below the transfer's.
#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_is_lowered_covers_a_transfer_that_ended_during_the_read() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    for seq in (1..200).map(Seq) {
        _ = bank.submit(1, seq, one_cent()).await?;
    }
    bank.balance(PAYEE, Freshness::Session).await?;
    let void = bank.token();
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    let (mut read, mut paid) = (pin!(bank.balance(PAYEE, Freshness::Session)), Height(0));
    for seq in (1..).map(Seq) {
        if let Poll::Ready(found) = poll_fn(|it| Poll::Ready(read.as_mut().poll(it))).await {
            found?;
            break;
        }
        sleep(Duration::from_millis(200)).await;
        paid = bank.submit(2, seq, one_cent()).await?.place.height;
    }
    let token = bank.token();
    assert!(paid <= token && token < void, "J3: {token} is not from {paid} up to {void}");
    Ok(())
}

/// The payment waits in its client, beyond the member's limit on ranges, while the cluster is recovered.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_a_recovery_overtakes_is_checked_and_sent_again() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    let mut active = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await?;
    // It is never sent, so the next payment needs a range of its own.
    _ = active.number("skipped", one_cent())?;
    let member = bank.member(MemberId(1), Freshness::Linearizable).await?.value;
    let change = LimitsChange { ranges_max: Some(member.ranges), ..LimitsChange::default() };
    _ = administer(&cluster, 1, Admin::SetLimits { member: member.id, change }).await?;
    let mut paying = tokio::spawn(active.number("invoice", one_cent())?.send());
    assert!(
        tokio::time::timeout(Duration::from_secs(1), &mut paying).await.is_err(),
        "it was not held up"
    );
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    // Without the id, a copy of the file could pay the name under another number.
    let paid = paying.await??;
    let recorded = bank.status(7, Seq(2), Freshness::Linearizable).await?.expect("it is paid");
    assert_eq!((recorded.operation, recorded.decision), (named("invoice"), paid));
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 1);
    Ok(())
}

/// A limit on the rate holds the repeat up until the recovery, which loses that limit too.
#[tokio::test(flavor = "multi_thread")]
async fn no_payment_of_a_retired_logbook_is_applied_without_its_id() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let (bank, member) = (client(&cluster)?, MemberId(1));
    let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await?;
    let invoice = logbook.number("invoice", one_cent())?;
    _ = invoice.send().await?;
    _ = administer(&cluster, 1, Admin::RetireClients { member, first: 7, last: 7 }).await?;
    // From here on it knows of the retirement.
    _ = invoice.send().await?;
    let change = LimitsChange { transfers_per_second: Some(1), ..LimitsChange::default() };
    _ = administer(&cluster, 2, Admin::SetLimits { member, change }).await?;
    let nothing = Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(0)));
    let debt = (1..=1000).map(|seq| Request { seq: Seq(seq), operation: nothing.clone() });
    let debt = Vec::from_iter(debt);
    for id in [0, 1].map(ReplicaId) {
        received(&cluster, id).await?;
        _ = cluster.direct(id, &cluster.key(member)?)?.submit(8, &debt).await;
    }
    let mut repeat = tokio::spawn(invoice.send());
    assert!(
        tokio::time::timeout(Duration::from_secs(2), &mut repeat).await.is_err(),
        "it was not held up"
    );
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    let paid = repeat.await??;
    let recorded = bank.status(7, Seq(1), Freshness::Linearizable).await?.expect("it is paid");
    assert_eq!((recorded.operation, recorded.decision), (named("invoice"), paid));
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 1 + 1);
    Ok(())
}

/// The leader is cut off, and does not know it yet. As a logbook's payment does, one of two batches
/// names the height of a request that the others have just acknowledged.
#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leader_orders_no_batch_that_relies_on_a_block_which_it_lacks() -> Result<()> {
    let cluster = launch(3).await?;
    let survivor = cluster.leader().await?;
    let lost = Vec::from_iter(cluster.ids().filter(|id| *id != survivor));
    let far = client(&cluster)?.pinned(lost[0]);
    let near = cluster.direct(survivor, &cluster.key(MemberId(1))?)?;
    let (sender, mut responses) = near.stream().await?;
    let batch = |seq, after: Height| {
        let requests = vec![(&Request { seq: Seq(seq), operation: one_cent() }).into()];
        pb::Batch {
            id: seq,
            client: 7,
            requests,
            timeline: Some(0),
            after_height: after.0,
            signature: None,
            approval: None,
            since: None,
            since_time_us: None,
            columns: None,
        }
    };
    let kept = far.submit(2, Seq(1), one_cent()).await?.place.height;
    received(&cluster, survivor).await?;
    sender.send(pb::SubmitRequest { batches: vec![batch(1, kept)], ..Default::default() }).await?;
    while responses.message().await?.expect("it goes on").replies.is_empty() {}

    cluster.network().partition(&[survivor]);
    let binding = far.submit(2, Seq(2), one_cent()).await?.place.height;
    let batches = vec![batch(2, binding), batch(3, kept)];
    sender.send(pb::SubmitRequest { batches, ..Default::default() }).await?;
    sleep(Duration::from_millis(500)).await;
    cluster.kill(survivor);
    recover_without(&cluster, &lost).await?;

    let bank = client(&cluster)?;
    let mut found = Vec::new();
    for (number, seq) in [(7, 1), (2, 2), (7, 2), (7, 3)] {
        found.push(bank.status(number, Seq(seq), Freshness::Linearizable).await?.is_some());
    }
    println!("it was in time to order the batch that relied on less: {}", found[3]);
    assert_eq!(found[..3], [true, false, false]);
    Ok(())
}

/// The places of the entries from `cursor` on, up to that of the request at `last`.
async fn read_feed(bank: &Client, cursor: Cursor, last: Place) -> Result<Vec<Place>, Error> {
    let (mut feed, mut places) = (bank.feed(cursor), Vec::new());
    while places.last() < Some(&last) {
        places.extend(feed.next().await?.iter().map(|entry| entry.place));
    }
    Ok(places)
}

/// The survivor led, and has ordered blocks of its own at the heights of the first that are lost.
#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_from_among_the_lost_blocks_is_refused_and_all_others_go_on() -> Result<()> {
    let cluster = launch(3).await?;
    let survivor = cluster.leader().await?;
    let lost = Vec::from_iter(cluster.ids().filter(|id| *id != survivor));
    let (near, far) = (client(&cluster)?.pinned(survivor), client(&cluster)?.pinned(lost[0]));
    let kept = near.feed_from_now().await?.cursor();
    let first = near.submit(1, Seq(1), one_cent()).await?.place;
    _ = far.submit(2, Seq(1), one_cent()).await?;
    // A read waits for the history, which then has the certificates of all that.
    received(&cluster, survivor).await?;

    cluster.network().partition(&[survivor]);
    let mut unanswered = Vec::new();
    for seq in (2..20).map(Seq) {
        unanswered.push(near.submit(1, seq, one_cent()));
        sleep(Duration::from_millis(3)).await;
    }
    let mut void = Vec::new();
    for seq in (2..30).map(Seq) {
        let height = far.submit(2, seq, one_cent()).await?.place.height;
        void.push(Cursor { height: height.next(), index: 0 });
    }
    drop((unanswered, near, far));
    // Once healed, the network would bring it what the others sent, and nothing would be lost.
    cluster.kill(survivor);
    recover_without(&cluster, &lost).await?;

    let bank = client(&cluster)?;
    let (mut paid, mut since) = (Vec::new(), Vec::new());
    while paid.last().copied().map(Cursor::from) <= void.last().copied() {
        since.push(bank.feed_from_now().await?.cursor());
        paid.push(bank.submit(3, Seq(1 + paid.len() as u64), one_cent()).await?.place);
    }
    let last = paid[paid.len() - 1];
    for cursor in void {
        let period = Period { cursor: Some(cursor), ..Period::default() };
        let statement = bank.statement(PAYEE, period, Freshness::Linearizable).await.map(drop);
        for read in [read_feed(&bank, cursor, last).await.map(drop), statement] {
            assert!(matches!(read, Err(Error::Invalid(_))), "{cursor:?}: {read:?}");
        }
    }
    let all = read_feed(&bank, kept, last).await?;
    assert!(all[0] == first && paid.iter().all(|place| all.contains(place)));
    assert_eq!(read_feed(&bank, since[since.len() - 1], last).await?.last(), Some(&last));
    let page = Period { limit: Some(all.len() as u32 - 1), ..Period::default() };
    let cursor = bank.statement(PAYEE, page, Freshness::Linearizable).await?.value.next;
    let rest = bank.statement(PAYEE, Period { cursor, ..page }, Freshness::Linearizable).await?;
    assert_eq!(Vec::from_iter(rest.value.entries.iter().map(|entry| entry.place)), [last]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_new_profile_refuses_the_receipt_of_a_lost_payment() -> Result<()> {
    let cluster = launch(3).await?;
    let (survivor, lost) = (ReplicaId(2), [0, 1].map(ReplicaId));
    let pay = async |seq, at| {
        let bank = client(&cluster)?.pinned(at);
        let place = bank.submit(1, Seq(seq), one_cent()).await?.place;
        anyhow::Ok(bank.receipt(place).await?.1)
    };
    let kept = pay(1, survivor).await?;
    cluster.kill(survivor);
    let void = pay(2, lost[0]).await?;
    let void_balance = client(&cluster)?.balance_proof(PAYEE, Freshness::Linearizable).await?;
    recover_without(&cluster, &lost).await?;
    let new = pay(3, survivor).await?;

    let path = cluster.dir().join("cluster.toml");
    for is_rerun in [false, true] {
        if is_rerun {
            // As if the command had been interrupted before it wrote the profile.
            fs::write(&path, cluster.profile().to_toml())?;
            assert!(recover(&cluster, "")?.1.contains("nothing to recover"));
        }
        let keys = Profile::load(&path)?.keys();
        assert_eq!([&kept, &void, &new].map(|it| it.verify(&keys).is_ok()), [true, false, true]);
        assert!(void_balance.verify(&keys).is_err());
    }
    Ok(())
}

/// A recovery that has lost a payment of member 1's, and then its key's revocation.
async fn recovered_without_a_payment_and_a_revocation() -> (Cluster, Receipt) {
    let cluster = launch(3).await.unwrap();
    cluster.kill(ReplicaId(2));
    let bank = client(&cluster).unwrap();
    let place = bank.submit(1, Seq(1), one_cent()).await.unwrap().place;
    let (_, receipt) = bank.receipt(place).await.unwrap();
    let revoke = Admin::RevokeKey { member: MemberId(1), key: bank.identity().key };
    _ = administer(&cluster, 1, revoke).await.unwrap();
    drop(bank);
    recover_unopened(&cluster, &[0, 1].map(ReplicaId)).await.unwrap();
    (cluster, receipt)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_keeps_a_revoked_key_out_even_if_it_is_not_told_to() {
    let (cluster, _) = recovered_without_a_payment_and_a_revocation().await;
    let thief = cluster.direct(ReplicaId(2), &cluster.key(MemberId(1)).unwrap()).unwrap();
    let read = thief.balance(PAYEE, None).await;
    let is_closed = read.is_err_and(|it| it.message().contains("not yet opened"));
    assert!(is_closed, "S3: the revoked key is honoured");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "W7: the receipt verifies")]
async fn a_profile_from_before_a_recovery_refuses_the_receipt_of_a_lost_payment() {
    let (cluster, receipt) = recovered_without_a_payment_and_a_revocation().await;
    assert!(receipt.verify(&cluster.profile().keys()).is_err(), "W7: the receipt verifies");
}

/// The client has the profile from before the recovery, which takes that receipt offline.
#[tokio::test(flavor = "multi_thread")]
async fn no_replica_gives_the_receipt_of_a_lost_payment_again() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let (bank, returning) = (client(&cluster)?, ReplicaId(0));
    let lost = bank.submit(1, Seq(1), one_cent()).await?.place;
    let (_, void) = bank.pinned(returning).receipt(lost).await?;
    recover_without(&cluster, &[returning, ReplicaId(1)]).await?;
    let mut seq = Seq(1);
    while bank.submit(2, seq, one_cent()).await?.place <= lost {
        seq.0 += 1;
    }
    for id in cluster.ids() {
        match bank.pinned(id).receipt(lost).await {
            Ok((_, receipt)) => assert_ne!(receipt.finality.header, void.finality.header),
            Err(error) => assert!(matches!(error, Error::NotFound(_)), "{error}"),
        }
    }

    // Its old disk has the payment. It may refuse to start, so it may never answer.
    cluster.kill(returning);
    cluster.wipe(returning)?;
    fs::rename(cluster.replica_dir(returning).join("data.lost"), cluster.data_dir(returning))?;
    cluster.start(returning)?;
    let bank = client(&cluster)?.pinned(returning);
    let fetched = tokio::time::timeout(Duration::from_secs(3), bank.receipt(lost)).await;
    assert!(!matches!(fetched, Ok(Ok((_, it))) if it.finality.header == void.finality.header));
    Ok(())
}

/// A replica that catches up is sent only some of the certificates.
#[tokio::test(flavor = "multi_thread")]
async fn a_rebuilt_replica_accepts_a_cursor_that_the_recovery_kept() -> Result<()> {
    let cluster = launch(3).await?;
    let (survivor, rebuilt) = (ReplicaId(2), ReplicaId(1));
    let first = client(&cluster)?.submit(1, Seq(1), one_cent()).await?.place;
    let kept = Cursor { height: first.height.next(), index: 0 };
    received(&cluster, survivor).await?;
    cluster.terminate(survivor).await?;
    recover_without(&cluster, &[ReplicaId(0), rebuilt]).await?;
    let last = client(&cluster)?.submit(1, Seq(2), one_cent()).await?.place;
    cluster.whole().await?;
    cluster.kill(rebuilt);
    cluster.wipe(rebuilt)?;
    cluster.start(rebuilt)?;
    cluster.serving(rebuilt).await?;
    cluster.whole().await?;
    assert_eq!(read_feed(&client(&cluster)?.pinned(rebuilt), kept, last).await?, [last]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_from_after_a_recovery_outlasts_a_restore() -> Result<()> {
    let old = launch(3).await?;
    received(&old, ReplicaId(2)).await?;
    recover_without(&old, &[ReplicaId(0), ReplicaId(1)]).await?;
    let bank = client(&old)?;
    _ = bank.submit(1, Seq(1), one_cent()).await?;
    let kept = bank.feed_from_now().await?.cursor();
    let new = Cluster::launch(super::after_restore::back_up(&old)?).await?;
    let bank = client(&new)?;
    let last = bank.submit(1, Seq(2), one_cent()).await?.place;
    assert_eq!(read_feed(&bank, kept, last).await?, [last]);
    Ok(())
}

/// The restored blocks keep the terms of the old cluster, which say nothing of the new one's timelines.
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_after_a_restore_keeps_the_receipts_from_before_both() -> Result<()> {
    let old = launch(3).await?;
    recover_without(&old, &[0, 1].map(ReplicaId)).await?;
    let place = client(&old)?.submit(1, Seq(1), one_cent()).await?.place;
    _ = client(&old)?.submit(1, Seq(2), one_cent()).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml")?;
    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(3) }).await?;
    assert_eq!(received(&new, ReplicaId(2)).await?, 2);

    recover_without(&new, &[0, 1].map(ReplicaId)).await?;
    client(&new)?.receipt(place).await?;
    Ok(())
}

/// Pays past all these cursors, and says which of them the feed and a statement accept.
async fn accepted<const N: usize>(cluster: &Cluster, cursors: [Cursor; N]) -> Result<[bool; N]> {
    let (bank, mut verdicts) = (client(cluster)?, [false; N]);
    let (mut sender, mut last) = (bank.sender().await?, Place::default());
    while cursors.iter().any(|cursor| last.height <= cursor.height) {
        last = sender.number(one_cent()).send().await?.place;
    }
    for (cursor, verdict) in cursors.into_iter().zip(&mut verdicts) {
        let period = Period { cursor: Some(cursor), ..Period::default() };
        let statement = bank.statement(PAYEE, period, Freshness::Linearizable).await.map(drop);
        match (read_feed(&bank, cursor, last).await, statement) {
            (Ok(_), Ok(())) => *verdict = true,
            (Err(Error::Invalid(_)), Err(Error::Invalid(_))) => {}
            reads => anyhow::bail!("{cursor:?}: {reads:?}"),
        }
    }
    Ok(verdicts)
}

/// The cursor after a new payment.
async fn pay_and_read(cluster: &Cluster) -> Result<Cursor> {
    let bank = client(cluster)?;
    _ = bank.sender().await?.number(one_cent()).send().await?;
    Ok(bank.feed_from_now().await?.cursor())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_revives_no_cursor_that_a_recovery_made_void() -> Result<()> {
    let old = launch(3).await?;
    let kept = pay_and_read(&old).await?;
    received(&old, ReplicaId(2)).await?;
    old.terminate(ReplicaId(2)).await?;
    let void = pay_and_read(&old).await?;
    recover_without(&old, &[0, 1].map(ReplicaId)).await?;
    assert_eq!(accepted(&old, [kept, void]).await?, [true, false]);
    // A reader that went back, and so has the new timeline's tag at a block of the first.
    let behind = Cursor { height: kept.height, ..pay_and_read(&old).await? };

    let new = Cluster::launch(super::after_restore::back_up(&old)?).await?;
    assert_eq!(accepted(&new, [kept, behind, void]).await?, [true, true, false]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_outlasts_just_those_restores_that_keep_its_block() -> Result<()> {
    let old = launch(3).await?;
    let kept = pay_and_read(&old).await?;
    super::after_restore::back_up(&old)?;
    let lost = pay_and_read(&old).await?;
    old.ids().for_each(|id| old.kill(id));

    let restore = |from: &Cluster| {
        let genesis = Genesis::Backup(vec![from.dir().join("backup")], from.dir());
        Cluster::launch(Spec { genesis, ..spec(3) })
    };
    let first = restore(&old).await?;
    let of_first = pay_and_read(&first).await?;
    assert_eq!(accepted(&first, [kept, lost, of_first]).await?, [true, false, true]);
    super::after_restore::back_up(&first)?;
    let lost_by_first = pay_and_read(&first).await?;
    first.ids().for_each(|id| first.kill(id));

    let cursors = [kept, lost, of_first, lost_by_first];
    for (from, has_first) in [(&old, false), (&first, true)] {
        let new = restore(from).await?;
        assert_eq!(accepted(&new, cursors).await?, [true, false, has_first, false]);
    }
    Ok(())
}

/// The active copy's payment is left in the survivor's log, as in that of a deposed leader. The
/// standby has another name under the same number. One
/// replica then calls the payment too old while another still answers, as when a floor has reached only the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_only_some_replicas_call_too_old_lets_one_copy_go_on() -> Result<()> {
    let spec = Spec { is_unlimited: true, ..spec(3) };
    let cluster = Cluster::launch(spec.set("storage.retention_mib=1")).await?;
    let (bank, path) = (client(&cluster)?, |name| cluster.dir().join(name));
    let (trimmed, keeper, first) = (ReplicaId(0), ReplicaId(2), Seq(1));
    drop(Logbook::open(&bank, 7, path("active")).await?);
    fs::copy(path("active"), path("standby"))?;
    for (copy, name) in [("standby", "invoice"), ("active", "other")] {
        drop(Logbook::open(&bank, 7, path(copy)).await?.number(name, one_cent())?);
    }
    drop(Logbook::open(&bank, 7, path("active")).await?.number("invoice", one_cent())?);
    fs::copy(path("standby"), path("longer"))?;
    drop(Logbook::open(&bank, 7, path("longer")).await?.number("unpaid", one_cent())?);
    _ = bank.submit(7, first, named("other")).await?;
    leave_the_survivor_behind(&cluster).await?;
    let before = received(&cluster, trimmed).await?;
    cluster.set(trimmed, "storage.snapshot_interval_blocks=20");
    cluster.set(keeper, "storage.snapshot_interval_blocks=1000000");
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;

    let (near, far) = (bank.pinned(trimmed), bank.pinned(keeper));
    let reference = Some("x".repeat(kestrel_types::TEXT_BYTES_MAX).into());
    let filler = Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(0)) };
    let mut sender = bank.sender().await?;
    for _ in 0..100 {
        let send = |_| sender.number(Operation::Transfer(filler.clone())).send();
        for answer in Vec::from_iter((0..200).map(send)) {
            _ = answer.await?;
        }
    }
    let bound = far.status(7, first, Freshness::Linearizable).await?.expect("it was kept");
    cluster.terminate(trimmed).await?;
    let mut history = kestrel_store::History::open(
        kestrel_store::RealDisk::new(cluster.data_dir(trimmed))?,
        Default::default(),
    )?;
    history.raise_floor(history.reader().newest());
    while history.reader().stored([bound.decision.place.height.0]).all(|it| it.is_ok()) {
        ensure!(history.trim(history.reader().newest())?, "the payment is in the last segment");
    }
    cluster.start(trimmed)?;
    assert_eq!(
        near.status(7, first, Freshness::Linearizable).await.err(),
        Some(kestrel_client::Error::TooOld)
    );
    assert!(far.status(7, first, Freshness::Linearizable).await?.is_some());

    let mut active = Logbook::open(&near, 7, path("active")).await?;
    assert_eq!(pay_invoice(&mut active, "invoice").await, Err(Error::Recovered));
    drop(active);
    for replica in [&near, &far] {
        assert!(matches!(
            Logbook::open(replica, 7, path("standby")).await,
            Err(LogbookError::Behind)
        ));
        let mut active = Logbook::open(replica, 7, path("active")).await?;
        assert_eq!(pay_invoice(&mut active, "invoice").await, Ok(Outcome::Settled));
    }
    assert_eq!(received(&cluster, keeper).await?, before + 1, "M3: the invoice is paid twice");

    // A retirement hides the checksums. In the standby, "invoice" has the number of the payment of "other".
    let retire = Admin::RetireClients { member: MemberId(1), first: 7, last: 7 };
    assert_eq!(administer(&cluster, 1, retire).await?.outcome, Outcome::Settled);
    assert!(matches!(Logbook::open(&far, 7, path("standby")).await, Err(LogbookError::Behind)));
    // This copy has as many names as there are payments, so it opens.
    let mut longer = Logbook::open(&far, 7, path("longer")).await?;
    let paid = far.status(7, Seq(2), Freshness::Linearizable).await?.expect("the invoice is paid");
    let told = longer.number("invoice", one_cent())?.send().await;
    assert_eq!(told, Ok(paid.decision), "M3: it is told of another name's payment");
    assert_eq!(pay_invoice(&mut longer, "unpaid").await, Err(LogbookError::Behind.into()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logbook_fills_the_number_of_a_lost_refusal() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    let invoice = || Operation::Transfer(Transfer::new(PAYEE, PAYER, Amount(2)));
    let mut logbook = Logbook::open(&bank, 7, cluster.dir().join("logbook")).await?;
    let refused = logbook.number("invoice", invoice())?.send().await?;
    assert_ne!(refused.outcome, Outcome::Settled);
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;
    assert_eq!(pay_invoice(&mut logbook, "funds").await, Ok(Outcome::Settled));

    for _ in 0..2 {
        assert_eq!(logbook.number("invoice", invoice())?.send().await, Ok(refused));
    }
    let filled = bank.status(7, Seq(1), Freshness::Linearizable).await?.expect("it is no gap");
    assert_ne!(filled.decision.outcome, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sole_logbook_that_is_retired_after_a_recovery_gets_its_answers() -> Result<()> {
    let cluster = launch(3).await?;
    let (bank, path) = (client(&cluster)?, cluster.dir().join("logbook"));
    let mut logbook = Logbook::open(&bank, 7, &path).await?;
    assert_eq!(pay_invoice(&mut logbook, "before").await, Ok(Outcome::Settled));
    leave_the_survivor_behind(&cluster).await?;
    recover_without(&cluster, &[0, 1].map(ReplicaId)).await?;
    drop(logbook.number("bound", one_cent())?);
    assert_eq!(pay_invoice(&mut logbook, "after").await, Ok(Outcome::Settled));
    drop(logbook.number("unbound", one_cent())?);
    drop(logbook);
    let retire = Admin::RetireClients { member: MemberId(1), first: 7, last: 7 };
    assert_eq!(administer(&cluster, 1, retire).await?.outcome, Outcome::Settled);

    let mut logbook = Logbook::open(&bank, 7, &path).await?;
    for name in ["before", "after"] {
        assert_eq!(pay_invoice(&mut logbook, name).await, Ok(Outcome::Settled));
    }
    for name in ["bound", "unbound"] {
        assert_eq!(pay_invoice(&mut logbook, name).await, Err(Error::Retired));
    }
    Ok(())
}
