//! Finds the payment that a transaction is about, and answers a pacs.028.

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{
    Account, AccountId, Amount, Currency, Height, MemberId, OFFER_LIFETIME_MS_MAX, PaymentId,
    Transfer,
};

use super::{Common, READS_MAX, SendError, Sent, Status, status::UETR_ADVICE};
use crate::{
    Action, FileError, Item, Original, PaymentFile,
    known::Known,
    labels::label,
    lookup::{Found, Kind, Need, Payment},
    write::uetr,
};

/// The lookups of one message. They see all that any process of the member was shown before it arrived.
pub(super) struct Lookup<'a> {
    client: &'a Client,
    common: &'a Common,
    arrived_at: Instant,
}

impl<'a> Lookup<'a> {
    pub(super) fn new(client: &'a Client, common: &'a Common) -> Self {
        Self { client, common, arrived_at: Instant::now() }
    }

    pub(super) async fn catch_up(&self) -> Result<(), Error> {
        self.common.barrier.pass(self.client, self.arrived_at).await
    }

    /// The payment of this `payer`. With none named, it is the only one to the member that has the id.
    pub(super) async fn find(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<Payment, Error> {
        // What is found is final. Only an up-to-date search shows that there is no payment, no end or no second payer.
        if payer.is_some() {
            match self.search(id, payer, need).await.map(|mut it| it.payments.pop()) {
                Ok(Some(it)) if need == Need::Terms || !it.is_open() => return Ok(it),
                Ok(_) | Err(Error::TooOld) => {}
                Err(error) => return Err(error),
            }
        }
        match self.find_afresh(id, payer, need).await? {
            (payment, None) => Ok(payment),
            (_, Some(_)) => Err(may_be_anothers()),
        }
    }

    /// Likewise for an answer that names no payer, and was `created` then. If that is within the retained history, any
    /// offer that it has ended is too. Returns also whether an offer from before that history may still be open.
    pub(super) async fn find_offer(
        &self,
        id: PaymentId,
        created: Option<Timestamp>,
    ) -> Result<(Payment, bool), Error> {
        let mut found = self.search_afresh(id, None, Need::Terms).await?;
        // An answer to an offer that has ended moves nothing, so its repeat need not be told from one to a transfer.
        let offers = Vec::from_iter(found.payments.iter().filter(|it| it.kind == Kind::Offer));
        if matches!(offers[..], [only] if !only.is_open()) {
            found.payments.retain(|it| it.kind == Kind::Offer);
        }
        let (payment, floor) = self.only(found, id, None)?;
        let Some(floor) = floor else { return Ok((payment, false)) };
        let above = self.common.floors.above(self.client, Height(floor.0.saturating_sub(2)));
        let retained_from = above.await?.retained_from;
        let created = created.filter(|it| *it >= retained_from).ok_or_else(may_be_anothers)?;
        let age_ms = created.duration_since(retained_from).as_millis();
        Ok((payment, age_ms < 2 * i128::from(OFFER_LIFETIME_MS_MAX)))
    }

    /// The payment, and the floor if another payer may have used its id below that. Banks share no UETRs.
    async fn find_afresh(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<(Payment, Option<Height>), Error> {
        self.only(self.search_afresh(id, payer, need).await?, id, payer)
    }

    async fn search_afresh(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<Found, Error> {
        self.catch_up().await?;
        let (mut found, member) =
            (self.search(id, payer, need).await?, self.client.identity().member);
        found
            .payments
            .retain(|it| payer.is_some() || it.payee == Some(member) && it.kind != Kind::Return);
        Ok(found)
    }

    fn only(
        &self,
        Found { mut payments, truncated_before, .. }: Found,
        id: PaymentId,
        payer: Option<MemberId>,
    ) -> Result<(Payment, Option<Height>), Error> {
        let member = self.client.identity().member;
        match &payments[..] {
            [] if truncated_before.is_some() => Err(Error::TooOld),
            [] => {
                let whose = match payer {
                    Some(payer) if payer == member => "has made no payment".into(),
                    Some(payer) => format!("has had no payment from member {payer}"),
                    None => "was made no offer or payment".into(),
                };
                Err(Error::NotFound(format!("this member {whose} with the id {id}").into()))
            }
            [_] => {
                let is_vague = payer.is_none() && uetr(id).is_none();
                Ok((payments.remove(0), truncated_before.filter(|_| is_vague)))
            }
            [first, second, ..] => {
                let (first, second) = (first.payer, second.payer);
                let why = format!(
                    "members {first} and {second} have both used the id {id}: give --payer"
                );
                Err(Error::Invalid(why.into()))
            }
        }
    }

    async fn search(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<Found, Error> {
        self.common.read(Box::pin(Found::search(self.client, id, payer, need))).await
    }

    /// One of the member's accounts, which may have only just been opened.
    pub(super) async fn account(&self, id: AccountId) -> Result<Account, Error> {
        let read = async || self.common.read(self.client.balance(id, Freshness::Session)).await;
        let found = match read().await {
            Err(Error::NotFound(_)) => {
                self.catch_up().await?;
                read().await
            }
            found => found,
        };
        found.map(|it| it.value)
    }

    /// With no payer named, the member's own payment is meant. Banks number their payments alike, so only a UETR that
    /// the member has not used can also name a payment to it.
    async fn standing(&self, id: PaymentId, payer: Option<MemberId>) -> Result<Payment, Error> {
        let whose = payer.unwrap_or(self.client.identity().member);
        let found = match self.find_afresh(id, Some(whose), Need::End).await {
            Err(own @ (Error::NotFound(_) | Error::TooOld))
                if payer.is_none() && uetr(id).is_some() =>
            {
                match self.find_afresh(id, None, Need::End).await {
                    // That search is for other members' payments, and says nothing of the member's own.
                    Err(Error::NotFound(_)) if own == Error::TooOld => Err(own),
                    found => found,
                }
            }
            found => found,
        };
        found.map(|(payment, _)| payment)
    }
}

pub(super) fn may_be_anothers() -> Error {
    let why = "another bank may have used that TxId before the retained history: give OrgnlUETR or --payer";
    Error::Invalid(why.into())
}

/// Answers each transaction of a pacs.028. It sends nothing.
pub(super) async fn answer(
    client: &Client,
    common: &Common,
    file: &PaymentFile,
) -> Result<Sent, SendError> {
    let lookup = Lookup::new(client, common);
    lookup.catch_up().await?;
    let ask = async |item: &Item| {
        let Action::Enquiry { payer, original } = &item.action else {
            unreachable!("a message has one kind")
        };
        let found = lookup.standing(item.id, *payer).await;
        match found.and_then(|it| original.check(&Known::from(&it)).map(|()| it)) {
            Ok(payment) => Ok((payment.status, Some(payment.payer))),
            Err(Error::Invalid(why)) => Err(FileError::at(item.line, why)),
            Err(Error::NotFound(why)) => {
                let advice = "For another member's payment, name its payer. A return has the id that its answer gave";
                let why = format!("{why}, though one may be on its way. {UETR_ADVICE}. {advice}");
                Ok((Status::Unknown(Error::NotFound(why.into())), None))
            }
            Err(error) => Ok((Status::Unknown(error), None)),
        }
    };
    let (statuses, payers) =
        stream::iter(&file.items).map(&ask).buffered(READS_MAX).try_collect().await?;
    Ok(Sent { statuses, payers, repeats: 0, shortfall: None })
}

impl Original {
    /// Fails unless this is what a message about the payment may say of it.
    pub(crate) fn check(&self, known: &Known) -> Result<(), Error> {
        self.check_legs(&known.legs, known)
    }

    /// Likewise of these among its legs, each of which its payee was told in a message of its own.
    pub(super) fn check_legs(&self, legs: &[Transfer], known: &Known) -> Result<(), Error> {
        let Some(first) = legs.first() else { return Ok(()) };
        if let Some(stated @ (amount, currency)) = self.money {
            let text = |(amount, currency): (Amount, Currency)| {
                format!("{} {currency}", currency.format_amount(amount.0))
            };
            let found @ (sum, paid_in) = (sum(legs), known.currency.unwrap_or(currency));
            if paid_in != currency || sum != amount && legs.iter().all(|it| it.amount != amount) {
                return Err(differs("amount", &text(stated), &text(found)));
            }
        }
        let Some(stated) = &self.reference else { return Ok(()) };
        let mut references = legs.iter().filter_map(|it| it.reference.as_deref());
        let is_its = known.labels.names.end_to_end.as_ref() == Some(stated)
            || references.any(|it| it == stated || label(it).as_ref() == Some(stated));
        let found = first.reference.as_deref().unwrap_or_default();
        if is_its { Ok(()) } else { Err(differs("EndToEndId", stated, found)) }
    }
}

pub(super) fn sum(legs: &[Transfer]) -> Amount {
    Amount(legs.iter().fold(0, |sum, it| sum.saturating_add(it.amount.0)))
}

fn differs(what: &str, stated: &str, found: &str) -> Error {
    let why =
        format!("the original's {what} is {stated:?}, but the payment with that id has {found:?}");
    Error::Invalid(why.into())
}
