//! The notices and the closes of a page, which only a reader that asks is given.

use kestrel_api::pb;
use kestrel_store::history::{Feed, FeedEvent};
use kestrel_types::{EventKind, Height, Subject};

/// Leaves out what a client of release 0.3.0 would stop at, and the claims that a library makes unasked, as for a notice.
pub(super) fn leave_out(page: &mut Feed) {
    page.entries.retain(|entry| {
        entry.sent.as_ref().is_none_or(|it| {
            let operation = &it.request.operation;
            let is_librarys_claim =
                it.client.number == 0 && Subject::claimed_for(operation).is_some();
            operation.as_notice().is_none() && !is_librarys_claim
        })
    });
    page.events.retain(|it| !is_notice(it));
    page.closes.clear();
}

/// Takes the notices from among a page's events, and gives those up to the block `through`.
pub(super) fn take(page: &mut Feed, through: Height) -> Vec<pb::FeedNotice> {
    let notices = page.events.extract_if(.., |it| is_notice(it));
    notices.filter(|it| it.height <= through).filter_map(to_wire).collect()
}

/// The closes up to the block `through`.
pub(super) fn closes(page: &Feed, through: Height) -> Vec<pb::DayClose> {
    page.closes.iter().filter(|it| it.height <= through).map(Into::into).collect()
}

fn is_notice(told: &FeedEvent) -> bool {
    matches!(told.event.kind, EventKind::Notified(_))
}

fn to_wire(FeedEvent { height, time, event, details }: FeedEvent) -> Option<pb::FeedNotice> {
    let (from, id, notice) = event.notice()?;
    Some(pb::FeedNotice {
        height: height.0,
        index: event.index,
        time_us: time.0,
        from: from.0,
        id: id.to_string(),
        notice: Some((&notice).into()),
        details: details.map(Into::into),
    })
}
