//! Speaks to a replica's admin port.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result};
use kestrel_server::{Config, Report};
use serde::Deserialize;

/// What `/status` says of the whole cluster.
#[derive(Deserialize)]
pub(crate) struct Overview {
    pub(crate) cluster: String,
    /// By id; `None` for a replica that the one asked cannot reach.
    pub(crate) reports: Vec<Option<Report>>,
}

/// Where a replica on this machine is reached.
pub(crate) fn local_address(config: &Config) -> SocketAddr {
    let mut address = config.listen.admin;
    match address {
        _ if !address.ip().is_unspecified() => {}
        SocketAddr::V4(_) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        SocketAddr::V6(_) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
    }
    address
}

/// It takes no proxy from the environment, which would see the token of a vouch.
pub(crate) fn agent(patience: Duration) -> ureq::Agent {
    let config = ureq::Agent::config_builder().timeout_global(Some(patience)).proxy(None);
    config.http_status_as_error(false).build().into()
}

pub(crate) fn overview(address: &str) -> Result<Overview> {
    let ask = || {
        let response = agent(Duration::from_secs(2)).get(format!("http://{address}/status")).call();
        anyhow::Ok(serde_json::from_reader(response?.into_body().into_reader())?)
    };
    ask().with_context(|| format!("no replica answers at {address}"))
}
