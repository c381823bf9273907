//! `kestrel return`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_client::{Error, Freshness, Received};
use kestrel_types::{AccountId, Amount, MemberId, Operation, PaymentId, Reason};

use super::{
    details::DetailsArgs,
    number::Numbering,
    session::{Connection, FIRST_MEMBER, Session},
};
use crate::output::note;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The id of the payment that you received.
    payment: PaymentId,
    /// An ISO 20022 return reason code, such as AC04.
    #[arg(long, value_name = "CODE")]
    reason: Reason,
    /// In minor units, such as cents [default: the whole payment]
    #[arg(long, value_parser = super::pay::parse_amount)]
    amount: Option<Amount>,
    /// Your own reference for the return.
    #[arg(long, value_name = "TEXT")]
    reference: Option<Box<str>>,
    /// The member that made the payment, if several have used that id.
    #[arg(long, value_name = "MEMBER")]
    payer: Option<MemberId>,
    /// The account that was paid, if the payment was a link that paid several.
    #[arg(long, value_name = "ACCOUNT", requires_all = ["to", "payer", "amount"])]
    from: Option<AccountId>,
    /// With --from: the account that paid it.
    #[arg(long, value_name = "ACCOUNT", requires = "from")]
    to: Option<AccountId>,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let Args {
        payment: id,
        reason,
        amount,
        reference,
        payer,
        from,
        to,
        details,
        numbering,
        connection,
    } = args;
    let details = details.read()?;
    let session = connection.open(FIRST_MEMBER, json)?;
    let received = match (payer, to, from, amount) {
        (Some(payer), Some(from), Some(to), Some(amount)) => {
            Received { payer, id, from, to, amount }
        }
        _ => match session
            .wait("the payment", session.client.received(id, payer, Freshness::Linearizable))
            .await
        {
            Ok(received) => received,
            // Since an earlier run, the floor may have passed the payment, or another payer may have used its id.
            Err(error @ (Error::TooOld | Error::Invalid(_))) => {
                let first = numbering.first_use(&session).await;
                let sent = first.iter().flatten().find_map(|it| it.operation.as_return());
                match sent.filter(|it| amount.is_some() || it.of.payment_id == id) {
                    Some(sent) => {
                        let amount = sent.transfer.amount;
                        note(format_args!(
                            "an earlier run sent this return with the amount {}",
                            amount.0
                        ));
                        let (from, to) = (sent.transfer.to, sent.transfer.from);
                        Received { payer: payer.unwrap_or(sent.payer), id, from, to, amount }
                    }
                    // A return comes after its payment, so it is retained if that is.
                    None if matches!(first, Ok(None) | Err(Error::TooOld)) => {
                        return numbering.give_up(&session, error);
                    }
                    None => return numbering.give_up(&session, error.of_repeat()),
                }
            }
            Err(error) => return numbering.give_up(&session, error),
        },
    };
    present_if_old(&session, received.payer, id).await;
    let mut returned = received.returning(amount.unwrap_or(received.amount), reason);
    returned.transfer.reference = reference.filter(|text| !text.is_empty());
    numbering
        .submit(&session, Operation::from(returned).with_details(details))
        .await?
        .report(&session, &[])
}

/// Has an observer prove a payment to the voters, in case it is past retention. If that fails, the request that follows
/// says what is wrong.
pub(super) async fn present_if_old(session: &Session, payer: MemberId, id: PaymentId) {
    if session.prefers_observers {
        let presented =
            session.wait("the payment's receipt", session.client.present_payment(payer, id));
        if let Err(error) = presented.await {
            note(format_args!("no receipt of the payment was presented: {error}"));
        }
    }
}
