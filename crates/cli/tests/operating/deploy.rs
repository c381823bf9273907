//! Founding, starting, restarting and moving.

use std::os::unix::fs::PermissionsExt;

use kestrel_lab::cluster::Ports;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use super::*;

#[test]
fn init_keeps_secrets_private_and_never_overwrites_a_cluster() -> Result<()> {
    let home = tempfile::tempdir()?;
    let init = "init --dir c --hosts a.example,10.0.0.2,::1 --members 2";
    assert_eq!(kestrel_json(home.path(), init)?["members"], 2);
    let dir = home.path().join("c");
    let secrets = [
        "keys/operator.key",
        "keys/member-2.key",
        "bootstrap.key",
        "authority/ca.key",
        "replica-2/tls.key",
        "replica-2/signing.key",
    ];
    for secret in secrets {
        assert_eq!(fs::metadata(dir.join(secret))?.permissions().mode() & 0o777, 0o600, "{secret}");
    }
    let config = kestrel_server::Config::load(&dir.join("replica-1/replica.toml"), &[])?;
    assert_eq!(config.peers, ["a.example:7400", "10.0.0.2:7403", "[::1]:7406"]);
    assert!(config.listen.admin.ip().is_loopback());

    let advice = text(&kestrel(home.path(), "init --dir e")?);
    let about = |files| advice.lines().find(|line| line.contains(files)).unwrap_or_default();
    assert!(about("keys/operator").contains("keep it") && about("keys/ ").is_empty(), "{advice}");

    let profile = fs::read(dir.join("cluster.toml"))?;
    assert!(text(&kestrel(home.path(), init)?).contains("is not empty"));
    assert_eq!(fs::read(dir.join("cluster.toml"))?, profile);
    assert!(text(&kestrel(home.path(), "init --dir d --replicas 4")?).contains("1, 3, 5 or 7"));
    Ok(())
}

#[tokio::test]
async fn a_replica_that_cannot_start_says_why_and_exits_with_its_own_code() -> Result<()> {
    let (cluster, other, id) = (launch(1).await?, launch(1).await?, ReplicaId(0));
    let refusal = |settings: &[String]| {
        let settings = settings.iter().flat_map(|setting| ["--set", setting]);
        let output = cluster.command("start", id)?.args(settings).output()?;
        anyhow::Ok((output.status.code(), text(&output)))
    };
    let (code, says) = refusal(&[])?;
    assert!(code == Some(75) && says.contains("a running replica is using"), "{says}");
    let (code, says) = refusal(&["storage.retention=3".into()])?;
    assert!(code == Some(78) && says.contains("retention_days"), "{says}");

    pay_a_while(&other).await?;
    cluster.kill(id);
    let (code, says) = refusal(&[format!("listen.clients={}", other.addresses(id).clients)])?;
    assert!(code == Some(75) && says.contains("`listen.clients`"), "{says}");
    other.kill(id);
    let (code, says) = refusal(&[format!("data_dir={}", other.data_dir(id).display())])?;
    assert!(code == Some(78) && says.contains("cluster"), "{says}");
    Ok(())
}

#[tokio::test]
async fn a_rolling_restart_of_all_seven_under_load_loses_nothing() -> Result<()> {
    let cluster = launch(7).await?;
    let load = Load::start(&cluster).await?;
    restart_in_turn(&cluster, cluster.ids()).await?;
    let paid = load.finish().await?;
    for id in cluster.ids() {
        assert_eq!(received(&cluster, id).await?, paid);
        let log = cluster.log(id);
        assert!(log.contains("drained=true") && log.contains("trusted: its witness"), "{log}");
    }
    assert!(cluster.ids().any(|id| cluster.log(id).contains("handing the lead to")));
    Ok(())
}

#[tokio::test]
async fn a_dead_machine_is_replaced_at_a_new_address_under_load() -> Result<()> {
    let (cluster, dead) = (launch(5).await?, ReplicaId(4));
    let load = Load::start(&cluster).await?;
    cluster.reboot(dead)?;
    cluster.wipe(dead)?;

    let new_machine = Ports::claim()?;
    let (old, new) = (cluster.addresses(dead), new_machine.addresses(dead));
    let profile = cluster.dir().join("cluster.toml");
    let moved =
        fs::read_to_string(&profile)?.replace(&old.clients.to_string(), &new.clients.to_string());
    fs::write(profile, moved)?;
    kestrel_json(&cluster.dir(), "certificate renew --replica 4")?;
    cluster.set(dead, &format!("listen.peers={}", new.peers));
    cluster.set(dead, &format!("listen.clients={}", new.clients));
    cluster.start(dead)?;
    let peers = cluster.ids().map(|id| if id == dead { new } else { cluster.addresses(id) }.peers);
    let peers = format!("peers={:?}", Vec::from_iter(peers.map(|address| address.to_string())));
    cluster.ids().for_each(|id| cluster.set(id, &peers));
    restart_in_turn(&cluster, cluster.ids().filter(|&id| id != dead)).await?;
    cluster.serving(dead).await?;
    let paid = load.finish().await?;

    // Now nothing settles without the new machine's vote.
    cluster.kill(ReplicaId(0));
    cluster.kill(ReplicaId(1));
    let paid = paid + pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, dead).await?, paid);
    Ok(())
}

#[tokio::test]
async fn strangers_who_hold_sockets_open_keep_out_neither_members_nor_peers() -> Result<()> {
    let (cluster, besieged, peer) = (launch(3).await?, ReplicaId(0), ReplicaId(1));
    let at = cluster.addresses(besieged);
    let mut strangers = Vec::new();
    for (address, count) in [(at.admin, 100), (at.clients, 4200), (at.peers, 300)] {
        for _ in 0..count {
            strangers.push(TcpStream::connect(address).await?);
        }
    }
    // The admin port has no time limit on a silent socket: only a full lobby closes this one.
    assert_eq!(timeout(TIMEOUT, strangers[0].read(&mut [0])).await??, 0);

    cluster.kill(ReplicaId(2));
    restart_in_turn(&cluster, [peer]).await?;
    cluster.serving(besieged).await?;
    let paid = pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, besieged).await?, paid);
    Ok(())
}

#[test]
fn no_guide_puts_a_key_among_the_arguments_of_a_process() -> Result<()> {
    for path in ["README.md", "docs/integrating.md", "crates/cli/src/dev/mod.rs"] {
        assert!(!document(path)?.contains("Bearer $("), "{path}");
    }
    Ok(())
}

/// By default a replica closes connections once it takes three quarters of its machine.
#[test]
fn the_memory_advised_for_an_account_keeps_a_replica_under_its_limit() -> Result<()> {
    let manual = document("docs/deployment.md")?;
    let bytes_after = |words: &str| -> Result<u64> {
        let (_, rest) = manual.split_once(words).expect("the manual gives the figure");
        Ok(rest.split(' ').next().unwrap_or_default().parse()?)
    };
    let (advised, taken) =
        (bytes_after("A larger ledger needs ")?, bytes_after("The state takes ")?);
    assert!(advised * 3 / 4 >= taken * 6 / 5, "{advised} bytes are advised for 1.2 times {taken}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_clock_that_is_past_the_certificate_at_boot_gives_an_exit_that_systemd_retries()
-> Result<()> {
    let (cluster, id) = (Cluster::init(spec(1))?, ReplicaId(0));
    kestrel_json(&cluster.dir(), "certificate renew --replica 0 --days 1")?;
    cluster.wire_power()?;
    cluster.set_clock(id, 2 * 86_400_000)?;
    assert!(refuses(&cluster, id, &[75]).await?.contains("If the clock is wrong"));
    assert!(document("deploy/kestrel.service")?.contains("RestartPreventExitStatus=65 78\n"));
    cluster.set_clock(id, 0)?;
    cluster.start(id)?;
    cluster.ready().await.map(drop)
}

#[tokio::test]
async fn a_replica_outlives_sighup() -> Result<()> {
    let (cluster, id) = (launch(1).await?, ReplicaId(0));
    sh(&cluster.dir(), &format!("kill -HUP {}", cluster.pid(id).expect("it runs")))?;
    let has_acted = || cluster.pid(id).is_none() || cluster.log(id).contains("SIGHUP is ignored");
    eventually(|| async { has_acted().then_some(()) }).await;
    assert!(cluster.pid(id).is_some());
    pay_a_while(&cluster).await.map(drop)
}

#[tokio::test]
async fn a_replica_settles_and_stops_although_nobody_reads_its_log() -> Result<()> {
    let (cluster, id) = (launch(1).await?, ReplicaId(0));
    cluster.kill(id);
    let (_unread, mut pipe) = std::io::pipe()?;
    let mut start = tokio::process::Command::from(cluster.command("start", id)?);
    start.arg("--until-stdin-closes").stdin(std::process::Stdio::piped()).kill_on_drop(true);
    start.env("RUST_LOG", "trace").stderr(pipe.try_clone()?);
    // It fills the pipe, and ends when the reader is dropped.
    std::thread::spawn(move || std::io::copy(&mut std::io::repeat(b'\n'), &mut pipe));
    let mut replica = start.spawn()?;
    pay_a_while(&cluster).await?;
    assert!(timeout(TIMEOUT, replica.wait()).await??.success());
    Ok(())
}
