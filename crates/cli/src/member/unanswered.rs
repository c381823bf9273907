//! A record, on this machine, of each payment that has no name and whose outcome was never shown.
//!
//! Without an id or a number, the ledger cannot tell a repeat from a second, equal payment, and neither can the
//! command. So it sends neither until the user has said which is meant.
//!
//! A record is an empty file whose name says everything. It is durable before the request is sent, and is
//! locked while its command runs.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use kestrel_types::{ClusterId, Operation, ReadToken, codec};
use tempfile::NamedTempFile;

use super::{request_key::Key, session::Session, state::state_directory};

/// The records of one member's equal payments.
pub(super) struct Unanswered {
    directory: PathBuf,
    cluster: ClusterId,
    /// The part of a name that follows the cluster, and says whose payment it is, and which.
    payment: String,
    /// This command's own record, which it holds locked.
    own: Option<Arc<File>>,
}

impl Unanswered {
    /// `None` for an operation that a second run cannot pay again, and where the machine has no place for
    /// records or leases.
    pub(super) fn of(session: &Session, operation: &Operation) -> Option<Self> {
        let operation = operation.inner();
        if !matches!(
            operation,
            Operation::Transfer(_)
                | Operation::Linked(_)
                | Operation::Offer { .. }
                | Operation::Return(_)
        ) {
            return None;
        }
        let (cluster, member) = (session.client.cluster(), session.client.identity().member);
        let digest = blake3::hash(&codec::encode(operation)).to_hex();
        let payment = format!("{member}_{digest:.32}_");
        Some(Self { directory: state_directory().ok()?, cluster, payment, own: None })
    }

    /// Fails if an equal command has ended without an outcome. One that still runs is another payment.
    pub(super) fn ensure_none(&self) -> Result<()> {
        for (path, key) in self.list().with_context(|| self.directory.display().to_string())? {
            let is_running = File::open(&path).is_ok_and(|file| file.try_lock_shared().is_err());
            if !is_running && path.exists() {
                bail!(
                    "nothing was sent this time: the same payment was sent before, and may have settled. To finish \
                     that one, repeat the command with {key}. To pay a second time, finish that one first, or give \
                     this one its own --id or --reference"
                );
            }
        }
        Ok(())
    }

    /// Records that the payment is about to be sent under `key`. After a `hangup` it no longer counts as running.
    pub(super) fn record(
        &mut self,
        Key { client, seq, id, since }: Key,
        hangup: impl Future<Output = ()> + Send + 'static,
    ) -> Result<()> {
        let (id, ReadToken(since)) =
            id.zip(since).expect("a payment with a fresh number has a fresh id");
        let path = self.directory.join(format!(
            "payment_{:.16}_{}{client}_{seq}_{id}_{since}",
            self.cluster.0, self.payment
        ));
        let create = || {
            let file = NamedTempFile::new_in(&self.directory)?;
            file.as_file().lock()?;
            let file = file.persist(&path)?;
            File::open(&self.directory)?.sync_all()?;
            io::Result::Ok(file)
        };
        let own = Arc::new(create().with_context(|| path.display().to_string())?);
        let held = Arc::downgrade(self.own.insert(own));
        tokio::spawn(async move {
            hangup.await;
            held.upgrade().map(|file| file.unlock())
        });
        Ok(())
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
            let (cluster, rest) = name.to_str()?.strip_prefix("payment_")?.split_once('_')?;
            // A restored cluster has a new id, and may hold the payments of any other.
            if cluster != format!("{:.16}", self.cluster.0) && !self.cluster.is_restored() {
                return None;
            }
            let mut parts = rest.strip_prefix(&self.payment)?.split('_');
            let (client, seq) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let id = Some(parts.next()?.parse().ok()?);
            // A record of release 0.3.0 ends here.
            let since = parts.next().and_then(|it| it.parse().ok()).map(ReadToken);
            Some((entry.path(), Key { client, seq, id, since }))
        };
        Ok(entries.into_iter().filter_map(parse).collect())
    }
}
