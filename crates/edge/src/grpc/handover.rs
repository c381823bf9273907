//! How the handler of a `Submit` or `Feed` stream gives that to the port, which carries its messages without tonic.

use std::{sync::Arc, task::Waker};

use kestrel_api::{Invalid, Problem};
use kestrel_net::budget::Meter;
use parking_lot::Mutex;
use tonic::Request;

use crate::service::{Feed, SubmitStream};

/// The port puts it among a request's extensions.
pub(crate) struct Handover {
    pub(super) meter: Arc<Meter>,
    /// Has the connection's lane look for output.
    pub(super) lane: Waker,
    opened: Mutex<Option<Opened>>,
}

/// A stream whose key and request have been checked.
pub(crate) enum Opened {
    Submit(Box<SubmitStream>),
    Feed(Box<Feed>),
}

impl Handover {
    pub(crate) fn new(meter: Arc<Meter>, lane: Waker) -> Arc<Self> {
        Arc::new(Self { meter, lane, opened: Mutex::default() })
    }

    pub(super) fn of<T>(request: &Request<T>) -> Result<Arc<Self>, Problem> {
        let missing = Invalid("only the client port serves streams");
        request.extensions().get().cloned().ok_or_else(|| missing.into())
    }

    pub(super) fn put(&self, stream: Opened) {
        *self.opened.lock() = Some(stream);
    }

    /// `None` if the handler has refused the stream.
    pub(crate) fn take(&self) -> Option<Opened> {
        self.opened.lock().take()
    }
}
