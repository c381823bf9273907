//! HTTP/1.1, on hyper. It carries the JSON API, whose every response is whole.

use std::{sync::Arc, time::Duration};

use axum::http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use kestrel_api::{Problem, ProblemCode};
use tokio::task::JoinSet;
use tonic::Status;

use super::{
    call::{Api, Call, Chunk},
    connection::Connection,
    socket::Socket,
};
use crate::net::arrival;

/// HTTP/1.1 with a bound on all that a connection can make the server hold.
pub(crate) fn builder() -> Builder {
    let mut http = Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(Duration::from_secs(60))
        .max_buf_size(64 << 10);
    http
}

pub(super) async fn serve(api: &Arc<Api>, connection: &Arc<Connection>, socket: Socket) {
    let service = service_fn(|request| {
        let (api, connection) = (api.clone(), connection.clone());
        async move { answer(&api, &connection, request).await.ok_or("the call was cut short") }
    });
    _ = connection.drive(builder().serve_connection(TokioIo::new(socket), service)).await;
}

async fn answer(
    api: &Arc<Api>,
    connection: &Arc<Connection>,
    request: Request<Incoming>,
) -> Option<Response<Full<Chunk>>> {
    let (head, body) = request.into_parts();
    let admission = match head.uri.path() {
        path if path.starts_with("/kestrel.v1.") || path.starts_with("/grpc.") => {
            Err(Problem::new(ProblemCode::Invalid, "gRPC needs HTTP/2"))
        }
        _ => connection.admit(&head).await,
    };
    let call = Call::new(api, connection, &head, admission);
    let runtime = call.runtime();
    let work = async move {
        let respond = async {
            let body = body.map_err(|error| Status::from_error(error.into()));
            let (head, body) = call.respond(head, body).await.into_parts();
            let bytes = body.collect().await.ok()?.to_bytes();
            Some(Response::from_parts(head, Full::new(call.chunk(bytes))))
        };
        call.run(respond).await
    };
    // Dropping the set ends the call.
    let mut task = JoinSet::new();
    task.spawn_on(arrival::scope(connection.read_quota.input.since(), work), &runtime);
    task.join_next().await?.ok()?
}
