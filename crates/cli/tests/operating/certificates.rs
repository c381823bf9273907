//! Requiring members' client certificates.

use kestrel_client::Error;
use kestrel_lab::cluster::{Genesis, eventually};

use super::*;

fn certificate(cluster: &Cluster, member: u64) -> Result<String> {
    Ok(fs::read_to_string(cluster.dir().join(format!("keys/member-{member}.pem")))?)
}

/// Whether member 1's key pays, with this certificate.
async fn pay(
    cluster: &Cluster,
    certificate: Option<&str>,
    deadline: Duration,
) -> Result<(), Error> {
    let (profile, key) = (cluster.profile(), cluster.key(MemberId(1)).unwrap());
    let options = Options { deadline, ..Options::default() };
    let client = match certificate {
        Some(pem) => Client::with_certificate(profile, key, pem, options)?,
        None => Client::new(profile, key, options)?,
    };
    assert_eq!(client.sender().await?.number(one_cent()).send().await?.outcome, Outcome::Settled);
    Ok(())
}

/// Whether the handshake fails with this alert. A try can also run out of time before it gets there.
async fn is_refused(cluster: &Cluster, certificate: Option<&str>, alert: &str) -> bool {
    let refusal = || async {
        let error = pay(cluster, certificate, Duration::from_millis(300)).await.unwrap_err();
        error.to_string().contains(alert).then_some(())
    };
    eventually(refusal).await.is_some()
}

#[tokio::test]
async fn once_certificates_are_required_a_key_works_only_with_its_members_own() -> Result<()> {
    let (cluster, other) = (launch(1).await?, Cluster::init(Spec::with_accounts(1, &[]))?);
    kestrel_json(&cluster.dir(), "certificate member 0 1 2")?;
    kestrel_json(&other.dir(), "certificate member 1")?;
    let (own, foreign) = (certificate(&cluster, 1)?, certificate(&other, 1)?);
    pay(&cluster, Some(&own), TIMEOUT).await?;

    let id = ReplicaId(0);
    cluster.set(id, "tls.require_member_certificates=true");
    restart_in_turn(&cluster, [id]).await?;
    pay(&cluster, Some(&own), TIMEOUT).await?;
    assert!(is_refused(&cluster, None, "CertificateRequired").await);
    assert!(is_refused(&cluster, Some(&foreign), "UnknownCA").await);
    let of_replica = |file| fs::read_to_string(cluster.replica_dir(id).join(file));
    for wrong in [certificate(&cluster, 2)?, of_replica("tls.pem")? + &of_replica("tls.key")?] {
        let error = pay(&cluster, Some(&wrong), TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("not that of member 1"), "{error}");
    }

    let balance = format!("balance {PAYEE} --profile cluster.toml --deadline-ms 120000");
    assert_eq!(kestrel_json(&cluster.dir(), &balance)?["account"]["balance"], "2");
    let borrowed = format!("{balance} --certificate keys/member-1.pem");
    assert!(text(&kestrel(&cluster.dir(), &borrowed)?).contains("not that of member 0"));
    Ok(())
}

#[test]
fn init_can_require_certificates_and_then_writes_one_for_each_member() -> Result<()> {
    let home = tempfile::tempdir()?;
    kestrel_json(home.path(), "init --dir . --replicas 1 --members 2 --member-certificates")?;
    for name in ["operator", "member-1", "member-2"] {
        let file = home.path().join(format!("keys/{name}.pem")).metadata()?;
        assert_eq!(std::os::unix::fs::PermissionsExt::mode(&file.permissions()) & 0o777, 0o600);
    }
    let config = kestrel_server::Config::load(&home.path().join("replica-0/replica.toml"), &[])?;
    assert!(config.tls.require_member_certificates);
    Ok(())
}

#[tokio::test]
async fn a_restored_cluster_requires_certificates_if_the_old_ones_settings_do() -> Result<()> {
    let old = launch(3).await?;
    pay(&old, None, TIMEOUT).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml --deadline-ms 120000")?;
    let restore = |words: &str| -> Result<String> {
        let output = kestrel(&old.dir(), &format!("restore backup --replicas 1 {words}"))?;
        ensure!(output.status.success(), "{}", text(&output));
        Ok(text(&output))
    };
    assert!(restore("--dir lax --profile cluster.toml")?.contains("--member-certificates"));
    assert!(!old.dir().join("lax/keys/member-1.pem").exists());

    // One replica's setting is enough, as it is in a cluster that runs.
    sh(&old.dir(), "sed -i 's/certificates = false/certificates = true/' replica-2/replica.toml")?;
    sh(&old.dir(), "echo damaged > replica-0/replica.toml")?;
    assert!(restore("--dir strict --profile cluster.toml")?.contains("strict/keys/member-*.pem"));

    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let (new, id) = (Cluster::init(Spec { genesis, ..spec(1) })?, ReplicaId(0));
    new.start(id)?;
    assert!(is_refused(&new, None, "CertificateRequired").await);
    new.ready().await?;
    new.open().await?;
    pay(&new, Some(&certificate(&new, 1)?), TIMEOUT).await?;
    Ok(())
}

#[tokio::test]
async fn a_restore_heeds_old_settings_that_it_could_not_run_and_names_those_it_cannot_read()
-> Result<()> {
    let old = launch(1).await?;
    pay(&old, None, TIMEOUT).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml --deadline-ms 120000")?;
    let restore = |dir: &str| format!("restore backup --replicas 1 --profile cluster.toml {dir}");

    sh(&old.dir(), "sed -i 's/certificates = false/certificates = true/' replica-0/replica.toml")?;
    sh(&old.dir(), "echo 'key_of_another_release = 1' >> replica-0/replica.toml")?;
    let summary = kestrel_json(&old.dir(), &restore("--dir strict"))?;
    let config =
        kestrel_server::Config::load(&old.dir().join("strict/replica-0/replica.toml"), &[]);
    assert!(config?.tls.require_member_certificates);
    assert_eq!(summary["member_certificates"], true);

    sh(&old.dir(), "echo damaged > replica-0/replica.toml")?;
    let output = kestrel(&old.dir(), &restore("--dir lax"))?;
    assert!(
        output.status.success() && text(&output).contains("Cannot read replica-0/replica.toml")
    );
    Ok(())
}

#[tokio::test]
async fn a_machine_with_old_settings_requires_certificates_because_its_peers_do() -> Result<()> {
    let (cluster, replaced) = (launch(3).await?, ReplicaId(2));
    kestrel_json(&cluster.dir(), "certificate member 0 1")?;
    let thief = cluster.direct(replaced, &cluster.key(MemberId(1))?)?;
    let mut feed = thief.feed().await?;
    for id in [0, 1].map(ReplicaId) {
        cluster.set(id, "tls.require_member_certificates=true");
        restart_in_turn(&cluster, [id]).await?;
    }
    let is_closed = async { while let Ok(Some(_)) = feed.message().await {} };
    assert!(tokio::time::timeout(TIMEOUT, is_closed).await.is_ok(), "an open connection stays");

    cluster.reboot(replaced)?;
    cluster.wipe(replaced)?;
    cluster.start(replaced)?;
    cluster.serving(replaced).await?;
    let payment = kestrel_types::Request { seq: kestrel_types::Seq(1), operation: one_cent() };
    let thief = cluster.direct(replaced, &cluster.key(MemberId(1))?)?;
    assert!(thief.submit(1, &[payment]).await.is_err(), "a key alone has paid");
    pay(&cluster, Some(&certificate(&cluster, 1)?), TIMEOUT).await?;
    status_says(&cluster, "Replica 2 asks for members' certificates only because").await;
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_connection_does_not_outlast_its_certificate() -> Result<()> {
    let (cluster, id) = (Cluster::init(spec(1))?, ReplicaId(0));
    kestrel_json(&cluster.dir(), "certificate member 1 --days 1")?;
    cluster.wire_power()?;
    cluster.start(id)?;
    cluster.ready().await?;
    cluster.set(id, "tls.require_member_certificates=true");
    restart_in_turn(&cluster, [id]).await?;
    let (key, own) = (cluster.key(MemberId(1))?, certificate(&cluster, 1)?);
    let options = Options { deadline: Duration::from_secs(5), ..Options::default() };
    let member = Client::with_certificate(cluster.profile(), key, &own, options)?;
    let read = || member.balance(PAYEE, Freshness::Linearizable);
    assert!(eventually(|| async { read().await.ok() }).await.is_some());
    cluster.set_clock(id, 2 * 86_400_000)?;
    let has_ended = |error: &Error| error.to_string().contains("CertificateExpired");
    assert!(eventually(|| async { read().await.err().filter(has_ended) }).await.is_some());
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_replica_whose_certificate_has_ended_is_neither_ready_nor_healthy() -> Result<()> {
    let (cluster, id) = (Cluster::init(spec(1))?, ReplicaId(0));
    kestrel_json(&cluster.dir(), "certificate renew --replica 0 --days 1")?;
    cluster.wire_power()?;
    cluster.start(id)?;
    cluster.ready().await?;
    assert_eq!(status_says(&cluster, "Within 30 days").await, Some(0));
    cluster.set_clock(id, 2 * 86_400_000)?;
    let is_unready =
        || async { cluster.admin_get(id, "/readyz").await.ok().filter(|it| it.0 == 503) };
    assert!(eventually(is_unready).await.is_some_and(|(_, why)| why.contains("certificate")));
    assert!(cluster.admin_get(id, "/metrics").await?.1.contains("kestrel_serving 0"));
    assert_eq!(status_says(&cluster, "certificates that have ended").await, Some(1));
    Ok(())
}

#[tokio::test]
async fn status_and_the_metrics_tell_of_a_members_certificate_until_it_is_renewed() -> Result<()> {
    let (cluster, id) = (launch(1).await?, ReplicaId(0));
    cluster.set(id, "tls.require_member_certificates=true");
    restart_in_turn(&cluster, [id]).await?;
    for (days, words) in [(20, "The certificate of member 1 lasts only until"), (90, "is healthy")]
    {
        kestrel_json(&cluster.dir(), &format!("certificate member 1 --days {days}"))?;
        pay(&cluster, Some(&certificate(&cluster, 1)?), TIMEOUT).await?;
        status_says(&cluster, words).await;
        let (_, metrics) = cluster.admin_get(id, "/metrics").await?;
        let name = "kestrel_member_certificate_expiry_timestamp_seconds ";
        let end: f64 = metrics.lines().find_map(|it| it.strip_prefix(name)).expect(name).parse()?;
        let days_left = (end - std::time::UNIX_EPOCH.elapsed()?.as_secs_f64()) / 86_400.0;
        assert_eq!(days_left.round(), f64::from(days));
    }
    Ok(())
}
