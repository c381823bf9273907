//! `kestrel day`: closing a business day, its statements and trial balance, and settlements.

use std::{pin::pin, process::ExitCode, time::UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use futures_util::TryStreamExt;
use kestrel_api::{json, pb};
use kestrel_client::Freshness::Linearizable;
use kestrel_types::{
    AccountId, AccountStatus, Admin, Balance, BusinessDate, ClosedDay, Currency, Day, DayPosition,
    DayStatement, MemberId, RulesVersion, Settlement, SettlementModel,
};

use super::{
    closing,
    describe::time,
    list::Whose,
    number::Numbering,
    proposal::{Proposal, rules},
    session::{Connection, FIRST_MEMBER, Session},
};
use crate::output::show;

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
    /// End the business day, while payments go on. A repeat closes nothing.
    Close {
        /// The date of the day that ends, such as 2027-01-31.
        date: BusinessDate,
        /// Close it although that date has yet to begin in UTC, as on a morning in the far east.
        #[arg(long)]
        ahead_of_utc: bool,
    },
    /// Show a member's opening and closing positions.
    Statement {
        /// A closed day [default: the unfinished one]
        date: Option<BusinessDate>,
        #[command(flatten)]
        whose: Whose,
    },
    /// Show all members' positions at a close, and check that they add up to the money issued.
    TrialBalance {
        /// A closed day [default: the last]
        date: Option<BusinessDate>,
    },
    /// Say how a currency is settled, from the open day on.
    Model {
        /// An ISO 4217 code.
        currency: Currency,
        /// `prefunded`: members withdraw what they are paid, and each close frees the caps. `net`: net debits
        /// are settled elsewhere, and no credit can be withdrawn until then.
        model: SettlementModel,
    },
    /// Record that a member's net position at the last close was settled elsewhere. A repeat records nothing.
    #[command(group = clap::ArgGroup::new("direction").required(true))]
    Settle {
        /// The last day that was closed.
        date: BusinessDate,
        /// The member whose position it is.
        #[arg(long)]
        member: MemberId,
        /// What a net debtor has paid, in minor units.
        #[arg(long, group = "direction", value_name = "AMOUNT", value_parser = clap::value_parser!(i64).range(1..))]
        paid: Option<i64>,
        /// What a net creditor has received, in minor units.
        #[arg(long, group = "direction", value_name = "AMOUNT", value_parser = clap::value_parser!(i64).range(1..))]
        received: Option<i64>,
        /// Record that nothing was paid, so that the whole position carries over to the next close.
        #[arg(long, group = "direction", conflicts_with_all = ["account", "move_no_balance"])]
        carry_over: bool,
        /// An ISO 4217 code.
        #[arg(long, default_value = "EUR")]
        currency: Currency,
        /// Such as that of the central bank's transfer.
        #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
        reference: Box<str>,
        /// The account whose balance moves, in a net currency [default: the member's only one]
        #[arg(long)]
        account: Option<AccountId>,
        /// Before rules 5: record it although the currency has no settlement model, so that no balance moves.
        #[arg(long, conflicts_with = "account")]
        move_no_balance: bool,
    },
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let is_members = matches!(&args.command, Command::Statement { whose, .. } if whose.is_own());
    let session =
        args.connection.open(if is_members { FIRST_MEMBER } else { MemberId::OPERATOR }, json)?;
    let admin = match args.command {
        Command::Close { date, ahead_of_utc } => {
            // The ledger knows no time zone, so it takes tomorrow's date from 10:00 UTC on.
            let today = BusinessDate((UNIX_EPOCH.elapsed()?.as_secs() / 86_400).try_into()?);
            ensure!(
                date <= today || ahead_of_utc,
                "nothing was sent: it is {today} in UTC, and once {date} is closed no earlier day can be. \
                 If it is already {date} where you are, add --ahead-of-utc"
            );
            let code = args.proposal.or_submit(&session, &args.numbering, Admin::CloseDay { date });
            let code = code.await?;
            if !json && code == ExitCode::SUCCESS {
                closing::name_currencies_without_a_model(&session).await;
            } else if !json && code == ExitCode::from(3) {
                _ = closing::name_obstacles(&session, date).await;
            }
            return Ok(code);
        }
        Command::Model { currency, model } => {
            ensure!(
                rules(&session).await? >= RulesVersion::V4,
                "nothing was sent: a settlement model needs rules 4, which `kestrel rules activate 4` puts in force"
            );
            Admin::SetSettlementModel { currency, model }
        }
        Command::Settle {
            date,
            member,
            paid,
            received,
            carry_over: _,
            currency,
            reference,
            account,
            move_no_balance,
        } => {
            let amount = Balance(paid.unwrap_or(0) - received.unwrap_or(0));
            let settlement = Settlement { member, currency, date, amount, reference };
            settle(&session, settlement, account, move_no_balance).await?
        }
        Command::Statement { date, whose } => {
            let member = whose.member(&session);
            let statement = session.client.day_statement(member, date, Linearizable);
            return show_statement(json, member, &session.wait("the statement", statement).await?);
        }
        Command::TrialBalance { date } => {
            let closed = session.client.trial_balance(date, Linearizable);
            return show_trial_balance(json, &session.wait("the trial balance", closed).await?);
        }
    };
    args.proposal.or_submit(&session, &args.numbering, admin).await
}

/// The command that suits the currency's settlement model.
async fn settle(
    session: &Session,
    settlement: Settlement,
    account: Option<AccountId>,
    move_no_balance: bool,
) -> Result<Admin> {
    let Settlement { member, currency, .. } = settlement;
    let read =
        session.wait("the member's positions", session.client.member(member, Linearizable)).await?;
    let position = read.positions.iter().find(|it| it.currency == currency);
    let position = position.with_context(|| {
        format!("nothing was sent: member {member} has no position in {currency}")
    })?;
    let has_rules_5 = rules(session).await? >= RulesVersion::V5;
    let carries_over = settlement.amount.0 == 0;
    ensure!(
        has_rules_5 || !carries_over,
        "nothing was sent: before rules 5, a position with no settlement carries over by itself"
    );
    match position.settlement_model {
        Some(SettlementModel::Net) if carries_over => {
            return Ok(Admin::RecordSettlement { settlement });
        }
        Some(SettlementModel::Net) => ensure!(
            !move_no_balance,
            "nothing was sent: {currency} is net, so its settlements move the balances. Leave out --move-no-balance"
        ),
        None if has_rules_5 => bail!(
            "nothing was sent: {currency} has no settlement model, so its payees withdraw what they are paid. If its \
             net positions are settled elsewhere, first run `kestrel day model {currency} net`"
        ),
        None if move_no_balance => return Ok(Admin::RecordSettlement { settlement }),
        Some(SettlementModel::Prefunded) => bail!(
            "nothing was sent: {currency} is prefunded, so it has no settlements. A payee takes its money out with \
             `kestrel withdraw`, and the close has freed the caps"
        ),
        None => bail!(
            "nothing was sent: {currency} has no settlement model. This would move no balance, so a payee could \
             withdraw the same money too. Choose one with `kestrel day model {currency} prefunded` or `net`. To record \
             it all the same, add --move-no-balance, and see that the money is not also withdrawn"
        ),
    }
    let account = match account {
        Some(account) => account,
        None => only_account(session, member, currency).await?,
    };
    Ok(Admin::SettleNet { settlement, account })
}

async fn only_account(
    session: &Session,
    member: MemberId,
    currency: Currency,
) -> Result<AccountId> {
    let (mut pages, mut found) = (pin!(session.client.accounts(member, Linearizable)), Vec::new());
    while found.len() < 2
        && let Some(page) = session.wait("the member's accounts", pages.try_next()).await?
    {
        found.extend(
            page.items
                .into_iter()
                .filter(|it| it.currency == currency && it.status != AccountStatus::Closed),
        );
    }
    match found[..] {
        [account] => Ok(account.id),
        [] => bail!("nothing was sent: member {member} has no account in {currency}, so open one"),
        _ => bail!(
            "nothing was sent: member {member} has several accounts in {currency}, so name one with --account"
        ),
    }
}

pub(crate) fn show_statement(
    as_json: bool,
    member: MemberId,
    statement: &DayStatement,
) -> Result<ExitCode> {
    let day = statement.day;
    let mut text = format!("statement {} of member {member}, {}", day.number, period(day));
    text.extend(statement.positions.iter().map(movements));
    show(as_json, &json::encode(&pb::GetDayStatementResponse::new(statement, day.to_height)), text)
}

/// How a position went from its opening to its closing, as two columns that each add up.
fn movements(it: &DayPosition) -> String {
    let row = |name: &str, balance: Option<i128>, net_debit: Option<i128>| {
        let [balance, net_debit] =
            [balance, net_debit].map(|it| it.map(|it| it.to_string()).unwrap_or_default());
        format!("\n  {name:<28} {balance:>18} {net_debit:>18}").trim_end().to_owned()
    };
    let (sent, received) = (it.sent.sum.cast_signed(), it.received.sum.cast_signed());
    [
        format!(
            "\n{:<30} {:>18} {:>18}",
            format!("minor units of {}", it.currency),
            "balance",
            "net debit"
        ),
        row("opening", Some(it.opening.balance.0.into()), Some(it.opening.net_debit.0.into())),
        row(&format!("payments sent: {}", it.sent.count), Some(-sent), Some(sent)),
        row(&format!("payments received: {}", it.received.count), Some(received), Some(-received)),
        row("issued", Some(it.issued.0.into()), None),
        row("withdrawn", Some(-i128::from(it.withdrawn.0)), None),
        row("settled", None, Some(-i128::from(it.settled.0))),
        row("closing", Some(it.closing.balance.0.into()), Some(it.closing.net_debit.0.into())),
        row("reserved for other members", Some(it.held.0.into()), None),
    ]
    .concat()
}

pub(crate) fn show_trial_balance(as_json: bool, closed: &ClosedDay) -> Result<ExitCode> {
    let row = |cells: [String; 8]| format!("\n{}", cells.map(|it| format!("{it:>13}")).join(" "));
    let mut text = format!("trial balance {}, {}", closed.day.number, period(closed.day));
    let totals = closed.totals();
    for (currency, all) in &totals {
        text += &format!("\nminor units of {currency}");
        text += &row([
            "member",
            "opening",
            "sent",
            "received",
            "issued",
            "withdrawn",
            "closing",
            "net debit",
        ]
        .map(String::from));
        let (mut own, mut net_debit) =
            (Vec::from_iter(closed.positions.iter().filter(|it| it.currency == *currency)), 0);
        own.sort_by_key(|it| it.member);
        for it in own {
            net_debit += i128::from(it.closing.net_debit.0);
            let cells: [&dyn ToString; 8] = [
                &it.member,
                &it.opening.balance,
                &it.sent.sum,
                &it.received.sum,
                &it.issued,
                &it.withdrawn,
                &it.closing.balance,
                &it.closing.net_debit,
            ];
            text += &row(cells.map(ToString::to_string));
        }
        let cells: [&dyn ToString; 8] = [
            &"all",
            &all.opening_balance,
            &all.sent.sum,
            &all.received.sum,
            &all.issued,
            &all.withdrawn,
            &all.closing_balance,
            &net_debit,
        ];
        text += &row(cells.map(ToString::to_string));
        let verdict = if all.is_balanced() { "add up" } else { "DO NOT ADD UP" };
        text += &format!(
            "\nThe balances {verdict} to the money issued and not withdrawn, {}.",
            all.money
        );
    }
    let whole = pb::GetTrialBalanceResponse::page(closed, 0, usize::MAX, closed.day.to_height);
    show(as_json, &json::encode(&whole), text)?;
    ensure!(totals.values().all(|it| it.is_balanced()), "the trial balance does not add up");
    Ok(ExitCode::SUCCESS)
}

fn period(day: Day) -> String {
    let name = day.date.map_or("UNFINISHED".into(), |date| format!("closed as {date}"));
    format!(
        "{name}, from height {} to height {} at {}",
        day.from_height,
        day.to_height,
        time(day.time)
    )
}
