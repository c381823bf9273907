//! Links that fail while both of their ends stay in touch with everybody else.

use kestrel_replica::{Freshness, Tuning};
use kestrel_sim::timed::Cluster;

use crate::{MS, trickle};

#[test]
fn a_gateway_that_cannot_reach_the_leader_answers_what_it_has_admitted() {
    let (gateway, leader) = (0, 3);
    let (up, down) = ((gateway, leader), (leader, gateway));
    for broken in [&[up][..], &[down], &[up, down]] {
        let mut cluster = Cluster::new(&Tuning::default());
        broken.iter().for_each(|&(from, to)| cluster.sites[from].unreachable.push(to));
        let calls = [cluster.submit(gateway, 9, 1), cluster.read(gateway, Freshness::Linearizable)];
        cluster.run(3000 * MS, trickle);
        assert!(calls.iter().all(|call| cluster.calls[*call].latency().is_some()), "{broken:?}");
    }
}
