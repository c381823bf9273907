//! Ways in which one member's lane could reach into everybody else's.

use kestrel_replica::{Freshness, Tuning};
use kestrel_types::{LINKED_TRANSFERS_MAX, Operation};

use crate::{
    assert_within,
    stage::{MS, Stage, transfer},
    trickle, worst_wait,
};

const FLOODER: u64 = 99;

/// A cluster that takes 50,000 transfers a second.
fn slow_cluster(tuning: &Tuning) -> Stage {
    let mut stage = Stage::new(tuning);
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    stage.run(1000 * MS, trickle);
    stage
}

#[test]
fn a_flood_of_linked_transfers_is_no_lighter_than_one_of_single_ones() {
    let mut stage = slow_cluster(&Tuning::default());
    let link = Operation::Linked(vec![transfer(); LINKED_TRANSFERS_MAX].into());
    stage.run(2000 * MS, |stage| {
        trickle(stage);
        stage.submit_all(6, FLOODER, 64, link.clone());
    });
    assert_within(worst_wait(&mut stage, |call| call.member != FLOODER), 0..=250);
}

#[test]
fn a_flood_through_every_gateway_does_not_fill_the_leader_for_the_others() {
    let mut stage = slow_cluster(&Tuning { gateway_bytes_max: 1 << 18, ..Tuning::default() });
    stage.run(3000 * MS, |stage| {
        trickle(stage);
        (0..7).for_each(|site| _ = stage.submit(site, FLOODER, 1000));
    });
    let since = stage.now - 2000 * MS;
    let others = worst_wait(&mut stage, |call| call.member != FLOODER && call.made_at > since);
    assert_within(others, 0..=220);
}

#[test]
fn a_leader_that_has_stepped_down_keeps_no_queue() {
    let mut stage = slow_cluster(&Tuning::default());
    stage.run(200 * MS, |stage| _ = stage.submit(3, FLOODER, 1000));
    stage.sites[3].cut_off = true;
    stage.run(5000 * MS, |_| {});
    assert_eq!(stage.leader(3), None);
    assert_within(stage.status(3).queue_wait, 0..=0);
}

#[test]
fn a_read_whose_barrier_was_lost_does_not_wait_behind_a_flood() {
    let mut stage = slow_cluster(&Tuning::default());
    let flood = |stage: &mut Stage| (0..6).for_each(|site| _ = stage.submit(site, FLOODER, 1000));
    stage.run(500 * MS, flood);
    stage.sites[6].cut_off = true;
    let read = stage.read(6, Freshness::Linearizable);
    stage.run(10 * MS, flood);
    stage.submit(6, FLOODER, 1024);
    stage.sites[6].cut_off = false;
    stage.run(2500 * MS, flood);
    assert_within(stage.calls[read].wait().expect("it is answered"), 0..=1300);
}

/// The leader never holds the shared lane up, so all of it reaches each new leader at once.
#[test]
fn an_outage_does_not_let_light_members_pile_up_without_bound() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites[6].cut_off = true;
    stage.run(9000 * MS, |stage| _ = stage.submit(6, stage.now.as_millis() as u64 % 900, 20));
    // Half of the gateway's budget is 37 for each, which is two batches.
    assert_eq!(stage.calls.iter().filter(|call| call.reply.is_none()).count(), 2 * 900);
    let newcomer = stage.submit(6, 900, 20);
    stage.run(MS, |_| {});

    stage.sites[6].cut_off = false;
    stage.run(3000 * MS, |_| {});
    assert!(stage.calls.iter().all(|call| call.reply.is_some()));
    assert!(stage.calls[newcomer].wait().is_some());
    let burst = [1000; 40].map(|requests| stage.submit(6, FLOODER, requests));
    stage.run(3000 * MS, |_| {});
    assert!(burst.iter().all(|call| stage.calls[*call].wait().is_some()), "the bound has lifted");
}
