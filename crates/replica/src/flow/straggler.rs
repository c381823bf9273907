//! Whether the leader waits for a replica whose executor has fallen behind.
//!
//! A majority sets the pace, so as a rule it does not. Such a replica goes on at its own pace, its members move to
//! other gateways, and it catches up when the load falls. An overload is slowed only for these:
//!
//! | Replica | If it has | Because |
//! |---|---|---|
//! | The *spare*: the best of those behind, once only a bare majority is abreast | most of the majority's pace | a failure would stall the ledger until it had caught up |
//! | Any | the majority's whole capacity | it would keep its gap for ever, although it can keep up afterwards |
//! | The *source* of a flood | | serving the flood may be what makes it slow, and would slow the next gateway too |
//! | One of several that a flood comes through | most of the majority's pace | its other members would wait for its executor, and be no better off elsewhere |

use std::time::Duration;

use kestrel_types::ReplicaId;

use super::{Capacity, Report, scale};

/// A replica is behind once blocks wait this long for its executor. A busy machine makes up for less by itself.
const BEHIND: Duration = Duration::from_millis(200);
/// One that has stopped serving must come nearer than that before it serves again.
const BEHIND_AGAIN: Duration = Duration::from_millis(50);
/// The source's other members are not to notice the flood, so it is behind once blocks wait this long.
const SOURCE_BEHIND: Duration = Duration::from_millis(16);
/// Likewise where a flood comes through several gateways. Only a lasting lag then shows that one is slower.
const FLOODED_BEHIND: Duration = Duration::from_millis(50);
/// The part of the majority's mean rate that is most of it.
const KEEPS_UP: f64 = 0.8;
/// The part of the majority's capacity that counts as the whole, since measurements differ.
const AS_FAST: f64 = 0.9;
/// The rate is set so that the replica works off the excess in this time. That is well over the age of a report, or
/// the rate would swing.
const CATCH_UP_IN: Duration = Duration::from_millis(200);
/// But it is no lower than this part of that replica's mean rate.
const CATCH_UP_RATE_MIN: f64 = 0.8;

/// Whether a replica has most of the pace of a `majority`.
pub(super) fn keeps_up(replica: &Capacity, majority: &Capacity) -> bool {
    replica.mean_rate >= scale(majority.mean_rate, KEEPS_UP)
}

/// The replica to wait for, and the rate that lets it catch up.
pub(super) fn awaited(
    reports: &[Report],
    quorum: usize,
    majority: &Capacity,
) -> Option<(ReplicaId, u64)> {
    let allowed = |it: &Report| if it.is_serving { BEHIND } else { BEHIND_AGAIN };
    let is_behind = |it: &&Report| it.capacity.queue_delay > allowed(it);
    let abreast = reports.iter().filter(|it| it.is_serving && !is_behind(it)).count();
    let spare = reports.iter().filter(is_behind).max_by_key(|it| it.capacity.mean_rate);
    let spare = spare.filter(|it| abreast <= quorum && keeps_up(&it.capacity, majority));

    let limit = |report @ Report { replica, capacity, is_source, .. }: &Report| {
        let is_spare = spare.is_some_and(|it| it.replica == *replica);
        let is_as_fast = capacity.mean_rate >= scale(majority.rate, AS_FAST);
        let is_flooded = report.is_flooded && keeps_up(capacity, majority);
        let allowed = match (*is_source, is_flooded) {
            (true, _) => SOURCE_BEHIND,
            (false, true) => FLOODED_BEHIND,
            (false, false) => allowed(report),
        };
        let excess = capacity.queue_delay.checked_sub(allowed)?;
        let part = (1.0 - excess.div_duration_f64(CATCH_UP_IN)).max(CATCH_UP_RATE_MIN);
        let is_awaited = is_spare || is_as_fast || is_flooded || *is_source;
        is_awaited.then(|| (*replica, scale(capacity.mean_rate, part)))
    };
    reports.iter().filter_map(limit).min_by_key(|(_, rate)| *rate)
}
