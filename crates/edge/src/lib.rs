//! The client port: connections, gRPC and HTTP, and what each call means.
//!
//! It knows nothing of the replica's threads or its peers. It reaches them through the three interfaces
//! of [`replica`]: to submit, to read and to follow.

pub mod admission;
pub mod api;
pub mod approvers;
mod bare_ids;
mod currencies;
mod decoding;
pub mod gateway;
mod grpc;
mod http;
pub mod lists;
pub mod lockout;
pub mod port;
pub mod replica;
pub mod revocations;
pub mod service;
mod since;
pub mod snapshot_files;
#[cfg(test)]
mod testing;
pub mod tokens;
