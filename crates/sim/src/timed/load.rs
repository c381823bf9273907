//! Members' traffic, as an open loop: a latency runs from when its transfer was due.

use std::time::Duration;

use kestrel_types::{ClientId, MemberId, MemberLimits, ReplicaId, Request, Seq};

use super::Cluster;
use crate::rng::ms;

/// A transfer that a member sent through its client.
#[derive(Clone, Copy, Debug)]
pub struct Payment {
    /// Its sender.
    pub member: u64,
    /// When it was due.
    pub due_at: Duration,
    /// How long it took to be answered, if it was.
    pub latency: Option<Duration>,
}

/// Who the members are. Their sizes follow Zipf's law.
pub(super) struct Banks {
    /// The sum of the shares of the members up to each.
    shares: Vec<f64>,
    next_seqs: Vec<u64>,
    answered: usize,
}

impl Banks {
    pub(super) fn new(members: u64) -> Self {
        let sum = |sum: &mut f64, member| {
            *sum += 1.0 / member as f64;
            Some(*sum)
        };
        let shares = (1..=members).scan(0.0, sum).collect();
        Self { shares, next_seqs: vec![0; members as usize], answered: 0 }
    }
}

impl Cluster {
    /// The site at which a member sits, with no delay to that site's replica.
    pub fn site_of(&self, member: u64) -> usize {
        member as usize % self.sites.len()
    }

    /// Has the members send one millisecond's worth of `rate` transfers a second.
    pub fn offer(&mut self, rate: u64) {
        let total = *self.banks.shares.last().expect("the cluster has members");
        for _ in 0..self.one_ms_of(rate) {
            let point = self.rng.fraction() * total;
            self.pay(self.banks.shares.partition_point(|sum| *sum < point) as u64 + 1, 1);
        }
    }

    /// Likewise for one member.
    pub fn offer_from(&mut self, member: u64, rate: u64) {
        self.pay(member, self.one_ms_of(rate));
    }

    /// Has a member send this many transfers at once.
    pub fn pay(&mut self, member: u64, count: u64) {
        let client = member as usize - 1;
        for _ in 0..count {
            let seq = Seq(self.banks.next_seqs[client]);
            self.banks.next_seqs[client] += 1;
            let request = Request { seq, operation: self.payment() };
            self.members.submit(
                client,
                (request, self.payments.len() as u64),
                &mut self.event_queue,
            );
            self.payments.push(Payment { member, due_at: self.now, latency: None });
        }
    }

    /// Has a member send its last transfer again, under the same number.
    pub fn pay_again(&mut self, member: u64) {
        self.banks.next_seqs[member as usize - 1] -= 1;
        self.pay(member, 1);
    }

    /// Sets a member's share of the capacity under overload.
    pub fn set_weight(&mut self, member: u64, weight: u32) {
        self.set_limits(member, MemberLimits { weight, ..ample_limits() });
    }

    /// Sets a member's limits at every gateway that runs. Those with a client start with no limit on their rates.
    pub fn set_limits(&mut self, member: u64, limits: MemberLimits) {
        for gateway in (0..self.sites.len() as u8).map(ReplicaId) {
            let admission = &mut self.members.port(gateway).admission;
            admission.iter_mut().for_each(|it| it.set_limits(MemberId(member), limits));
        }
    }

    /// How many payments have no answer yet.
    pub fn unanswered(&self) -> usize {
        self.payments.len() - self.banks.answered
    }

    /// The p99 latency of the chosen payments at the worst site. One without an answer counts as
    /// having waited for ever.
    pub fn worst_p99(&self, chosen: impl Fn(&Payment) -> bool) -> Duration {
        let mut sites = vec![Vec::new(); self.sites.len()];
        for payment in self.payments.iter().filter(|payment| chosen(payment)) {
            sites[self.site_of(payment.member)].push(payment.latency.unwrap_or(Duration::MAX));
        }
        let p99 = |latencies: &mut Vec<Duration>| {
            let rank = (latencies.len() * 99).div_ceil(100).checked_sub(1)?;
            Some(*latencies.select_nth_unstable(rank).1)
        };
        sites.iter_mut().filter_map(p99).max().expect("some payment is chosen")
    }

    /// The chosen payments a second that were answered during the last `time`.
    pub fn goodput(&self, time: Duration, chosen: impl Fn(&Payment) -> bool) -> u64 {
        let is_recent =
            |it: &&Payment| it.latency.is_some_and(|l| it.due_at + l + time >= self.now);
        (self.payments.iter().filter(is_recent).filter(|it| chosen(it)).count() as f64
            / time.as_secs_f64()) as u64
    }

    pub(super) fn connect_members(&mut self) {
        for member in 1..=self.setup.members {
            self.set_limits(member, ample_limits());
            let site = self.site_of(member);
            let delays = (0..self.sites.len()).map(|to| self.setup.delays.one_way(site, to));
            let id = ClientId { member: MemberId(member), number: 1 };
            self.members.join(
                id,
                delays.collect(),
                (self.rng.fraction(), None),
                &mut self.event_queue,
            );
            self.run(ms(1), |_| {});
        }
        if self.setup.members > 0 {
            self.run(ms(4000), |_| {});
        }
    }

    pub(super) fn collect_answers(&mut self) {
        for completion in self.members.completions.try_iter() {
            assert!(completion.result.is_ok(), "{completion:?}");
            let payment = &mut self.payments[completion.tag as usize];
            let earlier = payment.latency.replace(self.now - payment.due_at);
            assert!(earlier.is_none(), "a request is completed once");
            self.banks.answered += 1;
        }
    }

    fn one_ms_of(&self, rate: u64) -> u64 {
        let ms = self.now.as_millis() as u64;
        rate * (ms + 1) / 1000 - rate * ms / 1000
    }
}

fn ample_limits() -> MemberLimits {
    MemberLimits {
        transfers_per_second: u32::MAX,
        history_bytes_per_day: u64::MAX,
        ..MemberLimits::default()
    }
}
