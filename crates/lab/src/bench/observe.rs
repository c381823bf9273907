//! The timed part of a run: load, readers and faults, all at once and all watched.

use std::{
    collections::HashMap,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use futures_util::future::OptionFuture;
use kestrel_types::{Height, MemberId};

use super::{
    args::Args,
    attack::{Assault, Withstood},
    closes::close_days,
    faults::{Happened, Striker},
    feeds::{Fed, Feeds},
    load::{ClientCounts, Load},
    monitor::{Costs, Monitor},
    processes::{self, Counts, Processes},
    read_flood::{Flooded, ReadFlood},
    readers::{Readers, Reads},
    reading_clients::ReadingClients,
    tally::Tally,
    venue::Venue,
};
use crate::{cluster::Cluster, progress::Progress};

/// All that was seen while the load ran.
pub(super) struct Observed {
    pub(super) sites: usize,
    /// No row due from here on was offered.
    pub(super) end_us: u64,
    pub(super) gave_up_us: u64,
    /// Of each member that this machine sent for.
    pub(super) stats: HashMap<MemberId, ClientCounts>,
    pub(super) faults: Vec<Happened>,
    pub(super) attack: Option<Withstood>,
    pub(super) reads: Option<Reads>,
    pub(super) read_flood: Option<Flooded>,
    pub(super) fed: Option<Fed>,
    pub(super) costs: Option<Costs>,
    pub(super) history_bytes: Option<u64>,
    pub(super) problems: Vec<String>,
}

/// The feeds and the reads of one process's members.
pub(super) struct Reading {
    feeds: Option<Feeds>,
    readers: Option<Readers>,
    clients: ReadingClients,
}

impl Reading {
    pub(super) async fn open(args: &Args, venue: &Venue, load: &Load) -> Result<Self> {
        let clients = ReadingClients::connect(args, venue, load).await?;
        let feeds = match args.load.feeds {
            0 => None,
            count => {
                Some(Feeds::start(count, venue.operator()?.header(None).await?.0.height, &clients))
            }
        };
        Ok(Self { feeds, readers: None, clients })
    }

    pub(super) fn start(&mut self, args: &Args, load: &Load, start: Instant) -> Result<()> {
        if args.load.reads_per_second > 0 {
            self.readers = Some(Readers::start(
                &args.load,
                args.load.population()?,
                &self.clients,
                &load.tally,
                start,
            ));
        }
        Ok(())
    }

    /// `last` is the highest height among the answers of all processes.
    pub(super) async fn finish(self, load: &Load, last: Height, time_limit: Duration) -> Counts {
        Counts {
            reads: OptionFuture::from(self.readers.map(|it| it.finish(time_limit))).await,
            feeds: OptionFuture::from(self.feeds.map(|it| it.finish(last, time_limit))).await,
            clients: load.counts().collect(),
        }
    }
}

/// Offers the load, strikes the faults, and waits for the last answer.
pub(super) async fn observe<T: Default>(
    args: &Args,
    venue: &Venue,
    (mut load, mut others): (Load, Processes),
    progress: &Progress,
    script: impl AsyncFnOnce(&Cluster, &Tally) -> Result<T>,
) -> Result<(Observed, T)> {
    let (tally, time_limit) = (load.tally.clone(), args.load.time_limit);
    let mut reading = Reading::open(args, venue, &load).await?;
    let assault = args.attack.as_ref().zip(venue.cluster.as_deref());
    let assault = assault.map(|(attack, cluster)| Assault::prepare(attack, args, cluster));
    let assault = OptionFuture::from(assault).await.transpose()?;
    OptionFuture::from(venue.cluster.as_deref().map(Cluster::ready)).await.transpose()?;
    let flood = args.load.read_flood.map(|subject| ReadFlood::start(&args.load, subject, venue));
    let flood = OptionFuture::from(flood).await.transpose()?;
    let closer = (!args.closes.is_empty()).then(|| venue.operator()).transpose()?;
    let start = start_time(args)?;
    others.start(start).await?;
    load.start(start);
    reading.start(args, &load, start)?;
    tokio::time::sleep_until(start.into()).await;

    let injectors = venue.one_site.as_ref().map_or(&[][..], |it| &it.injectors);
    let mut monitor =
        venue.cluster.as_deref().map(|cluster| Monitor::new(cluster, injectors, start));
    let mut striker = venue.cluster.clone().map(Striker::new);
    let work = async {
        let faults = OptionFuture::from(striker.as_mut().map(|one| one.run(&args.faults, start)));
        let script = OptionFuture::from(venue.cluster.as_deref().map(|own| script(own, &tally)));
        let closes = OptionFuture::from(closer.map(|it| close_days(it, &args.closes, start)));
        let rest = async { tokio::join!(closes, faults).0.transpose() };
        let attack = OptionFuture::from(assault.map(|assault| assault.run(start)));
        tokio::try_join!(
            async { script.await.transpose() },
            async { attack.await.transpose() },
            drain(&mut load, &mut others, time_limit, progress),
            rest
        )
    };
    let (scripted, attack, last, _) = tokio::select! {
        ended = work => ended?,
        Some(never) = OptionFuture::from(monitor.as_mut().map(Monitor::run)) => match never {},
    };

    let (end_us, gave_up_us) = (tally.end_us(), tally.now_us());
    let read_flood = flood.map(|flood| flood.finish(start.elapsed()));
    let wall_s = start.elapsed().as_secs_f64();
    let mut costs = OptionFuture::from(monitor.map(Monitor::finish)).await;
    let (own, theirs) =
        tokio::join!(reading.finish(&load, last, time_limit), others.finish(last, &tally));
    drop(load);
    let (mut counts, cpus): (Vec<_>, Vec<_>) = theirs?.into_iter().unzip();
    counts.push(own);
    costs.iter_mut().for_each(|costs| cpus.iter().for_each(|cpu| costs.add_lab(*cpu, wall_s)));
    let reads = Option::from_iter(counts.iter().map(|it| it.reads.as_ref()))
        .map(|all: Vec<_>| Reads::of(&all));
    let fed = Option::from_iter(counts.iter().map(|it| it.feeds.as_ref()))
        .map(|all: Vec<_>| Fed::of(&all));
    let stats = counts.into_iter().flat_map(|it| it.clients).collect();
    let faults = OptionFuture::from(striker.map(Striker::finish)).await.unwrap_or_default();
    let failed = faults.iter().filter(|fault| fault.error.is_some()).map(Happened::to_string);
    let problems = failed.chain(fed.iter().flat_map(|fed| fed.problems.clone()));
    let problems = problems.chain(attack.iter().flat_map(Withstood::problems)).collect();
    let (sites, history_bytes) = (venue.sites(), None);
    let observed = Observed {
        sites,
        end_us,
        gave_up_us,
        stats,
        faults,
        attack,
        reads,
        read_flood,
        fed,
        costs,
        history_bytes,
        problems,
    };
    Ok((observed, scripted.unwrap_or_default()))
}

fn start_time(args: &Args) -> Result<Instant> {
    /// Time for the pacers' threads to start.
    const LEAD: Duration = Duration::from_millis(20);
    let Some(start_at) = args.remote.start_at else { return Ok(Instant::now() + LEAD) };
    let wait = start_at.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?);
    Ok(Instant::now() + wait.context("--start-at passed while the load was being prepared")?)
}

/// Gathers what the members of all processes are told, until they await nothing more or have been told nothing for
/// `time_limit`. Returns the highest height among it.
async fn drain(
    load: &mut Load,
    others: &mut Processes,
    time_limit: Duration,
    progress: &Progress,
) -> Result<Height> {
    const INTERVAL: Duration = Duration::from_millis(25);
    let (tally, waits_until_us) = (load.tally.clone(), load.traffic.waits_until_us());
    let (mut awaited, mut ended, mut height, mut progress_at) = (0, 0, Height(0), Instant::now());
    let mut fates = Vec::new();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let (now_us, end_us, ended_before) = (tally.now_us(), tally.end_us(), ended);
        let mut is_offering = now_us < end_us;
        let theirs = others.progress(&tally, &std::mem::take(&mut fates)).await?;
        for one in theirs.into_iter().chain([processes::Progress::of(load)]) {
            fates.extend(one.news.fates);
            is_offering |= one.is_offering;
            (awaited, ended) = (awaited + one.news.awaited, ended + one.news.ended);
            height = one.news.bundles.iter().fold(height, |highest, it| highest.max(it.height));
            tally.keep_for_audit(one.news.bundles);
        }
        if is_offering || ended > ended_before || now_us < waits_until_us {
            progress_at = Instant::now();
        }
        if !is_offering && (ended >= awaited || progress_at.elapsed() > time_limit) {
            return Ok(height);
        }
        let ([now_s, end_s], waiting) =
            ([now_us, end_us].map(|us| us / 1_000_000), awaited.saturating_sub(ended));
        progress.update(&format!(
            "{now_s} of {end_s} s: {ended} answers and events, {waiting} awaited"
        ));
    }
}
