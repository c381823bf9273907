//! `kestrel dev`: a whole cluster on one machine, as real processes with real TLS and fsync.
//!
//! It starts again any replica that dies, so that a newcomer can kill one and watch.

mod demo;
mod network;
mod supervisor;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_client::Profile;
use kestrel_server::{Config, Diagnosis, DirectoryLock, Report};
use kestrel_types::{MemberId, ReplicaId};
use serde_json::json;
use tokio::{
    signal::unix::{SignalKind, signal},
    task::spawn_blocking,
    time::{Instant, sleep},
};

use self::{network::Network, supervisor::Supervisor};
use crate::{
    admin::Port,
    bootstrap::bootstrap,
    first_keys::KeyOptions,
    init,
    layout::{DEV_DIR, Layout},
    member::session::read_key,
    output::show,
    status,
};

/// After this long, it says why the cluster is not up yet.
const TIMEOUT: Duration = Duration::from_secs(15);
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where the cluster is kept from one run to the next. Delete it to start afresh.
    #[arg(long, default_value = DEV_DIR)]
    dir: PathBuf,
    /// Have a new cluster require signatures and approvals, as `kestrel init` does.
    #[arg(long)]
    signed: bool,
    /// Put the replicas 20 to 80 ms apart, as on the reference network.
    #[arg(long)]
    wan: bool,
    /// Send this many demo transfers a second.
    #[arg(long, value_name = "RATE", num_args = 0..=1, default_missing_value = "5000")]
    traffic: Option<u32>,
    /// The console's port. If it is taken, another is chosen.
    #[arg(long, default_value_t = 7399)]
    console_port: u16,
    #[command(flatten, next_help_heading = "On the first run only")]
    sites: init::Sites,
}

pub(crate) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    // First of all, or a signal could leave half a cluster, which no later run would take.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let layout = Layout(args.dir.clone());
    if !layout.profile().exists() {
        let (sites, limits) = (args.sites.resolve()?, Default::default());
        init::create(
            &layout,
            &sites,
            demo::members(),
            (demo::accounts(), Vec::new()),
            (kestrel_types::RulesVersion::NEWEST, limits),
            (&KeyOptions::usual(!args.signed), &[]),
        )?;
    }
    let _lock = DirectoryLock::take(&layout.0)?;
    let founders = kestrel_client::Profile::load(layout.profile())?.replicas.len();
    let configs: Result<Vec<_>, _> =
        layout.configs().take(founders).map(|path| Config::load(&path, &[])).collect();
    let configs = configs?;
    configs.iter().try_for_each(crate::old_files::refuse_old_files)?;
    ensure_as_asked(&args, &layout, &configs)?;
    let mut network = Network::new(&configs, args.wan)?;

    let mut supervisor = Supervisor::default();
    for config in &configs {
        supervisor.start(&layout, config.id, &network.peers_from(config.id)?)?;
    }
    let pids = supervisor.pids();
    let serve = async {
        eprintln!("Starting {} replicas...", configs.len());
        if layout.bootstrap_key().exists() {
            bootstrap(&layout, &Profile::load(layout.profile())?, BOOTSTRAP_TIMEOUT).await?;
        }
        let leader = wait_until_serving(&configs).await?;
        let console = network::front_console(&configs, args.console_port).await?;
        if let Some(rate) = args.traffic {
            demo::start_traffic(&layout, &mut network, rate)?;
        }
        let operator = read_key(&layout.key(MemberId::OPERATOR))?;
        let console = format!("http://{console}/#{}", operator.reveal());
        Welcome { layout: &layout, args: &args, console, pids, leader }.print(json)?;
        std::future::pending().await
    };
    let ended = tokio::select! {
        failed = serve => failed,
        failed = supervisor.watch() => failed,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    };
    supervisor.stop().await;
    ended?;
    // They would lie in memory until the next reboot, and all replicas start together anyway.
    configs.iter().for_each(|config| drop(std::fs::remove_dir_all(config.witness_dir())));
    eprintln!("\nStopped. The ledger is kept in {}.", layout.0.display());
    Ok(ExitCode::SUCCESS)
}

/// Somebody who tests signatures or certificates must not be given a cluster that does without them.
fn ensure_as_asked(args: &Args, layout: &Layout, configs: &[Config]) -> Result<()> {
    let made_without = |flag: &str| {
        let dir = layout.0.display();
        format!(
            "the cluster in {dir} was made without {flag}: delete that directory, or name another with --dir"
        )
    };
    let signs = || read_key(&layout.key(MemberId::OPERATOR)).map(|key| key.signer.is_some());
    ensure!(!args.signed || signs()?, made_without("--signed"));
    let requires_certificates = configs.iter().any(|it| it.tls.require_member_certificates);
    ensure!(
        !args.sites.member_certificates || requires_certificates,
        made_without("--member-certificates")
    );
    Ok(())
}

/// Returns the leader.
async fn wait_until_serving(configs: &[Config]) -> Result<ReplicaId> {
    let ports = Vec::from_iter(configs.iter().map(Port::of));
    let mut explain_at = Instant::now() + TIMEOUT;
    loop {
        sleep(Duration::from_millis(100)).await;
        let ports = ports.clone();
        let Ok(overview) = spawn_blocking(move || status::survey(&ports)).await? else {
            continue;
        };
        let leader_of =
            |report: &Option<Report>| report.as_ref().filter(|report| report.serving)?.leader;
        let leader = overview.reports.values().next().and_then(leader_of);
        if let Some(leader) =
            leader.filter(|_| overview.reports.values().all(|one| leader_of(one) == leader))
        {
            return Ok(leader);
        }
        if Instant::now() >= explain_at {
            let Diagnosis { summary, advice, .. } = Diagnosis::of(&overview.reports, &[]);
            eprintln!("Still waiting. {summary}\n{}", advice.join("\n"));
            explain_at += TIMEOUT;
        }
    }
}

/// What to type next.
struct Welcome<'a> {
    layout: &'a Layout,
    args: &'a Args,
    console: String,
    pids: Vec<u32>,
    leader: ReplicaId,
}

impl Welcome<'_> {
    fn print(&self, json: bool) -> Result<()> {
        let Self { layout, args, console, pids, leader } = self;
        let summary = json!({ "profile": layout.profile(), "console": console, "pids": pids });
        let program = std::env::args().next().context("a process has a name")?;
        let (dir, key) = (layout.0.display(), layout.key(MemberId(1)));
        let (profile, status_dir) = match layout.0.as_os_str() == DEV_DIR {
            true => Default::default(),
            false => (
                format!("export KESTREL_PROFILE={dir}/cluster.toml\n    "),
                format!(" --dir {dir}"),
            ),
        };
        let gateway = &Profile::load(layout.profile())?.replicas[0].address;
        let text = format!(
            "\nKestrel is up: {replicas} replicas{apart}, led for now by replica {leader}.\n\n\
             Watch it:   {console}\n\n\
             Members 1 to {members} each own funded accounts: member 1 has 101 to 105, member 2 \
             has 201 to 205.\nIn another terminal:\n\n    \
             {profile}{program} transfer --from 101 --to 201 --amount 2500\n    \
             {program} balance 101\n    \
             {program} feed --as 2\n    \
             {program} status{status_dir}\n    \
             {program} key bearer {key} | sed 's/^/Authorization: Bearer /' |\n        \
             curl --cacert {dir}/authority/ca.pem -H @- https://{gateway}/v1/accounts/101\n\n\
             Kill any replica, and it is started again a little later. Their processes are \
             {pids:?}:\n\n    kill -9 {leader_pid}\n\n\
             {hint}Logs are in {dir}/replica-N/replica.log. Ctrl-C stops everything.",
            replicas = pids.len(),
            apart = if args.wan { ", 20 to 80 ms apart" } else { "" },
            members = demo::BANKS.len(),
            key = key.display(),
            leader_pid = pids[leader.index()],
            hint = if args.traffic.is_none() { "Try `dev --wan --traffic` too. " } else { "" },
        );
        show(json, &summary, text).map(drop)
    }
}
