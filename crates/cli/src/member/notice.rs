//! `kestrel notice`, and notices in words.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_client::FeedNotice;
use kestrel_types::{DayClose, MemberId, Notice, NoticeKind, Operation, PaymentId, Reason};

use super::{
    describe::{place_text, time},
    details::{DetailsArgs, details_line},
    number::Numbering,
    session::{Connection, FIRST_MEMBER},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Ask the payee to return a payment that you made.
    Recall(Sending),
    /// Decline the recall of a payment that you received. To agree, use `kestrel return`.
    RefuseRecall(Sending),
    /// Ask the other member about a payment.
    Ask(EitherWay),
    /// Tell the other member more about a payment.
    Tell(EitherWay),
}

#[derive(clap::Args)]
struct EitherWay {
    /// The payment is one that you received, and not one that you made.
    #[arg(long)]
    received: bool,
    #[command(flatten)]
    sending: Sending,
}

#[derive(clap::Args)]
struct Sending {
    /// The id of the payment.
    payment: PaymentId,
    /// The payment's other member.
    #[arg(long, value_name = "MEMBER")]
    to: MemberId,
    /// An ISO 20022 reason code, such as DUPL.
    #[arg(long, value_name = "CODE")]
    reason: Option<Reason>,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let (kind, is_payee, sending) = match args.action {
        Action::Recall(it) => (NoticeKind::Recall, false, it),
        Action::RefuseRecall(it) => (NoticeKind::RecallRefusal, true, it),
        Action::Ask(it) => (NoticeKind::Inquiry, it.received, it.sending),
        Action::Tell(it) => (NoticeKind::Information, it.received, it.sending),
    };
    let Sending { payment: payment_id, to, reason, details, numbering, connection } = sending;
    let details = details.read()?;
    let session = connection.open(FIRST_MEMBER, json)?;
    let payer = if is_payee { to } else { session.client.identity().member };
    super::returns::present_if_old(&session, payer, payment_id).await;
    let operation = Operation::from(Notice { to, payer, payment_id, kind, reason });
    numbering.submit(&session, operation.with_details(details)).await?.report_as(
        "notified",
        &session,
        &[],
    )
}

/// All of a notice but whom it is to.
pub(super) fn in_words(Notice { payer, payment_id, kind, reason, .. }: &Notice) -> String {
    let reason = reason.map(|it| format!(" for {it}")).unwrap_or_default();
    format!("{kind} about payment {payment_id} of member {payer}{reason}")
}

pub(super) fn describe_notice(told: &FeedNotice) -> String {
    let FeedNotice { place, time: at, from, id, notice, details } = told;
    let (place, words) = (place_text(*place), in_words(notice));
    let details = details_line(details.as_ref());
    format!("{place:<14} {} notice {id} from member {from}: {words}{details}", time(*at))
}

pub(super) fn describe_close(DayClose { height, time: at, number, date }: &DayClose) -> String {
    format!("{:<14} {} business day {number} was closed as {date}", height.0, time(*at))
}
