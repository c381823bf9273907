//! From JSON to a message, strictly.

use std::{fmt, str::FromStr};

use prost::Name;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, Value as Field};
use serde_json::Value;

use super::{alternatives, descriptor, is_required, short_name};

/// JSON that is not the form of the expected message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {complaint}", if path.is_empty() { "the input" } else { path.trim_start_matches('.') })]
pub struct Mismatch {
    path: String,
    complaint: String,
}

impl Mismatch {
    fn new(complaint: impl Into<String>) -> Self {
        Self { path: String::new(), complaint: complaint.into() }
    }

    fn within(self, step: fmt::Arguments<'_>) -> Self {
        Self { path: format!("{step}{}", self.path), ..self }
    }
}

/// The message whose JSON form is `value`.
pub fn decode<M: Name + Default>(value: &Value) -> Result<M, Mismatch> {
    let message = object(descriptor::<M>(), value)?;
    Ok(message.transcode_to().expect("a message matches its own descriptor"))
}

/// What the text of a URL's parameter stands for in JSON, as the value of `field`.
pub fn parameter(field: &FieldDescriptor, text: String) -> Value {
    match (field.kind(), digits::<u32>(&text)) {
        (Kind::Uint32, Some(number)) => number.into(),
        _ => text.into(),
    }
}

fn object(of: MessageDescriptor, value: &Value) -> Result<DynamicMessage, Mismatch> {
    let entries = value.as_object().ok_or_else(|| Mismatch::new("must be an object"))?;
    let mut message = DynamicMessage::new(of.clone());
    for (name, value) in entries {
        let within = |mismatch: Mismatch| mismatch.within(format_args!(".{name:.40}"));
        let unknown = || within(Mismatch::new("is not a field here"));
        let field = of.get_field_by_name(name).ok_or_else(unknown)?;
        let read = if field.is_list() { list } else { single };
        message.set_field(&field, read(&field.kind(), value).map_err(within)?);
    }
    let is_given = |field: &FieldDescriptor| entries.contains_key(field.name());
    if let Some(missing) = of.fields().find(|field| !is_given(field) && is_required(field)) {
        return Err(Mismatch::new("is missing").within(format_args!(".{}", missing.name())));
    }
    let alternatives = alternatives(&of);
    if !alternatives.is_empty() && alternatives.iter().filter(|it| is_given(it)).count() != 1 {
        let names: Vec<_> = alternatives.iter().map(FieldDescriptor::name).collect();
        return Err(Mismatch::new(format!("needs exactly one of {}", names.join(", "))));
    }
    Ok(message)
}

fn list(kind: &Kind, value: &Value) -> Result<Field, Mismatch> {
    let items = value.as_array().ok_or_else(|| Mismatch::new("must be an array"))?;
    let item = |(nth, item)| single(kind, item).map_err(|it| it.within(format_args!("[{nth}]")));
    items.iter().enumerate().map(item).collect::<Result<_, _>>().map(Field::List)
}

fn single(kind: &Kind, value: &Value) -> Result<Field, Mismatch> {
    const WIDE: &str = r#"a string of decimal digits that fits 64 bits, such as "100""#;
    let text = value.as_str();
    let (field, expected) = match kind {
        Kind::Message(of) => return object(of.clone(), value).map(Field::Message),
        Kind::Bool => (value.as_bool().map(Field::Bool), "true or false"),
        Kind::Uint32 => {
            // To JSON Schema, 7.0 is an integer too.
            let number = value.as_f64().filter(|number| f64::from(*number as u32) == *number);
            (number.map(|number| Field::U32(number as u32)), "a whole number that fits 32 bits")
        }
        Kind::Uint64 => (text.and_then(digits).map(Field::U64), WIDE),
        Kind::Sint64 => (text.and_then(digits).map(Field::I64), WIDE),
        Kind::String => (text.map(|text| Field::String(text.into())), "a string"),
        Kind::Bytes => {
            let bytes = text.and_then(|it| hex::decode(it).ok().filter(|b| hex::encode(b) == it));
            (bytes.map(|bytes| Field::Bytes(bytes.into())), "a string of lower-case hex digits")
        }
        Kind::Enum(of) => {
            let known = of.values().skip(1).find(|known| Some(&*short_name(known)) == text);
            (known.map(|known| Field::EnumNumber(known.number())), "one of the documented names")
        }
        _ => unreachable!("the contract has no {kind:?}"),
    };
    field.ok_or_else(|| Mismatch::new(format!("must be {expected}")))
}

/// The number that is written exactly so: no plus sign, and no leading zero.
fn digits<T: FromStr + ToString>(text: &str) -> Option<T> {
    text.parse().ok().filter(|number: &T| number.to_string() == text)
}
