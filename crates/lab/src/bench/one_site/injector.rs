//! Inside a replica's process: signs some members' batches ahead of the run, and submits each to the gateway when it
//! is due. To the benchmark it is one more load process.

use std::{
    ffi::OsString,
    os::unix::net::UnixListener,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use clap::{Args as _, FromArgMatches};
use foldhash::{HashMap, HashSet};
use kestrel_client::{Completion, Decision, Error, Profile};
use kestrel_replica::NamedSince;
use kestrel_server::Gateway;
use kestrel_types::{
    Answer, Batch, ClusterId, Denial, Expiry, Height, MemberId, MemberKey, Operation,
    PAYMENT_LEAD_MAX, TimelineId, codec,
};
use parking_lot::RwLock;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::{
    net::UnixStream,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{sleep, sleep_until},
};

use super::batches::{self, Cut, Item};
use crate::{
    bench::{
        args::Args,
        desk::{Desk, Outgoing, reaction_of},
        drawn::Drawn,
        processes::{Channel, Order, Progress, Results},
        tally::Tally,
        threads::Threads,
        traffic::{Due, RowId, Traffic},
    },
    cluster::read_key,
};

const THREADS: usize = 3;
/// Batches are kept encoded, in chunks of about this many requests.
const CHUNK_REQUESTS: usize = 2048;
const CHUNKS_SIGNED_TOGETHER: usize = 128;
/// About 2 GiB, or 100 s of a third of a million a second. The rest of a longer run is signed as room is made.
const CHUNKS_AHEAD_MAX: usize = 16_384;
/// The run starts after this long even if there is more to sign, since the batches' dates would grow too old.
const SIGNING_MAX: Duration = Duration::from_secs(25);
const SIGNATURE_LIFETIME_S: u64 = 3600;
/// A ledger that is this far behind holds the next batches up, as members' credit would.
const IN_FLIGHT_S: f64 = 0.5;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// What an injector is to send.
#[derive(Serialize, Deserialize)]
pub(in crate::bench) struct Briefing {
    /// The benchmark's command line, from its subcommand on.
    pub(in crate::bench) words: Vec<OsString>,
    pub(in crate::bench) members: Vec<MemberId>,
    pub(in crate::bench) first_client: u64,
    pub(in crate::bench) end_us: u64,
    pub(in crate::bench) since: Option<Height>,
    pub(in crate::bench) dir: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Presigned {
    leaves_us: u64,
    /// One for each request.
    tags: Vec<u64>,
    batch: Batch,
}

struct Injector {
    gateway: Gateway,
    cluster: ClusterId,
    timeline: TimelineId,
    drawn: Arc<Drawn>,
    tally: Arc<Tally>,
    members: HashMap<MemberId, (Desk, MemberKey)>,
    /// The offers of all members that are known to be refused. No payee would hear of those.
    refused: RwLock<HashSet<RowId>>,
}

/// Obeys the benchmark that connects.
pub(super) fn serve(gateway: Gateway, listener: UnixListener) -> Result<()> {
    let (socket, _) = listener.accept()?;
    socket.set_nonblocking(true)?;
    Threads::start("injector", THREADS)?.block_on(async {
        let (input, output) = UnixStream::from_std(socket)?.into_split();
        let mut parent = Channel::new(input, output);
        let injector = Arc::new(Injector::new(gateway, parent.receive().await?)?);
        let (tally, signer, (queue, chunks)) =
            (&injector.tally, injector.clone(), mpsc::channel(CHUNKS_AHEAD_MAX));
        let (signing, began) = (std::thread::spawn(move || signer.presign(&queue)), Instant::now());
        while !signing.is_finished() && chunks.capacity() > 0 && began.elapsed() < SIGNING_MAX {
            sleep(Duration::from_millis(20)).await;
        }
        parent.send(&()).await?;

        let start = parent.receive_start().await?;
        tally.start.get_or_init(|| start);
        let sending = tokio::spawn(injector.clone().send(chunks));
        while let Order::Report { since, refused, .. } = parent.receive().await? {
            since.into_iter().for_each(|height| tally.raise_since(height));
            injector.refused.write().extend(refused);
            parent
                .send(&Progress { is_offering: !sending.is_finished(), news: tally.take_news() })
                .await?;
        }
        parent.send(&Results::of(tally, None)).await
    })
}

fn clock_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Injector {
    fn new(gateway: Gateway, briefing: Briefing) -> Result<Self> {
        let Briefing { words, members, first_client, end_us, since, dir } = briefing;
        let command = Args::augment_args(clap::Command::new("bench").args_override_self(true));
        let args = Args::from_arg_matches(&command.try_get_matches_from(words)?)?;
        let drawn = Arc::new(args.load.drawn(args.cluster.replicas as u64, first_client)?);
        let tally = Arc::new(Tally::new(end_us, since));
        let member = |member: MemberId| {
            let (tally, traffic, lane) = (tally.clone(), drawn.clone(), member.0 as usize);
            let desk =
                Desk { member, lane, tally, traffic, has_feed: false, has_every_payee: true };
            anyhow::Ok((member, (desk, read_key(&dir, member)?)))
        };
        Ok(Self {
            cluster: Profile::load(dir.join("cluster.toml"))?.cluster,
            timeline: TimelineId::FIRST,
            members: members.into_iter().map(member).collect::<Result<_>>()?,
            refused: RwLock::default(),
            gateway,
            drawn,
            tally,
        })
    }

    /// Fills the queue with chunks, until the run has no more or has ended.
    fn presign(&self, queue: &mpsc::Sender<Vec<u8>>) -> Option<()> {
        // Dates are as late as the ledger would take if the run began now, so it may begin up to a minute later.
        let start_s = clock_s() + PAYMENT_LEAD_MAX.as_secs() - 2;
        let sign_all = |chunks: Vec<Vec<Cut>>| {
            let encode = |cuts: Vec<Cut>| {
                codec::encode(&Vec::from_iter(cuts.iter().map(|it| self.build(it, start_s))))
            };
            let encoded: Vec<_> = chunks.into_par_iter().map(encode).collect();
            encoded.into_iter().try_for_each(|mut chunk| {
                chunk.shrink_to_fit();
                queue.blocking_send(chunk).ok()
            })
        };
        let (mut chunks, mut chunk, mut requests) = (Vec::new(), Vec::new(), 0);
        let is_ours = |member| self.members.contains_key(&member);
        batches::cut((&*self.drawn, &self.drawn.population.books()), &is_ours, |cut| {
            requests += cut.items.len();
            chunk.push(cut);
            if requests >= CHUNK_REQUESTS {
                chunks.push(std::mem::take(&mut chunk));
                requests = 0;
            }
            if chunks.len() < CHUNKS_SIGNED_TOGETHER {
                Some(())
            } else {
                sign_all(std::mem::take(&mut chunks))
            }
        })?;
        chunks.push(chunk);
        sign_all(chunks)
    }

    fn build(&self, &Cut { leaves_us, client, ref items }: &Cut, start_s: u64) -> Presigned {
        let (desk, key) = &self.members[&client.member];
        let outgoing = |item: &Item| match item {
            Item::Row(due) => desk.send(due).0,
            Item::Acceptance(Due { id, row, .. }) => {
                let (reaction, terms) =
                    self.drawn.reaction(*id).zip(row.offer).expect("it is an offer");
                desk.react(*id, reaction.operation(row.client.member, terms.id))
            }
        };
        let (tags, requests) =
            items.iter().map(outgoing).map(|Outgoing { tag, request, .. }| (tag, request)).unzip();
        let batch = Batch {
            client,
            key: key.identity.key,
            timeline: self.timeline,
            requests,
            annex: Default::default(),
        };
        Presigned { leaves_us, tags, batch: self.sign(batch, start_s + leaves_us / 1_000_000) }
    }

    /// Dates its offers too, as a client with a signing key does.
    fn sign(&self, mut batch: Batch, date_s: u64) -> Batch {
        let (_, key) = &self.members[&batch.client.member];
        for request in batch.requests.iter_mut().filter(|_| key.signer.is_some()) {
            if let Operation::Identified(payment) = &mut request.operation {
                payment.created_s = date_s as u32;
            }
        }
        key.signed(batch, self.cluster, Expiry(date_s + SIGNATURE_LIFETIME_S))
    }

    async fn send(self: Arc<Self>, mut chunks: mpsc::Receiver<Vec<u8>>) {
        let rate = f64::from(self.drawn.rows()) * 1e6 / self.tally.end_us().max(1) as f64;
        let room = Arc::new(Semaphore::new(CHUNK_REQUESTS + (rate * IN_FLIGHT_S) as usize));
        while let Some(chunk) = chunks.recv().await {
            for one in codec::decode::<Vec<Presigned>>(&chunk).expect("this process encoded it") {
                let leaves = self.tally.instant(one.leaves_us).expect("the run has started");
                if leaves > Instant::now() {
                    sleep_until(leaves.into()).await;
                }
                let permit = room.clone().acquire_many_owned(one.tags.len() as u32).await.ok();
                let rows =
                    one.tags.iter().filter(|tag| reaction_of(**tag).is_none()).count() as u64;
                let (desk, _) = &self.members[&one.batch.client.member];
                self.tally.awaited.fetch_add(rows * desk.awaited_for_new_row(), SeqCst);
                tokio::spawn(self.clone().settle(one, permit));
            }
        }
    }

    /// Submits a batch, and again whatever of it has no last word. That includes an acceptance that has overtaken its
    /// offer. The `permit` lasts until the gateway has taken the batch and answered once.
    async fn settle(self: Arc<Self>, one: Presigned, mut permit: Option<OwnedSemaphorePermit>) {
        let Presigned { mut tags, mut batch, .. } = one;
        let (desk, _) = &self.members[&batch.client.member];
        let (since, mut pause, mut is_changed) =
            (self.tally.since().map(|it| it.0), RETRY_PAUSE_MIN, false);
        loop {
            let is_moot =
                |tag: &u64| reaction_of(*tag).is_some_and(|row| self.refused.read().contains(&row));
            if tags.iter().any(is_moot) {
                let pairs = tags.into_iter().zip(batch.requests).filter(|(tag, _)| !is_moot(tag));
                ((tags, batch.requests), is_changed) = (pairs.unzip(), true);
            }
            if tags.is_empty() {
                return;
            }
            if std::mem::take(&mut is_changed) {
                batch = self.sign(batch, clock_s());
            }
            let results =
                match self.gateway.submit_since(&batch, NamedSince::new(since, None)).await {
                    Ok(answers) => Vec::from_iter(answers.into_iter().map(last_word)),
                    Err(problem) if problem.code.is_retryable() => {
                        sleep(problem.retry_after.clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX)).await;
                        continue;
                    }
                    Err(problem) => {
                        vec![Some(Err(Error::Invalid(problem.detail.into()))); tags.len()]
                    }
                };
            drop(permit.take());
            let (mut completions, mut open) =
                (Vec::with_capacity(tags.len()), (Vec::new(), Vec::new()));
            for ((tag, request), result) in tags.into_iter().zip(batch.requests).zip(results) {
                match result {
                    Some(result) => completions.push(Completion { tag, result }),
                    None => open.extend([(tag, request)]),
                }
            }
            desk.complete(&completions);
            ((tags, batch.requests), is_changed) = (open, true);
            if !tags.is_empty() {
                sleep(pause).await;
                pause = RETRY_PAUSE_MAX.min(2 * pause);
            }
        }
    }
}

/// `None` if the request must be sent again.
fn last_word(answer: Answer) -> Option<Result<Decision, Error>> {
    match answer {
        // An acceptance may overtake its offer.
        Answer::NoOffer
        | Answer::HistoryMissing
        | Answer::OverBound
        | Answer::Mistimed
        | Answer::Denied(Denial::Expired) => None,
        Answer::Final(outcome, place) => Some(Ok(Decision { outcome, place })),
        other => {
            Some(Err(Error::Invalid(format!("a presigned request was answered {other:?}").into())))
        }
    }
}
