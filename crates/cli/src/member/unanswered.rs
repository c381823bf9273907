//! A record, on this machine, of each issue of money that has no name and whose outcome was never shown.
//!
//! Without a reference, an id or a number, the ledger cannot tell a repeat from a second issue of the same
//! amount, and neither can the command. So it sends neither until the user has said which is meant.
//!
//! A record is an empty file whose name says everything. It is durable before the request is sent, and is
//! locked while its command runs.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
};

use anyhow::{Context, Result, bail};
use kestrel_types::{Admin, Operation};
use tempfile::NamedTempFile;

use super::{request_key::Key, session::Session, state::state_directory};

/// The records of the issues of one amount to one account.
pub(super) struct Unanswered {
    directory: PathBuf,
    prefix: String,
    /// This command's own record, which it holds locked.
    own: Option<File>,
}

impl Unanswered {
    /// `None` for any other operation, and where the machine has no place for records or leases.
    pub(super) fn of(session: &Session, operation: &Operation) -> Option<Self> {
        let Operation::Admin(admin) = operation else { return None };
        let Admin::Issue { account, amount } = **admin else { return None };
        let (cluster, member) = (session.client.cluster(), session.client.identity().member);
        let prefix = format!("issue_{}_{member}_{account}_{amount}_", hex::encode(cluster.0.0));
        Some(Self { directory: state_directory().ok()?, prefix, own: None })
    }

    /// Fails if an equal command has ended without an outcome. One that still runs is another issue.
    pub(super) fn ensure_none(&self) -> Result<()> {
        for (path, key) in self.list().with_context(|| self.directory.display().to_string())? {
            let is_running = File::open(&path).is_ok_and(|file| file.try_lock_shared().is_err());
            if let Some(id) = key.id.filter(|_| !is_running && path.exists()) {
                bail!(
                    "nothing more was sent: the same issue was sent before, and may have settled. To finish \
                     that one, repeat the command with {key} --id {id}. To issue the amount a second time, \
                     give it a --reference"
                );
            }
        }
        Ok(())
    }

    /// Records that the issue is about to be sent under `key`.
    pub(super) fn record(&mut self, Key { client, seq, id }: Key) -> Result<()> {
        let id = id.expect("an issue with a fresh number has a fresh id");
        let path = self.directory.join(format!("{}{client}_{seq}_{id}", self.prefix));
        let create = || {
            let file = NamedTempFile::new_in(&self.directory)?;
            file.as_file().lock()?;
            let file = file.persist(&path)?;
            File::open(&self.directory)?.sync_all()?;
            io::Result::Ok(file)
        };
        self.own = Some(create().with_context(|| path.display().to_string())?);
        Ok(())
    }

    /// Whether this command made the first attempt, so that no other can have settled.
    pub(super) fn is_first_attempt(&self) -> bool {
        self.own.is_some()
    }

    /// Deletes the record that `key` names. One that cannot be deleted only costs a needless refusal.
    pub(super) fn forget(&self, key: Key) {
        for (path, first) in self.list().unwrap_or_default() {
            let same_number = (first.client, first.seq) == (key.client, key.seq);
            if key.id.map_or(same_number, |id| first.id == Some(id)) {
                _ = fs::remove_file(path);
            }
        }
    }

    fn list(&self) -> io::Result<Vec<(PathBuf, Key)>> {
        let entries = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let mut parts = name.to_str()?.strip_prefix(&self.prefix)?.split('_');
            let (client, seq) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some((entry.path(), Key { client, seq, id: Some(parts.next()?.parse().ok()?) }))
        };
        Ok(entries.into_iter().filter_map(parse).collect())
    }
}
