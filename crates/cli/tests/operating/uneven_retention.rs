//! One disk was full and was freed by a retention. "The other replicas still answer for those blocks."

use anyhow::{Context, anyhow};
use kestrel_api::{Problem, ProblemCode};
use kestrel_client::{Error, Obstacle};
use kestrel_types::{Height, Place, Seq, TEXT_BYTES_MAX};
use kestrel_wan::Delays;

use super::*;

const TRIMMED: ReplicaId = ReplicaId(0);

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

/// Whether this replica has the record of a client's first payment. If not, it must say that it has
/// given the block up, and refer to the others.
pub(super) async fn remembers(cluster: &Cluster, id: ReplicaId, number: u64) -> Result<bool> {
    let direct = cluster.direct(id, &cluster.key(MemberId(1))?)?;
    let ask = || async {
        let problem = match direct.status(number, Seq(1), None).await {
            Ok((found, _)) => return Some(found.map(|_| true).context("the number is unused")),
            Err(status) => Problem::from_status(&status)?,
        };
        match problem.code {
            ProblemCode::HistoryMissing if problem.detail.contains("no longer holds") => {
                Some(Ok(false))
            }
            code if code.is_retryable() => None,
            _ => Some(Err(anyhow!("replica {id} said {problem:?}"))),
        }
    };
    eventually(ask).await.context("it neither answers nor refers to the others")?
}

async fn trim(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    cluster.set(id, "storage.retention_mib=4");
    restart_in_turn(cluster, [id]).await?;
    let is_trimmed = || async { remembers(cluster, id, 7).await.ok().filter(|kept| !kept) };
    eventually(is_trimmed).await.expect("it is trimmed");
    Ok(())
}

/// Leaves a backup of the first payment in `earlier`, and the profile of the trimmed replica's site
/// in `cluster.toml`.
async fn with_one_replica_trimmed() -> Result<Cluster> {
    let spec = Spec { is_unlimited: true, network: Delays::reference().into(), ..spec(7) };
    let cluster = Cluster::launch(spec.set("storage.snapshot_interval_blocks=20")).await?;
    _ = client(&cluster)?.submit(7, Seq(1), one_cent()).await?;
    kestrel_json(&cluster.dir(), "backup --out earlier --profile cluster.toml")?;
    fill_a_segment(&cluster, 1).await?;
    pay_a_while(&cluster).await?;
    cluster.whole().await?;
    trim(&cluster, TRIMMED).await?;
    let untrimmed = client(&cluster)?.pinned(ReplicaId(1));
    assert!(untrimmed.status(7, Seq(1), Freshness::Linearizable).await?.is_some());
    fs::write(cluster.dir().join("cluster.toml"), cluster.profile_at(TRIMMED.index()).to_toml())?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_backup_holds_the_history_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let backup = kestrel_json(&cluster.dir(), "backup --out whole --profile cluster.toml")?;
    assert_eq!(backup["first_height"], 1, "it exited with 0: {backup}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_increment_finds_the_blocks_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let increment = "backup --after earlier --out increment --profile cluster.toml";
    kestrel_json(&cluster.dir(), increment).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_not_told_too_old_of_a_payment_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let bank = client(&cluster)?;
    bank.ready().await?;
    let answers = [
        bank.submit(7, Seq(1), one_cent()).await.map(drop),
        bank.status(7, Seq(1), Freshness::Linearizable).await.map(drop),
        bank.feed(Place::default()).next().await.map(drop),
    ];
    assert_eq!(answers, [const { Ok(()) }; 3]);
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
            Obstacle::TurnedAway(_, why) => why.contains("no longer holds"),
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
async fn under_load_a_payment_is_too_old_only_once_no_replica_keeps_it() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let (load, keepers) = (Load::start(&cluster).await?, [4, 5, 6].map(ReplicaId));
    for id in [1, 2, 3] {
        trim(&cluster, ReplicaId(id)).await?;
    }
    let bank = client(&cluster)?;
    for id in keepers {
        assert_eq!(
            ask_for_the_first_payment(&bank).await,
            [const { Ok(()) }; 4],
            "before {id} dies"
        );
        cluster.kill(id);
    }
    let backup = "backup --profile cluster.toml --deadline-ms 5000 --out";
    let refusal = kestrel_json(&cluster.dir(), &format!("{backup} whole")).unwrap_err();
    assert!(format!("{refusal:#}").contains("would not be whole"), "{refusal:#}");
    for id in cluster.running() {
        assert!(!remembers(&cluster, id, 7).await?, "at {id}");
        refers_to_the_others(&cluster, id).await?;
    }
    let partial = kestrel_json(&cluster.dir(), &format!("{backup} partial --accept-missing"))?;
    assert!(partial["whole"] == false && partial["first_height"].as_u64() > Some(1), "{partial}");
    cluster.start(keepers[2])?;
    cluster.serving(keepers[2]).await?;
    for id in cluster.running() {
        eventually(|| async { remembers(&cluster, id, 7).await.ok() })
            .await
            .expect("it hears of it");
    }
    assert_eq!(ask_for_the_first_payment(&client(&cluster)?).await, [const { Ok(()) }; 4]);

    keepers.iter().for_each(|id| cluster.set(*id, "storage.retention_mib=4"));
    for id in &keepers[..2] {
        cluster.start(*id)?;
        cluster.serving(*id).await?;
    }
    restart_in_turn(&cluster, [keepers[2]]).await?;
    // Each says so itself, so no client has to search for the lowest floor.
    for id in cluster.running() {
        let answers = ask_for_the_first_payment(&client(&cluster)?.pinned(id)).await;
        assert_eq!(answers, [const { Err(Error::TooOld) }; 4], "at {id}");
    }
    load.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_with_no_start_begins_where_the_longest_history_does() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let bank = client(&cluster)?;
    bank.ready().await?;
    let page = bank.statement(PAYEE, Period::default(), Freshness::Linearizable).await?;
    assert_eq!(page.value.opening_balance.0, 0);
    Ok(())
}

/// Replicas 0 to 3 have given up the first payment, and the three that keep it are dead.
async fn with_the_keepers_dead() -> Result<Cluster> {
    let cluster = with_one_replica_trimmed().await?;
    for id in [1, 2, 3] {
        trim(&cluster, ReplicaId(id)).await?;
    }
    [4, 5, 6].into_iter().for_each(|id| cluster.kill(ReplicaId(id)));
    Ok(cluster)
}

/// It may fail for now. But nothing in a page tells its reader that payments were left out.
#[tokio::test(flavor = "multi_thread")]
async fn a_statement_with_no_start_leaves_out_nothing_in_silence_while_its_keepers_are_down() {
    let cluster = with_the_keepers_dead().await.unwrap();
    pay_a_while(&cluster).await.unwrap();
    let bank = client(&cluster).unwrap();
    let fresh = Freshness::Linearizable;
    let from_height = Some(bank.feed_from_earliest().await.unwrap().cursor().height);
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
        let (cluster, longer) = (with_one_replica_trimmed().await?, ReplicaId(1));
        trim(&cluster, longer).await?;
        cluster.set(longer, "storage.retention_mib=1000");
        restart_in_turn(&cluster, [longer]).await?;
        _ = client(&cluster)?.submit(8, Seq(1), one_cent()).await?;
        let paid_by = client(&cluster)?.header(None).await?.0.height.0;
        fill_a_segment(&cluster, 2).await?;
        pay_a_while(&cluster).await?;
        for id in [2, 3] {
            trim(&cluster, ReplicaId(id)).await?;
        }
        [4, 5, 6].into_iter().for_each(|id| cluster.kill(ReplicaId(id)));
        pay_a_while(&cluster).await?;
        ensure!(remembers(&cluster, longer, 8).await?);
        let backup = "backup --profile cluster.toml --deadline-ms 5000 --accept-missing --out";
        for nth in 0..8 {
            let summary = kestrel_json(&cluster.dir(), &format!("{backup} partial-{nth}"))?;
            let is_held = summary["first_height"].as_u64() <= Some(paid_by);
            assert!(is_held, "it leaves out blocks that a running replica holds: {summary}");
        }
        Ok(())
    };
    run().await.unwrap();
}
