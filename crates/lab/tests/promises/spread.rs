//! Promises 1 and 2 while gateways spread their batches, so that no block travels whole.

use kestrel_lab::cluster::eventually;

use super::*;

async fn spread_bytes(cluster: &Cluster, id: ReplicaId, step: &str) -> u64 {
    let (_, page) = cluster.admin_get(id, "/metrics").await.unwrap();
    let name = format!("kestrel_spread_bytes_total{{step=\"{step}\"}} ");
    page.lines().find_map(|line| line.strip_prefix(&name)).map_or(0, |it| it.parse().unwrap())
}

#[tokio::test]
async fn spread_batches_outlive_their_gateway_their_leader_and_every_copy_in_memory() {
    const BATCHES: u64 = 50;
    const REQUESTS: u64 = 200;

    let (cluster, alice) = launch(spec().set("tuning.link_mbit=100")).await;
    let ids = leader_first(&cluster).await;
    let (lost, survivors) = ids.split_at(3);
    let reference = Some("r".repeat(TEXT_BYTES_MAX).into());
    let transfer = Transfer { reference, ..Transfer::new(ALICES, BOBS, Amount(1)) };
    let request = |seq| Request { seq: Seq(seq), operation: Operation::Transfer(transfer.clone()) };
    let gateway = line(&cluster, ids[1]);
    for first in (0..BATCHES).map(|batch| batch * REQUESTS) {
        let batch: Vec<_> = (first..first + REQUESTS).map(request).collect();
        eventually(|| async { gateway.submit(1, &batch).await.ok() }).await.unwrap();
    }
    assert!(spread_bytes(&cluster, ids[1], "sent").await > 0);
    for id in survivors {
        assert!(spread_bytes(&cluster, *id, "filled").await > 0, "replica {id}");
    }

    lost.iter().chain(survivors).for_each(|id| cluster.kill(*id));
    survivors.iter().for_each(|id| cluster.start(*id).unwrap());
    for id in survivors {
        cluster.serving(*id).await.unwrap();
    }
    assert_paid(&cluster, &alice, (BATCHES * REQUESTS) as i64).await;
}
