//! What kind of cluster to make, and founding it with `kestrel init` or `kestrel restore`.

use std::{
    fs,
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use anyhow::{Result, ensure};
use kestrel_types::{Policy, RulesVersion};
use kestrel_wan::{Conditions, Delays, Packets};

use super::{Addresses, kestrel_binary};
use crate::model::Opening;

/// The options of `kestrel init` that put members' limits beyond any load.
const NO_LIMITS: &[&str] = &[
    "--ranges-max=4000000000",
    "--transfers-per-second=4000000000",
    "--history-bytes-per-day=18000000000000000000",
];

/// What kind of cluster to make.
pub struct Spec {
    /// 1, 3, 5 or 7.
    pub replicas: usize,
    /// The network between the sites.
    pub network: Conditions,
    /// Makes it a network of real packets in place of a proxy. The process must have
    /// [a namespace of its own](kestrel_wan::enter_namespace).
    pub packets: Option<Packets>,
    /// The accounts that it starts with.
    pub genesis: Genesis,
    /// Members 1 to this get keys, as do all who own an account.
    pub members: u64,
    /// Whether members start with limits that no load reaches, rather than the defaults.
    pub is_unlimited: bool,
    /// Which signatures and approvals it requires. The default has bearer keys alone.
    pub policy: Policy,
    /// The rules of a new ledger, if they are not to be the newest.
    pub rules: Option<RulesVersion>,
    /// `KEY=VALUE` overrides of every replica's configuration.
    pub settings: Vec<String>,
    /// Confines all replicas together to this many cores.
    pub cores: Option<usize>,
    /// Where the cluster's directory is made.
    pub parent_dir: PathBuf,
}

/// What a cluster starts from: accounts in CSV (`account,member,balance`), or a backup.
pub enum Genesis {
    /// A file that exists.
    File(PathBuf),
    /// What writes the file's lines, header included.
    Written(WriteCsv),
    /// What `kestrel backup` wrote with any increments, and the [`dir`](super::Cluster::dir) of its cluster.
    Backup(Vec<PathBuf>, PathBuf),
    /// Likewise, but it may lack history that its cluster retained.
    ShortBackup(Vec<PathBuf>, PathBuf),
}

/// Writes a CSV file.
pub type WriteCsv = Box<dyn FnOnce(&mut dyn io::Write) -> io::Result<()> + Send>;

impl Spec {
    /// A cluster with no delays and these `(account, member, balance)`s, light enough that many
    /// can run side by side.
    pub fn with_accounts(replicas: usize, accounts: &[(u64, u64, i64)]) -> Self {
        let openings: Vec<_> = accounts.iter().map(|&line| Opening::from(line)).collect();
        Self {
            replicas,
            network: Delays::none(replicas).into(),
            packets: None,
            genesis: Genesis::Written(Box::new(|file| Opening::write_all(openings, file))),
            members: 1,
            is_unlimited: false,
            policy: Policy::default(),
            rules: None,
            settings: vec!["execution.threads=2".into()],
            cores: None,
            parent_dir: std::env::temp_dir(),
        }
    }

    /// Adds a `KEY=VALUE` override for every replica.
    #[must_use]
    pub fn set(mut self, setting: &str) -> Self {
        self.settings.push(setting.into());
        self
    }
}

pub(super) fn run_init(
    dir: &Path,
    genesis: Genesis,
    members: u64,
    is_unlimited: bool,
    policy: Policy,
    rules: Option<RulesVersion>,
    addresses: &[Addresses],
) -> Result<()> {
    let (mut command, mut old_keys, mut input) = (Command::new(kestrel_binary()?), None, None);
    let (members, limits) = (members.to_string(), if is_unlimited { NO_LIMITS } else { &[] });
    let policy = match policy.requires_signatures {
        true => format!("--approvals={}", policy.approvals),
        false => "--bearer-only".into(),
    };
    let init =
        [&["init", &policy, "--members", &members], limits, &["--no-total", "--genesis"]].concat();
    let shorten = matches!(genesis, Genesis::ShortBackup(..)).then_some("--shorten-history");
    match genesis {
        Genesis::File(path) => command.args(init).arg(path),
        Genesis::Written(write) => {
            input = Some(write);
            command.args(init).arg("/dev/stdin")
        }
        Genesis::Backup(backups, old) | Genesis::ShortBackup(backups, old) => {
            old_keys = Some(old.join("keys"));
            command
                .arg("restore")
                .args(shorten)
                .args(backups)
                .arg("--profile")
                .arg(old.join("cluster.toml"))
        }
    };
    command.args(rules.map(|rules| format!("--rules={rules}")));
    let ports = addresses.iter().flat_map(|at| [at.peers, at.clients, at.admin]);
    let ports: Vec<_> = ports.map(|address: SocketAddr| address.port().to_string()).collect();
    command.args(["--replicas", &addresses.len().to_string(), "--ports", &ports.join(",")]);
    command.arg("--dir").arg(dir);
    let mut output = match input {
        Some(write) => output_given(&mut command, write)?,
        None => command.output()?,
    };
    // A test that goes back to a backup means to give up whatever followed it.
    if let Some((_, height)) =
        String::from_utf8_lossy(&output.stderr).split_once("add --give-up-after ")
    {
        output = command.args(["--give-up-after", height.trim()]).output()?;
    }
    ensure!(output.status.success(), "kestrel: {}", String::from_utf8_lossy(&output.stderr));
    // The members keep their keys, and the operator has a new one.
    for entry in old_keys.map(fs::read_dir).transpose()?.into_iter().flatten() {
        let old = entry?;
        let new = dir.join("keys").join(old.file_name());
        if !new.exists() {
            fs::copy(old.path(), new)?;
        }
    }
    Ok(())
}

/// Runs a command that reads its input while that is written. A file of it could take gigabytes of the disk.
fn output_given(command: &mut Command, write: WriteCsv) -> io::Result<Output> {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn()?;
    let mut input = io::BufWriter::new(child.stdin.take().expect("it is piped"));
    let written = write(&mut input).and_then(|()| input.flush());
    drop(input);
    let output = child.wait_with_output()?;
    // A command that stopped reading has said why.
    if output.status.success() { written.map(|()| output) } else { Ok(output) }
}
