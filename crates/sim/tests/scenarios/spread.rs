//! Loads that do not fit through the leader's link, so that gateways must spread their batches.

use kestrel_replica::{Notice, SpreadStep, Tuning};
use kestrel_sim::timed::{Cluster, Packets, Setup};
use kestrel_wan::{Delays, Loss};

use super::{Duration, MS, assert_within, loss::networks, seed};

const GIGABIT: u64 = 125_000_000;
const LEADER: usize = 3;
/// The simulator's transfers are tiny. With this reference one takes the 66 bytes of a signed operation
/// that has a payment id and a reference of 32 bytes.
const FULL_REFERENCE_BYTES: usize = 59;
/// And with this one, the 50 bytes of a real transfer with such a reference.
const REFERENCE_BYTES: usize = 41;
/// The percentages of the load that the sites send, when 900 members follow Zipf's law.
const USUAL: [u64; 7] = [11, 23, 16, 14, 13, 12, 11];
/// Links and loads are both a tenth of the target's, which takes the simulator a tenth of the time.
const SCALE: u64 = 10;

fn skewed(site: usize) -> [u64; 7] {
    std::array::from_fn(|other| if other == site { 70 } else { 5 })
}

fn on_links(link: u64, setup: Setup) -> Cluster {
    let tuning = Tuning { link_bytes_per_second: Some(link), ..setup.tuning.clone() };
    let mut cluster = Cluster::with(Setup { tuning, ..setup });
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(link));
    cluster
}

fn full_size() -> Setup {
    Setup { reference_bytes: FULL_REFERENCE_BYTES, ..seed::setup() }
}

/// Offers `rate` transfers a second. A dead site's go to the next one.
fn offer(cluster: &mut Cluster, time: Duration, rate: u64, percentages: [u64; 7]) {
    cluster.run(time, |cluster| {
        let member = cluster.now.as_millis() as u64 % 10;
        for (home, percent) in percentages.into_iter().enumerate() {
            let mut sites = (home..).map(|site| site % 7);
            let site = sites.find(|it| !cluster.sites[*it].halted && !cluster.sites[*it].cut_off);
            cluster.submit(site.unwrap(), 7 * member + home as u64 + 1, rate * percent / 100_000);
        }
    });
}

/// Lets everything finish. Returns this quantile of the worst live site's calls from `since` on.
fn worst(cluster: &mut Cluster, since: Duration, percent: usize) -> Duration {
    cluster.run(1000 * MS, |_| {});
    let at_site = |site| {
        let calls = cluster.calls.iter().filter(|it| it.site == site && it.made_at >= since);
        let mut waits = Vec::from_iter(calls.map(|it| it.latency().unwrap_or(Duration::MAX)));
        waits.sort_unstable();
        waits[(waits.len() - 1) * percent / 100]
    };
    let is_live = |site: &usize| !cluster.sites[*site].halted && !cluster.sites[*site].cut_off;
    (0..7).filter(is_live).map(at_site).max().unwrap()
}

/// The worst site's p99, once the windows have opened.
fn steady_p99(cluster: &mut Cluster, rate: u64, percentages: [u64; 7]) -> Duration {
    let since = cluster.now + 2000 * MS;
    offer(cluster, 3000 * MS, rate, percentages);
    worst(cluster, since, 99)
}

/// The bytes that took this step, at all sites.
fn bytes(cluster: &Cluster, wanted: SpreadStep) -> u64 {
    let of = |(_, notice): &(_, Notice)| match *notice {
        Notice::Spread { step, bytes } if step == wanted => bytes,
        _ => 0,
    };
    cluster.notices.iter().map(of).sum()
}

fn show(name: &str, cluster: &mut Cluster, start: Duration) {
    use SpreadStep::*;
    cluster.run(1000 * MS, |_| {});
    let mut line = String::new();
    let mut at = start;
    loop {
        let calls = Vec::from_iter(cluster.calls.iter().filter(|it| {
            (at..at + 200 * MS).contains(&it.made_at)
                && !cluster.sites[it.site].halted
                && !cluster.sites[it.site].cut_off
        }));
        if calls.is_empty() {
            break;
        }
        line += &format!(
            " {}{}",
            calls.iter().filter_map(|it| it.latency()).max().unwrap_or_default().as_millis(),
            if calls.iter().any(|it| it.latency().is_none()) { "!" } else { "" }
        );
        at += 200 * MS;
    }
    println!(
        "XX {name}:{line} | L{:?} kB {:?}",
        (0..7).filter(|it| !cluster.sites[*it].halted).find_map(|it| cluster.leader(it)),
        [Sent, Carried, Filled, Requested, GivenUp].map(|it| bytes(cluster, it) / 1000)
    );
}

#[test]
fn explore() {
    let scale: u64 = std::env::var("SC").map_or(SCALE, |it| it.parse().unwrap());
    let only = std::env::var("ONLY").unwrap_or_default();
    let (link, rate) = (GIGABIT / scale, 1_000_000 / scale);
    let case = |name: &str, delays: &Delays, load: [u64; 7], fault: &dyn Fn(&mut Cluster)| {
        if !only.split(',').any(|it| name.contains(it)) {
            return;
        }
        let mut cluster = on_links(link, Setup { delays: delays.clone(), ..full_size() });
        let start = cluster.now;
        offer(&mut cluster, 2000 * MS, rate, load);
        fault(&mut cluster);
        offer(&mut cluster, if name.starts_with("net") { 1000 } else { 3000 } * MS, rate, load);
        show(name, &mut cluster, start);
    };
    for (nth, delays) in networks().iter().enumerate() {
        case(&format!("net{nth} usual"), delays, USUAL, &|_| {});
        for site in [0, 3, 6] {
            case(&format!("net{nth} skew{site}"), delays, skewed(site), &|_| {});
        }
    }
    let wan = &Delays::reference();
    case("kill leader", wan, USUAL, &|it| it.kill(LEADER));
    case("kill 1", wan, USUAL, &|it| it.kill(1));
    case("silent 1", wan, USUAL, &|it| it.sites[1].cut_off = true);
    case("oneway 1>2", wan, USUAL, &|it| it.sites[1].unreachable = vec![2]);
    case("oneway 1>0,2,4,5", wan, USUAL, &|it| it.sites[1].unreachable = vec![0, 2, 4, 5]);
    for down in [[0, 1, 2], [2, 3, 5], [4, 5, 6], [1, 2, 3]] {
        case(&format!("down {down:?}"), wan, USUAL, &|it| {
            down.iter().for_each(|site| it.kill(*site))
        });
    }
}

#[test]
fn explore_thin() {
    let link = GIGABIT / 10;
    for (delays, burst) in [(0, 0), (1, 0), (2, 0), (0, 20)] {
        let loss = Loss { share: 0.01, burst: burst * MS };
        let packets = Some(Packets { loss, has_udp: true, uplink_bytes_per_second: link });
        for load in [USUAL, skewed(0)] {
            let mut cluster = on_links(
                link,
                Setup {
                    delays: networks()[delays].clone(),
                    packets,
                    reference_bytes: REFERENCE_BYTES + 4,
                    ..seed::setup()
                },
            );
            let start = cluster.now;
            offer(&mut cluster, 4000 * MS, 60_000, load);
            show(&format!("thin {delays} {burst} {}", load[0]), &mut cluster, start);
        }
    }
}
