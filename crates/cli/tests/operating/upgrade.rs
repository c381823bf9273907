//! Upgrading, rolling back and activating new rules while members pay.
//!
//! The new release is this build with the trial rules switched on. Those refuse a payment of one
//! cent, so a replica that went on under the wrong rules would diverge at the first of them.

use anyhow::Context;
use kestrel_lab::cluster::eventually;
use kestrel_types::{Refusal, RulesSet, RulesVersion};

use super::*;

const OLD: RulesVersion = RulesVersion::NEWEST;
const NEW: RulesVersion = RulesVersion::TRIAL;

/// Takes effect at the replica's next start.
fn install(cluster: &Cluster, id: ReplicaId, release: RulesVersion) {
    cluster.set(id, &format!("execution.trial_rules={}", release == NEW));
}

async fn restart_on(cluster: &Cluster, id: ReplicaId, release: RulesVersion) -> Result<()> {
    install(cluster, id, release);
    restart_in_turn(cluster, [id]).await
}

/// Runs `kestrel` as the operator, off the thread that carries the load.
async fn operate(cluster: &Cluster, command: &str) -> Result<Output> {
    let (dir, command) = (cluster.dir(), format!("{command} --profile cluster.toml"));
    tokio::task::spawn_blocking(move || kestrel(&dir, &command)).await?
}

/// Exit code 3, for this reason.
async fn assert_refused(cluster: &Cluster, command: &str, refusal: Refusal) -> Result<()> {
    let output = operate(cluster, command).await?;
    let is_refused = output.status.code() == Some(3) && text(&output).contains(refusal.code());
    ensure!(is_refused, "kestrel {command}: {}", text(&output));
    Ok(())
}

/// A replica whose heartbeat is late counts as down, so the operator may have to ask again.
async fn activate(cluster: &Cluster, options: &str) -> Result<()> {
    let command = format!("rules activate {NEW}{options}");
    let settles =
        || async { operate(cluster, &command).await.ok()?.status.success().then_some(()) };
    eventually(settles).await.context("the activation was refused")
}

/// The replica ends by itself, asks for an upgrade, and takes nothing on its disk for damaged.
async fn assert_stops_for_upgrade(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    assert_eq!(cluster.exited(id).await?.code(), Some(78));
    let log = cluster.log(id);
    let last_words = log.lines().rfind(|line| line.contains("the replica stops")).unwrap_or("");
    assert!(last_words.contains(&format!("rules version {NEW}")) && last_words.contains("upgrade"));
    for evidence in ["diverged", "snapshot-damaged"] {
        assert!(!cluster.data_dir(id).join(evidence).exists(), "{evidence}");
    }
    Ok(())
}

/// Pays a cent every millisecond or so until `work` ends. Each must settle if its block has the
/// old rules, and be refused if it has the new. Returns how many settled.
async fn pay_during(cluster: &Cluster, work: impl Future<Output = Result<()>>) -> Result<i64> {
    let (client, mut answers) = (client(cluster)?, Vec::new());
    let mut sender = client.sender().await?;
    let pay = async {
        loop {
            answers.push(sender.number(one_cent()).send());
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! { ended = work => ended?, _ = pay => {} }

    let (mut settled, mut refused) = (Vec::new(), Vec::new());
    for answer in answers {
        let decision = answer.await?;
        match decision.outcome {
            Outcome::Settled => settled.push(decision.place.height),
            Outcome::Refused(Refusal::ZeroAmount) => refused.push(decision.place.height),
            outcome => panic!("{outcome}"),
        }
    }
    for (height, rules) in [(settled.iter().max(), OLD), (refused.iter().min(), NEW)] {
        let height = *height.expect("there were payments on both sides of the activation");
        assert_eq!(client.header(Some(height)).await?.0.rules, rules);
    }
    Ok(settled.len() as i64)
}

#[tokio::test]
async fn seven_are_upgraded_in_turn_and_one_is_rolled_back_before_the_activation() -> Result<()> {
    let (cluster, last) = (launch(7).await?, ReplicaId(6));
    let command = format!("rules activate {NEW}");
    let paid = pay_during(&cluster, async {
        for id in cluster.ids() {
            assert_refused(&cluster, &command, Refusal::RulesUnsupported).await?;
            restart_on(&cluster, id, NEW).await?;
        }
        restart_on(&cluster, last, OLD).await?;
        assert_refused(&cluster, &command, Refusal::RulesUnsupported).await?;
        let metrics = cluster.admin_get(last, "/metrics").await?.1;
        assert!(metrics.contains(&format!("kestrel_rules_version_max {OLD}.0")), "{metrics}");

        restart_on(&cluster, last, NEW).await?;
        cluster.kill(last);
        for id in cluster.running() {
            let operator = cluster.client(MemberId::OPERATOR)?.pinned(id);
            let misses_it =
                || async { operator.support().await.ok()?.0[6].is_none().then_some(()) };
            eventually(misses_it).await.context("a dead replica still counts")?;
        }
        assert_refused(&cluster, &command, Refusal::RulesUnsupported).await?;
        cluster.start(last)?;
        cluster.ready().await?;
        let status = text(&kestrel(&cluster.dir(), "status --dir .")?);
        assert!(
            status.contains(&command) && status.contains(env!("CARGO_PKG_VERSION")),
            "{status}"
        );

        activate(&cluster, "").await?;
        assert_refused(&cluster, &command, Refusal::RulesNotNewer).await?;
        restart_in_turn(&cluster, [ReplicaId(0)]).await
    })
    .await?;
    for id in cluster.ids() {
        assert_eq!(received(&cluster, id).await?, paid);
    }
    let shown = kestrel_json(&cluster.dir(), "rules show --profile cluster.toml")?;
    assert_eq!(
        shown,
        serde_json::json!({ "rules": NEW, "supported_rules": vec![RulesSet::KNOWN; 7] })
    );

    // An audit executes the whole history, each block under its own rules.
    kestrel_json(&cluster.dir(), "backup --out backup --profile cluster.toml")?;
    let audit = kestrel_json(&cluster.dir(), "audit backup --profile cluster.toml")?;
    assert_eq!(audit["executed_after"], 0);
    Ok(())
}

#[tokio::test]
async fn a_replica_that_meets_newer_rules_stops_and_comes_back_once_upgraded() -> Result<()> {
    let spec = Spec::with_accounts(5, &[(PAYER.0, 1, 1 << 40), (PAYEE.0, 1, 0)]);
    let spec = spec.set("execution.trial_rules=true").set("storage.snapshot_interval_blocks=200");
    let (cluster, behind) = (Cluster::launch(spec).await?, ReplicaId(4));
    let paid = pay_during(&cluster, async {
        restart_on(&cluster, behind, OLD).await?;
        let too_many = format!("rules activate {NEW} --without 2,3,4");
        assert_refused(&cluster, &too_many, Refusal::RulesUnsupported).await?;
        activate(&cluster, " --without 4").await?;

        // As it follows the leader, and again as it replays its log or catches up.
        assert_stops_for_upgrade(&cluster, behind).await?;
        cluster.start(behind)?;
        assert_stops_for_upgrade(&cluster, behind).await?;
        install(&cluster, behind, NEW);
        cluster.start(behind)?;
        let back = cluster.serving(behind).await?;
        assert!(!cluster.data_dir(behind).join("went-back").exists());

        // Rolled back too late, with a snapshot under the new rules on its disk.
        let later = back.replica.final_height().0 + 1000;
        cluster.status_until(behind, |it| it.replica.final_height().0 > later).await?;
        cluster.kill(behind);
        install(&cluster, behind, OLD);
        cluster.start(behind)?;
        assert_stops_for_upgrade(&cluster, behind).await?;

        // Rebuilt from its peers with the old release.
        cluster.wipe(behind)?;
        cluster.start(behind)?;
        assert_stops_for_upgrade(&cluster, behind).await?;
        install(&cluster, behind, NEW);
        cluster.start(behind)?;
        cluster.whole().await
    })
    .await?;
    assert_eq!(received(&cluster, behind).await?, paid);
    Ok(())
}

#[tokio::test]
async fn the_trial_rules_do_not_pass_for_a_version_below_them() -> Result<()> {
    let cluster = Cluster::launch(spec(7).set("execution.trial_rules=true")).await?;
    status_says(&cluster, &format!("rules activate {NEW}")).await;
    let next_release = format!("rules activate {} --deadline-ms 20000", OLD.0 + 1);
    assert_refused(&cluster, &next_release, Refusal::RulesUnsupported).await?;
    pay_a_while(&cluster).await?;
    assert_eq!(cluster.crashes(), [""; 0]);
    Ok(())
}
