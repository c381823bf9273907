//! `kestrel transfer` and `kestrel hold`.

use std::{iter, process::ExitCode};

use anyhow::{Result, bail};
use clap::Subcommand;
use kestrel_client::{Error, Freshness, OpenHold, Read};
use kestrel_types::{AccountId, Amount, Confirm, Hold, HoldId, Operation, Transfer};
use serde_json::json;

use super::{
    history::time,
    number::Numbering,
    read::describe_transfer,
    session::{Connection, FIRST_MEMBER, Session},
};

#[derive(clap::Args)]
struct Payment {
    /// The paying account.
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The receiving account.
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// In minor units, such as cents.
    #[arg(long)]
    amount: Amount,
    /// Your own reference, such as a UETR.
    #[arg(long, value_name = "TEXT")]
    reference: Option<Box<str>>,
}

impl From<Payment> for Transfer {
    fn from(Payment { from, to, amount, reference }: Payment) -> Self {
        Self { from, to, amount, reference }
    }
}

#[derive(clap::Args)]
pub(crate) struct TransferArgs {
    #[command(flatten)]
    payment: Payment,
    /// A further transfer, such as a fee. All settle, or none. May be repeated.
    #[arg(long, value_name = "FROM:TO:AMOUNT", value_parser = leg)]
    leg: Vec<Transfer>,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

fn leg(text: &str) -> Result<Transfer> {
    let [from, to, amount] = text.split(':').collect::<Vec<_>>()[..] else {
        bail!("a leg is FROM:TO:AMOUNT")
    };
    Ok(Transfer::new(from.parse()?, to.parse()?, amount.parse()?))
}

pub(super) async fn transfer(args: TransferArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    let operation = if args.leg.is_empty() {
        Operation::Transfer(args.payment.into())
    } else {
        Operation::Linked(iter::once(args.payment.into()).chain(args.leg).collect())
    };
    args.numbering.submit(&session, operation).await?.report(&session, &[])
}

#[derive(clap::Args)]
pub(crate) struct HoldArgs {
    #[command(subcommand)]
    command: HoldCommand,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum HoldCommand {
    /// Reserve money for a later payment.
    Reserve {
        /// Your number for the hold, unique among those that are open.
        id: HoldId,
        #[command(flatten)]
        payment: Payment,
        /// How long until it expires.
        #[arg(long, default_value_t = 3_600_000, value_name = "MS")]
        lifetime_ms: u64,
    },
    /// Pay all or part of a hold, and release the rest.
    Confirm {
        /// The hold.
        id: HoldId,
        /// How much to pay [default: all of it]
        #[arg(long)]
        amount: Option<Amount>,
        /// Your own reference for the payment.
        #[arg(long, value_name = "TEXT")]
        reference: Option<Box<str>>,
    },
    /// End a hold without paying.
    Release {
        /// The hold.
        id: HoldId,
    },
    /// Show an open hold.
    Show {
        /// The hold.
        id: HoldId,
    },
}

pub(super) async fn hold(args: HoldArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    let operation = match args.command {
        HoldCommand::Reserve { id, payment, lifetime_ms } => {
            Operation::Hold(Box::new(Hold { id, transfer: payment.into(), lifetime_ms }))
        }
        HoldCommand::Confirm { id, amount, reference } => {
            let (held, caveat) = match held(&session, &args.numbering, id).await {
                Ok(held) => held,
                Err(error) => return args.numbering.give_up(&session, error),
            };
            let transfer = Transfer { amount: amount.unwrap_or(held.amount), reference, ..held };
            let confirm = Operation::Confirm(Box::new(Confirm { id, transfer }));
            let caveat = caveat.map(|text| ("note", text));
            return args
                .numbering
                .submit(&session, confirm)
                .await?
                .report(&session, caveat.as_slice());
        }
        HoldCommand::Release { id } => Operation::Release(id),
        HoldCommand::Show { id } => {
            let hold = session.client.hold(id, Freshness::Linearizable);
            let hold = session.wait("the hold", hold).await?;
            let (from, to, until) = (hold.from, hold.to, time(hold.expires));
            let text = format!("hold {id}: {} from {from} to {to}, until {until}", hold.amount);
            return session.show(&json!(hold), text);
        }
    };
    args.numbering.submit(&session, operation).await?.report(&session, &[])
}

/// The accounts and amount of a hold, which a repeated command may itself have ended. The number
/// is looked up last, because the first run's request may settle between the two reads.
///
/// A hold's id can be used again, and then a repeat looks just like a confirmation of the new hold under
/// an old number. So this also gives a note that says what the answer is about.
async fn held(
    session: &Session,
    numbering: &Numbering,
    id: HoldId,
) -> Result<(Transfer, Option<String>), Error> {
    let hold = session.client.hold(id, Freshness::Linearizable);
    let hold = match session.wait("the hold", hold).await {
        ended @ Err(Error::NotFound(_)) => ended,
        hold => Ok(hold?),
    };
    match numbering.first_use(session).await? {
        Some(Operation::Confirm(first)) => {
            let earlier = describe_transfer(&first.transfer);
            let note = hold.ok().map(|Read { value: OpenHold { from, to, amount, .. }, .. }| {
                format!(
                    "this number was used before, to confirm {earlier}. This run has paid nothing \
                     of hold {id}, which has just been seen open for {amount} from {from} to {to}"
                )
            });
            Ok((first.transfer, note))
        }
        _ => hold.map(|hold| (Transfer::new(hold.from, hold.to, hold.amount), None)),
    }
}
