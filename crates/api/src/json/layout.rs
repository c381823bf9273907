//! The contract's descriptors, digested once into what reading and writing JSON must know.
//!
//! Asking a descriptor for each field of each transfer took longer than settling the transfer.

use std::{
    collections::HashMap,
    sync::{LazyLock, OnceLock},
};

use prost::Name;
use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor};

use super::{POOL, alternatives, descriptor, is_replaced_by_id, is_required, short_name};

/// By the message's full name. Each is made on first use, since some messages have no JSON form.
static LAYOUTS: LazyLock<HashMap<String, OnceLock<Layout>>> = LazyLock::new(|| {
    POOL.all_messages().map(|message| (message.full_name().into(), OnceLock::new())).collect()
});

/// A message's fields, by rising number.
pub(super) struct Layout(pub(super) Vec<Field>);

pub(super) struct Field {
    pub(super) name: String,
    pub(super) number: u32,
    pub(super) shape: Shape,
    pub(super) is_list: bool,
    pub(super) is_required: bool,
    pub(super) is_replaced_by_id: bool,
    /// Whether it is one of those of which the message holds exactly one.
    pub(super) is_alternative: bool,
}

pub(super) enum Shape {
    Bool,
    Uint32,
    Uint64,
    Sint64,
    String,
    Bytes,
    /// Each value's number and name. The first is the unspecified one.
    Enum(Vec<(i32, String)>),
    /// No message of the contract holds itself.
    Message(Layout),
}

impl Layout {
    pub(super) fn of<M: Name>() -> &'static Self {
        LAYOUTS[&M::full_name()].get_or_init(|| Self::new(&descriptor::<M>()))
    }

    fn new(message: &MessageDescriptor) -> Self {
        let field = |field: FieldDescriptor| Field {
            name: field.name().into(),
            number: field.number(),
            shape: Shape::new(field.kind()),
            is_list: field.is_list(),
            is_required: is_required(&field),
            is_replaced_by_id: is_replaced_by_id(&field),
            is_alternative: alternatives(message).contains(&field),
        };
        assert!(message.fields().len() <= u64::BITS as usize, "a set of fields is one word");
        Self(message.fields().map(field).collect())
    }
}

impl Shape {
    fn new(kind: Kind) -> Self {
        match kind {
            Kind::Bool => Self::Bool,
            Kind::Uint32 => Self::Uint32,
            Kind::Uint64 => Self::Uint64,
            Kind::Sint64 => Self::Sint64,
            Kind::String => Self::String,
            Kind::Bytes => Self::Bytes,
            Kind::Enum(of) => {
                Self::Enum(of.values().map(|value| (value.number(), short_name(&value))).collect())
            }
            Kind::Message(of) => Self::Message(Layout::new(&of)),
            _ => unreachable!("the contract has no {kind:?}"),
        }
    }
}
