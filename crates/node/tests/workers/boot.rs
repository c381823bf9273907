use std::sync::Arc;

use kestrel_node::{ArchiveWork, Fatal, SnapshotWork, Worker};
use kestrel_replica::{ArchiveJob, Command, Divergence, Event, Halt, Tick};
use kestrel_store::{Disk, File, History, snapshot};
use kestrel_types::{DiskState::*, TimelineId, *};

use crate::rig::*;

fn snapshots(host: &Host) -> Vec<u64> {
    snapshot::heights(&host.disk).unwrap().into_iter().map(|height| height.0).collect()
}

fn damage(host: &Host, snapshot: u64) {
    let name = snapshot::name(Height(snapshot));
    host.disk.flip_bit(&name, 8 * (host.disk.open(&name).unwrap().size().unwrap() - 100));
}

#[test]
fn a_restart_is_final_up_to_its_last_certificate_and_keeps_the_blocks_beyond() {
    let status = Host::settled(0, 47).boot().status();
    assert_eq!((status.disk_state, status.final_header), (Current, header(45)));
    assert_eq!(status.ordered, Height(47));
}

#[test]
fn two_snapshots_are_kept_and_the_log_reaches_back_to_the_older() {
    let host = Host::settled(0, 95);
    assert_eq!(snapshots(&host), [80, 90]);
    assert!((77..=80).contains(&host.log().start().unwrap().0));
}

#[test]
fn a_crash_anywhere_loses_no_synced_block_and_leaves_no_gap_in_the_history() {
    let operations = Host::settled(0, 35).disk.operations();
    for (operations, seed) in (0..operations).flat_map(|at| (0..6).map(move |seed| (at, seed))) {
        let mut host = Host::new(0);
        let mut rig = host.trusted();
        host.disk.fail_after(operations);
        if let Err(error) = rig.settle(1..=35) {
            assert!(matches!(error, Fatal::Disk(_)));
        }
        let synced = rig.events.iter().filter(|it| matches!(it, Event::Synced(_))).count() - 1;
        host.disk.heal();
        let disk_state = if seed == 0 { Current } else { Unknown };
        if disk_state == Unknown {
            host.lose_power(seed + 6 * operations);
            // And once more, in the middle of recovering.
            host.disk.fail_after(operations % 20);
            drop(host.try_boot());
            host.lose_power(seed);
        }

        let mut rig = host.boot();
        let (status, context) = (rig.status(), format!("{operations} operations, seed {seed}"));
        let height = status.final_header.height.0;
        assert_eq!(
            (status.disk_state, status.final_header),
            (disk_state, header(height)),
            "{context}"
        );
        assert!(status.ordered.0 >= synced as u64, "{context}");
        rig.settle(height + 1..=48).unwrap();
        for height in 1..=48 {
            let archived = rig.node.history.block(Height(height)).map(|block| block.executed);
            assert_eq!(archived.as_ref(), Ok(&chain(height).executed), "{context}");
        }
    }
}

/// A sync of the log, of the history or of a start fails, and the replica is started again without a reboot.
#[test]
fn a_failed_sync_anywhere_loses_nothing_at_a_later_power_cut() {
    let syncs: [fn(&Host, Rig) -> Option<Fatal>; 3] = [
        |_, mut rig| rig.write([Record::Generations(Generations::default())]).err(),
        |_, mut rig| {
            let job = ArchiveWork::SyncThen(Height(0), SnapshotWork::HistorySynced);
            rig.node.archive.run(rig.now, vec![job], &mut drop).err()
        },
        |host, _| host.try_boot().err(),
    ];
    for last in (3..=33).step_by(3) {
        for sync in syncs {
            let mut host = Host::new(0);
            let mut rig = host.trusted();
            rig.settle(1..=last).unwrap();
            host.disk.fail_syncs();
            assert!(matches!(sync(&host, rig), Some(Fatal::Disk(_))));
            host.disk.heal();
            let mut rig = host.boot();
            rig.settle(rig.status().final_header.height.0 + 1..=66).unwrap();
            host.lose_power(last);
            let rig = host.boot();
            assert_eq!((rig.status().disk_state, rig.status().ordered), (Unknown, Height(66)));
            let mut through_snapshot = rig.node.history.stored(1..=60);
            assert_eq!(through_snapshot.find_map(Result::err), None, "{last}");
        }
    }
}

/// The next snapshot removes the older one, and with it the means to replay them again.
#[test]
fn the_blocks_that_a_boot_replays_into_the_history_are_durable_at_once() {
    let host = Host::settled(0, 17);
    host.files("history-0").iter().for_each(|name| host.disk.remove(name).unwrap());
    host.boot();
    let durable = History::open(host.disk.durable(), host.options.history).unwrap().reader();
    assert_eq!((durable.newest(), durable.gaps()), (Height(15), Vec::new()));
}

#[test]
fn a_damaged_snapshot_costs_nothing_while_the_log_follows_an_older_state() {
    for (height, damaged) in [(47, 40), (47, 30), (17, 10)] {
        let host = Host::settled(0, height);
        damage(&host, damaged);
        let status = host.boot().status();
        assert_eq!((status.disk_state, status.final_header), (Current, header(height - 2)));
    }
}

#[test]
fn losing_every_snapshot_that_the_log_follows_is_going_back() {
    let mut host = Host::settled(0, 47);
    damage(&host, 40);
    host.disk.remove(&snapshot::name(Height(30))).unwrap();
    for seed in 0..2 {
        let status = host.boot().status();
        assert_eq!((status.disk_state, status.final_header), (Stale, header(0)));
        assert_eq!((status.ordered, status.term), (Height(0), host.log().hard_state.term));
        host.lose_power(seed);
    }
}

#[test]
fn a_snapshot_wins_over_a_log_that_is_shorter_or_stale_and_raises_the_term() {
    let name = snapshot::name(Height(20));
    let fetched = Host::settled(1, 21).disk.read(&name).unwrap().unwrap();
    for stale_blocks in [5, 20, 25] {
        let host = Host::new(0);
        host.trusted().write((1..=stale_blocks).map(|at| Record::Block(block(1, at)))).unwrap();
        host.disk.replace(&name, &fetched).unwrap();
        let mut rig = host.boot();
        let status = rig.status();
        assert_eq!((status.disk_state, status.final_header), (Current, header(20)));
        assert_eq!(status.ordered, Height(20));
        assert_eq!(host.log().hard_state, HardState { term: Term(2), voted_for: Some(host.id) });
        rig.settle(21..=25).unwrap();
        assert_eq!(host.boot().status().final_header, header(24));
    }
}

#[test]
fn a_block_of_a_later_term_than_the_promise_spends_that_terms_vote() {
    let host = Host::new(1);
    let hard_state = |term, vote| HardState { term: Term(term), voted_for: Some(ReplicaId(vote)) };
    host.trusted()
        .write([Record::HardState(hard_state(3, 0)), Record::Block(block(3, 1))])
        .unwrap();
    let mut rig = host.boot();
    assert_eq!(host.log().hard_state, hard_state(3, 0));
    rig.write([Record::Block(block(5, 2))]).unwrap();
    assert_eq!((host.boot().status().term, host.log().hard_state), (Term(5), hard_state(5, 1)));
}

#[test]
fn a_replica_that_diverged_stays_down_for_as_long_as_it_cannot_reproduce_the_certificate() {
    let wrong = Header { state: Digest([9; 32]), ..header(5) };
    let divergence = Divergence { ours: header(5), theirs: certify(&wrong) };
    type Cause<'a> = &'a dyn Fn(&Host) -> Result<(), Fatal>;
    let causes: [Cause<'_>; 2] = [
        &|host| host.boot().command(Command::Halt(Halt::Diverged(Box::new(divergence.clone())))),
        &|host| {
            let mut rig = host.boot();
            rig.write([Record::Certificate(certify(&wrong))]).and(host.try_boot().map(drop))
        },
    ];
    for cause in causes {
        let mut host = Host::settled(0, 5);
        host.options.build = Some(|| "0.1.0+abc".into());
        assert!(matches!(cause(&host), Err(Fatal::Diverged(_))));
        let report = host.disk.read("diverged").unwrap().unwrap();
        let author = format!("Build 0.1.0+abc, cluster {}", CLUSTER.0);
        assert!(report.starts_with(author.as_bytes()));
        for seed in 0..3 {
            host.lose_power(seed);
            let message = host.try_boot().err().unwrap().to_string();
            assert!(message.contains("height 5") && message.contains("it is rebuilt"), "{message}");
            assert_eq!(host.disk.read("diverged").unwrap().unwrap(), report);
        }
        host.disk.remove("diverged").unwrap();
        assert!(matches!(host.try_boot(), Err(Fatal::Diverged(_))));
    }
}

#[test]
fn a_build_that_reproduces_the_certificate_starts_where_another_diverged() {
    let (host, wrong) = (Host::settled(0, 5), Header { state: Digest([9; 32]), ..header(5) });
    let mut rig = host.boot();
    rig.write([Record::Header(wrong)]).unwrap();
    let divergence = Box::new(Divergence { ours: wrong, theirs: certify(&header(5)) });
    assert!(rig.command(Command::Halt(Halt::Diverged(divergence))).is_err());
    let status = host.boot().status();
    assert_eq!((status.disk_state, status.final_header), (Current, header(5)));
}

/// Writes a snapshot whose checksums pass, and whose state is not that of its header.
fn falsify(host: &Host, height: u64) {
    let name = snapshot::name(Height(height));
    let sound = snapshot::SnapshotFile::open(&host.disk, &name).unwrap().unwrap();
    let finality = sound.summary().anchor.finality().cloned();
    kestrel_node::save_snapshot(&host.disk, &name, &genesis().checkpoint(), finality).unwrap();
}

#[test]
fn a_snapshot_with_another_digest_is_set_aside_only_after_a_replay_past_it() {
    let host = Host::settled(0, 47);
    falsify(&host, 40);
    let both = host.fork();
    let status = host.boot().status();
    assert_eq!((status.disk_state, status.final_header), (Current, header(45)));
    assert_eq!(host.files("snapshot-damaged").len(), 1);

    falsify(&both, 30);
    let log = both.log();
    for _ in 0..3 {
        assert!(matches!(both.try_boot(), Err(Fatal::Diverged(_))));
    }
    assert_eq!(
        (snapshots(&both), both.log(), both.files("went-back")),
        (vec![30, 40], log, vec![])
    );
}

#[test]
fn a_snapshot_that_was_missing_can_be_put_back_until_a_block_is_written() {
    let host = Host::settled(0, 47);
    let names = host.files("snapshot-");
    let away = |name: &String| format!("away-{name}");
    names.iter().for_each(|name| host.disk.rename(name, &away(name)).unwrap());
    for _ in 0..3 {
        assert_eq!(host.boot().status().disk_state, Stale);
    }
    let written = host.fork();
    host.boot().write([Record::Generations(Generations::default())]).unwrap();
    let id = kestrel_types::BlockId { height: Height(1), ..Default::default() };
    let block = kestrel_types::Block { id, bytes: Default::default() };
    written.boot().write([Record::Block(block)]).unwrap();
    for (host, disk_state) in [(&host, Current), (&written, Stale)] {
        names.iter().for_each(|name| host.disk.rename(&away(name), name).unwrap());
        assert_eq!(host.boot().status().disk_state, disk_state);
    }
    assert_eq!(host.boot().status().ordered, Height(47));
}

#[test]
fn a_snapshot_that_was_left_out_is_refused_before_the_new_timeline_has_a_block() {
    let (host, left_out) = (Host::settled(0, 7), Host::settled(0, 27));
    let timeline = host.branch_at(7);
    assert_eq!(host.boot().status().timeline, timeline);
    for name in left_out.files("snapshot-") {
        host.disk.replace(&name, &left_out.disk.read(&name).unwrap().unwrap()).unwrap();
    }
    assert!(matches!(host.try_boot(), Err(Fatal::Unusable(_))));
}

#[test]
fn blocks_that_reached_the_history_before_the_log_are_put_into_it() {
    let host = Host::settled(0, 7);
    put_back(&host, &Host::settled(0, 17), "history-");
    for _ in 0..2 {
        let status = host.boot().status();
        assert_eq!((status.final_header, status.stranded), (header(15), None));
    }
}

/// Blocks reach the history, and a snapshot the disk, before the log has written any of them.
#[test]
fn a_disk_whose_log_lags_behind_all_that_it_has_copied_in_a_recovery_starts_again() {
    let best = Host::settled(0, 27);
    for copied in [&["history-"][..], &["snapshot-"], &["history-", "snapshot-"]] {
        for own_blocks in [0, 7] {
            let host = Host::settled(0, own_blocks);
            let timeline = host.branch_at(27);
            copied.iter().for_each(|prefix| put_back(&host, &best, prefix));
            for _ in 0..2 {
                assert_eq!(host.boot().status().timeline, timeline, "{copied:?} {own_blocks}");
            }
        }
    }
}

fn put_back(host: &Host, from: &Host, prefix: &str) {
    host.files(prefix).iter().for_each(|name| host.disk.remove(name).unwrap());
    for name in from.files(prefix) {
        host.disk.replace(&name, &from.disk.read(&name).unwrap().unwrap()).unwrap();
    }
}

/// A host that has gone on from the chain at height 6, in a timeline of its own, up to this height.
fn gone_on(random: u64, height: u64) -> Host {
    let mut host = Host::new(0);
    (host.options.history.segment_blocks_max, host.options.history.skip_fanout) = (4, 2);
    let timeline = Timeline::default().branch(header(6).id(), Term(2), random).unwrap();
    let inherited = (1..=6).map(|height| block(2, height));
    let own = (7..=height).map(|height| block(timeline.first_term.0, height));
    let executed = genesis().execute(&Vec::from_iter(inherited.chain(own)));
    let certified = |executed: Arc<Executed>| FinalBlock {
        certificate: Some(certify(&executed.header)),
        executed,
    };
    let mut rig = host.trusted();
    rig.write([Record::Timeline(timeline)]).unwrap();
    rig.settle_blocks(&Vec::from_iter(executed.into_iter().map(certified))).unwrap();
    let tick = Tick { now: rig.now, peers: Vec::new() };
    (0..100).for_each(|_| rig.command(Command::Archive(ArchiveJob::Tick(tick.clone()))).unwrap());
    host
}

/// The other timeline's terms are lower or higher, and its blocks go less far or further. Its files are
/// put back one at a time, and each file of blocks also with its index.
#[test]
fn no_file_of_another_timeline_is_used_or_changed() {
    let own = gone_on(5, 32);
    let ledger = |rig: Rig| {
        let headers = (1..=42).map(|height| rig.node.history.header(Height(height)).ok());
        (rig.status().final_header, Vec::from_iter(headers))
    };
    let expected = ledger(own.fork().boot());
    for other in [(1, 22), (1, 42), (9, 22), (9, 42)].map(|(it, height)| gone_on(it, height)) {
        let mut names = [other.files("history-0"), other.files("snapshot-")].concat();
        names.retain(|name| !name.starts_with("history-0000000000."));
        let stems = names.iter().filter_map(|name| name.strip_suffix(".blocks"));
        for prefix in stems.chain(names.iter().map(String::as_str)) {
            let (host, put) = (own.fork(), other.files(prefix));
            let read = |host: &Host, name| host.disk.read(name).unwrap().unwrap();
            put.iter().for_each(|name| host.disk.replace(name, &read(&other, name)).unwrap());
            match host.try_boot() {
                Err(Fatal::Unusable(why)) => {
                    assert!(why.contains("another timeline"), "{why}");
                    assert!(put.iter().all(|name| read(&host, name) == read(&other, name)));
                }
                Err(other) => panic!("{other}"),
                // It is never opened, or is an index that is made again.
                Ok(rig) => {
                    assert_eq!(ledger(rig), expected, "{put:?}");
                    let is_kept = |name| host.disk.read(name).unwrap() == Some(read(&other, name));
                    assert!(!put.iter().any(|it| it.ends_with(".index") && is_kept(it)), "{put:?}");
                }
            }
        }
    }
}

/// Wherever the other cluster's file lies, sealed or not.
#[test]
fn a_start_or_a_salvage_that_finds_another_clusters_history_changes_nothing() {
    let mut own = Host::new(0);
    own.options.history.segment_blocks_max = 4;
    own.trusted().settle(1..=35).unwrap();
    for (first, segment_blocks_max) in [1, 12, 50].into_iter().flat_map(|at| [(at, 2), (at, 99)]) {
        let (host, other) = (own.fork(), Host::new(0));
        let options = kestrel_store::HistoryOptions { segment_blocks_max, ..Default::default() };
        let mut history = History::open(other.disk.clone(), options).unwrap();
        for height in first..first + 3 {
            let header = Header { cluster: ClusterId::default(), ..header(height) };
            let certificate = Some(Certificate { signatures: Vec::new(), ..certify(&header) });
            history.append(&FinalBlock { certificate, ..FinalBlock::founding(header) }).unwrap();
        }
        while history.seal_slice().unwrap() {}
        for name in other.files("history-0000000000.") {
            host.disk.replace(&name, &other.disk.read(&name).unwrap().unwrap()).unwrap();
        }
        let read = |name: String| (host.disk.read(&name).unwrap(), name);
        let files = || Vec::from_iter(host.files("").into_iter().map(read));
        let before = files();
        let salvage = host.salvage();
        for error in [host.try_boot().err(), salvage.err()] {
            assert!(error.is_some_and(|it| it.to_string().contains("another cluster")), "{first}");
        }
        assert!(files() == before, "{first} {segment_blocks_max}");
    }
}

#[test]
fn any_one_kind_of_file_shows_that_a_disk_is_another_clusters() {
    for kept in ["log-", "snapshot-", "history-"] {
        let mut host = Host::settled(0, 17);
        let others = host.files("").into_iter().filter(|name| !name.starts_with(kept));
        others.for_each(|name| host.disk.remove(&name).unwrap());
        host.options.cluster = ClusterId::default();
        let message =
            host.try_boot_on(|| genesis().refound(ClusterId::default())).err().unwrap().to_string();
        assert!(message.contains("rename that whole directory"), "{kept}: {message}");
    }
}

#[test]
fn a_full_disk_stops_the_node_with_a_clear_message_and_loses_nothing() {
    let base = Host::settled(0, 3);
    for room in (0..12_000).step_by(97) {
        let host = base.fork();
        let mut rig = host.boot();
        host.disk.limit_capacity(host.disk.used_bytes() + room);
        let height = rig.status().final_header.height.0;
        let message = rig.settle(height + 1..=99).unwrap_err().to_string();
        assert!(message.contains("no storage space") && message.contains("Free some"), "{message}");
        let synced = rig.events.iter().filter(|it| matches!(it, Event::Synced(_))).count() as u64;
        host.disk.heal();
        let status = host.boot().status();
        assert_eq!(status.disk_state, Current);
        assert!(status.ordered.0 >= height + synced);
    }
}

#[test]
fn any_flipped_bit_costs_time_but_never_a_right_answer() {
    let sound = Host::settled(0, 47);
    for seed in 0..500 {
        let host = sound.fork();
        let name = host.disk.flip_any_bit(seed).unwrap();
        let status = host.boot().status();
        assert_eq!(status.final_header, header(status.final_header.height.0), "{name}");
        assert_eq!(status.disk_state == Stale, name.starts_with("log-"), "{name}");
        assert!(status.disk_state == Stale || status.ordered == Height(47), "{name}");
    }
}

#[test]
fn another_clusters_genesis_is_refused() {
    let mut host = Host::new(0);
    host.options.cluster = ClusterId::default();
    assert!(matches!(host.try_boot(), Err(Fatal::Unusable(_))));
}

#[test]
fn a_wrong_state_anywhere_in_a_certified_run_is_caught() {
    for (first_wrong, is_certified) in (1..=6).flat_map(|at| [(at, false), (at, true)]) {
        // A chain that is sound in all but its states, with a certificate for the end alone.
        let (host, mut parent) = (Host::new(0), header(0));
        let mut rig = host.trusted();
        for height in 1..=6 {
            let state = if height < first_wrong { header(height).state } else { Digest([9; 32]) };
            parent = Header { parent: parent.hash(), state, ..header(height) };
            rig.write([Record::Block(block(2, height)), Record::Header(parent)]).unwrap();
        }
        let certified = if is_certified { parent } else { header(6) };
        rig.write([Record::Certificate(certify(&certified))]).unwrap();
        // A certificate for the wrong chain stops the boot, and one for the right chain overrules it.
        match host.try_boot() {
            Err(error) => assert!(is_certified && matches!(error, Fatal::Diverged(_)), "{error}"),
            Ok(rig) => {
                assert!(!is_certified, "{first_wrong}");
                for height in 1..=6 {
                    let archived = rig.node.history.block(Height(height)).unwrap();
                    assert_eq!(archived.executed, chain(height).executed);
                }
            }
        }
    }
}

#[test]
fn an_activation_stops_a_boot_only_once_it_is_certified() {
    let activate = Admin::ActivateRules { rules: RulesVersion::TRIAL, without: [].into() };
    let batch = Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(0), operation: Operation::Admin(activate.into()) }],
        annex: Default::default(),
    };
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
    let parcels = [Parcel { ticket, bytes: codec::encode(&batch).into() }];
    let support = Support(vec![Some(RulesSet::KNOWN); 3]);
    let bytes = Block::pack_with(Timestamp(0), &[0; 32], &support, &parcels);
    let blocks = [Block { bytes, ..block(2, 1) }, block(2, 2)];
    let executed = genesis().execute(&blocks);
    assert_eq!(executed[1].header.rules, RulesVersion::TRIAL);

    let host = Host::new(0);
    let records =
        executed.iter().map(|it| [Record::Block(it.block.clone()), Record::Header(it.header)]);
    host.trusted().write(records.flatten()).unwrap();
    let mut rig = host.boot();
    assert_eq!(rig.status().ordered, Height(2));
    rig.write([Record::Certificate(certify(&executed[1].header))]).unwrap();
    assert!(matches!(host.try_boot(), Err(Fatal::Upgrade(_))));
}

/// The log ends cleanly before the record of the timeline, in which the history has gone on.
#[test]
fn a_log_that_is_cut_short_does_not_lose_its_timeline() {
    let mut host = gone_on(5, 32);
    let before = host.boot().status();
    put_back(&host, &Host::settled(0, 3), "log-");
    host.lose_power(0);
    for _ in 0..2 {
        let status = host.boot().status();
        assert_eq!((status.disk_state, &status.timeline), (Stale, &before.timeline));
        assert_eq!(status.final_header, before.final_header);
    }
}

fn starts_after_losing_its_log_and(names: &[&str]) -> bool {
    let mut host = gone_on(5, 32);
    let before = host.boot().status();
    host.files("log-").iter().for_each(|name| host.disk.remove(name).unwrap());
    names.iter().for_each(|name| host.disk.replace(name, b"").unwrap());
    host.lose_power(0);
    host.try_boot().is_ok_and(|rig| rig.status().timeline == before.timeline)
}

#[test]
fn a_disk_that_loses_its_log_and_one_copy_of_its_timeline_starts() {
    assert!(starts_after_losing_its_log_and(&["timeline"]));
    assert!(starts_after_losing_its_log_and(&["copy-of-timeline"]));
}

#[test]
fn a_disk_that_loses_its_log_and_both_copies_of_its_timeline_starts() {
    let starts = starts_after_losing_its_log_and(&["timeline", "copy-of-timeline"]);
    assert!(starts, "Y7: it refuses its own files");
}

/// The schedule alone would take no snapshot so soon.
#[test]
fn a_disk_keeps_its_timeline_from_the_first_block_after_a_recovery() {
    let mut host = gone_on(5, 7);
    let before = host.boot().status();
    let lost = ["log-", "timeline", "copy-of-timeline"].map(|prefix| host.files(prefix));
    lost.concat().iter().for_each(|name| host.disk.remove(name).unwrap());
    host.disk.sync().unwrap();
    host.lose_power(0);
    for _ in 0..2 {
        let status = host.boot().status();
        assert_eq!((status.disk_state, &status.timeline), (Stale, &before.timeline));
    }
}

/// The first block of the timeline is the history's last, or lies in a sealed segment.
#[test]
fn a_disk_whose_copies_of_its_timeline_are_damaged_reads_it_from_its_history() {
    for height in [7, 14] {
        let mut host = gone_on(5, height);
        let before = host.boot().status();
        let lost = ["log-", "timeline", "copy-of-timeline", "snapshot-"].map(|it| host.files(it));
        lost.concat().iter().for_each(|name| host.disk.remove(name).unwrap());
        host.disk.sync().unwrap();
        host.lose_power(0);
        assert!(
            matches!(host.try_boot(), Err(Fatal::Unusable(_))),
            "it looks like files that were put back"
        );
        host.disk.replace("timeline", b"damaged").unwrap();
        for _ in 0..2 {
            let status = host.boot().status();
            assert_eq!((status.disk_state, &status.timeline), (Stale, &before.timeline));
        }
    }
}

#[test]
fn a_history_does_not_move_a_sound_log_to_its_timeline() {
    let host = Host::settled(0, 3);
    put_back(&host, &gone_on(5, 7), "history-");
    assert!(
        matches!(host.try_boot(), Err(Fatal::Unusable(why)) if why.contains("another timeline"))
    );
}

#[test]
fn a_snapshot_does_not_move_a_sound_log_to_its_timeline() {
    let (host, other) = (Host::settled(0, 3), gone_on(5, 7));
    for name in other.files("snapshot-") {
        host.disk.replace(&name, &other.disk.read(&name).unwrap().unwrap()).unwrap();
    }
    assert!(
        matches!(host.try_boot(), Err(Fatal::Unusable(why)) if why.contains("another timeline"))
    );
}

/// The log and the other copy are sound.
#[test]
fn a_bad_sector_in_one_copy_of_the_timeline_does_not_stop_a_start() {
    let stops = ["timeline", "copy-of-timeline"].map(|name| {
        let host = gone_on(5, 32);
        host.disk.fail_reads_of(name, 0..512);
        host.try_boot().is_err()
    });
    assert_eq!(stops, [false; 2], "R7: a bad sector in one copy stops every start");
}

/// Otherwise the three losses of Y7 need not come together: the first may be years old.
#[test]
fn a_start_writes_a_lost_copy_of_the_timeline_again() {
    let repaired = ["timeline", "copy-of-timeline"].map(|name| {
        let host = gone_on(5, 32);
        let before = host.disk.read(name).unwrap();
        assert!(before.as_ref().is_some_and(|it| !it.is_empty()));
        host.disk.replace(name, b"").unwrap();
        drop(host.boot());
        host.disk.read(name).unwrap() == before
    });
    assert_eq!(repaired, [true; 2], "M2: a lost copy stays lost");
}

#[test]
fn a_scan_keeps_in_memory_only_the_blocks_above_the_last_certificate() {
    let mut host = Host::new(0);
    host.options.schedule = kestrel_node::Schedule::every_blocks(1000);
    host.trusted().settle(1..=98).unwrap();
    let owner = kestrel_store::Owner { cluster: CLUSTER, replica: host.id };
    let life = kestrel_store::Life { owner, ..Default::default() };
    let scanned = kestrel_store::Log::scan(&host.disk, &life).unwrap();
    let bytes = scanned.contents().blocks.iter().map(|it| it.block.bytes.len());
    assert_eq!(bytes.sum::<usize>(), block(2, 97).bytes.len() + block(2, 98).bytes.len());
    assert_eq!(host.boot().status().final_header, header(96));
}
