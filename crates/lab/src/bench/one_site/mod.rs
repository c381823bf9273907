//! `--one-site`: the whole load of one replica, on a machine that could not carry all replicas and all members.
//!
//! Only a majority of the voters run. The worst site has the shipped program, and members that connect to it. Each
//! other voter is this program, which runs the same replica, and hands it [presigned batches](batches) of the other
//! members behind its client port.

mod batches;
mod injector;
mod pacer;

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_api::pb::BootstrapRequest;
use kestrel_client::bootstrap_replica;
use kestrel_server::{Config, Failure, Override};
use kestrel_types::{ReplicaId, quorum};
use kestrel_wan::Site;
use tokio::process::Command;
use tracing_subscriber::EnvFilter;

pub(super) use self::{batches::ACCEPTED_AFTER_US, injector::Briefing};
use super::args::ClusterArgs;
use crate::cluster::{Cluster, eventually};

/// The voters that run.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct OneSite {
    /// The worst site.
    pub(super) site: Site,
    /// The others.
    pub(super) injectors: Vec<ReplicaId>,
}

impl OneSite {
    /// The best leader, and those whose votes reach the worst site first. So its floor is that of the whole cluster.
    pub(super) fn of(args: &ClusterArgs) -> Result<Self> {
        let (sites, delays) = (args.replicas, args.network(args.replicas)?.delays);
        ensure!(sites > 1, "--one-site needs three replicas or more");
        let leader = delays.floor(sites).leader;
        let followers = (0..sites).filter(|site| *site != leader);
        let site =
            followers.max_by_key(|it| delays.three_hops(*it, leader, sites)).unwrap_or(leader);
        let mut others = Vec::from_iter((0..sites).filter(|other| *other != site));
        others.sort_by_key(|&it| {
            (it != leader, delays.one_way(leader, it) + delays.one_way(it, site))
        });
        let injectors = others[..quorum(sites) - 1].iter().map(|it| ReplicaId(*it as u8)).collect();
        Ok(Self { site, injectors })
    }

    /// Starts and bootstraps them. `kestrel bootstrap` and the first roll call would wait for the other voters, which
    /// need not fit in memory. So it vouches for these disks, which it has just made.
    pub(super) async fn start(&self, cluster: &Cluster) -> Result<()> {
        let program = std::env::current_exe()?;
        for &id in &self.injectors {
            cluster.install(id, Some(&program));
            cluster.start(id)?;
            cluster.install(id, None);
        }
        cluster.start(ReplicaId(self.site as u8))?;
        let key_path = cluster.dir().join("bootstrap.key");
        let key = fs::read_to_string(&key_path)?.trim().to_owned();
        let call = |id, disk| {
            let request = BootstrapRequest { key: key.clone(), disk };
            bootstrap_replica(cluster.profile(), None, id, request)
        };
        let voters = cluster.running();
        for &id in &voters {
            // A replica names its disk once it has loaded the genesis, however long that takes.
            while async { call(id, call(id, String::new()).await?.disk).await }.await.is_err() {
                ensure!(cluster.crashed(id).is_none(), "{}", cluster.crashes().join("\n"));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        for id in voters {
            let vouch = || async move {
                let output =
                    Command::from(cluster.command("vouch", id).ok()?).output().await.ok()?;
                output.status.success().then_some(())
            };
            eventually(vouch)
                .await
                .with_context(|| format!("{}replica {id} takes no vouch", cluster.logs()))?;
        }
        Ok(fs::remove_file(key_path)?)
    }
}

/// Where the injector of the replica with this directory for its boot marker listens. That path is short.
pub(super) fn socket_path(witness_dir: PathBuf) -> PathBuf {
    witness_dir.with_extension("socket")
}

/// The flags that the lab gives `kestrel start`.
#[derive(clap::Args)]
pub struct StartArgs {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    set: Vec<Override>,
}

/// Runs a replica with an injector beside it, until it is killed.
pub fn start_replica(args: &StartArgs) -> Result<()> {
    /// As in `kestrel start`, where it keeps snapshots from faulting their memory in again.
    const PURGE_DELAY_MS: std::ffi::c_long = 150_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).init();
    let config = Config::load(&args.config, &args.set)?;
    let listener = std::os::unix::net::UnixListener::bind(socket_path(config.witness_dir()))?;
    let beside = |gateway| {
        std::thread::spawn(move || {
            if let Err(error) = injector::serve(gateway, listener) {
                eprintln!("the injector failed: {error:#}");
            }
        });
    };
    kestrel_server::run_beside(&config, || mimalloc::collect(true), beside)
        .map_err(|it: Failure| it.exit())
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn the_reference_network_keeps_its_floor_with_four_voters() {
        let flags =
            ClusterArgs::augment_args(clap::Command::new("bench")).get_matches_from(["bench"]);
        let chosen = OneSite::of(&ClusterArgs::from_arg_matches(&flags).unwrap()).unwrap();
        assert_eq!(chosen, OneSite { site: 6, injectors: [3, 4, 2].map(ReplicaId).into() });
    }
}
