//! `kestrel policy`: whether the ledger requires signatures, and how many approvers an order needs.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use kestrel_api::{json::encode, pb};
use kestrel_client::Freshness;
use kestrel_types::{APPROVALS_MAX, Admin, MemberId, Policy};

use super::{number::Numbering, plain_words, proposal::Proposal, session::Connection};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    proposal: Proposal,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Show what the ledger requires.
    Show,
    /// Let only signing keys send requests. Bearer keys can then only read. Send this with a signing key.
    RequireSignatures {
        /// How many approvers must sign an order. With 0 a full key of the operator's acts alone.
        #[arg(long, value_name = "N")]
        #[arg(value_parser = clap::value_parser!(u8).range(..=APPROVALS_MAX as i64))]
        approvals: u8,
    },
    /// Let bearer keys send requests again, and require no approvals. Signing keys must still sign.
    AllowBearer,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let policy = match args.command {
        Command::RequireSignatures { approvals } => Policy { requires_signatures: true, approvals },
        Command::AllowBearer => Policy::default(),
        Command::Show => {
            let own =
                session.client.member(session.client.identity().member, Freshness::Linearizable);
            let policy = session.wait("the policy", own).await?.value.policy;
            return session.show(&encode(&pb::Policy::from(policy)), plain_words::policy(policy));
        }
    };
    args.proposal.or_submit(&session, &args.numbering, Admin::SetPolicy { policy }).await
}
