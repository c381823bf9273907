//! The contract's messages as JSON, and the schemas that say so.
//!
//! Both are driven by the descriptors of `proto/`, so the HTTP API cannot drift from gRPC, nor its
//! document from either. The form is protobuf's own JSON mapping, made strict and easier to read:
//!
//! | In the contract | In JSON |
//! |---|---|
//! | a field's name | the same, in snake case |
//! | a 64-bit number | a string of decimal digits, which survives JavaScript |
//! | bytes | lower-case hex |
//! | `REFUSAL_INSUFFICIENT_FUNDS` | `"insufficient_funds"` |
//! | a `oneof` | exactly one of its fields |
//!
//! A field that is unknown, missing or repeated is an error. Protobuf would read a misspelt `amount`
//! as zero, and the ledger would spend a sequence number on refusing it.

mod decode;
mod encode;
mod layout;
mod parse;
pub mod schema;

use std::sync::LazyLock;

pub use decode::{Mismatch, decode, decode_text, parameter};
pub use encode::{encode, encode_text};
pub use parse::parse;
use prost::Name;
use prost_reflect::{DescriptorPool, EnumValueDescriptor};
pub use prost_reflect::{FieldDescriptor, MessageDescriptor};

static POOL: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(crate::DESCRIPTORS).expect("the descriptors were compiled with the code")
});

/// Describes a message of the contract.
pub fn descriptor<M: Name>() -> MessageDescriptor {
    POOL.get_message_by_name(&M::full_name()).expect("a message of the contract")
}

/// Whether JSON must have the field. Any other is left out when it is unset or empty.
pub fn is_required(field: &FieldDescriptor) -> bool {
    let may_be_empty = matches!(
        (field.parent_message().name(), field.name()),
        (_, "reference" | "refusal" | "iso20022")
            | ("PeerStatus", "standing")
            | ("FeedPage", "events" | "notices" | "closes")
            | ("FindPaymentsResponse", "notices")
            | ("GetStatementRequest", "limit")
    );
    // Protobuf models `optional` as a `oneof` of one field.
    field.containing_oneof().is_none() && !may_be_empty
}

/// Whether a required field may be left out of a request that has a `payment_id`, or answers an offer.
fn is_replaced_by_id(field: &FieldDescriptor) -> bool {
    matches!(
        (field.parent_message().name(), field.name()),
        ("Request" | "SubmitTransferRequest", "client" | "seq")
    )
}

/// Whether a request that has the field of this name is named by a payment id, its own or an offer's.
fn gives_an_id(field: &str) -> bool {
    matches!(field, "payment_id" | "accept" | "reject")
}

/// The fields of which a message holds exactly one.
fn alternatives(message: &MessageDescriptor) -> Vec<FieldDescriptor> {
    let oneof = message.oneofs().find(|oneof| !oneof.is_synthetic());
    oneof.map_or_else(Vec::new, |oneof| oneof.fields().collect())
}

/// An enum's value without the prefix that they all share.
fn short_name(value: &EnumValueDescriptor) -> String {
    let zero = value.parent_enum().default_value();
    value.name()[zero.name().len() - "UNSPECIFIED".len()..].to_lowercase()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::pb;

    #[test]
    fn the_form_is_pinned() {
        let answer = pb::Answer {
            verdict: pb::Verdict::Refused.into(),
            refusal: pb::Refusal::InsufficientFunds.into(),
            height: u64::MAX,
            index: 0,
            iso20022: "AM04".into(),
        };
        let text = json!({
            "verdict": "refused", "refusal": "insufficient_funds",
            "height": "18446744073709551615", "index": 0, "iso20022": "AM04",
        });
        assert_eq!((encode(&answer), decode(&text)), (text, Ok(answer)));

        let path = pb::Path { index: 3, siblings: vec![vec![0xab, 1]] };
        let text = json!({ "index": 3, "siblings": ["ab01"] });
        assert_eq!((encode(&path), decode(&text)), (text, Ok(path)));
    }

    #[test]
    fn text_has_the_same_form_with_lists_signs_and_extremes() {
        let balances = vec![0, -1, i64::MIN, i64::MAX];
        let page =
            pb::ListBalancesResponse { accounts: vec![], balances, next: Some(0), height: 0 };
        let text = r#"{"accounts":[],"balances":["0","-1","-9223372036854775808","9223372036854775807"],"next":"0","height":"0"}"#;
        assert_eq!(str::from_utf8(&encode_text(&page)), Ok(text));
        assert_eq!(decode_text(text.as_bytes()), Ok(page));
        for (good, bad) in [("-1", "-01"), ("-1", "-0"), (r#""0""#, r#""00""#), ("}", "}{}")] {
            let text = text.replace(good, bad);
            assert!(decode_text::<pb::ListBalancesResponse>(text.as_bytes()).is_err(), "{text}");
        }
    }

    #[test]
    fn a_zero_is_told_from_an_absence() {
        for cap in [None, Some(0)] {
            let set = pb::SetDebitCap { member: 0, currency: "EUR".into(), cap };
            assert_eq!(encode(&set).get("cap").is_some(), cap.is_some());
            assert_eq!(decode(&encode(&set)), Ok(set));
        }
    }

    #[test]
    fn a_narrow_number_may_be_written_with_a_point_but_must_be_whole_and_fit() {
        let index = |index| {
            decode::<pb::Path>(&json!({ "index": index, "siblings": [] })).ok().map(|it| it.index)
        };
        let found = [7.0, 4_294_967_295.0, 7.5, -1.0, 4_294_967_296.0].map(index);
        assert_eq!(found, [Some(7), Some(u32::MAX), None, None, None]);
    }

    #[test]
    fn a_mismatch_names_its_field() {
        let paying = |amount| json!({ "from": "1", "to": "2", "amount": amount });
        let (good, release) = (paying(json!("3")), json!({ "id": "1" }));
        for (request, error) in [
            (json!({ "transfer": good }), "seq: is missing"),
            (json!({ "seq": "1" }), "requests[0]: needs exactly one of transfer, linked"),
            (json!({ "seq": "1", "transfer": good, "release": release }), "exactly one of"),
            (json!({ "seq": "1", "transfer": good, "memo": "" }), "memo: is not a field"),
            (json!({ "seq": "1", "transfer": paying(json!(3)) }), "transfer.amount: must be"),
            (json!({ "seq": "1", "transfer": paying(json!("+3")) }), "transfer.amount: must be"),
            (json!({ "seq": "1", "transfer": paying(json!("-3")) }), "transfer.amount: must be"),
            (json!({ "seq": "18446744073709551616", "transfer": good }), "seq: must be"),
        ] {
            let batch = json!({ "client": "1", "requests": [request] });
            let found = decode::<pb::SubmitBatchRequest>(&batch).unwrap_err().to_string();
            assert!(found.contains(error), "{found}");
        }
    }
}
