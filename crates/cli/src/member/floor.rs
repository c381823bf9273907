//! `kestrel floor`: the first retained height, and raising it without an archive.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use clap::{Subcommand, builder::Resettable};
use kestrel_client::{Error, Retention};
use kestrel_types::{Admin, Digest, Height, MemberId, Outcome, Refusal};
use serde_json::json;

use super::{
    proposal::Proposal,
    session::{Connection, Session},
};
use crate::{
    backup::holding::{Blocks, give_up_options, require_held},
    output::{digits, note},
    status::warn_of_bare_ids,
};

#[derive(clap::Args)]
// The command chooses its own number, so it lacks the options with which an order conflicts.
#[command(mut_arg("propose", |it| it.conflicts_with(Resettable::Reset)))]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    proposal: Proposal,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Show the first retained height, and the size of the history.
    Show,
    /// Have every replica delete the blocks below a height.
    ///
    /// `kestrel archive` does this by itself, and only for blocks that it has stored.
    Raise {
        /// The first block to keep.
        #[arg(long, value_name = "HEIGHT")]
        to: Height,
        /// A backup and any increments to it, or else the copies of an archive. They are verified, and must hold
        /// every block that is to be deleted and is not given up.
        #[arg(long, value_name = "LOCATION", num_args = 1..)]
        kept_in: Vec<PathBuf>,
        /// Delete these blocks without that proof, and accept that they are lost for good. It may be repeated.
        #[arg(long, value_name = "FIRST-LAST")]
        give_up: Vec<Blocks>,
    },
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let (newest, _) = session.wait("the newest header", session.client.header(None)).await?;
    let Retention { floor, history_bytes, .. } =
        session.wait("the floor", session.client.retention()).await?;
    let newest = newest.height;
    let members = session.wait("the status", session.client.members_without_since()).await?;
    let is_for_a_program = json && matches!(args.command, Command::Show);
    if !members.is_empty() && !is_for_a_program {
        let named = Vec::from_iter(members.iter().map(MemberId::to_string)).join(", ");
        note(format_args!("{}", warn_of_bare_ids(&named)));
    }
    match args.command {
        Command::Raise { to, kept_in, give_up } if to > floor.max(Height(1)) => {
            ensure!(to <= newest, "there is no block {to} yet: the newest is {newest}");
            if let Some(Blocks { last, .. }) = give_up.iter().find(|it| it.last >= to) {
                bail!(
                    "--give-up names block {last}, but --to {to} deletes only the blocks below it"
                );
            }
            let needed =
                Blocks { first: floor.max(Height(1)), last: to.previous() }.without(&give_up);
            ensure!(
                needed.is_empty() || !kept_in.is_empty(),
                "this would delete the blocks {floor} to {} from every replica, with their receipts and \
                 statements. Name a backup or an archive that holds them with --kept-in, or add {} to lose \
                 them for good",
                to.previous(),
                give_up_options(&needed)
            );
            let set = |parent| Admin::SetFloor { height: to, parent };
            if !args.proposal.is_wanted()
                && Proposal::is_due_under_rules_5(&session, &set(Digest::default())).await
            {
                Proposal::ensure_needless(&session).await?;
            }
            match verify(&session, &args.connection, to, needed, kept_in).await? {
                Some(parent) if args.proposal.is_wanted() => {
                    return args.proposal.write(&session, vec![set(parent)], &[]).await;
                }
                Some(parent) => raise(&session, to, parent).await?,
                None => ensure!(
                    !args.proposal.is_wanted(),
                    "no order was written: the floor has passed {to}"
                ),
            }
            session.show(
                &json!({ "floor": digits(to) }),
                format!("the replicas now retain the blocks from {to} on"),
            )
        }
        Command::Raise { .. } if args.proposal.is_wanted() => {
            bail!("no order was written: the floor is at {floor} already")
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

/// Checks that the blocks which are `needed` are held. Returns the hash of the header before `to`, unless the floor has
/// passed that.
async fn verify(
    session: &Session,
    connection: &Connection,
    to: Height,
    needed: Vec<Blocks>,
    kept_in: Vec<PathBuf>,
) -> Result<Option<Digest>> {
    let (header, _) = match session.wait("that header", session.client.header(Some(to))).await {
        Err(Error::TooOld) => return Ok(None),
        found => found.with_context(|| format!("cannot read block {to}, which must be kept"))?,
    };
    if !needed.is_empty() {
        let keys = connection.cluster.load()?.keys();
        let held = tokio::task::spawn_blocking(move || require_held(&kept_in, keys, &needed));
        let held = held.await?.context("nothing was deleted")?;
        let last = held.height;
        let hash = if last.next() == to {
            header.parent
        } else {
            let own = session.wait("that header", session.client.header(Some(last))).await;
            let cannot = || {
                format!(
                    "nothing was deleted: the cluster's block {last} cannot be compared with --kept-in"
                )
            };
            own.with_context(cannot)?.0.hash()
        };
        ensure!(
            held.hash() == hash,
            "nothing was deleted: what --kept-in names has another block {last} than the cluster. It may be from \
             before a recovery"
        );
    }
    Ok(Some(header.parent))
}

async fn raise(session: &Session, to: Height, parent: Digest) -> Result<()> {
    match session.wait("the answer", session.client.set_floor(to, parent)).await? {
        Outcome::Settled | Outcome::Refused(Refusal::FloorNotHigher) => Ok(()),
        Outcome::Refused(refusal) => bail!("{}", refusal.explanation()),
    }
}
