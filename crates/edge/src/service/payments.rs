//! Finding payments by id or by reference.

use std::{collections::BTreeSet, ops::RangeInclusive};

use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_replica::NamedSince;
use kestrel_store::history::{Feed, FeedEvent, PaymentName, PaymentQuery};
use kestrel_types::{Height, MemberId, MemberKey, Place, TEXT_BYTES_MAX, Timestamp};

use super::{
    History, Service, access::View, cursor::place_of, feed, notices, retryable, turned_away,
};

const PAGE_PLACES: usize = 100;
/// Of those, so many may lie below the floor. Each can take a request to a bucket.
const PAGE_OLD_PLACES: usize = 16;

impl Service {
    pub(crate) async fn find_payments(
        &self,
        key: &MemberKey,
        request: pb::FindPaymentsRequest,
    ) -> Result<pb::FindPaymentsResponse, Problem> {
        let pb::FindPaymentsRequest {
            payment_id,
            reference,
            payer,
            since,
            since_time_us,
            cursor,
            token,
            with_notices,
            truncated_before: told,
        } = request;
        let mut height = self.view(key, token, |view: View<'_>| Ok(view.height())).await?;
        let id = payment_id.as_deref().map(kestrel_api::payment_id).transpose()?;
        if id.is_some() != reference.is_empty() || reference.len() > TEXT_BYTES_MAX {
            return Err(Invalid(
                "give either a `payment_id`, or a `reference` of at most 64 bytes",
            )
            .into());
        }
        let timeline = self.check_cursor(key, cursor).await?;
        let start_of = |height| Place { height, index: 0 };
        let since = match NamedSince::new(since, since_time_us) {
            Some(since) => self
                .gateway
                .height_of(key.identity.member, since, crate::since::Purpose::Search)
                .await
                .map_err(turned_away)?,
            None => None,
        };
        let mut since = since.unwrap_or(Height(0));
        // A time from before the floor may still lie within the outline.
        if let Some(time) = since_time_us.filter(|_| since == Height(0) && self.has_outline()) {
            let first = move |it: &History| Ok(it.height_at_reaching_back(Timestamp(time)).ok());
            since = self.look_up(key, height, first).await?.map_or(since, Height::previous);
        }
        if since > height {
            height = self.view_from(key, Some(since.0), |view| Ok(view.height())).await?;
        }
        let wanted = start_of(since.next());
        // Only a first page may pass over what is past retention, since only it says so.
        let first_retained = || wanted.max(start_of(self.gateway.history().earliest()));
        let mut from = cursor.map_or_else(first_retained, |it| place_of(it).max(wanted));

        let (reader, payer) = (key.identity.member, payer.map(MemberId));
        // Where one read of the history stops depends on others' payments, so the reader is never told.
        let mut page = Feed::empty(from);
        let (history, mut lost) = (self.gateway.history(), None);
        // A search by id or for one payer's payments may decide whether to pay, and a loss is no expiry to it.
        let losses = || {
            let retained = (id.is_none() && payer.is_none()).then(|| history.lost_retained());
            history.lost_from_archive().into_iter().chain(retained.into_iter().flatten())
        };
        while !cut_if_full(&mut page, history.oldest()) && page.more {
            // Likewise over lost blocks, and so may a later page if the first has named them.
            let is_named =
                |run: &RangeInclusive<Height>| cursor.is_none() || Some(run.end().0) < told;
            let loss = losses().find(|run| run.contains(&page.next.height)).filter(is_named);
            let loss = loss.map(|run| *run.end());
            if let Some(end) = loss.filter(|end| *end < history.oldest()) {
                (page.next, lost) = (start_of(end.next()), Some(end));
                continue;
            }
            let (reference, next) = (reference.clone(), page.next);
            let part = self.look_back(key, (next.height, height), move |history| {
                let name = id.map_or(PaymentName::Reference(&reference), PaymentName::Id);
                history.find_payments_reaching_back(PaymentQuery {
                    reader,
                    name,
                    payer,
                    from: next,
                    with_notices: with_notices == Some(true),
                })
            });
            let mut part = match part.await {
                // The floor has risen meanwhile.
                Err(problem)
                    if problem.code == ProblemCode::TooOld
                        && cursor.is_none()
                        && first_retained() > from =>
                {
                    from = first_retained();
                    (page, lost) = (Feed::empty(from), None);
                    continue;
                }
                // No skip index rules the lost blocks out.
                Err(problem)
                    if problem.code == ProblemCode::HistoryMissing
                        && let Some(end) = loss =>
                {
                    (page.next, lost) = (start_of(end.next()), Some(end));
                    continue;
                }
                part => part?,
            };
            // The key was good at `height`, and may have been revoked since.
            part.end_at(height);
            page.entries.extend(part.entries);
            page.events.extend(part.events);
            (page.next, page.more) = (part.next, part.more);
        }

        let ahead =
            losses().map(|run| *run.end()).filter(|end| page.more && *end >= page.next.height);
        let lost = ahead.chain(lost).max().filter(|_| cursor.is_none());
        let is_truncated = cursor.is_none()
            && from > wanted
            && wanted.height <= self.gateway.history().ids_gone_through()
            && !self.retains_all_since(reader, since_time_us).await?;
        let has_none = !page.more && page.entries.is_empty() && page.events.is_empty();
        if let Some(height) = lost.filter(|_| has_none) {
            let detail = format!(
                "there is no such payment in the blocks at hand, but block {height} is lost, so it may \
                 have been made. If it cannot be that old, give a `since` that says so"
            );
            return Err(retryable(ProblemCode::HistoryMissing, detail));
        }
        if is_truncated && has_none {
            let detail = format!(
                "there is no such payment from height {} on, and the history before that is past retention, so \
                 it may have been made. If it cannot be that old, give a `since` that says so",
                from.height
            );
            return Err(Problem::new(ProblemCode::TooOld, detail));
        }
        Ok(pb::FindPaymentsResponse {
            next: page.more.then(|| self.cursor_at(page.next, timeline)),
            notices: notices::take(&mut page, Height(u64::MAX)),
            entries: page.entries.into_iter().map(feed::entry).collect(),
            events: page.events.iter().map(feed::event).collect(),
            height: height.0,
            truncated_before: lost.map(|it| it.next().0).max(is_truncated.then_some(from.height.0)),
        })
    }

    /// Whether the history still begins before this time, although the floor may have risen during a search.
    async fn retains_all_since(
        &self,
        member: MemberId,
        time_us: Option<u64>,
    ) -> Result<bool, Problem> {
        let Some(time) = time_us.map(Timestamp) else { return Ok(false) };
        Ok(self.gateway.height_before(member, time).await.map_err(turned_away)? > Height(0))
    }
}

/// Ends a full page just after its last place, whether or not anything follows.
fn cut_if_full(page: &mut Feed, floor: Height) -> bool {
    let place_of = |it: &FeedEvent| Place { height: it.height, index: it.event.index };
    let places = page.entries.iter().map(|it| it.place).chain(page.events.iter().map(place_of));
    let places = Vec::from_iter(BTreeSet::from_iter(places));
    let last_old = places.get(PAGE_OLD_PLACES - 1).filter(|it| it.height < floor);
    let Some(&last) = last_old.or(places.get(PAGE_PLACES - 1)) else { return false };
    page.entries.retain(|it| it.place <= last);
    page.events.retain(|it| place_of(it) <= last);
    (page.next, page.more) = (Place { index: last.index + 1, ..last }, true);
    true
}
