//! `kestrel restore`: founds a new cluster on the state at the end of a backup.
//!
//! The new cluster has its own id, authority and signing keys, so no replica of the old one can
//! join it or vote in it. Members' keys and used numbers are part of the state and carry over, and
//! so does the history: a retry of an old request still gets its first outcome.
//!
//! The new keys sign that history again, so the new profile alone proves whatever was kept. Trusting
//! the old keys instead would prove what was lost too, and anything at all if they have leaked.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use kestrel_cli::Backup;
use kestrel_ledger::Ledger;
use kestrel_server::restored_history_dir;
use kestrel_store::{Disk, History, HistoryOptions, RealDisk};
use kestrel_types::{Certificate, ClusterId, Digest, FinalBlock, ReplicaId, SigningKey, quorum};
use rayon::prelude::*;
use serde_json::json;

use crate::{
    init::{Sites, ensure_empty, found, signing_keys},
    layout::Layout,
    member::session::Cluster,
    output::show,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What `kestrel backup` wrote, and any increments to it. They are checked against the old
    /// cluster's --profile.
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    /// Where to write the new cluster. It must be empty or absent.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    sites: Sites,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let (layout, sites) = (Layout(args.dir.clone()), args.sites.resolve()?);
    ensure_empty(&layout.0)?;
    let backup = Backup::open(&args.backups, args.cluster.load()?.keys())?;
    let (cluster, keys) = (ClusterId(Digest(rand::random())), signing_keys(&sites));
    let history_dir = |id| restored_history_dir(&layout.replica(ReplicaId(id as u8)), cluster);
    let first = RealDisk::new(history_dir(0))?;
    let mut ledger = refound(&backup, &first, cluster, &keys).inspect_err(|_| {
        // Nothing unproven is left where it could be mistaken for a replica's disk.
        let _ = fs::remove_dir_all(layout.replica(ReplicaId(0)));
    })?;
    (1..sites.len()).try_for_each(|id| copy_files(&first, &history_dir(id)))?;
    let cluster = found(&layout, &sites, &keys, &mut ledger)?.cluster.0;

    let (height, dir) = (backup.manifest.end.header.height, layout.0.display());
    let summary = json!({
        "cluster": cluster.to_string(),
        "profile": layout.profile(),
        "replicas": Vec::from_iter(layout.configs()),
        "restored_height": height,
    });
    let text = format!(
        "Founded cluster {cluster:.12} on the ledger as it stood at height {height}. Whatever was \
         settled after that is not in it.\n\n  \
         {dir}/replica-N/     copy each to its machine, and there run\n      \
         kestrel start --config replica-N/replica.toml\n  \
         {dir}/cluster.toml   give it to every member; their keys and the operator's still hold\n  \
         {dir}/authority/     keep it safe, and on none of the replicas\n\n\
         Make sure that the old cluster is stopped. Then, once every new replica has started, run \
         `kestrel bootstrap --dir {dir}`."
    );
    show(json, &summary, text)
}

/// Verifies the backup, and writes its history to a replica's disk on the way.
fn refound(
    backup: &Backup,
    disk: &RealDisk,
    cluster: ClusterId,
    keys: &[SigningKey],
) -> Result<Ledger> {
    let mut history = History::open(disk.clone(), HistoryOptions::default())?;
    history.give_up_through(backup.manifest.first.previous())?;
    let verified = backup.verify(backup.newest_snapshot(), |mut blocks| {
        let certificates = blocks.par_iter_mut().filter_map(|block| block.certificate.as_mut());
        certificates.for_each(|certificate| endorse(certificate, cluster, keys));
        blocks.iter().try_for_each(|block| history.append(block))
    })?;
    let ledger = verified.ledger.refound(cluster);
    history.append(&FinalBlock::founding(*ledger.final_header()))?;
    history.sync()?;
    Ok(ledger)
}

/// Replaces the old cluster's signatures with those of a majority of the new one.
fn endorse(certificate: &mut Certificate, cluster: ClusterId, keys: &[SigningKey]) {
    let signers = (0..).map(ReplicaId).zip(&keys[..quorum(keys.len())]);
    certificate.signatures =
        signers.map(|(id, key)| (id, certificate.claim.sign(cluster, key))).collect();
}

fn copy_files(from: &RealDisk, to: &Path) -> Result<()> {
    let to = RealDisk::new(to)?;
    for name in from.list()? {
        let copy = to.path().join(&name);
        fs::copy(from.path().join(&name), &copy)
            .and_then(|_| fs::File::open(&copy)?.sync_all())
            .with_context(|| format!("cannot write {}", copy.display()))?;
    }
    Ok(to.sync()?)
}
