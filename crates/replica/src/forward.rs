//! Forward: the gateway wraps admitted batches in parcels, sends them to the leader, and keeps them
//! until they are final. Sending a parcel twice is harmless, since the ledger applies each request
//! at most once, so the gateway sends again whenever one may have been lost.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::BytesMut;
use kestrel_types::{Parcel, ReplicaId, Term, Ticket};

use crate::{Endpoint, Message, Notice, Replica, Submission, throttle::Trip};

/// A parcel that is not final this long after it was last sent, plus twice what blocks have lately
/// taken, is sent again.
const RESEND_AFTER: Duration = Duration::from_millis(700);

pub(crate) struct Forwarder {
    me: Endpoint,
    /// Admitted, and waiting for the next parcel.
    unsealed: VecDeque<Submission>,
    /// Whether to seal the next parcel even if it is empty.
    barrier_wanted: bool,
    sealed_at: Duration,
    next_number: u64,
    /// Sealed and not yet final, by number.
    in_flight: BTreeMap<u64, InFlight>,
    /// Where those were last sent.
    target: Option<(Term, ReplicaId)>,
}

pub(crate) struct InFlight {
    parcel: Parcel,
    /// The parcel's batches, in its order.
    pub(crate) batches: Vec<Submission>,
    sent_at: Duration,
    /// What the gateway had in flight when the parcel left. `None` once it has been sent again.
    load_requests: Option<u64>,
}

impl InFlight {
    /// The trip of a parcel that is final now, unless it was sent twice and so says nothing.
    pub(crate) fn trip(&self, now: Duration) -> Option<Trip> {
        Some(Trip { wait: now - self.sent_at, load_requests: self.load_requests? })
    }
}

impl Replica {
    /// Follows the leader, and seals a parcel if one is due.
    pub(crate) fn forward(&mut self) {
        let target = self.parcel_target();
        if target.is_some() && target != self.forwarder.target {
            self.forwarder.target = target;
            self.resend(Duration::ZERO);
        }
        if self.parcel_due().is_some_and(|due| due <= self.now()) {
            let (now, bytes_max) = (self.now(), self.tuning.block_bytes_max / 4);
            while self.forwarder.has_unsealed() {
                let parcel =
                    self.forwarder.seal(now, bytes_max, self.admission.in_flight_requests());
                self.dispatch(parcel);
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
        if self.forwarder.target.is_some_and(|(_, target)| target == peer) {
            self.resend(Duration::ZERO);
        }
    }

    pub(crate) fn resend_overdue(&mut self) {
        self.resend(RESEND_AFTER + 2 * self.chain.final_wait.get());
    }

    /// The leader or, during an election, the candidate that this replica voted for: parcels that
    /// travel with the vote are in the new leader's first blocks, a round trip sooner.
    fn parcel_target(&self) -> Option<(Term, ReplicaId)> {
        match &self.order {
            Some(order) => order.leader_or_choice(),
            None => self.peers.claimed_leader(self.now()),
        }
    }

    /// Sends again each parcel that was last sent at least `age` ago.
    fn resend(&mut self, age: Duration) {
        let now = self.now();
        self.forwarder.drop_superseded_barriers(now);
        let mut parcels = Vec::new();
        for held in self.forwarder.in_flight.values_mut().filter(|held| held.sent_at + age <= now) {
            (held.sent_at, held.load_requests) = (now, None);
            parcels.push(held.parcel.clone());
        }
        if !parcels.is_empty() {
            self.notice(Notice::Resent { parcels: parcels.len() as u64 });
            parcels.into_iter().for_each(|parcel| self.dispatch(parcel));
        }
    }

    fn dispatch(&mut self, parcel: Parcel) {
        match self.forwarder.target {
            Some((_, target)) if target == self.id() => self.on_parcel(target, parcel),
            Some((_, target)) => self.send(target, Message::Forward(parcel)),
            None => {}
        }
    }
}

impl Forwarder {
    pub(crate) fn new(me: Endpoint) -> Self {
        Self {
            me,
            unsealed: VecDeque::new(),
            barrier_wanted: false,
            sealed_at: Duration::ZERO,
            next_number: 0,
            in_flight: BTreeMap::new(),
            target: None,
        }
    }

    pub(crate) fn extend(&mut self, admitted: impl IntoIterator<Item = Submission>) {
        self.unsealed.extend(admitted);
    }

    /// Makes sure that another parcel goes out, and returns its number. That parcel and all later
    /// ones are first sent after this call, so any of them is a barrier for the caller.
    pub(crate) fn barrier(&mut self) -> u64 {
        self.barrier_wanted = true;
        self.next_number
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && !self.has_unsealed()
    }

    /// Whether this life of this gateway issued the ticket.
    pub(crate) fn issued(&self, ticket: &Ticket) -> bool {
        (ticket.replica, ticket.incarnation) == (self.me.replica, self.me.incarnation)
    }

    /// Lets go of a parcel that is final. A second copy of it finds nothing.
    pub(crate) fn finish(&mut self, number: u64) -> Option<InFlight> {
        self.in_flight.remove(&number)
    }

    fn has_unsealed(&self) -> bool {
        self.barrier_wanted || !self.unsealed.is_empty()
    }

    fn seal(&mut self, now: Duration, bytes_max: usize, load_requests: u64) -> Parcel {
        let (mut bytes, mut batches) = (BytesMut::new(), Vec::new());
        while let Some(batch) = self.unsealed.pop_front() {
            bytes.extend_from_slice(&batch.bytes);
            batches.push(batch);
            if bytes.len() >= bytes_max {
                break;
            }
        }
        let Endpoint { replica, incarnation } = self.me;
        let ticket = Ticket { replica, incarnation, number: self.next_number };
        let parcel = Parcel { ticket, bytes: bytes.freeze() };
        let load_requests = Some(load_requests);
        let held = InFlight { parcel: parcel.clone(), batches, sent_at: now, load_requests };
        self.in_flight.insert(ticket.number, held);
        self.next_number += 1;
        (self.barrier_wanted, self.sealed_at) = (false, now);
        parcel
    }

    /// A bare barrier is not worth sending again while a later parcel does its job. This bounds
    /// what reads leave behind during a stall.
    fn drop_superseded_barriers(&mut self, now: Duration) {
        let Some((&newest, _)) = self.in_flight.last_key_value() else { return };
        self.in_flight.retain(|&number, held| {
            number == newest || !held.batches.is_empty() || now < held.sent_at + RESEND_AFTER
        });
    }
}
