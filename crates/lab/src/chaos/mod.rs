//! `kestrel-lab chaos`: real processes under load and random faults, and then the history checker.
//!
//! The `members` record all that they send and hear while the `nemesis` strikes. When it has
//! repaired the cluster, each replica's log and balances complete the `history`, and `check` holds
//! that against the promises. A seed fixes the draws but not the timing: unlike the simulator's, a
//! run does not repeat exactly.

mod check;
mod history;
mod members;
mod nemesis;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use kestrel_client::{Client, Options};
use kestrel_types::{BlockTime, Effect, Height, MemberId, Place, ReplicaId};
use kestrel_wan::Conditions;
use rand::{SeedableRng, rngs::StdRng};
use serde::Serialize;
use tokio::{sync::watch, task::JoinSet, time::timeout_at};

use self::{
    check::{Promise, Violation},
    history::{Call, Ending, Entry, Exchange, History, Reply, Seen},
    members::{MEMBERS, Member, Phase, Recorder},
    nemesis::{Kind, Nemesis},
};
use crate::{
    cluster::{Cluster, Genesis, Spec, TIMEOUT, delays},
    model::{Opening, Payment},
    progress::Progress,
    readback,
};

/// Of the violations of one promise, this many are spelled out.
const EXAMPLES_MAX: usize = 5;

/// The flags of `kestrel-lab chaos`.
#[derive(clap::Args)]
pub struct Args {
    /// Decides the faults and the transfers [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// For how long faults are struck
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// New transfers a second. Retries and reads come on top
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 7)]
    replicas: usize,
    /// One-way delays in ms, as a square of CSV [default: the reference network]
    #[arg(long, value_name = "FILE|none")]
    wan: Option<PathBuf>,
    /// A random extra of up to this much on each one-way delay
    #[arg(long, value_name = "MS", default_value_t = 5)]
    jitter_ms: u64,
    /// Strike only these [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Kind>,
    /// Override a key of every replica's configuration. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

/// What was done, and what the checker made of it.
#[derive(Serialize)]
pub struct Report {
    seed: u64,
    /// The faults in order, if anything was violated.
    diary: Vec<String>,
    examples: Vec<Violation>,
    faults: BTreeMap<Kind, u64>,
    /// What power cuts took from the disks.
    unsynced_bytes_lost: u64,
    unsynced_names_lost: u64,
    /// Transfers that some attempt was told the outcome of.
    acknowledged: usize,
    attempts: usize,
    /// Attempts that timed out or failed retryably.
    unknown: usize,
    conflicts: usize,
    reads: usize,
    /// From the last repair until every replica was whole and every transfer answered.
    recovery_s: f64,
    violations: usize,
}

/// Runs the faults and the check.
pub fn run(args: &Args) -> Result<Report> {
    crate::block_on(strike_and_check(args))
}

async fn strike_and_check(args: &Args) -> Result<Report> {
    let progress = Progress::start();
    progress.say("starting the cluster");
    let cluster = Cluster::init(spec(args)?)?;
    cluster.wire_power()?;
    cluster.start_all()?;
    cluster.ready().await?;
    let (mut rng, start) = (StdRng::seed_from_u64(args.seed), Instant::now());
    let start_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let phase = watch::Sender::new(Phase::Sending);
    let recorder = Arc::new(Recorder { start, calls: Default::default(), phase });
    let mut members = JoinSet::new();
    for id in (1..=MEMBERS).map(MemberId) {
        let member = Arc::new(Member::connect(&cluster, id, recorder.clone())?);
        let rate = f64::from(args.rate) / MEMBERS as f64;
        members.spawn(member.run(StdRng::from_rng(&mut rng), rate));
    }

    let kinds = if args.faults.is_empty() { Kind::value_variants() } else { &args.faults };
    let mut nemesis = Nemesis::new(&cluster, kinds, rng, start);
    while start.elapsed().as_secs() < args.seconds {
        nemesis.round().await?;
        let (now_s, faults) = (start.elapsed().as_secs(), nemesis.counts.values().sum::<u64>());
        progress.update(&format!("{now_s} of {} s: {faults} faults", args.seconds));
    }

    progress.say("waiting for every replica and every answer");
    let repaired_at = Instant::now();
    recorder.phase.send_replace(Phase::Finishing);
    let whole = cluster.whole().await;
    // A cluster that did not come back has failed already, and is not waited for at length again.
    let time_limit = if whole.is_ok() { TIMEOUT } else { TIMEOUT / 12 };
    let mut members = pin!(members.join_all());
    if timeout_at((repaired_at + time_limit).into(), &mut members).await.is_err() {
        recorder.phase.send_replace(Phase::GivenUp);
        members.await;
    }
    let recovery = repaired_at.elapsed();

    progress.say("checking the history");
    let calls = std::mem::take(&mut *recorder.calls.lock());
    let mut history =
        History { openings: members::openings(), calls, start_us, ..History::default() };
    let unread = read_endings(&cluster, time_limit, &mut history).await;
    let errors = whole.err().into_iter().chain(unread).map(|error| format!("{error:#}"));
    let troubles = cluster.crashes().into_iter().chain(nemesis.bad_exits.clone()).chain(errors);
    let troubles = troubles.map(|what| Violation { promise: Promise::ComesBack, what });
    let violations = troubles.chain(check::check(&history)).collect();
    Ok(Report::new(args.seed, nemesis, recovery, &history.calls, violations))
}

fn spec(args: &Args) -> Result<Spec> {
    let delays = delays(args.wan.as_deref(), args.replicas)?;
    let mut spec = Spec {
        network: Conditions { jitter: Duration::from_millis(args.jitter_ms), ..delays.into() },
        genesis: Genesis::Written(Box::new(|file| Opening::write_all(members::openings(), file))),
        ..Spec::with_accounts(args.replicas, &[]).set("storage.snapshot_interval_blocks=700")
    };
    spec.settings.extend_from_slice(&args.settings);
    Ok(spec)
}

/// Completes the history with what the replicas hold. Returns why any part could not be read.
async fn read_endings(
    cluster: &Cluster,
    deadline: Duration,
    history: &mut History,
) -> Vec<anyhow::Error> {
    let mut errors = Vec::new();
    let read = async {
        let operator =
            cluster.client_at(0, MemberId::OPERATOR, Options { deadline, ..Options::default() })?;
        let height = operator.header(None).await?.0.height;
        let endings =
            cluster.running().into_iter().map(|id| ending(operator.pinned(id), id, height));
        for ending in join_all(endings).await {
            ending.map_or_else(|error| errors.push(error), |ending| history.endings.push(ending));
        }
        let asked = history.calls.iter().filter_map(|call| match call.exchange {
            Exchange::Read { height, seen: Seen::Header { .. }, .. } => Some(height),
            _ => None,
        });
        let asked: BTreeSet<_> = asked.filter(|&asked| asked <= height).collect();
        let header = async |height| anyhow::Ok((height, operator.header(Some(height)).await?.0));
        history.headers = stream::iter(asked).map(header).buffered(32).try_collect().await?;
        anyhow::Ok(())
    };
    let failed = read.await.err();
    errors.into_iter().chain(failed).collect()
}

async fn ending(operator: Client, replica: ReplicaId, height: Height) -> Result<Ending> {
    let read = async {
        let (mut log, mut times) = (Vec::new(), BTreeMap::new());
        let pages = readback::log_pages(&operator, Height(1), height).await?;
        let elapsed_us = Vec::from_iter(pages.iter().flat_map(|page| page.elapsed_us.clone()));
        let mut summed = 0;
        for block in pages.into_iter().flat_map(|page| page.blocks) {
            let since = std::mem::replace(&mut summed, block.height.0 as usize);
            let each = elapsed_us.get(since..summed).context("a block has no elapsed time")?;
            times.insert(
                block.height,
                BlockTime { time: block.time, elapsed_us: each.iter().sum() },
            );
            for (index, (client, request, effect)) in (0..).zip(block.entries) {
                let payment = Payment::of(&request.operation).context("an unknown operation")?;
                if let Effect::Recorded(outcome) = effect {
                    let place = Place { height: block.height, index };
                    log.push(Entry { place, number: (client, request.seq), payment, outcome });
                }
            }
        }
        let (header, _) = operator.header(Some(height)).await?;
        let balances = readback::balances(&operator, height).await?;
        anyhow::Ok(Ending { replica, header, log, times, balances })
    };
    read.await.with_context(|| format!("reading replica {replica}"))
}

impl Report {
    fn new(
        seed: u64,
        nemesis: Nemesis<'_>,
        recovery: Duration,
        calls: &[Call],
        mut violations: Vec<Violation>,
    ) -> Self {
        let attempts = calls.iter().filter_map(|call| match call.exchange {
            Exchange::Submit { number, reply, .. } => Some((number, reply)),
            _ => None,
        });
        let decided = attempts.clone().filter(|(_, reply)| matches!(reply, Reply::Decided(..)));
        let count = |wanted| attempts.clone().filter(|&(_, reply)| reply == wanted).count();
        violations.sort_by_key(|violation| violation.promise);
        let by_promise = violations.chunk_by(|one, next| one.promise == next.promise);
        Self {
            seed,
            diary: if violations.is_empty() { Vec::new() } else { nemesis.diary },
            examples: by_promise
                .flat_map(|alike| alike.iter().take(EXAMPLES_MAX))
                .cloned()
                .collect(),
            unsynced_bytes_lost: nemesis.lost.bytes,
            unsynced_names_lost: nemesis.lost.names,
            faults: nemesis.counts,
            acknowledged: decided.map(|(number, _)| number).collect::<BTreeSet<_>>().len(),
            attempts: attempts.clone().count(),
            unknown: count(Reply::Unknown),
            conflicts: count(Reply::Conflict),
            reads: calls
                .iter()
                .filter(|call| matches!(call.exchange, Exchange::Read { .. }))
                .count(),
            recovery_s: recovery.as_millis() as f64 / 1e3,
            violations: violations.len(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.diary.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        for Violation { promise, what } in &self.examples {
            writeln!(f, "VIOLATED {promise:?}: {what}")?;
        }
        let faults: Vec<_> =
            self.faults.iter().map(|(kind, count)| format!("{count} {kind:?}")).collect();
        let Self { seed, acknowledged, attempts, unknown, conflicts, reads, violations, .. } = self;
        writeln!(f, "seed          {seed}")?;
        writeln!(f, "faults        {}", faults.join(", "))?;
        writeln!(f, "acknowledged  {acknowledged} transfers")?;
        writeln!(f, "attempts      {attempts}: {unknown} left unknown, {conflicts} conflicts")?;
        writeln!(f, "reads         {reads}")?;
        writeln!(f, "recovery      {:.1} s", self.recovery_s)?;
        writeln!(f, "violations    {violations}")
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        self.violations == 0
    }
}
