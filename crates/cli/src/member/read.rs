//! `kestrel balance` and `kestrel request`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_api::pb;
use kestrel_client::{Freshness, Recorded};
use kestrel_types::{
    Account, AccountId, AccountStatus, Height, MemberId, Operation, Request, Seq, Transfer,
};
use serde_json::{Value, json};

use super::{
    number,
    proof::write_proof,
    session::{Connection, FIRST_MEMBER},
};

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
pub(super) fn describe_request(request: &Request) -> (Value, String) {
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

pub(super) async fn request(args: RequestArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    let status = session.client.status(args.client, args.seq, Freshness::Linearizable);
    let Some(Recorded { operation, decision }) = session.wait("the request", status).await? else {
        let text = "unused so far. An attempt that is still on its way may yet settle.";
        return session.show(&json!({ "outcome": "unused" }), text);
    };
    let (mut json, outcome) = number::describe(decision);
    let (request, text) = describe_request(&Request { seq: args.seq, operation });
    json["request"] = request;
    session.show(&json, format_args!("{outcome}\n  {text}"))
}
