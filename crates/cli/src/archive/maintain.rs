//! `kestrel archive status`, `fill`, `scrub` and `resolve`.

use std::process::ExitCode;

use anyhow::Result;
use kestrel_archive::{Alarm, Reader, Scrubbed};
use kestrel_types::Height;
use serde_json::json;

use super::{Copies, open};
use crate::{member::time, output::show, start::Settings};

fn exit_code(is_well: bool) -> ExitCode {
    if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

pub(super) fn status(args: &Copies, json: bool) -> Result<ExitCode> {
    let (archive, keys) = args.open()?;
    let alarms = archive.alarms()?;
    let recoveries = archive.timelines_by_recoveries()?.into_keys().max().unwrap_or_default();
    let line = |it: &Alarm| {
        format!("\nALARM at height {}, raised {}: {it}.", it.height, time(it.raised_at))
    };
    let lines = String::from_iter(alarms.iter().map(line));
    let reader =
        Reader::open(archive, keys).map_err(|error| anyhow::anyhow!("{error:#}{lines}"))?;
    let (first, end, snapshots) = (reader.first, reader.end.header, reader.snapshots()?);
    let describe =
        |it: &Alarm| json!({ "kind": it.kind, "height": it.height, "summary": it.summary });
    let summary = json!({
        "first_height": first,
        "height": end.height,
        "time_us": end.time,
        "snapshots": snapshots,
        "recoveries": recoveries,
        "alarms": Vec::from_iter(alarms.iter().map(describe)),
    });
    let text = format!(
        "blocks      {first} to {}, the last of {}\nsnapshots   {}, the last at height {}\n\
         recoveries  {recoveries}{lines}",
        end.height,
        time(end.time),
        snapshots.len(),
        reader.newest_snapshot(),
    );
    show(json, &summary, text).map(|_| exit_code(alarms.is_empty()))
}

pub(super) fn scrub(args: &Copies, json: bool) -> Result<ExitCode> {
    let (archive, keys) = args.open()?;
    let Scrubbed { repaired, mut problems } = archive.scrub(&keys)?;
    // Copies that agree may all lack what a reader needs.
    if problems.is_empty() {
        problems.extend(Reader::open(archive, keys).err().map(|it| format!("{it:#}")));
    }
    let lines = String::from_iter(problems.iter().map(|it| format!("\nNOT REPAIRED: {it}.")));
    let text = format!("Replaced {repaired} damaged or missing copies of objects.{lines}");
    show(json, &json!({ "repaired": repaired, "problems": problems }), text)?;
    Ok(exit_code(problems.is_empty()))
}

#[derive(clap::Args)]
pub(super) struct ResolveArgs {
    /// The alarm's height, from `kestrel archive status`. The archiver checks again, and raises a new
    /// alarm if it finds the same.
    height: Height,
    /// Let the finding stand instead. After a wrong result, the archiver goes on from the cluster's
    /// newest snapshot, and does not execute the blocks before that.
    #[arg(long)]
    accept: bool,
    #[command(flatten)]
    copies: Copies,
}

pub(super) fn resolve(args: &ResolveArgs, json: bool) -> Result<ExitCode> {
    args.copies.open()?.0.resolve(args.height, args.accept)?;
    let text =
        format!("Resolved the alarm at height {}. Its evidence stays in the archive.", args.height);
    show(json, &json!({ "resolved": args.height, "accepted": args.accept }), text)
}

#[derive(clap::Args)]
#[command(after_help = "Let the replica catch up, stop it, and run this as its owner. It can be \
    interrupted and run again. The exit code is 0 only if the history is then whole.")]
pub(super) struct FillArgs {
    /// A directory or s3://BUCKET/PREFIX that holds the archive. Repeat it for each copy.
    #[arg(long, required = true, value_name = "LOCATION")]
    from: Vec<String>,
    #[command(flatten)]
    settings: Settings,
}

pub(super) fn fill(args: &FillArgs, json: bool) -> Result<ExitCode> {
    let config = args.settings.load()?;
    let blank = || {
        let dir = config.data_dir.display();
        format!(
            "{dir} holds no block, so it has no gap to fill. Mount the disk, or let the replica catch up first"
        )
    };
    let is_log = |it: std::fs::DirEntry| it.file_name().to_string_lossy().starts_with("log-");
    let has_log =
        std::fs::read_dir(&config.data_dir).is_ok_and(|files| files.flatten().any(is_log));
    anyhow::ensure!(has_log, blank());
    let archive = Reader::open_despite_losses(open(&args.from, config.cluster)?, config.keys())?;
    let (filled, missing) = kestrel_server::with_history(&config, |history, timeline| {
        let reader = history.reader();
        anyhow::ensure!(reader.newest() > Height(0) || !reader.gaps().is_empty(), blank());
        anyhow::Ok((archive.fill(history, timeline)?, history.reader().extent().missing_blocks))
    })??;
    let rest = match missing {
        0 => "Its history is whole".into(),
        _ => format!("It still lacks {missing}, which the archive does not hold, or only damaged"),
    };
    let text = format!("Gave the replica {filled} blocks. {rest}. Start it again.");
    show(json, &json!({ "filled_blocks": filled, "missing_blocks": missing }), text)?;
    Ok(exit_code(missing == 0))
}
