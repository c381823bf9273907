//! `kestrel archive --to`: the archiver, in the foreground.

use std::{
    net::{SocketAddr, TcpListener},
    num::NonZero,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use kestrel_archive::{Alarm, Archiver, Location, Options, Report, Retention, Unsuitable};
use kestrel_server::{Diagnosis, Health};
use serde_json::json;

use crate::{
    admin::agent,
    member::session::Connection,
    output::{show, show_error},
};

/// The codes with which a replica says that it has diverged, and that its settings are wrong.
const ALARM: u8 = 65;
const UNSUITABLE: u8 = 78;

#[derive(clap::Args)]
pub(super) struct FollowArgs {
    /// A directory or s3://BUCKET/PREFIX to hold the archive. Repeat it for each copy. The replicas
    /// delete nothing unless one is in a store that replicates, or four are on separate devices.
    #[arg(long, required = true, value_name = "LOCATION")]
    to: Vec<String>,
    /// State that the store at AWS_ENDPOINT keeps each object although any three of its devices fail. Otherwise
    /// it counts as one device, unless it is Amazon's.
    #[arg(long, env = "KESTREL_STORE_REPLICATES")]
    store_replicates: bool,
    /// Let the replicas delete archived blocks that are older than this [default: their
    /// storage.retention_days, unless --keep-mib is given]
    #[arg(long, value_name = "DAYS")]
    keep_days: Option<u64>,
    /// Let the replicas delete archived blocks that this much history follows [default: their
    /// storage.retention_mib, unless --keep-days is given]
    #[arg(long, value_name = "MIB")]
    keep_mib: Option<u64>,
    /// Archive all that is final now, raise the floor, and exit.
    #[arg(long)]
    once: bool,
    /// Serve /metrics, /status and /healthz here.
    #[arg(long, value_name = "IP:PORT")]
    admin: Option<SocketAddr>,
    /// The longest that a block waits before it is written.
    #[arg(long, default_value = "10000", value_name = "MS")]
    flush_ms: NonZero<u16>,
    /// The longest time between two snapshots.
    #[arg(long, default_value_t = 86_400, value_name = "SECONDS")]
    snapshot_seconds: u64,
    /// How fast each copy is read again in search of decay, besides twice what is archived meanwhile.
    #[arg(long, default_value = "16", value_name = "MIB")]
    scrub_mib_per_second: NonZero<u32>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) fn run(args: FollowArgs, json: bool) -> Result<ExitCode> {
    crate::start::keep_freed_memory();
    crate::logging::start(json);
    let (error, code) = match prepare(args).map(|archiver| (archiver.run(), archiver.report())) {
        Ok((Ok(()), report)) => {
            crate::logging::flush();
            show(
                json,
                &json!(report),
                [vec![summarize(&report)], report.problems()].concat().join("\n"),
            )?;
            let is_well = report.failing_copies.is_empty()
                && !report.is_incomplete
                && report.floor_obstacle.is_none()
                && report.snapshot_height.is_some();
            return Ok(if report.alarms.is_empty() { u8::from(!is_well) } else { ALARM }.into());
        }
        Ok((Err(error), _)) if error.is::<Alarm>() => (error, ALARM),
        Ok((Err(error), _)) if !error.is::<Unsuitable>() => (error, 1),
        Ok((Err(error), _)) | Err(error) => (error, UNSUITABLE),
    };
    crate::logging::flush();
    show_error(json, &error);
    Ok(code.into())
}

fn prepare(args: FollowArgs) -> Result<Archiver> {
    let options = Options {
        retention: Retention::of(args.keep_days, args.keep_mib),
        flush_interval: Duration::from_millis(args.flush_ms.get().into()),
        snapshot_interval: Duration::from_secs(args.snapshot_seconds),
        scrub_bytes_per_second: u64::from(args.scrub_mib_per_second.get()) << 20,
        once: args.once,
    };
    let mut locations: Vec<_> =
        args.to.iter().map(|it| Location::create(it)).collect::<Result<_>>()?;
    if args.store_replicates {
        locations = locations.into_iter().map(Location::stated_to_replicate).collect();
    }
    let (layout, connection) = (args.connection.layout(), args.connection);
    let connect = move || connection.connect(&connection.layout().archiver_key());
    let archiver = Archiver::new(locations, Box::new(connect), options)?;
    if let Some(address) = args.admin {
        let listener = TcpListener::bind(address);
        archiver.serve(listener.with_context(|| format!("cannot listen at --admin {address}"))?)?;
    }
    if let Err(error) = super::register::add(&layout, &args.to) {
        tracing::info!("{error:#}, so `kestrel recover` and `restore` need --archive");
    }
    Ok(archiver)
}

fn summarize(Report { archived_height, floor, .. }: &Report) -> String {
    format!("The archive reaches height {archived_height}, and the floor is at {floor}.")
}

/// For `kestrel status`: asks the archiver at this address, and adds what it says to the diagnosis.
pub(crate) fn diagnose(address: &str, cluster: &str, diagnosis: &mut Diagnosis) -> Option<Report> {
    let ask = || {
        let request = agent(Duration::from_secs(2)).get(format!("http://{address}/status"));
        anyhow::Ok::<Report>(serde_json::from_reader(request.call()?.into_body().into_reader())?)
    };
    let report = ask();
    let problems = match &report {
        Ok(report) if !report.cluster.0.to_string().starts_with(cluster) => {
            vec![format!(
                "The archiver at {address} follows another cluster. Name this cluster's own."
            )]
        }
        Ok(report) => {
            diagnosis.summary += &format!(" {}", summarize(report));
            report.problems()
        }
        Err(error) => vec![format!(
            "No archiver answers at {address} ({error}), so nothing is archived or freed. Start it."
        )],
    };
    if diagnosis.health == Health::Healthy && !problems.is_empty() {
        diagnosis.health = Health::Degraded;
    }
    diagnosis.advice.extend(problems);
    report.ok()
}
