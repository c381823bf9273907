//! Elect: when to stand for leader, and when to make way for a better one.
//!
//! Followers rank themselves by where the leader would best be if the present one failed. The first
//! waits one election timeout and each next one a little longer, so the best placed usually stands
//! alone and wins in one round. Two that stand at once anyway would split the vote, and with fixed
//! timers they would do so for ever. So one of them withdraws if it hears of the other in time, and
//! whoever has stood in vain waits a random extra. None of this bears on safety, which is Raft's.

use std::time::Duration;

use kestrel_types::{Height, ReplicaId, Term, quorum};

use crate::{
    Message, Notice, RaftKind, RaftMessage, Replica, Standing, order::Order, placement::Map,
    status::Average,
};

/// A move must gain this much, besides what the measurements leave uncertain.
const GAIN_MIN: Duration = Duration::from_micros(800);
/// The reason for a move must hold this long.
const PATIENCE: Duration = Duration::from_millis(600);
/// Or this long, if it may be only that a replica is being restarted or is catching up.
const RESTART_PATIENCE: Duration = Duration::from_secs(5);
/// A move holds up this much time's worth of transfers, for about as long.
const HANDOVER_STALL: Duration = Duration::from_millis(100);
/// A replica is sluggish when its lag is above this, and several times the median replica's.
const SLUGGISH_LAG: Duration = Duration::from_millis(30);
/// It counts as such for this much longer, which bridges the gaps between a slow replica's pulses.
const SLUGGISH_HOLD: Duration = Duration::from_millis(300);
/// A leader that has been sluggish for this long makes way. Anything shorter may be a hiccup.
const SLUGGISH_PATIENCE: Duration = Duration::from_secs(1);
/// It then stays out for this long, since it may be slow only while it leads.
const SLUGGISH_FOR: Duration = Duration::from_secs(15);
/// When most replicas lag, so may a sound leader's messages. Timeouts grow by this many such lags.
const SLACK_LAGS: u32 = 3;
/// A leader gives up after this long without finality, if some replica is out of its reach.
const BARREN_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct Elector {
    /// The election timer runs from here.
    timer_from: Duration,
    /// How many replicas should stand before this one.
    rank: u32,
    /// Whether the timer has been put back for another's pre-vote since this replica last stood.
    has_deferred: bool,
    /// Added to the timer after an election that this replica did not win.
    backoff: Duration,
    /// This leader's final height, and since when blocks have waited on top of it.
    barren_since: Option<(Height, Duration)>,
    /// The leader that was last announced.
    known: Option<(Term, ReplicaId)>,
    /// When a leader last spoke to this follower.
    leader_heard_at: Option<Duration>,
    /// When this replica was last in touch with a leader or, being one, with a majority.
    pub(crate) led_at: Option<Duration>,
    /// Since when this leader has known a better one.
    misplaced_since: Option<Duration>,
    /// A peer counts as restarting until then: it is a voter only a round trip after it is back.
    restart_until: Duration,
    /// The leader cuts no block until then, so that its successor's log is as long as any.
    handover_until: Option<Duration>,
    pub(crate) placed: bool,
    lag: Average,
    sluggish_until: Duration,
    /// Added to the election timeout while the whole cluster lags.
    slack: Duration,
}

impl Replica {
    /// Sets the timer by a Raft message, and says whether Raft should see it.
    pub(crate) fn heed(&mut self, from: ReplicaId, message: &RaftMessage) -> bool {
        let (now, elector) = (self.now(), &self.elector);
        let term = self.order.as_ref().map_or(self.promise.term, |order| order.term());
        match message.kind {
            RaftKind::Append { .. } | RaftKind::Heartbeat if message.term >= term => {
                self.elector.leader_heard_at = Some(now);
                self.elector.restart_timer(now);
            }
            // One replica that cannot hear a sound leader must not unseat it.
            RaftKind::Canvass { pre: true, end } => {
                if self.is_leader() || self.hears_a_leader() {
                    return false;
                }
                let viable = end >= self.chain.end() && self.peers.live_pulse(from, now).is_some();
                if viable && !elector.has_deferred {
                    self.elector.timer_from = now;
                    self.elector.has_deferred = true;
                }
                if viable && message.term > term && (end > self.chain.end() || from < self.id()) {
                    self.order.iter_mut().for_each(Order::withdraw);
                }
            }
            RaftKind::Canvass { pre: false, end }
                if message.term > term && end >= self.chain.end() =>
            {
                self.elector.timer_from = now;
            }
            RaftKind::TakeOver if message.term == term => self.elector.timer_from = now,
            _ => {}
        }
        true
    }

    /// Whether another leader has spoken too lately to be taken for failed.
    pub(crate) fn hears_a_leader(&self) -> bool {
        let lease = self.tuning.election_timeout * 2 / 3;
        self.elector.leader_heard_at.is_some_and(|at| self.now() - at < lease)
    }

    /// Stands for election if it is time, and announces a new leader.
    pub(crate) fn elect(&mut self) {
        let now = self.now();
        if self.election_due().is_some_and(|due| due <= now) {
            self.order.as_mut().expect("an election is due only while Raft runs").stand();
            self.elector.restart_timer(now);
            self.elector.backoff = self.random_backoff();
        }
        let leader = self.order.as_ref().and_then(|order| Some((order.term(), order.leader()?)));
        if let Some((term, id)) = leader
            && leader != self.elector.known
            && (id != self.id() || self.leads_durably())
        {
            self.elector.follow(term, id, now);
            self.notice(Notice::Leader { leader: id, term });
            self.pulse_soon();
        }
    }

    pub(crate) fn election_due(&self) -> Option<Duration> {
        if self.order.is_none() || self.is_leader() {
            return None;
        }
        let timeout = self.tuning.election_timeout;
        // Without a leader an election may be under way, and that takes two round trips.
        let patience = match self.leader() {
            Some(_) => timeout + self.elector.slack,
            None if self.peers.replicas() == 1 => self.tuning.pulse_interval,
            None => timeout + 2 * self.longest_round_trip() + self.elector.backoff,
        };
        Some(self.elector.timer_from + patience + timeout * 2 / 5 * self.elector.rank)
    }

    /// Runs at every pulse.
    pub(crate) fn review_leadership(&mut self) {
        let (now, map) = (self.now(), self.map());
        if self.is_leader() {
            return self.lead(map);
        }
        if self.leader().is_some_and(|leader| self.peers.live_pulse(leader, now).is_some()) {
            self.elector.led_at = Some(now);
        }
        let map = self.leader().into_iter().fold(map, Map::without);
        let rank = self.successors(&map).iter().position(|id| *id == self.id());
        self.elector.rank = rank.unwrap_or(self.peers.replicas() + self.id().index()) as u32;
    }

    /// Measures how well this replica keeps up. `lateness` is how late the pulse is.
    pub(crate) fn take_own_measure(&mut self, lateness: Duration) {
        let now = self.now();
        let executing = now - self.chain.executing().map(|(since, _)| since).unwrap_or(now);
        let lag = lateness.max(executing).max(self.writer.lag(now));
        // A backlog at any worker, the archive too, stops a leader from cutting blocks.
        let lag = if self.is_backlogged() { Duration::MAX } else { lag };
        // One long pause is not slowness.
        self.elector.lag.add(lag.min(3 * SLUGGISH_LAG));
        let mut lags: Vec<_> = self.peers.live(now).map(|(_, pulse)| pulse.lag).collect();
        lags.sort_unstable();
        let (own, median) = (self.elector.lag(), lags.get(lags.len() / 2));
        if own > SLUGGISH_LAG && median.is_some_and(|median| own / 4 > *median) {
            self.elector.sluggish_until = self.elector.sluggish_until.max(now + SLUGGISH_HOLD);
        }
        let common = median.map_or(Duration::ZERO, |median| own.min(*median));
        self.elector.slack = common * SLACK_LAGS;
    }

    fn lead(&mut self, map: Map) {
        let now = self.now();
        if self.peers.trusted(now) + 1 >= quorum(self.peers.replicas()) {
            self.elector.led_at = Some(now);
        }
        let timeout = self.tuning.election_timeout + self.elector.slack;
        let lost = self.elector.led_at.is_none_or(|at| now - at > timeout);
        let barren = self.is_barren();
        if barren {
            self.elector.sluggish_until = now + SLUGGISH_FOR;
        }
        let order = self.order.as_mut().expect("a leader runs Raft");
        if lost || barren {
            order.step_down();
            self.elector.restart_timer(now);
            return self.notice(Notice::SteppedDown);
        }
        order.heartbeat();
        self.order();

        self.elector.handover_until.take_if(|until| *until <= now);
        if self.expects_a_return() {
            self.elector.restart_until = now + PATIENCE;
        }
        let better = self.better_leader(&map);
        self.elector.placed = better.is_none() && map.is_complete();
        let Some(to) = better.filter(|_| !self.elector.is_handing_over()) else {
            self.elector.misplaced_since = None;
            return;
        };
        let since = *self.elector.misplaced_since.get_or_insert(now);
        let ready = self.order.as_ref().is_some_and(|order| order.keeps_up(to))
            && (self.draining || self.is_within_call(to));
        let sluggish = self.elector.is_sluggish(now);
        let patience = match sluggish {
            true => SLUGGISH_PATIENCE,
            false if now < self.elector.restart_until => RESTART_PATIENCE,
            false => PATIENCE.max(self.payback_time(&map, to)),
        };
        if ready && (self.draining || now - since >= patience) {
            if sluggish {
                self.elector.sluggish_until = now + SLUGGISH_FOR;
            }
            // The link keeps order, so this arrives right behind the last block.
            let take_over = RaftMessage { term: self.promise.term, kind: RaftKind::TakeOver };
            self.send(to, Message::Raft(take_over));
            self.elector.handover_until = Some(now + 2 * self.tuning.election_timeout);
            self.notice(Notice::HandingOver { to });
        }
    }

    /// How long staying takes to cost members as much as moving would. Waiting that long never costs
    /// more than twice the best choice, whether or not the replica that tipped the map tips it back.
    fn payback_time(&self, map: &Map, to: ReplicaId) -> Duration {
        let gain = map.worst_wait(self.id()).saturating_sub(map.worst_wait(to)).max(GAIN_MIN);
        let stall = if self.beat.rate == 0 { Duration::ZERO } else { HANDOVER_STALL };
        stall.mul_f64(stall.div_duration_f64(gain))
    }

    /// Whether few enough blocks are on their way to `follower` that word to take over, which goes
    /// behind them, would arrive before this leader gives up and cuts more. Too late, it would
    /// unseat the leader for a candidate that cannot win.
    fn is_within_call(&self, follower: ReplicaId) -> bool {
        let Some(pulse) = self.peers.live_pulse(follower, self.now()) else { return false };
        let allowed = self.peers.round_trip(follower).unwrap_or_default();
        let allowed = (allowed + self.tuning.election_timeout).as_micros();
        let on_their_way = self.chain.end().height.above(pulse.ordered);
        u128::from(on_their_way) * self.beat.block_interval.as_micros() <= allowed
    }

    /// Whether some peer was last heard to be stopping, or is catching up, or is sluggish, as it is
    /// for a moment after that.
    fn expects_a_return(&self) -> bool {
        let mut last = self.peers.others().filter_map(|id| self.peers.last_pulse(id));
        let mut live = self.peers.live(self.now());
        last.any(|pulse| pulse.standing == Standing::Draining)
            || live.any(|(_, pulse)| pulse.standing != Standing::Active || pulse.sluggish)
    }

    /// Whether this leader should let another try. A majority that answers its heartbeats, and so
    /// elects nobody else, may still be unable to certify: one of them may have a stuck disk, say.
    /// A leader that also reaches the replicas that this one cannot might not need that one.
    fn is_barren(&mut self) -> bool {
        let (now, final_height) = (self.now(), self.chain.final_height());
        if self.chain.blocks() == 0 || self.absent().is_empty() {
            self.elector.barren_since = None;
            return false;
        }
        self.elector.barren_since.take_if(|(height, _)| *height != final_height);
        let (_, since) = *self.elector.barren_since.get_or_insert((final_height, now));
        now - since >= BARREN_AFTER
    }

    /// Up to two election timeouts. The incarnation is random, and the time tells draws apart.
    fn random_backoff(&self) -> Duration {
        let seed = [self.peers.me.incarnation.0, self.now().as_micros() as u64];
        let draw = blake3::hash(seed.map(u64::to_le_bytes).as_flattened()).as_bytes()[0];
        self.tuning.election_timeout * u32::from(draw) / 128
    }

    fn better_leader(&self, map: &Map) -> Option<ReplicaId> {
        let (now, me) = (self.now(), self.id());
        if self.draining {
            return self.successors(&map.clone().without(me)).first().copied();
        }
        let best = *self.successors(map).first().filter(|best| **best != me)?;
        if self.elector.is_sluggish(now) {
            return Some(best).filter(|best| !self.is_sluggish(*best));
        }
        let margin = GAIN_MIN + 2 * self.peers.uncertainty(now);
        let gains = map.worst_wait(best).saturating_add(margin) < map.worst_wait(me);
        (self.tuning.place_leader && map.is_complete() && gains).then_some(best)
    }

    /// The voters that could lead, best first.
    fn successors(&self, map: &Map) -> Vec<ReplicaId> {
        let mut ids = map.voters().to_vec();
        ids.retain(|id| *id != self.id() || !self.draining);
        ids.sort_by_cached_key(|id| (self.is_sluggish(*id), map.worst_wait(*id).as_millis(), *id));
        ids
    }

    fn is_sluggish(&self, id: ReplicaId) -> bool {
        let own = id == self.id() && self.elector.is_sluggish(self.now());
        own || self.peers.last_pulse(id).is_some_and(|pulse| pulse.sluggish)
    }

    pub(crate) fn longest_round_trip(&self) -> Duration {
        let live = self.peers.live(self.now()).map(|(id, _)| self.peers.round_trip(id));
        let unmeasured = self.tuning.election_timeout;
        live.map(|round_trip| round_trip.unwrap_or(unmeasured)).max().unwrap_or(unmeasured)
    }
}

impl Elector {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            timer_from: now,
            rank: 0,
            has_deferred: false,
            backoff: Duration::ZERO,
            barren_since: None,
            known: None,
            leader_heard_at: None,
            led_at: None,
            misplaced_since: None,
            restart_until: Duration::ZERO,
            handover_until: None,
            placed: false,
            lag: Average::default(),
            sluggish_until: Duration::ZERO,
            slack: Duration::ZERO,
        }
    }

    pub(crate) fn restart_timer(&mut self, now: Duration) {
        (self.timer_from, self.has_deferred) = (now, false);
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.handover_until.is_some()
    }

    pub(crate) fn lag(&self) -> Duration {
        self.lag.get()
    }

    pub(crate) fn is_sluggish(&self, now: Duration) -> bool {
        now < self.sluggish_until
    }

    fn follow(&mut self, term: Term, leader: ReplicaId, now: Duration) {
        self.known = Some((term, leader));
        self.led_at = Some(now);
        (self.backoff, self.barren_since) = (Duration::ZERO, None);
        (self.misplaced_since, self.handover_until, self.placed) = (None, None, false);
    }
}
