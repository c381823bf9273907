//! The two times that a leader gives each block: the elapsed time and the date.
//!
//! **Elapsed time** ends holds. It is a lower bound on the true time since the previous stamped block was
//! cut: the time for which that block has been in this replica's log, or in a peer's, by a monotonic clock
//! and less that clock's greatest drift. These intervals cannot overlap and use no wall clock, so their
//! sum never runs ahead of the true time. Like an etcd lease, a hold can only be late.
//!
//! **The date** is what statements and receipts show. Each replica keeps a lower bound on the true date.
//! It sets that from the wall clocks whenever a majority of them agree. Otherwise it carries the bound
//! forward on its monotonic clock (NTP's *holdover*), or takes a peer's. The ledger's date follows the
//! bound, but never goes back: if it is ahead, it runs at half speed.
//!
//! A jump cannot be undone, so clocks that are over [`DATE_JUMP_MAX`] ahead are followed only once the operator
//! has confirmed their date. Smaller [steps] add up to such a jump. A replica that has no bound meanwhile takes no payment.
//!
//! A monotonic clock that has jumped ahead would raise both bounds. So after a [gap](gaps) in its readings, a
//! replica reports and stamps nothing until its peers' clocks bear the gap out. If they do not, it forgets the
//! date, and leaves the gap out of the elapsed time. Where the peers have restarted, the wall clocks may confirm it.
//! A clock that gains bit by bit shows in its [pace]. Nobody then takes its word, and it does not lead.
//! That takes two peers. With fewer, the machine's [own wall clock](own_wall) is the witness.
//!
//! A stolen replica may lie in its blocks and in its reports. So while a majority of the clocks agree, voters
//! [bound](bounds) each block's times by them, and no [peer's word](hearsay) counts for more than they allow.

mod age;
mod bounds;
mod contact;
mod gaps;
mod hearsay;
mod own_wall;
mod pace;
mod peak;
mod steps;
mod suspicion;
mod wall_clocks;

use std::{ops::Range, time::Duration};

use kestrel_types::{
    Block, BlockId, BlockTime, DATE_JUMP_MAX, DateStatus, Header, ReplicaId, ReplicaSet, Term,
    TimeState, Timestamp, is_plausible_date,
};

pub use self::steps::DateGain;
pub(crate) use self::suspicion::Hearing;
use self::{
    age::Age,
    bounds::{Bounds, Now, TOLERANCE},
    contact::Contact,
    gaps::Gaps,
    hearsay::{EXCESS_MAX, Hearsay},
    own_wall::OwnWall,
    pace::{Deviation, Pace},
    peak::Peak,
    steps::Steps,
    suspicion::{Suspicion, Timing},
    wall_clocks::{Interval, READING_AGE_MAX, WallClocks},
};
use crate::{interface::Clock, message::TimeReport};

/// A monotonic clock gains or loses at most one part in this many, as Spanner's TrueTime assumes.
const DRIFT_DIVISOR: u32 = 5000;
/// Both the clock's readings and that division are cut to whole nanoseconds.
const ROUNDING: Duration = Duration::from_nanos(2);
/// How far a block's date may lie beyond the lower bound. An exact clock lies about 100 ms and one
/// message's delay beyond it, so a leader with such a clock stamps what that clock says.
const LEAD_MAX: Duration = Duration::from_millis(250);
/// An idle leader cuts a block when a hold is due, but no sooner than this after the last block. That
/// bounds the blocks that members can cause by staggering their holds. It does not apply while the last block
/// has left expiries overdue, since each block then ends its full share of them.
const TICK_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// It cuts one this often in any case, and whenever the date has to jump by this much. A blackout forgets
/// the time since the last block, and this bounds that time.
const TICK_INTERVAL_MAX: Duration = Duration::from_mins(1);

/// The last block of a log that carries times. A new leader's empty block carries none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub(crate) block: BlockId,
    /// Zero until the ledger has been given its first date.
    pub(crate) date: Timestamp,
}

/// A lower bound on something that grows with the true time.
#[derive(Clone, Copy)]
struct LowerBound {
    value: Duration,
    /// The reading of [`Clock::raw`] at which `value` held.
    as_of: Duration,
}

impl LowerBound {
    fn at(self, now: Duration) -> Duration {
        let passed = now.saturating_sub(self.as_of);
        self.value + passed.saturating_sub(passed / DRIFT_DIVISOR + ROUNDING)
    }

    /// This bound, less what it has counted between these two readings of the clock.
    fn without(self, readings: &Range<Duration>) -> Self {
        Self { value: self.at(readings.start), as_of: self.as_of.max(readings.end) }
    }

    /// The better of this bound and one that holds `now`.
    fn at_least(self, value: Duration, now: Duration) -> Self {
        if value > self.at(now) { Self { value, as_of: now } } else { self }
    }
}

/// One replica's knowledge of the time.
pub(crate) struct LedgerClock {
    me: ReplicaId,
    walls: WallClocks,
    gaps: Gaps,
    pace: Pace,
    own_wall: OwnWall,
    /// The peers whose raw clocks had gained when they last reported.
    gaining: ReplicaSet,
    peak: Peak,
    steps: Steps,
    /// Whether a peer says that this machine's raw clock has lost time.
    pub(crate) is_accused: bool,
    /// When the ledger was created, by one machine's clock. That bounds its first date, and never sets it.
    pub(crate) created_at: Option<Timestamp>,
    hearsay: Hearsay,
    bounds: Bounds,
    suspicion: Suspicion,
    contact: Contact,
    /// On the true date, since the Unix epoch. It is right as long as a majority of wall clocks is.
    date_min: Option<LowerBound>,
    /// The highest bound that a peer has lately reported. Just after a pause, readings from before it still
    /// look recent and may lower `date_min`, so this one counts too until they have expired.
    peers_date_min: Option<LowerBound>,
    /// See [`TimeReport::is_first_hand`].
    is_first_hand: bool,
    stamp: Stamp,
    stamp_age: Age,
    /// After the last block that this process has executed. That need not be final: a tick waits until it
    /// is, and a confirmation is the operator's word even if its block is replaced.
    state: TimeState,
}

impl LedgerClock {
    /// The clock of a replica that has just started, and whose log has this last `stamp`.
    pub(crate) fn new(me: ReplicaId, voters: ReplicaSet, stamp: Stamp, clock: Clock) -> Self {
        Self {
            me,
            walls: WallClocks::new(voters),
            gaps: Gaps::new(voters.quorum(), clock.raw),
            pace: Pace::new(clock),
            own_wall: OwnWall::new(clock),
            gaining: ReplicaSet::default(),
            peak: Peak::default(),
            steps: Steps::default(),
            is_accused: false,
            created_at: None,
            hearsay: Hearsay::default(),
            bounds: Bounds::default(),
            suspicion: Suspicion::default(),
            contact: Contact::new(clock.raw),
            date_min: None,
            peers_date_min: None,
            is_first_hand: false,
            stamp,
            stamp_age: Age::new(clock.raw),
            state: TimeState::default(),
        }
    }

    /// The same clock, going on from the sum of the steps that an earlier process has saved.
    pub(crate) fn with_gain(self, saved: DateGain) -> Self {
        Self { steps: Steps::new(saved), ..self }
    }

    /// Returns that sum if it is to be saved.
    pub(crate) fn take_unsaved_gain(&mut self) -> Option<DateGain> {
        self.steps.take_unsaved()
    }

    /// From now on these replicas' clocks count.
    pub(crate) fn set_voters(&mut self, voters: ReplicaSet) {
        self.walls.set_voters(voters);
        self.gaps.set_majority(voters.quorum());
    }

    /// Notes the raw clock of a replica that is no fellow voter. Should it become one, it can then bear out
    /// a gap at once.
    pub(crate) fn note_reading(&mut self, of: ReplicaId, raw_ms: u64, clock: Clock) {
        self.gaps.note((of, Duration::from_millis(raw_ms)), clock.raw);
    }

    /// Must come before any other use of this reading of the clock. While most machines are starved, gaps
    /// that are longer by `stretch` are usual, and are not doubted.
    pub(crate) fn read(
        &mut self,
        clock: Clock,
        stretch: Duration,
        peers_in_touch: impl FnOnce() -> usize,
    ) {
        self.gaps.read(clock.raw, stretch);
        self.pace.read(clock);
        // The peers decide on a gap, however few they are.
        if let Some(gain) =
            self.own_wall.read(clock).filter(|_| !self.gaps.is_open() && peers_in_touch() < 2)
        {
            self.stamp_age.take_off(gain, clock.raw);
        }
    }

    /// The peer has started again, and its machine may have too.
    pub(crate) fn on_restart(&mut self, peer: ReplicaId) {
        self.gaps.on_restart(peer);
        self.pace.forget(peer);
    }

    /// Whether this machine's raw clock has lately gained on most of the others.
    pub(crate) fn is_fast(&self, clock: Clock) -> bool {
        self.pace.is_fast(clock.raw)
    }

    /// This replica has just cut the stamp that it [follows](Self::follow).
    pub(crate) fn on_cut(&mut self, clock: Clock) {
        self.stamp_age.on_cut();
        if self.pace.is_slow(clock.raw) {
            self.stamp_age.on_loss();
        }
    }

    /// Whether [`block_time`](Self::block_time) can be relied on.
    pub(crate) fn may_stamp(&self, clock: Clock) -> bool {
        !self.gaps.is_open() && !self.hearsay.is_undecided(clock.raw)
    }

    /// Whether others may be told what this machine's clock has counted, as with a batch's date.
    pub(crate) fn may_report(&self, clock: Clock) -> bool {
        self.may_stamp(clock) && !self.pace.keeps_gaining(clock.raw)
    }

    /// The lower bound on the date that others may be told, if there is one.
    pub(crate) fn date_to_report(&self, clock: Clock) -> Option<Timestamp> {
        self.date_min.filter(|_| self.may_report(clock)).map(|it| timestamp(it.at(clock.raw)))
    }

    /// Takes note of the log's last stamp. This must come between any change of the log and the next
    /// report, hearing or cut, or an older block's age would be counted twice.
    pub(crate) fn follow(&mut self, stamp: Stamp, clock: Clock) {
        if std::mem::replace(&mut self.stamp, stamp).block != stamp.block {
            self.stamp_age.restart(clock.raw);
            self.contact = Contact::new(clock.raw);
            // A new ledger's first date ends its exemption, and must leave no doubt until the next heartbeat.
            if self.date_min.is_none() {
                self.consult_walls(clock.raw);
            }
        }
    }

    /// Takes note of the log's final header, its end, and the blocks between the two.
    pub(crate) fn follow_blocks<'a>(
        &mut self,
        ends: (&Header, BlockId),
        blocks: impl Iterator<Item = &'a Block>,
        clock: Clock,
    ) {
        if !self.bounds.has_followed(ends) {
            if self.bounds.final_block() != Some(ends.0.id()) {
                self.peak.on_final_block(clock.raw);
            }
            self.bounds.follow(ends.0, blocks, self.now(clock));
        } else if !self.bounds.may_vote(clock.raw) {
            self.bounds.reconsider(blocks, self.now(clock));
        }
    }

    /// Whether the log's times are fit to sign. Blocks can get there without passing
    /// [`hear_leader`](Self::hear_leader), as those of a catch-up do. Like that method, it objects only
    /// while a majority of the clocks agree.
    pub(crate) fn may_vote(&self, clock: Clock) -> bool {
        self.bounds.may_vote(clock.raw) || self.walls.agreed(clock.raw).is_none()
    }

    /// Judges a message from the leader of `term`, with the blocks that it holds and their parent.
    pub(crate) fn hear_leader(
        &mut self,
        term: Term,
        (parent, blocks): (BlockId, &[Block]),
        clock: Clock,
    ) -> Hearing {
        let is_stale = |date: Timestamp| {
            let reach = since_epoch(date.max(self.stamp.date)) + TOLERANCE;
            self.date_min.is_some_and(|bound| reach < bound.at(clock.raw))
                && self.walls.agreed(clock.raw).is_some_and(|it| reach < it.earliest)
        };
        let timing = match blocks.iter().rev().find_map(Block::times) {
            None => Timing::None,
            Some(_) if !self.bounds.admits(parent, blocks, self.now(clock)) => Timing::Ahead,
            Some(times) if is_stale(times.time) => Timing::Stale,
            Some(_) => Timing::Plausible,
        };
        self.suspicion.hear(term, timing, clock.raw)
    }

    /// Takes a peer's lower bound on the date, and returns as much of it as the clocks allow.
    pub(crate) fn hear_date(
        &mut self,
        from: ReplicaId,
        date_min: Timestamp,
        clock: Clock,
    ) -> Timestamp {
        if self.gaining.contains(from) {
            return Timestamp(0);
        }
        self.hearsay.hear(since_epoch(date_min), self.hearsay_max(clock), clock.raw);
        self.credible(date_min, clock).min(timestamp(self.stamp_max(clock)))
    }

    /// The latest date for a block that is cut now. Clocks that are far behind bound no peer's word, but the
    /// voters, this one included, still judge the block by them.
    fn stamp_max(&self, clock: Clock) -> Duration {
        let now = self.now(clock);
        let is_set_back = now.date_max.is_some_and(|it| self.is_ledger_far_past(it));
        is_set_back.then(|| self.bounds.date_max(now)).flatten().unwrap_or(Duration::MAX)
    }

    fn credible(&self, date: Timestamp, clock: Clock) -> Timestamp {
        self.hearsay_max(clock).map_or(date, |it| date.min(timestamp(it + EXCESS_MAX)))
    }

    fn hearsay_max(&self, clock: Clock) -> Option<Duration> {
        self.now(clock).date_max.filter(|it| !self.is_ledger_far_past(*it))
    }

    /// Whether the log itself shows that clocks which say this `date` have been set far back.
    fn is_ledger_far_past(&self, date: Duration) -> bool {
        since_epoch(self.stamp.date) > date + DATE_JUMP_MAX / 2
    }

    fn now(&self, Clock { raw, .. }: Clock) -> Now {
        let date_max = self.walls.agreed(raw).map(|it| it.latest);
        // Clocks that agree on a date before the ledger's creation have been set back, and cannot judge its first one.
        let created = self.created_at.map(since_epoch).filter(|it| date_max < Some(*it));
        let first_date_max = created.map_or(Duration::ZERO, |it| it + DATE_JUMP_MAX);
        Now { raw, date_max, peak: self.peak.date_max(raw), first_date_max }
    }

    pub(crate) fn on_executed(&mut self, state: TimeState) {
        self.state = state;
        self.steps.on_confirmed(state.confirmed_date);
    }

    /// Reads this replica's own wall clock, and returns what to tell the peers.
    pub(crate) fn report(&mut self, clock: Clock) -> TimeReport {
        self.walls.read(self.me, (clock.wall, self.is_first_hand), Duration::ZERO, clock.raw);
        self.consult_walls(clock.raw);
        let counts = self.may_report(clock);
        TimeReport {
            wall: clock.wall,
            raw_ms: clock.raw.as_millis() as u64,
            date_min: self.date_to_report(clock),
            is_first_hand: self.is_first_hand,
            stamp_age_us: if counts { micros(self.stamp_age.at(clock.raw)) } else { 0 },
            limit: self.steps.report(self.counted(clock.raw), clock.raw),
        }
    }

    /// Takes in a peer's report, which was made at most `delay` ago if that is known. `shared_end` is the
    /// last block of the peer's log, if this replica's log holds it too.
    pub(crate) fn hear(
        &mut self,
        (from, report): (ReplicaId, TimeReport),
        delay: Option<Duration>,
        shared_end: Option<BlockId>,
        clock: Clock,
    ) {
        let now = clock.raw;
        let reading = (from, Duration::from_millis(report.raw_ms));
        if self.doubt_own_clock(reading, delay, now) {
            (self.date_min, self.peers_date_min, self.is_first_hand) = (None, None, false);
        }
        let keeps_pace = !self.pace.has_gained(reading, now);
        self.gaining =
            if keeps_pace { self.gaining.without(from) } else { self.gaining.with(from) };
        if keeps_pace && shared_end.is_some_and(|end| end.height >= self.stamp.block.height) {
            self.stamp_age.hear(Duration::from_micros(report.stamp_age_us), now);
        }
        if let Some(value) = report.date_min.filter(|_| keeps_pace).map(since_epoch) {
            let raised = |bound: Option<LowerBound>| {
                Some(bound.map_or(LowerBound { value, as_of: now }, |it| it.at_least(value, now)))
            };
            self.hearsay.hear(value, self.hearsay_max(clock), now);
            self.date_min = raised(self.date_min);
            self.peers_date_min = raised(self.recent_peers_date_min(now));
        }
        self.steps.hear(from, report.limit, now);
        if let Some(delay) = delay {
            self.walls.read(from, (report.wall, report.is_first_hand), delay, now);
        }
        self.consult_walls(now);
    }

    /// Compares a peer's raw clock with this machine's. Returns whether this one may have counted too much.
    fn doubt_own_clock(
        &mut self,
        reading: (ReplicaId, Duration),
        delay: Option<Duration>,
        now: Duration,
    ) -> bool {
        if let Some(void) = self.gaps.hear(reading, delay, now) {
            self.stamp_age.leave_out(&void, self.gaps.was_refuted());
            self.pace.forget_all();
            return true;
        }
        let delay = delay.filter(|_| !self.gaps.is_open());
        let deviation = delay.and_then(|delay| self.pace.hear(reading, delay, now));
        match deviation {
            Some(Deviation::Gained(gain)) => self.stamp_age.discard(gain, now),
            Some(Deviation::Lost) => self.stamp_age.on_loss(),
            None => {}
        }
        matches!(deviation, Some(Deviation::Gained(_)))
    }

    /// The earliest date for a batch that the gateway takes now. `None` means that no payment may be taken,
    /// because the ledger's date may be far behind.
    ///
    /// The batch will give a new ledger that date. So the replica keeps it and passes it on, in case the
    /// clocks no longer agree when the batch is ordered.
    pub(crate) fn on_batch(&mut self, clock: Clock) -> Option<Timestamp> {
        let date = self.date_min(clock)?;
        self.date_min.get_or_insert(LowerBound { value: since_epoch(date), as_of: clock.raw });
        Some(date)
    }

    /// The earliest that the true date can be. A new ledger has no date to protect, so agreement is enough
    /// within a day of its creation.
    fn date_min(&self, clock: Clock) -> Option<Timestamp> {
        let fits = |date| self.created_at.is_none_or(|it| is_plausible_date(timestamp(date), it));
        let agreed = || self.walls.agreed(clock.raw).filter(|it| fits(it.earliest));
        let first = || (self.stamp.date == Timestamp(0)).then(agreed)?;
        let heard = self.recent_peers_date_min(clock.raw).map(|bound| bound.at(clock.raw));
        let known = self.date_min.map(|bound| bound.at(clock.raw).max(heard.unwrap_or_default()));
        let date = known.or_else(|| Some(first()?.earliest)).map(timestamp)?;
        // Its own bound has been held to the clocks already, which spares most batches that work.
        let is_hearsay = heard > self.date_min.map(|own| own.at(clock.raw) + LEAD_MAX);
        Some(if is_hearsay && !self.hearsay.is_undecided(clock.raw) {
            self.credible(date, clock)
        } else {
            date
        })
    }

    fn recent_peers_date_min(&self, now: Duration) -> Option<LowerBound> {
        self.peers_date_min.filter(|bound| now <= bound.as_of + READING_AGE_MAX)
    }

    /// The times for a block that is cut now.
    pub(crate) fn block_time(&self, clock: Clock) -> BlockTime {
        let (last, age) = (since_epoch(self.stamp.date), self.stamp_age.at(clock.raw));
        let date_min = self.date_min(clock).map(|it| since_epoch(it).min(self.stamp_max(clock)));
        let date = |elapsed: Duration| match date_min {
            Some(min) => since_epoch(clock.wall).clamp(min, min + LEAD_MAX).max(last + elapsed / 2),
            None if last.is_zero() => last,
            None => last + elapsed,
        };
        let most = self.bounds.elapsed_max(date(age), self.contact.since(), self.now(clock));
        let elapsed = age.min(most.heard).max(self.stamp_age.own_at(clock.raw).min(most.own));
        BlockTime { time: timestamp(date(elapsed)), elapsed_us: micros(elapsed) }
    }

    /// Whether a leader whose blocks are all final should cut one that only moves the time.
    pub(crate) fn is_tick_due(&self, clock: Clock) -> bool {
        let wait = self.state.next_expiry_us.map_or(Duration::MAX, Duration::from_micros);
        let date_max = since_epoch(self.stamp.date) + TICK_INTERVAL_MAX;
        wait.is_zero()
            || self.date_min.is_some_and(|bound| bound.at(clock.raw) >= date_max)
                && self.stamp_max(clock) >= date_max
            || self.stamp_age.at(clock.raw) >= wait.clamp(TICK_INTERVAL_MIN, TICK_INTERVAL_MAX)
    }

    pub(crate) fn status(&self, clock: Clock) -> DateStatus {
        DateStatus {
            ledger: self.block_time(clock).time,
            clocks: self.walls.agreed(clock.raw).map(|agreed| timestamp(agreed.middle())),
            is_known: self.date_min(clock).is_some(),
        }
    }

    /// The date by the log, and the time since its last stamp.
    fn counted(&self, now: Duration) -> Duration {
        since_epoch(self.stamp.date) + self.stamp_age.at(now)
    }

    /// Corrects the bound on the date by the wall clocks, if a majority of them agree.
    fn consult_walls(&mut self, now: Duration) {
        let agreed = self.walls.agreed(now);
        self.hearsay.review(agreed.map(|it| it.latest), now);
        self.contact.note(agreed.is_some(), now);
        let Some(Interval { earliest, latest }) = agreed else { return };
        self.peak.on_agreed(latest, now);
        if !self.gaps.is_open() {
            self.stamp_age.on_agreed(Interval { earliest, latest }, now);
        }
        let known = self.date_min.map(|bound| bound.at(now));
        let counted = self.counted(now);
        let reached = counted.max(known.unwrap_or_default());
        if self.is_accused {
            self.steps.on_lost_time();
        }
        self.steps.heed_peers(self.walls.voters(), reached, now);
        if since_epoch(self.state.confirmed_date).abs_diff(earliest) > DATE_JUMP_MAX {
            if known.is_some_and(|known| self.overrules(known, earliest, now)) {
                return;
            }
            // Nothing tells such clocks from a long blackout, or from a pause of the machines that ran.
            let date_max = self.steps.date_max(self.walls.voters(), reached, now);
            if earliest > date_max {
                // Steps that add up are overruled as one jump would be.
                let is_overruled = known.is_some_and(|known| earliest <= known + DATE_JUMP_MAX)
                    && self.overrules(date_max.saturating_sub(DATE_JUMP_MAX), earliest, now);
                if !is_overruled {
                    (self.date_min, self.is_first_hand) = (None, false);
                }
                return;
            }
        }
        if known.is_none_or(|known| !(earliest..=latest).contains(&known)) {
            self.date_min = Some(LowerBound { value: earliest, as_of: now });
        }
        self.steps.follow(earliest.max(counted), now);
        self.is_first_hand = true;
    }

    /// Whether the `known` date stands although most clocks agree on one that is far from it. A majority
    /// of the machines must have counted the time since the clocks last agreed with it, because a minority
    /// may have been paused. And one clock must still be near it, because all may have been. A later date may be
    /// one peer's lie, so the log must bear it out.
    fn overrules(&self, known: Duration, agreed: Duration, now: Duration) -> bool {
        known.abs_diff(agreed) > DATE_JUMP_MAX
            && (known < agreed || self.is_ledger_far_past(agreed))
            && self.walls.are_most_first_hand(now)
            && self.walls.any_within(DATE_JUMP_MAX, known, now)
    }
}

fn since_epoch(time: Timestamp) -> Duration {
    Duration::from_micros(time.0)
}

fn timestamp(since_epoch: Duration) -> Timestamp {
    Timestamp(micros(since_epoch))
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests;
