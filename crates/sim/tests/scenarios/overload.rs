//! No overload outlives its cause. `kestrel-lab sim --overload` runs more seeds.

use kestrel_sim::run_each;
use kestrel_sim::timed::{
    Cluster, Costs, Setup,
    overload::{self, Overload},
};

use crate::{MS, seed};

fn recovers(costs: Costs, overload: impl FnOnce(Setup) -> Overload) {
    let setup = Setup { costs, cores: 2, members: 900, ..seed::setup() };
    assert_eq!(overload(setup).run().err(), None);
}

#[test]
fn forty_seeds_recover() {
    let first = 40 * seed::seed();
    assert_eq!(run_each(first..first + 40, overload::run_seed, |_| {}).failures, []);
}

/// Batches wait for seconds. Clients that took that for a fault would send everything again.
#[test]
fn a_long_queue_causes_no_storm_of_retries() {
    let costs = Costs { execute: MS / 50, lookup: MS, ..Costs::MEASURED };
    recovers(costs, |setup| Overload {
        setup,
        rate: 200_000,
        length: 3000 * MS,
        flooders: None,
        fault: None,
    });
}

/// A surge's first messages swamp the threads that serve members, and keep-alives are late.
#[test]
fn late_keep_alives_cause_no_storm_of_failovers() {
    let costs = Costs { member_message: 3 * Costs::MEASURED.member_message, ..Costs::MEASURED };
    recovers(costs, |setup| Overload {
        setup,
        rate: 1_000_000,
        length: 700 * MS,
        flooders: None,
        fault: None,
    });
}

/// A gateway stalls with a member's file in hand, and each batch's repeats take seconds to look up.
/// A client that took that for a fault would go from one gateway to the next for ever.
#[test]
fn slow_lookups_cause_no_storm_of_repeats() {
    let costs = Costs { lookup: 2500 * MS, ..Costs::MEASURED };
    let mut cluster = Cluster::with(Setup { costs, members: 1, ..seed::setup() });
    let term = cluster.status(0).term;
    cluster.pay(1, 10 * 1024);
    cluster.run(40 * MS, |_| {});
    cluster.pause(cluster.site_of(1), 3000 * MS);
    cluster.run(11 * costs.lookup, |_| {});
    assert_eq!((cluster.unanswered(), cluster.failovers()), (0, 1));
    // The first attempt, the failover's, and the old gateway's to each new leader.
    let copies = 2 + cluster.status(0).term.0 - term.0;
    assert!(cluster.status(0).final_header.requests_total <= copies * 10 * 1024);
}

/// The member leaves a small batch for each millisecond until its gateway says that it is cut off.
/// Looking those up would take over ten seconds. The limit is a transfer's time and one lookup.
#[test]
fn a_member_that_comes_back_does_not_wait_behind_the_batches_that_it_abandoned() {
    let costs = Costs { lookup: 100 * MS, ..Costs::MEASURED };
    let mut cluster = Cluster::with(Setup { costs, members: 1, ..seed::setup() });
    let gateway = cluster.site_of(1);
    cluster.sites[gateway].cut_off = true;
    cluster.run(1000 * MS, |it| it.pay(1, 1));
    cluster.sites[gateway].cut_off = false;
    cluster.run(3000 * MS, |_| {});
    assert_eq!((cluster.unanswered(), cluster.failovers()), (0, 1));
    cluster.pay_again(1);
    cluster.run(122 * MS + costs.lookup, |_| {});
    assert_eq!(cluster.unanswered(), 0);
}

/// Batches of one would need twice the executor. At a longer interval the same load needs half of it.
#[test]
fn a_crowd_whose_small_batches_overload_the_cluster_sends_larger_ones() {
    const RATE: u64 = 500_000;
    let costs = Costs { handshake: MS / 20, execute_batch: MS / 80, ..Costs::RELEASE };
    let mut cluster = Cluster::with(Setup { costs, cores: 8, members: 10_000, ..seed::setup() });
    cluster.run(4000 * MS, |it| it.offer(RATE));
    let goodput = cluster.goodput(2000 * MS, |_| true);
    assert!(goodput >= RATE * 9 / 10, "{goodput} a second");
    assert_eq!(cluster.failovers(), 0);
}
