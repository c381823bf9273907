//! JSON as programs write it. Many give `null` or an empty text for each field that they have no value for.

use std::{cell::Cell, collections::HashSet, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

/// The most values in one instruction, each of which takes far more memory than its text.
const VALUES_MAX: usize = 256;

/// A value without those fields. It is an error if it has a field twice, since either could be meant.
pub(super) struct Present(pub(super) Result<Value, String>);

impl<'de> Deserialize<'de> for Present {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Pruner(&Cell::new(VALUES_MAX)).deserialize(deserializer)
    }
}

/// It holds how many more values may be read.
#[derive(Clone, Copy)]
struct Pruner<'a>(&'a Cell<usize>);

impl<'de> DeserializeSeed<'de> for Pruner<'_> {
    type Value = Present;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Present, D::Error> {
        let Some(left) = self.0.get().checked_sub(1) else {
            IgnoredAny::deserialize(deserializer)?;
            return Ok(Present(Err(format!("it has over {VALUES_MAX} values"))));
        };
        self.0.set(left);
        deserializer.deserialize_any(self)
    }
}

macro_rules! plain {
    ($($method:ident $type:ty),*) => {
        $(fn $method<E: Error>(self, value: $type) -> Result<Present, E> {
            Ok(Present(Ok(value.into())))
        })*
    };
}

impl<'de> Visitor<'de> for Pruner<'_> {
    type Value = Present;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    plain!(visit_bool bool, visit_i64 i64, visit_u64 u64, visit_f64 f64, visit_str &str);

    fn visit_unit<E: Error>(self) -> Result<Present, E> {
        Ok(Present(Ok(Value::Null)))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Present, A::Error> {
        let mut all = Vec::new();
        while let Some(Present(item)) = items.next_element_seed(self)? {
            match item {
                Ok(item) => all.push(item),
                Err(why) => return IgnoredAny.visit_seq(items).map(|_| Present(Err(why))),
            }
        }
        Ok(Present(Ok(all.into())))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Present, A::Error> {
        let (mut kept, mut names) = (Map::new(), HashSet::new());
        while let Some(name) = fields.next_key::<String>()? {
            let value = fields.next_value_seed(self)?.0;
            let twice = || Err(format!("duplicate field `{name}`"));
            match if names.insert(name.clone()) { value } else { twice() } {
                Err(why) => return IgnoredAny.visit_map(fields).map(|_| Present(Err(why))),
                Ok(value) if is_absent(&value) => {}
                Ok(value) => _ = kept.insert(name, value),
            }
        }
        Ok(Present(Ok(kept.into())))
    }
}

fn is_absent(value: &Value) -> bool {
    value.is_null() || value == "" || value.as_object().is_some_and(Map::is_empty)
}
