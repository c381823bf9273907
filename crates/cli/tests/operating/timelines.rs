//! Requests that are bound to their timeline, and tokens that show a fork.

use kestrel_client::Error;
use kestrel_types::{Amount, Seq, Transfer};

use super::{
    after_recovery::{recover_without, with_a_survivor_behind},
    *,
};

const LOST: [ReplicaId; 2] = [ReplicaId(0), ReplicaId(1)];

/// It is refused until the payee has been paid.
fn refund() -> Operation {
    Operation::Transfer(Transfer::new(PAYEE, PAYER, Amount(1000)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_request_that_names_its_timeline_does_not_settle_after_a_recovery() -> Result<()>
{
    let cluster = with_a_survivor_behind().await?;
    let bank = client(&cluster)?;
    let timeline = bank.timeline();
    assert_ne!(bank.submit_in(timeline, 1, Seq(1), refund()).await?.outcome, Outcome::Settled);
    recover_without(&cluster, &LOST).await?;
    let funds = Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(1000)));
    assert_eq!(bank.submit(2, Seq(1), funds).await?.outcome, Outcome::Settled);

    assert_eq!(bank.submit_in(timeline, 1, Seq(1), refund()).await, Err(Error::Recovered));
    let command = "transfer --from 20 --to 10 --amount 1000 --profile cluster.toml --json \
                   --client 1 --seq 1 --timeline";
    let repeat = kestrel(&cluster.dir(), &format!("{command} {timeline}"))?;
    let said: Value = serde_json::from_slice(&repeat.stdout)?;
    assert_eq!((repeat.status.code(), &said["verdict"]), (Some(5), &"recovered".into()));
    assert_eq!(bank.status(1, Seq(1), Freshness::Linearizable).await?, None);
    assert!(kestrel(&cluster.dir(), &format!("{command} {}", bank.timeline()))?.status.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_a_recovery_overtakes_is_not_carried_into_the_new_timeline() -> Result<()> {
    let cluster = with_a_survivor_behind().await?;
    let options = Options { deadline: Duration::from_secs(300), ..Options::default() };
    let bank = Client::new(cluster.profile(), cluster.key(MemberId(1))?, options)?;
    bank.ready().await?;
    LOST.into_iter().for_each(|id| cluster.pause(id));
    let call = bank.submit(1, Seq(1), one_cent());
    // The client leaves a gateway that owes it an answer and is silent.
    while bank.stats().failovers == 0 {
        sleep(Duration::from_millis(10)).await;
    }
    recover_without(&cluster, &LOST).await?;
    let ended = call.await;
    let is_overtaken =
        matches!(&ended, Err(Error::Unknown(it)) if it.obstacle == Obstacle::Recovered);
    assert!(is_overtaken, "{ended:?}");
    assert_eq!(bank.status(1, Seq(1), Freshness::Linearizable).await?, None);
    assert_eq!(bank.submit(1, Seq(1), one_cent()).await?.outcome, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_payments_token_and_receipt_fail_online_even_once_its_height_is_passed() -> Result<()>
{
    let cluster = launch(3).await?;
    let (bank, dir, survivor) = (client(&cluster)?, &cluster.dir(), ReplicaId(2));
    fs::copy(dir.join("cluster.toml"), dir.join("old.toml"))?;
    let pay = async |seq, file| {
        let place = bank.submit(1, Seq(seq), one_cent()).await?.place;
        let fetch = format!("receipt {}:{} --profile old.toml", place.height, place.index);
        fs::write(dir.join(file), kestrel(dir, &fetch)?.stdout)?;
        anyhow::Ok(bank.checked_token())
    };
    let kept = pay(1, "kept").await?;
    bank.pinned(survivor).balance(PAYER, Freshness::Linearizable).await?;
    cluster.kill(survivor);
    let lost = pay(2, "lost").await?;
    recover_without(&cluster, &LOST).await?;

    let verify = |words| kestrel(dir, &format!("verify --profile old.toml {words}"));
    for height in [kept.height(), lost.height()] {
        while bank.balance(PAYER, Freshness::Linearizable).await?.height <= height {}
        bank.balance(PAYER, Freshness::Includes(kept)).await?;
        let read = bank.balance(PAYER, Freshness::Includes(lost)).await;
        assert!(matches!(read, Err(Error::Forked(_))), "{read:?}");
        assert!(verify("kept --online")?.status.success() && verify("lost")?.status.success());
        let online = verify("lost --online")?;
        assert!(!online.status.success() && text(&online).contains("NOT VALID: forked"));
    }
    bank.balance(PAYER, Freshness::AtLeast(lost.height())).await?;
    bank.balance(PAYER, Freshness::Session).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_whose_payment_old_disks_have_lost_stays_forked() -> Result<()> {
    let cluster = launch(3).await?;
    let restart_after = async |script| {
        cluster.ids().try_for_each(|id| cluster.reboot(id))?;
        sh(&cluster.dir(), &format!("for it in replica-?; do {script}; done"))?;
        cluster.ids().try_for_each(|id| cluster.start(id))?;
        cluster.whole().await
    };
    restart_after("cp -a $it/data $it/image").await?;
    let bank = client(&cluster)?;
    for seq in (1..50).map(Seq) {
        _ = bank.submit(1, seq, one_cent()).await?;
    }
    restart_after("rm -r $it/data; mv $it/image $it/data").await?;
    for seq in (1..100).map(Seq) {
        let read = bank.balance(PAYER, Freshness::Session).await;
        assert!(matches!(read, Err(Error::Forked(_))), "{read:?}");
        _ = bank.submit(2, seq, one_cent()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_past_retention_is_told_once_and_the_read_goes_on() -> Result<()> {
    let (cluster, only) = (launch(1).await?, ReplicaId(0));
    let (bank, busy) = (client(&cluster)?, client(&cluster)?);
    _ = bank.submit(1, Seq(1), one_cent()).await?;
    bank.balance(PAYER, Freshness::Session).await?;
    let old = bank.checked_token();
    _ = busy.submit(1, Seq(2), one_cent()).await?;
    let floor = busy.submit(1, Seq(3), one_cent()).await?.place.height;
    cluster.raise_floor(floor).await?;
    // A replica remembers recent tokens until it restarts from a later snapshot.
    let disk = kestrel_store::RealDisk::new(cluster.data_dir(only))?;
    let is_saved = || async {
        kestrel_store::snapshot::heights(&disk).ok()?.into_iter().find(|it| *it >= floor)
    };
    eventually(is_saved).await.expect("the floor brings a snapshot");
    cluster.kill(only);
    cluster.start_all()?;
    let is_expired = || async {
        (busy.balance(PAYER, Freshness::Includes(old)).await == Err(Error::TooOld)).then_some(())
    };
    eventually(is_expired).await.expect("the replica knows its floor");

    for told in [Some(old), None] {
        assert!(bank.balance(PAYER, Freshness::Session).await?.height >= floor);
        assert_eq!(bank.take_unchecked_token(), told);
    }
    Ok(())
}
