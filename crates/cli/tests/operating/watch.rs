//! Metrics, alerts, logs, and who may use the console.

use kestrel_api::pb;
use kestrel_types::{HoldId, Request, Seq};
use prost::Message;

use super::*;

#[tokio::test]
async fn every_alert_has_its_metrics_and_a_runbook() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(0));
    let paid = pay_a_while(&cluster).await?;
    received(&cluster, id).await?;
    assert_eq!(cluster.admin_get(id, "/healthz").await?.0, 200);
    assert_eq!(cluster.admin_get(id, "/readyz").await?.0, 200);
    let mut metrics = String::new();
    for id in cluster.ids() {
        metrics += &cluster.admin_get(id, "/metrics").await?.1;
    }
    let settled = metrics.lines().filter_map(|line| {
        line.strip_prefix(r#"kestrel_answers_total{answer="settled"} "#)?.parse::<i64>().ok()
    });
    assert!(settled.sum::<i64>() >= paid);

    let (alerts, runbooks) = (document("deploy/alerts.yml")?, document("docs/runbooks.md")?);
    let reference = document("docs/reference.md")?;
    let words = || alerts.split(|c: char| !c.is_alphanumeric() && c != '_');
    // This one has no series until somebody is refused, as in `abuse`.
    // The archiver's own metrics are checked in the tests of the archive.
    let is_expected = |word: &&str| {
        *word != "kestrel_most_refused_per_second" && !word.starts_with("kestrel_archive_")
    };
    for metric in words().filter(|word| word.starts_with("kestrel_")).filter(is_expected) {
        assert!(metrics.lines().any(|line| line.starts_with(metric)), "{metric} is not exported");
    }
    for alert in words().filter(|word| word.starts_with("Kestrel")) {
        assert!(runbooks.contains(&format!("### {alert}\n")), "{alert} has no runbook");
    }
    for name in
        metrics.lines().filter_map(|line| line.strip_prefix("# TYPE kestrel_")?.split(' ').next())
    {
        assert!(reference.contains(&format!("`{name}")), "{name} is not documented");
    }
    Ok(())
}

#[tokio::test]
async fn the_log_is_json_on_request_and_holds_no_secret_however_verbose() -> Result<()> {
    let (cluster, id) = (launch(1).await?, ReplicaId(0));
    cluster.kill(id);
    let path = cluster.dir().join("verbose.log");
    let mut start = tokio::process::Command::from(cluster.command("start", id)?);
    start.args(["--set", "log.format=json"]).env("RUST_LOG", "trace").kill_on_drop(true);
    let mut replica = start.stderr(fs::File::create(&path)?).spawn()?;
    pay_a_while(&cluster).await?;
    replica.kill().await?;

    let log = fs::read_to_string(path)?;
    let whole_lines = log.rsplit_once('\n').map_or("", |(whole, _)| whole).lines();
    let lines: Vec<Value> = whole_lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
    assert!(lines.iter().any(|line| line["event"] == "trusted"));
    let signing_key = fs::read_to_string(cluster.replica_dir(id).join("signing.key"))?;
    for secret in [hex::encode(cluster.key(MemberId(1))?.secret), signing_key] {
        assert!(!log.contains(&secret[..16]));
    }
    Ok(())
}

#[tokio::test]
async fn the_console_shows_data_to_the_operator_alone_and_changes_nothing() -> Result<()> {
    let cluster = launch(1).await?;
    let url = |path| format!("http://{}{path}", cluster.addresses(ReplicaId(0)).admin);
    let code = |response: Result<ureq::http::Response<_>, _>| match response {
        Ok(response) => response.status().as_u16(),
        Err(ureq::Error::StatusCode(code)) => code,
        Err(error) => panic!("{error}"),
    };
    let [operator, member] = [0, 1].map(|id| cluster.key(MemberId(id)).unwrap().reveal());
    let forged = member.replace("kestrel_1_", "kestrel_0_");
    for (key, expected) in [(&operator[..], 200), (&member, 401), (&forged, 401), ("", 401)] {
        for path in ["/console/overview", "/v1/clients/1/requests/1"] {
            let get = ureq::get(url(path)).header("authorization", format!("Bearer {key}"));
            assert_eq!(code(get.call()), expected, "{path}");
        }
    }
    let post = ureq::post(url("/v1/batches")).header("authorization", format!("Bearer {operator}"));
    assert_eq!(code(post.send("{}")), 404);

    // gRPC pays no heed to the method. This is a batch of client 7 that releases a hold.
    let batch = pb::SubmitBatchRequest {
        client: 7,
        timeline: None,
        requests: vec![(&Request { seq: Seq(1), operation: Operation::Release(HoldId(0)) }).into()],
        signature: None,
        approval: None,
        since: None,
        since_time_us: None,
    };
    let body = [&[0, 0, 0, 0, batch.encoded_len() as u8], &batch.encode_to_vec()[..]].concat();
    let get = ureq::get(url("/kestrel.v1.Ledger/SubmitBatch")).force_send_body();
    assert_eq!(code(get.header("authorization", format!("Bearer {operator}")).send(&body)), 404);
    let line = cluster.direct(ReplicaId(0), &cluster.key(MemberId::OPERATOR)?)?;
    assert_eq!(line.status(7, Seq(1), None).await?.0, None);
    Ok(())
}

#[tokio::test]
async fn status_does_not_vouch_for_a_cluster_whose_port_another_has_taken() -> Result<()> {
    let (stopped, other, id) = (launch(1).await?, launch(1).await?, ReplicaId(0));
    stopped.kill(id);
    let settings = stopped.replica_dir(id).join("replica.toml");
    let [was, taken] = [&stopped, &other].map(|it| it.addresses(id).admin.port().to_string());
    let ports =
        fs::read_to_string(&settings)?.replace(&format!(":{was}\""), &format!(":{taken}\""));
    fs::write(&settings, ports)?;

    let status = kestrel(&stopped.dir(), "status --dir .")?;
    assert!(!status.status.success() && text(&status).contains("another"), "{}", text(&status));
    Ok(())
}

#[tokio::test]
async fn the_admin_port_answers_only_to_an_address_or_a_name_of_its_own() -> Result<()> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let spec = Spec::with_accounts(1, &[]).set("admin.hosts=['kestrel.example']");
    let cluster = Cluster::launch(spec).await?;
    for (host, status) in [
        ("127.0.0.1:1", "200"),
        ("[::1]", "200"),
        ("localhost:80", "200"),
        ("Kestrel.example:7402", "200"),
        ("evil.example", "421"),
        ("127.0.0.1.evil.example", "421"),
    ] {
        for path in ["/status", "/"] {
            let admin = cluster.addresses(ReplicaId(0)).admin;
            let (mut stream, mut line) = (tokio::net::TcpStream::connect(admin).await?, [0; 12]);
            let request = format!("GET {path} HTTP/1.1\r\nhost: {host}\r\n\r\n");
            stream.write_all(request.as_bytes()).await?;
            stream.read_exact(&mut line).await?;
            assert_eq!(str::from_utf8(&line)?, format!("HTTP/1.1 {status}"), "{host}{path}");
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn status_does_not_count_on_a_replica_whose_history_hangs() -> Result<()> {
    let cluster = Cluster::init(spec(3))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    let leader = cluster.ready().await?;
    let hung = ReplicaId((leader.0 + 1) % 3);
    cluster.hang_history(hung)?;
    received(&cluster, leader).await?;
    status_says(&cluster, &format!("Replica {hung} has waited")).await;
    status_says(&cluster, "0 more may fail").await;
    Ok(())
}

/// The history is synced for a snapshot. No block follows that one, so none waits behind the sync.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn status_sees_a_hung_sync_of_the_history_on_an_idle_ledger() -> Result<()> {
    const SNAPSHOT_AT: u64 = 30;
    let setting = format!("storage.snapshot_interval_blocks={SNAPSHOT_AT}");
    let cluster = Cluster::init(spec(3).set(&setting))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    let leader = cluster.ready().await?;
    let hung = ReplicaId((leader.0 + 1) % 3);
    cluster.jam_history(hung)?;
    let mut sender = client(&cluster)?.pinned(leader).sender().await?;
    while cluster.serving(leader).await?.replica.final_height().0 < SNAPSHOT_AT {
        let height = sender.number(one_cent()).send().await?.place.height;
        for id in [leader, hung] {
            cluster.status_until(id, |it| it.replica.final_height() >= height).await?;
        }
    }
    status_says(&cluster, &format!("Replica {hung} has waited")).await;
    status_says(&cluster, "0 more may fail").await;
    Ok(())
}

/// Only a snapshot lets the log be cut, so that grows until the disk is full.
#[tokio::test]
async fn status_names_a_replica_whose_snapshots_hang() -> Result<()> {
    let cluster = Cluster::init(spec(3).set("storage.snapshot_interval_blocks=10"))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    let leader = cluster.ready().await?;
    let hung = ReplicaId((leader.0 + 1) % 3);
    cluster.jam_snapshots(hung)?;
    let mut sender = client(&cluster)?.pinned(leader).sender().await?;
    for _ in 0..30 {
        let height = sender.number(one_cent()).send().await?.place.height;
        cluster.status_until(hung, |it| it.replica.final_height() >= height).await?;
    }
    status_says(&cluster, &format!("Replica {hung} has waited")).await;
    Ok(())
}
