//! `kestrel dev`, as a newcomer meets it.

use std::{net::TcpStream, process::Stdio};

use kestrel_lab::cluster::{Ports, eventually};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
    time::timeout,
};

use super::*;

fn start_dev(home: &Path, ports: &Ports) -> Result<Child> {
    let addresses = (0..7).map(|id| ports.addresses(ReplicaId(id)));
    let ports = addresses.flat_map(|at| [at.peers, at.clients, at.admin]);
    let ports = Vec::from_iter(ports.map(|address| address.port().to_string())).join(",");
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.args([
        "dev",
        "--json",
        "--wan",
        "--traffic=100",
        "--console-port=0",
        "--ports",
        &ports,
    ]);
    Ok(command.current_dir(home).stdout(Stdio::piped()).kill_on_drop(true).spawn()?)
}

/// Returns once the cluster serves, with what `dev` printed.
async fn dev(home: &Path, ports: &Ports) -> Result<(Child, Value)> {
    let mut child = start_dev(home, ports)?;
    let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
    let welcome = timeout(TIMEOUT, lines.next_line()).await??.unwrap_or_default();
    Ok((child, serde_json::from_str(&welcome)?))
}

fn signal(pid: Option<u64>, signal: Signal) -> Result<()> {
    let pid = pid.and_then(|pid| Pid::from_raw(pid as i32)).expect("the process runs");
    Ok(kill_process(pid, signal)?)
}

#[tokio::test]
async fn dev_keeps_its_data_revives_a_killed_replica_and_leaves_no_process_behind() -> Result<()> {
    let (home, ports) = (tempfile::tempdir()?, Ports::claim()?);
    let home = home.path();
    let is_up = |id| TcpStream::connect(ports.addresses(ReplicaId(id)).admin).is_ok();

    let (mut first, _) = dev(home, &ports).await?;
    kestrel_json(home, "transfer --from 101 --to 201 --amount 2500 --deadline-ms 100000")?;
    signal(first.id().map(u64::from), Signal::INT)?;
    assert!(first.wait().await?.success());
    assert!(!(0..7).any(is_up));

    let (mut second, welcome) = dev(home, &ports).await?;
    assert!(!kestrel(home, "dev")?.status.success(), "the directory is in use");
    let pid: u64 =
        fs::read_to_string(home.join("kestrel-dev/replica-3/replica.pid"))?.trim().parse()?;
    assert_eq!(welcome["pids"][3], pid);
    signal(Some(pid), Signal::KILL)?;
    let balance = kestrel_json(home, "balance 101 --deadline-ms 100000")?;
    assert!(balance.to_string().contains("99997500"), "{balance}");
    assert!(eventually(|| async { (!is_up(3)).then_some(()) }).await.is_some());
    assert!(eventually(|| async { is_up(3).then_some(()) }).await.is_some());

    second.kill().await?;
    assert!(eventually(|| async { (!(0..7).any(is_up)).then_some(()) }).await.is_some());
    for id in 0..7 {
        let settings = home.join(format!("kestrel-dev/replica-{id}/replica.toml"));
        fs::remove_dir_all(kestrel_server::Config::load(&settings, &[])?.witness_dir())?;
    }
    Ok(())
}

#[tokio::test]
async fn a_ctrl_c_while_dev_makes_its_directory_leaves_one_that_it_takes() -> Result<()> {
    let (home, ports) = (tempfile::tempdir()?, Ports::claim()?);
    let mut first = start_dev(home.path(), &ports)?;
    // The keys come first, and the profile last.
    while !home.path().join("kestrel-dev/keys").exists() {
        assert!(first.try_wait()?.is_none());
        std::thread::yield_now();
    }
    signal(first.id().map(u64::from), Signal::INT)?;
    first.wait().await?;

    let (mut second, _) = dev(home.path(), &ports).await?;
    signal(second.id().map(u64::from), Signal::INT)?;
    assert!(second.wait().await?.success());
    Ok(())
}

#[test]
fn dev_does_not_pass_off_a_plain_cluster_as_one_with_signatures_or_certificates() -> Result<()> {
    let cluster = Cluster::init(spec(1))?;
    for flag in ["--signed", "--member-certificates"] {
        let said = text(&kestrel(&cluster.dir(), &format!("dev --dir . {flag}"))?);
        assert!(said.contains(&format!("was made without {flag}")), "{said}");
    }
    Ok(())
}
