//! Small files of another disk, copied into a data directory.

use kestrel_node::Fatal;
use kestrel_store::{Disk, History, Keeper, Salt, SimDisk};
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
fn trimmed(keeper: Keeper) -> SimDisk {
    let disk = SimDisk::new();
    let mut history = History::open_at(disk.clone(), Default::default(), keeper, None).unwrap();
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
        let other = trimmed(Keeper { cluster, replica, salt: Salt([1; 8]) });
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
    let restored = trimmed(Keeper { cluster: Some(CLUSTER), replica: None, salt: Salt([1; 8]) });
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
