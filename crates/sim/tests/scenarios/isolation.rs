//! Ways in which one member's flood could reach everybody else.

use kestrel_replica::{Freshness, Reply, Retry, Tuning};
use kestrel_sim::timed::{Cluster, transfer};
use kestrel_types::{LINKED_TRANSFERS_MAX, MemberLimits, Operation};

use crate::{MS, assert_within, launch, trickle, worst_latency};

const FLOODER: u64 = 99;

/// A cluster that takes 50,000 transfers a second.
fn slow_cluster(tuning: &Tuning) -> Cluster {
    let mut cluster = launch(tuning);
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.run(1000 * MS, trickle);
    cluster
}

#[test]
fn a_flood_of_linked_transfers_is_no_lighter_than_one_of_single_ones() {
    let mut cluster = slow_cluster(&Tuning::default());
    let link = Operation::Linked(vec![transfer(); LINKED_TRANSFERS_MAX].into());
    cluster.run(2000 * MS, |cluster| {
        trickle(cluster);
        cluster.submit_all(6, FLOODER, 64, link.clone());
    });
    assert_within(worst_latency(&mut cluster, |call| call.member != FLOODER), 0..=250);
}

#[test]
fn a_flood_through_every_gateway_does_not_fill_the_leader_for_the_others() {
    let mut cluster = slow_cluster(&Tuning { gateway_bytes_max: 1 << 18, ..Tuning::default() });
    cluster.run(3000 * MS, |cluster| {
        trickle(cluster);
        (0..7).for_each(|site| _ = cluster.submit(site, FLOODER, 1000));
    });
    let since = cluster.now - 2000 * MS;
    let others = worst_latency(&mut cluster, |call| call.member != FLOODER && call.made_at > since);
    assert_within(others, 0..=220);
}

#[test]
fn a_flood_through_every_gateway_gets_its_members_rate_once() {
    let mut cluster = launch(&Tuning::default());
    cluster.set_limits(FLOODER, MemberLimits { transfers_per_second: 1000, ..Default::default() });
    cluster.run(10_000 * MS, |it| (0..7).for_each(|site| _ = it.submit(site, FLOODER, 10)));
    // The burst and ten seconds, less one that is kept back for the other gateways, or a tenth more.
    let settled = cluster.status(0).final_header.requests_total;
    assert!((29_000..=33_000).contains(&settled), "{settled}");
}

#[test]
fn a_leader_that_has_stepped_down_keeps_no_queue() {
    let mut cluster = slow_cluster(&Tuning::default());
    cluster.run(200 * MS, |cluster| _ = cluster.submit(3, FLOODER, 1000));
    cluster.sites[3].cut_off = true;
    cluster.run(5000 * MS, |_| {});
    assert_eq!(cluster.leader(3), None);
    assert_eq!(cluster.status(3).admission, None);
}

#[test]
fn a_leader_that_comes_back_orders_nothing_that_it_had_queued() {
    let mut cluster = slow_cluster(&Tuning::default());
    cluster.run(200 * MS, |cluster| _ = cluster.submit(6, FLOODER, 1000));
    assert!(cluster.status(3).admission.expect("it leads").queue_delay > 100 * MS);
    cluster.sites[3].cut_off = true;
    cluster.run(5000 * MS, |_| {});
    assert!(cluster.calls.iter().all(|call| call.site != 6 || call.reply.is_some()));
    let ordered = cluster.status(0).final_header.requests_total;
    let unanswered = cluster.calls.iter().filter(|call| call.reply.is_none());
    let its_own: u64 = unanswered.map(|call| call.requests).sum();

    cluster.sites[3].cut_off = false;
    cluster.run(25_000 * MS, |_| {});
    assert_eq!(cluster.leader(0), Some(3));
    assert_eq!(cluster.status(0).final_header.requests_total, ordered + its_own);
}

#[test]
fn a_read_whose_barrier_was_lost_does_not_wait_behind_a_flood() {
    let mut cluster = slow_cluster(&Tuning::default());
    let flood =
        |cluster: &mut Cluster| (0..6).for_each(|site| _ = cluster.submit(site, FLOODER, 1000));
    cluster.run(500 * MS, flood);
    cluster.sites[6].cut_off = true;
    let read = cluster.read(6, Freshness::Linearizable);
    cluster.run(10 * MS, flood);
    cluster.submit(6, FLOODER, 1024);
    cluster.sites[6].cut_off = false;
    cluster.run(2500 * MS, flood);
    assert_within(cluster.calls[read].latency().expect("it is answered"), 0..=1300);
}

/// All that a gateway holds reaches each new leader at once.
#[test]
fn an_outage_does_not_let_light_members_pile_up_without_bound() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[6].cut_off = true;
    cluster
        .run(9000 * MS, |cluster| _ = cluster.submit(6, cluster.now.as_millis() as u64 % 900, 20));
    let held = cluster.calls.iter().filter(|call| call.reply.is_none()).count();
    assert!((900..=2 * 900).contains(&held), "each member may have a batch or two: {held}");
    let newcomer = cluster.submit(6, 900, 20);
    cluster.run(MS, |_| {});

    cluster.sites[6].cut_off = false;
    cluster.run(3000 * MS, |_| {});
    assert!(cluster.calls.iter().all(|call| call.reply.is_some()));
    assert!(cluster.calls[newcomer].latency().is_some());
    let burst = [1000; 40].map(|requests| cluster.submit(6, FLOODER, requests));
    cluster.run(3000 * MS, |_| {});
    assert!(
        burst.iter().all(|call| cluster.calls[*call].latency().is_some()),
        "the bound has lifted"
    );
}

/// Each attempt that times out stays at the gateway, and counts against the next.
#[test]
fn a_member_that_retries_one_small_batch_through_an_outage_is_never_refused() {
    const MODEST: u64 = 1;
    let mut cluster = slow_cluster(&Tuning::default());
    cluster.sites[6].cut_off = true;
    for _ in 0..10 {
        let attempt = cluster.submit(6, MODEST, 4);
        cluster.run(3000 * MS, |it| _ = it.submit(6, 100 + it.now.as_millis() as u64 % 50, 100));
        assert_eq!(cluster.calls[attempt].reply, None);
    }
}

/// So a storm of retries is refused before it has cost an execution, and cannot fill the memory.
#[test]
fn a_repeat_counts_until_the_history_has_answered_it() {
    // One batch of ten fills a gateway: by its bytes, or by being twice its budget.
    let by_bytes = Tuning { gateway_bytes_max: 1, ..Tuning::default() };
    for tuning in [by_bytes, Tuning { gateway_transfers_max: 5, ..Tuning::default() }] {
        let mut cluster = launch(&tuning);
        cluster.hold_up_resolver(6, 2000 * MS);
        let repeat = cluster.submit_repeats(6, 1, 10);
        cluster.run(1000 * MS, |_| {});
        assert_eq!(cluster.status(6).final_header.requests_total, 10);
        assert_eq!(cluster.calls[repeat].reply, None);

        let meanwhile = cluster.submit(6, 1, 10);
        cluster.run(1500 * MS, |_| {});
        let reply = &cluster.calls[meanwhile].reply;
        assert!(matches!(reply, Some((Reply::Retry(_, Retry::Overloaded(_)), _))), "{reply:?}");
        assert!(cluster.calls[repeat].latency().is_some());

        let afterwards = cluster.submit(6, 1, 10);
        cluster.run(1000 * MS, |_| {});
        assert!(cluster.calls[afterwards].latency().is_some());
    }
}

#[test]
fn a_repeat_that_waits_for_the_history_does_not_use_up_the_credit() {
    // Two members share a budget of ten, so each has room for ten that are not final.
    let mut cluster = launch(&Tuning { gateway_transfers_max: 10, ..Tuning::default() });
    cluster.hold_up_resolver(6, 2000 * MS);
    [1, 2].into_iter().for_each(|member| _ = cluster.submit_repeats(6, member, 12));
    cluster.run(1000 * MS, |_| {});
    let meanwhile = cluster.submit(6, 1, 1);
    cluster.run(500 * MS, |_| {});
    assert!(cluster.calls[meanwhile].latency().is_some());
}

/// A repeat is looked up only once its block is archived. The resolver's work on earlier ones must
/// not hide that the archive is ever further behind.
#[test]
fn a_gateway_does_not_serve_while_its_repeats_wait_5_s_for_the_archive() {
    let mut cluster = launch(&Tuning::default());
    cluster.hold_up_archive(6, 7000 * MS);
    cluster.submit_repeats(6, 1, 10);
    for (time_ms, serves) in [(4900, true), (500, false), (2000, true)] {
        cluster.run(time_ms * MS, |it| it.tell(6, kestrel_replica::Event::Resolving));
        assert_eq!(cluster.status(6).serving, serves, "{time_ms}");
    }
}
