//! Snapshots that are layers on earlier ones.

use std::{collections::BTreeSet, time::Duration};

use kestrel_node::load_snapshot;
use kestrel_replica::{Command, SnapshotJob, Tick};
use kestrel_store::{
    Disk, File,
    snapshot::{self, SnapshotFile},
};
use kestrel_types::{DiskState, Height};

use crate::rig::*;

/// The layers of each of the newest two snapshots, which must load.
fn layers(host: &Host) -> Vec<Vec<u64>> {
    let heights = snapshot::heights(&host.disk).unwrap();
    let layers = |height: &Height| {
        let name = snapshot::name(*height);
        let (ledger, _) = load_snapshot(&host.disk, &name, Default::default()).unwrap();
        assert_eq!(*ledger.final_header(), header(height.0));
        let file = SnapshotFile::open(&host.disk, &name).unwrap().unwrap();
        file.layers().map(|height| height.0).collect()
    };
    heights[heights.len().saturating_sub(2)..].iter().map(layers).collect()
}

/// Boots, saves the snapshot that the replay may have found due, and settles up to `height`.
fn restart_and_settle(host: &Host, height: u64) {
    let mut rig = host.boot();
    let tick = Tick { now: rig.now, peers: Vec::new() };
    rig.command(Command::Snapshot(SnapshotJob::Tick(tick))).unwrap();
    rig.settle(rig.status().final_header.height.0 + 1..=height).unwrap();
}

fn assert_no_file_is_shared_or_left_over(host: &Host) {
    let layers = layers(host).concat();
    assert_eq!(layers.iter().collect::<BTreeSet<_>>().len(), layers.len(), "{layers:?}");
    let sealed = snapshot::SealProof::read(&host.disk).unwrap().unwrap().height().unwrap();
    let sealed = SnapshotFile::open(&host.disk, &snapshot::name(sealed)).unwrap().unwrap();
    let layers = BTreeSet::from_iter(layers.into_iter().chain(sealed.layers().map(|it| it.0)));
    assert_eq!(host.files("snapshot").len(), layers.len(), "{:?}", host.files("snapshot"));
}

#[test]
fn each_snapshot_is_a_layer_on_the_last_but_one_and_the_lowest_fall_out_of_use() {
    assert_eq!(layers(&Host::settled(0, 65)), [[50, 30], [60, 40]]);
    let mut host = Host::new(0);
    host.options.schedule = kestrel_node::Schedule::every_blocks(3);
    host.trusted().settle(1..=99).unwrap();
    assert_no_file_is_shared_or_left_over(&host);
    // At least one chunk is rewritten each time, and each of the eight tables has at most one.
    assert!(layers(&host).iter().all(|layers| (2..=8).contains(&layers.len())));
}

#[test]
fn after_a_restart_one_snapshot_is_written_whole() {
    let host = Host::settled(0, 45);
    restart_and_settle(&host, 65);
    assert_eq!(layers(&host), [vec![50], vec![60, 40]]);
}

#[test]
fn the_loss_of_any_one_layer_or_bit_costs_nothing_and_is_mended() {
    let sound = Host::settled(0, 66);
    for name in sound.files("snapshot") {
        let bytes = sound.disk.open(&name).unwrap().size().unwrap();
        for byte in (0..bytes).step_by(7).map(Some).chain([None]) {
            let host = sound.fork();
            match byte {
                Some(byte) => host.disk.flip_bit(&name, 8 * byte + byte % 8),
                None => host.disk.remove(&name).unwrap(),
            }
            let status = host.boot().status();
            let found = (status.disk_state, status.final_header);
            assert_eq!(found, (DiskState::Current, header(66)), "{name}, byte {byte:?}");
            restart_and_settle(&host, 84);
            host.disk.remove("snapshot-damaged").unwrap();
            assert_no_file_is_shared_or_left_over(&host);
        }
    }
}

#[test]
fn a_power_loss_anywhere_leaves_both_snapshots_whole() {
    let mut blank = Host::new(0);
    blank.options.schedule = kestrel_node::Schedule::every_blocks(3);
    let unharmed = blank.fork();
    unharmed.trusted().settle(1..=48).unwrap();
    assert!(layers(&unharmed).concat().iter().all(|height| *height > 6), "layers were removed");
    for operations in 0..unharmed.disk.operations() {
        for seed in 0..3 {
            let mut host = blank.fork();
            let mut rig = host.trusted();
            host.disk.fail_after(operations);
            drop(rig.settle(1..=48));
            host.lose_power(3 * operations + seed);
            layers(&host);
            restart_and_settle(&host, 60);
            assert_no_file_is_shared_or_left_over(&host);
        }
    }
}

#[test]
fn a_snapshot_stays_readable_while_it_is_being_read_and_no_longer() {
    let mut host = Host::new(0);
    host.options.schedule = kestrel_node::Schedule::every_blocks(3);
    let mut rig = host.trusted();
    rig.settle(1..=15).unwrap();
    let reader = rig.node.snapshot_reader.clone();
    let read = || {
        let file = reader.newest_up_to(Height(15))?;
        (0..file.summary().chunks).map(|at| file.chunk(at).unwrap()).collect::<Option<Vec<_>>>()
    };
    let chunks = read().unwrap();
    for first in (16..90).step_by(3) {
        rig.now += Duration::from_secs(1);
        rig.settle(first..=first + 2).unwrap();
        assert_eq!(read().as_ref(), Some(&chunks));
    }
    assert!(layers(&host).concat().iter().all(|height| *height > 15));
    for first in [91, 94] {
        rig.now += Duration::from_secs(5);
        rig.settle(first..=first + 2).unwrap();
    }
    assert_eq!(read(), None);
}
