//! `kestrel payment`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_api::{json::encode, pb};
use kestrel_client::{Freshness, PaymentSearch, Subject};
use kestrel_types::{Height, MemberId, PaymentId};

use super::{
    describe::{describe_entry, describe_event},
    notice::describe_notice,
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
    /// Only those above this checked token or height.
    #[arg(long, value_name = "TOKEN")]
    since: Option<Height>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let by_reference = || PaymentSearch::by_reference(&args.reference.unwrap_or_default());
    let search = args.id.map_or_else(by_reference, PaymentSearch::by_id).with_notices();
    let search = args.payer.into_iter().fold(search, PaymentSearch::sent_by);
    let search = args.since.into_iter().fold(search, PaymentSearch::since);
    let found = session.client.find_payments(&search, Freshness::Linearizable);
    let found = session.wait("the payment", found).await?;

    let mut lines = Vec::from_iter(found.entries.iter().map(describe_entry));
    lines.extend(found.events.iter().map(describe_event));
    lines.extend(found.notices.iter().map(describe_notice));
    let sent = found.entries.iter().filter_map(|it| it.sent.as_ref());
    lines.extend(sent.filter_map(|it| Subject::claimed_for(&it.request.operation)).map(|id| {
        format!("That transfer of zero only took this id for an instruction that may have been paid: see `kestrel payment {id}`.")
    }));
    if lines.is_empty() {
        lines.push("none so far among the payments that have an id. One that is still on its way may yet settle.".into());
    }
    let first = found.truncated_before;
    lines.extend(first.map(|it| {
        format!(
            "The history before height {it} is past retention or partly lost, so there may be more."
        )
    }));
    let response = pb::FindPaymentsResponse {
        entries: found.entries.iter().map(Into::into).collect(),
        events: found.events.iter().map(Into::into).collect(),
        notices: found.notices.iter().map(Into::into).collect(),
        next: None,
        height: session.client.token().0,
        truncated_before: first.map(|height| height.0),
    };
    session.show(&encode(&response), lines.join("\n"))
}
