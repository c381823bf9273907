//! What to send for a transaction, with whatever the file leaves to be looked up.

use std::{collections::HashMap, rc::Rc};

use futures_util::{
    FutureExt, TryStreamExt,
    future::{LocalBoxFuture, Shared},
};
use kestrel_client::{Client, Error, Freshness, Received};
use kestrel_types::{
    Amount, MemberId, Notice, NoticeKind, OpenOffer, Operation, PaymentId, Transfer,
};

use super::{
    Common, Run, SendError, Status, age,
    enquire::{Lookup, sum},
    status::UETR_ADVICE,
};
use crate::{
    Action, FileError, Item, Original,
    known::{Key, Known},
    labels::Labels,
    lookup::{Kind, Need, Payment},
};

type OpenOffers = Rc<HashMap<(MemberId, PaymentId), OpenOffer>>;

/// What the rows of one run share.
pub(super) struct Lookups<'a> {
    payments: Lookup<'a>,
    /// The member's open offers by their payers and ids. They are listed once, if any row needs them.
    open_offers: Shared<LocalBoxFuture<'a, Result<OpenOffers, Error>>>,
}

impl<'a> Lookups<'a> {
    pub(super) fn new(client: &'a Client, common: &'a Common) -> Self {
        let list = async {
            let pages = client.offers(client.identity().member, Freshness::Session);
            let offers: Vec<_> = pages.map_ok(|page| page.items).try_concat().await?;
            Ok(Rc::new(offers.into_iter().map(|it| ((it.payer, it.id), it)).collect()))
        };
        Self { payments: Lookup::new(client, common), open_offers: list.boxed_local().shared() }
    }
}

pub(super) async fn of(
    run: &Run<'_>,
    lookups: &Lookups<'_>,
    item: &Item,
) -> Result<Operation, SendError> {
    resolve(run, lookups, item).await.map_err(|error| match error {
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
    lookups: &Lookups<'_>,
    item @ &Item { id, ref action, ref origin, .. }: &Item,
) -> Result<Operation, Error> {
    Ok(match *action {
        Action::Pay { .. } => item.payment(u32::MAX).expect("it is a payment"),
        Action::Answer { payer, rejection, ref original } => {
            let payer = payer_of_offer(run, lookups, id, payer, original).await?;
            rejection.map_or(Operation::Accept { payer, id }, |reason| Operation::Reject {
                payer,
                id,
                reason,
            })
        }
        Action::Notice { kind, payment_id, to, reason, ref original } => {
            let (member, is_recall) = (run.client.identity().member, kind == NoticeKind::Recall);
            let whose = if is_recall { Some(member) } else { to };
            // Only an offer's end tells its payer who was paid.
            let need = if is_recall && to.is_none() { Need::End } else { Need::Terms };
            let payment = Box::pin(lookups.payments.find(payment_id, whose, need)).await?;
            original.check(&Known::from(&payment))?;
            let Payment { payer, payee, .. } = payment;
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
            let found = Box::pin(lookups.payments.find(of.payment_id, payer, Need::End)).await;
            let member = run.client.identity().member;
            let mut received = found.and_then(|it| part_to_return(member, &it, amount, original));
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

/// The part of a payment that a return of `amount` is about. A link may have paid several of the member's accounts.
fn part_to_return(
    member: MemberId,
    payment @ &Payment { payer, id, .. }: &Payment,
    amount: Amount,
    original: &Original,
) -> Result<Received, Error> {
    let is_paid = matches!(payment.status, Status::Settled(_));
    if !is_paid || payment.payee != Some(member) || payment.kind == Kind::Return {
        let why = format!("this member has received no payment with the id {id}");
        return Err(Error::NotFound(why.into()));
    }
    let (known, mut legs) = (Known::from(payment), payment.legs.clone());
    legs.sort_by_key(|it| (it.from, it.to));
    let mut parts = Vec::from_iter(legs.chunk_by(|a, b| (a.from, a.to) == (b.from, b.to)));
    if parts.len() > 1 {
        parts.retain(|it| sum(it) >= amount && original.check_legs(it, &known).is_ok());
    }
    let &[part] = &parts[..] else {
        original.check(&known)?;
        let why = format!(
            "several legs of the payment {id} may be meant: give the original amount of one"
        );
        return Err(Error::Invalid(why.into()));
    };
    original.check_legs(part, &known)?;
    Ok(Received { payer, id, from: part[0].from, to: part[0].to, amount: sum(part) })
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
    lookups: &Lookups<'_>,
    id: PaymentId,
    named: Option<MemberId>,
    original: &Original,
) -> Result<MemberId, Error> {
    if let Some(payer) = named.filter(|_| *original == Original::default()) {
        return Ok(payer);
    }
    // Only a search can show that no second payer has used the id.
    if let Some(payer) = named
        && let Some(known) = run.common.offers.get(Key::new(run.timeline, payer, id))
    {
        return original.check(&known).map(|()| payer);
    }
    match (Box::pin(lookups.payments.find(id, named, Need::Terms)).await, named) {
        // The ledger refuses this answer alone, unless the offer has outlived the retained history.
        (Err(Error::NotFound(_) | Error::TooOld), Some(payer)) => {
            if let Some(open) = Box::pin(lookups.open_offers.clone()).await?.get(&(payer, id)) {
                let reference = open.reference.text().map(Box::from);
                let transfer =
                    Transfer { reference, ..Transfer::new(open.from, open.to, open.amount) };
                let (legs, currency) = (vec![transfer], Some(open.currency));
                original.check(&Known { legs, currency, labels: Labels::default(), made: None })?;
            }
            Ok(payer)
        }
        (Ok(payment), None) if payment.kind != Kind::Offer => {
            Err(Error::NotFound(format!("this member was made no offer with the id {id}").into()))
        }
        (found, _) => found.and_then(|it| original.check(&Known::from(&it)).map(|()| it.payer)),
    }
}
