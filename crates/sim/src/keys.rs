//! Signatures. Real ones would take nine tenths of a run's time, so most runs use a stand-in that
//! binds the same things and is merely forgeable, which no replica tries.

use kestrel_types::{
    Claim, ClusterId, ClusterKeys, ReplicaId, ReplicaSet, Roster, Signature, SigningKey, Verifier,
};

/// The signing keys of a whole cluster.
pub(crate) enum Keys {
    Ed25519(ClusterKeys, Vec<SigningKey>),
    StandIn { replicas: usize },
}

impl Keys {
    pub(crate) fn ed25519(cluster: ClusterId, replicas: usize) -> Self {
        let secrets: Vec<_> = (0..replicas).map(|id| SigningKey::from([id as u8; 32])).collect();
        let roster = Roster::founding(secrets.iter().map(SigningKey::verifying_key));
        Self::Ed25519(ClusterKeys::new(cluster, roster), secrets)
    }

    pub(crate) fn sign(&self, claim: &Claim, signer: ReplicaId) -> Signature {
        match self {
            Self::Ed25519(keys, secrets) => claim.sign(keys.cluster, &secrets[signer.index()]),
            Self::StandIn { .. } => {
                let mut rest = [signer.0; 32];
                rest[..8].copy_from_slice(&claim.block.term.0.to_le_bytes());
                rest[8..16].copy_from_slice(&claim.block.height.0.to_le_bytes());
                Signature::from_components(claim.header.0, rest)
            }
        }
    }
}

impl Verifier for Keys {
    fn voters(&self) -> ReplicaSet {
        match self {
            Self::Ed25519(keys, _) => keys.voters(),
            Self::StandIn { replicas } => ReplicaSet::first(*replicas),
        }
    }

    fn is_signed(&self, claim: &Claim, signer: ReplicaId, signature: &Signature) -> bool {
        match self {
            Self::Ed25519(keys, _) => keys.is_signed(claim, signer, signature),
            Self::StandIn { .. } => self.sign(claim, signer) == *signature,
        }
    }
}
