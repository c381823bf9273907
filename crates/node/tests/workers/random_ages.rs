//! Retention by age in random histories, checked against the true time at which each block was made.
//!
//! They have pauses, blocks that are stamped early, empty blocks, a wall clock that steps either way, loans,
//! reads that fail for a while, blocks that come late, power cuts and rebuilds.

use std::time::Duration;

use kestrel_store::{Disk, History, HistoryOptions, SimDisk};
use kestrel_types::{Block, BlockId, BlockTime, FinalBlock, Height, Term, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::genesis;

const RETENTION: u64 = 20;
const BLOCKS: u64 = 150;
/// So many of the last blocks are regular, and come after a pause that puts all others past retention.
const CALM: u64 = 40;
const YEAR: u64 = 365 * 86_400;

fn at(second: u64) -> Timestamp {
    Timestamp(second * 1_000_000)
}

/// The blocks, and the second in which each was made.
fn chain(random: &mut ChaCha8Rng) -> Vec<(FinalBlock, u64)> {
    let (mut now, mut stamp, mut in_doubt) = (YEAR, YEAR, false);
    let empty_share = [0.0, 0.1, 0.6][random.random_range(0..3)];
    let (blocks, made): (Vec<_>, Vec<_>) = (1..=BLOCKS)
        .map(|height| {
            let (is_calm, step) = (height > BLOCKS - CALM, random.random_range(0..3));
            now += if is_calm { 2 } else { step };
            in_doubt &= !is_calm && random.random_bool(0.93);
            if height == BLOCKS - CALM || !is_calm && random.random_bool(0.03) {
                (now, in_doubt) = (now + random.random_range(5..200), random.random_bool(0.8));
            }
            let id = BlockId { term: Term(2), height: Height(height) };
            if height > 1 && !is_calm && random.random_bool(empty_share) {
                return (Block { id, bytes: Default::default() }, now);
            }
            stamp = if in_doubt { stamp + step } else { now };
            let ahead = if in_doubt && random.random_bool(0.1) { YEAR } else { 0 };
            let time = BlockTime { time: at(stamp), holds_from: at(now + ahead) };
            (Block { id, bytes: Block::pack(time, &[0; 32], &[]) }, now)
        })
        .unzip();
    let executed = genesis().execute(&blocks).into_iter();
    executed.map(|executed| FinalBlock { executed, certificate: None }).zip(made).collect()
}

fn files(disk: &SimDisk) -> impl Iterator<Item = String> {
    disk.list().unwrap().into_iter().filter(|it| it.ends_with(".blocks"))
}

fn run(seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let chain = chain(random);
    let (block, made) = (|at: u64| &chain[at as usize - 1].0, |at: u64| chain[at as usize - 1].1);
    let segment_blocks = random.random_range(1..6);
    let mut options = HistoryOptions { segment_blocks_max: segment_blocks, ..Default::default() };
    options.retention.age_max = Some(Duration::from_secs(RETENTION));
    let mut disk = SimDisk::new();
    let mut history = History::open(disk.clone(), options).unwrap();
    let (mut error, mut lent) = (0, None);
    for height in 1..=BLOCKS {
        let (now, is_calm) = (made(height), height > BLOCKS - CALM);
        history.skip_to(block(height).executed.header);
        if is_calm || random.random_bool(0.95) {
            history.append(block(height)).unwrap();
        }
        match if is_calm { 0 } else { random.random_range(0..60) } {
            0..3 => (error, lent) = (0, None),
            3 => error = random.random_range(-500..500),
            4 => lent = Some(height),
            5 => {
                let failing = files(&disk).filter(|_| random.random_bool(0.7));
                failing.for_each(|file| disk.fail_reads_of(&file, 0..10_000));
            }
            6 | 7 => {
                drop(history);
                disk.lose_power(random.random());
                disk.heal();
                let snapshot = block(height).executed.header;
                let keeper = Default::default();
                history = History::open_at(disk.clone(), options, keeper, Some(&snapshot)).unwrap();
                history.skip_to(snapshot);
            }
            8 if random.random_bool(0.3) => {
                let clock = history.clock();
                disk = SimDisk::new();
                history = History::open(disk.clone(), options).unwrap();
                history.append(block(height)).unwrap();
                clock.into_iter().for_each(|it| history.adopt_clock(it));
            }
            _ => {}
        }
        let wall = at(now.saturating_add_signed(error));
        history.advance_clock(wall, Duration::from_secs(now)).unwrap();
        for _ in 0..random.random_range(1..4) {
            history.expire(Height(lent.unwrap_or(height))).unwrap();
            let (oldest, offered) = (history.reader().extent().oldest.0, history.keeps_from().0);
            let is_young = |height: &u64| made(*height) + RETENTION >= now;
            assert_eq!((1..oldest).find(is_young), None, "seed {seed}: a young block is gone");
            let hidden = (oldest..offered).filter(|it| is_young(it) && !history.lacks(Height(*it)));
            let hidden = Vec::from_iter(hidden);
            assert!(
                hidden.len() < segment_blocks as usize,
                "F6, F8: with seed {seed}, the young blocks {hidden:?} are kept but not offered"
            );
        }
        files(&disk).for_each(|file| disk.fail_reads_of(&file, 0..0));
        if let Some(gap) = history.reader().gaps().pop().filter(|_| random.random_bool(0.3)) {
            let heights = (gap.start().0..=gap.end().0).rev().take(30);
            heights.for_each(|height| history.append(block(height)).unwrap());
        }
    }
    let end = made(BLOCKS);
    (end..end + 40).for_each(|second| {
        history.advance_clock(at(second), Duration::from_secs(second)).unwrap();
        history.expire(Height(BLOCKS)).unwrap();
    });
    history.advance_clock(at(end + YEAR), Duration::from_secs(end + YEAR)).unwrap();
    (0..2 * BLOCKS).for_each(|_| history.expire(Height(BLOCKS)).unwrap());
    let oldest = history.reader().extent().oldest.0;
    assert!(oldest > BLOCKS - CALM, "seed {seed}: retention has stopped at block {oldest}");
}

#[test]
fn retention_takes_no_young_block_and_offers_all_that_share_no_segment_with_an_old_one() {
    (0..200).for_each(run);
}
