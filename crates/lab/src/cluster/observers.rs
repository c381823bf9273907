//! A cluster's observers. Once added, each is started, killed, paused and wiped by its id, as a voter is.

use std::{net::SocketAddr, process::Command};

use anyhow::{Context, Result, ensure};
use kestrel_client::Profile;
use kestrel_types::{MemberId, ReplicaId};
use kestrel_wan::Site;
use parking_lot::Mutex;

use super::{Cluster, Ports, Replica, eventually, kestrel_binary};

/// Where an observer runs.
pub(super) struct Placement {
    /// It shares the links of this site's voter, and so its delays and partitions.
    pub(super) site: Site,
    pub(super) ports: Ports,
    /// Where the members at each site reach it, if it was planned.
    pub(super) gateways: Vec<SocketAddr>,
}

impl Cluster {
    /// The ids of the observers, running or not.
    pub fn observers(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.observers.ids().iter()
    }

    /// Runs `kestrel observer add`, starts the observer and waits until it serves.
    pub async fn add_observer(
        &mut self,
        site: Site,
        source: Option<ReplicaId>,
    ) -> Result<ReplicaId> {
        let placement = match self.planned.pop_front_if(|it| it.site == site) {
            Some(planned) => planned,
            None => Placement { site, ports: Ports::claim()?, gateways: Vec::new() },
        };
        let mut words =
            format!("add --port {}", placement.ports.addresses(ReplicaId(0)).peers.port());
        words.extend(source.map(|source| format!(" --source {source}")));
        let id = self.change_observers(&words)?;
        let mut settings = self.replicas[ReplicaId(site as u8)].lock().settings.clone();
        settings.push(format!("witness_dir={}", serde_json::json!(self.marker_dir(id))));
        self.replicas.insert(id, Mutex::new(Replica { process: None, settings, program: None }));
        self.observers.insert(id, placement);
        self.start(id)?;
        self.observing(id).await?;
        Ok(id)
    }

    /// Runs `kestrel observer remove`, and leaves the process running.
    pub fn remove_observer(&mut self, id: ReplicaId) -> Result<()> {
        self.change_observers(&format!("remove {id}")).map(drop)
    }

    /// Waits until an observer answers a linearizable read.
    pub async fn observing(&self, id: ReplicaId) -> Result<()> {
        let options = Default::default();
        let operator =
            self.client_at(self.observers[id].site, MemberId::OPERATOR, options)?.pinned(id);
        let answered = eventually(|| async { operator.header(None).await.ok().map(drop) }).await;
        answered.with_context(|| format!("observer {id} does not serve\n{}", self.logs()))
    }

    fn change_observers(&mut self, words: &str) -> Result<ReplicaId> {
        let (mut command, profile) =
            (Command::new(kestrel_binary()?), self.dir().join("cluster.toml"));
        command.args(["observer", "--json"]).args(words.split(' ')).arg("--profile").arg(&profile);
        command.args(["--deadline-ms", &super::TIMEOUT.as_millis().to_string()]);
        let output = command.env("XDG_STATE_HOME", self.sandbox.dir()).output()?;
        let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "kestrel observer {words}: {out}{errors}");
        self.profile = Profile::load(profile)?;
        let shown: serde_json::Value = serde_json::from_str(&out)?;
        Ok(shown["observer"].as_str().context("it names no observer")?.parse()?)
    }
}
