//! What the operator sees while members suffer, and while somebody is being refused.

use kestrel_lab::cluster::eventually;
use kestrel_types::{HoldId, MemberKey, Request, Seq};

use super::*;

const ONLY: ReplicaId = ReplicaId(0);

async fn metric(cluster: &Cluster, series: &str) -> Option<f64> {
    let (_, page) = cluster.admin_get(ONLY, "/metrics").await.ok()?;
    page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

/// Waits until `kestrel status` says all of this at once.
async fn status_says(cluster: &Cluster, phrases: &[&str]) {
    let status = || text(&kestrel(&cluster.dir(), "status --dir .").expect("it runs"));
    let says = || async { Some(status()).filter(|it| phrases.iter().all(|one| it.contains(one))) };
    assert!(eventually(says).await.is_some(), "{phrases:?} are not all in:\n{}", status());
}

fn payment(seq: u64) -> [Request; 1] {
    [Request { seq: Seq(seq), operation: one_cent() }]
}

#[tokio::test]
async fn latency_includes_the_time_that_a_request_waited_to_be_read() -> Result<()> {
    let cluster = launch(1).await?;
    let line = cluster.direct(ONLY, &cluster.key(MemberId(1))?)?;
    line.submit(1, &payment(1)).await?;
    let quick_before = metric(&cluster, r#"kestrel_wait_seconds_bucket{le="1.0"}"#).await;

    cluster.pause(ONLY);
    let resume = async {
        sleep(Duration::from_secs(2)).await;
        cluster.resume(ONLY);
    };
    let second = payment(2);
    tokio::join!(line.submit(1, &second), resume).0?;

    assert_eq!(metric(&cluster, "kestrel_wait_seconds_count").await, Some(2.0));
    assert_eq!(metric(&cluster, r#"kestrel_wait_seconds_bucket{le="1.0"}"#).await, quick_before);
    assert!(quick_before.is_some());
    Ok(())
}

#[tokio::test]
async fn status_is_not_healthy_while_members_wait_and_is_again_afterwards() -> Result<()> {
    let cluster = Arc::new(launch(1).await?);
    let load = Load::start(&cluster).await?;
    // The replica is well whenever it runs, so only its members' latency can tell.
    let stutter = tokio::spawn({
        let cluster = cluster.clone();
        async move {
            loop {
                cluster.pause(ONLY);
                std::thread::sleep(Duration::from_millis(500));
                cluster.resume(ONLY);
                sleep(Duration::from_millis(100)).await;
            }
        }
    });
    status_says(&cluster, &["degraded", "answers 1 of its 1 members late", "member 1"]).await;
    stutter.abort();
    load.finish().await?;
    status_says(&cluster, &["is healthy"]).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_status_and_the_log_name_who_is_refused_and_not_whom_a_key_claims() -> Result<()> {
    let accounts = [(PAYER.0, 1, 0), (PAYEE.0, 2, 0)];
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await?;
    let forged = MemberKey { secret: [7; 32], ..cluster.key(MemberId(1))? };
    let mut hostile = tokio::task::JoinSet::<()>::new();
    for key in std::iter::repeat_n(forged, 2).chain([cluster.key(MemberId(2))?]) {
        let line = cluster.direct(ONLY, &key)?;
        hostile.spawn(async move {
            let refused = |seq| Request { seq: Seq(seq), operation: Operation::Release(HoldId(0)) };
            for first in (1..).step_by(100) {
                _ = line.submit(1, &Vec::from_iter((first..first + 100).map(refused))).await;
                sleep(Duration::from_millis(10)).await;
            }
        });
    }
    let port = cluster.addresses(ONLY).peers;
    hostile.spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_millis(2));
        while tokio::net::TcpStream::connect(port).await.is_ok() {
            ticks.tick().await;
        }
    });

    for series in [
        r#"kestrel_heaviest_per_second{member="2",resource="requests"}"#,
        r#"kestrel_most_refused_per_second{member="2",reason="by_the_ledger"}"#,
        r#"kestrel_most_refused_per_second{address="127.0.0.1",reason="bad_key"}"#,
        r#"kestrel_refused_total{reason="bad_key"}"#,
    ] {
        eventually(|| metric(&cluster, series)).await.expect(series);
    }
    status_says(&cluster, &["degraded", "address 127.0.0.1", "bad_key", "member 2"]).await;
    assert!(!cluster.admin_get(ONLY, "/metrics").await?.1.contains(r#"member="1""#));

    let log = cluster.log(ONLY);
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("refusing callers")));
    assert!(lines.iter().any(|line| line.contains("127.0.0.1") && line.contains("member 2")));
    let uptime = metric(&cluster, "kestrel_uptime_seconds").await.expect("it is exported");
    assert!(lines.len() as f64 <= uptime / 5.0, "{log}");
    Ok(())
}
