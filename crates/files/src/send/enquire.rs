//! Finds the payment that a transaction is about, and answers a pacs.028.

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{Account, AccountId, Amount, Currency, MemberId, PaymentId, Transfer};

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
        if payer.is_some()
            && let Some(payment) = self.search(id, payer, need).await?.payments.pop()
            && (need == Need::Terms || !payment.is_open())
        {
            return Ok(payment);
        }
        self.find_afresh(id, payer, need).await
    }

    async fn find_afresh(
        &self,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<Payment, Error> {
        self.catch_up().await?;
        let Found { mut payments, is_truncated, .. } = self.search(id, payer, need).await?;
        let member = self.client.identity().member;
        payments
            .retain(|it| payer.is_some() || it.payee == Some(member) && it.kind != Kind::Return);
        match &payments[..] {
            [] if is_truncated => Err(Error::TooOld),
            [] => {
                let whose = match payer {
                    Some(payer) if payer == member => "has made no payment".into(),
                    Some(payer) => format!("has had no payment from member {payer}"),
                    None => "was made no offer or payment".into(),
                };
                Err(Error::NotFound(format!("this member {whose} with the id {id}").into()))
            }
            [_] => Ok(payments.remove(0)),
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
        match self.find_afresh(id, Some(whose), Need::End).await {
            Err(Error::NotFound(_) | Error::TooOld) if payer.is_none() && uetr(id).is_some() => {
                self.find_afresh(id, None, Need::End).await
            }
            found => found,
        }
    }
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
