//! Where a call runs, and on whose budget.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Instant, SystemTime},
};

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{
        header::{CONTENT_TYPE, DATE},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use bytes::{Buf, Bytes};
use kestrel_api::Problem;
use kestrel_net::{
    budget::{Lease, Work, in_turns},
    lanes::Lanes,
};
use tokio::{runtime::Handle, sync::Semaphore, task::block_in_place};
use tonic::Status;
use tower::ServiceExt;

use super::{
    connection::{Connection, ENDED_CALL_BYTES},
    head,
    lane::Lane,
    upload::{Framing, Upload},
};
use crate::http::Rejection;

/// Large messages that may be decoded at once. One in JSON can take fifty times its size meanwhile.
const LARGE_DECODES_MAX: usize = 2;
pub(super) const SUBMIT_STREAM: &str = "/kestrel.v1.Ledger/Submit";
pub(super) const FEED_STREAM: &str = "/kestrel.v1.Ledger/Feed";
/// What a chunk of a response takes besides its bytes.
pub(super) const CHUNK_BYTES: usize = 256;

/// Where members' work runs.
#[derive(Clone)]
pub struct Runtimes {
    /// For the calls that settle payments.
    pub lanes: Arc<Lanes>,
    /// For all other calls.
    pub reading: Handle,
}

/// What all calls share.
pub(super) struct Api {
    routes: Router,
    reading: Handle,
    strangers: Handle,
    pub(super) lanes: Arc<[Lane]>,
    large_decodes: Semaphore,
}

/// A call that has been admitted or refused.
pub(super) struct Call {
    api: Arc<Api>,
    pub(super) connection: Arc<Connection>,
    work: Work,
    refusal: Option<Problem>,
    charge: Arc<Charge>,
    is_large_due: Arc<AtomicBool>,
}

/// A call's lease. Its chunks share it, because its trailers wait behind them.
struct Charge {
    connection: Arc<Connection>,
    is_urgent: bool,
    _lease: Lease,
}

impl Charge {
    fn new(connection: &Arc<Connection>, is_urgent: bool, lease: Lease) -> Arc<Self> {
        if is_urgent {
            connection.read_quota.urgency.begin_read();
        }
        Arc::new(Self { connection: connection.clone(), is_urgent, _lease: lease })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.is_urgent {
            self.connection.read_quota.urgency.end_read(Instant::now());
        }
        self.connection.call_ended();
    }
}

/// Part of a response. It is charged until the HTTP library has written it, and drops it.
pub(super) struct Chunk {
    bytes: Bytes,
    _lease: Lease,
    _call: Arc<Charge>,
    _counted: Arc<()>,
}

impl Api {
    pub(super) fn new(
        routes: Router,
        reading: Handle,
        strangers: Handle,
        lanes: Arc<[Lane]>,
    ) -> Self {
        Self { routes, reading, strangers, lanes, large_decodes: Semaphore::new(LARGE_DECODES_MAX) }
    }
}

impl Call {
    pub(super) fn new(
        api: &Arc<Api>,
        connection: &Arc<Connection>,
        head: &Parts,
        admission: Result<Lease, Problem>,
    ) -> Self {
        let path = head.uri.path();
        let submits = path.starts_with("/kestrel.v1.Ledger/Submit")
            || matches!(path, "/v1/transfers" | "/v1/batches");
        // A client takes a slow ping for a dead replica.
        let pings = matches!(path, "/kestrel.v1.Ledger/Ping" | "/v1/ping");
        let (lease, refusal) = match admission {
            Ok(lease) => (lease, None),
            Err(problem) => (connection.meter.lease(ENDED_CALL_BYTES), Some(problem)),
        };
        Self {
            api: api.clone(),
            connection: connection.clone(),
            work: if submits || pings { Work::Settling } else { Work::Reading },
            refusal,
            charge: Charge::new(connection, !submits && path != FEED_STREAM, lease),
            is_large_due: Arc::default(),
        }
    }

    pub(super) fn runtime(&self) -> Handle {
        match (self.connection.meter.member(), self.work) {
            (None, _) => self.api.strangers.clone(),
            (Some(_), Work::Settling) => self.connection.seat.runtime().clone(),
            (Some(_), Work::Reading) => self.api.reading.clone(),
        }
    }

    /// Runs all of the call's work on its payer's CPU budget.
    ///
    /// For a poll that decodes a large message, the thread first hands its other tasks to another.
    /// A payer has one such poll at a time, so it cannot fill the queue for them.
    pub(super) async fn run<F: Future>(&self, work: F) -> F::Output {
        let meter = &self.connection.meter;
        let turn = || async {
            let cpu = meter.cpu(self.work);
            if !self.is_large_due.load(Relaxed) {
                return (cpu.turn().await, None);
            }
            (cpu.exclusive_turn().await, self.api.large_decodes.acquire().await.ok())
        };
        let run = |(turn, large_decode), poll: &mut dyn FnMut()| match large_decode {
            None => meter.spend(turn, poll),
            Some(_permit) => {
                self.is_large_due.store(false, Relaxed);
                block_in_place(|| meter.spend(turn, poll));
            }
        };
        in_turns(work, turn, run).await
    }

    /// Whether the call's next poll would decode a large message.
    pub(super) fn is_large_due(&self) -> bool {
        self.is_large_due.load(Relaxed)
    }

    pub(super) fn upload<B>(&self, body: B, is_stream: bool) -> Upload<B> {
        let (framing, is_large_due) = (Framing::new(is_stream), self.is_large_due.clone());
        Upload::new(body, framing, &self.connection.meter, is_large_due)
    }

    pub(super) async fn respond<B>(&self, head: Parts, body: B) -> Response
    where
        B: http_body::Body<Data = Bytes, Error = Status> + Unpin + Send + 'static,
    {
        let mut response = if let Some(problem) = self.refusal.clone() {
            refuse(&head, problem)
        } else {
            let body = self.upload(body, head.uri.path().starts_with("/grpc.refl"));
            let request = Request::from_parts(head, Body::new(body));
            let Ok(response) = self.api.routes.clone().oneshot(request).await;
            response
        };
        let date = httpdate::fmt_http_date(SystemTime::now());
        response.headers_mut().insert(DATE, date.try_into().expect("a date is ASCII"));
        // A new response, since tonic keeps a second copy of a refusal among the extensions.
        let (original, body) = response.into_parts();
        (original.status, head::bounded(original.headers), body).into_response()
    }

    pub(super) fn chunk(&self, bytes: Bytes) -> Chunk {
        let lease = self.connection.meter.lease(CHUNK_BYTES + bytes.len());
        let counted = self.connection.chunks.clone();
        Chunk { bytes, _lease: lease, _call: self.charge.clone(), _counted: counted }
    }
}

fn refuse(head: &Parts, problem: Problem) -> Response {
    match head.headers.get(CONTENT_TYPE) {
        Some(kind) if kind.as_bytes().starts_with(b"application/grpc") => {
            Status::from(problem).into_http()
        }
        _ => Rejection::from(problem).into_response(),
    }
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
