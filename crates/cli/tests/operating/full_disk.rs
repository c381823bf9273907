//! The runbook for a full disk, on volumes that have not one byte left.

use std::{env, io::Write, thread};

use kestrel_lab::cluster::skip_outside_ci;
use kestrel_types::{Seq, TEXT_BYTES_MAX};

use super::*;

/// Room for the log, and for several of the history's segments of 32 MiB.
const VOLUME: &str = "size=192m";
/// This only makes the segments small.
const RETENTION: &str = "storage.retention_mib=48";
const PAYMENTS: u64 = (500_000 / TEXT_BYTES_MAX) as u64;
const IN_NAMESPACE: &str = "KESTREL_TEST_IN_NAMESPACE";

/// Runs the calling test again in a mount namespace of its own, where it can make small volumes.
/// Returns whether this is that second run.
fn enter_namespace() -> Result<bool> {
    if env::var_os(IN_NAMESPACE).is_some() {
        return Ok(true);
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        skip_outside_ci("this machine allows no private mount namespace");
        return Ok(false);
    }
    let (test, binary) = (thread::current(), env::current_exe()?);
    let arguments = ["--exact", test.name().expect("a test's thread bears its name")];
    let output = unshare().arg(binary).args(arguments).env(IN_NAMESPACE, "1").output()?;
    ensure!(text(&output).contains("ok. 1 passed"), "{}", text(&output));
    Ok(false)
}

fn run(program: &str, options: &[&str], paths: &[&Path]) -> Result<()> {
    let output = Command::new(program).args(options).args(paths).output()?;
    ensure!(output.status.success(), "{program}: {}", text(&output));
    Ok(())
}

/// Seven replicas, of which some keep their data on a small volume.
struct Site {
    cluster: Cluster,
    cramped: Vec<ReplicaId>,
    /// Outside the cluster's directory, which could not be removed with volumes in it.
    volumes: tempfile::TempDir,
    /// How many cents have been paid, under as many numbers of client 1.
    paid: u64,
}

impl Site {
    async fn launch(cramped: impl IntoIterator<Item = u8>) -> Result<Self> {
        let spec = Spec { is_unlimited: true, ..spec(7) };
        let cluster = Cluster::init(spec.set("storage.snapshot_interval_blocks=50"))?;
        let cramped = cramped.into_iter().map(ReplicaId).collect();
        let site = Self { cluster, cramped, volumes: tempfile::tempdir()?, paid: 0 };
        for &id in &site.cramped {
            fs::create_dir(site.volume(id))?;
            run("mount", &["-t", "tmpfs", "-o", VOLUME, "tmpfs"], &[&site.volume(id)])?;
            site.cluster.set(id, &format!("data_dir={}", site.volume(id).join("data").display()));
        }
        site.cluster.start_all()?;
        site.cluster.ready().await?;
        Ok(site)
    }

    fn volume(&self, id: ReplicaId) -> PathBuf {
        self.volumes.path().join(id.to_string())
    }

    /// Sends about half a megabyte of payments. The task ends when all have settled.
    fn pay(&mut self, client: &Client) -> JoinHandle<Result<()>> {
        let reference = Some("x".repeat(TEXT_BYTES_MAX).into());
        let transfer = Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(1)) };
        let numbers = self.paid + 1..=self.paid + PAYMENTS;
        self.paid = *numbers.end();
        let submit = |seq| client.submit(1, Seq(seq), Operation::Transfer(transfer.clone()));
        let answers: Vec<_> = numbers.map(submit).collect();
        tokio::spawn(async move {
            for answer in answers {
                assert_eq!(answer.await?.outcome, Outcome::Settled);
            }
            Ok(())
        })
    }

    /// Pays until a replica has stopped or members are refused, and then takes the last byte of every small volume.
    /// Returns the payments that were under way.
    async fn fill(&mut self) -> Result<JoinHandle<Result<()>>> {
        let client = client(&self.cluster)?;
        let mut paying = self.pay(&client);
        while self.cluster.running().len() == 7 && !self.refuses_members().await {
            if let Ok(paid) = tokio::time::timeout(Duration::from_millis(50), &mut paying).await {
                paid??;
                paying = self.pay(&client);
            }
        }
        assert!(
            self.cramped.len() < 4 || self.cluster.running().len() == 7,
            "a replica stopped before members were refused"
        );
        for &id in &self.cramped {
            if self.cluster.pid(id).is_none() {
                self.assert_stops_for_space(id).await?;
            }
            self.cluster.kill(id);
            self.take_last_byte(id)?;
        }
        Ok(paying)
    }

    async fn refuses_members(&self) -> bool {
        self.cluster.status(ReplicaId(0)).await.is_some_and(|it| it.replica.storage.refuses_members)
    }

    /// The file is never removed: the operator has nothing outside `data_dir` to free.
    fn take_last_byte(&self, id: ReplicaId) -> Result<()> {
        let path = self.volume(id).join("filler");
        let mut file = fs::File::options().create(true).append(true).open(path)?;
        while file.write_all(&[0; 4096]).is_ok() {}
        Ok(())
    }

    async fn assert_stops_for_space(&self, id: ReplicaId) -> Result<()> {
        assert_eq!(self.cluster.exited(id).await?.code(), Some(74));
        let log = self.cluster.log(id);
        let advice = log.rsplit_once("the replica stops").map(|(_, last)| last).unwrap_or_default();
        assert!(advice.contains("No space left") && advice.contains("floor"), "{log}");
        Ok(())
    }

    /// Starts them again, with each start but the last one killed, and raises the floor.
    async fn raise_the_floor(&self) -> Result<()> {
        for &id in &self.cramped {
            self.cluster.set(id, RETENTION);
            for life_ms in [2, 5, 10, 20] {
                self.cluster.start(id)?;
                sleep(Duration::from_millis(life_ms)).await;
                self.cluster.kill(id);
            }
            self.cluster.start(id)?;
        }
        let is_stalled = self.cramped.len() >= 4;
        status_says(&self.cluster, if is_stalled { "refuses members" } else { "nearly full" })
            .await;
        // The payments that are under way may be sent again, so their blocks stay.
        let settled = Seq(self.paid - 2 * PAYMENTS);
        let settled = client(&self.cluster)?.status(1, settled, Freshness::Linearizable).await?;
        let height = settled.expect("it has settled").decision.place.height;
        kestrel_json(
            &self.cluster.dir(),
            &format!(
                "floor raise --to {height} --give-up 1-{} --profile cluster.toml",
                height.previous()
            ),
        )
        .map(drop)
    }

    /// "Copy `data_dir` to a larger disk", of which the first attempt is cut short.
    fn copy_to_a_larger_disk(&self) -> Result<()> {
        for &id in &self.cramped {
            let (old, new) = (self.volume(id).join("data/."), self.cluster.data_dir(id));
            let mut copy = Command::new("cp").arg("-a").args([&old, &new]).spawn()?;
            thread::sleep(Duration::from_millis(10));
            copy.kill().and_then(|()| copy.wait())?;
            run("cp", &["-a"], &[&old, &new])?;
            self.cluster.set(id, &format!("data_dir={}", new.display()));
            self.cluster.start(id)?;
        }
        Ok(())
    }

    /// Every payment has settled once, and every replica is back and says so.
    async fn assert_recovered(&self, paying: JoinHandle<Result<()>>) -> Result<()> {
        self.cluster.whole().await?;
        paying.await??;
        assert_eq!(status_says(&self.cluster, "is healthy").await, Some(0));
        for id in self.cluster.ids() {
            assert_eq!(received(&self.cluster, id).await?, self.paid as i64);
        }
        assert_eq!(self.cluster.crashes(), [""; 0]);
        Ok(())
    }

    /// Whether this replica still has the record of the first payment.
    async fn remembers(&self, id: ReplicaId) -> Result<bool> {
        match client(&self.cluster)?.pinned(id).status(1, Seq(1), Freshness::Linearizable).await {
            Err(kestrel_client::Error::TooOld) => Ok(false),
            found => Ok(found?.is_some()),
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.cramped.iter().for_each(|id| _ = run("umount", &["--lazy"], &[&self.volume(*id)]));
    }
}

async fn free_space_by_a_floor(cramped: impl IntoIterator<Item = u8>) -> Result<Site> {
    let mut site = Site::launch(cramped).await?;
    for _ in 0..2 {
        let paying = site.fill().await?;
        site.raise_the_floor().await?;
        site.assert_recovered(paying).await?;
        restart_in_turn(&site.cluster, site.cramped.clone()).await?;
    }
    Ok(site)
}

async fn move_to_larger_disks(cramped: impl IntoIterator<Item = u8>) -> Result<()> {
    let mut site = Site::launch(cramped).await?;
    let paying = site.fill().await?;
    // A service manager keeps starting it meanwhile, which must do no harm.
    for &id in site.cramped.iter().chain(&site.cramped) {
        site.cluster.start(id)?;
        sleep(Duration::from_millis(200)).await;
        if site.cluster.pid(id).is_none() {
            site.assert_stops_for_space(id).await?;
        }
        _ = site.cluster.terminate(id).await;
    }
    site.copy_to_a_larger_disk()?;
    site.assert_recovered(paying).await?;
    for id in site.cluster.ids() {
        assert!(site.remembers(id).await?, "replica {id}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_floor_frees_one_full_disk_while_the_others_go_on() -> Result<()> {
    if enter_namespace()? {
        let site = free_space_by_a_floor([1]).await?;
        assert!(!site.remembers(ReplicaId(1)).await? && !site.remembers(ReplicaId(2)).await?);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_floor_frees_seven_full_disks() -> Result<()> {
    if enter_namespace()? { free_space_by_a_floor(0..7).await.map(drop) } else { Ok(()) }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_full_disk_is_copied_to_a_larger_one_and_nothing_is_lost() -> Result<()> {
    if enter_namespace()? { move_to_larger_disks([1]).await } else { Ok(()) }
}

#[tokio::test(flavor = "multi_thread")]
async fn seven_full_disks_are_copied_to_larger_ones_and_nothing_is_lost() -> Result<()> {
    if enter_namespace()? { move_to_larger_disks(0..7).await } else { Ok(()) }
}

/// Mounts a small volume. The namespace ends with the test, and the volume with it.
fn mount(options: &str, path: &Path) -> Result<()> {
    fs::create_dir_all(path)?;
    run("mount", &["-t", "tmpfs", "-o", options, "tmpfs"], &[path])
}

fn fill_up(volume: &Path) -> Result<()> {
    let mut file = fs::File::create(volume.join("filler"))?;
    while file.write_all(&[0; 4096]).is_ok() {}
    Ok(())
}

/// The marker only saves time. Anybody on the machine can fill `/dev/shm`.
#[tokio::test(flavor = "multi_thread")]
async fn a_full_witness_dir_does_not_stop_a_replica_or_advise_deleting_history() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let (cluster, id, memory) = (launch(3).await?, ReplicaId(1), tempfile::tempdir()?);
    mount("size=1m,mode=700", memory.path())?;
    cluster.set(id, &format!("witness_dir={}", memory.path().display()));
    restart_in_turn(&cluster, [id]).await?;
    fill_up(memory.path())?;
    let restarted = restart_in_turn(&cluster, [id]).await;
    run("umount", &["--lazy"], &[memory.path()])?;
    restarted
}

/// Here the start finds no old marker, whose page it could free.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_starts_on_a_full_witness_dir_and_can_be_vouched_for_once_it_has_room()
-> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let (cluster, id, memory) = (launch(3).await?, ReplicaId(1), tempfile::tempdir()?);
    mount("size=1m,mode=700", memory.path())?;
    fill_up(memory.path())?;
    cluster.set(id, &format!("witness_dir={}", memory.path().display()));
    let start_and_vouch = async {
        restart_in_turn(&cluster, [id]).await?;
        fs::remove_file(memory.path().join("filler"))?;
        let vouch = || async {
            cluster.command("vouch", id).ok()?.output().ok().filter(|it| it.status.success())
        };
        ensure!(eventually(vouch).await.is_some(), "the token was never written");
        Ok(())
    };
    let vouched = start_and_vouch.await;
    run("umount", &["--lazy"], &[memory.path()])?;
    vouched
}

/// A restored cluster has its whole history from the start, and no snapshot but its genesis.
#[tokio::test(flavor = "multi_thread")]
async fn a_floor_frees_a_restored_disk_that_has_no_room_for_its_first_snapshot() -> Result<()> {
    if !enter_namespace()? {
        return Ok(());
    }
    let old = Cluster::launch(Spec { is_unlimited: true, ..spec(1) }).await?;
    floor::fill_a_segment(&old, 1).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml")?;
    let genesis = kestrel_lab::cluster::Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let (new, id) = (Cluster::init(Spec { genesis, ..spec(1) })?, ReplicaId(0));
    let volume = tempfile::tempdir()?;
    mount(VOLUME, volume.path())?;
    new.set(id, &format!("data_dir={}", volume.path().join("data").display()));
    new.start(id)?;
    new.ready().await?;
    new.open().await?;
    let restored = client(&new)?.header(None).await?.0.height;
    fill_up(volume.path())?;
    let bank = client(&new)?;
    let unanswered = Vec::from_iter((1..20_000).map(|seq| bank.submit(2, Seq(seq), one_cent())));
    let is_full = || async {
        new.status(id)
            .await
            .map_or(new.pid(id).is_none(), |it| it.replica.storage.refuses_members)
            .then_some(())
    };
    eventually(is_full).await.expect("it refuses members, or stops");

    new.kill(id);
    new.start(id)?;
    let served = async {
        new.raise_floor(restored).await?;
        for answer in unanswered {
            assert_eq!(answer.await?.outcome, Outcome::Settled);
        }
        Ok(())
    };
    let served = served.await;
    run("umount", &["--lazy"], &[volume.path()])?;
    served
}

/// `ProtectSystem=strict` lets the service write only in `/var/lib/kestrel` and `/run/kestrel`.
#[test]
fn the_service_may_write_to_the_larger_disk_that_the_runbook_moves_it_to() -> Result<()> {
    let (unit, runbook) = (document("deploy/kestrel.service")?, document("docs/runbooks.md")?);
    let is_confined = unit.contains("ProtectSystem=strict");
    let moves_data_dir = runbook.contains("set `data_dir` to the copy");
    assert!(!(is_confined && moves_data_dir) || runbook.contains("ReadWritePaths"));
    Ok(())
}
