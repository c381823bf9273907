//! The commands that speak to a running cluster as a member or as the operator.
//!
//! Those that change the ledger exit with 0 if the request settled, 3 if it was refused, 4 if its
//! number belongs to another request or to a retired client, and 5 if its outcome is not yet known. Any command exits
//! with 1 if it could not do its work. Once a request is sent, neither a signal to stop nor output that cannot be
//! written changes that.

mod add_key;
mod administer;
mod attempt;
mod closing;
mod date;
pub(crate) mod day;
pub(crate) mod describe;
mod details;
pub(crate) mod file;
mod find;
mod floor;
mod history;
mod incoming;
mod limits;
mod list;
mod newcomer;
mod notice;
mod number;
mod observer;
mod offer;
mod order;
mod order_file;
mod pay;
mod plain_words;
mod policy;
mod presence;
mod proof;
mod proposal;
mod read;
mod request_key;
mod returns;
mod roster;
mod roster_order;
mod rules;
pub(crate) mod session;
mod setting;
mod state;
mod unanswered;
mod withdraw;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

pub(crate) use self::{
    describe::{describe_request, time},
    history::{parse_time, place},
    plain_words::policy as describe_policy,
    proof::write_proof,
};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Move money, and wait for the final answer.
    Transfer(pay::TransferArgs),
    /// Reserve money, then confirm or release it.
    Hold(pay::HoldArgs),
    /// Offer a payment that settles only if the payee accepts it, or answer an offer.
    Offer(offer::Args),
    /// Give back all or part of a payment that you received.
    Return(returns::Args),
    /// Recall a payment, or tell its other member something about it.
    Notice(notice::Args),
    /// Pay or check a CSV or ISO 20022 file, or write a statement as one.
    File(file::Args),
    /// Take money out of the ledger, for the operator to pay out.
    Withdraw(withdraw::Args),
    /// Show an account's balance.
    Balance(read::BalanceArgs),
    /// Say what became of the request that was sent under a number.
    Request(read::RequestArgs),
    /// Find a payment by its id or its reference.
    Payment(find::Args),
    /// List an account's entries, with opening and closing balances.
    Statement(history::StatementArgs),
    /// List a member's requests and incoming payments, or follow them live.
    Feed(history::FeedArgs),
    /// Show a business day's statement. As the operator, close the day, balance it and record settlements.
    Day(day::Args),
    /// Fetch the proof of a request's outcome.
    Receipt(proof::ReceiptArgs),
    /// Check a receipt or a proof of a balance. It is offline unless you give --online.
    Verify(proof::VerifyArgs),
    /// List accounts. Open, fund, freeze and close them, as the operator.
    Account(administer::AccountArgs),
    /// Admit and list members, and manage their keys, caps and limits, as the operator.
    Member(administer::MemberArgs),
    /// Show the version of the ledger's rules, or activate a newer one, as the operator.
    Rules(rules::Args),
    /// Show or change whether the ledger requires signatures and approvals, as the operator.
    Policy(policy::Args),
    /// Show, approve or submit an order that a command has written with --propose.
    Order(order::Args),
    /// Show the first height that the replicas retain, or raise it by hand, as the operator.
    Floor(floor::Args),
    /// Add, list or remove the replicas that only serve reads, as the operator.
    Observer(observer::Args),
    /// Replace voters, rotate their keys, or grow or shrink the cluster, as the operator.
    Roster(roster::Args),
    /// Show the ledger's date, or confirm a jump of over a day, as the operator.
    Date(date::Args),
}

pub(crate) async fn run(command: Command, json: bool) -> Result<ExitCode> {
    match command {
        Command::Transfer(args) => pay::transfer(args, json).await,
        Command::Hold(args) => pay::hold(args, json).await,
        Command::Offer(args) => offer::run(args, json).await,
        Command::Return(args) => returns::run(args, json).await,
        Command::Notice(args) => notice::run(args, json).await,
        Command::File(args) => file::run(args, json).await,
        Command::Withdraw(args) => withdraw::run(args, json).await,
        Command::Balance(args) => read::balance(args, json).await,
        Command::Request(args) => read::request(args, json).await,
        Command::Payment(args) => find::run(args, json).await,
        Command::Statement(args) => history::statement(args, json).await,
        Command::Feed(args) => history::feed(args, json).await,
        Command::Receipt(args) => proof::receipt(args, json).await,
        Command::Verify(args) => proof::verify(&args, json).await,
        Command::Account(args) => administer::account(args, json).await,
        Command::Member(args) => administer::member(args, json).await,
        Command::Roster(args) => roster::run(args, json).await,
        Command::Observer(args) => observer::run(args, json).await,
        Command::Policy(args) => policy::run(args, json).await,
        Command::Order(args) => order::run(args, json).await,
        Command::Floor(args) => floor::run(args, json).await,
        Command::Rules(args) => rules::run(args, json).await,
        Command::Day(args) => day::run(args, json).await,
        Command::Date(args) => date::run(args, json).await,
    }
}
