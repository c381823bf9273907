//! From a message to JSON.

use prost::Name;
use prost_reflect::{DynamicMessage, Kind, ReflectMessage, Value as Field};
use serde_json::Value;

use super::{descriptor, is_required, short_name};

/// The JSON form of `message`.
pub fn encode<M: Name>(message: &M) -> Value {
    let mut dynamic = DynamicMessage::new(descriptor::<M>());
    dynamic.transcode_from(message).expect("a message matches its own descriptor");
    object(&dynamic)
}

fn object(message: &DynamicMessage) -> Value {
    (message.descriptor().fields())
        .filter(|field| message.has_field(field) || is_required(field))
        .map(|field| (field.name().to_owned(), value(&field.kind(), &message.get_field(&field))))
        .collect()
}

fn value(kind: &Kind, field: &Field) -> Value {
    match field {
        Field::Bool(flag) => (*flag).into(),
        Field::U32(number) => (*number).into(),
        Field::U64(number) => number.to_string().into(),
        Field::I64(number) => number.to_string().into(),
        Field::String(text) => text.as_str().into(),
        Field::Bytes(bytes) => hex::encode(bytes).into(),
        Field::EnumNumber(number) => {
            let known = kind.as_enum().and_then(|of| of.get_value(*number));
            known.map_or_else(|| (*number).into(), |known| short_name(&known).into())
        }
        Field::Message(message) => object(message),
        Field::List(items) => items.iter().map(|item| value(kind, item)).collect(),
        Field::I32(_) | Field::F32(_) | Field::F64(_) | Field::Map(_) => {
            unreachable!("the contract has no {kind:?}")
        }
    }
}
