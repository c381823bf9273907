//! `kestrel migrate`: converts a stopped cluster of release 0.1.0.
//!
//! | Step | Runs on | |
//! |---|---|---|
//! | [`survey`] | each replica | reads where its log ends, and whether it may have lost anything |
//! | [`plan`] | a replica with the best log | executes that log, and then the migration block |
//! | [`apply`] | each replica | makes the state after that block its genesis |
//!
//! Only the last step changes a replica. `--dir` runs all three.

mod apply;
mod decide;
mod keep;
mod plan;
mod survey;

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use apply::Conversion;
use kestrel_server::{Config, Override, StoppedReplica};
use plan::Plan;
use serde_json::json;
use survey::{OldReplica, Survey};

use crate::{
    layout::Layout,
    old_files::{Stage, stage},
    output::show,
    start::Settings,
};

/// The advice for whatever the stopped disks alone cannot decide.
const LET_IT_SETTLE: &str = "Start the cluster with release 0.1.0, wait until its `kestrel status` \
    says healthy, stop every replica, and migrate again";

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "Stop every replica first, and run this as the user that they run as. If the \
    replicas are on separate machines, use the three commands in turn. Each can be interrupted \
    and run again. docs/migrating.md has the details."
)]
pub(crate) struct Args {
    /// The directory that holds every `replica-N`.
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// Override a key of each replica's settings, as `kestrel start --set` does.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// Declare that none of these disks is an old copy. That is needed only if a replica is
    /// missing, and most machines have rebooted. If it is false, acknowledged payments can be lost.
    #[arg(long, global = true)]
    vouch: bool,
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// First, on each machine: write a small file that says what its replica holds.
    Survey {
        #[command(flatten)]
        settings: Settings,
        /// Where to write the survey. It holds no secret.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Then, on one machine: decide from the surveys where the ledger ends, and convert its state.
    Plan {
        #[command(flatten)]
        settings: Settings,
        /// The directory to write the plan to. Guard it as you do a replica's disk.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The survey of every replica that is not dead.
        #[arg(required = true)]
        surveys: Vec<PathBuf>,
    },
    /// Last, on each machine: convert its replica by a copy of that one plan.
    Apply {
        #[command(flatten)]
        settings: Settings,
        /// The directory that `kestrel migrate plan` wrote, or `migration/` after `--dir`.
        plan: PathBuf,
    },
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    match &args.step {
        None => migrate_directory(&Layout(args.dir.clone().context("give --dir")?), args, json),
        Some(Step::Survey { settings, out }) => {
            let replica = StoppedReplica::open(settings.load()?)?;
            let survey = OldReplica::read_unconverted(&replica, args.vouch)?.survey;
            survey.write(out)?;
            let (id, height) = (survey.replica, survey.end.map(|end| end.height));
            let end = height.map_or("holds no block".into(), |it| format!("ends at height {it}"));
            let text =
                format!("Replica {id} {end}. Give {} to `kestrel migrate plan`.", out.display());
            show(json, &json!({ "replica": id, "height": height, "survey": out }), text)
        }
        Some(Step::Plan { settings, out, surveys }) => {
            let replica = StoppedReplica::open(settings.load()?)?;
            let surveys: Vec<_> =
                surveys.iter().map(|it| Survey::read(it)).collect::<Result<_>>()?;
            let planner = OldReplica::read_unconverted(&replica, args.vouch)?;
            let height = Plan::make(&[planner], &surveys, out)?.header().height;
            let text = format!(
                "The ledger changes its format at height {height}. Copy {} to each machine, and \
                 there run `kestrel migrate apply`.",
                out.display()
            );
            show(json, &json!({ "height": height, "plan": out }), text)
        }
        Some(Step::Apply { settings, plan }) => {
            let replica = StoppedReplica::open(settings.load()?)?;
            apply_to_all(&[replica], &Plan::read(plan)?, args.vouch, json)
        }
    }
}

fn migrate_directory(layout: &Layout, args: &Args, json: bool) -> Result<ExitCode> {
    let open = |path: &Path| anyhow::Ok(StoppedReplica::open(Config::load(path, &args.set)?)?);
    let replicas = layout.configs().map(|it| open(&it).with_context(|| it.display().to_string()));
    let replicas: Vec<_> = replicas.collect::<Result<_>>()?;
    ensure!(!replicas.is_empty(), "{} holds no replica-N/replica.toml", layout.0.display());
    let stages: Vec<_> = replicas.iter().map(|it| stage(&it.config)).collect::<Result<_>>()?;
    if stages.iter().all(|stage| *stage == Stage::Converted) {
        let text = "Every replica is in the current format already. Nothing was changed.";
        return show(json, &json!({ "converted": [] }), text);
    }
    // Once any replica has begun, all must follow the plan that it began with.
    let dir = layout.0.join("migration");
    let plan = if stages.iter().all(|stage| *stage == Stage::Untouched) {
        let read = |it| OldReplica::read_unconverted(it, args.vouch).with_context(|| name(it));
        let old: Vec<_> = replicas.iter().map(read).collect::<Result<_>>()?;
        let mut surveys = Vec::from_iter(old.iter().map(|it| it.survey.clone()));
        // Without this key, empty directories are only the originals of replicas that run elsewhere.
        let is_new = fs::exists(layout.bootstrap_key())?;
        surveys.iter_mut().for_each(|survey| survey.awaits_bootstrap &= is_new);
        Plan::make(&old, &surveys, &dir)?
    } else {
        Plan::read(&dir).context("a migration has begun, and only its own plan can finish it")?
    };
    apply_to_all(&replicas, &plan, args.vouch, json)
}

/// Changes no replica until the plan is known to suit all of them.
fn apply_to_all(
    replicas: &[StoppedReplica],
    plan: &Plan,
    vouch: bool,
    json: bool,
) -> Result<ExitCode> {
    let check = |it| Conversion::check(it, plan, vouch).with_context(|| name(it));
    let conversions: Vec<_> = replicas.iter().map(check).collect::<Result<_>>()?;
    let mut converted = Vec::new();
    for (replica, conversion) in replicas.iter().zip(conversions) {
        if let Some(conversion) = conversion {
            conversion
                .run()
                .with_context(|| format!("{}: fix this, and migrate again", name(replica)))?;
            converted.push(replica.config.id);
        }
    }
    let height = plan.header().height;
    let text = format!(
        "{} of {} replicas here were converted, and any others had been before. The ledger has \
         the current format from height {height}.\nStart each with `kestrel start`. Keep {} for \
         any replica that is not converted yet, and guard it as you do a replica's disk.\nOnce the \
         cluster serves and you have a new backup, you may delete `format1-*` in each data directory.",
        converted.len(),
        replicas.len(),
        plan.dir.display(),
    );
    show(json, &json!({ "height": height, "converted": converted, "plan": plan.dir }), text)
}

fn name(replica: &StoppedReplica) -> String {
    format!("replica {}", replica.config.id)
}
