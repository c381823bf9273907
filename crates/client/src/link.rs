//! One connection to one replica, and the authenticated stream that batches go on.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use kestrel_api::{
    Problem, ProblemCode,
    pb::{self, ledger_client::LedgerClient},
};
use kestrel_types::MemberKey;
use tokio::sync::mpsc;
use tokio_stream::{Stream, wrappers::ReceiverStream};
use tonic::{Status, Streaming, metadata::AsciiMetadataValue, transport::Channel};

use crate::{
    error::Trouble,
    protocol::{BATCHES_MAX, Event},
    tls::Endpoint,
};

pub(crate) fn ledger(channel: Channel) -> LedgerClient<Channel> {
    LedgerClient::new(channel).max_decoding_message_size(kestrel_api::RESPONSE_BYTES_MAX)
}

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

/// The innermost error, which says more than the transport's wrappers around it.
fn root_cause(mut error: &(dyn std::error::Error + 'static)) -> Arc<str> {
    while let Some(source) = error.source() {
        error = source;
    }
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::UnexpectedEof) => "the connection was closed".into(),
        _ => error.to_string().into(),
    }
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
            let responses = ledger(channel.clone())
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

    /// False if the replica has stopped reading.
    pub(crate) fn send(&self, message: pb::SubmitRequest) -> bool {
        matches!(&self.0, State::Open(open) if open.requests.try_send(message).is_ok())
    }

    pub(crate) fn poll(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        Poll::Ready(match &mut self.0 {
            State::Opening(opening) => match ready!(opening.as_mut().poll(context)) {
                Ok(open) => {
                    self.0 = State::Open(Box::new(open));
                    Event::Opened
                }
                Err(trouble) => Event::Closed(trouble),
            },
            State::Open(open) => match ready!(Pin::new(&mut open.responses).poll_next(context)) {
                Some(Ok(response)) => Event::Response(response),
                Some(Err(status)) => Event::Closed(trouble(status)),
                None => Event::Closed(Trouble::Unreachable("it ended the stream".into())),
            },
        })
    }
}
