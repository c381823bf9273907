//! A release that computes other digests, and the way back from it.
//!
//! The bad release is the built program with one byte of a hash's label changed, so the program
//! needs no switch for it.

use anyhow::Context;
use kestrel_lab::cluster::{Status, kestrel_binary};
use kestrel_types::Height;

use super::*;

const DISPUTE: &str = "an earlier start computed another header";
const SNAPSHOT_BLOCKS: u64 = 20;

/// The program, with `kestrel <label> v1` changed. It is made once for each cluster.
pub(super) fn build(cluster: &Cluster, label: &str) -> Result<PathBuf> {
    let path = cluster.dir().join(format!("kestrel-{label}"));
    if !path.exists() {
        let (mut program, from) = (fs::read(kestrel_binary()?)?, format!("kestrel {label} v1"));
        let found = Vec::from_iter(memchr::memmem::find_iter(&program, &from));
        ensure!(!found.is_empty(), "the program does not hold `{from}` in one piece");
        found.into_iter().for_each(|at| program[at + from.len() - 1] = b'2');
        fs::write(cluster.dir().join("patched"), program)?;
        // A file that this process has written may be open in another test's child, and cannot run.
        sh(&cluster.dir(), &format!("install patched {}; rm patched", path.display()))?;
    }
    Ok(path)
}

/// A cluster in which the first replicas run a release that hashes requests differently. It has had
/// no request yet, so nothing on their disks gives that release away.
async fn with_latent_fault(bad_count: usize) -> Result<(Cluster, Vec<ReplicaId>, PathBuf)> {
    let snapshots = format!("storage.snapshot_interval_blocks={SNAPSHOT_BLOCKS}");
    let cluster = Cluster::launch(spec(7).set(&snapshots)).await?;
    let (bad, program) =
        (Vec::from_iter(cluster.ids().take(bad_count)), build(&cluster, "request")?);
    bad.iter().for_each(|id| cluster.install(*id, Some(&program)));
    restart_in_turn(&cluster, bad.clone()).await?;
    Ok((cluster, bad, program))
}

fn start_on(cluster: &Cluster, ids: &[ReplicaId], program: Option<&Path>) -> Result<()> {
    for &id in ids {
        cluster.kill(id);
        cluster.install(id, program);
    }
    ids.iter().try_for_each(|id| cluster.start(*id))
}

async fn logs(cluster: &Cluster, id: ReplicaId, words: &[&str]) -> Result<()> {
    let said = || async { words.iter().any(|it| cluster.log(id).contains(it)).then_some(()) };
    eventually(said).await.with_context(|| format!("{words:?} is not in {}", cluster.log(id)))
}

#[tokio::test]
async fn a_minority_that_diverges_under_load_is_rolled_back_on_its_own_disks() -> Result<()> {
    for count in [1, 3] {
        let (cluster, bad, _) = with_latent_fault(count).await?;
        let load = Load::start(&cluster).await?;
        for &id in &bad {
            assert_eq!(cluster.exited(id).await?.code(), Some(65));
            for _ in 0..3 {
                assert!(refuses(&cluster, id, &[65]).await?.contains("put back what last ran"));
            }
            let report = fs::read_to_string(cluster.data_dir(id).join("diverged"))?;
            assert!(report.contains(&cluster.profile().cluster.0.to_string()), "{report}");
        }
        start_on(&cluster, &bad, None)?;
        assert_nothing_lost(&cluster, load.finish().await?).await?;
        assert!(bad.iter().all(|id| !cluster.data_dir(*id).join("went-back").exists()));
    }
    Ok(())
}

#[tokio::test]
async fn headers_that_a_bad_release_logged_for_an_uncertified_tail_are_overruled() -> Result<()> {
    let ((cluster, bad, _), absent) = (with_latent_fault(3).await?, ReplicaId(6));
    cluster.kill(absent);
    let (before, load) = (cluster.serving(ReplicaId(3)).await?, Load::start(&cluster).await?);
    for &id in &bad {
        let tail = |it: &Status| it.replica.executed.above(it.replica.final_height());
        cluster
            .status_until(id, |it| tail(it) > 5 && it.replica.ordered > before.replica.ordered)
            .await?;
    }
    // For all that they know, the absent one ran the bad release too, and saw its header certified.
    for _ in 0..2 {
        start_on(&cluster, &bad, None)?;
        for &id in &bad {
            logs(&cluster, id, &[DISPUTE]).await?;
        }
    }
    assert_eq!(status_says(&cluster, "is stalled").await, Some(1));
    cluster.start(absent)?;
    let paid = load.finish().await?;

    // They vote again.
    cluster.whole().await?;
    cluster.ids().skip(4).for_each(|id| cluster.kill(id));
    let paid = paid + pay_a_while(&cluster).await?;
    cluster.start_all()?;
    assert_nothing_lost(&cluster, paid).await
}

/// Pays one cent just after a snapshot's height, so that the blocks of a few reads and elections do
/// not bury it under the next one. A start replays only the blocks above its snapshot.
async fn pay_above_a_snapshot(cluster: &Cluster) -> Result<Height> {
    let client = client(cluster)?;
    let payment = client.sender().await?.number(one_cent());
    // Each linearizable read adds a block.
    let is_early = || async {
        (client.header(None).await.ok()?.0.height.0 % SNAPSHOT_BLOCKS <= 1).then_some(())
    };
    eventually(is_early).await.context("reads do not reach the next snapshot's height")?;
    let height = payment.send().await?.place.height;
    ensure!((1..SNAPSHOT_BLOCKS / 2).contains(&(height.0 % SNAPSHOT_BLOCKS)), "paid at {height}");
    Ok(height)
}

/// Members have been told those results, so going back would be a fork. With one payment, its
/// certificate is in no log yet.
#[tokio::test]
async fn what_a_majority_certified_on_a_bad_release_stands_and_that_release_goes_on() -> Result<()>
{
    let cases = [(4, true), (7, true), (7, false)];
    for (count, is_loaded) in cases {
        let (cluster, bad, program) = with_latent_fault(count).await?;
        let first = pay_above_a_snapshot(&cluster).await?;
        let (paid, last) = match is_loaded {
            true => (2 + pay_a_while(&cluster).await?, pay_above_a_snapshot(&cluster).await?),
            false => (1, first),
        };
        let certified = client(&cluster)?.header(Some(first)).await?.0;
        for id in cluster.ids().skip(count) {
            assert_eq!(cluster.exited(id).await?.code(), Some(65));
        }
        for &id in &bad {
            cluster.status_until(id, |it| it.replica.final_height() >= last).await?;
        }
        let all = Vec::from_iter(cluster.ids());
        for _ in 0..2 {
            start_on(&cluster, &all, None)?;
            for &id in &all {
                logs(&cluster, id, &[DISPUTE, "put back what last ran"]).await?;
            }
        }
        start_on(&cluster, &all, Some(&program))?;
        let paid = paid + pay_a_while(&cluster).await?;
        for id in all {
            assert_eq!(received(&cluster, id).await?, paid);
            assert_eq!(client(&cluster)?.pinned(id).header(Some(first)).await?.0, certified);
        }
    }
    Ok(())
}
