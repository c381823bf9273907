//! The index of payment ids against a plain list, with slices so small that they are rewritten and split all the time.

use std::{io, ops::RangeInclusive};

use kestrel_store::{
    Disk, File, History, HistoryOptions, SimDisk,
    history::{PaymentName, PaymentQuery, Unavailable},
};
use kestrel_types::{Height, MemberId, PaymentId, Place};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{append, fill_gaps, filled, model::Chain};

const NEW_IDS: u64 = 200;

fn options(seed: u64) -> HistoryOptions {
    HistoryOptions {
        segment_blocks_max: 4,
        id_slice_entries: 16,
        id_filter_bytes_max: [0, 1 << 20][seed as usize % 2],
        open_threads: [1, 3][seed as usize / 2 % 2],
        ..HistoryOptions::default()
    }
}

/// Some ten ids in each block.
fn chain(seed: u64, blocks: u64) -> Chain {
    Chain::of_size(seed, blocks, 40)
}

fn used_ids(chain: &Chain) -> impl Iterator<Item = (MemberId, PaymentId, Height)> {
    chain.attempts.iter().filter_map(|((client, _), attempt)| {
        Some((client.member, attempt.operation.payment_id()?, attempt.place.height))
    })
}

fn new_ids() -> impl Iterator<Item = PaymentId> {
    (0..NEW_IDS).map(|nth| PaymentId::from_name(&format!("new {nth}")))
}

fn index_files(disk: &SimDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("history-ids-")).collect()
}

fn settle(history: &mut History<SimDisk>) {
    while history.seal_slice().unwrap() | history.tend_ids() {}
}

fn grow(
    history: &mut History<SimDisk>,
    chain: &Chain,
    heights: RangeInclusive<u64>,
) -> io::Result<()> {
    heights.into_iter().try_for_each(|height| {
        append(history, chain, [height])?;
        while history.tend_ids() {}
        Ok(())
    })
}

fn aged(disk: &SimDisk, options: HistoryOptions, chain: &Chain) -> History<SimDisk> {
    let mut history = History::open(disk.clone(), options).unwrap();
    grow(&mut history, chain, 1..=chain.newest()).unwrap();
    history.sync().unwrap();
    history
}

/// An id in a block that is held is found however late its `since` is. One in a missing block is never called new.
fn check(history: &History<SimDisk>, chain: &Chain) {
    let (reader, gaps) = (history.reader(), history.reader().gaps());
    let retained = reader.oldest()..=reader.newest();
    history.note_lost(gaps.clone());
    for (payer, id, height) in used_ids(chain).filter(|it| retained.contains(&it.2)) {
        let is_missing = gaps.iter().any(|gap| gap.contains(&height));
        let since = if is_missing { height.previous() } else { reader.newest() };
        assert_eq!(reader.screen_ids(payer, [id].into_iter(), since).doubtful, [0], "{height}");
        match reader.finder().is_id_used(payer, id, since) {
            Err(Unavailable::Missing(_)) => assert!(is_missing, "{height}"),
            found => assert_eq!(found, Ok(true), "{height}"),
        }
    }
}

/// The reads that it takes to show that the new ids are new.
fn reads_for_new_ids(disk: &SimDisk, history: &History<SimDisk>) -> u64 {
    let (reader, before) = (history.reader(), disk.reads());
    for id in new_ids() {
        assert_eq!(reader.finder().is_id_used(MemberId(1), id, Height(0)), Ok(false));
    }
    disk.reads() - before
}

#[test]
fn a_new_id_costs_at_most_one_read_at_any_age_and_none_while_the_filters_have_room() {
    let chain = Chain::of_size(3, 200, 600);
    for (id_filter_bytes_max, reads_max) in [(0, NEW_IDS), (16 << 10, NEW_IDS / 2), (1 << 20, 2)] {
        let options = HistoryOptions { id_slice_entries: 1200, id_filter_bytes_max, ..options(0) };
        let disk = SimDisk::new();
        let mut history = History::open(disk.clone(), options).unwrap();
        for last in [20, 60, 200] {
            let first = history.reader().newest().0 + 1;
            grow(&mut history, &chain, first..=last).unwrap();
            assert!(reads_for_new_ids(&disk, &history) <= reads_max);
        }
        assert!(index_files(&disk).len() > 16, "slices were split");
        assert!(history.reader().id_index_bytes() <= id_filter_bytes_max + (64 << 10));
        let mut history = History::open(disk.clone(), options).unwrap();
        settle(&mut history);
        assert!(reads_for_new_ids(&disk, &history) <= reads_max);
        check(&history, &chain);
    }
}

#[test]
fn a_small_history_has_no_file_of_ids() {
    let disk = SimDisk::new();
    aged(&disk, HistoryOptions::default(), &chain(1, 100));
    assert_eq!(index_files(&disk), [""; 0]);
}

#[test]
fn a_start_loads_only_the_newest_ids_and_finds_every_id_while_it_loads_all() {
    let (disk, chain) = (SimDisk::new(), Chain::of_size(3, 200, 600));
    let options = HistoryOptions { id_slice_entries: 1200, ..options(1) };
    aged(&disk, options, &chain);
    assert!(!History::open(disk.clone(), options).unwrap().reader().is_loading_ids());

    index_files(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    let mut history = History::open(disk.clone(), options).unwrap();
    assert!(history.reader().is_loading_ids());
    check(&history, &chain);
    settle(&mut history);
    assert!(!history.reader().is_loading_ids() && reads_for_new_ids(&disk, &history) <= 2);
    check(&history, &chain);
}

#[test]
fn a_start_on_several_threads_has_the_newest_ids_at_once() {
    let (disk, chain) = (SimDisk::new(), Chain::of_size(3, 200, 600));
    let options = HistoryOptions { id_slice_entries: 1 << 20, ..options(3) };
    aged(&disk, options, &chain);
    let alone = History::open(disk.clone(), HistoryOptions { open_threads: 1, ..options }).unwrap();
    assert!(alone.reader().is_loading_ids());
    let history = History::open(disk.clone(), options).unwrap();
    assert!(!history.reader().is_loading_ids() && reads_for_new_ids(&disk, &history) == 0);
    check(&history, &chain);
}

#[test]
fn appending_alone_keeps_the_pending_ids_few() {
    let (disk, chain) = (SimDisk::new(), Chain::of_size(3, 200, 600));
    let history = filled(&disk, HistoryOptions { id_slice_entries: 4000, ..options(0) }, &chain);
    assert!(history.reader().id_index_bytes() < used_ids(&chain).count() * 2);
}

#[test]
fn a_crash_at_any_write_hides_no_id() {
    let (chain, whole) = (chain(4, 36), SimDisk::new());
    aged(&whole, options(0), &chain);
    assert!(index_files(&whole).len() > 16, "slices were split");
    for seed in 0..whole.operations() {
        let disk = SimDisk::new();
        // The second life dies too, perhaps while it is still clearing up after the first.
        for operations in [seed, seed % 101] {
            disk.fail_after(operations);
            if let Ok(mut history) = History::open(disk.clone(), options(seed)) {
                check(&history, &chain);
                _ = grow(&mut history, &chain, 1..=chain.newest());
            }
            disk.lose_power(seed);
            disk.heal();
        }
        let mut history = aged(&disk, options(seed), &chain);
        settle(&mut history);
        check(&history, &chain);
        assert!(reads_for_new_ids(&disk, &history) <= NEW_IDS, "seed {seed}");
    }
}

#[test]
fn a_damaged_lost_or_unreadable_file_hides_no_id_and_is_made_again() {
    let (chain, whole) = (chain(5, 40), SimDisk::new());
    aged(&whole, options(0), &chain);
    for seed in 0..120 {
        let (disk, mut rng) = (whole.copy(), ChaCha8Rng::seed_from_u64(seed));
        let mut history = History::open(disk.clone(), options(0)).unwrap();
        settle(&mut history);
        let names = index_files(&disk);
        let name = &names[rng.random_range(0..names.len())];
        let bits = 8 * disk.open(name).unwrap().size().unwrap();
        match seed % 5 {
            0 => disk.remove(name).unwrap(),
            1 => disk.fail_reads_of(name, 0..1),
            2 => disk.flip_bit(name, rng.random_range(0..8 * 64)),
            3 => disk.flip_bit(name, rng.random_range(8 * 4096..bits)),
            _ => {
                disk.replace(name, &whole.read(&index_files(&whole)[0]).unwrap().unwrap()).unwrap()
            }
        }
        if seed % 2 == 0 {
            history = History::open(disk.clone(), options(0)).unwrap();
        }
        check(&history, &chain);
        history.tend_ids();
        check(&history, &chain);
        settle(&mut history);
        check(&history, &chain);
        assert!(reads_for_new_ids(&disk, &history) <= NEW_IDS, "seed {seed}");
    }
}

#[test]
fn a_disk_that_is_full_for_a_while_stops_neither_the_index_nor_its_callers() {
    let (chain, disk) = (chain(6, 40), SimDisk::new());
    roll_back(&disk, |history| append(history, &chain, 1..=20).unwrap());
    disk.limit_capacity(disk.used_bytes());
    let mut history = History::open(disk.clone(), options(0)).unwrap();
    while history.tend_ids() {}
    assert_eq!(index_files(&disk), [""; 0]);
    check(&history, &chain);
    disk.heal();
    grow(&mut history, &chain, 21..=40).unwrap();
    assert!(index_files(&disk).len() >= 16);
    check(&history, &chain);
}

/// Runs a life as release 0.3.0 does, which leaves the files of the index as they are.
fn roll_back(disk: &SimDisk, life: impl FnOnce(&mut History<SimDisk>)) {
    let read = |name: String| (disk.read(&name).unwrap().unwrap(), name);
    let files = Vec::from_iter(index_files(disk).into_iter().map(read));
    let options = HistoryOptions { id_slice_entries: usize::MAX, ..options(0) };
    let mut history = History::open(disk.clone(), options).unwrap();
    life(&mut history);
    settle(&mut history);
    history.sync().unwrap();
    files.iter().for_each(|(bytes, name)| disk.replace(name, bytes).unwrap());
}

#[test]
fn the_blocks_that_an_older_release_has_added_or_replaced_are_searched() {
    let (first, other) = (chain(7, 60), chain(8, 60));
    for change in 0..3 {
        let disk = SimDisk::new();
        let mut history = History::open(disk.clone(), options(1)).unwrap();
        grow(&mut history, &first, 1..=40).unwrap();
        if change == 2 {
            // The other blocks then take the same serials as well as the same heights.
            let names = disk.list().unwrap().into_iter().filter(|it| it.starts_with("history-0"));
            names.for_each(|name| disk.remove(&name).unwrap());
        }
        let chain = if change == 0 { &first } else { &other };
        roll_back(&disk, |history| {
            if change == 1 {
                history.set_aside_beyond(Default::default(), Default::default()).unwrap();
            }
            append(history, chain, 1..=60).unwrap();
        });
        let mut history = History::open(disk.clone(), options(1)).unwrap();
        check(&history, chain);
        settle(&mut history);
        check(&history, chain);
    }
}

/// The false blocks lie below true ones, whose hashes the files of the index name.
#[test]
fn blocks_that_replace_false_ones_in_the_middle_are_searched_after_a_restart() {
    let (chain, other, disk) = (chain(9, 60), chain(10, 60), SimDisk::new());
    let mut history = History::open(disk.clone(), options(1)).unwrap();
    grow(&mut history, &other, 1..=8).unwrap();
    grow(&mut history, &chain, 10..=12).unwrap();
    grow(&mut history, &other, 9..=9).unwrap();
    grow(&mut history, &chain, 13..=60).unwrap();
    roll_back(&disk, |history| {
        append(history, &chain, (1..=9).rev()).unwrap();
        while history.repair().unwrap() {}
        fill_gaps(history, &chain);
    });
    check(&History::open(disk, options(1)).unwrap(), &chain);
}

#[test]
fn expired_ids_leave_the_files_and_are_found_again_once_their_blocks_are_back() {
    let (chain, disk) = (Chain::of_size(11, 300, 600), SimDisk::new());
    let options = HistoryOptions { id_slice_entries: 1200, ..options(1) };
    let mut history = History::open(disk.clone(), options).unwrap();
    for height in 1..=300 {
        grow(&mut history, &chain, height..=height).unwrap();
        history.raise_floor(Height(height.saturating_sub(30)));
        while history.trim(Height(height)).unwrap() {}
    }
    assert_eq!(index_files(&disk).len(), 16, "no slice has had to be split");
    check(&history, &chain);

    let mut history = History::open(disk.clone(), options).unwrap();
    history.retain_again_from(Height(200)).unwrap();
    check(&history, &chain);
    fill_gaps(&mut history, &chain);
    check(&history, &chain);
    check(&History::open(disk, options).unwrap(), &chain);
}

#[test]
fn no_id_is_hidden_by_any_mix_of_gaps_repairs_recoveries_and_restarts() {
    let chains = [chain(12, 80), chain(13, 80)];
    for seed in 0..60 {
        let (disk, mut rng) = (SimDisk::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut history, mut chain) = (History::open(disk.clone(), options(seed)).unwrap(), 0);
        for _ in 0..60 {
            let newest = history.reader().newest().0;
            let later = (newest + rng.random_range(1..8)).min(80);
            match rng.random_range(0..20) {
                0..8 => append(&mut history, &chains[chain], newest + 1..=later).unwrap(),
                8 => history.skip_to(chains[chain].header(later)),
                9 | 10 => fill_gaps(&mut history, &chains[chain]),
                11 => {
                    let names = disk.list().unwrap();
                    let name = &names[rng.random_range(0..names.len())];
                    if name.starts_with("history-0") || name.starts_with("history-ids") {
                        disk.remove(name).unwrap();
                    }
                    history = History::open(disk.clone(), options(seed)).unwrap();
                }
                12 | 13 => {
                    disk.lose_power(rng.random());
                    history = History::open(disk.clone(), options(seed)).unwrap();
                }
                14 if rng.random() => {
                    history.set_aside_beyond(Default::default(), Default::default()).unwrap();
                    chain = 1 - chain;
                }
                _ => (0..rng.random_range(1..200)).for_each(|_| _ = history.tend_ids()),
            }
            check(&history, &chains[chain]);
        }
    }
}

#[test]
fn a_search_passes_a_block_that_a_sealed_segment_has_lost_before_it_had_a_parent() {
    let (chain, disk) = (chain(14, 14), SimDisk::new());
    let mut history = aged(&disk, options(0), &chain);
    settle(&mut history);
    let first = "history-0000000000.blocks";
    disk.flip_bit(first, 8 * disk.open(first).unwrap().size().unwrap() / 2);
    history = History::open(disk.clone(), options(0)).unwrap();
    let lost =
        (1..=4).map(Height).find(|it| history.read_repairing(*it).unwrap().is_none()).unwrap();
    history.sync().unwrap();

    for history in [history, History::open(disk.clone(), options(0)).unwrap()] {
        let search = |payer, id| {
            history.reader().find_payments(PaymentQuery {
                reader: payer,
                name: PaymentName::Id(id),
                payer: Some(payer),
                from: Place::default(),
                with_notices: true,
            })
        };
        assert!(new_ids().all(|id| search(MemberId(1), id).unwrap().entries.is_empty()));
        let (payer, id, _) = used_ids(&chain).find(|it| it.2 == lost).unwrap();
        assert_eq!(search(payer, id).err(), Some(Unavailable::Missing(lost)));
    }
}
