//! What the ledger shows of a payment from or to the member: for a pacs.028, and to address a notice.

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Client, Error, Freshness, PaymentSearch};
use kestrel_types::{Amount, Currency, EventKind, MemberId, Operation, Outcome, PaymentId};

use super::{Common, READS_MAX, SendError, Sent, Status, claim, status::UETR_ADVICE};
use crate::{Action, FileError, Item, Original, PaymentFile};

/// One payment with the id that was sought.
pub(super) struct Standing {
    pub(super) payer: MemberId,
    /// The ledger names it to the payer only once an offer has ended.
    pub(super) payee: Option<MemberId>,
    pub(super) status: Status,
    amount: Amount,
    currency: Option<Currency>,
    reference: Option<String>,
}

/// Answers each transaction of a pacs.028. It sends nothing.
pub(super) async fn answer(
    client: &Client,
    common: &Common,
    file: &PaymentFile,
) -> Result<Sent, SendError> {
    client.member(client.identity().member, Freshness::Linearizable).await?;
    let ask = async |item: &Item| {
        let Action::Enquiry { payer, original } = &item.action else {
            unreachable!("a message has one kind")
        };
        match common.read(Box::pin(standing(client, item.id, *payer, original))).await {
            Ok(standing) => Ok(standing.status),
            Err(Error::Invalid(why)) => Err(FileError::at(item.line, why)),
            Err(Error::NotFound(why)) => Ok(Status::Unknown(Error::NotFound(
                format!("{why}, though one may be on its way. {UETR_ADVICE}").into(),
            ))),
            Err(error) => Ok(Status::Unknown(error)),
        }
    };
    let statuses = stream::iter(&file.items).map(&ask).buffered(READS_MAX).try_collect().await?;
    Ok(Sent { statuses, repeats: 0, shortfall: None })
}

/// The one payment with this id, and of this `payer` if one is named. It must be what `original` says.
pub(super) async fn standing(
    client: &Client,
    id: PaymentId,
    payer: Option<MemberId>,
    original: &Original,
) -> Result<Standing, Error> {
    let search = payer.into_iter().fold(PaymentSearch::by_id(id), PaymentSearch::sent_by);
    let (found, member) =
        (client.find_payments(&search, Freshness::Session).await?, client.identity().member);
    // What comes later says more of the same payment.
    let mut all = Vec::new();
    for entry in &found.entries {
        for credit in entry.received.iter().filter(|it| it.payment_id == Some(id)) {
            let (status, reference) = (Status::Settled(entry.place), credit.reference.clone());
            let of_payer = |payer| Standing {
                payer,
                payee: Some(member),
                status,
                amount: credit.amount,
                currency: None,
                reference,
            };
            all.extend(credit.payer.map(of_payer));
        }
        let Some(sent) =
            entry.sent.as_ref().filter(|it| it.request.operation.payment_id() == Some(id))
        else {
            continue;
        };
        let (operation, place) = (&sent.request.operation, entry.place);
        let (Operation::Transfer(transfer) | Operation::Offer { transfer, .. }) = operation.inner()
        else {
            continue;
        };
        let status = match (sent.outcome, operation.inner()) {
            _ if claim::is_of_late_offer(operation) => Status::late(place),
            // Any other claim is no payment.
            _ if transfer.amount.0 == 0 => continue,
            (Outcome::Refused(why), _) => Status::Refused(place, why),
            (_, Operation::Offer { .. }) => Status::Offered(place),
            _ => Status::Settled(place),
        };
        let (currency, reference) =
            (operation.stated_currency(), transfer.reference.as_deref().map(String::from));
        all.push(Standing {
            payer: sent.member,
            payee: None,
            status,
            amount: transfer.amount,
            currency,
            reference,
        });
    }
    for told in &found.events {
        let (event, place) = (told.event, told.place);
        let status = match event.kind {
            EventKind::Offered { id: of, .. } if of == id => Status::Offered(place),
            EventKind::OfferEnded(of, end) if of == id => Status::of_end(end, place),
            _ => continue,
        };
        let (currency, reference) =
            (Some(event.currency), event.reference.text().map(String::from));
        all.push(Standing {
            payer: event.payer,
            payee: Some(event.payee),
            status,
            amount: event.amount,
            currency,
            reference,
        });
    }
    let last = all.pop().ok_or_else(|| match found.truncated_before {
        Some(_) => Error::TooOld,
        None => Error::NotFound(format!("this member has no payment with the id {id}").into()),
    })?;
    if let Some(other) = all.iter().find(|it| it.payer != last.payer) {
        let why = format!(
            "members {} and {} have both used the id {id}: give --payer",
            other.payer, last.payer
        );
        return Err(Error::Invalid(why.into()));
    } else if last.amount.0 > 0 {
        let currency = last.currency.or(original.money.map(|it| it.1));
        currency.into_iter().try_for_each(|it| original.check_amount(last.amount, it))?;
        original.check_reference(last.reference.as_deref())?;
    }
    Ok(last)
}
