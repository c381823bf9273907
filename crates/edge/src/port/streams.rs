//! The task of a `Submit` or `Feed` stream.
//!
//! It opens the stream through the ordinary handler, and then leaves it to the connection's [lane](super::lane). It gets
//! the stream back for all that is slow or rare: a large message, a page that needs the history, and the end.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use axum::http::{Response, header::CONTENT_LENGTH, request::Parts};
use bytes::Bytes;
use futures_util::future::poll_fn;
use h2::{RecvStream, server::SendResponse};
use http_body_util::{BodyExt, Empty};
use tokio::task::yield_now;

use super::{
    call::{Call, Chunk, SUBMIT_STREAM},
    http2::{pumping, send_response, unless_reset},
    inbound::{self, Inbound, Pump},
    lane::{Exit, HotFeed, HotSubmit, Line},
    messages::Messages,
    responses::Responses,
    wire::Outlet,
};
use crate::grpc::{Handover, Opened};

pub(super) async fn run(
    call: Call,
    head: Parts,
    body: RecvStream,
    responder: SendResponse<Chunk>,
    outlet: Option<Outlet<Chunk>>,
    line: Arc<Line>,
) {
    let is_tapped = head.uri.path() == SUBMIT_STREAM && !head.headers.contains_key(CONTENT_LENGTH);
    let tap = outlet.as_ref().filter(|_| is_tapped).map(Outlet::tap);
    let (body, pump) = inbound::split(body, tap, call.connection.meter.lease(0));
    let (call, pump) = (Arc::new(call), Arc::new(pump));
    // Boxed, because each future that wraps it would otherwise keep room for another copy.
    let work = Box::pin(answer(&call, head, (body, &pump), responder, outlet, &line));
    pumping(&call, &pump, work).await;
}

/// `None` if the stream was cut short. `h2` then resets it.
async fn answer(
    call: &Arc<Call>,
    mut head: Parts,
    (body, pump): (Inbound, &Arc<Pump<Chunk>>),
    mut responder: SendResponse<Chunk>,
    outlet: Option<Outlet<Chunk>>,
    line: &Line,
) -> Option<()> {
    let handover = Handover::new(call.connection.meter.clone(), line.output_waker().clone());
    head.extensions.insert(handover.clone());
    let (response, body) = if head.uri.path() == SUBMIT_STREAM {
        let nothing = Empty::<Bytes>::new().map_err(|never| match never {});
        (unless_reset(&mut responder, call.respond(head, nothing)).await?, Some(body))
    } else {
        (unless_reset(&mut responder, call.respond(head, body)).await?, None)
    };
    let Some(opened) = handover.take() else {
        return send_response(call, response, responder).await;
    };
    let head = Response::from_parts(response.into_parts().0, ());
    let responses =
        Responses::new(call.clone(), responder.send_response(head, false).ok()?, outlet);
    match opened {
        Opened::Submit(stream) => {
            let messages = Messages::new(call.upload(body?, true).freed_after_each_message());
            submit(HotSubmit::new(*stream, pump.clone(), messages, responses), line).await
        }
        Opened::Feed(feed) => follow(HotFeed { feed: *feed, responses }, line).await,
    }
}

async fn submit(mut stream: HotSubmit, line: &Line) -> Option<()> {
    loop {
        let exit;
        (stream, exit) = line.serve_submit(stream).await?;
        match exit {
            // The call has stepped aside for this poll.
            Exit::Slow => poll_fn(|context| Poll::Ready(_ = stream.read(context))).await,
            Exit::Ended(end) => return stream.responses.end(end),
            Exit::Reset => return None,
        }
    }
}

async fn follow(mut stream: HotFeed, line: &Line) -> Option<()> {
    loop {
        if stream.feed.go_live(line.output_waker(), &stream.responses.call.connection.meter) {
            let exit;
            (stream, exit) = line.serve_feed(stream).await?;
            stream.feed.end_live();
            until(&mut stream.responses, Responses::has_room).await?;
            if let Exit::Ended(end) = exit {
                return stream.responses.end(end);
            }
        }
        let HotFeed { feed, responses } = &mut stream;
        let page = tokio::select! {
            biased;
            page = feed.page() => page,
            _ = until(responses, |_| false) => return None,
        };
        match page {
            Ok(page) => responses.send(&page, &mut Context::from_waker(line.output_waker())),
            Err(problem) => return stream.responses.end(Err(problem)),
        }
        line.output_waker().wake_by_ref();
        until(responses, Responses::has_room).await?;
        // The budget can step in only between two polls.
        yield_now().await;
    }
}

/// `None` if the stream is reset first.
async fn until(responses: &mut Responses, is_met: impl Fn(&Responses) -> bool) -> Option<()> {
    poll_fn(|context| {
        responses.watch(context);
        let is_over = responses.is_reset() || is_met(responses);
        if is_over { Poll::Ready((!responses.is_reset()).then_some(())) } else { Poll::Pending }
    })
    .await
}
