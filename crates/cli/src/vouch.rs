//! `kestrel vouch`: the way out of a stall in which too few replicas can trust their own disks.

use std::{
    fs,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use kestrel_server::Config;
use serde_json::json;
use ureq::http::StatusCode;

use crate::{admin, output::show, start::Settings};

const RESTART_TIMEOUT: Duration = Duration::from_mins(1);

#[derive(clap::Args)]
#[command(after_help = "Vouch only if this is the disk that the replica last ran on, it has \
    not been restored from a backup or an image since, and any other machine that the replica has \
    run on is off or has rebooted. Vouching for an old disk can lose \
    acknowledged transfers.")]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let config = args.settings.load()?;
    let (id, mut answer) = (config.id, ask(&config)?);
    // A replica that is in doubt restarts first.
    let deadline = Instant::now() + RESTART_TIMEOUT;
    while answer.0 == StatusCode::SERVICE_UNAVAILABLE && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(200));
        answer = ask(&config).ok().filter(|it| it.0 != StatusCode::UNAUTHORIZED).unwrap_or(answer);
    }
    let (status, says) = answer;
    ensure!(status.is_success(), "replica {id}: {says}");
    show(json, &json!({ "replica": id, "trusted": true }), format_args!("Replica {id}: {says}."))
}

fn ask(config: &Config) -> Result<(StatusCode, String)> {
    let (id, address) = (config.id, admin::local_address(config));
    let path = kestrel_server::token_path(config);
    let token = fs::read_to_string(&path).with_context(|| {
        format!("start replica {id}, and vouch as its owner: cannot read {}", path.display())
    })?;
    let request = admin::agent(Duration::from_secs(10)).post(format!("http://{address}/vouch"));
    let response = request.header("authorization", format!("Bearer {token}")).send_empty();
    let mut response = response.with_context(|| format!("replica {id} is not at {address}"))?;
    Ok((response.status(), response.body_mut().read_to_string()?))
}
