//! Further load processes, for more members than one process may open sockets for.
//!
//! Each runs the benchmark's own command line, and so draws the same traffic. It sends for its [`Share`]
//! of the members through a proxy of its own, and hands back what they were told for the one audit.

mod child;

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    path::PathBuf,
    process::Stdio,
    sync::atomic::Ordering::Relaxed,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use kestrel_types::{Height, MemberId, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    process::{Child, ChildStdin, ChildStdout, Command},
};

pub(super) use self::child::serve;
use super::{
    answers::Packed,
    args::Args,
    feeds::FeedCounts,
    load::{ClientCounts, Tally, members_max},
    readers::ReadCounts,
    traffic::RowId,
    venue::Venue,
};

/// The members that one process sends for. The benchmark itself has the first share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Share {
    nth: u64,
    pub(super) of: u64,
}

impl Share {
    pub(super) fn has(self, member: MemberId) -> bool {
        member.0 % self.of == self.nth
    }
}

/// What a load process cannot tell from the command line.
#[derive(Serialize, Deserialize)]
struct Briefing {
    share: Share,
    first_client: u64,
    dir: PathBuf,
    /// By site, as TOML.
    profiles: Vec<String>,
    /// Where each replica really listens, if the process must delay its own connections.
    behind_proxy: Option<Vec<SocketAddr>>,
}

/// A load process's answer each time that it is told when the run ends.
#[derive(Serialize, Deserialize)]
struct Progress {
    /// Both since its last answer.
    offered: u64,
    ended: u64,
    /// Once it waits for no more answers: the highest height among them.
    drained: Option<Height>,
}

#[derive(Serialize, Deserialize)]
enum Order {
    /// No row that is due from this microsecond on is to be offered.
    EndAt(u64),
    /// Read the feeds through this height, and send the [`Results`].
    Finish(Height),
}

/// What one process's members have met, besides their answers.
#[derive(Serialize, Deserialize)]
pub(super) struct Counts {
    pub(super) clients: HashMap<MemberId, ClientCounts>,
    pub(super) feeds: Option<FeedCounts>,
    pub(super) reads: Option<ReadCounts>,
}

#[derive(Serialize, Deserialize)]
struct Results {
    counts: Counts,
    answers: Vec<(RowId, Packed, u64)>,
    errors: BTreeMap<String, u64>,
    late_us_max: u64,
    /// While the load ran: of the whole process, and of its proxy.
    cpu_s: (f64, f64),
}

/// Values that go both ways, each after its length.
struct Channel<R, W>(R, W);

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Channel<R, W> {
    async fn send(&mut self, value: &impl Serialize) -> Result<()> {
        let bytes = codec::encode(value);
        self.1.write_u64(bytes.len() as u64).await?;
        self.1.write_all(&bytes).await?;
        Ok(self.1.flush().await?)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length =
            self.0.read_u64().await.context("another process of this benchmark has ended")?;
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes).await?;
        Ok(codec::decode(&bytes)?)
    }
}

/// The load processes besides this one. They end when this is dropped.
pub(super) struct Processes(Vec<(Child, Channel<ChildStdout, ChildStdin>)>);

impl Processes {
    /// Starts as many as the limit on open files calls for. They connect their members meanwhile.
    pub(super) async fn spawn(args: &Args, venue: &Venue, first_client: u64) -> Result<Self> {
        let sites = (0..venue.sites()).filter(|&site| args.remote.sends_for(site)).count();
        let members = args.load.members * sites as u64 / venue.sites() as u64;
        let needed = if args.trace.is_some() { 1 } else { members.div_ceil(members_max(venue)) };
        let of = args.load.load_processes.map_or(needed.max(1), u64::from);
        let proxied = venue.cluster.as_ref().filter(|_| args.cluster.packets().is_none());
        ensure!(
            of == 1 || proxied.is_none() || args.cluster.link_mbit.is_none(),
            "{of} load processes can share a site's --link-mbit only with --packets"
        );
        let mut processes = Self(Vec::new());
        for nth in 1..of {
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
                share: Share { nth, of },
                first_client,
                dir: venue.dir.clone(),
                profiles: (0..venue.sites()).map(|site| venue.profile_at(site).to_toml()).collect(),
                behind_proxy: proxied
                    .map(|own| own.ids().map(|id| own.addresses(id).clients).collect()),
            };
            let mut channel = Channel(output, input);
            channel.send(&briefing).await?;
            processes.0.push((child, channel));
        }
        Ok(processes)
    }

    pub(super) fn own_share(&self) -> Share {
        Share { nth: 0, of: self.0.len() as u64 + 1 }
    }

    fn channels(&mut self) -> impl Iterator<Item = &mut Channel<ChildStdout, ChildStdin>> {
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

    /// Keeps the tally's counts up to date until all have drained. Returns the highest answer's height.
    pub(super) async fn drained(&mut self, tally: &Tally) -> Result<Height> {
        let follow = async |channel: &mut Channel<_, _>| loop {
            channel.send(&Order::EndAt(tally.end_us())).await?;
            let Progress { offered, ended, drained } = channel.receive().await?;
            tally.offered.fetch_add(offered, Relaxed);
            tally.ended.fetch_add(ended, Relaxed);
            if let Some(height) = drained {
                return anyhow::Ok(height);
            }
        };
        Ok(try_join_all(self.channels().map(follow)).await?.into_iter().max().unwrap_or_default())
    }

    /// Adds their answers to the tally. Returns their counts, and their CPU time as in [`Results`].
    pub(super) async fn finish(
        mut self,
        through: Height,
        tally: &Tally,
    ) -> Result<(Vec<Counts>, (f64, f64))> {
        let (mut all, mut cpu_s) = (Vec::new(), (0.0, 0.0));
        for channel in self.channels() {
            channel.send(&Order::Finish(through)).await?;
        }
        for channel in self.channels() {
            let results: Results = channel.receive().await?;
            for (id, verdict, at_us) in results.answers {
                tally.answers.set(id, verdict.unpack().context("an answer is blank")?, at_us);
            }
            for (reason, count) in results.errors {
                *tally.errors.lock().entry(reason).or_default() += count;
            }
            tally.late_us_max.fetch_max(results.late_us_max, Relaxed);
            cpu_s = (cpu_s.0 + results.cpu_s.0, cpu_s.1 + results.cpu_s.1);
            all.push(results.counts);
        }
        Ok((all, cpu_s))
    }
}
