//! What to send for a transaction, with whatever the file leaves to be looked up.

use std::{collections::HashMap, rc::Rc};

use futures_util::{
    FutureExt, TryStreamExt,
    future::{LocalBoxFuture, Shared},
};
use kestrel_client::{Client, Error, Freshness, PaymentSearch, Received};
use kestrel_types::{
    Amount, Currency, LedgerEvent, MemberId, Notice, NoticeKind, OpenOffer, Operation, PaymentId,
};

use super::{
    Run, SendError, age,
    enquire::{self, Standing},
    status::UETR_ADVICE,
};
use crate::{Action, FileError, Item, Original, offers::Key};

/// The member's open offers by their payers and ids. They are listed once, if any row needs them.
type OpenOffers<'a> =
    Shared<LocalBoxFuture<'a, Result<Rc<HashMap<(MemberId, PaymentId), OpenOffer>>, Error>>>;

pub(super) fn open_offers(client: &Client) -> OpenOffers<'_> {
    let list = async {
        let pages = client.offers(client.identity().member, Freshness::Session);
        let offers: Vec<_> = pages.map_ok(|page| page.items).try_concat().await?;
        Ok(Rc::new(offers.into_iter().map(|it| ((it.payer, it.id), it)).collect()))
    };
    list.boxed_local().shared()
}

pub(super) async fn of(
    run: &Run<'_>,
    offers: &OpenOffers<'_>,
    item: &Item,
) -> Result<Operation, SendError> {
    resolve(run, offers, item).await.map_err(|error| match error {
        Error::NotFound(why) => FileError::at(item.line, format!("{why}. {UETR_ADVICE}")).into(),
        Error::Invalid(why) => FileError::at(item.line, why).into(),
        Error::TooOld => SendError::Forgotten(FileError::at(
            item.line,
            format!("the retained history does not have that payment. {UETR_ADVICE}"),
        )),
        other => SendError::Client(other),
    })
}

async fn resolve(
    run: &Run<'_>,
    offers: &OpenOffers<'_>,
    item @ &Item { id, ref action, ref origin, .. }: &Item,
) -> Result<Operation, Error> {
    Ok(match *action {
        Action::Pay { .. } => item.payment(u32::MAX).expect("it is a payment"),
        Action::Answer { payer, rejection, ref original } => {
            let payer = payer_of_offer(run, offers, id, payer, original).await?;
            rejection.map_or(Operation::Accept { payer, id }, |reason| Operation::Reject {
                payer,
                id,
                reason,
            })
        }
        Action::Notice { kind, payment_id, to, reason, ref original } => {
            let (member, is_recall) = (run.client.identity().member, kind == NoticeKind::Recall);
            let search = enquire::standing(
                run.client,
                payment_id,
                if is_recall { Some(member) } else { to },
                original,
            );
            let Standing { payer, payee, .. } = run.common.read(Box::pin(search)).await?;
            let unnamed = "the ledger does not tell the payer who was paid: name that bank, as OrgnlTxRef/CdtrAgt or as `payee`";
            let to = if is_recall {
                payee.or(to).ok_or_else(|| Error::Invalid(unnamed.into()))?
            } else {
                payer
            };
            if to == member {
                return Err(Error::Invalid("it would go to this member itself".into()));
            }
            Operation::from(Notice { to, payer, payment_id, kind, reason }).with_id(id)
        }
        Action::Enquiry { .. } => unreachable!("nothing is sent for it"),
        Action::Return { payer, of, amount, currency, ref original } => {
            let search = find_payment(run.client, of.payment_id, payer, currency, original);
            let mut received = run.common.read(Box::pin(search)).await;
            if origin.is_original_vague && run.since.0 > 0 && received.is_ok() {
                let why = "another bank may have used that TxId before the retained history: give OrgnlUETR or --payer";
                received = Err(Error::Invalid(why.into()));
            }
            // Since an earlier run, the floor may have passed the payment, and another payer may have used its id.
            if (matches!(received, Err(Error::TooOld | Error::Invalid(_)))
                || run.since.0 > 0 && payer.is_none())
                && let Some(returned) = Box::pin(returned_by(run, id)).await?
                && returned.id == of.payment_id
                && payer.is_none_or(|it| it == returned.payer)
            {
                received = Ok(returned);
            }
            Operation::from(received?.returning(amount, of.reason))
                .in_currency(currency)
                .with_id(id)
        }
    })
}

async fn find_payment(
    client: &Client,
    id: PaymentId,
    payer: Option<MemberId>,
    currency: Currency,
    original: &Original,
) -> Result<Received, Error> {
    let received = client.received(id, payer, Freshness::Session).await?;
    original.check_amount(received.amount, currency)?;
    if original.reference.is_some() {
        let search = PaymentSearch::by_id(received.id).sent_by(received.payer);
        let found = Box::pin(client.find_payments(&search, Freshness::Session)).await?;
        let credits = found.entries.iter().flat_map(|entry| &entry.received);
        let mut credits = credits.filter(|it| it.returnable().is_some());
        credits.try_for_each(|it| original.check_reference(it.reference.as_deref()))?;
    }
    Ok(received)
}

/// The part of a payment that the return with this id has given back since the file was made.
async fn returned_by(run: &Run<'_>, id: PaymentId) -> Result<Option<Received>, Error> {
    let Some(recorded) = run.find(id).await? else { return Ok(None) };
    let returned = age::time_of(run.client, Some(recorded.decision.place.height)).await?;
    let is_older = Some(returned) < run.file.created;
    Ok(recorded.operation.as_return().filter(|_| !is_older).map(|it| Received {
        payer: it.payer,
        id: it.of.payment_id,
        from: it.transfer.to,
        to: it.transfer.from,
        amount: it.transfer.amount,
    }))
}

async fn payer_of_offer(
    run: &Run<'_>,
    offers: &OpenOffers<'_>,
    id: PaymentId,
    named: Option<MemberId>,
    original: &Original,
) -> Result<MemberId, Error> {
    if let Some(payer) = named.filter(|_| *original == Original::default()) {
        return Ok(payer);
    }
    // Only a search can show that no second payer has used the id.
    if let Some(payer) = named
        && let Some(known) = run.common.offers.get(Key::incoming(run.timeline, payer, id))
    {
        original.check_amount(known.amount, known.currency)?;
        original.check_reference(known.reference.as_deref())?;
        return Ok(payer);
    }
    let offer = match (run.common.read(Box::pin(find_offer(run.client, id, named))).await, named) {
        // The ledger refuses this answer alone, unless the offer has outlived the retained history.
        (Err(Error::NotFound(_) | Error::TooOld), Some(payer)) => {
            if let Some(open) = Box::pin(offers.clone()).await?.get(&(payer, id)) {
                original.check_amount(open.amount, open.currency)?;
                original.check_reference(open.reference.text())?;
            }
            return Ok(payer);
        }
        (found, _) => found?,
    };
    original.check_amount(offer.amount, offer.currency)?;
    original.check_reference(offer.reference.text())?;
    Ok(offer.payer)
}

async fn find_offer(
    client: &Client,
    id: PaymentId,
    payer: Option<MemberId>,
) -> Result<LedgerEvent, Error> {
    let search = payer.into_iter().fold(PaymentSearch::by_id(id), PaymentSearch::sent_by);
    let found = client.find_payments(&search, Freshness::Session).await?;
    let events = found.events.iter().map(|it| it.event);
    let mut offers = events.filter(|it| it.payee == client.identity().member);
    let first = offers.next().ok_or_else(|| {
        Error::NotFound(format!("this member was made no offer with the id {id}").into())
    })?;
    match offers.find(|it| it.payer != first.payer).map(|second| (first.payer, second.payer)) {
        Some((first, second)) => Err(Error::Invalid(
            format!("members {first} and {second} have both used the id {id}: give --payer").into(),
        )),
        None => Ok(first),
    }
}

impl Original {
    pub(super) fn check_amount(&self, amount: Amount, currency: Currency) -> Result<(), Error> {
        let text = |(amount, currency): (Amount, Currency)| {
            format!("{} {currency}", currency.format_amount(amount.0))
        };
        compare("amount", self.money.map(text).as_deref(), &text((amount, currency)))
    }

    pub(super) fn check_reference(&self, reference: Option<&str>) -> Result<(), Error> {
        compare("EndToEndId", self.reference.as_deref(), reference.unwrap_or_default())
    }
}

fn compare(what: &str, stated: Option<&str>, found: &str) -> Result<(), Error> {
    match stated.filter(|stated| *stated != found) {
        Some(stated) => Err(Error::Invalid(
            format!(
                "the original's {what} is {stated:?}, but the payment with that id has {found:?}"
            )
            .into(),
        )),
        None => Ok(()),
    }
}
