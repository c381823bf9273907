//! JSON Schemas of the contract's messages, for an OpenAPI 3.1 document. Their descriptions are
//! the contract's comments.

use kestrel_types::{BATCH_REQUESTS_MAX, LINKED_TRANSFERS_MAX, TEXT_BYTES_MAX};
use prost_reflect::{EnumDescriptor, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor};
use serde_json::{Map, Value, json};

use super::{POOL, alternatives, is_replaced_by_id, is_required, short_name};

/// The `components.schemas` of a document, which grows by whatever is referred to.
#[derive(Default)]
pub struct Schemas(Map<String, Value>);

impl From<Schemas> for Value {
    fn from(mut schemas: Schemas) -> Self {
        schemas.0.sort_keys();
        schemas.0.into()
    }
}

impl Schemas {
    /// A reference to the schema of `message`.
    pub fn message(&mut self, message: &MessageDescriptor) -> Value {
        self.define(message.name(), |schemas| {
            let fields = || message.fields();
            let properties = fields().map(|it| (it.name().to_owned(), schemas.field(&it)));
            let name = |field: FieldDescriptor| field.name().to_owned();
            let required =
                fields().filter(|it| is_required(it) && !is_replaced_by_id(it)).map(name);
            let mut schema = json!({
                "type": "object",
                "properties": properties.collect::<Value>(),
                "required": required.collect::<Value>(),
                "additionalProperties": false,
            });
            let numbers = Vec::from_iter(fields().filter(is_replaced_by_id).map(name));
            if !numbers.is_empty() {
                schema["anyOf"] = json!([{ "required": numbers }, { "required": ["payment_id"] }]);
                schema["dependentRequired"] =
                    numbers.iter().map(|it| (it.clone(), json!(numbers))).collect();
                schema["dependentRequired"]["created_s"] = json!(["payment_id"]);
            }
            let alternatives = alternatives(message);
            if !alternatives.is_empty() {
                let each = alternatives.iter().map(|field| json!({ "required": [field.name()] }));
                schema["oneOf"] = each.collect();
            }
            described(schema, comment(&message.parent_file(), message.path()))
        })
    }

    /// The schema of one field.
    pub fn field(&mut self, field: &FieldDescriptor) -> Value {
        let mut schema = self.kind(&field.kind());
        if field.is_list() {
            schema = json!({ "type": "array", "items": schema });
        }
        for (keyword, bound) in bounds(field) {
            schema[keyword] = bound;
        }
        described(schema, comment(&field.parent_file(), field.path()))
    }

    fn kind(&mut self, kind: &Kind) -> Value {
        let wide = |format, pattern| {
            let description = "A 64-bit integer in decimal, as a string so that it survives \
                               JavaScript.";
            json!({
                "type": "string", "format": format, "pattern": pattern,
                "description": description, "examples": ["1"],
            })
        };
        match kind {
            Kind::Message(message) => self.message(message),
            Kind::Enum(of) => self.define(of.name(), |_| names(of)),
            Kind::Bool => json!({ "type": "boolean" }),
            Kind::Uint32 => json!({ "type": "integer", "minimum": 0, "maximum": u32::MAX }),
            Kind::Uint64 => self.define("Uint64", |_| wide("uint64", unsigned_pattern())),
            Kind::Sint64 => self.define("Int64", |_| wide("int64", "^-?[0-9]{1,19}$".into())),
            Kind::String => json!({ "type": "string" }),
            Kind::Bytes => json!({ "type": "string", "pattern": "^([0-9a-f]{2})*$" }),
            _ => unreachable!("the contract has no {kind:?}"),
        }
    }

    /// A reference to the schema of this name, which `make` gives if it is new.
    pub fn define(&mut self, name: &str, make: impl FnOnce(&mut Self) -> Value) -> Value {
        if !self.0.contains_key(name) {
            let schema = make(self);
            self.0.insert(name.to_owned(), schema);
        }
        json!({ "$ref": format!("#/components/schemas/{name}") })
    }
}

/// The comment on the call of this name, in whichever service has it.
pub fn call_description(name: &str) -> Option<String> {
    let call = POOL.services().find_map(|it| it.methods().find(|call| call.name() == name))?;
    comment(&call.parent_file(), call.path())
}

/// The bounds that the conversions to `kestrel_types` enforce.
fn bounds(field: &FieldDescriptor) -> Vec<(&'static str, Value)> {
    match (field.parent_message().name(), field.name()) {
        (_, "reference" | "name") => vec![("maxLength", TEXT_BYTES_MAX.into())],
        (_, "currency") => vec![("pattern", "^[A-Z]{3}$".into())],
        (_, "payment_id") => vec![("format", "uuid".into())],
        (_, "hash") => vec![("pattern", "^[0-9a-f]{64}$".into())],
        (_, "requests") => vec![("minItems", 1.into()), ("maxItems", BATCH_REQUESTS_MAX.into())],
        ("Linked", "transfers") => vec![("maxItems", LINKED_TRANSFERS_MAX.into())],
        _ => Vec::new(),
    }
}

fn names(of: &EnumDescriptor) -> Value {
    let mut description = comment(&of.parent_file(), of.path()).unwrap_or_default() + "\n";
    for value in of.values().skip(1) {
        let meaning = comment(&of.parent_file(), value.path()).map(|it| format!(": {it}"));
        description += &format!("\n- `{}`{}", short_name(&value), meaning.unwrap_or_default());
    }
    let names: Value = of.values().skip(1).map(|value| short_name(&value)).collect();
    json!({ "type": "string", "enum": names, "description": description })
}

/// Matches exactly the decimal forms of 0 to `u64::MAX`: every shorter number, and for each digit
/// of the maximum, the numbers that first fall below it there.
fn unsigned_pattern() -> String {
    let max = u64::MAX.to_string();
    let mut forms = vec!["0".to_owned(), format!("[1-9][0-9]{{0,{}}}", max.len() - 2)];
    for (nth, digit) in max.bytes().enumerate().skip(1).filter(|(_, digit)| *digit > b'0') {
        let (below, rest) = (char::from(digit - 1), max.len() - nth - 1);
        forms.push(format!("{}[0-{below}][0-9]{{{rest}}}", &max[..nth]));
    }
    format!("^({}|{max})$", forms.join("|"))
}

fn comment(file: &FileDescriptor, path: &[i32]) -> Option<String> {
    let locations = &file.file_descriptor_proto().source_code_info.as_ref()?.location;
    let text =
        locations.iter().find(|location| location.path == path)?.leading_comments.as_ref()?;
    let paragraphs =
        text.split("\n\n").map(|it| it.split_whitespace().collect::<Vec<_>>().join(" "));
    Some(paragraphs.collect::<Vec<_>>().join("\n\n"))
}

fn described(mut schema: Value, description: Option<String>) -> Value {
    if let Some(description) = description {
        schema["description"] = description.into();
    }
    schema
}
