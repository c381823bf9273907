//! The cluster under test: one that the benchmark starts, or one that it is given.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use kestrel_client::{Client, Options, Profile};
use kestrel_types::{
    Admin, ClientId, Identity, KeyId, MemberId, MemberKey, Operation, Outcome, Policy, ReplicaId,
    ReplicaSet, Role, Seq,
};
use kestrel_wan::Site;
use tokio::time::timeout;

use super::{args::Args, attack::Attack, judge::Sender, one_site::OneSite};
use crate::cluster::{Cluster, Genesis, Spec, TIMEOUT, read_key};

pub(super) struct Venue {
    /// `None` if it runs elsewhere.
    pub(super) cluster: Option<Arc<Cluster>>,
    pub(super) dir: PathBuf,
    pub(super) profile: Profile,
    /// As the members at each site reach the cluster.
    site_profiles: Vec<Profile>,
    /// Whether their connections may pass through a proxy in this process.
    pub(super) has_proxy: bool,
    pub(super) one_site: Option<OneSite>,
}

impl Venue {
    /// Returns once the cluster is ready and its leader placed.
    pub(super) async fn open(args: &Args, is_signed: bool) -> Result<Self> {
        if let Some(dir) = args.remote.cluster_dir.clone() {
            let profile = Profile::load(dir.join("cluster.toml"))?;
            return Self::elsewhere(dir, vec![profile.clone(); profile.replicas.len()], false);
        }
        let one_site = args.one_site.then(|| OneSite::of(&args.cluster)).transpose()?;
        let genesis = match args.genesis.clone() {
            Some(path) => Genesis::File(path),
            None => {
                let population = args.load.population()?;
                Genesis::Written(Box::new(move |file| population.write_genesis(file)))
            }
        };
        let mut cluster = Cluster::init(Spec {
            replicas: args.cluster.replicas,
            network: args.cluster.network(args.cluster.replicas)?,
            packets: args.cluster.packets(),
            genesis,
            members: args.attack.as_ref().map_or(1, |_| args.load.members + Attack::MEMBERS),
            is_unlimited: args.trace.is_some() || !args.load.fits_default_limits(),
            rules: None,
            policy: Policy { requires_signatures: is_signed, approvals: 0 },
            settings: args.cluster.settings(),
            cores: args.cluster.cores,
            parent_dir: args.cluster.dir.clone().unwrap_or_else(std::env::temp_dir),
        })?;
        for (id, threads) in cluster.ids().zip(args.cluster.threads.iter().cycle()) {
            cluster.set(id, &format!("execution.threads={threads}"));
        }
        let replaced = ReplicaSet::from_iter(args.faults.iter().flat_map(|it| it.replaced()));
        cluster.plan_spares(replaced.iter())?;
        cluster.observer_cores = args.cluster.reader_cores.clone();
        let homes = Vec::from_iter(cluster.ids().map(|id| cluster.replica_dir(id)));
        crate::aged::fill_genesis(&homes, args.cluster.aged_ids)?;
        let directories = Vec::from_iter(cluster.ids().map(|id| cluster.data_dir(id)));
        args.cluster.aged_index().write(&directories)?;
        match &one_site {
            Some(one_site) => one_site.start(&cluster).await?,
            None => cluster.start_all()?,
        }
        cluster.ready().await?;
        for voter in replaced.iter() {
            cluster.add_observer(voter.index(), None).await?;
        }
        for voter in cluster.ids().cycle().take(args.cluster.observers.into()) {
            cluster.add_observer(voter.index(), Some(voter)).await?;
        }
        let site_profiles = cluster.ids().map(|id| cluster.profile_at(id.index())).collect();
        let venue = Self::elsewhere(cluster.dir(), site_profiles, true)?;
        Ok(Self { cluster: Some(Arc::new(cluster)), one_site, ..venue })
    }

    /// The cluster of this directory, which this process does not run.
    pub(super) fn elsewhere(
        dir: PathBuf,
        site_profiles: Vec<Profile>,
        has_proxy: bool,
    ) -> Result<Self> {
        let profile = Profile::load(dir.join("cluster.toml"))?;
        Ok(Self { cluster: None, dir, profile, site_profiles, has_proxy, one_site: None })
    }

    pub(super) fn sites(&self) -> usize {
        self.profile.replicas.len()
    }

    /// How this machine sends for the members of a site.
    pub(super) fn sender(&self, args: &Args, site: Site) -> Sender {
        match &self.one_site {
            Some(one_site) if one_site.site != site => Sender::Injectors,
            _ if args.remote.sends_for(site) => Sender::Clients,
            _ => Sender::Nobody,
        }
    }

    pub(super) fn profile_at(&self, site: Site) -> &Profile {
        &self.site_profiles[site]
    }

    pub(super) fn key(&self, member: MemberId) -> Result<MemberKey> {
        read_key(&self.dir, member)
    }

    /// The operator's client, with no proxy in its way.
    pub(super) fn operator(&self) -> Result<Client> {
        let options = Options { deadline: TIMEOUT, ..Options::default() };
        Ok(Client::new(&self.profile, self.key(MemberId::OPERATOR)?, options)?)
    }

    /// The replicas to compare at the end. If the faults left no majority to read the log from,
    /// the dead are started again.
    pub(super) async fn live_replicas(&self, args: &Args) -> Result<Vec<ReplicaId>> {
        if let Some(cluster) = &self.cluster {
            let has_leader =
                async { matches!(timeout(TIMEOUT / 4, cluster.leader()).await, Ok(Ok(_))) };
            let is_minority = 2 * cluster.running().len() < cluster.ids().len();
            if self.one_site.is_none() && (is_minority || !has_leader.await) {
                cluster.start_all()?;
            }
            return Ok(cluster.running());
        }
        let operator = self.operator()?;
        let probe = async |site| {
            let id = ReplicaId(site as u8);
            let header = timeout(args.load.time_limit, operator.pinned(id).header(None)).await;
            matches!(header, Ok(Ok(_))).then_some(id)
        };
        let sites = (0..self.sites()).filter(|&site| args.remote.sends_for(site));
        Ok(join_all(sites.map(probe)).await.into_iter().flatten().collect())
    }

    /// Admits the senders of a trace who own no account, so that their rows can be refused. Their keys go beside
    /// the others.
    pub(super) async fn admit_strangers(&self, members: &[MemberId]) -> Result<()> {
        let mut strangers = members.to_vec();
        strangers.retain(|&member| self.cluster.is_some() && self.key(member).is_err());
        if strangers.is_empty() {
            return Ok(());
        }
        let operator = self.operator()?;
        let own = ClientId { member: MemberId::OPERATOR, number: rand::random() };
        let mut decisions = Vec::new();
        for &member in &strangers {
            let identity = Identity { member, key: KeyId(1) };
            let key = match operator.signs() {
                true => MemberKey::signing(identity, rand::random()),
                false => MemberKey { identity, secret: rand::random(), signer: None },
            };
            fs::write(self.dir.join(format!("keys/member-{member}.key")), key.export())?;
        }
        for step in 0..2 {
            for (nth, &member) in (1..).zip(&strangers) {
                let key = self.key(member)?;
                let command = match step {
                    0 => Admin::AddMember { member, name: format!("member {member}").into() },
                    _ => Admin::adding(key.identity, key.credential(Role::Full)),
                };
                let seq = Seq(step * strangers.len() as u64 + nth);
                decisions.push(operator.submit(own.number, seq, Operation::Admin(command.into())));
            }
            for decision in decisions.drain(..) {
                let outcome = decision.await?.outcome;
                ensure!(outcome == Outcome::Settled, "admitting a member was {outcome}");
            }
        }
        Ok(())
    }
}
