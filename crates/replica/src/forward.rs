//! Forward: the gateway wraps admitted batches in parcels, sends them to the leader, and keeps them
//! until they are final. Sending a parcel twice is harmless, since the ledger applies each request
//! at most once, so the gateway sends again whenever one may have been lost.
//!
//! A leader needs only a majority, so it may stay in office although one gateway cannot reach it.
//! That gateway relays its parcels through a peer that can.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::BytesMut;
use kestrel_types::{BATCH_REQUESTS_MAX, Parcel, ReplicaId, Term, Ticket};

use crate::{Endpoint, Lane, Message, Notice, Replica, Standing, Submission};

/// A parcel that is not final this long after it was last sent, plus twice what blocks have lately
/// taken, is sent again.
const RESEND_AFTER: Duration = Duration::from_millis(700);
/// A leader's word on its queue is believed up to this.
const QUEUE_WAIT_MAX: Duration = Duration::from_secs(60);

pub(crate) struct Forwarder {
    me: Endpoint,
    /// Admitted, and waiting for the next parcel. A lane with no batch asks for a bare barrier.
    unsealed: BTreeMap<Lane, VecDeque<Submission>>,
    sealed_at: Duration,
    next_number: u64,
    /// Sealed and not yet final, by number.
    in_flight: BTreeMap<u64, InFlight>,
    /// Where those were last sent.
    target: Option<Target>,
    /// The weight of the shared lane's batches, sealed or not.
    shared_requests: u64,
}

/// Where parcels go.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Target {
    term: Term,
    replica: ReplicaId,
    /// Whether that is not the leader of the term, but a follower that passes them on.
    relays: bool,
}

struct InFlight {
    lane: Lane,
    parcel: Parcel,
    /// The parcel's batches, in its order.
    batches: Vec<Submission>,
    sent_at: Duration,
}

impl Replica {
    /// Follows the leader, and seals a parcel if one is due.
    pub(crate) fn forward(&mut self) {
        let target = self.parcel_target();
        if target.is_some() && target != self.forwarder.target {
            self.forwarder.target = target;
            self.resend(|_| Duration::ZERO);
        }
        if self.parcel_due().is_some_and(|due| due <= self.now()) {
            let (now, bytes_max) = (self.now(), self.tuning.block_bytes_max / 4);
            while let Some((lane, parcel)) = self.forwarder.seal(now, bytes_max) {
                self.dispatch(lane, parcel);
            }
        }
    }

    /// The timer runs after every parcel, even with nothing for the next one yet, so that the batches
    /// which arrive meanwhile need not each wake the replica.
    pub(crate) fn parcel_due(&self) -> Option<Duration> {
        let due = self.forwarder.sealed_at + self.beat.parcel_interval;
        (self.forwarder.has_unsealed() || due > self.now()).then_some(due)
    }

    pub(crate) fn on_reconnected(&mut self, peer: ReplicaId) {
        self.pulse_soon();
        if self.forwarder.target.is_some_and(|target| target.replica == peer) {
            self.resend(|_| Duration::ZERO);
        }
    }

    pub(crate) fn on_relay(&mut self, lane: Lane, parcel: Parcel) {
        if let Some(leader) = self.leader_in_touch() {
            self.send(leader, Message::Forward(lane, parcel));
        }
    }

    /// The leader, if that is another replica and each of the two hears the other.
    pub(crate) fn leader_in_touch(&self) -> Option<ReplicaId> {
        self.leader().filter(|leader| self.peers.live_pulse(*leader, self.now()).is_some())
    }

    pub(crate) fn resend_overdue(&mut self) {
        let (shared, queued) =
            (RESEND_AFTER + 2 * self.chain.final_wait.get(), self.leaders_queue_wait());
        self.resend(|lane| if lane == Lane::Shared { shared } else { shared + 2 * queued });
    }

    /// How long heavy members' parcels wait for a block, by the leader's last word.
    pub(crate) fn leaders_queue_wait(&self) -> Duration {
        let theirs = self.leader().and_then(|leader| self.peers.live_pulse(leader, self.now()));
        theirs.map_or_else(|| self.queue_wait(), |pulse| pulse.queue_wait.min(QUEUE_WAIT_MAX))
    }

    /// The leader or, during an election, the candidate that this replica voted for: parcels that
    /// travel with the vote are in the new leader's first blocks, a round trip sooner.
    fn parcel_target(&self) -> Option<Target> {
        let direct = match &self.order {
            Some(order) => order.leader_or_choice(),
            None => self.peers.claimed_leader(self.now()),
        };
        self.relay().or(direct.map(|(term, replica)| Target { term, replica, relays: false }))
    }

    /// The nearest follower of a leader that this replica cannot reach. A recovering replica never
    /// relays: the leader must know of its new incarnation before it orders its barrier.
    fn relay(&self) -> Option<Target> {
        let now = self.now();
        let is_cut_off = self.is_leaderless(now) && self.peers.claimed_leader(now).is_none();
        if !is_cut_off || self.standing() == Standing::Suspect {
            return None;
        }
        self.peers.nearest_first(now).into_iter().find_map(|replica| {
            Some(Target { term: self.peers.last_pulse(replica)?.follows?, replica, relays: true })
        })
    }

    /// Sends again each parcel that was last sent at least its lane's `age` ago.
    fn resend(&mut self, age: impl Fn(Lane) -> Duration) {
        let now = self.now();
        let is_due = |held: &InFlight| held.sent_at + age(held.lane) <= now;
        if !self.forwarder.in_flight.values().any(is_due) {
            return;
        }
        self.forwarder.drop_superseded_barriers(now);
        let mut parcels = Vec::new();
        for held in self.forwarder.in_flight.values_mut().filter(|held| is_due(held)) {
            held.sent_at = now;
            parcels.push((held.lane, held.parcel.clone()));
        }
        if !parcels.is_empty() {
            self.notice(Notice::Resent { parcels: parcels.len() as u64 });
            parcels.into_iter().for_each(|(lane, parcel)| self.dispatch(lane, parcel));
        }
    }

    fn dispatch(&mut self, lane: Lane, parcel: Parcel) {
        let Some(Target { replica, relays, .. }) = self.forwarder.target else { return };
        if relays {
            self.send(replica, Message::Relay(lane, parcel));
        } else if replica == self.id() {
            self.on_parcel(replica, lane, parcel);
        } else {
            self.send(replica, Message::Forward(lane, parcel));
        }
    }
}

impl Forwarder {
    pub(crate) fn new(me: Endpoint) -> Self {
        Self {
            me,
            unsealed: BTreeMap::new(),
            sealed_at: Duration::ZERO,
            next_number: 0,
            in_flight: BTreeMap::new(),
            target: None,
            shared_requests: 0,
        }
    }

    pub(crate) fn push(&mut self, lane: Lane, batch: Submission) {
        if lane == Lane::Shared {
            self.shared_requests += batch.weight;
        }
        self.unsealed.entry(lane).or_default().push_back(batch);
    }

    pub(crate) fn shared_requests(&self) -> u64 {
        self.shared_requests
    }

    /// Makes sure that another parcel goes out, and returns its number. That parcel and all later
    /// ones are first sent after this call, so any of them is a barrier for the caller.
    pub(crate) fn barrier(&mut self) -> u64 {
        self.unsealed.entry(Lane::Shared).or_default();
        self.next_number
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && !self.has_unsealed()
    }

    /// Whether this life of this gateway issued the ticket.
    pub(crate) fn issued(&self, ticket: &Ticket) -> bool {
        (ticket.replica, ticket.incarnation) == (self.me.replica, self.me.incarnation)
    }

    /// Lets go of a parcel that is final, and returns its batches. A second copy finds none.
    pub(crate) fn finish(&mut self, number: u64) -> Vec<Submission> {
        let Some(held) = self.in_flight.remove(&number) else { return Vec::new() };
        if held.lane == Lane::Shared {
            self.shared_requests -= held.batches.iter().map(|batch| batch.weight).sum::<u64>();
        }
        held.batches
    }

    fn has_unsealed(&self) -> bool {
        !self.unsealed.is_empty()
    }

    /// The next parcel. It holds about one full batch at most, since lanes take turns by parcels.
    fn seal(&mut self, now: Duration, bytes_max: usize) -> Option<(Lane, Parcel)> {
        let mut first = self.unsealed.first_entry()?;
        let (lane, mut bytes, mut batches) = (*first.key(), BytesMut::new(), Vec::new());
        let mut requests = 0;
        while let Some(batch) = first.get_mut().pop_front() {
            bytes.extend_from_slice(&batch.bytes);
            requests += batch.weight as usize;
            batches.push(batch);
            if bytes.len() >= bytes_max || requests >= BATCH_REQUESTS_MAX / 2 {
                break;
            }
        }
        if first.get().is_empty() {
            first.remove();
        }
        let Endpoint { replica, incarnation } = self.me;
        let ticket = Ticket { replica, incarnation, number: self.next_number };
        let parcel = Parcel { ticket, bytes: bytes.freeze() };
        let held = InFlight { lane, parcel: parcel.clone(), batches, sent_at: now };
        self.in_flight.insert(ticket.number, held);
        (self.next_number, self.sealed_at) = (ticket.number + 1, now);
        Some((lane, parcel))
    }

    /// A bare barrier is not worth sending again while a later parcel does its job as soon, which
    /// one in a member's own lane may not. This bounds what reads leave behind during a stall.
    fn drop_superseded_barriers(&mut self, now: Duration) {
        let newest = self.in_flight.iter().rfind(|(_, held)| held.lane == Lane::Shared);
        let Some((&newest, _)) = newest else { return };
        self.in_flight.retain(|&number, held| {
            number == newest || !held.batches.is_empty() || now < held.sent_at + RESEND_AFTER
        });
    }
}
