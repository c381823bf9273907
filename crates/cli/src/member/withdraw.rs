//! `kestrel withdraw`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_types::{AccountId, Amount, Operation, Withdrawal};

use super::{
    number::Numbering,
    session::{Connection, FIRST_MEMBER},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Your account.
    account: AccountId,
    /// In minor units, such as cents.
    #[arg(long)]
    amount: Amount,
    /// Your own reference, which the operator is shown.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reference: Box<str>,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let Args { account, amount, reference, numbering, connection } = args;
    let session = connection.open(FIRST_MEMBER, json)?;
    let operation = Operation::Withdraw(Box::new(Withdrawal { account, amount, reference }));
    numbering.submit(&session, operation).await?.report(&session, &[])
}
