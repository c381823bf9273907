//! What lets the floor rise, and what holds it.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn what_the_replicas_call_too_old_is_in_every_copy_although_two_archivers_race() -> Result<()>
{
    let cluster = Cluster::launch(spec(3)).await?;
    let archivers =
        [Embedded::start(&cluster, KEEP_NOTHING)?, Embedded::start(&cluster, KEEP_NOTHING)?];
    let last = pay(&cluster, 1..=60).await?[59];
    archivers[0].until(|it| it.floor > last.height).await?;
    until_too_old(&cluster, last).await?;
    drop(archivers);
    assert_holds(&cluster, &COPIES, 60).await?;

    // A restore knows of the floor only once the block that raised it is archived.
    let raised_by = bank(&cluster)?.header(None).await?.0.height;
    Embedded::start(&cluster, KEEP_NOTHING)?.until(|it| it.archived_height >= raised_by).await?;
    assert_holds(&cluster, &COPIES, 60).await?;

    let rebuilt = ReplicaId(2);
    cluster.wipe(rebuilt)?;
    cluster.start(rebuilt)?;
    cluster.whole().await?;
    cluster.terminate(rebuilt).await?;
    let filled = kestrel(&cluster, "archive fill --config replica-2/replica.toml --from a").await?;
    assert_eq!(filled["filled_blocks"], 0, "nothing below the floor is filled");

    // A restore begins at the floor, unless it is told otherwise. Either way it repeats no payment.
    let genesis = Genesis::Backup(vec![cluster.dir().join("d")], cluster.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(3) }).await?;
    assert_eq!(bank(&new)?.submit(1, Seq(1), payment(1)).await, Err(Error::TooOld));
    assert_eq!(balance(&new).await?, FUNDS - (1..=60).sum::<i64>());
    new.whole().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_device_holds_the_floor_until_its_replacement_is_filled() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let (archiver, device) = (Embedded::start(&cluster, KEEP_NOTHING)?, cluster.dir().join("a"));
    let early = pay(&cluster, 1..=10).await?[9];
    archiver.until(|it| it.floor > early.height).await?;
    // The archiver creates a missing directory again, so a file takes its place in one step.
    let dead = cluster.dir().join("dead");
    fs::write(&dead, "")?;
    let (cwd, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(cwd, &dead, cwd, &device, swap)?;

    let late = pay(&cluster, 11..=20).await?;
    archiver
        .until(|it| it.archived_height >= late[9].height && it.failing_copies.len() == 1)
        .await?;
    archiver.until_floor_says("and it has 3").await?;
    assert!(floor(&cluster).await? <= late[0].height);

    fs::remove_file(&device)?;
    archiver.until(|it| it.floor > late[9].height && it.problems().is_empty()).await?;
    let is_filled =
        || async { kestrel(&cluster, "audit a").await.ok().filter(|it| it["executed_after"] == 0) };
    eventually(is_filled).await.context("the new device is not filled")?;
    drop(archiver);
    assert_holds(&cluster, &["a"], 20).await
}

#[tokio::test(flavor = "multi_thread")]
async fn age_frees_only_the_blocks_that_are_that_old() -> Result<()> {
    let (cluster, age) = (Cluster::launch(spec(1)).await?, Duration::from_secs(2));
    let archiver = Embedded::start(&cluster, Retention { age: Some(age), bytes: None })?;
    let (bank, height) = (bank(&cluster)?, pay(&cluster, 1..=1).await?[0].height);
    let paid_at = bank.header(Some(height)).await?.0.time;
    // Each look at the floor adds a block, and so moves the ledger's date on.
    let has_passed = || async { floor(&cluster).await.ok().filter(|it| *it > height) };
    eventually(has_passed).await.context("the floor never rises")?;
    assert!(archiver.archiver.report().archived_time_us.0 >= paid_at.0 + age.as_micros() as u64);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_replicas_setting_for_size_keeps_at_least_that_much() -> Result<()> {
    let cluster = Cluster::launch(spec(1).set("storage.retention_mib=1")).await?;
    let (archiver, bank) = (Embedded::start(&cluster, Retention::default())?, bank(&cluster)?);
    let reference = Some("x".repeat(64).into());
    let large = Operation::Transfer(Transfer {
        reference,
        ..Transfer::new(PAYER, AccountId(20), Amount(1))
    });
    // A thousand of these take between 70 and 100 KB.
    let mut heights = Vec::new();
    for thousand in 0..25u64 {
        let send = |nth: u64| bank.submit(1, Seq(thousand * 1000 + nth), large.clone());
        let height =
            futures_util::future::try_join_all((1..=1000).map(send)).await?[999].place.height;
        archiver.until(|it| it.archived_height >= height).await?;
        heights.push(height);
    }
    archiver.until(|it| it.floor > heights[7]).await?;
    drop(archiver);
    assert!(floor(&cluster).await? <= heights[14]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_begins_late_says_so_and_one_that_the_floor_has_passed_stops() -> Result<()>
{
    let cluster = Cluster::launch(spec(1)).await?;
    kestrel(&cluster, &once("--to overtaken")).await?;
    let gone = pay(&cluster, 1..=50).await?[49];
    Embedded::start(&cluster, KEEP_NOTHING)?.until(|it| it.floor > gone.height).await?;
    until_too_old(&cluster, gone).await?;
    run(&cluster, "archive --to overtaken").await?.assert_says(78, "the replicas no longer keep");

    let (first, disk) = (floor(&cluster).await?, RealDisk::new(cluster.data_dir(ReplicaId(0)))?);
    pay(&cluster, 51..=80).await?;
    let saved = || async { snapshot::heights(&disk).ok()?.pop().filter(|it| *it > first) };
    eventually(saved).await.context("it saves no snapshot")?;
    kestrel(&cluster, &once("--to late")).await?;
    assert_eq!(kestrel(&cluster, "audit late").await?["first_height"], first.0);
    assert_eq!(changes(&cluster, "--from late").await?, Vec::from_iter(51..=80));
    for start in ["--from-height 1", "--since 2020-01-01T00:00:00Z"] {
        let ended = run(&cluster, &format!("archive statement 20 --from late {start}")).await?;
        ended.assert_says(1, "the period may begin earlier");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_still_rises_after_the_operator_has_retired_its_old_clients() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    kestrel(&cluster, "member retire-clients 0 --first 1000 --last 999999999999").await?;
    let early = pay(&cluster, 1..=2).await?[1].height;
    kestrel(&cluster, &once("--to a")).await?;
    kestrel(&cluster, &giving_up_below(early)).await?;
    assert_eq!(floor(&cluster).await?, early);
    let late = pay(&cluster, 3..=3).await?[0];
    Embedded::start(&cluster, KEEP_NOTHING)?.until(|it| it.floor > late.height).await?;
    until_too_old(&cluster, late).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_holds_the_history_that_restore_names_although_the_floor_had_passed_it()
-> Result<()> {
    let old = Cluster::launch(spec(1)).await?;
    let places = pay(&old, 1..=50).await?;
    kestrel(&old, "backup --out whole").await?;
    kestrel(&old, &once("--to a")).await?;
    let raised = places[49].height;
    kestrel(&old, &giving_up_below(raised)).await?;
    until_too_old(&old, places[0]).await?;
    kestrel(&old, "backup --after whole --out increment").await?;
    kestrel(&old, &once("--to a")).await?;

    for (dir, options, first) in [("recent", "", raised), ("all", " --from-height 1", Height(1))] {
        let summary = kestrel(&old, &format!("restore a --dir {dir}{options}")).await?;
        let home = RealDisk::new(old.dir().join(dir).join("replica-0"))?;
        let (ledger, _) =
            kestrel_node::load_snapshot(&home, "genesis.snapshot", Default::default())?;
        assert_eq!(summary["first_height"], first.0);
        assert_eq!(ledger.final_state().globals().floor, first);
    }

    let backups = vec![old.dir().join("whole"), old.dir().join("increment")];
    let genesis = Genesis::Backup(backups, old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(3) }).await?;
    assert_eq!(pay(&new, 1..=51).await?[..50], places, "a retry gets its first outcome");
    kestrel(&new, &once("--to a")).await?;
    assert_holds(&new, &["a"], 51).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_archiver_goes_on_after_another_has_raised_the_floor_past_it() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let paused = spawn(command(&cluster, "archive --to a --flush-ms 20")?)?;
    let pid = paused.id().and_then(|it| Pid::from_raw(it as i32)).context("it has ended")?;
    archived(&cluster, pay(&cluster, 1..=1).await?[0].height).await?;
    kill_process(pid, Signal::STOP)?;
    let last = pay(&cluster, 2..=80).await?[78];
    Embedded::start(&cluster, KEEP_NOTHING)?.until(|it| it.floor > last.height).await?;
    until_too_old(&cluster, last).await?;
    kill_process(pid, Signal::CONT)?;
    archived(&cluster, pay(&cluster, 81..=81).await?[0].height).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_is_raised_by_hand_only_over_blocks_that_are_kept_or_given_up() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let early = pay(&cluster, 1..=3).await?;
    kestrel(&cluster, "backup --out backup").await?;
    kestrel(&cluster, &once("--to a")).await?;
    let late = pay(&cluster, 4..=6).await?[2].height;
    for (source, kept) in [("backup", early[1].height), ("a", early[2].height)] {
        let raise = |to| format!("floor raise --to {to} --kept-in {source}");
        run(&cluster, &raise(late)).await?.assert_says(1, "lacks block");
        assert!(floor(&cluster).await? < kept);
        kestrel(&cluster, &raise(kept)).await?;
        assert_eq!(floor(&cluster).await?, kept);
    }

    // The command names the blocks that the backup lacks, and takes no range that leaves one of them out.
    let first =
        Height(kestrel(&cluster, "audit backup").await?["height"].as_u64().context("no height")?)
            .next();
    let raise = |first: Height, last: Height| {
        format!("floor raise --to {late} --kept-in backup --give-up {first}-{last}")
    };
    let (last, lacking) = (late.previous(), |it| format!("add --give-up {it}-{it} to lose"));
    run(&cluster, &raise(first.next(), last)).await?.assert_says(1, &lacking(first));
    run(&cluster, &raise(first, last.previous())).await?.assert_says(1, &lacking(last));
    run(&cluster, &raise(first, late)).await?.assert_says(1, "deletes only the blocks below it");
    assert_eq!(floor(&cluster).await?, early[2].height);
    kestrel(&cluster, &raise(first, last)).await?;
    assert_eq!(floor(&cluster).await?, late);
    Ok(())
}
