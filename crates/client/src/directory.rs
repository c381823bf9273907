//! Who the replicas are now. A client begins with its profile, and follows the handovers from there.

use std::{sync::Arc, time::Duration};

use kestrel_api::{handover, pb};
use kestrel_types::{ClusterKeys, Epoch, Handover, ReplicaMap, Verifier};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};
use tonic::{Status, transport::Channel};

use crate::{
    Client, Error, Profile,
    tls::{Dialer, Endpoint, ledger},
};

/// How long a replica that may be failing is asked for handovers.
const ASKING_MAX: Duration = Duration::from_secs(2);

/// Shared by a client and those that it has made.
pub(crate) struct Directory {
    dialer: Dialer,
    known: watch::Sender<Arc<Known>>,
    /// Held while handovers are added, so that the file never goes back.
    learning: tokio::sync::Mutex<()>,
}

pub(crate) struct Known {
    pub(crate) profile: Profile,
    pub(crate) keys: Arc<ClusterKeys>,
    /// The voters and the observers.
    pub(crate) endpoints: ReplicaMap<Endpoint>,
}

impl Known {
    fn new(profile: Profile, dialer: &Dialer) -> Self {
        // One bad address in a roster must not keep the client from the other replicas.
        let replicas = profile.all_replicas();
        let endpoints =
            replicas.iter().filter_map(|(id, it)| Some((id, dialer.endpoint(id, it).ok()?)));
        Self { keys: Arc::new(profile.keys()), endpoints: endpoints.collect(), profile }
    }
}

impl Directory {
    pub(crate) fn new(profile: &Profile, dialer: Dialer) -> Result<Arc<Self>, Error> {
        profile.all_replicas().iter().try_for_each(|(id, it)| dialer.endpoint(id, it).map(drop))?;
        let known = watch::Sender::new(Arc::new(Known::new(profile.clone(), &dialer)));
        Ok(Arc::new(Self { dialer, known, learning: Default::default() }))
    }

    pub(crate) fn known(&self) -> Arc<Known> {
        self.known.borrow().clone()
    }

    pub(crate) fn watch(&self) -> watch::Receiver<Arc<Known>> {
        self.known.subscribe()
    }

    /// Learns what it can from one replica, which need not be trusted and is shown no key.
    pub(crate) async fn ask(self: Arc<Self>, channel: impl Future<Output = Option<Channel>>) {
        let ask = async {
            let mut replica = ledger(channel.await?);
            loop {
                let epoch = Some(self.known().keys.epoch().0);
                let page = replica.get_handovers(pb::GetHandoversRequest { epoch }).await.ok()?;
                if !self.learn(page.into_inner()).await.ok()? {
                    return Some(());
                }
            }
        };
        _ = timeout(ASKING_MAX, ask).await;
    }

    /// Verifies and keeps a page of handovers. Returns whether there are more.
    async fn learn(&self, page: pb::GetHandoversResponse) -> Result<bool, Error> {
        let (_alone, known) = (self.learning.lock().await, self.known());
        let (mut keys, is_empty) = (ClusterKeys::clone(&known.keys), page.handovers.is_empty());
        for handover in page.handovers {
            keys.extend(Handover::try_from(handover)?).map_err(kestrel_types::Invalid::from)?;
        }
        if keys.epoch() > known.keys.epoch() {
            let handovers = keys.handovers().to_vec();
            let profile = Profile { handovers: handovers.clone(), ..known.profile.clone() };
            if let Some(path) = profile.handovers_file.clone() {
                // The profile's directory may be read-only. The next run then learns them again.
                drop(spawn_blocking(move || handover::save(&path, &handovers)).await);
            }
            self.known.send_replace(Arc::new(Known::new(profile, &self.dialer)));
        }
        Ok(!is_empty && keys.epoch().0 < page.epoch)
    }
}

impl Client {
    /// The profile, with every change of the voters that the client has learned of since it began.
    pub fn profile(&self) -> Profile {
        self.0.directory.known().profile.clone()
    }

    /// The keys of every epoch up to this one at least. It fetches any handovers that the client lacks.
    pub async fn keys_through(&self, epoch: Epoch) -> Result<Arc<ClusterKeys>, Error> {
        let fetch = |to, request| async move {
            let page = ledger(to).get_handovers(request).await?;
            let is_known = page.get_ref().epoch >= epoch.0 && !page.get_ref().handovers.is_empty();
            is_known.then_some(page).ok_or_else(|| Status::unavailable("it knows no such epoch"))
        };
        loop {
            let keys = self.0.directory.known().keys.clone();
            if keys.epoch() >= epoch {
                return Ok(keys);
            }
            let page =
                self.call(pb::GetHandoversRequest { epoch: Some(keys.epoch().0) }, fetch).await?;
            self.0.directory.learn(page).await?;
        }
    }
}
