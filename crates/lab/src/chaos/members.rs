//! Members who behave as badly as they are allowed to, and write down all that they hear.
//!
//! Half of their transfers go through the client library. The rest go straight to any replica,
//! well or not, with short timeouts and retries elsewhere. They send one number to two replicas at
//! once, reuse numbers for other payments, repeat old ones, and read straight after an answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::future::join_all;
use kestrel_api::{Problem, ProblemCode};
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_types::{
    AccountId, Amount, Answer, ClientId, ClusterKeys, Height, MemberId, ReplicaId, Request, Seq,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tonic::Status;

use super::history::{Call, Entry, Exchange, Number, Reply, Seen};
use crate::{
    cluster::{Cluster, Direct, TIMEOUT, site_of},
    model::{Opening, Payment},
};

pub(super) const MEMBERS: u64 = 14;
const ACCOUNTS_PER_MEMBER: u64 = 4;
/// Accounts that nobody uses, so that a snapshot takes long enough to be interrupted.
const IDLE_ACCOUNTS: u64 = 50_000;
const OPENING_BALANCE: i64 = 1000;
const AMOUNT_MAX: u64 = 400;
const CLIENTS_PER_MEMBER: u64 = 3;
const BATCH_MAX: usize = 9;
const UNANSWERED_BATCHES_MAX: usize = 200;
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Few accounts with little in them, so that most outcomes depend on the order.
pub(super) fn openings() -> Vec<Opening> {
    let accounts = 0..MEMBERS * ACCOUNTS_PER_MEMBER + IDLE_ACCOUNTS;
    accounts.map(|nth| (100 + nth, nth % MEMBERS + 1, OPENING_BALANCE).into()).collect()
}

/// The members' common clock and notebook.
pub(super) struct Recorder {
    pub(super) start: Instant,
    pub(super) calls: Mutex<Vec<Call>>,
    pub(super) phase: watch::Sender<Phase>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Sending,
    /// Members start nothing new, and see through what they have begun.
    Finishing,
    GivenUp,
}

impl Recorder {
    fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn add(&self, begun_us: u64, replica: Option<ReplicaId>, exchange: Exchange) {
        let ended_us = self.now_us();
        self.calls.lock().push(Call { begun_us, ended_us, replica, exchange });
    }

    async fn given_up(&self) {
        let mut phase = self.phase.subscribe();
        let _ = phase.wait_for(|&phase| phase == Phase::GivenUp).await;
    }
}

/// Payments of one client, under their numbers.
#[derive(Clone)]
struct Batch {
    client: ClientId,
    payments: Vec<(Seq, Payment)>,
}

pub(super) struct Member {
    id: MemberId,
    recorder: Arc<Recorder>,
    keys: ClusterKeys,
    library: Client,
    lines: Vec<Direct>,
    /// The highest block that the library has told of, and the same for the direct lines.
    session: AtomicU64,
    token: AtomicU64,
    sent: Mutex<Vec<Batch>>,
}

impl Member {
    pub(super) fn connect(
        cluster: &Cluster,
        id: MemberId,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let key = cluster.key(id)?;
        let options = Options { deadline: TIMEOUT, ..Options::default() };
        Ok(Self {
            id,
            recorder,
            keys: cluster.profile().keys(),
            library: cluster.client_at(site_of(id, cluster.ids().len()), id, options)?,
            lines: cluster
                .ids()
                .map(|replica| cluster.direct(replica, &key))
                .collect::<Result<_>>()?,
            session: 0.into(),
            token: 0.into(),
            sent: Mutex::default(),
        })
    }

    /// Sends about `rate` new transfers a second until the run ends, then sees them through.
    pub(super) async fn run(self: Arc<Self>, mut rng: StdRng, rate: f64) {
        let mut ticks =
            tokio::time::interval(Duration::from_secs_f64((BATCH_MAX + 1) as f64 / 2.0 / rate));
        let (mut payers, mut readers) = (JoinSet::new(), JoinSet::new());
        let mut next_seqs = [1; CLIENTS_PER_MEMBER as usize];
        while *self.recorder.phase.borrow() == Phase::Sending {
            ticks.tick().await;
            while let Some(ended) = payers.try_join_next().or_else(|| readers.try_join_next()) {
                ended.expect("a member does not panic");
            }
            let (member, mut own_rng) = (self.clone(), StdRng::from_rng(&mut rng));
            readers.spawn(async move { member.read(&mut own_rng).await });
            if payers.len() < UNANSWERED_BATCHES_MAX {
                let batch = self.draw_batch(&mut next_seqs, &mut rng);
                payers.spawn(self.clone().pay(batch, StdRng::from_rng(&mut rng)));
            }
        }
        payers.join_all().await;
        readers.join_all().await;
    }

    fn draw_batch(&self, next_seqs: &mut [u64], rng: &mut StdRng) -> Batch {
        let number = rng.random_range(0..CLIENTS_PER_MEMBER);
        let next_seq = &mut next_seqs[number as usize];
        let payments = (0..rng.random_range(1..=BATCH_MAX)).map(|_| {
            let to = account_of(MemberId(rng.random_range(1..=MEMBERS)), rng);
            let amount = Amount(rng.random_range(0..=AMOUNT_MAX));
            *next_seq += 1;
            (Seq(*next_seq - 1), Payment { from: self.mostly_own_account(rng), to, amount })
        });
        let batch =
            Batch { client: ClientId { member: self.id, number }, payments: payments.collect() };
        self.sent.lock().push(batch.clone());
        batch
    }

    fn mostly_own_account(&self, rng: &mut StdRng) -> AccountId {
        let other = MemberId(self.id.0 % MEMBERS + 1);
        account_of(if rng.random_ratio(1, 30) { other } else { self.id }, rng)
    }

    /// A batch that was sent before: as often a recent one as any.
    fn earlier_batch(&self, rng: &mut StdRng) -> Option<Batch> {
        let sent = self.sent.lock();
        let oldest = if rng.random() { 0 } else { sent.len().saturating_sub(30) };
        (!sent.is_empty()).then(|| sent[rng.random_range(oldest..sent.len())].clone())
    }

    async fn pay(self: Arc<Self>, batch: Batch, mut rng: StdRng) {
        let mut second = match rng.random_range(0..10) {
            0..3 => Some(batch.clone()),
            3..5 => self.earlier_batch(&mut rng),
            _ => None,
        };
        for (_, payment) in second.iter_mut().flat_map(|second| &mut second.payments) {
            payment.amount.0 += u64::from(rng.random_ratio(1, 4));
        }
        let batches = [Some(batch), second].into_iter().flatten();
        let sends = batches.map(|batch| self.send(batch, StdRng::from_rng(&mut rng)));
        join_all(sends).await;
    }

    async fn send(&self, batch: Batch, mut rng: StdRng) {
        if rng.random() {
            let sends = batch.payments.iter().map(|&one| self.send_by_library(batch.client, one));
            join_all(sends).await;
        } else {
            self.send_directly(batch, &mut rng).await;
        }
        if rng.random() {
            self.read(&mut rng).await;
        }
    }

    async fn send_by_library(&self, client: ClientId, (seq, payment): (Seq, Payment)) {
        let mut reply = Reply::Unknown;
        while reply == Reply::Unknown {
            let begun_us = self.recorder.now_us();
            let result = tokio::select! {
                result = self.library.submit(client.number, seq, payment.into()) => Some(result),
                () = self.recorder.given_up() => None,
            };
            match &result {
                Some(Ok(decision)) => {
                    self.session.fetch_max(decision.place.height.0, Ordering::SeqCst);
                    reply = Reply::Decided(decision.outcome, decision.place);
                }
                Some(Err(Error::Conflict)) => reply = Reply::Conflict,
                Some(Err(Error::Unknown(_))) | None => {}
                Some(Err(error)) => {
                    self.recorder.add(begun_us, None, Exchange::Failed(error.to_string()))
                }
            }
            self.recorder.add(
                begun_us,
                None,
                Exchange::Submit { number: (client, seq), payment, reply },
            );
            if !matches!(result, Some(Err(Error::Unknown(_)))) {
                return;
            }
        }
    }

    async fn send_directly(&self, Batch { client, mut payments }: Batch, rng: &mut StdRng) {
        while *self.recorder.phase.borrow() != Phase::GivenUp {
            let request =
                |&(seq, payment): &(_, Payment)| Request { seq, operation: payment.into() };
            let requests: Vec<_> = payments.iter().map(request).collect();
            let time_limit = Duration::from_millis(50 << rng.random_range(0..7));
            let (replica, line) = self.any_line(rng);
            let begun_us = self.recorder.now_us();
            let call = timeout(time_limit, line.submit(client.number, &requests)).await;
            let answers = call.ok().and_then(|result| self.excuse(begun_us, replica, result));
            let mut answers = answers.into_iter().flatten();
            payments.retain(|&(seq, payment)| {
                let reply = self.reply(begun_us, replica, answers.next());
                let exchange = Exchange::Submit { number: (client, seq), payment, reply };
                self.recorder.add(begun_us, replica, exchange);
                reply == Reply::Unknown
            });
            if payments.is_empty() {
                return;
            }
            sleep(Duration::from_millis(rng.random_range(0..300))).await;
        }
    }

    fn reply(&self, begun_us: u64, replica: Option<ReplicaId>, answer: Option<Answer>) -> Reply {
        match answer {
            Some(Answer::Final(outcome, place)) => {
                self.token.fetch_max(place.height.0, Ordering::SeqCst);
                Reply::Decided(outcome, place)
            }
            Some(Answer::Conflict) => Reply::Conflict,
            Some(Answer::HistoryMissing | Answer::OverBound) | None => Reply::Unknown,
            Some(
                answer @ (Answer::TooOld
                | Answer::KeyRevoked
                | Answer::Suspended
                | Answer::Retired
                | Answer::Mistimed
                | Answer::NoOffer
                | Answer::Denied(_)),
            ) => {
                self.recorder.add(begun_us, replica, Exchange::Failed(format!("{answer:?}")));
                Reply::Unknown
            }
        }
    }

    /// One read of any kind: two in five with a token, and the rest linearizable.
    async fn read(&self, rng: &mut StdRng) {
        let (with_token, account) = (rng.random_bool(0.4), self.mostly_own_account(rng));
        let read = async {
            if rng.random_ratio(1, 5) {
                self.read_by_library(account, with_token).await;
            } else {
                self.read_directly(account, with_token, rng).await;
            }
        };
        let _ = timeout(READ_TIMEOUT, read).await;
    }

    async fn read_directly(&self, account: AccountId, with_token: bool, rng: &mut StdRng) {
        let (replica, line) = self.any_line(rng);
        let token = with_token.then(|| Height(self.token.load(Ordering::SeqCst)));
        let number = self.earlier_batch(rng).map(|batch| (batch.client, batch.payments[0].0));
        let begun_us = self.recorder.now_us();
        let result = match (rng.random_range(0..8), number) {
            // Nobody signs the genesis, so its header is not asked for.
            (0, _) => self.read_header(line, token.filter(|token| token.0 > 0)).await.map(Some),
            (1..3, Some(number)) => read_status(line, number, token).await.map(Some),
            _ => self.read_balance(line, account, token).await,
        };
        if let Some(Some(exchange)) = self.excuse(begun_us, replica, result) {
            self.recorder.add(begun_us, replica, exchange);
        }
    }

    async fn read_balance(
        &self,
        line: &Direct,
        account: AccountId,
        token: Option<Height>,
    ) -> Result<Option<Exchange>, Status> {
        match line.balance(account, token).await {
            Ok((balance, height)) => {
                self.token.fetch_max(height.0, Ordering::SeqCst);
                let seen = Seen::Balance { reader: self.id, account, balance };
                Ok(Some(Exchange::Read { token, height, seen }))
            }
            Err(status) if owner_of(account) != self.id && is_not_found(&status) => Ok(None),
            Err(status) => Err(status),
        }
    }

    async fn read_header(&self, line: &Direct, token: Option<Height>) -> Result<Exchange, Status> {
        let (header, finality) = line.header(token).await?;
        let proven = finality
            .is_some_and(|proof| proof.header == header && proof.verify(&self.keys).is_ok());
        Ok(Exchange::Read { token, height: header.height, seen: Seen::Header { header, proven } })
    }

    /// A session read must cover all that the library has told, with no token from us.
    async fn read_by_library(&self, account: AccountId, in_session: bool) {
        let token = in_session.then(|| Height(self.session.load(Ordering::SeqCst)));
        let freshness = if in_session { Freshness::Session } else { Freshness::Linearizable };
        let begun_us = self.recorder.now_us();
        let exchange = match self.library.balance(account, freshness).await {
            Ok(read) => {
                self.session.fetch_max(read.height.0, Ordering::SeqCst);
                let seen = Seen::Balance { reader: self.id, account, balance: read.balance };
                Exchange::Read { token, height: read.height, seen }
            }
            Err(Error::NotFound(_)) if owner_of(account) != self.id => return,
            Err(error) => Exchange::Failed(error.to_string()),
        };
        self.recorder.add(begun_us, None, exchange);
    }

    fn any_line(&self, rng: &mut StdRng) -> (Option<ReplicaId>, &Direct) {
        let index = rng.random_range(0..self.lines.len());
        (Some(ReplicaId(index as u8)), &self.lines[index])
    }

    /// Lets broken connections and retryable errors pass, and records any other error.
    fn excuse<T>(
        &self,
        begun_us: u64,
        replica: Option<ReplicaId>,
        result: Result<T, Status>,
    ) -> Option<T> {
        let problem = result.as_ref().err().and_then(Problem::from_status);
        if let Some(problem) = problem.filter(|problem| !problem.code.is_retryable()) {
            self.recorder.add(begun_us, replica, Exchange::Failed(format!("{problem:?}")));
        }
        result.ok()
    }
}

async fn read_status(
    line: &Direct,
    number: Number,
    token: Option<Height>,
) -> Result<Exchange, Status> {
    let (found, height) = line.status(number.0.number, number.1, token).await?;
    let entry = match found
        .as_ref()
        .map(|(request, answer)| (Payment::of(&request.operation), *answer))
    {
        None => None,
        Some((Some(payment), Answer::Final(outcome, place))) => {
            Some(Entry { place, number, payment, outcome })
        }
        Some(_) => return Ok(Exchange::Failed(format!("the status of {number:?} is {found:?}"))),
    };
    Ok(Exchange::Read { token, height, seen: Seen::Status { number, entry } })
}

fn account_of(member: MemberId, rng: &mut StdRng) -> AccountId {
    AccountId(100 + rng.random_range(0..ACCOUNTS_PER_MEMBER) * MEMBERS + member.0 - 1)
}

fn owner_of(account: AccountId) -> MemberId {
    MemberId((account.0 - 100) % MEMBERS + 1)
}

fn is_not_found(status: &Status) -> bool {
    Problem::from_status(status).is_some_and(|problem| problem.code == ProblemCode::NotFound)
}
