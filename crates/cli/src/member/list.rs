//! `kestrel member list`, `account list`, `hold list` and `offer list`.
//!
//! Each writes a line for an item as its page arrives. Only a whole listing ends with the count.

use std::{pin::pin, process::ExitCode};

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use kestrel_api::{json::encode, pb};
use kestrel_client::{
    Client, Error,
    Freshness::{self, Linearizable},
    Page, PaymentSearch,
};
use kestrel_types::{Account, Details, EventKind, MemberId, OpenOffer, Reference};
use serde_json::{Value, json};

use super::{
    describe::{describe_position, describe_status, time},
    details::details_line,
    session::Session,
};

/// The most lookups at once, which is within a member's quota at a gateway.
const LOOKUPS_MAX: usize = 8;

#[derive(clap::Args)]
pub(super) struct Whose {
    /// The member, which only the operator may choose [default: your own]
    #[arg(long)]
    member: Option<MemberId>,
}

impl Whose {
    pub(super) fn is_own(&self) -> bool {
        self.member.is_none()
    }

    pub(super) fn member(&self, session: &Session) -> MemberId {
        self.member.unwrap_or(session.client.identity().member)
    }
}

pub(super) async fn members(session: &Session) -> Result<ExitCode> {
    list(session, "members", session.client.members(Linearizable), |it| {
        let suspended = if it.suspended { ", suspended" } else { "" };
        let positions =
            String::from_iter(it.positions.iter().map(|it| format!("; {}", describe_position(it))));
        (
            encode(&pb::ListedMember::from(it)),
            format!("member {} {:?}{suspended}{positions}", it.id, it.name),
        )
    })
    .await
}

pub(super) async fn directory(session: &Session) -> Result<ExitCode> {
    list(session, "members", session.client.directory(Linearizable), |it| {
        let bic = it.bic.map(|bic| format!(", {bic}")).unwrap_or_default();
        let account = it.account.map(|id| format!(", account {id}")).unwrap_or_default();
        let signed_off = if it.presence.signed_off { ", signed off" } else { "" };
        let offers_only = if it.presence.offers_only { ", takes only offers" } else { "" };
        let text =
            format!("member {} {:?}{bic}{account}{signed_off}{offers_only}", it.member, it.name);
        (encode(&pb::DirectoryEntry::from(it)), text)
    })
    .await
}

pub(super) async fn accounts(session: &Session, whose: Whose) -> Result<ExitCode> {
    let pages = session.client.accounts(whose.member(session), Linearizable);
    list(session, "accounts", pages, |it| {
        let Account { id, currency, balance, held, overdraft, .. } = it;
 let state = describe_status(it.status);
        let text = format!("account {id}, {state}, {currency}: balance {balance}, held {held}, overdraft {overdraft}");
(encode(&pb::Account::from(it)), text)
    })
    .await
}

pub(super) async fn holds(session: &Session, whose: Whose) -> Result<ExitCode> {
    let pages = session.client.holds(whose.member(session), Linearizable);
    list(session, "holds", pages, |it| {
        let rest = ending(it.reference.unwrap_or_default(), time(it.expires));
        let text = format!("hold {}: {} from {} to {}{rest}", it.id, it.amount, it.from, it.to);
        (encode(&pb::OpenHold::from(it)), text)
    })
    .await
}

pub(super) async fn offers(
    session: &Session,
    whose: Whose,
    with_details: bool,
) -> Result<ExitCode> {
    let look_up = async |offer: OpenOffer| {
        let details = match with_details {
            true => Box::pin(details_of(&session.client, &offer)).await?,
            false => Some(None),
        };
        Ok::<_, Error>((offer, details))
    };
    let pages = session.client.offers(whose.member(session), Linearizable);
    let pages = pages.and_then(async |Page { items, height }| {
        let items = stream::iter(items).map(&look_up).buffered(LOOKUPS_MAX).try_collect().await?;
        Ok(Page { items, height })
    });
    list(session, "offers", pages, |(it, details)| {
        let name = format!("offer {} of member {} to member {}", it.id, it.payer, it.payee);
        let rest = ending(it.reference, time(it.expires));
        let mut text = format!("{name}: {} from {} to {}{rest}", it.amount, it.from, it.to);
        let mut json = encode(&pb::OpenOffer::from(it));
        match details {
            Some(None) => {}
            Some(Some(details)) => {
                json["details"] = json!(hex::encode(&**details));
                text += &details_line(Some(details));
            }
            None => {
                json["details_unknown"] = json!(true);
                text += "\n  Any details are past retention.";
            }
        }
        (json, text)
    })
    .await
}

/// Only the block that made an offer has its details. It is `None` if that is past retention.
async fn details_of(client: &Client, offer: &OpenOffer) -> Result<Option<Option<Details>>, Error> {
    let search = PaymentSearch::by_id(offer.id).sent_by(offer.payer);
    let events = match client.find_payments(&search, Freshness::Session).await {
        Err(Error::TooOld) => return Ok(None),
        found => found?.events,
    };
    let made = events.into_iter().rfind(|it| matches!(it.event.kind, EventKind::Offered { .. }));
    Ok(made.map(|it| it.details))
}

fn ending(reference: Reference, until: String) -> String {
    let quoted = reference.text().map(|text| format!(" {text:?}"));
    format!("{}, until {until}", quoted.unwrap_or_default())
}

async fn list<T>(
    session: &Session,
    what: &str,
    pages: impl Stream<Item = Result<Page<T>, Error>>,
    describe: impl Fn(&T) -> (Value, String),
) -> Result<ExitCode> {
    let (mut pages, mut count) = (pin!(pages), 0);
    let cut_short = || format!("the list of {what} is not complete");
    while let Some(page) =
        session.wait(format!("the {what}"), pages.try_next()).await.with_context(cut_short)?
    {
        for (json, text) in page.items.iter().map(&describe) {
            session.show(&json, text)?;
        }
        count += page.items.len();
    }
    session.show(&json!({ "complete": true, "count": count }), format!("{what} in all: {count}"))
}
