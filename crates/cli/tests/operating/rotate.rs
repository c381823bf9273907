//! Replacing certificates and keys while the cluster works.

use kestrel_lab::cluster::eventually;

use super::*;

#[tokio::test]
async fn the_authority_is_replaced_under_load_and_its_certificates_are_then_refused() -> Result<()>
{
    let (cluster, victim) = (launch(3).await?, ReplicaId(2));
    let (dir, home) = (cluster.dir(), cluster.replica_dir(victim));
    kestrel_json(&dir, "certificate add-authority")?;
    for file in ["ca.pem", "tls.pem", "tls.key"] {
        fs::copy(home.join(file), home.join(format!("stolen-{file}")))?;
    }
    let load = Load::start(&cluster).await?;
    restart_in_turn(&cluster, cluster.ids()).await?;
    for id in cluster.ids() {
        kestrel_json(&dir, &format!("certificate renew --replica {id}"))?;
        restart_in_turn(&cluster, [id]).await?;
    }
    kestrel_json(&dir, "certificate retire-authorities")?;
    restart_in_turn(&cluster, cluster.ids()).await?;
    let paid = load.finish().await?;
    assert_eq!(received(&cluster, victim).await?, paid);

    cluster.kill(victim);
    let stolen = "authorities='stolen-ca.pem', certificate='stolen-tls.pem', key='stolen-tls.key'";
    cluster.set(victim, &format!("tls={{ {stolen} }}"));
    cluster.start(victim)?;
    let refusals =
        || async { (cluster.log(victim).matches("UnknownCA").count() >= 2).then_some(()) };
    assert!(eventually(refusals).await.is_some(), "{}", cluster.log(victim));
    assert!(!cluster.status(victim).await.is_some_and(|status| status.replica.serving));
    Ok(())
}

#[tokio::test]
async fn a_member_key_is_replaced_with_no_moment_at_which_neither_works() -> Result<()> {
    let cluster = launch(3).await?;
    let run = |command: &str| kestrel(&cluster.dir(), &format!("{command} --profile cluster.toml"));
    let pays = |key: &str| {
        let output = run(&format!("transfer --from {PAYER} --to {PAYEE} --amount 1 --key {key}"))?;
        anyhow::Ok(output.status.success())
    };
    let added = run("member keys add 1 --out new.key")?;
    assert!(added.status.success(), "{}", text(&added));
    assert!(pays("keys/member-1.key")? && pays("new.key")?);
    assert!(run("member keys revoke 1 1")?.status.success());
    assert!(!pays("keys/member-1.key")? && pays("new.key")?);
    Ok(())
}

#[tokio::test]
async fn a_change_of_authority_that_is_interrupted_repeated_or_out_of_order_strands_nobody()
-> Result<()> {
    let cluster = launch(7).await?;
    let dir = cluster.dir();
    let is_refused = |command: &str, advice: &str| {
        let output = kestrel(&dir, &format!("certificate {command}"))?;
        ensure!(!output.status.success() && text(&output).contains(advice), "{}", text(&output));
        Ok(())
    };
    // It stopped after it had written the new key.
    sh(&dir, "cp cluster.toml before.toml")?;
    kestrel_json(&dir, "certificate add-authority")?;
    sh(&dir, "mv before.toml cluster.toml")?;
    is_refused("renew --replica 0", "add-authority`: run that again")?;

    let mut paid = 0;
    for _ in 0..2 {
        kestrel_json(&dir, "certificate add-authority")?;
        let load = Load::start(&cluster).await?;
        restart_in_turn(&cluster, cluster.ids()).await?;
        for id in cluster.ids() {
            let renew = format!("certificate renew --replica {id}");
            is_refused("retire-authorities", &renew)?;
            kestrel_json(&dir, &renew)?;
            restart_in_turn(&cluster, [id]).await?;
        }
        paid += load.finish().await?;
    }
    for _ in 0..2 {
        kestrel_json(&dir, "certificate retire-authorities")?;
    }
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.start_all()?;
    assert_nothing_lost(&cluster, paid).await
}

#[test]
fn an_authority_is_not_retired_while_a_member_has_only_its_certificate() -> Result<()> {
    let home = tempfile::tempdir()?;
    let dir = home.path();
    kestrel_json(dir, "init --dir . --replicas 1 --members 2 --member-certificates")?;
    sh(dir, "rm keys/member-*")?;
    for command in ["add-authority", "renew --replica 0", "member 1"] {
        kestrel_json(dir, &format!("certificate {command}"))?;
    }
    let profile = fs::read(dir.join("cluster.toml"))?;
    let early = kestrel(dir, "certificate retire-authorities")?;
    assert!(!early.status.success() && text(&early).contains("member 0 2`"), "{}", text(&early));
    assert_eq!(fs::read(dir.join("cluster.toml"))?, profile);
    kestrel_json(dir, "certificate member 0 2")?;
    kestrel_json(dir, "certificate retire-authorities").map(drop)
}
