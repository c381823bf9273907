//! Files of another disk, copied into a data directory.

use std::sync::Arc;

use kestrel_node::Fatal;
use kestrel_store::{
    Disk, History, HistoryOptions, HistoryOwner, Salt, SimDisk, history::StoredBlock,
};
use kestrel_types::*;

use crate::rig::*;

fn contents(host: &Host) -> Vec<(Option<Vec<u8>>, String)> {
    host.files("").into_iter().map(|name| (host.disk.read(&name).unwrap(), name)).collect()
}

fn copy_in(host: &Host, from: &SimDisk, name: &str) {
    host.disk.replace(name, &from.read(name).unwrap().unwrap()).unwrap();
}

fn assert_refused(host: &Host, name: &str, attempt: fn(&Host) -> Option<Fatal>) {
    let before = contents(host);
    let error = attempt(host).unwrap_or_else(|| panic!("{name} was taken"));
    assert!(matches!(&error, Fatal::Unusable(why) if why.contains(name)), "{name}: {error}");
    assert!(contents(host) == before, "{name}");
}

/// A history that has given up all through height 50.
fn trimmed(owner: HistoryOwner) -> SimDisk {
    let disk = SimDisk::new();
    let mut history = History::open_at(disk.clone(), Default::default(), owner).unwrap();
    history.give_up_through(Height(50)).unwrap();
    disk
}

#[test]
fn the_floor_of_another_cluster_replica_or_directory_is_refused_and_changes_nothing() {
    let own = Host::settled(0, 36);
    for (cluster, replica) in [
        (ClusterId::default(), Some(0)),
        (ClusterId::default(), None),
        (CLUSTER, Some(1)),
        (CLUSTER, Some(0)),
    ] {
        let (cluster, replica) = (Some(cluster), replica.map(ReplicaId));
        let other = trimmed(HistoryOwner { cluster, replica, salt: Salt([1; 8]) });
        for name in ["history-manifest", "history-floor-50"] {
            let host = own.fork();
            copy_in(&host, &other, name);
            assert_refused(&host, name, |host| host.try_boot().err());
            assert_refused(&host, name, |host| host.salvage().err());
            host.disk.remove(name).unwrap();
            assert_eq!(host.boot().node.history.stored(1..=36).find_map(Result::err), None);
        }
    }
}

#[test]
fn a_floor_that_names_no_owner_counts_for_nothing() {
    let host = Host::settled(0, 36);
    host.disk.create("history-floor-50").unwrap();
    assert_eq!(host.boot().node.history.stored(1..=36).find_map(Result::err), None);
    host.files("history-0").iter().for_each(|name| host.disk.remove(name).unwrap());
    assert_eq!(host.boot().node.history.gaps(), [Height(1)..=Height(20)]);
}

/// `kestrel restore` gives every replica the same files.
#[test]
fn a_restored_history_becomes_that_of_the_first_replica_to_start_on_it() {
    let restored =
        trimmed(HistoryOwner { cluster: Some(CLUSTER), replica: None, salt: Salt([1; 8]) });
    let [one, other] = [0, 1].map(|id| Host { disk: restored.copy(), ..Host::new(id) });
    for host in [&one, &other] {
        assert_eq!(host.boot().node.history.extent().oldest, Height(51));
    }
    for name in ["history-manifest", "history-floor-50"] {
        let host = one.fork();
        copy_in(&host, &other.disk, name);
        assert_refused(&host, name, |host| host.try_boot().err());
    }
}

#[test]
fn the_small_files_of_another_replicas_log_are_refused_and_change_nothing() {
    let (own, other) = (Host::settled(0, 9), Host::settled(1, 9));
    other.branch_at(9);
    other.disk.remove(&other.files("log-")[1]).unwrap();
    other.boot();
    for name in ["timeline", "cut-log-end"] {
        let host = own.fork();
        copy_in(&host, &other.disk, name);
        assert_refused(&host, name, |host| host.try_boot().err());
    }
}

/// Sealed segments of four blocks each, from another data directory.
fn history_of(cluster: ClusterId, blocks: &[FinalBlock]) -> SimDisk {
    let (disk, owner) = (
        SimDisk::new(),
        HistoryOwner { cluster: Some(cluster), replica: None, salt: Salt([1; 8]) },
    );
    let options = HistoryOptions { segment_blocks_max: 4, skip_fanout: 2, ..Default::default() };
    let mut history = History::open_at(disk.clone(), options, owner).unwrap();
    blocks.iter().for_each(|block| history.append(block).unwrap());
    while history.seal_slice().unwrap() {}
    disk
}

/// The chain up to this height, but its blocks from 7 on are a deposed leader's, which only
/// a timeline that was given up has made final.
fn given_up(last: u64) -> Vec<FinalBlock> {
    let blocks = Vec::from_iter((1..=last).map(|at| block(if at <= 6 { 2 } else { 1 }, at)));
    let certified = |executed: Arc<Executed>| FinalBlock {
        certificate: (executed.header.height.0 <= 6).then(|| certify(&executed.header)),
        executed,
    };
    genesis().execute(&blocks).into_iter().map(certified).collect()
}

/// It has been through a recovery, and its log no longer reaches back to the first blocks.
fn recovered(segment_blocks_max: u32) -> Host {
    let mut host = Host::new(0);
    host.options.history.segment_blocks_max = segment_blocks_max;
    host.trusted().settle(1..=48).unwrap();
    host.branch_at(48);
    host
}

/// The file ends where the replica's own does, inside its next one, or short of that. It comes with its
/// index or without, and in place of the replica's own or beside it.
#[test]
fn a_file_that_ends_among_a_deposed_leaders_blocks_is_refused() {
    let other = history_of(CLUSTER, &given_up(8));
    let names = ["history-0000000001.blocks", "history-0000000001.index"];
    for segment_blocks_max in [3, 4, 5, 8] {
        let own = recovered(segment_blocks_max);
        for names in [&names[..1], &names[..]] {
            let host = own.fork();
            names.iter().for_each(|name| copy_in(&host, &other, name));
            assert_refused(&host, names[0], |host| host.try_boot().err());
        }
    }
}

/// Nothing on the disk contradicts such a file until the gap above it is filled.
#[test]
fn blocks_that_the_chain_above_them_does_not_name_are_replaced() {
    let mut stray = given_up(8);
    stray[7] = FinalBlock::founding(stray[7].executed.header);
    let options = HistoryOptions { segment_blocks_max: 4, skip_fanout: 2, ..Default::default() };
    let mut history = History::open(SimDisk::new(), options).unwrap();
    stray.iter().chain([chain(12)]).for_each(|block| history.append(block).unwrap());
    while history.seal_slice().unwrap() {}
    let reader = history.reader();
    assert_eq!(reader.block(Height(7)).as_ref(), Ok(&stray[6]));
    while let Some(gap) = reader.gaps().pop() {
        let blocks = (gap.start().0..=gap.end().0).rev().map(|at| StoredBlock::new(chain(at)));
        history.fill(&Vec::from_iter(blocks)).unwrap();
        while history.repair().unwrap() {}
    }
    (1..=12)
        .for_each(|at| assert_eq!(reader.block(Height(at)).unwrap().executed, chain(at).executed));
    let found = reader.find(ClientId { member: MemberId(1), number: 0 }, Seq(8));
    assert_eq!(found.unwrap().map(|it| it.place.height), Some(Height(8)));
}

/// After a recovery, and with a last block that a crash has parted from its certificate.
#[test]
fn a_history_that_loses_both_of_its_small_files_still_knows_its_own_blocks() {
    let host = Host::new(2);
    let owner = HistoryOwner { salt: Salt([1; 8]), ..HistoryOwner::default() };
    let mut history = History::open_at(host.disk.clone(), host.options.history, owner).unwrap();
    (1..=8).for_each(|height| history.append(chain(height)).unwrap());
    ["history-manifest", "history-floor-0"].iter().for_each(|it| host.disk.remove(it).unwrap());
    host.branch_at(8);
    assert_eq!(host.boot().status().ordered, Height(8));
}

/// It holds the right blocks, but with the signatures of the cluster from before a restore.
#[test]
fn a_sealed_file_that_another_cluster_wrote_is_refused() {
    let blocks = Vec::from_iter((1..=4).map(chain).cloned());
    let (host, other) = (recovered(4), history_of(ClusterId(Digest([1; 32])), &blocks));
    let names = ["history-0000000000.blocks", "history-0000000000.index"];
    names.iter().for_each(|name| copy_in(&host, &other, name));
    assert_refused(&host, names[0], |host| host.try_boot().err());
}

#[test]
fn a_skip_index_of_another_data_directory_is_not_believed() {
    let mut blocks = given_up(8);
    blocks[7] = FinalBlock::founding(blocks[7].executed.header);
    let (mut host, other) = (Host::new(0), history_of(CLUSTER, &blocks));
    host.options.history.segment_blocks_max = 4;
    host.trusted().settle(1..=48).unwrap();
    // It takes the place of the index of the replica's third segment.
    copy_in(&host, &other, "history-0000000002.index");
    let history = host.boot().node.history;
    let found = history.find(ClientId { member: MemberId(1), number: 0 }, Seq(8));
    assert_eq!(found.unwrap().map(|it| it.place.height), Some(Height(8)));
    assert_eq!(history.stored(1..=48).find_map(Result::err), None);
}

/// The file has this directory's salt, and ends short of the next one. So it looks like one of the replica's
/// own that has lost its last blocks.
#[test]
fn a_file_from_a_copy_of_the_same_directory_shows_no_false_block() {
    let (host, name) = (recovered(12), "history-0000000000.blocks");
    let copy = host.disk.copy();
    host.files("history-0").iter().for_each(|name| copy.remove(name).unwrap());
    let mut history = History::open(copy.clone(), host.options.history).unwrap();
    given_up(8).iter().for_each(|block| history.append(block).unwrap());
    copy_in(&host, &copy, name);
    let shown = host.try_boot().ok().and_then(|rig| rig.node.history.header(Height(7)).ok());
    assert!(
        shown.is_none_or(|it| it == header(7)),
        "L11: a false block is shown until the gap above it is filled"
    );
}

/// The file has this directory's salt, and takes the place of all the replica's own. The log still holds
/// the true blocks.
#[test]
fn a_false_block_gives_way_to_those_that_the_log_certifies() {
    for last in [9, 12, 18] {
        let host = Host::new(0);
        host.trusted();
        let copy = host.disk.copy();
        let mut history = History::open(copy.clone(), host.options.history).unwrap();
        given_up(8).iter().for_each(|block| history.append(block).unwrap());
        host.trusted().settle(1..=last + 1).unwrap();
        host.branch_at(last + 1);
        host.files("history-0").iter().for_each(|name| host.disk.remove(name).unwrap());
        copy_in(&host, &copy, "history-0000000000.blocks");
        let history = host.boot().node.history;
        (1..=last).for_each(|at| assert_eq!(history.header(Height(at)), Ok(header(at)), "{last}"));
    }
}

#[test]
fn a_false_block_gives_way_to_a_child_that_does_not_name_it() {
    let mut history = History::open(SimDisk::new(), Default::default()).unwrap();
    given_up(7).iter().chain([chain(8)]).for_each(|block| history.append(block).unwrap());
    while history.repair().unwrap() {}
    assert_eq!(history.reader().gaps(), [Height(7)..=Height(7)]);
}

/// It has lost the block whose certificate proved blocks 7 and 8. Their leader made no later block that it holds.
#[test]
fn an_honest_block_that_nothing_proves_comes_back_with_the_chain_above_it() {
    let blocks = Vec::from_iter((1..=15).map(|at| block(if at <= 9 { 1 } else { 2 }, at)));
    let certified = |executed: Arc<Executed>| FinalBlock {
        certificate: executed.header.height.0.is_multiple_of(3).then(|| certify(&executed.header)),
        executed,
    };
    let blocks = Vec::from_iter(genesis().execute(&blocks).into_iter().map(certified));
    let last = blocks[14].executed.header;
    let timeline = Timeline::default().branch(last.id(), Term(2), 5).unwrap();
    let disk = SimDisk::new();
    let mut history = History::open(disk.clone(), Default::default()).unwrap();
    // Blocks 10 and 11 have lost theirs too, but are of the term in which the timeline branched.
    [1, 2, 3, 4, 5, 6, 7, 8, 10, 11].iter().for_each(|at| history.append(&blocks[at - 1]).unwrap());
    for _ in 0..2 {
        history = History::open(disk.clone(), Default::default()).unwrap();
        history.withhold_unproven(&timeline, last).unwrap();
        history.fill_from_tails().unwrap();
        assert_eq!(history.reader().gaps(), [Height(7)..=Height(9), Height(12)..=Height(15)]);
    }
    history.fill(&[StoredBlock::new(&blocks[8])]).unwrap();
    history.fill_from_tails().unwrap();
    (1..=11).for_each(|at| {
        assert_eq!(history.reader().block(Height(at)).unwrap(), blocks[at as usize - 1])
    });
}

/// It says that no request with this number lies in blocks 1 to 8.
#[test]
fn a_skip_index_from_a_copy_of_the_same_directory_hides_no_block() {
    let host = recovered(4);
    let copy = host.disk.copy();
    host.files("history-0").iter().for_each(|name| copy.remove(name).unwrap());
    let options = HistoryOptions { skip_fanout: 2, ..host.options.history };
    let mut history = History::open(copy.clone(), options).unwrap();
    let mut blocks = given_up(8);
    blocks[7] = FinalBlock::founding(blocks[7].executed.header);
    blocks.iter().for_each(|block| history.append(block).unwrap());
    while history.seal_slice().unwrap() {}
    copy_in(&host, &copy, "history-0000000002.index");
    let found = host.boot().node.history.find(ClientId { member: MemberId(1), number: 0 }, Seq(8));
    assert_eq!(found.unwrap().map(|it| it.place.height), Some(Height(8)));
}
