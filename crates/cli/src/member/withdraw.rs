//! `kestrel withdraw`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use kestrel_types::{AccountId, Amount, Operation, Withdrawal};

use super::{
    number::Numbering,
    proposal::earlier_funding,
    session::{Connection, FIRST_MEMBER},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Your account.
    account: AccountId,
    /// In minor units, such as cents.
    #[arg(long, value_parser = super::pay::parse_amount)]
    amount: Amount,
    /// Your own reference, which the operator is shown. The account is debited only once under it,
    /// unless you give an --id. It is required, unless you give that or a number.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reference: Box<str>,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let Args { account, amount, reference, numbering, connection } = args;
    let name = (!reference.is_empty()).then(|| format!("withdraw {account} {reference}"));
    let numbering = numbering.or_name(name.as_deref());
    ensure!(
        numbering.given().is_some(),
        "nothing was sent: give the withdrawal a --reference or an --id, so that it is safe to repeat"
    );
    let session = connection.open(FIRST_MEMBER, json)?;
    let earlier = earlier_funding(&session, numbering.given().and_then(|it| it.id), false).await;
    let operation = Operation::Withdraw(Box::new(Withdrawal { account, amount, reference }));
    numbering.submit(&session, operation).await?.report(&session, earlier.as_slice())
}
