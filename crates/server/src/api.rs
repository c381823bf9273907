//! Everything that the client port serves: gRPC and HTTP, over one [`Service`].

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    middleware::{self, Next},
    response::Response,
};

use crate::{
    Gateway,
    clients::Connection,
    grpc, http,
    service::{Service, bearer},
};

/// Must be called on the runtime that is to serve the routes.
pub(crate) fn routes(gateway: Gateway) -> Router {
    let service = Service::start(gateway);
    let routes = grpc::routes(&service).merge(http::routes(&service));
    routes.layer(middleware::from_fn_with_state(service, admit_connection))
}

/// Once a good key has been shown on a connection, a flood of strangers cannot push it out.
async fn admit_connection(
    State(service): State<Arc<Service>>,
    request: Request,
    next: Next,
) -> Response {
    let shown =
        request.extensions().get::<Connection>().cloned().zip(bearer(request.headers()).ok());
    let response = next.run(request).await;
    if let Some((connection, key)) = shown
        && service.recognises(&key)
    {
        connection.authenticated();
    }
    response
}
