//! Everything that the client port serves: gRPC and HTTP over one [`Service`], behind one door.
//!
//! A call costs some kilobytes for as long as its caller cares to stall it, and one connection can
//! carry a thousand. So the door counts every call, until the last of its response has left: a
//! member's against that member's quota, a stranger's against seats that all strangers share.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::header::CONTENT_TYPE,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use http_body_util::BodyExt;
use kestrel_api::Problem;

use crate::{
    Gateway,
    clients::Connection,
    grpc,
    http::{self, Rejection},
    lobby::Seats,
    service::{Service, Use, bearer},
};

const STRANGERS_CALLS_MAX: usize = 4096;
/// Far fewer, because a reflection stream can leave a whole flow-control window unread.
const STRANGERS_REFLECTIONS_MAX: usize = 32;

struct Door {
    service: Arc<Service>,
    calls: Seats,
    reflections: Seats,
}

/// Must be called on the runtime that is to serve the routes.
pub(crate) fn routes(gateway: Gateway) -> Router {
    let service = Service::start(gateway);
    let routes = grpc::routes(&service).merge(http::routes(&service));
    let (calls, reflections) =
        (Seats::new(STRANGERS_CALLS_MAX), Seats::new(STRANGERS_REFLECTIONS_MAX));
    routes.layer(middleware::from_fn_with_state(
        Arc::new(Door { service, calls, reflections }),
        enter,
    ))
}

async fn enter(State(door): State<Arc<Door>>, request: Request, next: Next) -> Response {
    let connection = request.extensions().get::<Connection>().cloned();
    if let Ok(key) = bearer(request.headers())
        && door.service.recognises(&key).await
    {
        connection.inspect(|connection| connection.authenticated(key.identity.member));
        return match door.service.reserve(&key, Use::Call).await {
            Ok(quota) => holding(quota, next.run(request).await),
            Err(problem) => refuse(&request, problem),
        };
    }
    let is_reflection = request.uri().path().starts_with("/grpc.reflection.");
    let seats = if is_reflection { &door.reflections } else { &door.calls };
    let seat = connection.map(|connection| connection.seat_stranger(seats));
    holding(seat, next.run(request).await)
}

/// Keeps `held` for as long as the response's body lives.
fn holding(held: impl Send + 'static, response: Response) -> Response {
    response.map(|body| {
        Body::new(body.map_err(move |error| {
            let _captured = &held;
            error
        }))
    })
}

fn refuse(request: &Request, problem: Problem) -> Response {
    match request.headers().get(CONTENT_TYPE) {
        Some(kind) if kind.as_bytes().starts_with(b"application/grpc") => {
            tonic::Status::from(problem).into_http()
        }
        _ => Rejection::from(problem).into_response(),
    }
}
