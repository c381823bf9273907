//! From a message to JSON, by way of its protobuf encoding.

use prost::{
    Name,
    encoding::{WireType, decode_key, decode_varint},
};
use serde::{Serialize, Serializer, ser::SerializeMap};
use serde_json::Value;

use super::layout::{Layout, Shape};

const SOUND: &str = "a message matches its own descriptor";

/// The JSON form of `message`.
pub fn encode<M: Name>(message: &M) -> Value {
    serde_json::to_value(Object(Layout::of::<M>(), &message.encode_to_vec())).expect(SOUND)
}

/// Likewise as text, which is several times quicker.
pub fn encode_text<M: Name>(message: &M) -> Vec<u8> {
    serde_json::to_vec(&Object(Layout::of::<M>(), &message.encode_to_vec())).expect(SOUND)
}

/// One value as protobuf encodes it: a varint, or the bytes after a length. The default is every type's zero.
#[derive(Clone, Copy, Default)]
struct Wire<'a> {
    varint: u64,
    bytes: &'a [u8],
}

/// The values of an encoded message, each with its field's number.
fn values(mut rest: &[u8]) -> impl Iterator<Item = (u32, Wire<'_>)> {
    std::iter::from_fn(move || {
        let (number, kind) = (!rest.is_empty()).then(|| decode_key(&mut rest).expect(SOUND))?;
        let varint = decode_varint(&mut rest).expect(SOUND);
        let length = if kind == WireType::LengthDelimited { varint as usize } else { 0 };
        Some((number, Wire { varint, bytes: rest.split_off(..length).expect(SOUND) }))
    })
}

struct Object<'a>(&'a Layout, &'a [u8]);
struct List<'a>(&'a Shape, &'a [(u32, Wire<'a>)]);
struct Single<'a>(&'a Shape, Wire<'a>);

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self(Layout(fields), encoded) = *self;
        let mut all = Vec::with_capacity(fields.len());
        all.extend(values(encoded));
        all.sort_by_key(|(number, _)| *number);
        let (mut object, mut rest) = (to.serialize_map(None)?, &all[..]);
        for field in fields {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|(it, _)| *it == field.number));
            if own.is_empty() && !field.is_required {
                continue;
            } else if field.is_list {
                object.serialize_entry(&field.name, &List(&field.shape, own))?;
            } else {
                let wire = own.first().map(|(_, wire)| *wire).unwrap_or_default();
                object.serialize_entry(&field.name, &Single(&field.shape, wire))?;
            }
        }
        object.end()
    }
}

impl Serialize for List<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self(shape, items) = *self;
        if matches!(shape, Shape::String | Shape::Bytes | Shape::Message(_)) {
            return to.collect_seq(items.iter().map(|(_, wire)| Single(shape, *wire)));
        }
        let mut packed = items.first().map_or(&[][..], |(_, wire)| wire.bytes);
        let varints = std::iter::from_fn(|| decode_varint(&mut packed).ok());
        to.collect_seq(varints.map(|varint| Single(shape, Wire { varint, bytes: &[] })))
    }
}

impl Serialize for Single<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self(shape, Wire { varint, bytes }) = *self;
        match shape {
            Shape::Bool => to.serialize_bool(varint != 0),
            Shape::Uint32 => to.serialize_u64(varint),
            Shape::Uint64 => to.collect_str(&varint),
            Shape::Sint64 => to.collect_str(&((varint >> 1) as i64 ^ -((varint & 1) as i64))),
            Shape::String => to.serialize_str(str::from_utf8(bytes).expect(SOUND)),
            Shape::Bytes => to.serialize_str(&hex::encode(bytes)),
            Shape::Enum(known) => match known.iter().find(|(number, _)| *number == varint as i32) {
                Some((_, name)) => to.serialize_str(name),
                None => to.serialize_i32(varint as i32),
            },
            Shape::Message(layout) => Object(layout, bytes).serialize(to),
        }
    }
}
