//! Each way of coming back.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger};
use kestrel_store::RealDisk;
use kestrel_types::{Currency, KeyId};

use super::*;

/// The way by which a replica became trusted, in its latest life.
async fn trusted_because(cluster: &Cluster, id: ReplicaId) -> Result<String> {
    cluster.serving(id).await?;
    let log = cluster.log(id);
    let line = log.rsplit_once("trusted: ").and_then(|(_, rest)| rest.lines().next());
    Ok(line.unwrap_or_default().into())
}

#[tokio::test]
async fn a_crashed_a_rebooted_a_wiped_and_a_restored_replica_each_come_back_alone() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(1));
    let load = Load::start(&cluster).await?;
    cluster.kill(id);
    cluster.copy_disk(id)?;
    assert_eq!(status_says(&cluster, "Replica 1 cannot be reached").await, Some(0));
    cluster.start(id)?;
    assert!(trusted_because(&cluster, id).await?.contains("witness"));
    for mishap in [Cluster::reboot, Cluster::wipe, Cluster::restore_disk] {
        mishap(&cluster, id)?;
        cluster.start(id)?;
        assert!(!trusted_because(&cluster, id).await?.contains("witness"));
    }
    let paid = load.finish().await?;
    assert_eq!(received(&cluster, id).await?, paid);
    assert_eq!(status_says(&cluster, "is healthy").await, Some(0));
    Ok(())
}

/// A boot marker that was put on a real disk by mistake outlives a reboot, and an image of the
/// machine would bring it back together with an old disk. It must name the kernel's own boot, which
/// is all that tells the two apart, and the store's tests show that no other boot believes it.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_boot_marker_names_the_boot_of_the_kernel_that_it_was_written_under() -> Result<()> {
    let cluster = launch(1).await?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let marker = fs::read(
        cluster.marker_dir(ReplicaId(0)).join(format!("witness-{}-0", cluster.profile().cluster.0)),
    )?;
    let inode =
        std::os::unix::fs::MetadataExt::ino(&fs::metadata(cluster.marker_dir(ReplicaId(0)))?);
    // Only a machine with VMClock has a generation.
    let generations = [None].into_iter().chain((0..1000).map(Some));
    let mut names =
        generations.map(|it| blake3::hash(format!("{} {it:?} {inode}", boot_id.trim()).as_bytes()));
    assert!(
        names.any(|name| marker.windows(blake3::OUT_LEN).any(|bytes| bytes == name.as_bytes()))
    );
    Ok(())
}

#[tokio::test]
async fn a_disk_that_was_left_behind_is_named_and_nobody_can_vouch_for_it() -> Result<()> {
    let (cluster, moved) = (launch(3).await?, ReplicaId(1));
    cluster.move_away(moved)?;
    cluster.start(moved)?;
    cluster.serving(moved).await?;
    cluster.kill(ReplicaId(2));
    let paid = pay_a_while(&cluster).await?;

    cluster.move_back(moved)?;
    cluster.start(moved)?;
    assert_eq!(status_says(&cluster, "or one that is out of date").await, Some(1));
    assert!(cluster.log(moved).contains("this replica has run on another since"));
    cluster.kill(moved);
    cluster.start(moved)?;
    cluster.status_until(moved, |_| true).await?;
    let refused = cluster.command("vouch", moved)?.output()?;
    assert!(!refused.status.success() && text(&refused).contains("nobody can vouch"));

    cluster.start_all()?;
    assert_eq!(received(&cluster, moved).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_rehearsal_with_another_cluster_on_the_same_machines_does_no_harm() -> Result<()> {
    let production = launch(3).await?;
    let paid = pay_a_while(&production).await?;
    production.ids().for_each(|id| production.kill(id));
    let rehearsal = Cluster::init(spec(3))?;
    for id in rehearsal.ids() {
        rehearsal.set(id, &format!("witness_dir={:?}", production.marker_dir(id)));
    }
    rehearsal.start_all()?;
    rehearsal.ready().await?;
    pay_a_while(&rehearsal).await?;
    drop(rehearsal);

    // Even the boot markers are still there, so a bare majority will do.
    production.ids().skip(1).try_for_each(|id| production.start(id))?;
    assert_eq!(received(&production, ReplicaId(1)).await?, paid);
    Ok(())
}

#[tokio::test]
async fn disks_that_all_move_to_other_hosts_and_back_have_lost_nothing() -> Result<()> {
    let cluster = launch(3).await?;
    let mut paid = pay_a_while(&cluster).await?;
    for suffix in ["elsewhere", ""] {
        for id in cluster.ids() {
            cluster.kill(id);
            let host = cluster.marker_dir(id).with_extension(suffix);
            cluster.set(id, &format!("witness_dir={host:?}"));
        }
        cluster.start_all()?;
        paid += pay_a_while(&cluster).await?;
    }
    assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    Ok(())
}

#[tokio::test]
async fn after_a_blackout_the_cluster_names_whom_it_waits_for() -> Result<()> {
    let cluster = launch(3).await?;
    let paid = pay_a_while(&cluster).await?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    cluster.start(ReplicaId(0))?;
    assert_eq!(status_says(&cluster, "Start replicas 1 and 2").await, Some(1));
    cluster.start(ReplicaId(1))?;
    assert_eq!(status_says(&cluster, "it waits for replica 2").await, Some(1));
    cluster.wipe(ReplicaId(2))?;
    cluster.start(ReplicaId(2))?;
    assert_eq!(received(&cluster, ReplicaId(2)).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_stall_is_named_even_while_every_replica_is_in_touch() -> Result<()> {
    let cluster = launch(3).await?;
    cluster.ids().for_each(|id| cluster.set(id, "execution.slowdown_ns=1000000000000"));
    restart_in_turn(&cluster, cluster.ids()).await?;
    let member = client(&cluster)?;
    let _never = member.sender().await?.number(one_cent()).send();
    assert_eq!(status_says(&cluster, "too few replicas finish them").await, Some(1));
    Ok(())
}

#[tokio::test]
async fn the_owner_can_vouch_for_an_intact_disk_and_nobody_for_an_empty_one() -> Result<()> {
    let cluster = launch(5).await?;
    let [rebooted, wiped, dead] = [2, 3, 4].map(ReplicaId);
    let paid = pay_a_while(&cluster).await?;
    cluster.kill(dead);
    cluster.reboot(rebooted)?;
    cluster.wipe(wiped)?;
    cluster.start(rebooted)?;
    cluster.start(wiped)?;
    assert_eq!(status_says(&cluster, "on 1 of replica 2,").await, Some(1));

    let refused = cluster.command("vouch", wiped)?.output()?;
    assert!(!refused.status.success() && text(&refused).contains("nobody can vouch"));
    let operator = format!("Bearer {}", cluster.key(MemberId::OPERATOR)?.reveal());
    let vouch = ureq::post(format!("http://{}/vouch", cluster.addresses(rebooted).admin));
    let remote = vouch.header("authorization", operator).send_empty();
    assert!(matches!(remote, Err(ureq::Error::StatusCode(401))), "{remote:?}");
    assert_eq!(cluster.admin_get(rebooted, "/readyz").await?, (503, "not yet trusted\n".into()));

    let vouched = cluster.command("vouch", rebooted)?.output()?;
    assert!(vouched.status.success(), "{}", text(&vouched));
    assert!(trusted_because(&cluster, rebooted).await?.contains("vouched"));
    assert_eq!(received(&cluster, wiped).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_full_disk_stops_its_replica_and_loses_nothing() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(1));
    let load = Load::start(&cluster).await?;
    cluster.kill(id);
    // No file may grow past a few KiB, and the signal that would say so is ignored.
    let start = cluster.command("start", id)?;
    let mut cramped = tokio::process::Command::new("sh");
    cramped.args(["-c", r#"trap '' XFSZ; ulimit -f 16; exec "$@""#, "sh"]);
    cramped.arg(start.get_program()).args(start.get_args()).kill_on_drop(true);
    let ended = tokio::time::timeout(TIMEOUT, cramped.output()).await??;
    assert_eq!(ended.status.code(), Some(74), "{}", text(&ended));
    assert!(text(&ended).contains("Free some space"));

    cluster.start(id)?;
    let paid = load.finish().await?;
    assert_eq!(received(&cluster, id).await?, paid);
    Ok(())
}

/// A genesis under the cluster's id in which the payee is rich, as if memory had failed.
fn write_wrong_genesis(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    let (owner, currency) = (MemberId::OPERATOR, Currency::EUR);
    let keys = vec![(KeyId(1), cluster.key(owner)?.hash())];
    let genesis = Genesis {
        cluster: cluster.profile().cluster,
        secret: [0; 32],
        time: Default::default(),
        limits: Default::default(),
        members: vec![GenesisMember { id: owner, name: "Operator".into(), keys }],
        accounts: vec![GenesisAccount { id: PAYEE, owner, currency, balance: Amount(1 << 30) }],
        policy: Default::default(),
        settlement_models: Vec::new(),
        credentials: Vec::new(),
    };
    let checkpoint = Ledger::genesis(genesis, kestrel_ledger::Options { threads: 1 })?.checkpoint();
    let home = RealDisk::new(cluster.replica_dir(id))?;
    kestrel_node::save_snapshot(&home, "wrong.snapshot", &checkpoint, None)?;
    Ok(())
}

#[tokio::test]
async fn a_replica_that_diverges_stays_down_until_the_cause_is_gone() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(2));
    let load = Load::start(&cluster).await?;
    cluster.wipe(id)?;
    write_wrong_genesis(&cluster, id)?;
    cluster.set(id, "genesis=wrong.snapshot");
    cluster.start(id)?;
    assert_eq!(cluster.exited(id).await?.code(), Some(65));
    assert!(cluster.log(id).contains("diverged at height"));
    cluster.start(id)?;
    assert_eq!(cluster.exited(id).await?.code(), Some(65));

    // With the right genesis it can be rebuilt, or go on with the disk that it has.
    cluster.set(id, "genesis=genesis.snapshot");
    let aside = cluster.replica_dir(id).join("data.diverged");
    sh(&cluster.replica_dir(id), "cp -a data data.diverged")?;
    cluster.start(id)?;
    cluster.whole().await?;
    cluster.wipe(id)?;
    cluster.start(id)?;
    let paid = load.finish().await?;
    assert_eq!(received(&cluster, id).await?, paid);
    assert!(fs::read_to_string(aside.join("diverged"))?.contains("a majority certified"));
    Ok(())
}
