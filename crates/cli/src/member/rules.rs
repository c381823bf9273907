//! `kestrel rules`: which version of the rules is in force, and activating a newer one.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use kestrel_types::{
    Admin, MemberId, Operation, Outcome, Refusal, ReplicaId, RulesVersion, Support,
};
use serde_json::json;

use super::{
    number::Numbering,
    proposal::Proposal,
    session::{Connection, Session},
};
use crate::output::note;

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
    /// Show the rules in force, and those that each replica can run.
    Show,
    /// Put newer rules in force. No replica can then go back to a release that lacks them.
    Activate {
        /// Their version. Every replica must be up and able to run it.
        rules: RulesVersion,
        /// Go on without these replicas, which then stop until they are upgraded.
        #[arg(long, value_delimiter = ',', value_name = "REPLICA")]
        without: Vec<ReplicaId>,
    },
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let Command::Activate { rules, without } = args.command else { return show(&session).await };
    let activate = Admin::ActivateRules { rules, without: without.into() };
    if args.proposal.is_wanted() {
        return args.proposal.write(&session, vec![activate], &[]).await;
    }
    Proposal::ensure_needless_or_sent(&session, &args.numbering).await?;
    let submitted = args.numbering.submit(&session, Operation::Admin(activate.into())).await?;
    let unsupported = Outcome::Refused(Refusal::RulesUnsupported);
    if submitted.result.as_ref().is_ok_and(|decision| decision.outcome == unsupported)
        && let Ok(support) = session.wait("the replicas' rules", session.client.support()).await
    {
        note(describe(&session, &support));
    }
    submitted.report(&session, &[])
}

async fn show(session: &Session) -> Result<ExitCode> {
    let (header, _) = session.wait("the newest header", session.client.header(None)).await?;
    let (rules, support) = (header.next_rules, session.client.support().await?);
    let text = format!("rules version {rules} is in force\n{}", describe(session, &support));
    session.show(&json!({ "rules": rules, "supported_rules": support }), text)
}

fn describe(session: &Session, support: &Support) -> String {
    let lines =
        session.client.profile().voters().ids().iter().zip(&support.0).map(|(id, set)| match set {
            Some(set) => format!("  replica {id} can run these versions: {set}"),
            None => format!("  replica {id} has not been heard from lately"),
        });
    Vec::from_iter(lines).join("\n")
}
