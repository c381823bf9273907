//! Runs the decoders of requests so that a bug in one fails only its call: see [`kestrel_net::containment`].

use kestrel_admission::retryable;
use kestrel_api::{Problem, ProblemCode};
use kestrel_net::containment::contain;

/// What `decode` makes of a caller's input. It must change nothing that outlives the call.
#[inline]
pub(crate) fn decoded<T>(decode: impl FnOnce() -> Result<T, Problem>) -> Result<T, Problem> {
    let detail = "a bug in this replica has kept it from reading the request: tell the operator";
    contain(decode).unwrap_or_else(|| Err(retryable(ProblemCode::Internal, detail)))
}
