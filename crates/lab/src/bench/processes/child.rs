//! One further load process, from its briefing to its results.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::Arc,
};

use anyhow::Result;
use kestrel_client::Profile;
use kestrel_wan::Wan;

use super::{Briefing, Channel, Order, Progress, Results};
use crate::bench::{
    Source, args::Args, load::Load, monitor::OwnCpu, observe::Reading, tally::Tally, venue::Venue,
};

/// Obeys the benchmark that started this process, over standard input and output.
pub(in crate::bench) async fn serve(args: &Args) -> Result<()> {
    let mut parent = Channel::new(tokio::io::stdin(), tokio::io::stdout());
    let Briefing { share, first_client, end_us, since, dir, profiles, behind_proxy } =
        parent.receive().await?;
    let mut profiles =
        profiles.iter().map(|it| Profile::from_toml(it)).collect::<Result<Vec<_>, _>>()?;
    let proxy = behind_proxy.map(|replicas| proxy(args, &replicas, &mut profiles)).transpose()?;
    let venue = Venue::elsewhere(dir, profiles, proxy.is_some())?;
    let (traffic, tally) =
        (Source::open(args, first_client)?.traffic(), Arc::new(Tally::new(args, end_us, since)));
    let mut load = Load::connect(args, &venue, (traffic, tally.clone()), &share).await?;
    let mut reading = Reading::open(args, &venue, &load).await?;
    parent.send(&()).await?;

    let start = parent.receive_start().await?;
    load.start(start);
    reading.start(args, &load, start)?;
    let cpu_before = OwnCpu::read();
    let through = loop {
        match parent.receive().await? {
            Order::Report { end_us, since, .. } => {
                tally.end_at(end_us);
                since.into_iter().for_each(|height| tally.raise_since(height));
                parent.send(&Progress::of(&mut load)).await?;
            }
            Order::Finish(through) => break through,
        }
    };

    let cpu = cpu_before.used();
    let counts = reading.finish(&load, through, args.load.time_limit).await;
    parent.send(&Results::of(&tally, Some((counts, cpu)))).await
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
