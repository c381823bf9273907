//! Observers whose removal a recovery has lost. `kestrel open` removes them first.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use kestrel_server::name_replicas;
use kestrel_types::Admin;
use tokio::time::sleep;

use super::{CALL_TIMEOUT, Replicas, lost_revocations::settle};
use crate::{dropped::DroppedKeys, layout::Layout, output::note};

/// A replica shuts an observer out within a second of executing its removal.
const LINKS_CLOSE_WITHIN: Duration = Duration::from_secs(2);

impl Replicas {
    pub(super) async fn repeat_lost_removals(
        &self,
        layout: &Layout,
        key: Option<&Path>,
    ) -> Result<()> {
        let dropped = DroppedKeys::load(layout)?;
        if dropped.is_empty() {
            return Ok(());
        }
        let client =
            self.client(layout, self.honour_a_key(layout, key).await?, 2 * CALL_TIMEOUT)?;
        let mut roster = client.next_roster().await?;
        let is_dropped = |id: &_| roster.key(*id).is_some_and(|key| dropped.contains(key));
        let back = Vec::from_iter(roster.observers().iter().filter(is_dropped));
        if back.is_empty() {
            return Ok(());
        }
        for id in &back {
            roster.replicas.remove(*id);
        }
        let names = name_replicas(&back);
        settle(&client, Admin::SetRoster { roster })
            .await
            .with_context(|| format!("cannot remove {names} again"))?;
        note(format_args!("removed {names} from the observers again"));
        sleep(LINKS_CLOSE_WITHIN).await;
        Ok(())
    }
}
