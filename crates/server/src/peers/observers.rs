//! The links of observers.
//!
//! An observer dials each of its peers twice, for urgent and for bulk traffic, and each link carries messages
//! both ways. Nobody dials an observer, so a dead one costs nothing. These links have a budget of their own
//! and pass through no transport, so an observer's backlog or packet loss does not reach the voters.
//!
//! A frame's number says whether it holds an [`Envelope`] or a [`Report`].

use std::{convert::Infallible, sync::Arc};

use kestrel_replica::{ENVELOPE_BYTES_MAX, Envelope, Event, Heartbeat, Message};
use kestrel_types::{ClusterKeys, REPLICA_IDS, REPLICAS_MAX, ReplicaId, ReplicaMap, Roster, codec};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Mutex, watch},
    time::sleep,
};

use super::{
    Peer, Peers,
    outbox::Outbox,
    wire::{self, Broken, Frames, Greeting, KEEP_ALIVE, TrafficClass},
};
use crate::{ObserverReport, Report, net::mailbox::Budget};

const ENVELOPE: u64 = 0;
const REPORT: u64 = 1;
/// An observer sends only questions and reports.
const QUESTION_BYTES_MAX: usize = 256 << 10;

/// The observers that may dial this replica.
pub(super) struct Observers {
    /// As of this replica's final state.
    pub(super) roster: watch::Sender<Arc<Roster>>,
    links: ReplicaMap<Links>,
    /// What has been read from them but not yet handled.
    unhandled: Budget,
}

#[derive(Default)]
struct Links {
    peer: Peer,
    /// Held by the task of each link, so that the next waits until that has closed its outbox.
    turns: [Mutex<()>; TrafficClass::ALL.len()],
}

impl Default for Observers {
    fn default() -> Self {
        let ids = (REPLICAS_MAX..REPLICA_IDS).map(|id| ReplicaId(id as u8));
        Self {
            roster: watch::Sender::default(),
            links: ids.map(|id| (id, Links::default())).collect(),
            unhandled: Budget::new(4 * QUESTION_BYTES_MAX),
        }
    }
}

impl Peers {
    /// Takes the roster of the final state. The links of any observer that it no longer lists end.
    pub(crate) fn set_roster(&self, roster: Arc<Roster>) {
        let replace = |known: &mut Arc<Roster>| std::mem::replace(known, roster) != *known;
        self.observers.roster.send_if_modified(replace);
    }

    /// Each observer of the roster, with its report if that is recent. An observer lists only those that it hears.
    pub(crate) fn observer_reports(&self) -> Vec<ObserverReport> {
        let roster = self.observers.roster.borrow().clone();
        let of = |id| ObserverReport {
            id,
            address: roster.replicas[id].client_address.clone(),
            report: self.other_end(id).and_then(Peer::recent_report),
        };
        let all = roster.observers().iter().map(of);
        all.filter(|it| it.report.is_some() || !self.is_observer()).collect()
    }

    pub(super) fn is_observer(&self) -> bool {
        !self.voters.contains(self.id)
    }

    /// The keys under which `id` must prove itself, unless it may not dial this replica.
    pub(super) fn keys_of_caller(&self, id: ReplicaId) -> Option<ClusterKeys> {
        if self.peers.ids().contains(id) {
            return (id != self.id && !self.is_observer()).then(|| self.identity.keys.clone());
        }
        let roster = Roster::clone(&self.observers.roster.borrow());
        let is_listed = roster.observers().contains(id);
        is_listed.then_some(ClusterKeys::new(self.cluster, roster))
    }

    /// Serves a link that an observer has dialed, for as long as the roster lists the key that it has proved.
    pub(super) async fn serve_observer(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        Greeting { replica, traffic_class }: Greeting,
        proven: &Roster,
    ) {
        let Some(Links { peer, turns }) = self.observers.links.get(replica) else { return };
        peer.replaced[traffic_class as usize].notify_waiters();
        let replaced = peer.replaced[traffic_class as usize].notified();
        let _turn = turns[traffic_class as usize].lock().await;
        let mut roster = self.observers.roster.subscribe();
        tokio::select! {
            biased;
            () = replaced => {}
            _ = roster.wait_for(|roster| roster.key(replica) != proven.key(replica)) => {}
            why = self.use_observer_link(replica, traffic_class, stream) => {
                tracing::debug!(observer = replica.0, %why, "an observer's link has ended");
            }
        }
        peer.outboxes[traffic_class as usize].close();
    }

    /// Uses a link that this observer has dialed, until it breaks or the other end is removed.
    pub(super) async fn use_link_to_source(
        &self,
        id: ReplicaId,
        traffic_class: TrafficClass,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
    ) -> Broken {
        tokio::select! {
            biased;
            () = self.until_removed(id, true) => {}
            broken = self.use_observer_link(id, traffic_class, stream) => return broken,
        }
        self.peers[id].outboxes[traffic_class as usize].close();
        self.tls.members.set_required_by(id, false);
        Broken::Removed
    }

    /// Waits until a peer `is_removed`, or until it is not. A voter never is.
    ///
    /// A roster that does not list this observer may be from before its source was added, and so tells nothing.
    pub(super) async fn until_removed(&self, id: ReplicaId, is_removed: bool) {
        let lists = |roster: &Roster, id| roster.key(id) == self.identity.keys.roster().key(id);
        let shuts_out = |roster: &Roster| {
            !self.voters.contains(id) && lists(roster, self.id) && !lists(roster, id)
        };
        _ = self.observers.roster.subscribe().wait_for(|it| shuts_out(it) == is_removed).await;
    }

    /// Carries messages both ways at either end of a link, until it breaks.
    async fn use_observer_link(
        &self,
        id: ReplicaId,
        traffic_class: TrafficClass,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
    ) -> Broken {
        let peer = self.other_end(id).expect("it has shaken hands");
        let (outbox, is_bulk) =
            (&peer.outboxes[traffic_class as usize], traffic_class == TrafficClass::Bulk);
        let (reader, writer) = tokio::io::split(stream);
        outbox.open(writer, is_bulk.then(|| self.bulk_limiter.clone()));
        let Err(broken) = tokio::select! {
            biased;
            // First, because an observer must know whether members need certificates before it serves any.
            never = self.keep_reporting(outbox), if !is_bulk => match never {},
            ended = outbox.keep_writing() => ended.map_err(Broken::from),
            ended = self.read_observer_link((id, peer), reader) => ended,
        };
        outbox.close();
        broken
    }

    /// Sends a message that has an observer at one end.
    pub(super) fn send_on_observer_link(&self, envelope: &Envelope) {
        let Some(peer) = self.other_end(envelope.route.to.replica) else { return };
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
        send(&peer.outboxes[class as usize], ENVELOPE, |frame| codec::encode_into(envelope, frame));
    }

    fn other_end(&self, id: ReplicaId) -> Option<&Peer> {
        self.peers.get(id).or_else(|| Some(&self.observers.links.get(id)?.peer))
    }

    async fn keep_reporting(&self, outbox: &Outbox) -> Infallible {
        loop {
            let own = self.peers[self.id].report.lock().clone();
            if let Some((_, mut report)) = own {
                report.requires_member_certificates = self.tls.members.are_required();
                send(outbox, REPORT, |frame| {
                    serde_json::to_writer(frame, &report).expect("a report is plain JSON");
                });
            }
            sleep(KEEP_ALIVE).await;
        }
    }

    async fn read_observer_link(
        &self,
        (id, peer): (ReplicaId, &Peer),
        reader: impl AsyncRead + Unpin,
    ) -> Result<Infallible, Broken> {
        let was_dialed = self.peers.ids().contains(id);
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
                *peer.report.lock() = Some((std::time::Instant::now(), report));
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
