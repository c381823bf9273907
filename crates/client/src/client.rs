//! The handle that applications hold.

use std::{
    future::poll_fn,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::task::AtomicWaker;
use kestrel_types::{ClusterId, Height, Identity, MemberKey, ReadToken, ReplicaId, TimelineId};
use tokio::sync::{mpsc, watch};

use crate::{
    Error, Key, Obstacle, Options, Profile, Troubles,
    directory::Directory,
    driver::{Asked, Driver, Routes},
    grace::RecentGrace,
    link::Bearer,
    protocol::{Protocol, Shared},
    signer::Signer,
    tls::Dialer,
    waiters::Waiters,
};

/// One member's connection to a cluster. Clones share it, and it serves any number of the member's
/// client numbers.
///
/// It sends to the nearest serving replica and keeps a spare connection warm. When a replica
/// fails, calls move to the next and are repeated there under the same numbers, until they have an
/// answer or their [deadline](Options::deadline) passes.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Inner>);

pub(crate) struct Inner {
    pub(crate) shared: Arc<Shared>,
    /// Wakes the driver, and tells it by closing that the last handle is gone.
    pub(crate) nudges: mpsc::Sender<()>,
    pub(crate) routes: watch::Receiver<Routes>,
    pub(crate) bearer: Bearer,
    pub(crate) waiters: Waiters,
    pub(crate) grace: RecentGrace,
    pub(crate) directory: Arc<Directory>,
    cluster: ClusterId,
    identity: Identity,
    /// A client of the observers alone, which reads try first.
    pub(crate) observers: Option<Client>,
    pub(crate) started: Instant,
}

/// What a client has met so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The replica that it sends to now.
    pub replica: Option<ReplicaId>,
    /// How many batches and reads were turned away for overload, and sent again.
    pub overloads: u64,
    /// How often it gave up on the replica that it was using.
    pub failovers: u64,
    /// How many messages with batches it has sent.
    pub messages: u64,
    /// The longest that a busy replica has asked it to leave between sends.
    pub send_interval_max: Duration,
    /// The longest time from losing its last usable replica to having one again, or until now.
    pub unconnected_max: Duration,
}

impl Shared {
    /// For a client that signs with `key`, and begins in the profile's timeline.
    pub(crate) fn of_member(profile: &Profile, key: &Key, options: Options) -> Self {
        let mut shared = Self::new(options.bounded(), Arc::default());
        shared.signer = Signer::new(key, profile.cluster, options.signature_lifetime);
        let timeline = profile.timeline.clone().unwrap_or_default();
        for term in timeline.branch_points.iter().map(|it| it.term).chain([timeline.first_term]) {
            shared.token.enter(TimelineId::of(profile.cluster, term), Height(0), &shared.coverage);
        }
        shared
    }
}

impl Client {
    /// Starts to connect, and returns at once: calls wait for the first replica that serves.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn new(profile: &Profile, key: MemberKey, options: Options) -> Result<Self, Error> {
        Self::with_key(profile, &key.into(), None, options)
    }

    /// Likewise, for a cluster that requires members' client certificates. `certificate` is the PEM
    /// text that the operator issued: the certificate, and its private key.
    pub fn with_certificate(
        profile: &Profile,
        key: MemberKey,
        certificate: &str,
        options: Options,
    ) -> Result<Self, Error> {
        Self::with_key(profile, &key.into(), Some(certificate), options)
    }

    /// Likewise, for a key that may be kept elsewhere, as in an HSM.
    pub fn with_key(
        profile: &Profile,
        key: &Key,
        certificate: Option<&str>,
        options: Options,
    ) -> Result<Self, Error> {
        let directory =
            Directory::new(profile, Dialer::new(profile, Some(&key.bearer), certificate)?)?;
        let shared = Shared::of_member(profile, key, options);
        Ok(Self::start(
            shared,
            Bearer::new(&key.bearer),
            key.bearer.identity,
            directory,
            Asked::Voters,
        ))
    }

    /// A client that asks only `replica`, over a connection of its own, to compare replicas. It
    /// shares this one's read token.
    pub fn pinned(&self, replica: ReplicaId) -> Self {
        let Inner { shared, bearer, identity, directory, .. } = &*self.0;
        let mut own = Shared::new(shared.options, shared.token.clone());
        own.signer = shared.signer.clone();
        own.coverage = shared.coverage.clone();
        Self::start(own, bearer.clone(), *identity, directory.clone(), Asked::Only(replica))
    }

    fn start(
        mut shared: Shared,
        bearer: Bearer,
        identity: Identity,
        directory: Arc<Directory>,
        asked: Asked,
    ) -> Self {
        let known = directory.known();
        let has_observers = asked == Asked::Voters
            && shared.options.prefer_observers
            && !known.profile.observers.ids().is_empty();
        let observers = has_observers.then(|| {
            let mut own = Shared::new(shared.options, shared.token.clone());
            own.coverage = shared.coverage.clone();
            Self::start(own, bearer.clone(), identity, directory.clone(), Asked::Observers)
        });
        let (nudges, nudged) = mpsc::channel(1);
        // This wakes the driver even when it is finishing the requests of handles that are gone.
        let waker = Arc::new(AtomicWaker::new());
        let woken = waker.clone();
        shared.signer.wake = Some(Arc::new(move || woken.wake()));
        let shared = Arc::new(shared);
        let protocol = Protocol::new(Instant::now(), shared.clone(), &[], rand::random());
        let (publisher, routes) = watch::channel(Routes::default());
        let driver = Driver::new(protocol, bearer.clone(), (directory.clone(), asked), publisher);
        let mut run = Box::pin(driver.run(nudged));
        tokio::spawn(poll_fn(move |context| {
            waker.register(context.waker());
            run.as_mut().poll(context)
        }));
        Self(Arc::new(Inner {
            shared,
            nudges,
            routes,
            bearer,
            waiters: Waiters::new(),
            grace: RecentGrace::default(),
            directory,
            cluster: known.keys.cluster,
            identity,
            observers,
            started: Instant::now(),
        }))
    }

    /// Waits until every replica that could be the best has been measured and the best chosen, which takes
    /// two or three seconds. Calls work without it.
    pub async fn ready(&self) -> Result<(), Error> {
        let (begun, mut routes) = (Instant::now(), self.0.routes.clone());
        let known = routes.wait_for(|Routes { view, .. }| view.settled || view.denial().is_some());
        drop(tokio::time::timeout(self.0.shared.options.deadline, known).await);
        let view = routes.borrow().view.clone();
        match view.denial() {
            Some(error) => Err(error),
            None if view.usable.is_empty() => {
                Err(view.unknown(begun.elapsed(), Obstacle::NoReplica))
            }
            None => Ok(()),
        }
    }

    /// The cluster that it speaks to.
    pub fn cluster(&self) -> ClusterId {
        self.0.cluster
    }

    /// The member and key that the client acts with.
    pub fn identity(&self) -> Identity {
        self.0.identity
    }

    /// Whether its key is a signing key, with which it signs every batch.
    pub fn signs(&self) -> bool {
        self.0.shared.signer.has_key()
    }

    /// The highest block that this client has been told of. Another process that reads
    /// [at least](crate::Freshness::AtLeast) this far sees all that this one has seen.
    pub fn token(&self) -> Height {
        Height(self.0.shared.token.get())
    }

    /// Like [`token`](Self::token), but it also names a block's header. Save it, and a later read that
    /// [includes](crate::Freshness::Includes) it shows that the ledger has lost nothing that this client saw.
    pub fn checked_token(&self) -> ReadToken {
        self.0.shared.token.checked()
    }

    /// Returns, once, a token of this client's own that was past retention when a session read presented it, as after a
    /// long idle time. That read went on, but nothing shows that the ledger still has all that the client saw. So
    /// compare the balances with your own records.
    pub fn take_unchecked_token(&self) -> Option<ReadToken> {
        self.0.shared.token.take_unchecked()
    }

    /// The latest timeline that the profile or a serving replica has named. Each recovery or restore
    /// begins a new one. Before the client is [ready](Self::ready), only the profile has been heard.
    pub fn timeline(&self) -> TimelineId {
        self.0.shared.token.timeline()
    }

    /// What the client has met so far.
    pub fn stats(&self) -> Stats {
        let replica = self.0.routes.borrow().view.usable.first().copied();
        Stats { replica, ..self.0.shared.stats() }
    }

    /// What is wrong with each replica that the client cannot use just now.
    pub fn troubles(&self) -> Troubles {
        self.0.routes.borrow().view.troubles.clone()
    }

    pub(crate) fn nudge(&self) {
        // If the channel is full, a nudge is already on its way.
        let _ = self.0.nudges.try_send(());
    }
}
