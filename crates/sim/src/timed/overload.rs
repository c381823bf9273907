//! The check for metastable failure (Bronson et al., HotOS 2021): an overload that keeps itself
//! going after its cause is gone, as when retries cost more than the work that they retry.
//!
//! A seed draws a cluster, an overload and perhaps a fault in the middle of it. Afterwards:
//!
//! - the backlog must drain at half of the model's capacity or better, and every replica must serve;
//! - two seconds after that and after the fault, latency must be back to normal. If the lead returns to
//!   its place just then, what is in flight may be held up by that much and no more;
//! - a second later, all that was sent until then must have its answer;
//! - and the cluster must have ordered at most half as much again as it was offered.

use std::time::Duration;

use kestrel_replica::Notice;

use super::{Cluster, Costs, Payment, Setup};
use crate::{
    Failure, Tally,
    rng::{Rng, ms, us},
    violation::{Violation, ensure},
};

/// The members' usual traffic, which goes on throughout.
const USUAL_RATE: u64 = 10_000;
/// For the faults, and for a failover or two.
const GRACE: Duration = ms(5000);
const SETTLING: Duration = ms(2000);
/// The time whose transfers must then be as fast as usual.
const MEASURED: Duration = ms(500);
/// No transfer that a handover holds up is due further from it than this.
const IN_FLIGHT: Duration = ms(200);
/// What the placement takes a handover to cost each of them.
const HANDOVER: Duration = ms(100);
/// How far above its level before the overload the p99 may stay.
const NORMAL_WITHIN: Duration = ms(20);

/// One overload.
#[derive(Clone, Debug)]
pub struct Overload {
    /// The cluster.
    pub setup: Setup,
    /// The transfers a second on top of the usual traffic.
    pub rate: u64,
    /// How long they go on.
    pub length: Duration,
    /// How many members send them, or `None` for all.
    pub flooders: Option<u64>,
    /// What happens half way through.
    pub fault: Option<Fault>,
}

/// Something that goes wrong, and repairs itself after a while.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// A replica's process is stopped.
    Pause(usize, Duration),
    /// A replica is cut off from the others.
    CutOff(usize, Duration),
}

/// Runs the overload of a seed.
pub fn run_seed(seed: u64) -> Tally {
    let tally = Tally { seeds: 1, ..Tally::default() };
    match Overload::draw(seed).run() {
        Ok(cluster) => Tally {
            simulated: cluster.now,
            blocks: cluster.status(0).final_header.height.0,
            acknowledged: (cluster.payments.len() - cluster.unanswered()) as u64,
            ..tally
        },
        Err(violation) => Tally { failures: vec![Failure { seed, violation }], ..tally },
    }
}

impl Overload {
    /// The overload of a seed.
    pub fn draw(seed: u64) -> Self {
        let mut rng = Rng::new(seed);
        let costs = Costs {
            member_message: rng.pick(&[us(25), us(25), us(75)]),
            execute: rng.pick(&[us(3), us(6), us(20)]),
            lookup: rng.pick(&[us(100), us(100), ms(5)]),
            ..Costs::MEASURED
        };
        let (cores, members) = (rng.pick(&[2, 2, 4]), rng.pick(&[70, 300, 900]));
        let setup = Setup { costs, cores, members, seed, ..Setup::default() };
        let (site, time) = (rng.pick(&[3, 3, 1, 6]), rng.spread(ms(100), ms(2000)));
        Self {
            rate: capacity(&setup) * rng.within(2..=6),
            length: ms(rng.within(400..=1200)),
            flooders: rng.pick(&[None, None, Some(1), Some(20)]),
            fault: rng.pick(&[
                None,
                Some(Fault::Pause(site, time)),
                Some(Fault::CutOff(site, time)),
            ]),
            setup,
        }
    }

    /// Runs it, and checks that the cluster recovers.
    pub fn run(&self) -> Result<Cluster, Violation> {
        let mut cluster = Cluster::with(self.setup.clone());
        cluster.run(ms(1500), |cluster| cluster.offer(USUAL_RATE));
        let (start, first_leader) =
            (cluster.now, cluster.status(0).leader.expect("it has settled"));
        let normal = cluster.worst_p99(|payment| payment.due_at + ms(1000) < start);

        let half_capacity = capacity(&self.setup) / 2 - USUAL_RATE;
        let allowed = GRACE + self.length.mul_f64(self.rate as f64 / half_capacity as f64);
        while cluster.now < start + self.duration() || has_backlog(&cluster) {
            ensure!(
                cluster.now < start + allowed,
                NeverLost,
                "{allowed:?} after the overload began, {} of {} transfers have no answer; {}",
                cluster.unanswered(),
                cluster.payments.len(),
                waste(&cluster),
            );
            cluster.run(ms(100), |cluster| self.press(cluster, cluster.now - start));
        }

        let later = cluster.now + SETTLING..cluster.now + SETTLING + MEASURED;
        // The fault may have moved the lead. Its return holds up all that is in flight, once and on purpose.
        let (mut seen, mut returned_at) = (cluster.notices.len(), None);
        cluster.run(SETTLING + MEASURED + ms(1000), |cluster| {
            let mut news = cluster.notices[seen..].iter();
            if news
                .any(|(_, it)| matches!(it, Notice::HandingOver { to, .. } if *to == first_leader))
            {
                returned_at.get_or_insert(cluster.now);
            }
            seen = cluster.notices.len();
            self.press(cluster, cluster.now - start);
        });
        let is_held_up = |it: &Payment| {
            self.fault.and(returned_at).is_some_and(|at| it.due_at.abs_diff(at) < IN_FLIGHT)
        };
        for (held_up, allowance) in [(false, Duration::ZERO), (true, HANDOVER)] {
            let chosen = |it: &Payment| later.contains(&it.due_at) && is_held_up(it) == held_up;
            if cluster.payments.iter().any(chosen) {
                let p99 = cluster.worst_p99(chosen);
                ensure!(
                    p99 <= normal + NORMAL_WITHIN + allowance,
                    NeverLost,
                    "{SETTLING:?} after the backlog, the p99 is {p99:?} against {normal:?} before"
                );
            }
        }
        let owed =
            cluster.payments.iter().filter(|it| it.due_at < later.end && it.latency.is_none());
        let owed = owed.count();
        ensure!(owed == 0, NeverLost, "{owed} transfers were left without an answer");
        let is_frugal = 2 * ordered(&cluster) <= 3 * cluster.payments.len() as u64;
        ensure!(is_frugal, NeverLost, "{}", waste(&cluster));
        Ok(cluster)
    }

    /// How long it takes for both the load and the fault to end.
    fn duration(&self) -> Duration {
        let Some(Fault::Pause(_, time) | Fault::CutOff(_, time)) = self.fault else {
            return self.length;
        };
        self.length.max(self.length / 2 + time)
    }

    /// One millisecond's traffic and faults, `elapsed` after the overload began.
    fn press(&self, cluster: &mut Cluster, elapsed: Duration) {
        cluster.offer(USUAL_RATE);
        let (members, half_way) = (self.setup.members, ms(self.length.as_millis() as u64 / 2));
        match self.flooders {
            _ if elapsed >= self.length => {}
            None => cluster.offer(self.rate),
            Some(count) => {
                (0..count).for_each(|n| cluster.offer_from(members - n, self.rate / count))
            }
        }
        match self.fault {
            Some(Fault::Pause(site, time)) if elapsed == half_way => cluster.pause(site, time),
            Some(Fault::CutOff(site, time)) => {
                cluster.sites[site].cut_off = (half_way..half_way + time).contains(&elapsed);
            }
            _ => {}
        }
    }
}

/// The transfers a second that the model's executor and cores could carry, in endless blocks.
fn capacity(Setup { costs, cores, .. }: &Setup) -> u64 {
    let each = costs.execute.max((costs.execute + costs.archive + costs.request) / *cores);
    Duration::from_secs(1).div_duration_f64(each) as u64
}

/// Whether more is unanswered than half a second of the usual traffic, or a replica has yet to catch up.
fn has_backlog(cluster: &Cluster) -> bool {
    cluster.unanswered() as u64 > USUAL_RATE / 2
        || (0..cluster.sites.len()).any(|site| !cluster.status(site).serving)
}

fn ordered(cluster: &Cluster) -> u64 {
    let totals =
        (0..cluster.sites.len()).map(|site| cluster.status(site).final_header.requests_total);
    totals.max().unwrap_or_default()
}

fn waste(cluster: &Cluster) -> String {
    format!(
        "{} requests were ordered for {} transfers, with {} failovers and {} handshakes",
        ordered(cluster),
        cluster.payments.len(),
        cluster.failovers(),
        cluster.handshakes(),
    )
}
