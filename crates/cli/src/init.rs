//! `kestrel init`: makes a cluster's genesis, and the files that [`Layout`] lists.

use std::{
    collections::{BTreeSet, HashSet},
    fs::{self, File},
    io::BufReader,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Profile, ReplicaProfile};
use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_server::{
    Authority, CLUSTER_SIZES, first_header_file, write_approvers, write_creation_date, write_secret,
};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{
    ClusterId, Currency, Digest, MemberId, MemberLimits, PublicKey, ReplicaId, RulesVersion,
    SettlementModel, SigningKey, Timestamp, VerifyingKey,
};
use serde_json::json;

use crate::{
    bootstrap,
    certificate::{CERTIFICATE_DAYS, certify, certify_member, save_authority},
    first_keys::KeyOptions,
    layout::{Layout, create_private_dir},
    limits::LimitOptions,
    output::show,
    totals::{ExpectedTotal, Totals},
};

const GENESIS_FILE: &str = "genesis.snapshot";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to write the cluster. It must be empty or absent.
    #[arg(long)]
    dir: PathBuf,
    /// The opening accounts, as CSV with the header `account,member,balance[,currency]`. Balances
    /// are in minor units. A file that names no currency is in euros.
    #[arg(long, value_name = "CSV")]
    genesis: Option<PathBuf>,
    /// What the opening balances add up to in minor units, as in EUR=123450, for each currency. Take it
    /// from the system that made the file: it shows a file that was cut short.
    #[arg(long, value_name = "CURRENCY=N", value_delimiter = ',', requires = "genesis")]
    total: Vec<ExpectedTotal>,
    /// Check no total. Only for a generated ledger that holds no real money.
    #[arg(long, conflicts_with = "total")]
    no_total: bool,
    /// Admit members 1 to N, besides those that own an opening account. Each gets a key.
    #[arg(long, default_value_t = 0, value_name = "N")]
    members: u64,
    /// Create nothing unless the ledger fits on machines with this much memory. It must always fit on this one.
    #[arg(long, value_name = "GIB")]
    memory_gib: Option<u64>,
    #[command(flatten)]
    sites: Sites,
    /// Each replica's public key, from `kestrel key new-replica` on its own machine [default: make them
    /// all here]
    #[arg(long, value_name = "PUBLIC_KEY", value_delimiter = ',')]
    replica_keys: Vec<PublicKey>,
    #[command(flatten, next_help_heading = "The limits that each member starts with")]
    limits: LimitOptions,
    #[command(flatten)]
    keys: KeyOptions,
    /// The currencies whose balances are money, which members pay in beforehand and may withdraw.
    #[arg(long, value_name = "CURRENCY", value_delimiter = ',', help_heading = "Settlement")]
    prefunded: Vec<Currency>,
    /// The currencies whose net debits are settled elsewhere after each close. No other can be settled.
    #[arg(long, value_name = "CURRENCY", value_delimiter = ',', help_heading = "Settlement")]
    net: Vec<Currency>,
    /// The rules that the ledger begins with. Tests use it to get a ledger like an earlier release's.
    #[arg(long, hide = true, default_value_t = RulesVersion::NEWEST)]
    rules: RulesVersion,
}

/// Where a cluster's replicas will run.
#[derive(clap::Args)]
pub(crate) struct Sites {
    /// How many replicas: 1, 3, 5 or 7 [default: one for each host, or else 7].
    #[arg(long)]
    replicas: Option<usize>,
    /// Each replica's host name or address [default: all on 127.0.0.1].
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Replica i listens for peers on this plus 3i, and for clients and the operator on the next two.
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// Instead of --base-port, each replica's three ports in turn.
    #[arg(long, value_delimiter = ',', conflicts_with = "base_port")]
    ports: Vec<u16>,
    /// Have the replicas require a client certificate of each member, and write one for each.
    #[arg(long)]
    pub(crate) member_certificates: bool,
}

/// Where one replica will run.
pub(crate) struct Site {
    host: String,
    peer_port: u16,
    client_port: u16,
    admin_port: u16,
    pub(crate) requires_member_certificates: bool,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let (oldest, newest) = (RulesVersion::V3, RulesVersion::NEWEST);
    ensure!((oldest..=newest).contains(&args.rules), "--rules must be from {oldest} to {newest}");
    let (layout, sites) = (Layout(args.dir.clone()), args.sites.resolve()?);
    let accounts = args.genesis.as_deref().map(read_accounts).transpose()?.unwrap_or_default();
    let totals = Totals::of(&accounts);
    if args.genesis.is_some() && !args.no_total {
        totals.check(&args.total)?;
    }
    let memory_gib = kestrel_server::machine_gib_for(accounts.len() as u64);
    ensure!(
        args.memory_gib.is_none_or(|gib| gib >= memory_gib),
        "with {} accounts, each replica needs {memory_gib} GiB of memory, which is more than --memory-gib",
        accounts.len()
    );
    kestrel_server::require_memory_for(accounts.len() as u64)?;
    let owners = accounts.iter().fold(HashSet::new(), |mut owners, account| {
        owners.insert(account.owner);
        owners
    });
    let members: BTreeSet<_> = (0..=args.members).map(MemberId).chain(owners).collect();
    let (member_count, account_count) = (members.len() - 1, accounts.len());
    let members = members.into_iter().map(|id| match id {
        MemberId::OPERATOR => (id, "Operator".into()),
        _ => (id, format!("Member {id}")),
    });
    let limits = MemberLimits::default().with(args.limits.into());
    if let Some(currency) = args.net.iter().find(|it| args.prefunded.contains(it)) {
        bail!("{currency} cannot be both --prefunded and --net");
    }
    let prefunded = args.prefunded.iter().map(|it| (*it, SettlementModel::Prefunded));
    let models = prefunded.chain(args.net.iter().map(|it| (*it, SettlementModel::Net)));
    let profile = create(
        &layout,
        &sites,
        members.collect(),
        (accounts, models.collect()),
        (args.rules, limits),
        (&args.keys, &args.replica_keys),
    )?;

    let (cluster, dir) = (profile.cluster.0, layout.0.display());
    let summary = json!({
        "cluster": cluster.to_string(),
        "profile": layout.profile(),
        "replicas": Vec::from_iter(layout.configs()),
        "members": member_count,
        "accounts": account_count,
        "memory_gib": memory_gib,
        "totals": totals.to_json(),
    });
    let own_keys = match args.replica_keys.is_empty() {
        true => "Whoever has most of their signing.key files can forge any receipt.",
        false => "First put that machine's own signing.key into it.",
    };
    let more_keys = args.keys.advice(&layout);
    let text = format!(
        "Created cluster {cluster:.12}: {} replicas, {member_count} members, \
         {account_count} accounts.\nEach replica needs {memory_gib} GiB of memory.\n\n{totals}  \
         {dir}/replica-N/     keep a copy, take each to its machine, and there run\n      \
         kestrel start --config replica-N/replica.toml\n      {own_keys}\n  \
         {dir}/cluster.toml   give it to every member\n  \
         {dir}/keys/member-*  give each member its own files, and then delete them\n  \
         {dir}/keys/operator* keep it safe: it is the only key that administers the ledger\n  \
         {dir}/keys/archiver* give it to `kestrel archive`: it reads and trims the history\n  \
         {more_keys}{dir}/authority/     keep it safe, and on none of the replicas\n\n\
         Once every replica has started, run `kestrel bootstrap --dir {dir}`.",
        sites.len(),
    );
    show(json, &summary, text)
}

fn read_accounts(path: &Path) -> Result<Vec<GenesisAccount>> {
    let read = || anyhow::Ok(GenesisAccount::from_csv(BufReader::new(File::open(path)?))?);
    read().with_context(|| format!("cannot read the opening accounts in {}", path.display()))
}

/// Creates a new cluster of these named members, among whom is the operator, with a key for each.
pub(crate) fn create(
    layout: &Layout,
    sites: &[Site],
    members: Vec<(MemberId, String)>,
    (accounts, settlement_models): (Vec<GenesisAccount>, Vec<(Currency, SettlementModel)>),
    (rules, limits): (RulesVersion, MemberLimits),
    (key_options, replica_keys): (&KeyOptions, &[PublicKey]),
) -> Result<Profile> {
    ensure_empty(&layout.0)?;
    let replica_keys = ReplicaKeys::given_or_made(replica_keys, sites)?;
    let keys = key_options.draw(layout, members.iter().map(|(id, _)| *id))?;
    let members = members.into_iter().map(|(id, name)| GenesisMember {
        id,
        name: name.into(),
        keys: Vec::new(),
    });
    let genesis = Genesis {
        cluster: ClusterId(Digest(rand::random())),
        secret: rand::random(),
        // Ledger time never goes back, so one machine's clock must not set it. The first block does.
        time: Timestamp(0),
        limits: Limits { member: limits, ..Limits::default() },
        members: members.collect(),
        credentials: keys.credentials.clone(),
        policy: keys.policy,
        accounts,
        settlement_models,
    };
    let threads = std::thread::available_parallelism()?.get().min(8);
    let mut ledger = Ledger::genesis_under(rules, genesis, kestrel_ledger::Options { threads })?;
    keys.write()?;
    found(layout, sites, &replica_keys, &mut ledger)
}

/// Creating a cluster over another would destroy its keys.
pub(crate) fn ensure_empty(dir: &Path) -> Result<()> {
    let is_empty = fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty: choose another directory", dir.display());
    Ok(())
}

/// A new key for each replica to vote with.
pub(crate) fn signing_keys(sites: &[Site]) -> Vec<SigningKey> {
    sites.iter().map(|_| SigningKey::from_bytes(&rand::random())).collect()
}

/// The replicas' keys for votes, by id.
pub(crate) struct ReplicaKeys {
    public: Vec<VerifyingKey>,
    /// Empty if each machine has made its own.
    secret: Vec<SigningKey>,
}

impl ReplicaKeys {
    pub(crate) fn made_here(secret: Vec<SigningKey>) -> Self {
        Self { public: secret.iter().map(SigningKey::verifying_key).collect(), secret }
    }

    fn given_or_made(given: &[PublicKey], sites: &[Site]) -> Result<Self> {
        if given.is_empty() {
            return Ok(Self::made_here(signing_keys(sites)));
        }
        let (count, distinct) = (sites.len(), BTreeSet::from_iter(given.iter().map(|key| key.0.0)));
        ensure!(
            [given.len(), distinct.len()] == [count; 2],
            "--replica-keys must name {count} different keys"
        );
        let checked =
            |key: &PublicKey| key.checked().with_context(|| format!("{key} is not a public key"));
        Ok(Self { public: given.iter().map(checked).collect::<Result<_>>()?, secret: Vec::new() })
    }
}

/// Writes the authority, the replicas and the profile of a cluster that starts from this state.
pub(crate) fn found(
    layout: &Layout,
    sites: &[Site],
    keys: &ReplicaKeys,
    ledger: &mut Ledger,
) -> Result<Profile> {
    let cluster = ledger.final_header().cluster;
    let authority = Authority::generate(cluster)?;
    let ca_certificate = save_authority(&authority, &layout.authority())?;
    let replicas = sites.iter().zip(&keys.public).map(|(site, key)| ReplicaProfile {
        address: site.address(site.client_port),
        public_key: *key,
    });
    let profile = Profile {
        cluster,
        ca_certificate,
        replicas: replicas.collect(),
        observers: Default::default(),
        timeline: None,
        handovers: Vec::new(),
        handovers_file: None,
    };

    let first = layout.replica(ReplicaId(0));
    kestrel_node::save_snapshot(&RealDisk::new(&first)?, GENESIS_FILE, &ledger.checkpoint(), None)?;
    let approvers = ledger.final_state().approvers();
    for id in (0..sites.len() as u8).map(ReplicaId) {
        let home = layout.replica(id);
        if home != first {
            create_private_dir(&home)?;
            share_genesis(&first.join(GENESIS_FILE), &home)?;
        }
        let hosts = [sites[id.index()].host.clone()];
        certify(
            &authority,
            &profile.replicas[id.index()].public_key,
            id,
            &hosts,
            CERTIFICATE_DAYS,
            &home,
        )?;
        fs::write(home.join("ca.pem"), &profile.ca_certificate)?;
        if let Some(key) = keys.secret.get(id.index()) {
            write_secret(&home.join("signing.key"), &(hex::encode(key.as_bytes()) + "\n"))?;
        }
        write_approvers(&home, approvers.as_ref())?;
        if ledger.final_header().time == Timestamp(0) {
            write_creation_date(&home)?;
        }
        let peers = sites.iter().map(|site| site.addresses().0).collect();
        fs::write(layout.config(id), settings(id, &profile, &sites[id.index()], peers))?;
    }
    bootstrap::write_key(layout, sites.len())?;
    if sites.iter().any(|site| site.requires_member_certificates) {
        for member in ledger.final_state().members() {
            certify_member(&authority, member, CERTIFICATE_DAYS, layout)?;
        }
    }
    fs::write(layout.profile(), profile.to_toml())?;
    sync_tree(&layout.0)?;
    Ok(profile)
}

/// The keys exist nowhere else, so a power cut must not leave a ledger that has none.
fn sync_tree(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

/// Syncs a directory and the files in it, but nothing below it.
pub(crate) fn sync_files(dir: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(dir)? {
        File::open(entry?.path())?.sync_all()?;
    }
    File::open(dir)?.sync_all()
}

/// Gives a replica's directory the genesis, unless it has it.
pub(crate) fn share_genesis(original: &Path, home: &Path) -> std::io::Result<()> {
    let first_header = first_header_file(&original.to_string_lossy());
    if fs::exists(&first_header)? {
        RealDisk::new(home)?.replace(&first_header_file(GENESIS_FILE), &fs::read(first_header)?)?;
    }
    let (copy, draft) = (home.join(GENESIS_FILE), home.join("genesis.new"));
    if copy.exists() || fs::hard_link(original, &copy).is_ok() {
        return Ok(());
    }
    fs::copy(original, &draft).and_then(|_| fs::rename(draft, copy))
}

/// The text of a `replica.toml`. `peers` says where to dial each voter.
pub(crate) fn settings(
    id: ReplicaId,
    profile: &Profile,
    site: &Site,
    peers: Vec<String>,
) -> String {
    let list = |items: Vec<String>| {
        let lines = items.into_iter().map(|item| format!("    {},\n", toml::Value::from(item)));
        format!("[\n{}]", String::from_iter(lines))
    };
    format!(
        include_str!("replica.toml.in"),
        id = id,
        cluster = profile.cluster.0,
        public_keys =
            list(profile.replicas.iter().map(|one| hex::encode(one.public_key)).collect()),
        peers = list(peers),
        require_member_certificates = site.requires_member_certificates,
        listen_peers = SocketAddr::new(site.interface(), site.peer_port),
        listen_clients = SocketAddr::new(site.interface(), site.client_port),
        listen_admin = SocketAddr::new(Ipv4Addr::LOCALHOST.into(), site.admin_port),
    )
}

impl Sites {
    pub(crate) fn resolve(&self) -> Result<Vec<Site>> {
        let count =
            self.replicas.unwrap_or(if self.hosts.is_empty() { 7 } else { self.hosts.len() });
        ensure!(CLUSTER_SIZES.contains(&count), "a cluster has 1, 3, 5 or 7 replicas, not {count}");
        let hosts = match &self.hosts[..] {
            [] => vec![Ipv4Addr::LOCALHOST.to_string(); count],
            hosts => hosts.to_vec(),
        };
        ensure!(hosts.len() == count, "--hosts must name {count} hosts, one for each replica");
        let ports = match &self.ports[..] {
            [] => (self.base_port..=u16::MAX).take(3 * count).collect(),
            ports => ports.to_vec(),
        };
        ensure!(ports.len() == 3 * count, "{count} replicas need {} ports", 3 * count);
        let sites = hosts.into_iter().zip(ports.as_chunks().0);
        let site = |(host, ports): (_, &_)| Site::new(host, *ports, self.member_certificates);
        Ok(sites.map(site).collect())
    }
}

impl Site {
    /// Its ports are those for peers, for clients and for the operator.
    pub(crate) fn new(host: String, ports: [u16; 3], requires_member_certificates: bool) -> Self {
        let [peer_port, client_port, admin_port] = ports;
        Self { host, peer_port, client_port, admin_port, requires_member_certificates }
    }

    /// Where peers dial it, and where clients do.
    pub(crate) fn addresses(&self) -> (String, String) {
        (self.address(self.peer_port), self.address(self.client_port))
    }

    fn address(&self, port: u16) -> String {
        match self.host.parse::<IpAddr>() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    /// What to listen on. A machine's public address is often on none of its interfaces.
    fn interface(&self) -> IpAddr {
        match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }
}
