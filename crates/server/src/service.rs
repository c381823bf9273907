//! What the client port serves.

use axum::{Extension, Router, routing::get};

use crate::{Gateway, clients::Connection};

pub(crate) fn routes(_: Gateway) -> Router {
    let ping = async |Extension(connection): Extension<Connection>| connection.authenticated();
    Router::new().route("/ping", get(ping))
}
