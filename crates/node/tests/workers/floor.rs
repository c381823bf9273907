//! A floor from its block to the deletion of files, and starts on full disks.

use std::{sync::Arc, time::Duration};

use kestrel_node::{Fatal, SpaceOptions};
use kestrel_replica::{ArchiveJob, Command, Event, ExecutionJob, Room, SnapshotJob, Tick};
use kestrel_store::{Disk, File};
use kestrel_types::*;

use crate::rig::*;

const FLOOR: Height = Height(60);
const BALLAST_BYTES: u64 = 16 << 10;

/// The blocks from 79 to 99, of which the first raises the floor.
fn raising(height: Height) -> Vec<FinalBlock> {
    let mut batch = chain(1).executed.body.batches[0].clone();
    let parent = header(height.previous().0).hash();
    batch.client.member = MemberId::OPERATOR;
    batch.requests[0].operation = Operation::Admin(Admin::SetFloor { height, parent }.into());
    let mut blocks = Vec::from_iter((1..=99).map(|height| block(2, height)));
    blocks[78] = block_of(2, 79, [batch]);
    let finalize = |executed: Arc<Executed>| FinalBlock {
        certificate: Some(certify(&executed.header)),
        executed,
    };
    genesis().execute(&blocks).into_iter().skip(78).map(finalize).collect()
}

/// A host with a ballast, which has settled 78 blocks.
fn host(segment_blocks_max: u32) -> (Host, Rig) {
    let mut host = Host::new(0);
    host.options.history.segment_blocks_max = segment_blocks_max;
    host.options.space =
        SpaceOptions { ballast_bytes: (BALLAST_BYTES, BALLAST_BYTES), reserve_bytes: (4096, 4096) };
    let mut rig = host.trusted();
    rig.settle(1..=78).unwrap();
    rig.write([]).unwrap();
    (host, rig)
}

/// Lets the workers do their chores, and returns the lowest block that is still on the disk.
fn tick(rig: &mut Rig) -> Result<u64, Fatal> {
    for _ in 0..50 {
        rig.now += Duration::from_millis(100);
        let tick = Tick { now: rig.now, peers: Vec::new() };
        rig.command(Command::Archive(ArchiveJob::Tick(tick.clone())))?;
        rig.command(Command::Snapshot(SnapshotJob::Tick(tick)))?;
    }
    Ok(rig.node.history.stored(1..=99).flatten().next().unwrap().header.height.0)
}

fn last_room(rig: &Rig) -> Option<Room> {
    rig.events
        .iter()
        .rev()
        .find_map(|it| if let Event::Room(room) = it { Some(*room) } else { None })
}

#[test]
fn only_a_final_floor_deletes_blocks_whatever_the_clock_says() {
    for wall in [0, u64::MAX / 2].map(Timestamp) {
        let (host, blocks) = (Host { wall, ..host(8).0 }, raising(FLOOR));
        let mut rig = host.boot();
        rig.command(Command::Execute(ExecutionJob::Execute(blocks[0].executed.block.clone())))
            .unwrap();
        assert_eq!((tick(&mut rig).unwrap(), rig.node.history.extent().oldest), (1, Height(1)));
        rig.command(Command::Execute(ExecutionJob::Rollback(Height(78)))).unwrap();
        rig.settle_blocks(&blocks).unwrap();
        assert_eq!((tick(&mut rig).unwrap(), rig.node.history.extent().oldest), (57, FLOOR));
        let rig = host.boot();
        assert_eq!((rig.node.history.extent().oldest, rig.status().storage.floor), (FLOOR, FLOOR));
    }
}

#[test]
fn the_blocks_above_the_newest_snapshot_outlast_the_floor() {
    let ((_, mut rig), blocks) = (host(2), raising(Height(79)));
    rig.settle_blocks(&blocks[..1]).unwrap();
    assert_eq!((tick(&mut rig).unwrap(), rig.node.history.extent().oldest), (71, Height(79)));
    rig.settle_blocks(&blocks[1..]).unwrap();
    assert_eq!(tick(&mut rig).unwrap(), 79);
}

#[test]
fn the_floor_passes_segments_that_cannot_be_read() {
    let (host, mut rig) = host(4);
    let names = host.files("history-0").into_iter().filter(|it| it.ends_with(".blocks"));
    let names = Vec::from_iter(names.take(4));
    names.iter().for_each(|name| host.disk.fail_reads_of(name, 0..u64::MAX));
    tick(&mut rig).unwrap();
    rig.settle_blocks(&raising(FLOOR)).unwrap();
    assert_eq!((tick(&mut rig).unwrap(), rig.node.history.extent().missing_blocks), (57, 0));
    assert!(names.iter().all(|name| host.files(name).is_empty()));
}

#[test]
fn nothing_is_deleted_from_another_replicas_directory() {
    let (mut host, mut rig) = host(8);
    rig.settle_blocks(&raising(FLOOR)).unwrap();
    let before = host.files("");
    host.id = ReplicaId(1);
    assert!(matches!(host.try_boot(), Err(Fatal::Unusable(_))));
    assert_eq!(host.files(""), before);
}

#[test]
fn a_disk_with_no_byte_left_starts_and_is_freed_wherever_the_start_is_interrupted() {
    let (base, blocks) = (host(8).0, raising(FLOOR));
    for (operations, seed) in (0..).flat_map(|at| (0..4).map(move |seed| (at, seed))) {
        let mut host = base.fork();
        let capacity = host.disk.used_bytes();
        host.disk.limit_capacity(capacity);
        host.disk.fail_after(operations);
        let is_over = host.try_boot().is_ok();
        host.lose_power(4 * operations + seed);
        host.disk.limit_capacity(capacity);
        let mut rig = host.boot();
        let (status, extent) = (rig.status(), rig.node.history.extent());
        assert_eq!(
            (status.disk_state, extent.missing_blocks),
            (DiskState::Unknown, 0),
            "{operations}"
        );
        assert_eq!(
            (status.ordered, extent.oldest, status.storage.room),
            (Height(78), Height(1), Room::Exhausted)
        );
        rig.settle_blocks(&blocks[..1]).unwrap();
        assert_eq!(tick(&mut rig).unwrap(), 57);
        rig.settle_blocks(&blocks[1..]).unwrap();
        if is_over {
            return;
        }
    }
}

/// Each of these starts must write before anything can be deleted (I8).
#[test]
fn the_ballast_lets_a_full_disk_start_with_a_damaged_segment_or_with_no_index() {
    let damage = |host: &Host| host.disk.flip_bit("history-0000000001.blocks", 8 * 1000);
    let drop_indexes = |host: &Host| {
        let names = host.files("history-").into_iter().filter(|it| it.ends_with(".index"));
        names.for_each(|name| host.disk.remove(&name).unwrap());
    };
    for (segment_blocks_max, fault) in [(50, damage as fn(&Host)), (10, drop_indexes)] {
        let host = host(segment_blocks_max).0;
        fault(&host);
        let roomy = host.fork().boot().node.history.gaps();
        host.disk.limit_capacity(host.disk.used_bytes());
        assert_eq!(host.boot().node.history.gaps(), roomy);
    }
}

#[test]
fn a_replica_starts_again_and_again_wherever_its_disk_or_its_quota_filled() {
    let base = host(20).0;
    for (room, is_quota) in (0..4000).step_by(53).flat_map(|it| [(it, false), (it, true)]) {
        let host = base.fork();
        let (mut rig, limit) = (host.boot(), host.disk.used_bytes() + room);
        if is_quota {
            host.disk.limit_quota(limit)
        } else {
            host.disk.limit_capacity(limit)
        }
        rig.settle(79..=99).unwrap_err();
        drop(rig);
        for _ in 0..5 {
            assert_eq!(host.boot().status().storage.room, Room::Exhausted, "{room} {is_quota}");
        }
    }
}

#[test]
fn a_replica_that_has_reached_a_quota_on_inodes_starts_again_and_says_so_until_that_is_raised() {
    for (segment_blocks_max, spare) in
        [4, 20].into_iter().flat_map(|it| (0..4).map(move |n| (it, n)))
    {
        let (host, mut rig) = host(segment_blocks_max);
        host.disk.limit_files(Some(host.disk.list().unwrap().len() + spare));
        rig.settle(79..=99).unwrap_err();
        for _ in 0..5 {
            rig = host.boot();
            assert_eq!(rig.status().storage.room, Room::Exhausted, "{segment_blocks_max} {spare}");
        }
        host.disk.limit_files(None);
        tick(&mut rig).unwrap();
        assert_eq!(last_room(&rig), Some(Room::Ample));
        assert_eq!(host.files("ballast-").len(), 32);
    }
}

#[test]
fn a_running_replica_finds_a_quota_on_inodes_before_a_write_meets_it() {
    for (spare, room) in [(40, Some(Room::Exhausted)), (200, None)] {
        let (host, mut rig) = host(4);
        host.disk.limit_files(Some(host.disk.list().unwrap().len() + spare));
        (0..3).for_each(|_| _ = tick(&mut rig).unwrap());
        assert_eq!(last_room(&rig), room);
        rig.settle(79..=99).unwrap();
    }
}

#[test]
fn the_replica_is_told_when_room_runs_low_and_when_it_is_back() {
    let (host, mut rig) = host(8);
    host.disk.limit_capacity(host.disk.used_bytes() + 100_000);
    tick(&mut rig).unwrap();
    assert_eq!(last_room(&rig), None);
    host.disk.limit_capacity(host.disk.used_bytes() + 4000);
    tick(&mut rig).unwrap();
    assert_eq!(last_room(&rig), Some(Room::Low));

    let mut rig = host.boot();
    host.disk.heal();
    tick(&mut rig).unwrap();
    assert_eq!(last_room(&rig), Some(Room::Ample));
    assert_eq!(host.disk.open("ballast").unwrap().size().unwrap(), BALLAST_BYTES);
}
