//! Keeps web pages from reading the admin port through DNS rebinding.
//!
//! A page that an operator visits can point its own name at a replica, and the browser then lets it
//! read the answers. Its requests still carry that name as their `Host`. An address cannot be rebound.

use std::{net::IpAddr, sync::Arc};

use axum::{
    extract::{Request, State},
    http::{StatusCode, header::HOST, uri::Authority},
    middleware::Next,
    response::{IntoResponse, Response},
};

use crate::Config;

/// The names that the admin port answers to.
#[derive(Clone)]
pub(super) struct Hosts(Arc<[String]>);

impl Hosts {
    pub(super) fn new(config: &Config) -> Self {
        let own = config.peers.get(config.id.index()).and_then(|it| Some(it.rsplit_once(':')?.0));
        let names = config.admin.hosts.iter().map(String::as_str).chain(own).chain(["localhost"]);
        Self(names.map(String::from).collect())
    }

    fn allow(&self, header: &[u8]) -> bool {
        let Ok(authority) = Authority::try_from(header) else { return false };
        let host = authority.host();
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || self.0.iter().any(|name| name.eq_ignore_ascii_case(host))
    }
}

/// A request with no `Host` passes: a browser always sends one, and some health checks do not.
pub(super) async fn check(State(hosts): State<Hosts>, request: Request, next: Next) -> Response {
    if request.headers().get_all(HOST).iter().all(|host| hosts.allow(host.as_bytes())) {
        return next.run(request).await;
    }
    let detail = "use this replica's address, or add the name to `admin.hosts` in its settings\n";
    (StatusCode::MISDIRECTED_REQUEST, detail).into_response()
}
