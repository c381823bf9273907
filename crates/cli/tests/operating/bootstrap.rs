//! A cluster comes into being once.

use std::time::Instant;

use kestrel_api::pb::BootstrapRequest;
use kestrel_client::bootstrap_replica;

use super::*;

/// What `kestrel status` says, and what each replica does.
const IS_LOST: [&str; 2] = ["It refuses to serve", "a majority of the disks are empty"];
const IS_NEW: [&str; 2] = ["It is new", "the cluster is new, and awaits `kestrel bootstrap`"];

/// How long a replica may take to hear from its peers what `kestrel status` has heard from them.
const TIME_TO_HEAR: Duration = Duration::from_secs(10);
/// How many times in a row it must then give its reason, so that one that comes and goes does not pass.
const LOOKS_IN_A_ROW: u32 = 5;

/// A cluster of three that runs, and has not been bootstrapped.
fn start_new() -> Result<Cluster> {
    let cluster = Cluster::init(spec(3))?;
    cluster.start_all()?;
    Ok(cluster)
}

/// Asserts that `kestrel bootstrap` fails with these words.
fn assert_refused(cluster: &Cluster, options: &str, words: &str) -> Result<()> {
    let output = kestrel(&cluster.dir(), &format!("bootstrap --dir .{options}"))?;
    assert!(!output.status.success() && text(&output).contains(words), "{}", text(&output));
    Ok(())
}

/// Asserts that these replicas refuse to serve, and say why wherever an operator would look.
async fn assert_stalled(cluster: &Cluster, ids: &[ReplicaId], words: [&str; 2]) -> Result<()> {
    let [summary, reason] = words;
    assert_eq!(status_says(cluster, summary).await, Some(1));
    for &id in ids {
        let (began, mut in_a_row) = (Instant::now(), 0);
        while in_a_row < LOOKS_IN_A_ROW {
            let (code, why) = cluster.admin_get(id, "/readyz").await?;
            // A replica counts only the lost disks of the peers that it hears from just now.
            let hears_too_few = words == IS_LOST && why == "not yet trusted\n";
            assert!(code == 503 && (why.contains(reason) || hears_too_few), "{code} {why}");
            if !hears_too_few && cluster.log(id).contains(reason) {
                in_a_row += 1;
            } else {
                assert!(began.elapsed() < TIME_TO_HEAR, "{why}{}", cluster.log(id));
                in_a_row = 0;
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// Does to these replicas what the message about a divergence advises for one.
fn set_disks_aside(cluster: &Cluster, ids: &[ReplicaId]) -> Result<()> {
    for &id in ids {
        cluster.kill(id);
        fs::rename(cluster.data_dir(id), cluster.replica_dir(id).join("data.aside"))?;
    }
    Ok(())
}

/// Reads the files that a bootstrap uses up, and returns what puts them back.
fn keep_copies(files: Vec<PathBuf>) -> Result<impl Fn() -> Result<()>> {
    let contents: Vec<_> = files.iter().map(fs::read).collect::<Result<_, _>>()?;
    Ok(move || Ok(files.iter().zip(&contents).try_for_each(|(path, it)| fs::write(path, it))?))
}

#[tokio::test]
async fn a_new_cluster_waits_for_its_bootstrap_and_only_the_key_gives_it() -> Result<()> {
    let cluster = start_new()?;
    let all = Vec::from_iter(cluster.ids());
    assert_eq!(status_says(&cluster, "run `kestrel bootstrap --dir DIR` once").await, Some(1));
    for &id in &all {
        cluster.status_until(id, |_| true).await?;
        let disk = fs::read_to_string(cluster.data_dir(id).join("disk-id"))?;
        let request = BootstrapRequest { key: "a guess".into(), disk };
        let refused = bootstrap_replica(cluster.profile(), None, id, request).await.unwrap_err();
        assert_eq!(refused.code(), tonic::Code::Unauthenticated);
    }
    assert_stalled(&cluster, &all, IS_NEW).await?;
    assert!(!cluster.logs().contains("lost"), "{}", cluster.logs());

    assert_eq!(kestrel_json(&cluster.dir(), "bootstrap --dir .")?["bootstrapped"], true);
    pay_a_while(&cluster).await?;
    assert_refused(&cluster, "", "bootstrapped already")
}

#[tokio::test]
async fn a_majority_of_empty_disks_refuses_to_serve_until_the_real_ones_are_back() -> Result<()> {
    for emptied in [3, 2] {
        let cluster = launch(3).await?;
        let paid = pay_a_while(&cluster).await?;
        let emptied = Vec::from_iter(cluster.ids().take(emptied));
        set_disks_aside(&cluster, &emptied)?;
        cluster.start_all()?;
        assert_refused(&cluster, "", "bootstrapped already")?;
        assert_stalled(&cluster, &emptied, IS_LOST).await?;

        for &id in &emptied {
            cluster.wipe(id)?;
            fs::rename(cluster.replica_dir(id).join("data.aside"), cluster.data_dir(id))?;
        }
        cluster.start_all()?;
        assert_eq!(received(&cluster, emptied[0]).await?, paid);
    }
    Ok(())
}

/// A deployment script may run on a fresh copy of what `init` wrote.
#[tokio::test]
async fn replicas_that_have_served_refuse_a_copy_of_the_key() -> Result<()> {
    let cluster = start_new()?;
    let all = Vec::from_iter(cluster.ids());
    let key = fs::read(cluster.dir().join("bootstrap.key"))?;
    // Elsewhere, so that the command cannot delete the replicas' own files for them.
    let copy = cluster.dir().join("copy");
    let fresh_copy = || {
        _ = fs::remove_dir_all(&copy);
        fs::create_dir(&copy)?;
        fs::copy(cluster.dir().join("cluster.toml"), copy.join("cluster.toml"))?;
        fs::write(copy.join("bootstrap.key"), &key)
    };
    fresh_copy()?;
    kestrel_json(&copy, "bootstrap --dir .")?;
    let has_hash = |id: &ReplicaId| cluster.replica_dir(*id).join("bootstrap.hash").exists();
    eventually(|| async { (!all.iter().any(has_hash)).then_some(()) }).await.expect("deleted");

    set_disks_aside(&cluster, &all)?;
    cluster.start_all()?;
    fresh_copy()?;
    let again = kestrel(&copy, "bootstrap --dir .")?;
    assert!(!again.status.success() && text(&again).contains("part of the cluster already"));
    assert_stalled(&cluster, &all, IS_LOST).await
}

#[tokio::test]
async fn an_interrupted_bootstrap_goes_on_after_a_restart_of_every_replica() -> Result<()> {
    let cluster = start_new()?;
    cluster.kill(ReplicaId(2));
    assert_refused(&cluster, " --timeout 0", "replica 2 at")?;

    // With the links cut, it gets as far as it can before the cluster serves.
    cluster.ids().for_each(|id| cluster.network().partition(&[id]));
    cluster.start_all()?;
    let has_begun = || async {
        assert_refused(&cluster, " --timeout 0", "run this command again").unwrap();
        cluster.dir().join("bootstrap.disks").exists().then_some(())
    };
    eventually(has_begun).await.expect("every replica answers");
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    cluster.network().heal();
    cluster.start_all()?;
    kestrel_json(&cluster.dir(), "bootstrap --dir .")?;
    pay_a_while(&cluster).await.map(drop)
}

/// The command dies just before it deletes the key, and later every machine is installed afresh.
#[tokio::test]
async fn an_interrupted_bootstrap_does_not_go_on_with_other_disks() -> Result<()> {
    let cluster = start_new()?;
    let all = Vec::from_iter(cluster.ids());
    let hashes = all.iter().map(|&id| cluster.replica_dir(id).join("bootstrap.hash"));
    let put_back = keep_copies(hashes.chain([cluster.dir().join("bootstrap.key")]).collect())?;
    cluster.ready().await?;
    pay_a_while(&cluster).await?;

    set_disks_aside(&cluster, &all)?;
    put_back()?;
    cluster.start_all()?;
    assert_refused(&cluster, "", "no longer have the disks")?;
    assert_stalled(&cluster, &all, IS_NEW).await
}
