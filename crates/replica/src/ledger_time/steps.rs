//! Adds up the steps of the wall clocks, so that many small ones carry the date no further than one jump may.
//!
//! One replica that had forgotten the sum would follow another step, and the others would follow its date. So each
//! keeps the sum on its disk, and follows no date unless a majority allows it. One that was down during a step, or has
//! lost its disk, takes its peers' limit.

use std::time::Duration;

use kestrel_types::{DATE_JUMP_MAX, ReplicaId, ReplicaMap, ReplicaSet, Timestamp};
use serde::{Deserialize, Serialize};

use super::{hearsay::EXCESS_MAX, since_epoch, timestamp, wall_clocks::READING_AGE_MAX};
use crate::message::DateLimit;

/// The sum shrinks by one part in this many of the time that passes, so that no drift of the raw clock adds up.
const LEAK_DIVISOR: u32 = 1000;
/// A smaller sum is not told to the peers, and a smaller change is not saved.
const GAIN_MIN: Duration = Duration::from_mins(1);

/// How far steps of the clocks have carried the date ahead since the operator's last confirmation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateGain {
    confirmed: Timestamp,
    sum: Duration,
}

/// Every `now` is a reading of the raw monotonic clock, and dates count from the Unix epoch.
#[derive(Default)]
pub(super) struct Steps {
    gain: DateGain,
    saved: DateGain,
    /// The latest date that needed no confirmation when this process last followed the clocks, and when that was.
    limit: Option<(Duration, Duration)>,
    /// The limit in each peer's last report, and when that arrived.
    peers: ReplicaMap<(Option<DateLimit>, Duration)>,
}

impl Steps {
    /// Goes on from what an earlier process has saved.
    pub(super) fn new(saved: DateGain) -> Self {
        Self { gain: saved, saved, ..Self::default() }
    }

    /// A new confirmation ends the count.
    pub(super) fn on_confirmed(&mut self, confirmed: Timestamp) {
        if confirmed != self.gain.confirmed {
            (self.gain, self.limit) = (DateGain { confirmed, sum: Duration::ZERO }, None);
        }
    }

    pub(super) fn hear(&mut self, from: ReplicaId, limit: Option<DateLimit>, now: Duration) {
        self.peers.insert(from, (limit, now));
    }

    /// The limit of each voter that has reported lately, with its confirmation. One that the date has `reached`
    /// already counts as none, since others have decided.
    fn peers_limits(
        &self,
        voters: ReplicaSet,
        reached: Duration,
        now: Duration,
    ) -> impl Iterator<Item = Option<(Option<Timestamp>, Duration)>> {
        let peers = self.peers.iter();
        let recent =
            peers.filter(move |(id, (_, at))| voters.contains(*id) && now <= *at + READING_AGE_MAX);
        recent.map(move |(_, (limit, at))| {
            let limit =
                limit.map(|it| (it.confirmed, since_epoch(it.date_max) + now.saturating_sub(*at)));
            limit.filter(|(_, date_max)| reached <= *date_max + EXCESS_MAX)
        })
    }

    /// The raw clock may have stood still, which looks like a step. The count goes on from the next date that is followed.
    pub(super) fn on_lost_time(&mut self) {
        self.limit = None;
    }

    /// Takes the limit of peers that are a majority by themselves. Fewer may have been paused, or may lie.
    pub(super) fn heed_peers(&mut self, voters: ReplicaSet, reached: Duration, now: Duration) {
        let theirs = self.peers_limits(voters, reached, now).flatten();
        let theirs = theirs.filter(|(confirmed, _)| *confirmed == Some(self.gain.confirmed));
        let mut theirs = Vec::from_iter(theirs.map(|(_, date_max)| date_max));
        theirs.sort_unstable();
        // A report is some time old, and replicas that kept taking each other's would add that up.
        let is_lower = |it: &&Duration| self.limit(now).is_none_or(|own| **it + GAIN_MIN < own);
        if let Some(limit) = theirs.get(voters.quorum() - 1).filter(is_lower) {
            self.limit = Some((*limit, now));
        }
        // It may follow no date for a long while, and must save and pass on that limit all the same.
        if let Some(limit) = self.limit(now).filter(|it| reached <= *it) {
            self.gain.sum = self.gain.sum.max((reached + DATE_JUMP_MAX).saturating_sub(limit));
        }
    }

    /// The latest date that needs no confirmation, by this replica and by a majority of the voters. The log or a peer
    /// has `reached` some date already. If that is beyond this process's own count, others have decided, and the count ends.
    pub(super) fn date_max(
        &self,
        voters: ReplicaSet,
        reached: Duration,
        now: Duration,
    ) -> Duration {
        let limit = self.limit(now).unwrap_or(reached + self.allowance());
        let own = Some(limit).filter(|limit| reached <= *limit + EXCESS_MAX);
        let theirs = self.peers_limits(voters, reached, now);
        let all = theirs.map(|it| it.map_or(Duration::MAX, |(_, date_max)| date_max));
        let mut all = Vec::from_iter(all.chain([Duration::MAX]));
        all.sort_unstable();
        let allowed = all.into_iter().nth_back(voters.quorum() - 1);
        [own, allowed].into_iter().flatten().fold(reached + DATE_JUMP_MAX, Duration::min)
    }

    /// The replica goes by this date. The time for which it was down is no step.
    pub(super) fn follow(&mut self, date: Duration, now: Duration) {
        let (last, at) = self.limit.unwrap_or((date + self.allowance(), now));
        let (passed, full) = (now.saturating_sub(at), date + DATE_JUMP_MAX);
        let limit = match last + passed {
            limit if date > limit + EXCESS_MAX => full,
            limit => limit + (passed / LEAK_DIVISOR).min(full.saturating_sub(limit)),
        };
        (self.limit, self.gain.sum) = (Some((limit, now)), full.saturating_sub(limit));
    }

    /// What the peers are told. A process that has yet to follow a date counts from the one that its log has `reached`.
    pub(super) fn report(&self, reached: Duration, now: Duration) -> Option<DateLimit> {
        let limit = self.limit(now).unwrap_or(reached + self.allowance());
        let limit = DateLimit {
            confirmed: self.limit.map(|_| self.gain.confirmed),
            date_max: timestamp(limit),
        };
        (self.gain.sum >= GAIN_MIN).then_some(limit)
    }

    /// Returns the sum if it is to be saved.
    pub(super) fn take_unsaved(&mut self) -> Option<DateGain> {
        let (DateGain { confirmed, sum }, saved) = (self.gain, self.saved);
        let is_due = sum.abs_diff(saved.sum) >= GAIN_MIN
            || confirmed != saved.confirmed && saved.sum >= GAIN_MIN;
        is_due.then(|| {
            self.saved = self.gain;
            self.gain
        })
    }

    fn allowance(&self) -> Duration {
        DATE_JUMP_MAX.saturating_sub(self.gain.sum)
    }

    fn limit(&self, now: Duration) -> Option<Duration> {
        self.limit.map(|(date, at)| date + now.saturating_sub(at))
    }
}
