//! Requiring members' client certificates.

use kestrel_client::Error;
use kestrel_lab::cluster::eventually;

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
    pay(&cluster, Some(&own), PATIENCE).await?;

    let id = ReplicaId(0);
    cluster.set(id, "tls.require_member_certificates=true");
    restart_in_turn(&cluster, [id]).await?;
    pay(&cluster, Some(&own), PATIENCE).await?;
    assert!(is_refused(&cluster, None, "CertificateRequired").await);
    assert!(is_refused(&cluster, Some(&foreign), "UnknownCA").await);
    let of_replica = |file| fs::read_to_string(cluster.replica_dir(id).join(file));
    for wrong in [certificate(&cluster, 2)?, of_replica("tls.pem")? + &of_replica("tls.key")?] {
        let error = pay(&cluster, Some(&wrong), PATIENCE).await.unwrap_err();
        assert!(error.to_string().contains("not that of member 1"), "{error}");
    }

    let balance = format!("balance {PAYEE} --profile cluster.toml --deadline-ms 120000");
    assert_eq!(kestrel_json(&cluster.dir(), &balance)?["balance"], 2);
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
