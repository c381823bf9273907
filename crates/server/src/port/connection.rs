//! Who is on a connection, and which of its calls are let in.

use std::{
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::http::request::Parts;
use futures_util::future::poll_fn;
use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{ClusterId, MemberKey};
use parking_lot::Mutex;
use rustls::{ServerConnection, pki_types::CertificateDer};
use tokio::{sync::Notify, time::sleep};

use super::socket::Valve;
use crate::{
    budget::{Lease, Meter},
    service::{Service, bearer},
    tls,
    usage::Resource,
};

/// What a call takes besides its headers, a large message and its response.
pub(super) const CALL_BYTES: usize = 16 << 10;
/// What a header takes besides its text. With HPACK, one byte on the wire can add one.
const HEADER_BYTES: usize = 128;
/// What a call that has ended takes until the last of its frames has been written.
const ENDED_CALL_BYTES: usize = 2 << 10;
/// What a connection reads between two yields: up to some hundreds of frames, or a hundred.
const MEMBER_QUANTUM_BYTES: usize = 4 << 10;
const STRANGER_QUANTUM_BYTES: usize = 1 << 10;
/// Several times what a first call and its response take.
const NEWCOMER_BYTES_MAX: usize = 2 << 10;
/// Traffic is recorded in lumps of this size, and at each check of the key.
const RECORDED_BYTES_MIN: usize = 64 << 10;
/// The longest that the holder of a revoked key can go on spending its member's budget.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Connection {
    service: Arc<Service>,
    cluster: ClusterId,
    pub(super) meter: Arc<Meter>,
    pub(super) valve: Arc<Valve>,
    /// Rung once, when a member becomes the payer.
    pub(super) identified: Notify,
    /// The caller's, if the port requires one.
    certificate: OnceLock<CertificateDer<'static>>,
    /// The last good key that the payer showed.
    key: Mutex<Option<MemberKey>>,
    /// For the calls that have ended since the socket last took all that there was to write.
    unwritten: Mutex<Vec<Lease>>,
}

impl Connection {
    pub(super) fn new(service: Arc<Service>, cluster: ClusterId, meter: Arc<Meter>) -> Self {
        let valve = Arc::new(Valve::new(service.lag().clone()));
        let (identified, certificate, key, unwritten) = Default::default();
        Self { service, cluster, meter, valve, identified, certificate, key, unwritten }
    }

    pub(super) fn keep_certificate(&self, tls: &ServerConnection) {
        if let Some([certificate, ..]) = tls.peer_certificates() {
            self.certificate.get_or_init(|| certificate.clone().into_owned());
        }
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

    fn end_quantum(&self) {
        let is_members = self.meter.member().is_some();
        let quantum = if is_members { MEMBER_QUANTUM_BYTES } else { STRANGER_QUANTUM_BYTES };
        self.valve.quantum_left.store(quantum, Relaxed);
        if !self.valve.is_blocked.load(Relaxed) {
            self.unwritten.lock().clear();
        }
        let bytes = self.valve.bytes.load(Relaxed);
        if !is_members && bytes > NEWCOMER_BYTES_MAX {
            self.meter.linger();
        }
        if bytes >= RECORDED_BYTES_MIN {
            self.record_bytes();
        }
    }

    pub(super) fn record_bytes(&self) {
        let bytes = self.valve.bytes.swap(0, Relaxed);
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
        let texts = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let bytes = CALL_BYTES + texts.map(|text| HEADER_BYTES + text).sum::<usize>();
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
            // Each handler checks the key for itself. Here it only decides who pays.
            if payer == Some(member) && self.service.knows(&key) {
                *self.key.lock() = Some(key);
            }
            return Ok(());
        }
        let checked = match is_needed {
            true => self.service.screen(&key).await,
            false => self.service.screen_locally(&key).await,
        };
        match checked {
            Ok(()) => {
                self.meter.assign_to(member);
                self.service.usage().charge(self.meter.party(), Resource::Connections, 1);
                *self.key.lock() = Some(key);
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

    /// Ends once the key that made a member the payer has been revoked.
    pub(super) async fn until_revoked(&self) {
        loop {
            sleep(KEY_CHECK_INTERVAL).await;
            self.record_bytes();
            let Some(key) = self.key.lock().clone() else { continue };
            let is_revoked = self.service.is_revoked(&key).await;
            if is_revoked && self.key.lock().as_ref().is_some_and(|it| it.identity == key.identity)
            {
                return;
            }
        }
    }
}

fn needs_key(path: &str) -> bool {
    let is_open = matches!(path, "/v1/ping" | "/kestrel.v1.Ledger/Ping" | "/openapi.json");
    !is_open && !path.starts_with("/grpc.")
}
