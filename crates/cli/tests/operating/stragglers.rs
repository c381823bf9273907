//! `bootstrap`, `recover` and `open` do not report success while a replica runs but is not yet trusted.
//! With three replicas, the next crash would then leave none serving.

use std::process::Stdio;

use kestrel_types::{DiskState, Incarnation, RecoveryOrder, Timeline};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};

use super::{
    lost_majority::{give_order, lose_disks, recover},
    lost_revocations::advice,
    *,
};

const STRAGGLER: ReplicaId = ReplicaId(0);
const SECOND: ReplicaId = ReplicaId(1);
const SURVIVOR: ReplicaId = ReplicaId(2);

fn spawn(cluster: &Cluster, arguments: &str) -> Result<Child> {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.current_dir(cluster.dir()).args(arguments.split(' '));
    Ok(command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?)
}

fn signal(command: &Child, signal: Signal) -> Result<()> {
    let pid = command.id().and_then(|id| Pid::from_raw(id as i32));
    Ok(kill_process(pid.expect("the command runs"), signal)?)
}

fn cut_every_link(cluster: &Cluster) {
    cluster.ids().for_each(|id| cluster.network().partition(&[id]));
}

/// Leaves the straggler running but untrusted, until the network is healed. The other two serve.
async fn hold_back_the_straggler(cluster: &Cluster) -> Result<()> {
    for id in cluster.ids() {
        cluster.serving(id).await?;
    }
    cluster.reboot(STRAGGLER)?;
    cluster.network().partition(&[STRAGGLER]);
    cluster.start(STRAGGLER)?;
    cluster.status_until(STRAGGLER, |_| true).await.map(drop)
}

async fn assert_is_waiting(command: &mut Child) -> Result<()> {
    let errors = BufReader::new(command.stderr.as_mut().expect("it is piped"));
    let said = errors.lines().next_line().await?.unwrap_or_default();
    ensure!(said.starts_with("Waiting for replica"), "the command did not wait: {said}");
    sleep(Duration::from_secs(1)).await;
    ensure!(command.try_wait()?.is_none(), "the command ended while a replica was untrusted");
    Ok(())
}

/// The command must wait for the straggler, and once it has succeeded the cluster must survive a crash.
async fn assert_waits(cluster: &Cluster, mut command: Child) -> Result<()> {
    assert_is_waiting(&mut command).await?;
    cluster.network().heal();
    let output = command.wait_with_output().await?;
    ensure!(output.status.success(), "{}", text(&output));
    cluster.kill(SURVIVOR);
    cluster.client(MemberId::OPERATOR)?.balance(PAYEE, Freshness::Linearizable).await?;
    Ok(())
}

async fn with_a_lost_majority() -> Result<Cluster> {
    let cluster = launch(3).await?;
    received(&cluster, SURVIVOR).await?;
    lose_disks(&cluster, &[STRAGGLER, SECOND]).await?;
    Ok(cluster)
}

#[tokio::test]
async fn bootstrap_waits_for_a_replica_that_is_not_yet_trusted() -> Result<()> {
    let cluster = Cluster::init(spec(3))?;
    cut_every_link(&cluster);
    cluster.start_all()?;
    let command = spawn(&cluster, "bootstrap --dir .")?;
    for id in cluster.ids() {
        cluster.status_until(id, |it| it.replica.disk_state != DiskState::Stale).await?;
    }
    signal(&command, Signal::STOP)?;
    cluster.network().heal();
    hold_back_the_straggler(&cluster).await?;
    signal(&command, Signal::CONT)?;

    let is_spent = || async { (!cluster.dir().join("bootstrap.key").exists()).then_some(()) };
    eventually(is_spent).await.expect("the key is deleted as soon as a majority serves");
    assert_waits(&cluster, command).await
}

#[tokio::test]
async fn recover_waits_for_a_replica_that_is_not_yet_trusted() -> Result<()> {
    let cluster = with_a_lost_majority().await?;
    cut_every_link(&cluster);
    let command = spawn(&cluster, &format!("recover --dir .{}", advice(&cluster)?))?;
    let mut order = RecoveryOrder::default();
    for id in cluster.ids() {
        let entered = || async {
            let disk = give_order(&cluster, (id, id), RecoveryOrder::default()).await.ok()?;
            let timeline = Timeline::from(disk.timeline?);
            (timeline != Timeline::default()).then_some((timeline, disk.incarnation))
        };
        let (timeline, incarnation) = eventually(entered).await.expect("the replica is told");
        order.timeline = timeline;
        order.incarnations.push(Incarnation(incarnation));
    }

    // While the command is stopped, the test repeats its order for it.
    signal(&command, Signal::STOP)?;
    cluster.network().heal();
    let repeat = || async {
        for id in cluster.ids() {
            give_order(&cluster, (id, id), order.clone()).await.ok()?;
        }
        cluster.status(SURVIVOR).await.filter(|it| it.replica.serving)
    };
    eventually(repeat).await.expect("the cluster serves");
    hold_back_the_straggler(&cluster).await?;
    signal(&command, Signal::CONT)?;
    assert_waits(&cluster, command).await
}

#[tokio::test]
async fn open_waits_for_a_replica_that_is_not_yet_trusted() -> Result<()> {
    let cluster = with_a_lost_majority().await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    hold_back_the_straggler(&cluster).await?;
    assert_waits(&cluster, spawn(&cluster, "open --dir .")?).await
}

#[tokio::test]
async fn a_replica_that_stays_untrusted_fails_the_command_and_one_that_is_down_is_named()
-> Result<()> {
    let cluster = with_a_lost_majority().await?;
    let again = format!("recover --dir .{}", advice(&cluster)?);
    kestrel_json(&cluster.dir(), &again)?;
    hold_back_the_straggler(&cluster).await?;
    for command in [&again, "open --dir ."] {
        let output = kestrel(&cluster.dir(), &format!("{command} --timeout 0"))?;
        let is_named = text(&output).contains("replica 0: it runs, but does not serve");
        ensure!(!output.status.success() && is_named, "{command}: {}", text(&output));
    }
    assert_eq!(received(&cluster, SURVIVOR).await?, 0, "the members are let in all the same");

    let mut command = spawn(&cluster, &format!("{again} --json"))?;
    assert_is_waiting(&mut command).await?;
    cluster.kill(STRAGGLER);
    let output = command.wait_with_output().await?;
    ensure!(output.status.success(), "{}", text(&output));
    let summary: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(summary["unreachable"], serde_json::json!([0]));
    Ok(())
}
