//! Members who read while they send.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use kestrel_client::{Client, Freshness};
use kestrel_types::{AccountId, MemberId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    args::LoadArgs,
    drawn::{Population, Rng},
    quantiles::{Recorded, summarize},
    reading_clients::ReadingClients,
    tally::Tally,
};

/// A read that finds so many of its process waiting is offered but never sent, so that an overload ends with the run.
const IN_FLIGHT_MAX: usize = 20_000;

/// How the balance reads went. Their values are checked by `chaos`, not here.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Reads {
    pub(super) offered: u64,
    pub(super) answered: u64,
    pub(super) p50_ms: f64,
    pub(super) p99_ms: f64,
}

/// How one process's reads went.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadCounts {
    offered: u64,
    waits_us: Recorded,
}

impl Reads {
    pub(super) fn of(parts: &[&ReadCounts]) -> Self {
        let (answered, [p50_ms, p99_ms]) = summarize(parts.iter().map(|it| &it.waits_us));
        Self { offered: parts.iter().map(|it| it.offered).sum(), answered, p50_ms, p99_ms }
    }
}

struct Counts {
    offered: u64,
    waits_us: Histogram<u64>,
}

/// An open loop of balance reads by all members alike, on accounts as hot as those of the transfers.
pub(super) struct Readers(Arc<Mutex<Counts>>);

impl Readers {
    pub(super) fn start(
        args: &LoadArgs,
        population: Population,
        reading: &ReadingClients,
        tally: &Arc<Tally>,
        start: Instant,
    ) -> Self {
        let waits_us = Histogram::new(3).expect("three digits are allowed");
        let counts = Arc::new(Mutex::new(Counts { offered: 0, waits_us }));
        let (clients, tally, shared) = (reading.clients.clone(), tally.clone(), counts.clone());
        let (rate, mut rng) = (args.reads_per_second, Rng::new(args.seed, u64::MAX));
        let freshness =
            if args.linearizable_reads { Freshness::Linearizable } else { Freshness::Session };
        reading.runtime.spawn(async move {
            let times_us = (0..).map(|nth| nth * 1_000_000 / rate);
            for due_us in times_us.take_while(|&due_us| due_us < tally.end_us()) {
                let due = start + Duration::from_micros(due_us);
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                // By Zipf's law, the first member would soon be over its share of a replica.
                let member = MemberId(rng.roll() % population.members + 1);
                let account = population.account_of(member, &mut rng);
                let Some(client) = clients.get(&member) else { continue };
                shared.lock().offered += 1;
                if Arc::strong_count(&shared) < IN_FLIGHT_MAX {
                    tokio::spawn(read(client.clone(), account, freshness, due, shared.clone()));
                }
            }
        });
        Self(counts)
    }

    /// Waits up to `time_limit` for the reads that are still out.
    pub(super) async fn finish(self, time_limit: Duration) -> ReadCounts {
        let give_up_at = Instant::now() + time_limit;
        while Arc::strong_count(&self.0) > 1 && Instant::now() < give_up_at {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let Counts { offered, waits_us } = &*self.0.lock();
        ReadCounts { offered: *offered, waits_us: waits_us.into() }
    }
}

async fn read(
    client: Client,
    account: AccountId,
    freshness: Freshness,
    due: Instant,
    counts: Arc<Mutex<Counts>>,
) {
    if client.balance(account, freshness).await.is_ok() {
        let wait_us = due.elapsed().as_micros() as u64;
        counts.lock().waits_us.record(wait_us).expect("the histogram grows as needed");
    }
}
