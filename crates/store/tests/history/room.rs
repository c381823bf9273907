//! The history's caches within the room on the disk, and within bounds at a start.

use kestrel_store::{Disk, History, HistoryOptions, SimDisk};
use kestrel_types::Height;

use crate::{append, model::Chain};

/// Looks for every two-hundredth payment id.
fn finds_ids(history: &History<SimDisk>, chain: &Chain) -> bool {
    let ids = chain
        .attempts
        .iter()
        .filter_map(|((client, _), it)| Some((client.member, it.operation.payment_id()?)));
    let reader = history.reader();
    ids.step_by(200).all(|(payer, id)| reader.finder().is_id_used(payer, id, Height(0)) == Ok(true))
}

fn count(disk: &SimDisk, is_counted: impl Fn(&str) -> bool) -> usize {
    disk.list().unwrap().iter().filter(|name| is_counted(name)).count()
}

fn skip_indexes(disk: &SimDisk) -> usize {
    count(disk, |it| it.ends_with(".index")) - count(disk, |it| it.ends_with(".blocks"))
}

fn settle(history: &mut History<SimDisk>) {
    while history.seal_slice().unwrap() | history.tend_ids() {}
}

fn delete_ids(disk: &SimDisk, step: usize) {
    let names = disk.list().unwrap().into_iter().filter(|it| it.starts_with("history-ids-"));
    names.step_by(step).for_each(|name| disk.remove(&name).unwrap());
}

/// Four sealed segments, whose merge takes several slices and has had no room.
fn unmerged(disk: &SimDisk) -> (History<SimDisk>, Chain) {
    let chain = Chain::of_size(1, 64, 1500);
    let options = HistoryOptions { segment_blocks_max: 16, skip_fanout: 4, ..Default::default() };
    let mut history = History::open(disk.clone(), options).unwrap();
    history.reader().report_room(1000);
    append(&mut history, &chain, 1..=64).unwrap();
    settle(&mut history);
    assert_eq!(skip_indexes(disk), 0);
    (history, chain)
}

#[test]
fn a_merge_waits_for_room_and_gives_back_what_it_took_when_the_room_is_gone() {
    let disk = SimDisk::new();
    let (mut history, chain) = unmerged(&disk);
    let used = disk.used_bytes();
    history.reader().report_room(1 << 30);
    assert!(history.seal_slice().unwrap() && disk.used_bytes() > used);
    history.reader().report_room(1000);
    settle(&mut history);
    assert_eq!(disk.used_bytes(), used);
    history.reader().report_room(1 << 30);
    settle(&mut history);
    assert!(skip_indexes(&disk) == 1 && finds_ids(&history, &chain));
}

#[test]
fn a_quota_that_a_merge_meets_stops_nothing() {
    for spare_bytes in [0, 5000, 20_000] {
        let disk = SimDisk::new();
        let (mut history, chain) = unmerged(&disk);
        let used = disk.used_bytes();
        disk.limit_quota(used + spare_bytes);
        history.reader().report_room(1 << 30);
        settle(&mut history);
        assert!(disk.used_bytes() == used && finds_ids(&history, &chain));
    }
}

/// A history whose ids fill 200 slices, and whose segments each have a tenth of one.
fn with_many_ids(disk: &SimDisk) -> (HistoryOptions, Chain) {
    let options = HistoryOptions {
        segment_blocks_max: 4,
        id_slice_entries: 400,
        open_threads: 3,
        ..HistoryOptions::default()
    };
    let (chain, mut history) =
        (Chain::of_size(3, 250, 600), History::open(disk.clone(), options).unwrap());
    append(&mut history, &chain, 1..=chain.newest()).unwrap();
    settle(&mut history);
    history.sync().unwrap();
    (options, chain)
}

#[test]
fn an_index_of_ids_is_made_again_only_within_the_room_and_holds_few_ids_in_memory_meanwhile() {
    let disk = SimDisk::new();
    let (options, chain) = with_many_ids(&disk);
    delete_ids(&disk, 1);
    let (mut history, used) = (History::open(disk.clone(), options).unwrap(), disk.used_bytes());
    history.reader().report_room(0);
    settle(&mut history);
    assert!(disk.used_bytes() == used && history.reader().is_loading_ids());
    assert!(finds_ids(&history, &chain));
    history.reader().report_room(1 << 30);
    settle(&mut history);
    assert!(disk.used_bytes() > used && !history.reader().is_loading_ids());
    assert!(finds_ids(&history, &chain));
}

#[test]
fn a_start_leaves_most_of_a_lost_index_of_ids_for_later() {
    for step in [1, 1000] {
        let disk = SimDisk::new();
        let (options, _) = with_many_ids(&disk);
        delete_ids(&disk, step);
        let reads = |open_threads| {
            let (disk, options) = (disk.copy(), HistoryOptions { open_threads, ..options });
            let mut history = History::open(disk.clone(), options).unwrap();
            let at_start = disk.reads();
            assert!(history.reader().is_loading_ids(), "one file in {step} is lost");
            settle(&mut history);
            at_start
        };
        // Each of the 62 segments takes two reads or more.
        assert!(reads(3) < reads(1) + 100);
    }
}

#[test]
fn a_start_reads_the_ids_of_few_segments_although_each_has_few() {
    let reads = [700, 2100].map(|blocks| {
        let options = HistoryOptions {
            segment_blocks_max: 1,
            volume_files: 20,
            open_threads: 3,
            ..HistoryOptions::default()
        };
        let (disk, chain) = (SimDisk::new(), Chain::of_size(1, blocks, 20));
        let mut history = History::open(disk.clone(), options).unwrap();
        for height in 1..=blocks {
            append(&mut history, &chain, [height]).unwrap();
            settle(&mut history);
        }
        let before = disk.reads();
        assert!(!History::open(disk.clone(), options).unwrap().reader().is_loading_ids());
        disk.reads() - before
    });
    assert!(reads[1] < reads[0] + 1000, "{reads:?}");
}
