//! When a seal begins, and when it is due. This is part of the rules.

use kestrel_types::{Body, Elapsed, Globals, Header, PendingSeal, Query, SealStart};

use crate::Limits;

/// A sweep is allowed a millisecond for each so many rows, which is ten times what one core needs.
const ROWS_PER_MS: u64 = 5000;

/// However few requests come, a block begins a seal once this many intervals have passed.
const INTERVALS_MAX: u64 = 60;

/// Begins a seal of the state after a block, which has so many `rows`, if none is pending and either a
/// query or the schedule calls for one. Returns whether it did.
///
/// The schedule waits for as many requests as there are rows, so that sweeps cost a request no more
/// than one row's hash, even in a replay.
pub(crate) fn begin_if_due(
    globals: &mut Globals,
    limits: &Limits,
    (header, body): (&Header, &Body),
    rows: u64,
) -> bool {
    let is_wanted = |query| {
        let is_below = |height| globals.seal.is_none_or(|seal| seal.height < height);
        matches!(query, Query::Seal { at_least } if is_below(at_least) && at_least <= header.height)
    };
    let since_ms = globals.elapsed.0.saturating_sub(globals.seal_began.elapsed.0) / 1000;
    let intervals = since_ms / u64::from(limits.seal_interval_ms.get());
    let requests = header.requests_total.saturating_sub(globals.seal_began.requests_total);
    let is_scheduled = intervals >= INTERVALS_MAX || intervals >= 1 && requests >= rows;
    let begins = globals.sealing.is_none() && (is_scheduled || body.queries().any(is_wanted));
    if begins {
        let due = Elapsed(globals.elapsed.0.saturating_add(rows / ROWS_PER_MS * 1000));
        globals.sealing = Some(PendingSeal { height: header.height, due });
        globals.seal_began =
            SealStart { elapsed: globals.elapsed, requests_total: header.requests_total };
    }
    begins
}
