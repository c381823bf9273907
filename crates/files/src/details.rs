//! The form in which a payment's details hold an ISO 20022 transaction. `docs/files-parties.md` specifies it.
//!
//! **The bytes must never change** for a given message, or its retry by a later release would be a conflict. So they
//! follow from its elements alone, and from no schema.

use kestrel_types::Details;
use serde::Deserialize;
use serde_json::{Map, Value};

/// The elements within one, by their names.
pub(crate) type Elements = Map<String, Value>;

/// The member that gives the form's version. It sorts first.
pub(crate) const MARK: &str = "$iso20022";
pub(crate) const VERSION: u64 = 1;
/// A transaction's details are gathered only up to this length, at which they cannot be sent.
pub(crate) const GATHERED_BYTES_MAX: usize = 2 * kestrel_types::DETAILS_BYTES_MAX;
/// What a sender may change when it sends a transaction again.
const ENVELOPE: [&str; 5] = ["MsgId", "PmtInfId", "PmtId", "InitgPty", "AccptncDtTm"];

/// Canonical JSON (RFC 8785).
pub(crate) fn encode(mut elements: Elements) -> Vec<u8> {
    elements.insert(MARK.into(), VERSION.into());
    let mut all = Value::Object(elements);
    all.sort_all_objects();
    serde_json::to_vec(&all).expect("its keys are texts")
}

/// The elements, if the details have this form. Any payer can write them, so they may be of any shape.
pub(crate) fn decode(details: &[u8]) -> Option<Elements> {
    let mut elements: Elements = serde_json::from_slice(details).ok()?;
    (elements.remove(MARK)? == VERSION).then_some(elements)
}

/// The elements that name a transaction. They are read in a fraction of the time that all take.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Ids {
    #[serde(rename = "$iso20022")]
    version: u64,
    #[serde(rename = "MsgId")]
    pub(crate) message: Value,
    #[serde(rename = "PmtId")]
    pub(crate) payment: Value,
    #[serde(rename = "RtrId")]
    pub(crate) of_return: Value,
}

impl Ids {
    /// None of them, unless the details have this form.
    pub(crate) fn of(details: Option<&Details>) -> Self {
        let ids = details.and_then(|it| serde_json::from_slice::<Self>(it).ok());
        ids.filter(|it| it.version == VERSION).unwrap_or_default()
    }
}

/// Whether two payments' details are of one transaction, perhaps in two messages.
pub(crate) fn is_same(one: &[u8], other: &[u8]) -> bool {
    let content = |details| {
        let mut elements = decode(details)?;
        elements.retain(|name, _| !ENVELOPE.contains(&name.as_str()));
        Some(elements)
    };
    one == other || content(one).is_some_and(|it| Some(it) == content(other))
}
