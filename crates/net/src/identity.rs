//! What a replica needs to prove who it is in a TLS session, and to check that of its peers.

use std::sync::Arc;

use kestrel_types::{
    ClusterId, ClusterKeys, Handover, HelloToken, ReplicaId, Roster, SESSION_LABEL, Session,
    SessionProof, SigningKey, Timeline, Verifier, VerifyingKey,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::membership::Membership;

/// A replica's signing key, and during a rotation the one that is to replace it.
#[derive(Clone)]
pub struct Secrets {
    /// The key in `signing.key`.
    pub own: SigningKey,
    /// Its replacement, during a rotation.
    pub next: Option<SigningKey>,
}

impl Secrets {
    /// Both keys, the older first.
    pub fn iter(&self) -> impl Iterator<Item = &SigningKey> {
        [&self.own].into_iter().chain(&self.next)
    }

    /// The replacement, if there is one.
    pub fn newest(&self) -> &SigningKey {
        self.next.as_ref().unwrap_or(&self.own)
    }

    /// The one with this public key.
    pub fn find(&self, key: Option<&VerifyingKey>) -> Option<&SigningKey> {
        self.iter().find(|it| Some(it.as_ref()) == key)
    }

    /// The one that a roster lists for replica `id`, or else the replica's own.
    pub(crate) fn listed_in(&self, roster: &Roster, id: ReplicaId) -> &SigningKey {
        self.find(roster.key(id)).unwrap_or(&self.own)
    }
}

/// Who this replica is, and what it knows of the others.
pub struct Identity {
    /// Its id in the roster.
    pub id: ReplicaId,
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// Its signing keys.
    pub secrets: Secrets,
    membership: watch::Sender<Arc<Membership>>,
    timeline: Mutex<Timeline>,
}

impl Identity {
    /// Starts from the epochs that `keys` knows.
    pub fn new(id: ReplicaId, secrets: Secrets, keys: ClusterKeys) -> Self {
        let cluster = keys.cluster;
        let membership = Membership::new(Arc::new(keys), Arc::default()).seen_by(id, &secrets);
        let membership = watch::Sender::new(Arc::new(membership));
        Self { id, cluster, secrets, membership, timeline: Mutex::default() }
    }

    /// The replicas, as now known.
    pub fn membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    /// Changes whenever the known replicas do.
    pub fn watch(&self) -> watch::Receiver<Arc<Membership>> {
        self.membership.subscribe()
    }

    /// Whether this replica has voted, and votes no more.
    pub fn is_released(&self) -> bool {
        let keys = &self.membership.borrow().keys;
        !keys.handovers().is_empty()
            && !keys.voters().contains(self.id)
            && self.secrets.iter().any(|it| keys.has_voted(self.id, it.as_ref()))
    }

    /// Whether this replica has voted, and the newest roster that it knows of leaves it out.
    pub fn is_dropped(&self) -> bool {
        self.is_released() && !self.membership().released.contains(self.id)
    }

    /// Takes the roster of the final state.
    pub fn set_roster(&self, roster: Arc<Roster>) {
        self.change(|known| {
            (known.ledger != roster).then(|| Membership::new(known.keys.clone(), roster))
        });
    }

    /// Takes those of these handovers that extend the known ones, from whatever source.
    pub fn learn(&self, handovers: &[Handover]) {
        let timeline = self.timeline.lock();
        // A replica that has yet to enter a later timeline cannot judge that one's handovers.
        let is_kept = |it: &&Handover| {
            it.certificate.claim.block.term >= timeline.first_term
                || timeline.admits_final(&it.finality())
        };
        self.change(|known| {
            let mut keys = ClusterKeys::clone(&known.keys);
            keys.truncate(keys.handovers().iter().take_while(is_kept).count());
            for handover in handovers.iter().take_while(is_kept) {
                _ = keys.extend(handover.clone());
            }
            (keys != *known.keys).then(|| Membership::new(keys.into(), known.ledger.clone()))
        });
    }

    /// Takes the replica's timeline, and forgets any handover that a recovery has given up.
    pub fn set_timeline(&self, timeline: &Timeline) {
        if *self.timeline.lock() != *timeline {
            self.timeline.lock().clone_from(timeline);
            self.learn(&[]);
        }
    }

    fn change(&self, next: impl FnOnce(&Membership) -> Option<Membership>) {
        self.membership.send_if_modified(|known| {
            next(known).map(|it| *known = it.seen_by(self.id, &self.secrets).into()).is_some()
        });
    }

    /// The key that the newest roster lists for this replica.
    pub fn key(&self) -> &SigningKey {
        self.secrets.listed_in(&self.membership.borrow().roster, self.id)
    }

    /// Proves that this replica is the one at this end of `session`.
    pub fn prove(&self, session: &Session) -> SessionProof {
        session.prove(self.cluster, self.id, self.key())
    }

    /// The token of a link between this replica and the one with the key `peer`, of which `to` is dialed. Its
    /// secret is the Diffie-Hellman secret of their two signing keys, converted to X25519 as libsodium does.
    pub fn token(&self, peer: &VerifyingKey, to: ReplicaId) -> HelloToken {
        let theirs = peer.to_montgomery();
        HelloToken::new(&theirs.mul_clamped(self.key().to_scalar_bytes()).0, self.cluster, to)
    }
}

/// What both ends of a TLS connection derive from it, and nobody else can.
pub fn session<Side>(tls: &rustls::ConnectionCommon<Side>) -> Session {
    let secret = tls.export_keying_material([0; 32], SESSION_LABEL, None);
    Session(secret.expect("the handshake is complete"))
}
