//! `kestrel payment`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_client::{Freshness, PaymentSearch};
use kestrel_types::{Height, MemberId, PaymentId};
use serde_json::json;

use super::{
    describe::{describe_entry, describe_event},
    session::Connection,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The payment's id, such as a UETR.
    #[arg(required_unless_present = "reference", conflicts_with = "reference")]
    id: Option<PaymentId>,
    /// Find the payments with an id that have exactly this reference.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Only those that this member sent.
    #[arg(long, value_name = "MEMBER")]
    payer: Option<MemberId>,
    /// Only those above this height.
    #[arg(long, value_name = "HEIGHT")]
    since: Option<Height>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let by_reference = || PaymentSearch::by_reference(&args.reference.unwrap_or_default());
    let search = args.id.map_or_else(by_reference, PaymentSearch::by_id);
    let search = args.payer.into_iter().fold(search, PaymentSearch::sent_by);
    let search = args.since.into_iter().fold(search, PaymentSearch::since);
    let found = session.client.find_payments(&search, Freshness::Linearizable);
    let found = session.wait("the payment", found).await?;

    let (entries, mut lines): (Vec<_>, Vec<_>) = found.entries.iter().map(describe_entry).unzip();
    let (events, more): (Vec<_>, Vec<_>) = found.events.iter().map(describe_event).unzip();
    lines.extend(more);
    if lines.is_empty() {
        lines.push("none so far among the payments that have an id. One that is still on its way may yet settle.".into());
    }
    let first = found.truncated_before;
    lines.extend(first.map(|it| {
        format!("The history before height {it} is past retention, and was not searched.")
    }));
    session.show(
        &json!({ "entries": entries, "events": events, "truncated_before": first }),
        lines.join("\n"),
    )
}
