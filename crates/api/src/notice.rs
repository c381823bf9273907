//! Notices and the announcements of closes, to and from the wire.

use kestrel_types::{DayClose, Height, MemberId, Notice, NoticeKind, Timestamp};

use crate::{Invalid, business_date, operation::reason, payment_id, pb};

impl From<&Notice> for pb::Notice {
    fn from(notice: &Notice) -> Self {
        Self {
            to: notice.to.0,
            payer: notice.payer.0,
            payment_id: notice.payment_id.to_string(),
            kind: notice.kind.number().into(),
            reason: notice.reason.map(|it| it.to_string()),
        }
    }
}

impl TryFrom<pb::Notice> for Notice {
    type Error = Invalid;

    fn try_from(wire: pb::Notice) -> Result<Self, Invalid> {
        let kind = NoticeKind::ALL.into_iter().find(|it| i32::from(it.number()) == wire.kind);
        Ok(Self {
            to: MemberId(wire.to),
            payer: MemberId(wire.payer),
            payment_id: payment_id(&wire.payment_id)?,
            kind: kind.ok_or(Invalid("the `kind` of a notice is missing or unknown"))?,
            reason: wire.reason.as_deref().map(reason).transpose()?,
        })
    }
}

impl From<&DayClose> for pb::DayClose {
    fn from(&DayClose { height, time, number, date }: &DayClose) -> Self {
        Self { height: height.0, time_us: time.0, number, date: date.to_string() }
    }
}

impl TryFrom<pb::DayClose> for DayClose {
    type Error = Invalid;

    fn try_from(wire: pb::DayClose) -> Result<Self, Invalid> {
        let (height, time) = (Height(wire.height), Timestamp(wire.time_us));
        Ok(Self { height, time, number: wire.number, date: business_date(&wire.date)? })
    }
}
