//! `kestrel-lab rebuild`: the benchmark, with one replica's disk emptied once there is a history.

use std::{fmt, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use kestrel_types::ReplicaId;
use serde::Serialize;
use tokio::time::sleep;

use super::{args::seconds, measure, tally::Tally};
use crate::cluster::Cluster;

const STEP: Duration = Duration::from_millis(100);
/// While a replica is down, its site's members wait longer whatever it copies. They are given this
/// long to return to it.
const RETURN_US: u64 = 3_000_000;

/// The flags of `kestrel-lab rebuild`.
#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// When the disk is emptied. The load then goes on for at most --seconds more
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    wipe_at: Duration,
    /// Whose
    #[arg(long, default_value = "1")]
    replica: ReplicaId,
    #[command(flatten)]
    bench: super::Args,
}

/// How the rebuilding went.
#[derive(Serialize)]
pub struct Report {
    /// The whole run.
    bench: super::Report,
    /// From the start of its process until it served.
    serving_s: f64,
    /// From the start of its process until its history was whole and durable.
    whole_s: f64,
    copied_mb: f64,
    /// From the first piece until then.
    copy_mb_per_s: f64,
    /// From when it served until then. Before that the copy shares the replica with its catching up.
    serving_copy_mb_per_s: Option<f64>,
    /// The error of the time left that it gave half way, in seconds. Positive if it took longer.
    estimate_error_s: Option<f64>,
    /// Over five seconds, which end early enough for their transfers to have escaped the outage.
    worst_site_p99_before_ms: f64,
    /// From then until its members were back.
    worst_site_p99_down_ms: f64,
    /// From then until its history was whole, if it was still copying.
    worst_site_p99_ms: Option<f64>,
    wrong: u64,
}

/// Times are those of the load, in microseconds.
#[derive(Default)]
struct Episode {
    wiped_us: u64,
    /// When it first served, and the bytes that it had copied by then.
    serving: (u64, u64),
    copying_us: Range<u64>,
    copied_bytes: u64,
    /// When it was at least half way, the time at which it expected to be done.
    expected_us: Option<u64>,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let mut bench = args.bench.clone();
    ensure!(bench.remote.cluster_dir.is_none(), "rebuild needs a cluster of its own");
    ensure!(args.replica.index() < bench.cluster.replicas, "there is no replica {}", args.replica);
    ensure!(!bench.one_site, "rebuild needs every voter, so it cannot take --one-site");
    bench.load.seconds += args.wipe_at;
    bench.cluster.prepare_network()?;
    let script = async |cluster: &Cluster, tally: &Tally| rebuild(args, cluster, tally).await;
    let (findings, episode) = crate::block_on(measure(&bench, script))?;
    let Episode { wiped_us, serving, copying_us, copied_bytes, expected_us } = episode;
    let (serving_us, later_mb) = (serving.0, (copied_bytes - serving.1) as f64 / 1e6);
    let (back_us, whole_us) = (serving_us + RETURN_US, copying_us.end);
    let p99_ms = |due_us| findings.worst_site_p99_ms(due_us);
    let before_us = |seconds: u64| wiped_us.saturating_sub(seconds * 1_000_000);
    let between_s = |from_us: u64, to_us: u64| (to_us as f64 - from_us as f64) / 1e6;
    let (bench, copied_mb) = (findings.report()?, copied_bytes as f64 / 1e6);
    Ok(Report {
        serving_s: between_s(wiped_us, serving_us),
        whole_s: between_s(wiped_us, whole_us),
        copied_mb,
        copy_mb_per_s: copied_mb / between_s(copying_us.start, whole_us),
        serving_copy_mb_per_s: (serving_us < whole_us)
            .then(|| later_mb / between_s(serving_us, whole_us)),
        estimate_error_s: expected_us.map(|expected_us| between_s(expected_us, whole_us)),
        worst_site_p99_before_ms: p99_ms(before_us(6)..before_us(1)),
        worst_site_p99_down_ms: p99_ms(wiped_us..back_us),
        worst_site_p99_ms: (back_us < whole_us).then(|| p99_ms(back_us..whole_us)),
        wrong: bench.waits.wrong,
        bench,
    })
}

async fn rebuild(args: &Args, cluster: &Cluster, tally: &Tally) -> Result<Episode> {
    sleep(args.wipe_at.saturating_sub(Duration::from_micros(tally.now_us()))).await;
    let wiped_us = tally.now_us();
    cluster.wipe(args.replica)?;
    cluster.start(args.replica)?;
    let (mut serving, mut began_us, mut expected_us) = (None, wiped_us, None);
    loop {
        ensure!(tally.now_us() < tally.end_us(), "the load ended first: give it more --seconds");
        sleep(STEP).await;
        let Some(status) = cluster.status(args.replica).await else { continue };
        let (now_us, copy) = (tally.now_us(), status.history_copy());
        serving = serving.or(status.replica.serving.then_some((now_us, copy.copied_bytes)));
        if copy.copied_bytes == 0 {
            // The replica's figures are up to a step old.
            began_us = now_us - STEP.as_micros() as u64;
        }
        let left_s = copy.seconds_left.filter(|_| copy.percent >= 50);
        expected_us = expected_us.or(left_s.map(|left_s| now_us + left_s * 1_000_000));
        if let Some(serving) = serving.filter(|_| status.is_whole()) {
            let copied_bytes = copy.copied_bytes;
            ensure!(copied_bytes > 0, "it needed no snapshot: give it a later --wipe-at");
            tally.end_soon();
            let copying_us = began_us..now_us;
            return Ok(Episode { wiped_us, serving, copying_us, copied_bytes, expected_us });
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { bench, serving_s, whole_s, copied_mb, copy_mb_per_s, .. } = self;
        writeln!(
            f,
            "{bench}\nIt served after {serving_s:.1} s, and was whole after {whole_s:.1} s."
        )?;
        writeln!(f, "It copied {copied_mb:.0} MB of history at {copy_mb_per_s:.1} MB/s.")?;
        if let Some(rate) = self.serving_copy_mb_per_s {
            writeln!(f, "Once it served, the rate was {rate:.1} MB/s.")?;
        }
        if let Some(error_s) = self.estimate_error_s {
            writeln!(f, "Half way, its estimate of the time left was {error_s:+.1} s off.")?;
        }
        let Self { worst_site_p99_before_ms: before, worst_site_p99_down_ms: down, .. } = self;
        write!(f, "Worst site's p99: {before:.1} ms before, {down:.1} ms while it was away")?;
        match self.worst_site_p99_ms {
            Some(during) => writeln!(f, ", {during:.1} ms while it served and copied."),
            None => writeln!(f, ". The copy was over before its members were back."),
        }
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        self.bench.passed()
    }
}
