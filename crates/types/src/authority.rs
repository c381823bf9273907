//! Who may send what: the roles of keys, and the ledger's policy on signatures and approvals.
//!
//! Execution decides, on every replica. A gateway asks the same questions first, only to give a clearer
//! answer and to keep what must fail out of the log.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Admin, Batch, Digest, Effect, Executed, Identity, KeyId, MemberId, MemberKey, Operation,
    ReplicaId, Signature, SignedMessage, VerifyingKey, registration_message,
};

/// The most signatures on one order, and so the highest threshold.
pub const APPROVALS_MAX: usize = 16;

/// The operator's client numbers from which each order takes one. They lie above the automatic ones of
/// any past day, which the operator may have retired, and are exact in any JSON reader.
pub const ORDER_CLIENTS: Range<u64> = 1 << 52..1 << 53;

/// An Ed25519 public key, as it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublicKey(pub Digest);

/// What a key may send. Every key may read all that its member may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// All that its member may send.
    #[default]
    Full,
    /// Nothing.
    Read,
    /// A member's: payments. The operator's: opening, freezing and closing accounts, changing
    /// members' limits, and orders that have their approvals.
    Daily,
    /// Nothing, but its signature counts on an order. Only the operator has such keys.
    Approver,
}

/// All that the ledger knows of a key. None of it ever changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// The [hash](MemberKey::hash) of its bearer secret. It also salts what the key signs.
    pub hash: Digest,
    /// What it may send.
    pub role: Role,
    /// If the key has one, it must sign every batch, whatever the policy.
    pub public_key: Option<PublicKey>,
}

/// What the ledger demands of a batch besides a key in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Whether a key that cannot sign may only read.
    pub requires_signatures: bool,
    /// How many approvers must sign an order. With zero, a full key of the operator's acts alone.
    pub approvals: u8,
}

/// Why a batch lacked authority. It recorded nothing, and used no number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    /// No honest gateway forwards such a batch.
    #[error("the batch in the log lacks its key's signature: tell the operator")]
    Forged,
    /// The block's date is past that of the signature. Another attempt may have settled.
    #[error("the signature expired before its place in the log: check this machine's clock")]
    Expired,
    /// The key's role or the ledger's policy does not allow it.
    #[error(
        "this key may not send that alone. The ledger requires a signing key, another role, or \
         enough approvals that are valid and unexpired"
    )]
    NotPermitted,
}

/// The least authority that an operation needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// A key that gives itself up.
    Itself,
    Daily,
    Full,
    Approval,
}

impl PublicKey {
    /// The key, if it is the canonical encoding of a point of prime order. All verifiers agree on such a key.
    pub fn checked(self) -> Option<VerifyingKey> {
        let key = VerifyingKey::from_bytes(&self.0.0).ok()?;
        let point = key.to_edwards();
        (!key.is_weak() && point.is_torsion_free() && point.compress().0 == self.0.0).then_some(key)
    }

    /// Whether it has signed `message`, by the strict rule that every library accepts.
    pub fn has_signed(self, message: &SignedMessage, signature: &Signature) -> bool {
        let key = VerifyingKey::from_bytes(&self.0.0);
        key.and_then(|key| key.verify_strict(message, signature)).is_ok()
    }
}

/// Hex in a format that people read.
impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(de::Error::custom)
        } else {
            Digest::deserialize(from).map(Self)
        }
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(|bytes| Self(Digest(bytes)))
    }
}

impl Role {
    /// Every role, in the order of their numbers.
    pub const ALL: [Self; 4] = [Self::Full, Self::Read, Self::Daily, Self::Approver];

    /// A stable name.
    pub fn name(self) -> &'static str {
        ["full", "read", "daily", "approver"][self as usize]
    }

    /// Whether a key of this role may send `batch` under `policy`, with so many valid approvals.
    pub fn permits(self, batch: &Batch, policy: Policy, approvals: usize) -> bool {
        let needs = batch.requests.iter().map(|it| Need::of(&it.operation, batch.sender()));
        let has_threshold = policy.approvals > 0;
        let most = match self {
            Self::Read => None,
            Self::Approver => Some(Need::Itself),
            _ if has_threshold && approvals >= policy.approvals.into() => Some(Need::Approval),
            Self::Daily => Some(Need::Daily),
            Self::Full if has_threshold => Some(Need::Full),
            Self::Full => return true,
        };
        needs.max() <= most
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = Self::ALL.into_iter().find(|role| role.name() == text);
        role.ok_or("a role is full, read, daily or approver")
    }
}

impl Need {
    #[inline]
    fn of(operation: &Operation, sender: Identity) -> Self {
        let is_operator = sender.member == MemberId::OPERATOR;
        // No wildcard, so that an operation which wraps a command cannot slip past its approvers.
        let admin = match operation {
            Operation::Admin(admin) => admin,
            Operation::Identified(it) => return Self::of(&it.operation, sender),
            Operation::InCurrency(it) => return Self::of(&it.operation, sender),
            Operation::Detailed(it) => return Self::of(&it.operation, sender),
            Operation::Until(it) => return Self::of(&it.operation, sender),
            Operation::Transfer(_)
            | Operation::Linked(_)
            | Operation::Hold(_)
            | Operation::Confirm(_)
            | Operation::Offer { .. }
            | Operation::Accept { .. }
            | Operation::Reject { .. }
            | Operation::Withdraw(_)
            | Operation::Return(_)
            | Operation::Notify(_)
            | Operation::Release(_) => return if is_operator { Self::Full } else { Self::Daily },
        };
        match **admin {
            Admin::RevokeKey { member, key } if sender == (Identity { member, key }) => {
                Self::Itself
            }
            // The program that answers offers must be able to sign off, and a thief of its key not to end screening.
            Admin::SetPresence { change, .. } if change.offers_only.is_none() => Self::Daily,
            // The rules refuse whatever is not about the member's own keys or presence.
            _ if !is_operator => Self::Full,
            Admin::OpenAccount { .. }
            | Admin::SetFrozen { .. }
            | Admin::SetBlocked { .. }
            | Admin::SetOfferLimit { .. }
            | Admin::CloseAccount { .. }
            | Admin::CloseDay { .. }
            | Admin::SetLimits { .. } => Self::Daily,
            _ if admin.needs_approval() => Self::Approval,
            _ => Self::Full,
        }
    }
}

impl Admin {
    /// Whether the operator needs approvers for it, on a ledger that has a threshold. Every command does
    /// unless it is listed here, so a new one is safe by default.
    pub fn needs_approval(&self) -> bool {
        match self {
            // A leaked key must be stopped at once.
            Self::RevokeKey { member, .. } => *member == MemberId::OPERATOR,
            // Or a stolen key could bar the order that revokes it.
            Self::RetireClients { .. } => self.bars_orders(),
            Self::AddMember { .. }
            | Self::OpenAccount { .. }
            | Self::SetFrozen { .. }
            | Self::SetBlocked { .. }
            | Self::SetOfferLimit { .. }
            | Self::SetPresence { .. }
            | Self::CloseAccount { .. }
            | Self::SetDebitCap { .. }
            | Self::CloseDay { .. }
            | Self::RecordSettlement { .. }
            | Self::SetLimits { .. }
            | Self::ReleaseHolds { .. }
            | Self::SetFloor { .. }
            | Self::ConfirmDate { .. } => false,
            _ => true,
        }
    }

    /// Whether rules 5 demand approvers for it too, because it cannot be undone.
    ///
    /// They demand none of an archiver's key, nor for freeing the ranges of clients that are all retired.
    pub fn is_irreversible(&self) -> bool {
        match *self {
            // An archiver's mark or report has a floor of zero, which is always refused.
            Self::SetFloor { height, .. } => height.0 > 0,
            Self::ConfirmDate { .. } => true,
            // An order must be easier to withdraw than to give, and can be proposed anew.
            Self::RetireClients { member, first, last } => {
                !(member == MemberId::OPERATOR && first == last && ORDER_CLIENTS.contains(&first))
            }
            _ => false,
        }
    }

    /// Whether it retires a span that reaches into [`ORDER_CLIENTS`]. A single number only withdraws one order.
    pub fn bars_orders(&self) -> bool {
        matches!(*self, Self::RetireClients { member: MemberId::OPERATOR, first, last }
            if first < last && first < ORDER_CLIENTS.end && ORDER_CLIENTS.start <= last)
    }

    /// The command that adds a key. A full bearer key is added as it has always been.
    pub fn adding(Identity { member, key }: Identity, credential: Credential) -> Self {
        if credential == Credential::bearer(credential.hash) {
            Self::AddKey { member, key, hash: credential.hash }
        } else {
            Self::RegisterKey { member, key, credential }
        }
    }

    /// The same under rules 5, which take an approver only with the key's [proof](MemberKey::proof).
    pub fn adding_proven(
        identity: Identity,
        credential: Credential,
        proof: Option<Signature>,
    ) -> Self {
        match (credential, proof) {
            (
                Credential { hash, role: Role::Approver, public_key: Some(public_key) },
                Some(proof),
            ) if identity.member == MemberId::OPERATOR => {
                Self::RegisterApprover { key: identity.key, hash, public_key, proof }
            }
            _ => Self::adding(identity, credential),
        }
    }

    /// Whether it has a proof that the key which it adds has not made.
    pub fn has_false_proof(&self) -> bool {
        let Self::RegisterApprover { key, hash, public_key, ref proof } = *self else {
            return false;
        };
        let identity = Identity { member: MemberId::OPERATOR, key };
        !public_key.has_signed(&registration_message(identity, hash, public_key), proof)
    }

    /// The key that it adds, if it adds one.
    pub fn added_key(&self) -> Option<(Identity, Credential)> {
        match *self {
            Self::AddKey { member, key, hash } => {
                Some((Identity { member, key }, Credential::bearer(hash)))
            }
            Self::RegisterKey { member, key, credential } => {
                Some((Identity { member, key }, credential))
            }
            Self::RegisterApprover { key, hash, public_key, .. } => {
                let credential =
                    Credential { hash, role: Role::Approver, public_key: Some(public_key) };
                Some((Identity { member: MemberId::OPERATOR, key }, credential))
            }
            _ => None,
        }
    }
}

impl KeyId {
    /// Whether a member's key of this id may add one of the id `new`. A key's row is never freed, so both must
    /// be in the same thousand, and it takes the operator to begin another.
    pub fn may_add(self, new: Self) -> bool {
        self.0 / 1000 == new.0 / 1000
    }
}

impl Credential {
    /// A full key that cannot sign.
    pub fn bearer(hash: Digest) -> Self {
        Self { hash, role: Role::Full, public_key: None }
    }

    /// Tells the key from any other that gets its id after a recovery or a restore. It may be shown to anyone,
    /// unlike the hash, which is a salt.
    pub fn fingerprint(&self) -> Digest {
        let of_hash = || Digest(blake3::derive_key("kestrel key fingerprint v1", &self.hash.0));
        self.public_key.map_or_else(of_hash, |it| it.0)
    }
}

impl MemberKey {
    /// Its public half, if it is a signing key.
    pub fn public_key(&self) -> Option<PublicKey> {
        self.signer.as_ref().map(|signer| PublicKey(Digest(signer.verifying_key().to_bytes())))
    }

    /// What the ledger must be given for the key to have this role.
    pub fn credential(&self, role: Role) -> Credential {
        Credential { hash: self.hash(), role, public_key: self.public_key() }
    }
}

impl Executed {
    /// The gateway and the member that each forged batch names.
    pub fn forgeries(&self) -> Vec<(ReplicaId, MemberId)> {
        let mut found = Vec::new();
        for parcel in &self.body.parcels {
            let mut index = parcel.first_request as usize;
            for batch in &self.body.batches[parcel.batches.clone()] {
                if !batch.requests.is_empty()
                    && self.effects[index] == Effect::Denied(Denial::Forged)
                {
                    found.push((parcel.ticket.replica, batch.client.member));
                }
                index += batch.requests.len();
            }
        }
        found
    }
}

impl Denial {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Forged => "forged",
            Self::Expired => "signature_expired",
            Self::NotPermitted => "not_permitted",
        }
    }
}
