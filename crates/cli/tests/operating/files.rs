//! A file is paid once, however its runs end, on a cluster that requires signatures.

use std::{fs, process::Command};

use anyhow::Result;
use kestrel_client::{Client, Options, Profile};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{MemberId, Policy, ReplicaId};

use crate::{kestrel, kestrel_json, received, spec, text};

const SEND: &str = "file send wages.csv --from 10 --message-id wages --profile cluster.toml";

async fn launch(rows: &str) -> Result<Cluster> {
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let cluster = Cluster::launch(Spec { policy, ..spec(3) }).await?;
    fs::write(cluster.dir().join("wages.csv"), format!("to,amount\n{rows}"))?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payroll_that_is_killed_and_run_again_is_paid_once() -> Result<()> {
    let cluster = launch(&"20,0.01\n".repeat(100_000)).await?;
    let mut first = Command::new(env!("CARGO_BIN_EXE_kestrel"))
        .args(SEND.split(' '))
        .current_dir(cluster.dir())
        .spawn()?;
    while received(&cluster, ReplicaId(0)).await? == 0 && first.try_wait()?.is_none() {}
    first.kill()?;
    first.wait()?;
    let again = kestrel_json(&cluster.dir(), &format!("{SEND} --deadline-ms 40000"))?;
    assert_eq!(again["settled"]["count"], 100_000);
    assert_ne!(again["repeats"], 0);
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 100_000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistake_pays_nothing_and_uses_no_id_up() -> Result<()> {
    let cluster = launch("20,1\n20,2\n").await?;
    for (option, error) in [
        ("--total 3.01", "add up to 3.00"),
        ("--count 3", "has 2 transactions"),
        ("--currency USD", "line 2: the amount is in USD"),
        ("--as 0", "line 2: member 0 has no account 10"),
        ("--report wages.csv", "cannot replace"),
        ("--report nowhere/report.xml", "cannot write"),
    ] {
        let output = kestrel(&cluster.dir(), &format!("{SEND} {option}"))?;
        assert!(
            output.status.code() == Some(1) && text(&output).contains(error),
            "{}",
            text(&output)
        );
    }
    let sent = kestrel_json(&cluster.dir(), SEND)?;
    assert_eq!((&sent["settled"]["totals"]["EUR"], &sent["repeats"]), (&"3.00".into(), &0.into()));

    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n20,5\n")?;
    assert_eq!(kestrel(&cluster.dir(), SEND)?.status.code(), Some(4));
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 300);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_first_run_is_past_retention_is_not_paid_again() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n")?;
    kestrel_json(&cluster.dir(), SEND)?;
    kestrel_json(&cluster.dir(), &SEND.replace("id wages", "id bonus"))?;
    let profile = Profile::load(cluster.dir().join("cluster.toml"))?;
    let operator = Client::new(&profile, cluster.key(MemberId::OPERATOR)?, Options::default())?;
    let (newest, _) = operator.header(None).await?;
    _ = operator.set_floor(newest.height, newest.parent).await?;
    for id in cluster.ids() {
        while operator.pinned(id).retention().await?.floor < newest.height {}
    }
    let again = kestrel(&cluster.dir(), SEND)?;
    assert!(again.status.code() == Some(1) && text(&again).contains("--late"), "{}", text(&again));
    kestrel_json(&cluster.dir(), &SEND.replace("id wages", "id arrears --late"))?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 300);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_is_inserted_among_its_like_has_no_other_paid_again() -> Result<()> {
    let cluster = launch("20,1\n20,2\n").await?;
    kestrel_json(&cluster.dir(), SEND)?;
    for (rows, code, paid) in [([7, 1, 2], 4, 300), ([1, 7, 2], 4, 300), ([1, 2, 7], 0, 1000)] {
        let rows = rows.map(|amount| format!("20,{amount}\n")).concat();
        fs::write(cluster.dir().join("wages.csv"), format!("to,amount\n{rows}"))?;
        assert_eq!(kestrel(&cluster.dir(), SEND)?.status.code(), Some(code));
        assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    }
    Ok(())
}
