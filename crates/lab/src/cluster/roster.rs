//! Changing a cluster's voters.

use anyhow::{Result, ensure};
use kestrel_client::Profile;
use kestrel_types::{REPLICAS_MAX, ReplicaId};
use serde_json::Value;

use super::{Cluster, Placement, Ports, TIMEOUT, kestrel_binary};

impl Cluster {
    /// Lays links from every site to the first observers that will be added, one beside each of these
    /// voters. Any other observer is reached with no delay once it votes. Call it before the replicas start.
    pub fn plan_spares(&mut self, beside: impl IntoIterator<Item = ReplicaId>) -> Result<()> {
        for (spare, voter) in (REPLICAS_MAX as u8..).map(ReplicaId).zip(beside) {
            let (site, ports) = (voter.index(), Ports::claim()?);
            let ways = self.network.lay_to(site, ports.addresses(ReplicaId(0)))?;
            for (from, (peers, _)) in self.ids().zip(&ways) {
                self.set(from, &format!("peer_addresses.{spare}={peers}"));
            }
            let gateways = ways.into_iter().map(|(_, gateway)| gateway).collect();
            self.planned.push_back(Placement { site, ports, gateways });
        }
        Ok(())
    }

    /// Runs `kestrel roster` with these words, and returns its JSON.
    pub async fn roster(&self, words: &str) -> Result<Value> {
        let (mut command, profile) =
            (tokio::process::Command::new(kestrel_binary()?), self.dir().join("cluster.toml"));
        command.args(["roster", "--json"]).args(words.split(' ')).arg("--profile").arg(&profile);
        command.args(["--deadline-ms", &TIMEOUT.as_millis().to_string()]).kill_on_drop(true);
        let output = command.env("XDG_STATE_HOME", self.sandbox.dir()).output().await?;
        let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "kestrel roster {words}: {}{}", out.trim(), errors.trim());
        *self.voters.lock() = Profile::load(profile)?.voters().ids();
        Ok(serde_json::from_str(&out)?)
    }

    /// Replaces each of these founding voters by an observer at its site, in one step.
    pub async fn replace(&self, voters: impl IntoIterator<Item = ReplicaId>) -> Result<()> {
        // With numbers of its own, the command sends nothing but the change.
        let client = rand::random::<u32>();
        let mut words = format!("change --client {client} --seq 1 --timeout {}", TIMEOUT.as_secs());
        for id in voters {
            let spare = self.observers.iter().find(|(_, it)| it.site == id.index());
            let how = if self.pid(id).is_some() { "release" } else { "drop" };
            words.extend(spare.map(|(spare, _)| format!(" --promote {spare} --{how} {id}")));
        }
        words.extend(
            self.ids().filter(|id| self.pid(*id).is_none()).map(|id| format!(" --without {id}")),
        );
        self.roster(&words).await.map(drop)
    }
}
