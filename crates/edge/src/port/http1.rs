//! HTTP/1.1, on hyper. It carries the JSON API, and statements as CSV.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    Error,
    body::Body,
    http::{Request, Response},
};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, Either, Full};
use hyper::{body::Incoming, server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use kestrel_api::{Problem, ProblemCode};
use kestrel_net::arrival;
use tokio::{runtime::Handle, task::JoinSet};
use tonic::Status;

use super::{
    call::{Api, Call, Chunk},
    connection::Connection,
    socket::Socket,
};

/// A streamed body. With a bare `BoxStream`, the compiler cannot prove that a connection is `Send`.
struct Chunks(BoxStream<'static, Result<Frame<Chunk>, Error>>);

impl http_body::Body for Chunks {
    type Data = Chunk;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Chunk>, Error>>> {
        self.0.poll_next_unpin(context)
    }
}

/// HTTP/1.1 with a bound on all that a connection can make the server hold.
pub fn builder() -> Builder {
    let mut http = Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(Duration::from_secs(60))
        .max_buf_size(64 << 10);
    http
}

pub(super) async fn serve(api: &Arc<Api>, connection: &Arc<Connection>, socket: Socket) {
    let service = service_fn(|request| {
        let (api, connection) = (api.clone(), connection.clone());
        async move { answer(&api, &connection, request).await }
    });
    _ = connection.drive(builder().serve_connection(TokioIo::new(socket), service)).await;
}

async fn answer(
    api: &Arc<Api>,
    connection: &Arc<Connection>,
    request: Request<Incoming>,
) -> Result<Response<Either<Full<Chunk>, Chunks>>, Error> {
    let (head, body) = request.into_parts();
    let admission = match head.uri.path() {
        path if path.starts_with("/kestrel.v1.") || path.starts_with("/grpc.") => {
            Err(Problem::new(ProblemCode::Invalid, "gRPC needs HTTP/2"))
        }
        _ => connection.admit(&head).await,
    };
    let call = Arc::new(Call::new(api, connection, &head, admission));
    let runtime = call.runtime();
    let work = async move {
        let respond = async {
            let body = body.map_err(|error| Status::from_error(error.into()));
            let (head, body) = call.respond(head, body).await.into_parts();
            let body = match body.size_hint().exact() {
                Some(_) => Either::Left(Full::new(call.chunk(body.collect().await?.to_bytes()))),
                None => Either::Right(chunks(call.clone(), body)),
            };
            Ok(Response::from_parts(head, body))
        };
        call.run(respond).await
    };
    run_on(&runtime, arrival::scope(connection.read_quota.input.since(), work)).await
}

/// Makes each chunk of a streamed body when hyper has room for it, on the call's runtime and budget.
/// After an error hyper closes the connection without the last chunk, so the caller sees a failure.
fn chunks(call: Arc<Call>, body: Body) -> Chunks {
    let next = |(call, mut body): (Arc<Call>, Body)| async move {
        let runtime = call.runtime();
        let work = async move {
            let Some(frame) = call.run(body.frame()).await.transpose()? else { return Ok(None) };
            Ok(Some((frame.map_data(|bytes| call.chunk(bytes)), (call, body))))
        };
        run_on(&runtime, work).await
    };
    Chunks(stream::try_unfold((call, body), next).boxed())
}

/// Dropping the future ends the work.
async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let mut task = JoinSet::new();
    task.spawn_on(work, runtime);
    task.join_next().await.expect("the set holds a task").map_err(Error::new)?
}
