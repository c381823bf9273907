//! Notices that this process's memory has gone back, as when a virtual machine's snapshot is resumed.
//!
//! Such a process has forgotten its votes, and has a valid incarnation and boot marker. Its clocks went back
//! too, so nothing in it has changed, and the evidence must come from outside. Peers send it in a [`Greeting`]:
//!
//! - A peer repeats the last heartbeat that it has had. One that this process did not send is proof.
//! - A peer says what this machine's [clock](crate::clocks) must have reached. That also works for a peer
//!   that has heard nothing since the snapshot, but it cannot tell a restored machine from a paused one.
//! - A peer that has rebooted remembers neither, but its [uptime](crate::uptimes) can still show lost time.
//!
//! The check must come before anything is counted, at both ends. So after a silence, and on a new link, a
//! replica *challenges* its peer. Until the peer has repeated a later heartbeat, and so has passed the check,
//! every message to it carries the greeting, and its blocks, votes and answers are held back. After a mere
//! silence, it is also enough that the peer's own greeting arrives in time to show that it has lost none.
//!
//! A peer whose own clock has jumped ahead accuses everybody. So an accused replica at first only
//! listens to its other peers' heartbeats, and goes on if a majority's clocks agree with its own. Within a bare
//! majority the accuser is outnumbered, but not outvoted. The accused then wait for one more replica to tell.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{DiskState, ReplicaId, ReplicaMap, ReplicaSet};

use crate::{
    clocks::{ClockReading, Clocks, LOST_TIME_MAX},
    interface::{Clock, Restored},
    message::{Envelope, Greeting, Message},
    uptimes::{HeartbeatClocks, Meetings, Uptimes},
};

/// How many of its own heartbeats a process remembers: two minutes' worth at the default interval.
const HEARTBEATS_MAX: usize = 4096;
/// How long an accused replica waits for a majority to agree with its clock.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(1);
/// What is held back of one peer's messages. The rest is dropped, as a link may do.
const HELD_BYTES_MAX: u64 = 4 << 20;
/// The clocks are saved again when a reading is this far from what was saved.
const SAVED_ERROR_MS_MAX: u64 = 100;
/// The least time between two such saves.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct MemoryCheck {
    clocks: Clocks,
    /// What was last given to the log worker, and when.
    saved: Option<(Clocks, Duration)>,
    /// When this process sent its latest heartbeats, in order.
    sent: VecDeque<Duration>,
    voters: ReplicaSet,
    /// By id, for the last incarnation that was a peer. Former voters stay, since they may have forgotten
    /// that they were released.
    peers: ReplicaMap<Peer>,
    doubt: Option<Doubt>,
    uptimes: Uptimes,
}

#[derive(Default)]
struct Peer {
    /// When its latest heartbeat was sent, by its clock, and when that arrived.
    heard: Option<(Duration, Duration)>,
    /// When it was last challenged.
    challenged_at: Duration,
    /// When that was last for a new link.
    linked_at: Duration,
    /// It has passed every challenge up to this time.
    answered: Option<Duration>,
    /// Its messages that are held back, each with the challenge that it waits for.
    held: VecDeque<(Duration, Envelope)>,
    held_bytes: u64,
    /// When its clock was last further ahead than this machine's clock explains.
    ahead_at: Option<Duration>,
    /// When it was last found to have rebooted or recovered, so that no earlier reading could be compared.
    rebooted_at: Option<Duration>,
}

/// A peer has said that this machine has lost time.
struct Doubt {
    since: Duration,
    lost: Duration,
    /// By id: whether the peer's clock agrees with this machine's. An accusation is never taken back.
    agrees: ReplicaMap<Option<bool>>,
    /// The peers that were in touch when the doubt began, as long as no other has accused this machine.
    witnesses: ReplicaSet,
}

impl Doubt {
    /// Whether most of the replicas that saw the clocks part agree with this one, itself included.
    fn outnumbers_accusers(&self) -> bool {
        let agrees = |id: &ReplicaId| self.agrees.get(*id) == Some(&Some(true));
        let agreeing = self.witnesses.iter().filter(agrees).count();
        agreeing > 0 && 2 * agreeing >= self.witnesses.len()
    }

    /// Whether a message may bear on the doubt. A peer that comes late and without its boot marker has read this
    /// machine's clock only since, and would agree with any.
    fn admits(&mut self, from: ReplicaId, message: &Message, now: Duration) -> bool {
        if self.witnesses.contains(from) || now - self.since < DOUBT_TIMEOUT {
            return true;
        }
        let Message::Heartbeat(heartbeat) = message else { return false };
        if heartbeat.disk_state != DiskState::Current {
            self.agrees[from] = Some(false);
        }
        true
    }
}

impl Peer {
    /// A machine that is restored is silent, or repeats old heartbeats, for as long as the time that it loses.
    fn is_silent(&self, now: Duration) -> bool {
        self.heard.is_none_or(|(_, arrived)| now > arrived + LOST_TIME_MAX)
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
    pub(crate) fn new(clocks: Clocks, voters: ReplicaSet) -> Self {
        let peers = voters.map(|_| Peer::default());
        Self {
            clocks,
            saved: None,
            sent: VecDeque::new(),
            voters,
            peers,
            doubt: None,
            uptimes: Uptimes::default(),
        }
    }

    pub(crate) fn with_meetings(self, meetings: Meetings) -> Self {
        Self { uptimes: Uptimes::new(meetings), ..self }
    }

    pub(crate) fn meetings_to_save(&self) -> Option<Meetings> {
        self.uptimes.meetings_to_save()
    }

    /// What it remembers of its peers is still evidence against them.
    pub(crate) fn set_voters(&mut self, voters: ReplicaSet) {
        let all = voters.iter().fold(self.peers.ids(), ReplicaSet::with);
        (self.voters, self.peers) =
            (voters, all.map(|id| self.peers.remove(id).unwrap_or_default()));
        if let Some(doubt) = &mut self.doubt {
            doubt.agrees = voters.map(|id| *doubt.agrees.get(id)?);
        }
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
        if let Some(doubt) = &mut self.doubt {
            doubt.witnesses = doubt.witnesses.iter().filter(|id| *id != peer).collect();
        }
        if let Some(peer) = self.peers.get_mut(peer) {
            *peer = Peer::default();
        }
    }

    /// What must go with this message to the peer's present incarnation.
    pub(crate) fn greeting(
        &self,
        to: ReplicaId,
        message: &Message,
        clock: Clock,
    ) -> Option<Box<Greeting>> {
        let peer = self.peers.get(to)?;
        let is_challenged = peer.is_silent(clock.monotonic) || !peer.has_answered();
        (is_challenged || matches!(message, Message::Heartbeat(_) | Message::Handovers(_))).then(
            || {
                Box::new(Greeting {
                    heard: peer.heard.map(|(sent, _)| sent),
                    own_clock: self.clocks.own(clock.raw),
                    your_clock: self.clocks.least(to, clock.raw),
                })
            },
        )
    }

    /// Checks a message whose ends are both current. Returns it, unless it is dropped or held back.
    /// While most machines are starved, silences that are longer by `stretch` are usual, and are not challenged.
    pub(crate) fn admit(
        &mut self,
        mut envelope: Envelope,
        stretch: Duration,
        clock: Clock,
    ) -> Result<Option<Envelope>, Restored> {
        let (from, now) = (envelope.route.from.replica, clock.monotonic);
        if self.doubt.as_mut().is_some_and(|doubt| !doubt.admits(from, &envelope.message, now)) {
            return Ok(None);
        }
        if let Some(greeting) = &envelope.greeting {
            self.check(from, greeting, &envelope.message, clock)?;
        }
        if self.uptimes.is_accuser(from) {
            return Ok(None);
        }
        if let Some(doubt) = &self.doubt {
            match &mut envelope.message {
                Message::Heartbeat(heartbeat) if doubt.agrees[from] != Some(false) => {
                    (heartbeat.vote, heartbeat.certificate) = (None, None);
                }
                _ => return Ok(None),
            }
        }
        let peer = &mut self.peers[from];
        if peer.is_silent(now.saturating_sub(stretch)) {
            peer.challenged_at = now;
        }
        if let Some(greeting) = &envelope.greeting {
            peer.answered = peer.answered.max(greeting.heard);
            self.note_clock(from, greeting.own_clock, clock);
            if self.acquits(from, greeting) {
                self.uptimes.acquit();
            }
        }
        if self.uptimes.accused_at().is_some() {
            let Message::Heartbeat(heartbeat) = &mut envelope.message else { return Ok(None) };
            (heartbeat.vote, heartbeat.certificate) = (None, None);
        }
        let peer = &mut self.peers[from];
        if let Message::Heartbeat(heartbeat) = &mut envelope.message {
            if peer.heard.is_none_or(|(sent, _)| sent < heartbeat.sent) {
                peer.heard = Some((heartbeat.sent, now));
            }
            if let Some(vote) = heartbeat.vote.take_if(|_| !peer.has_answered()) {
                peer.hold(envelope.route.carry(Message::Vote(vote)));
            }
        }
        if envelope.message.rests_on_memory() && !peer.has_answered() {
            peer.hold(envelope);
            return Ok(None);
        }
        Ok(Some(envelope))
    }

    /// The next of the peer's messages that need no longer be held back.
    pub(crate) fn release(&mut self, from: ReplicaId) -> Option<Envelope> {
        let Peer { held, held_bytes, answered, .. } = &mut self.peers[from];
        let (_, envelope) =
            held.pop_front_if(|(challenged_at, _)| Some(*challenged_at) <= *answered)?;
        *held_bytes -= size(&envelope);
        Some(envelope)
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

    /// Whether the peer was met just before this time, or since, for the first time after its reboot. Its clock
    /// cannot show whether this machine has lost time.
    pub(crate) fn abstains(&self, peer: ReplicaId, at: Duration) -> bool {
        self.peers[peer].rebooted_at.is_some_and(|met| at < met + DOUBT_TIMEOUT)
            || self.uptimes.is_accuser(peer)
    }

    /// Whether a greeting that has passed the check answers the accusation of another peer's uptime.
    fn acquits(&self, from: ReplicaId, greeting: &Greeting) -> bool {
        let is_witness = |since| greeting.heard >= Some(since) && !self.abstains(from, since);
        self.uptimes.accused_at().is_some_and(is_witness)
            && greeting.your_clock.is_some_and(|it| it.series == self.clocks.series)
            && self.voters.contains(from)
            && self.doubt.is_none()
    }

    /// Runs whenever heartbeats are sent. Returns the clocks if they are to be saved.
    pub(crate) fn on_heartbeats_sent(&mut self, clock: Clock) -> Option<Clocks> {
        if self.sent.len() == HEARTBEATS_MAX {
            self.sent.pop_front();
        }
        self.sent.push_back(clock.monotonic);
        let is_up = |id: &ReplicaId| {
            self.uptimes.is_accuser(*id) || !self.peers[*id].is_silent(clock.monotonic)
        };
        let up = self.voters.iter().filter(is_up).count();
        self.uptimes.on_heartbeats_sent(up + 1 >= self.voters.quorum());
        self.is_save_due(clock).then(|| self.saved.insert((self.clocks, clock.monotonic)).0)
    }

    /// Decides on an accusation, once enough peers have spoken or the time is up.
    pub(crate) fn decide(&mut self, now: Duration) -> Result<(), Restored> {
        if let Some(lost) = self.uptimes.lost() {
            return Err(Restored::LostTime(lost));
        }
        let Some(doubt @ Doubt { since, lost, agrees, .. }) = &self.doubt else { return Ok(()) };
        let count = |word| agrees.values().filter(|said| **said == Some(word)).count();
        let majority = agrees.ids().quorum();
        if count(true) + 1 >= majority {
            self.clocks.series = self.clocks.series.wrapping_add(1);
            self.doubt = None;
        } else if agrees.ids().len() - count(false) < majority
            || now - *since >= DOUBT_TIMEOUT && !doubt.outnumbers_accusers()
        {
            return Err(Restored::LostTime(*lost));
        }
        Ok(())
    }

    /// Whether a peer has accused it of having lost time.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some() || self.uptimes.accused_at().is_some()
    }

    /// Compares what a replica remembers of this process with its own memory.
    pub(crate) fn check(
        &mut self,
        from: ReplicaId,
        greeting: &Greeting,
        message: &Message,
        clock: Clock,
    ) -> Result<(), Restored> {
        if greeting.heard.is_some_and(|sent| self.never_sent(sent)) {
            return Err(Restored::Heartbeat(from));
        }
        let own = self.clocks.own(clock.raw);
        let heartbeat = match message {
            Message::Heartbeat(it) => {
                Some(HeartbeatClocks { wall: it.time.wall, process_age: it.sent })
            }
            _ => None,
        };
        self.uptimes.hear(from, (greeting, heartbeat), own, clock.monotonic);
        let Some(least) =
            greeting.your_clock.filter(|it| it.series == own.series && self.voters.contains(from))
        else {
            return Ok(());
        };
        let abstains = self.doubt.as_ref().is_some_and(|it| self.abstains(from, it.since));
        if let Some(lost) = own.lost_against(least) {
            let is_in_touch = |id: &ReplicaId| !self.peers[*id].is_silent(clock.monotonic);
            let doubt = self.doubt.get_or_insert_with(|| Doubt {
                since: clock.monotonic,
                lost,
                agrees: self.voters.map(|_| None),
                witnesses: self.voters.iter().filter(is_in_touch).collect(),
            });
            doubt.agrees[from] = Some(false);
            if !doubt.witnesses.contains(from) {
                doubt.witnesses = ReplicaSet::default();
            }
        } else if let Some(doubt) =
            self.doubt.as_mut().filter(|it| greeting.heard >= Some(it.since) && !abstains)
        {
            doubt.agrees[from].get_or_insert(true);
        }
        Ok(())
    }

    /// The times are in nanoseconds, so two runs from one snapshot have no more than a few in common.
    fn never_sent(&self, heartbeat: Duration) -> bool {
        self.sent.front() <= Some(&heartbeat) && self.sent.binary_search(&heartbeat).is_err()
    }

    /// The old reading is the evidence against a challenged peer, so it stays until that has answered.
    fn note_clock(&mut self, from: ReplicaId, reading: ClockReading, clock: Clock) {
        let Clock { monotonic: now, raw, .. } = clock;
        let (peer, most) = (&mut self.peers[from], self.clocks.most(from, raw));
        if most.is_some_and(|most| most.lost_against(reading).is_some()) {
            peer.ahead_at = Some(now);
        }
        // A machine that has only dealt with a doubt begins the very next series, and a late message has the last.
        if most.is_some_and(|old| reading.series.wrapping_sub(old.series).wrapping_add(1) > 2) {
            peer.rebooted_at = Some(now);
        }
        let least = self.clocks.least(from, raw).filter(|least| least.series == reading.series);
        let is_in_time = least.is_some_and(|least| reading.lost_against(least).is_none());
        if is_in_time && peer.answered >= Some(peer.linked_at) {
            peer.answered = Some(now);
        }
        if peer.has_answered() || least.is_none() {
            self.clocks.note(from, reading, raw);
        }
    }

    fn is_save_due(&self, Clock { monotonic: now, raw, .. }: Clock) -> bool {
        let Some((saved, saved_at)) = &self.saved else { return true };
        let has_changed = |peer| match (saved.least(peer, raw), self.clocks.least(peer, raw)) {
            (Some(old), Some(new)) if old.series == new.series => {
                // Once this machine has lost time itself, what was saved would excuse as much in a peer.
                old.lost_against(new).is_some()
                    || old.raw_ms.abs_diff(new.raw_ms) > SAVED_ERROR_MS_MAX
                        && now - *saved_at >= SAVE_INTERVAL
            }
            (old, new) => old != new,
        };
        saved.series != self.clocks.series || self.peers.ids().iter().any(has_changed)
    }
}

fn size(envelope: &Envelope) -> u64 {
    size_of::<Envelope>() as u64 + envelope.message.payload_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_greeting_of_the_last_series_is_no_sign_of_a_reboot() {
        let (peer, clock) = (ReplicaId(1), Clock::default());
        for (series, abstains) in [(6, false), (8, false), (1000, true)] {
            let mut memory = MemoryCheck::new(Clocks::default(), ReplicaSet::first(3));
            for series in [7, series] {
                memory.note_clock(peer, ClockReading { series, raw_ms: 0 }, clock);
            }
            assert_eq!(memory.abstains(peer, clock.monotonic), abstains);
        }
    }

    /// The process starts with a reading from before its own machine lost seven seconds.
    #[test]
    fn a_saved_reading_that_is_far_too_low_is_replaced_at_once() {
        let (peer, at) = (ReplicaId(1), |ms| Clock::at(Duration::from_millis(ms)));
        for (raw_ms, is_saved) in [(330, false), (7030, true)] {
            let mut memory = MemoryCheck::new(Clocks::default(), ReplicaSet::first(3));
            memory.clocks.note(peer, ClockReading { series: 1, raw_ms: 0 }, at(0).raw);
            assert!(memory.on_heartbeats_sent(at(0)).is_some());
            memory.clocks.note(peer, ClockReading { series: 1, raw_ms }, at(30).raw);
            assert_eq!(memory.on_heartbeats_sent(at(30)).is_some(), is_saved);
        }
    }
}
