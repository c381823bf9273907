//! The requests for final blocks that a catch-up has open.
//!
//! A peer gives bulk traffic half of its link, and the log may grow as fast as that. So a replica that asked
//! one peer at a time would never gain ground. It asks several for consecutive ranges instead, and puts the
//! answers back in order. The number of open ranges grows as in TCP's slow start, so a thin link gets one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kestrel_types::{Height, ReplicaId};

use crate::{config::Tuning, flow::time_for, message::FinalBlocks, uplink::RATE_MIN};

/// A peer that does not answer in this time and twice that of the last answer is passed over.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A range that takes longer than this has waited in a queue, so more ranges would not help.
const RANGE_TIME_MAX: Duration = Duration::from_millis(500);
/// A range is of about this size,
const RANGE_BYTES: usize = 1 << 20;
/// and this many fill a link of 1 Gbit/s although the lowest may take 250 ms.
const RANGES_MAX: usize = 32;

/// A request for the blocks above `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pull {
    pub(super) peer: ReplicaId,
    pub(super) after: Height,
    /// Without it, the peer decides how many to send.
    pub(super) through: Option<Height>,
}

/// When a request is given up.
#[derive(Clone, Copy)]
struct Deadlines {
    /// If its peer has fallen silent. Heartbeats wait behind an answer only if the link's rate is not configured.
    silent: Duration,
    /// Otherwise. This also allows for the configured rate of the link.
    heard: Duration,
}

#[derive(Default)]
pub(super) struct Pulls {
    /// The unanswered requests by their `after`.
    asked: BTreeMap<Height, (Pull, Deadlines)>,
    /// The answers that wait for lower ones, likewise.
    arrived: BTreeMap<Height, (ReplicaId, FinalBlocks)>,
    /// The last few requests and when they were sent, so that a late answer is timed too.
    sent: VecDeque<(Pull, Duration)>,
    /// The peers whose last request brought nothing. They are asked only for the lowest range.
    unreliable: BTreeSet<ReplicaId>,
    /// How many ranges may be open besides the lowest.
    read_ahead: usize,
    /// How long the last answer took, as far as its size explains that.
    answer_time: Duration,
    /// The average size of the blocks that came last.
    block_bytes: usize,
}

impl Pulls {
    pub(super) fn is_idle(&self) -> bool {
        self.asked.is_empty()
    }

    pub(super) fn is_reading_ahead(&self) -> bool {
        self.asked.len() > 1
    }

    pub(super) fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// Forgets the ranges that begin below this height.
    pub(super) fn forget_below(&mut self, height: Height) {
        self.asked.retain(|after, _| *after >= height);
        self.arrived.retain(|after, _| *after >= height);
    }

    /// Gives up the requests whose time is over, and returns them. `heard_at` dates a peer's last heartbeat.
    pub(super) fn expire(
        &mut self,
        now: Duration,
        heard_at: impl Fn(ReplicaId) -> Option<Duration>,
    ) -> Vec<Pull> {
        let is_silent = |peer| heard_at(peer).is_none_or(|at| at + TIMEOUT <= now);
        let late = self.asked.extract_if(.., |_, (pull, until)| {
            until.heard <= now || until.silent <= now && is_silent(pull.peer)
        });
        let late = Vec::from_iter(late.map(|(_, (pull, _))| pull));
        for pull in &late {
            self.unreliable.insert(pull.peer);
            self.read_ahead /= 2;
        }
        late
    }

    /// Opens the next request above `pulled`, if there is room for one. `sources` are the peers that may be
    /// asked, best first, with their final heights.
    pub(super) fn ask(
        &mut self,
        pulled: Height,
        sources: &[(ReplicaId, Height)],
        tuning: &Tuning,
        now: Duration,
    ) -> Option<Pull> {
        let after = self.first_missing(pulled)?;
        let is_lowest = after == pulled;
        if !is_lowest && self.asked.len() + self.arrived.len() > self.read_ahead {
            return None;
        }
        let blocks = (RANGE_BYTES / self.block_bytes.max(1)) as u64;
        let full = Height(after.0.saturating_add(blocks.min(tuning.window_blocks_max).max(1)));
        let next = self.asked.keys().chain(self.arrived.keys()).filter(|it| **it > after).min();
        let through = next.map_or(full, |next| full.min(*next));

        let load = |peer| self.asked.values().filter(|(pull, _)| pull.peer == peer).count();
        let able =
            sources.iter().filter(|(peer, end)| *end >= through && !self.unreliable.contains(peer));
        let least_busy = able.min_by_key(|(peer, _)| load(*peer));
        let (peer, _) = *least_busy.or(sources.first().filter(|_| is_lowest))?;
        let may_read_ahead = self.read_ahead > 0 && least_busy.is_some();
        let through = (may_read_ahead || next.is_some()).then_some(through);
        let pull = Pull { peer, after, through };
        // Before the first answer, only the configured rate says how long one takes. Bulk gets half of that.
        let expected = tuning.link_bytes_per_second.map(|it| time_for(RANGE_BYTES as u64, it / 2));
        let answer_time = self.answer_time.max(expected.unwrap_or_default());
        let blocking_time = if expected.is_some() { Duration::ZERO } else { self.answer_time };
        let [silent, heard] = [blocking_time, answer_time].map(|it| now + TIMEOUT + 2 * it);
        self.asked.insert(after, (pull, Deadlines { silent, heard }));
        self.sent.push_front((pull, now));
        self.sent.truncate(2 * RANGES_MAX);
        Some(pull)
    }

    /// Takes an answer. Returns whether it shows that the peer that was asked has nothing to send.
    pub(super) fn on_answer(&mut self, peer: ReplicaId, run: FinalBlocks, now: Duration) -> bool {
        let bytes = run.blocks.iter().map(|it| it.bytes.len()).sum::<usize>();
        let sent = self.sent.iter().find(|(pull, _)| (pull.peer, pull.after) == (peer, run.after));
        let Some(took) = sent.map(|(_, at)| now - *at) else { return false };
        self.answer_time = took.min(time_for(bytes as u64, RATE_MIN));
        let is_empty = run.blocks.is_empty();
        if self.asked.get(&run.after).is_none_or(|(pull, _)| is_empty && pull.peer != peer) {
            return false;
        }
        self.asked.remove(&run.after);
        if is_empty {
            self.unreliable.insert(peer);
            return true;
        }
        let ranges = (bytes / RANGE_BYTES).max(1) as u32;
        self.read_ahead = match took <= RANGE_TIME_MAX * ranges {
            true => (self.read_ahead + ranges as usize).min(RANGES_MAX - 1),
            false => self.read_ahead / 2,
        };
        self.block_bytes = bytes / run.blocks.len();
        self.unreliable.remove(&peer);
        self.arrived.insert(run.after, (peer, run));
        false
    }

    /// The blocks that follow `pulled` and their sender, once they have come. There is at least one.
    pub(super) fn take(&mut self, pulled: Height) -> Option<(ReplicaId, FinalBlocks)> {
        self.arrived.remove(&pulled)
    }

    /// Where the open ranges that adjoin `pulled` end, unless that is up to a peer.
    fn first_missing(&self, mut after: Height) -> Option<Height> {
        loop {
            after = match (self.asked.get(&after), self.arrived.get(&after)) {
                (Some((pull, _)), _) => pull.through?,
                (_, Some((_, run))) => Height(after.0.checked_add(run.blocks.len() as u64)?),
                (None, None) => return Some(after),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Block, BlockId, Term};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    /// Four make a range.
    const BLOCK_BYTES: usize = 256 << 10;

    fn ask_all(pulls: &mut Pulls, pulled: u64, now: Duration) -> Vec<Pull> {
        let sources = [1, 2, 3].map(|id| (ReplicaId(id), Height(10_000)));
        std::iter::from_fn(|| pulls.ask(Height(pulled), &sources, &Tuning::default(), now))
            .collect()
    }

    fn answer(
        pulls: &mut Pulls,
        Pull { peer, after, .. }: Pull,
        blocks: u64,
        now: Duration,
    ) -> bool {
        let id = |nth| BlockId { term: Term(1), height: Height(after.0 + nth) };
        let blocks =
            (1..=blocks).map(|nth| Block { id: id(nth), bytes: vec![0; BLOCK_BYTES].into() });
        let run = FinalBlocks { after, blocks: blocks.collect(), certificates: Vec::new() };
        pulls.on_answer(peer, run, now)
    }

    /// It has pulled 128 blocks, and has every range open.
    fn at_full_speed() -> (Pulls, Vec<Pull>) {
        let mut pulls = Pulls::default();
        let [first] = ask_all(&mut pulls, 0, SECOND)[..] else { panic!("it begins with one") };
        answer(&mut pulls, first, 128, SECOND);
        pulls.take(Height(0)).unwrap();
        let open = ask_all(&mut pulls, 128, SECOND);
        (pulls, open)
    }

    #[test]
    fn ranges_adjoin_and_are_shared_among_the_peers() {
        let (_, open) = at_full_speed();
        assert_eq!(open.len(), RANGES_MAX);
        for (nth, pull) in (0..).zip(open) {
            let (peer, after) = (ReplicaId(1 + nth as u8 % 3), 128 + 4 * nth);
            assert_eq!(pull, Pull { peer, after: Height(after), through: Some(Height(after + 4)) });
        }
    }

    #[test]
    fn answers_do_not_pile_up_behind_a_silent_peer_and_another_is_asked_in_its_place() {
        let (mut pulls, open) = at_full_speed();
        open[1..].iter().for_each(|pull| _ = answer(&mut pulls, *pull, 4, SECOND));
        assert_eq!(ask_all(&mut pulls, 128, SECOND), []);
        assert_eq!(pulls.expire(2 * SECOND, |_| Some(2 * SECOND)), [open[0]]);
        assert_eq!(ask_all(&mut pulls, 128, 2 * SECOND), [Pull { peer: ReplicaId(2), ..open[0] }]);
    }

    /// A range takes 3.4 s there.
    fn ask_on_a_thin_link(pulls: &mut Pulls, pulled: u64, now: Duration) -> Pull {
        let tuning = Tuning { link_bytes_per_second: Some(5_000_000 / 8), ..Tuning::default() };
        pulls.ask(Height(pulled), &[(ReplicaId(1), Height(10_000))], &tuning, now).unwrap()
    }

    #[test]
    fn a_thin_link_lengthens_the_first_wait_only_for_a_source_that_is_heard() {
        for (heard_s, now_s, is_given_up) in
            [(7, 7, false), (8, 8, true), (0, 1, true), (2, 3, true)]
        {
            let mut pulls = Pulls::default();
            ask_on_a_thin_link(&mut pulls, 0, Duration::ZERO);
            pulls.expire(now_s * SECOND, |_| Some(heard_s * SECOND));
            assert_eq!(pulls.is_idle(), is_given_up, "heard at {heard_s} s of {now_s}");
        }
    }

    #[test]
    fn a_source_that_dies_after_a_slow_answer_is_soon_given_up() {
        let mut pulls = Pulls::default();
        let first = ask_on_a_thin_link(&mut pulls, 0, Duration::ZERO);
        answer(&mut pulls, first, 4, 4 * SECOND);
        pulls.take(Height(0)).unwrap();
        ask_on_a_thin_link(&mut pulls, 4, 4 * SECOND);
        pulls.expire(9 * SECOND, |_| Some(4 * SECOND));
        assert!(pulls.is_idle(), "it still waits for a dead source");
    }

    #[test]
    fn the_rest_of_a_short_answer_is_asked_for() {
        let (mut pulls, open) = at_full_speed();
        answer(&mut pulls, open[0], 1, SECOND);
        pulls.take(Height(128)).unwrap();
        assert_eq!(ask_all(&mut pulls, 129, SECOND), [Pull { after: Height(129), ..open[0] }]);
    }

    #[test]
    fn a_pull_waits_longer_after_a_large_answer_was_slow_but_not_after_a_small_one() {
        let mut pulls = Pulls::default();
        for (pulled, asked_s, until_s, blocks, answered_s) in
            [(1, 1, 2, 4, 4), (9, 4, 11, 0, 10), (9, 10, 11, 0, 10)]
        {
            let [pull] = ask_all(&mut pulls, pulled, asked_s * SECOND)[..] else {
                panic!("a slow link gets one request at a time")
            };
            assert_eq!(pulls.asked[&pull.after].1.heard, until_s * SECOND);
            assert_eq!(answer(&mut pulls, pull, blocks, answered_s * SECOND), blocks == 0);
        }
    }
}
