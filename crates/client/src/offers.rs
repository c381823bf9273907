//! Making and answering offers. A [`Feed`](crate::Feed) tells of them.

use kestrel_types::{MemberId, Operation, PaymentId, Reason, Seq, Transfer};

use crate::{Client, Decision, Error};

impl Client {
    /// Reserves the money of `transfer` until its payee answers, or for `lifetime_ms`. That it has *settled*
    /// means only that the offer was made. It is as safe to repeat as [`pay`](Self::pay), which also takes an offer
    /// [with details](Operation::with_details).
    pub fn offer(
        &self,
        id: PaymentId,
        transfer: Transfer,
        lifetime_ms: u32,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.pay(id, Operation::Offer { transfer, lifetime_ms })
    }

    /// Accepts an offer to this member. The decision is *settled* exactly if the offer was paid, and its
    /// place is that of the offer's end. Any process of the member may call it again.
    /// If the ledger knows no such offer, it is [`Error::Unknown`] at once, with [`StrayAnswer`](crate::Obstacle::StrayAnswer).
    pub fn accept(
        &self,
        payer: MemberId,
        id: PaymentId,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.submit(0, Seq(0), Operation::Accept { payer, id })
    }

    /// Likewise rejects one. The decision is *settled* exactly if the offer was rejected for that reason.
    pub fn reject(
        &self,
        payer: MemberId,
        id: PaymentId,
        reason: Reason,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.submit(0, Seq(0), Operation::Reject { payer, id, reason })
    }
}
