//! `kestrel balance` and `kestrel request`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use kestrel_api::{json::encode, pb};
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{AccountId, Height, MemberId, Request, Seq};

use super::{
    describe::{describe_account, describe_operation, effect},
    details::details_line,
    number,
    proof::write_proof,
    session::{Connection, FIRST_MEMBER},
};
use crate::output::{digits, show};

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
        return write_proof(&encode(&proof));
    }
    let read = session.wait("the balance", session.client.balance(args.account, freshness)).await?;
    let (json, text) = describe_account(&read, read.height);
    session.show(&json, text)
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
        let recorded = recorded.with_context(|| format!("as {}", name(member)))?;
        anyhow::Ok((member, session.client.token(), recorded))
    };
    let has_key = |member| args.connection.layout().key(member).exists();
    let may_be_the_operators = !args.connection.names_a_key() && has_key(MemberId::OPERATOR);
    let (member, height, recorded) = match look_up(FIRST_MEMBER).await {
        found if !may_be_the_operators || matches!(found, Ok((.., Some(_)))) => found?,
        found => match look_up(MemberId::OPERATOR).await {
            operators if !has_key(FIRST_MEMBER) => operators?,
            Ok(used @ (.., Some(_))) => used,
            // Otherwise the operator may have used it, and "unused" would mislead.
            Err(error) if error.downcast_ref() != Some(&Error::Retired) => found.and(Err(error))?,
            _ => found?,
        },
    };

    let mut response = pb::GetRequestResponse { height: height.0, ..Default::default() };
    let sender = name(member);
    let text = match recorded {
        None => format!(
            "unused so far by {sender}. An attempt that is still on its way may yet settle."
        ),
        Some(Recorded { operation, decision }) => {
            let outcome = number::describe_as(effect(&operation), decision).1;
            let text = describe_operation(&operation) + &details_line(operation.details());
            response.request = Some((&Request { seq: args.seq, operation }).into());
            response.answer = Some(decision.into());
            format!("{outcome}\n  {text}\n  sent by {sender}")
        }
    };
    let mut fields = encode(&response);
    fields["member"] = digits(member);
    show(json, &fields, text)
}

fn name(member: MemberId) -> String {
    match member {
        MemberId::OPERATOR => "the operator".into(),
        _ => format!("member {member}"),
    }
}
