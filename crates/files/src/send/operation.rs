//! What to send for a transaction, with whatever the file leaves to be looked up.

use std::{collections::HashMap, rc::Rc};

use futures_util::{
    FutureExt, TryStreamExt,
    future::{LocalBoxFuture, Shared},
};
use kestrel_client::{Client, Error, Freshness, Received};
use kestrel_types::{
    Amount, Currency, MemberId, Notice, NoticeKind, OpenOffer, Operation, PaymentId, Reason,
    Transfer,
};

use super::{
    Common, Run, SendError, Status, age,
    enquire::{Lookup, may_be_anothers, sum},
    status::UETR_ADVICE,
};
use crate::{
    Action, FileError, Item, Original,
    known::{Key, Known},
    labels::Labels,
    lookup::{Kind, Need, Payment},
    read::NO_REASON,
};

type OpenOffers = Rc<HashMap<PaymentId, Vec<OpenOffer>>>;

/// What the rows of one run share.
pub(super) struct Lookups<'a> {
    payments: Lookup<'a>,
    /// The member's open offers by their ids. They are listed once, if any row needs them.
    open_offers: Shared<LocalBoxFuture<'a, Result<OpenOffers, Error>>>,
}

impl<'a> Lookups<'a> {
    pub(super) fn new(client: &'a Client, common: &'a Common) -> Self {
        let list = async {
            let pages = client.offers(client.identity().member, Freshness::Session);
            let offers: Vec<_> = pages.map_ok(|page| page.items).try_concat().await?;
            let mut by_id = HashMap::<_, Vec<_>>::new();
            offers.into_iter().for_each(|it| by_id.entry(it.id).or_default().push(it));
            Ok(Rc::new(by_id))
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
    item @ &Item { id, ref action, .. }: &Item,
) -> Result<Operation, Error> {
    Ok(match *action {
        Action::Pay { .. } => item.payment(u32::MAX, None).expect("it is a payment"),
        Action::Answer { payer, rejection, ref original } => {
            let payer = payer_of_offer(run, lookups, id, payer, original).await?;
            let rejection = match item.origin.has_own_reason {
                true => Box::pin(unexplained(lookups, id, payer)).await?.or(rejection),
                false => rejection,
            };
            rejection.map_or(Operation::Accept { payer, id }, |reason| Operation::Reject {
                payer,
                id,
                reason,
            })
        }
        Action::Notice { kind, payment_id, to, reason, ref original } => {
            let find = async |to| parties(run, lookups, (kind, payment_id), to, original).await;
            let mut found = find(to).await;
            let is_ambiguous = kind != NoticeKind::Recall
                && to.is_none()
                && matches!(found, Err(Error::Invalid(_)));
            if is_ambiguous && item.origin.assignee.is_some() {
                match find(item.origin.assignee).await {
                    Err(Error::NotFound(_)) => {}
                    of_assignee => found = of_assignee,
                }
            }
            let (payer, to) = match found {
                // Since an earlier run, the floor may have passed the payment, and another payer may have used its id.
                Err(error) if is_ambiguous || error == Error::TooOld => {
                    let recorded = Box::pin(run.find(id)).await?;
                    let sent = recorded.as_ref().and_then(|it| it.operation.as_notice());
                    let is_same = |it: &&Notice| {
                        (it.kind, it.payment_id) == (kind, payment_id)
                            && to.is_none_or(|to| to == it.to)
                    };
                    sent.filter(is_same).map(|it| (it.payer, it.to)).ok_or(error)?
                }
                found => found?,
            };
            Operation::from(Notice { to, payer, payment_id, kind, reason }).with_id(id)
        }
        Action::Enquiry { .. } => unreachable!("nothing is sent for it"),
        Action::Return { payer, of, amount, currency, ref original } => {
            let found = Box::pin(lookups.payments.find(of.payment_id, payer, Need::End)).await;
            let member = run.client.identity().member;
            let mut received =
                found.and_then(|it| part_to_return(member, &it, (amount, currency), original));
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

/// The reason of an offer that was rejected with none. A repeat of that rejection must give the same.
async fn unexplained(
    lookups: &Lookups<'_>,
    id: PaymentId,
    payer: MemberId,
) -> Result<Option<Reason>, Error> {
    match lookups.payments.find(id, Some(payer), Need::End).await.map(|it| it.status) {
        Ok(Status::Rejected(_, reason)) if reason.to_string() == NO_REASON => Ok(Some(reason)),
        Ok(_) | Err(Error::NotFound(_) | Error::TooOld) => Ok(None),
        Err(error) => Err(error),
    }
}

/// The payer of the payment that a notice is about, and the member that the notice goes to.
async fn parties(
    run: &Run<'_>,
    lookups: &Lookups<'_>,
    (kind, payment_id): (NoticeKind, PaymentId),
    to: Option<MemberId>,
    original: &Original,
) -> Result<(MemberId, MemberId), Error> {
    let (member, is_recall) = (run.client.identity().member, kind == NoticeKind::Recall);
    let whose = if is_recall { Some(member) } else { to };
    // Only an offer's end tells its payer who was paid.
    let need = if is_recall && to.is_none() { Need::End } else { Need::Terms };
    let payment = Box::pin(lookups.payments.find(payment_id, whose, need)).await?;
    original.check(&Known::from(&payment))?;
    let unnamed = "the ledger does not tell the payer who was paid: name that bank, as OrgnlTxRef/CdtrAgt or as `payee`";
    match if is_recall { payment.payee.or(to) } else { Some(payment.payer) } {
        None => Err(Error::Invalid(unnamed.into())),
        Some(to) if to == member => Err(Error::Invalid("it would go to this member itself".into())),
        Some(to) => Ok((payment.payer, to)),
    }
}

/// The part of a payment that a return of `amount` is about. A link may have paid several of the member's accounts.
fn part_to_return(
    member: MemberId,
    payment @ &Payment { payer, id, .. }: &Payment,
    (amount, currency): (Amount, Currency),
    original: &Original,
) -> Result<Received, Error> {
    let is_paid = matches!(payment.status, Status::Settled(_));
    if !is_paid || payment.payee != Some(member) || payment.kind == Kind::Return {
        let why = format!("this member has received no payment with the id {id}");
        return Err(Error::NotFound(why.into()));
    }
    // The ledger refuses a return in another currency than its payment's.
    let known = Known { currency: payment.currency.or(Some(currency)), ..Known::from(payment) };
    let mut legs = payment.legs.clone();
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
    let Some(payer) = named else {
        let (offer, may_have_elders) =
            Box::pin(lookups.payments.find_offer(id, run.file.created)).await?;
        if may_have_elders {
            let open = Box::pin(lookups.open_offers.clone()).await?;
            if open.get(&id).into_iter().flatten().any(|it| it.payer != offer.payer) {
                return Err(may_be_anothers());
            }
        }
        if offer.kind != Kind::Offer {
            let why = format!("this member was made no offer with the id {id}");
            return Err(Error::NotFound(why.into()));
        }
        return original.check(&Known::from(&offer)).map(|()| offer.payer);
    };
    if *original == Original::default() {
        return Ok(payer);
    } else if let Some(known) = run.common.offers.get(Key::new(run.timeline, payer, id)) {
        return original.check(&known).map(|()| payer);
    }
    let known = match Box::pin(lookups.payments.find(id, named, Need::Terms)).await {
        // The ledger refuses this answer alone, unless the offer has outlived the retained history.
        Err(Error::NotFound(_) | Error::TooOld) => {
            let open = Box::pin(lookups.open_offers.clone()).await?;
            let Some(open) = open.get(&id).into_iter().flatten().find(|it| it.payer == payer)
            else {
                return Ok(payer);
            };
            let OpenOffer { from, to, amount, currency, .. } = *open;
            let legs = vec![Transfer {
                from,
                to,
                amount,
                reference: open.reference.text().map(Box::from),
            }];
            Known { legs, currency: Some(currency), labels: Labels::default(), made: None }
        }
        found => Known::from(&found?),
    };
    original.check(&known).map(|()| payer)
}
