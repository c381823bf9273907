//! The one rule for a machine that may have been restored, while nothing proves it.
//!
//! A *witness* is a peer whose [reading](crate::clocks) of this machine's clock would show any time that this has lost.
//! The replica is *in doubt* in two cases:
//!
//! - A peer's reading shows lost time. The replica then counts in nothing, until a majority's clocks agree with its own.
//! - It meets a peer that is no witness, such as one that has rebooted. That peer may have first read the clock after
//!   a restore, so the two count for nothing at each other. This ends once enough peers to make a majority with this
//!   replica have *borne out* its clock since. Fewer prove nothing, since they may have been restored with it.
//!
//! A witness bears it out by its reading. Any other peer does by its wall clock, if this machine's own agrees too, since
//! its correction may be the only sign of a restore. After a second, the wall clocks of all such peers in touch are enough.
//!
//! An observer and the voters read each other's clocks too, so that they are witnesses when it is promoted.
//!
//! A replica that stays in doubt gives up its boot marker, but only while it hears enough peers to recover without
//! one. Otherwise it waits for another replica, or for the operator's vouch, which a generation counter replaces.

use std::time::Duration;

use kestrel_types::{REPLICA_IDS, ReplicaId, ReplicaSet, Timestamp};
use serde::{Deserialize, Serialize};

use super::boot_date::BootDate;
use crate::{
    clocks::{ClockReading, Clocks},
    interface::{Clock, Restored},
    message::{Greeting, Standing},
};

/// How long a doubt gets to end by itself.
pub(super) const DOUBT_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer time between two reviews does not count towards that, since the process was not listening.
const TURN_MAX: Duration = Duration::from_millis(100);
/// A peer that has answered no heartbeat of this age would not answer a barrier either.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(2);

/// Which peers can bear out this machine's clock. It is saved with the [`Clocks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses {
    credits: [Credit; REPLICA_IDS],
    /// The date less the raw clock, as last seen while no time was missing from that clock.
    boot_date_ms: Option<i64>,
    /// The raw clock at that time. It is saved apart, since release 0.4.0 reads the other fields and knows no more.
    #[serde(skip)]
    pub dated_at_ms: Option<u64>,
}

/// What one peer's reading is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Credit {
    #[default]
    Unmet,
    /// It was a witness, and has lost its reading.
    Lapsed,
    /// With the series of its reading.
    Witness(u32),
}

impl Credit {
    fn series(self) -> Option<u32> {
        if let Self::Witness(series) = self { Some(series) } else { None }
    }
}

impl Witnesses {
    /// What must be assumed of clocks that release 0.3.0 has saved: it counted every peer that it had read.
    pub(super) fn of(clocks: &Clocks) -> Self {
        let credit = |index| match clocks.series_of(ReplicaId(index as u8)) {
            Some(_) => Credit::Witness(clocks.series),
            None => Credit::Unmet,
        };
        Self { credits: std::array::from_fn(credit), ..Self::default() }
    }

    /// Whether the two differ by more than this error of the date.
    pub(super) fn differs(&self, other: &Self, error_ms_max: u64) -> bool {
        let dates_differ = match (self.boot_date(0), other.boot_date(0)) {
            (Some(one), Some(other)) => one.error_ms(other) > error_ms_max,
            (one, other) => one != other,
        };
        dates_differ || self.credits != other.credits
    }

    /// One that was saved without its time counts as seen at `raw_ms`.
    fn boot_date(&self, raw_ms: u64) -> Option<BootDate> {
        Some(BootDate { ms: self.boot_date_ms?, at_ms: self.dated_at_ms.unwrap_or(raw_ms) })
    }

    fn set_boot_date(&mut self, date: BootDate) {
        (self.boot_date_ms, self.dated_at_ms) = (Some(date.ms), Some(date.at_ms));
    }
}

pub(super) struct Doubt {
    pub(super) witnesses: Witnesses,
    pub(super) voters: ReplicaSet,
    /// Whether the replica is believed on what it remembers, unlike one that recovers without a boot marker.
    pub(super) relies_on_memory: bool,
    peers: [Peer; REPLICA_IDS],
    accusation: Option<Accusation>,
    /// A boot date on which wall clocks have agreed, and when. A majority has yet to bear it out.
    next_date: Option<(Duration, BootDate)>,
    /// When a fresh replica met its first witness, for as long as it takes all that it meets for witnesses.
    first_met_at: Option<Duration>,
    /// For how long it has been in doubt, and for how much of that it could have recovered.
    waited: Duration,
    spurned: Duration,
    reviewed_at: Duration,
}

/// What the peer's present incarnation has said.
#[derive(Clone, Copy, Default)]
struct Peer {
    /// Its clock in its latest greeting.
    raw_ms: Option<u64>,
    /// The latest heartbeat of this process that it has repeated.
    answered: Option<Duration>,
    /// The latest that it has repeated while it bore out this machine's clock.
    borne_out: Option<Duration>,
    /// This machine's boot date by its wall clock, as a witness.
    boot_date: Option<BootDate>,
    /// Whether that has left the saved one only in small steps, if at all, as it does with this machine's short pauses.
    has_crept: bool,
    /// Whether it is trusted and not in doubt.
    is_sound: bool,
    /// Its reading, until that is borne out.
    unproven: Option<Unproven>,
}

impl Peer {
    fn creeps_to(&self, date: BootDate) -> bool {
        self.has_crept && self.boot_date.is_some_and(|it| it.is_near(date))
    }
}

#[derive(Clone, Copy)]
struct Unproven {
    /// When the peer first showed it.
    since: Duration,
    series: u32,
    /// Whether no time is missing from it, by that peer's wall clock.
    is_dated: bool,
}

struct Accusation {
    since: Duration,
    lost: Duration,
    /// None of them can take it back.
    accusers: ReplicaSet,
    agreeing: ReplicaSet,
}

impl Doubt {
    pub(super) fn new(witnesses: Witnesses, voters: ReplicaSet) -> Self {
        let (peers, accusation, waited, spurned, reviewed_at) = Default::default();
        let relies_on_memory = true;
        Self {
            witnesses,
            voters,
            relies_on_memory,
            peers,
            accusation,
            next_date: None,
            first_met_at: None,
            waited,
            spurned,
            reviewed_at,
        }
    }

    pub(super) fn is_accused(&self) -> bool {
        self.accusation.is_some()
    }

    pub(super) fn is_accuser(&self, peer: ReplicaId) -> bool {
        self.accusation.as_ref().is_some_and(|it| it.accusers.contains(peer))
    }

    /// Whether the peer and this replica may be counted together, unless this one is accused.
    pub(super) fn knows(&self, peer: ReplicaId) -> bool {
        let is_known = match self.credit(peer) {
            Credit::Witness(_) => true,
            Credit::Unmet => self.first_met_at.is_some(),
            Credit::Lapsed => false,
        };
        is_known || !self.voters.contains(peer) || self.is_fresh()
    }

    pub(super) fn is_in_doubt(&self, now: Duration) -> bool {
        self.since(now).is_some()
    }

    /// Why it is in doubt, once that has lasted for too long to end by itself.
    pub(super) fn lasting(&self) -> Option<Restored> {
        (self.waited >= DOUBT_TIMEOUT).then(|| self.cause())
    }

    pub(super) fn on_new_incarnation(&mut self, peer: ReplicaId) {
        self.peers[peer.index()] = Peer::default();
    }

    /// The peer's clock is in a new series, so it may have lost its reading and taken another.
    pub(super) fn lapse(&mut self, peer: ReplicaId) {
        self.peers[peer.index()].unproven = None;
        let has_lapsed = self.relies_on_memory && self.credit(peer) != Credit::Unmet;
        self.witnesses.credits[peer.index()] =
            if has_lapsed { Credit::Lapsed } else { Credit::Unmet };
    }

    /// Takes a voter's greeting, which arrives when this machine's clock says `own`. A heartbeat comes with
    /// that voter's standing and wall clock.
    pub(super) fn hear(
        &mut self,
        from: ReplicaId,
        (greeting, heartbeat): (&Greeting, Option<(Standing, Timestamp)>),
        own: ClockReading,
        clock: Clock,
    ) {
        let peer = &mut self.peers[from.index()];
        let (raw_ms, answered) = (Some(greeting.own_clock.raw_ms), greeting.latest_heard());
        let is_late = raw_ms <= peer.raw_ms;
        (peer.raw_ms, peer.answered) = (peer.raw_ms.max(raw_ms), peer.answered.max(answered));
        if let Some((standing, _)) = heartbeat {
            let is_in_doubt = greeting.supplement.as_ref().is_some_and(|it| it.is_in_doubt);
            peer.is_sound = standing != Standing::Recovering && !is_in_doubt;
        }
        let Some(reading) = self.comparable(from, greeting, own) else {
            return if !is_late {
                self.lapse(from)
            };
        };
        if let Some(lost) = own.lost_against(ClockReading { series: own.series, ..reading }) {
            let (since, (accusers, agreeing)) = (clock.monotonic, Default::default());
            let it = self.accusation.get_or_insert(Accusation { since, lost, accusers, agreeing });
            (it.accusers, it.agreeing) = (it.accusers.with(from), it.agreeing.without(from));
            return;
        }
        let boot_date = heartbeat.map(|(_, wall)| BootDate::of(wall, reading.raw_ms));
        let own_boot_date = BootDate::of(clock.wall, own.raw_ms);
        let dates = self.witnesses.boot_date(own.raw_ms).zip(boot_date);
        let is_dated =
            dates.is_some_and(|(saved, it)| saved.admits(it) && saved.admits(own_boot_date));
        // An old reading allows for much drift, so it contradicts an accuser only if that peer's wall clock does too.
        let has_crept = boot_date.is_some_and(|it| self.peers[from.index()].creeps_to(it));
        let may_acquit = heartbeat.is_some()
            && (has_crept || dates.is_none_or(|(saved, it)| !saved.is_overtaken_by(it)));
        let is_witness = self.knows(from);
        match &mut self.accusation {
            Some(it) if answered < Some(it.since) || it.accusers.contains(from) => {}
            Some(it) => it
                .agreeing
                .set(from, it.agreeing.contains(from) || is_witness && may_acquit || is_dated),
            None if is_witness => {
                if self.relies_on_memory && self.is_fresh() {
                    self.first_met_at = Some(clock.monotonic);
                }
                if let Some(date) = boot_date {
                    self.note_boot_date(from, (date, own_boot_date), clock.monotonic);
                }
                self.witnesses.credits[from.index()] = Credit::Witness(reading.series);
                self.on_borne_out(from, answered);
            }
            None => {
                let first = Unproven { since: clock.monotonic, series: own.series, is_dated };
                let unproven = self.peers[from.index()].unproven.get_or_insert(first);
                if heartbeat.is_some() {
                    unproven.is_dated = is_dated;
                }
                if is_dated {
                    self.on_borne_out(from, answered);
                }
            }
        }
    }

    /// Proposes a boot date on which a majority's wall clocks agree. Fewer can renew the saved one, but not move it.
    fn note_boot_date(
        &mut self,
        from: ReplicaId,
        (theirs, own): (BootDate, BootDate),
        now: Duration,
    ) {
        let (saved, peer) = (self.witnesses.boot_date(own.at_ms), &mut self.peers[from.index()]);
        peer.has_crept = saved.is_some_and(|it| it.is_near(theirs)) || peer.creeps_to(theirs);
        peer.boot_date = Some(theirs);
        let agreeing = |date: BootDate| {
            let in_touch = self.voters.iter().filter(|id| self.is_in_touch(*id, now));
            in_touch
                .filter_map(|id| self.peers[id.index()].boot_date)
                .filter(|it| date.is_near(*it))
                .count()
        };
        let quorum = self.voters.quorum();
        let date = if agreeing(own) + 1 >= quorum {
            Some(own)
        } else if agreeing(theirs) >= quorum {
            Some(theirs)
        } else {
            let renewed = BootDate { ms: saved.unwrap_or(own).ms, ..own };
            (renewed.is_near(own) && agreeing(own) > 0).then_some(renewed)
        };
        self.next_date = self.next_date.or(date.map(|it| (now, it)));
    }

    /// Believes all that it saw before the latest heartbeat that a majority has borne out.
    fn on_borne_out(&mut self, by: ReplicaId, answered: Option<Duration>) {
        let peer = &mut self.peers[by.index()];
        peer.borne_out = peer.borne_out.max(answered);
        let mut answers = [None; REPLICA_IDS];
        self.voters.iter().for_each(|id| answers[id.index()] = self.peers[id.index()].borne_out);
        answers.sort_unstable_by(|one, other| other.cmp(one));
        let Some(through) = answers[self.voters.quorum().saturating_sub(2)] else { return };
        self.first_met_at = None;
        if let Some((_, date)) = self.next_date.take_if(|(at, _)| *at < through) {
            self.witnesses.set_boot_date(date);
        }
        self.promote(|it| it.since < through);
    }

    /// The peer's reading, if it can be held against this machine's clock. One that was borne out stays good in the next series.
    fn comparable(
        &self,
        from: ReplicaId,
        it: &Greeting,
        own: ClockReading,
    ) -> Option<ClockReading> {
        let known = self.credit(from).series();
        it.your_clock.filter(|it| own.precedes_or_shares(it.series) || Some(it.series) == known)
    }

    /// Takes a greeting that has an observer at one end. It accuses nobody, but returns whether it shows lost time.
    pub(super) fn hear_outside(
        &mut self,
        from: ReplicaId,
        greeting: &Greeting,
        own: ClockReading,
        now: Duration,
    ) -> bool {
        let reading = greeting.your_clock.filter(|it| it.series == own.series);
        let shows_loss = reading.is_some_and(|it| own.lost_against(it).is_some());
        if reading.is_none() || shows_loss {
            self.lapse(from);
        } else if !self.is_accused() {
            let first = Unproven { since: now, series: own.series, is_dated: false };
            self.peers[from.index()].unproven.get_or_insert(first);
        }
        shows_loss
    }

    /// This observer has found that its epoch was still open at that time, so it had then forgotten no vote.
    pub(super) fn on_current(&mut self, at: Duration, boot_date: BootDate) {
        self.witnesses.set_boot_date(boot_date);
        self.promote(|it| it.since < at);
    }

    /// This observer gives up all readings, in both directions.
    pub(super) fn start_over(&mut self) {
        ReplicaSet::first(REPLICA_IDS).iter().for_each(|peer| self.lapse(peer));
        self.accusation = None;
    }

    /// Ends an accusation that a majority contradicts. The clock must then begin the series after this one.
    pub(super) fn acquits(&mut self, series: u32) -> bool {
        let (voters, quorum) = (self.voters, self.voters.quorum());
        let is_over = |it: &mut Accusation| count(it.agreeing, voters) + 1 >= quorum;
        let Some(Accusation { agreeing, .. }) = self.accusation.take_if(is_over) else {
            return false;
        };
        ReplicaSet::first(REPLICA_IDS).iter().for_each(|peer| self.lapse(peer));
        agreeing.iter().for_each(|it| self.witnesses.credits[it.index()] = Credit::Witness(series));
        (self.waited, self.spurned) = Default::default();
        true
    }

    /// Runs at every heartbeat, and fails if the replica should give up its boot marker.
    pub(super) fn review(&mut self, clock: Clock) -> Result<(), Restored> {
        let now = clock.monotonic;
        let turn = (now - std::mem::replace(&mut self.reviewed_at, now)).min(TURN_MAX);
        let raw_ms = clock.raw.as_millis() as u64;
        if self.is_fresh() && !self.is_accused() {
            self.witnesses.set_boot_date(BootDate::of(clock.wall, raw_ms));
        } else if let Some(date) = self.witnesses.boot_date(raw_ms) {
            // Time in doubt allows for no drift, or a long wait would excuse the very loss that began it.
            let doubted_ms = if self.is_in_doubt(now) { turn.as_millis() as u64 } else { 0 };
            self.witnesses.set_boot_date(BootDate { at_ms: date.at_ms + doubted_ms, ..date });
        }
        self.first_met_at.take_if(|at| now >= *at + DOUBT_TIMEOUT);
        // Nobody could bear out the clock of a sole voter.
        if self.voters.len() == 1 {
            self.promote(|_| true);
        }
        // The others have had their time to speak, and a replica may reach no more than one.
        if self.waited + turn >= DOUBT_TIMEOUT
            && !self.is_accused()
            && self.strangers(now).all(|it| it.is_dated)
        {
            self.promote(|it| it.is_dated);
        }
        let Some(since) = self.since(now) else {
            (self.waited, self.spurned) = Default::default();
            return Ok(());
        };
        self.waited += turn;
        let has_spoken = |id: &ReplicaId| {
            self.is_in_touch(*id, now) && self.peers[id.index()].answered > Some(since)
        };
        let spoken = ReplicaSet::from_iter(self.voters.iter().filter(has_spoken));
        let sound = spoken.iter().filter(|id| self.peers[id.index()].is_sound).count();
        if sound < self.voters.quorum() && spoken.len() + 1 < self.voters.len() {
            return Ok(());
        }
        self.spurned += turn;
        let accusers = self.accusation.as_ref().map_or(0, |it| count(it.accusers, self.voters));
        let is_hopeless = self.voters.len() - accusers < self.voters.quorum();
        if is_hopeless || self.spurned >= DOUBT_TIMEOUT { Err(self.cause()) } else { Ok(()) }
    }

    fn cause(&self) -> Restored {
        self.accusation.as_ref().map_or(Restored::NoWitness, |it| Restored::LostTime(it.lost))
    }

    /// When the present doubt began.
    fn since(&self, now: Duration) -> Option<Duration> {
        let met = || self.strangers(now).map(|it| it.since).min();
        self.accusation.as_ref().map(|it| it.since).or_else(met)
    }

    /// The readings of the peers in touch that are no witnesses.
    fn strangers(&self, now: Duration) -> impl Iterator<Item = Unproven> {
        let unproven = move |id: ReplicaId| {
            self.peers[id.index()].unproven.filter(|_| self.is_in_touch(id, now) && !self.knows(id))
        };
        self.voters.iter().filter_map(unproven)
    }

    fn is_in_touch(&self, peer: ReplicaId, now: Duration) -> bool {
        self.peers[peer.index()].answered.is_some_and(|at| now < at + ANSWER_AGE_MAX)
    }

    fn credit(&self, peer: ReplicaId) -> Credit {
        self.witnesses.credits[peer.index()]
    }

    /// Whether nobody has counted on its memory yet, so that it has nothing to account for.
    fn is_fresh(&self) -> bool {
        !self.relies_on_memory || self.witnesses.credits.iter().all(|it| *it == Credit::Unmet)
    }

    /// Makes witnesses of the peers whose readings are now borne out.
    fn promote(&mut self, is_borne_out: impl Fn(&Unproven) -> bool) {
        for (peer, credit) in self.peers.iter_mut().zip(&mut self.witnesses.credits) {
            if let Some(reading) = peer.unproven.take_if(|it| is_borne_out(it)) {
                *credit = Credit::Witness(reading.series);
            }
        }
    }
}

fn count(some: ReplicaSet, voters: ReplicaSet) -> usize {
    some.iter().filter(|id| voters.contains(*id)).count()
}

#[cfg(test)]
mod tests;
