//! The client port: connections, gRPC and HTTP, and what each call means.

pub(crate) mod api;
mod bare_ids;
mod currencies;
pub(crate) mod gateway;
pub(crate) mod grpc;
pub(crate) mod http;
pub(crate) mod port;
pub(crate) mod service;
mod since;
pub(crate) mod snapshot_files;
