//! Every replica says `too old` below the floor, and none says so above it, whatever it lacks.

use kestrel_client::{Error, Obstacle};
use kestrel_types::{Admin, Digest, Height, Place, Refusal, Seq, TEXT_BYTES_MAX};
use kestrel_wan::Delays;

use super::*;

const KEEPERS: [ReplicaId; 3] = [ReplicaId(4), ReplicaId(5), ReplicaId(6)];

/// Pays enough to fill a segment of the history, under as many numbers of this client.
pub(super) async fn fill_a_segment(cluster: &Cluster, number: u64) -> Result<()> {
    let reference = Some("x".repeat(TEXT_BYTES_MAX).into());
    let payment = Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(1)) };
    let (client, round) = (client(cluster)?, (2_000_000 / TEXT_BYTES_MAX) as u64);
    for first in (0..20).map(|nth| nth * round + 1) {
        let submit = |seq| client.submit(number, Seq(seq), Operation::Transfer(payment.clone()));
        for answer in Vec::from_iter((first..first + round).map(submit)) {
            assert_eq!(answer.await?.outcome, Outcome::Settled);
        }
    }
    Ok(())
}

/// Seven replicas with more than a segment of history, and a backup of the first payment in `earlier`.
/// Their settings ask for less history than that, but no archiver runs.
async fn with_a_long_history() -> Result<Cluster> {
    let spec = Spec { is_unlimited: true, network: Delays::reference().into(), ..spec(7) };
    let cluster = Cluster::launch(
        spec.set("storage.snapshot_interval_blocks=20").set("storage.retention_mib=4"),
    )
    .await?;
    _ = client(&cluster)?.submit(7, Seq(1), one_cent()).await?;
    kestrel_json(&cluster.dir(), "backup --out earlier --profile cluster.toml")?;
    fill_a_segment(&cluster, 1).await?;
    pay_a_while(&cluster).await?;
    cluster.whole().await?;
    Ok(cluster)
}

/// Kills three replicas, and has each of the others lose so many of its oldest segments.
async fn leave_the_oldest_blocks_to_the_dead(
    cluster: &Cluster,
    segments: [usize; 4],
) -> Result<()> {
    KEEPERS.into_iter().for_each(|id| cluster.kill(id));
    for (id, count) in cluster.ids().zip(segments) {
        cluster.kill(id);
        sh(&cluster.data_dir(id), &format!("ls history-*.blocks | head -{count} | xargs rm"))?;
    }
    cluster.ids().take(4).try_for_each(|id| cluster.start(id))?;
    for id in cluster.running() {
        cluster.serving(id).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn without_an_archiver_a_retention_takes_nothing_from_members_or_backups() -> Result<()> {
    let cluster = with_a_long_history().await?;
    restart_in_turn(&cluster, [ReplicaId(0)]).await?;
    let backup = kestrel_json(&cluster.dir(), "backup --out whole --profile cluster.toml")?;
    assert_eq!(backup["first_height"], 1, "it exited with 0: {backup}");
    kestrel_json(&cluster.dir(), "backup --after earlier --out increment --profile cluster.toml")?;
    for id in cluster.ids() {
        assert_eq!(
            ask_for_the_first_payment(&client(&cluster)?.pinned(id)).await,
            [const { Ok(()) }; 4]
        );
    }
    Ok(())
}

/// Sends the first payment again, and reads it by its status, its statement and the feed.
async fn ask_for_the_first_payment(bank: &Client) -> [Result<(), Error>; 4] {
    let fresh = Freshness::Linearizable;
    let whole = Period { from_height: Some(Height(1)), ..Period::default() };
    [
        bank.submit(7, Seq(1), one_cent()).await.map(drop),
        bank.status(7, Seq(1), fresh).await.map(drop),
        bank.statement(PAYER, whole, fresh).await.map(drop),
        bank.feed(Place::default()).next().await.map(drop),
    ]
}

/// This replica must give no final answer to any of the four requests, and say why.
async fn refers_to_the_others(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    let profile = Profile::load(cluster.dir().join("cluster.toml"))?;
    let mut deadline = Duration::from_millis(500);
    let is_referral = |answer: &Result<(), Error>| match answer {
        Err(Error::Unknown(delay)) => match &delay.obstacle {
            Obstacle::TurnedAway(_, why) => why.contains("does not hold block"),
            obstacle => *obstacle == Obstacle::HistoryMissing,
        },
        _ => panic!("replica {id} gave the final answer {answer:?}"),
    };
    // The client retries a referral until its deadline, which may pass before it has heard one.
    loop {
        let options = Options { deadline, ..Options::default() };
        let bank = Client::new(&profile, cluster.key(MemberId(1))?, options)?.pinned(id);
        let answers = ask_for_the_first_payment(&bank).await;
        if answers.each_ref().map(is_referral) == [true; 4] {
            return Ok(());
        }
        deadline *= 2;
        ensure!(deadline < TIMEOUT, "replica {id} does not refer to the others: {answers:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn under_load_a_payment_is_too_old_only_once_the_floor_has_passed_it() -> Result<()> {
    let cluster = with_a_long_history().await?;
    let load = Load::start(&cluster).await?;
    leave_the_oldest_blocks_to_the_dead(&cluster, [1; 4]).await?;
    let backup = "backup --profile cluster.toml --deadline-ms 5000 --out";
    let refusal = kestrel_json(&cluster.dir(), &format!("{backup} whole")).unwrap_err();
    assert!(format!("{refusal:#}").contains("would not be whole"), "{refusal:#}");
    for id in cluster.running() {
        refers_to_the_others(&cluster, id).await?;
    }
    let partial = kestrel_json(&cluster.dir(), &format!("{backup} partial --accept-missing"))?;
    assert!(partial["whole"] == false && partial["missing"][0][0] == 1, "{partial}");
    cluster.start(KEEPERS[2])?;
    cluster.serving(KEEPERS[2]).await?;
    assert_eq!(ask_for_the_first_payment(&client(&cluster)?).await, [const { Ok(()) }; 4]);

    // Two replicas are down while the floor rises.
    let last = client(&cluster)?.status(1, Seq(500_000), Freshness::Linearizable).await?;
    cluster.raise_floor(last.expect("it has settled").decision.place.height).await?;
    cluster.start_all()?;
    cluster.whole().await?;
    for id in cluster.running() {
        let answers = ask_for_the_first_payment(&client(&cluster)?.pinned(id)).await;
        assert_eq!(answers, [const { Err(Error::TooOld) }; 4], "at {id}");
    }
    load.finish().await.map(drop)
}

/// It may fail for now. But nothing in a page tells its reader that payments were left out.
#[tokio::test(flavor = "multi_thread")]
async fn a_statement_with_no_start_leaves_out_nothing_in_silence_while_its_keepers_are_down() {
    let cluster = with_a_long_history().await.unwrap();
    leave_the_oldest_blocks_to_the_dead(&cluster, [1; 4]).await.unwrap();
    pay_a_while(&cluster).await.unwrap();
    let bank = client(&cluster).unwrap();
    let fresh = Freshness::Linearizable;
    let from_height = Some(bank.header(None).await.unwrap().0.height);
    let rest = bank.statement(PAYEE, Period { from_height, ..Period::default() }, fresh).await;
    assert_ne!(rest.unwrap().value.opening_balance.0, 0);
    // The client tries again until its deadline.
    let whole = tokio::time::timeout(
        Duration::from_secs(10),
        bank.statement(PAYEE, Period::default(), fresh),
    );
    if let Ok(answer) = whole.await {
        let page = answer.expect("no failure is final while the keepers may come back");
        assert_eq!(page.value.opening_balance.0, 0, "it leaves out payments that are retained");
    }
}

/// Replica 1 keeps more than the others that run. Which of them is asked last is up to chance.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_accepts_missing_blocks_holds_those_that_a_running_replica_keeps() {
    let run = async || {
        let cluster = with_a_long_history().await?;
        let kept = client(&cluster)?.status(1, Seq(100_000), Freshness::Linearizable).await?;
        let paid_by = kept.expect("it has settled").decision.place.height.0;
        leave_the_oldest_blocks_to_the_dead(&cluster, [60, 1, 60, 60]).await?;
        let backup = "backup --profile cluster.toml --deadline-ms 5000 --accept-missing --out";
        for nth in 0..8 {
            let summary = kestrel_json(&cluster.dir(), &format!("{backup} partial-{nth}"))?;
            let holes: Vec<[u64; 2]> = serde_json::from_value(summary["missing"].clone())?;
            let is_held = summary["first_height"].as_u64() <= Some(paid_by)
                && !holes.iter().any(|[first, last]| (*first..=*last).contains(&paid_by));
            assert!(is_held, "it leaves out blocks that a running replica holds: {summary}");
        }
        anyhow::Ok(())
    };
    run().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archiver_key_raises_the_floor_and_can_do_nothing_else() -> Result<()> {
    let cluster = launch(3).await?;
    pay_a_while(&cluster).await?;
    kestrel_json(&cluster.dir(), "member keys add 0 --archiver --profile cluster.toml")?;
    kestrel_json(&cluster.dir(), "member keys add 0 --profile cluster.toml")?;
    assert!(cluster.dir().join("keys/operator.2.key").exists());
    for (file, height) in [("archiver.key", 3), ("archiver.4000000001.key", 4)] {
        let key = fs::read_to_string(cluster.dir().join("keys").join(file))?.trim().parse()?;
        let archiver = Client::new(
            cluster.profile(),
            key,
            Options { deadline: TIMEOUT, ..Options::default() },
        )?;
        let (height, fresh) = (Height(height), Freshness::Linearizable);
        let issue = Operation::Admin(Admin::Issue { account: PAYEE, amount: Amount(1) }.into());
        let others = [
            archiver.balance(PAYER, fresh).await.map(drop),
            archiver.balances(0, fresh).await.map(drop),
            archiver.statement(PAYER, Period::default(), fresh).await.map(drop),
            archiver.log(height, None).await.map(drop),
            archiver.next_seq(1).await.map(drop),
            archiver.feed(Place { height, index: 0 }).next().await.map(drop),
        ];
        assert!(others.iter().all(|it| matches!(it, Err(Error::Forbidden(_)))), "{others:?}");
        let issued = archiver.submit(archiver.identity().floor_client(), Seq(99), issue).await;
        assert!(matches!(issued, Err(Error::Invalid(_))), "{issued:?}");

        assert_eq!(archiver.export_history(height, height).await?.len(), 1);
        archiver.export_snapshot(height, None).await?;
        let parent = archiver.header(Some(height)).await?.0.parent;
        for (height, parent) in [(height, Digest([7; 32])), (Height(1 << 30), parent)] {
            let answer = archiver.set_floor(height, parent).await;
            assert!(matches!(answer, Err(Error::Invalid(_))), "{answer:?}");
        }
        assert_eq!(archiver.set_floor(height, parent).await?, Outcome::Settled);
        assert_eq!(
            archiver.set_floor(height, parent).await?,
            Outcome::Refused(Refusal::FloorNotHigher)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_names_a_floor_by_hand_only_with_a_confirmation() -> Result<()> {
    let cluster = launch(1).await?;
    pay_a_while(&cluster).await?;
    let floor =
        |words| kestrel_json(&cluster.dir(), &format!("floor {words} --profile cluster.toml"));
    for (words, error) in [
        ("raise --to 3", "add --give-up 1-2"),
        ("raise --to 3 --give-up 2-2", "add --give-up 1-1"),
        ("raise --to 999999 --give-up 1-999998", "no block 999999"),
    ] {
        assert!(floor(words).unwrap_err().to_string().contains(error));
    }
    let unchecked = Admin::SetFloor { height: Height(3), parent: Digest([7; 32]) };
    let streamed = cluster
        .client(MemberId::OPERATOR)?
        .submit(1, Seq(1), Operation::Admin(unchecked.into()))
        .await;
    assert!(matches!(streamed, Err(Error::Invalid(_))), "{streamed:?}");
    for (words, expected) in [
        ("show", 1),
        ("raise --to 3 --give-up 1-2", 3),
        ("raise --to 2 --give-up 1-1", 3),
        ("show", 3),
    ] {
        assert_eq!(floor(words)?["floor"], expected.to_string(), "{words}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_every_replica_lacks_are_called_lost_until_the_floor_passes_them() -> Result<()>
{
    let cluster = Cluster::launch(
        Spec { is_unlimited: true, ..spec(3) }.set("storage.snapshot_interval_blocks=20"),
    )
    .await?;
    fill_a_segment(&cluster, 1).await?;
    pay_a_while(&cluster).await?;
    status_says(&cluster, "Any one disk may be replaced").await;
    for id in cluster.ids() {
        cluster.kill(id);
        sh(&cluster.data_dir(id), "rm history-0000000000.*")?;
    }
    cluster.start_all()?;
    let status = status_saying(&cluster, "blocks of history are lost").await;
    assert_eq!(status.status.code(), Some(0));
    let said = text(&status);
    assert!(!said.contains("copying"), "{said}");
    let advice =
        said.split('`').find(|it| it.starts_with("kestrel floor")).expect("it names a way out");
    kestrel_json(&cluster.dir(), "backup --accept-missing --out BACKUP --profile cluster.toml")?;
    kestrel_json(
        &cluster.dir(),
        &format!("{} --profile cluster.toml", &advice["kestrel ".len()..]),
    )?;
    assert_eq!(status_says(&cluster, "is healthy").await, Some(0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_the_blocks_that_its_backups_hold_below_the_old_floor() -> Result<()>
{
    let old = launch(1).await?;
    _ = client(&old)?.submit(7, Seq(1), one_cent()).await?;
    let second = client(&old)?.submit(7, Seq(2), one_cent()).await?;
    kestrel_json(&old.dir(), "backup --out whole --profile cluster.toml")?;
    old.raise_floor(second.place.height).await?;
    kestrel_json(&old.dir(), "backup --after whole --out increment --profile cluster.toml")?;
    let backups = ["whole", "increment"].map(|name| old.dir().join(name));
    let genesis = kestrel_lab::cluster::Genesis::Backup(backups.into(), old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(1) }).await?;
    assert_eq!(ask_for_the_first_payment(&client(&new)?).await, [const { Ok(()) }; 4]);
    Ok(())
}
