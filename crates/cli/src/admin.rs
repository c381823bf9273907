//! Speaks to a replica's admin port.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_server::{Config, ObserverReport, Report, Reports, name_replicas};
use kestrel_types::{ClusterId, Epoch, ReplicaId};
use serde::Deserialize;

/// What `/status` says of the whole cluster.
pub(crate) struct Overview {
    pub(crate) cluster: String,
    pub(crate) epoch: Epoch,
    pub(crate) reports: Reports,
    pub(crate) observers: Vec<ObserverReport>,
}

/// The same, as it is written.
#[derive(Deserialize)]
struct OverviewText {
    cluster: String,
    epoch: Epoch,
    /// Whether the replica that was asked has been shut out, so that all the others look dead to it.
    is_dropped: bool,
    voters: Vec<ReplicaId>,
    /// One for each voter; `None` for a replica that the one asked cannot reach.
    reports: Vec<Option<Report>>,
    observers: Vec<ObserverReport>,
}

/// Where a replica is asked for its [`Overview`].
#[derive(Clone)]
pub(crate) struct Port {
    address: String,
    /// Whose it should be, if that is known. Clusters on one machine have the same default ports.
    cluster: Option<ClusterId>,
}

impl Port {
    pub(crate) fn at(address: String) -> Self {
        Self { address, cluster: None }
    }

    pub(crate) fn of(config: &Config) -> Self {
        Self { address: local_address(config).to_string(), cluster: Some(config.cluster) }
    }

    pub(crate) fn overview(&self) -> Result<Overview> {
        let Self { address, cluster: expected } = self;
        let ask = || {
            let request = agent(Duration::from_secs(2)).get(format!("http://{address}/status"));
            anyhow::Ok(serde_json::from_reader(request.call()?.into_body().into_reader())?)
        };
        let OverviewText { cluster, epoch, is_dropped, voters, reports, observers } =
            ask().with_context(|| format!("no replica answers at {address}"))?;
        let reports = Vec::from_iter(voters.into_iter().zip(reports)).try_into()?;
        let overview = Overview { cluster, epoch, reports, observers };
        let is_ours = expected.is_none_or(|ours| ours.0.to_string() == overview.cluster);
        ensure!(
            is_ours,
            "the replica at {address} is of another cluster, {:.12}",
            overview.cluster
        );
        ensure!(
            !is_dropped,
            "the replica at {address} has been dropped from the cluster, and can tell nothing of it. \
             Stop it, and ask one of {}",
            name_replicas(&Vec::from_iter(overview.reports.ids().iter()))
        );
        Ok(overview)
    }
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
pub(crate) fn agent(time_limit: Duration) -> ureq::Agent {
    let config = ureq::Agent::config_builder().timeout_global(Some(time_limit)).proxy(None);
    config.http_status_as_error(false).build().into()
}
