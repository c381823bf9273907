//! Links that fail while both of their ends stay in touch with everybody else.

use kestrel_replica::{Freshness, Tuning};

use crate::{MS, launch, trickle};

#[test]
fn a_gateway_that_cannot_reach_the_leader_answers_what_it_has_admitted() {
    let (gateway, leader) = (0, 3);
    let (up, down) = ((gateway, leader), (leader, gateway));
    for broken in [&[up][..], &[down], &[up, down]] {
        let mut cluster = launch(&Tuning::default());
        broken.iter().for_each(|&(from, to)| cluster.sites[from].unreachable.push(to));
        let calls = [cluster.submit(gateway, 9, 1), cluster.read(gateway, Freshness::Linearizable)];
        cluster.run(3000 * MS, trickle);
        assert!(calls.iter().all(|call| cluster.calls[*call].latency().is_some()), "{broken:?}");
    }
}

/// No acknowledgement reaches such a gateway, so it sends its batches again and again.
#[test]
fn a_relaying_gateway_that_never_sees_its_batch_final_has_it_ordered_once() {
    let (gateway, leader) = (0, 3);
    let mut cluster = launch(&Tuning::default());
    cluster.sites[gateway].unreachable.push(leader);
    cluster.sites[leader].unreachable.push(gateway);
    cluster.sites[gateway].jam = 60_000 * MS;
    let call = cluster.submit(gateway, 9, 1);
    cluster.run(10_000 * MS, |_| {});
    assert_eq!(cluster.calls[call].reply, None);
    assert_eq!(cluster.status(leader).final_header.requests_total, 1);
}
