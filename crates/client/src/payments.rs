//! Paying under a payment id, and finding such payments again.

use std::time::Duration;

use kestrel_api::pb;
use kestrel_types::{
    EventKind, Height, MemberId, Operation, PaymentId, ReadToken, Seq, TimelineId, Verifier,
};

use crate::{
    Client, Credit, Decision, Error, FeedEntry, FeedEvent, FeedNotice, Freshness, Recorded, Sent,
    Since, Subject,
    call::{Round, ledger},
    feed,
    observers::Reach,
    protocol::Origin,
    since::SinceFields,
};

/// Which payments to find.
#[derive(Clone, Debug, PartialEq)]
pub struct PaymentSearch(pub(crate) pb::FindPaymentsRequest, Depth);

/// Whether a search waits for an observer that has the archive.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Depth {
    Retained,
    Archived,
}

impl PaymentSearch {
    /// Those with this id. Each member has its own ids, so there may be several.
    pub fn by_id(id: PaymentId) -> Self {
        Self(
            pb::FindPaymentsRequest { payment_id: Some(id.to_string()), ..Default::default() },
            Depth::Archived,
        )
    }

    /// Those with an id that have exactly this reference.
    pub fn by_reference(reference: &str) -> Self {
        Self(
            pb::FindPaymentsRequest { reference: reference.into(), ..Default::default() },
            Depth::Archived,
        )
    }

    /// Only those that this member sent.
    #[must_use]
    pub fn sent_by(self, payer: MemberId) -> Self {
        Self(pb::FindPaymentsRequest { payer: Some(payer.0), ..self.0 }, self.1)
    }

    /// With the notices about them, and any notice that has the id as its own.
    #[must_use]
    pub fn with_notices(self) -> Self {
        Self(pb::FindPaymentsRequest { with_notices: Some(true), ..self.0 }, self.1)
    }

    /// Undoes [`with_notices`](Self::with_notices).
    #[must_use]
    pub fn without_notices(self) -> Self {
        Self(pb::FindPaymentsRequest { with_notices: None, ..self.0 }, self.1)
    }

    /// Takes the answer of whichever replica gives one, even if an observer with the archive could give more. That suits
    /// a search on a payment's way, which no observer must hold up.
    #[must_use]
    pub fn without_waiting_for_archive(self) -> Self {
        Self(self.0, Depth::Retained)
    }

    /// Only those above this checked token or height. One that a recovery may have lost counts as the last height
    /// that was kept.
    #[must_use]
    pub fn since(self, since: impl Into<ReadToken>) -> Self {
        Self(pb::FindPaymentsRequest { since: Some(since.into().0), ..self.0 }, self.1)
    }

    /// Whether older history may add to this page. All else about a payment follows it, so a search by id that has
    /// found the payment itself needs no more.
    fn may_lack_older(&self, page: &pb::FindPaymentsResponse) -> bool {
        if page.truncated_before.is_none() {
            return false;
        }
        let id = self.0.payment_id.as_deref().and_then(|it| it.parse::<PaymentId>().ok());
        let (Some(id), Ok(found)) = (id, FoundPayments::from_wire(page.clone())) else {
            return true;
        };
        // A return or a notice may have its payment's id, and so may a payment that the member passes on.
        let is_sent = |it: &Sent| {
            let operation = &it.request.operation;
            self.0.payer.is_some()
                && operation.payment_id() == Some(id)
                && operation.earlier_payment().is_none_or(|(_, about)| about != id)
        };
        let is_paid = |it: &Credit| {
            it.payment_id == Some(id) && it.returns.is_none_or(|of| of.payment_id != id)
        };
        // The credit at an event is an acceptance, which follows its offer.
        let is_it = |FeedEntry { place, sent, received, .. }: &FeedEntry| {
            sent.as_ref().is_some_and(is_sent)
                || received.iter().any(is_paid) && found.events.iter().all(|it| it.place != *place)
        };
        let is_offer = |it: &FeedEvent| matches!(it.event.kind, EventKind::Offered { .. });
        !found.entries.iter().any(is_it) && !found.events.iter().any(is_offer)
    }
}

/// What the member's feed shows of some payments. The operator is shown what the payer's does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FoundPayments {
    /// In the order of the log.
    pub entries: Vec<FeedEntry>,
    /// Likewise.
    pub events: Vec<FeedEvent>,
    /// Likewise, [if asked for](PaymentSearch::with_notices). The member's own are among the entries.
    pub notices: Vec<FeedNotice>,
    /// The search is whole only from this height on, since older history is past retention, or some of it is lost.
    pub truncated_before: Option<Height>,
}

/// A claim is recorded as refused, which would invite a second payment under a new id.
fn unless_claimed(found: Option<Recorded>) -> Result<Option<Recorded>, Error> {
    match found.as_ref().and_then(|it| Subject::claimed_for(&it.operation)) {
        Some(_) => Err(Error::Conflict),
        None => Ok(found),
    }
}

impl Client {
    /// Sends `operation` under a payment id, with no sequence number, and waits for the decision.
    ///
    /// Any process of the member may call it again, and gets the first decision, for as long as the history
    /// retains that. Once any history is past retention, even a new id may be [`Error::TooOld`]: use
    /// [`pay_since`](Self::pay_since) then. As with [`submit`](Self::submit), the call queues the request.
    pub fn pay(
        &self,
        id: PaymentId,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.submit(0, Seq(0), operation.with_id(id))
    }

    /// Likewise, for a caller that keeps state. Save the [`timeline`](Self::timeline) and the
    /// [checked token](Self::checked_token) before the first attempt, and pass them to each. It is [`Error::TooOld`] once the history above `since` is past
    /// retention, and [`Error::Recovered`] once the timeline has ended.
    pub fn pay_in<S: Into<ReadToken>>(
        &self,
        timeline: TimelineId,
        since: S,
        id: PaymentId,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<S> {
        self.pay_from(0, timeline, since, id, operation)
    }

    /// As [`pay_in`](Self::pay_in), under a client `number` that the member's feed then shows.
    pub fn pay_from<S: Into<ReadToken>>(
        &self,
        number: u64,
        timeline: TimelineId,
        since: S,
        id: PaymentId,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<S> {
        let origin = Origin { since: since.into().into(), ..Origin::named(number, timeline, 0) };
        self.submit_from(origin, Seq(0), operation.with_id(id))
    }

    /// What became of the member's own payment of this id. `None` does not rule out an attempt that is on its
    /// way. If there is none in the retained history and older history is gone, it is [`Error::TooOld`].
    ///
    /// It is [`Error::Conflict`] if a connector or a file has taken the id, to send the instruction under another.
    pub async fn payment(
        &self,
        id: PaymentId,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        unless_claimed(self.recorded_at(Depth::Archived, id, None, freshness).await?)
    }

    /// As [`payment`](Self::payment), for an id that was first sent after `since`.
    pub async fn payment_since(
        &self,
        since: Since,
        id: PaymentId,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        unless_claimed(self.recorded_at(Depth::Archived, id, Some(since), freshness).await?)
    }

    /// As those two, but it also shows a [claim](Subject::claim). It is meant for a payment's way, and so does not
    /// [wait for the archive](PaymentSearch::without_waiting_for_archive).
    pub async fn recorded(
        &self,
        id: PaymentId,
        since: Option<Since>,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        self.recorded_at(Depth::Retained, id, since, freshness).await
    }

    async fn recorded_at(
        &self,
        depth: Depth,
        id: PaymentId,
        since: Option<Since>,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        let attempt = |SinceFields { since, since_time_us }| {
            let search =
                pb::FindPaymentsRequest { since, since_time_us, ..PaymentSearch::by_id(id).0 };
            self.own_payment(id, PaymentSearch(search, depth), freshness)
        };
        match since {
            Some(since) => Box::pin(self.attempt_since(since, attempt)).await,
            None => attempt(SinceFields::default()).await,
        }
    }

    /// Whether the ledger would give `operation` the decision of `first`, and not call it a conflict. A payment from
    /// before there were details may be repeated with some.
    pub async fn is_repeat_of(
        &self,
        operation: &Operation,
        first: &Recorded,
    ) -> Result<bool, Error> {
        if !operation.only_adds_details_to(&first.operation) {
            return Ok(operation.repeats(&first.operation));
        }
        Ok(!self.header(Some(first.decision.place.height)).await?.0.rules.has_details())
    }

    pub(crate) async fn own_payment(
        &self,
        id: PaymentId,
        search: PaymentSearch,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        let member = self.identity().member;
        let search = search.sent_by(member).with_notices();
        // A request comes before the notices and the returns that are about it, of which there may be any number.
        let found = match member {
            MemberId::OPERATOR => self.find_payments(&search, freshness).await?,
            _ => self.find_page(&search, freshness).await?.0,
        };
        let uses = found.entries.into_iter().filter_map(|FeedEntry { sent, place, .. }| {
            let sent = sent.filter(|sent| sent.request.operation.payment_id() == Some(id))?;
            Some(Recorded {
                operation: sent.request.operation,
                decision: Decision { outcome: sent.outcome, place },
            })
        });
        // An issue may share its id with an earlier request of the operator's, and is then the one that is meant.
        let first = uses.min_by_key(|it| !it.operation.is_issue());
        if first.is_none() && found.truncated_before.is_some() {
            return Err(Error::TooOld);
        }
        Ok(first)
    }

    /// The payments with an id that the member sent or was paid by. The operator finds those of all.
    pub async fn find_payments(
        &self,
        search: &PaymentSearch,
        freshness: Freshness,
    ) -> Result<FoundPayments, Error> {
        let (mut found, mut rest) = self.find_page(search, freshness).await?;
        while let Some(search) = rest {
            let page;
            (page, rest) = self.find_page(&search, freshness).await?;
            found.entries.extend(page.entries);
            found.events.extend(page.events);
            found.notices.extend(page.notices);
        }
        Ok(found)
    }

    /// The first page of what [`find_payments`](Self::find_payments) gives, and the search for any more.
    pub async fn find_page(
        &self,
        search: &PaymentSearch,
        freshness: Freshness,
    ) -> Result<(FoundPayments, Option<PaymentSearch>), Error> {
        let request = |token| pb::FindPaymentsRequest { token, ..search.0.clone() };
        let find = |to, it| async { ledger(to).find_payments(it).await };
        let is_cut = |page: &pb::FindPaymentsResponse| search.may_lack_older(page);
        let reach = match search.1 {
            Depth::Retained => Reach::Retained,
            Depth::Archived => Reach::Archived(&is_cut),
        };
        let (read, page) = self.read_with(freshness, request, find, reach).await?;
        let (height, cursor) = (page.height, page.next);
        let truncated_before = search.0.truncated_before.or(page.truncated_before);
        let found = FoundPayments::from_wire(page)?;
        let last = found.entries.last().map(|it| it.place);
        let last = last.max(found.events.last().map(|it| it.place));
        let last = last.max(found.notices.last().map(|it| it.place));
        self.finish_read(read, last.map_or(0, |place| place.height.0).max(height));
        let rest = |_| {
            PaymentSearch(
                pb::FindPaymentsRequest { cursor, truncated_before, ..search.0.clone() },
                search.1,
            )
        };
        Ok((found, cursor.map(rest)))
    }

    /// That first page, final at least through a block. `None` means that a block is lost, as for
    /// [`sent_under`](Self::sent_under).
    pub async fn find_page_unless_lost(
        &self,
        search: &PaymentSearch,
        through: Height,
    ) -> Result<Option<FoundPayments>, Error> {
        let request = pb::FindPaymentsRequest { token: Some(through.0), ..search.0.clone() };
        let (mut round, grace) =
            (Round::default(), self.0.grace.begin::<pb::FindPaymentsRequest>());
        let find = |to, it| async { ledger(to).find_payments(it).await };
        let page = self.call_in(&mut round, Duration::ZERO, &grace, request, find).await;
        let voters = self.0.directory.known().keys.voters();
        match page {
            Err(Error::Unknown(_)) if round.refusals.show_a_loss(voters) => Ok(None),
            page => FoundPayments::from_wire(page?).map(Some),
        }
    }
}

impl FoundPayments {
    fn from_wire(page: pb::FindPaymentsResponse) -> Result<Self, Error> {
        Ok(Self {
            entries: page.entries.into_iter().map(feed::entry).collect::<Result<_, _>>()?,
            events: page.events.into_iter().map(feed::event).collect::<Result<_, _>>()?,
            notices: page.notices.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            truncated_before: page.truncated_before.map(Height),
        })
    }
}
