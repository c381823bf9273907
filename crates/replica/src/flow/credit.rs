//! How many transfers each member may have unanswered at one gateway.
//!
//! The gateway's budget is what the cluster admits in a fixed time. It is divided by weighted
//! max-min fairness: a member that holds little is assumed to want twice as much, and the others
//! share the rest. The result is one number, the *credit* for each unit of weight. Every response
//! tells members theirs, so a client that obeys it is not refused, and keeps its own excess.
//!
//! A batch counts against the credit until it is final. A repeat then waits for the history, and until
//! it is answered it counts against the memory and against the whole budget. So a storm of retries is
//! refused before it has cost an execution. The credit would be too tight a bound for that: the copies
//! that a client left behind when it failed over would keep out what it sends once it is back.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::MemberId;

use super::amount_in;

/// The budget is this much time's worth of the admission rate. It covers a trip through the
/// pipeline on a bad day, so that one member alone can use all of that rate.
const BUDGET_TIME: Duration = Duration::from_millis(400);
/// The budget is no less than this, even while nothing is admitted. Attempts that timed out stay at
/// the gateway, and a light member's must not shut out its next.
const BUDGET_MIN: u64 = 16 * 1024;
/// A member is refused once it holds this many times its credit. The margin is for a client that
/// has yet to hear that its credit has fallen.
const REFUSED_AT: u64 = 2;
/// What a batch costs in bookkeeping, so that tiny ones are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 128;

pub(crate) struct Credits {
    /// Only the members that hold anything.
    members: BTreeMap<MemberId, Holding>,
    bytes: usize,
    bytes_max: usize,
    budget: u64,
    budget_max: u64,
    /// For each unit of weight.
    credit: u64,
    /// Admitted since the credit was worked out.
    admitted: u64,
}

#[derive(Clone, Copy, Default)]
struct Holding {
    weight: u64,
    /// Those that are not yet final.
    transfers: u64,
    /// Those that are final, and wait for the history.
    resolving: u64,
    bytes: usize,
}

impl Credits {
    pub(crate) fn new(budget_max: u64, bytes_max: usize) -> Self {
        let (budget, credit, members) = (budget_max, budget_max, BTreeMap::new());
        Self { members, bytes: 0, bytes_max, budget, budget_max, credit, admitted: 0 }
    }

    /// Runs at every heartbeat, with the cluster's admission rate.
    pub(crate) fn update(&mut self, rate: u64) {
        self.budget = amount_in(BUDGET_TIME, rate).max(BUDGET_MIN).min(self.budget_max);
        self.divide();
    }

    /// Charges a batch to its member, unless that member holds too much already.
    pub(crate) fn admit(
        &mut self,
        member: MemberId,
        weight: u32,
        transfers: u64,
        bytes: usize,
    ) -> bool {
        let (held, weight) = (self.members.get(&member).copied(), u64::from(weight.max(1)));
        let held = held.unwrap_or_default();
        // No member gets more memory than it leaves free (Choudhury and Hahne, 1998).
        if held.transfers >= REFUSED_AT * weight * self.credit
            || held.resolving >= REFUSED_AT * self.budget
            || held.bytes + self.bytes >= self.bytes_max
        {
            return false;
        }
        let bytes = bytes + BATCH_OVERHEAD_BYTES;
        let held = Holding {
            weight,
            transfers: held.transfers + transfers,
            bytes: held.bytes + bytes,
            ..held
        };
        self.members.insert(member, held);
        self.bytes += bytes;
        self.admitted += transfers;
        // A crowd could otherwise take many budgets between two heartbeats.
        if self.admitted > self.budget / 2 {
            self.divide();
        }
        true
    }

    /// Takes note that a batch has left the pipeline.
    pub(crate) fn on_final(&mut self, member: MemberId, transfers: u64) {
        let held = self.members.get_mut(&member).expect("only what was admitted is final");
        held.transfers -= transfers;
        held.resolving += transfers;
    }

    /// Stops counting a final batch, now that it is answered.
    pub(crate) fn release(&mut self, member: MemberId, transfers: u64, bytes: usize) {
        let held = self.members.get_mut(&member).expect("only what was admitted is released");
        held.resolving -= transfers;
        held.bytes -= bytes + BATCH_OVERHEAD_BYTES;
        self.bytes -= bytes + BATCH_OVERHEAD_BYTES;
        if held.bytes == 0 {
            self.members.remove(&member);
        }
    }

    /// How many transfers a member of weight one may have unanswered. Never zero.
    pub(crate) fn credit(&self) -> u64 {
        self.credit
    }

    /// The memory that all batches hold.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Water-filling: the lightest members get what they want, until the rest want more than an
    /// equal share of what is left. The heaviest is never assumed to be content.
    fn divide(&mut self) {
        let wanted = |held: &Holding| 2 * held.transfers;
        let mut members = Vec::from_iter(self.members.values());
        members.sort_unstable_by_key(|held| wanted(held) / held.weight);
        let (mut left, mut weights) =
            (self.budget, members.iter().map(|it| it.weight).sum::<u64>());
        for held in members.split_last().map_or(&[][..], |(_, lighter)| lighter) {
            if wanted(held) * weights > left * held.weight {
                break;
            }
            left -= wanted(held);
            weights -= held.weight;
        }
        (self.credit, self.admitted) = ((left / weights.max(1)).max(1), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A gateway with a budget of 40,000 transfers.
    fn credits() -> Credits {
        let mut credits = Credits::new(1 << 20, 32 << 20);
        credits.update(100_000);
        credits
    }

    /// Offers batches of 1,000 until one is refused, and returns how many transfers were not.
    fn flood(credits: &mut Credits, member: u64, bytes: usize) -> usize {
        let admitted = || credits.admit(MemberId(member), 1, 1000, bytes).then_some(());
        std::iter::from_fn(admitted).count() * 1000
    }

    #[test]
    fn light_members_get_what_they_want_and_the_others_share_by_weight() {
        let mut credits = credits();
        assert_eq!(credits.credit(), 40_000);
        for (member, weight, transfers) in [(1, 1, 1500), (2, 1, 500), (3, 1, 9000), (4, 3, 20_000)]
        {
            assert!(credits.admit(MemberId(member), weight, transfers, 0));
        }
        credits.update(100_000);
        assert_eq!(credits.credit(), (40_000 - 3000 - 1000) / 4);
    }

    #[test]
    fn members_that_ignore_their_credit_are_refused_and_leave_room_for_others() {
        let mut credits = credits();
        assert_eq!(flood(&mut credits, 1, 0), 80_000);
        let crowd: usize = (2..=100).map(|member| flood(&mut credits, member, 0)).sum();
        assert!(crowd <= 12 * 40_000, "{crowd}");
        assert!(credits.admit(MemberId(101), 1, 1000, 0));
        assert_eq!(flood(&mut credits, 1, 0), 0);
    }

    #[test]
    fn large_requests_cannot_take_all_of_the_memory() {
        let mut credits = credits();
        assert_eq!(
            [1, 2, 3].map(|member| flood(&mut credits, member, 1 << 20)),
            [16_000, 8000, 4000]
        );
        assert!(credits.admit(MemberId(4), 1, 1, 20));
        credits.on_final(MemberId(4), 1);
        credits.release(MemberId(4), 1, 20);
        assert!(!credits.members.contains_key(&MemberId(4)));
    }
}
