//! The orders that `kestrel recover`, `open` and `restore` take, where the ledger requires approvals.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use kestrel_api::{json, pb};
use kestrel_types::{ClusterId, Expiry, Power, Timestamp, Warrant};
use serde_json::{Value, json};

use crate::{certificate::replace, member::describe::time, output::show};

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Approval")]
pub(crate) struct WarrantOptions {
    /// Change nothing, but write an order to this new file, for `kestrel order approve`.
    #[arg(long, value_name = "FILE", conflicts_with = "order")]
    propose: Option<PathBuf>,
    /// For how many hours that order can be used.
    #[arg(long, default_value_t = 24, value_name = "HOURS")]
    valid_hours: u16,
    /// The order that the approvers have signed.
    #[arg(long, value_name = "FILE")]
    pub(crate) order: Option<PathBuf>,
}

impl WarrantOptions {
    /// Writes an order and reports that, if --propose was given.
    pub(crate) fn propose(
        &self,
        subject: impl FnOnce() -> Result<(ClusterId, Power)>,
        as_json: bool,
    ) -> Result<Option<ExitCode>> {
        let Some(path) = &self.propose else { return Ok(None) };
        ensure!(!path.exists(), "{} exists: name a new file", path.display());
        let (cluster, power) = subject()?;
        let warrant =
            Warrant { cluster, power, expires: expiry(self.valid_hours), signatures: Vec::new() };
        write(path, &warrant)?;
        let text = format!(
            "{}\n\nNothing was changed. Have the approvers run `kestrel order approve {path} --key KEY`, \
             and then run this command with --order {path}.",
            in_words(&warrant),
            path = path.display()
        );
        show(as_json, &json!({ "verdict": "proposed", "order_file": path }), text).map(Some)
    }

    /// The order that --order names.
    pub(crate) fn given(&self) -> Result<Option<Warrant>> {
        self.order.as_deref().map(read).transpose()
    }
}

/// This many hours from now.
pub(crate) fn expiry(hours: u16) -> Expiry {
    Expiry(
        (UNIX_EPOCH.elapsed().unwrap_or_default() + Duration::from_hours(hours.into())).as_secs(),
    )
}

/// Whether a file holds such an order, and not commands for the ledger.
pub(crate) fn is_in(path: &Path) -> bool {
    let fields = fs::read(path).ok().and_then(|bytes| json::parse(&bytes).ok());
    fields.is_some_and(|it| it.get("requests").is_none())
}

pub(crate) fn read(path: &Path) -> Result<Warrant> {
    let read =
        || anyhow::Ok(json::decode::<pb::Warrant>(&json::parse(&fs::read(path)?)?)?.try_into()?);
    read().with_context(|| {
        format!("cannot read an order to recover or restore in {}", path.display())
    })
}

pub(crate) fn write(path: &Path, warrant: &Warrant) -> Result<()> {
    replace(path, &format!("{:#}\n", to_json(warrant)))
}

pub(crate) fn to_json(warrant: &Warrant) -> Value {
    json::encode(&pb::Warrant::from(warrant))
}

pub(crate) fn in_words(warrant: &Warrant) -> String {
    let power = match warrant.power {
        Power::Recover(holder) => format!(
            "Let the holder of the public key {holder} shut the members out, RECOVER the cluster from \
             the disks that are left, and let the members in. A recovery can give up payments that were final."
        ),
        Power::Restore(height, header) => format!(
            "RESTORE the ledger as a new cluster, as it stood at height {height}, whose header has the hash \
             {header}. All that settled later is lost, and whoever restores gets the operator's new key."
        ),
    };
    format!(
        "An order about cluster {}:\n\n  {power}\n\nIt can be used until {}. It bears {} of the signatures.",
        warrant.cluster.0,
        time(Timestamp(warrant.expires.0.saturating_mul(1_000_000))),
        warrant.signatures.len(),
    )
}
