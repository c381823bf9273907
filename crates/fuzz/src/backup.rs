//! What `kestrel audit` and `kestrel restore` find in a backup.

use std::sync::LazyLock;

use kestrel_archive::Backup;
use kestrel_node::{load_snapshot, save_snapshot};
use kestrel_store::{
    SimDisk,
    backup::{BlockWriter, Manifest},
    snapshot,
};
use kestrel_types::{ClusterId, Executed, FinalBlock, Height};

use crate::{client::Genuine, disk, host::Host, recording::RECORDING};

static BACKUP: LazyLock<[SimDisk; 1]> = LazyLock::new(|| [take().expect("the disks are well")]);

fn take() -> anyhow::Result<SimDisk> {
    let [data, boot_marker] = RECORDING.disks.each_ref().map(SimDisk::copy);
    let (backup, mut snapshots) = (SimDisk::new(), snapshot::heights(&data)?);
    let node = Host::boot(0, 2, data.copy(), boot_marker)?.node;
    // A sound backup reaches a seal of its newest snapshot.
    let sealed = node.execution.final_state().globals().seal.map(|seal| seal.height);
    snapshots.retain(|height| Some(*height) <= sealed);
    for name in snapshots.iter().map(|height| snapshot::name(*height)) {
        let (ledger, finality) = &mut load_snapshot(&data, &name, Default::default())?;
        save_snapshot(&backup, &name, &ledger.checkpoint(), finality.clone())?;
    }
    let history = node.history;
    let blocks: Result<Vec<_>, _> = history.stored(1..=history.newest().0).collect();
    BlockWriter::create(&backup)?.append(&blocks?)?;
    let end = history.finality(history.newest())?;
    Manifest { snapshots, first: Height(1), end }.write(&backup)?;
    Ok(backup)
}

/// Which file to replace, then its replacement. A backup that passes holds only what is true.
pub(crate) fn audit(bytes: &[u8]) {
    let disks = BACKUP.each_ref().map(SimDisk::copy);
    let is_changed = disk::replace_one(&disks, bytes);
    let ([disk], mut kept) = (disks, Vec::<FinalBlock>::new());
    let verified = Backup::on(disk, ClusterId::default(), Genuine).and_then(|backup| {
        let start = backup.oldest_snapshot();
        let keep = |blocks| {
            kept.extend(blocks);
            Ok(())
        };
        Ok(backup.verify(start, keep)?.ledger.into_current()?.0)
    });
    let ledger = match verified {
        Ok(verified) => verified,
        Err(error) => return assert!(is_changed, "a sound backup failed: {error:#}"),
    };
    let truth = |height: Height| &*RECORDING.blocks[height.0 as usize - 1].executed;
    assert_eq!(*ledger.final_header(), truth(ledger.final_header().height).header);
    for block in kept {
        let Executed { block, header, body, effects, openings, .. } = &*block.executed;
        let truth = truth(header.height);
        assert_eq!((header, effects), (&truth.header, &truth.effects));
        assert_eq!(*block, truth.block);
        assert!(body.requests().eq(truth.body.requests()));
        let are_true = openings.iter().all(|it| truth.openings.contains(it));
        assert!(are_true && openings.len() == truth.openings.len());
    }
}

pub(crate) fn files() -> Vec<Vec<u8>> {
    disk::seeds(&*BACKUP)
}
