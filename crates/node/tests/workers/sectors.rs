//! Sectors of the history that cannot be read, when no peer has their blocks.

use std::{io, ops::Range, time::Duration};

use kestrel_store::{Disk, History, HistoryOptions, SimDisk};
use kestrel_types::*;

use crate::rig::*;

/// A sealed file of several pages.
const LONG: &str = "history-0000000000.blocks";

fn open(disk: &SimDisk) -> History<SimDisk> {
    let options = HistoryOptions { segment_blocks_max: 90, ..HistoryOptions::default() };
    History::open(disk.clone(), options).unwrap()
}

fn with_bad_bytes(bytes: Range<u64>) -> (SimDisk, History<SimDisk>) {
    let disk = SimDisk::new();
    let mut history = open(&disk);
    (1..=99).for_each(|height| history.append(chain(height)).unwrap());
    while history.seal_slice().unwrap() {}
    history.sync().unwrap();
    disk.fail_reads_of(LONG, bytes);
    (disk, history)
}

fn held(history: &History<SimDisk>) -> usize {
    (1..=99).filter(|at| history.reader().block(Height(*at)).is_ok()).count()
}

fn scrub(history: &mut History<SimDisk>, seconds: Range<u64>) -> io::Result<()> {
    seconds.map(Duration::from_secs).try_for_each(|now| {
        history.scrub(now)?;
        history.repair().map(drop)
    })
}

#[test]
fn blocks_come_back_once_their_sectors_can_be_read_again() {
    for (bytes, restarts) in [(4096..4608, false), (4096..u64::MAX, true), (0..512, false)] {
        let (disk, mut history) = with_bad_bytes(bytes);
        scrub(&mut history, 0..15).unwrap();
        assert!(held(&history) < 99);
        disk.list().unwrap().iter().for_each(|name| disk.fail_reads_of(name, 0..0));
        if restarts {
            history = open(&disk);
        }
        scrub(&mut history, 15..100).unwrap();
        assert_eq!(held(&history), 99);
    }
}

#[test]
fn errors_on_different_pages_cost_no_block() {
    let (disk, mut history) = with_bad_bytes(4096..4608);
    scrub(&mut history, 0..1).unwrap();
    disk.fail_reads_of(LONG, 12288..12800);
    scrub(&mut history, 1..11).unwrap();
    disk.fail_reads_of(LONG, 0..0);
    assert_eq!(held(&history), 99);
}

#[test]
fn a_crash_while_a_bad_sector_is_mended_costs_only_that_sector() {
    let (disk, mut history) = with_bad_bytes(4096..4608);
    let before = disk.operations();
    scrub(&mut history, 0..15).unwrap();
    let expected = held(&history);
    for (operations, seed) in
        (0..disk.operations() - before).flat_map(|at| (0..6).map(move |seed| (at, seed)))
    {
        let (disk, mut history) = with_bad_bytes(4096..4608);
        disk.fail_after(operations);
        _ = scrub(&mut history, 0..15);
        disk.heal();
        if seed > 0 {
            disk.lose_power(6 * operations + seed);
        }
        let mut history = open(&disk);
        scrub(&mut history, 0..15).unwrap();
        assert!(held(&history) >= expected, "{operations} operations, seed {seed}");
    }
}

#[test]
fn a_bad_sector_on_a_nearly_full_disk_stops_nothing() {
    for free in (2000..120_000).step_by(6000) {
        let (disk, mut history) = with_bad_bytes(4096..4608);
        disk.limit_capacity(disk.used_bytes() + free);
        scrub(&mut history, 0..15).unwrap();
        assert!(history.reader().extent().missing_blocks > 0);
        assert!(!disk.list().unwrap().iter().any(|name| name.ends_with(".draft")), "{free}");
        open(&disk);
    }
}

fn starts_with_a_bad_first_sector_in(name: &str) -> bool {
    let mut host = Host::new(0);
    host.options.history.segment_blocks_max = 10;
    host.trusted().settle(1..=48).unwrap();
    host.disk.fail_reads_of(name, 0..512);
    host.try_boot().is_ok()
}

#[test]
fn a_bad_sector_at_the_head_of_a_sealed_file_does_not_stop_a_start() {
    assert!(starts_with_a_bad_first_sector_in(LONG));
}

#[test]
fn a_bad_sector_at_the_head_of_an_index_does_not_stop_a_start() {
    let starts = starts_with_a_bad_first_sector_in("history-0000000000.index");
    assert!(starts, "L8: a bad sector stops a start");
}

#[test]
fn blocks_below_a_sector_that_stays_bad_come_back_too() {
    let (disk, mut history) = with_bad_bytes(4096..16384);
    scrub(&mut history, 0..15).unwrap();
    disk.fail_reads_of(&format!("unreadable-{LONG}"), 12288..12800);
    let before = held(&history);
    scrub(&mut history, 15..100).unwrap();
    assert!(held(&history) > before, "L8: sound blocks below a lost sector stay in the kept file");
}

/// The last file is sealed at a height of 60, and is not at 57.
#[test]
fn no_bad_sector_of_the_history_stops_a_start_or_costs_a_block_for_good() {
    for height in [57, 60] {
        let mut sound = Host::new(0);
        sound.options.history.segment_blocks_max = 30;
        sound.options.build = Some(|| "1".into());
        sound.trusted().settle(1..=height).unwrap();
        let mut history = History::open(sound.disk.clone(), sound.options.history).unwrap();
        history.keep_tail(&[chain(70).executed.clone()]).unwrap();
        while history.seal_slice().unwrap() {}
        history.sync().unwrap();
        for name in ["history-", "tail-", "builds"].map(|it| sound.files(it)).concat() {
            let size = sound.disk.read(&name).unwrap().unwrap().len() as u64;
            for start in (0..size).step_by(512) {
                let host = sound.fork();
                host.disk.fail_reads_of(&name, start..start + 512);
                let rig = host.try_boot().unwrap_or_else(|it| panic!("{name} at {start}: {it}"));
                assert_eq!(rig.status().ordered, Height(height), "{name} at {start}");
                drop(rig);

                host.files("").iter().for_each(|name| host.disk.fail_reads_of(name, 0..0));
                let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
                history.skip_to(header(height));
                scrub(&mut history, 0..100).unwrap();
                assert_eq!(held(&history), height as usize, "{name} at {start}");
            }
        }
    }
}

/// The history is all that is left, so a start must not settle for less of it.
#[test]
fn a_disk_that_has_lost_its_log_gives_up_no_block_for_a_bad_sector() {
    let host = Host::settled(0, 48);
    let lost = [host.files("snapshot-"), host.files("log-")].concat();
    lost.iter().for_each(|name| host.disk.remove(name).unwrap());
    let name = host.files("history-0").pop().unwrap();
    host.disk.fail_reads_of(&name, 4096..4608);
    assert!(host.try_boot().is_err());
    host.disk.fail_reads_of(&name, 0..0);
    assert_eq!(host.boot().status().final_header, header(48));
}

/// A timeline that was given up has certified other blocks, and a file of those is put back under a kept file's name.
#[test]
fn a_certificate_in_a_kept_file_proves_nothing_across_a_recovery() {
    let (copy, disk) = (SimDisk::new(), SimDisk::new());
    let mut history = open(&copy);
    (1..=20).for_each(|height| history.append(chain(height)).unwrap());
    disk.replace(&format!("unreadable-{LONG}"), &copy.read(LONG).unwrap().unwrap()).unwrap();
    let term = Timeline::default().branch(header(5).id(), header(5).term, 5).unwrap().first_term;
    let mut history = open(&disk);
    history.skip_to(Header { term, ..header(30) });
    scrub(&mut history, 0..100).unwrap();
    assert_eq!(held(&history), 0);
}

/// The sector that cost some of the blocks 1 to 90 stays bad.
#[test]
fn a_kept_file_counts_only_for_the_heights_that_it_may_hold() {
    let (_disk, mut history) = with_bad_bytes(4096..4608);
    scrub(&mut history, 0..100).unwrap();
    assert!(history.may_regain_through(Height(99)));
    (1..=99).for_each(|height| history.append(chain(height)).unwrap());
    history.give_up_through(Height(200)).unwrap();
    history.skip_to(Header { height: Height(300), ..header(99) });
    assert!(!history.may_regain_through(Height(300)));
}

#[test]
fn a_bad_sector_does_not_stop_the_repair_of_other_damage_in_its_file() {
    let (disk, mut history) = with_bad_bytes(12288..12800);
    history.replace_bad_sectors_through(header(90).id());
    disk.flip_bit(LONG, 8 * 200);
    assert!(history.reader().block(Height(1)).is_err());
    history.repair().unwrap();
    disk.fail_reads_of(&format!("unreadable-{LONG}"), 0..0);
    scrub(&mut history, 0..100).unwrap();
    assert_eq!(held(&history), 98);
}

/// With no boot marker the log may have been cut short, so only the last page could hide a block beyond its end.
#[test]
fn after_a_reboot_only_a_bad_sector_among_the_newest_blocks_stops_a_start() {
    let mut sound = Host::new(0);
    sound.options.history.segment_blocks_max = 90;
    sound.trusted().settle(1..=48).unwrap();
    sound.boot();
    sound.lose_power(0);
    let name = sound.files("history-0").pop().unwrap();
    let size = sound.disk.read(&name).unwrap().unwrap().len() as u64;
    let starts = [0, 4096, size - 1].map(|at| {
        let host = sound.fork();
        host.disk.fail_reads_of(&name, at..at + 1);
        host.try_boot().is_ok()
    });
    assert_eq!(starts, [true, true, false]);
}

/// A log that is cut short may end in a deposed leader's blocks, at heights that others have taken since.
#[test]
fn a_long_log_of_an_earlier_term_does_not_excuse_a_bad_sector() {
    let (disk, mut history) = with_bad_bytes(12288..12800);
    history.replace_bad_sectors_through(BlockId { term: Term(1), height: Height(99) });
    disk.flip_bit(LONG, 8 * 200);
    assert!(history.reader().block(Height(1)).is_err());
    assert!(history.repair().is_err());
}
