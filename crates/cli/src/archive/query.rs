//! `kestrel archive receipt` and `statement`, for what the replicas call too old.

use std::{io, process::ExitCode};

use anyhow::Result;
use kestrel_api::{StatementCsv, json, pb};
use kestrel_archive::Reader;
use kestrel_client::Period;
use kestrel_types::{AccountId, BusinessDate, Height, MemberId, Place, Timestamp};

use super::{Copies, TimelineChoice};
use crate::{
    member::{
        day::{show_statement, show_trial_balance},
        parse_time, place, write_proof,
    },
    output::{digits, note, show},
};

#[derive(clap::Args)]
pub(super) struct ReceiptArgs {
    /// The request's place, from its answer or a statement.
    #[arg(value_name = "HEIGHT:INDEX", value_parser = place)]
    place: Place,
    /// Show the payment's details. Without this the receipt tells nothing of them.
    #[arg(long)]
    with_details: bool,
    #[command(flatten)]
    timeline: TimelineChoice,
    #[command(flatten)]
    copies: Copies,
}

fn read(copies: &Copies, timeline: &TimelineChoice) -> Result<Reader> {
    let (archive, keys) = copies.open()?;
    timeline.read(archive, keys)
}

pub(super) fn receipt(args: &ReceiptArgs) -> Result<ExitCode> {
    let receipt = read(&args.copies, &args.timeline)?.receipt(args.place)?;
    let receipt = if args.with_details { receipt } else { receipt.without_details() };
    write_proof(&json::encode(&pb::Receipt::from(&receipt)))
}

#[derive(clap::Args)]
pub(super) struct StatementArgs {
    /// The account.
    account: AccountId,
    /// The first block [default: the archive's first]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// The last block, included [default: the archive's last]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// The earliest time, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// The end, excluded.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Add each payment's details, in hex.
    #[arg(long)]
    with_details: bool,
    #[command(flatten)]
    timeline: TimelineChoice,
    #[command(flatten)]
    copies: Copies,
}

pub(super) fn statement(args: &StatementArgs, json: bool) -> Result<ExitCode> {
    let StatementArgs {
        from_height,
        to_height,
        since: from_time,
        until: to_time,
        with_details,
        ..
    } = *args;
    let period =
        Period { from_height, to_height, from_time, to_time, with_details, ..Period::default() };
    let statement = read(&args.copies, &args.timeline)?.statement(args.account, period)?;
    let currency = statement.currency.to_string();
    if json {
        let mut whole = json::encode(&pb::GetStatementResponse {
            currency,
            opening_balance: statement.opening_balance.0,
            entries: statement.entries.iter().map(Into::into).collect(),
            closing_balance: statement.closing_balance.0,
            height: statement.to_height.0,
            ..Default::default()
        });
        whole["from_height"] = digits(statement.from_height);
        whole["to_height"] = digits(statement.to_height);
        return show(true, &whole, "");
    }
    note(format_args!("This covers blocks {} to {}.", statement.from_height, statement.to_height));
    let mut csv = StatementCsv::open_at(
        io::stdout(),
        currency,
        statement.opening_balance.0,
        None,
        with_details,
    )?;
    statement.entries.iter().try_for_each(|entry| csv.entry(&entry.into()))?;
    csv.close(statement.closing_balance.0)?;
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
pub(super) struct DayArgs {
    /// The date under which the day was closed, such as 2027-01-31.
    date: BusinessDate,
    /// Show only this member's statement.
    #[arg(long)]
    member: Option<MemberId>,
    #[command(flatten)]
    timeline: TimelineChoice,
    #[command(flatten)]
    copies: Copies,
}

pub(super) fn day(args: &DayArgs, json: bool) -> Result<ExitCode> {
    let closed = read(&args.copies, &args.timeline)?.closed_day(args.date)?;
    match args.member {
        Some(member) => show_statement(json, member, &closed.statement(member)),
        None => show_trial_balance(json, &closed),
    }
}
