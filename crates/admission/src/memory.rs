//! How a gateway's members share the memory for their batches.
//!
//! Three quarters are *common*. A member that finds them full keeps a *claim*, and freed memory is kept for the claims
//! in the order of weighted fair queueing (Demers, Keshav and Shenker, 1989). So busy members get bytes in proportion to
//! their weights, whatever the sizes of their batches, and no stream need wake another.
//!
//! The last quarter is a *reserve* for members that hold little, which therefore do not wait for the others at all.

use std::{collections::BTreeMap, time::Duration};

use kestrel_api::KEEP_ALIVE;
use kestrel_types::MemberId;

/// A batch that waits is tried with each keep-alive, unless its client has stopped reading. Room is
/// kept for it for this long after its last try.
pub(crate) const PLACE_KEPT_FOR: Duration = KEEP_ALIVE.saturating_mul(10);
/// About the most that a member may hold, and still get in by the reserve.
const LIGHT_BYTES_MAX: usize = 16 << 10;
/// A member of weight one gets no more once it holds so many times what is free (Choudhury and Hahne, 1998). So batches
/// that stay long, as repeats may, leave room for those that pass quickly.
const HELD_PER_FREE: usize = 2;
/// A claim counts as at least this part of the common memory, which bounds how many are looked at for one batch.
const CLAIMS_AHEAD_MAX: usize = 1024;
/// The virtual time that a byte takes at weight one. It is above the largest weight.
const TICKS_PER_BYTE: u64 = 1024;

/// Where a batch's memory comes from.
#[derive(Clone, Copy)]
pub(crate) enum Pool {
    Common,
    Reserve,
}

/// The memory of the batches that the replica has been given, and has not replied to.
pub(crate) struct Memory {
    /// For each [`Pool`].
    bytes: [usize; 2],
    bytes_max: [usize; 2],
    /// By the virtual time at which each would finish. A member has at most one.
    claims: BTreeMap<(u64, MemberId), Claim>,
    /// The sums over those.
    claimed_bytes: usize,
    claimed_weights: u64,
    /// The virtual time. It moves only while there are claims.
    clock: u64,
    sweep_at: Duration,
}

struct Claim {
    start: u64,
    bytes: usize,
    weight: u64,
    tried_at: Duration,
}

/// A member's place in the order of claims.
#[derive(Default)]
pub(crate) struct Turn {
    /// The virtual time at which its last batch finished, of those that met a claim.
    served_until: u64,
    /// The key of its claim, which may have lapsed.
    claim: Option<u64>,
}

/// What a batch asks for.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub(crate) member: MemberId,
    pub(crate) weight: u64,
    pub(crate) bytes: usize,
    /// What its member holds, and what that member's batches which have waited longer will take.
    pub(crate) held_bytes: usize,
    pub(crate) bytes_ahead: usize,
}

impl Memory {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self {
            bytes: [0; 2],
            bytes_max: [bytes_max - bytes_max / 4, bytes_max / 4],
            claims: BTreeMap::new(),
            claimed_bytes: 0,
            claimed_weights: 0,
            clock: 0,
            sweep_at: Duration::ZERO,
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    fn free_bytes(&self, pool: Pool) -> usize {
        self.bytes_max[pool as usize].saturating_sub(self.bytes[pool as usize])
    }

    /// Whether a member that holds so much has half of what it could get, or more.
    pub(crate) fn is_half_full(&self, held_bytes: usize) -> bool {
        (HELD_PER_FREE + 2) * held_bytes >= HELD_PER_FREE * self.free_bytes(Pool::Common)
    }

    /// Takes a batch's memory, or else makes or renews its member's claim.
    pub(crate) fn take(&mut self, now: Duration, demand: Demand, turn: &mut Turn) -> Option<Pool> {
        self.drop_lapsed_claims(now);
        let Demand { member, weight, bytes, bytes_ahead, .. } = demand;
        let old = turn.claim.take().and_then(|finish| self.remove_claim(finish, member));
        let start = old.as_ref().map_or(self.clock.max(turn.served_until), |(_, it)| it.start);
        let finish = start + ticks(bytes_ahead + bytes, weight);
        let is_within_share = self.is_within_share(demand);
        let pool = if is_within_share && self.has_room_before((finish, member), demand) {
            self.note_served(demand, start, turn);
            Some(Pool::Common)
        } else {
            self.has_reserve_for(demand).then_some(Pool::Reserve)
        };
        pool.inspect(|&pool| self.bytes[pool as usize] += bytes);
        // A claim is that of its member's first batch.
        let claim = if bytes_ahead > 0 {
            old
        } else {
            let bytes = bytes.max(self.bytes_max[Pool::Common as usize] / CLAIMS_AHEAD_MAX);
            let claim = Claim { start, bytes, weight, tried_at: now };
            (pool.is_none() && is_within_share).then_some((finish, claim))
        };
        if let Some((finish, claim)) = claim {
            self.claimed_bytes += claim.bytes;
            self.claimed_weights += claim.weight;
            self.claims.insert((finish, member), claim);
            turn.claim = Some(finish);
        }
        pool
    }

    /// Returns what was [taken](Self::take).
    pub(crate) fn give_back(&mut self, pool: Pool, bytes: usize) {
        self.bytes[pool as usize] -= bytes;
    }

    /// No weight gives a member more than it could have alone with a weight of one.
    fn is_within_share(&self, Demand { weight, held_bytes, bytes_ahead, .. }: Demand) -> bool {
        let held = held_bytes + bytes_ahead;
        let free = self.free_bytes(Pool::Common).saturating_sub(bytes_ahead);
        let others = self.bytes_max[Pool::Common as usize].saturating_sub(held);
        held == 0 || held < HELD_PER_FREE * others.min(free.saturating_mul(weight as usize))
    }

    /// Whether the batch fits beside all claims that come before `key`. One that could never fit goes in alone.
    fn has_room_before(&self, key: (u64, MemberId), demand: Demand) -> bool {
        let bytes = demand.bytes.min(self.bytes_max[Pool::Common as usize]) + demand.bytes_ahead;
        let Some(spare) = self.free_bytes(Pool::Common).checked_sub(bytes) else { return false };
        let mut ahead = self.claims.range(..key).map(|(_, claim)| claim.bytes);
        self.claimed_bytes <= spare || ahead.try_fold(spare, usize::checked_sub).is_some()
    }

    /// The reserve must have room for a whole crowd of members that hold as much. So the less a member holds, the
    /// larger a crowd it takes to shut it out.
    fn has_reserve_for(
        &self,
        Demand { member, bytes, held_bytes, bytes_ahead, .. }: Demand,
    ) -> bool {
        let bytes_max = self.bytes_max[Pool::Reserve as usize];
        let crowd = (bytes_max / LIGHT_BYTES_MAX).max(1);
        let mut needed = crowd * (held_bytes + bytes_ahead + bytes);
        if member == MemberId::OPERATOR {
            // Its bulk work must not stand in the way of a suspension.
            needed = needed.min(bytes_max / 2).max(crowd * bytes);
        }
        needed <= self.free_bytes(Pool::Reserve)
    }

    /// Moves the virtual time on, as if all that wait had shared the batch's bytes.
    fn note_served(&mut self, Demand { weight, bytes, .. }: Demand, start: u64, turn: &mut Turn) {
        if let Some((_, first)) = self.claims.first_key_value() {
            turn.served_until = start.max(turn.served_until) + ticks(bytes, weight);
            let shared = ticks(bytes, self.claimed_weights + weight);
            self.clock = (self.clock + shared).max(first.start.min(turn.served_until));
        }
    }

    fn remove_claim(&mut self, finish: u64, member: MemberId) -> Option<(u64, Claim)> {
        let claim = self.claims.remove(&(finish, member))?;
        self.claimed_bytes -= claim.bytes;
        self.claimed_weights -= claim.weight;
        Some((finish, claim))
    }

    fn drop_lapsed_claims(&mut self, now: Duration) {
        if now >= self.sweep_at {
            self.sweep_at = now + KEEP_ALIVE;
            for (_, claim) in self.claims.extract_if(.., |_, it| now > it.tried_at + PLACE_KEPT_FOR)
            {
                self.claimed_bytes -= claim.bytes;
                self.claimed_weights -= claim.weight;
            }
        }
    }
}

fn ticks(bytes: usize, weight: u64) -> u64 {
    bytes as u64 * TICKS_PER_BYTE / weight
}
