//! The keys that members authenticate and sign with. The ledger keeps only hashes and public halves.

use std::{fmt, ops::Range, str::FromStr, sync::Arc};

use crate::{ClientId, ClusterId, Digest, KeyId, MemberId, SigningKey};

/// Who a request comes from, once its key has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub struct Identity {
    /// The member.
    pub member: MemberId,
    /// The key that it used.
    pub key: KeyId,
}

impl KeyId {
    /// The operator's keys with these ids are archiver keys.
    pub const ARCHIVER: Range<Self> = Self(4_000_000_000)..Self(4_000_001_000);
    /// A replica with no retention in its settings lets an archiver key free only blocks that are this old.
    pub const ARCHIVER_KEEPS_DAYS: u64 = 7;
}

impl Identity {
    /// The archiver key that a new cluster has.
    pub const FIRST_ARCHIVER: Self =
        Self { member: MemberId::OPERATOR, key: KeyId::ARCHIVER.start };

    /// Whether the key may only raise the floor, and read what an archive holds.
    #[inline]
    pub fn is_archiver(self) -> bool {
        self.member == MemberId::OPERATOR && KeyId::ARCHIVER.contains(&self.key)
    }

    /// The client number under which the key raises the floor, unless the operator has retired it.
    pub fn floor_client(self) -> u64 {
        if self.is_archiver() { self.key } else { KeyId::ARCHIVER.end }.0.into()
    }

    /// Whether a number has the same low 32 bits as [`Self::floor_client`]. An archiver key has only these
    /// clients. So it cannot use up the operator's sequence numbers, and it outlasts the retirement of a span.
    pub fn is_floor_client(self, number: u64) -> bool {
        number % (1 << 32) == self.floor_client()
    }

    /// The client whose first number an archiver with this key uses up, so that the ledger shows that it has an
    /// archive. A restored cluster has another id, and so does not inherit the mark.
    pub fn archive_mark(self, cluster: ClusterId) -> ClientId {
        let [a, b, c, d, ..] = cluster.0.0;
        let high = u64::from(u32::from_le_bytes([a, b, c, d])) << 32;
        ClientId { member: self.member, number: 1 << 63 | high | self.floor_client() }
    }

    /// The client under which an archiver with this key [reports](crate::Operation::archive_report) to the others.
    pub fn archive_reports(self, cluster: ClusterId) -> ClientId {
        let mark = self.archive_mark(cluster);
        ClientId { number: mark.number ^ 1 << 62, ..mark }
    }
}

/// A member's secret.
///
/// A *bearer key* is written `kestrel_<member>_<key id>_<64 hex digits>`, and is shown to a gateway. A
/// *signing key* is written `kestrel-signing_<member>_<key id>_<64 hex digits>`, and never leaves its
/// holder, who shows a bearer key that is derived from it.
#[derive(Clone)]
pub struct MemberKey {
    /// Who the key claims to be.
    pub identity: Identity,
    /// Random bytes, of which the ledger knows only the [`hash`](Self::hash).
    pub secret: [u8; 32],
    /// The private half, if it is a signing key.
    pub signer: Option<Arc<SigningKey>>,
}

/// Text that is not a member key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a member key looks like kestrel_<member>_<key id>_<64 hex digits>, or begins with kestrel-signing_"
)]
pub struct InvalidKey;

impl MemberKey {
    /// The signing key with this Ed25519 private key.
    pub fn signing(identity: Identity, seed: [u8; 32]) -> Self {
        let secret = blake3::derive_key("kestrel bearer secret v1", &seed);
        Self { identity, secret, signer: Some(SigningKey::from_bytes(&seed).into()) }
    }

    /// The whole key as text, for its file. A replica must never be sent this.
    pub fn export(&self) -> String {
        let Identity { member, key } = self.identity;
        match &self.signer {
            Some(it) => format!("kestrel-signing_{member}_{key}_{}", hex::encode(it.as_bytes())),
            None => self.reveal(),
        }
    }

    /// What the ledger keeps. The secret has full entropy, so a fast hash is enough.
    pub fn hash(&self) -> Digest {
        Digest(blake3::derive_key("kestrel member key v1", &self.secret))
    }

    /// The bearer key as text, secret included. Not `Display`, so that it cannot slip into a log.
    pub fn reveal(&self) -> String {
        let Identity { member, key } = self.identity;
        format!("kestrel_{member}_{key}_{}", hex::encode(self.secret))
    }
}

impl FromStr for MemberKey {
    type Err = InvalidKey;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Vec<_> = text.splitn(4, '_').collect();
        let [kind, member, key, secret] = parts[..] else { return Err(InvalidKey) };
        let identity = Identity {
            member: member.parse().map_err(|_| InvalidKey)?,
            key: key.parse().map_err(|_| InvalidKey)?,
        };
        let secret = hex::FromHex::from_hex(secret).map_err(|_| InvalidKey)?;
        match kind {
            "kestrel" => Ok(Self { identity, secret, signer: None }),
            "kestrel-signing" => Ok(Self::signing(identity, secret)),
            _ => Err(InvalidKey),
        }
    }
}

impl fmt::Debug for MemberKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MemberKey").field("identity", &self.identity).finish_non_exhaustive()
    }
}
