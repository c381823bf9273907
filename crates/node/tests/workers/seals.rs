//! A peer's snapshot counts only with a certified seal, and every replica keeps one that has it.

use std::{sync::Arc, time::Duration};

use kestrel_ledger::Ledger;
use kestrel_node::{
    ArchiveWork, ExecutionWork, SnapshotWork, SpaceOptions, Work, Worker, save_snapshot,
};
use kestrel_replica::{
    ArchiveJob, Command, Event, ExecutionJob, Expendable, Room, SnapshotJob, Tick,
};
use kestrel_store::{Disk, SimDisk, snapshot};
use kestrel_types::*;

use crate::{fetch::Network, rig::*};

/// Sixty blocks, of which only these begin a seal. Block 45 raises the floor to 41.
fn blocks(mut ledger: Ledger, sealed: &[u64]) -> Vec<FinalBlock> {
    let block = |height| {
        let mut batch = chain(height).executed.body.batches[0].clone();
        if height == 45 {
            let raise = Admin::SetFloor { height: Height(41), parent: Digest::default() };
            batch.client.member = MemberId::OPERATOR;
            batch.requests[0].operation = Operation::Admin(raise.into());
        }
        let query = Query::Seal { at_least: Height(height) };
        let query = Batch::querying(MemberId::OPERATOR, TimelineId::FIRST, query);
        block_of(2, height, [batch].into_iter().chain(sealed.contains(&height).then_some(query)))
    };
    let finalize = |executed: Arc<Executed>| FinalBlock {
        certificate: Some(certify(&executed.header)),
        executed,
    };
    ledger.execute(&Vec::from_iter((1..=60).map(block))).into_iter().map(finalize).collect()
}

fn source(blocks: &[FinalBlock]) -> Host {
    let host = Host::new(1);
    let mut rig = host.trusted();
    rig.settle_blocks(blocks).unwrap();
    rig.write([]).unwrap();
    host
}

fn fetch(network: &mut Network) -> Option<u64> {
    network.fetch(0, |_, _| {}).unwrap().map(|header| header.height.0)
}

fn wanted_seal(rig: &mut Rig) -> Option<u64> {
    rig.events
        .drain(..)
        .rev()
        .find_map(|it| if let Event::WantSeal(at) = it { Some(at.0) } else { None })
}

#[test]
fn a_snapshot_that_is_forged_under_the_same_sums_is_never_installed() {
    let genesis = || genesis_of(300);
    let (blocks, mut truth) = (blocks(genesis(), &[20]), genesis());
    truth.replay(&blocks[..20]).unwrap().unwrap();
    let (header, forged) = (*truth.final_header(), kestrel_model::forge(&mut truth));
    let finality = Finality { header, descendants: Vec::new(), certificate: certify(&header) };
    for (liars, expected) in [(&[1][..], Some(20)), (&[1, 2], Some(20)), (&[1, 2, 3], None)] {
        let hosts = Vec::from_iter((0..4).map(Host::new));
        for host in &hosts[1..] {
            host.try_boot_on(genesis).unwrap().settle_blocks(&blocks[..34]).unwrap();
            if liars.contains(&host.id.0) {
                let name = snapshot::name(header.height);
                save_snapshot(&host.disk, &name, &forged, Some(finality.clone())).unwrap();
            }
        }
        let mut network = Network::of(Vec::new());
        network.rigs = hosts.iter().map(|host| host.try_boot_on(genesis).unwrap()).collect();
        assert_eq!(fetch(&mut network), expected, "{liars:?}");
        assert_eq!(hosts[0].files("snapshot").len(), expected.iter().len());
        if expected.is_some() {
            let rig = &mut network.rigs[0];
            rig.command(Command::Execute(ExecutionJob::Install { wanted: true })).unwrap();
            assert!(
                rig.node.execution.final_state().accounts(0).eq(truth.final_state().accounts(0))
            );
        }
    }
}

#[test]
fn a_snapshot_without_a_certified_seal_is_taken_only_in_a_recovery_and_from_a_trusted_disk() {
    for (sealed, trusted) in [(&[][..], 1), (&[30], 1), (&[], 2), (&[30], 2)] {
        let (mut host, source) = (Host::new(0), source(&blocks(genesis(), sealed)[..30]));
        host.options.snapshots.trusted_unsealed.set(ReplicaId(trusted), true);
        let mut network = Network::of(vec![host, source]);
        assert_eq!(fetch(&mut network), None);
        network.order.fresh_above = Some(Height(0));
        assert_eq!(fetch(&mut network), None, "no block completes the seal");
        network.order.may_be_unsealed = true;
        assert_eq!(fetch(&mut network), (trusted == 1).then_some(30));
    }
}

#[test]
fn a_recovery_takes_no_forged_snapshot() {
    let genesis = || genesis_of(300);
    let (blocks, mut truth) = (blocks(genesis(), &[]), genesis());
    truth.replay(&blocks[..30]).unwrap().unwrap();
    let (header, forged) = (*truth.final_header(), kestrel_model::forge(&mut truth));
    let finality = Finality { header, descendants: Vec::new(), certificate: certify(&header) };
    let hosts = [0, 1].map(Host::new);
    hosts[1].try_boot_on(genesis).unwrap().settle_blocks(&blocks[..30]).unwrap();
    save_snapshot(&hosts[1].disk, &snapshot::name(header.height), &forged, Some(finality)).unwrap();
    let mut network = Network::of(Vec::new());
    network.rigs = hosts.iter().map(|host| host.try_boot_on(genesis).unwrap()).collect();
    network.order.may_be_unsealed = true;
    assert_eq!(fetch(&mut network), None, "K68: a recovery takes a forged snapshot");
}

#[test]
fn a_fetch_has_a_quiet_cluster_begin_a_seal_and_complete_it() {
    let blocks = blocks(genesis(), &[5, 34]);
    let mut network = Network::of(vec![Host::new(0), source(&blocks[..33])]);
    network.order.fresh_above = Some(Height(30));
    let mut later = blocks[33..].iter();
    let found = network.fetch(0, |network, _| {
        if wanted_seal(&mut network.rigs[1]).is_some() {
            network.rigs[1].settle_blocks(later.next()).unwrap();
        }
    });
    assert_eq!((found.unwrap().unwrap().height, later.len()), (Height(34), 60 - 35));
}

#[test]
fn a_fetch_falls_back_on_an_old_seal_if_no_majority_makes_a_new_one() {
    let mut network = Network::of(vec![Host::new(0), source(&blocks(genesis(), &[5, 44])[..44])]);
    network.order.fresh_above = Some(Height(30));
    assert_eq!(fetch(&mut network), Some(5));
}

#[test]
fn a_sealed_snapshot_can_be_fetched_whichever_write_a_power_cut_interrupts() {
    let blocks = blocks(genesis(), &[15, 37]);
    let (base, mut found) = (source(&blocks[..24]), std::collections::BTreeSet::new());
    for operations in 0.. {
        let mut host = base.fork();
        let mut rig = host.boot();
        host.disk.fail_after(operations);
        let is_over = rig.settle_blocks(&blocks[24..]).is_ok();
        host.lose_power(operations);
        found.insert(fetch(&mut Network::of(vec![Host::new(0), host])));
        if is_over {
            break;
        }
    }
    assert_eq!(found, [Some(15), Some(37)].into());
}

#[test]
fn no_block_above_the_newest_certified_seal_is_deleted_and_a_higher_floor_asks_for_another() {
    let (mut host, blocks) = (Host::new(0), blocks(genesis(), &[10, 56]));
    host.options.history.segment_blocks_max = 2;
    let tick = |rig: &mut Rig| {
        rig.events.clear();
        for _ in 0..50 {
            rig.now += Duration::from_millis(100);
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Archive(ArchiveJob::Tick(tick.clone()))).unwrap();
            rig.command(Command::Snapshot(SnapshotJob::Tick(tick))).unwrap();
        }
        let oldest = rig.node.history.stored(1..=60).flatten().next().unwrap().header.height;
        (oldest.0, wanted_seal(rig))
    };
    let mut rig = host.trusted();
    rig.settle_blocks(&blocks[..55]).unwrap();
    rig.write([]).unwrap();
    assert_eq!(tick(&mut rig), (11, Some(40)));
    let mut rig = host.boot();
    assert_eq!(tick(&mut rig), (11, Some(40)));
    rig.settle_blocks(&blocks[55..]).unwrap();
    rig.write([]).unwrap();
    assert_eq!(tick(&mut rig), (41, None));

    host.disk.remove(&snapshot::name(Height(56))).unwrap();
    assert_eq!(
        tick(&mut host.boot()),
        (41, Some(57)),
        "it replaces a sealed snapshot that is lost"
    );
}

/// The runbook for full disks has the operator take a backup and raise the floor, and each asks for a seal.
#[test]
fn a_seal_whose_snapshot_does_not_fit_stops_no_replica_and_is_asked_for_again_later() {
    const BALLAST_BYTES: u64 = 32 << 10;
    // So few rows are sealed at once, and such balances make each take 11 bytes.
    let genesis = || genesis_with(4900, kestrel_types::Amount(1 << 49));
    let blocks = blocks(genesis(), &[10, 46, 56]);
    let wanted_within = |rig: &mut Rig, seconds| {
        rig.events.clear();
        for _ in 0..seconds {
            rig.now += Duration::from_secs(1);
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Snapshot(SnapshotJob::Tick(tick))).unwrap();
        }
        wanted_seal(rig)
    };
    for limit in [SimDisk::limit_capacity, SimDisk::limit_quota] {
        let mut host = Host::new(0);
        let bytes = (BALLAST_BYTES, BALLAST_BYTES);
        host.options.space = SpaceOptions { ballast_bytes: bytes, reserve_bytes: bytes };
        let mut rig = host.try_boot_on(genesis).unwrap();
        rig.settle_blocks(&blocks[..44]).and_then(|()| rig.write([])).unwrap();
        drop(rig);
        limit(&host.disk, host.disk.used_bytes());
        let mut rig = host.try_boot_on(genesis).unwrap();
        assert_eq!(rig.status().storage.room, Room::Exhausted);

        rig.settle_blocks(&blocks[44..45]).unwrap();
        assert_eq!(wanted_within(&mut rig, 1), Some(40));
        rig.settle_blocks(&blocks[45..55]).unwrap();
        assert_eq!(wanted_within(&mut rig, 50), None);
        host.disk.heal();
        assert_eq!(wanted_within(&mut rig, 20), Some(47));
        rig.settle_blocks(&blocks[55..]).unwrap();
        let proof = snapshot::SealProof::read(&host.disk).unwrap().unwrap();
        assert_eq!(proof.height(), Some(Height(56)));
    }
}

#[test]
fn only_one_sealed_checkpoint_waits_behind_one_that_is_not_sealed() {
    for (sealed, expected) in [(&[][..], &[10][..]), (&[25, 35, 50], &[10, 25])] {
        let (mut rig, mut saves) = (Host::new(0).boot(), Vec::new());
        let out = &mut |work| {
            if let Work::Archive(ArchiveWork::SyncThen(_, SnapshotWork::Save(save))) = work {
                saves.push(save);
            }
        };
        for block in blocks(genesis(), sealed) {
            let execute = ExecutionJob::Execute(block.executed.block.clone());
            let jobs = [execute, ExecutionJob::Finalize([block].into())].map(ExecutionWork::Job);
            rig.node.execution.run(Duration::ZERO, jobs.into(), out).unwrap();
        }
        assert_eq!(Vec::from_iter(saves.iter().map(|it| it.1.header.height.0)), expected);
    }
}

/// It takes no blocks while the others serve members, so no seal would ever come.
#[test]
fn a_full_disk_is_freed_without_a_new_seal() {
    let (mut host, bytes) = (Host::new(0), (16 << 10, 16 << 10));
    host.options.history.segment_blocks_max = 2;
    host.options.space = SpaceOptions { ballast_bytes: bytes, reserve_bytes: bytes };
    let mut rig = host.trusted();
    rig.settle_blocks(&blocks(genesis(), &[10])[..44]).and_then(|()| rig.write([])).unwrap();
    drop(rig);
    host.disk.limit_capacity(host.disk.used_bytes());
    let mut rig = host.boot();
    rig.command(Command::Archive(ArchiveJob::RaiseFloor(Height(44)))).unwrap();
    // The snapshots are at 10, which is sealed, and at 40.
    for (passed_by_a_majority, oldest) in [(0, 11), (20, 21), (44, 41)] {
        let passed =
            Expendable { at_once: Height(passed_by_a_majority), as_last_resort: Height(44) };
        rig.command(Command::Archive(ArchiveJob::MakeRoom(passed))).unwrap();
        for _ in 0..50 {
            rig.now += Duration::from_millis(100);
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Archive(ArchiveJob::Tick(tick))).unwrap();
        }
        assert_eq!(
            rig.node.history.stored(1..=44).flatten().next().unwrap().header.height,
            Height(oldest)
        );
    }
}

#[test]
fn blocks_that_a_peer_may_need_go_only_once_a_snapshot_has_not_fitted() {
    for fits in [true, false] {
        let (mut host, bytes) = (Host::new(0), (16 << 10, 16 << 10));
        host.options.history.segment_blocks_max = 2;
        host.options.space = SpaceOptions { ballast_bytes: bytes, reserve_bytes: bytes };
        let mut rig = host.trusted();
        rig.settle_blocks(&blocks(genesis(), &[10])[..44]).and_then(|()| rig.write([])).unwrap();
        drop(rig);
        host.disk.limit_capacity(host.disk.used_bytes());
        let mut rig = host.boot();
        rig.command(Command::Archive(ArchiveJob::RaiseFloor(Height(44)))).unwrap();
        if !fits {
            let mut ledger = genesis();
            let last = blocks(genesis(), &[10]).swap_remove(43);
            ledger.replay(&blocks(genesis(), &[10])[..44]).unwrap().unwrap();
            let (header, certificate) = (last.executed.header, last.certificate.unwrap());
            let finality = Finality { header, descendants: Vec::new(), certificate };
            let (save, mut out) =
                (SnapshotWork::Save((ledger.checkpoint(), finality).into()), vec![]);
            host.disk.limit_files(Some(0));
            rig.node.snapshots.run(rig.now, vec![save], &mut |work| out.push(work)).unwrap();
            host.disk.limit_files(None);
            for work in out {
                let Work::Archive(job) = work else { continue };
                rig.node.archive.run(rig.now, vec![job], &mut drop).unwrap();
            }
        }
        let passed = Expendable { at_once: Height(0), as_last_resort: Height(44) };
        rig.command(Command::Archive(ArchiveJob::MakeRoom(passed))).unwrap();
        for _ in 0..50 {
            rig.now += Duration::from_millis(100);
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Archive(ArchiveJob::Tick(tick))).unwrap();
        }
        let oldest = rig.node.history.stored(1..=44).flatten().next().unwrap().header.height;
        assert_eq!(oldest, Height(if fits { 11 } else { 41 }));
    }
}

#[test]
fn a_snapshot_that_began_on_a_full_disk_is_finished_once_there_is_room() {
    for gets_room in [false, true] {
        let (mut host, bytes) = (Host::new(0), |bytes| (bytes, bytes));
        host.options.space =
            SpaceOptions { ballast_bytes: bytes(4096), reserve_bytes: bytes(1 << 20) };
        host.options.snapshots.slice_bytes = 1;
        drop(host.trusted());
        host.disk.limit_capacity(host.disk.used_bytes() + 200_000);
        let (mut rig, mut ledger) = (host.boot(), genesis_of(50_000));
        ledger.replay(&blocks(genesis_of(50_000), &[])[..1]).unwrap().unwrap();
        let header = *ledger.final_header();
        let finality = Finality { header, descendants: Vec::new(), certificate: certify(&header) };
        let save = SnapshotWork::Save((ledger.checkpoint(), finality).into());
        rig.node.snapshots.run(rig.now, vec![save], &mut drop).unwrap();
        assert_eq!(host.files("snapshot-saving").len(), 1);
        if gets_room {
            host.disk.heal();
        }
        for _ in 0..1000 {
            rig.now += Duration::from_millis(100);
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Snapshot(SnapshotJob::Tick(tick))).unwrap();
        }
        assert_eq!(host.files(&snapshot::name(header.height)).len(), usize::from(gets_room));
    }
}
