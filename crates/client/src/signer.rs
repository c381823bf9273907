//! Signs each attempt to send a batch, if the client's key is a signing key.
//!
//! A key in memory signs at once. One that [may block](Sign::may_block), as in an HSM, signs on a thread of its own, so
//! reads, feeds and failover go on meanwhile. The requests that gather while it signs share the next signature.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU32, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use kestrel_api::pb;
use kestrel_types::{
    BatchSignature, ClusterId, Expiry, MemberKey, Operation, Order, PublicKey, Request, Signature,
    SignedMessage, SigningKey, TimelineId, Timestamp,
};
use tokio::{sync::Notify, time::timeout_at};

use crate::{Client, Error, Obstacle};

/// A key that has failed is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A payment that has waited so long for its first signature would leave with too little of its 45 s.
const REDATED_AFTER_S: u32 = 20;

/// Makes the Ed25519 signatures of one key, wherever that is kept.
pub trait Sign: Send + Sync {
    /// The key's public half.
    fn public_key(&self) -> PublicKey;

    /// Signs with plain Ed25519.
    fn sign(&self, message: &SignedMessage) -> Result<Signature, SignError>;

    /// Whether [`sign`](Self::sign) may take longer than arithmetic does.
    fn may_block(&self) -> bool {
        true
    }
}

/// Why a key has not signed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignError {
    /// It may sign later, as when its token is absent. The client keeps trying until the call's deadline.
    #[error("{0}")]
    Passing(Arc<str>),
    /// Somebody must act first, as after a wrong PIN. The call fails at once.
    #[error("{0}")]
    Lasting(Arc<str>),
}

/// A member's key, whose private half need not be in this process.
#[derive(Clone)]
pub struct Key {
    /// What a gateway is shown.
    pub bearer: MemberKey,
    /// `None` if it is only a bearer key.
    pub signer: Option<Arc<dyn Sign>>,
}

impl Key {
    /// The key that was registered with the hash of `bearer`, and with the public half of `signer`.
    pub fn new(bearer: MemberKey, signer: Arc<dyn Sign>) -> Self {
        Self { bearer, signer: Some(signer) }
    }
}

impl From<MemberKey> for Key {
    fn from(key: MemberKey) -> Self {
        let in_memory = |private: &Arc<SigningKey>| {
            let (private, accelerated) = (private.clone(), accelerated(private));
            Some(Arc::new(InMemory { public_key: key.public_key()?, private, accelerated }) as _)
        };
        Self { signer: key.signer.as_ref().and_then(in_memory), bearer: key }
    }
}

type Accelerated = Box<dyn Fn(&SignedMessage) -> Signature + Send + Sync>;

struct InMemory {
    public_key: PublicKey,
    private: Arc<SigningKey>,
    accelerated: Option<Accelerated>,
}

impl Sign for InMemory {
    fn public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign(&self, message: &SignedMessage) -> Result<Signature, SignError> {
        let plain = || ed25519_dalek::Signer::sign(&*self.private, message);
        Ok(self.accelerated.as_ref().map_or_else(plain, |sign| sign(message)))
    }

    fn may_block(&self) -> bool {
        false
    }
}

/// Called once a signature that was waited for is there.
pub(crate) type Wake = Arc<dyn Fn() + Send + Sync>;

/// A key with all else that its signatures bind. The default signs nothing, and reads no clock.
#[derive(Clone, Default)]
pub(crate) struct Signer {
    key: Option<Arc<Bound>>,
    /// The newest date that the ledger has proved, or zero.
    ledger_date_s: Arc<AtomicU32>,
    pub(crate) wake: Option<Wake>,
}

struct Bound {
    bearer: MemberKey,
    sign: Arc<dyn Sign>,
    cluster: ClusterId,
    lifetime: Duration,
    /// To its thread, if it may block. Each batch and each call has at most one job that is still wanted.
    jobs: Option<mpsc::Sender<Weak<Job>>>,
}

/// A signature that the key's thread has been asked for. It is not made once this is dropped.
pub(crate) struct Job {
    message: SignedMessage,
    expires: Expiry,
    result: OnceLock<Result<Signature, SignError>>,
    wake: Option<Wake>,
}

/// How an attempt to sign stands.
pub(crate) enum Signing {
    /// There is no signature if the key is a bearer key.
    Done(Option<pb::BatchSignature>),
    /// Ask again once woken. The obstacle is given when it changes.
    Waiting(Option<Obstacle>),
    Failed(Error),
}

impl Signer {
    pub(crate) fn new(key: &Key, cluster: ClusterId, lifetime: Duration) -> Self {
        let bind = |sign: Arc<dyn Sign>| {
            let jobs = sign.may_block().then(|| start_thread(sign.clone()));
            Arc::new(Bound { bearer: key.bearer.clone(), sign, cluster, lifetime, jobs })
        };
        Self { key: key.signer.clone().map(bind), ..Self::default() }
    }

    pub(crate) fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Dates the payments with an id that have no date yet. Every retry keeps that date, so no gateway can
    /// have one call paid twice.
    pub(crate) fn date(&self, requests: &mut [Request]) {
        if !self.has_key() {
            return;
        }
        let now_s = clock_s().max(self.ledger_date_s.load(Ordering::Relaxed));
        for request in requests {
            if let Operation::Identified(payment) = &mut request.operation
                && payment.created_s == 0
            {
                payment.created_s = now_s;
            }
        }
    }

    /// Likewise while the key may keep the requests waiting. `unsent` lists those that were dated here and have never
    /// left, which are dated again before the ledger would find them too old.
    pub(crate) fn date_unsent(&self, requests: &mut [Request], unsent: &mut Vec<usize>) {
        if self.key.as_ref().is_some_and(|it| it.jobs.is_some()) {
            let outdated_s = clock_s().saturating_sub(REDATED_AFTER_S);
            for (at, request) in requests.iter_mut().enumerate() {
                let Operation::Identified(payment) = &mut request.operation else { continue };
                if payment.created_s == 0 {
                    unsent.push(at);
                } else if payment.created_s < outdated_s && unsent.contains(&at) {
                    payment.created_s = 0;
                }
            }
        }
        self.date(requests);
    }

    /// Dates no later payment before this certified `date`, and says whether it is ahead of this machine's clock.
    pub(crate) fn learn_date(&self, date: Timestamp) -> bool {
        let date_s = (date.0 / 1_000_000) as u32;
        self.ledger_date_s.store(date_s, Ordering::Relaxed);
        date_s > clock_s()
    }

    /// Signs a batch, or begins to. `job` is what the last call for that batch left there.
    ///
    /// The expiry goes by this machine's clock. If it went by a gateway's word, that gateway could get a
    /// signature to keep for years.
    pub(crate) fn sign(
        &self,
        job: &mut Option<Arc<Job>>,
        timeline: TimelineId,
        client: u64,
        requests: &[Request],
    ) -> Signing {
        let Some(key) = &self.key else { return Signing::Done(None) };
        if job.as_ref().is_some_and(|it| it.result.get().is_none()) {
            return Signing::Waiting(None);
        }
        let after =
            |time| Expiry(UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(time).as_secs());
        let message = |expires| {
            key.bearer.message(Order { cluster: key.cluster, timeline, expires, client, requests })
        };
        let done =
            |expires, signature| Signing::Done(Some(BatchSignature { expires, signature }.into()));
        let failed =
            |why| Signing::Failed(Error::Forbidden(format!("the key cannot sign: {why}").into()));
        let expires = after(key.lifetime);
        let Some(jobs) = &key.jobs else {
            return key.sign.sign(&message(expires)).map_or_else(failed, |it| done(expires, it));
        };
        let mut why = Arc::from("it has not answered");
        if let Some(old) = job.take() {
            match old.result.get().cloned().expect("it was just seen") {
                // The batch may have changed since, or have waited long for a replica.
                Ok(signature)
                    if old.expires >= after(key.lifetime / 2)
                        && old.message == message(old.expires) =>
                {
                    return done(old.expires, signature);
                }
                Ok(_) => {}
                Err(SignError::Passing(reason)) => why = reason,
                Err(lasting) => return failed(lasting),
            }
        }
        let new = Job {
            message: message(expires),
            expires,
            result: OnceLock::new(),
            wake: self.wake.clone(),
        };
        match jobs.send(Arc::downgrade(job.insert(Arc::new(new)))) {
            Ok(()) => Signing::Waiting(Some(Obstacle::Unsigned(why))),
            Err(_) => failed(SignError::Lasting("its thread has panicked".into())),
        }
    }
}

/// The thread ends with the last sender.
fn start_thread(key: Arc<dyn Sign>) -> mpsc::Sender<Weak<Job>> {
    let (sender, jobs) = mpsc::channel::<Weak<Job>>();
    let work = move || {
        for job in jobs.iter().filter_map(|it| it.upgrade()) {
            let result = key.sign(&job.message);
            if matches!(result, Err(SignError::Passing(_))) {
                thread::sleep(RETRY_AFTER);
            }
            _ = job.result.set(result);
            job.wake.iter().for_each(|wake| wake());
        }
    };
    thread::Builder::new().name("signer".into()).spawn(work).expect("a thread can be started");
    sender
}

impl Client {
    /// Whether the key can sign now. One in a token is tried until the deadline.
    pub async fn check_key(&self) -> Result<(), Error> {
        // No gateway takes an empty batch.
        self.sign(self.timeline(), 0, &[]).await.map(drop)
    }

    /// The signature of a batch that does not go through the outbox.
    pub(crate) async fn sign(
        &self,
        timeline: TimelineId,
        client: u64,
        requests: &[Request],
    ) -> Result<Option<pb::BatchSignature>, Error> {
        let (shared, woken, begun) = (&self.0.shared, Arc::new(Notify::new()), Instant::now());
        let waker = woken.clone();
        let signer =
            Signer { wake: Some(Arc::new(move || waker.notify_one())), ..shared.signer.clone() };
        let (mut job, mut obstacle) = (None, Obstacle::NoReplica);
        loop {
            match signer.sign(&mut job, timeline, client, requests) {
                Signing::Done(signature) => return Ok(signature),
                Signing::Failed(error) => return Err(error),
                Signing::Waiting(newer) => obstacle = newer.unwrap_or(obstacle),
            }
            if timeout_at((begun + shared.options.deadline).into(), woken.notified()).await.is_err()
            {
                return Err(self.0.routes.borrow().view.unknown(begun.elapsed(), obstacle));
            }
        }
    }
}

fn clock_s() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32
}

/// Graviola makes the same signatures in a third of the time. It panics on a processor without these features.
#[cfg(target_arch = "x86_64")]
fn accelerated(key: &SigningKey) -> Option<Accelerated> {
    use std::arch::is_x86_feature_detected as has;
    let is_supported = has!("adx")
        && has!("aes")
        && has!("avx2")
        && has!("bmi1")
        && has!("bmi2")
        && has!("pclmulqdq");
    let seed = is_supported.then(|| key.as_bytes())?;
    let key = graviola::signing::eddsa::Ed25519SigningKey::from_bytes(seed).ok()?;
    Some(Box::new(move |message| Signature::from_bytes(&key.sign(message))))
}

#[cfg(not(target_arch = "x86_64"))]
fn accelerated(_: &SigningKey) -> Option<Accelerated> {
    None
}

#[cfg(test)]
mod tests {
    use kestrel_types::Identity;

    use super::*;

    #[test]
    fn every_processor_makes_the_signatures_that_the_key_itself_does() {
        for seed in 0..=255 {
            let key = MemberKey::signing(Identity::FIRST_ARCHIVER, [seed; 32]);
            let (cluster, timeline, expires) =
                (ClusterId::default(), TimelineId::FIRST, Expiry(!0));
            let expected = key.sign(Order { cluster, timeline, expires, client: 1, requests: &[] });
            let signed =
                Signer::new(&key.into(), cluster, Duration::MAX).sign(&mut None, timeline, 1, &[]);
            assert!(matches!(signed, Signing::Done(it) if it == Some(expected.unwrap().into())));
        }
    }
}
