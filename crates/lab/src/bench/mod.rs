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
mod audit;
pub mod catchup;
mod drawn;
mod faults;
mod findings;
mod load;
mod monitor;
mod readers;
mod record;
mod replay;
mod report;
mod trace;
mod traffic;
mod venue;
mod waits;

use std::{
    collections::HashMap,
    convert::Infallible,
    fs::File,
    io::{BufWriter, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use futures_util::future::{OptionFuture, join_all};
use kestrel_client::Stats;
use kestrel_types::{MemberId, ReplicaId};

pub use self::{args::Args, report::Report};
use self::{
    audit::Audit,
    drawn::Drawn,
    faults::{Happened, Striker},
    findings::Findings,
    load::{Load, Tally},
    monitor::{Costs, Monitor},
    readers::{Readers, Reads},
    trace::Trace,
    traffic::Traffic,
    venue::Venue,
};
use crate::{cluster::Cluster, progress::Progress};

/// Runs the benchmark. There is no report if it was only asked to write a genesis.
pub fn run(args: &Args) -> Result<Option<Report>> {
    if let Some(path) = &args.remote.write_genesis {
        let mut file = BufWriter::new(File::create(path)?);
        args.load.population()?.write_genesis(&mut file)?;
        return Ok(file.flush().map(|()| None)?);
    }
    args.faults.iter().try_for_each(|fault| fault.validate(args.cluster.replicas))?;
    let (findings, ()) = crate::block_on(measure(args, async |_, _| Ok(())))?;
    findings.report().map(Some)
}

/// All that was seen while the load ran.
struct Observed {
    tally: Arc<Tally>,
    sites: usize,
    /// No row due from here on was offered.
    end_us: u64,
    gave_up_us: u64,
    /// Of each member that this machine sent for.
    stats: HashMap<MemberId, Stats>,
    faults: Vec<Happened>,
    reads: Option<Reads>,
    costs: Option<Costs>,
    history_bytes: Option<u64>,
    problems: Vec<String>,
}

/// One whole run. `script` runs beside the load, if the cluster is the benchmark's own.
async fn measure<T: Default>(
    args: &Args,
    script: impl AsyncFnOnce(&Cluster, &Tally) -> Result<T>,
) -> Result<(Findings<'_>, T)> {
    let progress = Progress::start();
    progress.say("preparing the traffic");
    let traffic = traffic(args)?;
    progress.say("starting the cluster");
    let mut venue = Venue::open(args).await?;
    venue.admit_strangers(&*traffic).await?;
    let elsewhere = venue.cluster.is_none();
    let mut audit =
        Audit::open(venue.operator()?, traffic.clone(), args.record.clone(), elsewhere).await?;
    progress.say("connecting the members");
    let load = Load::connect(args, &venue, traffic.clone()).await?;

    // The replay takes a thread of its own if it must keep up with the load.
    let (running, finished) = tokio::sync::watch::channel(());
    let follows = elsewhere || args.cluster.retention_mib.is_some();
    let runtime = tokio::runtime::Handle::current();
    let following = tokio::task::spawn_blocking(move || {
        let followed =
            runtime.block_on(audit.follow(|| !follows || finished.has_changed().is_err()));
        (audit, followed)
    });
    let (mut observed, scripted) = observe(args, &venue, load, &progress, script).await?;
    drop(running);

    progress.say("checking every answer");
    let (mut audit, followed) = following.await?;
    let closed = async {
        followed?;
        if !args.remote.sites.is_empty() {
            audit.await_others(args.load.patience).await?;
        }
        audit.close(&live_replicas(args, &venue).await?).await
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

fn traffic(args: &Args) -> Result<Arc<dyn Traffic>> {
    if let Some((genesis, trace)) = args.genesis.as_ref().zip(args.trace.as_ref()) {
        return Ok(Arc::new(Trace::load(genesis, trace)?));
    }
    // A cluster that outlives a run remembers the numbers that its clients have used.
    let first_client = match (&args.remote.cluster_dir, args.remote.start_at) {
        (None, _) => 1,
        (Some(_), start_at) => {
            start_at.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?).as_secs() % 1_000_000 * 1000
        }
    };
    Ok(Arc::new(Drawn::new(args.load.plan(first_client)?)?))
}

/// Offers the load, strikes the faults, and waits for the last answer.
async fn observe<T: Default>(
    args: &Args,
    venue: &Venue,
    mut load: Load,
    progress: &Progress,
    script: impl AsyncFnOnce(&Cluster, &Tally) -> Result<T>,
) -> Result<(Observed, T)> {
    OptionFuture::from(venue.cluster.as_deref().map(Cluster::ready)).await.transpose()?;
    let start = start_time(args)?;
    load.start(start)?;
    let readers = match args.load.reads_per_second {
        0 => None,
        _ => Some(Readers::start(&args.load, args.load.population()?, &load, start)),
    };
    tokio::time::sleep_until(start.into()).await;
    let tally = load.tally.clone();
    let drained = load.drained(args.load.patience);
    let (costs, striker, scripted) = match &venue.cluster {
        None => {
            tokio::select! { () = drained => {}, never = show(progress, &tally) => match never {} }
            (None, None, T::default())
        }
        Some(cluster) => {
            let (mut monitor, mut striker) =
                (Monitor::new(cluster, start), Striker::new(cluster.clone()));
            let work = async {
                let rest = async { Ok(tokio::join!(drained, striker.run(&args.faults, start))) };
                tokio::try_join!(script(cluster, &tally), rest)
            };
            let (scripted, _) = tokio::select! {
                ended = work => ended?,
                never = monitor.run() => match never {},
                never = show(progress, &tally) => match never {},
            };
            (Some(monitor.finish().await), Some(striker), scripted)
        }
    };
    let (end_us, gave_up_us) = (tally.end_us(), tally.now_us());
    let reads = OptionFuture::from(readers.map(|one| one.finish(args.load.patience))).await;
    let stats = load.clients.iter().map(|(&member, client)| (member, client.stats())).collect();
    drop(load);
    let faults = OptionFuture::from(striker.map(Striker::finish)).await.unwrap_or_default();
    let problems =
        faults.iter().filter(|fault| fault.error.is_some()).map(Happened::to_string).collect();
    let (sites, history_bytes) = (venue.sites(), None);
    let observed = Observed {
        tally,
        sites,
        end_us,
        gave_up_us,
        stats,
        faults,
        reads,
        costs,
        history_bytes,
        problems,
    };
    Ok((observed, scripted))
}

fn start_time(args: &Args) -> Result<Instant> {
    /// Time for the pacers' threads to start.
    const LEAD: Duration = Duration::from_millis(20);
    let Some(start_at) = args.remote.start_at else { return Ok(Instant::now() + LEAD) };
    let wait = start_at.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
    Ok(Instant::now() + wait.context("--start-at passed while the load was being prepared")?)
}

async fn show(progress: &Progress, tally: &Tally) -> Infallible {
    let mut ended_before = 0;
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (ended, offered) = (tally.ended.load(Relaxed), tally.offered.load(Relaxed));
        let [now_s, end_s] = [tally.now_us(), tally.end_us()].map(|us| us / 1_000_000);
        let (rate, waiting) = (ended - ended_before, offered.saturating_sub(ended));
        progress.update(&format!(
            "{now_s} of {end_s} s: {ended} answered, {rate}/s, {waiting} waiting"
        ));
        ended_before = ended;
    }
}

/// The replicas to compare at the end. If the faults left no majority to read the log from, the
/// dead are started again.
async fn live_replicas(args: &Args, venue: &Venue) -> Result<Vec<ReplicaId>> {
    let Some(cluster) = &venue.cluster else {
        let sites = (0..venue.sites())
            .filter(|site| args.remote.sites.is_empty() || args.remote.sites.contains(site));
        let operator = venue.operator()?;
        let probe = async |site: usize| {
            let id = ReplicaId(site as u8);
            let header = tokio::time::timeout(args.load.patience, async {
                operator.pinned(id).header(None).await
            })
            .await;
            matches!(header, Ok(Ok(_))).then_some(id)
        };
        return Ok(join_all(sites.map(probe)).await.into_iter().flatten().collect());
    };
    if 2 * cluster.running().len() < cluster.ids().len() {
        cluster.start_all()?;
    }
    Ok(cluster.running())
}
