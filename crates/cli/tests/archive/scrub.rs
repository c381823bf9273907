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
    }
    Ok(())
}
