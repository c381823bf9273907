//! Reads the log, the balances and the headers back through the public interface, and has the [`Replay`] and the
//! [`Judge`] hold everything against the log. It does so after the load, or for a long run beside it.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use kestrel_client::{Client, Error, Freshness, LogPage};
use kestrel_types::{
    ClientId, Effect, Header, Height, MemberId, Outcome, Place, ReplicaId, Request,
};

use super::{
    args::Args,
    judge::{Ending, Judge, Members},
    record::{self, Answers, LogFile},
    replay::{Replay, Wrongs},
    tally::Tally,
    traffic::Traffic,
    trim::Trimmer,
};
use crate::{
    model::{Books, Payment},
    readback,
};

/// The name of the audit's threads, by which their CPU time can be told from the load's.
pub(super) const THREAD_NAME: &str = "audit";
/// The log is fetched in stretches of this many blocks, several at a time.
const STRETCH_BLOCKS: u64 = 32;
const STRETCHES_AHEAD: usize = 12;
/// Each takes 16 bytes an account.
const LISTINGS_AT_ONCE: usize = 7;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
/// A look for finished rows passes every page and every client, so it is taken only after so many entries.
const JUDGED_AFTER_ENTRIES: u64 = 1 << 18;

pub(super) struct Audit {
    operator: Client,
    pub(super) tally: Arc<Tally>,
    record_dir: Option<PathBuf>,
    log_file: Option<LogFile>,
    /// The replay has reached this.
    pub(super) header: Header,
    replay: Replay,
    pub(super) judge: Judge,
    /// Set if the audit bounds the history.
    trimmer: Option<Trimmer>,
    /// How many requests the log held at the last look for finished rows.
    judged_at: u64,
    pub(super) wrongs: Wrongs,
    pub(super) settled: u64,
    pub(super) refused: u64,
    /// Entries of the log that changed nothing, nearly all of them retries.
    pub(super) repeats: u64,
    /// How many entries each member's feed should hold, if feeds are read.
    feed_entries: Option<HashMap<MemberId, u64>>,
    /// The replicas whose header was compared.
    pub(super) replicas_checked: Vec<ReplicaId>,
    /// Why the other live replicas were not.
    pub(super) unreadable: Vec<String>,
}

impl Audit {
    /// Starts from the genesis. For a cluster that has a past, starts from its present balances.
    pub(super) async fn open(
        args: &Args,
        operator: Client,
        (traffic, books): (Arc<dyn Traffic>, Books),
        members: Members,
    ) -> Result<Self> {
        let (record_dir, has_offers) = (args.record.clone(), traffic.has_offers());
        let mut replay = Replay::new(traffic.clone(), books);
        replay.first_outsider = args.attack.as_ref().map(|_| MemberId(args.load.members + 1));
        let (header, _) = operator.header(None).await?;
        if args.remote.cluster_dir.is_some() && header.requests_total > 0 {
            for (account, balance) in readback::balances(&operator, header.height).await? {
                replay.books.set_balance(account, balance);
            }
        }
        let planned_us =
            if args.trace.is_some() { 0 } else { args.load.seconds.as_micros() as u64 };
        let has_since = args.trace.is_some() || args.cluster.retention_mib.is_some();
        let trimmed_mib = args.cluster.retention_mib.filter(|_| args.remote.cluster_dir.is_none());
        let dir = record_dir.as_deref();
        Ok(Self {
            tally: Arc::new(Tally::new(
                args,
                traffic.end_us().max(planned_us),
                has_since.then_some(header.height),
            )),
            log_file: dir.map(|dir| LogFile::create(dir, has_offers)).transpose()?,
            judge: Judge::new(
                traffic,
                members,
                dir.map(|it| Answers::create(it, has_offers)).transpose()?,
            ),
            // A trace's duplicates all give the first `since`, so its offers need the whole history.
            trimmer: trimmed_mib.filter(|_| args.trace.is_none() || !has_offers).map(Trimmer::new),
            judged_at: header.requests_total,
            operator,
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

    /// Keeps up with the log until `done`. If `since` may rise, it does so with the log.
    pub(super) async fn follow(
        &mut self,
        may_raise_since: bool,
        done: impl Fn() -> bool,
    ) -> Result<()> {
        while !done() {
            let next = tokio::time::Instant::now() + FOLLOW_INTERVAL;
            match self.catch_up(may_raise_since).await {
                // A fault may keep the cluster from answering for as long as it likes.
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unknown(_))) => {}
                other => other?,
            }
            tokio::time::sleep_until(next).await;
        }
        Ok(())
    }

    /// Follows the log until it holds the rows of all load machines, or is still for `time_limit`.
    pub(super) async fn await_others(&mut self, time_limit: Duration) -> Result<()> {
        let mut grew_at = Instant::now();
        while !self.replay.is_complete() && grew_at.elapsed() < time_limit {
            let before = self.header.requests_total;
            tokio::time::sleep(FOLLOW_INTERVAL).await;
            self.catch_up(false).await?;
            if self.header.requests_total > before {
                grew_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Replays the rest of the log, compares each of these replicas with the result, and judges every row.
    pub(super) async fn close(&mut self, live: &[ReplicaId], ending: Ending) -> Result<()> {
        self.trimmer = None;
        self.catch_up(false).await.context("reading the final log")?;
        loop {
            let (header, decided) = (self.header, self.settled + self.refused);
            let wrongs = self.compare_replicas(live).await?;
            // Rows that the load gave up on can still settle, and would spoil the comparison.
            self.catch_up(false).await.context("reading the final log")?;
            if self.settled + self.refused == decided {
                self.wrongs.merge(wrongs);
                self.header = header;
                break;
            }
        }
        self.hear_through(Height(u64::MAX))?;
        self.judge.finish(&mut self.replay.register, ending, &mut self.wrongs)?;
        self.log_file.take().map_or(Ok(()), LogFile::close)
    }

    async fn catch_up(&mut self, may_raise_since: bool) -> Result<()> {
        let (newest, _) = self.operator.header(None).await?;
        let operator = self.operator.clone();
        let starts = (self.header.height.0 + 1..=newest.height.0).step_by(STRETCH_BLOCKS as usize);
        let fetch = |from| {
            let (operator, through) =
                (operator.clone(), Height(from + STRETCH_BLOCKS - 1).min(newest.height));
            tokio::spawn(async move { readback::log_pages(&operator, Height(from), through).await })
        };
        let mut stretches = stream::iter(starts).map(fetch).buffered(STRETCHES_AHEAD);
        while let Some(pages) = stretches.next().await {
            let pages = pages??;
            pages.iter().try_for_each(|page| self.apply(page))?;
            // Freeing them takes a good part of the time of replaying them.
            tokio::spawn(async move { drop(pages) });
            self.hear_through(self.header.height)?;
            if may_raise_since {
                self.tally.raise_since(self.header.height);
            }
            let is_trim_due = self.trimmer.as_ref().is_some_and(Trimmer::is_due);
            if is_trim_due || self.header.requests_total >= self.judged_at + JUDGED_AFTER_ENTRIES {
                self.judge_finished().await?;
            }
        }
        if self.header.requests_total != newest.requests_total {
            let (read, total) = (self.header.requests_total, newest.requests_total);
            self.wrongs.add(format_args!("the log holds {read} requests, its header says {total}"));
        }
        self.header = newest;
        Ok(())
    }

    /// Takes in what the members were told of the blocks through this one.
    fn hear_through(&mut self, height: Height) -> Result<()> {
        while let Some(bundle) = self.tally.next_bundle(height) {
            let hear = |told| self.judge.hear(&mut self.replay.register, told, &mut self.wrongs);
            bundle.open().iter().try_for_each(hear)?;
        }
        Ok(())
    }

    /// Judges and forgets the rows of which nothing more is to come, and trims the history that no other needs.
    async fn judge_finished(&mut self) -> Result<()> {
        let (register, end_us) = (&mut self.replay.register, self.tally.end_us());
        let unfinished_from_us = self.judge.advance(register, end_us, &mut self.wrongs)?;
        self.replay.forget();
        self.judged_at = self.header.requests_total;
        if let Some(trimmer) = self.trimmer.as_mut().filter(|it| it.is_due()) {
            trimmer.note(self.tally.now_us(), self.header.height);
            trimmer.trim(&self.operator, unfinished_from_us).await?;
        }
        Ok(())
    }

    fn apply(&mut self, page: &LogPage) -> Result<()> {
        let (mut blocks, first) = (page.blocks.iter().peekable(), self.header.height.next());
        for (height, &elapsed_us) in (first.0..).map(Height).zip(&page.elapsed_us) {
            let entries =
                blocks.next_if(|it| it.height == height).map_or(&[][..], |it| &it.entries);
            for (place, payer, id) in self.replay.begin_block(
                (height, self.header.next_rules),
                elapsed_us,
                entries.len() as u32,
            ) {
                self.log_file.iter_mut().try_for_each(|file| file.add_expiry(place, payer, id))?;
            }
            for (index, entry) in (0..).zip(entries) {
                self.replay.apply(Place { height, index }, entry, &mut self.wrongs);
                match entry.2 {
                    Effect::Recorded(Outcome::Settled) => self.settled += 1,
                    Effect::Recorded(Outcome::Refused(_)) => self.refused += 1,
                    _ => self.repeats += 1,
                }
                self.count_for_feeds(entry);
                self.log_file
                    .iter_mut()
                    .try_for_each(|file| file.add(Place { height, index }, entry))?;
            }
            self.header.height = height;
            self.header.requests_total += entries.len() as u64;
        }
        if blocks.next().is_some() || self.header.height.next() != page.next {
            self.wrongs.add(format_args!("the blocks from {first} on are out of order"));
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

    /// A header holds the digest of the whole state, so one replica's balances stand for all. Only `--record` needs
    /// those of each.
    async fn compare_replicas(&mut self, live: &[ReplicaId]) -> Result<Wrongs> {
        let (height, operator, dir) =
            (self.header.height, self.operator.clone(), self.record_dir.clone());
        let fetch = |(nth, &id): (usize, &ReplicaId)| {
            let (replica, dir) = (operator.pinned(id), dir.clone());
            tokio::spawn(async move {
                // This waits until the replica is final so far.
                replica.member(MemberId::OPERATOR, Freshness::AtLeast(height)).await?;
                let header = replica.header(Some(height)).await?.0;
                if nth > 0 && dir.is_none() {
                    return Ok((header, None));
                }
                let balances = readback::balances(&replica, height).await?;
                let write = || dir.iter().try_for_each(|dir| record::balances(dir, id, &balances));
                tokio::task::block_in_place(write)?;
                anyhow::Ok((header, Some(balances)))
            })
        };
        let mut fetched =
            stream::iter(live.iter().enumerate()).map(fetch).buffered(LISTINGS_AT_ONCE);
        (self.replicas_checked, self.unreadable) = (Vec::new(), Vec::new());
        let mut wrongs = Wrongs::default();
        for &id in live {
            let (header, balances) = match fetched.next().await.expect("there is one for each")? {
                Err(error) if error.is::<Error>() => {
                    self.unreadable.push(format!("replica {id} runs but cannot be read: {error}"));
                    continue;
                }
                state => state?,
            };
            self.replicas_checked.push(id);
            if header != self.header {
                wrongs.add(format_args!("replica {id} has {header:?}, not {:?}", self.header));
            }
            if let Some(balances) = balances {
                wrongs.merge(self.replay.check_balances(format_args!("replica {id}"), &balances));
            }
        }
        Ok(wrongs)
    }
}
