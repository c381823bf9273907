//! Copies that decay or go missing.

use super::*;

fn contents(dir: &Path) -> Result<Vec<Vec<u8>>> {
    files(dir).iter().map(|it| Ok(fs::read(it)?)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_sound_copy_of_each_object_repairs_the_other_three() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    for amount in 1..=3 {
        pay(&cluster, amount..=amount).await?;
        kestrel(&cluster, &once("--to a --to b --to c --to d --snapshot-seconds 0")).await?;
    }
    let sound = contents(&cluster.dir().join("a"))?;
    for (copy, name) in COPIES.iter().enumerate() {
        for (nth, path) in files(&cluster.dir().join(name)).iter().enumerate() {
            match (nth + copy) % 4 {
                0 => damage(path)?,
                1 => fs::remove_file(path)?,
                2 => fs::write(path, "")?,
                _ => {}
            }
        }
    }
    kestrel(&cluster, "audit a b c d").await?;
    let scrub = format!("archive scrub {FROM_ALL}");
    assert_eq!(kestrel(&cluster, &scrub).await?["repaired"], 3 * sound.len());
    for name in COPIES {
        assert!(contents(&cluster.dir().join(name))? == sound);
        damage(&files(&cluster.dir().join(name).join("blocks"))[1])?;
    }
    run(&cluster, &scrub).await?.assert_says(1, "every copy of the archive has lost blocks");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_lost_everywhere_is_fetched_again_above_the_floor_and_is_an_alarm_below()
-> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    let mut places = Vec::new();
    for amount in 1..=4 {
        places.extend(pay(&cluster, amount..=amount).await?);
        kestrel(&cluster, &once("--to a --to b --to c --to d --snapshot-seconds 0")).await?;
    }
    let packs = COPIES.map(|name| files(&cluster.dir().join(name).join("blocks")));
    for packs in &packs {
        damage(&packs[1])?;
        fs::remove_file(&packs[2])?;
    }
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    archiver.until(|it| it.floor > places[3].height).await?;
    until_too_old(&cluster, places[3]).await?;
    assert_holds(&cluster, &COPIES, 4).await?;

    packs.iter().try_for_each(|packs| fs::remove_file(&packs[0]))?;
    let report = archiver.until_floor_says("an alarm has frozen the floor").await?;
    assert!(report.alarms[0].contains("has lost blocks 1 to"), "{report:?}");
    kestrel(&cluster, &format!("archive resolve 1 --accept {FROM_ALL}")).await?;
    let later = pay(&cluster, 5..=5).await?[0];
    archiver.until(|it| it.floor > later.height && it.alarms.is_empty()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_lost_everywhere_gives_way_to_the_one_before() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    for (amount, words, code) in [(1, "archive scrub --from a".into(), 1), (2, once("--to a"), 65)]
    {
        pay(&cluster, amount..=amount).await?;
        kestrel(&cluster, &once("--to a --snapshot-seconds 0")).await?;
        damage(files(&cluster.dir().join("a/state")).last().context("it has no snapshot")?)?;
        run(&cluster, &words).await?.assert_says(code, "has lost the snapshot");
        assert_holds(&cluster, &["a"], amount as i64).await?;
        kestrel(&cluster, &format!("restore a --dir new-{amount}")).await?;
        run(&cluster, &words).await?.assert_says(code, "has lost the snapshot");
        let height = super::alarms::only_alarm(&cluster).await?.height;
        kestrel(&cluster, &format!("archive resolve {height} --accept --from a")).await?;
    }
    Ok(())
}

/// Thirty payments. The first three each have a pack of their own, and only the archive still holds them.
async fn with_the_only_copies() -> Result<Cluster> {
    let cluster = Cluster::launch(spec(1)).await?;
    for amount in 1..=3 {
        pay(&cluster, amount..=amount).await?;
        kestrel(&cluster, &once("--to a --to b --to c --to d --snapshot-seconds 0")).await?;
    }
    let last = pay(&cluster, 4..=30).await?[26];
    kestrel(&cluster, &once("--to a --to b --to c --to d")).await?;
    kestrel(&cluster, &giving_up_below(last.height)).await?;
    let operator = cluster.client(MemberId::OPERATOR)?;
    let gone = || async {
        operator.export_history(Height(1), Height(15)).await.ok().filter(Vec::is_empty)
    };
    eventually(gone).await.context("the replica still has them")?;
    Ok(cluster)
}

fn replace_device(cluster: &Cluster, name: &str) -> Result<()> {
    let device = cluster.dir().join(name);
    fs::rename(&device, device.with_extension("old"))?;
    Ok(fs::create_dir_all(device)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_that_are_replaced_between_single_runs_lose_nothing() -> Result<()> {
    let cluster = with_the_only_copies().await?;
    for name in COPIES {
        replace_device(&cluster, name)?;
        kestrel(&cluster, &once("--to a --to b --to c --to d")).await?;
    }
    assert_holds(&cluster, &COPIES, 30).await
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_that_are_replaced_whenever_the_archiver_is_well_again_lose_nothing() -> Result<()>
{
    let cluster = with_the_only_copies().await?;
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    let mut report = archiver.until(|it| it.problems().is_empty()).await?;
    for (name, amount) in COPIES.into_iter().zip(31..) {
        replace_device(&cluster, name)?;
        let height = pay(&cluster, amount..=amount).await?[0].height;
        let has_noticed = |it: &Report| it.floor > height && it.repaired > report.repaired;
        report = archiver.until(|it| has_noticed(it) && it.problems().is_empty()).await?;
    }
    drop(archiver);
    assert_holds(&cluster, &COPIES, 34).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_that_grows_after_it_was_accepted_is_a_new_alarm() -> Result<()> {
    let cluster = with_the_only_copies().await?;
    for pack in &files(&cluster.dir().join("a/blocks"))[..2] {
        fs::remove_file(pack)?;
        run(&cluster, &once("--to a")).await?.assert_says(65, "has lost blocks 1 to");
        kestrel(&cluster, "archive resolve 1 --accept --from a").await?;
        kestrel(&cluster, &once("--to a")).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_archiver_goes_on_above_lost_blocks() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    for amount in 1..=3 {
        pay(&cluster, amount..=amount).await?;
        kestrel(&cluster, &once("--to a")).await?;
    }
    // The replica still has these blocks.
    let packs = || files(&cluster.dir().join("a/blocks"));
    damage(&packs().pop().context("it has no pack")?)?;
    let places = pay(&cluster, 4..=60).await?;
    kestrel(&cluster, &once("--to a")).await?;
    assert_holds(&cluster, &["a"], 60).await?;

    kestrel(&cluster, &giving_up_below(places[56].height)).await?;
    let operator = cluster.client(MemberId::OPERATOR)?;
    let gone = || async {
        operator.export_history(Height(1), places[0].height).await.ok().filter(Vec::is_empty)
    };
    eventually(gone).await.context("the replica still has them")?;
    damage(&packs()[1])?;
    run(&cluster, &once("--to a")).await?.assert_says(65, "has lost blocks");
    let height = super::alarms::only_alarm(&cluster).await?.height;
    kestrel(&cluster, &format!("archive resolve {height} --accept --from a")).await?;
    kestrel(&cluster, &once("--to a")).await?;
    let [from, to] = [0, 1].map(|nth| places[nth].height);
    let period = format!("--from a --from-height {from} --to-height {to}");
    assert_eq!(changes(&cluster, &period).await?, [4, 5]);
    kestrel(&cluster, "restore a --dir new").await.map(drop)
}
