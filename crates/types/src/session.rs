//! A replica's proof that the TLS session at whose end it is belongs to the holder of its signing key.
//!
//! A certificate is too little for that, since it stays valid after it was replaced. The proof signs a
//! secret that is exported from the session (RFC 8446, section 7.5), so it is of no use in another.

use ed25519_dalek::Signer;

use crate::{ClusterId, ClusterKeys, ReplicaId, Signature, SigningKey, VerifyingKey};

/// The label under which both ends export a [`Session`], with no context.
pub const SESSION_LABEL: &[u8] = b"EXPORTER-kestrel-session";
/// The ALPN name with which a client asks for a [`SessionProof`]. HTTP/2 follows the proof.
pub const PROVEN_HTTP2: &[u8] = b"kestrel-h2";

/// The name that every certificate of a replica has. Whoever expects it must demand the proof too.
pub fn certified_name(cluster: ClusterId, replica: ReplicaId) -> String {
    format!("replica-{replica}.cluster-{:.32}.kestrel", cluster.0)
}

/// A secret that both ends of one TLS session derive.
#[derive(Clone, Copy)]
pub struct Session(pub [u8; 32]);

/// A signature on a [`Session`], as it is sent.
pub type SessionProof = [u8; Signature::BYTE_SIZE];

impl Session {
    /// Made by a replica.
    pub fn prove(&self, cluster: ClusterId, replica: ReplicaId, key: &SigningKey) -> SessionProof {
        key.sign(&self.message(cluster, replica)).to_bytes()
    }

    /// Whether `replica` has made this proof for this session.
    pub fn is_proven(&self, keys: &ClusterKeys, replica: ReplicaId, proof: &SessionProof) -> bool {
        keys.roster()
            .key(replica)
            .is_some_and(|key| self.is_proven_by(key, (keys.cluster, replica), proof))
    }

    /// Likewise, given the key of that replica of that cluster.
    pub fn is_proven_by(
        &self,
        key: &VerifyingKey,
        (cluster, replica): (ClusterId, ReplicaId),
        proof: &SessionProof,
    ) -> bool {
        key.verify_strict(&self.message(cluster, replica), &Signature::from_bytes(proof)).is_ok()
    }

    fn message(&self, cluster: ClusterId, replica: ReplicaId) -> Vec<u8> {
        [&b"kestrel session v1"[..], &cluster.0.0, &[replica.0], &self.0].concat()
    }
}
