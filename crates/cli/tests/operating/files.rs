//! A file is paid once, however its runs end, on a cluster that requires signatures.

use std::{fs, process::Command};

use anyhow::Result;
use jiff::Timestamp;
use kestrel_client::{Client, Options, Profile};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{MemberId, PaymentId, Policy, ReplicaId};

use crate::{kestrel, kestrel_json, received, spec, text};

const SEND: &str = "file send wages.csv --from 10 --message-id wages --profile cluster.toml";

async fn launch(rows: &str) -> Result<Cluster> {
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let cluster = Cluster::launch(Spec { policy, ..spec(3) }).await?;
    fs::write(cluster.dir().join("wages.csv"), format!("to,amount\n{rows}"))?;
    Ok(cluster)
}

/// [`SEND`] with the total of these whole amounts.
fn send(total: u32) -> String {
    format!("{SEND} --total {total}.00")
}

/// Leaves only the newest block.
async fn raise_floor(cluster: &Cluster) -> Result<()> {
    let profile = Profile::load(cluster.dir().join("cluster.toml"))?;
    let operator = Client::new(&profile, cluster.key(MemberId::OPERATOR)?, Options::default())?;
    let (newest, _) = operator.header(None).await?;
    _ = operator.set_floor(newest.height, newest.parent).await?;
    for id in cluster.ids() {
        while operator.pinned(id).retention().await?.floor < newest.height {}
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payroll_that_is_killed_and_run_again_is_paid_once() -> Result<()> {
    let cluster = launch(&"20,0.01\n".repeat(100_000)).await?;
    let mut first = Command::new(env!("CARGO_BIN_EXE_kestrel"))
        .args(send(1000).split(' '))
        .current_dir(cluster.dir())
        .spawn()?;
    while received(&cluster, ReplicaId(0)).await? == 0 && first.try_wait()?.is_none() {}
    first.kill()?;
    first.wait()?;
    let again = kestrel_json(&cluster.dir(), &format!("{} --deadline-ms 40000", send(1000)))?;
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
        ("--total 3", "EUR has 2 decimals"),
        ("--count 2", "give --total"),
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
    let sent = kestrel_json(&cluster.dir(), &send(3))?;
    assert_eq!((&sent["settled"]["totals"]["EUR"], &sent["repeats"]), (&"3.00".into(), &0.into()));

    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n20,5\n")?;
    assert_eq!(kestrel(&cluster.dir(), &send(6))?.status.code(), Some(4));
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 300);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_first_run_is_past_retention_is_not_paid_again() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let created = Timestamp::now();
    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n")?;
    kestrel_json(&cluster.dir(), &send(1))?;
    kestrel_json(&cluster.dir(), &send(1).replace("id wages", "id bonus --again"))?;
    raise_floor(&cluster).await?;
    // A fresh copy looks new to the file system.
    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n")?;
    let refusal = |options: &str| {
        let again = kestrel(&cluster.dir(), &format!("{}{options}", send(1)))?;
        assert_eq!(again.status.code(), Some(1), "{}", text(&again));
        anyhow::Ok(text(&again))
    };
    assert!(refusal(&format!(" --created {created}"))?.contains("--late"));
    assert!(refusal(" --created 2999-01-01")?.contains("in the future"));
    let undated = refusal("")?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 200);

    // No time that the refusal prints lets the file pass.
    let times = Vec::from_iter(undated.split([' ', ',', '`']).flat_map(str::parse::<Timestamp>));
    assert!(undated.contains("--created") && !times.is_empty(), "{undated}");
    for time in times {
        refusal(&format!(" --created {time}"))?;
    }
    let new =
        send(1).replace("id wages", &format!("id overtime --again --created {}", Timestamp::now()));
    for repeats in [0, 1] {
        assert_eq!(kestrel_json(&cluster.dir(), &new)?["repeats"], repeats);
    }
    kestrel_json(&cluster.dir(), &send(1).replace("id wages", "id arrears --again --late"))?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 400);

    // The new rows are looked up in a history that is not whole.
    fs::write(cluster.dir().join("wages.csv"), "to,amount\n20,1\n20,2\n20,3\n")?;
    kestrel_json(&cluster.dir(), &new.replace("total 1.00", "total 6.00"))?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 900);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_run_that_is_past_retention_sends_no_row_again() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let send = |id| {
        let late = send(1).replace("id wages", &format!("id {id} --late"));
        fs::write(cluster.dir().join("wages.csv"), format!("id,to,amount\n{id},20,1\n"))?;
        anyhow::Ok(kestrel(&cluster.dir(), &late)?.status.code())
    };
    assert_eq!([send("a")?, send("a")?, send("b")?], [Some(0); 3]);
    raise_floor(&cluster).await?;
    assert_eq!([send("a")?, send("c")?], [Some(1), Some(0)]);
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 300);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_is_inserted_among_its_like_has_no_other_paid_again() -> Result<()> {
    let cluster = launch("20,1\n20,2\n").await?;
    kestrel_json(&cluster.dir(), &send(3))?;
    for (rows, code, paid) in [([7, 1, 2], 4, 300), ([1, 7, 2], 4, 300), ([1, 2, 7], 0, 1000)] {
        let rows = rows.map(|amount| format!("20,{amount}\n")).concat();
        fs::write(cluster.dir().join("wages.csv"), format!("to,amount\n{rows}"))?;
        assert_eq!(kestrel(&cluster.dir(), &send(10))?.status.code(), Some(code));
        assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_series_of_like_rows_grows_only_at_its_end() -> Result<()> {
    let rows = Vec::from_iter((1..=100).map(|amount| format!("20,{amount}\n")));
    let cluster = launch(&rows.concat()).await?;
    kestrel_json(&cluster.dir(), &send(5050))?;
    let longer = format!("{SEND} --total 5050.02");
    for (at, code, paid) in [(17, 4, 505_000), (99, 4, 505_000), (100, 0, 505_002)] {
        let (above, below) = (rows[..at].concat(), rows[at..].concat());
        let grown = format!("to,amount\n{above}20,0.01\n20,0.01\n{below}");
        fs::write(cluster.dir().join("wages.csv"), grown)?;
        assert_eq!(kestrel(&cluster.dir(), &longer)?.status.code(), Some(code));
        assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_is_not_shifted_onto_an_id_that_a_crash_left_unused() -> Result<()> {
    let cluster = launch("").await?;
    // What a run of 1, 2, 3 leaves if it makes no claim, and only its second row is lost.
    let id = |rank| PaymentId::from_name(&format!("payment|wages|10|20|{rank}").replace('|', "\0"));
    let left = format!("id,to,amount\n{},20,1\n{},20,3\n", id(""), id("|3"));
    fs::write(cluster.dir().join("wages.csv"), left)?;
    kestrel_json(&cluster.dir(), &send(4).replace("id wages", "id other"))?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 400);
    for (rows, late, code, paid) in [
        ("20,1\n20,3\n20,2\n", "", 4, 400),
        ("20,1\n20,3\n20,2\n", " --late", 4, 400),
        ("20,1\n20,2\n20,3\n", "", 4, 400),
        ("20,1\n20,2\n20,3\n", " --late", 0, 600),
    ] {
        fs::write(cluster.dir().join("wages.csv"), format!("to,amount\n{rows}"))?;
        assert_eq!(kestrel(&cluster.dir(), &(send(6) + late))?.status.code(), Some(code));
        assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    }
    Ok(())
}
