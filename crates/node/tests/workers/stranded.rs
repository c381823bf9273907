//! A disk whose history is ahead of its log. `kestrel recover` goes no further while it has blocks that
//! no replica can reach, so a start or a salvage must reach them, or there must be a way to give up no others.

use kestrel_replica::{ArchiveJob, Command};
use kestrel_store::{Disk, History};
use kestrel_types::*;

use crate::rig::*;

/// What `kestrel recover` advises. Returns the block that is out of reach all the same.
fn stranded_after_a_salvage(host: &Host) -> Option<BlockId> {
    host.boot().status().stranded?;
    kestrel_node::salvage(&host.disk, &host.options, &Credulous, || Ok(genesis())).unwrap();
    host.boot().status().stranded
}

/// The log is sound, and holds all that the replica has signed. Only the history's unsynced end is torn.
#[test]
fn a_power_cut_leaves_no_block_that_a_salvage_cannot_reach() {
    let base = Host::settled(0, 21);
    let is_stuck = |seed: &u64| {
        let mut host = base.fork();
        let ahead = (22..=29).map(chain).cloned().collect();
        host.boot().command(Command::Archive(ArchiveJob::Append(ahead))).unwrap();
        host.lose_power(*seed);
        stranded_after_a_salvage(&host).is_some()
    };
    assert_eq!(Vec::from_iter((0..200).filter(is_stuck)), [0; 0]);
}

/// The history ends between two certificates, as after a crash, and the log is gone.
#[test]
fn a_salvage_leaves_no_block_stranded_that_lacks_a_certificate() {
    let host = Host::settled(0, 21);
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.append(chain(22)).and_then(|()| history.sync()).unwrap();
    host.files("log-").iter().for_each(|name| host.disk.remove(name).unwrap());
    assert_eq!(stranded_after_a_salvage(&host), None);
}

/// A new leader's blocks reach the history while the log still ends with a deposed leader's.
#[test]
fn blocks_that_only_the_history_has_replace_a_stale_end_of_the_log() {
    let host = Host::settled(0, 8);
    let blocks = Vec::from_iter((1..=9).map(|at| block(if at <= 6 { 2 } else { 3 }, at)));
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    for executed in genesis().execute(&blocks).split_off(6) {
        let certificate = Some(certify(&executed.header));
        history.append(&FinalBlock { executed, certificate }).unwrap();
    }
    history.sync().unwrap();
    assert_eq!(host.boot().status().stranded, None);
}
