//! An order as a file, which passes from its proposer through its approvers to whoever submits it.
//!
//! The file holds only what is signed, so it can show an approver nothing that the ledger will not see.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use kestrel_api::{json, pb};
use kestrel_types::{
    Admin, Approval, ClusterId, Digest, Operation, Order, Request, TimelineId, Timestamp,
};
use serde_json::{Value, json};

use super::{describe::time, plain_words};
use crate::certificate::replace;

/// Commands of the operator's, with the approvals that they have so far.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct OrderFile {
    pub(super) cluster: ClusterId,
    pub(super) timeline: TimelineId,
    pub(super) client: u64,
    pub(super) requests: Vec<Request>,
    pub(super) approval: Approval,
}

impl OrderFile {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read(path)?);
        read().with_context(|| format!("cannot read an order in {}", path.display()))
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let mut fields = json::parse(bytes)?;
        let cluster = fields.as_object_mut().and_then(|it| it.remove("cluster"));
        let cluster = cluster.as_ref().and_then(Value::as_str).context("it names no cluster")?;
        let batch = json::decode::<pb::SubmitBatchRequest>(&fields)?;
        ensure!(
            batch.since.or(batch.since_time_us).is_none(),
            "its `since` is not signed: give --since to `order submit`"
        );
        let (Some(timeline), Some(approval)) = (batch.timeline, batch.approval) else {
            bail!("it lacks its timeline or its expiry");
        };
        let order = Self {
            cluster: ClusterId(Digest(hex::FromHex::from_hex(cluster)?)),
            timeline: TimelineId(timeline),
            client: batch.client,
            requests: kestrel_api::new_requests(batch.requests)?,
            approval: approval.try_into()?,
        };
        ensure!(order.commands().count() == order.requests.len(), "it holds more than commands");
        for Request { seq, operation } in &order.requests {
            ensure!(
                seq.0 != 0,
                "a command's `seq` is 0, so retiring its client might not withdraw it"
            );
            let is_dated = operation.identified().is_some_and(|it| it.created_s != 0);
            ensure!(!is_dated, "a command has a `created_s`, but an order cannot be dated");
        }
        Ok(order)
    }

    pub(super) fn write(&self, path: &Path) -> Result<()> {
        replace(path, &format!("{:#}\n", self.to_json()))
    }

    pub(super) fn to_json(&self) -> Value {
        let mut fields = json::encode(&pb::SubmitBatchRequest {
            client: self.client,
            requests: self.requests.iter().map(Into::into).collect(),
            timeline: Some(self.timeline.0),
            approval: Some((&self.approval).into()),
            ..Default::default()
        });
        fields["cluster"] = json!(self.cluster.0.to_string());
        fields
    }

    /// What its approvers sign.
    pub(super) fn order(&self) -> Order<'_> {
        let Self { cluster, timeline, client, ref requests, ref approval } = *self;
        Order { cluster, timeline, expires: approval.expires, client, requests }
    }

    fn commands(&self) -> impl Iterator<Item = &Admin> {
        self.requests.iter().filter_map(|request| match request.operation.without_id() {
            Operation::Admin(admin) => Some(&**admin),
            _ => None,
        })
    }

    pub(super) fn in_words(&self) -> String {
        let commands = self.commands().zip(&self.requests).map(|(command, request)| {
            let id = request
                .operation
                .payment_id()
                .map(|id| format!(" (once, under the payment id {id})"));
            format!(
                "\n  {}: {}{}",
                request.seq,
                plain_words::command(command),
                id.unwrap_or_default()
            )
        });
        let approvers = Vec::from_iter(self.approval.signatures.iter().map(|(key, _)| key.0));
        format!(
            "An order to cluster {}, in timeline {}, under client number {}:\n{}\n\nIt takes effect at most once, and not after {}. \
             It bears the signatures of keys {approvers:?}.",
            self.cluster.0,
            self.timeline,
            self.client,
            String::from_iter(commands),
            time(Timestamp(self.approval.expires.0.saturating_mul(1_000_000))),
        )
    }
}
