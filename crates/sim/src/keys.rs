//! Signatures. Real ones would take nine tenths of a run's time, so most runs use a stand-in that
//! binds the same things and is merely forgeable, which no replica tries.

use std::sync::Arc;

use kestrel_types::{
    Claim, ClusterId, ClusterKeys, Epoch, EpochSpan, Handover, ReplicaId, ReplicaKey, ReplicaRole,
    ReplicaSet, Roster, RosterEntry, Signature, SigningKey, Verifier,
};

/// The signing keys of a whole cluster. Each replica's are numbered from zero, in the order of its rotations.
#[derive(Clone)]
pub(crate) struct Keys {
    public: ClusterKeys,
    are_real: bool,
}

fn secret(id: ReplicaId, rotations: u8) -> [u8; 32] {
    let mut bytes = [id.0; 32];
    bytes[0] ^= rotations;
    bytes
}

fn stand_in(claim: &Claim, key: &ReplicaKey) -> Signature {
    let mut rest = key.to_bytes();
    let numbers = [claim.epoch.0, claim.block.term.0, claim.block.height.0].map(u64::to_le_bytes);
    rest[8..].copy_from_slice(numbers.as_flattened());
    Signature::from_components(claim.header.0, rest)
}

impl Keys {
    pub(crate) fn new(cluster: ClusterId, founders: usize, are_real: bool) -> Self {
        let mut keys = Self { public: ClusterKeys::new(cluster, Roster::default()), are_real };
        let replicas = ReplicaSet::first(founders).map(|id| keys.entry(id, 0, ReplicaRole::Voter));
        keys.public = ClusterKeys::new(cluster, Roster { replicas, ..Roster::default() });
        keys
    }

    /// The same with these handovers.
    pub(crate) fn through(&self, handovers: Vec<Handover>) -> Self {
        Self { public: self.public.clone().trusting(handovers), ..*self }
    }

    pub(crate) fn key(&self, id: ReplicaId, rotations: u8) -> ReplicaKey {
        let secret = secret(id, rotations);
        if self.are_real { SigningKey::from(secret).verifying_key().into() } else { secret.into() }
    }

    pub(crate) fn entry(&self, id: ReplicaId, rotations: u8, role: ReplicaRole) -> RosterEntry {
        let (peer_address, client_address) = Default::default();
        RosterEntry { role, key: self.key(id, rotations), peer_address, client_address }
    }

    /// Signs with a founder's first key.
    pub(crate) fn sign(&self, claim: &Claim, signer: ReplicaId) -> Signature {
        self.sign_with(claim, signer, &self.key(signer, 0))
    }

    pub(crate) fn sign_with(
        &self,
        claim: &Claim,
        signer: ReplicaId,
        key: &ReplicaKey,
    ) -> Signature {
        let rotations = (0..=u8::MAX).find(|it| self.key(signer, *it) == *key);
        let secret = secret(signer, rotations.expect("a replica signs with a key of its own"));
        if self.are_real {
            claim.sign(self.public.cluster, &secret.into())
        } else {
            stand_in(claim, key)
        }
    }
}

impl Verifier for Keys {
    fn voters(&self) -> ReplicaSet {
        self.public.voters()
    }

    fn epoch(&self) -> Epoch {
        self.public.epoch()
    }

    fn span(&self, epoch: Epoch) -> Option<EpochSpan> {
        self.public.span(epoch)
    }

    fn roster_of(&self, epoch: Epoch) -> Option<&Roster> {
        self.public.roster_of(epoch)
    }

    fn handovers(&self) -> &[Handover] {
        self.public.handovers()
    }

    fn with_verified(&self, handovers: Vec<Handover>) -> Option<Arc<dyn Verifier>> {
        Some(Arc::new(self.through(handovers)))
    }

    fn is_signed(&self, claim: &Claim, signer: ReplicaId, signature: &Signature) -> bool {
        if self.are_real {
            return self.public.is_signed(claim, signer, signature);
        }
        let entry = self.roster_of(claim.epoch).and_then(|it| it.replicas.get(signer));
        entry.is_some_and(|it| {
            it.role == ReplicaRole::Voter && stand_in(claim, &it.key) == *signature
        })
    }
}
