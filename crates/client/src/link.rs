//! One connection to one replica, and the authenticated stream that batches go on.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_types::MemberKey;
use tokio::sync::mpsc;
use tokio_stream::{Stream, wrappers::ReceiverStream};
use tonic::{Status, Streaming, metadata::AsciiMetadataValue, transport::Channel};

use crate::{
    directory::Directory,
    error::Trouble,
    protocol::{BATCHES_MAX, Event},
    tcp::Answered,
    tls::{Endpoint, WrongKey, ledger},
};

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

fn has_wrong_key(error: &(dyn std::error::Error + 'static)) -> bool {
    let causes = std::iter::successors(Some(error), |it| it.source());
    causes.filter_map(|it| it.downcast_ref::<io::Error>()?.get_ref()).any(|it| it.is::<WrongKey>())
}

/// The reason for a failed call, in a few words.
pub(crate) fn describe(status: &Status) -> Arc<str> {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}

fn trouble(status: Status) -> Trouble {
    match Problem::from_status(&status).map(|problem| problem.code) {
        Some(ProblemCode::Unauthenticated) => Trouble::Denied(status.message().into()),
        Some(
            ProblemCode::CatchingUp
            | ProblemCode::Draining
            | ProblemCode::Stalled
            | ProblemCode::NotVoter,
        ) => Trouble::NotServing,
        _ => Trouble::Unreachable(describe(&status)),
    }
}

type Requests = mpsc::Sender<pb::SubmitRequest>;
type Responses = Streaming<pb::SubmitResponse>;
type Pending<T> = Pin<Box<dyn Future<Output = Result<T, Trouble>> + Send>>;

enum State {
    Opening(Pending<(Channel, Requests, Responses)>),
    /// The replica has yet to accept the stream that took another's place.
    Reopening(Channel, Requests, Pending<Responses>),
    Open(Channel, Requests, Box<Responses>),
}

/// Starts a stream, which takes messages before the replica has accepted it.
fn submit(channel: &Channel, bearer: &Bearer) -> (Requests, Pending<Responses>) {
    let (requests, unsent) = mpsc::channel(2 * BATCHES_MAX);
    let (mut ledger, mut request) =
        (ledger(channel.clone()), bearer.sign(ReceiverStream::new(unsent)));
    request.metadata_mut().insert(kestrel_api::KEEP_ALIVE_HEADER, 1.into());
    let call = async move { Ok(ledger.submit(request).await.map_err(trouble)?.into_inner()) };
    (requests, Box::pin(call))
}

/// A connection. Dropping it hangs up.
pub(crate) struct Link(State);

impl Link {
    /// A replica that has another key, or takes no stream, may know that the voters have changed. So it is asked.
    pub(crate) fn dial(endpoint: Endpoint, bearer: Bearer, directory: Arc<Directory>) -> Self {
        Self(State::Opening(Box::pin(async move {
            let answered = Answered::default();
            let channel = match endpoint.clone().connect_to_stay(answered.clone()).await {
                Ok(channel) => channel,
                Err(error) => {
                    if has_wrong_key(&error) {
                        tokio::spawn(directory.ask(endpoint.connect_unproven()));
                    }
                    return Err(Trouble::Unreachable(root_cause(&error)));
                }
            };
            let (requests, responses) = submit(&channel, &bearer);
            let responses = responses.await;
            answered.set();
            if matches!(responses, Err(Trouble::NotServing)) {
                tokio::spawn(directory.ask(std::future::ready(Some(channel.clone()))));
            }
            Ok((channel, requests, responses?))
        })))
    }

    /// Cancels the stream by dropping both its ends, and starts another.
    pub(crate) fn reopen(&mut self, bearer: &Bearer) {
        if let Some(channel) = self.channel() {
            let (requests, responses) = submit(&channel, bearer);
            self.0 = State::Reopening(channel, requests, responses);
        }
    }

    /// The connection, for reads.
    pub(crate) fn channel(&self) -> Option<Channel> {
        match &self.0 {
            State::Opening(_) => None,
            State::Reopening(channel, ..) | State::Open(channel, ..) => Some(channel.clone()),
        }
    }

    /// False if the replica has stopped reading.
    pub(crate) fn send(&self, message: pb::SubmitRequest) -> bool {
        match &self.0 {
            State::Opening(_) => false,
            State::Reopening(_, requests, _) | State::Open(_, requests, _) => {
                requests.try_send(message).is_ok()
            }
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        self.try_poll(context).map(|event| event.unwrap_or_else(Event::Closed))
    }

    fn try_poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, Trouble>> {
        match &mut self.0 {
            State::Opening(opening) => {
                let (channel, requests, responses) = ready!(opening.as_mut().poll(context))?;
                self.0 = State::Open(channel, requests, Box::new(responses));
                Poll::Ready(Ok(Event::Opened))
            }
            State::Reopening(channel, requests, call) => {
                let responses = Box::new(ready!(call.as_mut().poll(context))?);
                self.0 = State::Open(channel.clone(), requests.clone(), responses);
                self.try_poll(context)
            }
            State::Open(_, _, responses) => Pin::new(responses).poll_next(context).map(|next| {
                let next =
                    next.ok_or_else(|| Trouble::Unreachable("it ended the stream".into()))?;
                next.map(Event::Response).map_err(trouble)
            }),
        }
    }
}
