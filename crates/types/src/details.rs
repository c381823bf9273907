//! A payment's details: bytes for its payee, such as the parties and the remittance text of a pacs.008.
//!
//! Only [one rule](crate::Batch::second_id) reads them, and they stay out of the state. Only the payment's block holds them.
//!
//! A request's signature and its leaf each begin with a value that blinds it: the stamp and the seal. Details are
//! hashed into those two, which so become their salted hashes. A receipt that gives only the results says nothing of
//! the details, and has the same form as that of any other payment.

use std::{fmt, ops::Deref, sync::OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest as _, Sha256};

use crate::{
    Identified, Operation, RulesVersion,
    merkle::{Domain, Node},
    payment_id::decode_detailed,
    signed::{hashed, write_salted},
};

/// The most bytes of details in one payment.
pub const DETAILS_BYTES_MAX: usize = 2048;
/// The most bytes of details in one batch.
pub const BATCH_DETAILS_BYTES_MAX: usize = 512 << 10;

/// Details count as one more transfer for each so many of their bytes, which take about as long to hash.
const TRANSFER_BYTES: usize = 256;

const SEAL: Domain = Domain::named("kestrel details v1");

/// From 1 to [`DETAILS_BYTES_MAX`] bytes. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Details(Bytes);

/// Bytes that are too many to be one payment's details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::TEXT)]
pub struct DetailsTooLong;

impl DetailsTooLong {
    /// What details must be.
    pub const TEXT: &str = "a payment's details hold at most 2048 bytes";
}

impl Details {
    /// These bytes as details. No bytes stand for no details.
    #[inline]
    pub fn new(bytes: impl Into<Bytes>) -> Result<Option<Self>, DetailsTooLong> {
        let bytes = bytes.into();
        match bytes.len() {
            0 => Ok(None),
            1..=DETAILS_BYTES_MAX => Ok(Some(Self(bytes))),
            _ => Err(DetailsTooLong),
        }
    }

    /// What they add to their operation's [cost](Operation::cost).
    #[inline]
    pub fn cost(&self) -> u32 {
        (self.len() / TRANSFER_BYTES) as u32
    }
}

impl Deref for Details {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Details> for Vec<u8> {
    fn from(details: Details) -> Self {
        details.0.into()
    }
}

/// Details name a bank's customers, so no log shows them.
impl fmt::Debug for Details {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Details({} bytes)", self.len())
    }
}

impl Serialize for Details {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Details {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        if !(1..=DETAILS_BYTES_MAX).contains(&bytes.len()) {
            return Err(de::Error::invalid_length(bytes.len(), &"from 1 to 2048 bytes"));
        }
        Ok(Self(Bytes::copy_from_slice(bytes)))
    }
}

/// An operation with details for its payee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detailed {
    details: Details,
    /// One that [takes details](Operation::takes_details). Any other is malformed.
    #[serde(deserialize_with = "decode_detailed")]
    pub operation: Operation,
    /// The SHA-256 of the details, which the signature and the leaf share.
    #[serde(skip)]
    hash: OnceLock<Node>,
}

impl PartialEq for Detailed {
    fn eq(&self, other: &Self) -> bool {
        self.details == other.details && self.operation == other.operation
    }
}

impl Eq for Detailed {}

impl Detailed {
    pub(crate) fn hash(&self) -> &Node {
        self.hash.get_or_init(|| Sha256::digest(&*self.details).into())
    }

    /// Works out the [`hash`](Self::hash) of each, which is faster than one by one.
    pub(crate) fn hash_all<'a>(all: impl Iterator<Item = &'a Self> + Clone) {
        let hashes =
            kestrel_ed25519::sha256_each(&Vec::from_iter(all.clone().map(|it| &*it.details)));
        all.zip(hashes).for_each(|(detailed, hash)| _ = detailed.hash.set(hash));
    }

    /// What takes the place of the request's seal in its leaf.
    pub(crate) fn salted_by_seal(&self, seal: &Node) -> Node {
        SEAL.hash([*seal, *self.hash()].as_flattened())
    }

    /// Replaces each of these seals with what [`salted_by_seal`](Self::salted_by_seal) gives.
    pub(crate) fn salt_seals<'a>(all: impl Iterator<Item = (&'a Self, &'a mut Node)>) {
        let (inputs, seals): (Vec<_>, Vec<_>) =
            all.map(|(it, seal)| ([*seal, *it.hash()], seal)).unzip();
        let mut salted = vec![Node::default(); seals.len()];
        SEAL.hash_each(
            inputs.iter().filter_map(|it| it.as_flattened().first_chunk::<64>()),
            &mut salted,
        );
        seals.into_iter().zip(salted).for_each(|(seal, salted)| *seal = salted);
    }

    /// What takes the place of the request's stamp in the signed tree.
    pub(crate) fn salted_by_stamp(&self, stamp: &Node) -> Node {
        hashed(|to| write_salted(to, stamp, self.hash()))
    }
}

impl RulesVersion {
    /// Whether a payment can have details.
    #[inline]
    pub fn has_details(self) -> bool {
        self >= Self::V4
    }
}

impl Operation {
    /// This operation with these details in place of any that it had. It keeps its payment id and its currency.
    #[must_use]
    pub fn with_details(self, details: impl Into<Option<Details>>) -> Self {
        match (self, details.into()) {
            (Self::Identified(it), details) => {
                let operation = it.operation.with_details(details);
                Self::Identified(Box::new(Identified { operation, ..*it }))
            }
            (Self::Detailed(it), details) => it.operation.with_details(details),
            (operation, Some(details)) => {
                Self::Detailed(Box::new(Detailed { details, operation, hash: OnceLock::new() }))
            }
            (operation, None) => operation,
        }
    }

    /// Whether it is a transfer, an offer, a return or a notice, with no id and no details yet.
    pub fn takes_details(&self) -> bool {
        self.takes_currency() || matches!(self, Self::InCurrency(_) | Self::Notify(_))
    }

    /// Its details, if it has any.
    #[inline]
    pub fn details(&self) -> Option<&Details> {
        self.detailed().map(|it| &it.details)
    }

    /// The length of its details, or zero.
    #[inline]
    pub fn details_bytes(&self) -> usize {
        self.details().map_or(0, |details| details.len())
    }

    /// The operation without its payment id and its details.
    #[inline]
    pub fn without_id_and_details(&self) -> &Self {
        match self.without_id() {
            Self::Detailed(it) => &it.operation,
            other => other,
        }
    }

    /// Whether it would [repeat](Self::repeats) `first`, but that only it has details. It then counts as a repeat if
    /// the rules that recorded `first` [had no details](RulesVersion::has_details).
    pub fn only_adds_details_to(&self, first: &Self) -> bool {
        self.details().is_some() && self.clone().with_details(None).repeats(first)
    }

    #[inline]
    pub(crate) fn detailed(&self) -> Option<&Detailed> {
        if let Self::Detailed(it) = self.without_id() { Some(it) } else { None }
    }
}
