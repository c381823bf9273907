//! What only the operator can read: the whole log, every balance, and what a backup holds.

use std::time::Duration;

use kestrel_api::{Invalid, pb};
use kestrel_types::{
    AccountId, Balance, ClientId, DateStatus, Effect, Height, KeyId, ReplicaId, ReplicaKey,
    ReplicaMap, Request, Roster, RulesSet, RulesVersion, Support, TimelineId, Timestamp,
};

use crate::{Client, Error, Freshness, call::operator};

const LEADER_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(2);

/// The longest pause between two requests for a seal.
const SEAL_PAUSE_MAX: Duration = Duration::from_millis(250);

/// A stretch of the final log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogPage {
    /// Its blocks, but for those that hold no request.
    pub blocks: Vec<LogBlock>,
    /// By how much each block ages the open holds, with or without requests. The last is that of the
    /// block below `next`.
    pub elapsed_us: Vec<u64>,
    /// Where the next page starts. The read is complete once this is above `through`.
    pub next: Height,
    /// The last block of the whole read, as asked for or as found.
    pub through: Height,
    /// The timeline whose log this is.
    pub timeline: TimelineId,
}

/// A final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogBlock {
    /// Its place in the log.
    pub height: Height,
    /// Its time.
    pub time: Timestamp,
    /// The time from which its holds count their lifetimes. It equals `time`.
    pub holds_from: Timestamp,
    /// Every request by its index, repeats too, with its sender and what execution did with it.
    pub entries: Vec<(ClientId, Request, Effect)>,
    /// The keys that acted. Each batch covers the next so many entries.
    pub batches: Vec<LogBatch>,
}

/// Who sent one batch of the log. Its signatures were valid if any of its requests was recorded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogBatch {
    /// How many entries it has.
    pub requests: usize,
    /// The member's key that it names.
    pub key: KeyId,
    /// Whether it bears a signature.
    pub is_signed: bool,
    /// The operator's keys that approved it.
    pub approvers: Vec<KeyId>,
}

impl From<pb::LogBatch> for LogBatch {
    fn from(pb::LogBatch { requests, key, signed, approvers }: pb::LogBatch) -> Self {
        let approvers = approvers.into_iter().map(KeyId).collect();
        Self { requests: requests as usize, key: KeyId(key), is_signed: signed, approvers }
    }
}

/// Some of the ledger's accounts at one final height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BalancePage {
    /// In the order in which the accounts were opened.
    pub balances: Vec<(AccountId, Balance)>,
    /// The cursor of the next page, or `None` on the last.
    pub next: Option<u64>,
    /// The height that this page is true of. All pages of a listing have the same.
    pub height: Height,
}

impl Client {
    /// The first page of the final log `from` one height `through` another, or through the newest.
    ///
    /// It is [`Error::Recovered`] if a recovery or a restore may have replaced a block below `from`. To go on from
    /// earlier pages, call [`log_in`](Self::log_in).
    pub async fn log(&self, from: Height, through: Option<Height>) -> Result<LogPage, Error> {
        self.log_page(None, from, through).await
    }

    /// Likewise, but it is [`Error::Recovered`] exactly if `timeline` has ended. Give that of the last page that you
    /// have read, or if you have read none, the [present one](Self::timeline).
    pub async fn log_in(
        &self,
        timeline: TimelineId,
        from: Height,
        through: Option<Height>,
    ) -> Result<LogPage, Error> {
        self.log_page(Some(timeline), from, through).await
    }

    /// The page after this one, or `None` if it was the last. It is [`Error::Recovered`] if a recovery or
    /// a restore may have replaced the blocks that were read.
    pub async fn log_after(&self, page: &LogPage) -> Result<Option<LogPage>, Error> {
        if page.next > page.through {
            return Ok(None);
        }
        self.log_in(page.timeline, page.next, Some(page.through)).await.map(Some)
    }

    async fn log_page(
        &self,
        timeline: Option<TimelineId>,
        from: Height,
        through: Option<Height>,
    ) -> Result<LogPage, Error> {
        let (to_height, timeline) = (through.map(|it| it.0), timeline.map(|it| it.0));
        let request = pb::ReadLogRequest { from_height: from.0, to_height, timeline };
        let page = self.call(request, |to, it| async { operator(to).read_log(it).await }).await?;
        let block = |block: pb::LogBlock| {
            let entries = block.entries.into_iter().map(TryInto::try_into);
            let (height, time) = (Height(block.height), Timestamp(block.time_us));
            let holds_from = Timestamp(block.holds_from_us);
            let batches = block.batches.into_iter().map(Into::into).collect();
            Ok(LogBlock {
                batches,
                height,
                time,
                holds_from,
                entries: entries.collect::<Result<_, _>>()?,
            })
        };
        Ok(LogPage {
            timeline: TimelineId(page.timeline()),
            blocks: page.blocks.into_iter().map(block).collect::<Result<_, Error>>()?,
            elapsed_us: page.elapsed_us,
            next: Height(page.next_height),
            through: self.observe(page.to_height),
        })
    }

    /// Which rules the replicas can run, as far as the one that answers knows.
    pub async fn support(&self) -> Result<Support, Error> {
        let status = self.replica_status().await?;
        let set = |newest: Option<u32>, has_trial| {
            Some(RulesSet { newest: RulesVersion(newest?), has_trial })
        };
        let peers = status.peers.iter().map(|it| (it.replica, set(it.rules_max, it.trial_rules)));
        let mut all = Vec::from_iter(peers);
        all.push((status.replica, set(Some(status.rules_max), status.trial_rules)));
        all.sort_unstable_by_key(|(replica, _)| *replica);
        Ok(Support(all.into_iter().map(|(_, set)| set).collect()))
    }

    /// The ledger's date and the replicas' clocks, as far as the replica that answers knows.
    pub async fn date(&self) -> Result<DateStatus, Error> {
        let date = self.replica_status().await?.date.ok_or(Invalid("the status has no date"))?;
        let (ledger, clocks) = (Timestamp(date.ledger_us), date.clocks_us.map(Timestamp));
        Ok(DateStatus { ledger, clocks, is_known: date.is_known })
    }

    /// The replicas that could vote in a next epoch, each with the newest key that it holds, as far as the
    /// leader knows. It is the leader that names them in a closing block.
    pub async fn ready_replicas(&self) -> Result<ReplicaMap<ReplicaKey>, Error> {
        let mut status = self.replica_status().await?;
        if let Some(leader) = status.leader.filter(|leader| *leader != status.replica) {
            let leader = self.pinned(ReplicaId(leader as u8));
            // It may have just failed, or be out of this client's reach.
            if let Ok(Ok(own)) =
                tokio::time::timeout(LEADER_WAIT_MAX, leader.replica_status()).await
            {
                status = own;
            }
        }
        let replicas = status.ready;
        let ready =
            Roster::try_from(pb::Roster { replicas, ..(&Roster::default()).into() })?.replicas;
        Ok(ready.ids().map(|id| ready[id].key.clone()))
    }

    /// The observers to whose peer port the replica that answers cannot connect.
    pub async fn unreachable_observers(&self) -> Result<Vec<ReplicaId>, Error> {
        let request = pb::GetStatusRequest { dial_observers: Some(true) };
        let status =
            self.call(request, |to, it| async { operator(to).get_status(it).await }).await?;
        Ok(status.unreachable_observers.iter().map(|id| ReplicaId(*id as u8)).collect())
    }

    /// Whether the replica that answers has its whole history.
    pub async fn has_whole_history(&self) -> Result<bool, Error> {
        Ok(self.replica_status().await?.history_missing_blocks == 0)
    }

    async fn replica_status(&self) -> Result<pb::ReplicaStatus, Error> {
        let request = pb::GetStatusRequest::default();
        self.call(request, |to, it| async { operator(to).get_status(it).await }).await
    }

    /// For `kestrel backup`: a chunk of the snapshot at this height, or else the summary of the
    /// newest snapshot that is not above it.
    pub async fn export_snapshot(
        &self,
        height: Height,
        chunk: Option<u32>,
    ) -> Result<Vec<u8>, Error> {
        let request = pb::ExportSnapshotRequest { height: height.0, chunk };
        let call = self.call(request, |to, it| async { operator(to).export_snapshot(it).await });
        Ok(call.await?.bytes)
    }

    /// For `kestrel backup`: has the cluster seal its state at this final height or later, unless it has.
    /// Returns the height of a header that holds the seal. It takes a second for five million accounts.
    pub async fn seal(&self, at_least: Height) -> Result<Height, Error> {
        let (request, mut pause) =
            (pb::RequestSealRequest { height: at_least.0 }, SEAL_PAUSE_MAX / 16);
        loop {
            let call = self.call(request, |to, it| async { operator(to).request_seal(it).await });
            if let Some(height) = call.await?.certified_at {
                return Ok(Height(height));
            }
            // This fails if the cluster has stalled, and no seal can come.
            self.header(None).await?;
            tokio::time::sleep(pause).await;
            pause = SEAL_PAUSE_MAX.min(2 * pause);
        }
    }

    /// For `kestrel backup`: the first page of stored blocks between two heights. It starts later
    /// if `from` is past retention.
    pub async fn export_history(
        &self,
        from: Height,
        through: Height,
    ) -> Result<Vec<Vec<u8>>, Error> {
        self.export_page(from, through, Default::default()).await
    }

    /// Likewise, but it starts at the first block that the replica which answers holds.
    pub async fn export_history_at_hand(
        &self,
        from: Height,
        through: Height,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let flags = pb::ExportHistoryRequest { skip_missing: Some(true), ..Default::default() };
        self.export_page(from, through, flags).await
    }

    /// For `kestrel archive`: the first page of stored blocks above a final height. It is empty if the
    /// replica that answers has none yet, and asking adds no block.
    pub async fn export_history_after(&self, height: Height) -> Result<Vec<Vec<u8>>, Error> {
        let flags = pb::ExportHistoryRequest { to_newest: Some(true), ..Default::default() };
        self.export_page(height.next(), height, flags).await
    }

    async fn export_page(
        &self,
        from: Height,
        through: Height,
        flags: pb::ExportHistoryRequest,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (from_height, to_height) = (from.0, through.0);
        let request = pb::ExportHistoryRequest { from_height, to_height, ..flags };
        let call = self.call(request, |to, it| async { operator(to).export_history(it).await });
        Ok(call.await?.blocks)
    }

    /// A page of all balances. The first page's cursor is zero, and its `freshness` decides the height
    /// of them all.
    pub async fn balances(&self, cursor: u64, freshness: Freshness) -> Result<BalancePage, Error> {
        let request = |token| pb::ListBalancesRequest { cursor, token };
        let (read, page) = self
            .read(freshness, request, |to, it| async { operator(to).list_balances(it).await })
            .await?;
        // A later page is as old as the first, however fresh the read was.
        let height = match cursor {
            0 => self.finish_read(read, page.height),
            _ => self.observe(page.height),
        };
        let accounts = page.accounts.into_iter().map(AccountId);
        Ok(BalancePage {
            balances: accounts.zip(page.balances.into_iter().map(Balance)).collect(),
            next: page.next,
            height,
        })
    }
}
