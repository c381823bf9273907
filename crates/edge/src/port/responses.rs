//! The sending half of a `Submit` or `Feed` stream.
//!
//! It takes a message only when the last has gone, so a caller that does not read holds one message here.

use std::{
    cell::RefCell,
    sync::Arc,
    task::{Context, Poll},
};

use axum::http::HeaderMap;
use bytes::{BufMut, Bytes};
use h2::SendStream;
use kestrel_api::Problem;
use prost::Message;
use tonic::Status;

use super::{
    call::{Call, Chunk},
    head, http2,
    messages::PREFIX_BYTES,
    wire::Outlet,
};

pub(super) struct Responses {
    pub(super) call: Arc<Call>,
    stream: SendStream<Chunk>,
    /// `None` if the stream is not hot, so that all goes through `h2`.
    outlet: Option<Outlet<Chunk>>,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    HasRoom,
    Sending,
    Reset,
}

impl Responses {
    pub(super) fn new(
        call: Arc<Call>,
        stream: SendStream<Chunk>,
        outlet: Option<Outlet<Chunk>>,
    ) -> Self {
        Self { call, stream, outlet, state: State::HasRoom }
    }

    /// Whether it takes another message.
    pub(super) fn has_room(&self) -> bool {
        self.state == State::HasRoom
    }

    pub(super) fn is_reset(&self) -> bool {
        self.state == State::Reset
    }

    /// Looks for room and for a reset, and has `context` woken when either may have come.
    pub(super) fn watch(&mut self, context: &mut Context<'_>) {
        let Self { call, stream, outlet, state } = self;
        let sent = match outlet {
            _ if stream.poll_reset(context).is_ready() => Poll::Ready(None),
            _ if *state != State::Sending => return,
            Some(outlet) => {
                outlet.poll_sent(context.waker(), |it| stream.send_data(call.chunk(it), false).ok())
            }
            None => http2::poll_room(stream, context),
        };
        if let Poll::Ready(sent) = sent {
            *state = if sent.is_some() { State::HasRoom } else { State::Reset };
        }
    }

    /// It must have room. The caller must then have the connection's transport written.
    pub(super) fn send(&mut self, message: &impl Message, context: &mut Context<'_>) {
        thread_local!(static ENCODED: RefCell<Vec<u8>> = RefCell::default());
        ENCODED.with_borrow_mut(|encoded| {
            encoded.clear();
            encoded.put_bytes(0, PREFIX_BYTES);
            message.encode_raw(encoded);
            let length = (encoded.len() - PREFIX_BYTES) as u32;
            encoded[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
            if self.outlet.as_ref().is_some_and(|outlet| outlet.try_send(encoded)) {
                return;
            }
            let chunk = self.call.chunk(Bytes::copy_from_slice(encoded));
            match &self.outlet {
                Some(outlet) => outlet.send(chunk),
                // Only a reset fails this.
                None => _ = self.stream.send_data(chunk, false),
            }
            self.state = State::Sending;
            self.watch(context);
        });
    }

    /// Sends the trailers. It must have room, or the last message would be cut short.
    pub(super) fn end(mut self, end: Result<(), Problem>) -> Option<()> {
        let mut trailers = HeaderMap::new();
        end.map_or_else(Status::from, |()| Status::ok("")).add_header(&mut trailers).ok()?;
        self.stream.send_trailers(head::bounded(trailers)).ok()
    }
}
