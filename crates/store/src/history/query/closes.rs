//! What the feeds say of the close of a business day.

use kestrel_types::{DayClose, Executed, MemberId, RulesVersion};

/// A close, and whose feeds announce it.
pub(in crate::history) struct Announcement {
    close: DayClose,
    /// The operator, and each member that has a position. Sorted.
    pub(in crate::history) readers: Vec<MemberId>,
}

impl Announcement {
    /// An index that release 0.3.0 wrote would not lead a feed to its closes, so those of older rules have none.
    #[inline]
    pub(in crate::history) fn of(executed: &Executed) -> Option<Box<Self>> {
        let closed =
            executed.close.as_ref().filter(|_| executed.header.rules >= RulesVersion::V4)?;
        let (height, time) = (executed.header.height, executed.header.time);
        let close = DayClose { height, time, number: closed.day.number, date: closed.day.date? };
        let members = closed.positions.iter().map(|it| it.member);
        let mut readers = Vec::from_iter(members.chain([MemberId::OPERATOR]));
        readers.sort_unstable();
        readers.dedup();
        Some(Box::new(Self { close, readers }))
    }

    pub(super) fn to(&self, member: MemberId) -> Option<DayClose> {
        self.readers.binary_search(&member).ok().map(|_| self.close)
    }
}
