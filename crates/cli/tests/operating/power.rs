//! What a command says that it has written is there after a power cut.

use std::{fs, path::Path, process::Command, time::SystemTime};

use anyhow::{Result, ensure};
use kestrel_lab::cluster::{Cluster, Lost, Machine, Spec, kestrel_binary};
use kestrel_store::{RealDisk, snapshot::SnapshotFile};
use kestrel_types::MemberId;

/// Runs `kestrel` on a machine whose clock is an hour ahead, and then cuts its power.
fn run_and_cut(disk: &Path, arguments: &[&str]) -> Result<()> {
    let machine = Machine::new(disk.with_file_name("machine"), disk.into())?;
    let mut command = Command::new(kestrel_binary()?);
    machine.set_clock(3_600_000)?;
    machine.plug_in(command.args(arguments).current_dir(disk))?;
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(machine.cut_power(|_| 0)?, Lost::default(), "{arguments:?}");
    Ok(())
}

#[test]
fn a_new_cluster_survives_a_power_cut_and_does_not_take_the_time_from_its_maker() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let disk = scratch.path().join("disk");
    fs::create_dir(&disk)?;
    fs::write(disk.join("accounts.csv"), "account,member,balance\n10,1,5\n")?;
    run_and_cut(&disk, &["init", "--genesis=accounts.csv", "--no-total", "--dir=a/b/cluster"])?;

    let home = RealDisk::new(disk.join("a/b/cluster/replica-0"))?;
    let genesis = SnapshotFile::open(&home, "genesis.snapshot")?.expect("it is sound");
    let time_us = genesis.summary().anchor.header().time.0;
    assert!(u128::from(time_us) <= SystemTime::UNIX_EPOCH.elapsed()?.as_micros());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_what_is_restored_from_it_survive_a_power_cut() -> Result<()> {
    let cluster = Cluster::launch(Spec::with_accounts(1, &[(10, 1, 5)])).await?;
    cluster.client(MemberId(1))?.header(None).await?;
    let (disk, profile) = (cluster.dir().join("disk"), "--profile=../cluster.toml");
    fs::create_dir(&disk)?;
    run_and_cut(&disk, &["backup", profile, "--deadline-ms=120000", "--out=a/b/backup"])?;
    run_and_cut(&disk, &["restore", profile, "a/b/backup", "--dir=c/d/cluster"])
}

#[test]
fn new_certificates_and_their_keys_survive_a_power_cut() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let disk = scratch.path().join("disk");
    fs::create_dir(&disk)?;
    fs::write(disk.join("accounts.csv"), "account,member,balance\n10,1,5\n")?;
    run_and_cut(
        &disk,
        &["init", "--genesis=accounts.csv", "--no-total", "--dir=cluster", "--replicas=1"],
    )?;
    for step in ["add-authority", "renew --replica=0", "member 1", "retire-authorities"] {
        let arguments = format!("certificate {step} --dir=cluster");
        run_and_cut(&disk, &Vec::from_iter(arguments.split(' ')))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_the_ledger_has_taken_survives_a_power_cut() -> Result<()> {
    let cluster = Cluster::launch(Spec::with_accounts(1, &[(10, 1, 5)])).await?;
    cluster.client(MemberId(1))?.header(None).await?;
    let disk = cluster.dir().join("disk");
    fs::create_dir(&disk)?;
    let arguments = "member keys add 1 --out=new.key --client=1 --seq=1 --profile=../cluster.toml \
                     --deadline-ms=120000";
    run_and_cut(&disk, &Vec::from_iter(arguments.split(' ')))
}

/// The first run may write no byte to any file, so it ends just as it writes the key.
#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_died_while_it_wrote_a_key_can_be_repeated() -> Result<()> {
    let cluster = Cluster::launch(Spec::with_accounts(1, &[(10, 1, 5)])).await?;
    cluster.client(MemberId(1))?.header(None).await?;
    let run = |limit: &str| {
        let script = format!(
            "ulimit -c 0; {limit} exec \"$0\" member keys add 1 --out=new.key --client=1 --seq=1 \
             --profile=cluster.toml --deadline-ms=120000"
        );
        let mut shell = Command::new("sh");
        anyhow::Ok(
            shell
                .args(["-c", &script])
                .arg(kestrel_binary()?)
                .current_dir(cluster.dir())
                .output()?,
        )
    };
    ensure!(!run("ulimit -f 0;")?.status.success(), "it was not stopped");
    let repeat = run("")?;
    assert!(repeat.status.success(), "M4: {}", String::from_utf8_lossy(&repeat.stderr));
    Ok(())
}
