//! Files that a build with another encoding, another checksum or other verdicts has written.

use std::ops::RangeInclusive;

use kestrel_node::{Fatal, Schedule, SnapshotWork, Worker, load_snapshot, save_snapshot};
use kestrel_replica::{ArchiveJob, Command, Tick};
use kestrel_store::{Disk, History, frame, history::Spared, snapshot};
use kestrel_types::*;

use crate::rig::*;

/// Rewrites the frames of a file, each from its number and its payload, and keeps their lengths.
fn rewrite(host: &Host, name: &str, change: impl Fn(usize, &mut [u8]) -> bool) {
    let original = host.disk.read(name).unwrap().unwrap();
    let (mut bytes, mut start) = (original.clone(), 0);
    for nth in 0.. {
        let Some((head, rest)) = bytes[start..].split_first_chunk_mut::<8>() else { break };
        let payload = &mut rest[..u32::from_le_bytes(head.as_chunks().0[0]) as usize];
        if payload.is_empty() {
            break;
        }
        let is_sound = change(nth, payload);
        let repaired = frame::checksum_with(&original[start..], payload).unwrap();
        head[4..].copy_from_slice(&(repaired ^ u32::from(!is_sound)).to_le_bytes());
        start += frame::HEADER_BYTES + payload.len();
    }
    host.disk.replace(name, &bytes).unwrap();
}

#[test]
fn what_passes_its_checksum_and_does_not_decode_is_left_as_it_is() {
    let sound = Host::settled(0, 17);
    for (prefix, victim) in [("log-", 0), ("log-", 2), ("snapshot-", 0), ("history-0", 2)] {
        let (host, name) = (sound.fork(), sound.files(prefix).remove(0));
        rewrite(&host, &name, |nth, payload| {
            // What comes before is a file's kind and version, or a write's tag and number.
            payload.iter_mut().skip(16).filter(|_| nth == victim).for_each(|byte| *byte = 0xff);
            true
        });
        let before = (host.files(""), host.disk.read(&name).unwrap());
        let error = host.try_boot().err().unwrap_or_else(|| panic!("it booted on {name}"));
        assert!(matches!(error, Fatal::Unusable(_)), "{name}: {error}");
        assert_eq!((host.files(""), host.disk.read(&name).unwrap()), before);
    }
}

#[test]
fn a_file_of_history_that_fails_every_checksum_is_examined_again() {
    let host = Host::settled(0, 17);
    let open = || History::open(host.disk.clone(), host.options.history).unwrap().reader();
    let name = host.files("history-0").remove(0);
    for newest in [0, 15] {
        // The second time undoes the first.
        rewrite(&host, &name, |_, _| false);
        assert_eq!((open().newest(), open().gaps()), (Height(newest), vec![]));
    }
}

#[test]
fn a_second_cut_of_the_log_does_not_replace_the_first() {
    let host = Host::settled(0, 3);
    let name = host.files("log-").remove(0);
    let cut = || {
        rewrite(&host, &name, |_, _| false);
        let bytes = host.disk.read(&name).unwrap();
        host.boot();
        bytes
    };
    let (first, _) = (cut(), cut());
    assert_eq!(host.disk.read(&format!("cut-{name}")).unwrap(), first);
}

pub(crate) fn on(host: &Host, build: fn() -> String) -> Host {
    let mut host = host.clone();
    host.options.build = Some(build);
    host
}

/// Adds block 27 and a snapshot of it, as a release would that gave its transfer this effect, and hashed that rightly.
pub(crate) fn certify_block_27(host: &Host, effect: Effect) {
    let mut executed = (*chain(27).executed).clone();
    executed.effects[0] = effect;
    executed.header.requests_root = executed.request_tree().root();
    let (header, certificate) = (executed.header, certify(&executed.header));
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    let last = FinalBlock { executed: executed.into(), certificate: Some(certificate.clone()) };
    [chain(25), chain(26), &last].iter().for_each(|block| history.append(block).unwrap());
    let mut ledger = genesis();
    ledger.execute(&Vec::from_iter((1..=27).map(|height| block(2, height))));
    ledger.finalize(header.height);
    let finality = Finality { header, descendants: Vec::new(), certificate };
    save_snapshot(&host.disk, &snapshot::name(header.height), &ledger.checkpoint(), Some(finality))
        .unwrap();
}

/// A host on which release 1 settled 24 blocks and release 2 three more. Retention has taken the first eight.
fn upgraded(effect: Effect) -> Host {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 8;
    host.trusted().settle(1..=24).unwrap();
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.give_up_through(Height(8)).unwrap();
    let host = on(&host, || "2".into());
    host.boot();
    certify_block_27(&host, effect);
    host
}

#[test]
fn a_wrong_verdict_below_the_snapshot_stops_an_earlier_and_a_later_release() {
    let (sound, faulty) = (upgraded(chain(27).executed.effects[0]), upgraded(Effect::OverBound));
    let others: [fn() -> String; 2] = [|| "1".into(), || "3".into()];
    for other in others {
        on(&sound.fork(), other).boot();
        let host = faulty.fork();
        for _ in 0..2 {
            let error = on(&host, other).try_boot().err();
            assert!(
                matches!(&error, Some(Fatal::Diverged(why)) if why.contains("block 27")),
                "{error:?}"
            );
        }
        assert_eq!(host.boot().status().final_header.height, Height(27));
    }
}

#[test]
fn a_wrong_verdict_of_the_first_release_is_found_from_the_genesis() {
    let host = on(&Host::new(0), || "1".into());
    host.trusted().settle(1..=24).unwrap();
    certify_block_27(&host, Effect::OverBound);
    assert!(matches!(on(&host, || "2".into()).try_boot(), Err(Fatal::Diverged(_))));
}

/// Neither the genesis nor an earlier snapshot leads to that block.
#[test]
fn a_wrong_verdict_is_noticed_after_retention_has_taken_its_releases_first_blocks() {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 8;
    host.trusted().settle(1..=24).unwrap();
    certify_block_27(&host, Effect::OverBound);
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.give_up_through(Height(8)).unwrap();
    host.files("snapshot-")
        .iter()
        .filter(|it| **it != snapshot::name(Height(27)))
        .for_each(|it| host.disk.remove(it).unwrap());
    let is_refused = on(&host, || "2".into()).try_boot().is_err();
    assert!(is_refused, "W11: it serves on a verdict that it cannot reproduce");
}

/// Release 1 settled 27 blocks, in segments of eight. Only the last of its snapshots is left.
fn released(effect: Effect) -> Host {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 8;
    host.trusted().settle(1..=24).unwrap();
    certify_block_27(&host, effect);
    let older = host.files("snapshot-").into_iter().filter(|it| *it != snapshot::name(Height(27)));
    older.for_each(|it| host.disk.remove(&it).unwrap());
    host
}

#[test]
fn the_check_goes_on_above_a_gap_and_above_a_damaged_state() {
    for (effect, is_sound) in [(chain(27).executed.effects[0], true), (Effect::OverBound, false)] {
        for lost in ["history-0000000000", "history-0000000001"] {
            let host = on(&released(effect), || "2".into());
            host.files(lost).iter().for_each(|name| host.disk.remove(name).unwrap());
            host.disk.replace("builds-snapshot-10", b"damage").unwrap();
            match host.try_boot() {
                Ok(_) => assert!(is_sound, "W11: it serves on a verdict that it cannot reproduce"),
                Err(Fatal::Diverged(why)) => assert!(!is_sound && why.contains("block 27")),
                Err(other) => panic!("{other}"),
            }
        }
    }
}

/// The last state before block 27 was at 20, and retention has taken the blocks from there to 24.
#[test]
fn a_wrong_verdict_is_noticed_below_every_state_that_retention_has_left() {
    let mut host = released(Effect::OverBound);
    host.options.history.spares_blocks = true;
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.give_up_through(Height(24)).unwrap();
    let is_refused = on(&host, || "2".into()).try_boot().is_err();
    assert!(is_refused, "W11: it serves on a verdict that it cannot reproduce");
}

/// Release 1 keeps about 25 blocks, in segments of four.
fn retaining() -> Host {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 4;
    let sample = host.fork();
    let mut rig = sample.trusted();
    run(&mut rig, 1..=24).unwrap();
    host.options.history.retention.bytes_max = Some(rig.node.history.extent().bytes);
    host.trusted();
    host
}

/// Settles these blocks, and lets retention keep up. They end with a certificate.
fn run(rig: &mut Rig, heights: RangeInclusive<u64>) -> Result<(), Fatal> {
    for first in heights.clone().step_by(3) {
        rig.settle(first..=(first + 2).min(*heights.end()))?;
        for _ in 0..8 {
            let tick = Tick { now: rig.now, peers: Vec::new() };
            rig.command(Command::Archive(ArchiveJob::Tick(tick)))?;
        }
    }
    Ok(())
}

/// Gives the oldest block that is kept a wrong verdict, rightly hashed, and says whether release 2 stops at it.
fn notices_a_wrong_verdict_in_the_oldest_block(host: &Host) -> bool {
    let host = on(&host.fork(), || "2".into());
    let open = || History::open(host.disk.clone(), host.options.history).unwrap();
    let oldest = open().reader().extent().oldest;
    let name = host.files("history-0").into_iter().find(|it| it.ends_with(".blocks")).unwrap();
    host.disk.remove(&name).unwrap();
    let mut executed = (*chain(oldest.0).executed).clone();
    executed.effects[0] = Effect::OverBound;
    executed.header.requests_root = executed.request_tree().root();
    let mut history = open();
    assert!(history.lacks(oldest));
    history.append(&FinalBlock { executed: executed.into(), certificate: None }).unwrap();
    history.sync().unwrap();
    match host.try_boot() {
        Ok(_) => false,
        Err(Fatal::Diverged(why)) if why.contains(&format!("block {oldest} ")) => true,
        Err(other) => panic!("{other}"),
    }
}

fn spared_blocks(host: &Host) -> u64 {
    Spared::all(&host.disk).unwrap().iter().map(|it| it.last.above(it.first) + 1).sum()
}

#[test]
fn a_wrong_verdict_is_noticed_in_the_oldest_block_wherever_retention_stands() {
    for is_restarted in [false, true] {
        let host = retaining();
        let mut rig = host.boot();
        for newest in (3..=99).step_by(3) {
            run(&mut rig, newest - 2..=newest).unwrap();
            if is_restarted {
                drop(rig);
                rig = host.boot();
            }
            on(&host.fork(), || "2".into()).boot();
            assert!(
                newest < 30 || notices_a_wrong_verdict_in_the_oldest_block(&host),
                "W11: it serves on a verdict that it cannot reproduce, at {newest}"
            );
            let (bytes, retention) =
                (rig.node.history.extent().bytes, host.options.history.retention);
            assert!(Some(bytes) <= retention.bytes_max);
            assert!(spared_blocks(&host) <= 2 * INTERVAL + 4 && waypoints(&host).len() <= 5);
        }
        assert!(rig.node.history.extent().oldest > Height(70));
    }
}

/// The floor is at 48. The state at 30 and the first of the spared files are due to go with the next snapshot.
fn sparing() -> Host {
    let host = retaining();
    run(&mut host.boot(), 1..=69).unwrap();
    assert_eq!((spared_blocks(&host), waypoints(&host)), (20, vec![30, 40, 50, 60]));
    host
}

#[test]
fn a_disk_that_is_short_of_room_spares_nothing() {
    let (running, starting) = (sparing(), sparing());
    let mut rig = running.boot();
    for host in [&running, &starting] {
        host.disk.limit_capacity(1 << 30);
    }
    run(&mut rig, 70..=72).unwrap();
    starting.boot();
    for host in [&running, &starting] {
        assert_eq!((spared_blocks(host), waypoints(host)[0]), (0, 50));
    }
}

/// A quota may be reached although the file system has room.
#[test]
fn a_start_that_applies_a_retention_frees_the_spared_blocks_too() {
    let mut host = sparing();
    let bytes = host.boot().node.history.extent().bytes;
    host.options.history.retention.bytes_max = Some(bytes - 1);
    host.disk.limit_quota(host.disk.used_bytes());
    assert_eq!(host.boot().node.history.extent().oldest, Height(53));
    assert_eq!((spared_blocks(&host), waypoints(&host)), (0, vec![60]));
}

/// The next start takes the blocks up to 48. The last state below that is at 40.
fn lowered() -> Host {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 4;
    host.trusted().settle(1..=72).unwrap();
    let bytes = host.boot().node.history.extent().bytes;
    host.options.history.retention.bytes_max = Some(bytes / 3);
    host
}

/// The second disk has room only once the start has deleted some blocks.
#[test]
fn a_start_spares_what_it_takes_as_soon_as_it_has_room() {
    for room in [1 << 40, (2 << 30) - 1] {
        let host = lowered();
        host.disk.limit_capacity(host.disk.used_bytes() + room);
        assert_eq!(host.boot().node.history.extent().oldest, Height(49));
        assert!(notices_a_wrong_verdict_in_the_oldest_block(&host));
        assert_eq!((spared_blocks(&host), waypoints(&host)), (8, vec![40, 60]));
    }
}

#[test]
fn a_crash_at_any_point_of_retention_hides_no_wrong_verdict() {
    let base = lowered();
    for nth in 0.. {
        let mut host = base.fork();
        host.disk.fail_after(nth);
        if host.try_boot().and_then(|mut rig| run(&mut rig, 73..=78)).is_ok() {
            return assert!(nth > 20);
        }
        host.lose_power(nth);
        host.boot();
        assert!(notices_a_wrong_verdict_in_the_oldest_block(&host), "{nth}");
        assert_eq!(host.files("builds-probe"), [""; 0]);
    }
}

/// The quota leaves room for the start's probe, but not for all that follows.
#[test]
fn a_worker_that_reaches_a_quota_removes_the_spared_files() {
    let (base, mut ledger) = (lowered(), genesis());
    ledger.execute(&Vec::from_iter((1..=75).map(|height| block(2, height))));
    ledger.finalize(Height(75));
    for worker in ["log", "archive", "snapshots"] {
        let host = base.fork();
        let mut rig = host.boot();
        assert_eq!(spared_blocks(&host), 8);
        host.disk.limit_quota(host.disk.used_bytes());
        let result = match worker {
            "log" => (73..=99).try_for_each(|at| rig.write([Record::Block(block(2, at))])),
            "archive" => {
                rig.command(Command::Archive(ArchiveJob::Append([chain(73).clone()].into())))
            }
            _ => {
                let certificate = certify(&header(75));
                let finality =
                    Finality { header: header(75), descendants: Vec::new(), certificate };
                let job = SnapshotWork::Save(Box::new((ledger.checkpoint(), finality)));
                rig.node.snapshots.run(rig.now, vec![job], &mut |_| {}).map(drop)
            }
        };
        assert!(matches!(result, Err(Fatal::Disk(_))), "{worker}");
        assert_eq!(spared_blocks(&host), 0, "{worker}");
    }
}

/// The start must move the blocks that follow a damaged one. Without a retention it writes no probe.
#[test]
fn the_spared_files_fail_one_start_at_most_under_a_quota() {
    for has_retention in [true, false] {
        let mut host = sparing();
        let name = host.files("history-0").into_iter().rfind(|it| it.ends_with(".index")).unwrap();
        host.disk.flip_bit(&name.replace(".index", ".blocks"), 8 * 100);
        host.disk.remove(&name).unwrap();
        host.disk.limit_quota(host.disk.used_bytes());
        host.options.history.retention.bytes_max.take_if(|_| !has_retention);
        assert_eq!(host.try_boot().is_ok(), has_retention);
        assert_eq!(spared_blocks(&host), 0);
        host.boot();
    }
}

/// The file holds blocks 41 to 44, which the start takes and spares. No build repairs such a file.
#[test]
fn a_start_that_cannot_read_a_spared_file_says_that_it_may_be_deleted() {
    let host = on(&lowered(), || "2".into());
    host.disk.fail_reads_of("history-0000000010.blocks", 600..700);
    let errors = [(); 2].map(|()| host.try_boot().err().unwrap());
    host.disk.remove("builds-blocks-41-44").unwrap();
    host.boot();
    for error in errors {
        assert!(matches!(error, Fatal::Disk(_)));
        let says_so = error.to_string().contains("delete builds-blocks-41-44");
        assert!(says_so, "J12: the advice leaves the upgrade stuck: {error}");
    }
}

/// The first is the state at which release 2 began, and the second is a waypoint. No build repairs either.
#[test]
fn a_start_that_cannot_read_an_earlier_state_says_that_it_may_be_deleted() {
    let upgraded = on(&sparing(), || "2".into());
    upgraded.boot();
    for (host, name) in [(upgraded, "builds-snapshot"), (sparing(), "builds-snapshot-40")] {
        let host = on(&host, || "3".into());
        host.disk.fail_reads_of(name, 100..200);
        let errors = [(); 2].map(|()| host.try_boot().err().unwrap());
        host.disk.remove(name).unwrap();
        host.boot();
        for error in errors {
            assert!(matches!(error, Fatal::Disk(_)));
            let says_so = error.to_string().contains(&format!("delete {name},"));
            assert!(says_so, "F7: the advice leaves the upgrade stuck: {error}");
        }
    }
}

#[test]
fn a_start_that_refuses_anothers_manifest_leaves_the_spared_files() {
    let manifest = Host::settled(1, 3).disk.read("history-manifest").unwrap().unwrap();
    for is_quota in [false, true] {
        let host = sparing();
        host.disk.replace("history-manifest", &manifest).unwrap();
        let (before, used) = (host.files(""), host.disk.used_bytes());
        if is_quota {
            host.disk.limit_quota(used)
        } else {
            host.disk.limit_capacity(1 << 30)
        }
        let error = host.try_boot().err().unwrap().to_string();
        assert!(error.contains("belongs to replica 1. Nothing was changed"), "{error}");
        assert_eq!(host.files(""), before, "J13: a start that was refused has removed files");
    }
}

/// A fix that was tried: execute the blocks before the start deletes them, and save the state once there is space.
#[test]
fn a_state_at_the_floor_of_a_full_disk_helps_only_until_retention_takes_a_segment() {
    let host = lowered();
    let mut ledger = load_snapshot(&host.disk, "builds-snapshot-40", Default::default()).unwrap().0;
    ledger.execute(&Vec::from_iter((41..=48).map(|height| block(2, height))));
    ledger.finalize(Height(48));
    host.disk.limit_capacity(host.disk.used_bytes());
    let mut rig = host.boot();
    assert!(!notices_a_wrong_verdict_in_the_oldest_block(&host));
    let certificate = certify(&header(48));
    let finality = Finality { header: header(48), descendants: Vec::new(), certificate };
    save_snapshot(&host.disk, "builds-snapshot-48", &ledger.checkpoint(), Some(finality)).unwrap();
    assert!(notices_a_wrong_verdict_in_the_oldest_block(&host));

    host.disk.limit_capacity(1 << 30);
    run(&mut rig, 73..=75).unwrap();
    assert_eq!(rig.node.history.extent().oldest, Height(53));
    assert!(!notices_a_wrong_verdict_in_the_oldest_block(&host));
}

#[test]
fn a_spared_file_that_is_damaged_or_gone_stops_no_release_and_a_read_error_excuses_nothing() {
    let sound = sparing();
    sound.boot();
    assert_eq!(spared_blocks(&sound), 8);
    for name in sound.files("builds-blocks-") {
        let [damaged, gone, unreadable] = [(); 3].map(|()| on(&sound.fork(), || "2".into()));
        damaged.disk.flip_bit(&name, 8 * 500);
        damaged.boot();
        gone.disk.remove(&name).unwrap();
        gone.boot();
        unreadable.disk.fail_reads_of(&name, 0..512);
        assert!(matches!(unreadable.try_boot(), Err(Fatal::Disk(_))));
        unreadable.disk.fail_reads_of(&name, 0..0);
        assert!(notices_a_wrong_verdict_in_the_oldest_block(&unreadable));
    }
}

#[test]
fn a_crash_while_blocks_are_spared_loses_no_block_and_stops_no_release() {
    let base = sparing();
    for nth in 0.. {
        let mut host = base.fork();
        let mut rig = host.boot();
        host.disk.fail_after(nth);
        if run(&mut rig, 70..=78).is_ok() {
            return assert!(nth > 20);
        }
        drop(rig);
        host.lose_power(nth);
        let history = on(&host, || "2".into()).boot().node.history;
        let extent = history.extent();
        assert!(extent.oldest <= Height(57) && extent.newest >= Height(69), "{nth}: {extent:?}");
        assert_eq!(history.gaps(), [], "{nth}");
    }
}

/// The start must delete the blocks before it can write anything.
#[test]
#[should_panic(expected = "W11: it serves on a verdict that it cannot reproduce")]
fn a_wrong_verdict_is_noticed_after_a_start_has_freed_a_full_disk() {
    let mut host = released(Effect::OverBound);
    host.disk.limit_capacity(host.disk.used_bytes());
    host.options.history.retention.bytes_max = Some(1);
    host.boot();
    host.disk.heal();
    let is_refused = on(&host, || "2".into()).try_boot().is_err();
    assert!(is_refused, "W11: it serves on a verdict that it cannot reproduce");
}

/// The last state before block 27 was at 20, and the blocks from there to 24 are lost.
#[test]
#[should_panic(expected = "W11: it serves on a verdict that it cannot reproduce")]
fn a_wrong_verdict_is_noticed_between_a_gap_and_the_next_state() {
    let host = released(Effect::OverBound);
    let mut names = host.files("history-0");
    names.retain(|it| it.ends_with(".blocks"));
    host.disk.remove(&names[2]).unwrap();
    let is_refused = on(&host, || "2".into()).try_boot().is_err();
    assert!(is_refused, "W11: it serves on a verdict that it cannot reproduce");
}

fn waypoints(host: &Host) -> Vec<u64> {
    let load = |name: String| load_snapshot(&host.disk, &name, Default::default()).unwrap().0;
    let loaded = host.files("builds-snapshot-").into_iter().map(load);
    loaded.map(|ledger| ledger.final_header().height.0).collect()
}

#[test]
fn a_few_states_are_kept_across_the_history_and_follow_its_retention() {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 5;
    host.trusted().settle(1..=72).unwrap();
    assert_eq!(waypoints(&host), [20, 30, 40, 60]);
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.give_up_through(Height(45)).unwrap();
    host.boot().settle(73..=99).unwrap();
    assert_eq!(waypoints(&host), [60, 80]);
}

#[test]
fn a_crash_or_a_full_disk_leaves_only_whole_states() {
    let base = on(&Host::new(0), || "1".into());
    base.trusted().settle(1..=27).unwrap();
    for nth in 0..200 {
        for is_full in [false, true] {
            let mut host = base.fork();
            let mut rig = host.boot();
            match is_full {
                true => host.disk.limit_capacity(host.disk.used_bytes() + 50 * nth),
                false => host.disk.fail_after(nth),
            }
            drop(rig.settle(rig.status().final_header.height.0 + 1..=42));
            host.lose_power(nth);
            on(&host, || "2".into()).boot();
            assert!(waypoints(&host).len() >= 2);
        }
    }
}

/// Each file fails to be read during one start of release 1, and is sound again at the next.
#[test]
fn a_read_error_during_the_check_does_not_excuse_a_wrong_verdict() {
    let faulty = upgraded(Effect::OverBound);
    let hides = |name: &String| {
        let host = on(&faulty.fork(), || "1".into());
        host.disk.fail_reads_of(name, 0..512);
        drop(host.try_boot());
        host.files("").iter().for_each(|name| host.disk.fail_reads_of(name, 0..0));
        host.try_boot().is_ok()
    };
    let names = [faulty.files("builds"), faulty.files("history-0")].concat();
    let hidden = Vec::from_iter(names.into_iter().filter(hides));
    assert_eq!(hidden, [""; 0], "V3: a read error that has passed hides a wrong verdict for good");
}

/// A request of block 5 was altered before the checksum was computed. The header, and every peer's copy, are right.
#[test]
#[should_panic(expected = "V4: one replica's bad copy of a block stops a sound release")]
fn a_bad_copy_of_an_old_block_does_not_stop_an_upgrade() {
    let host = on(&Host::new(0), || "1".into());
    host.trusted().settle(1..=48).unwrap();
    host.files("history-0").iter().for_each(|name| host.disk.remove(name).unwrap());
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    for at in 1..=48 {
        let (mut executed, certificate) = ((*chain(at).executed).clone(), &chain(at).certificate);
        if at == 5 {
            executed.block.bytes = block(3, at).bytes;
        }
        let certificate = certificate.clone();
        history.append(&FinalBlock { executed: executed.into(), certificate }).unwrap();
    }
    history.sync().unwrap();
    host.boot();
    let error = on(&host, || "2".into()).try_boot().err();
    assert!(error.is_none(), "V4: one replica's bad copy of a block stops a sound release");
}

/// The kept file is from a bad sector that was repaired long ago. It can be read, and holds nothing of the gap.
#[test]
fn an_unrelated_kept_file_and_a_gap_do_not_stop_an_upgrade() {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 8;
    host.trusted().settle(1..=72).unwrap();
    host.files("history-0000000001").iter().for_each(|name| host.disk.remove(name).unwrap());
    on(&host.fork(), || "2".into()).boot();

    let bytes = host.disk.read("history-0000000004.blocks").unwrap().unwrap();
    host.disk.replace("unreadable-history-0000000004.blocks", &bytes).unwrap();
    let mut rig = host.boot();
    for now in (0..100).map(std::time::Duration::from_secs) {
        rig.now = now;
        let tick = kestrel_replica::Tick { now, peers: Vec::new() };
        let job = kestrel_replica::ArchiveJob::Tick(tick);
        rig.command(kestrel_replica::Command::Archive(job)).unwrap();
    }
    drop(rig);
    let error = on(&host, || "2".into()).try_boot().err();
    assert!(error.is_none(), "R5: no other build starts: {error:?}");
}

/// The service is not started again after 78, which is what `Unusable` exits with.
#[test]
fn a_read_error_during_the_check_is_a_failure_of_the_disk() {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 30;
    host.trusted().settle(1..=99).unwrap();
    host.boot();
    host.disk.fail_reads_of("history-0000000000.blocks", 4096..4608);
    host.fork().boot();
    let error = on(&host, || "2".into()).try_boot().err();
    let is_final = matches!(error, Some(Fatal::Unusable(_)));
    assert!(!is_final, "R6: a read error counts as an unusable disk: {error:?}");
}

/// The disk is full, and the operator follows the runbook.
#[test]
fn a_start_frees_the_states_that_retention_has_passed() {
    let mut host = on(&Host::new(0), || "1".into());
    host.options.history.segment_blocks_max = 5;
    host.trusted().settle(1..=72).unwrap();
    host.disk.limit_capacity(host.disk.used_bytes());
    host.options.history.kept_bytes_min = 0;
    host.options.history.retention.bytes_max = Some(1);
    assert_eq!(host.boot().node.history.extent().oldest, Height(66));
    assert_eq!(waypoints(&host), [0; 0], "I1: states that no check can use still take space");
}

#[test]
fn a_state_that_was_copied_in_from_further_on_does_not_end_the_copying() {
    let [host, other] = [0, 1].map(|id| on(&Host::new(id), || "1".into()));
    other.trusted().settle(1..=72).unwrap();
    host.trusted();
    let name = "builds-snapshot-60";
    host.disk.replace(name, &other.disk.read(name).unwrap().unwrap()).unwrap();
    host.boot().settle(1..=57).unwrap();
    assert!(waypoints(&host).iter().any(|it| *it < 60), "I4: no snapshot is copied");
}

/// Saves a snapshot at 12 with this much room. The log writes a block after `steps` turns of the snapshot worker.
/// Returns how many copies there then are, or `None` if the replica stopped.
fn saves_with(base: &Host, room: u64, steps: usize) -> Option<usize> {
    let (host, mut ledger) = (base.fork(), genesis());
    let mut rig = host.boot();
    ledger.execute(&Vec::from_iter((1..=12).map(|height| block(2, height))));
    ledger.finalize(Height(12));
    let certificate = certify(&header(12));
    let finality = Finality { header: header(12), descendants: Vec::new(), certificate };
    let mut jobs = vec![SnapshotWork::Save(Box::new((ledger.checkpoint(), finality)))];
    host.disk.limit_capacity(host.disk.used_bytes() + room);
    for _ in 0..steps {
        let due = rig.node.snapshots.run(rig.now, std::mem::take(&mut jobs), &mut |_| {}).ok()?;
        rig.now = due.unwrap_or(rig.now);
    }
    rig.write([Record::Block(block(2, 10)), Record::Header(header(10))]).ok()?;
    Some(host.files("builds-snapshot-").len())
}

/// The sizes of disk that hold a snapshot and the next block, but no copy.
fn too_small_for_a_copy() -> (Host, Vec<u64>) {
    let host = on(&Host::new(0), || "1".into());
    host.trusted().settle(1..=9).unwrap();
    let rooms = (0..4000).step_by(50).filter(|room| saves_with(&host, *room, 200) == Some(0));
    let rooms = Vec::from_iter(rooms);
    (host, rooms)
}

#[test]
fn a_copy_that_does_not_fit_is_given_up() {
    assert!(too_small_for_a_copy().1.len() > 10);
}

#[test]
fn a_copy_that_does_not_fit_leaves_room_for_the_log() {
    let (host, rooms) = too_small_for_a_copy();
    let stops = |room: &u64| (1..40).any(|steps| saves_with(&host, *room, steps).is_none());
    let stopped = Vec::from_iter(rooms.into_iter().filter(stops));
    assert_eq!(stopped, [0; 0], "I5: the copy took the room that the log needed");
}

/// It had room when it began.
#[test]
fn a_copy_is_given_up_if_the_disk_fills_under_it() {
    let (host, mut ledger) = (on(&Host::new(0), || "1".into()), genesis());
    let mut rig = host.trusted();
    rig.settle(1..=9).unwrap();
    ledger.execute(&Vec::from_iter((1..=12).map(|height| block(2, height))));
    ledger.finalize(Height(12));
    let certificate = certify(&header(12));
    let finality = Finality { header: header(12), descendants: Vec::new(), certificate };
    let mut jobs = vec![SnapshotWork::Save(Box::new((ledger.checkpoint(), finality)))];
    let mut has_begun = false;
    for _ in 0..200 {
        let due = rig.node.snapshots.run(rig.now, std::mem::take(&mut jobs), &mut |_| {}).unwrap();
        rig.now = due.unwrap_or(rig.now);
        if !host.files("builds-snapshot-copying").is_empty() {
            host.disk.limit_capacity(host.disk.used_bytes());
            has_begun = true;
        }
    }
    assert!(has_begun && host.files("builds-snapshot-").is_empty());
}

/// The blocks slowly get smaller, so a limit on size keeps ever more of them. So does a limit on age while they
/// come ever faster.
#[test]
fn spared_blocks_stay_smaller_than_the_history_while_it_spans_ever_more_heights() {
    let (mut next, client) = (0, ClientId { member: MemberId(1), number: 0 });
    let blocks = Vec::from_iter((1..=900).map(|height| {
        let operation = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(1)));
        let seqs = next..next + 60_000 / (height + 100);
        next = seqs.end;
        let requests = seqs.map(|seq| Request { seq: Seq(seq), operation: operation.clone() });
        block_of(2, height, [Batch { client, key: KeyId(0), requests: requests.collect() }])
    }));
    let mut host = on(&Host::new(0), || "1".into());
    host.options.schedule = Schedule::every_blocks(1);
    host.options.snapshots = Default::default();
    host.options.history.segment_blocks_max = 1;
    host.options.history.retention.bytes_max = Some(500_000);
    let mut rig = host.trusted();
    for executed in genesis().execute(&blocks) {
        let certificate = Some(certify(&executed.header));
        rig.settle_blocks([&FinalBlock { executed, certificate }]).unwrap();
        let tick = Tick { now: rig.now, peers: Vec::new() };
        rig.command(Command::Archive(ArchiveJob::Tick(tick))).unwrap();
    }
    let extent = rig.node.history.extent();
    let (kept, spared) = (extent.newest.above(extent.oldest), spared_blocks(&host));
    assert!(kept < 450, "retention has hardly begun: {kept}");
    assert!(spared <= kept, "J10: the spared blocks outgrow the history: {spared} against {kept}");
}

/// Something else has filled the disk. The start must move the blocks that follow a damaged one, and the spared
/// files take far more space than that.
#[test]
fn a_start_on_a_full_disk_removes_the_spared_files_before_it_needs_space() {
    let host = sparing();
    let name = host.files("history-0").into_iter().rfind(|it| it.ends_with(".index")).unwrap();
    host.disk.flip_bit(&name.replace(".index", ".blocks"), 8 * 100);
    host.disk.remove(&name).unwrap();
    let by_hand = host.fork();
    for host in [&host, &by_hand] {
        host.disk.limit_capacity(host.disk.used_bytes());
    }
    by_hand.files("builds-blocks-").iter().for_each(|it| by_hand.disk.remove(it).unwrap());
    by_hand.boot();
    let error = host.try_boot().err();
    assert!(
        error.is_none(),
        "J11: the start needs space before it removes the spared files: {error:?}"
    );
}
