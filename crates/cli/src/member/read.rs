//! `kestrel balance` and `kestrel request`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use kestrel_api::pb;
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{
    Account, AccountId, AccountStatus, Height, MemberId, Operation, Request, Seq, Transfer,
};
use serde_json::{Value, json};

use super::{
    number,
    proof::write_proof,
    session::{Connection, FIRST_MEMBER},
};
use crate::output::show;

#[derive(clap::Args)]
pub(crate) struct BalanceArgs {
    /// The account.
    account: AccountId,
    /// Read any state that is final this far, rather than the very newest.
    #[arg(long, value_name = "HEIGHT")]
    token: Option<Height>,
    /// Write a proof of the balance, for `kestrel verify`.
    #[arg(long)]
    proof: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn balance(args: BalanceArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let freshness = args.token.map_or(Freshness::Linearizable, Freshness::AtLeast);
    if args.proof {
        let proof = session.client.balance_proof(args.account, freshness);
        let proof = pb::BalanceProof::from(&session.wait("the proof", proof).await?);
        return write_proof(&kestrel_api::json::encode(&proof));
    }
    let read = session.wait("the balance", session.client.balance(args.account, freshness)).await?;
    let (json, text) = describe_account(&read, read.height);
    session.show(&json, text)
}

/// An account for programs and for people.
pub(super) fn describe_account(account: &Account, height: Height) -> (Value, String) {
    let Account { id, owner, currency, balance, held, overdraft, status } = *account;
    let state = match status {
        AccountStatus::Open => "open",
        AccountStatus::Frozen => "frozen",
        AccountStatus::Closed => "closed",
    };
    let available = account.available();
    let json = json!({
        "account": id, "owner": owner, "currency": currency.to_string(), "state": state,
        "balance": balance, "held": held, "overdraft": overdraft, "available": available,
        "height": height,
    });
    let text = format!(
        "account {id} of member {owner}, {state}, in minor units of {currency} at height {height}\n  \
         balance   {balance:>15}\n  held      {held:>15}\n  overdraft {overdraft:>15}\n  \
         available {available:>15}"
    );
    (json, text)
}

/// A request for programs, as the HTTP API writes it, and for people.
pub(crate) fn describe_request(request: &Request) -> (Value, String) {
    (kestrel_api::json::encode(&pb::Request::from(request)), describe_operation(&request.operation))
}

pub(super) fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Transfer(transfer) => describe_transfer(transfer),
        Operation::Linked(link) => {
            format!("linked: {}", link.iter().map(describe_transfer).collect::<Vec<_>>().join(", "))
        }
        Operation::Hold(hold) => format!("hold {}: {}", hold.id, describe_transfer(&hold.transfer)),
        Operation::Confirm(it) => {
            format!("confirm hold {}: {}", it.id, describe_transfer(&it.transfer))
        }
        Operation::Release(id) => format!("release hold {id}"),
        Operation::Admin(admin) => {
            kestrel_api::json::encode(&pb::Admin::from(&**admin)).to_string()
        }
    }
}

pub(super) fn describe_transfer(transfer: &Transfer) -> String {
    format!("{} {}", transfer.amount, describe_route(transfer))
}

/// The reference is its sender's own text, so it is quoted and escaped: it must not pass for ours.
pub(super) fn describe_route(Transfer { from, to, reference, .. }: &Transfer) -> String {
    let reference = reference.as_ref().map(|text| format!(" {text:?}")).unwrap_or_default();
    format!("from {from} to {to}{reference}")
}

#[derive(clap::Args)]
pub(crate) struct RequestArgs {
    /// The client number that sent it.
    #[arg(long)]
    client: u64,
    /// Its sequence number.
    #[arg(long)]
    seq: Seq,
    #[command(flatten)]
    connection: Connection,
}

/// Each member has numbers of its own. A command that names no key sends as the first member or as
/// the operator, so the number that it printed is looked for among those of both.
pub(super) async fn request(args: RequestArgs, json: bool) -> Result<ExitCode> {
    let look_up = async |default| {
        let session = args.connection.open(default, json)?;
        let member = session.client.identity().member;
        let status = session.client.status(args.client, args.seq, Freshness::Linearizable);
        let recorded = session.wait("the request", status).await;
        anyhow::Ok((member, recorded.with_context(|| format!("as {}", name(member)))?))
    };
    let has_key = |member| args.connection.layout().key(member).exists();
    let may_be_the_operators = !args.connection.names_a_key() && has_key(MemberId::OPERATOR);
    let (member, recorded) = match look_up(FIRST_MEMBER).await {
        found if !may_be_the_operators || matches!(found, Ok((_, Some(_)))) => found?,
        found => match look_up(MemberId::OPERATOR).await {
            operators if !has_key(FIRST_MEMBER) => operators?,
            Ok(used @ (_, Some(_))) => used,
            // Otherwise the operator may have used it, and "unused" would mislead.
            Err(error) if error.downcast_ref() != Some(&Error::Retired) => found.and(Err(error))?,
            _ => found?,
        },
    };

    let sender = name(member);
    let Some(Recorded { operation, decision }) = recorded else {
        let text = format!(
            "unused so far by {sender}. An attempt that is still on its way may yet settle."
        );
        return show(json, &json!({ "outcome": "unused", "member": member }), text);
    };
    let (mut fields, outcome) = number::describe(decision);
    let (request, text) = describe_request(&Request { seq: args.seq, operation });
    (fields["request"], fields["member"]) = (request, json!(member));
    show(json, &fields, format_args!("{outcome}\n  {text}\n  sent by {sender}"))
}

fn name(member: MemberId) -> String {
    match member {
        MemberId::OPERATOR => "the operator".into(),
        _ => format!("member {member}"),
    }
}
