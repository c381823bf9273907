//! Failures as RFC 9457 problem details.

use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use kestrel_api::{
    Problem, ProblemCode, json,
    json::schema::{Direction, Schemas},
    pb,
};
use serde_json::{Value, json};

pub(super) const MEDIA_TYPE: &str = "application/problem+json";

/// A problem with its HTTP status.
pub(crate) struct Rejection {
    status: StatusCode,
    problem: Problem,
}

impl Rejection {
    pub(super) fn new(status: StatusCode, problem: Problem) -> Self {
        Self { status, problem }
    }

    /// The schema of the body.
    pub(super) fn schema(schemas: &mut Schemas) -> Value {
        schemas.define("Problem", |schemas| {
            let problem = json::descriptor::<pb::Problem>();
            let mut properties = json!({
                "type": { "type": "string", "format": "uri" },
                "title": { "type": "string" },
                "status": { "type": "integer" },
            });
            for field in problem.fields() {
                properties[field.name()] = schemas.field(&field, Direction::Output);
            }
            json!({
                "description": "Why a call failed (RFC 9457). Programs should go by `code`.",
                "type": "object",
                "required": ["type", "title", "status", "code", "detail", "retry_after_ms"],
                "properties": properties,
                "additionalProperties": true,
            })
        })
    }
}

impl From<Problem> for Rejection {
    fn from(problem: Problem) -> Self {
        let status = match problem.code {
            ProblemCode::Invalid => StatusCode::UNPROCESSABLE_ENTITY,
            ProblemCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ProblemCode::Forbidden | ProblemCode::Suspended => StatusCode::FORBIDDEN,
            ProblemCode::NotFound => StatusCode::NOT_FOUND,
            ProblemCode::Conflict
            | ProblemCode::Retired
            | ProblemCode::Recovered
            | ProblemCode::Forked => StatusCode::CONFLICT,
            ProblemCode::TooOld => StatusCode::GONE,
            ProblemCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ProblemCode::CatchingUp
            | ProblemCode::Draining
            | ProblemCode::Stalled
            | ProblemCode::HistoryMissing
            | ProblemCode::NotVoter
            | ProblemCode::Internal
            | ProblemCode::Unspecified => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self { status, problem }
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let Self { status, problem } = self;
        let (code, wait_s) = (problem.code, problem.retry_after.as_secs_f64().ceil() as u64);
        let mut body = json::encode(&pb::Problem::from(problem));
        body["type"] = format!("urn:kestrel:problem:{}", code.name()).into();
        body["title"] = code.name().replace('_', " ").into();
        body["status"] = status.as_u16().into();

        let mut response = (status, [(CONTENT_TYPE, MEDIA_TYPE)], Json(body)).into_response();
        if code.is_retryable() {
            response.headers_mut().insert(RETRY_AFTER, wait_s.max(1).into());
        } else if code == ProblemCode::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
