//! Everything that the client port serves: gRPC and HTTP over one [`Service`].

use std::sync::Arc;

use axum::Router;

use crate::edge::{grpc, http, service::Service};

pub(crate) fn routes(service: &Arc<Service>) -> Router {
    grpc::routes(service).merge(http::routes(service))
}
