//! `kestrel date`: the ledger's date against the replicas' clocks, and confirming a jump of over a day.

use std::{process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kestrel_api::{json::encode, pb};
use kestrel_types::{Admin, DATE_JUMP_MAX, DateStatus, MemberId, Timestamp};

use super::{
    describe::time,
    history::parse_time,
    number::Numbering,
    proposal::Proposal,
    session::{Connection, Session},
};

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
    /// Show the ledger's date, and the date that the replicas' clocks agree on.
    Show,
    /// Let the ledger's date jump ahead by over a day, as after a long blackout. A jump cannot be undone.
    Confirm {
        /// Today's date, such as 2027-01-31. Take it from a source that the replicas do not use.
        #[arg(value_parser = parse_date)]
        date: Timestamp,
    },
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let status = session.wait("the ledger's date", session.client.date()).await;
    let Command::Confirm { date } = args.command else { return show(&session, status?) };
    let status = match status {
        Ok(status) => status,
        Err(error) => return args.numbering.give_up(&session, error),
    };
    check_against_clocks(date, status).context("nothing was sent")?;
    args.proposal.or_submit(&session, &args.numbering, Admin::ConfirmDate { date }).await
}

/// A day stands for its noon in UTC, which is within a day of nearly all of it in any time zone.
fn parse_date(text: &str) -> Result<Timestamp> {
    let date = parse_time(text).or_else(|_| parse_time(&format!("{text}T12:00:00Z")));
    date.context("give a day such as 2027-01-31, or a time such as 2027-01-31T09:00:00Z")
}

/// The ledger records any confirmation, but one that the clocks do not match has no effect.
fn check_against_clocks(date: Timestamp, status: DateStatus) -> Result<()> {
    let clocks = status.clocks.context(
        "no majority of the replicas' clocks agree on a date. Correct the clocks, or start more \
         replicas: `kestrel status` says which",
    )?;
    ensure!(
        Duration::from_micros(date.0.abs_diff(clocks.0)) <= DATE_JUMP_MAX,
        "the replicas' clocks say {}, which is over a day from {}. If they are wrong, correct them",
        time(clocks),
        time(date)
    );
    Ok(())
}

fn show(session: &Session, status: DateStatus) -> Result<ExitCode> {
    let clocks = status.clocks.map_or_else(|| "no majority agrees".into(), time);
    let mut text = format!("the ledger's date:     {}\n", time(status.ledger));
    text += &format!("the replicas' clocks:  {clocks}");
    if !status.is_known {
        text +=
            "\nThe date is in doubt, so payments are refused. `kestrel status` says what to do.";
    }
    session.show(&encode(&pb::DateStatus::from(status)), text)
}
