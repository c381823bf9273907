//! Members who follow their feeds while they send.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use kestrel_client::Feed;
use kestrel_types::{Height, MemberId, Place};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{
    quantiles::{Recorded, summarize},
    reading_clients::ReadingClients,
};

/// How the feeds went.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Fed {
    pub(super) entries: u64,
    /// From the moment that the leader cut a block until its entry reached the reader.
    pub(super) lag_p50_ms: f64,
    pub(super) lag_p99_ms: f64,
    /// Each feed's entries, which came in strict order. The audit knows how many there should be.
    #[serde(skip)]
    pub(super) entries_by_member: HashMap<MemberId, u64>,
    #[serde(skip)]
    pub(super) problems: Vec<String>,
}

/// What one process's feeds have seen.
#[derive(Serialize, Deserialize)]
pub(super) struct FeedCounts {
    lags_us: Recorded,
    entries_by_member: HashMap<MemberId, u64>,
    problems: Vec<String>,
}

impl Fed {
    pub(super) fn of(parts: &[&FeedCounts]) -> Self {
        let (entries, [lag_p50_ms, lag_p99_ms]) = summarize(parts.iter().map(|it| &it.lags_us));
        let entries_by_member = parts.iter().flat_map(|it| it.entries_by_member.clone()).collect();
        let problems = parts.iter().flat_map(|it| it.problems.clone()).collect();
        Self { entries, lag_p50_ms, lag_p99_ms, entries_by_member, problems }
    }
}

pub(super) struct Feeds {
    /// The readers stop once they are past this height.
    through: Arc<AtomicU64>,
    readers: JoinSet<(MemberId, Result<Histogram<u64>>)>,
}

impl Feeds {
    /// Opens the feeds of members 1 to `count`, who are the busiest, from the block after `height`.
    pub(super) fn start(count: u64, height: Height, reading: &ReadingClients) -> Self {
        let (through, mut readers) = (Arc::new(AtomicU64::new(u64::MAX)), JoinSet::new());
        for (&member, client) in reading.clients.iter().filter(|(member, _)| member.0 <= count) {
            let feed = client.feed(Place { height: height.next(), index: 0 });
            let through = through.clone();
            readers.spawn_on(async move { (member, read(feed, &through).await) }, &reading.runtime);
        }
        Self { through, readers }
    }

    /// Waits for the feeds to pass the `last` answer, while one does so at least every `time_limit`.
    pub(super) async fn finish(mut self, last: Height, time_limit: Duration) -> FeedCounts {
        self.through.store(last.0, Relaxed);
        let (mut entries_by_member, mut problems, mut lags_us) =
            (HashMap::new(), Vec::new(), histogram());
        while let Ok(Some(ended)) = tokio::time::timeout(time_limit, self.readers.join_next()).await
        {
            match ended.expect("a reader does not panic") {
                (member, Ok(own)) => {
                    entries_by_member.insert(member, own.len());
                    lags_us += own;
                }
                (member, Err(error)) => problems.push(format!("member {member}'s feed: {error}")),
            }
        }
        if !self.readers.is_empty() {
            problems.push(format!("{} feeds never caught up", self.readers.len()));
        }
        FeedCounts { lags_us: (&lags_us).into(), entries_by_member, problems }
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two digits are allowed")
}

/// Returns each entry's lag in microseconds.
async fn read(mut feed: Feed, through: &AtomicU64) -> Result<Histogram<u64>> {
    let (mut lags_us, mut last) = (histogram(), None);
    while feed.cursor().height.0 <= through.load(Relaxed) {
        let entries = feed.next().await?;
        let now_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        for entry in entries {
            ensure!(
                last.replace(entry.place) < Some(entry.place),
                "{:?} is out of order",
                entry.place
            );
            lags_us.record(now_us.saturating_sub(entry.time.0))?;
        }
    }
    Ok(lags_us)
}
