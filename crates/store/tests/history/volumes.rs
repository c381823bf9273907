//! Volumes, whose files a start does not open, through crashes, damage and retention.

use kestrel_store::{Disk, History, HistoryOptions, RealDisk, SimDisk};
use kestrel_types::{Height, RulesVersion, Term};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{append, check::unanswered, fill_gaps, filled, gaps, model::Chain};

fn options(volume_files: u64) -> HistoryOptions {
    HistoryOptions { segment_blocks_max: 2, skip_fanout: 4, volume_files, ..Default::default() }
}

fn chain(seed: u64, blocks: u64) -> Chain {
    Chain::under(RulesVersion::V4, seed, blocks)
}

fn named(disk: &impl Disk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

fn open(disk: &SimDisk, volume_files: u64) -> History<SimDisk> {
    History::open(disk.clone(), options(volume_files)).unwrap()
}

#[test]
fn a_start_reads_one_file_for_each_closed_volume() {
    let reads = [3000, 5000].map(|blocks| {
        let (disk, chain) = (SimDisk::new(), chain(1, blocks));
        let mut history = filled(&disk, options(50), &chain);
        while history.seal_slice().unwrap() {}
        let before = disk.reads();
        let history = open(&disk, 50);
        let reads = disk.reads() - before;
        let is_right = |it| history.reader().header(Height(it)) == Ok(chain.header(it));
        assert!((1..=blocks).all(is_right));
        (reads, named(&disk, "history-heads-").len() as u64)
    });
    let [(young, few), (old, many)] = reads;
    // The open volume may have 50 files more, at two reads each. Its 1,300 more files would take 2,300.
    assert!(many - few >= 26 && old <= young + 4 * (many - few) + 100, "{reads:?}");
}

#[test]
fn a_history_that_release_0_3_may_open_again_has_no_volume() {
    let disk = SimDisk::new();
    filled(&disk, options(5), &Chain::under(RulesVersion::V3, 1, 100));
    assert_eq!(disk.list().unwrap(), disk.list_loose().unwrap());
    assert_eq!(named(&disk, "history-heads-"), [""; 0]);
}

#[test]
fn a_crash_at_any_write_loses_no_synced_block() {
    let (chain, whole) = (chain(2, 40), SimDisk::new());
    filled(&whole, options(3), &chain);
    assert!(named(&whole, "history-heads-").len() > 4);
    for seed in 0..whole.operations() {
        let (disk, mut synced) = (SimDisk::new(), 0);
        disk.fail_after(seed);
        if let Ok(mut history) = History::open(disk.clone(), options(3)) {
            while synced < 40
                && append(&mut history, &chain, synced + 1..=synced + 4).is_ok()
                && history.sync().is_ok()
            {
                synced += 4;
            }
        }
        disk.lose_power(seed);
        disk.heal();
        let mut history = open(&disk, 3);
        assert!((1..=synced).all(|it| history.reader().block(Height(it)).is_ok()), "seed {seed}");
        append(&mut history, &chain, 1..=40).unwrap();
        history.sync().unwrap();
        assert_eq!(unanswered(&open(&disk, 3).reader(), &chain), 0, "seed {seed}");
    }
}

#[test]
fn a_start_notices_a_lost_file_and_does_without_damaged_heads() {
    let (chain, whole) = (chain(3, 60), SimDisk::new());
    filled(&whole, options(3), &chain);
    let heads = named(&whole, "history-heads-");
    for name in named(&whole, "history-1").iter().filter(|it| it.ends_with(".blocks")) {
        let disk = whole.copy();
        disk.remove(name).unwrap();
        let mut history = open(&disk, 3);
        history.skip_to(chain.header(60));
        assert_eq!(gaps(&history).len(), 1, "{name}");
        fill_gaps(&mut history, &chain);
        assert_eq!(unanswered(&history.reader(), &chain), 0);
    }
    for seed in 0..60 {
        let (disk, mut rng) = (whole.copy(), ChaCha8Rng::seed_from_u64(seed));
        let name = &heads[rng.random_range(0..heads.len() - 1)];
        match seed % 4 {
            0 => disk.remove(name).unwrap(),
            1 => disk.replace(name, &whole.read(&heads[0]).unwrap().unwrap()).unwrap(),
            _ => disk.flip_bit(name, rng.random()),
        }
        assert_eq!(unanswered(&open(&disk, 3).reader(), &chain), 0, "seed {seed}");
        assert_eq!(disk.read(name).unwrap(), whole.read(name).unwrap(), "it is made again");
    }
}

#[test]
fn no_answer_is_wrong_after_any_mix_of_damage_gaps_retention_and_restarts() {
    let chain = chain(4, 120);
    for seed in 0..40 {
        let (disk, mut rng) = (SimDisk::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut history, mut newest) = (open(&disk, 3), 0);
        for _ in 0..50 {
            let later = (newest + rng.random_range(1..8)).min(120);
            match rng.random_range(0..16) {
                0..7 => {
                    append(&mut history, &chain, newest + 1..=later).unwrap();
                    newest = later;
                }
                7 => newest = later,
                8 | 9 => append(&mut history, &chain, (1..=newest).rev()).unwrap(),
                10 => _ = disk.flip_any_bit(rng.random()),
                11 => {
                    history.raise_floor(Height(newest / 3));
                    while history.trim(Height(newest)).unwrap() {}
                }
                12 => while history.repair().unwrap() {},
                _ => {
                    disk.lose_power(rng.random());
                    history = open(&disk, 3);
                }
            }
            history.skip_to(chain.header(120));
            unanswered(&history.reader(), &chain);
        }
    }
}

#[test]
fn a_file_of_another_directory_that_overwrites_one_is_not_salvaged() {
    let (disk, other, chain) = (SimDisk::new(), SimDisk::new(), chain(5, 40));
    filled(&disk, options(3), &chain);
    let salt = kestrel_store::Salt([9; 8]);
    let owner = kestrel_store::HistoryOwner { salt, ..Default::default() };
    let mut foreign = History::open_at(other.clone(), options(3), owner).unwrap();
    append(&mut foreign, &self::chain(6, 40), 1..=40).unwrap();
    let name = named(&disk, "history-1").into_iter().find(|it| it.ends_with(".blocks")).unwrap();
    disk.replace(&name, &other.read(&name).unwrap().unwrap()).unwrap();

    let (mut history, heads) = (open(&disk, 3), named(&disk, "history-heads-"));
    assert!(unanswered(&history.reader(), &chain) > 0);
    assert!(history.repair().unwrap_err().to_string().contains("another data directory"));
    assert_eq!(named(&disk, "history-heads-"), heads[1..]);
}

/// The lost timeline's files have the disk's own salt. In the first form they also have the same heights and offsets.
#[test]
fn a_file_of_a_lost_timeline_is_neither_read_nor_salvaged() {
    let options = |blocks| HistoryOptions { segment_blocks_max: blocks, ..options(3) };
    for (term, lost_blocks) in [(Term(2), 4), (Term(1 << 60), 3), (Term(1 << 60), 5)] {
        let (whole, lost) = (SimDisk::new(), SimDisk::new());
        let chain = Chain::in_term(term, RulesVersion::V4, 5, 80);
        filled(&whole, options(4), &chain);
        filled(&lost, options(lost_blocks), &self::chain(5, 80));
        let closed =
            named(&whole, "history-10000").into_iter().filter(|it| it.ends_with(".blocks"));
        let names = Vec::from_iter(closed.filter(|it| lost.open(it).is_ok()).take(6));
        assert_eq!(names.len(), 6);
        for (name, with_index) in names.iter().flat_map(|it| [(it, false), (it, true)]) {
            let (disk, index) = (whole.copy(), name.replace(".blocks", ".index"));
            for name in [name].into_iter().chain(with_index.then_some(&index)) {
                disk.replace(name, &lost.read(name).unwrap().unwrap()).unwrap();
            }
            let mut history = History::open(disk, options(4)).unwrap();
            assert!(unanswered(&history.reader(), &chain) > 0);
            let error = history.repair().unwrap_err().to_string();
            assert!(error.contains(name) && error.contains("timeline"), "{error}");
        }
    }
}

#[test]
fn a_real_disk_keeps_each_volume_in_a_directory_until_retention_empties_it() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), chain(7, 100));
    let disk = RealDisk::new(directory.path()).unwrap();
    let mut history = History::open(disk.clone(), options(5)).unwrap();
    (1..=100).for_each(|height| history.append(chain.block(height)).unwrap());
    history.sync().unwrap();
    let first = directory.path().join("history-volume-10000000");
    assert!(first.join("history-10000000000.blocks").is_file());
    assert!(disk.list_loose().unwrap().len() < 25 && disk.list().unwrap().len() > 100);

    let mut history = History::open(disk.clone(), options(5)).unwrap();
    (1..=100).for_each(|it| assert_eq!(history.reader().header(Height(it)), Ok(chain.header(it))));
    history.raise_floor(Height(90));
    while history.trim(Height(100)).unwrap() {}
    let reader = History::open(disk.clone(), options(5)).unwrap().reader();
    assert!(!first.exists() && named(&disk, "history-heads-").len() <= 2);
    (90..=100).for_each(|it| assert_eq!(reader.header(Height(it)), Ok(chain.header(it))));
}
