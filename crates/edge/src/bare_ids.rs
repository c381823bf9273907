//! The members that send payment ids without `since`, which may be refused once history is past retention.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kestrel_types::MemberId;
use parking_lot::Mutex;

/// A little over a day, so that a member that pays once a day is always listed.
const LISTED_FOR: Duration = Duration::from_secs(25 * 3600);
/// The list goes into every report, so it is short.
const LISTED_MAX: usize = 16;

/// When each of the latest such members last sent one to this gateway.
#[derive(Default)]
pub(crate) struct BareIds(Mutex<BTreeMap<MemberId, Instant>>);

impl BareIds {
    pub(crate) fn note(&self, member: MemberId, now: Instant) {
        let mut last = self.0.lock();
        last.insert(member, now);
        if last.len() > LISTED_MAX
            && let Some((&earliest, _)) = last.iter().min_by_key(|(_, at)| **at)
        {
            last.remove(&earliest);
        }
    }

    pub(crate) fn members(&self, now: Instant) -> Vec<MemberId> {
        let last = self.0.lock();
        last.iter().filter(|(_, at)| now - **at < LISTED_FOR).map(|(member, _)| *member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_members_are_listed_for_a_day() {
        let (ids, start) = (BareIds::default(), Instant::now());
        let after = |seconds| start + Duration::from_secs(seconds);
        for member in 0..20 {
            ids.note(MemberId(member), after(member));
        }
        assert_eq!(ids.members(after(20)), Vec::from_iter((4..20).map(MemberId)));
        assert_eq!(ids.members(after(18) + LISTED_FOR), [MemberId(19)]);
    }
}
