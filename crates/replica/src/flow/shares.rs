//! Tells the batches of a flood or a file from those of *light* members, who each send a small part of the load.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use kestrel_types::{BATCH_REQUESTS_MAX, MemberId};

/// A light member's batch is at most one part in this many of what has been ordered since its last.
const SHARE_DIVISOR: u64 = 32;
/// And it holds no more transfers than this. The first batch of a file has nothing before it to go by.
const BATCH_MAX: u64 = BATCH_REQUESTS_MAX as u64 / 2;

#[derive(Default)]
pub(crate) struct Shares {
    /// The transfers that have been ordered, and how many that was after each member's last batch.
    total: u64,
    total_at: HashMap<MemberId, u64, FixedState>,
}

impl Shares {
    /// Takes note of a batch that is ordered. Returns its transfers if it is a light member's, and otherwise zero.
    pub(crate) fn count_light(&mut self, member: MemberId, transfers: u64) -> u64 {
        self.total += transfers;
        let since = self.total - self.total_at.insert(member, self.total).unwrap_or_default();
        if transfers <= BATCH_MAX && transfers * SHARE_DIVISOR <= since { transfers } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_members_are_not_light_however_small_their_batches() {
        for (members, size, is_light) in
            [(1, 1, false), (20, 10, false), (40, 10, true), (40, 1000, false)]
        {
            let mut shares = Shares::default();
            let mut round =
                || (0..members).map(|it| shares.count_light(MemberId(it), size)).sum::<u64>();
            round();
            assert_eq!(round(), if is_light { members * size } else { 0 });
        }
    }
}
