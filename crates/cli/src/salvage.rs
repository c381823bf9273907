//! `kestrel salvage`: the way to blocks that only a damaged disk still holds.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;

use crate::{output::show, start::Settings};

#[derive(clap::Args)]
#[command(
    after_help = "Use it when `kestrel recover` advises it. Stop the replica first, and run \
    this as its owner. It executes the history from the newest sound snapshot, or else from the \
    genesis, which may take long. It adds one snapshot, and can be interrupted and run again."
)]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let height = kestrel_server::salvage(&args.settings.load()?)?.map(|header| header.height);
    let text = match height {
        Some(height) => format!("Saved a snapshot at height {height}. Start the replica again."),
        None => "The history leads no further than the snapshots do, so nothing was saved.".into(),
    };
    show(json, &json!({ "snapshot": height }), text)
}
