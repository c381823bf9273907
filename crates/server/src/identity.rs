//! What a replica needs to prove who it is in a TLS session, and to check that of its peers.

use kestrel_types::{ClusterKeys, ReplicaId, SESSION_LABEL, Session, SessionProof, SigningKey};

pub(crate) struct Identity {
    pub(crate) id: ReplicaId,
    pub(crate) key: SigningKey,
    pub(crate) keys: ClusterKeys,
}

impl Identity {
    pub(crate) fn prove(&self, session: &Session) -> SessionProof {
        session.prove(self.keys.cluster, self.id, &self.key)
    }
}

pub(crate) fn session<Side>(tls: &rustls::ConnectionCommon<Side>) -> Session {
    let secret = tls.export_keying_material([0; 32], SESSION_LABEL, None);
    Session(secret.expect("the handshake is complete"))
}
