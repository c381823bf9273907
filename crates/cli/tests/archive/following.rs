//! The archiver as a process: crashes, a second archiver, failover, and what it shows the operator.

use kestrel_lab::cluster::Ports;

use super::*;

const FOLLOW: &str = "archive --to a --flush-ms 20 --snapshot-seconds 0";

#[tokio::test(flavor = "multi_thread")]
async fn directories_on_one_device_are_a_backup_and_free_nothing() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    pay(&cluster, 1..=30).await?;
    run(&cluster, &once("--to a")).await?.assert_says(0, "is a backup, and frees nothing");
    for copies in ["--to a", "--to a --to b --to c --to d"] {
        let ended = run(&cluster, &once(&format!("--keep-days 0 {copies}"))).await?;
        ended.assert_says(1, "The floor cannot rise: this archive is a backup");
    }
    assert_eq!(floor(&cluster).await?, Height(1));
    assert_holds(&cluster, &["a"], 30).await
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clusters_archive_is_refused_and_left_alone() -> Result<()> {
    let (own, other) = (Cluster::launch(spec(1)).await?, Cluster::launch(spec(1)).await?);
    kestrel(&other, &once("--to a")).await?;
    let foreign = other.dir().join("a");
    let (before, path) = (files(&foreign), foreign.display());
    run(&own, &format!("archive --to a --to {path}")).await?.assert_says(78, "is of cluster");
    run(&own, &format!("audit {path}")).await?.assert_says(1, "is of cluster");
    assert!(files(&foreign) == before && files(&own.dir().join("a")).is_empty());
    run(&own, "archive --to a --key absent").await?.assert_says(78, "no key");
    run(&own, "archive status --from keys").await?.assert_says(1, "there is no archive in keys");
    Ok(())
}

/// The power is cut at ever later moments, and takes all that was not synced.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn power_cuts_under_load_lose_nothing_that_was_reported() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let disk = RealDisk::new(cluster.dir().join("a"))?.path().to_owned();
    let machine = kestrel_lab::cluster::Machine::new(cluster.dir().join("machine"), disk)?;
    let on_machine = |words: &str| {
        let mut command = command(&cluster, words)?;
        machine.plug_in(&mut command).map(|()| command)
    };
    let mut paid = 0;
    for round in 0..30 {
        let (mut archiver, begun) = (spawn(on_machine(FOLLOW)?)?, std::time::Instant::now());
        while begun.elapsed() < Duration::from_millis(round * round) {
            paid += 1;
            pay(&cluster, paid..=paid).await?;
        }
        archiver.kill().await?;
        machine.cut_power(|_| 0)?;
    }
    let report = Ended::of(on_machine(&once("--to a --json"))?).await?.json(0)?;
    machine.cut_power(|_| 0)?;
    assert_eq!(kestrel(&cluster, "audit a").await?["height"], report["archived_height"]);
    assert_holds(&cluster, &["a"], paid as i64).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_archivers_share_an_archive_and_outlive_each_replica() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let _first = spawn(command(&cluster, FOLLOW)?)?;
    let _second = spawn(command(&cluster, "archive --to a --flush-ms 330")?)?;
    for (id, first) in cluster.ids().zip([1, 41, 81]) {
        cluster.kill(id);
        archived(&cluster, pay(&cluster, first..=first + 39).await?[39].height).await?;
        cluster.start(id)?;
        cluster.whole().await?;
    }
    assert_holds(&cluster, &["a"], 120).await
}

#[tokio::test(flavor = "multi_thread")]
async fn it_has_the_metrics_of_its_alerts_and_status_says_when_it_is_dead() -> Result<()> {
    let (cluster, ports) = (Cluster::launch(spec(1)).await?, Ports::claim()?);
    let address = ports.addresses(ReplicaId(0)).admin;
    let mut archiver = spawn(command(&cluster, &format!("{FOLLOW} --admin {address}"))?)?;
    let (height, words) =
        (pay(&cluster, 1..=1).await?[0].height, format!("status --dir . --archiver {address}"));
    let is_well = |it: &Value| it["executed_height"].as_u64() >= Some(height.0);
    let well =
        || async { kestrel(&cluster, &words).await.ok().filter(|it| is_well(&it["archiver"])) };
    assert_eq!(eventually(well).await.context("it never catches up")?["health"], "healthy");

    // Following an idle ledger must not make it grow. The ledger itself adds a block each minute.
    let height = async || anyhow::Ok(cluster.serving(ReplicaId(0)).await?.replica.final_height());
    let before = height().await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(height().await?.above(before) <= 1);

    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let metrics =
        agent.get(format!("http://{address}/metrics")).call()?.body_mut().read_to_string()?;
    assert!(metrics.contains("kestrel_archive_executing 1\n") && metrics.contains("_alarms 0\n"));
    let words_of = |text: &'static str| text.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words_of(include_str!("../../../../deploy/alerts.yml"))
        .filter(|it| it.starts_with("kestrel_archive_"))
    {
        assert!(metrics.contains(&format!("\n{name} ")), "{name} is not exported");
    }
    for line in
        metrics.lines().filter_map(|it| it.strip_prefix("kestrel_archive_")?.split(' ').next())
    {
        assert!(
            include_str!("../../../../docs/archive.md").contains(&format!("`{line}`")),
            "{line}"
        );
    }

    archiver.kill().await?;
    run(&cluster, &words).await?.assert_says(0, "No archiver answers");
    assert_eq!(kestrel(&cluster, &words).await?["health"], "degraded");
    Ok(())
}
