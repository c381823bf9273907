//! Keeps a bug in one connection's own code from stopping the replica.
//!
//! Any other panic ends the process. The framer and the decoders of requests are the exception: a caller chooses their
//! input, so it could stop every replica in turn, and they change nothing that outlives its connection.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

/// The reason under which a contained panic is counted among the refusals.
pub const PANICKED: &str = "internal_error";

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Runs `work`, and returns `None` if it panics. The caller must then discard all that `work` may have changed.
///
/// So `work` must change nothing that others share, and must not call `h2`, whose locks a panic poisons.
#[inline]
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    result.ok()
}

/// Tells a panic hook whether the present panic will be caught by [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}
