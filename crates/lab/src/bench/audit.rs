//! Reads the log, the balances and the digests back through the public interface, and holds them
//! against the [`Replay`].

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use kestrel_client::{Client, Error, LogBlock};
use kestrel_types::{
    ClientId, Effect, Header, Height, MemberId, Outcome, Place, ReplicaId, Request,
};

use super::{
    args::Args,
    offers::Offers,
    record::{self, LogFile},
    replay::{Replay, Wrongs},
    traffic::Traffic,
    trim::Trimmer,
};
use crate::{model::Payment, readback};

/// The log is fetched in stretches of this many blocks, several at a time.
const STRETCH_BLOCKS: u64 = 64;
const STRETCHES_AHEAD: usize = 12;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Audit {
    operator: Client,
    traffic: Arc<dyn Traffic>,
    record_dir: Option<PathBuf>,
    log_file: Option<LogFile>,
    /// The replay has reached this.
    pub(super) header: Header,
    pub(super) replay: Replay,
    pub(super) wrongs: Wrongs,
    pub(super) settled: u64,
    pub(super) refused: u64,
    /// Entries of the log that changed nothing, nearly all of them retries.
    pub(super) repeats: u64,
    /// How many entries each member's feed should hold, if feeds are read.
    feed_entries: Option<HashMap<MemberId, u64>>,
    /// The replicas whose balances and digest were compared.
    pub(super) replicas_checked: Vec<ReplicaId>,
    /// Why the other live replicas were not.
    pub(super) unreadable: Vec<String>,
}

impl Audit {
    /// Starts from the genesis. For a cluster that has a past, starts from its present balances.
    pub(super) async fn open(
        operator: Client,
        traffic: Arc<dyn Traffic>,
        args: &Args,
    ) -> Result<Self> {
        let record_dir = args.record.clone();
        let mut replay = Replay::new(&*traffic);
        replay.first_outsider = args.attack.as_ref().map(|_| MemberId(args.load.members + 1));
        if let Some(offers) = Offers::of(args, &*traffic) {
            replay.expect(offers);
        }
        replay.reference_bytes = args.load.reference_bytes;
        let (header, _) = operator.header(None).await?;
        if args.remote.cluster_dir.is_some() && header.requests_total > 0 {
            for (account, balance) in readback::balances(&operator, header.height).await? {
                replay.books.set_balance(account, balance);
            }
        }
        Ok(Self {
            log_file: record_dir.as_deref().map(LogFile::create).transpose()?,
            operator,
            traffic,
            record_dir,
            header,
            replay,
            wrongs: Wrongs::default(),
            settled: 0,
            refused: 0,
            repeats: 0,
            feed_entries: (args.load.feeds > 0).then(HashMap::new),
            replicas_checked: Vec::new(),
            unreadable: Vec::new(),
        })
    }

    /// Keeps up with the log until `done`, for a cluster that will not retain all of it.
    pub(super) async fn follow(
        &mut self,
        mut trimmer: Option<Trimmer>,
        done: impl Fn() -> bool,
    ) -> Result<()> {
        while !done() {
            let step = async {
                self.catch_up().await?;
                if let Some(trimmer) = &mut trimmer {
                    trimmer.trim(&self.operator, self.header.height).await?;
                }
                anyhow::Ok(())
            };
            match step.await {
                // A fault may keep the cluster from answering for as long as it likes.
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unknown(_))) => {}
                other => other?,
            }
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
        Ok(())
    }

    /// Follows the log until it holds the rows of all load machines, or is still for `time_limit`.
    pub(super) async fn await_others(&mut self, time_limit: Duration) -> Result<()> {
        let mut grew_at = Instant::now();
        while !self.replay.is_complete() && grew_at.elapsed() < time_limit {
            let before = self.header.requests_total;
            tokio::time::sleep(FOLLOW_INTERVAL).await;
            self.catch_up().await?;
            if self.header.requests_total > before {
                grew_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Replays the rest of the log, and compares each of these replicas with the result.
    pub(super) async fn close(&mut self, live: &[ReplicaId]) -> Result<()> {
        loop {
            self.catch_up().await.context("reading the final log")?;
            let (header, decided) = (self.header, self.settled + self.refused);
            let wrongs = self.compare_replicas(live).await?;
            // Rows that the load gave up on can still settle, and would spoil the comparison.
            self.catch_up().await.context("reading the final log")?;
            if self.settled + self.refused == decided {
                self.wrongs.merge(wrongs);
                self.header = header;
                return self.log_file.take().map_or(Ok(()), LogFile::close);
            }
        }
    }

    async fn catch_up(&mut self) -> Result<()> {
        let (newest, _) = self.operator.header(None).await?;
        let operator = self.operator.clone();
        let starts = (self.header.height.0 + 1..=newest.height.0).step_by(STRETCH_BLOCKS as usize);
        let fetch = |from| {
            let through = Height(from + STRETCH_BLOCKS - 1).min(newest.height);
            tokio::spawn(readback::log(operator.clone(), Height(from), through))
        };
        let mut stretches = stream::iter(starts).map(fetch).buffered(STRETCHES_AHEAD);
        while let Some(blocks) = stretches.next().await {
            blocks??.iter().try_for_each(|block| self.apply(block))?;
        }
        if self.header.requests_total != newest.requests_total {
            let (read, total) = (self.header.requests_total, newest.requests_total);
            self.wrongs.add(format_args!("the log holds {read} requests, its header says {total}"));
        }
        self.header = newest;
        Ok(())
    }

    fn apply(&mut self, block: &LogBlock) -> Result<()> {
        if block.height <= self.header.height {
            self.wrongs.add(format_args!("block {} is out of order", block.height));
        }
        self.header.height = block.height;
        self.header.requests_total += block.entries.len() as u64;
        for (index, entry) in (0..).zip(&block.entries) {
            let place = Place { height: block.height, index };
            self.replay.apply(&*self.traffic, place, entry, &mut self.wrongs);
            match entry.2 {
                Effect::Recorded(Outcome::Settled) => self.settled += 1,
                Effect::Recorded(Outcome::Refused(_)) => self.refused += 1,
                _ => self.repeats += 1,
            }
            self.count_for_feeds(entry);
            self.log_file.iter_mut().try_for_each(|file| file.add(place, entry))?;
        }
        Ok(())
    }

    fn count_for_feeds(&mut self, (client, request, effect): &(ClientId, Request, Effect)) {
        let (Some(counts), Effect::Recorded(outcome)) = (&mut self.feed_entries, effect) else {
            return;
        };
        let paid = Payment::of(&request.operation).filter(|_| *outcome == Outcome::Settled);
        let payee = paid.and_then(|payment| Some(self.replay.books.get(payment.to)?.0));
        for member in
            payee.into_iter().filter(|&payee| payee != client.member).chain([client.member])
        {
            *counts.entry(member).or_default() += 1;
        }
    }

    /// Holds the length of each feed that was read against the log.
    pub(super) fn check_feeds(&mut self, entries_by_member: &HashMap<MemberId, u64>) {
        let expected = self.feed_entries.take().unwrap_or_default();
        for (member, &read) in entries_by_member {
            let logged = expected.get(member).copied().unwrap_or(0);
            if read != logged {
                self.wrongs.add(format_args!("member {member} was fed {read} entries of {logged}"));
            }
        }
    }

    async fn compare_replicas(&mut self, live: &[ReplicaId]) -> Result<Wrongs> {
        let height = self.header.height;
        let operator = self.operator.clone();
        let fetch = |&id: &ReplicaId| {
            let replica = operator.pinned(id);
            tokio::spawn(async move {
                let both = async {
                    Ok((
                        readback::balances(&replica, height).await?,
                        replica.header(Some(height)).await?.0,
                    ))
                };
                (id, both.await)
            })
        };
        let mut fetched = stream::iter(live).map(fetch).buffered(3);
        (self.replicas_checked, self.unreadable) = (Vec::new(), Vec::new());
        let mut wrongs = Wrongs::default();
        while let Some(one) = fetched.next().await {
            let (id, state): (_, Result<_, Error>) = one?;
            let (balances, header) = match state {
                Ok(state) => state,
                Err(error) => {
                    self.unreadable.push(format!("replica {id} runs but cannot be read: {error}"));
                    continue;
                }
            };
            self.replicas_checked.push(id);
            if header != self.header {
                wrongs.add(format_args!("replica {id} has {header:?}, not {:?}", self.header));
            }
            self.record_dir.iter().try_for_each(|dir| record::balances(dir, id, &balances))?;
            wrongs.merge(self.replay.check_balances(format_args!("replica {id}"), &balances));
        }
        Ok(wrongs)
    }
}
