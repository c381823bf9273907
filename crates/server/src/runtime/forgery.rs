//! Raises the alarm about forged batches in final blocks. No honest gateway forwards one.

use std::collections::BTreeMap;

use kestrel_types::{Executed, Height, REPLICAS_MAX, ReplicaId};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};

/// The forged batches that this process has seen, by the gateway that their parcel names.
pub(crate) struct Forgeries {
    pub(crate) batches: Family<[(&'static str, u32); 1], Counter>,
    first_heights: Mutex<BTreeMap<ReplicaId, Height>>,
}

impl Forgeries {
    pub(crate) fn new() -> Self {
        let batches = Family::<_, Counter>::default();
        (0..REPLICAS_MAX as u32).for_each(|id| drop(batches.get_or_create(&[("gateway", id)])));
        Self { batches, first_heights: Mutex::default() }
    }

    /// Only a gateway's first is logged, so a forger cannot fill the log.
    pub(crate) fn note(&self, block: &Executed) {
        let height = block.header.height;
        for (gateway, member) in block.forgeries() {
            if self.batches.get_or_create(&[("gateway", gateway.0.into())]).inc() == 0 {
                self.first_heights.lock().insert(gateway, height);
                tracing::error!(
                    event = "forged_batch",
                    "block {height} holds a forged batch of member {member}, from gateway {gateway}"
                );
            }
        }
    }

    /// Each such gateway, with the height of its first forgery.
    pub(crate) fn gateways(&self) -> Vec<(ReplicaId, Height)> {
        self.first_heights.lock().clone().into_iter().collect()
    }
}
