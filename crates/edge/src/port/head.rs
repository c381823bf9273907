//! The bound on a response's headers, and on its trailers.
//!
//! Flow control does not cover them, so they wait in the HTTP library for as long as the caller does
//! not read, at a fixed charge. Other libraries quote the caller's input in them, and escaping can make
//! that seven times as long.

use axum::http::{HeaderMap, HeaderName, HeaderValue};

/// It leaves about a thousand characters for the explanation of a refusal.
pub(super) const BYTES_MAX: usize = 2 << 10;
/// What a header takes besides its text. With HPACK, one byte on the wire can add one.
const HEADER_BYTES: usize = 128;

/// The memory that these headers take.
pub(super) fn bytes(headers: &HeaderMap) -> usize {
    headers.iter().map(bytes_of_one).sum()
}

fn bytes_of_one((name, value): (&HeaderName, &HeaderValue)) -> usize {
    HEADER_BYTES + name.as_str().len() + value.len()
}

/// A copy that takes at most [`BYTES_MAX`], and keeps no larger buffer alive. The longest headers are
/// left out, so a refusal keeps its code and loses its explanation.
pub(super) fn bounded(mut headers: HeaderMap) -> HeaderMap {
    while bytes(&headers) > BYTES_MAX {
        let longest = headers.iter().max_by_key(|it| bytes_of_one(*it));
        headers.remove(longest.expect("some header takes the room").0.clone());
    }
    let copy = |value: &HeaderValue| HeaderValue::from_bytes(value.as_bytes());
    let copies =
        headers.iter().map(|(name, value)| (name.clone(), copy(value).expect("it was one")));
    copies.collect()
}

#[cfg(test)]
mod tests {
    use kestrel_api::{Problem, ProblemCode};
    use tonic::Status;

    use super::*;

    #[test]
    fn a_refusal_keeps_its_code_however_long_its_explanation_is() {
        for words in [0, 100, 200, 300, 10_000] {
            let problem = Problem::new(ProblemCode::Invalid, "word ".repeat(words));
            let (head, ()) = Status::from(problem.clone()).into_http().into_parts();
            let headers = bounded(head.headers);
            assert!(bytes(&headers) <= BYTES_MAX);
            let read = Problem::from_status(&Status::from_header_map(&headers).unwrap()).unwrap();
            assert_eq!((read.code, read.detail == problem.detail), (problem.code, words <= 200));
        }
    }
}
