//! Who is on a connection, and which of its calls are let in.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use axum::http::request::Parts;
use futures_util::future::poll_fn;
use kestrel_api::{Problem, ProblemCode};
use kestrel_net::{
    budget::{Lease, Meter},
    lanes::Seat,
    listener::{KnownAddresses, Proof, Revocation},
    tls::{self, Tls},
    usage::Resource,
};
use kestrel_types::{ClusterId, Identity, MemberKey};
use parking_lot::Mutex;
use rustls::{ServerConnection, pki_types::CertificateDer};
use tokio::{sync::Notify, task::JoinSet, time::sleep};

use super::{head, socket::ReadQuota};
use crate::service::{Service, bearer};

/// What a call takes besides its headers, a large message and its response.
pub(super) const CALL_BYTES: usize = 16 << 10;
/// What a call that has ended takes until the last of its frames has been written: its stream, its
/// response's head and its trailers.
pub(super) const ENDED_CALL_BYTES: usize = (1 << 10) + 2 * head::BYTES_MAX;
/// What a connection reads between two yields: up to some hundreds of frames, or a hundred.
const MEMBER_QUANTUM_BYTES: usize = 4 << 10;
const STRANGER_QUANTUM_BYTES: usize = 1 << 10;
/// Several times what a first call and its response take.
const NEWCOMER_BYTES_MAX: usize = 2 << 10;
/// Traffic is recorded in lumps of this size, and when the connection ends.
const RECORDED_BYTES_MIN: usize = 64 << 10;
/// A connection outlives a key that it has shown by this long, so that its calls can say why they fail.
const REVOKED_LIFE_MAX: Duration = Duration::from_secs(5);
/// A certificate ends by the wall clock, which may jump, and so is looked at this often.
const CLOCK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    service: Arc<Service>,
    tls: Arc<Tls>,
    cluster: ClusterId,
    pub(super) meter: Arc<Meter>,
    /// Where it runs once it is a member's.
    pub(super) seat: Seat,
    pub(super) read_quota: Arc<ReadQuota>,
    /// Rung once, when a member becomes the payer.
    pub(super) identified: Notify,
    /// Its address joins these before the member is first answered, so that its next connection finds it there.
    known: KnownAddresses,
    has_joined: OnceLock<()>,
    /// The caller's, if the port requires one.
    certificate: OnceLock<CertificateDer<'static>>,
    /// Each good key that it has shown, with the task that awaits that key's revocation.
    keys: Mutex<HashMap<Identity, JoinSet<()>>>,
    /// For the calls that have ended since the socket last took all that there was to write.
    unwritten: Mutex<Vec<Lease>>,
    /// Counts the chunks of responses that have not been written: each holds a clone.
    pub(super) chunks: Arc<()>,
}

impl Connection {
    pub(super) fn new(
        service: Arc<Service>,
        tls: Arc<Tls>,
        cluster: ClusterId,
        meter: Arc<Meter>,
        known: KnownAddresses,
        seat: Seat,
    ) -> Self {
        let read_quota = Arc::new(ReadQuota::new(service.lag().clone()));
        let (identified, has_joined, certificate, keys, unwritten, chunks) = Default::default();
        Self {
            service,
            tls,
            cluster,
            meter,
            seat,
            read_quota,
            identified,
            known,
            has_joined,
            certificate,
            keys,
            unwritten,
            chunks,
        }
    }

    pub(super) fn keep_certificate(&self, tls: &ServerConnection) {
        if let Some([certificate, ..]) = tls.peer_certificates() {
            self.certificate.get_or_init(|| certificate.clone().into_owned());
        }
    }

    /// Ends, with the reason, once a member's connection would no longer be let in: its certificate has
    /// ended, or it was asked for none and they have come to be required.
    pub(super) async fn until_uncertified(&self) -> &'static str {
        let Some(certificate) = self.certificate.get() else {
            self.tls.members.until_required().await;
            return "no_certificate";
        };
        let member = self.meter.member().expect("it has shown a good key").id;
        let expiry = self.tls.members.note(member, certificate);
        while let Ok(left) = expiry.duration_since(SystemTime::now()) {
            sleep(left.min(CLOCK_INTERVAL)).await;
        }
        "certificate_ended"
    }

    /// Runs a future of the HTTP library's, which reads and writes the socket.
    ///
    /// The socket's quantum is renewed only when the library has nothing to hand over. So it never
    /// holds more than one quantum's calls that have not been [admitted](Self::admit).
    pub(super) async fn drive<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            let polled = future.as_mut().poll(context);
            if polled.is_pending() {
                self.end_quantum();
            }
            polled
        })
        .await
    }

    /// Renews the socket's quantum. The HTTP library must have nothing to hand over.
    pub(super) fn end_quantum(&self) {
        let is_members = self.meter.member().is_some();
        let quantum = if is_members { MEMBER_QUANTUM_BYTES } else { STRANGER_QUANTUM_BYTES };
        self.read_quota.quantum_left.store(quantum, Relaxed);
        if !self.read_quota.is_blocked.load(Relaxed) {
            self.unwritten.lock().clear();
        }
        let bytes = self.read_quota.bytes.load(Relaxed);
        if !is_members && bytes > NEWCOMER_BYTES_MAX {
            self.meter.linger();
        }
        if bytes >= RECORDED_BYTES_MIN {
            self.record_bytes();
        }
    }

    pub(super) fn record_bytes(&self) {
        let bytes = self.read_quota.bytes.swap(0, Relaxed);
        self.service.usage().charge(self.meter.party(), Resource::Bytes, bytes as u64);
    }

    /// Decides on a call from its headers, and leases its memory.
    ///
    /// A stranger's key is checked here, and nothing more is read meanwhile. So however many calls
    /// it sends with a made-up key, they come one at a time, and cost nothing while they wait.
    pub(super) async fn admit(&self, head: &Parts) -> Result<Lease, Problem> {
        let identified = match bearer(&head.headers) {
            Ok(key) => self.identify(key, needs_key(head.uri.path())).await,
            Err(_) => Ok(()),
        };
        self.service.usage().charge(self.meter.party(), Resource::Calls, 1);
        identified?;
        let bytes = CALL_BYTES + head::bytes(&head.headers);
        // Strangers must not be able to keep a member from the ping that it may begin with.
        let is_strangers_only_call =
            self.meter.member().is_none() && self.meter.held_bytes() < CALL_BYTES;
        if is_strangers_only_call || self.meter.has_room(bytes) {
            return Ok(self.meter.lease(bytes));
        }
        Err(self.meter.out_of_memory())
    }

    /// Makes the key's member the payer, if the key is good and there is none yet.
    async fn identify(&self, key: MemberKey, is_needed: bool) -> Result<(), Problem> {
        let (member, payer) = (key.identity.member, self.meter.member().map(|budget| budget.id));
        // Its handshake came before a peer's report that they are required.
        if self.certificate.get().is_none() && self.tls.members.are_required() {
            self.meter.handle.evict("no_certificate");
            let detail = "members' certificates are now required: connect again";
            return Err(Problem::new(ProblemCode::Stalled, detail));
        }
        if payer != Some(member)
            && let Some(certificate) = self.certificate.get()
            && !tls::names_member(certificate, self.cluster, member)
        {
            self.meter.refused("wrong_certificate");
            let detail = format!("the client certificate is not that of member {member}");
            return if is_needed {
                Err(Problem::new(ProblemCode::Unauthenticated, detail))
            } else {
                Ok(())
            };
        }
        if payer.is_some() {
            // Each handler checks the key for itself. Here it is only watched.
            let is_new = !self.keys.lock().contains_key(&key.identity);
            if is_new && let Ok(revocation) = self.service.screen_locally(&key).await {
                self.close_after(key.identity, revocation);
            }
            return Ok(());
        }
        let checked = match is_needed {
            true => self.service.screen(&key).await,
            false => self.service.screen_locally(&key).await,
        };
        match checked {
            Ok(revocation) => {
                self.meter.assign_to(key.identity);
                self.service.usage().charge(self.meter.party(), Resource::Connections, 1);
                self.close_after(key.identity, revocation.clone());
                let (party, revocation) = (self.meter.party(), Some(revocation));
                let proof = Proof { party, revocation };
                self.has_joined.get_or_init(|| self.known.add(self.meter.handle.address, proof));
                self.identified.notify_one();
                Ok(())
            }
            Err(problem) => {
                let is_bad = problem.code == ProblemCode::Unauthenticated;
                self.meter.refused(if is_bad { "bad_key" } else { "unchecked_key" });
                if is_needed { Err(problem) } else { Ok(()) }
            }
        }
    }

    /// Charges for the last frames of a call, which a caller can leave unread.
    pub(super) fn call_ended(&self) {
        let lease = self.meter.lease(ENDED_CALL_BYTES);
        self.unwritten.lock().push(lease);
    }

    /// Whoever pays for the connection, its calls can hold the quotas of any key that it has shown.
    fn close_after(&self, identity: Identity, mut revocation: Revocation) {
        let handle = self.meter.handle.clone();
        // Dropping the set ends the task.
        self.keys.lock().entry(identity).or_default().spawn(async move {
            _ = revocation.changed().await;
            sleep(REVOKED_LIFE_MAX).await;
            handle.evict("key_revoked");
        });
    }
}

fn needs_key(path: &str) -> bool {
    let is_open = matches!(path, "/v1/ping" | "/kestrel.v1.Ledger/Ping" | "/openapi.json")
        || matches!(path, "/v1/handovers" | "/kestrel.v1.Ledger/GetHandovers");
    !is_open && !path.starts_with("/grpc.")
}
