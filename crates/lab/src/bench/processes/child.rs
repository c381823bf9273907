//! One further load process, from its briefing to its results.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    pin::pin,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use kestrel_client::Profile;
use kestrel_wan::Wan;
use tokio::time::timeout;

use super::{Briefing, Channel, Order, Progress, Results};
use crate::bench::{
    args::Args, load::Load, monitor::own_cpu_s, observe::Reading, traffic, venue::Venue,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Obeys the benchmark that started this process, over standard input and output.
pub(in crate::bench) async fn serve(args: &Args) -> Result<()> {
    let mut parent = Channel(tokio::io::stdin(), tokio::io::stdout());
    let Briefing { share, first_client, dir, profiles, behind_proxy } = parent.receive().await?;
    let mut profiles =
        profiles.iter().map(|it| Profile::from_toml(it)).collect::<Result<Vec<_>, _>>()?;
    let proxy = behind_proxy.map(|replicas| proxy(args, &replicas, &mut profiles)).transpose()?;
    let venue = Venue::elsewhere(dir, profiles, proxy.is_some())?;
    let mut load = Load::connect(args, &venue, traffic(args, first_client)?, share).await?;
    let mut reading = Reading::open(args, &venue, &load).await?;
    parent.send(&()).await?;

    let start = match parent.receive::<SystemTime>().await?.elapsed() {
        Ok(since) => Instant::now() - since,
        Err(early) => Instant::now() + early.duration(),
    };
    load.start(start)?;
    reading.start(args, &load, start)?;
    let (tally, cpu_s_before, mut told) = (&load.tally, own_cpu_s(), [0; 2]);
    let mut draining = pin!(load.drained(args.load.time_limit));
    let through = loop {
        match parent.receive().await? {
            Order::EndAt(end_us) => tally.end_at(end_us),
            Order::Finish(through) => break through,
        }
        let drained = timeout(PROGRESS_INTERVAL, &mut draining).await.ok().map(|()| load.height());
        let counts = [&tally.ended, &tally.offered].map(|count| count.load(Relaxed));
        let [ended, offered] = [0, 1].map(|nth| counts[nth] - told[nth]);
        told = counts;
        parent.send(&Progress { offered, ended, drained }).await?;
    };

    let cpu_s = own_cpu_s();
    let results = Results {
        counts: reading.finish(&load, through, args.load.time_limit).await,
        answers: tally.answers.given().collect(),
        errors: tally.errors.lock().clone(),
        late_us_max: tally.late_us_max.load(Relaxed),
        cpu_s: (cpu_s.0 - cpu_s_before.0, cpu_s.1 - cpu_s_before.1),
    };
    parent.send(&results).await
}

/// Starts a proxy, and sends each site's members through it to the other sites' `replicas`.
fn proxy(args: &Args, replicas: &[SocketAddr], profiles: &mut [Profile]) -> Result<Wan> {
    let mut wan = Wan::start(args.cluster.network(replicas.len())?)?;
    for (from, profile) in profiles.iter_mut().enumerate() {
        for (to, replica) in profile.replicas.iter_mut().enumerate().filter(|(to, _)| *to != from) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            replica.address = wan.link(from, to, listener, replicas[to])?.address().to_string();
        }
    }
    Ok(wan)
}
