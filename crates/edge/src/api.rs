//! Everything that the client port serves: gRPC and HTTP over one [`Service`].

use std::sync::Arc;

use axum::Router;

use crate::{grpc, http, service::Service};

/// Every route of the client port, over gRPC and HTTP.
pub fn routes(service: &Arc<Service>) -> Router {
    grpc::routes(service).merge(http::routes(service))
}
