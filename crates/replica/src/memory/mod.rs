//! Notices that this process's memory has gone back, as when a virtual machine's snapshot is resumed.
//!
//! Such a process has forgotten its votes, and has a valid incarnation and boot marker. Its clocks went back
//! too, so nothing in it has changed, and the evidence must come from outside. Peers send it in a [`Greeting`]:
//!
//! - A peer repeats the heartbeats that it has [heard]. One that this process did not send is proof.
//! - A peer repeats the furthest vote that it has had. That also works for a later process, and between heartbeats.
//! - A peer says what this machine's [clock](crate::clocks) must have reached. That also works for a peer
//!   that has heard nothing since the snapshot, but it cannot tell a restored machine from a paused one.
//!   So it only puts the replica in [doubt], as a peer does that cannot say.
//!
//! The check must come before anything is counted, at both ends. So after a silence, and on a new link, a
//! replica *challenges* its peer. Until the peer has repeated a later heartbeat, and so has passed the check,
//! every message to it carries the greeting, and its blocks, votes and answers are held back. After a mere
//! silence, it is also enough that the peer's own greeting arrives in time to show that it has lost none.

mod boot_date;
mod doubt;
mod heard;
mod observers;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{REPLICA_IDS, ReplicaId, ReplicaMap, ReplicaSet};

pub use self::doubt::Witnesses;
use self::{
    doubt::{DOUBT_TIMEOUT, Doubt},
    heard::Heard,
    observers::Observing,
};
use crate::{
    clocks::{ClockReading, Clocks, LOST_TIME_MAX},
    interface::{Clock, Restored},
    message::{Endpoint, Envelope, Greeting, Message, Supplement, Voted},
};

/// How many of its own heartbeats a process remembers: two minutes' worth at the default interval.
const HEARTBEATS_MAX: usize = 4096;
/// What is held back of one peer's messages. The rest is dropped, as a link may do.
const HELD_BYTES_MAX: u64 = 4 << 20;
/// The clocks are saved again when a reading is this far from what was saved.
const SAVED_ERROR_MS_MAX: u64 = 100;
/// The least time between two such saves.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct MemoryCheck {
    clocks: Clocks,
    /// What was last given to the log worker, and when.
    saved: Option<(Clocks, Witnesses, Duration)>,
    /// When this process sent its latest heartbeats, in order.
    sent: VecDeque<Duration>,
    /// By id, for the last incarnation that was a peer. Former voters stay, since they may have forgotten
    /// that they were released.
    peers: ReplicaMap<Peer>,
    doubt: Doubt,
    observing: Observing,
}

#[derive(Default)]
struct Peer {
    heard: Heard,
    /// Its furthest vote, and the series of its clock at the time.
    voted: Option<(u32, Voted)>,
    /// When it was last challenged.
    challenged_at: Duration,
    /// When that was last for a new link, or for a clock that could not be compared.
    linked_at: Duration,
    /// It has passed every challenge up to this time.
    answered: Option<Duration>,
    /// Its messages that are held back, each with the challenge that it waits for.
    held: VecDeque<(Duration, Envelope)>,
    held_bytes: u64,
    /// When its clock was last further ahead than this machine's clock explains.
    ahead_at: Option<Duration>,
    /// Whether it has rebooted or recovered, so that no earlier reading could be compared.
    has_rebooted: bool,
}

impl Peer {
    /// A machine that is restored is silent, or repeats old heartbeats, for as long as the time that it loses.
    fn is_silent(&self, now: Duration) -> bool {
        self.heard.arrived().is_none_or(|arrived| now > arrived + LOST_TIME_MAX)
    }

    fn has_answered(&self) -> bool {
        self.answered >= Some(self.challenged_at)
    }

    fn hold(&mut self, envelope: Envelope) {
        if self.held_bytes < HELD_BYTES_MAX {
            self.held_bytes += size(&envelope);
            self.held.push_back((self.challenged_at, envelope));
        }
    }
}

impl MemoryCheck {
    /// Goes on from what an earlier process has saved, with the witnesses if that release knew of any.
    pub(crate) fn new(clocks: Clocks, witnesses: Option<Witnesses>, voters: ReplicaSet) -> Self {
        let peers = voters.map(|_| Peer::default());
        let doubt = Doubt::new(witnesses.unwrap_or_else(|| Witnesses::of(&clocks)), voters);
        Self {
            clocks,
            saved: None,
            sent: VecDeque::new(),
            peers,
            doubt,
            observing: Observing::default(),
        }
    }

    /// Says whether the replica is believed on what it remembers.
    pub(crate) fn set_relies_on_memory(&mut self, relies: bool) {
        self.doubt.relies_on_memory = relies;
    }

    /// What it remembers of its peers is still evidence against them.
    pub(crate) fn set_voters(&mut self, voters: ReplicaSet) {
        let all = voters.iter().fold(self.peers.ids(), ReplicaSet::with);
        self.peers = all.map(|id| self.peers.remove(id).unwrap_or_default());
        self.doubt.voters = voters;
        for peer in self.peers.values_mut() {
            (peer.held, peer.held_bytes) = Default::default();
        }
    }

    /// A link to or from the peer is new, as those of a restored machine are.
    pub(crate) fn challenge(&mut self, peer: ReplicaId, now: Duration) {
        if let Some(peer) = self.peers.get_mut(peer) {
            (peer.challenged_at, peer.linked_at) = (now, now);
        }
    }

    /// The peer has started again, or this replica has left the timeline of its messages.
    pub(crate) fn forget(&mut self, peer: ReplicaId) {
        self.doubt.on_new_incarnation(peer);
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.heard.on_new_incarnation();
            let (heard, voted) = (std::mem::take(&mut peer.heard), peer.voted);
            *peer = Peer { heard, voted, ..Peer::default() };
        }
    }

    /// What must go with this message. Only the peer's `is_present` incarnation is reminded of its latest heartbeat.
    pub(crate) fn greeting(
        &self,
        (to, is_present): (Endpoint, bool),
        message: &Message,
        clock: Clock,
    ) -> Option<Box<Greeting>> {
        let peer = self.peers.get(to.replica)?;
        let is_challenged = peer.is_silent(clock.monotonic) || !peer.has_answered();
        if !is_challenged && !matches!(message, Message::Heartbeat(_) | Message::Handovers(_)) {
            return None;
        }
        // The peer counts this replica's messages once it gets this answer to its challenge.
        let answers = self.doubt.knows(to.replica) && !self.doubt.is_accuser(to.replica);
        let latest = peer.heard.sent().filter(|_| is_present);
        let previous = match message {
            Message::Heartbeat(it) => self.sent.iter().rfind(|sent| **sent < it.sent).copied(),
            _ => None,
        };
        Some(Box::new(Greeting {
            heard: latest.filter(|_| answers),
            own_clock: self.clocks.own(clock.raw),
            your_clock: self.clocks.least(to.replica, clock.raw),
            supplement: Some(Supplement {
                is_in_doubt: self.doubt.is_in_doubt(clock.monotonic),
                previous,
                unanswered: latest.filter(|_| !answers),
                unchecked: peer.heard.unchecked(to.incarnation).collect(),
                voted: peer.voted.filter(|_| is_challenged),
            }),
        }))
    }

    /// The vote that a peer repeats, if this replica's log must still reach it.
    pub(crate) fn binding_vote(&self, greeting: &Greeting) -> Option<Voted> {
        let (series, vote) = greeting.supplement.as_ref()?.voted?;
        (series == self.clocks.series).then_some(vote)
    }

    /// Checks a message whose ends are both current. Returns it, unless it is dropped or held back.
    /// While most machines are starved, silences that are longer by `stretch` are usual, and are not challenged.
    pub(crate) fn admit(
        &mut self,
        mut envelope: Envelope,
        stretch: Duration,
        clock: Clock,
    ) -> Result<Option<Envelope>, Restored> {
        let (Endpoint { replica: from, incarnation }, now) = (envelope.route.from, clock.monotonic);
        let peer = &mut self.peers[from];
        if peer.is_silent(now.saturating_sub(stretch)) {
            peer.challenged_at = now;
        }
        if let Some(greeting) = &envelope.greeting {
            self.check(from, greeting, &envelope.message, clock)?;
            self.peers[from].answered = self.peers[from].answered.max(greeting.heard);
            self.note_clock(from, greeting.own_clock, clock);
        }
        let (counts, peer) = (self.counts(from), &mut self.peers[from]);
        let is_cleared = counts && peer.has_answered();
        if let Some((series, vote)) = self.clocks.series_of(from).zip(envelope.message.as_voted())
            && peer.has_answered()
            && peer.voted.is_none_or(|(old, last)| old != series || last.reached() < vote.reached())
        {
            peer.voted = Some((series, vote));
        }
        if let Message::Heartbeat(heartbeat) = &mut envelope.message {
            peer.heard.note((incarnation, heartbeat.sent), envelope.greeting.as_deref(), now);
            // A restored leader would take a certificate for proof that it has miscomputed.
            if !counts {
                (heartbeat.answers, heartbeat.certificate) = (None, None);
            }
            if self.doubt.is_accused() {
                heartbeat.vote = None;
                return Ok(Some(envelope));
            }
            if let Some(vote) = heartbeat.vote.take_if(|_| !is_cleared) {
                peer.hold(envelope.route.carry(Message::Vote(vote)));
            }
        }
        if self.doubt.is_accused() {
            return Ok(None);
        }
        if envelope.message.rests_on_memory() && !is_cleared {
            peer.hold(envelope);
            return Ok(None);
        }
        Ok(Some(envelope))
    }

    /// The next of the peer's messages that need no longer be held back.
    pub(crate) fn release(&mut self, from: ReplicaId) -> Option<Envelope> {
        if self.peers[from].held.is_empty() || !self.counts(from) {
            return None;
        }
        let Peer { held, held_bytes, answered, .. } = &mut self.peers[from];
        let (_, envelope) =
            held.pop_front_if(|(challenged_at, _)| Some(*challenged_at) <= *answered)?;
        *held_bytes -= size(&envelope);
        Some(envelope)
    }

    /// Whether the peer and this replica may be counted together.
    pub(crate) fn counts(&self, peer: ReplicaId) -> bool {
        !self.doubt.is_accused() && self.doubt.knows(peer)
    }

    /// Whether the peer's present incarnation has passed the check against any greeting of this process.
    pub(crate) fn has_ever_answered(&self, peer: ReplicaId) -> bool {
        self.peers[peer].answered.is_some()
    }

    /// Whether this machine has lost time, going by the peer's recent greetings. A late message can feign
    /// that, so it only tells why a process that must stop in any case is out of date.
    pub(crate) fn is_behind(&self, peer: ReplicaId, now: Duration) -> bool {
        self.peers[peer].ahead_at.is_some_and(|at| now - at < DOUBT_TIMEOUT)
    }

    /// Whether the peer has rebooted, and nothing has shown yet that this machine lost no time before they met again.
    pub(crate) fn abstains(&self, peer: ReplicaId) -> bool {
        self.peers[peer].has_rebooted && !self.doubt.knows(peer)
    }

    /// Runs whenever heartbeats are sent. Returns what is to be saved, or why the boot marker must be given up.
    pub(crate) fn on_heartbeats_sent(
        &mut self,
        clock: Clock,
    ) -> Result<Option<(Clocks, Witnesses)>, Restored> {
        if self.sent.len() == HEARTBEATS_MAX {
            self.sent.pop_front();
        }
        self.sent.push_back(clock.monotonic);
        self.doubt.review(clock)?;
        Ok(self.take_unsaved(clock))
    }

    fn take_unsaved(&mut self, clock: Clock) -> Option<(Clocks, Witnesses)> {
        self.is_save_due(clock).then(|| {
            self.saved = Some((self.clocks, self.doubt.witnesses, clock.monotonic));
            (self.clocks, self.doubt.witnesses)
        })
    }

    /// Whether a peer has accused it of having lost time.
    pub(crate) fn is_accused(&self) -> bool {
        self.doubt.is_accused()
    }

    /// Why it is in doubt, if it must wait for another replica or for a vouch.
    pub(crate) fn lasting_doubt(&self) -> Option<Restored> {
        self.doubt.lasting()
    }

    /// The operator says that this machine was not restored. Returns what the next process is to start from.
    pub(crate) fn vouched(&self) -> (Clocks, Witnesses) {
        let mut clocks = self.clocks;
        clocks.series = clocks.series.wrapping_add(1);
        (clocks, Witnesses::default())
    }

    /// Compares what a replica remembers of this process with its own memory.
    pub(crate) fn check(
        &mut self,
        from: ReplicaId,
        greeting: &Greeting,
        message: &Message,
        clock: Clock,
    ) -> Result<(), Restored> {
        if greeting.repeated().any(|sent| self.never_sent(sent)) {
            return Err(Restored::Heartbeat(from));
        }
        self.note_series(from, greeting.own_clock.series);
        if self.doubt.voters.contains(from) {
            let heartbeat = if let Message::Heartbeat(it) = message {
                Some((it.standing, it.time.wall))
            } else {
                None
            };
            self.doubt.hear(from, (greeting, heartbeat), self.clocks.own(clock.raw), clock);
            if self.doubt.acquits(self.clocks.series) {
                self.clocks.series = self.clocks.series.wrapping_add(1);
            }
        }
        Ok(())
    }

    fn note_series(&mut self, from: ReplicaId, series: u32) {
        // A machine that has only dealt with a doubt begins the very next series, and a late message has the last.
        let is_far = |old: u32| series.wrapping_sub(old).wrapping_add(1) > 2;
        if self.clocks.series_of(from).is_some_and(is_far) {
            self.doubt.lapse(from);
            self.peers.get_mut(from).into_iter().for_each(|peer| peer.has_rebooted = true);
        }
    }

    /// The least that this reading could say, going by the last one, if the two can be compared.
    fn expected(
        &self,
        from: ReplicaId,
        reading: ClockReading,
        raw: Duration,
    ) -> Option<ClockReading> {
        let least = self.clocks.least(from, raw).filter(|it| reading.precedes_or_shares(it.series));
        least.map(|it| ClockReading { series: reading.series, ..it })
    }

    /// The times are in nanoseconds, so two runs from one snapshot have no more than a few in common.
    fn never_sent(&self, heartbeat: Duration) -> bool {
        self.sent.front() <= Some(&heartbeat) && self.sent.binary_search(&heartbeat).is_err()
    }

    /// An old reading that accuses a challenged peer is the evidence against it, so it stays until that has answered.
    fn note_clock(&mut self, from: ReplicaId, reading: ClockReading, clock: Clock) {
        let Clock { monotonic: now, raw, .. } = clock;
        let least = self.expected(from, reading, raw);
        let (peer, most) = (&mut self.peers[from], self.clocks.most(from, raw));
        if most.is_some_and(|most| most.lost_against(reading).is_some()) {
            peer.ahead_at = Some(now);
        }
        let is_in_time = least.is_some_and(|least| reading.lost_against(least).is_none());
        if is_in_time && peer.answered >= Some(peer.linked_at) {
            peer.answered = Some(now);
        }
        if least.is_none() && !peer.has_answered() {
            peer.linked_at = peer.challenged_at;
        }
        if peer.has_answered() || least.is_none() || is_in_time {
            self.clocks.note(from, reading, raw);
        }
    }

    fn is_save_due(&self, Clock { monotonic: now, raw, .. }: Clock) -> bool {
        let Some((saved, witnesses, saved_at)) = &self.saved else { return true };
        let is_interval_over = now - *saved_at >= SAVE_INTERVAL;
        let has_changed = |peer| match (saved.least(peer, raw), self.clocks.least(peer, raw)) {
            (Some(old), Some(new)) if old.series == new.series => {
                // Once this machine has lost time itself, what was saved would excuse as much in a peer.
                old.lost_against(new).is_some()
                    || old.raw_ms.abs_diff(new.raw_ms) > SAVED_ERROR_MS_MAX && is_interval_over
            }
            (old, new) => old != new,
        };
        let error_ms_max = if is_interval_over { SAVED_ERROR_MS_MAX } else { u64::MAX };
        saved.series != self.clocks.series
            || witnesses.differs(&self.doubt.witnesses, error_ms_max)
            || ReplicaSet::first(REPLICA_IDS).iter().any(has_changed)
    }
}

fn size(envelope: &Envelope) -> u64 {
    size_of::<Envelope>() as u64 + envelope.message.payload_bytes()
}
