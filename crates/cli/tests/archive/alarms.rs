//! W11: results that a faulty release certified, far below the replicas' snapshots.

use kestrel_archive::{Alarm, AlarmKind, Archive};
use kestrel_node::{load_snapshot, save_snapshot};
use kestrel_server::Config;

use super::*;

const ONLY: ReplicaId = ReplicaId(0);

pub(super) async fn only_alarm(cluster: &Cluster) -> Result<Alarm> {
    let (location, id) =
        (Location::open(&cluster.dir().join("a").to_string_lossy())?, cluster.profile().cluster);
    let mut alarms =
        tokio::task::spawn_blocking(move || Archive::open(vec![location], id)?.alarms()).await??;
    ensure!(alarms.len() == 1, "{alarms:?}");
    Ok(alarms.remove(0))
}

/// Adds a block and a snapshot of it, as a release would that called a repeat of the request at `place`
/// over bound, and hashed that rightly. Returns the block's height.
async fn certify_a_wrong_verdict(cluster: &Cluster, place: Place) -> Result<Height> {
    cluster.terminate(ONLY).await?;
    let config = Config::load(&cluster.replica_dir(ONLY).join("replica.toml"), &[])?;
    let home = RealDisk::new(cluster.replica_dir(ONLY))?;
    let (mut ledger, _) = load_snapshot(&home, "genesis.snapshot", Default::default())?;
    let height = kestrel_server::with_history(&config, |history, _| {
        let reader = history.reader();
        let mut blocks =
            Vec::from_iter(reader.stored(1..=reader.newest().0).map(|it| it.unwrap().block()));
        let id = BlockId { height: reader.newest().next(), ..blocks[blocks.len() - 1].id };
        blocks.push(Block { id, bytes: blocks[place.height.0 as usize - 1].bytes.clone() });
        let mut executed = Arc::unwrap_or_clone(ledger.execute(&blocks).pop().unwrap());
        ledger.finalize(id.height);
        assert_eq!(
            std::mem::replace(&mut executed.effects[0], Effect::OverBound),
            Effect::Duplicate
        );
        executed.header.requests_root = executed.request_tree().root();

        let (header, claim) = (executed.header, Claim::of(&executed.header));
        let signatures = vec![(ONLY, claim.sign(config.cluster, &config.read_signing_key()?))];
        let certificate = Certificate { claim, signatures };
        history.append(&FinalBlock {
            executed: executed.into(),
            certificate: Some(certificate.clone()),
        })?;
        history.sync()?;
        let (finality, name) =
            (Finality { header, descendants: Vec::new(), certificate }, snapshot::name(id.height));
        save_snapshot(
            &RealDisk::new(&config.data_dir)?,
            &name,
            &ledger.checkpoint(),
            Some(finality),
        )?;
        anyhow::Ok(id.height)
    })??;
    cluster.start(ONLY)?;
    cluster.serving(ONLY).await.map(|_| height)
}

/// The archiver must name the block, go on storing, and leave the floor alone, also after a restart.
async fn assert_alarm(cluster: &Cluster, wrong: Height, last: Place) -> Result<Alarm> {
    for _ in 0..2 {
        let archiver = Embedded::start(cluster, KEEP_NOTHING)?;
        archiver.until(|it| it.archived_height >= last.height).await?;
        let report = archiver.until_floor_says("an alarm has frozen the floor").await?;
        assert!(report.problems()[0].starts_with("ALARM") && report.executed_height.is_none());
    }
    assert!(floor(cluster).await? <= wrong, "W11: the replicas may delete the evidence");
    let block = format!("block {wrong} ");
    run(cluster, &once("--to a")).await?.assert_says(65, &block);
    run(cluster, "archive status --from a").await?.assert_says(1, &block);
    let audit = run(cluster, "audit a --json").await?.json(1)?;
    assert!(audit["error"].as_str().is_some_and(|it| it.contains(&block)), "{audit}");
    let alarm = only_alarm(cluster).await?;
    assert_eq!((alarm.kind, alarm.height), (AlarmKind::WrongResult, wrong));
    assert_eq!(alarm.blocks[0].header, bank(cluster)?.header(Some(wrong)).await?.0);
    Ok(alarm)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_verdict_is_found_from_the_genesis_and_from_the_archives_own_snapshot() -> Result<()>
{
    for has_archived_before in [false, true] {
        let cluster = Cluster::launch(spec(1)).await?;
        let places = pay(&cluster, 1..=24).await?;
        if has_archived_before {
            kestrel(&cluster, &once("--to a --snapshot-seconds 0")).await?;
        }
        let wrong = certify_a_wrong_verdict(&cluster, places[23]).await?;
        let last = pay(&cluster, 25..=90).await?[65];
        if has_archived_before {
            // It is then the oldest block that is kept, and no state on the replica leads to it.
            let next =
                kestrel(&cluster, "archive status --from a").await?["height"].as_u64().unwrap() + 1;
            let operator = cluster.client(MemberId::OPERATOR)?;
            let parent = operator.header(Some(Height(next))).await?.0.parent;
            assert_eq!(operator.set_floor(Height(next), parent).await?, Outcome::Settled);
            until_too_old(&cluster, places[23]).await?;
        }
        let alarm = assert_alarm(&cluster, wrong, last).await?;
        assert!(alarm.summary.ends_with("certified as OverBound, and this build says Duplicate"));
        let verdicts = alarm.blocks.iter().map(|it| it.decode().unwrap().executed.effects[0]);
        assert!(verdicts.eq([Effect::OverBound, Effect::Duplicate]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_verdict_is_found_again_until_the_operator_accepts_it() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let wrong = certify_a_wrong_verdict(&cluster, pay(&cluster, 1..=1).await?[0]).await?;
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    archiver.until(|it| !it.alarms.is_empty()).await?;
    let raised_at = only_alarm(&cluster).await?.raised_at;
    kestrel(&cluster, &format!("archive resolve {wrong} {FROM_ALL}")).await?;
    let again = || async { only_alarm(&cluster).await.ok().filter(|it| it.raised_at > raised_at) };
    eventually(again).await.context("the alarm is not raised again")?;
    assert!(floor(&cluster).await? <= wrong);

    kestrel(&cluster, &format!("archive resolve {wrong} --accept {FROM_ALL}")).await?;
    let last = pay(&cluster, 2..=30).await?[28];
    archiver.until(|it| it.floor > last.height && it.alarms.is_empty()).await?;
    drop(archiver);
    run(&cluster, "audit a")
        .await?
        .assert_says(1, &format!("executing block {wrong} gives another"));
    kestrel(&cluster, "audit a --from-snapshot").await.map(drop)
}

/// The program, with one byte changed in the label of the hash of a linked transfer's legs.
fn faulty_release(cluster: &Cluster) -> Result<PathBuf> {
    let (mut program, label) = (fs::read(kestrel_binary()?)?, "kestrel leg v1");
    let found = Vec::from_iter(memchr::memmem::find_iter(&program, label));
    ensure!(!found.is_empty(), "the program does not hold `{label}` in one piece");
    found.into_iter().for_each(|at| program[at + label.len() - 1] = b'2');
    fs::write(cluster.dir().join("patched"), program)?;
    // A file that this process has written may be open in another test's child, and cannot run.
    ensure!(
        Command::new("install")
            .args(["patched", "faulty"])
            .current_dir(cluster.dir())
            .status()?
            .success()
    );
    Ok(cluster.dir().join("faulty"))
}

async fn pay_linked(cluster: &Cluster) -> Result<Height> {
    let link = Operation::Linked(payment(1).payments().iter().cloned().collect());
    Ok(bank(cluster)?.submit(2, Seq(1), link).await?.place.height)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_faulty_release_hashed_is_found_after_its_rollback() -> Result<()> {
    let cluster = Cluster::init(spec(1).set("storage.snapshot_interval_blocks=500"))?;
    cluster.install(ONLY, Some(&faulty_release(&cluster)?));
    cluster.start(ONLY)?;
    cluster.ready().await?;
    let (wrong, last) = (pay_linked(&cluster).await?, pay(&cluster, 1..=1500).await?[1499]);
    let disk = RealDisk::new(cluster.data_dir(ONLY))?;
    let saved = || async { snapshot::heights(&disk).ok()?.pop().filter(|it| it.0 >= 1500) };
    eventually(saved).await.context("it saves no snapshot")?;
    cluster.terminate(ONLY).await?;
    cluster.install(ONLY, None);
    cluster.start(ONLY)?;
    assert_alarm(&cluster, wrong, last).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_faulty_archivers_alarm_ends_once_a_sound_one_has_checked_again() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let height = pay_linked(&cluster).await?;
    let mut faulty = Command::new(faulty_release(&cluster)?);
    faulty.current_dir(cluster.dir()).args(once("--to a --profile cluster.toml").split(' '));
    Ended::of(faulty).await?.assert_says(65, &format!("block {height} "));
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    archiver.until_floor_says("an alarm has frozen the floor").await?;
    assert_eq!(floor(&cluster).await?, Height(1));
    kestrel(&cluster, &format!("archive resolve {height} {FROM_ALL}")).await?;
    archiver.until(|it| it.floor > height && it.alarms.is_empty()).await?;
    kestrel(&cluster, "audit a b c d").await.map(drop)
}
