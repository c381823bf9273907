//! Sends a file's transactions, and finds out how each stands.

mod age;
mod rounds;

use std::collections::{HashMap, HashSet};

use futures_util::{StreamExt, TryStreamExt, future::try_join, stream};
use kestrel_client::{Client, Decision, Error, Freshness, PaymentSearch};
use kestrel_types::{
    EventKind, Height, MemberId, OfferEnd, Operation, Outcome, PaymentId, Place, Reason, Refusal,
};

use crate::{Action, FileError, Item, PaymentFile};

/// The most reads at once, which is within a member's quota at a gateway.
const READS_MAX: usize = 8;
/// Only so many paying accounts are read beforehand. The ledger checks the others as it pays.
const CHECKED_ACCOUNTS_MAX: usize = 64;

/// How a transaction stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// It has taken effect. For an offer, that means that it was accepted.
    Settled(Place),
    /// It is an offer that awaits its payee.
    Offered(Place),
    /// The ledger refused it, or it is an offer that has lapsed.
    Refused(Place, Refusal),
    /// It is an offer that its payee rejected.
    Rejected(Place, Reason),
    /// Its id, or another of its series, was used for a different payment.
    Conflict,
    /// It may have settled, or may yet. Send the file again.
    Unknown(Error),
}

/// What became of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    /// One for each of its transactions.
    pub statuses: Vec<Status>,
    /// How many of them the ledger had recorded before this run began.
    pub repeats: usize,
}

/// Why none of a file was sent.
#[derive(Debug, thiserror::Error)]
pub enum SendError {
    /// The file does not fit the ledger.
    #[error(transparent)]
    File(#[from] FileError),
    /// The ledger could not be read.
    #[error(transparent)]
    Client(#[from] Error),
}

impl Status {
    fn of(action: &Action, Decision { outcome, place }: Decision) -> Self {
        match (outcome, action) {
            (Outcome::Refused(why), _) => Self::Refused(place, why),
            (_, Action::Pay { lifetime_ms: Some(_), .. }) => Self::Offered(place),
            (_, Action::Answer { rejection: Some(reason), .. }) => Self::Rejected(place, *reason),
            _ => Self::Settled(place),
        }
    }

    /// A stable name for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Settled(_) => "settled",
            Self::Offered(_) => "offered",
            Self::Refused(..) => "refused",
            Self::Rejected(..) => "rejected",
            Self::Conflict => "conflict",
            Self::Unknown(_) => "unknown",
        }
    }

    /// Where the ledger recorded it.
    pub fn place(&self) -> Option<Place> {
        match *self {
            Self::Settled(place)
            | Self::Offered(place)
            | Self::Refused(place, _)
            | Self::Rejected(place, _) => Some(place),
            Self::Conflict | Self::Unknown(_) => None,
        }
    }

    /// If something went wrong: its ISO 20022 reason code, and a sentence for people.
    pub fn reason(&self) -> Option<(String, String)> {
        Some(match self {
            Self::Settled(_) | Self::Offered(_) => return None,
            Self::Refused(_, why) => {
                (why.iso20022().unwrap_or("NARR").into(), why.explanation().into())
            }
            Self::Rejected(_, reason) => (reason.to_string(), "The payee rejected it.".into()),
            Self::Conflict => {
                ("AM05".into(), "Its id, or that of a like row, was used for a different payment. It may have been paid before.".into())
            }
            Self::Unknown(error) => ("NARR".into(), error.to_string()),
        })
    }
}

/// Checks a file against the ledger, and then sends all of it. `progress` is told how many transactions have
/// been "checked", and then how many "answered".
///
/// Each transaction stands alone, so some may be refused. It is safe to call this again, from any machine. A file
/// whose first run could be past retention is refused.
pub async fn send(
    client: &Client,
    file: &PaymentFile,
    progress: impl Fn(&'static str, usize),
) -> Result<Sent, SendError> {
    let start: Height =
        client.member(client.identity().member, Freshness::Linearizable).await?.height;
    let ((), since) =
        try_join(check_paying_accounts(client, &file.items), age::check(client, file, start))
            .await?;
    let items = file.items.iter().enumerate().inspect(|(done, _)| progress("checked", *done));
    let operations = stream::iter(items).map(|(_, item)| operation(client, item));
    let operations = operations.buffered(READS_MAX).try_collect().await?;
    let mut statuses =
        rounds::submit(client, file, operations, since, start, |done| progress("answered", done))
            .await;
    let repeats =
        statuses.iter().filter_map(Status::place).filter(|place| place.height <= start).count();
    if repeats > 0
        && let Err(error) = follow_offers(client, &file.items, &mut statuses).await
    {
        let open = statuses.iter_mut().filter(|status| matches!(status, Status::Offered(_)));
        open.for_each(|status| *status = Status::Unknown(error.clone()));
    }
    Ok(Sent { statuses, repeats })
}

/// A wrong key or currency would have every payment refused, and a refusal uses the payment's id up.
async fn check_paying_accounts(client: &Client, items: &[Item]) -> Result<(), SendError> {
    let mut seen = HashSet::new();
    let payers = items.iter().filter_map(|item| match item.action {
        Action::Pay { ref transfer, currency, .. } => {
            seen.insert((transfer.from, currency)).then_some((item.line, transfer.from, currency))
        }
        _ => None,
    });
    let check = async |(line, account, currency)| {
        let member = client.identity().member;
        let why = match client.balance(account, Freshness::Session).await {
            Ok(own) if own.owner == member && own.currency == currency => return Ok(()),
            Ok(own) if own.owner == member => {
                format!("the amount is in {currency}, but account {account} holds {}", own.currency)
            }
            Ok(_) | Err(Error::NotFound(_)) => format!("member {member} has no account {account}"),
            Err(error) => return Err(error.into()),
        };
        Err(FileError::at(line, why).into())
    };
    stream::iter(payers.take(CHECKED_ACCOUNTS_MAX))
        .map(&check)
        .buffered(READS_MAX)
        .try_collect()
        .await
}

/// What to send for a transaction, with whatever the file leaves to be looked up.
async fn operation(
    client: &Client,
    &Item { line, id, ref action, .. }: &Item,
) -> Result<Operation, SendError> {
    let at_line = |error| match error {
        Error::NotFound(why) | Error::Invalid(why) => FileError::at(line, why).into(),
        Error::TooOld => {
            FileError::at(line, "the retained history does not have that payment").into()
        }
        other => SendError::Client(other),
    };
    Ok(match *action {
        Action::Pay { ref transfer, currency, lifetime_ms } => {
            let payment = match lifetime_ms {
                Some(lifetime_ms) => Operation::Offer { transfer: transfer.clone(), lifetime_ms },
                None => Operation::Transfer(transfer.clone()),
            };
            payment.in_currency(currency).with_id(id)
        }
        Action::Answer { payer, rejection } => {
            let payer = match payer {
                Some(payer) => payer,
                None => Box::pin(payer_of_offer(client, id)).await.map_err(at_line)?,
            };
            rejection.map_or(Operation::Accept { payer, id }, |reason| Operation::Reject {
                payer,
                id,
                reason,
            })
        }
        Action::Return { payer, of, amount, currency } => {
            let received = Box::pin(client.received(of.payment_id, payer, Freshness::Session));
            let returned = received.await.map_err(at_line)?.returning(amount, of.reason);
            Operation::from(returned).in_currency(currency).with_id(id)
        }
    })
}

async fn payer_of_offer(client: &Client, id: PaymentId) -> Result<MemberId, Error> {
    let found = client.find_payments(&PaymentSearch::by_id(id), Freshness::Session).await?;
    let offers = found.events.iter().filter(|it| it.event.payee == client.identity().member);
    let mut payers = offers.map(|it| it.event.payer);
    let first = payers.next().ok_or_else(|| {
        Error::NotFound(format!("this member was made no offer with the id {id}").into())
    })?;
    match payers.find(|payer| *payer != first) {
        Some(second) => Err(Error::Invalid(
            format!("members {first} and {second} have both used the id {id}: give --payer").into(),
        )),
        None => Ok(first),
    }
}

/// Reads the member's events from the file's first offer up to the present, and notes the offers that have ended.
async fn follow_offers(
    client: &Client,
    items: &[Item],
    statuses: &mut [Status],
) -> Result<(), Error> {
    let offered =
        items.iter().zip(statuses).filter(|(_, status)| matches!(status, Status::Offered(_)));
    let mut open = HashMap::<_, _>::from_iter(offered.map(|(item, status)| (item.id, status)));
    let Some(first) = open.values().filter_map(|status| status.place()).min() else {
        return Ok(());
    };
    let now = client.feed_from_now().await?.cursor();
    let mut feed = client.feed(first).only_events();
    while feed.cursor() < now && !open.is_empty() {
        for told in feed.next_page().await?.events {
            if let EventKind::OfferEnded(id, end) = told.event.kind
                && told.event.payer == client.identity().member
                && let Some(status) = open.remove(&id)
            {
                *status = match end {
                    OfferEnd::Accepted => Status::Settled(told.place),
                    OfferEnd::Rejected(reason) => Status::Rejected(told.place, reason),
                    OfferEnd::Expired => Status::Refused(told.place, Refusal::OfferExpired),
                    OfferEnd::Cancelled => Status::Refused(told.place, Refusal::OfferCancelled),
                };
            }
        }
    }
    Ok(())
}
