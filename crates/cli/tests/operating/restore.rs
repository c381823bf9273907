//! Restoring a backup onto the machines that it came from.

use super::*;

#[tokio::test]
async fn copying_a_restored_cluster_over_the_old_one_loses_neither_history() -> Result<()> {
    let cluster = Cluster::launch(spec(7).set("storage.snapshot_interval_blocks=20")).await?;
    let (dir, mut paid) = (cluster.dir(), pay_a_while(&cluster).await?);
    let end = kestrel_json(&dir, "backup --out backup --profile cluster.toml")?["height"].clone();
    pay_a_while(&cluster).await?;
    cluster.ids().for_each(|id| cluster.kill(id));
    let files = |id, name| fingerprints(&cluster.replica_dir(id).join(name), &["log-", "history-"]);
    let old: Vec<_> = cluster.ids().map(|id| files(id, "data")).collect::<Result<_>>()?;

    let ports = cluster.ids().map(|id| cluster.addresses(id));
    let ports =
        ports.flat_map(|at| [at.peers, at.clients, at.admin].map(|it| it.port().to_string()));
    let ports = Vec::from_iter(ports).join(",");
    kestrel_json(
        &dir,
        &format!(
            "restore backup --profile cluster.toml --dir new --ports {ports} --give-up-after {end}"
        ),
    )?;
    sh(&dir, "cp -a new/replica-* new/cluster.toml new/keys .")?;
    let mut last_words = Vec::new();
    for (id, old) in cluster.ids().zip(old) {
        refuses(&cluster, id, &[78]).await?;
        last_words.push(refuses(&cluster, id, &[78]).await?);
        sh(&cluster.replica_dir(id), "mv data data.old")?;
        assert_eq!(files(id, "data.old")?, old);
        // Its first start is interrupted, each replica's at another point.
        cluster.start(id)?;
        sleep(Duration::from_millis(5) * id.0.into()).await;
        cluster.kill(id);
    }
    assert!(last_words.iter().all(|it| it.contains("rename that whole directory")));
    cluster.start_all()?;
    sh(&dir, "cp -a new unused")?;
    kestrel_json(&dir, "bootstrap --dir new")?;
    cluster.open().await?;
    paid += pay_a_while(&cluster).await?;
    assert_nothing_lost(&cluster, paid).await?;

    // A deployment script may well copy them again.
    cluster.ids().for_each(|id| cluster.kill(id));
    sh(&dir, "cp -a unused/replica-* .")?;
    cluster.start_all()?;
    cluster.open().await?;
    assert_nothing_lost(&cluster, paid).await
}
