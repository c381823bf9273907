//! One connection to one replica: TLS, HTTP/2, and the authenticated stream that batches go on.

use std::{
    future::Future,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use kestrel_api::{Problem, ProblemCode, pb, pb::ledger_client::LedgerClient};
use kestrel_types::{MemberKey, ReplicaId};
use tokio::sync::mpsc;
use tokio_stream::{Stream, wrappers::ReceiverStream};
use tonic::{
    Status, Streaming,
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use crate::{Error, Profile, Trouble, outbox::BATCHES_MAX};

/// Enough for a page of the log to cross a wide-area link in a few round trips.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Many streams' worth, so that feeds that nobody reads cannot hold up the answers to batches.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;

/// The `authorization` of every call.
#[derive(Clone)]
pub(crate) struct Bearer(AsciiMetadataValue);

impl Bearer {
    pub(crate) fn new(key: &MemberKey) -> Self {
        let text = format!("Bearer {}", key.reveal());
        let mut value = AsciiMetadataValue::try_from(text).expect("a key is written in ASCII");
        value.set_sensitive(true);
        Self(value)
    }

    pub(crate) fn sign<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.0.clone());
        request
    }
}

/// How to reach each replica of `profile`, by id.
pub(crate) fn endpoints(profile: &Profile) -> Result<Vec<Endpoint>, Error> {
    let endpoint = |id: ReplicaId, address: &str| {
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&profile.ca_certificate))
            .domain_name(Profile::server_name(id));
        Endpoint::from_shared(format!("https://{address}"))?
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .tls_config(tls)
    };
    let all = (0..).map(ReplicaId).zip(&profile.replicas).map(|(id, replica)| {
        endpoint(id, &replica.address).map_err(|error| {
            Error::Invalid(format!("the profile of replica {id}: {}", root_cause(&error)).into())
        })
    });
    all.collect()
}

/// The innermost error, which says more than the transport's wrappers around it.
pub(crate) fn root_cause(mut error: &dyn std::error::Error) -> Arc<str> {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string().into()
}

/// The reason for a failed call, in a few words.
pub(crate) fn describe(status: &Status) -> Arc<str> {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}

fn trouble(status: Status) -> Trouble {
    match Problem::from_status(&status).map(|problem| problem.code) {
        Some(ProblemCode::Unauthenticated) => Trouble::Denied(status.message().into()),
        Some(ProblemCode::CatchingUp | ProblemCode::Draining | ProblemCode::Stalled) => {
            Trouble::NotServing
        }
        _ => Trouble::Unreachable(describe(&status)),
    }
}

/// What a link reports.
pub(crate) enum Heard {
    Opened,
    Response(pb::SubmitResponse),
    /// The link is of no more use.
    Closed(Trouble),
}

type Opening = Pin<Box<dyn Future<Output = Result<Open, Trouble>> + Send>>;

struct Open {
    channel: Channel,
    requests: mpsc::Sender<pb::SubmitRequest>,
    responses: Streaming<pb::SubmitResponse>,
}

enum State {
    Opening(Opening),
    Open(Box<Open>),
}

/// A connection. Dropping it hangs up.
pub(crate) struct Link(State);

impl Link {
    pub(crate) fn dial(endpoint: Endpoint, bearer: Bearer) -> Self {
        Self(State::Opening(Box::pin(async move {
            let connected = endpoint.connect().await;
            let channel = connected.map_err(|error| Trouble::Unreachable(root_cause(&error)))?;
            let (requests, unsent) = mpsc::channel(2 * BATCHES_MAX);
            let responses = LedgerClient::new(channel.clone())
                .max_decoding_message_size(kestrel_api::RESPONSE_BYTES_MAX)
                .submit(bearer.sign(ReceiverStream::new(unsent)))
                .await
                .map_err(trouble)?;
            Ok(Open { channel, requests, responses: responses.into_inner() })
        })))
    }

    /// The connection, for reads.
    pub(crate) fn channel(&self) -> Option<Channel> {
        match &self.0 {
            State::Opening(_) => None,
            State::Open(open) => Some(open.channel.clone()),
        }
    }

    /// Sends batches, or a ping if there are none. False if the replica has stopped reading.
    pub(crate) fn send(&self, batches: Vec<pb::Batch>) -> bool {
        let message = pb::SubmitRequest { batches };
        matches!(&self.0, State::Open(open) if open.requests.try_send(message).is_ok())
    }

    pub(crate) fn poll(&mut self, context: &mut Context<'_>) -> Poll<Heard> {
        Poll::Ready(match &mut self.0 {
            State::Opening(opening) => match ready!(opening.as_mut().poll(context)) {
                Ok(open) => {
                    self.0 = State::Open(Box::new(open));
                    Heard::Opened
                }
                Err(trouble) => Heard::Closed(trouble),
            },
            State::Open(open) => match ready!(Pin::new(&mut open.responses).poll_next(context)) {
                Some(Ok(response)) => Heard::Response(response),
                Some(Err(status)) => Heard::Closed(trouble(status)),
                None => Heard::Closed(Trouble::Unreachable("it ended the stream".into())),
            },
        })
    }
}
