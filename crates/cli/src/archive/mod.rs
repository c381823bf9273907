//! `kestrel archive`: runs the archiver, and reads or looks after what it has written.

mod follow;
mod maintain;
pub(crate) mod marks;
mod query;
pub(crate) mod register;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use kestrel_archive::{Archive, Location, Reader};
use kestrel_types::{ClusterId, ClusterKeys};

pub(crate) use self::follow::diagnose;
use crate::{member::session::Cluster, output::note};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    follow: follow::FollowArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Say what an archive holds, and which alarms stand.
    Status(Copies),
    /// Write the receipt of an old request.
    Receipt(query::ReceiptArgs),
    /// Write an account's whole statement for an old period, as CSV.
    Statement(query::StatementArgs),
    /// Show the trial balance of an old business day, or a member's statement of it.
    Day(query::DayArgs),
    /// Give a stopped replica the blocks that its history lacks.
    Fill(maintain::FillArgs),
    /// Read every copy now, and replace those that are damaged or missing.
    Scrub(Copies),
    /// End an alarm, so that the floor can rise again.
    Resolve(maintain::ResolveArgs),
}

pub(crate) fn run(args: Args, json: bool) -> Result<ExitCode> {
    match args.command {
        None => follow::run(args.follow, json),
        Some(Command::Status(args)) => maintain::status(&args, json),
        Some(Command::Receipt(args)) => query::receipt(&args),
        Some(Command::Statement(args)) => query::statement(&args, json),
        Some(Command::Day(args)) => query::day(&args, json),
        Some(Command::Fill(args)) => maintain::fill(&args, json),
        Some(Command::Scrub(args)) => maintain::scrub(&args, json),
        Some(Command::Resolve(args)) => maintain::resolve(&args, json),
    }
}

/// Names an archive, and the profile that proves it.
#[derive(clap::Args)]
struct Copies {
    /// A directory or s3://BUCKET/PREFIX that holds the archive. Repeat it for each copy.
    #[arg(long, required = true, value_name = "LOCATION")]
    from: Vec<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Copies {
    fn open(&self) -> Result<(Archive, ClusterKeys)> {
        let keys = self.cluster.load()?.keys();
        Ok((open(&self.from, keys.cluster)?, keys))
    }
}

pub(crate) fn open(names: &[String], cluster: ClusterId) -> Result<Archive> {
    Archive::open(names.iter().map(|it| Location::open(it)).collect::<Result<_>>()?, cluster)
}

#[derive(Default, clap::Args)]
pub(crate) struct TimelineChoice {
    /// Read an archive as it stood after this many recoveries, with what later ones gave up.
    #[arg(long, value_name = "N")]
    timeline: Option<usize>,
}

impl TimelineChoice {
    pub(crate) fn is_given(&self) -> bool {
        self.timeline.is_some()
    }

    fn read(&self, mut archive: Archive, keys: ClusterKeys) -> Result<Reader> {
        if let Some(nth) = self.timeline {
            let mut timelines = archive.timelines_by_recoveries()?;
            let timeline = timelines.remove(&nth).with_context(|| {
                let known = Vec::from_iter(timelines.keys().map(usize::to_string)).join(", ");
                format!("the archiver never followed timeline {nth}, but only {known}")
            })?;
            archive = archive.in_timeline(timeline);
        }
        for alarm in archive.alarms()? {
            note(format_args!("Warning: an alarm stands in this archive: {alarm}."));
        }
        Reader::open(archive, keys)
    }

    /// Opens what `audit` or `restore` was given, unless those are backups.
    pub(crate) fn read_if_archive(
        &self,
        paths: &[PathBuf],
        keys: &ClusterKeys,
    ) -> Result<Option<Reader>> {
        let names = Vec::from_iter(paths.iter().map(|it| it.to_string_lossy().into_owned()));
        if !names.iter().any(|it| Location::is_archive(it)) {
            ensure!(self.timeline.is_none(), "--timeline is for an archive, and this is a backup");
            return Ok(None);
        }
        if let Some(other) = names.iter().find(|it| !Location::is_archive(it)) {
            anyhow::bail!("{other} is no copy of the archive: name either backups or an archive");
        }
        self.read(open(&names, keys.cluster)?, keys.clone()).map(Some)
    }
}
