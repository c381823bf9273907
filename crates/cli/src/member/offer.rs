//! `kestrel offer`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Subcommand;
use kestrel_client::{Error, Obstacle};
use kestrel_types::{Currency, MemberId, Operation, Outcome, PaymentId, Reason};

use super::{
    details::DetailsArgs,
    list::{self, Whose},
    number::{Numbering, describe, describe_as, undecided},
    pay::{Payment, iso_4217},
    session::{Connection, FIRST_MEMBER, Session},
};
use crate::output::note;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Reserve money until the payee answers. You cannot take it back.
    Make {
        #[command(flatten)]
        payment: Payment,
        /// How long the payee has, up to an hour.
        #[arg(long, default_value_t = 60_000, value_name = "MS")]
        lifetime_ms: u32,
        /// Have it refused unless the paying account holds this currency.
        #[arg(long, value_name = "CODE", value_parser = iso_4217)]
        currency: Option<Currency>,
        #[command(flatten)]
        details: DetailsArgs,
        #[command(flatten)]
        numbering: Numbering,
    },
    /// List the open offers that you have made or may answer.
    List {
        #[command(flatten)]
        whose: Whose,
        /// Also look up each offer's details.
        #[arg(long)]
        details: bool,
    },
    /// Be paid an offer that was made to you. It is safe to repeat.
    Accept(Name),
    /// End an offer that was made to you, unpaid. It is safe to repeat.
    Reject {
        #[command(flatten)]
        name: Name,
        /// An ISO 20022 status reason code, such as AC04.
        #[arg(long, value_name = "CODE")]
        reason: Reason,
    },
}

#[derive(clap::Args)]
struct Name {
    /// The offer's payment id.
    id: PaymentId,
    /// The member that made it.
    #[arg(long, value_name = "MEMBER")]
    payer: MemberId,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    match args.command {
        Command::Make { payment, lifetime_ms, currency, details, numbering } => {
            let offer = Operation::Offer { transfer: payment.into(), lifetime_ms };
            let offer = currency.into_iter().fold(offer, Operation::in_currency);
            let made = numbering.submit(&session, offer.with_details(details.read()?)).await?;
            let note = made.key.id.filter(|_| made.is_settled()).map(|id| {
                (
                    "note",
                    format!(
                        "that only made the offer. `kestrel payment {id}` shows whether it was paid"
                    ),
                )
            });
            made.report_as("offered", &session, note.as_slice())
        }
        Command::List { whose, details } => list::offers(&session, whose, details).await,
        Command::Accept(Name { id, payer }) => {
            answer(&session, Operation::Accept { payer, id }, "accepted and paid").await
        }
        Command::Reject { name: Name { id, payer }, reason } => {
            answer(&session, Operation::Reject { payer, id, reason }, "rejected").await
        }
    }
}

/// `done` says what it means if the answer has its way.
async fn answer(session: &Session, answer: Operation, done: &str) -> Result<ExitCode> {
    session.catch_signals().context("nothing was sent")?;
    let sent = async { session.client.submit(0, Default::default(), answer).await };
    let advise = |error: Error, advice| (undecided(&error), format!("{error}\n{advice}"));
    let (code, (json, text)) = match session.wait("the end of the offer", sent).await {
        Ok(decision) if decision.outcome == Outcome::Settled => (0, describe_as(done, decision)),
        Ok(decision) => (3, describe(decision)),
        Err(error @ (Error::Invalid(_) | Error::Forbidden(_))) => return Err(error.into()),
        Err(Error::Unknown(delay)) if delay.obstacle == Obstacle::StrayAnswer => (
            5,
            advise(
                Error::Unknown(delay),
                "Check the id and the payer. `kestrel offer list` shows the open offers.",
            ),
        ),
        Err(error) => (5, advise(error, "It may still take effect. Repeat the command.")),
    };
    // The exit code speaks of the request, whatever becomes of the output.
    if let Err(error) = session.show(&json, &text) {
        note(format_args!("cannot write the result ({error}): {text}"));
    }
    Ok(ExitCode::from(code))
}
