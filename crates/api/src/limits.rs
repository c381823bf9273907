//! A member's limits, to and from the wire.

use kestrel_types::{LimitsChange, MemberId, MemberLimits};

use crate::pb;

/// Moves the fields of the limits, which have the same names in every form, into another form.
macro_rules! convert {
    ($from:expr => $to:path $(, $more:ident)?) => {{
        let from = $from;
        $to {
            ranges_max: from.ranges_max,
            holds_max: from.holds_max,
            transfers_per_second: from.transfers_per_second,
            history_bytes_per_day: from.history_bytes_per_day,
            weight: from.weight,
            suspended: from.suspended,
            $($more)?
        }
    }};
}

impl From<MemberLimits> for pb::Limits {
    fn from(limits: MemberLimits) -> Self {
        convert!(limits => Self)
    }
}

impl From<pb::Limits> for MemberLimits {
    fn from(limits: pb::Limits) -> Self {
        convert!(limits => Self)
    }
}

impl From<(MemberId, LimitsChange)> for pb::SetLimits {
    fn from((MemberId(member), change): (MemberId, LimitsChange)) -> Self {
        convert!(change => Self, member)
    }
}

impl From<pb::SetLimits> for LimitsChange {
    fn from(set: pb::SetLimits) -> Self {
        convert!(set => Self)
    }
}
