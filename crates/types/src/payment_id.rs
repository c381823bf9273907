//! Payment ids, which make a request safe to send again without a sequence number.
//!
//! The ledger remembers the newest ids, and the history has the rest. A gateway searches its
//! history and names the height through which an id was absent. Execution accepts that only if the
//! ledger still remembers every later block. `docs/payment-ids.md` says what this guarantees.

use std::{fmt, str::FromStr, time::Duration};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, IntoDeserializer, value::EnumAccessDeserializer},
};

use crate::{Height, Operation, Request, Seq, Timestamp};

/// How long before the date of its block a payment may have been created.
pub const PAYMENT_AGE_MAX: Duration = Duration::from_secs(45);
/// How far ahead of the date of its block a payment may be dated.
pub const PAYMENT_LEAD_MAX: Duration = Duration::from_secs(15);

/// The payer's own name for a payment, such as a UETR. It is written as a UUID.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PaymentId(pub [u8; 16]);

/// Text that is not a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::TEXT)]
pub struct InvalidPaymentId;

impl InvalidPaymentId {
    /// What a payment id must be.
    pub const TEXT: &str = "a payment id is a UUID that is not all zeros, such as eb6305c9-1f7f-49de-aed0-16487c27b42d";
}

/// Where the hyphens of a UUID stand.
const HYPHENS: [usize; 4] = [8, 13, 18, 23];

impl PaymentId {
    /// The id that stands for a name, such as an invoice number: a UUID of version 8, made from the
    /// first 16 bytes of BLAKE3's `derive_key("kestrel payment id v1", name)`.
    pub fn from_name(name: &str) -> Self {
        let hash = blake3::derive_key("kestrel payment id v1", name.as_bytes());
        Self::with_version(8, hash.as_chunks().0[0])
    }

    /// Whether it has the form that [`from_name`](Self::from_name) gives.
    pub fn is_from_name(self) -> bool {
        self.0[6] >> 4 == 8 && self.0[8] >> 6 == 2
    }

    /// An id that stands for both, in either order.
    #[must_use]
    pub fn paired_with(self, other: Self) -> Self {
        Self((u128::from_le_bytes(self.0) ^ u128::from_le_bytes(other.0)).to_le_bytes())
    }

    /// What the ledger remembers beside this id, to show that a [sequel](crate::Subject::is_sequel) took it under rules 5.
    #[must_use]
    pub fn mark(self) -> Self {
        self.paired_with(Self(*b"kestrel sequel 5"))
    }

    /// A UUID of version 4, which is a valid UETR.
    pub fn from_random(bytes: [u8; 16]) -> Self {
        Self::with_version(4, bytes)
    }

    /// What it adds to the checksum of a range of used numbers, when it is recorded under `seq`.
    pub fn checksum(self, seq: Seq) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0]).wrapping_mul(seq.0 << 1 | 1)
    }

    fn with_version(version: u8, mut bytes: [u8; 16]) -> Self {
        bytes[6] = version << 4 | bytes[6] & 0x0f;
        bytes[8] = 0x80 | bytes[8] & 0x3f;
        Self(bytes)
    }
}

/// Takes either case, with all four hyphens or none. The nil UUID is what a program sends when it has
/// forgotten to set the id, so it is refused.
impl FromStr for PaymentId {
    type Err = InvalidPaymentId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, mut digits) = (text.as_bytes(), [0; 32]);
        if text.len() == 36 && HYPHENS.iter().all(|at| text[*at] == b'-') {
            for (hyphens, group) in [0..8, 8..12, 12..16, 16..20, 20..32].into_iter().enumerate() {
                let written = &text[group.start + hyphens..group.end + hyphens];
                digits[group].copy_from_slice(written);
            }
        } else {
            digits = text.try_into().map_err(|_| InvalidPaymentId)?;
        }
        // A branch on the kind of each digit would be mispredicted a dozen times for a random id.
        let is_hex = digits.iter().fold(true, |all, digit| all & digit.is_ascii_hexdigit());
        let value = |digit: u8| (digit & 0xf) + 9 * (digit >> 6 & 1);
        let mut id = Self::default();
        for (byte, [high, low]) in id.0.iter_mut().zip(digits.as_chunks().0) {
            *byte = value(*high) << 4 | value(*low);
        }
        Some(id).filter(|id| is_hex && *id != Self::default()).ok_or(InvalidPaymentId)
    }
}

impl fmt::Display for PaymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = [0; 36];
        hex::encode_to_slice(self.0, &mut text[..32]).expect("16 bytes are 32 digits");
        for at in HYPHENS {
            text.copy_within(at..35, at + 1);
            text[at] = b'-';
        }
        f.pad(str::from_utf8(&text).expect("it is ASCII"))
    }
}

impl fmt::Debug for PaymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// An operation under a payment id. A refusal uses the id up too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identified {
    /// Unique among the payments of the member that sends it.
    pub id: PaymentId,
    /// When this attempt was made, in seconds since the Unix epoch, or zero if it is undated. A dated
    /// attempt is recorded only near its date, so no gateway can have it recorded twice.
    #[serde(with = "postcard::fixint::le")]
    pub created_s: u32,
    /// One that [may have an id](Operation::may_have_id). Any other is malformed.
    #[serde(deserialize_with = "decode_inner")]
    pub operation: Operation,
}

/// What keeps an operation from being applied twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dedup {
    /// Its client's sequence number.
    Number,
    /// Its payment id, and also its sequence number unless that is zero.
    Id,
    /// Its own rule. The client number and the sequence number are ignored.
    None,
}

/// The most rows of the ledger's table of ids, which then takes about 1.2 GB. Each id takes one, and so does each
/// block that has any. A full table forgets its oldest.
pub const ID_ROWS_MAX: usize = 1 << 25;

/// Which payment ids the ledger remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdWindow {
    /// It remembers every id that was recorded above this height.
    pub forgotten_through: Height,
    /// The date of the block at that height.
    pub forgotten_date: Timestamp,
    /// The height of the last block that recorded an id.
    pub newest_height: Height,
    /// The slot of the newest row in the ledger's table.
    pub newest_slot: u32,
}

impl IdWindow {
    /// Whether the table lacks any id that was ever recorded.
    pub fn has_forgotten(&self) -> bool {
        self.forgotten_through > Height(0)
    }

    /// Whether the table still has every id, but has used half of its rows. Until it forgets, they fill in order.
    pub fn is_filling_up(&self) -> bool {
        !self.has_forgotten() && self.newest_slot as usize >= ID_ROWS_MAX / 2
    }
}

impl crate::Batch {
    /// Whether it is an order with a request that has no number. Retiring its client would not withdraw that.
    pub fn is_unnumbered_order(&self) -> bool {
        self.annex.approval.is_some() && self.requests.iter().any(|it| it.number().is_none())
    }
}

impl Operation {
    /// Whether it issues money. From rules 3 on, no other operation of the operator's can take an id from one that does.
    pub fn is_issue(&self) -> bool {
        matches!(self.inner(), Self::Admin(admin) if admin.issue().is_some())
    }

    /// This operation under `id`, undated.
    #[must_use]
    pub fn with_id(self, id: PaymentId) -> Self {
        Self::Identified(Box::new(Identified { id, created_s: 0, operation: self }))
    }

    /// Its payment id and its creation time, if it has an id.
    #[inline]
    pub fn identified(&self) -> Option<&Identified> {
        if let Self::Identified(identified) = self { Some(identified) } else { None }
    }

    /// Its payment id, if it has one.
    #[inline]
    pub fn payment_id(&self) -> Option<PaymentId> {
        self.identified().map(|identified| identified.id)
    }

    /// The operation without its payment id.
    #[inline]
    pub fn without_id(&self) -> &Self {
        self.identified().map_or(self, |identified| &identified.operation)
    }

    /// What the operation does, without its payment id, its details, the currency that it states and its deadline.
    #[inline]
    pub fn inner(&self) -> &Self {
        match self.within_currency() {
            Self::Until(it) => &it.operation,
            other => other,
        }
    }

    #[inline]
    pub(crate) fn within_currency(&self) -> &Self {
        match self.without_id_and_details() {
            Self::InCurrency(stated) => &stated.operation,
            other => other,
        }
    }

    /// Whether it [takes an id](Self::takes_id), or is a command that may have one from rules 5 on.
    pub fn may_have_id(&self) -> bool {
        self.takes_id() || matches!(self, Self::Admin(admin) if admin.can_recur())
    }

    /// Whether it may be given a payment id under any rules that have those.
    pub fn takes_id(&self) -> bool {
        match self {
            Self::Admin(admin) => admin.issue().is_some(),
            other => other.dedup() == Dedup::Number,
        }
    }

    /// What keeps it from being applied twice.
    #[inline]
    pub fn dedup(&self) -> Dedup {
        match self {
            Self::Transfer(_)
            | Self::Linked(_)
            | Self::Hold(_)
            | Self::Confirm(_)
            | Self::Release(_)
            | Self::Withdraw(_)
            | Self::Offer { .. }
            | Self::Return(_)
            | Self::Notify(_)
            | Self::InCurrency(_)
            | Self::Detailed(_)
            | Self::Until(_)
            | Self::Admin(_) => Dedup::Number,
            Self::Accept { .. } | Self::Reject { .. } => Dedup::None,
            Self::Identified(_) => Dedup::Id,
        }
    }

    /// Whether the two are attempts at one request. Their creation times may differ, and a repeat
    /// under the first one's number may leave its id out.
    pub fn repeats(&self, first: &Self) -> bool {
        self.payment_id().is_none_or(|id| Some(id) == first.payment_id())
            && self.without_id() == first.without_id()
    }
}

impl Request {
    /// The sequence number that it uses up if it is recorded, if any.
    #[inline]
    pub fn number(&self) -> Option<Seq> {
        match self.operation.dedup() {
            Dedup::Number => Some(self.seq),
            Dedup::Id => Some(self.seq).filter(|seq| seq.0 != 0),
            Dedup::None => None,
        }
    }
}

/// The position of [`Operation::Identified`] among the variants.
pub(crate) const IDENTIFIED_VARIANT: u32 = 6;
/// That of [`Operation::InCurrency`].
pub(crate) const IN_CURRENCY_VARIANT: u32 = 12;
/// That of [`Operation::Detailed`].
pub(crate) const DETAILED_VARIANT: u32 = 13;
/// That of [`Operation::Until`].
const UNTIL_VARIANT: u32 = 15;

fn decode_inner<'de, D: Deserializer<'de>>(from: D) -> Result<Operation, D::Error> {
    decode_wrapped(from, &[IDENTIFIED_VARIANT], Operation::may_have_id)
}

pub(crate) fn decode_in_currency<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Operation, D::Error> {
    let barred = &[IDENTIFIED_VARIANT, DETAILED_VARIANT, IN_CURRENCY_VARIANT];
    decode_wrapped(from, barred, Operation::takes_currency)
}

pub(crate) fn decode_detailed<'de, D: Deserializer<'de>>(from: D) -> Result<Operation, D::Error> {
    decode_wrapped(from, &[IDENTIFIED_VARIANT, DETAILED_VARIANT], Operation::takes_details)
}

pub(crate) fn decode_until<'de, D: Deserializer<'de>>(from: D) -> Result<Operation, D::Error> {
    let barred = &[IDENTIFIED_VARIANT, DETAILED_VARIANT, IN_CURRENCY_VARIANT, UNTIL_VARIANT];
    decode_wrapped(from, barred, |it| matches!(it, Operation::Offer { .. }))
}

/// Looks at the variant before it decodes the rest, or deeply nested wrappers would overflow the stack.
#[inline]
fn decode_wrapped<'de, D: Deserializer<'de>>(
    from: D,
    barred: &'static [u32],
    fits: impl Fn(&Operation) -> bool,
) -> Result<Operation, D::Error> {
    struct Inner<F> {
        barred: &'static [u32],
        fits: F,
    }
    struct Peeked<V>(u32, V);

    impl<'de, F: Fn(&Operation) -> bool> de::Visitor<'de> for Inner<F> {
        type Value = Operation;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an operation that its wrapper can hold")
        }

        fn visit_enum<A: de::EnumAccess<'de>>(self, data: A) -> Result<Operation, A::Error> {
            let (variant, fields) = data.variant()?;
            let rest = EnumAccessDeserializer::new(Peeked(variant, fields));
            let decoded = (!self.barred.contains(&variant)).then(|| Operation::deserialize(rest));
            let operation = decoded.transpose()?.filter(&self.fits);
            operation.ok_or_else(|| de::Error::invalid_value(de::Unexpected::Enum, &self))
        }
    }

    impl<'de, V: de::VariantAccess<'de>> de::EnumAccess<'de> for Peeked<V> {
        type Error = V::Error;
        type Variant = V;

        fn variant_seed<S: de::DeserializeSeed<'de>>(
            self,
            seed: S,
        ) -> Result<(S::Value, V), V::Error> {
            Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
        }
    }

    from.deserialize_enum("Operation", &[], Inner { barred, fits })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Admin, HoldId, codec};

    const UETR: &str = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

    #[test]
    fn an_id_is_read_as_people_write_it() {
        for text in [UETR.into(), UETR.to_uppercase(), UETR.replace('-', "")] {
            assert_eq!(text.parse::<PaymentId>().unwrap().to_string(), UETR);
        }
        let misplaced = UETR.replacen("9-", "-9", 1);
        for text in ["", &UETR[1..], &misplaced, &"0".repeat(32), &"é".repeat(16), &"g".repeat(32)]
        {
            assert_eq!(text.parse::<PaymentId>(), Err(InvalidPaymentId), "{text}");
        }
    }

    #[test]
    fn only_an_operation_that_takes_an_id_decodes_under_one() {
        let (id, release) = (UETR.parse().unwrap(), Operation::Release(HoldId(1)));
        let sound = release.clone().with_id(id);
        let bytes = codec::encode(&sound);
        assert_eq!(codec::decode(&bytes), Ok(sound));
        let wrapper = bytes.strip_suffix(&codec::encode(&release)[..]).unwrap();
        assert_eq!((u32::from(wrapper[0]), wrapper.len()), (IDENTIFIED_VARIANT, 21));

        let closing = Operation::Admin(Box::new(Admin::CloseAccount { account: AccountId(1) }));
        let nested = [&wrapper.repeat(1 << 20)[..], &bytes].concat();
        for bytes in [nested, codec::encode(&closing.with_id(id))] {
            assert_eq!(codec::decode::<Operation>(&bytes), Err(codec::Malformed));
        }
    }

    #[test]
    fn a_command_that_can_recur_has_an_id_only_under_rules_5() {
        let freeze = Admin::SetFrozen { account: AccountId(1), frozen: true };
        let named = Operation::Admin(freeze.into()).with_id(UETR.parse().unwrap());
        assert_eq!(named.since(), crate::RulesVersion::V5);
        assert_eq!(codec::decode(&codec::encode(&named)), Ok(named));
    }
}
