//! The OpenAPI 3.1 document, made from the table of endpoints and the contract's comments.

use axum::http::Method;
use kestrel_api::json::schema::{Direction, Schemas, call_description};
use serde_json::{Value, json};

use super::{Endpoint, Rejection, csv, input::Parameter, problem};

const DESCRIPTION: &str = "Kestrel's API over HTTP. Each operation means the same as the gRPC call \
    of its name, and every replica serves them all from final state only. A member debits and reads \
    only what is its own.\n\n\
    A transfer that breaks a rule of the ledger is *refused*. That is a final answer with a place in \
    the log, and comes with status 200. Any other status is a failure of the call. After 429 or 503 \
    the outcome is unknown: send the same again, under the same client and sequence number, here \
    or to another replica.\n\n\
    A later release may add fields to any answer, and values to any `x-extensible-enum`. A request \
    may have only the fields that are listed.";

/// Each status of failure, and whether only a POST can end so.
const FAILURES: &[(&str, bool, &str)] = &[
    ("400", false, "`invalid`: the input does not have the documented form."),
    ("401", false, "`unauthenticated`: the key is missing, malformed, unknown or revoked."),
    ("403", false, "`forbidden`: only the operator may do this."),
    ("404", false, "`not_found`: there is no such thing, or it is another member's."),
    (
        "409",
        false,
        "`conflict`: the sequence number was used for a different operation. `retired`: the client is \
         retired. `recovered`: the timeline has ended. `forked`: the ledger lacks the token's block.",
    ),
    ("410", false, "`too_old`: that part of the history is past retention."),
    ("413", true, "`invalid`: the body is too long."),
    (
        "422",
        false,
        "`invalid`: a text is over 64 bytes in UTF-8, a height has not been reached, or details need newer rules.",
    ),
    ("429", false, "`overloaded`: send the same again after the wait."),
    ("503", false, "This replica cannot answer now: send the same again, here or to another."),
];

pub(super) fn document(endpoints: &[Endpoint]) -> Value {
    let bodies = endpoints.iter().filter(|it| it.method == Method::POST).map(|it| &it.input);
    let (mut schemas, mut paths, mut failures) = (Schemas::new(bodies), json!({}), json!({}));
    for endpoint in endpoints {
        let method = endpoint.method.as_str().to_lowercase();
        paths[endpoint.path][method] = operation(endpoint, &mut schemas);
    }
    for &(status, _, description) in FAILURES {
        let content = json!({ problem::MEDIA_TYPE: { "schema": Rejection::schema(&mut schemas) } });
        failures[status] = json!({ "description": description, "content": content });
    }
    for status in ["429", "503"] {
        failures[status]["headers"]["Retry-After"] = json!({
            "description": "In whole seconds. The body's `retry_after_ms` is finer.",
            "required": true,
            "schema": { "type": "integer", "minimum": 1 },
        });
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Kestrel",
            "version": env!("CARGO_PKG_VERSION"),
            "description": DESCRIPTION,
            "license": { "name": "Apache 2.0", "identifier": env!("CARGO_PKG_LICENSE") },
        },
        "security": [{ "memberKey": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": { "memberKey": { "type": "http", "scheme": "bearer" } },
            "responses": failures,
            "schemas": Value::from(schemas),
        },
    })
}

fn operation(endpoint: &Endpoint, schemas: &mut Schemas) -> Value {
    let is_post = endpoint.method == Method::POST;
    let (description, content) = match &endpoint.output {
        Some(output) => (
            call_description(endpoint.name).expect("each call of the contract has a comment"),
            json!({ "application/json": { "schema": schemas.message(output, Direction::Output) } }),
        ),
        None => (
            csv::DESCRIPTION.into(),
            json!({ csv::MEDIA_TYPE: { "schema": { "type": "string" } } }),
        ),
    };
    let mut operation = json!({
        "operationId": endpoint.name,
        "description": description,
        "responses": { "200": { "description": "The answer.", "content": content } },
    });
    if endpoint.is_open {
        operation["security"] = json!([]);
        if endpoint.input.fields().len() == 0 {
            return operation;
        }
    }
    let failures = FAILURES.iter().filter(|(status, ..)| !endpoint.is_open || *status == "400");
    for (status, ..) in failures.filter(|(_, only_post, _)| is_post || !only_post) {
        operation["responses"][status] =
            json!({ "$ref": format!("#/components/responses/{status}") });
    }
    if is_post {
        let schema = schemas.message(&endpoint.input, Direction::Input);
        let content = json!({ "application/json": { "schema": schema } });
        operation["requestBody"] = json!({ "required": true, "content": content });
    } else {
        let all = Parameter::all(&endpoint.input);
        operation["parameters"] = all.iter().map(|it| parameter(endpoint, it, schemas)).collect();
    }
    operation
}

fn parameter(endpoint: &Endpoint, parameter: &Parameter, schemas: &mut Schemas) -> Value {
    let is_in_path = endpoint.path.contains(&format!("{{{}}}", parameter.name));
    let mut schema = schemas.field(&parameter.field, Direction::Input);
    let description = schema.as_object_mut().and_then(|schema| schema.shift_remove("description"));
    json!({
        "name": parameter.name,
        "in": if is_in_path { "path" } else { "query" },
        "required": parameter.is_required(),
        "description": description.unwrap_or_else(|| "".into()),
        "schema": schema,
    })
}
