//! `kestrel file incoming`.

use std::{
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use kestrel_client::{Cursor, FeedPage, Freshness, PaymentSearch};
use kestrel_files::{
    Directory,
    write::{Inbox, Incoming},
};
use kestrel_types::{MemberId, PaymentId};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{
    describe::{describe_transfer, place_text},
    history::cursor,
    session::Session,
};
use crate::output::note;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The id of one payment, whose message goes to standard output.
    #[arg(required_unless_present = "into", conflicts_with_all = ["into", "cursor", "follow"])]
    id: Option<PaymentId>,
    /// The member that made that payment, if several have used its id.
    #[arg(long, value_name = "MEMBER", requires = "id")]
    payer: Option<MemberId>,
    /// Write a file into this directory for each offer, payment and return in your feed.
    #[arg(long, value_name = "DIRECTORY")]
    into: Option<PathBuf>,
    /// Where to resume [default: the earliest block that a replica in touch keeps, or now with --follow]
    #[arg(long, value_name = "HEIGHT:INDEX", value_parser = cursor)]
    cursor: Option<Cursor>,
    /// Keep writing them as they become final.
    #[arg(long)]
    follow: bool,
}

pub(super) async fn run(args: Args, session: &Session, directory: &Directory) -> Result<ExitCode> {
    match (args.id, args.into) {
        (Some(id), _) => write_one(session, id, args.payer, directory).await,
        (None, into) => {
            let into = into.expect("one of the two is required");
            write_feed(session, &into, args.cursor, args.follow, directory).await
        }
    }
}

async fn write_one(
    session: &Session,
    id: PaymentId,
    payer: Option<MemberId>,
    directory: &Directory,
) -> Result<ExitCode> {
    let search = payer.into_iter().fold(PaymentSearch::by_id(id), PaymentSearch::sent_by);
    let find = async {
        let found = session.client.find_payments(&search, Freshness::Linearizable).await?;
        let mut inbox = Inbox::new(session.client.clone(), Default::default());
        let page = FeedPage { entries: found.entries, events: found.events, ..Default::default() };
        let payments = inbox.incoming(&page).await;
        payments.map(|it| (it, found.truncated_before))
    };
    let (mut found, truncated_before) = session.wait("the payment", find).await?;
    // The search also gives the payment's returns, which other members made.
    found.retain(|it| it.id == Some(id) && payer.is_none_or(|payer| it.payer == Some(payer)));
    match &found[..] {
        [] if truncated_before.is_some() => bail!(
            "the message of any payment with the id {id} is past retention. `kestrel payment {id}` shows what is left"
        ),
        [] => bail!("this member has been offered or paid nothing under the id {id}"),
        [payment] => payment.write(BufWriter::new(io::stdout()), directory)?,
        _ => bail!(
            "{} payments to this member have the id {id}: give --payer, or use --into",
            found.len()
        ),
    }
    Ok(ExitCode::SUCCESS)
}

async fn write_feed(
    session: &Session,
    into: &Path,
    from: Option<Cursor>,
    follows: bool,
    directory: &Directory,
) -> Result<ExitCode> {
    let client = &session.client;
    std::fs::create_dir_all(into).with_context(|| into.display().to_string())?;
    let now = session.wait("the feed", client.feed_from_now()).await?.cursor();
    let mut feed = match (from, follows) {
        (None, false) => session.wait("the feed", client.feed_from_earliest()).await?,
        (cursor, _) => client.feed(cursor.unwrap_or(now)),
    };
    let resume = |cursor| {
        let text = place_text(cursor);
        session.show(&json!({ "cursor": text }), format!("resume with --cursor {text}"))
    };
    if follows {
        resume(feed.cursor())?;
    }
    let mut inbox = Inbox::new(client.clone(), Default::default());
    while follows || feed.cursor() < now {
        let page = session.wait("the feed", feed.next_page()).await?;
        let all = session.wait("the payments", inbox.incoming(&page)).await?;
        for payment in &all {
            let mut message = Vec::new();
            match payment.write(&mut message, directory) {
                Ok(()) => write_file(session, into, payment, &message)?,
                // A payment that ISO 20022 cannot express must not keep the member from all that follow it.
                Err(why) => {
                    note(format_args!("{} has no message: {why}", place_text(payment.place)))
                }
            }
        }
        if !all.is_empty() {
            // The member may save a cursor as soon as it is shown.
            std::fs::File::open(into)?.sync_all()?;
            if follows {
                resume(feed.cursor())?;
            }
        }
    }
    resume(feed.cursor())
}

/// The file appears only whole, and a second run gives it the same name and content.
fn write_file(session: &Session, into: &Path, payment: &Incoming, message: &[u8]) -> Result<()> {
    let kind = payment.code();
    let path = into.join(format!("{}.{kind}.xml", payment.name()));
    let write = || {
        let draft = NamedTempFile::new_in(into)?;
        draft.as_file().write_all(message)?;
        draft.as_file().sync_data()?;
        anyhow::Ok(draft.persist(&path)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    let text = format!("{}: {}", path.display(), describe_transfer(&payment.transfer));
    session.show(&json!({ "file": path.to_string_lossy(), "kind": kind }), text).map(drop)
}
