//! The forms of an answer.

use std::{fmt::Display, io};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use hyper::{
    Response, StatusCode,
    header::{self, HeaderValue},
};
use kestrel_client::Error;
use serde_json::json;

pub(crate) const JSON: &str = "application/json";
pub(crate) const XML: &str = "application/xml";
pub(crate) const TEXT: &str = "text/plain; charset=utf-8";

pub(crate) const TOO_MANY_CONNECTIONS: &str = "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/json\r\n\
    retry-after: 1\r\nconnection: close\r\n\r\n{\"error\":\"too many connections are open\"}\n";

pub(crate) type Reply = Response<UnsyncBoxBody<Bytes, io::Error>>;

/// Why a request was not carried out.
#[derive(Debug)]
pub(crate) struct Problem(pub(crate) StatusCode, pub(crate) String);

pub(crate) fn reply(status: StatusCode, kind: &'static str, body: impl Into<Bytes>) -> Reply {
    let mut reply =
        Response::new(Full::new(body.into()).map_err(|never| match never {}).boxed_unsync());
    *reply.status_mut() = status;
    let headers = reply.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(kind));
    match status {
        StatusCode::SERVICE_UNAVAILABLE => headers.insert(header::RETRY_AFTER, 1.into()),
        StatusCode::UNAUTHORIZED => {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
        }
        _ => None,
    };
    reply
}

impl Problem {
    pub(crate) fn invalid(why: impl Display) -> Self {
        Self(StatusCode::BAD_REQUEST, why.to_string())
    }

    /// The same request may succeed later.
    pub(crate) fn unavailable(why: impl Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }

    /// Of a read that has failed.
    pub(crate) fn of_read(error: Error) -> Self {
        let status = match error {
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::TooOld => StatusCode::GONE,
            Error::Invalid(_) | Error::Forked(_) => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}

impl From<Problem> for Reply {
    fn from(Problem(status, why): Problem) -> Self {
        // It may quote what was sent.
        let why = &why[..why.floor_char_boundary(2000)];
        reply(status, JSON, format!("{}\n", json!({ "error": why })))
    }
}
