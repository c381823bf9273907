//! The gateway's check of `set_floor`, which execution cannot make because it has no history.
//!
//! The command names a header by its hash. An archive of another ledger, or of a timeline that a recovery
//! has given up, therefore frees nothing here. No replica can see an archive, so an archiver's key, which may be
//! stolen, frees only what this replica's retention does not keep. If other archivers report how far they have come, it
//! also frees only what one of them holds.

use std::time::Duration;

use kestrel_api::{Invalid, Problem, ProblemCode};
use kestrel_store::history::Unavailable;
use kestrel_types::{Batch, ClientId, Digest, Height, KeyId, MemberId, MemberKey, Seq, Timestamp};

use super::{
    History, Service,
    access::{View, beyond_an_archiver},
};

/// Either of two blocks can show that, so the floor can be set just above blocks that are lost.
fn is_parent(history: &History, height: Height, hash: Digest) -> Result<bool, Unavailable> {
    let named = history.header(height).map(|header| header.parent);
    match named.or_else(|_| history.header(height.previous()).map(|header| header.hash())) {
        // The floor is that high already, so execution will refuse the command.
        Err(Unavailable::Expired { .. }) => Ok(true),
        found => Ok(found? == hash),
    }
}

/// Whether the blocks below `height` are past either bound at the date `now`.
fn is_past_retention(
    history: &History,
    height: Height,
    now: Timestamp,
    (days, mib): (Option<u64>, Option<u64>),
) -> Result<bool, Unavailable> {
    let last = height.previous();
    if height <= history.oldest() || mib.is_some_and(|mib| history.bytes_from(last) >> 20 >= mib) {
        return Ok(true);
    }
    let Some(days) = days.or(mib.is_none().then_some(KeyId::ARCHIVER_KEEPS_DAYS)) else {
        return Ok(false);
    };
    let time = history.header(last).or_else(|_| history.header(height))?.time;
    Ok(Duration::from_micros(now.0.saturating_sub(time.0)).as_secs() / (24 * 60 * 60) >= days)
}

/// The last block that any of these reports reaches, and why another cannot be read. One that is past retention
/// reaches no retained block.
fn last_reported(history: &History, reports: &[(ClientId, Seq)]) -> (Height, Option<Unavailable>) {
    let (mut last, mut obstacle) = (Height(0), None);
    for &(client, seq) in reports {
        match history.find(client, seq) {
            Ok(report) => {
                last = last.max(
                    report.and_then(|it| it.operation.as_archive_report()).unwrap_or_default(),
                );
            }
            Err(Unavailable::Expired { .. }) => {}
            Err(why) => obstacle = Some(why),
        }
    }
    (last, obstacle)
}

impl Service {
    /// Fails unless the key may send the batch, and each floor in it names a header of this history.
    pub(super) async fn check_floors(&self, key: &MemberKey, batch: &Batch) -> Result<(), Problem> {
        if batch.client.member != MemberId::OPERATOR {
            return Ok(());
        }
        if !batch.suits_its_key() {
            return Err(beyond_an_archiver());
        }
        for (height, hash) in batch.requests.iter().filter_map(|it| it.operation.floor()) {
            let last = height.previous();
            let now =
                self.view_for_archive(key, Some(last.0), |it| Ok(it.state.header().time)).await?;
            if !self.look_up(key, last, move |history| is_parent(history, height, hash)).await? {
                return Err(Invalid("this ledger has another header before that height").into());
            }
            let storage = self.gateway.storage();
            let bounds =
                (storage.retention_days.map(Into::into), storage.retention_mib.map(Into::into));
            let is_past = move |history: &History| is_past_retention(history, height, now, bounds);
            if key.identity.is_archiver() && !self.look_up(key, last, is_past).await? {
                let detail = "an archiver key frees no block that this replica's storage.retention_days and \
                              storage.retention_mib keep, or without those, none under a week old";
                return Err(Problem::new(ProblemCode::Forbidden, detail));
            }
            if key.identity.is_archiver() && height > self.gateway.history().oldest() {
                self.require_second_archive(key, last).await?;
            }
        }
        Ok(())
    }

    /// The last block that another archiver than this key's has reported, if any makes reports. It fails if that
    /// is below `needed`, and a report cannot be read.
    pub(super) async fn held_by_other_archivers(
        &self,
        key: &MemberKey,
        (fresh_to, needed): (Option<u64>, Height),
    ) -> Result<Option<Height>, Problem> {
        let own = key.identity;
        let look = move |view: View<'_>| {
            let (cluster, others) = (view.state.header().cluster, view.state.other_archivers(own));
            let reports = others
                .into_iter()
                .filter_map(|(it, seq)| Some((it.archive_reports(cluster), seq?)));
            Ok((Vec::from_iter(reports), view.height()))
        };
        let (reports, height) = self.view_for_archive(key, fresh_to, look).await?;
        if reports.is_empty() {
            return Ok(None);
        }
        let read = move |history: &History| match last_reported(history, &reports) {
            (last, Some(why)) if last < needed => Err(why),
            (last, _) => Ok(Some(last)),
        };
        self.look_up(key, height, read).await
    }

    /// Fails if other archivers make reports, and none has reported this block.
    async fn require_second_archive(&self, key: &MemberKey, last: Height) -> Result<(), Problem> {
        if self.held_by_other_archivers(key, (None, last)).await?.is_none_or(|it| it >= last) {
            return Ok(());
        }
        let detail = format!(
            "no other archiver has reported that it holds block {last}. Let one catch up, or revoke the key of any \
             that is gone for good"
        );
        Err(Problem::new(ProblemCode::Forbidden, detail))
    }
}
