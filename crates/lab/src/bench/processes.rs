//! Further load processes, for more members than one process may open sockets for.
//!
//! Each runs the benchmark's own command line, and so has the same traffic. It sends for its [`Share`]
//! of the members through a proxy of its own, and keeps handing what they were told to the one audit.

mod child;

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    path::PathBuf,
    process::Stdio,
    sync::atomic::Ordering::Relaxed,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kestrel_types::{Height, MemberId, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::UnixStream,
    process::{Child, Command},
};

pub(super) use self::child::serve;
use super::{
    args::Args,
    feeds::FeedCounts,
    judge::Sender,
    load::{ClientCounts, Load, Share, members_max},
    monitor::OwnCpu,
    one_site,
    readers::ReadCounts,
    tally::{Fate, News, Tally},
    venue::Venue,
};
use crate::cluster::site_of;

/// What a load process cannot tell from the command line.
#[derive(Serialize, Deserialize)]
struct Briefing {
    share: Share,
    first_client: u64,
    end_us: u64,
    since: Option<Height>,
    dir: PathBuf,
    /// By site, as TOML.
    profiles: Vec<String>,
    /// Where each replica really listens, if the process must delay its own connections.
    behind_proxy: Option<Vec<SocketAddr>>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// Offer no row that is due from `end_us` on, and send the [`Progress`]. The `fates` are new since the last
    /// such order.
    Report { end_us: u64, since: Option<Height>, fates: Vec<Fate> },
    /// Read the feeds through this height, and send the [`Results`].
    Finish(Height),
}

/// How one process's load stands.
#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) is_offering: bool,
    pub(super) news: News,
}

impl Progress {
    pub(super) fn of(load: &mut Load) -> Self {
        // In this order, the news of a load that has stopped offering holds all that its rows await.
        Self { is_offering: load.is_offering(), news: load.tally.take_news() }
    }
}

/// What one process's members have met, besides their answers.
#[derive(Serialize, Deserialize)]
pub(super) struct Counts {
    pub(super) clients: HashMap<MemberId, ClientCounts>,
    pub(super) feeds: Option<FeedCounts>,
    pub(super) reads: Option<ReadCounts>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Results {
    /// With the process's CPU time while the load ran. An injector has no clients, and is part of a replica.
    counts: Option<(Counts, OwnCpu)>,
    errors: BTreeMap<String, u64>,
    late_us_max: u64,
}

impl Results {
    pub(super) fn of(tally: &Tally, counts: Option<(Counts, OwnCpu)>) -> Self {
        Self {
            counts,
            errors: tally.errors.lock().clone(),
            late_us_max: tally.late_us_max.load(Relaxed),
        }
    }
}

/// Values that go both ways, each after its length.
pub(super) struct Channel(Box<dyn AsyncRead + Unpin>, Box<dyn AsyncWrite + Unpin>);

impl Channel {
    pub(super) fn new(
        input: impl AsyncRead + Unpin + 'static,
        output: impl AsyncWrite + Unpin + 'static,
    ) -> Self {
        Self(Box::new(input), Box::new(output))
    }

    /// See [`Processes::start`].
    pub(super) async fn receive_start(&mut self) -> Result<Instant> {
        Ok(match self.receive::<SystemTime>().await?.elapsed() {
            Ok(since) => Instant::now() - since,
            Err(early) => Instant::now() + early.duration(),
        })
    }

    pub(super) async fn send(&mut self, value: &impl Serialize) -> Result<()> {
        let bytes = codec::encode(value);
        self.1.write_u64(bytes.len() as u64).await?;
        self.1.write_all(&bytes).await?;
        Ok(self.1.flush().await?)
    }

    pub(super) async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length =
            self.0.read_u64().await.context("another process of this benchmark has ended")?;
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes).await?;
        Ok(codec::decode(&bytes)?)
    }
}

/// The load processes besides this one. They end when this is dropped.
pub(super) struct Processes(Vec<(Option<Child>, Channel)>);

/// Deals the members that this machine sends for to as many processes as the limit on open files calls for.
pub(super) fn shares(args: &Args, venue: &Venue, mut members: Vec<MemberId>) -> Vec<Share> {
    members.retain(|member| venue.sender(args, site_of(*member, venue.sites())) == Sender::Clients);
    let needed = members.len().div_ceil(members_max(venue)).max(1);
    let of = args.load.load_processes.map_or(needed, |count| count.get() as usize);
    let share =
        |nth| Share { members: members.iter().skip(nth).step_by(of).copied().collect(), of };
    (0..of).map(share).collect()
}

impl Processes {
    /// Starts one for each share. They connect their members meanwhile.
    pub(super) async fn spawn(
        args: &Args,
        venue: &Venue,
        (first_client, tally): (u64, &Tally),
        shares: Vec<Share>,
    ) -> Result<Self> {
        let proxied = venue.cluster.as_ref().filter(|_| args.cluster.packets().is_none());
        let mut processes = Self(Vec::new());
        for share in shares {
            let mut child = Command::new(std::env::current_exe()?)
                .args(std::env::args_os().skip(1))
                .args(["--as-load-process", "--seed", &args.load.seed.to_string()])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()
                .context("starting a load process")?;
            let (output, input) =
                child.stdout.take().zip(child.stdin.take()).expect("both are piped");
            let briefing = Briefing {
                share,
                first_client,
                end_us: tally.end_us(),
                since: tally.since(),
                dir: venue.dir.clone(),
                profiles: (0..venue.sites()).map(|site| venue.profile_at(site).to_toml()).collect(),
                behind_proxy: proxied
                    .map(|own| own.ids().map(|id| own.addresses(id).clients).collect()),
            };
            let mut channel = Channel::new(output, input);
            channel.send(&briefing).await?;
            processes.0.push((Some(child), channel));
        }
        Ok(processes)
    }

    /// Deals the members that no client sends for to the injectors, if there are any. Returns once those have signed.
    pub(super) async fn inject(
        args: &Args,
        venue: &Venue,
        (first_client, tally): (u64, &Tally),
        mut members: Vec<MemberId>,
    ) -> Result<Self> {
        let mut processes = Self(Vec::new());
        let Some((one_site, cluster)) = venue.one_site.as_ref().zip(venue.cluster.as_ref()) else {
            return Ok(processes);
        };
        members.retain(|member| site_of(*member, venue.sites()) != one_site.site);
        let flags = std::env::args_os().skip(1).filter(|word| word != "--json");
        let words =
            Vec::from_iter(flags.chain(["--seed".into(), args.load.seed.to_string().into()]));
        for (nth, id) in one_site.injectors.iter().enumerate() {
            let socket =
                UnixStream::connect(one_site::socket_path(cluster.marker_dir(*id))).await?;
            let (input, output) = socket.into_split();
            let mut channel = Channel::new(input, output);
            let briefing = one_site::Briefing {
                words: words.clone(),
                replica: *id,
                members: members
                    .iter()
                    .skip(nth)
                    .step_by(one_site.injectors.len())
                    .copied()
                    .collect(),
                first_client,
                end_us: tally.end_us(),
                since: tally.since(),
                dir: venue.dir.clone(),
            };
            channel.send(&briefing).await?;
            processes.0.push((None, channel));
        }
        processes.connected().await.with_context(|| cluster.logs())?;
        Ok(processes)
    }

    pub(super) fn and(mut self, others: Self) -> Self {
        self.0.extend(others.0);
        self
    }

    fn channels(&mut self) -> impl Iterator<Item = &mut Channel> {
        self.0.iter_mut().map(|(_, channel)| channel)
    }

    pub(super) async fn connected(&mut self) -> Result<()> {
        try_join_all(self.channels().map(Channel::receive::<()>)).await.map(drop)
    }

    /// An [`Instant`] cannot be sent, so the moment travels by the wall clock.
    pub(super) async fn start(&mut self, start: Instant) -> Result<()> {
        let start = SystemTime::now() + start.saturating_duration_since(Instant::now());
        try_join_all(self.channels().map(|it| it.send(&start))).await.map(drop)
    }

    /// Passes on the tally's end, its `since` and the `fates` of offers, and asks how each stands.
    pub(super) async fn progress(
        &mut self,
        tally: &Tally,
        fates: &[Fate],
    ) -> Result<Vec<Progress>> {
        let ask = async |channel: &mut Channel| {
            channel
                .send(&Order::Report {
                    end_us: tally.end_us(),
                    since: tally.since(),
                    fates: fates.to_vec(),
                })
                .await?;
            channel.receive().await
        };
        try_join_all(self.channels().map(ask)).await
    }

    /// Adds their errors to the tally. Returns each one's counts, and its CPU time while the load ran.
    pub(super) async fn finish(
        mut self,
        through: Height,
        tally: &Tally,
    ) -> Result<Vec<(Counts, OwnCpu)>> {
        let mut all = Vec::new();
        for channel in self.channels() {
            channel.send(&Order::Finish(through)).await?;
        }
        for channel in self.channels() {
            let Results { counts, errors, late_us_max } = channel.receive().await?;
            for (reason, count) in errors {
                *tally.errors.lock().entry(reason).or_default() += count;
            }
            tally.late_us_max.fetch_max(late_us_max, Relaxed);
            all.extend(counts);
        }
        Ok(all)
    }
}
