//! The bank's own directory, joined with the ledger's BICs.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_client::{Client, Error};
use kestrel_files::Directory;
use kestrel_types::DirectoryEntry;
use parking_lot::RwLock;

/// How long the ledger's BICs are used for. Every member lists every other, so this cannot be short.
pub(crate) const AGE_MAX: Duration = Duration::from_secs(60);
/// Likewise, before a message is refused.
pub(crate) const AGE_MAX_IN_DOUBT: Duration = Duration::from_secs(1);

pub(crate) struct Banks {
    client: Client,
    own: Directory,
    joined: RwLock<Option<Arc<Directory>>>,
    /// When the ledger's BICs were last asked for, and what they were.
    listed: tokio::sync::Mutex<Option<(Instant, Vec<DirectoryEntry>)>>,
}

impl Banks {
    pub(crate) fn new(client: Client, own: Directory) -> Self {
        Self { client, own, joined: RwLock::default(), listed: Default::default() }
    }

    /// The directory. It waits only until the ledger has first answered.
    pub(crate) async fn directory(&self) -> Result<Arc<Directory>, Error> {
        let known = self.joined.read().clone();
        match known {
            Some(known) => Ok(known),
            None => Box::pin(self.renew(AGE_MAX)).await,
        }
    }

    /// The directory, with BICs that are no older than this. It is a new one only if they have changed.
    pub(crate) async fn renew(&self, age_max: Duration) -> Result<Arc<Directory>, Error> {
        let mut listed = self.listed.lock().await;
        if listed.as_ref().is_none_or(|(at, _)| at.elapsed() > age_max) {
            let (asked_at, members) = (Instant::now(), Directory::fetch_bics(&self.client).await?);
            if listed.as_ref().is_none_or(|(_, before)| *before != members) {
                let joined = Arc::new(self.own.clone().with_bics(&members));
                *self.joined.write() = Some(joined);
            }
            *listed = Some((asked_at, members));
        }
        Ok(self.joined.read().clone().expect("it is set with the first list"))
    }
}
