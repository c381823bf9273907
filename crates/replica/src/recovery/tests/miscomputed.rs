//! Seven replicas, of which one computes wrong results.

use kestrel_types::*;

use super::{
    replicas::SECOND,
    restored::{ALL, Cluster},
};

/// The leader reaches three followers. The last of those makes a sound majority with the other three.
fn progresses_in_a_partial_partition(one_miscomputes: bool) -> bool {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    let (bridge, before) = (ids[3], cluster.status(ids[3]).final_header.height);
    if one_miscomputes {
        let wrong = |it: &mut Block| it.bytes = Block::pack(Timestamp(1 << 40), &[0; 32], &[]);
        cluster.machines[ids[1]].alter = Some(Box::new(wrong));
    }
    cluster.read(bridge);
    cluster.run_with(ALL, 15 * SECOND, |it| {
        let ends = [it.route.from, it.route.to].map(|end| end.replica.index());
        [&ids[..4], &ids[3..]].iter().any(|side| ends.iter().all(|id| side.contains(id)))
    });
    cluster.status(bridge).final_header.height > before
}

#[test]
fn a_wrong_result_during_a_partial_partition_does_not_stall_the_ledger() {
    assert!(progresses_in_a_partial_partition(false));
    assert!(progresses_in_a_partial_partition(true), "no progress for 15s");
}
