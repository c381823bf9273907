//! `kestrel-lab bench`: how long members wait, on real processes, with every answer checked.
//!
//! ```text
//! traffic (drawn | trace) ─► load ─► venue: the cluster ◄─ faults, monitor
//!                             │               │
//!                          answers      audit ─► replay
//!                             └─► findings ◄─┘ ─► waits ─► report, record
//! ```

mod answers;
mod args;
mod attack;
mod audit;
pub mod catchup;
mod closes;
mod drawn;
mod faults;
mod feeds;
mod findings;
mod load;
mod monitor;
mod observe;
mod offers;
mod processes;
mod quantiles;
mod read_flood;
mod readers;
mod reading_clients;
pub mod rebuild;
mod record;
mod replay;
mod report;
mod trace;
mod traffic;
mod trim;
mod venue;
mod waits;

use std::{
    fs::File,
    io::{BufWriter, Write},
    sync::Arc,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};

pub use self::{args::Args, report::Report};
use self::{
    audit::Audit,
    drawn::Drawn,
    findings::Findings,
    load::{Load, Tally},
    observe::observe,
    processes::Processes,
    trace::Trace,
    traffic::Traffic,
    venue::Venue,
};
use crate::{
    cluster::{Cluster, confine_this_thread, is_allowed},
    progress::Progress,
};

/// Runs the benchmark. There is no report if it was only asked to write a genesis.
pub fn run(args: &Args) -> Result<Option<Report>> {
    if let Some(path) = &args.remote.write_genesis {
        let mut file = BufWriter::new(File::create(path)?);
        args.load.population()?.write_genesis(&mut file)?;
        return Ok(file.flush().map(|()| None)?);
    }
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
    let traffic = traffic(args, first_client)?;
    progress.say("starting the cluster");
    let mut venue = Venue::open(args).await?;
    venue.admit_strangers(&*traffic).await?;
    let mut audit = Audit::open(venue.operator()?, traffic.clone(), args).await?;
    progress.say("connecting the members");
    let connecting = Instant::now();
    let mut others = Processes::spawn(args, &venue, first_client).await?;
    let own = Load::connect(args, &venue, traffic.clone(), others.own_share());
    let (load, ()) = tokio::try_join!(own, others.connected())?;
    progress.say(&format!("connected in {:.1?}", connecting.elapsed()));

    // The replay takes a thread of its own if it must keep up with the load.
    let (running, finished) = tokio::sync::watch::channel(());
    let follows = args.remote.follow_log || args.cluster.retention_mib.is_some();
    let trimmer =
        args.cluster.retention_mib.filter(|_| venue.cluster.is_some()).map(trim::Trimmer::new);
    let runtime = tokio::runtime::Handle::current();
    let following = tokio::task::spawn_blocking(move || {
        let followed =
            runtime.block_on(audit.follow(trimmer, || !follows || finished.has_changed().is_err()));
        (audit, followed)
    });
    let (mut observed, scripted) = observe(args, &venue, (load, others), &progress, script).await?;
    drop(running);

    progress.say("checking every answer");
    let (mut audit, followed) = following.await?;
    let closed = async {
        followed?;
        if !args.remote.sites.is_empty() {
            audit.await_others(args.load.time_limit).await?;
        }
        audit.close(&venue.live_replicas(args).await?).await
    };
    if let Err(error) = closed.await {
        // With no log to hold them against, all the answers would be counted wrong.
        let logs = venue.cluster.as_ref().map(|cluster| cluster.logs()).unwrap_or_default();
        return Err(error.context(format!("{logs}the run could not be checked")));
    }
    if let Some(cluster) = &venue.cluster {
        observed.history_bytes = Some(monitor::history_bytes(cluster));
        observed.problems.extend(cluster.crashes());
    }
    drop(venue);
    Ok((Findings::new(args, &*traffic, observed, audit)?, scripted))
}

fn traffic(args: &Args, first_client: u64) -> Result<Arc<dyn Traffic>> {
    if let Some((genesis, trace)) = args.genesis.as_ref().zip(args.trace.as_ref()) {
        return Ok(Arc::new(Trace::load(genesis, trace)?));
    }
    Ok(Arc::new(Drawn::new(args.load.plan(args.cluster.replicas as u64, first_client)?)?))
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
