//! Audits, restores and statements from an archive, and filling a replica from it.

use super::*;

/// An archive in `a` with three packs of 20 payments, and a snapshot before and after each.
async fn three_spans() -> Result<(Cluster, Vec<Place>)> {
    let (cluster, mut places) = (Cluster::launch(spec(3)).await?, Vec::new());
    for first in [1, 21, 41] {
        places.extend(pay(&cluster, first..=first + 19).await?);
        kestrel(&cluster, &once("--to a --snapshot-seconds 0 --flush-ms 60000")).await?;
    }
    Ok((cluster, places))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_agrees_with_a_backups_and_notices_each_damaged_or_missing_object() -> Result<()> {
    let (cluster, _) = three_spans().await?;
    let status = kestrel(&cluster, "archive status --from a").await?;
    assert_eq!(status["snapshots"].as_array().map(Vec::len), Some(4));
    let audit = kestrel(&cluster, "audit a --jobs 3").await?;
    // The archiver's mark is a request too.
    assert_eq!((&audit["executed_after"], &audit["requests"]), (&json!(0), &json!(61)));
    assert_eq!(audit, kestrel(&cluster, "audit a --jobs 1").await?);
    assert_eq!(audit["state"], kestrel(&cluster, "audit a --from-snapshot").await?["state"]);
    let height = Height(audit["height"].as_u64().context("it has no height")?);
    assert_eq!(audit["state"], bank(&cluster)?.header(Some(height)).await?.0.state.to_string());
    let middle = &status["snapshots"][2];
    let part =
        kestrel(&cluster, &format!("audit a --from-height {middle} --to-height {middle}")).await?;
    assert_eq!((&part["requests"], &part["height"]), (&json!(20), middle));

    let in_archive = |dir| files(&cluster.dir().join("a").join(dir));
    for path in ["blocks", "snapshots", "state"].into_iter().flat_map(in_archive) {
        damage(&path)?;
        run(&cluster, "audit a").await?.assert_says(1, "is damaged or missing");
        damage(&path)?;
    }
    for path in in_archive("blocks") {
        let aside = cluster.dir().join("aside");
        fs::rename(&path, &aside)?;
        for words in ["audit a", "restore a --dir new", "archive statement 20 --from a"] {
            run(&cluster, words).await?.assert_says(1, "block");
        }
        fs::rename(aside, path)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_with_a_gap_above_its_last_snapshot_does_not_pass_for_a_shorter_one()
-> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    for amount in 1..=3 {
        pay(&cluster, amount..=amount).await?;
        kestrel(&cluster, &once("--to a")).await?;
    }
    fs::remove_file(&files(&cluster.dir().join("a/blocks"))[1])?;
    for words in ["audit a", "restore a --dir new"] {
        run(&cluster, words).await?.assert_says(1, "the archive has lost blocks");
    }
    kestrel(&cluster, &once("--to a")).await?;
    assert_holds(&cluster, &["a"], 3).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_or_a_receipt_is_the_clusters_own_or_is_refused() -> Result<()> {
    let (cluster, places) = three_spans().await?;
    let time = async |nth: usize| {
        let time = bank(&cluster)?.header(Some(places[nth].height)).await?.0.time;
        anyhow::Ok(jiff::Timestamp::from_microsecond(time.0 as i64)?)
    };
    for period in [
        format!("--from-height {} --to-height {}", places[5].height, places[45].height),
        format!("--from-height {0} --to-height {0}", places[20].height),
        format!("--since {} --until {}", time(10).await?, time(30).await?),
        format!("--since 2020-01-01T00:00:00Z --until {}", time(0).await?),
        format!("--from-height {}", places[59].height.next()),
    ] {
        for account in [10, 20, 30] {
            let live = kestrel(&cluster, &format!("statement {account} {period}")).await?;
            let old = kestrel(&cluster, &format!("archive statement {account} {period} --from a"))
                .await?;
            for field in ["currency", "opening_balance", "entries", "closing_balance"] {
                assert!(
                    old[field] == live[field] && !old[field].is_null(),
                    "{period}\n{old}\n{live}"
                );
            }
        }
    }
    let place = format!("{}:0", places[33].height);
    let receipt = kestrel(&cluster, &format!("archive receipt {place} --from a")).await?;
    fs::write(cluster.dir().join("receipt.json"), receipt.to_string())?;
    run(&cluster, "verify receipt.json").await?.assert_says(0, "34 ");
    run(&cluster, "archive statement 20 --from a").await?.assert_says(0, ",1830");
    for (words, why) in [
        ("statement 20 --until 2100-01-01T00:00:00Z", "the period may end later"),
        ("statement 20 --to-height 100000", "the period may end later"),
        ("statement 20 --since 2100-01-01T00:00:00Z", "begins after"),
        ("statement 99", "there was no account 99"),
        ("receipt 100000:0", "does not hold block 100000"),
        (&format!("receipt {place}7"), "holds only 1 requests"),
    ] {
        run(&cluster, &format!("archive {words} --from a")).await?.assert_says(1, why);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_restored_from_its_archive_and_gets_a_new_one() -> Result<()> {
    let (old, places) = three_spans().await?;
    let genesis = Genesis::Backup(vec![old.dir().join("a")], old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(3) }).await?;
    assert_eq!(pay(&new, 1..=60).await?, places, "a retry gets its first outcome");
    pay(&new, 61..=61).await?;
    assert_eq!(balance(&new).await?, FUNDS - (1..=61).sum::<i64>());
    let to_old = once(&format!("--to {}", old.dir().join("a").display()));
    run(&new, &to_old).await?.assert_says(78, "so does one that was restored");
    kestrel(&new, &once("--to a")).await?;
    kestrel(&new, &format!("archive receipt {}:0 --from a", places[0].height)).await?;
    assert_eq!(changes(&new, &format!("--from a --to-height {}", places[1].height)).await?, [1, 2]);
    assert_holds(&new, &["a"], 61).await
}

#[tokio::test(flavor = "multi_thread")]
async fn history_that_every_replica_has_lost_is_filled_from_the_archive() -> Result<()> {
    let (cluster, places) = three_spans().await?;
    for id in cluster.ids() {
        let disk = RealDisk::new(cluster.data_dir(id))?;
        let saved = || async { snapshot::heights(&disk).ok()?.pop().filter(|it| it.0 >= 60) };
        eventually(saved).await.context("it saves no snapshot")?;
    }
    let fill = "archive fill --config replica-0/replica.toml --from a";
    run(&cluster, fill).await?.assert_says(1, "a running replica is using");
    cluster.ids().for_each(|id| cluster.kill(id));
    let is_segment = |it: &PathBuf| {
        it.file_name().is_some_and(|it| it.to_string_lossy().starts_with("history-0"))
    };
    cluster
        .ids()
        .flat_map(|id| files(&cluster.data_dir(id)))
        .filter(is_segment)
        .try_for_each(fs::remove_file)?;

    assert!(kestrel(&cluster, fill).await?["filled_blocks"].as_u64() >= Some(60));
    assert_eq!(kestrel(&cluster, fill).await?, json!({ "filled_blocks": 0, "missing_blocks": 0 }));
    cluster.start_all()?;
    cluster.whole().await?;
    for id in cluster.ids() {
        assert_eq!(bank(&cluster)?.pinned(id).receipt(places[0]).await?.0.code(), "settled");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_time_in_a_packs_name_does_not_shorten_a_statement() -> Result<()> {
    let (cluster, places) = three_spans().await?;
    let time = bank(&cluster)?.header(Some(places[25].height)).await?.0.time;
    let period = format!("--from a --since {}", jiff::Timestamp::from_microsecond(time.0 as i64)?);
    assert_eq!(changes(&cluster, &period).await?, Vec::from_iter(26..=60));
    let pack = &files(&cluster.dir().join("a/blocks"))[1];
    let name = pack.file_name().context("it has no name")?.to_string_lossy();
    let mut fields = Vec::from_iter(name.split('-'));
    fields[3] = "1";
    fs::rename(pack, pack.with_file_name(fields.join("-")))?;
    run(&cluster, &format!("archive statement 20 {period}")).await?.assert_says(1, "do not agree");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_compares_the_archives_end_with_what_else_is_known() -> Result<()> {
    let cluster = Cluster::launch(spec(1)).await?;
    pay(&cluster, 1..=1).await?;
    kestrel(&cluster, &once("--to a")).await?;
    let end = kestrel(&cluster, "archive status --from a").await?["height"].clone();
    pay(&cluster, 2..=2).await?;
    kestrel(&cluster, &once("--to b")).await?;
    let short = format!("restore a --dir new --ends-at {end}");
    for place in ["data holds later", "/b holds later", "replica 0 holds later"] {
        run(&cluster, &short).await?.assert_says(1, place);
    }
    run(&cluster, "restore a --dir new --ends-at 9999").await?.assert_says(1, "names block 9999");
    run(&cluster, "restore b --dir whole").await?.assert_says(1, "--ends-at does not give");
    assert_eq!(restore(&cluster, "b", "--dir whole").await?["gave_up"], json!([]));
    let restored = kestrel(&cluster, &format!("{short} --give-up-after {end}")).await?;
    assert_eq!(restored["gave_up"].as_array().map(Vec::len), Some(3));
    Ok(())
}
