//! `kestrel floor`: the first retained height, and raising it without an archive.

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kestrel_client::{Error, Retention};
use kestrel_types::{Height, MemberId, Outcome, Refusal};
use serde_json::json;

use super::session::{Connection, Session};
use crate::{
    output::{digits, note},
    status::warn_of_bare_ids,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Show the first retained height, and the size of the history.
    Show,
    /// Have every replica delete the blocks below a height, whether or not an archive holds them.
    ///
    /// `kestrel archive` does this by itself, and only for blocks that it has stored.
    Raise {
        /// The first block to keep.
        #[arg(long, value_name = "HEIGHT")]
        to: Height,
        /// Confirm that the blocks below it are kept elsewhere, or may be lost for good.
        #[arg(long)]
        yes: bool,
    },
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let (newest, _) = session.wait("the newest header", session.client.header(None)).await?;
    let Retention { floor, history_bytes, .. } =
        session.wait("the floor", session.client.retention()).await?;
    let newest = newest.height;
    match args.command {
        Command::Raise { to, yes } if to > floor => {
            ensure!(to <= newest, "there is no block {to} yet: the newest is {newest}");
            let members =
                session.wait("the status", session.client.members_without_since()).await?;
            if let Some(warning) = warn_of_bare_ids(&members) {
                note(format_args!("{warning}"));
            }
            let last = to.previous();
            ensure!(
                yes,
                "this would delete the blocks {floor} to {last} from every replica, with their receipts and \
                 statements. Only an archive or a backup could bring them back. Add --yes to go on"
            );
            raise(&session, to).await?;
            session.show(
                &json!({ "floor": digits(to) }),
                format!("the replicas now retain the blocks from {to} on"),
            )
        }
        Command::Raise { .. } | Command::Show => session.show(
            &json!({
                "floor": digits(floor),
                "newest": digits(newest),
                "history_bytes": digits(history_bytes),
            }),
            format!(
                "the replicas retain the blocks {floor} to {newest}, in {} MiB",
                history_bytes.div_ceil(1 << 20)
            ),
        ),
    }
}

async fn raise(session: &Session, to: Height) -> Result<()> {
    let (header, _) = match session.wait("that header", session.client.header(Some(to))).await {
        Err(Error::TooOld) => return Ok(()),
        found => found.with_context(|| format!("cannot read block {to}, which must be kept"))?,
    };
    match session.wait("the answer", session.client.set_floor(to, header.parent)).await? {
        Outcome::Settled | Outcome::Refused(Refusal::FloorNotHigher) => Ok(()),
        Outcome::Refused(refusal) => bail!("{}", refusal.explanation()),
    }
}
