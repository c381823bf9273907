//! `kestrel salvage`: the way to blocks that only a damaged disk still holds.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use serde_json::json;

use crate::{old_files::refuse_old_files, output::show, start::Settings};

#[derive(clap::Args)]
#[command(
    after_help = "Use it when `kestrel recover` advises it. Stop the replica first, and run \
    this as its owner. It executes the history from the newest sound snapshot, or else from the \
    genesis, which may take long. It adds one snapshot, and can be interrupted and run again. \
    It also takes back the blocks that a leader of 0.2.0 withdrew after a pause of its machine. If that \
    machine was restored from a snapshot with its memory, use --give-up-unreachable from the start."
)]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Then give up the blocks that are out of reach all the same, and no others. They stay in files
    /// named `cut-*`. Members may have been told that their transfers had settled.
    #[arg(long)]
    give_up_unreachable: bool,
    /// First copy the snapshots and the history from this data directory of a stopped observer or released
    /// voter. This replica's own must be empty. If the copy is interrupted, run this again.
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let config = args.settings.load()?;
    refuse_old_files(&config)?;
    args.from.iter().try_for_each(|from| kestrel_server::copy_from_replica(&config, from))?;
    let saved = kestrel_server::salvage(&config, args.give_up_unreachable)?;
    let height = saved.map(|header| header.height);
    let mut text = match height {
        Some(height) => format!("Saved a snapshot at height {height}. Start the replica again."),
        None if args.from.is_some() => "Copied that replica's blocks. Start this one again.".into(),
        None => "The history leads no further than the snapshots do, so nothing was saved.".into(),
    };
    if args.give_up_unreachable {
        text +=
            " Any blocks that its log cannot reach are given up, and kept in the files `cut-*`.";
    } else {
        text += " Any blocks that it withdrew after a pause are back in its log.";
    }
    show(json, &json!({ "snapshot": height }), text)
}
