//! The first retained height, for the archiver and the operator.

use std::collections::BTreeSet;

use kestrel_api::pb;
use kestrel_types::{
    Admin, Answer, Denial, Digest, Height, MemberId, Operation, Outcome, Request, Seq,
};

use crate::{
    Client, Error,
    call::{ledger, operator},
};

/// Each further attempt means that another sender has taken the number first.
const ATTEMPTS_MAX: usize = 16;
/// A retirement cannot be undone, so these are added to the key's client number until one is not retired.
const CLIENT_OFFSETS: [u64; 4] = [0, 1 << 53, 1 << 63, u64::MAX << 32];

const NEEDS_ARCHIVER: &str =
    "where approvals are required, only an archiver's key or an order raises the floor";

/// How much history a replica holds, and how much its settings ask the archiver to leave there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// The first retained height.
    pub floor: Height,
    /// The disk space that the history takes.
    pub history_bytes: u64,
    /// Its `storage.retention_days`.
    pub days: Option<u64>,
    /// Its `storage.retention_mib`.
    pub mib: Option<u64>,
    /// For an archiver's key, if other archivers make reports: the last block that one is known to hold.
    pub held_by_other_archivers: Option<Height>,
}

impl Client {
    /// The retention of the replica that answers.
    pub async fn retention(&self) -> Result<Retention, Error> {
        let status = self.status_of_any().await?;
        Ok(Retention {
            floor: Height(status.floor),
            history_bytes: status.history_bytes,
            days: status.retention_days,
            mib: status.retention_mib,
            held_by_other_archivers: status.held_by_other_archivers.map(Height),
        })
    }

    /// The members that have lately sent payment ids without `since`, which a floor may make too old.
    pub async fn members_without_since(&self) -> Result<BTreeSet<MemberId>, Error> {
        Ok(self.status_of_any().await?.members_without_since.into_iter().map(MemberId).collect())
    }

    async fn status_of_any(&self) -> Result<pb::ReplicaStatus, Error> {
        let request = pb::GetStatusRequest::default();
        self.call(request, |to, it| async { operator(to).get_status(it).await }).await
    }

    /// Has every replica **delete the blocks below `height` for good**. `parent` is the hash of the header
    /// before that height, and the call is [`Error::Invalid`] if the ledger has another.
    ///
    /// The floor only rises, so a repeat is harmless, and the call chooses its own sequence number. Where approvals
    /// are required, it takes an archiver's key.
    pub async fn set_floor(&self, height: Height, parent: Digest) -> Result<Outcome, Error> {
        let operation = Operation::Admin(Admin::SetFloor { height, parent }.into());
        for offset in CLIENT_OFFSETS {
            match self.submit_next(self.identity().floor_client() + offset, &operation).await {
                Err(Error::Retired) => {}
                result => return result,
            }
        }
        Err(Error::Retired)
    }

    /// Makes the ledger show that it has an archive, unless this key has done so before.
    pub async fn mark_archived(&self) -> Result<(), Error> {
        let client = self.identity().archive_mark(self.cluster()).number;
        if self.next_seq(client).await? == Seq(1) {
            // No floor is that low, so all rules refuse the command, which only uses up its number.
            let refused = Admin::SetFloor { height: Height(0), parent: Digest::default() };
            self.submit_next(client, &Operation::Admin(refused.into())).await?;
        }
        Ok(())
    }

    /// Tells the other archivers that this one's archive holds every block from the floor through `last`. From then on
    /// no other archiver's key frees a block on its own word, for as long as this key is in force.
    pub async fn report_archived(&self, last: Height) -> Result<(), Error> {
        let client = self.identity().archive_reports(self.cluster()).number;
        match self.submit_next(client, &Operation::archive_report(last)).await {
            // Nobody waits for the reports of a client that the operator has retired.
            Ok(_) | Err(Error::Retired) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Sends an operation that may be repeated, under the client's next sequence number.
    async fn submit_next(&self, client: u64, operation: &Operation) -> Result<Outcome, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let request =
                Request { seq: self.next_seq(client).await?, operation: operation.clone() };
            let timeline = self.timeline();
            let batch = pb::SubmitBatchRequest {
                client,
                timeline: Some(timeline.0),
                requests: vec![(&request).into()],
                signature: self.sign(timeline, client, &[request]).await?,
                approval: None,
                since: None,
                since_time_us: None,
            };
            let sent = self.call(batch, |to, it| async { ledger(to).submit_batch(it).await });
            let answer = sent.await?.answers.pop().ok_or(Error::Malformed("it has no answer"))?;
            match answer.try_into()? {
                Answer::Final(outcome, place) => {
                    self.observe(place.height.0);
                    return Ok(outcome);
                }
                Answer::KeyRevoked => return Err(Error::Unauthenticated("it is revoked".into())),
                Answer::Denied(Denial::NotPermitted) if self.signs() => {
                    return Err(Error::Forbidden(NEEDS_ARCHIVER.into()));
                }
                Answer::Denied(denial) => return Err(Error::Forbidden(denial.to_string().into())),
                Answer::Retired => return Err(Error::Retired),
                _ => {}
            }
        }
        Err(Error::Conflict)
    }
}
