//! `kestrel member list`, `account list`, `hold list` and `offer list`.
//!
//! Each writes a line for an item as its page arrives. Only a whole listing ends with the count.

use std::{pin::pin, process::ExitCode};

use anyhow::{Context, Result};
use futures_util::{Stream, TryStreamExt};
use kestrel_api::{json::encode, pb};
use kestrel_client::{Error, Freshness::Linearizable, Page};
use kestrel_types::{Account, MemberId, Reference};
use serde_json::{Value, json};

use super::{
    describe::{describe_position, describe_status, time},
    session::Session,
};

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

pub(super) async fn offers(session: &Session, whose: Whose) -> Result<ExitCode> {
    let pages = session.client.offers(whose.member(session), Linearizable);
    list(session, "offers", pages, |it| {
        let name = format!("offer {} of member {} to member {}", it.id, it.payer, it.payee);
        let rest = ending(it.reference, time(it.expires));
        let text = format!("{name}: {} from {} to {}{rest}", it.amount, it.from, it.to);
        (encode(&pb::OpenOffer::from(it)), text)
    })
    .await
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
