//! What one member may still send: a token bucket for its transfers, and one for its bytes of history.
//!
//! The buckets are drained by final blocks and refilled by ledger time, so every gateway has the same
//! levels without a message, whichever gateways the member uses. A gateway cannot see what the others
//! have in flight, so it lets the member have only its own share of the rest in flight here.
//! A batch is let in whole, and may overdraw a bucket; the member then waits until that is repaid.

use std::time::Duration;

use kestrel_types::{Batch, MemberLimits, Operation, Timestamp};

// The most that each part of a batch adds to the history, with its results and its index.
const BATCH_BYTES: usize = 32;
const REQUEST_BYTES: usize = 32;
/// Besides the reference.
const TRANSFER_BYTES: usize = 48;
const COMMAND_BYTES: usize = 96;

/// What a member may use at a sustained rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rate {
    Transfers,
    History,
}

impl Rate {
    const ALL: [Self; 2] = [Self::Transfers, Self::History];

    fn per_second(self, limits: &MemberLimits) -> f64 {
        match self {
            Self::Transfers => limits.transfers_per_second.into(),
            Self::History => limits.history_bytes_per_day as f64 / (24.0 * 3600.0),
        }
    }

    /// The size of the bucket: a bulk file's worth of transfers, and a peak hour's worth of history.
    fn burst(self, limits: &MemberLimits) -> f64 {
        let seconds = match self {
            Self::Transfers => 20.0,
            Self::History => 3.0 * 3600.0,
        };
        seconds * self.per_second(limits)
    }
}

/// What a batch takes from each bucket, whatever becomes of its requests.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cost([u64; Rate::ALL.len()]);

impl Cost {
    pub(super) fn of(batch: &Batch) -> Self {
        let (mut count, mut bytes) = (0, BATCH_BYTES);
        for request in &batch.requests {
            let transfers = request.operation.transfers();
            let references = transfers.iter().filter_map(|transfer| transfer.reference.as_deref());
            count += transfers.len().max(1);
            bytes += REQUEST_BYTES + transfers.len() * TRANSFER_BYTES;
            bytes += references.map(str::len).sum::<usize>();
            if matches!(request.operation, Operation::Admin(_)) {
                bytes += COMMAND_BYTES;
            }
        }
        Self([count as u64, bytes as u64])
    }
}

/// One member's limits, and what it has used of its rates.
#[derive(Default)]
pub(super) struct Allowance {
    limits: MemberLimits,
    /// How far each bucket was below full at `spent_at`.
    spent: [f64; Rate::ALL.len()],
    spent_at: Timestamp,
    /// What this gateway has let in, and has not answered yet.
    in_flight: Cost,
}

impl Allowance {
    pub(super) fn limits(&self) -> MemberLimits {
        self.limits
    }

    /// A member whose rate is cut starts with no less than an empty bucket, or it would spend days
    /// repaying what the old rate had allowed.
    pub(super) fn set_limits(&mut self, limits: MemberLimits) {
        for (spent, rate) in self.spent.iter_mut().zip(Rate::ALL) {
            if rate.burst(&limits) < rate.burst(&self.limits) {
                *spent = spent.min(rate.burst(&limits));
            }
        }
        self.limits = limits;
    }

    /// Charges a batch of a final block. Going by the block's time, a replica that catches up on an
    /// hour's blocks in a second reaches the same levels as the others.
    pub(super) fn charge(&mut self, time: Timestamp, cost: Cost) {
        self.spent = Rate::ALL.map(|rate| self.spent(rate, time) + cost.0[rate as usize] as f64);
        self.spent_at = self.spent_at.max(time);
    }

    /// Lets a batch in at one of so many `gateways`. Otherwise says which rate is spent for longest,
    /// and how long that is if the member sends nothing more.
    pub(super) fn reserve(
        &mut self,
        now: Timestamp,
        cost: Cost,
        gateways: usize,
    ) -> Result<(), (Rate, Duration)> {
        let spent = Rate::ALL.into_iter().filter_map(|rate| {
            let left = rate.burst(&self.limits) - self.spent(rate, now);
            let in_flight = self.in_flight.0[rate as usize] as f64;
            let wait_s = (in_flight - left).max(0.0) / rate.per_second(&self.limits);
            let wait = Duration::try_from_secs_f64(wait_s).unwrap_or(Duration::MAX);
            (in_flight * gateways as f64 >= left).then_some((rate, wait))
        });
        spent.max_by_key(|(_, wait)| *wait).map_or(Ok(()), Err)?;
        self.in_flight.0.iter_mut().zip(cost.0).for_each(|(sum, part)| *sum += part);
        Ok(())
    }

    /// Ends a reservation: its batch has been charged, or was turned away.
    pub(super) fn release(&mut self, cost: Cost) {
        self.in_flight.0.iter_mut().zip(cost.0).for_each(|(sum, part)| *sum -= part);
    }

    fn spent(&self, rate: Rate, now: Timestamp) -> f64 {
        let elapsed_s = now.0.saturating_sub(self.spent_at.0) as f64 / 1e6;
        (self.spent[rate as usize] - elapsed_s * rate.per_second(&self.limits)).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use kestrel_types::{AccountId, Amount, ClientId, KeyId, MemberId, Request, Seq, Transfer};

    use super::*;

    const GATEWAYS: usize = 7;
    const TICK_US: u64 = 10_000;
    const TICKS_A_SECOND: u64 = 100;
    /// From a batch's admission until it is final.
    const LATENCY_TICKS: usize = 12;

    /// A batch of transfers with the longest references.
    fn cost(transfers: usize) -> Cost {
        let plain = Transfer::new(AccountId(1), AccountId(2), Amount(1));
        let transfer = Transfer { reference: Some("r".repeat(64).into()), ..plain };
        let request = Request { seq: Seq(0), operation: Operation::Transfer(transfer) };
        let client = ClientId { member: MemberId(1), number: 0 };
        Cost::of(&Batch { client, key: KeyId(0), requests: vec![request; transfers] })
    }

    /// Offers each tick `batches` of this `cost` to each of the first `used` gateways, and returns
    /// how many went in.
    fn offer(limits: MemberLimits, ticks: u64, used: usize, batches: usize, cost: Cost) -> u64 {
        let mut gateways = [(); GATEWAYS].map(|()| Allowance { limits, ..Allowance::default() });
        let mut pipeline = VecDeque::from(vec![Vec::<usize>::new(); LATENCY_TICKS]);
        let mut admitted = 0;
        for now in (0..ticks).map(|tick| Timestamp(tick * TICK_US)) {
            for origin in pipeline.pop_front().expect("it stays as long") {
                gateways.iter_mut().for_each(|gateway| gateway.charge(now, cost));
                gateways[origin].release(cost);
            }
            let offered = (0..used).flat_map(|at| std::iter::repeat_n(at, batches));
            let block = offered.filter(|at| gateways[*at].reserve(now, cost, GATEWAYS).is_ok());
            pipeline.push_back(block.collect());
            admitted += pipeline[LATENCY_TICKS - 1].len() as u64;
        }
        admitted
    }

    #[test]
    fn the_defaults_leave_alone_a_peak_hour_and_a_file_of_a_million() {
        let (limits, hour) = (MemberLimits::default(), 3600 * TICKS_A_SECOND);
        assert_eq!(offer(limits, hour, 1, 1, cost(600)), hour);
        // A million transfers in two seconds, which is more than a gateway takes from one member.
        assert_eq!(offer(limits, 2 * TICKS_A_SECOND, 1, 5, cost(1000)), 1000);
    }

    #[test]
    fn seven_gateways_together_let_in_what_one_would() {
        let limits = MemberLimits { transfers_per_second: 1000, ..MemberLimits::default() };
        for (seconds, used) in [(1, GATEWAYS), (100, GATEWAYS), (100, 1)] {
            let transfers = 10 * offer(limits, seconds * TICKS_A_SECOND, used, 500, cost(10));
            let allowed = 1000 * (20 + seconds);
            // A second's worth is kept back for what the other gateways may have in flight.
            assert!((allowed - 1000..=allowed * 11 / 10).contains(&transfers), "{transfers}");
        }
    }

    #[test]
    fn the_wait_is_until_the_debt_is_repaid_and_a_cut_leaves_no_debt() {
        let limits = |rate| MemberLimits { transfers_per_second: rate, ..MemberLimits::default() };
        let mut allowance = Allowance { limits: limits(10), ..Allowance::default() };
        allowance.charge(Timestamp(0), cost(250));
        let at = |seconds: u64| Timestamp(seconds * 1_000_000);
        let refusal = allowance.reserve(at(1), cost(1), GATEWAYS);
        assert_eq!(refusal, Err((Rate::Transfers, Duration::from_secs(4))));
        allowance.set_limits(limits(1));
        assert_eq!(allowance.reserve(at(1), cost(1), GATEWAYS), Ok(()));
    }
}
