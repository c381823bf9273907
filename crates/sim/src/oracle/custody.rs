//! A signature promises to keep a block and its ancestors. A snapshot does not redeem that promise,
//! because it holds their effects but not their outcomes or receipts.

use std::collections::BTreeSet;

use kestrel_store::{Disk, snapshot};
use kestrel_types::{Claim, Header, Height, ReplicaId, codec};

use crate::{
    Mark,
    violation::{Checked, ensure},
    world::World,
};

/// The blocks that a replica has promised to keep since its disk last went back.
#[derive(Default)]
pub(crate) struct Custody {
    /// Each signature, with the replica's final height at the time. It covers all blocks in between.
    signed: Vec<(Height, Claim)>,
}

impl Custody {
    pub(crate) fn has_signed(&self, header: &Header) -> bool {
        self.signed.iter().any(|(_, claim)| *claim == Claim::of(header))
    }

    pub(super) fn on_signed(&mut self, final_height: Height, claim: Claim) {
        self.signed.push((final_height, claim));
    }

    /// A later leader has replaced these blocks, so the signatures can be part of no certificate.
    pub(super) fn on_rollback(&mut self, to: Height) {
        self.signed.retain(|(_, claim)| claim.block.height <= to);
    }
}

impl World {
    /// If a replica's history has a gap at a final block that it signed, and a snapshot has taken
    /// the place of the log there, that block must be durable in some other file.
    pub(crate) fn check_custody(&mut self, replica: ReplicaId) -> Checked {
        let machine = &self.machines[replica.index()];
        let Some(process) = machine.process.as_ref().filter(|_| machine.is_intact()) else {
            return Ok(());
        };
        let gaps = process.node.history.gaps();
        let signed = machine.custody.signed.iter().filter(|(_, it)| self.chain.is_final(it));
        let heights = signed.flat_map(|(after, claim)| after.next().0..=claim.block.height.0);
        let snapshot = snapshot::heights(&machine.disk).unwrap_or_default().pop();
        let is_in_gap = |height: &Height| {
            Some(*height) <= snapshot && gaps.iter().any(|gap| gap.contains(height))
        };
        let owed: BTreeSet<_> = heights.map(Height).filter(is_in_gap).collect();
        if owed.is_empty() {
            return Ok(());
        }
        let disk = machine.disk.durable();
        let names = disk.list().expect("a copy has no faults");
        for name in names.iter().filter(|it| it.starts_with("log-") || it.starts_with("snapshot")) {
            disk.remove(name).and_then(|()| disk.sync()).expect("a copy has no faults");
        }
        for height in owed {
            let block = self.chain.block(height).expect("it is final");
            ensure!(
                disk.holds_durably(&codec::encode(&block.header))
                    && disk.holds_durably(&block.block.bytes),
                Durable,
                "replica {replica} has dropped the final block {height}, which it signed"
            );
        }
        self.marks.hit(Mark::SignedBlockInGap);
        Ok(())
    }
}
