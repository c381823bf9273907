//! `kestrel-lab catchup`: the benchmark, with one replica down until it is far behind.

use std::{fmt, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use kestrel_types::{Height, ReplicaId};
use serde::Serialize;
use tokio::time::sleep;

use super::{measure, tally::Tally};
use crate::cluster::Cluster;

/// A replica has caught up once it serves and is final as far as the others were this long ago.
const STEP: Duration = Duration::from_millis(100);
/// The load is planned for blocks this slow, and ends as soon as it can.
const BLOCKS_PER_SECOND_MIN: u64 = 200;

/// The flags of `kestrel-lab catchup`.
#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// How far the replica falls behind
    #[arg(long, default_value_t = 50_000)]
    blocks: u64,
    /// Which one
    #[arg(long, default_value = "1")]
    replica: ReplicaId,
    #[command(flatten)]
    bench: super::Args,
}

/// How the catching up went.
#[derive(Serialize)]
pub struct Report {
    /// The whole run.
    bench: super::Report,
    blocks_behind: u64,
    /// The blocks that it executed, from its start until it had caught up.
    blocks_replayed: u64,
    snapshots_installed: u64,
    /// From the start of its process.
    catchup_s: f64,
    /// While it was down.
    worst_site_p99_down_ms: f64,
    /// While it caught up.
    worst_site_p99_ms: f64,
    wrong: u64,
}

#[derive(Default)]
struct Episode {
    blocks_behind: u64,
    blocks_replayed: u64,
    snapshots_installed: u64,
    catching_up_us: Range<u64>,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let mut bench = args.bench.clone();
    ensure!(bench.remote.cluster_dir.is_none(), "catchup needs a cluster of its own");
    ensure!(args.replica.index() < bench.cluster.replicas, "there is no replica {}", args.replica);
    ensure!(!bench.one_site, "catchup needs every voter, so it cannot take --one-site");
    bench.load.seconds += Duration::from_secs(args.blocks / BLOCKS_PER_SECOND_MIN);
    bench.cluster.prepare_network()?;
    let script = async |cluster: &Cluster, tally: &Tally| fall_behind(args, cluster, tally).await;
    let (findings, episode) = crate::block_on(measure(&bench, script))?;
    let Range { start, end } = episode.catching_up_us;
    let bench = findings.report()?;
    Ok(Report {
        blocks_behind: episode.blocks_behind,
        blocks_replayed: episode.blocks_replayed,
        snapshots_installed: episode.snapshots_installed,
        catchup_s: ((end - start) / 1000) as f64 / 1e3,
        // The first second holds the failover of that site's members.
        worst_site_p99_down_ms: findings.worst_site_p99_ms(start.min(1_000_000)..start),
        worst_site_p99_ms: findings.worst_site_p99_ms(start..end),
        wrong: bench.waits.wrong,
        bench,
    })
}

async fn fall_behind(args: &Args, cluster: &Cluster, tally: &Tally) -> Result<Episode> {
    let newest = async || {
        ensure!(tally.now_us() < tally.end_us(), "the load ended first: give it more --seconds");
        let heights = cluster.statuses().await.into_iter().map(|one| one.replica.final_height());
        Ok(heights.max().unwrap_or(Height(0)))
    };
    cluster.kill(args.replica);
    sleep(STEP).await;
    let left_at = newest().await?;
    while newest().await?.above(left_at) < args.blocks {
        sleep(STEP).await;
    }
    let (blocks_behind, start_us) = (newest().await?.above(left_at), tally.now_us());
    cluster.start(args.replica)?;
    loop {
        let target = newest().await?;
        sleep(STEP).await;
        if let Some(status) = cluster.status(args.replica).await
            && status.replica.serving
            && status.replica.final_height() >= target
        {
            tally.end_soon();
            return Ok(Episode {
                blocks_behind,
                blocks_replayed: status.counters.blocks_executed,
                snapshots_installed: status.counters.snapshots_installed,
                catching_up_us: start_us..tally.now_us(),
            });
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { bench, blocks_behind, blocks_replayed, snapshots_installed, catchup_s, .. } =
            self;
        write!(
            f,
            "{bench}\nFrom {blocks_behind} blocks behind, it caught up in {catchup_s:.1} s: "
        )?;
        writeln!(f, "{snapshots_installed} snapshots and {blocks_replayed} blocks.")?;
        let Self { worst_site_p99_ms: during, worst_site_p99_down_ms: down, .. } = self;
        writeln!(f, "Worst site's p99: {during:.1} ms meanwhile, {down:.1} ms while it was down.")
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        self.bench.passed()
    }
}
