//! The links of observers.
//!
//! An observer dials each of its peers twice, for urgent and for bulk traffic, and each link carries messages
//! both ways. Nobody dials an observer, so a dead one costs nothing. These links have a budget of their own
//! and pass through no transport, so an observer's backlog or packet loss does not reach the voters.
//!
//! A frame's number says whether it holds an [`Envelope`] or a [`Report`].

use std::{convert::Infallible, io};

use kestrel_net::mailbox::Budget;
use kestrel_replica::{ENVELOPE_BYTES_MAX, Envelope, Event, Heartbeat, Message};
use kestrel_types::{REPLICA_IDS, ReplicaId, ReplicaMap, ReplicaSet, Term};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Mutex, Notify},
    time::timeout,
};

use super::{
    Peers,
    outbox::Outbox,
    wire::{self, Broken, Frames, Greeting, KEEP_ALIVE, TrafficClass},
};
use crate::{Failure, ObserverReport, Report};

const ENVELOPE: u64 = 0;
const REPORT: u64 = 1;
/// An observer sends only questions and reports.
const QUESTION_BYTES_MAX: usize = 256 << 10;

/// The links that have an observer at one end.
pub(super) struct Observers {
    /// For every possible id, by traffic class.
    links: ReplicaMap<[Link; TrafficClass::ALL.len()]>,
    /// What has been read from observers but not yet handled.
    unhandled: Budget,
    opening: parking_lot::Mutex<Opening>,
}

/// What a process needs in order to tell, once it is promoted, whether the cluster has been opened.
#[derive(Default)]
struct Opening {
    has_observed: bool,
    /// The newest timeline in which it has seen another voter serve members.
    seen_in: Option<Term>,
}

#[derive(Default)]
struct Link {
    outbox: Outbox,
    /// Rung when another link takes its place.
    replaced: Notify,
    /// Held by its task, so that the next waits until that has closed the outbox.
    turn: Mutex<()>,
}

impl Default for Observers {
    fn default() -> Self {
        Self {
            links: ReplicaSet::first(REPLICA_IDS).map(|_| Default::default()),
            unhandled: Budget::new(4 * QUESTION_BYTES_MAX),
            opening: Default::default(),
        }
    }
}

impl Peers {
    /// Each observer of the roster, with its report if that is recent. Any replica but a voter lists only those that it hears.
    pub(crate) fn observer_reports(&self) -> Vec<ObserverReport> {
        let known = self.identity.membership();
        let of = |id| ObserverReport {
            id,
            address: known.roster.replicas[id].client_address.clone(),
            is_released: known.released.contains(id),
            report: self.peers[id].recent_report(),
        };
        let (all, votes) =
            (known.roster.observers().iter(), known.roster.voters().contains(self.id));
        all.map(of).filter(|it| it.report.is_some() || votes).collect()
    }

    /// Carries messages both ways at either end of a link, until it breaks, is replaced or is `retired`.
    pub(super) async fn use_observer_link(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        Greeting { replica, traffic_class }: Greeting,
        was_dialed: bool,
        retired: impl Future<Output = Broken>,
    ) -> Broken {
        let Link { outbox, replaced, turn } =
            &self.observers.links[replica][traffic_class as usize];
        replaced.notify_waiters();
        let replaced = replaced.notified();
        let (_turn, is_bulk) = (turn.lock().await, traffic_class == TrafficClass::Bulk);
        let (reader, writer) = tokio::io::split(stream);
        outbox.open(writer, self.bulk_limiter.pace(traffic_class));
        let Err(broken) = tokio::select! {
            biased;
            () = replaced => Err(Broken::Closed),
            removed = retired => Err(removed),
            // First, because an observer must know whether members need certificates before it serves any.
            never = self.keep_reporting(outbox), if !is_bulk => match never {},
            ended = outbox.keep_writing() => ended.map_err(Broken::from),
            ended = self.read_observer_link(replica, was_dialed, reader) => ended,
        };
        outbox.close();
        broken
    }

    /// Sends a message for which the mesh has no link, if there is another.
    pub(super) fn send_on_observer_link(&self, envelope: &Envelope) {
        let links = &self.observers.links[envelope.route.to.replica];
        let is_bulk = envelope.message.is_bulk();
        let class = if is_bulk { TrafficClass::Bulk } else { TrafficClass::Urgent };
        // A replica that is closed to members confirms no survey, so no observer serves them on its word.
        let withheld = match &envelope.message {
            Message::Heartbeat(heartbeat) if self.lockout.is_closed() => {
                let heartbeat =
                    Heartbeat { answers: None, is_serving: false, ..*heartbeat.clone() };
                Some(envelope.route.carry(Message::Heartbeat(Box::new(heartbeat))))
            }
            _ => None,
        };
        let envelope = withheld.as_ref().unwrap_or(envelope);
        send(&links[class as usize].outbox, ENVELOPE, |frame| self.encode_into(envelope, frame));
    }

    async fn keep_reporting(&self, outbox: &Outbox) -> Infallible {
        let mut only_key = self.lockout.watch();
        loop {
            let own = self.peers[self.id].report.lock().clone();
            if let Some((_, mut report)) = own {
                only_key.mark_unchanged();
                (report.only_key, report.is_closed_provisionally) = self.lockout.closing();
                report.requires_member_certificates = self.tls.members.are_required();
                send(outbox, REPORT, |frame| {
                    serde_json::to_writer(frame, &report).expect("a report is plain JSON");
                });
            }
            _ = timeout(KEEP_ALIVE, only_key.changed()).await;
        }
    }

    /// Keeps an observer closed while any voter is, unless another serves its members in that timeline. The best
    /// log of a recovery may end in a change that promotes it, and it then serves on its own word.
    ///
    /// One that was away learns of its promotion before it gets any report. So it still closes as a voter,
    /// until it gets an order or sees another voter serve members.
    pub(super) fn follow_voters(&self) -> io::Result<()> {
        let (known, mut opening) = (self.identity.membership(), self.observers.opening.lock());
        let is_observer = !known.is_in_mesh(self.id);
        opening.has_observed |= is_observer;
        let (_, is_provisional) = self.lockout.closing();
        if !opening.has_observed && !is_provisional {
            return Ok(());
        }
        let reports = |ids: ReplicaSet| {
            ids.without(self.id).iter().filter_map(|id| self.peers[id].recent_report())
        };
        let voters = Vec::from_iter(reports(known.roster.voters()));
        let open = voters.iter().filter(|it| it.serving && it.only_key.is_none());
        let open_in = open.map(|it| it.timeline).max();
        opening.seen_in = opening.seen_in.max(open_in);
        let closed_since = |opened, it: &Report| it.only_key.filter(|_| Some(it.timeline) > opened);
        let only_key = if is_observer {
            voters.iter().find_map(|it| closed_since(open_in, it))
        } else {
            let mut peers = voters.into_iter().chain(reports(known.released));
            peers.find_map(|it| closed_since(opening.seen_in, &it))
        };
        if only_key.is_some() || (is_observer || is_provisional) && open_in.is_some() {
            self.lockout.follow_as_observer(only_key)?;
        }
        Ok(())
    }

    async fn read_observer_link(
        &self,
        id: ReplicaId,
        was_dialed: bool,
        reader: impl AsyncRead + Unpin,
    ) -> Result<Infallible, Broken> {
        let (bytes_max, unhandled) = match was_dialed {
            true => (ENVELOPE_BYTES_MAX, &self.unhandled[TrafficClass::Bulk as usize]),
            false => (QUESTION_BYTES_MAX, &self.observers.unhandled),
        };
        let mut frames = Frames::new(reader, bytes_max);
        loop {
            let (kind, payload) = wire::split_message(frames.next().await?)?;
            if kind == ENVELOPE {
                let charge = unhandled.charge(payload.len()).await;
                self.inbox.tell(Event::Message(wire::open_envelope(&payload, id)?), Some(charge));
            } else if let Ok(report) = serde_json::from_slice::<Report>(&payload) {
                if was_dialed {
                    self.tls.members.set_required_by(id, report.requires_member_certificates);
                }
                self.peers[id].keep_report(report);
                if was_dialed && let Err(error) = self.follow_voters() {
                    Failure::from(error).exit();
                }
            }
        }
    }
}

/// Drops the frame if the link is down or full. The observer asks again.
fn send(outbox: &Outbox, kind: u64, fill: impl FnOnce(&mut Vec<u8>)) {
    if !outbox.is_full() {
        outbox.put(kind, fill);
        outbox.flush();
    }
}
