//! From JSON to a message, strictly, by way of its protobuf encoding.
//!
//! It is written as the JSON is read, so no tree is built, and reading ends at the first mistake.

use std::{fmt, str::FromStr};

use prost::{
    Name,
    encoding::{WireType, encode_key, encode_varint},
};
use prost_reflect::{FieldDescriptor, Kind};
use serde::de::{
    DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor,
};
use serde_json::Value;

use super::{
    gives_an_id,
    layout::{Field, Layout, Shape},
};

/// JSON that is not the form of the expected message.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error("{}: {complaint}", if path.is_empty() { "the input" } else { path.trim_start_matches('.') })]
pub struct Mismatch {
    path: String,
    complaint: String,
}

/// The message whose JSON form is `value`.
pub fn decode<M: Name + Default>(value: &Value) -> Result<M, Mismatch> {
    read(value)
}

/// Likewise from text, which is several times quicker than [parsing](super::parse) it first.
pub fn decode_text<M: Name + Default>(text: &[u8]) -> Result<M, Mismatch> {
    if let Err(error) = serde_json::from_slice::<IgnoredAny>(text) {
        return Err(Mismatch { path: String::new(), complaint: format!("is not JSON: {error}") });
    }
    read(&mut serde_json::Deserializer::from_slice(text))
}

/// What the text of a URL's parameter stands for in JSON, as the value of `field`.
pub fn parameter(field: &FieldDescriptor, text: String) -> Value {
    match (field.kind(), digits::<u32>(&text)) {
        (Kind::Uint32, Some(number)) => number.into(),
        (Kind::Bool, _) => text.parse::<bool>().map_or_else(|_| text.into(), Value::from),
        _ => text.into(),
    }
}

fn read<'de, M: Name + Default>(from: impl Deserializer<'de>) -> Result<M, Mismatch> {
    let mut writer = Writer::default();
    if from.deserialize_map(Object(Layout::of::<M>(), &mut writer)).is_err() {
        writer.expected("an object");
        return Err(writer.mismatch);
    }
    Ok(M::decode(&writer.encoded[..]).expect("a message matches its own descriptor"))
}

/// Serde's errors only unwind the reading. What they mean is collected here.
#[derive(Default)]
struct Writer {
    encoded: Vec<u8>,
    mismatch: Mismatch,
}

impl Writer {
    fn complain<E: Error>(&mut self, complaint: String) -> E {
        self.mismatch.complaint = complaint;
        E::custom("")
    }

    /// Explains a failure, unless something further in has.
    fn expected(&mut self, what: &str) {
        if self.mismatch.complaint.is_empty() {
            self.mismatch.complaint = format!("must be {what}");
        }
    }

    fn within(&mut self, step: fmt::Arguments<'_>) {
        self.mismatch.path.insert_str(0, &step.to_string());
    }

    fn varint(&mut self, field: &Field, value: u64) {
        encode_key(field.number, WireType::Varint, &mut self.encoded);
        encode_varint(value, &mut self.encoded);
    }

    fn bytes(&mut self, field: &Field, bytes: &[u8]) {
        encode_key(field.number, WireType::LengthDelimited, &mut self.encoded);
        encode_varint(bytes.len() as u64, &mut self.encoded);
        self.encoded.extend_from_slice(bytes);
    }
}

struct Object<'a>(&'a Layout, &'a mut Writer);
/// The name of a field, which is read as its position.
struct Key<'a>(&'a Layout, &'a mut Writer);
struct List<'a>(&'a Field, &'a mut Writer);
struct Single<'a>(&'a Field, &'a mut Writer);

/// The start of a visitor. Nobody sees what serde says that it expected.
macro_rules! gives {
    ($value:ty) => {
        type Value = $value;

        fn expecting(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
            Ok(())
        }
    };
}

impl<'de> Visitor<'de> for Object<'_> {
    gives!(());

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let (Self(layout, writer), mut given) = (self, 0u64);
        while let Some(nth) = entries.next_key_seed(Key(layout, writer))? {
            let field = &layout.0[nth];
            if given & 1 << nth != 0 {
                return Err(writer.complain(format!("`{}` is repeated", field.name)));
            }
            given |= 1 << nth;
            let read = match field.is_list {
                true => entries.next_value_seed(List(field, writer)),
                false => entries.next_value_seed(Single(field, writer)),
            };
            read.inspect_err(|_| writer.within(format_args!(".{}", field.name)))?;
        }
        let fields = || (0..).zip(&layout.0).map(|(nth, field)| (field, given & 1 << nth != 0));
        // Half a number is an error, even beside a payment id.
        let has_only_an_id = || {
            fields().any(|(it, is_given)| is_given && gives_an_id(&it.name))
                && !fields().any(|(it, is_given)| is_given && it.is_replaced_by_id)
        };
        let is_needed = |it: &Field| it.is_required && !(it.is_replaced_by_id && has_only_an_id());
        if let Some((missing, _)) = fields().find(|(it, is_given)| !is_given && is_needed(it)) {
            writer.within(format_args!(".{}", missing.name));
            return Err(writer.complain("is missing".into()));
        }
        let alternatives = || fields().filter(|(field, _)| field.is_alternative);
        if alternatives().next().is_some() && alternatives().filter(|it| it.1).count() != 1 {
            let names = Vec::from_iter(alternatives().map(|(field, _)| &*field.name));
            return Err(writer.complain(format!("needs exactly one of {}", names.join(", "))));
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Key<'_> {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<usize, D::Error> {
        from.deserialize_str(self)
    }
}

impl Visitor<'_> for Key<'_> {
    gives!(usize);

    fn visit_str<E: Error>(self, name: &str) -> Result<usize, E> {
        let Self(Layout(fields), writer) = self;
        fields.iter().position(|field| field.name == name).ok_or_else(|| {
            writer.within(format_args!(".{name:.40}"));
            writer.complain("is not a field here".into())
        })
    }
}

impl<'de> DeserializeSeed<'de> for List<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        let Self(field, writer) = self;
        from.deserialize_seq(List(field, writer)).inspect_err(|_| writer.expected("an array"))
    }
}

impl<'de> Visitor<'de> for List<'_> {
    gives!(());

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let Self(field, writer) = self;
        for nth in 0.. {
            let item = items.next_element_seed(Single(field, writer));
            if item.inspect_err(|_| writer.within(format_args!("[{nth}]")))?.is_none() {
                break;
            }
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Single<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        let Self(field, writer) = self;
        let expected = match field.shape {
            Shape::Bool => "true or false",
            Shape::Uint32 => "a whole number that fits 32 bits",
            Shape::Uint64 | Shape::Sint64 => {
                r#"a string of decimal digits that fits 64 bits, such as "100""#
            }
            Shape::String => "a string",
            Shape::Bytes => "a string of lower-case hex digits",
            Shape::Enum(_) => "one of the documented names",
            Shape::Message(_) => "an object",
        };
        from.deserialize_any(Single(field, writer)).inspect_err(|_| writer.expected(expected))
    }
}

impl Single<'_> {
    fn varint<E: Error>(self, value: Option<u64>) -> Result<(), E> {
        value.map(|value| self.1.varint(self.0, value)).ok_or_else(|| E::custom(""))
    }
}

impl<'de> Visitor<'de> for Single<'_> {
    gives!(());

    fn visit_bool<E: Error>(self, flag: bool) -> Result<(), E> {
        let fits = matches!(self.0.shape, Shape::Bool);
        self.varint(fits.then_some(flag.into()))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<(), E> {
        self.visit_f64(number as f64)
    }

    /// To JSON Schema, 7.0 is an integer too.
    fn visit_f64<E: Error>(self, number: f64) -> Result<(), E> {
        let fits = matches!(self.0.shape, Shape::Uint32) && f64::from(number as u32) == number;
        self.varint(fits.then_some(number as u64))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        let Self(field, writer) = self;
        let varint = match &field.shape {
            Shape::Uint64 => digits(text),
            Shape::Sint64 => digits::<i64>(text).map(|it| (it << 1 ^ it >> 63) as u64),
            Shape::Enum(known) => {
                known[1..].iter().find(|(_, name)| name == text).map(|(number, _)| *number as u64)
            }
            Shape::String => {
                writer.bytes(field, text.as_bytes());
                return Ok(());
            }
            Shape::Bytes => {
                let bytes = hex::decode(text).ok().filter(|bytes| hex::encode(bytes) == text);
                return bytes.map(|it| writer.bytes(field, &it)).ok_or_else(|| E::custom(""));
            }
            Shape::Bool | Shape::Uint32 | Shape::Message(_) => None,
        };
        Self(field, writer).varint(varint)
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<(), A::Error> {
        let Shape::Message(layout) = &self.0.shape else {
            return Err(Error::invalid_type(Unexpected::Map, &self));
        };
        let Self(field, writer) = self;
        let outer = std::mem::take(&mut writer.encoded);
        Object(layout, writer).visit_map(entries)?;
        let inner = std::mem::replace(&mut writer.encoded, outer);
        writer.bytes(field, &inner);
        Ok(())
    }
}

/// The number that is written exactly so: no plus sign, and no leading zero.
fn digits<T: FromStr>(text: &str) -> Option<T> {
    let is_plain = text == "0" || !text.trim_start_matches('-').starts_with(['0', '+']);
    text.parse().ok().filter(|_| is_plain)
}
