//! From an HTTP request to the contract's message.

use std::time::Duration;

use axum::{
    RequestExt,
    body::Body,
    extract::{RawPathParams, Request},
    http::{StatusCode, Uri},
};
use http_body_util::BodyExt;
use kestrel_admission::retryable;
use kestrel_api::{
    Problem, ProblemCode,
    json::{self, FieldDescriptor, MessageDescriptor},
};
use kestrel_types::ReadToken;
use prost::Name;
use serde_json::json;
use tokio::time::timeout;
use tonic::Status;

use super::Rejection;
use crate::{decoding::decoded, service::BATCH_BYTES_MAX};

const UPLOAD_MAX: Duration = Duration::from_secs(30);

fn malformed(detail: impl ToString) -> Rejection {
    Rejection::new(StatusCode::BAD_REQUEST, Problem::new(ProblemCode::Invalid, detail.to_string()))
}

pub(crate) fn too_long() -> String {
    format!("the body is longer than {BATCH_BYTES_MAX} bytes")
}

/// The line or this replica may be at fault, so the request is not called invalid.
fn incomplete() -> Problem {
    retryable(
        ProblemCode::Stalled,
        "the body was cut short, or did not arrive in time: send the same again",
    )
}

/// A whole body, or `None` if it is [`too_long`]. It fails if it is cut short, or its caller cannot afford the memory.
pub(crate) async fn read_body(
    mut body: Body,
    bytes_max: usize,
) -> Result<Option<Vec<u8>>, Problem> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        match frame.map(|frame| frame.into_data().unwrap_or_default()) {
            Ok(data) if bytes.len() + data.len() <= bytes_max => bytes.extend_from_slice(&data),
            Ok(_) => return Ok(None),
            Err(error) => {
                let problem = Problem::from_status(&Status::from_error(error.into()));
                return Err(problem.unwrap_or_else(incomplete));
            }
        }
    }
    Ok(Some(bytes))
}

/// The message in a POST's body, whatever type that claims to be: `curl -d` calls JSON a form.
pub(super) async fn body<M: Name + Default>(request: Request) -> Result<M, Rejection> {
    let query = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
    let misplaced = query
        .map(|(name, _)| name)
        .find_map(|name| json::descriptor::<M>().get_field_by_name(&name));
    let upload = timeout(UPLOAD_MAX, read_body(request.into_body(), BATCH_BYTES_MAX)).await;
    let bytes = upload.map_err(|_| incomplete())??;
    let bytes = bytes.ok_or_else(|| {
        Rejection::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            Problem::new(ProblemCode::Invalid, too_long()),
        )
    })?;
    if let Some(field) = misplaced {
        return Err(malformed(format!(
            "{}: belongs in the body, and not in the query",
            field.name()
        )));
    }
    decoded(|| Ok(json::decode_text(&bytes)))?.map_err(malformed)
}

/// A parameter of a GET.
pub(super) struct Parameter {
    /// The field's name, after that of any field that holds it: `cursor.height`.
    pub(super) name: String,
    pub(super) field: FieldDescriptor,
    holder: Option<FieldDescriptor>,
}

impl Parameter {
    /// One for each field of `message` that is not itself a message.
    pub(super) fn all(message: &MessageDescriptor) -> Vec<Self> {
        let mut all = Vec::new();
        for field in message.fields() {
            match field.kind().as_message() {
                None => all.push(Self { name: field.name().into(), field, holder: None }),
                Some(inner) => all.extend(inner.fields().map(|one| Self {
                    name: format!("{}.{}", field.name(), one.name()),
                    field: one,
                    holder: Some(field.clone()),
                })),
            }
        }
        all
    }

    pub(super) fn is_required(&self) -> bool {
        self.holder.is_none() && json::is_required(&self.field)
    }
}

/// The read token in a query, or zero.
pub(super) fn token(uri: &Uri) -> ReadToken {
    let mut query = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    let text = query.find(|(name, _)| name == "token");
    ReadToken(text.and_then(|(_, text)| text.parse().ok()).unwrap_or(0))
}

/// The message in a GET's path and query. Of a cursor, a part that is left out is zero.
pub(super) async fn parameters<M: Name + Default>(mut request: Request) -> Result<M, Rejection> {
    let path = request.extract_parts::<RawPathParams>().await.map_err(malformed)?;
    let path = path.iter().map(|(name, text)| (name.into(), text.into()));
    let query = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());

    let (mut unused, mut message) = (Parameter::all(&json::descriptor::<M>()), json!({}));
    for (name, text) in path.chain(query) {
        let Some(position) = unused.iter().position(|parameter| parameter.name == name) else {
            return Err(malformed(format!("{name:.40}: is not a parameter here, or is repeated")));
        };
        let Parameter { field, holder, .. } = unused.swap_remove(position);
        let mut object = &mut message;
        if let Some(holder) = holder {
            object = &mut object[holder.name()];
            for part in field.parent_message().fields() {
                if object.get(part.name()).is_none() {
                    object[part.name()] = json::parameter(&part, "0".into());
                }
            }
        }
        object[field.name()] = json::parameter(&field, text.into_owned());
    }
    decoded(|| Ok(json::decode(&message)))?.map_err(malformed)
}
