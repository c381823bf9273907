//! Inside a replica's process: signs some members' batches ahead of the run, and submits each to the gateway when its
//! [`Pacer`] allows. To the benchmark it is one more load process.

use std::{
    collections::VecDeque,
    ffi::OsString,
    os::unix::net::UnixListener,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::{Args as _, FromArgMatches};
use foldhash::HashMap;
use kestrel_api::pb;
use kestrel_client::{Completion, Decision, Error, Profile};
use kestrel_replica::NamedSince;
use kestrel_server::Gateway;
use kestrel_types::{
    Answer, Batch, ClientId, ClusterId, Denial, Expiry, Height, MemberId, MemberKey, Operation,
    PAYMENT_LEAD_MAX, ReplicaId, Request, TimelineId, codec,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::{
    net::UnixStream,
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{
    batches::{self, Cut, Item},
    pacer::{self, Pacer, Presigned, Reply},
};
use crate::{
    bench::{
        args::Args,
        desk::{Desk, Outgoing, reaction_of},
        drawn::Drawn,
        processes::{Channel, Order, Progress, Results},
        tally::{Fate, Tally},
        threads::Threads,
        traffic::{Due, Traffic},
    },
    cluster::{Direct, read_key},
};

const THREADS: usize = 3;
/// Batches are kept encoded, in chunks of about this size.
const CHUNK_BYTES: usize = 128 << 10;
/// A request without its details.
const REQUEST_BYTES: usize = 64;
const CHUNKS_SIGNED_TOGETHER: usize = 128;
/// About 2 GiB, or 100 s of a third of a million a second. The rest of a longer run is signed as room is made.
const CHUNKS_AHEAD_MAX: usize = 16_384;
/// The run starts after this long even if there is more to sign, since the batches' dates would grow too old.
const SIGNING_MAX: Duration = Duration::from_secs(25);
const SIGNATURE_LIFETIME_S: u64 = 3600;
/// A client is held up at least this long by a request that it must send again.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
/// A real member hears the send interval and its credit in every response, which is about this often.
const PING_INTERVAL: Duration = Duration::from_millis(25);

/// What an injector is to send.
#[derive(Serialize, Deserialize)]
pub(in crate::bench) struct Briefing {
    /// The benchmark's command line, from its subcommand on.
    pub(in crate::bench) words: Vec<OsString>,
    pub(in crate::bench) replica: ReplicaId,
    pub(in crate::bench) members: Vec<MemberId>,
    pub(in crate::bench) first_client: u64,
    pub(in crate::bench) end_us: u64,
    pub(in crate::bench) since: Option<Height>,
    pub(in crate::bench) dir: PathBuf,
}

/// What the [`Pacer`] is told.
enum Mail {
    Fates(Vec<Fate>),
    /// The gateway's send interval, and its credit for one member.
    Terms(Duration, u32),
    Reply(Reply),
}

struct Injector {
    gateway: Gateway,
    cluster: ClusterId,
    drawn: Arc<Drawn>,
    tally: Arc<Tally>,
    members: HashMap<MemberId, (Desk, MemberKey)>,
    /// The gateway's client port, where it tells its terms. They are those of the lightest member, and all have one weight.
    port: Direct,
    mailbox: mpsc::UnboundedSender<Mail>,
}

/// Obeys the benchmark that connects.
pub(super) fn serve(gateway: Gateway, listener: UnixListener) -> Result<()> {
    let (socket, _) = listener.accept()?;
    socket.set_nonblocking(true)?;
    Threads::start("injector", THREADS)?.block_on(async {
        let (input, output) = UnixStream::from_std(socket)?.into_split();
        let mut parent = Channel::new(input, output);
        let (mailbox, mail) = mpsc::unbounded_channel();
        let injector = Arc::new(Injector::new(gateway, parent.receive().await?, mailbox)?);
        let (tally, signer, (queue, chunks)) =
            (&injector.tally, injector.clone(), mpsc::channel(CHUNKS_AHEAD_MAX));
        let (signing, began) = (std::thread::spawn(move || signer.presign(&queue)), Instant::now());
        while !signing.is_finished() && chunks.capacity() > 0 && began.elapsed() < SIGNING_MAX {
            sleep(Duration::from_millis(20)).await;
        }
        parent.send(&()).await?;

        let start = parent.receive_start().await?;
        tally.start.get_or_init(|| start);
        let (offering, mut offered) = oneshot::channel();
        tokio::spawn(injector.clone().send(chunks, mail, offering));
        tokio::spawn(injector.clone().follow_terms());
        while let Order::Report { since, fates, .. } = parent.receive().await? {
            since.into_iter().for_each(|height| tally.raise_since(height));
            injector.tell(Mail::Fates(fates));
            let is_offering = offered.try_recv() == Err(oneshot::error::TryRecvError::Empty);
            parent.send(&Progress { is_offering, news: tally.take_news() }).await?;
        }
        parent.send(&Results::of(tally, None)).await
    })
}

fn clock_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Injector {
    fn new(
        gateway: Gateway,
        briefing: Briefing,
        mailbox: mpsc::UnboundedSender<Mail>,
    ) -> Result<Self> {
        let Briefing { words, replica, members, first_client, end_us, since, dir } = briefing;
        let command = Args::augment_args(clap::Command::new("bench").args_override_self(true));
        let args = Args::from_arg_matches(&command.try_get_matches_from(words)?)?;
        let drawn = Arc::new(args.load.drawn(args.cluster.replicas as u64, first_client)?);
        let tally = Arc::new(Tally::new(&args, end_us, since));
        let member = |member: MemberId| {
            let (tally, traffic, lane) = (tally.clone(), drawn.clone(), member.0 as usize);
            let desk = Desk {
                member,
                lane,
                tally,
                traffic,
                has_feed: false,
                has_every_payee: true,
                notes_fates: args.load.offers,
            };
            anyhow::Ok((member, (desk, read_key(&dir, member)?)))
        };
        let (profile, key) = (
            Profile::load(dir.join("cluster.toml"))?,
            read_key(&dir, members.last().copied().unwrap_or(MemberId::OPERATOR))?,
        );
        Ok(Self {
            cluster: profile.cluster,
            port: Direct::new(&profile, replica, &profile.replicas[replica.index()].address, &key)?,
            members: members.into_iter().map(member).collect::<Result<_>>()?,
            mailbox,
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
        let (mut chunks, mut chunk, mut bytes) = (Vec::new(), Vec::new(), 0);
        let is_ours = |member| self.members.contains_key(&member);
        batches::cut((&*self.drawn, &self.drawn.population.books()), &is_ours, |cut| {
            bytes += cut.items.iter().map(|it| REQUEST_BYTES + it.details_bytes()).sum::<usize>();
            chunk.push(cut);
            if bytes >= CHUNK_BYTES {
                chunks.push(std::mem::take(&mut chunk));
                bytes = 0;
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
        let (desk, _) = &self.members[&client.member];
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
        let batch = self.sign(client, requests, start_s + leaves_us / 1_000_000);
        Presigned { leaves_us, tags, batch }
    }

    /// Also dates the offers that have no date, as a client with a signing key does.
    fn sign(&self, client: ClientId, mut requests: Vec<Request>, date_s: u64) -> Batch {
        let (_, key) = &self.members[&client.member];
        for request in requests.iter_mut().filter(|_| key.signer.is_some()) {
            if let Operation::Identified(payment) = &mut request.operation
                && payment.created_s == 0
            {
                payment.created_s = date_s as u32;
            }
        }
        let (timeline, annex) = (TimelineId::FIRST, Default::default());
        let batch = Batch { client, key: key.identity.key, timeline, requests, annex };
        key.signed(batch, self.cluster, Expiry(date_s + SIGNATURE_LIFETIME_S))
    }

    fn tell(&self, mail: Mail) {
        self.mailbox.send(mail).unwrap_or_else(|_| self.tally.note_error(&"the pacer has ended"));
    }

    async fn follow_terms(self: Arc<Self>) {
        let following = async {
            let (pings, mut responses) = self.port.stream().await?;
            for ping in 1.. {
                pings.send(pb::SubmitRequest { ping, ..Default::default() }).await?;
                let response = loop {
                    let response = responses.message().await?.context("the stream has ended")?;
                    if response.pong == Some(ping) {
                        break response;
                    }
                };
                let interval = Duration::from_micros(response.send_interval_us.into());
                self.tell(Mail::Terms(interval, response.credit));
                sleep(PING_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        if let Err(error) = following.await {
            self.tally.note_error(&format_args!("asking for the send interval: {error}"));
        }
    }

    /// Runs the pacer for good. `offering` is dropped once it has been given every batch.
    async fn send(
        self: Arc<Self>,
        mut chunks: mpsc::Receiver<Vec<u8>>,
        mut mail: mpsc::UnboundedReceiver<Mail>,
        offering: oneshot::Sender<()>,
    ) {
        let mut pacer = Pacer::new(if self.drawn.has_offers { self.drawn.rows() } else { 0 });
        let (mut batches, mut offering) = (VecDeque::<Presigned>::new(), Some(offering));
        let start = self.tally.instant(0).expect("the run has started");
        sleep(start.saturating_duration_since(Instant::now())).await;
        loop {
            if batches.is_empty() {
                match chunks.recv().await {
                    Some(chunk) => {
                        batches = codec::decode(&chunk).expect("this process encoded it")
                    }
                    None => drop(offering.take()),
                }
            }
            let now_us = self.tally.now_us();
            while let Ok(mail) = mail.try_recv() {
                deliver(&mut pacer, now_us, mail);
            }
            while let Some(one) = batches.pop_front_if(|it| it.leaves_us <= now_us) {
                let rows =
                    one.tags.iter().filter(|tag| reaction_of(**tag).is_none()).count() as u64;
                let (desk, _) = &self.members[&one.batch.client.member];
                self.tally.awaited.fetch_add(rows * desk.awaited_for_new_row(), SeqCst);
                self.tally.late_us_max.fetch_max(now_us - one.leaves_us, SeqCst);
                if let Some(Presigned { tags, batch, .. }) = pacer.offer(now_us, one) {
                    tokio::spawn(self.clone().submit(tags, batch));
                }
            }
            let backlog_us = pacer.poll(now_us, |client, (tags, requests)| {
                let injector = self.clone();
                tokio::spawn(async move {
                    let batch = injector.sign(client, requests, clock_s());
                    injector.submit(tags, batch).await;
                });
            });
            let next_us = offering.as_ref().map(|_| batches.front().map_or(0, |it| it.leaves_us));
            let wake_us = next_us.into_iter().chain(backlog_us).min().unwrap_or(u64::MAX);
            let idle = Duration::from_micros(wake_us.saturating_sub(self.tally.now_us()));
            if idle.is_zero() {
                tokio::task::yield_now().await;
            } else if let Ok(Some(mail)) = timeout(idle, mail.recv()).await {
                deliver(&mut pacer, self.tally.now_us(), mail);
            }
        }
    }

    /// Submits a batch once. Whatever of it gets no last word goes back to the pacer.
    async fn submit(self: Arc<Self>, tags: Vec<u64>, mut batch: Batch) {
        let since = NamedSince::new(
            self.tally.since().map(|it| it.0),
            self.tally.since_time().map(|it| it.0),
        );
        let cost = pacer::cost(&batch.requests);
        let (results, pause) = match self.gateway.submit_since(&batch, since).await {
            Ok(answers) => {
                for (answer, request) in answers.iter().zip(&mut batch.requests) {
                    if let (Answer::Mistimed, Operation::Identified(payment)) =
                        (answer, &mut request.operation)
                    {
                        payment.created_s = 0;
                    }
                }
                (Vec::from_iter(answers.into_iter().map(last_word)), RETRY_PAUSE_MIN)
            }
            Err(problem) if problem.code.is_retryable() => {
                (vec![None; tags.len()], problem.retry_after.max(RETRY_PAUSE_MIN))
            }
            Err(problem) => {
                (vec![Some(Err(Error::Invalid(problem.detail.into()))); tags.len()], Duration::ZERO)
            }
        };
        let (mut completions, mut open) = (Vec::with_capacity(tags.len()), Vec::new());
        for ((tag, request), result) in tags.into_iter().zip(batch.requests).zip(results) {
            match result {
                Some(result) => completions.push(Completion { tag, result }),
                None => open.push((tag, request)),
            }
        }
        self.members[&batch.client.member].0.complete(&completions);
        self.tell(Mail::Reply(Reply { client: batch.client, cost, open, pause }));
    }
}

fn deliver(pacer: &mut Pacer, now_us: u64, mail: Mail) {
    match mail {
        Mail::Fates(fates) => fates.into_iter().for_each(|fate| pacer.learn(fate)),
        Mail::Terms(interval, credit) => pacer.set_terms(interval, credit),
        Mail::Reply(reply) => pacer.on_reply(now_us, reply),
    }
}

/// `None` if the request must be sent again.
fn last_word(answer: Answer) -> Option<Result<Decision, Error>> {
    match answer {
        Answer::HistoryMissing
        | Answer::OverBound
        | Answer::Mistimed
        | Answer::Denied(Denial::Expired) => None,
        Answer::Final(outcome, place) => Some(Ok(Decision { outcome, place })),
        other => {
            Some(Err(Error::Invalid(format!("a presigned request was answered {other:?}").into())))
        }
    }
}
