//! Finding payments by id or by reference.

use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_store::history::{PaymentName, PaymentQuery};
use kestrel_types::{Height, MemberId, MemberKey, Place, TEXT_BYTES_MAX};

use super::{Service, access::View, cursor::place_of, feed};

impl Service {
    pub(crate) async fn find_payments(
        &self,
        key: &MemberKey,
        request: pb::FindPaymentsRequest,
    ) -> Result<pb::FindPaymentsResponse, Problem> {
        let pb::FindPaymentsRequest { payment_id, reference, payer, since, cursor, token } =
            request;
        let height = self.view(key, token, |view: View<'_>| Ok(view.height())).await?;
        let id = payment_id.as_deref().map(kestrel_api::payment_id).transpose()?;
        if id.is_some() != reference.is_empty() || reference.len() > TEXT_BYTES_MAX {
            return Err(Invalid(
                "give either a `payment_id`, or a `reference` of at most 64 bytes",
            )
            .into());
        }
        let timeline = self.check_cursor(key, cursor).await?;
        let start_of = |height| Place { height, index: 0 };
        let named_start =
            cursor.map(place_of).max(since.map(|it| start_of(Height(it.saturating_add(1)))));
        let from = named_start.unwrap_or_else(|| start_of(self.gateway.history().oldest()));

        let (reader, payer) = (key.identity.member, payer.map(MemberId));
        let page = self.look_up(key, height, move |history| {
            let name = id.map_or(PaymentName::Reference(&reference), PaymentName::Id);
            history.find_payments(PaymentQuery { reader, name, payer, from })
        });
        let page = page.await?;

        let is_truncated = named_start.is_none() && from.height > Height(1);
        if is_truncated && !page.more && page.entries.is_empty() && page.events.is_empty() {
            let detail = format!(
                "there is no such payment from height {} on, and the history before that is past retention, so \
                 it may have been made. If it cannot be that old, give `since`",
                from.height
            );
            return Err(Problem::new(ProblemCode::TooOld, detail));
        }
        Ok(pb::FindPaymentsResponse {
            next: page.more.then(|| self.cursor_at(page.next, timeline)),
            entries: page.entries.into_iter().map(feed::entry).collect(),
            events: page.events.iter().map(feed::event).collect(),
            height: height.0,
            truncated_before: is_truncated.then_some(from.height.0),
        })
    }
}
