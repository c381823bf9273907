//! Decides who may ask, and what answers each request.

use std::{sync::Arc, time::Duration};

use http_body_util::BodyExt;
use hyper::{
    Method, Request, StatusCode,
    body::{Body, Incoming},
    header,
};

use crate::{
    Connector,
    readers::Ends,
    reply::{Problem, Reply, TEXT, reply},
};

const METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// For so long, a body that is not wanted is read and dropped.
const DISCARD_MAX: Duration = Duration::from_secs(5);

impl Connector {
    pub(crate) fn has_token(&self, request: &Request<Incoming>) -> bool {
        let stated = request
            .headers()
            .get(header::AUTHORIZATION)
            .and_then(|it| it.to_str().ok()?.split_once(' '));
        stated.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && blake3::hash(token.trim().as_bytes()) == self.token
        })
    }

    pub(crate) async fn answer(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
        ends: Ends,
        has_token: bool,
    ) -> Reply {
        let reply = self.route(&mut request, ends, has_token).await.unwrap_or_else(Reply::from);
        self.metrics.count_response(reply.status());
        // Most clients read no answer before they have sent all, and would see only a reset.
        if !request.body().is_end_stream() && !request.headers().contains_key(header::EXPECT) {
            let discard =
                async move { while let Some(Ok(_)) = request.body_mut().frame().await {} };
            tokio::task::spawn_local(tokio::time::timeout(DISCARD_MAX, discard));
        }
        reply
    }

    async fn route(
        self: &Arc<Self>,
        request: &mut Request<Incoming>,
        ends: Ends,
        has_token: bool,
    ) -> Result<Reply, Problem> {
        match (request.method(), request.uri().path()) {
            (&Method::GET | &Method::HEAD, "/healthz") => {
                Ok(reply(StatusCode::OK, TEXT, "running\n"))
            }
            (&Method::GET | &Method::HEAD, "/readyz") => match self.trouble() {
                Some(why) => Err(Problem::unavailable(why)),
                None => Ok(reply(StatusCode::OK, TEXT, "ready\n")),
            },
            (&Method::GET | &Method::HEAD, "/metrics") => {
                Ok(reply(StatusCode::OK, METRICS, self.metrics.encode(self)))
            }
            _ if !has_token => {
                let why = "send the header `Authorization: Bearer TOKEN`, with the text of the connector's token file";
                Err(Problem(StatusCode::UNAUTHORIZED, why.into()))
            }
            (&Method::POST, "/v1/messages") => self.send(request).await,
            (&Method::GET, "/v1/messages") => Box::pin(self.stream(request, ends)).await,
            (&Method::GET, "/v1/statement") => Box::pin(self.statement(request.uri())).await,
            _ => {
                let why = "there are POST /v1/messages, GET /v1/messages and GET /v1/statement";
                Err(Problem(StatusCode::NOT_FOUND, why.into()))
            }
        }
    }

    /// Does work that would hold up a worker's other connections on a thread of its own.
    pub(crate) async fn aside(
        self: &Arc<Self>,
        work: impl AsyncFnOnce(&Self) -> Result<Reply, Problem> + Send + 'static,
    ) -> Result<Reply, Problem> {
        let connector = self.clone();
        let work =
            self.runtime.spawn_blocking(move || connector.runtime.block_on(work(&connector)));
        work.await.map_err(Problem::unavailable)?
    }
}
