//! What a change of the voters costs the members of the gateways that stay, at 60,000 transfers a second.

use kestrel_sim::timed::Costs;
use kestrel_types::Epoch;

use super::*;

const TRANSFERS_PER_MS: u64 = 60;

/// The longest that any of those gateways gives no answer, when the `founders` hand over to `next`.
fn stall(founders: usize, dead: &[usize], next: &[usize]) -> Duration {
    let mut cluster =
        Cluster::with(Setup { costs: Costs::MEASURED, observers: 7 - founders, ..seed::setup() });
    dead.iter().for_each(|site| cluster.kill(*site));
    let gateways =
        Vec::from_iter(next.iter().copied().filter(|it| *it < founders && !dead.contains(it)));
    let load = |it: &mut Cluster| {
        for site in &gateways {
            it.submit(*site, 1 + *site as u64, TRANSFERS_PER_MS.div_ceil(gateways.len() as u64));
        }
    };
    let order = cluster.prepare_roster(next);
    cluster.run(8000 * MS, |_| {});
    cluster.run(2000 * MS, load);
    let (since, first_call) = (cluster.now, cluster.submit_all(gateways[0], 0, 1, order));
    cluster.run(1500 * MS, load);
    let until = cluster.now;
    cluster.run(1000 * MS, |_| {});

    let calls = &cluster.calls[first_call..];
    assert!(calls.iter().all(|it| it.reply.is_some()), "a batch was lost in the change");
    for site in next.iter().filter(|it| !dead.contains(it)) {
        let status = cluster.status(*site);
        assert!(
            status.epoch == Epoch(1) && status.serving && status.leader.is_some(),
            "{status:?}"
        );
    }
    let stall_at = |site: &usize| {
        let answers = calls
            .iter()
            .filter(|it| it.site == *site)
            .filter_map(|it| Some(it.made_at + it.latency()?));
        let earlier = cluster.calls[..first_call]
            .iter()
            .filter(|it| it.site == *site)
            .filter_map(|it| Some(it.made_at + it.latency()?));
        let mut times = Vec::from_iter(
            answers.chain(earlier).filter(|at| (since..until).contains(at)).chain([since, until]),
        );
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max()
    };
    let stall = gateways.iter().filter_map(stall_at).max().unwrap();
    let refused = calls.iter().filter(|it| it.latency().is_none()).count();
    println!(
        "{founders} voters, {dead:?} dead, to {next:?}: {stall:?}; {refused} of {} batches refused",
        calls.len()
    );
    stall
}

const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

#[test]
fn a_change_of_the_voters_stalls_for_one_trip_through_the_pipeline() {
    let stalls = [(7, &ALL[..]), (5, &ALL), (7, &[0, 1, 2, 4, 6]), (5, &[0, 2, 4, 5, 6])]
        .map(|(founders, next)| stall(founders, &[], next));
    assert!(stalls.iter().all(|it| *it <= 250 * MS), "{stalls:?}");
}

/// The network has no eighth site, so the dead stay on the roster. Every vote of the other four is then needed.
#[test]
fn a_change_of_the_voters_works_with_three_dead() {
    let stalls = [[0, 1, 2], [2, 3, 4], [4, 5, 6], [1, 3, 5]].map(|dead| stall(7, &dead, &ALL));
    assert!(stalls.iter().all(|it| *it <= 350 * MS), "{stalls:?}");
}

/// Voters that are new to each other first exchange their incarnations and check each other's memory.
#[test]
fn a_change_to_a_majority_of_newcomers_meets_the_same_target() {
    let stalls = [&ALL[..], &[2, 3, 4]].map(|next| stall(3, &[], next));
    assert!(stalls.iter().all(|it| *it <= 250 * MS), "{stalls:?}");
}
