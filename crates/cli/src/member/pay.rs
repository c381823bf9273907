//! `kestrel transfer` and `kestrel hold`.

use std::{iter, process::ExitCode};

use anyhow::{Result, bail};
use clap::Subcommand;
use kestrel_api::{json::encode, pb};
use kestrel_client::{Error, Freshness, OpenHold, Read, Recorded};
use kestrel_types::{
    AccountId, Amount, Confirm, Currency, Hold, HoldId, Operation, Outcome, Place, Transfer,
};

use super::{
    describe::{describe_transfer, time},
    details::DetailsArgs,
    list::{self, Whose},
    number::{Numbering, describe},
    session::{Connection, FIRST_MEMBER, Session},
};

pub(super) fn parse_amount(text: &str) -> Result<Amount, &'static str> {
    text.parse().or(Err("an amount is a whole number of minor units, so 25.00 euros is 2500"))
}

#[derive(clap::Args)]
pub(super) struct Payment {
    /// The paying account.
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The receiving account.
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// In minor units, such as cents.
    #[arg(long, value_parser = parse_amount)]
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

/// Reads a currency that is given on the command line.
pub(super) fn iso_4217(code: &str) -> Result<Currency, &'static str> {
    Currency::from_iso_4217(code).ok_or(Currency::ISO_4217)
}

#[derive(clap::Args)]
pub(crate) struct TransferArgs {
    #[command(flatten)]
    payment: Payment,
    /// A further transfer, such as a fee. All settle, or none. May be repeated.
    #[arg(long, value_name = "FROM:TO:AMOUNT", value_parser = leg, conflicts_with_all = ["details", "details_file"])]
    leg: Vec<Transfer>,
    /// Have it refused unless the paying account holds this currency.
    #[arg(long, value_name = "CODE", value_parser = iso_4217, conflicts_with = "leg")]
    currency: Option<Currency>,
    #[command(flatten)]
    details: DetailsArgs,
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
    let operation = args.currency.into_iter().fold(operation, Operation::in_currency);
    let operation = operation.with_details(args.details.read()?);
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
        #[arg(long, value_parser = parse_amount)]
        amount: Option<Amount>,
        /// Your own reference for the payment, or "" for none [default: the hold's]
        #[arg(long, value_name = "TEXT")]
        reference: Option<Box<str>>,
    },
    /// End a hold without paying.
    Release {
        /// The hold.
        id: HoldId,
    },
    /// List your open holds.
    List(Whose),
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
            let numbering = &args.numbering;
            let defaults = Defaults { amount: amount.is_none(), reference: reference.is_none() };
            let (held, note) = match confirming(&session, numbering, id, defaults).await {
                Ok(Confirming::Hold(held, note)) => (held, note.map(|text| ("note", text))),
                Ok(Confirming::Unsent(error, note)) => {
                    return numbering.report_unsent(&session, error, note);
                }
                Err(error) => return numbering.give_up(&session, error),
            };
            let reference = reference.or(held.reference).filter(|text| !text.is_empty());
            let transfer = Transfer { amount: amount.unwrap_or(held.amount), reference, ..held };
            let confirm = Operation::Confirm(Box::new(Confirm { id, transfer }));
            return numbering.submit(&session, confirm).await?.report(&session, note.as_slice());
        }
        HoldCommand::Release { id } => Operation::Release(id),
        HoldCommand::List(whose) => return list::holds(&session, whose).await,
        HoldCommand::Show { id } => {
            let hold = session.client.hold(id, Freshness::Linearizable);
            let hold = session.wait("the hold", hold).await?;
            let (from, to, until) = (hold.from, hold.to, time(hold.expires));
            let text = format!("hold {id}: {} from {from} to {to}, until {until}", hold.amount);
            return session.show(&encode(&pb::GetHoldResponse::from(&hold)), text);
        }
    };
    args.numbering.submit(&session, operation).await?.report(&session, &[])
}

/// What a run of `hold confirm` leaves out, and so takes from its hold.
#[derive(Clone, Copy)]
struct Defaults {
    amount: bool,
    reference: bool,
}

/// What a run of `hold confirm` asks for.
enum Confirming {
    /// The accounts, the default amount and reference, and a note on what the answer is about.
    Hold(Transfer, Option<String>),
    /// Not what its number was used for, or nothing shows any more whether it is. The note says more.
    Unsent(Error, String),
}

/// Takes the payment's details from the open hold, or from the first run, which may itself have
/// ended that hold. The number is looked up last, because the first run's request may settle between
/// the two reads.
async fn confirming(
    session: &Session,
    numbering: &Numbering,
    id: HoldId,
    defaults: Defaults,
) -> Result<Confirming, Error> {
    let hold = session.client.hold(id, Freshness::Linearizable);
    let hold = match session.wait("the hold", hold).await {
        ended @ Err(Error::NotFound(_)) => ended,
        hold => Ok(hold?),
    };
    let first = match numbering.first_use(session).await {
        // Only the ledger can tell whether the id is new.
        Err(Error::TooOld) if hold.is_ok() => None,
        first => first?,
    };
    let Some(Recorded { operation: Operation::Confirm(first), decision }) = first else {
        return open_hold(session, id, hold?, defaults).await;
    };
    if first.id != id || decision.outcome != Outcome::Settled {
        return Ok(Confirming::Hold(first.transfer, None));
    }
    let earlier = describe_transfer(&first.transfer);
    let mut note =
        format!("this number was used to confirm {earlier}, and {}", describe(decision).1);
    // A hold's id can be used again.
    let later = hold.ok().filter(|hold| hold.height >= decision.place.height);
    if let Some(Read { value: OpenHold { from, to, amount, .. }, .. }) = &later {
        note += &format!(
            ". A later hold {id} is open for {amount} from {from} to {to}, and is unpaid: to confirm \
             it, use a new number"
        );
    }
    let checks_reference = defaults.reference && first.transfer.reference.is_some();
    if defaults.amount || checks_reference {
        // The request does not say which of its fields came from its hold, as a repeat's would.
        let is_repeat = |held: &Transfer| {
            (!defaults.amount || held.amount == first.transfer.amount)
                && (!checks_reference || held.reference == first.transfer.reference)
        };
        match session
            .wait("the hold's amount", session.client.find_hold(id, decision.place))
            .await?
        {
            Some(made) if is_repeat(&made.transfer) => {}
            Some(_) => return Ok(Confirming::Unsent(Error::Conflict, note)),
            None => {
                note += &format!(
                    ". The history no longer shows whether that was all of its hold. To repeat that \
                     request, give --amount {}",
                    first.transfer.amount
                );
                note.extend(first.transfer.reference.map(|text| format!(" --reference {text:?}")));
                return Ok(Confirming::Unsent(Error::TooOld, note));
            }
        }
    }
    Ok(Confirming::Hold(first.transfer, later.map(|_| note)))
}

/// Confirms an open hold. If release 0.1.0 made it, only the history has its reference.
async fn open_hold(
    session: &Session,
    id: HoldId,
    hold: Read<OpenHold>,
    defaults: Defaults,
) -> Result<Confirming, Error> {
    let transfer = Transfer::new(hold.from, hold.to, hold.amount);
    if hold.reference.is_some() || !defaults.reference {
        let reference = hold.reference.unwrap_or_default().text().map(Box::from);
        return Ok(Confirming::Hold(Transfer { reference, ..transfer }, None));
    }
    let search = session.client.find_hold(id, Place { height: hold.height.next(), index: 0 });
    Ok(match session.wait("the hold's reference (or give --reference)", search).await? {
        Some(made) => {
            Confirming::Hold(Transfer { reference: made.transfer.reference, ..transfer }, None)
        }
        None => {
            let note =
                "the hold is older than the retained history, so the payment has no reference";
            Confirming::Hold(transfer, Some(note.into()))
        }
    })
}
