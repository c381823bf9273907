//! What a replica needs to prove who it is in a TLS session, and to check that of its peers.

use kestrel_types::{
    ClusterKeys, HelloToken, ReplicaId, SESSION_LABEL, Session, SessionProof, SigningKey,
    VerifyingKey,
};

pub(crate) struct Identity {
    pub(crate) id: ReplicaId,
    pub(crate) key: SigningKey,
    pub(crate) keys: ClusterKeys,
}

impl Identity {
    pub(crate) fn prove(&self, session: &Session) -> SessionProof {
        session.prove(self.keys.cluster, self.id, &self.key)
    }

    /// The token of a link between this replica and `peer`, of which `to` is dialed. Its secret is the
    /// Diffie-Hellman secret of their two signing keys, converted to X25519 as libsodium does.
    pub(crate) fn token(&self, peer: ReplicaId, to: ReplicaId) -> HelloToken {
        self.token_with(self.keys.roster().key(peer).expect("it is in the settings"), to)
    }

    /// Likewise, for the peer that has this key.
    pub(crate) fn token_with(&self, peer: &VerifyingKey, to: ReplicaId) -> HelloToken {
        let theirs = peer.to_montgomery();
        HelloToken::new(&theirs.mul_clamped(self.key.to_scalar_bytes()).0, self.keys.cluster, to)
    }
}

pub(crate) fn session<Side>(tls: &rustls::ConnectionCommon<Side>) -> Session {
    let secret = tls.export_keying_material([0; 32], SESSION_LABEL, None);
    Session(secret.expect("the handshake is complete"))
}
