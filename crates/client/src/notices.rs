//! Notices between the two members of a payment.

use kestrel_api::{Invalid, pb};
use kestrel_types::{Details, Height, MemberId, Notice, Operation, PaymentId, Place, Timestamp};

use crate::{Client, Decision, Error};

/// A notice that the member was sent. The ledger has checked that its payment is between the two.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedNotice {
    /// Where it stands in the log. Its [receipt](Client::receipt) is fetched by this.
    pub place: Place,
    /// The block's time.
    pub time: Timestamp,
    /// The member that sent it.
    pub from: MemberId,
    /// That member's id for the notice itself.
    pub id: PaymentId,
    /// What it says.
    pub notice: Notice,
    /// The sender's own words, if any.
    pub details: Option<Details>,
}

impl Client {
    /// Sends a notice under `id`, which is the notice's own. That it has *settled* means that it is in its reader's
    /// [feed](crate::FeedPage::notices). It is as safe to repeat as [`pay`](Self::pay).
    pub fn notify(
        &self,
        id: PaymentId,
        notice: Notice,
        details: Option<Details>,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.claim_and_pay(id, Operation::from(notice).with_details(details))
    }
}

impl TryFrom<pb::FeedNotice> for FeedNotice {
    type Error = Invalid;

    fn try_from(wire: pb::FeedNotice) -> Result<Self, Invalid> {
        Ok(Self {
            place: Place { height: Height(wire.height), index: wire.index },
            time: Timestamp(wire.time_us),
            from: MemberId(wire.from),
            id: kestrel_api::payment_id(&wire.id)?,
            notice: wire.notice.ok_or(Invalid("a notice is missing"))?.try_into()?,
            details: kestrel_api::details(wire.details)?,
        })
    }
}

impl From<&FeedNotice> for pb::FeedNotice {
    fn from(FeedNotice { place, time, from, id, notice, details }: &FeedNotice) -> Self {
        Self {
            height: place.height.0,
            index: place.index,
            time_us: time.0,
            from: from.0,
            id: id.to_string(),
            notice: Some(notice.into()),
            details: details.as_ref().map(|it| it.to_vec()),
        }
    }
}
