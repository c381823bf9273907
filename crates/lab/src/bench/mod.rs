//! `kestrel-lab bench`: how long members wait, on real processes, with every answer checked.
//!
//! ```text
//! traffic (drawn | trace) ─► load: lanes, desks ─► lean | real clients ─► venue: the cluster ◄─ faults, monitor
//!                                     │                                             │
//!                                tally: told ─► judge ◄─ register ◄─ replay ◄─ audit: the log
//!                                                 └─► waits, record ─► findings ─► report
//! ```

mod args;
mod attack;
mod audit;
pub mod catchup;
mod closes;
mod desk;
mod drawn;
mod faults;
mod feeds;
mod findings;
mod judge;
mod lane;
mod lean;
mod load;
mod monitor;
mod observe;
mod one_site;
mod processes;
mod quantiles;
mod read_flood;
mod readers;
mod reading_clients;
mod real;
pub mod rebuild;
mod record;
mod register;
mod replay;
mod report;
mod tally;
mod threads;
mod told;
mod trace;
mod traffic;
mod trim;
mod venue;
mod waits;

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    sync::Arc,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use kestrel_types::MemberId;

pub use self::{
    args::Args,
    one_site::{StartArgs, start_replica},
    report::Report,
};
use self::{
    audit::Audit,
    drawn::Drawn,
    findings::Findings,
    judge::{Ending, Members},
    load::{Load, Share},
    observe::observe,
    processes::Processes,
    tally::Tally,
    threads::Threads,
    trace::Trace,
    traffic::Traffic,
    venue::Venue,
};
use crate::{
    cluster::{Cluster, confine_this_thread, is_allowed},
    model::Books,
    progress::Progress,
};

/// Enough to decode the log and to write every replica's balances as fast as they come.
const AUDIT_THREADS_MAX: usize = 8;

/// Runs the benchmark. There is no report if it was only asked to write a genesis.
pub fn run(args: &Args) -> Result<Option<Report>> {
    if let Some(path) = &args.remote.write_genesis {
        let mut file = BufWriter::new(File::create(path)?);
        args.load.population()?.write_genesis(&mut file)?;
        return Ok(file.flush().map(|()| None)?);
    }
    let args = &args.clone().bounded();
    let is_measured = args.trace.is_some() || args.load.measure_from <= args.load.seconds;
    ensure!(is_measured, "--measure-from is later than --seconds");
    args.faults.iter().try_for_each(|fault| fault.validate(args.cluster.replicas))?;
    args.cluster.prepare_network()?;
    if let Some(theirs) = &args.cluster.reader_cores {
        // Every later thread and process inherits this.
        confine_this_thread(|core| is_allowed(core) && !theirs.contains(&core), usize::MAX)
            .context("--reader-cores must leave some cores for the voters")?;
    }
    let (findings, ()) = crate::block_on(measure(args, async |_, _| Ok(())))?;
    findings.report().map(Some)
}

/// One whole run. `script` runs beside the load, if the cluster is the benchmark's own.
async fn measure<T: Default>(
    args: &Args,
    script: impl AsyncFnOnce(&Cluster, &Tally) -> Result<T>,
) -> Result<(Findings<'_>, T)> {
    if args.cluster.as_load_process {
        processes::serve(args).await?;
        std::process::exit(0);
    }
    let progress = Progress::start();
    progress.say("preparing the traffic");
    let first_client = first_client(args)?;
    let source = Source::open(args, first_client)?;
    let (traffic, is_signed) = (source.traffic(), args.load.signed || source.must_be_signed());
    let genesis = args.genesis.clone();
    let accounts = tokio::task::spawn_blocking(move || source.accounts(genesis.as_deref()));
    progress.say("starting the cluster");
    let venue = Venue::open(args, is_signed).await?;
    let (books, members) = accounts.await??;
    venue.admit_strangers(&members).await?;
    let mut shares = processes::shares(args, &venue, members.clone());
    let cores = std::thread::available_parallelism()?.get();
    let auditors = Threads::start(audit::THREAD_NAME, cores.min(AUDIT_THREADS_MAX))?;
    let operator = {
        let _inside = auditors.enter();
        venue.operator()?
    };
    let mut audit =
        Audit::open(args, operator, (traffic.clone(), books), roles(args, &venue, &shares)).await?;

    if args.one_site {
        progress.say("signing the other sites' batches");
    }
    let injectors = Processes::inject(args, &venue, (first_client, &audit.tally), members).await?;
    progress.say("connecting the members");
    let (connecting, own) = (Instant::now(), shares.remove(0));
    let mut others = Processes::spawn(args, &venue, (first_client, &audit.tally), shares).await?;
    let own = Load::connect(args, &venue, (traffic, audit.tally.clone()), &own);
    let (load, ()) = tokio::try_join!(own, others.connected())?;
    progress.say(&format!("connected in {:.1?}", connecting.elapsed()));

    // The replay takes a thread of its own if it must keep up with the load.
    let (running, finished) = tokio::sync::watch::channel(());
    let follows = args.remote.follow_log || args.cluster.retention_mib.is_some();
    let (runtime, may_raise_since) = (auditors.clone(), args.trace.is_none());
    let following = auditors.spawn_blocking(move || {
        let done = || !follows || finished.has_changed().is_err();
        let followed = runtime.block_on(audit.follow(may_raise_since, done));
        (audit, followed)
    });
    let (mut observed, scripted) =
        observe(args, &venue, (load, others.and(injectors)), &progress, script).await?;
    drop(running);

    progress.say("checking every answer");
    let checking = Instant::now();
    let (mut audit, followed) = following.await?;
    let closed = async {
        followed?;
        if !args.remote.sites.is_empty() {
            audit.await_others(args.load.time_limit).await?;
        }
        let ending = Ending { end_us: observed.end_us, gave_up_us: observed.gave_up_us };
        audit.close(&venue.live_replicas(args).await?, ending).await
    };
    if let Err(error) = closed.await {
        // With no log to hold them against, all the answers would be counted wrong.
        let logs = venue.cluster.as_ref().map(|cluster| cluster.logs()).unwrap_or_default();
        return Err(error.context(format!("{logs}the run could not be checked")));
    }
    if let Some(cluster) = &venue.cluster {
        observed.history_bytes = Some(monitor::history_bytes(cluster, args.cluster.aged_ids > 0));
        observed.problems.extend(cluster.crashes());
    }
    progress.say(&format!("checked in {:.1?}", checking.elapsed()));
    drop(venue);
    Ok((Findings::new(args, observed, audit)?, scripted))
}

/// Where the traffic comes from.
enum Source {
    Drawn(Arc<Drawn>),
    Trace(Arc<Trace>),
}

impl Source {
    fn open(args: &Args, first_client: u64) -> Result<Self> {
        Ok(match &args.trace {
            Some(path) => Self::Trace(Trace::load(path, args.load.reference_bytes)?.into()),
            None => {
                Self::Drawn(args.load.drawn(args.cluster.replicas as u64, first_client)?.into())
            }
        })
    }

    fn traffic(&self) -> Arc<dyn Traffic> {
        match self {
            Self::Drawn(drawn) => drawn.clone(),
            Self::Trace(trace) => trace.clone(),
        }
    }

    fn must_be_signed(&self) -> bool {
        matches!(self, Self::Trace(trace) if trace.has_offers())
    }

    /// The opening accounts, and the members that take part. Only the audit's process needs these.
    fn accounts(&self, genesis: Option<&Path>) -> Result<(Books, Vec<MemberId>)> {
        match self {
            Self::Drawn(drawn) => Ok((drawn.population.books(), drawn.members())),
            Self::Trace(trace) => {
                let (books, owners) =
                    trace::read_genesis(genesis.context("a trace needs --genesis")?)?;
                Ok((books, trace.members(owners)))
            }
        }
    }
}

fn roles(args: &Args, venue: &Venue, shares: &[Share]) -> Members {
    let all = shares.iter().flat_map(|share| share.reals(args));
    Members {
        sites: venue.sites(),
        senders: (0..venue.sites()).map(|site| venue.sender(args, site)).collect(),
        real: all.filter_map(|(member, is_real)| is_real.then_some(member)).collect(),
        heavy: args.load.heavy_members(),
    }
}

/// A cluster that outlives a run remembers the numbers that its clients have used.
fn first_client(args: &Args) -> Result<u64> {
    Ok(match (&args.remote.cluster_dir, args.remote.start_at) {
        (None, _) => 1,
        (Some(_), start_at) => {
            start_at.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?).as_secs() % 1_000_000 * 1000
        }
    })
}
