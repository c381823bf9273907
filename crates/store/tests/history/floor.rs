//! The first retained height: what readers are told, and what is deleted.

use kestrel_store::{
    History, HistoryOptions, SimDisk,
    history::{StatementQuery, Unavailable},
};
use kestrel_types::{AccountId, Height, MemberId, Place};

use crate::{
    append,
    check::unanswered,
    filled, gaps,
    model::{Chain, START_BALANCE},
    options,
};

const NO_SNAPSHOT_NEEDS_ANY: Height = Height(u64::MAX - 1);

#[test]
fn a_rising_floor_bounds_the_disk_and_what_it_deleted_stays_too_old() {
    let (disk, chain) = (SimDisk::new(), Chain::random(6, 400));
    let mut history = History::open(disk.clone(), options(0)).unwrap();
    for height in 1..=400 {
        append(&mut history, &chain, [height]).unwrap();
        while history.reader().extent().bytes > 20_000 {
            history.raise_floor(history.reader().extent().oldest.next());
            history.trim(NO_SNAPSHOT_NEEDS_ANY).unwrap();
        }
        assert!(disk.used_bytes() < 22_000);
    }
    assert!(disk.used_bytes() > 15_000);
    history.sync().unwrap();
    let oldest = history.reader().extent().oldest;
    disk.lose_power(0);

    let mut history = History::open(disk, options(0)).unwrap();
    append(&mut history, &chain, 1..=400).unwrap();
    let (reader, expired) = (history.reader(), Unavailable::Expired { oldest });
    assert_eq!((reader.extent().oldest, gaps(&history)), (oldest, vec![]));
    assert_eq!(reader.feed(MemberId(1), Place::default(), 10), Err(expired.clone()));
    for (&(client, seq), attempt) in &chain.attempts {
        let kept = (attempt.place.height >= oldest).then(|| Some(attempt.clone()));
        assert_eq!(reader.find(client, seq), kept.ok_or(expired.clone()));
    }
    unanswered(&reader, &chain);
}

#[test]
fn exactly_what_is_below_the_floor_is_too_old_wherever_the_segments_were_cut() {
    let chain = Chain::random(6, 120);
    for seed in 0..12 {
        let options = HistoryOptions { segment_blocks_max: 5 + seed as u32, ..options(seed) };
        let mut history = filled(&SimDisk::new(), options, &chain);
        let reader = history.reader();
        for oldest in [2, 37, 38, 100, 120].map(Height) {
            history.raise_floor(oldest);
            history.raise_floor(Height(1));
            while seed % 2 == 0 && history.trim(NO_SNAPSHOT_NEEDS_ANY).unwrap() {}
            let expected = |height| (height < oldest).then_some(Unavailable::Expired { oldest });
            for height in (1..=120).map(Height) {
                let (from, known) = (Place { height, index: 0 }, (Height(120), START_BALANCE));
                let query = StatementQuery {
                    account: AccountId(1),
                    from,
                    through: height,
                    limit: 9,
                    known,
                };
                let errors = [
                    reader.block(height).err(),
                    reader.header(height).err(),
                    reader.finality(height).err(),
                    reader.feed(MemberId(1), from, 9).err(),
                    reader.statement(&query).err(),
                ];
                assert!(errors.iter().all(|it| *it == expected(height)), "{height}: {errors:?}");
                assert!(height >= oldest || reader.height_at(chain.header(height.0).time).is_err());
            }
            for (&(client, seq), attempt) in &chain.attempts {
                let found = expected(attempt.place.height).map_or(Ok(Some(attempt.clone())), Err);
                assert_eq!(reader.find(client, seq), found);
            }
            unanswered(&reader, &chain);
        }
    }
}

#[test]
fn a_gap_is_missing_from_the_floor_on_and_nowhere_else() {
    let chain = Chain::random(7, 100);
    let mut history = History::open(SimDisk::new(), options(1)).unwrap();
    append(&mut history, &chain, (20..=40).chain(50..=100)).unwrap();
    for (floor, missing) in [
        (0, vec![1..=19, 41..=49]),
        (10, vec![10..=19, 41..=49]),
        (30, vec![41..=49]),
        (45, vec![45..=49]),
        (50, vec![]),
    ] {
        history.raise_floor(Height(floor));
        for _ in 0..5 {
            assert_eq!(gaps(&history), missing);
            assert_eq!(
                history.reader().extent().missing_blocks,
                missing.iter().cloned().flatten().count() as u64
            );
            history.trim(NO_SNAPSHOT_NEEDS_ANY).unwrap();
        }
    }
}

#[test]
fn nothing_is_deleted_without_a_floor_or_above_the_snapshot() {
    let (disk, chain) = (SimDisk::new(), Chain::random(8, 300));
    let mut history = filled(&disk, options(1), &chain);
    assert!(!history.trim(NO_SNAPSHOT_NEEDS_ANY).unwrap());
    history.raise_floor(Height(300));
    while history.trim(Height(150)).unwrap() {}
    assert_eq!(history.reader().oldest_needed(), Height(151));
    assert!(history.reader().checked(151..=300).all(|it| matches!(it, Ok(Some(_)))));
    let oldest = History::open(disk, options(1)).unwrap().reader().extent().oldest;
    assert!((130..=151).contains(&oldest.0));
}

/// The disk fills at any moment, while one segment takes new blocks and another fills a gap. The start has
/// only the ballast, which for a short history is at least half as large.
#[test]
fn a_floor_frees_a_disk_wherever_it_filled() {
    let chain = Chain::random(12, 200);
    let heights = (1..=10).chain((1..=90).flat_map(|step| [110 + step, 111 - step]));
    for capacity in (10_000..56_000).step_by(211) {
        let disk = SimDisk::new();
        let large = HistoryOptions { segment_blocks_max: 60, ..options(1) };
        let mut history = History::open(disk.clone(), large).unwrap();
        disk.limit_capacity(capacity);
        heights.clone().try_for_each(|it| history.append(chain.block(it))).unwrap_err();
        let ballast = history.reader().extent().bytes / 2;
        drop(history);
        let full = disk.used_bytes();
        disk.limit_capacity(full + ballast);
        let freed = History::open(disk.clone(), large).and_then(|mut history| {
            history.raise_floor(Height(111));
            while history.trim(NO_SNAPSHOT_NEEDS_ANY)? {}
            Ok(disk.used_bytes() < full)
        });
        assert!(matches!(freed, Ok(true)), "the disk filled at {capacity} bytes: {freed:?}");
    }
}
