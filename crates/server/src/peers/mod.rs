//! The links between replicas.
//!
//! A replica dials every peer once for each [`Lane`], and sends messages only on the links that it
//! dialed. No two ends ever have to agree on which of two connections to keep, and a link that
//! works one way is of use that way. [`wire`] draws what travels on them.
//!
//! A link may lose messages, and never holds up the sender: see [`outbox`]. It does hold up the
//! other end when this replica cannot keep up, by not reading.

mod accept;
mod dial;
mod outbox;
#[cfg(test)]
mod tests;
mod transcript;
mod trickle;
mod wire;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use kestrel_replica::{ENVELOPE_BYTES_MAX, Envelope};
use kestrel_types::{ClusterId, ReplicaId};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify};

pub use self::transcript::Transcript;
use self::{outbox::Outbox, trickle::Trickle, wire::Lane};
use crate::{Report, inbox::Inbox, listener::Listener, mailbox::Budget, tls::Tls};

/// From the first packet to the greeting: three round trips across the world, with room to spare.
const HANDSHAKE_MAX: Duration = Duration::from_secs(2);
/// A peer's report is forgotten after this long.
const REPORT_AGE_MAX: Duration = Duration::from_millis(1500);

/// All of one replica's links.
pub(crate) struct Peers {
    cluster: ClusterId,
    id: ReplicaId,
    tls: Arc<Tls>,
    inbox: Arc<Inbox>,
    /// For each lane, what has been read but not yet handled.
    unhandled: [Budget; Lane::ALL.len()],
    /// By id. The replica's own entry is used only for its report.
    peers: Vec<Peer>,
    trickle: Arc<Trickle>,
    turned_away: AtomicU64,
}

#[derive(Default)]
struct Peer {
    address: String,
    outboxes: [Outbox; Lane::ALL.len()],
    dropped: AtomicU64,
    /// Rung when the peer dials in: it is up, so there is no point in backing off.
    seen: Notify,
    /// For each lane, rung when the peer dials in: it has given up on any earlier link.
    replaced: [Notify; Lane::ALL.len()],
    /// Why the urgent link to it is down.
    trouble: Mutex<Option<String>>,
    report: Mutex<Option<(Instant, Report)>>,
}

/// The state of the links to one peer.
pub(crate) struct LinkState {
    pub(crate) peer: ReplicaId,
    pub(crate) address: String,
    pub(crate) is_up: bool,
    pub(crate) trouble: Option<String>,
    pub(crate) queued_bytes: usize,
    pub(crate) dropped: u64,
}

impl Peers {
    /// `addresses` says where to dial each replica of the cluster.
    pub(crate) fn new(
        cluster: ClusterId,
        id: ReplicaId,
        addresses: &[String],
        link_mbit: u32,
        tls: Arc<Tls>,
        inbox: Arc<Inbox>,
    ) -> Self {
        let peer = |address: &String| Peer { address: address.clone(), ..Peer::default() };
        let unhandled = Lane::ALL.map(|_| Budget::new(ENVELOPE_BYTES_MAX));
        let peers = addresses.iter().map(peer).collect();
        let trickle = Arc::new(Trickle::new(link_mbit));
        Self { cluster, id, tls, inbox, unhandled, peers, trickle, turned_away: AtomicU64::new(0) }
    }

    /// Keeps every link up, for ever. Anyone can make a replica spend CPU on a handshake, so those
    /// run on the runtime `handshakes`, and not between votes.
    pub(crate) async fn run(self: Arc<Self>, listener: Listener, handshakes: Handle) {
        for peer in self.others() {
            for lane in Lane::ALL {
                tokio::spawn(self.clone().keep_dialing(peer, lane));
            }
        }
        _ = handshakes.spawn(self.keep_accepting(listener, Handle::current())).await;
    }

    /// Sends messages, from any thread, without waiting. Those for one link leave together, and
    /// the links take their turns in the order of their first.
    pub(crate) fn send(&self, envelopes: &[Envelope]) {
        let ways = envelopes.iter().map(|envelope| {
            let peer = &self.peers[envelope.route.to.replica.index()];
            (envelope, peer, &peer.outboxes[Lane::of(&envelope.message) as usize])
        });
        for (envelope, peer, outbox) in ways.clone() {
            if !outbox.put(envelope) {
                peer.dropped.fetch_add(1, Ordering::Relaxed);
            }
        }
        ways.for_each(|(.., outbox)| outbox.flush());
    }

    /// Keeps a replica's latest report. This replica's own is passed on to its peers.
    pub(crate) fn file_report(&self, replica: ReplicaId, report: Report) {
        *self.peers[replica.index()].report.lock() = Some((Instant::now(), report));
    }

    /// Each replica's report, by id, if it is recent.
    pub(crate) fn reports(&self) -> Vec<Option<Report>> {
        self.peers.iter().map(Peer::recent_report).collect()
    }

    pub(crate) fn links(&self) -> impl Iterator<Item = LinkState> {
        self.others().map(|id| {
            let peer = &self.peers[id.index()];
            LinkState {
                peer: id,
                address: peer.address.clone(),
                is_up: peer.outboxes[Lane::Urgent as usize].queued_bytes().is_some(),
                trouble: peer.trouble.lock().clone(),
                queued_bytes: peer.outboxes.iter().filter_map(Outbox::queued_bytes).sum(),
                dropped: peer.dropped.load(Ordering::Relaxed),
            }
        })
    }

    pub(crate) fn unhandled_bytes(&self) -> usize {
        self.unhandled.iter().map(Budget::used_bytes).sum()
    }

    /// How many connections to the peer port have failed to prove that they come from a peer.
    pub(crate) fn turned_away(&self) -> u64 {
        self.turned_away.load(Ordering::Relaxed)
    }

    fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own = self.id;
        (0..self.peers.len() as u8).map(ReplicaId).filter(move |&id| id != own)
    }
}

impl Peer {
    fn recent_report(&self) -> Option<Report> {
        let (filed, report) = self.report.lock().clone()?;
        (filed.elapsed() < REPORT_AGE_MAX).then_some(report)
    }
}
