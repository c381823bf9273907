//! The handle that applications hold.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use kestrel_types::{
    ClusterId, ClusterKeys, Height, Identity, MemberKey, REPLICAS_MAX, ReadToken, ReplicaId,
    TimelineId,
};
use tokio::sync::{mpsc, watch};

use crate::{
    Error, Obstacle, Options, Profile, Troubles,
    driver::{Driver, Routes},
    link::Bearer,
    protocol::{Protocol, Shared},
    signer::Signer,
    tls::Endpoint,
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
    pub(crate) keys: ClusterKeys,
    identity: Identity,
    /// The replicas that it asks itself.
    pub(crate) endpoints: Vec<Endpoint>,
    /// Those of the whole profile.
    all_endpoints: Vec<Endpoint>,
    /// A client of the observers alone, which reads try first.
    pub(crate) observers: Option<Client>,
    pub(crate) started: Instant,
}

/// Which of the profile's replicas a client asks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    Voters,
    Observers,
    Only(ReplicaId),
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
    /// The longest that a busy replica has asked it to leave between sends.
    pub send_interval_max: Duration,
}

impl Client {
    /// Starts to connect, and returns at once: calls wait for the first replica that serves.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn new(profile: &Profile, key: MemberKey, options: Options) -> Result<Self, Error> {
        Ok(Self::connect(profile, &key, Endpoint::all(profile, Some(&key), None)?, options))
    }

    /// Likewise, for a cluster that requires members' client certificates. `certificate` is the PEM
    /// text that the operator issued: the certificate, and its private key.
    pub fn with_certificate(
        profile: &Profile,
        key: MemberKey,
        certificate: &str,
        options: Options,
    ) -> Result<Self, Error> {
        Ok(Self::connect(
            profile,
            &key,
            Endpoint::all(profile, Some(&key), Some(certificate))?,
            options,
        ))
    }

    fn connect(
        profile: &Profile,
        key: &MemberKey,
        endpoints: Vec<Endpoint>,
        options: Options,
    ) -> Self {
        let mut shared = Shared::new(options.bounded(), Arc::default());
        shared.signer = Signer::new(key, profile.cluster, options.signature_lifetime);
        let timeline = profile.timeline.clone().unwrap_or_default();
        for term in timeline.branch_points.iter().map(|it| it.term).chain([timeline.first_term]) {
            shared.token.enter(TimelineId::of(profile.cluster, term));
        }
        Self::start(
            shared,
            Bearer::new(key),
            profile.keys(),
            key.identity,
            endpoints,
            Asked::Voters,
        )
    }

    /// A client that asks only `replica`, over a connection of its own, to compare replicas. It
    /// shares this one's read token.
    pub fn pinned(&self, replica: ReplicaId) -> Self {
        let Inner { shared, bearer, keys, identity, all_endpoints: endpoints, .. } = &*self.0;
        let mut own = Shared::new(shared.options, shared.token.clone());
        own.signer = shared.signer.clone();
        own.coverage = shared.coverage.clone();
        Self::start(
            own,
            bearer.clone(),
            keys.clone(),
            *identity,
            endpoints.clone(),
            Asked::Only(replica),
        )
    }

    fn start(
        shared: Shared,
        bearer: Bearer,
        keys: ClusterKeys,
        identity: Identity,
        all_endpoints: Vec<Endpoint>,
        asked: Asked,
    ) -> Self {
        let is_observer = |endpoint: &Endpoint| !keys.roster().voters().contains(endpoint.id);
        let has_observers = asked == Asked::Voters
            && shared.options.prefer_observers
            && all_endpoints.iter().any(is_observer);
        let observers = has_observers.then(|| {
            let mut own = Shared::new(shared.options, shared.token.clone());
            own.coverage = shared.coverage.clone();
            Self::start(
                own,
                bearer.clone(),
                keys.clone(),
                identity,
                all_endpoints.clone(),
                Asked::Observers,
            )
        });
        let mut endpoints = all_endpoints.clone();
        endpoints.retain(|endpoint| match asked {
            Asked::Voters => !is_observer(endpoint),
            Asked::Observers => is_observer(endpoint),
            // A voter keeps its place, by which the others speak of it.
            Asked::Only(id) => {
                endpoint.id == id || !is_observer(endpoint) && id.index() < REPLICAS_MAX
            }
        });
        // A route compares only so many, so each client takes its own sample of them.
        while endpoints.len() > REPLICAS_MAX {
            endpoints.remove(rand::random_range(..endpoints.len()));
        }
        let shared = Arc::new(shared);
        let is_allowed =
            |endpoint: &Endpoint| !matches!(asked, Asked::Only(id) if id != endpoint.id);
        let allowed = Vec::from_iter(endpoints.iter().map(is_allowed));
        let protocol = Protocol::new(Instant::now(), shared.clone(), &allowed, rand::random());
        let (nudges, nudged) = mpsc::channel(1);
        let (publisher, routes) = watch::channel(Routes::default());
        tokio::spawn(
            Driver::new(protocol, bearer.clone(), endpoints.clone(), publisher).run(nudged),
        );
        Self(Arc::new(Inner {
            shared,
            nudges,
            routes,
            bearer,
            waiters: Waiters::new(),
            keys,
            identity,
            endpoints,
            all_endpoints,
            observers,
            started: Instant::now(),
        }))
    }

    /// Waits until every replica that is up has been measured and the nearest chosen, which takes
    /// about two seconds. Calls work without it.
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
        self.0.keys.cluster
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

    /// The latest timeline that the profile or a serving replica has named. Each recovery or restore
    /// begins a new one. Before the client is [ready](Self::ready), only the profile has been heard.
    pub fn timeline(&self) -> TimelineId {
        self.0.shared.token.timeline()
    }

    /// What the client has met so far.
    pub fn stats(&self) -> Stats {
        Stats {
            replica: self
                .0
                .routes
                .borrow()
                .view
                .usable
                .first()
                .map(|place| self.0.endpoints[place.index()].id),
            overloads: self.0.shared.overloads.load(Ordering::Relaxed),
            failovers: self.0.shared.failovers(),
            send_interval_max: Duration::from_micros(
                self.0.shared.send_interval_us_max.load(Ordering::Relaxed),
            ),
        }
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
