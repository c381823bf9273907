//! Keeps the replica's [file of approvers](crate::setup::approvers) equal to those of the ledger.

use std::{sync::Arc, time::Duration};

use kestrel_api::{Problem, pb};
use kestrel_types::VerifyingKey;

use super::Service;
use crate::setup::approvers::{commanding_key, write_approvers};

const INTERVAL: Duration = Duration::from_secs(1);

impl Service {
    /// A replica that does not serve may be far behind, so it leaves the file alone.
    pub(crate) async fn keep_approvers(self: Arc<Self>) {
        let (mut serving, mut written) = (self.serving(), None);
        while serving.wait_for(|it| *it).await.is_ok() {
            let Ok(approvers) = self.gateway.inspect(|state, _| state.approvers()).await else {
                return;
            };
            if written.as_ref() != Some(&approvers) {
                let (home, new) = (self.lockout().home().to_owned(), approvers.clone());
                match tokio::task::spawn_blocking(move || write_approvers(&home, new.as_ref()))
                    .await
                {
                    Ok(Err(error)) => tracing::warn!("cannot write the file of approvers: {error}"),
                    _ => written = Some(approvers),
                }
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    /// The key that must have signed an order to close, recover or open this replica.
    pub(super) fn commanding_key(
        &self,
        warrant: Option<&pb::Warrant>,
    ) -> Result<VerifyingKey, Problem> {
        let own = self.gateway.identity().key().verifying_key();
        commanding_key(self.lockout().home(), (self.gateway.cluster(), own), warrant)
    }
}
