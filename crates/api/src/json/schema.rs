//! JSON Schemas of the contract's messages, for an OpenAPI 3.1 document. Their descriptions are
//! the contract's comments.
//!
//! Members generate clients from these schemas, so each form here is one that the standard generators
//! get right at their default settings. `check/generated` tries them.

use std::collections::BTreeSet;

use kestrel_types::{BATCH_REQUESTS_MAX, DETAILS_BYTES_MAX, LINKED_TRANSFERS_MAX, TEXT_BYTES_MAX};
use prost_reflect::{EnumDescriptor, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor};
use serde_json::{Map, Value, json};

use super::{POOL, alternatives, gives_an_id, is_replaced_by_id, is_required, short_name};

/// Which way a message goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// To a replica, which rejects any field or value that it does not know.
    Input,
    /// To a client, which must tolerate the fields and values that a later release adds.
    Output,
}

/// The `components.schemas` of a document, which grows by whatever is referred to.
pub struct Schemas {
    defined: Map<String, Value>,
    /// The names that the schemas of request bodies have taken.
    inputs: BTreeSet<String>,
}

impl From<Schemas> for Value {
    fn from(mut schemas: Schemas) -> Self {
        schemas.defined.sort_keys();
        schemas.defined.into()
    }
}

impl Schemas {
    /// Begins with the schemas of all the messages that a request's body may be.
    pub fn new<'a>(bodies: impl IntoIterator<Item = &'a MessageDescriptor>) -> Self {
        let mut schemas = Self { defined: Map::new(), inputs: BTreeSet::new() };
        for body in bodies {
            schemas.message(body, Direction::Input);
        }
        schemas.inputs = schemas.defined.keys().cloned().collect();
        schemas
    }

    /// A reference to the schema of `message`.
    pub fn message(&mut self, message: &MessageDescriptor, direction: Direction) -> Value {
        self.define(&self.name(message.name(), direction), |schemas| {
            let fields = || message.fields();
            let properties = fields().map(|it| (name(&it), schemas.field(&it, direction)));
            let required = fields().filter(is_required);
            let required =
                required.filter(|it| direction == Direction::Output || !is_replaced_by_id(it));
            let mut schema = json!({
                "type": "object",
                "properties": properties.collect::<Value>(),
                "required": required.map(|it| name(&it)).collect::<Value>(),
                // OpenAPI Generator takes an absent keyword for `false`.
                "additionalProperties": direction == Direction::Output,
            });
            let alternatives = Vec::from_iter(alternatives(message).iter().map(name));
            if direction == Direction::Input {
                constrain(&mut schema, message, &alternatives);
            } else if !alternatives.is_empty() {
                schema["x-extensible-one-of"] = alternatives.into();
            }
            // oapi-codegen needs the name `GetAccountResponse` for its own wrapper of the answer.
            if let Some(call) = message.name().strip_suffix("Response") {
                schema["x-go-name"] = format!("{call}Result").into();
            }
            described(schema, comment(&message.parent_file(), message.path()))
        })
    }

    /// The schema of one field.
    pub fn field(&mut self, field: &FieldDescriptor, direction: Direction) -> Value {
        let mut schema = self.kind(&field.kind(), direction);
        if field.is_list() {
            schema = json!({ "type": "array", "items": schema });
        }
        for (keyword, bound) in bounds(field) {
            schema[keyword] = bound;
        }
        described(schema, comment(&field.parent_file(), field.path()))
    }

    fn kind(&mut self, kind: &Kind, direction: Direction) -> Value {
        let wide = |format, pattern| {
            let description = "A 64-bit integer in decimal, as a string so that it survives \
                               JavaScript.";
            json!({
                "type": "string", "format": format, "pattern": pattern,
                "description": description, "examples": ["1"],
            })
        };
        match kind {
            Kind::Message(message) => self.message(message, direction),
            Kind::Enum(of) => {
                self.define(&self.name(of.name(), direction), |_| names(of, direction))
            }
            Kind::Bool => json!({ "type": "boolean" }),
            // Without the format, generators choose a signed type of 32 bits.
            Kind::Uint32 => {
                json!({ "type": "integer", "format": "int64", "minimum": 0, "maximum": u32::MAX })
            }
            Kind::Uint64 => self.define("Uint64", |_| wide("uint64", unsigned_pattern())),
            Kind::Sint64 => self.define("Int64", |_| wide("int64", "^-?[0-9]{1,19}$".into())),
            Kind::String => json!({ "type": "string" }),
            Kind::Bytes => json!({ "type": "string", "pattern": "^([0-9a-f]{2})*$" }),
            _ => unreachable!("the contract has no {kind:?}"),
        }
    }

    /// A type that goes both ways has two schemas, such as `Transfer` and `RecordedTransfer`.
    fn name(&self, of: &str, direction: Direction) -> String {
        match direction {
            Direction::Output if self.inputs.contains(of) => format!("Recorded{of}"),
            _ => of.to_owned(),
        }
    }

    /// A reference to the schema of this name, which `make` gives if it is new.
    pub fn define(&mut self, name: &str, make: impl FnOnce(&mut Self) -> Value) -> Value {
        if !self.defined.contains_key(name) {
            let schema = make(self);
            self.defined.insert(name.to_owned(), schema);
        }
        json!({ "$ref": format!("#/components/schemas/{name}") })
    }
}

fn name(field: &FieldDescriptor) -> String {
    field.name().to_owned()
}

/// Adds the rules about which of an input's fields go together.
fn constrain(schema: &mut Value, message: &MessageDescriptor, alternatives: &[String]) {
    let mut rules = Map::new();
    let numbers = Vec::from_iter(message.fields().filter(is_replaced_by_id).map(|it| name(&it)));
    if !numbers.is_empty() {
        let ids = message.fields().map(|it| name(&it)).filter(|it| gives_an_id(it));
        let each = [numbers.clone()].into_iter().chain(ids.map(|it| vec![it]));
        rules.insert("anyOf".into(), each.map(|it| json!({ "required": it })).collect());
        schema["dependentRequired"] =
            numbers.iter().map(|it| (it.clone(), json!(numbers))).collect();
        schema["dependentRequired"]["created_s"] = json!(["payment_id"]);
    }
    if alternatives.len() == message.fields().len() {
        (schema["minProperties"], schema["maxProperties"]) = (1.into(), 1.into());
    } else if !alternatives.is_empty() {
        let each = alternatives.iter().map(|it| json!({ "required": [it] }));
        rules.insert("oneOf".into(), each.collect());
    }
    // Generators take a bare `oneOf` or `anyOf` for a union of types, and make code that fails. So the
    // rules stand behind a condition that always holds. OpenAPI Generator passes over that in a body or
    // in a list's items, but would give a field of such a schema no type.
    if !rules.is_empty() {
        schema["if"] = json!({ "type": "object" });
        schema["then"] = rules.into();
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
        (_, "details") => vec![("maxLength", (2 * DETAILS_BYTES_MAX).into())],
        (_, "bic") => vec![("pattern", "^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$".into())],
        (_, "currency") => vec![("pattern", "^[A-Z]{3}$".into())],
        (_, "payment_id") => vec![("format", "uuid".into())],
        (_, "hash") => vec![("pattern", "^[0-9a-f]{64}$".into())],
        ("SubmitBatchRequest", "requests") => {
            vec![("minItems", 1.into()), ("maxItems", BATCH_REQUESTS_MAX.into())]
        }
        ("Linked", "transfers") => vec![("maxItems", LINKED_TRANSFERS_MAX.into())],
        _ => Vec::new(),
    }
}

fn names(of: &EnumDescriptor, direction: Direction) -> Value {
    let mut description = comment(&of.parent_file(), of.path()).unwrap_or_default() + "\n";
    for value in of.values().skip(1) {
        let meaning = comment(&of.parent_file(), value.path()).map(|it| format!(": {it}"));
        description += &format!("\n- `{}`{}", short_name(&value), meaning.unwrap_or_default());
    }
    let names: Value = of.values().skip(1).map(|value| short_name(&value)).collect();
    if direction == Direction::Input {
        return json!({ "type": "string", "enum": names, "description": description });
    }
    // A generated `enum` throws at a value that it does not know.
    description += "\n\nA later release may add values.";
    json!({ "type": "string", "x-extensible-enum": names, "description": description })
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
