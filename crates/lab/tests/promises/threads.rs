//! Promise 2 where it is hardest: blocks so large that replicas share them among their threads.

use std::fs;

use kestrel_lab::cluster::eventually;

use super::*;

/// How often a replica's execution threads have gone back to sleep.
fn naps(cluster: &Cluster, id: ReplicaId) -> u64 {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(id).unwrap())).unwrap();
    let statuses = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("status")).ok());
    let names = ["Name:\tledger-", "Name:\tstage-"];
    let naps =
        statuses.filter(|status| names.iter().any(|it| status.starts_with(it))).map(|status| {
            let mut lines = status.lines();
            let count = lines.find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
            count.unwrap().trim().parse::<u64>().unwrap()
        });
    naps.sum()
}

#[tokio::test]
async fn large_blocks_wake_each_replicas_threads_and_give_one_result() {
    const BATCHES: u64 = 40;
    const REQUESTS: u64 = BATCH_REQUESTS_MAX as u64;

    let cluster = Cluster::init(spec()).unwrap();
    cluster.ids().for_each(|id| cluster.set(id, &format!("execution.threads={}", id.0 + 1)));
    cluster.start_all().unwrap();
    let leader = cluster.ready().await.unwrap();
    let alice = cluster.client(ALICE).unwrap();
    assert_paid(&cluster, &alice, 0).await;
    let before: Vec<_> = cluster.ids().map(|id| naps(&cluster, id)).collect();

    let reference = Some("r".repeat(TEXT_BYTES_MAX).into());
    let transfer = Transfer { reference, ..Transfer::new(ALICES, BOBS, Amount(1)) };
    let request = |seq| Request { seq: Seq(seq), operation: Operation::Transfer(transfer.clone()) };
    let gateway = line(&cluster, leader);
    for first in (0..BATCHES).map(|batch| batch * REQUESTS) {
        let batch: Vec<_> = (first..first + REQUESTS).map(request).collect();
        eventually(|| async { gateway.submit(1, &batch).await.ok() }).await.unwrap();
    }

    // A replica whose header differed from the certified one would stop rather than answer.
    assert_paid(&cluster, &alice, (BATCHES * REQUESTS) as i64).await;
    for (id, before) in cluster.ids().zip(before) {
        assert_eq!(naps(&cluster, id) > before, id.0 > 0, "replica {id}");
    }
}
